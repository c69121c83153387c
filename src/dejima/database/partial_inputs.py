"""Finds the groups whose input, if it is still to come, could hide a row that a step would send."""

from collections.abc import Collection, Sequence
from functools import cache

from dejima.database.projections import ViewChanges
from dejima.database.shares import SharedView
from dejima.rules.putbacks.effects import list_written_cells
from dejima.rules.views.visibility import Cell, list_hiding_cells, list_shown_cells
from dejima.sql.catalog import Catalog


class PartialInputAnalysis:
    """An input carries the final value of each column that its view shows. Any other may still change."""

    def __init__(self, views: Collection[SharedView], catalog: Catalog) -> None:
        self._shown_cells = {view: list_shown_cells(view.plan) for view in views}
        self._hiding_cells = {view: frozenset(list_hiding_cells(view.plan, catalog)) for view in views}
        self._written_tables: dict[SharedView, set[str]] = {view: set() for view in views}
        self._writers: dict[Cell, set[SharedView]] = {}
        for view in views if any(self._hiding_cells.values()) else ():
            for cell in list_written_cells(view.putback, self._shown_cells[view], catalog):
                self._writers.setdefault(cell, set()).add(view)
                self._written_tables[view].add(cell[0])
        self._get_hiding_groups = cache(self.find_hiding_groups)

    def find_hiding_groups(self, source: SharedView, target: SharedView) -> frozenset[str]:
        """Return the other groups that can hide from `target` what arrives through `source`."""
        if source is target or target.base_tables.isdisjoint(self._written_tables[source]):
            return frozenset()
        cells = self._hiding_cells[target] - self._shown_cells[source]
        writers = {writer for cell in cells for writer in self._writers.get(cell, ())}
        return frozenset(each.group for each in writers if not self._are_siblings(each, target)) - {
            source.group
        }

    def _are_siblings(self, left: SharedView, right: SharedView) -> bool:
        """Such views divide the same columns among groups. A row must not wait for its own receivers."""
        return all(cells[left] == cells[right] for cells in (self._shown_cells, self._hiding_cells))

    def find_awaited_groups(
        self, sources: Sequence[SharedView], changes: ViewChanges
    ) -> dict[str, tuple[str, ...]] | None:
        """Return `Accepted.awaited_groups` for a step that has input for `sources` and makes `changes`."""
        awaited: dict[str, tuple[str, ...]] = {}
        for target in changes:
            for source in sources:
                groups = self._get_hiding_groups(source, target)
                if groups and any(change[3] for change in changes[target]):
                    groups = groups.union(awaited.get(target.group, ())) - {each.group for each in sources}
                    awaited.update({target.group: tuple(sorted(groups))} if groups else {})
        return awaited or None
