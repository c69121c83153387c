"""Finds the shared changes that a member's triggers and putbacks add to another member's write."""

from collections.abc import Iterable, Iterator, Sequence
from functools import cache, lru_cache
from itertools import product
from operator import itemgetter

from dejima.engine.amendments.cells import get_key_space
from dejima.engine.amendments.rows import list_differences
from dejima.engine.amendments.versions import WHOLE_ROW
from dejima.engine.backend import Operation
from dejima.engine.keys.key_updates import Request, list_rule_changes
from dejima.engine.shares import SharedView
from dejima.engine.views.deltas import ViewMaintainer
from dejima.engine.views.projections import ViewChanges
from dejima.model.changes import Row, RowChange, SideEffect, SideEffects, merge_side_effects
from dejima.rules.putbacks.effects import list_assigned_cells
from dejima.rules.views.images import RowExpression
from dejima.rules.views.visibility import DELETION, INSERTION, Cell
from dejima.sql.catalog import Catalog

AuthoredChange = tuple[SharedView, str, RowChange]
"""A view, a member, and the part of a row's change that this member made."""

_RowCause = tuple[str, tuple[int, ...], Row]
"""An author, the indexes of the columns that it changed, and the key of the row."""

_SHAPE_CACHE_SIZE = 16_384
_get_view, _get_key = itemgetter(0), itemgetter(1)


class SideEffectAnalysis:
    def __init__(self, peer: str, catalog: Catalog, maintainer: ViewMaintainer) -> None:
        self._peer = peer
        self._maintainer = maintainer
        self._get_assigned_cells = cache(self._find_assigned_cells)
        self._compare_with_sources = lru_cache(_SHAPE_CACHE_SIZE)(self._compare_views)
        self._get_row_sources = lru_cache(_SHAPE_CACHE_SIZE)(_find_row_sources)
        self._catalog = catalog
        self._get_source_cells = cache(self._find_source_cells)
        self._get_unexplained_cells = cache(self._find_unexplained_cells)

    def find_own_effects(
        self, requests: Sequence[Request], changes: ViewChanges, operations: Sequence[Operation]
    ) -> SideEffects:
        """Return the parts of `changes` that are not the `requests` as another view shows them."""
        effects: SideEffects = {}
        written: set[Cell] = set()
        sources = tuple(map(_get_view, requests))
        for view, view_changes in changes.items():
            if (view, view_changes) in requests:
                continue
            unexplained, equal_key_sources = self._compare_with_sources(view, sources)
            keys: set[Row] = set()
            for source, rows in requests:
                if source in equal_key_sources:
                    keys.update(map(_get_key, rows))
            other_keys = () if keys else self._find_other_keys(view, requests, operations)
            causes = []
            for _, key, before, after in view_changes:
                is_other_row = key not in keys if keys else key in other_keys
                if unexplained or is_other_row:
                    written = written or set(self._list_written_cells(operations))
                    cells = written - self._find_shared_parent_cells(view, requests, unexplained)
                    cells = cells if is_other_row else written & unexplained
                    causes.append((self._peer, self._select_columns(view, before, after, cells), key))
            if causes:
                _add_causes(effects, view, causes)
        return effects

    def _compare_views(
        self, view: SharedView, sources: tuple[SharedView, ...]
    ) -> tuple[frozenset[Cell], set[SharedView]]:
        """Return the cells of `view` that no input of `sources` sets, and the sources that have its keys."""
        is_input_group = any(source.group == view.group for source in sources)
        unexplained = (self._get_unexplained_cells(source, view, is_input_group) for source in sources)
        equal_key_sources = {source for source in sources if get_key_space(source) == get_key_space(view)}
        return frozenset.intersection(*unexplained), equal_key_sources

    def _find_other_keys(
        self, view: SharedView, requests: Sequence[Request], operations: Sequence[Operation]
    ) -> set[Row]:
        """Return keys of `view` whose base rows no request names, although it writes their table."""
        sources = self._get_row_sources(view, tuple(map(_get_view, requests)))
        if len(operations) < 2 or not sources:
            return set()
        requested = {(source, row[1]) for source, rows in requests for row in rows}
        return {
            change[1]
            for table in view.plan.row_tables
            if any(table in source.plan.row_tables for source in sources)
            for changes in self._maintainer.list_changes_by_row(table, operations)
            if requested.isdisjoint((each, change[1]) for each in changes for change in changes[each])
            for change in changes.get(view, ())
        }

    def _find_shared_parent_cells(
        self, view: SharedView, requests: Sequence[Request], unexplained: frozenset[Cell]
    ) -> set[Cell]:
        """Return the cells in which the putback of one row may change what other rows of `view` show."""
        return {
            cell
            for source in {source for source, _ in requests if source is not view}
            for cell in self._get_assigned_cells(source)
            if cell[0] not in view.plan.keyed_tables and cell not in unexplained
        }

    def _find_assigned_cells(self, view: SharedView) -> list[Cell]:
        return list_assigned_cells(view.putback, self._catalog)

    def extend_to_views(
        self, effects: SideEffects, changes: ViewChanges, operations: Sequence[Operation]
    ) -> SideEffects:
        """Return `effects` in each view that shows them."""
        extended = effects.copy()
        views = {(view.group, view.table): view for view in changes}
        for (effect, keys), view in product(effects.items(), changes):
            if (source := views.get(effect[:2], view)) is view:
                continue
            cells = {cell for index in effect.columns for cell in self._get_source_cells(source)[index]}
            view_keys = None if keys is None else self._convert_keys(keys, source, view, operations)
            causes = (
                (effect.author, self._select_columns(view, before, after, cells), key)
                for _, key, before, after in _select_rows(changes[view], view_keys)
            )
            _add_causes(extended, view, causes)
        return extended

    def _convert_keys(
        self, keys: Sequence[Row], source: SharedView, view: SharedView, operations: Sequence[Operation]
    ) -> Sequence[Row] | None:
        """Return the keys in `view` of the changed rows that have `keys` in `source`, or None if unknown."""
        if get_key_space(source) == get_key_space(view):
            return keys
        if not (_is_projection(source) and _is_projection(view)):
            return None
        key_set = set(keys)
        return [
            change[1]
            for table in source.plan.row_tables & view.plan.row_tables
            for changes in self._maintainer.list_changes_by_row(table, operations)
            if any(change[1] in key_set for change in changes.get(source, ()))
            for change in changes.get(view, ())
        ]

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
        sources = {
            index: cells or used or frozenset(_list_output_cells(view, index))
            for index, cells in enumerate(view.column_sources.base_columns)
        }
        existence = product(view.plan.row_tables or view.base_tables, (INSERTION, DELETION))
        return sources | {WHOLE_ROW: view.plan.identifying_columns.union(existence, view.filter_columns)}

    def _find_unexplained_cells(
        self, source: SharedView, target: SharedView, is_input_group: bool
    ) -> frozenset[Cell]:
        """Return the cells of `target` that an input of `source` does not set.

        For a group that sent no input, the putback's own statements translate the write, as a claim does.
        """
        target_cells = frozenset[Cell]().union(*self._get_source_cells(target).values())
        assigned = () if is_input_group else self._get_assigned_cells(source)
        return target_cells.difference(assigned, *self._get_source_cells(source).values())

    def _list_written_cells(self, operations: Sequence[Operation]) -> Iterator[Cell]:
        for table, old, new in operations:
            if old is None or new is None:
                yield table, INSERTION if old is None else DELETION
            elif table in self._catalog.tables:
                values = zip(self._catalog.tables[table].columns, old, new, strict=False)
                yield from ((table, column.name) for column, left, right in values if left != right)


def _find_row_sources(view: SharedView, sources: tuple[SharedView, ...]) -> set[SharedView]:
    """Return those of `sources` that show rows of a table of `view`, if they and `view` are projections."""
    found = {source for source in sources if source.plan.row_tables & view.plan.row_tables}
    return found if all(map(_is_projection, (view, *found))) else set()


def _is_projection(view: SharedView) -> bool:
    return bool(view.plan.branches) and all(len(branch.join) == 1 for branch in view.plan.branches)


def _list_output_cells(view: SharedView, column_index: int) -> Iterator[Cell]:
    """Yield the sources of a column of a key join. `ColumnSources` omits those of a left join."""
    for branch in view.plan.branches:
        output = branch.outputs[column_index]
        for table_index, name in output.inputs if isinstance(output, RowExpression) else [output]:
            yield from product([branch.join[table_index].table], (name, INSERTION, DELETION))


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
            for _, key, before, after in _select_rows(list_rule_changes(view, changes[view], {}), keys):
                if before and after and view.get_key(after) == key:
                    old = tuple(before[i] if i in columns else value for i, value in enumerate(after))
                    yield view, author, (table, key, old, after)
                elif WHOLE_ROW in columns:
                    yield view, author, (table, key, before, after)
