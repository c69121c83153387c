from unittest.mock import patch

from hypothesis import given
from hypothesis import strategies as st

from dejima.model.changes import EXCLUSIVE, READ, WRITE
from dejima.model.spans import (
    HAS_SPANS,
    SPAN,
    create_box,
    create_range_span,
    format_rank_key_name,
    have_conflict,
    pack_locks,
)
from dejima.protocol.sequencer.locks import LockOwner, LockTable

VALUES = st.integers(0, 5)
ZONES = st.integers(0, 1)
RANKS = format_rank_key_name("ride", ["zone", "time"])


def pack_keys(values):
    return next(key for key in pack_locks({("id", value): WRITE for value in values}) if key != HAS_SPANS)


def mark_spans(locks):
    return locks | {HAS_SPANS: 0} if any(key[0] == SPAN for key in locks) else locks


KEYS = st.one_of(
    st.tuples(st.just("id"), VALUES | st.just("3")),
    st.tuples(st.just("rank"), ZONES, VALUES | st.none()),
    VALUES.map(lambda low: create_range_span("id", low, low + 1)),
    st.builds(lambda high, zone: create_range_span("rank", 0, high, (zone,)), VALUES, ZONES),
    st.tuples(st.just(RANKS), ZONES, VALUES | st.none() | st.just("3")),
    st.builds(lambda zone, high: create_box(RANKS, [(1, zone, zone), (2, None, high)]), ZONES, VALUES),
    VALUES.map(lambda low: create_box(RANKS, [(2, low, None)])),
    VALUES.map(lambda low: pack_keys(range(low, 200, 3))),
    VALUES.map(lambda low: pack_keys(map(str, range(low, 200, 3)))),
)
LOCK_SETS = st.dictionaries(KEYS, st.sampled_from([READ, WRITE, EXCLUSIVE]), min_size=1, max_size=3).map(
    mark_spans
)


@given(st.lists(LOCK_SETS, min_size=2, max_size=6), LOCK_SETS)
def test_lock_table_finds_the_same_conflicts_as_a_comparison_of_each_pair(held_sets, requested):
    table, owners = LockTable(), [LockOwner((index, "a", 0)) for index in range(len(held_sets))]
    for owner, locks in zip(owners, held_sets, strict=True):
        table.grant(owner, locks.copy())
    with patch("dejima.protocol.sequencer.span_locks._SWEEP_INTERVAL", 1):
        table.release(owners[0])

    expected = {owner for owner in owners if have_conflict(owner.held_locks, requested)}
    assert set(table.list_holders(LockOwner((9, "a", 0)), requested)) == expected


@given(LOCK_SETS, LOCK_SETS, LOCK_SETS)
def test_transfer_adds_the_locks_of_the_source_to_those_of_the_target(source_locks, target_locks, requested):
    table, (source, target, requester) = LockTable(), [LockOwner((index, "a", 0)) for index in range(3)]
    table.grant(source, source_locks.copy())
    table.grant(target, target_locks.copy())
    with patch("dejima.protocol.sequencer.span_locks._SWEEP_INTERVAL", 1):
        table.transfer(source, target)

    has_conflict = have_conflict(source_locks, requested) or have_conflict(target_locks, requested)
    assert table.list_holders(requester, requested) == [target] * has_conflict
    table.release(target)
    assert not (table.list_holders(requester, requested) or table.written_keys or source.held_locks)
