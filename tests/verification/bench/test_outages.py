"""The figures of `--suspension --outage`."""

from msgspec.structs import replace

from dejima.model.transactions import Status
from dejima.verification.bench.history import read_history
from dejima.verification.bench.outages import Outage, OutageLog, describe_outages, summarize_outages
from dejima.verification.bench.parameters import Fault
from dejima.verification.bench.workload import Shard
from dejima.verification.history.faults.kinds import FaultKind
from tests.verification.bench.test_report import create_sample, write_shard
from tests.verification.bench.test_runs import SMALL_GIMLET, run_verified


def test_writes_of_other_members_count_from_two_seconds_after_the_timeout(tmp_path):
    def create_refusal(scheduled_time, route_index):
        return create_sample(scheduled_time, 0.1, Status.UNAVAILABLE, False, route_index)

    bookings = [create_refusal(3.9, 0), create_refusal(4.1, 0), create_sample(5, 0.1, route_index=2)]
    hot_writes = [replace(create_sample(time, 0.01), kind="hot") for time in (8, 10.5, 11.9, 12.2, 14)]
    others = [create_refusal(5, 1), replace(create_refusal(6, 0), kind="pickup")]
    write_shard(tmp_path, Shard(0, 1), [*bookings, *hot_writes, *others])
    log = OutageLog([Outage(Fault(FaultKind.KILL, "fleet", 1, 8), 1.0, 9.0, 10.0)], {"fleet": [2.5, 12.0]})

    report = summarize_outages(read_history(tmp_path), log, timeout_seconds=1.0)

    assert report["interval_seconds"] == [4, 9]
    assert (report["failure_counts"], report["writes_that_need_the_fleets"]) == ({"book": 2}, {"refused": 1})
    first_line, *_, last_line = describe_outages(report)
    assert "50.00% of 2 committed" in first_line
    assert "after 1.5 s, for 9.5 s; resumed 2.0 s after it answered; hot writes paused 1400.0 ms" in last_line


def test_putbacks_that_read_the_absent_members_verify_with_a_killed_fleet(tmp_path):
    options = ["--profile=production", "--rides-per-vehicle=2", "--rate=20", "--duration=3", "--warmup=0"]
    report = run_verified(tmp_path, *SMALL_GIMLET, *options, "--suspension", "--outage=kill:fleet_1:1:1")

    assert report["benchmark"]["suspension_timeout_seconds"] == 10
    assert "failure_counts" in report["outages"]
