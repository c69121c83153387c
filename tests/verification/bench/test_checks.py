"""The history checks accept a serial execution and name each kind of anomaly."""

from collections import Counter, defaultdict
from types import SimpleNamespace

import pytest

from dejima.model.transactions import Status
from dejima.verification.bench.gimlet.checks import check_breaks, check_exclusive_claims
from dejima.verification.bench.gimlet.participants import Participants
from dejima.verification.bench.history import Sample
from dejima.verification.bench.promises import check_refusals
from dejima.verification.bench.serial_order import check_serial_order
from dejima.verification.bench.verification import check_outcome
from dejima.verification.bench.workload import LatencyClass


def create_sample(kind, parameters, sent_time, finished_time, status=Status.COMMITTED, returned=()):
    times = (sent_time, sent_time, finished_time)
    return Sample(kind, LatencyClass.HOT, "app_1", 0, 0, parameters, *times, status, "", True, returned)


def create_update(amount, returned, sent_time=0.0, finished_time=9.0):
    status = Status.COMMITTED if returned else Status.REJECTED
    return create_sample("hot", {"amount": amount}, sent_time, finished_time, status, returned)


def test_concurrent_updates_in_any_serial_order_pass():
    updates = [create_update(7, (2, 12)), create_update(10, (1, 10))]
    assert list(check_serial_order("row", updates, (2, 12), capacity=12)) == []


@pytest.mark.parametrize(
    ("updates", "final_row", "expected_text"),
    [
        pytest.param([(10, (1, 10)), (7, (1, 7))], (1, 7), "expected (2, 13)", id="lost update"),
        pytest.param([(10, (1, 10)), (7, (3, 13))], (3, 13), "expected (2, 12)", id="applied twice"),
        pytest.param([(10, (1, 10))], (0, 0), "final", id="acknowledged but absent"),
        pytest.param([(10, (1, 10)), (99, ())], (2, 104), "final", id="refused but present"),
        pytest.param([(7, (2, 12), 0, 1), (10, (1, 10), 2, 3)], (2, 12), "began after", id="reordered"),
        pytest.param([(60, (1, 60))], (1, 60), "exceeds capacity", id="limit not enforced"),
        pytest.param(
            [(50, (1, 50), 0, 1), (1, (2, 26), 2, 3), (30, (), 4, 5), (37, (3, 50), 6, 7)],
            (3, 50),
            "could not exceed",
            id="unwarranted rejection",
        ),
    ],
)
def test_anomaly_breaks_the_serial_order(updates, final_row, expected_text):
    [violation] = check_serial_order(
        "row", [create_update(*update) for update in updates], final_row, capacity=50
    )
    assert expected_text in violation


@pytest.mark.parametrize(("second_claim_time", "expected_count"), [(3.0, 1), (5.0, 0)])
def test_second_rider_is_a_violation_only_before_the_release_was_sent(second_claim_time, expected_count):
    first, second = {"ride": 1, "vehicle": 7}, {"ride": 2, "vehicle": 7}
    assignments = [
        [create_sample("book", first, 0.0, 1.0), create_sample("complete", first, 4.0, 6.0)],
        [create_sample("book", second, 2.0, second_claim_time)],
    ]
    assert len(list(check_exclusive_claims(assignments))) == expected_count


def test_write_without_final_outcome_is_a_violation():
    [violation] = check_outcome(create_sample("book", {}, 0.0, 60.0, Status.PENDING))
    assert "never got a final outcome" in violation


@pytest.mark.parametrize(
    ("booking_times", "expected_count"), [((2.0, 3.0), 1), ((0.5, 3.0), 0), ((2.0, 4.5), 0)]
)
def test_booking_is_a_violation_only_if_it_lies_within_a_break(booking_times, expected_count):
    driver_break, ride = {"ride": 1, "vehicle": 7}, {"ride": 2, "vehicle": 7}
    assignments = [
        [create_sample("off_duty", driver_break, 0.0, 1.0), create_sample("on_duty", driver_break, 4.0, 5.0)],
        [create_sample("book", ride, *booking_times)],
    ]
    assert len(list(check_breaks(assignments))) == expected_count


@pytest.mark.parametrize(
    ("audited_peers", "expected_count"),
    [
        (["fleet_1", "dispatcher_1"], 0),
        (["fleet_1"], 1),
        (["fleet_1", "dispatcher_1", "dispatcher_1"], 1),
        (["fleet_1", "dispatcher_1", "dispatcher_2"], 1),
    ],
)
def test_audit_logs_give_the_participants_and_must_match_the_route(audited_peers, expected_count):
    write = create_sample("off_duty", {"ride": 1, "vehicle": 7}, 0.0, 1.0)
    write.latency_class = LatencyClass.STANDARD
    history = SimpleNamespace(read_samples=lambda: [write], get_route=lambda _: ("fleet_1", "dispatcher_1"))
    participants = Participants(defaultdict(Counter, {("vehicle", 7): Counter(audited_peers)}))

    assert set(participants.list_peers(write)) == set(audited_peers)
    assert len(list(participants.check_routes([history]))) == expected_count


@pytest.mark.parametrize(
    ("status", "is_expected", "expected_violation_count"),
    [
        (Status.REJECTED, False, 1),
        (Status.INVALID, False, 1),
        (Status.REJECTED, True, 0),
        (Status.UNAVAILABLE, False, 0),
        (Status.OVERLOADED, False, 0),
    ],
)
def test_only_unwarranted_final_refusal_is_a_violation(status, is_expected, expected_violation_count):
    sample = create_sample("hot", {}, 0.0, 1.0, status)
    sample.is_expected = is_expected
    history = SimpleNamespace(read_samples=lambda: [sample])
    assert len(list(check_refusals(history))) == expected_violation_count
