"""Detects that a putback may have undone what a trigger or another putback of the step wrote.

Operations do not name the statement that made them, so a match is only a reason to repeat the putbacks one
row at a time, with `check_kept_columns` before each (journal/bugs/second-path-undoes-trigger.md).
"""

from collections import Counter
from collections.abc import Iterator, Sequence

from dejima.engine.amendments.cells import get_key_space
from dejima.engine.backend import Backend, Operation
from dejima.engine.interface import PUTBACK_MISMATCH
from dejima.engine.keys.key_updates import Request
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.model.changes import Row
from dejima.rules.views.visibility import Cell


def may_have_undone_write(requests: list[Request], backend: Backend, operations: Sequence[Operation]) -> bool:
    """`operations` are those that the putbacks of `requests` have made."""
    return len(operations) > 1 and (
        _may_have_reinserted_row(requests, operations)
        or _find_rewritten_column(requests, backend, operations) is not None
    )


def check_key_shift(requests: list[Request], backend: Backend, operations: Sequence[Operation]) -> None:
    """Refuse a possible undo. The later stage of a key shift pairs rows by key, so it cannot be verified."""
    if found := _find_rewritten_column(requests, backend, operations):
        raise _build_undo_error(*found)


def _build_undo_error(view: SharedView, column: str) -> StepError:
    message = (
        f"{view.label}: the update would undo what a trigger or another putback wrote to column {column}"
    )
    return StepError(PUTBACK_MISMATCH, f"{message}. Use separate transactions")


def check_kept_columns(view: SharedView, before: Row, after: Row, current: Row) -> None:
    """Raise `StepError` if `current` differs in a column that is equal in `before` and `after`."""
    for column, old, new, actual in zip(view.shared_table.columns, before, after, current, strict=True):
        if old == new != actual:
            raise _build_undo_error(view, column)


def find_unrequested_deletions(requests: list[Request], operations: Sequence[Operation]) -> set[str]:
    """Return the tables from which `operations` delete more rows than `requests` do."""
    counts = Counter(table for table, _, new in operations if new is None)
    requested_rows = {
        (table, get_key_space(view), key)
        for view, changes in requests
        for table in view.base_tables.intersection(counts)
        for _, key, _, after in changes
        if not after
    }
    return set(counts - Counter(table for table, _, _ in requested_rows))


def _may_have_reinserted_row(requests: list[Request], operations: Sequence[Operation]) -> bool:
    deleted_tables, reinserted_tables = set[str](), set[str]()
    for table, old, new in operations:
        if new is None:
            deleted_tables.add(table)
        elif old is None and table in deleted_tables:
            reinserted_tables.add(table)
    return bool(reinserted_tables) and any(
        before and after
        for table in reinserted_tables & find_unrequested_deletions(requests, operations)
        for view, changes in requests
        if table in view.base_tables
        for _, _, before, after in changes
    )


def _find_rewritten_column(
    requests: list[Request], backend: Backend, operations: Sequence[Operation]
) -> tuple[SharedView, str] | None:
    """Return a column that `operations` change twice in one row, although an update keeps its value."""
    original_rows: dict[tuple[str, Row], Row] = {}
    cells: set[Cell] = set()
    for table, old, new in operations:
        if old and new:
            original = original_rows[table, new] = original_rows.pop((table, old), old)
            if original is not old:
                values = zip(backend.layouts[table].columns, original, old, new, strict=False)
                cells.update(
                    (table, name) for name, first, second, third in values if first != second != third
                )
    if not cells:
        return None
    cells.difference_update(_iterate_action_cells(backend, operations))
    tables = {table for table, _ in cells}
    for view, changes in requests:
        if tables.isdisjoint(view.base_tables):
            continue
        for index, sources in enumerate(view.column_sources.base_columns):
            if not (sources and cells.isdisjoint(sources)) and any(
                before and after and before[index] == after[index] for _, _, before, after in changes
            ):
                return view, list(view.shared_table.columns)[index]
    return None


def _iterate_action_cells(backend: Backend, operations: Sequence[Operation]) -> Iterator[Cell]:
    """Yield the columns that a foreign key's action may have written.

    An input undoes such a write by design, if its row references the successor of a moved parent.
    """
    tables = {table for table, old, _ in operations if old} & backend.catalog.tables.keys()
    for table in tables:
        for key in backend.catalog.tables[table].foreign_keys:
            has_action = key.on_update.startswith(("CASCADE", "SET")) or key.on_delete.startswith("SET")
            if has_action and key.parent_table in tables:
                yield from ((table, column) for column in key.columns)
