"""Finds the groups whose input, if it is still to come, could hide a row that a step would send."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from functools import cache, cached_property, lru_cache, partial
from itertools import product
from operator import itemgetter
from typing import NamedTuple

from msgspec import structs

from dejima.engine.backend import Operation
from dejima.engine.keys.key_updates import Request
from dejima.engine.shares import SharedView
from dejima.engine.views.projections import ViewChanges
from dejima.model.changes import Row
from dejima.rules.putbacks.effects import find_row_local_cells, find_selected_cells, list_written_cells
from dejima.rules.views.plan import ViewPlan
from dejima.rules.views.visibility import DELETION, INSERTION, Cell, list_hiding_cells, list_shown_cells
from dejima.sql.catalog import Catalog

_WRITER_CACHE_SIZE = 65_536
_get_view = itemgetter(0)


class _StepWrites(NamedTuple):
    """Summarizes the operations of a step, without their values."""

    updated_cells: frozenset[Cell]
    """The columns that each operation on their table updates to another value."""
    changed_cells: frozenset[Cell]
    """The columns that some operation updates to another value, and each `INSERTION` or `DELETION`."""


_NO_WRITES = _StepWrites(frozenset(), frozenset())


class _Writers(NamedTuple):
    """The views whose input can hide or alter the rows of a target view."""

    of_any_row: frozenset[SharedView] = frozenset()
    of_shown_rows: frozenset[SharedView] = frozenset()
    """Siblings of the target, which can write only rows that they show."""
    has_provisional_cell: bool = False
    """A further view can replace a column that the step has taken from a claimed row."""


class PartialInputAnalysis:
    """In the rows of an input, each column that its view shows is final. Any other value may still change."""

    def __init__(self, views: Collection[SharedView], catalog: Catalog) -> None:
        self._shown_cells = {view: list_shown_cells(view.plan) for view in views}
        self._hiding_cells = {view: frozenset(list_hiding_cells(view.plan, catalog)) for view in views}
        self._multirow_tables = {view: _find_multirow_tables(view.plan) for view in views}
        self._written_tables: dict[SharedView, set[str]] = {view: set() for view in views}
        self._writers: dict[Cell, set[SharedView]] = {}
        for view in views if len(views) > 1 else ():
            for cell in list_written_cells(view.putback, self._shown_cells[view], catalog):
                self._writers.setdefault(cell, set()).add(view)
                self._written_tables[view].add(cell[0])
        self._get_writers = lru_cache(_WRITER_CACHE_SIZE)(self._find_writers)
        self._get_other_row_writers = lru_cache(_WRITER_CACHE_SIZE)(self._find_other_row_writers)
        self._may_lack_input = lru_cache(_WRITER_CACHE_SIZE)(self._has_other_writers)
        self._catalog = catalog
        self._get_claimed_cells = cache(partial(_list_claimed_cells, catalog=catalog))
        self._get_used_cells = cache(lambda view: self._hiding_cells[view].union(_list_read_cells(view.plan)))
        self._get_selected_cells = cache(lambda view: find_selected_cells(view.putback, catalog))
        self._get_row_local_cells = cache(
            lambda view: find_row_local_cells(view.putback, view.shared_table.key, catalog)
        )

    def analyze_putback(self, view: SharedView) -> None:
        """Fill the caches of `view` that need its statements parsed."""
        self._get_selected_cells(view)
        self._get_row_local_cells(view)

    def find_hiding_groups(self, source: SharedView, target: SharedView) -> frozenset[str]:
        """Return the groups whose input `target` may need after a change that arrives through `source`."""
        writers, siblings, _ = self._get_writers(source, target, _NO_WRITES)
        writers |= self._get_other_row_writers(source, target, True)
        return frozenset(each.group for each in writers | siblings)

    def has_hiding_groups(self, source: SharedView) -> bool:
        """Return whether `find_hiding_groups` has a result for any target."""
        return any(self.find_hiding_groups(source, target) for target in self._representative_targets)

    @cached_property
    def _representative_targets(self) -> list[SharedView]:
        """The views of three groups, among all with the same cells. A hub can have a thousand of those.

        Such targets differ only in that each excuses the writers of its own group, and one may be the source.
        No writer is excused by both of the others.
        """
        classes: dict[object, dict[str, list[SharedView]]] = {}
        for view, shown_cells in self._shown_cells.items():
            cells = frozenset(shown_cells), self._hiding_cells[view], view.plan.output_columns
            groups = classes.setdefault((*cells, view.base_tables, self._multirow_tables[view]), {})
            groups.setdefault(view.group, []).append(view)
        return [view for groups in classes.values() for views in list(groups.values())[:3] for view in views]

    def _find_other_row_writers(
        self, source: SharedView, target: SharedView, includes_outputs: bool
    ) -> frozenset[SharedView]:
        """Return the views, `source` included, that can hide a row of `target` by writing another base row.

        With `includes_outputs`, also those that can change a column that `target` shows of such a row.
        """
        if not self._may_change(source, target):
            return frozenset()
        cells = self._hiding_cells[target].union(target.plan.output_columns if includes_outputs else ())
        return frozenset(
            writer
            for cell in cells
            if cell[0] in self._multirow_tables[target]
            for writer in self._writers.get(cell, ())
            if writer is not target
        )

    def _may_change(self, source: SharedView, target: SharedView) -> bool:
        return source is not target and not target.base_tables.isdisjoint(self._written_tables[source])

    def _may_have_changed(self, source: SharedView, target: SharedView, writes: _StepWrites) -> bool:
        """Return whether the putback of `source` may have made one of the `writes` that `target` reads."""
        if target.plan.dependencies or source.replacing_tables:
            return True
        causes = writes.changed_cells & self._get_used_cells(target)
        return any(source in self._writers.get(cell, ()) for cell in causes)

    def _find_writers(self, source: SharedView, target: SharedView, writes: _StepWrites | None) -> _Writers:
        """Return the views that can hide a row of `target` which `source` has changed.

        Unless `writes` is None, also those that can change any other column that `target` shows.
        A receiver could filter on it.
        """
        if not self._may_change(source, target):
            return _Writers()
        writers, siblings, has_provisional_cell = set(), set(), False
        is_settled = self._are_siblings(source, target)  # Another sibling could only contradict it.
        cells = self._hiding_cells[target]
        selected_cells: frozenset[Cell] = frozenset()
        if writes is not None:
            cells |= target.plan.output_columns - writes.updated_cells
            selected_cells = self._find_selected_outputs(source, target, writes)
        for cell in cells - self._shown_cells[source]:
            for writer in self._writers.get(cell, set()) - {source}:
                if self._are_siblings(writer, target) and (is_settled or writer.group == target.group):
                    continue
                is_sibling = self._writes_only_shown_rows(writer, target, cell)
                if cell in selected_cells and self._writes_only_existing_rows(writer, cell):
                    has_provisional_cell |= not is_sibling
                elif is_sibling:
                    siblings.add(writer)
                else:
                    writers.add(writer)
        return _Writers(frozenset(writers), frozenset(siblings), has_provisional_cell)

    def _find_selected_outputs(
        self, source: SharedView, target: SharedView, writes: _StepWrites
    ) -> frozenset[Cell]:
        """Return the columns of `target` that the putback of `source` has chosen for rows that it inserts.

        The result is empty unless those insertions cause all the changes of `target`.
        """
        plan, hiding_cells = target.plan, self._hiding_cells[target]
        causes = writes.changed_cells & self._get_used_cells(target)
        inserted_tables = {table for table, name in causes if name == INSERTION} & plan.row_tables
        if plan.dependencies or not causes or len(inserted_tables) < len(causes):
            return frozenset()
        return (
            frozenset(cell for cell in self._get_selected_cells(source) if cell[0] in inserted_tables)
            - hiding_cells
        )

    def _writes_only_existing_rows(self, writer: SharedView, cell: Cell) -> bool:
        """Return whether the group of `writer` can write `cell` only in rows that it already shares."""
        return cell[0] in writer.plan.row_tables and cell in self._get_row_local_cells(writer)

    def _are_siblings(self, left: SharedView, right: SharedView) -> bool:
        """Such views divide the same columns among groups."""
        return all(cells[left] == cells[right] for cells in (self._shown_cells, self._hiding_cells))

    def _writes_only_shown_rows(self, writer: SharedView, target: SharedView, cell: Cell) -> bool:
        return (
            self._are_siblings(writer, target)
            and cell[0] in writer.plan.row_tables
            and cell not in self._get_claimed_cells(writer)
        )

    def _has_other_writers(
        self, sources: tuple[SharedView, ...], targets: tuple[SharedView, ...], writes: _StepWrites | None
    ) -> bool:
        """Return False if `_iterate_missing_inputs` yields nothing for these views, whatever their rows."""
        for source, target in product(sources, targets):
            writers, siblings, _ = self._get_writers(source, target, writes)
            if writers or not siblings.isdisjoint(targets):
                return True
            if self._get_other_row_writers(source, target, writes is not None):
                return True
        return False

    def find_awaited_groups(
        self, requests: Sequence[Request], changes: ViewChanges
    ) -> dict[str, tuple[str, ...]] | None:
        """Return `Accepted.awaited_groups` for a step that has the input `requests` and makes `changes`."""
        if not self._may_lack_input(tuple(map(_get_view, requests)), tuple(changes), None):
            return None
        source_groups = {source.group for source, _ in requests}
        return _collect_groups(
            (target, writer)
            for target, writer in self._iterate_missing_inputs(requests, changes, None)
            if writer.group not in source_groups
        )

    def find_incomplete_groups(
        self, requests: Sequence[Request], changes: ViewChanges, operations: Sequence[Operation]
    ) -> tuple[dict[str, tuple[str, ...]] | None, tuple[str, ...]]:
        """Like `find_awaited_groups`, for `Accepted.completing_groups` and `Accepted.provisional_groups`."""
        if not (
            self._may_lack_input(tuple(map(_get_view, requests)), tuple(changes), _NO_WRITES)
            and any(self._iterate_missing_inputs(requests, changes, _NO_WRITES))
        ):
            return None, ()
        writes = _summarize_operations(operations, self._catalog)
        provisional_groups = {
            target.group: None
            for (source, _), target in product(requests, changes)
            if self._get_writers(source, target, writes).has_provisional_cell
        }
        completing_groups = _collect_groups(self._iterate_missing_inputs(requests, changes, writes))
        return completing_groups, tuple(provisional_groups)

    def _iterate_missing_inputs(
        self, requests: Sequence[Request], changes: ViewChanges, writes: _StepWrites | None
    ) -> Iterator[tuple[SharedView, SharedView]]:
        """Yield each view of `changes` with each of its writers that may have more input for it."""
        for target in changes if self._writers else ():
            sources = [source for source, _ in requests]
            if writes and len(sources) > 1:
                sources = [
                    each for each in sources if self._may_have_changed(each, target, writes)
                ] or sources
            for source in sources:
                writers, siblings, _ = self._get_writers(source, target, writes)
                other_row_writers = self._get_other_row_writers(source, target, writes is not None)
                for view in changes if siblings else ():
                    if view in siblings and self._shows_unsettled_row(view, requests, changes):
                        writers |= {view}
                if (writers or other_row_writers) and any(change[3] for change in changes[target]):
                    yield from (
                        (target, writer)
                        for writer in writers | other_row_writers
                        if writer in other_row_writers or not _has_all_rows(requests, writer, target, changes)
                    )

    def find_all_hiding_groups(self, changes: ViewChanges) -> dict[str, tuple[str, ...]]:
        """Like `find_awaited_groups`, if the groups that have sent input may send more."""
        groups: dict[str, set[str]] = {}
        for target in changes:
            for cell in self._hiding_cells[target]:
                groups.setdefault(target.group, set()).update(
                    each.group for each in self._writers.get(cell, ())
                )
        return {group: tuple(sorted(writers - {group})) for group, writers in groups.items()}

    def _shows_unsettled_row(
        self, view: SharedView, requests: Sequence[Request], changes: ViewChanges
    ) -> bool:
        """Return whether `view` already showed a changed row whose hiding columns no input carries."""
        settled_keys = _collect_keys(each for each in requests if self._are_siblings(each[0], view))
        return any(before and key not in settled_keys for _, key, before, _ in changes[view])


def _find_multirow_tables(plan: ViewPlan) -> frozenset[str]:
    """Return the tables of which several rows can decide one view row, as in a self-join or an aggregate."""
    counters = [Counter(each.table for each in branch.join) for branch in plan.branches]
    counters.append(Counter(each.table for each in plan.dependencies))
    repeated = frozenset(table for counts in counters for table, count in counts.items() if count > 1)
    return repeated.union(each.table for each in plan.dependencies if not each.identifying_columns)


def _list_read_cells(plan: ViewPlan) -> Iterator[Cell]:
    """Yield the cells that the outputs and joins of `plan.branches` depend on."""
    yield from plan.output_columns | plan.identifying_columns
    for branch in plan.branches:
        yield from ((joined.table, name) for joined in branch.join for name in (INSERTION, DELETION))
        for joined in branch.join[1:]:
            yield from ((joined.table, name) for name in joined.columns)
            yield from ((branch.join[joined.referrer_index].table, name) for name in joined.referrer_columns)


def _collect_keys(requests: Iterable[Request]) -> set[Row]:
    return {change[1] for _, changes in requests for change in changes}


def _has_all_rows(
    requests: Sequence[Request], source: SharedView, target: SharedView, changes: ViewChanges
) -> bool:
    """Return whether the `requests` of `source` have each row that `changes` insert or update in `target`."""
    if source.plan.identifying_columns != target.plan.identifying_columns:
        return False
    keys = _collect_keys(each for each in requests if each[0] is source)
    return all(key in keys for _, key, _, after in changes[target] if after)


def _summarize_operations(operations: Sequence[Operation], catalog: Catalog) -> _StepWrites:
    updated_by_table: dict[str, set[Cell]] = {}
    changed_cells: set[Cell] = set()
    for table, old, new in operations:
        if table not in catalog.tables:
            continue
        updated: set[Cell] = set()
        if old and new:
            values = zip(catalog.tables[table].columns, old, new, strict=False)
            updated = {(table, column.name) for column, before, after in values if before != after}
            changed_cells |= updated
        else:
            changed_cells.add((table, INSERTION if new else DELETION))
        if new:
            updated_by_table[table] = updated_by_table.get(table, updated) & updated
    return _StepWrites(frozenset().union(*updated_by_table.values()), frozenset(changed_cells))


def _collect_groups(pairs: Iterable[tuple[SharedView, SharedView]]) -> dict[str, tuple[str, ...]] | None:
    groups: dict[str, set[str]] = {}
    for target, writer in pairs:
        groups.setdefault(target.group, set()).add(writer.group)
    return {group: tuple(sorted(names)) for group, names in groups.items()} or None


def _list_claimed_cells(view: SharedView, catalog: Catalog) -> set[Cell]:
    """Return what an insertion through `view` can write in a row that the view does not show yet."""
    insertion = structs.replace(view.putback, on_update=None, on_delete=None)
    return set(list_written_cells(insertion, frozenset(), catalog))
