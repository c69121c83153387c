"""Computes the net change of every shared view from the row operations of one step."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import chain
from operator import itemgetter

from dejima.engine.backend import Operation
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.keys.reuse_markers import filter_reuse_markers
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.views.joins import KeyJoin
from dejima.engine.views.projections import (
    ImageCompiler,
    Projection,
    TableProjections,
    ViewChanges,
    merge_changes,
)
from dejima.engine.views.routing import Router
from dejima.engine.views.totals import GroupTotals
from dejima.engine.waiting import yield_if_due
from dejima.model.changes import Row, RowChange, create_key_update_marker
from dejima.rules.rows import are_identical, build_getter
from dejima.rules.views.clock import is_clock_text
from dejima.rules.views.images import Branch, JoinedTable
from dejima.rules.views.plan import Dependency
from dejima.sql.text import quote_name

_MAX_UNINTERRUPTED_COUNT = 1000
"""This many operations take a few milliseconds."""

_Lookup = tuple[SharedView, tuple[str, ...], Row]
"""A view, some of its key columns and their values."""


class KeyFinder:
    """Finds the keys of a view that a row image affects."""

    def __init__(self, view: SharedView, dependency: Dependency, executor: SqlExecutor) -> None:
        layout = executor.backend.layouts[dependency.table]
        self.view = view
        self.guards = dependency.guards
        self.needs_query = dependency.row_columns is None
        self._key_columns = dependency.key_columns
        self._execute_rule = executor.execute_rule
        self._get_used_values = build_getter(layout.columns, dependency.used_columns)
        copied_columns = dependency.copied_columns
        self._copies = [(index, layout.columns.index(name)) for index, name in copied_columns.items()]
        self._get_uncopied_values = build_getter(
            layout.columns, (name for name in dependency.used_columns if name not in copied_columns.values())
        )
        self._get_key_values = build_getter(layout.columns, dependency.row_columns or ())
        self._get_identifying_values = build_getter(layout.columns, dependency.identifying_columns)
        self._get_join_values = build_getter(layout.columns, dependency.join_columns)
        identity = layout.identity or dependency.used_columns
        self._parameter_indexes = {f"r{n}": layout.columns.index(name) for n, name in enumerate(identity)}
        catalog = executor.backend.catalog
        operator = "=" if layout.identity else catalog.dialect.null_safe_equality
        types = {column.name: column.declared_type for column in catalog.tables[dependency.table].columns}
        self.key_query = dependency.key_query + "".join(
            f" AND {dependency.alias}.{quote_name(name)} {operator} "
            + catalog.dialect.format_key_value(f":r{n}", types.get(name, ""))
            for n, name in enumerate(identity)
        )

    def is_affected(self, old: Row, new: Row) -> bool:
        return not are_identical(self._get_used_values(old), self._get_used_values(new))

    def is_key_update(self, old: Row, new: Row) -> bool:
        return self._get_identifying_values(old) != self._get_identifying_values(new)

    def compute_copied_changes(self, old: Row, new: Row) -> list[RowChange] | None:
        """If the update changes only copied columns, derive each old view row from the new one."""
        if not self._copies or not are_identical(
            self._get_uncopied_values(old), self._get_uncopied_values(new)
        ):
            return None
        if None in (key_values := self._get_key_values(new)):
            return None
        view = self.view
        changes: list[RowChange] = []
        for raw_row in view.fetch_raw_rows(self._key_columns, key_values):
            old_values = list(raw_row)
            for view_index, image_index in self._copies:
                old_values[view_index] = old[image_index]
            (key, after), (_, before) = view.convert_row(raw_row), view.convert_row(tuple(old_values))
            if before != after:
                changes.append((view.table, key, before, after))
        return changes

    def find_lookups(self, image: Row) -> list[_Lookup]:
        """If `needs_query`, the database must be in the state that contains `image`."""
        if self.needs_query:
            parameters = {name: image[index] for name, index in self._parameter_indexes.items()}
            keys = self._execute_rule(self.key_query, parameters)
            return [(self.view, self._key_columns, key) for key in keys]
        if None in self._get_join_values(image):
            return []
        return [(self.view, self._key_columns, self._get_key_values(image))]


_Pending = dict[SharedView, list[tuple[KeyFinder, Row | None, Row | None]]]
"""The row operations that affect each view."""


class ViewMaintainer:
    def __init__(self, views: Iterable[SharedView], executor: SqlExecutor, max_bytes: int) -> None:
        self._max_bytes = max_bytes
        backend = self._backend = executor.backend
        compiler, layouts = ImageCompiler(backend), backend.layouts
        branches: dict[tuple[JoinedTable, ...], list[tuple[SharedView, Branch]]] = {}
        finders: dict[str, list[KeyFinder]] = {}
        self.totals: dict[SharedView, GroupTotals] = {}
        self._time_inputs: dict[str, dict[int, SharedView]] = {}
        for view in views:
            for table, name in view.plan.time_inputs:
                self._time_inputs.setdefault(table, {})[layouts[table].columns.index(name)] = view
            if view.plan.aggregation:
                self.totals[view] = GroupTotals(view, executor, compiler)
            for branch in view.plan.branches:
                branches.setdefault(branch.join, []).append((view, branch))
            for dependency in view.plan.dependencies:
                finders.setdefault(dependency.table, []).append(KeyFinder(view, dependency, executor))
        self.joins = {
            join: KeyJoin(found, executor, compiler) for join, found in branches.items() if len(join) > 1
        }
        self._joined_tables = {joined.table for join in self.joins for joined in join}
        self._projections: dict[str, TableProjections] = {}
        for (root,), found in (item for item in branches.items() if item[0] not in self.joins):
            columns = compiler.list_table_columns(root.table)
            projections = [Projection(view, branch, columns, compiler) for view, branch in found]
            self._projections[root.table] = TableProjections(projections, columns)
        self._finders = {
            name: Router(found, compiler.list_table_columns(name)) for name, found in finders.items()
        }
        self._identity_getters: dict[str, Callable[[Row], object]] = {
            name: itemgetter(*map(layout.columns.index, layout.identity)) if layout.identity else tuple
            for name, layout in layouts.items()
            if name in (*self._projections, *self._joined_tables, *finders)
        }
        """Of each table that a view reads."""

    def get_complete_projections(self, table: str) -> TableProjections | None:
        """Return the projections of `table`, unless the change of some view needs a query or a check."""
        is_complete = not (
            table in self._finders or table in self._joined_tables or table in self._time_inputs
        )
        return self._projections.get(table) if is_complete else None

    def list_changes_by_row(self, table: str, operations: Sequence[Operation]) -> list[ViewChanges]:
        """Return what each row of `table` in `operations` changes in the views of that table alone."""
        changes_by_row = []
        for _, old, new in self._merge_operations([each for each in operations if each[0] == table]):
            self._projections[table].add_changes(old, new, changes := ViewChanges())
            changes_by_row.append({view: filter_reuse_markers(found) for view, found in changes.items()})
        return changes_by_row

    def compute_changes(self, operations: Sequence[Operation]) -> ViewChanges:
        """`operations` must be all those since the backend's innermost savepoint."""
        changes: ViewChanges = {}
        pending: _Pending = {}
        needs_merge = False
        joined_operations: dict[str, list[Operation]] = {}
        visible = [operation for operation in operations if operation[0] in self._identity_getters]
        if not visible:
            return changes
        count = len(visible)
        are_distinct_rows = count < 2 or (count == 2 and visible[0][0] != visible[1][0])
        for operation in visible if are_distinct_rows else self._merge_operations(visible):
            table, old, new = operation
            if new and table in self._time_inputs:
                self._check_time_inputs(self._time_inputs[table], new)
            if table in self._projections and self._projections[table].add_changes(old, new, changes):
                needs_merge = True
            if table in self._joined_tables:
                joined_operations.setdefault(table, []).append(operation)
            if table in self._finders:
                _add_pending(self._finders[table], old, new, pending)
            if count > _MAX_UNINTERRUPTED_COUNT:
                yield_if_due()
        if joined_operations:
            budget = MemoryBudget(self._max_bytes)
            for join in self.joins.values():
                needs_merge |= join.add_changes(joined_operations, changes, budget)
        if needs_merge:
            changes = {
                view: merged for view, found in changes.items() if (merged := merge_changes(view, found))
            }
        if pending:
            self._add_queried_changes(pending, operations, changes)
        return changes

    def _check_time_inputs(self, views_by_index: dict[int, SharedView], image: Row) -> None:
        for index, view in views_by_index.items():
            if is_clock_text(image[index], self._backend.catalog.dialect):
                message = f"{view.label}: the view would convert a stored text to the current time"
                raise StepError("invalid_value", message, f"write a date or a time for {image[index]!r:.200}")

    def _merge_operations(self, operations: Sequence[Operation]) -> Sequence[Operation]:
        """Return the first and the last image of each row, so that no view sees an intermediate state."""
        are_one_sided = not (any(map(itemgetter(1), operations)) and any(map(itemgetter(2), operations)))
        if are_one_sided or self._are_ascending_updates(operations):
            return operations
        merged: list[Operation] = []
        indexes: defaultdict[str, dict[object, int]] = defaultdict(dict)
        duplicates: dict[int, int] = {}  # Links the indexes of equal rows in a table without an identity.
        for operation in operations:
            table, old, new = operation
            get_identity, live_rows = self._identity_getters[table], indexes[table]
            index = live_rows.pop(get_identity(old), None) if old else None
            if index is None:
                index = len(merged)
                merged.append(operation)
            else:
                merged[index] = (table, merged[index][1], new)
                if old and index in duplicates:
                    live_rows[get_identity(old)] = duplicates.pop(index)
            if new:
                if (identity := get_identity(new)) in live_rows:
                    duplicates[index] = live_rows[identity]
                live_rows[identity] = index
        return merged

    def _are_ascending_updates(self, operations: Sequence[Operation]) -> bool:
        """Recognize the usual bulk update, whose rows are then known to be distinct without an index."""
        first_table, previous = operations[0][0], -math.inf
        get_identity = self._identity_getters[first_table]
        for table, old, new in operations:
            if table != first_table or not (old and new):
                return False
            identity: object = get_identity(old)
            if type(identity) is not int or identity <= previous or identity != get_identity(new):
                return False
            previous = identity
        return True

    def _add_queried_changes(
        self, pending: _Pending, operations: Sequence[Operation], changes: ViewChanges
    ) -> None:
        """Evaluate the views for each affected key after the step and, by undoing the step, before it."""
        remaining = []
        for view, entries in pending.items():
            finder, old, new = entries[0]
            found = finder.compute_copied_changes(old, new) if old and new and len(entries) == 1 else None
            if found is None:
                remaining += entries
            elif found:
                changes[view] = found
        if not remaining:
            return
        run_lookups = partial(self._run_lookups, MemoryBudget(self._max_bytes))
        new_lookups = [finder.find_lookups(new) if new else [] for finder, _, new in remaining]
        new_rows = run_lookups(chain.from_iterable(new_lookups))
        self._backend.rollback_to_savepoint()
        old_lookups = [finder.find_lookups(old) if old else [] for finder, old, _ in remaining]
        old_rows = run_lookups(chain(new_rows, chain.from_iterable(old_lookups)))
        self._backend.replay_operations(operations)
        new_rows |= run_lookups([lookup for lookup in old_rows if lookup not in new_rows])
        found_changes: dict[tuple[SharedView, RowChange], None] = {}
        for lookup, after in new_rows.items():
            view, before = lookup[0], old_rows[lookup]
            for key in before | after:
                if before.get(key) != after.get(key):
                    found_changes[view, (view.table, key, before.get(key), after.get(key))] = None
        common_lookups = set(chain.from_iterable(old_lookups)).intersection(chain.from_iterable(new_lookups))
        for (finder, old, new), *lookups in zip(remaining, old_lookups, new_lookups, strict=True):
            if old and new and finder.is_key_update(old, new):
                old_keys = {key for lookup in lookups[0] for key in old_rows[lookup]}
                new_keys = {key for lookup in lookups[1] for key in new_rows[lookup]}
                is_reused = len(old_keys) + len(new_keys) == 1 and not common_lookups.isdisjoint(
                    lookups[0] if old_keys else lookups[1]
                )
                if is_reused:  # The row crosses the filter, and another one leaves or takes its key.
                    old_keys = new_keys = old_keys | new_keys
                if is_reused or (old_keys and new_keys and old_keys != new_keys):
                    keys = (*old_keys, *new_keys) if len(old_keys) == len(new_keys) == 1 else ((), ())
                    found_changes[finder.view, create_key_update_marker(finder.view.table, *keys)] = None
                    for lookup in chain(*lookups) if keys[0] else ():
                        before, after = old_rows[lookup], new_rows[lookup]
                        for key in (key for key in keys if key in before and key in after):
                            found_changes[lookup[0], (lookup[0].table, key, before[key], after[key])] = None
        for view, change in found_changes:
            changes.setdefault(view, []).append(change)
        for view in {view for view, _ in found_changes}:
            changes[view] = filter_reuse_markers(changes[view])
            if not changes[view]:
                del changes[view]

    def _run_lookups(self, budget: MemoryBudget, lookups: Iterable[_Lookup]) -> dict[_Lookup, dict[Row, Row]]:
        """Return the rows of each lookup by key. A lookup that returns a key returns all its rows."""
        results: dict[_Lookup, dict[Row, Row]] = {lookup: {} for lookup in lookups}
        for (view, columns, values), rows in results.items():
            budget.add_rows((values,))
            for raw_row in self.totals.get(view, view).fetch_raw_rows(columns, values):
                key, row = view.convert_row(raw_row)
                if key in rows:
                    raise view.build_duplicate_error(key)
                rows[key] = row
                budget.add_rows((row,))
                yield_if_due()
        return results


def _add_pending(router: Router[KeyFinder], old: Row | None, new: Row | None, pending: _Pending) -> None:
    finders = router.find_targets(old) if old else ()
    if new and (new_finders := router.find_targets(new)) is not finders:
        finders = tuple(dict.fromkeys(finders + new_finders))
    for finder in finders:
        if old is None or new is None or finder.is_affected(old, new):
            pending.setdefault(finder.view, []).append((finder, old, new))
