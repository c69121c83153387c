"""Turns row operations into statements that fire none of the member's triggers."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import groupby
from typing import Any

from dejima.backends.mysql.catalog import StoredTable
from dejima.backends.mysql.connection import STRICT_SQL_MODE, Connection
from dejima.backends.mysql.syntax import SQL_MODE
from dejima.engine import waiting
from dejima.engine.commits.replay_plans import merge_adjacent_updates
from dejima.errors import LogGapError
from dejima.sql.text import quote_name

BEGIN_REPLAY_SQL = f"SET foreign_key_checks = 0, sql_mode = '{SQL_MODE},ALLOW_INVALID_DATES'"
"""A trigger with a lenient mode may have stored a value that strict mode refuses."""
END_REPLAY_SQL = f"SET foreign_key_checks = 1, sql_mode = '{STRICT_SQL_MODE}'"
_MAX_REQUEST_LENGTH = 1 << 19
"""In characters, of which each takes at most four bytes."""

CheckedStatement = tuple[str, int | None]
"""SQL, and the number of rows that it must match, if that is known."""


class ReplayError(LogGapError):
    """The database lacks a row or a table that an operation names."""


def join_bounded(texts: Iterable[str], separator: str) -> Iterator[tuple[str, int]]:
    """Join `texts` into strings of about `_MAX_REQUEST_LENGTH`. Yield each with its number of texts."""
    group: list[str] = []
    length = 0
    for text in texts:
        if group and length + len(text) > _MAX_REQUEST_LENGTH:
            yield separator.join(group), len(group)
            group, length = [], 0
        group.append(text)
        length += len(text)
    if group:
        yield separator.join(group), len(group)


def execute_checked(connection: Connection, statements: Iterable[CheckedStatement]) -> None:
    """Run `statements` in few round trips. Raise `ReplayError` if one matches another number of rows."""
    expected_counts: list[int | None] = []

    def iterate_texts() -> Iterator[str]:
        for sql, row_count in statements:
            expected_counts.append(row_count)
            yield sql

    for sql, count in join_bounded(iterate_texts(), ";"):
        for result, expected_count in zip(connection.execute(sql), expected_counts[:count], strict=True):
            if expected_count not in (None, result.row_count):
                raise ReplayError("an operation names a missing row")
        del expected_counts[:count]
        waiting.yield_if_due()


class _TableReplayer:
    def __init__(self, table: StoredTable) -> None:
        columns = table.definition.columns
        self._width, self._codecs = len(columns), table.codecs
        self._name = quote_name(table.declared_name)
        fields = [
            (index, quote_name(each.name), table.codecs[index].format_value)
            for index, each in enumerate(columns)
        ]
        self._stored_fields = [field for field in fields if not columns[field[0]].is_generated]
        self._key_fields = [
            field for field in fields if columns[field[0]].name in table.definition.primary_key
        ]
        self._self_updating_indexes = {
            n for n, each in enumerate(columns) if each.name in table.self_updating_columns
        }
        self.insert_clause = (
            f"INTO {self._name} ({', '.join(name for _, name, _ in self._stored_fields)}) VALUES "
        )

    def _check_width(self, image: Sequence[Any]) -> None:
        if len(image) != self._width:
            raise ReplayError(
                f"table {self._name} has {self._width} columns, but a logged row has {len(image)}"
            )

    def format_row(self, image: Sequence[Any]) -> str:
        self._check_width(image)
        return (
            f"({', '.join([format_value(image[index]) for index, _, format_value in self._stored_fields])})"
        )

    def _build_row_test(self, old: Sequence[Any]) -> str:
        """Without a primary key, any one row with exactly the values of `old` will do."""
        if self._key_fields:
            return " AND ".join(
                [f"{name} = {format_value(old[index])}" for index, name, format_value in self._key_fields]
            )
        tests = []
        for index, name, format_value in self._stored_fields:
            codec, value = self._codecs[index], format_value(old[index])
            if codec.type_name != "json":
                tests.append(f"{name} <=> {value}")
            if codec.type_name in ("json", "text"):
                tests.append(f"{codec.encoding_sql.format(name)} <=> {codec.encoding_sql.format(value)}")
        return f"{' AND '.join(tests)} LIMIT 1"

    def build_change(self, old: Sequence[Any], new: Sequence[Any] | None) -> str:
        self._check_width(old)
        key = self._build_row_test(old)
        if new is None:
            return f"DELETE FROM {self._name} WHERE {key}"
        assignments = [
            f"{name} = {format_value(new[index])}"
            for index, name, format_value in self._stored_fields
            if old[index] != new[index] or index in self._self_updating_indexes
        ]
        return f"UPDATE {self._name} SET {', '.join(assignments)} WHERE {key}" if assignments else ""


class Replayer:
    """Keeps the order of the operations, because the server checks unique indexes row by row."""

    def __init__(self, tables: Mapping[str, StoredTable]) -> None:
        self._tables = {name: _TableReplayer(table) for name, table in tables.items()}

    def list_statements(self, operations: Sequence[Any], verb: str = "INSERT") -> Iterator[CheckedStatement]:
        """They must run after `BEGIN_REPLAY_SQL`. `verb` starts each insertion."""
        merged = merge_adjacent_updates(operations) if operations else ()
        for (name, is_insert), run in groupby(merged, lambda operation: (operation[0], operation[1] is None)):
            if (table := self._tables.get(name)) is None:
                raise ReplayError(f"table {name} does not exist, or is not managed")
            if is_insert:
                for rows, _ in join_bounded((table.format_row(new) for _, _, new in run), ", "):
                    yield f"{verb} {table.insert_clause}{rows}", None
            else:
                yield from ((sql, 1) for _, old, new in run if (sql := table.build_change(old, new)))
