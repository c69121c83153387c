"""Spells an incoming timestamp as its SQLite column does, because SQLite compares timestamps as text."""

import re
from collections.abc import Callable, Sequence

from dejima.changes import Row
from dejima.config.model import ColumnType, SharedTable
from dejima.rules.views.columns import ColumnSources
from dejima.sql.catalog import Catalog, Table
from dejima.sql.text import quote_name

_SAMPLE_ROW_COUNT = 100
_NATIVE_VALUE = r"(current_timestamp|datetime\s*\(|strftime\s*\(\s*'(%F|%Y-%m-%d) )"
_NATIVE_TEXT_GLOB = "????-??-?? ??:??*"


def list_native_timestamps(
    sources: ColumnSources, table: SharedTable, catalog: Catalog, run_query: Callable[[str], Sequence[Row]]
) -> tuple[int, ...]:
    """Return the indexes of the columns of `table` that the member stores as SQLite's `datetime()` does.

    A key column is not among them, because lookups need its canonical form.
    """
    return tuple(
        index
        for index, (name, column_type) in enumerate(table.columns.items())
        if column_type is ColumnType.TIMESTAMP and name not in table.key
        if any(
            _has_native_format(catalog.tables[base_table], column, run_query)
            for base_table, column in sources.base_columns[index]
        )
    )


def _has_native_format(table: Table, name: str, run_query: Callable[[str], Sequence[Row]]) -> bool:
    """Return whether the default, a trigger or one of the first rows gives the column `name` that format."""
    default_sql = next((column.default_sql for column in table.columns if column.name == name), None)
    assignment = re.compile(rf"\b{re.escape(name)}\W*=[\s(]*{_NATIVE_VALUE}", re.IGNORECASE)
    sample = f"SELECT {quote_name(name)} AS value FROM {quote_name(table.name)} LIMIT {_SAMPLE_ROW_COUNT}"
    return bool(
        re.search(_NATIVE_VALUE, default_sql or "", re.IGNORECASE)
        or any(assignment.search(trigger.sql) for trigger in table.triggers)
        or run_query(f"SELECT 1 FROM ({sample}) WHERE value GLOB '{_NATIVE_TEXT_GLOB}' LIMIT 1")
    )


def format_native_timestamps(row: Row | None, indexes: tuple[int, ...]) -> Row | None:
    """Return `row` with the canonical timestamps at `indexes` in the format of SQLite's `datetime()`."""
    return row and tuple(
        value.replace("T", " ").removesuffix("+00:00") if value and index in indexes else value
        for index, value in enumerate(row)
    )
