"""A `SpanIndex` that has merged adjacent ranges covers exactly the keys of its spans."""

import pytest

from dejima.model.changes import EXCLUSIVE, READ, WRITE
from dejima.model.spans import HAS_SPANS, SpanIndex, create_range_span
from dejima.rules.locks.escalation import LockEscalator


@pytest.mark.parametrize(
    ("ranges", "expected_keys"),
    [
        ([(1, 2, EXCLUSIVE), (3, 4, EXCLUSIVE), (5, 5, EXCLUSIVE)], [1, 2, 3, 4, 5]),
        ([(1, 2, EXCLUSIVE), (4, 5, EXCLUSIVE)], [1, 2, 4, 5]),
        ([(1, 2, READ), (3, 4, EXCLUSIVE), (5, 6, READ)], [3, 4]),
        ([(5, 2, EXCLUSIVE), (3, 4, EXCLUSIVE), (5, 1, EXCLUSIVE)], [3, 4]),
    ],
    ids=["adjacent", "gap", "other_mode", "empty"],
)
def test_reader_conflicts_with_the_written_ranges(ranges, expected_keys):
    index = SpanIndex({create_range_span("id", low, high): mode for low, high, mode in ranges})
    assert [key for key in range(8) if index.has_conflict([(("id", key), READ)])] == expected_keys


def test_coarsening_turns_a_span_into_a_table_lock_and_keeps_a_key_of_no_table():
    locks = {HAS_SPANS: 0, create_range_span("item(id)", 1, 9): READ, ("session",): WRITE}

    coarse_locks = LockEscalator({"item": "item", "item(id)": "item"}).coarsen_locks(locks, 100)

    assert coarse_locks == {("item",): READ, ("session",): WRITE}
