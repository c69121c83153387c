"""Snapshots that are older than the lock sets that `CommitHistory` retains."""

import pytest

from dejima.model.changes import EXCLUSIVE, READ, WRITE
from dejima.model.spans import HAS_SPANS, create_range_span
from dejima.protocol.sequencer.history import CommitHistory

NOTE = ("note", 1)
NOTE_SPAN = {HAS_SPANS: 0, create_range_span("note", 0, 9): EXCLUSIVE}


def create_history(first_locks, reader_count=1):
    """Return a history of `first_locks`, and then of 60,000 inserts into the table `item`."""
    history = CommitHistory(10)
    history.reader_count = reader_count
    history.add_commit(first_locks)
    for start in range(0, 60_000, 3000):
        history.add_commit({("item", key): EXCLUSIVE for key in range(start, start + 3000)})
    return history


@pytest.mark.parametrize("reader_count", [0, 1])
@pytest.mark.parametrize("locks", [{NOTE: EXCLUSIVE}, NOTE_SPAN])
def test_commits_of_another_table_are_no_conflict(locks, reader_count):
    assert not create_history({("job", 1): EXCLUSIVE}, reader_count).is_stale(locks, 10, {})


@pytest.mark.parametrize(
    ("committed", "requested", "is_stale"),
    [
        ({NOTE: WRITE}, {NOTE: READ}, True),
        ({NOTE: READ}, {NOTE: WRITE}, True),
        (NOTE_SPAN, {NOTE: READ}, True),
        ({NOTE: READ}, NOTE_SPAN, True),
        ({NOTE: READ}, {NOTE: READ}, False),
        ({NOTE: WRITE}, {NOTE: WRITE}, False),
    ],
)
def test_evicted_commit_conflicts_with_earlier_snapshots(committed, requested, is_stale):
    history = create_history(committed)

    assert history.is_stale(requested, 10, {}) is is_stale
    assert not history.is_stale(requested, 11, {})


def test_snapshot_from_before_the_start_is_stale():
    assert create_history({}).is_stale({NOTE: READ}, 9, {})


def test_snapshot_from_before_the_first_session_is_compared_by_key():
    history = CommitHistory(0)
    history.add_commit({("note", 2): EXCLUSIVE})

    assert not history.is_stale({NOTE: EXCLUSIVE}, 0, {})
    assert history.is_stale({("note", 2): READ}, 0, {})


@pytest.mark.xfail(strict=True, reason="evicted lock sets are compared by table and index, not by key")
def test_evicted_commits_of_other_rows_are_no_conflict():
    assert not create_history({}).is_stale({("item", -1): EXCLUSIVE}, 10, {})
