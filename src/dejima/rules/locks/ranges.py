"""Turns the range conditions of a table access into the intervals of a box (see `dejima.model.spans`)."""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from dejima.rules.locks.constraints import Access, Limit, Parameter, get_parameter_key
from dejima.sql.orderings import Bounds, Ordering, RunQuery

Interval = tuple[int, Any, Any]
"""An index in the rank key, and the lowest and the highest rank there. None is open."""


class OperandHistory:
    """A `RunQuery` that also returns the earlier results of each query.

    Locks that are computed with it before and after a statement cover every time that the statement has seen.
    """

    def __init__(self, run_query: RunQuery) -> None:
        self._run_query = run_query
        self.rows: dict[tuple[str, str], list[Sequence[Any]]] = {}

    def __call__(self, sql: str, arguments: tuple[Any, ...]) -> Iterable[Sequence[Any]]:
        rows = self.rows.setdefault((sql, repr(arguments)), [])
        if not (new_rows := list(self._run_query(sql, arguments))):
            return ()
        rows += new_rows
        return rows


def list_intervals(access: Access, parameters: Any, run_query: RunQuery | None) -> list[Interval]:
    """A limit whose value is unknown is omitted, which only widens the box."""
    intervals = []
    for name, limit in access.limits:
        bounds = _find_bounds(limit, access.table.orderings[name], parameters.__getitem__, run_query)
        if bounds is not None:
            low, high = bounds
            if limit.is_strict and type(low) is int and low == high and abs(low) < 2**53:
                low, high = math.nextafter(low, math.inf), math.nextafter(high, -math.inf)
            index = access.table.rank_indexes[name]
            intervals.append((index, None, high) if limit.is_upper else (index, low, None))
    return intervals


def _find_bounds(
    limit: Limit, ordering: Ordering, get_value: Callable[[Any], Any], run_query: RunQuery | None
) -> Bounds | None:
    if isinstance(limit.operand, Parameter):
        return ordering.find_value_bounds(get_value(limit.operand.key))
    return ordering.find_bounds(limit.operand, lambda node: get_value(get_parameter_key(node)), run_query)
