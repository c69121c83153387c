"""Remembers what recent trials did to the ranges of ordered claims, so that later claims can assume it.

An entry is only a guess at what the transaction that now holds its row will commit.
"""

from collections.abc import Container, Sequence
from dataclasses import dataclass, field
from typing import Any

from dejima.engine.interface import TrialRequest
from dejima.model.changes import LockKey, Row
from dejima.rules.locks.claims import Claim
from dejima.rules.locks.orders import RowOrder

_MAX_RANGE_COUNT = 1000
_MAX_ROW_COUNT = 128
_MAX_OPERATION_COUNT = 256


@dataclass(slots=True)
class RangeChanges:
    """Rows are identified by their lock keys."""

    claimed_ranks: tuple[int, int] = (0, 0)
    """The span of the latest claim."""
    removed_rows: dict[LockKey, Row] = field(default_factory=dict)
    """The old images of changed rows."""
    returning_operations: dict[LockKey, Any] = field(default_factory=dict)
    """The updates that put a row within `claimed_ranks`, where the next claim must take it."""

    def drop_unlocked_rows(self, locked_keys: Container[LockKey]) -> None:
        """Their writes have ended. A later holder of such a row does something else to it."""
        for entries in (self.removed_rows, self.returning_operations):
            for key in [key for key in entries if key not in locked_keys]:
                del entries[key]

    def list_removed_rows(self, request: TrialRequest) -> list[Row]:
        return [row for key, row in self.removed_rows.items() if _is_held_by_other(key, request)]

    def take_returning_operation(self, request: TrialRequest) -> Any:
        """Return an operation that no other claim has taken, or None."""
        for key in self.returning_operations:
            if _is_held_by_other(key, request):
                return self.returning_operations.pop(key)
        return None


class RangeTracker:
    def __init__(self) -> None:
        self._claims: dict[str, dict[RowOrder, Claim]] = {}
        self._ranges: dict[LockKey, RangeChanges] = {}

    def add_order(self, order: RowOrder, claim: Claim) -> None:
        self._claims.setdefault(order.table.name, {})[order] = claim

    def use_range(self, order_key: LockKey) -> RangeChanges:
        """Track the range from now on, in place of the one that has had no claim for longest."""
        changes = self._ranges.pop(order_key, None) or RangeChanges()
        _insert_bounded(self._ranges, order_key, changes, _MAX_RANGE_COUNT)
        return changes

    def add_operations(self, operations: Sequence[Any]) -> bool:
        """Return whether one of `operations` updates or deletes a row of a tracked range."""
        is_tracked = False
        for operation in operations if self._ranges and len(operations) <= _MAX_OPERATION_COUNT else ():
            for order, claim in self._claims.get(operation[0], {}).items():
                if operation[1] and order.has_exact_key(operation[1]):
                    key = claim.encode_key(order.get_row_id(operation[1])[1:])
                    is_tracked |= self._add_operation(order, key, operation)
        return is_tracked

    def _add_operation(self, order: RowOrder, key: LockKey, operation: Any) -> bool:
        _, old, new = operation
        if source := self._ranges.get(order.find_range_key(old)):
            _insert_bounded(source.removed_rows, key, old, _MAX_ROW_COUNT)
            source.returning_operations.pop(key, None)
        changes = self._ranges.get(order.find_range_key(new)) if new else None
        if changes and order.may_have_rank(new, *changes.claimed_ranks):
            _insert_bounded(changes.returning_operations, key, operation, _MAX_ROW_COUNT)
            changes.removed_rows.pop(key, None)
        return bool(source or changes)


def _is_held_by_other(key: LockKey, request: TrialRequest) -> bool:
    return key in request.excluded_keys and key not in request.held_locks


def _insert_bounded(entries: dict[LockKey, Any], key: LockKey, value: Any, max_count: int) -> None:
    entries.pop(key, None)
    entries[key] = value
    if len(entries) > max_count:
        del entries[next(iter(entries))]
