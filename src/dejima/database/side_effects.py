"""Finds the shared changes that a member's triggers and putbacks add to another member's write."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from itertools import product

from dejima.changes import Row, RowChange, SideEffect, SideEffects, merge_side_effects
from dejima.database.amendments.cells import get_key_space
from dejima.database.amendments.rows import list_differences
from dejima.database.amendments.versions import WHOLE_ROW
from dejima.database.backend import Operation
from dejima.database.key_updates import Request
from dejima.database.projections import ViewChanges
from dejima.database.shares import SharedView
from dejima.rules.putbacks.effects import list_assigned_cells
from dejima.rules.views.visibility import DELETION, INSERTION, Cell
from dejima.sql.catalog import Catalog

AuthoredChange = tuple[SharedView, str, RowChange]
"""A view, a member, and the part of a row's change that this member made."""

_RowCause = tuple[str, tuple[int, ...], Row]
"""An author, the indexes of the columns that it changed, and the key of the row."""


class SideEffectAnalysis:
    def __init__(self, peer: str, catalog: Catalog) -> None:
        self._peer = peer
        self._catalog = catalog
        self._get_source_cells = cache(self._find_source_cells)
        self._get_unexplained_cells = cache(self._find_unexplained_cells)

    def find_own_effects(
        self, requests: Sequence[Request], changes: ViewChanges, operations: Sequence[Operation]
    ) -> SideEffects:
        """Return the parts of `changes` that are not the `requests` as another view shows them."""
        effects: SideEffects = {}
        written: set[Cell] = set()
        for view, view_changes in changes.items():
            if (view, view_changes) in requests:
                continue
            is_input_group = any(source.group == view.group for source, _ in requests)
            unexplained = frozenset.intersection(
                *(self._get_unexplained_cells(source, view, is_input_group) for source, _ in requests)
            )
            key_space = get_key_space(view)
            keys = {row[1] for source, rows in requests if get_key_space(source) == key_space for row in rows}
            causes = []
            for _, key, before, after in view_changes:
                is_other_row = keys and key not in keys
                if unexplained or is_other_row:
                    written = written or set(self._list_written_cells(operations))
                    tables = view.plan.row_tables if is_other_row else ()
                    cells = {cell for cell in written if cell in unexplained or cell[0] in tables}
                    causes.append((self._peer, self._select_columns(view, before, after, cells), key))
            if causes:
                _add_causes(effects, view, causes)
        return effects

    def extend_to_views(self, effects: SideEffects, changes: ViewChanges) -> SideEffects:
        """Return `effects` in each view that shows them. A view with other keys may do so in any row."""
        extended = effects.copy()
        views = {(view.group, view.table): view for view in changes}
        for (effect, keys), view in product(effects.items(), changes):
            if (source := views.get(effect[:2], view)) is view:
                continue
            cells = {cell for index in effect.columns for cell in self._get_source_cells(source)[index]}
            has_same_keys = get_key_space(source) == get_key_space(view)
            causes = (
                (effect.author, self._select_columns(view, before, after, cells), key)
                for _, key, before, after in _select_rows(changes[view], keys if has_same_keys else None)
            )
            _add_causes(extended, view, causes)
        return extended

    def _select_columns(
        self, view: SharedView, before: Row | None, after: Row | None, cells: set[Cell]
    ) -> tuple[int, ...]:
        sources = self._get_source_cells(view)
        return tuple(index for index in list_differences(before, after) if sources[index] & cells)

    def _find_source_cells(self, view: SharedView) -> dict[int, frozenset[Cell]]:
        """Return what each column and `WHOLE_ROW` depend on. An aggregate may depend on any used cell."""
        used = frozenset(
            (dependency.table, name)
            for dependency in view.plan.dependencies
            for name in (*dependency.used_columns, INSERTION, DELETION)
        )
        sources = {index: cells or used for index, cells in enumerate(view.column_sources.base_columns)}
        existence = product(view.plan.row_tables or view.base_tables, (INSERTION, DELETION))
        return sources | {WHOLE_ROW: frozenset((*existence, *view.filter_columns))}

    def _find_unexplained_cells(
        self, source: SharedView, target: SharedView, is_input_group: bool
    ) -> frozenset[Cell]:
        """Return the cells of `target` that an input of `source` does not set.

        For a group that sent no input, the putback's own statements translate the write, as a claim does.
        """
        target_cells = frozenset[Cell]().union(*self._get_source_cells(target).values())
        assigned = () if is_input_group else list_assigned_cells(source.putback, self._catalog)
        return target_cells.difference(assigned, *self._get_source_cells(source).values())

    def _list_written_cells(self, operations: Sequence[Operation]) -> Iterator[Cell]:
        for table, old, new in operations:
            if old is None or new is None:
                yield table, INSERTION if old is None else DELETION
            elif table in self._catalog.tables:
                values = zip(self._catalog.tables[table].columns, old, new, strict=False)
                yield from ((table, column.name) for column, left, right in values if left != right)


def _add_causes(effects: SideEffects, view: SharedView, causes: Iterable[_RowCause]) -> None:
    keys: dict[SideEffect, list[Row]] = {}
    for author, columns, key in causes:
        if columns:
            keys.setdefault(SideEffect(view.group, view.table, author, columns), []).append(key)
    merge_side_effects(effects, keys.items())


def _select_rows(changes: list[RowChange], keys: Sequence[Row] | None) -> list[RowChange]:
    key_set = set(keys or ())
    return changes if keys is None else [change for change in changes if change[1] in key_set]


def list_authored_changes(effects: SideEffects, changes: ViewChanges) -> Iterator[AuthoredChange]:
    """The old row of an update is the final row without the side effect."""
    views = {(view.group, view.table): view for view in changes}
    for (group, table, author, columns), keys in effects.items():
        if view := views.get((group, table)):
            for _, key, before, after in _select_rows(changes[view], keys):
                if before and after:
                    old = tuple(before[i] if i in columns else value for i, value in enumerate(after))
                    yield view, author, (table, key, old, after)
                elif WHOLE_ROW in columns:
                    yield view, author, (table, key, before, after)
