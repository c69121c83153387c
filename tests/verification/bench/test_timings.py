"""The reduction of the peers' timings to the report's phases and awaited members."""

import json

from dejima.verification.bench.timing_report import sum_role_timings, summarize_timings
from dejima.verification.bench.timings import subtract_timings

PEER_TIMINGS = {
    "fleet_1": {
        "participant": {"total": {1000: 48, 50_000: 2}, "locks": {49_000: 2}},
        "last_vote": {"app_1": {3000: 1}},
    },
    "fleet_2": {"participant": {"total": {1000: 50}}, "last_vote": {"app_1": {3000: 2}, "app_2": {1000: 1}}},
}


def test_phase_percentiles_cover_all_attempts_of_a_role():
    report = summarize_timings(sum_role_timings(PEER_TIMINGS.items()))

    locks = report["phases"]["fleet"]["participant"]["locks"]
    assert (locks["count"], locks["p50_ms"], locks["p99_ms"], locks["mean_ms"]) == (100, 0, 49, 0.98)
    members = report["awaited_members"]["last_vote"]
    assert [(name, entry["percent"]) for name, entry in members.items()] == [("app_1", 90), ("app_2", 10)]


def test_merging_the_json_of_regions_equals_the_whole():
    regions = [json.loads(json.dumps(sum_role_timings([item]))) for item in PEER_TIMINGS.items()]
    merged = sum_role_timings(item for region in regions for item in region.items())
    assert summarize_timings(merged) == summarize_timings(sum_role_timings(PEER_TIMINGS.items()))


def test_difference_omits_the_warm_up_unless_the_peer_restarted():
    first = {"participant": {"total": {1000: 5, 2000: 1}}}
    later, restarted = {"participant": {"total": {1000: 7, 2000: 1}}}, {"participant": {"total": {1000: 9}}}
    assert subtract_timings(later, first) == {"participant": {"total": {1000: 2}}}
    assert subtract_timings(restarted, first) == restarted
