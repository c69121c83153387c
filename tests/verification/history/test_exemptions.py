"""Only a recorded fault of the right node and kind excuses a refusal or a stale read."""

import pytest

from dejima.model.transactions import Status
from dejima.verification.history.checks.availability import check_local_writes, check_shared_writes
from dejima.verification.history.checks.reads import check_reads
from dejima.verification.history.checksums import compute_prefix_checksums
from dejima.verification.history.records import WARNING, Commit, Evidence, Fault, Increment, Read, Write


def create_evidence(peers, status, error, faults=(), **fields):
    """Return one write from time 1 to 2, with a fault of each (kind, member) of `faults` meanwhile."""
    write = Write(
        "write", peers[0], "client", 1.0, 2.0, status, "", error, [Increment(peers, "pay", 1, 5)], **fields
    )
    evidence = Evidence([write])
    evidence.add_observation(Fault("kill-database", peers[0], 5.0, 6.0))
    for kind, member in faults:
        evidence.add_observation(Fault(kind, member, 1.0, 2.0))
    return evidence


@pytest.mark.parametrize(
    ("status", "error", "fields", "cause", "other_kind"),
    [
        (Status.OVERLOADED, "queue_full", {}, "pause", "partition"),
        (Status.OVERLOADED, "queue_timeout", {}, "pause", "partition"),
        (Status.OVERLOADED, "pool_timeout", {}, "kill", "partition"),
        (Status.OVERLOADED, "timeout", {}, "pause", "partition"),
        (Status.OVERLOADED, "lock_not_available", {}, "kill-backend", "pause"),
        (Status.OVERLOADED, "conflict", {}, "kill-backend", "pause"),
        (Status.COMMITTED, "", {"conflict_count": 1}, "terminate-backends", "empty-mirror"),
        (Status.COMMITTED, "", {"pending_count": 1}, "kill", "partition"),
    ],
)
def test_local_write_needs_a_cause_at_its_own_member(status, error, fields, cause, other_kind):
    def list_promises(*faults):
        evidence = create_evidence(("app",), status, error, faults, **fields)
        return [promise for promise, _ in check_local_writes(evidence)]

    assert list_promises() == list_promises((cause, "fleet"), (other_kind, "app")) == ["P4"]
    assert list_promises((cause, "app")) == []


@pytest.mark.parametrize(
    ("error", "member", "expected_promises"),
    [
        ("peer_unreachable", None, ["P4"]),
        ("peer_unreachable", "fleet", ["P4"]),
        ("peer_unreachable", "hub", []),
        ("peer_unreachable", "app", []),
        ("witnesses_unreachable", "witness_1", []),
        ("lock_holder_unresolved", None, ["P4"]),
        ("lock_holder_unresolved", "fleet", []),
    ],
)
def test_unavailable_shared_write_needs_a_fault_of_its_nodes(error, member, expected_promises):
    faults = [("partition", member)] if member else []
    evidence = create_evidence(("app", "hub"), Status.UNAVAILABLE, error, faults)

    assert [promise for promise, _ in check_shared_writes(evidence, ["witness_1"])] == expected_promises


@pytest.mark.parametrize(
    ("fields", "fault", "expected_promise"),
    [
        ({"is_serving": False}, Fault("old-disk", "app", 100, 101), WARNING),
        ({"is_serving": False}, Fault("empty-disk", "app", 100, 101), WARNING),
        ({"is_serving": False}, Fault("old-disk", "app", 90, 91), "P1"),
        ({"is_serving": False}, Fault("kill", "app", 100, 101), "P1"),
        ({"is_serving": True}, Fault("old-disk", "app", 100, 101), "P1"),
        ({"may_be_standby": True}, Fault("kill", "app", 90, 91), WARNING),
    ],
)
def test_stale_direct_read_needs_a_replaced_disk_or_a_standby(fields, fault, expected_promise):
    commits = [Commit("app", 1, "pay", [("pay", 1, 0, 5)])]
    write = Write("write", "app", "client", 1.0, 2.0, Status.COMMITTED, "pay", "", [])
    initial_checksum, _ = compute_prefix_checksums(commits)
    read = Read("app", "client", 3.0, 3.1, initial_checksum, is_direct=True, unix_time=100.5, **fields)

    [(promise, _)] = check_reads("app", commits, [write], [read], [fault])
    assert promise == expected_promise
