"""Reads a member's SQLite schema."""

from collections.abc import Collection
from contextlib import closing
from itertools import groupby, pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any

import apsw
from msgspec import Struct

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.engine.absent_members import ABSENT_MEMBER_TABLE
from dejima.engine.backend import RowLayout
from dejima.errors import StorageError
from dejima.sql.catalog import Catalog, VirtualTable
from dejima.sql.definitions import ROWID_NAMES, Column, ForeignKey, Index, Table, Trigger
from dejima.sql.dialect import Dialect
from dejima.sql.tokens import Tokens, fold_name

PROTOCOL_TABLES = (
    ABSENT_MEMBER_TABLE,
    "dejima_commits",
    "dejima_format",
    "dejima_metadata",
    "dejima_receipts",
    "dejima_results",
)
DEFINITIONS_SQL = """SELECT sql FROM sqlite_schema
WHERE sql NOT NULL AND name NOT GLOB 'sqlite_*' AND name NOT GLOB 'dejima_*'
    AND tbl_name NOT IN (SELECT name FROM pragma_table_list WHERE type = 'shadow') ORDER BY rowid"""
"""Yields the statements that create the member's own schema."""
GUARD_PREFIX = "dejima_guard_"


class StoredTable(Struct, frozen=True):
    """A table with the facts of its storage that capture and replay need."""

    definition: Table
    declared_name: str
    layout: RowLayout
    rowid_column: str | None
    """The INTEGER PRIMARY KEY or a name of the hidden rowid. None for a WITHOUT ROWID table."""
    has_virtual_columns: bool
    has_autoincrement: bool
    has_deferred_foreign_key: bool

    @property
    def has_hidden_rowid(self) -> bool:
        return len(self.layout.columns) > len(self.definition.columns)

    def list_insertable_columns(self) -> list[str]:
        return [column.name for column in self.definition.columns if not column.is_generated]


def _fetch_rows(connection: apsw.Connection, sql: str, *parameters: str) -> list[Any]:
    return connection.execute(sql, parameters).fetchall()


def list_table_names(connection: apsw.Connection, *types: str) -> list[str]:
    """Return the member's tables of the given types: "table", "virtual" or "shadow"."""
    sql = "SELECT name, type FROM pragma_table_list WHERE schema = 'main' ORDER BY name"
    names = [name for name, table_type in _fetch_rows(connection, sql) if table_type in types]
    return [name for name in names if not name.startswith("sqlite_") and name not in PROTOCOL_TABLES]


def list_virtual_tables(connection: apsw.Connection) -> frozenset[str]:
    return frozenset(map(fold_name, list_table_names(connection, "virtual")))


def read_tables(connection: apsw.Connection) -> dict[str, StoredTable]:
    triggers = _read_triggers(connection)
    return {
        fold_name(name): _read_table(connection, name, triggers.get(fold_name(name), ()))
        for name in list_table_names(connection, "table")
    }


def read_catalog(connection: apsw.Connection, tables: Collection[StoredTable], dialect: Dialect) -> Catalog:
    views = {
        name: _extract_view_query(Tokens(sql, SQLITE_SYNTAX)) for name, sql in _read_views(connection).items()
    }
    return Catalog(
        dialect,
        {table.definition.name: table.definition for table in tables},
        views,
        view_triggers={name: found for name, found in _read_triggers(connection).items() if name in views},
        virtual_tables={
            name: _read_virtual_table(connection, name) for name in list_virtual_tables(connection)
        },
        ordered_collations=frozenset([None, "BINARY"] if connection.pragma("encoding") == "UTF-8" else []),
    )


def _read_virtual_table(connection: apsw.Connection, name: str) -> VirtualTable:
    [(sql,)] = _fetch_rows(
        connection, "SELECT sql FROM main.sqlite_schema WHERE lower(name) = ? AND type = 'table'", name
    )
    tokens = Tokens(sql, SQLITE_SYNTAX)
    module = tokens.get_name(tokens.find_token(0, "using") + 1)
    if not module.startswith(("fts", "rtree")):  # This connection may lack the module.
        return VirtualTable(ROWID_NAMES, is_rtree=False)
    columns = [
        fold_name(row[1]) for row in _fetch_rows(connection, "SELECT * FROM pragma_table_info(?)", name)
    ]
    if module.startswith("rtree"):
        return VirtualTable((columns[0],), is_rtree=True)
    names = (*ROWID_NAMES, "docid") if module in ("fts3", "fts4") else ROWID_NAMES
    return VirtualTable(tuple(each for each in names if each not in columns), is_rtree=False)


def read_view_definitions(connection: apsw.Connection) -> dict[str, list[str]]:
    triggers = _read_triggers(connection)
    return {
        name: [sql, *sorted(trigger.sql for trigger in triggers.get(name, ()))]
        for name, sql in _read_views(connection).items()
    }


def _read_views(connection: apsw.Connection) -> dict[str, str]:
    rows = _fetch_rows(connection, "SELECT name, sql FROM main.sqlite_schema WHERE type = 'view'")
    return {fold_name(name): sql for name, sql in rows}


def _extract_view_query(tokens: Tokens) -> str:
    keyword, opening = tokens.find_token(0, "as"), tokens.find_token(0, "(")
    query = tokens.get_text(keyword + 1, tokens.find_token(keyword))
    if opening > keyword:
        return query
    return f"WITH dejima_view{tokens.get_text(opening, keyword)} AS ({query}) SELECT * FROM dejima_view"


def _read_triggers(connection: apsw.Connection) -> dict[str, tuple[Trigger, ...]]:
    triggers: dict[str, tuple[Trigger, ...]] = {}
    query = "SELECT lower(tbl_name), name, sql FROM main.sqlite_schema WHERE type = 'trigger' ORDER BY rowid"
    for table, name, sql in _fetch_rows(connection, query):
        if not name.startswith(GUARD_PREFIX):
            triggers[table] = (*triggers.get(table, ()), Trigger(fold_name(name), sql))
    return triggers


def _read_table(connection: apsw.Connection, name: str, triggers: tuple[Trigger, ...]) -> StoredTable:
    [(sql, is_without_rowid, is_strict)] = _fetch_rows(
        connection,
        "SELECT sql, wr, strict FROM main.sqlite_schema JOIN pragma_table_list(?1) USING (name, type)",
        name,
    )
    tokens = Tokens(sql, SQLITE_SYNTAX)
    pairs = list(pairwise(token.text for token in tokens.items))
    column_rows = _fetch_rows(connection, "SELECT * FROM pragma_table_xinfo(?)", name)
    column_names = tuple(fold_name(row[1]) for row in column_rows)
    primary_key = _read_primary_key(connection, name)
    index_rows = _fetch_rows(connection, 'SELECT name, "unique", origin FROM pragma_index_list(?)', name)
    indexes = [
        read_index(connection, index_name, is_unique)
        for index_name, is_unique, _ in index_rows
        if not index_name.startswith(GUARD_PREFIX)
    ]
    rowid_column = None
    if primary_key and all(origin != "pk" for _, _, origin in index_rows):
        rowid_column = primary_key[0]
        indexes.insert(0, Index("primary key", primary_key, is_unique=True, collations=(None,)))
    elif not is_without_rowid:
        if not (rowid_column := next((alias for alias in ROWID_NAMES if alias not in column_names), None)):
            raise apsw.SQLError(f"the columns of table {name} hide every name of its rowid")
        column_names += (rowid_column,)
    definition = Table(
        name=fold_name(name),
        columns=tuple(_read_column(connection, name, row, is_strict, rowid_column) for row in column_rows),
        primary_key=primary_key,
        indexes=tuple(indexes),
        foreign_keys=_read_foreign_keys(connection, name),
        triggers=triggers,
        checks=tuple(
            tokens.get_text(index + 2, tokens.find_token(index + 2))
            for index, pair in enumerate(pairs)
            if pair == ("check", "(")
        ),
        has_conflict_clause=("on", "conflict") in pairs,
        has_rowid=not is_without_rowid,
    )
    return StoredTable(
        definition,
        declared_name=name,
        layout=RowLayout(column_names, (rowid_column,) if rowid_column else primary_key),
        rowid_column=rowid_column,
        has_virtual_columns=any(row[6] == 2 for row in column_rows),
        has_autoincrement=any(text == "autoincrement" for text, _ in pairs),
        has_deferred_foreign_key=("initially", "deferred") in pairs,
    )


def _read_primary_key(connection: apsw.Connection, table: str) -> tuple[str, ...]:
    sql = "SELECT lower(name) FROM pragma_table_xinfo(?) WHERE pk ORDER BY pk"
    return tuple(name for (name,) in _fetch_rows(connection, sql, table))


def _normalize_collation(name: str) -> str | None:
    return None if name.lower() == "binary" else name.lower()


def _read_column(
    connection: apsw.Connection, table: str, row: Any, is_strict: bool, rowid_column: str | None
) -> Column:
    _, name, declared_type, is_not_null, default_sql, _, hidden_kind = row
    return Column(
        name=fold_name(name),
        declared_type="" if is_strict and declared_type.upper() == "ANY" else declared_type,
        is_nullable=not is_not_null and fold_name(name) != rowid_column,
        default_sql=default_sql,
        is_generated=hidden_kind != 0,
        collation=_normalize_collation(connection.column_metadata("main", table, name)[1]),
    )


def read_index(connection: apsw.Connection, name: str, is_unique: int) -> Index:
    rows = _fetch_rows(connection, "SELECT lower(name), coll FROM pragma_index_xinfo(?) WHERE key", name)
    query = "SELECT coalesce(max(sql), '') FROM main.sqlite_schema WHERE type = 'index' AND name = ?"
    tokens = Tokens(_fetch_rows(connection, query, name)[0][0], SQLITE_SYNTAX)
    keyword, end = tokens.find_token(0, "where"), tokens.find_token(0)
    return Index(
        name=fold_name(name),
        columns=tuple(column for column, _ in rows),
        is_unique=bool(is_unique),
        where_sql=tokens.get_text(keyword + 1, end) if keyword < end else None,
        collations=tuple(_normalize_collation(collation) for _, collation in rows),
    )


def _read_foreign_keys(connection: apsw.Connection, table: str) -> tuple[ForeignKey, ...]:
    sql = """SELECT id, lower("table"), on_update, on_delete, lower("from"), lower("to")
             FROM pragma_foreign_key_list(?) ORDER BY id, seq"""
    foreign_keys = []
    for (_, parent, *actions), rows in groupby(_fetch_rows(connection, sql, table), itemgetter(0, 1, 2, 3)):
        columns, parent_columns = zip(*(row[4:] for row in rows), strict=True)
        if None in parent_columns:
            parent_columns = _read_primary_key(connection, parent)
        foreign_keys.append(ForeignKey(columns, parent, parent_columns, *actions))
    return tuple(foreign_keys)


def read_definitions(database_path: Path) -> list[tuple[str, str]]:
    """Return the name and SQL of each object in a SQLite file. A missing or damaged file has none.

    If no other connection is open, this also merges a write-ahead log into the file.
    """
    if not database_path.exists():
        return []
    query = "SELECT name, sql FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' ORDER BY type, name"
    try:
        with closing(apsw.Connection(str(database_path), apsw.SQLITE_OPEN_READWRITE)) as connection:
            connection.set_busy_timeout(10_000)
            return list(connection.execute(query))
    except (apsw.NotADBError, apsw.CorruptError):
        return []
    except apsw.Error as error:
        raise StorageError(f"cannot read {database_path}: {error}") from error
