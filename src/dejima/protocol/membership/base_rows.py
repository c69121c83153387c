"""Relates the keys of a resynchronizing peer's views to base rows, which several views may show."""

from dataclasses import dataclass, field
from functools import cached_property

from dejima.changes import Row
from dejima.database.interface import Step, TrialRequest
from dejima.database.jobs import Procedure, RunTrials
from dejima.database.scans import ScanRunner
from dejima.protocol.membership.key_queue import CHUNK_ROW_COUNT
from dejima.rules.views.columns import ColumnSources, find_column_sources
from dejima.transactions import Statement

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
