"""Stored objects that keep other connections from changing managed tables.

The peer's connection runs with stored triggers disabled, so guard triggers cost it nothing. They roll back
the refused transaction, which would otherwise keep the write lock and block the peer.

A guard index has no entries. SQLite refuses incremental blob writes, which fire no trigger, on a table with
an index on an expression, and VACUUM keeps the hidden rowids of a table with any index.
"""

from collections.abc import Iterable, Iterator

import apsw

from dejima.backends.sqlite.schema import GUARD_PREFIX
from dejima.engine.migrations.unlogged_tables import UNLOGGED_TABLES, decode_names, encode_names
from dejima.sql.text import quote_name, quote_text
from dejima.sql.tokens import fold_name

_INDEX_PREFIX = f"{GUARD_PREFIX}index_"


def _list_guards(table: str, peer: str) -> Iterator[tuple[str, str, str]]:
    """Yield the type, name and SQL of each object, as `sqlite_schema` stores them."""
    message = quote_text(
        f"table {table} is managed by the dejima peer {peer}: "
        "send writes to that peer's HTTP API (POST /v1/transactions) or its PostgreSQL port"
    )
    for event in ("insert", "update", "delete"):
        name = f"{GUARD_PREFIX}{event}_{table}"
        header = f"CREATE TRIGGER {quote_name(name)} BEFORE {event.upper()} ON {quote_name(table)}"
        yield "trigger", name, f"{header} BEGIN SELECT RAISE(ROLLBACK, {message}); END"
    name = _INDEX_PREFIX + table
    yield "index", name, f"CREATE INDEX {quote_name(name)} ON {quote_name(table)} (0) WHERE 0"


def _read_guards(connection: apsw.Connection) -> set[tuple[str, ...]]:
    query = "SELECT type, name, sql FROM main.sqlite_schema WHERE name GLOB ?"
    return {tuple(map(str, row)) for row in connection.execute(query, (GUARD_PREFIX + "*",))}


def _read_trigger_tables(connection: apsw.Connection) -> dict[str, str]:
    """Return the table of each trigger. A trigger follows a renamed table, but keeps its own name."""
    rows = connection.execute("SELECT name, tbl_name FROM main.sqlite_schema WHERE type = 'trigger'")
    return {str(name): fold_name(str(table)) for name, table in rows}


def has_guards(connection: apsw.Connection) -> bool:
    return bool(_read_guards(connection))


def list_guarded_tables(connection: apsw.Connection) -> list[str]:
    return [name.removeprefix(_INDEX_PREFIX) for kind, name, _ in _read_guards(connection) if kind == "index"]


def drop_guards(connection: apsw.Connection, table: str) -> None:
    for object_type, name, _ in _list_guards(table, ""):
        connection.execute(f"DROP {object_type} IF EXISTS main.{quote_name(name)}", can_cache=False)


def _record_unlogged_tables(connection: apsw.Connection, tables: list[str]) -> None:
    names = connection.execute("SELECT value FROM dejima_metadata WHERE name = ?", (UNLOGGED_TABLES,)).get
    value = encode_names(decode_names(names).union(tables))
    connection.execute("INSERT OR REPLACE INTO dejima_metadata VALUES (?, ?)", (UNLOGGED_TABLES, value))


def install_guards(connection: apsw.Connection, tables: Iterable[str], peer: str) -> None:
    """Make exactly `tables` refuse the writes of other connections. Nothing is written if they already do."""
    guards = {table: list(_list_guards(table, peer)) for table in tables}
    expected = {guard for table_guards in guards.values() for guard in table_guards}
    installed = _read_guards(connection)
    trigger_tables = _read_trigger_tables(connection)
    new_tables = [
        table
        for table, table_guards in guards.items()
        if any(kind == "trigger" and trigger_tables.get(name) != table for kind, name, _ in table_guards)
    ]
    with connection:
        if installed and new_tables:
            _record_unlogged_tables(connection, new_tables)
        for object_type, name, _ in sorted(installed - expected):
            connection.execute(f"DROP {object_type} main.{quote_name(name)}", can_cache=False)
        for *_, sql in sorted(expected - installed):
            connection.execute(sql, can_cache=False)
