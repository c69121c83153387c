"""Allocates rowids outside the database, so that undecided inserts never get the same one.

SQLite derives a new rowid from the table's contents, which a trial's rollback restores. Every INSERT is
therefore rewritten to take the rowid from the peer, in client SQL, putbacks and triggers alike.
"""

from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import apsw

from dejima.backends.sqlite.schema import StoredTable
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.sql.definitions import ROWID_NAMES
from dejima.sql.text import quote_name, quote_names, quote_text
from dejima.sql.tokens import Tokens

ROWID_FUNCTION = "dejima_internal_rowid"
_MAX_ROWID = 2**63 - 1
_Edit = tuple[int, int, str]
"""(start offset, end offset, replacement text)."""


class RowidAllocator:
    def __init__(self, connection: apsw.Connection, tables: dict[str, StoredTable]) -> None:
        self._connection = connection
        self._tables = tables
        self.largest_rowids: dict[str, int] = {}
        self.load_rowids()
        connection.create_scalar_function(ROWID_FUNCTION, self._allocate_rowid)  # type: ignore[arg-type]

    def load_rowids(self) -> None:
        for name, table in self._tables.items():
            if table.rowid_column is None:
                continue
            sql = f"SELECT max({quote_name(table.rowid_column)}) FROM main.{quote_name(name)}"
            self.largest_rowids[name] = self._connection.execute(sql).get or 0
            if table.has_autoincrement:
                sql = "SELECT max(seq) FROM main.sqlite_sequence WHERE lower(name) = ?"
                self.reserve_rowid(name, self._connection.execute(sql, (name,)).get or 0)

    def reserve_rowid(self, table: str, rowid: int) -> None:
        if rowid > self.largest_rowids[table]:
            self.largest_rowids[table] = rowid

    def _allocate_rowid(self, table: str, explicit_rowid: Any = None) -> Any:
        """Return the next rowid. Past the largest one, return None so that SQLite picks an unused one."""
        if explicit_rowid is not None:
            with suppress(ValueError, OverflowError):  # SQLite refuses such a rowid itself.
                if (rowid := int(explicit_rowid)) <= _MAX_ROWID:
                    self.reserve_rowid(table, rowid)
            return explicit_rowid
        if self.largest_rowids[table] == _MAX_ROWID:
            return None
        self.largest_rowids[table] += 1
        return self.largest_rowids[table]


def rewrite_inserts(sql: str, tables: dict[str, StoredTable]) -> str:
    """Make each INSERT in the valid statement or trigger `sql` allocate an omitted or NULL rowid."""
    tokens = Tokens(sql, SQLITE_SYNTAX)
    pieces, offset = [], 0
    for index, token in enumerate(tokens.items):
        if token.text == "into":
            for start, end, replacement in _edit_insert(tokens, index + 1, tables):
                pieces += [sql[offset:start], replacement]
                offset = end
    return "".join(pieces) + sql[offset:]


def _replace_tokens(tokens: Tokens, start: int, stop: int, text: str) -> _Edit:
    offset = tokens.items[start].start
    return offset, max(offset, tokens.items[stop - 1].end), text


def _edit_insert(tokens: Tokens, index: int, tables: dict[str, StoredTable]) -> Iterator[_Edit]:
    """Yield the edits of the INSERT whose table name starts at token `index`."""
    index += 2 * (tokens[index + 1] == ".")
    table = tables.get(tokens.get_name(index))
    if table is None or table.rowid_column is None:
        return
    table_name = quote_text(table.definition.name)
    allocation = f"{ROWID_FUNCTION}({table_name})"
    list_start = source = index + (3 if tokens[index + 1] == "as" else 1)
    columns = table.list_insertable_columns()
    rowid_names = [table.rowid_column, *(name for name in ROWID_NAMES if name not in table.layout.columns)]
    if tokens[list_start] == "(":
        columns = [tokens.get_name(start) for start, _ in tokens.split_list(list_start)]
        source = tokens.find_token(list_start + 1) + 1
    if tokens[source] == "default":
        text = f"({quote_name(table.rowid_column)}) VALUES ({allocation})"
        yield _replace_tokens(tokens, list_start, source + 2, text)
        return
    rowid_index = next((i for i, name in enumerate(columns) if name in rowid_names), None)
    if rowid_index is None:
        yield _replace_tokens(tokens, list_start, source, f"({quote_names([*columns, table.rowid_column])}) ")

    end = _find_source_end(tokens, source)
    is_one_row = tokens[source] == "values" and tokens.find_token(source + 2) + 1 == end

    def build_row(values: list[str]) -> str:
        if rowid_index is None:
            return ", ".join([*values, allocation])
        # SQLite may compute all rows before it inserts one, so the allocator must see the explicit rowids.
        rowid = f"{ROWID_FUNCTION}({table_name}, {values[rowid_index]})"
        if is_one_row:
            rowid = f"coalesce({values[rowid_index]}, {allocation})"
        return ", ".join([*values[:rowid_index], rowid, *values[rowid_index + 1 :]])

    if tokens[source] == "values" and tokens.find_token(source, "union", "except", "intersect") >= end:
        while source < end:
            items = tokens.split_list(source + 1)
            row = build_row([tokens.get_text(*item) for item in items])
            yield _replace_tokens(tokens, source + 2, items[-1][1], row)
            source = items[-1][1] + 1
    else:
        names = [f"c{number}" for number in range(len(columns))]
        definition = f"dejima_source({', '.join(names)}) AS ({tokens.get_text(source, end)})"
        text = f"WITH {definition} SELECT {build_row(names)} FROM dejima_source WHERE 1 "
        yield _replace_tokens(tokens, source, end, text)


def _find_source_end(tokens: Tokens, index: int) -> int:
    index = tokens.find_token(index, "on", "returning")
    while tokens[index] == "on" and not (
        tokens[index + 1] == "conflict" and tokens[index + 2] in ("(", "do")
    ):
        index = tokens.find_token(index + 1, "on", "returning")
    return index
