"""Records the definitions of tables and views, so that a replay finds direct changes of them."""

import zlib
from collections.abc import Collection, Mapping
from typing import TYPE_CHECKING, Protocol, cast

from msgspec import msgpack
from msgspec.structs import replace

from dejima.backends.postgresql.catalog.definitions import Definitions
from dejima.engine.commits.timelines import TimelineHistory, read_history
from dejima.engine.interface import CommitStore
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.sql.catalog import Table
from dejima.sql.text import quote_name, quote_names
from dejima.sql.tokens import split_words

if TYPE_CHECKING:
    from dejima.backends.postgresql.database import PostgresqlDatabase

MAX_DROPPED_VIEW_COUNT = 1024
"""Later histories keep their names, because a replay may skip a header that no commit follows."""

_Definitions = dict[str, list[str] | None]
"""The SQL of the constraints and triggers by table. None for a table that was dropped or renamed."""
_LATEST_DEFINITIONS = "definitions"
"""The name of the metadata that holds a `TimelineHistory` whose definitions changed after its start."""
_VIEW_PREFIX = "dejima_view "
"""Precedes the name of a view in `_Definitions`, because a view may take the name of a dropped table."""


class _SupportsViewChanges(Protocol):
    def replace_views(self, views: Mapping[str, list[str]]) -> None: ...


def record_definitions(
    history: TimelineHistory,
    database: CommitStore,
    old_names: Collection[str],
    new_names: Collection[str],
    unaltered_names: Collection[str] = (),
) -> TimelineHistory:
    """Add the definitions of `database`. The names are the logged tables before and after the change.

    Only a start passes `unaltered_names`, the tables whose columns have the same names and types as before.
    """
    old, adapter = _decode_definitions(history), _get_postgresql_adapter(database)
    new: Definitions = (
        _collect_postgresql_definitions(adapter, old, new_names, unaltered_names, history.definitions_version)
        if adapter
        else _collect_sqlite_definitions(database, old, old_names, new_names)
    )
    if new == old:
        return history
    encoded = zlib.compress(msgpack.encode(new))
    return replace(history, definitions=encoded, definitions_version=history.definitions_version + 1)


def _get_postgresql_adapter(database: CommitStore) -> "PostgresqlDatabase | None":
    if isinstance(database, ManagedDatabase) and database.adapter.get_catalog().dialect == "postgres":
        return cast("PostgresqlDatabase", database.adapter)
    return None


def _collect_postgresql_definitions(
    adapter: "PostgresqlDatabase",
    old: Definitions,
    names: Collection[str],
    unaltered_names: Collection[str],
    version: int,
) -> Definitions:
    from dejima.backends.postgresql.schema.replaced_columns import read_replacements, select_replacements

    new = {**adapter.schema.select_logged_definitions(names), **select_replacements(old, names)}
    if tables := [table for name, table in adapter.schema.tables.items() if name in unaltered_names]:
        with adapter.store.connection.open_session() as session:
            new |= read_replacements(session, tables, old, new, version)
    return new


def _collect_sqlite_definitions(
    database: CommitStore, old: _Definitions, old_names: Collection[str], new_names: Collection[str]
) -> _Definitions:
    removed_names = {*old_names, *(name for name, each in old.items() if each is None)}
    tables = database.list_tables()
    new: _Definitions = dict.fromkeys(sorted(removed_names.difference(table.name for table in tables)))
    new |= {table.name: _list_definitions(table) for table in tables if table.name in new_names}
    views = {_VIEW_PREFIX + name: statements for name, statements in database.list_view_definitions().items()}
    dropped_keys = [key for key in old if key.startswith(_VIEW_PREFIX) and key not in views]
    new |= {key: [] for key in dropped_keys[-MAX_DROPPED_VIEW_COUNT:]}
    return new | views


def list_missing_changes(
    database: CommitStore, old_history: TimelineHistory, new_history: TimelineHistory
) -> list[str]:
    """Return an instruction for each change from `old_history` to `new_history` that `database` lacks."""
    if new_history.definitions_version <= old_history.definitions_version:
        return []
    old, new = _decode_definitions(old_history), _decode_definitions(new_history)
    if adapter := _get_postgresql_adapter(database):
        return adapter.schema.list_missing_changes(adapter.store.connection, old, new)
    changes = []
    for table in database.list_tables():
        if (name := table.name) not in new or (name, new[name]) in old.items():
            continue
        if (definitions := new[name]) is None:
            changes.append(f"rename or drop table {name}")
            continue
        expected, actual = _index_by_words(definitions), _index_by_words(_list_definitions(table))
        changes += [f"remove from table {name}: {sql}" for key, sql in actual.items() if key not in expected]
        changes += [f"add to table {name}: {sql}" for key, sql in expected.items() if key not in actual]
    return changes


def repeat_view_changes(
    database: CommitStore, old_history: TimelineHistory, new_history: TimelineHistory
) -> None:
    """Create, replace and drop views as `new_history` requires, if it is newer than `old_history`."""
    if new_history.definitions_version <= old_history.definitions_version:
        return
    actual, views = database.list_view_definitions(), {}
    for key, statements in _decode_definitions(new_history).items():
        name = key.removeprefix(_VIEW_PREFIX)
        if name != key and statements != actual.get(name, []):
            views[name] = statements or []
    if views:
        cast(_SupportsViewChanges, database).replace_views(views)


def is_same_timeline(history: TimelineHistory, other: TimelineHistory) -> bool:
    """Ignore the definitions, which also change within a timeline."""
    return _copy_definitions(other, history) == other


def read_history_with_definitions(database: CommitStore) -> TimelineHistory:
    """Like `read_history`, with the definitions of a later call of `write_definitions`."""
    history = read_history(database)
    if encoded := database.get_metadata(_LATEST_DEFINITIONS):
        latest = msgpack.decode(encoded, type=TimelineHistory)
        if latest.definitions_version > history.definitions_version:
            return _copy_definitions(latest, history)
    return history


def write_definitions(database: CommitStore, history: TimelineHistory) -> None:
    """Leave the timelines unchanged, because connections use them to identify the database."""
    database.set_metadata(_LATEST_DEFINITIONS, msgpack.encode(_copy_definitions(history, TimelineHistory())))


def _copy_definitions(source: TimelineHistory, target: TimelineHistory) -> TimelineHistory:
    return replace(target, definitions=source.definitions, definitions_version=source.definitions_version)


def _decode_definitions(history: TimelineHistory) -> _Definitions:
    if not history.definitions:
        return {}
    return msgpack.decode(zlib.decompress(history.definitions), type=_Definitions)


def _list_definitions(table: Table) -> list[str]:
    definitions = [trigger.sql for trigger in table.triggers]
    definitions += [f"CHECK ({condition})" for condition in table.checks]
    definitions += [f"{quote_name(each.name)} NOT NULL" for each in table.columns if not each.is_nullable]
    definitions += [
        f"{quote_name(each.name)} DEFAULT {each.default_sql}" for each in table.columns if each.default_sql
    ]
    definitions += [
        index.sql or f"UNIQUE ({quote_names(filter(None, index.columns))})"
        for index in table.indexes
        if index.is_unique
    ]
    definitions += [
        f"FOREIGN KEY ({quote_names(key.columns)}) REFERENCES {quote_name(key.parent_table)}"
        for key in table.foreign_keys
    ]
    return sorted(definitions)


def _index_by_words(definitions: list[str]) -> dict[tuple[str, ...], str]:
    """A repeated statement may differ in case, whitespace and the quotes of names."""
    return {tuple(split_words(sql, "sqlite")): sql for sql in definitions}
