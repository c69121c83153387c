"""Access to the columns of row tuples."""

import math
from collections.abc import Callable, Iterable, Sequence
from operator import itemgetter

from dejima.model.changes import Row

RowGetter = Callable[[Row], Row]


def build_getter(columns: Sequence[object], selected: Iterable[object]) -> RowGetter:
    """Return a function from a row of `columns` to the tuple of its `selected` columns."""
    return build_index_getter([columns.index(column) for column in selected])


def build_index_getter(indexes: Sequence[int]) -> RowGetter:
    if len(indexes) > 1:
        return itemgetter(*indexes)
    return itemgetter(slice(indexes[0], indexes[0] + 1) if indexes else slice(0))


def are_identical(left: Row | None, right: Row | None) -> bool:
    """Unlike `==`, this distinguishes 1 from 1.0, and 0.0 from -0.0."""
    if left != right or (types := list(map(type, left or ()))) != list(map(type, right or ())):
        return False
    return float not in types or _list_float_signs(left or ()) == _list_float_signs(right or ())


def _list_float_signs(row: Row) -> list[float]:
    return [math.copysign(1, value) for value in row if type(value) is float]
