"""Relates the keys of a resynchronizing peer's views to base rows, which several views may show."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from itertools import product

from dejima.engine.copies.scans import ScanRunner
from dejima.engine.interface import Step, TrialRequest
from dejima.engine.jobs import Procedure, RunTrials
from dejima.model.changes import Row, RowChange
from dejima.model.transactions import Statement
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT
from dejima.rules.views.column_sources import ColumnSources
from dejima.rules.views.columns import find_column_sources
from dejima.sql.definitions import Index
from dejima.sql.dialect import Dialect
from dejima.sql.tokens import split_words

ViewName = tuple[str, str]
"""A group and one of its shared tables."""
RowId = tuple[object, Row]
"""It is equal in all views that give a base row the same key."""


@dataclass
class BaseRows:
    """The state that the key updates of all groups have in common."""

    _scans: ScanRunner
    _views: list[ViewName]
    moved_ids: set[RowId] = field(default_factory=set)
    """The old keys of all planned key updates."""
    reserved_ids: set[RowId] = field(default_factory=set)
    """The old and new keys of the updates that no group has repeated yet."""
    new_keys: dict[ViewName, dict[Row, Row]] = field(default_factory=dict)
    """By view and old key, the new key of each planned key update."""
    private_views: list[ViewName] = field(default_factory=list)
    """The views that have changed since the backup, and whose rows have private data."""
    _deleted_keys: dict[ViewName, list[Row]] = field(default_factory=dict)
    _inserted_ids: set[RowId] = field(default_factory=set)

    @cached_property
    def _sources(self) -> dict[ViewName, ColumnSources]:
        describe_table, catalog = self._scans.describe_shared_table, self._scans.get_catalog()
        return {view: find_column_sources(*describe_table(*view), catalog) for view in self._views}

    def get_row_id(self, view: ViewName, key: Row) -> RowId:
        return self._sources[view].key_signature or view, key

    def has_other_view(self, view: ViewName) -> bool:
        """Return whether another view may show a base row that has left `view`."""
        tables = dict(self._sources[view].row_clauses)
        others = (sources for name, sources in self._sources.items() if name != view)
        return any(table in tables for sources in others for table, _ in sources.row_clauses)

    def may_duplicate_moved_rows(self) -> bool:
        """Return whether a row with private data could be inserted through a second view with the same key.

        `find_move` notices a move only if a unique index refuses that insertion.
        """
        return any(
            view != other
            and self.get_row_id(view, ()) == self.get_row_id(other, ())
            and not self._has_unique_key(view)
            for view, other in product(self.private_views, self._views)
        )

    def _has_unique_key(self, view: ViewName) -> bool:
        """Return whether the columns that the key of `view` reads are unique in each of its base tables."""
        key_columns, catalog = self._map_key_indexes(view), self._scans.get_catalog()
        for name, _ in self._sources[view].row_clauses:
            table = catalog.tables[name]
            indexes = (index.columns for index in table.indexes if _is_fully_unique(index, catalog.dialect))
            unique_keys = filter(None, (table.primary_key, *indexes))
            if not any(all((name, column) in key_columns for column in key) for key in unique_keys):
                return False
        return True

    def record_differences(self, group: str, differences: list[RowChange]) -> None:
        """Remember the keys that the copy of `group` would delete and insert, for `list_moved_keys`."""
        for table, key, own_row, row in differences:
            if row is None:
                self._deleted_keys.setdefault((group, table), []).append(key)
            elif own_row is None:
                self._inserted_ids.add(self.get_row_id((group, table), key))

    def list_moved_keys(self, view: ViewName) -> list[Row]:
        """Return the keys that `view` loses and another view gains, except those of planned key updates."""
        if view not in self._deleted_keys or self._has_unique_key(view):
            return []
        row_ids = self._inserted_ids - self.moved_ids
        return [key for key in self._deleted_keys[view] if self.get_row_id(view, key) in row_ids]

    def list_displaced_keys(self, view: ViewName) -> list[Row]:
        """Return the old keys of the planned updates whose rows a cascade would move to a third key."""
        new_keys = self.new_keys.get(view, {})
        cascaded_keys = {key: list(key) for key in new_keys}
        for parent, parent_keys in self.new_keys.items():
            for indexes in self._iterate_cascades(view, parent):
                moves = {tuple(old[n] for n in indexes.values()): new for old, new in parent_keys.items()}
                for key, cascaded_key in cascaded_keys.items():
                    if parent_key := moves.get(tuple(key[index] for index in indexes)):
                        for index, parent_index in indexes.items():
                            cascaded_key[index] = parent_key[parent_index]
        return [key for key, each in cascaded_keys.items() if tuple(each) not in (key, new_keys[key])]

    def _iterate_cascades(self, view: ViewName, parent: ViewName) -> Iterator[dict[int, int]]:
        """Yield for a join and for each ON UPDATE CASCADE the key indexes of `parent` by those of `view`."""
        indexes, parent_indexes = self._map_key_indexes(view), self._map_key_indexes(parent)
        if parent_indexes and parent_indexes.keys() < indexes.keys():
            yield {indexes[source]: index for source, index in parent_indexes.items()}
        for table in sorted({table for table, _ in indexes}):
            for key in self._scans.get_catalog().tables[table].foreign_keys:
                pairs = {
                    indexes[table, column]: parent_indexes[key.parent_table, parent_column]
                    for column, parent_column in zip(key.columns, key.parent_columns, strict=False)
                    if (table, column) in indexes and (key.parent_table, parent_column) in parent_indexes
                }
                if pairs and key.on_update == "CASCADE" and len(pairs) == len(parent_indexes):
                    yield pairs

    def _map_key_indexes(self, view: ViewName) -> dict[tuple[str, str], int]:
        """Return the index in the key of `view` for each (table, column) that the key reads."""
        _, table = self._scans.describe_shared_table(*view)
        sources = dict(zip(table.columns, self._sources[view].base_columns, strict=True))
        return {source: index for index, name in enumerate(table.key) for source in sources[name]}

    def select_stored_keys(self, view: ViewName, keys: list[Row]) -> Procedure[list[Row]]:
        """Return the `keys` that have a base row, whatever the view's filter, or whose lookup fails."""
        stored_keys: list[Row] = []
        for _, clause in self._sources[view].row_clauses:
            for start in range(0, len(keys), CHUNK_ROW_COUNT):
                batch = keys[start : start + CHUNK_ROW_COUNT]
                statements = [
                    Statement(f"SELECT 1 {clause}", {f"k{index}": value for index, value in enumerate(key)})
                    for key in batch
                ]
                [trial] = yield RunTrials([TrialRequest([Step(statements=statements)])])
                [step] = trial.steps
                stored_keys += (
                    key for index, key in enumerate(batch) if step.refusal or step.results[index].rows
                )
        return stored_keys


def _is_fully_unique(index: Index, dialect: Dialect) -> bool:
    """Return whether `index` refuses every duplicate. Its condition may omit only NULLs of its columns."""
    words = [word for word in split_words(index.where_sql or "", dialect) if word not in ("(", ")")]
    names = words[::5]
    expected_words = [word for name in names for word in (name, "is", "not", "null", "and")][:-1]
    return index.is_unique and words == expected_words and set(names) <= set(index.columns)
