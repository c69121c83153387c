"""The index of `CommitHistory` changes the cost of a validation, and never its result."""

from random import Random

import pytest

from dejima.model.changes import EXCLUSIVE, READ, WRITE
from dejima.model.spans import (
    HAS_SPANS,
    ComparedLocks,
    create_box,
    create_range_span,
    format_rank_key_name,
    have_conflict,
    pack_locks,
)
from dejima.protocol.sequencer.history import CommitHistory

RANKS = format_rank_key_name("ride", ["zone", "time"])


def create_random_locks(random):
    locks = {("ride",): WRITE, ("ride", random.randrange(60)): random.choice([READ, WRITE, EXCLUSIVE])}
    zone, rank, mode = random.randrange(12), random.randrange(10), random.choice([READ, WRITE, EXCLUSIVE])
    kind = random.random()
    if kind < 0.3:
        locks["rank", zone, random.choice([rank, None])] = mode
    elif kind < 0.6:
        leading_values = (zone, 0) if kind < 0.31 else (zone,)
        locks |= {HAS_SPANS: 0, create_range_span("rank", rank, rank + 3, leading_values): mode}
    elif kind < 0.61:
        locks |= {HAS_SPANS: 0, create_range_span("ride", rank, rank + 20): mode}
    elif kind < 0.62:
        locks |= pack_locks({("rank", zone, value): mode for value in range(40)})
    elif kind < 0.67:
        locks |= {HAS_SPANS: 0, create_box(RANKS, [(1, zone, zone + 2), (2, rank, None)]): mode}
    elif kind < 0.9:
        locks[RANKS, zone, rank] = WRITE
    return locks


@pytest.mark.parametrize("seed", range(10))
def test_validation_equals_a_comparison_with_each_commit(seed):
    random, history, commits, results = Random(seed), CommitHistory(0), [], set()
    for _ in range(400):
        history.reader_count = int(random.random() < 0.98)
        commits.append(create_random_locks(random))
        history.add_commit(commits[-1])
        locks, snapshot_position = create_random_locks(random), max(0, len(commits) - random.randrange(20))
        later_commits = commits[snapshot_position:]
        ignored = [later_commits.pop(0)] if later_commits and random.random() < 0.3 else []
        expected = any(have_conflict(locks, each) for each in later_commits)
        assert history.is_stale(locks, snapshot_position, {}, ignored) is expected
        results.add(expected)
    assert results == {False, True}


def create_claim_locks(zone):
    span = create_range_span("rank", 0, 9, (zone,))
    return {
        HAS_SPANS: 0,
        span: READ,
        ("rank", zone): EXCLUSIVE,
        ("rank", zone, 9): WRITE,
        ("cab",): WRITE,
    }


def test_claim_is_not_compared_with_the_commits_of_other_ranges(monkeypatch):
    history = CommitHistory(0)
    history.add_commit(create_claim_locks(0))
    history.begin_trial()
    for zone in range(1, 1000):
        history.add_commit(create_claim_locks(zone))
    monkeypatch.delattr(ComparedLocks, "has_conflict")

    assert not history.is_stale(create_claim_locks(1000), 2, {})


def test_claim_behind_an_applied_predecessor_is_not_compared_with_the_commits_of_other_ranges(monkeypatch):
    history, predecessor_locks = CommitHistory(0), create_claim_locks(1)
    history.begin_trial()
    for locks in (create_claim_locks(0), predecessor_locks, *map(create_claim_locks, range(2, 1000))):
        history.add_commit(locks)
    assert history.is_stale(create_claim_locks(1), 1, {})
    monkeypatch.delattr(ComparedLocks, "has_conflict")

    assert not history.is_stale(create_claim_locks(1), 1, {}, [predecessor_locks])
