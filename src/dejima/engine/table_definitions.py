"""The constraints, triggers and views of a `Catalog`, as the log records them."""

from collections.abc import Callable, Collection
from functools import partial

from dejima.engine.definitions import Definitions
from dejima.sql.definitions import Table
from dejima.sql.syntax import Syntax
from dejima.sql.text import quote_name, quote_names
from dejima.sql.tokens import split_words

MAX_DROPPED_VIEW_COUNT = 1024
"""Later histories keep their names, because a replay may skip a header that no commit follows."""
_VIEW_PREFIX = "dejima_view "
"""Precedes the name of a view in `Definitions`, because a view may take the name of a dropped table."""


class TableDefinitionTracker:
    """Implements `DefinitionTracker`. A table that was dropped or renamed has None as its definitions."""

    def __init__(
        self,
        syntax: Syntax,
        tables: list[Table],
        read_views: Callable[[], dict[str, list[str]]],
        replace_views: Callable[[dict[str, list[str]]], None],
    ) -> None:
        self._syntax, self._tables = syntax, tables
        self._read_views, self._replace_views = read_views, replace_views

    def collect_definitions(
        self,
        old: Definitions,
        old_names: Collection[str],
        new_names: Collection[str],
        unaltered_names: Collection[str],
        version: int,
    ) -> Definitions:
        removed_names = {*old_names, *(name for name, each in old.items() if each is None)}
        removed_names.difference_update(table.name for table in self._tables)
        new: dict[str, list[str] | None] = dict.fromkeys(sorted(removed_names))
        new |= {table.name: _list_definitions(table) for table in self._tables if table.name in new_names}
        views = {_VIEW_PREFIX + name: statements for name, statements in self._read_views().items()}
        dropped_keys = [key for key in old if key.startswith(_VIEW_PREFIX) and key not in views]
        new |= {key: [] for key in dropped_keys[-MAX_DROPPED_VIEW_COUNT:]}
        return new | views

    def list_missing_changes(self, old: Definitions, new: Definitions) -> list[str]:
        changes = []
        for table in self._tables:
            if (name := table.name) not in new or (name, new[name]) in old.items():
                continue
            if (definitions := new[name]) is None:
                changes.append(f"rename or drop table {name}")
                continue
            expected = _index_by_words(definitions, self._syntax)
            actual = _index_by_words(_list_definitions(table), self._syntax)
            changes += [
                f"remove from table {name}: {sql}" for key, sql in actual.items() if key not in expected
            ]
            changes += [f"add to table {name}: {sql}" for key, sql in expected.items() if key not in actual]
        return changes

    def plan_view_changes(self, new: Definitions) -> Callable[[], None] | None:
        actual, views = self._read_views(), {}
        for key, statements in new.items():
            name = key.removeprefix(_VIEW_PREFIX)
            if name != key and statements != actual.get(name, []):
                views[name] = statements or []
        return partial(self._replace_views, views) if views else None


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


def _index_by_words(definitions: list[str], syntax: Syntax) -> dict[tuple[str, ...], str]:
    """A repeated statement may differ in case, whitespace and the quotes of names."""
    return {tuple(split_words(sql, syntax)): sql for sql in definitions}
