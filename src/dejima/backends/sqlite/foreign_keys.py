"""Finds foreign-key violations from captured operations, for when SQLite's own count is unreliable."""

from collections.abc import Iterator, Sequence

from dejima.backends.sqlite.schema import StoredTable
from dejima.engine.backend import Operation
from dejima.model.changes import Row
from dejima.rules.rows import RowGetter, build_getter
from dejima.sql.definitions import ForeignKey, Table
from dejima.sql.text import quote_name


class OrphanQueries:
    """Covers the keys of the tables that have a deferred key if `is_deferred`, and otherwise the rest."""

    def __init__(self, tables: dict[str, StoredTable], *, is_deferred: bool) -> None:
        self._queries: dict[str, list[tuple[str, RowGetter, bool]]] = {name: [] for name in tables}
        for name, child in tables.items():
            for key in child.definition.foreign_keys if child.has_deferred_foreign_key == is_deferred else ():
                parent = tables[key.parent_table]
                sql = _build_orphan_query(name, key, parent.definition)
                self._queries[name].append((sql, build_getter(child.layout.columns, key.columns), True))
                get_parent_key = build_getter(parent.layout.columns, key.parent_columns)
                self._queries[key.parent_table].append((sql, get_parent_key, False))

    def list_queries(self, operations: Sequence[Operation]) -> Iterator[tuple[str, Row]]:
        """Yield (SQL, parameters) of queries that return a row if `operations` left an orphan."""
        for table, old, new in operations:
            for sql, get_key, is_child in self._queries.get(table, ()):
                image = new if is_child else old
                if image and not (old and new and get_key(old) == get_key(new)):
                    yield sql, get_key(image)


def may_be_restricted(tables: dict[str, StoredTable], operations: Sequence[Operation]) -> bool:
    """Return whether a RESTRICT action, which `PRAGMA defer_foreign_keys` disables, covers an operation."""
    events = {(table, new is None) for table, old, new in operations if old}
    return any(
        action == "RESTRICT" and (key.parent_table, is_deletion) in events
        for table in tables.values()
        for key in table.definition.foreign_keys
        for is_deletion, action in ((True, key.on_delete), (False, key.on_update))
    )


def _build_orphan_query(child: str, key: ForeignKey, parent: Table) -> str:
    collations = {column.name: column.collation or "binary" for column in parent.columns}
    pairs = list(zip(key.columns, key.parent_columns, strict=True))
    selection = " AND ".join(
        f"c.{quote_name(name)} = ? COLLATE {collations[target]}" for name, target in pairs
    )
    link = " AND ".join(f"p.{quote_name(target)} = +c.{quote_name(name)}" for name, target in pairs)
    return (
        f"SELECT 1 FROM main.{quote_name(child)} AS c WHERE {selection} "
        f"AND NOT EXISTS (SELECT 1 FROM main.{quote_name(parent.name)} AS p WHERE {link}) LIMIT 1"
    )
