"""Reduces captured row operations to the writes that repeat them. A back end turns those into statements."""

from collections.abc import Iterable, Iterator, Sequence
from graphlib import CycleError, TopologicalSorter
from operator import ne
from typing import Any

from dejima.engine.backend import RowLayout
from dejima.rules.locks.schema import TableSchema
from dejima.rules.rows import build_getter
from dejima.sql.definitions import Table
from dejima.sql.dialect import Dialect

Change = Sequence[Any]
"""The old and the new image of one row."""


def merge_adjacent_updates(operations: Sequence[Any]) -> Iterator[Any]:
    """Keep the order of all operations. A batch of writes to a hot row then takes one statement."""
    remaining = iter(operations)
    table, old, new = next(remaining)
    for next_table, next_old, next_new in remaining:
        if not ((next_old is new or next_old == new) and new and old and next_new and next_table == table):
            yield table, old, new
            table, old = next_table, next_old
        new = next_new
    yield table, old, new


class NetChangePlanner:
    """Merges the operations on each row of one table with an identity, so that no write names a row twice."""

    def __init__(self, table: Table, layout: RowLayout, dialect: Dialect) -> None:
        schema = TableSchema(table, layout.columns, dialect)
        unique_inputs = {name for index in schema.unique_indexes for name in schema.list_index_inputs(index)}
        self._get_unique_inputs = build_getter(layout.columns, unique_inputs)
        self._get_identity = build_getter(layout.columns, layout.identity)

    def list_rounds(self, operations: Sequence[Any]) -> list[list[Change]]:
        """Within a round, the deletions must come first, and any other order is free.

        An update that changes the input of a unique index has its own round, after all earlier operations.
        """
        changes: list[Change] = []
        rounds = [changes]
        live_changes: dict[object, list[Any]] = {}
        get_inputs, get_identity = self._get_unique_inputs, self._get_identity
        for _, old, new in operations:
            # `ne` finds a NaN different from itself, so a key with one is never merged.
            if old is not None and any(map(ne, get_inputs(old), get_inputs(new or old))):
                changes, live_changes = [], {}
                rounds += [(old, new)], changes
                continue
            change = None if old is None else live_changes.pop(tuple(get_identity(old)), None)
            if change is None:
                changes.append(change := [old, new])
            change[1] = new
            if new is not None:
                live_changes[tuple(get_identity(new))] = change
        return rounds


def net_keyless_operations(operations: Sequence[Any], column_count: int) -> tuple[list[Any], list[Any]]:
    """Treat a table without an identity as a multiset. Return the rows to delete, and then to insert."""
    deleted: list[Any] = []
    inserted: dict[str, list[Any]] = {}
    for _, old, new in operations:
        if old and (equal_rows := inserted.get(repr(tuple(old[:column_count])))):
            equal_rows.pop()
        elif old:
            deleted.append(old)
        if new:
            inserted.setdefault(repr(tuple(new[:column_count])), []).append(new)
    return deleted, [row for rows in inserted.values() for row in rows]


def sort_parents_first(tables: Iterable[Table]) -> tuple[list[str], set[str]]:
    """Return the names in an order that satisfies the foreign keys, and those on cycles, which have none."""
    parents = {table.name: [key.parent_table for key in table.foreign_keys] for table in tables}
    cyclic_names: set[str] = set()
    while True:
        try:
            return list(TopologicalSorter(parents).static_order()), cyclic_names
        except CycleError as error:
            cyclic_names.update(error.args[1])
            parents |= {name: [] for name in error.args[1]}
