"""Keeps an input from resetting a column that the trigger or the putback of another input has written.

An update carries its whole row. A value that it leaves unchanged is retained, and is sent as an amendment.
"""

from collections.abc import Collection, Iterator, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import cache

from msgspec import structs

from dejima.changes import Row, RowChange, collect_marked_keys
from dejima.database.amendments.cells import AmendedCell, CellIndex, get_key_space
from dejima.database.amendments.rows import list_differences
from dejima.database.key_updates import Markers, Request
from dejima.database.projections import ViewChanges
from dejima.database.shares import SharedView
from dejima.database.waiting import yield_if_due
from dejima.rules.putbacks.effects import list_assigned_cells, list_direct_cells, list_triggered_cells
from dejima.rules.putbacks.form import get_execution_rank
from dejima.rules.views.visibility import DELETION, INSERTION, Cell
from dejima.sql.catalog import Catalog

OPERATIONS_BY_RANK = ("on_delete", "on_update", "on_insert")


@dataclass(slots=True)
class RetainedColumns:
    """The column indexes of one updated row that its putback must not assign."""

    indexes: set[int]
    amendable_indexes: set[int] = field(default_factory=set)
    """Those that only the input of a view without the column has written. Any other needs `amends`."""


RetainedCells = dict[tuple[SharedView, Row], RetainedColumns]

retained_cells: ContextVar[RetainedCells] = ContextVar("retained_cells")
"""Of the current step. Trials that interleave run in different greenlets."""


def has_retained_write(cells: RetainedCells, changes: ViewChanges) -> bool:
    """Return whether `changes` include an amendable column of `cells`."""
    return any(
        not columns.amendable_indexes.isdisjoint(list_differences(before, after))
        for view in changes
        for _, key, before, after in changes[view]
        if (columns := cells.get((view, key)))
    )


class RetentionAnalysis:
    def __init__(self, views: Collection[SharedView], catalog: Catalog) -> None:
        self._catalog = catalog
        self._get_cells = cache(self._find_cells)
        shown_cells = frozenset[Cell]().union(*(view.plan.output_columns for view in views))
        self.has_side_effects = len(views) > 1 and any(
            self._get_cells(view, rank)[1] & shown_cells
            for view in views
            for rank in range(len(OPERATIONS_BY_RANK))
        )

    def _find_cells(self, view: SharedView, rank: int) -> tuple[set[Cell], set[Cell]]:
        """Return what one operation of `view` assigns, and what it may write as a side effect."""
        omitted = {name: None for name in OPERATIONS_BY_RANK if name != OPERATIONS_BY_RANK[rank]}
        putback = structs.replace(view.putback, **omitted)
        assigned = list_assigned_cells(putback, self._catalog)
        effects = set(list_direct_cells(putback, self._catalog)) - view.plan.output_columns
        return set(assigned), effects.union(list_triggered_cells(assigned, self._catalog))

    def find_columns(
        self, requests: Sequence[Request], markers: Markers
    ) -> dict[SharedView, RetainedColumns]:
        """Return the columns of each view that a request of another view may write as a side effect."""
        operations = {
            (view, get_execution_rank(change[2:])) for view, changes in requests for change in changes
        }
        columns = {}
        for target in {view for view, _ in operations}:
            effects, hidden_effects = set[Cell](), set[Cell]()
            for source, rank in operations:
                if source is not target:
                    _, source_effects = self._get_cells(source, rank)
                    effects |= source_effects
                    hidden_effects |= source_effects - source.plan.output_columns
            if effects.isdisjoint(target.plan.output_columns) or self._may_replace_any_row(
                target, operations, markers
            ):
                continue
            sources = list(enumerate(target.column_sources.base_columns))
            columns[target] = RetainedColumns(
                {index for index, cells in sources if cells & effects},
                {index for index, cells in sources if cells & hidden_effects},
            )
        return columns

    def _may_replace_any_row(
        self, target: SharedView, operations: set[tuple[SharedView, int]], markers: Markers
    ) -> bool:
        """Return whether a view with other keys may put another base row at an unknown key of `target`."""
        key_space, tables = get_key_space(target), target.base_tables | target.key_parent_tables
        if any(get_key_space(view) != key_space and view.plan.row_tables & tables for view in markers):
            return True
        deleted, inserted = set[Cell](), set[Cell]()
        for view, rank in operations:
            if OPERATIONS_BY_RANK[rank] == "on_delete" and get_key_space(view) != key_space:
                deleted |= self._get_cells(view, rank)[0]
            elif OPERATIONS_BY_RANK[rank] == "on_insert" and view is not target:
                inserted |= self._get_cells(view, rank)[0]
        return any(
            (each, DELETION) in deleted and (each, INSERTION) in inserted for each in target.plan.row_tables
        )


def select_retained_cells(
    columns: dict[SharedView, RetainedColumns],
    requests: Sequence[Request],
    markers: Markers,
    own_changes: ViewChanges,
) -> RetainedCells:
    """Return the `columns` of updated rows that neither `requests` nor the client's `own_changes` change.

    A key that is deleted or updated is omitted, because its current row may be another one.
    """
    replaced_keys = {
        (get_key_space(view), key) for view in markers for key in collect_marked_keys(markers[view])
    }
    replaced_keys.update(
        (get_key_space(view), key) for view, changes in requests for _, key, _, after in changes if not after
    )
    changed_cells = CellIndex()
    changed_cells.add_cells(
        AmendedCell(view, key, index, None, "", False)
        for view, (_, key, before, after) in _iterate_updates([*requests, *own_changes.items()])
        for index in list_differences(before, after)
    )
    cells = {}
    for view, (_, key, _, _) in _iterate_updates([each for each in requests if each[0] in columns]):
        if (get_key_space(view), key) in replaced_keys:
            continue
        sources = view.column_sources.base_columns
        if indexes := {
            index
            for index in columns[view].indexes
            if not changed_cells.find_cell(view, key, sources[index], accepts_any_row=False)
        }:
            cells[view, key] = RetainedColumns(indexes, indexes & columns[view].amendable_indexes)
    return cells


def _iterate_updates(requests: Sequence[Request]) -> Iterator[tuple[SharedView, RowChange]]:
    for view, changes in requests:
        for change in changes:
            yield_if_due()
            if change[2] and change[3]:
                yield view, change
