"""Replaces a value that a trigger generates on every write, such as `updated_at`, with the agreed one."""

from collections.abc import Iterable
from typing import Any

from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.model.changes import Row
from dejima.rules.rows import build_getter
from dejima.sql.text import quote_names


def overwrite_cells(cells: Iterable[tuple[SharedView, Row, int]], executor: SqlExecutor, start: int) -> None:
    """Store `cells` without triggers in the rows that the operations from index `start` have written.

    Each is a view, its expected row and a column index. No expression of the view is inverted, so the caller
    must check the result.
    """
    backend = executor.backend
    images_by_table: dict[str, dict[Row, Row]] = {}
    for view, expected_row, column_index in cells:
        stored_row = view.format_change((None, expected_row))[1] or ()
        key, value = view.get_key(expected_row), stored_row[column_index]
        parameters = {f"k{index}": part for index, part in enumerate(key)} | {"value": value}
        for table, clauses in view.column_sources.row_clauses:
            layout, sources = backend.layouts[table], view.column_sources.base_columns[column_index]
            columns = [
                each for each in backend.catalog.tables[table].columns if sources == {(table, each.name)}
            ]
            if not (columns and layout.identity):
                continue
            if table not in images_by_table:
                images_by_table[table] = _collect_images(executor, table, start)
            images, index = images_by_table[table], layout.columns.index(columns[0].name)
            stored_sql = backend.catalog.dialect.format_typed_value(":value", columns[0].declared_type)
            sql = f"SELECT {stored_sql}, {quote_names(layout.identity)} {clauses}"
            for row in executor.execute_rule(sql, parameters):
                if old := images.get(row[1:]):
                    new = (*old[:index], row[0], *old[index + 1 :])
                    new = _recompute_columns((table, old, new), clauses, parameters, executor)
                    images[row[1:]] = new
                    backend.replay_operations([(table, old, new)])


def _recompute_columns(
    update: tuple[str, Row, Row], clauses: str, parameters: dict[str, Any], executor: SqlExecutor
) -> Row:
    """Return the new image of `update` with the generated columns that the database computes from it."""
    backend, (table, _, image) = executor.backend, update
    layout = backend.layouts[table]
    names = [column.name for column in backend.catalog.tables[table].columns if column.is_generated]
    if not names:
        return image
    backend.push_savepoint()
    try:
        backend.replay_operations([update])
        rows = executor.execute_rule(
            f"SELECT {quote_names([*layout.identity, *names])} {clauses}", parameters
        )
    finally:
        backend.rollback_to_savepoint()
        backend.pop_savepoint()
    identity = build_getter(layout.columns, layout.identity)(image)
    values = {
        name: value
        for row in rows
        if row[: len(identity)] == identity
        for name, value in zip(names, row[len(identity) :], strict=True)
    }
    return tuple(values.get(name, value) for name, value in zip(layout.columns, image, strict=True))


def _collect_images(executor: SqlExecutor, table: str, start: int) -> dict[Row, Row]:
    layout = executor.backend.layouts[table]
    get_identity = build_getter(layout.columns, layout.identity)
    operations = executor.backend.operations[start:]
    return {get_identity(new): new for name, _, new in operations if name == table and new}
