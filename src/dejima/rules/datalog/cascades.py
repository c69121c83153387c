"""Separates the key updates of other shares, and their ON UPDATE CASCADE, from the changes of a request."""

from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass

from dejima.model.changes import Row
from dejima.rules.putbacks.form import Change
from dejima.rules.rows import RowGetter, build_getter
from dejima.sql.catalog import Catalog


@dataclass
class KeyCascades:
    _catalog: Catalog
    _base_changes: Mapping[str, Sequence[Change]]
    _root_tables: Container[str]
    """The lowercase tables whose key updates precede the request."""

    def list_later_changes(self, table: str) -> list[Change]:
        """Return the changes of `table` relative to the state after the key updates and their cascades."""
        inverse_changes = [(moved, old) for old, moved in self._list_moves(table, frozenset())]
        return [*inverse_changes, *self._base_changes[table]]

    def _list_moves(self, table: str, visited_tables: frozenset[str]) -> list[tuple[Row, Row]]:
        """Return each old row of `table` that the key updates change, and their result."""
        if table in visited_tables or table not in self._base_changes:
            return []
        definition = self._catalog.tables[table]
        cascades = []
        for key in (each for each in definition.foreign_keys if each.on_update == "CASCADE"):
            if moves := self._list_moves(key.parent_table, visited_tables | {table}):
                get_parent_key = self._build_getter(key.parent_table, key.parent_columns)
                new_keys = {get_parent_key(old): get_parent_key(moved) for old, moved in moves}
                cascades.append((key.columns, self._build_getter(table, key.columns), new_keys))
        key_columns = self._find_referenced_columns(table) if table.lower() in self._root_tables else set()
        if not (cascades or key_columns):
            return []
        names, results = [column.name for column in definition.columns], []
        for old, new in _compose_changes(self._base_changes[table]):
            values = {name: new[names.index(name)] for name in key_columns} if new else {}
            for columns, get_key, new_keys in cascades:
                if None not in (old_key := get_key(old)) and old_key in new_keys:
                    values.update(zip(columns, new_keys[old_key], strict=True))
            if (moved := tuple(map(values.get, names, old))) != old:
                results.append((old, moved))
        return results

    def _find_referenced_columns(self, table: str) -> set[str]:
        return {
            column
            for child in self._base_changes
            for key in self._catalog.tables[child].foreign_keys
            if key.parent_table == table and key.on_update == "CASCADE"
            for column in key.parent_columns
        }

    def _build_getter(self, table: str, columns: Sequence[str]) -> RowGetter:
        return build_getter([column.name for column in self._catalog.tables[table].columns], columns)


def _compose_changes(changes: Sequence[Change]) -> list[tuple[Row, Row | None]]:
    """Return each row that precedes `changes` and is changed by them, with its last version or None."""
    chains: list[list[Row | None]] = []
    open_chains: dict[str, list[list[Row | None]]] = {}  # By repr, because a row can contain a list.
    for old, new in changes:
        if old and (found := open_chains.get(repr(old))):
            chain = found.pop()
        else:
            chains.append(chain := [old])
        chain.append(new)
        open_chains.setdefault(repr(new), []).append(chain)
    return [(tuple(old), chain[-1]) for chain in chains if (old := chain[0])]
