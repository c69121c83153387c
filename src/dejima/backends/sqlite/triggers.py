"""Switchable copies of the member's triggers, and the triggers of shared tables.

The peer's connection runs with stored triggers disabled (see `guards`), which leaves TEMP triggers working.

A trial logs the statements with which a trigger writes a virtual table (see `index_statements`). For stored
commits that lack them, the trigger has a replay copy, which fires when its table's operations are repeated.
"""

import re
from collections.abc import Callable, Collection
from functools import partial
from typing import NamedTuple

import apsw

from dejima.backends.sqlite.index_statements import EXECUTE_FUNCTION, IndexStatement
from dejima.backends.sqlite.rowids import rewrite_inserts
from dejima.backends.sqlite.schema import StoredTable, list_virtual_tables
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Trigger
from dejima.sql.text import quote_name, quote_names
from dejima.sql.tokens import Tokens, fold_name, split_statements, split_words

SharedViews = dict[str, tuple[list[str], str]]
"""The columns and the SELECT of each shared table."""

IS_CAPTURING_FUNCTION = "dejima_internal_is_capturing"
NEEDS_REPLAY_COPIES_FUNCTION = "dejima_internal_needs_replay_copies"
VIEW_WRITE_FUNCTION = "dejima_internal_write_view"
_COPY_PREFIX = "dejima_copy_"
_REPLAY_PREFIX = "dejima_replay_"
_DEPENDENCY_PATTERN = re.compile(r"\b(raise \( ignore|last_insert_rowid \(|changes \()")
_EVENT_ROWS = {"insert": ("new",), "update": ("old", "new"), "delete": ("old",)}


def create_trigger_copies(
    connection: apsw.Connection, catalog: Catalog, tables: dict[str, StoredTable]
) -> None:
    """Create or replace the TEMP copy of each trigger.

    Stored triggers fire from the newest to the oldest, and TEMP ones in the order of a hash table. Names that
    differ only in "[" and "{" share a bucket, in which the oldest fires first. Growth of the hash table
    reorders a bucket, so there are two passes, and this must be called again after any new TEMP trigger.
    """
    trigger_lists = [*(table.triggers for table in catalog.tables.values()), *catalog.view_triggers.values()]
    build_copy = partial(_build_trial_copy, tables, list_virtual_tables(connection))
    _create_copies(connection, _COPY_PREFIX, trigger_lists, build_copy)
    create_replay_copies(connection, tables)


def create_replay_copies(connection: apsw.Connection, tables: dict[str, StoredTable]) -> set[str]:
    """Create or replace the replay copies, and return the names of both copies of their triggers."""
    build_copy = partial(_build_replay_copy, tables, list_virtual_tables(connection))
    trigger_lists = [table.definition.triggers for table in tables.values()]
    names = _create_copies(connection, _REPLAY_PREFIX, trigger_lists, build_copy)
    return {prefix + name for prefix in (_COPY_PREFIX, _REPLAY_PREFIX) for name in names}


def drop_copies(connection: apsw.Connection) -> None:
    """ALTER TABLE would refuse to drop a column that a copy names."""
    for (name,) in connection.execute(
        "SELECT name FROM temp.sqlite_schema WHERE type = 'trigger'"
    ).fetchall():
        connection.execute(f"DROP TRIGGER temp.{quote_name(str(name))}", can_cache=False)


def _create_copies(
    connection: apsw.Connection,
    prefix: str,
    trigger_lists: list[tuple[Trigger, ...]],
    build_copy: Callable[["_TriggerParts"], str],
) -> set[str]:
    """Return the names of the copies without `prefix`. `build_copy` returns the SQL after the name, or ""."""
    names = set()
    for triggers in trigger_lists * 2:
        for index, trigger in enumerate(reversed(triggers)):
            if definition := build_copy(_split_trigger(trigger)):
                suffix = f"{index:016b}".replace("0", "[").replace("1", "{")
                names.add(name := f"{triggers[0].name}_{suffix}")
                name = quote_name(prefix + name)
                connection.execute(f"DROP TRIGGER IF EXISTS temp.{name}", can_cache=False)
                connection.execute(f"CREATE TEMP TRIGGER {name} {definition}", can_cache=False)
    return names


class _TriggerParts(NamedTuple):
    header: str
    condition: str
    body: str
    table: str


def _split_trigger(trigger: Trigger) -> _TriggerParts:
    tokens = Tokens(trigger.sql, SQLITE_SYNTAX)
    table = tokens.find_token(0, "on") + 1
    body = tokens.find_token(table + 1, "begin")
    while tokens[body - 1] == ".":
        body = tokens.find_token(body + 1, "begin")
    header_end = min(tokens.find_token(table, "when"), body)
    condition = tokens.get_text(header_end + 1, body) if header_end < body else "1"
    return _TriggerParts(
        tokens.get_text(3, header_end),
        condition,
        tokens.get_text(body + 1, len(tokens.items) - 2),
        tokens.get_name(table + 2 * (tokens[table + 1] == ".")),
    )


def _build_trial_copy(
    tables: dict[str, StoredTable], virtual_tables: Collection[str], parts: _TriggerParts
) -> str:
    body = parts.body
    if index_statements := _list_index_statements(virtual_tables, parts):
        table = tables.get(parts.table)
        body = "".join(
            f"{sql}; {IndexStatement(sql, table).build_recording()}; "
            if sql in index_statements
            else f"{sql}; "
            for sql in split_statements(body, SQLITE_SYNTAX)
        )
    sql = f"{parts.header} WHEN {IS_CAPTURING_FUNCTION}() AND ({parts.condition}) BEGIN {body} END"
    return rewrite_inserts(sql, tables)


def _build_replay_copy(
    tables: dict[str, StoredTable], virtual_tables: Collection[str], parts: _TriggerParts
) -> str:
    calls = [
        IndexStatement(sql, tables.get(parts.table)).build_call(EXECUTE_FUNCTION)
        for sql in _list_index_statements(virtual_tables, parts)
    ]
    condition = f"{NEEDS_REPLAY_COPIES_FUNCTION}() AND ({parts.condition})"
    return f"{parts.header} WHEN {condition} BEGIN {'; '.join(calls)}; END" if calls else ""


def _list_index_statements(virtual_tables: Collection[str], parts: _TriggerParts) -> list[str]:
    """A trigger whose statements depend on each other has none, so it cannot write a virtual table."""
    if not virtual_tables or _DEPENDENCY_PATTERN.search(" ".join(split_words(parts.body, SQLITE_SYNTAX))):
        return []
    statements = split_statements(parts.body, SQLITE_SYNTAX)
    statements = [
        sql for sql in statements if any(word in virtual_tables for word in split_words(sql, SQLITE_SYNTAX))
    ]
    return statements if all(_find_target(sql) in virtual_tables for sql in statements) else []


def _find_target(sql: str) -> str:
    """Return the table that a statement of a trigger writes, or ""."""
    tokens = Tokens(sql, SQLITE_SYNTAX)
    if tokens[0] == "update":
        return tokens.get_name(3 if tokens[1] == "or" else 1)
    is_write = tokens[0] in ("insert", "replace", "delete")
    return tokens.get_name(tokens.find_token(0, "into", "from") + 1) if is_write else ""


def list_named_views(sql: str, views: SharedViews) -> list[str]:
    """Return the `views` that `sql` may name. Each is created on first use, since most are never named."""
    folded_sql = fold_name(sql)
    return [name for name in views if name in folded_sql]


def create_shared_view(connection: apsw.Connection, name: str, columns: Collection[str], sql: str) -> None:
    """Create a view whose written rows each call VIEW_WRITE_FUNCTION(event, old values, new values)."""
    connection.execute(
        f"CREATE TEMP VIEW {quote_name(name)} ({quote_names(columns)}) AS {sql}", can_cache=False
    )
    for event, rows in _EVENT_ROWS.items():
        values = ", ".join(f"{row}.{quote_name(column)}" for row in rows for column in columns)
        connection.execute(
            f"CREATE TEMP TRIGGER {quote_name(f'dejima_{event}_{name}')} INSTEAD OF {event} "
            f"ON {quote_name(name)} BEGIN SELECT {VIEW_WRITE_FUNCTION}('{event}', {values}); END",
            can_cache=False,
        )
