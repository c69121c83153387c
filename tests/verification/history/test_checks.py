"""The checker accepts a correct history, and names the promise that each doctored one violates."""

import pytest

from dejima.model.transactions import Status
from dejima.verification.history.checks.promises import check_promises
from dejima.verification.history.checksums import compute_prefix_checksums
from dejima.verification.history.markers import format_marker
from dejima.verification.history.records import (
    FINAL_CLOCK,
    Commit,
    Evidence,
    Fault,
    HistoryError,
    Increment,
    MarkerScan,
    Read,
    Write,
)

PEERS = ("app", "hub", "fleet")
RIDE, CLAIM = ("ride", 7, 0, 1), ("claim", 3, 0, 7)


def add_write(evidence, transaction_id, increments, status=Status.COMMITTED, error=""):
    """Add a write that is sent at time 1 and ends at time 2."""
    origin = increments[0].peers[0]
    evidence.writes.append(
        Write("write", origin, "client", 1.0, 2.0, status, transaction_id, error, increments)
    )


def add_commit(evidence, peer, commit_id, *changes):
    evidence.add_observation(Commit(peer, len(evidence.commits[peer]) + 1, commit_id, list(changes)))


def add_read(evidence, changes, sent_time, clock="client", **fields):
    """Add a read of the hub that lasts 0.1 s and shows `changes`."""
    *_, checksum = compute_prefix_checksums([Commit("hub", 1, "", changes)])
    evidence.add_observation(Read("hub", clock, sent_time, sent_time + 0.1, checksum, **fields))


def get_violation(evidence):
    [(promise, message)] = check_promises(evidence, PEERS)
    return f"{promise}: {message}"


@pytest.fixture
def evidence():
    """One booking that creates a ride at three peers and claims a vehicle at two."""
    evidence = Evidence()
    add_write(
        evidence, "booking", [Increment(PEERS, "ride", 7, 1, 0), Increment(PEERS[1:], "claim", 3, 7, 0)]
    )
    add_commit(evidence, "app", "booking", RIDE)
    add_commit(evidence, "hub", "booking", RIDE, CLAIM)
    add_commit(evidence, "fleet", "booking", CLAIM, RIDE)
    return evidence


def test_correct_history_passes(evidence):
    add_write(evidence, "batch.0", [Increment(PEERS, "queue", 1, 1, 1)])
    add_write(evidence, "batch.1", [Increment(PEERS, "queue", 1, 1, 0)])
    add_write(evidence, "", [Increment(PEERS, "queue", 1, 1)], Status.UNAVAILABLE, "peer_unreachable")
    add_write(evidence, "", [Increment(("app",), "pay", 1, 5)], Status.UNAVAILABLE, "mirror_unavailable")
    evidence.add_observation(Fault("empty-mirror", "app", *evidence.writes[-1].get_interval()))
    for peer in PEERS:
        add_commit(evidence, peer, "")
        add_commit(evidence, peer, "batch", ("queue", 1, 0, 2))
    add_read(evidence, [RIDE, CLAIM], sent_time=1.5)
    add_read(evidence, [], sent_time=1.55)
    add_read(evidence, [], sent_time=3.0, clock="another host")
    add_read(evidence, [RIDE, CLAIM, ("queue", 1, 0, 2)], sent_time=0.0, clock=FINAL_CLOCK)
    evidence.commits["hub"] *= 2
    evidence.add_observation(MarkerScan("app", {"app": "database.db"}))
    assert list(check_promises(evidence, PEERS)) == []


def test_acknowledged_write_missing_at_one_peer(evidence):
    evidence.commits["fleet"].clear()
    assert get_violation(evidence).startswith("P1: fleet lacks booking")


@pytest.mark.parametrize("fields", [{}, {"is_direct": True}, {"clock": FINAL_CLOCK}])
def test_acknowledged_write_missing_from_a_later_read(evidence, fields):
    add_read(evidence, [], sent_time=2.001, **fields)
    assert get_violation(evidence).startswith("P1: Read(")


def test_old_database_of_a_stopped_peer_is_a_warning(evidence):
    add_read(evidence, [], sent_time=3.0, is_direct=True, is_serving=False, unix_time=3.0)
    assert get_violation(evidence).startswith("P1: Read(")
    evidence.add_observation(Fault("old-disk", "hub", 2.5, 3.5))
    assert get_violation(evidence).startswith("warning: Read(")


def test_feed_rewritten_after_a_crash(evidence):
    evidence.add_observation(Commit("app", 1, "other", []))
    assert get_violation(evidence).startswith("P1: app showed both")


def test_cascade_partly_applied(evidence):
    evidence.commits["fleet"][0].changes.remove(CLAIM)
    assert get_violation(evidence).startswith("P2: Commit(peer='fleet'")


@pytest.mark.parametrize("is_serving", [True, False])
def test_read_shows_part_of_a_cascade(evidence, is_serving):
    add_read(evidence, [RIDE], sent_time=1.5, is_serving=is_serving)
    assert get_violation(evidence).startswith("P2: Read(")


def test_pending_write_never_resolves(evidence):
    add_write(evidence, "", [Increment(PEERS, "ride", 7, 1)], Status.PENDING)
    assert "still pending" in get_violation(evidence)


def test_three_peers_agree_pairwise_but_have_no_global_order(evidence):
    for key, peers in enumerate([("app", "hub"), ("hub", "fleet"), ("fleet", "app")]):
        add_write(evidence, f"t{key}", [Increment(peers, "item", key, 1)])
    for peer, keys in {"hub": (0, 1), "fleet": (1, 2), "app": (2, 0)}.items():
        for key in keys:
            add_commit(evidence, peer, f"t{key}", ("item", key, 0, 1))
    violation = get_violation(evidence)
    assert violation.startswith("P3: no global order")
    assert "app applied t2 before t0" in violation


def test_read_is_older_than_an_earlier_read(evidence):
    add_read(evidence, [RIDE, CLAIM], sent_time=1.2)
    add_read(evidence, [], sent_time=1.5)
    assert get_violation(evidence).startswith("P3: Read(")


def test_second_booking_claims_a_taken_vehicle(evidence):
    add_write(evidence, "second", [Increment(("fleet",), "claim", 3, 8, 0)])
    add_commit(evidence, "fleet", "second", ("claim", 3, 7, 15))
    assert get_violation(evidence).startswith("P3: Commit(peer='fleet'")


@pytest.mark.parametrize("status", [Status.REJECTED, Status.UNAVAILABLE, Status.OVERLOADED, Status.INVALID])
def test_refused_write_is_applied(evidence, status):
    add_write(evidence, "", [Increment(PEERS, "ride", 7, 1)], status)
    add_commit(evidence, "fleet", "accept", ("ride", 7, 1, 2))
    violation = get_violation(evidence)
    assert violation.startswith("P4")
    assert f"which was {status}" in violation


def test_local_write_is_refused_because_of_another_node(evidence):
    add_write(evidence, "", [Increment(("app",), "pay", 1, 5)], Status.UNAVAILABLE, "witnesses_unreachable")
    assert get_violation(evidence).startswith("P4: the purely local")


@pytest.mark.parametrize("error", ["storage_failure", "database_unavailable", "conflict"])
def test_local_write_fails_without_a_fault_of_its_member(evidence, error):
    status = Status.OVERLOADED if error == "conflict" else Status.UNAVAILABLE
    add_write(evidence, "", [Increment(("app",), "pay", 1, 5)], status, error)
    start_time, end_time = evidence.writes[-1].get_interval()
    evidence.add_observation(Fault("kill-database", "fleet", start_time, end_time))
    evidence.add_observation(Fault("partition", "app", start_time, end_time))
    evidence.add_observation(Fault("kill-database", "app", end_time + 1, end_time + 2))
    assert get_violation(evidence).startswith("P4: the purely local")
    evidence.add_observation(Fault("kill-database", "app", start_time, end_time))
    assert list(check_promises(evidence, PEERS)) == []


def test_concurrent_write_of_the_same_row_warrants_a_conflict(evidence):
    for key in (1, 1, 2):
        add_write(evidence, "", [Increment(("app",), "pay", key, 5)], Status.OVERLOADED, "conflict")
    assert "pay[2]" in get_violation(evidence)


def test_commit_is_replayed(evidence):
    add_commit(evidence, "app", "booking", RIDE)
    assert get_violation(evidence).startswith("P5: Commit(peer='app', position=2")


def test_echo_applies_a_change_twice_in_one_commit(evidence):
    evidence.commits["app"][0].changes = [("ride", 7, 0, 2)]
    assert get_violation(evidence).startswith("P5: Commit(peer='app', position=1")


def test_retry_runs_again_as_another_transaction(evidence):
    add_commit(evidence, "app", "retry", ("ride", 7, 1, 2))
    assert get_violation(evidence).startswith("P5: Commit(peer='app', position=2")


def test_row_reaches_a_peer_outside_its_groups(evidence):
    add_write(evidence, "pay", [Increment(("fleet",), "pay", 1, 5)])
    add_commit(evidence, "fleet", "pay", ("pay", 1, 0, 5))
    add_commit(evidence, "hub", "pay", ("pay", 1, 0, 5))
    assert get_violation(evidence).startswith("P6: Commit(peer='hub'")


def test_private_marker_at_a_witness(evidence):
    evidence.add_observation(MarkerScan("witness_1", {"fleet": "0.log"}))
    assert get_violation(evidence) == "P6: witness_1 holds private data of fleet in 0.log"


def test_private_marker_in_an_error_message(evidence):
    add_write(evidence, "", [Increment(PEERS, "ride", 8, 1)], Status.REJECTED, format_marker("fleet"))
    assert get_violation(evidence).startswith("P6: write at app")


def test_gap_in_a_feed_is_an_error_and_not_a_pass(evidence):
    evidence.add_observation(Commit("app", 3, "", []))
    with pytest.raises(HistoryError, match="position=2"):
        list(check_promises(evidence, PEERS))


def add_interactive_write(evidence, note_id, locked_balance):
    increments = [
        Increment(("app",), "note", note_id, 1, 0),
        Increment(("app",), "balance", 1, 5, locked_balance),
    ]
    add_write(evidence, "", increments)
    evidence.writes[-1].is_interactive = True


def test_interactive_write_is_identified_by_its_private_insert(evidence):
    add_interactive_write(evidence, note_id=8, locked_balance=0)
    assert get_violation(evidence).startswith("P1: app lacks")

    add_commit(evidence, "app", "session", ("note", 8, 0, 1), ("balance", 1, 0, 5))
    assert list(check_promises(evidence, PEERS)) == []


def test_two_interactive_writes_that_locked_the_same_value_violate_p3(evidence):
    add_interactive_write(evidence, note_id=8, locked_balance=0)
    add_interactive_write(evidence, note_id=9, locked_balance=0)
    add_commit(evidence, "app", "batch", ("note", 8, 0, 1), ("note", 9, 0, 1), ("balance", 1, 0, 10))
    assert "found the same balance[1]" in get_violation(evidence)
