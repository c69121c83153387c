"""Finds the offline changes of SQLite tables and views, which no replay repeats."""

import zlib
from collections.abc import Collection

from msgspec import msgpack
from msgspec.structs import replace

from dejima.database.interface import CommitStore
from dejima.database.timelines import TimelineHistory
from dejima.sql.catalog import Table
from dejima.sql.text import quote_name, quote_names
from dejima.sql.tokens import split_words

_Definitions = dict[str, list[str] | None]
"""The SQL of the constraints and triggers by table. None for a table that was dropped or renamed."""
_VIEW_PREFIX = "dejima_view "
"""Precedes the name of a view in `_Definitions`, because a view may take the name of a dropped table."""


def record_definitions(
    history: TimelineHistory, database: CommitStore, old_names: Collection[str], new_names: Collection[str]
) -> TimelineHistory:
    """Add the definitions of `database`. The names are the logged tables of the last run and this one."""
    old = _decode_definitions(history)
    removed_names = {*old_names, *(name for name, each in old.items() if each is None)}
    tables = database.list_tables()
    new: _Definitions = dict.fromkeys(sorted(removed_names.difference(table.name for table in tables)))
    new |= {table.name: _list_definitions(table) for table in tables if table.name in new_names}
    new |= {_VIEW_PREFIX + name: statements for name, statements in database.list_view_definitions().items()}
    if new == old:
        return history
    encoded = zlib.compress(msgpack.encode(new))
    return replace(history, definitions=encoded, definitions_version=history.definitions_version + 1)


def list_missing_changes(
    database: CommitStore, old_history: TimelineHistory, new_history: TimelineHistory
) -> list[str]:
    """Return an instruction for each change from `old_history` to `new_history` that `database` lacks."""
    if new_history.definitions_version <= old_history.definitions_version:
        return []
    old, new = _decode_definitions(old_history), _decode_definitions(new_history)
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
    return changes + _list_view_changes(database, old, new)


def _list_view_changes(database: CommitStore, old: _Definitions, new: _Definitions) -> list[str]:
    """A missing view needs no instruction, because each share or query that names it fails."""
    changes = []
    for name, actual in database.list_view_definitions().items():
        expected = new.get(key := _VIEW_PREFIX + name)
        if expected is None or expected == old.get(key):
            continue
        if _index_by_words(expected).keys() != _index_by_words(actual).keys():
            changes.append(f"drop view {name} and run: {'; '.join(expected)}")
    return changes


def _decode_definitions(history: TimelineHistory) -> _Definitions:
    if not history.definitions:
        return {}
    return msgpack.decode(zlib.decompress(history.definitions), type=_Definitions)


def _list_definitions(table: Table) -> list[str]:
    definitions = [trigger.sql for trigger in table.triggers]
    definitions += [f"CHECK ({condition})" for condition in table.checks]
    definitions += [f"{quote_name(each.name)} NOT NULL" for each in table.columns if not each.is_nullable]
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
