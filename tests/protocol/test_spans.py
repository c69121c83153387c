"""A `SpanIndex` that has merged adjacent ranges covers exactly the keys of its spans."""

import pytest

from dejima.changes import EXCLUSIVE, READ
from dejima.spans import SpanIndex, create_range_span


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
