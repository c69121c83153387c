"""SQL that repeats a migration's row changes, also on a copy whose hidden rowids a dump has renumbered."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import islice
from typing import Any

import apsw

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.model.changes import Row
from dejima.sql.text import quote_name, quote_names, quote_text
from dejima.sql.tokens import Tokens

_ROWS_PER_STATEMENT = 200
_ROWS_PER_DELETE = 20_000
"""Each such statement scans a table that has no index."""


class HiddenRowidChanges:
    """The rows that one statement replaces in a table whose rowid is not a column."""

    def __init__(self, target: str, rowid: str, columns: Sequence[str], key_columns: Sequence[str]) -> None:
        self._target, self._rowid = target, quote_name(rowid)
        self._columns, self._key_columns = tuple(columns), tuple(key_columns)
        self._old_rows: dict[tuple[str, ...], list[Row]] = defaultdict(list)
        """The rowid and the identifying values of each row, by the names of these columns."""
        self.length = 0
        """A lower bound of the length of their SQL."""

    def read_old_row(self, connection: apsw.Connection, rowid: int) -> None:
        """Call it before the first change of the row. A primary key with NULL does not identify it."""
        for columns in filter(None, (self._key_columns, self._columns)):
            query = (
                f"SELECT {self._rowid}, {quote_names(columns)} FROM {self._target} WHERE {self._rowid} = ?"
            )
            rows: list[Any] = connection.execute(query, (rowid,)).fetchall()
            if None not in rows[0]:
                break
        self._old_rows[columns] += rows
        self.length += sum(len(value) if isinstance(value, bytes | str) else 1 for value in rows[0])

    def list_deletes(self) -> Iterator[str]:
        """Of several identical rows, the statements delete those with the recorded rowids first."""
        target, rowid = self._target, self._rowid
        for columns, rows in self._old_rows.items():
            stored = [f"stored.{quote_name(name)}" for name in columns]
            logged = [f"column{index + 2}" for index in range(len(columns))]
            images = [f"image.{name}" for name in logged]
            sources = [
                f"(SELECT min(column1) AS first_id, count(*) AS row_count, {', '.join(logged)} "
                f"FROM dejima_rows GROUP BY {_join_exact_values(logged)}) AS image",
                f"{target} AS stored",
            ]
            if columns != self._key_columns:  # One scan, because an index may have few distinct values.
                sources.reverse()
                stored = [f"+{name}" for name in stored]
            for values in format_rows(rows, _ROWS_PER_DELETE):
                yield f"""WITH dejima_rows AS MATERIALIZED ({values})
DELETE FROM {target} WHERE {rowid} IN (SELECT id FROM (
SELECT stored.{rowid} AS id, image.row_count, row_number() OVER (
    PARTITION BY image.first_id ORDER BY stored.{rowid} NOT IN (SELECT column1 FROM dejima_rows)) AS number
FROM {" CROSS JOIN ".join(sources)} ON ({", ".join(stored)}) IS ({", ".join(images)})
    AND ({_join_exact_values(stored)}) IS ({_join_exact_values(images)})) WHERE number <= row_count)"""

    def build_insert(self, values: str) -> str:
        """Each row of `values` ends with its rowid. It gets a new one if another row has that."""
        names = ", ".join(f"column{index + 1}" for index in range(len(self._columns)))
        return f"""INSERT INTO {self._target} ({quote_names(self._columns)}, {self._rowid})
SELECT {names}, (SELECT image.column{len(self._columns) + 1} WHERE NOT EXISTS (
    SELECT 1 FROM {self._target} WHERE {self._rowid} = image.column{len(self._columns) + 1})) AS free_id
FROM ({values}) AS image ORDER BY free_id NULLS LAST"""


def list_sequence_statements(connection: apsw.Connection, schema: str, table: str) -> list[str]:
    """Return statements that set the AUTOINCREMENT counter of `table`, which its rows do not determine."""
    query = f"SELECT name, sql FROM {schema}.sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE"
    name, definition = connection.execute(query, (table,)).get
    if "autoincrement" not in (token.text for token in Tokens(definition, SQLITE_SYNTAX).items):
        return []
    source = f"FROM {schema}.sqlite_sequence WHERE name = {quote_text(name)}"
    inserts = format_rows(connection.execute(f"SELECT name, seq {source}"))
    return [f"DELETE {source}", *(f"INSERT INTO {schema}.sqlite_sequence {values}" for values in inserts)]


def add_counter_statements(connection: apsw.Connection, statements: list[str], old_rowid: int) -> list[str]:
    """Make `statements` leave changes() and last_insert_rowid() as the statement that has just run did.

    Before that one, last_insert_rowid() was `old_rowid`.
    """
    rowid_sql = "last_insert_rowid()" if (rowid := connection.last_insert_rowid()) == old_rowid else rowid
    return [
        f"CREATE TEMP TABLE dejima_rowid AS SELECT {rowid_sql} AS id",
        *statements,
        "REPLACE INTO dejima_rowid (rowid) SELECT id FROM dejima_rowid",
        "CREATE TEMP TABLE dejima_changes (number PRIMARY KEY) WITHOUT ROWID",
        "WITH numbers (number) AS (SELECT 1 UNION ALL SELECT number + 1 FROM numbers "
        f"LIMIT {connection.changes()}) INSERT INTO dejima_changes SELECT * FROM numbers",
        *("DROP TABLE dejima_rowid", "DROP TABLE dejima_changes"),
    ]


def _join_exact_values(columns: Iterable[str]) -> str:
    return ", ".join(f"{column} COLLATE BINARY, typeof({column})" for column in columns)


def format_rows(rows: Iterable[Row], batch_size: int = _ROWS_PER_STATEMENT) -> Iterator[str]:
    """Yield VALUES clauses."""
    texts = (f"({','.join(map(_format_value, row))})" for row in rows)
    while batch := list(islice(texts, batch_size)):
        yield f"VALUES {','.join(batch)}"


def _format_value(value: object) -> str:
    if isinstance(value, str):
        return "||char(0)||".join(map(quote_text, value.split("\0")))
    if isinstance(value, bytes):
        return f"x'{value.hex()}'"
    if isinstance(value, float) and value:  # SQLite may round a decimal literal differently.
        if math.isinf(value):
            return "9e999" if value > 0 else "-9e999"
        fraction, exponent = math.frexp(value)
        return f"{int(fraction * 2**53)}*pow(2,-52)*pow(2,{exponent - 1})"
    return "NULL" if value is None else repr(value)
