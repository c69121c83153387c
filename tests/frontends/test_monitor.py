"""The monitor logs slow writes without their values, and completes the records of pending ones."""

import logging
import time

from dejima.frontends.monitor import MAX_LOGGED_COUNT, RECENT_TRANSACTION_COUNT, TransactionMonitor
from dejima.model.transactions import MemberReplies, Outcome, Refusal, Status


def test_slow_write_is_logged_with_its_members_but_without_its_error_text(caplog):
    caplog.set_level(logging.INFO)
    monitor = TransactionMonitor(tuple, 3_600_000)
    refusal = Refusal(Status.REJECTED, "unique_violation", "secret", "b", "secret")
    replies = MemberReplies("a", 1.0, [("a", 1.25, 0), ("b", 3.0, 0)])
    monitor.record_outcome(Outcome(Status.COMMITTED, "fast"), time.monotonic())
    monitor.record_outcome(
        Outcome(Status.REJECTED, "slow", error=refusal, replies=replies), time.monotonic() - 3600
    )

    [entry] = map(vars, caplog.records)
    assert (entry["transaction_id"], entry["slowest_member"], entry["code"]) == (
        "slow",
        "b",
        "unique_violation",
    )
    assert "secret" not in repr(entry)


def test_overload_logs_few_writes_and_keeps_the_slow_ones_findable(caplog, monkeypatch):
    caplog.set_level(logging.INFO)
    monkeypatch.setattr("dejima.frontends.monitor.LOG_INTERVAL_SECONDS", 3600)
    monitor = TransactionMonitor(tuple, 3_600_000)
    for number in range(100):
        monitor.record_outcome(Outcome(Status.COMMITTED, f"slow-{number}"), time.monotonic() - 3600)
    for _ in range(2 * RECENT_TRANSACTION_COUNT):
        monitor.record_outcome(Outcome(Status.COMMITTED, "fast"), time.monotonic())

    assert len(caplog.records) == MAX_LOGGED_COUNT
    assert monitor.find_transaction("slow-0") is not None


def test_pending_write_is_found_by_both_of_its_ids_and_counted_once():
    monitor = TransactionMonitor(tuple, 250)
    for _ in range(2):
        monitor.record_outcome(Outcome(Status.PENDING, "provisional"), time.monotonic())
    assert monitor.find_transaction("provisional").status is Status.PENDING

    monitor.record_late_outcome(Outcome(Status.COMMITTED, "final", pending_id="provisional"))
    monitor.count_records()
    assert monitor.find_transaction("provisional") is monitor.find_transaction("final")
    assert [record.status for record in monitor.recent_transactions] == [Status.COMMITTED]
    assert [sum(monitor.latencies[each].bucket_counts) for each in (Status.PENDING, Status.COMMITTED)] == [
        2,
        0,
    ]
