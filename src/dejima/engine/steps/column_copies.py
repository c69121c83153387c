"""Runs the steps whose putback is a column copy on row images, without writing the database.

Such a step dirties no page, and successive steps on one row share one lookup. This code refuses nothing: a
step that it cannot accept runs as SQL, after the operations of the earlier steps have been written.
"""

from collections.abc import Sequence
from functools import cache
from typing import Any

from dejima.engine.backend import Operation
from dejima.engine.interface import Accepted, Step, StepResult
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.prediction import Predictor
from dejima.engine.steps.runner import StepRunner
from dejima.engine.views.projections import TableProjections, ViewChanges, add_group_changes
from dejima.model.changes import Row, RowChange
from dejima.rules.putbacks.column_copies import ColumnCopy, find_column_copy
from dejima.rules.rows import build_index_getter
from dejima.sql.text import quote_name, quote_names

_Images = dict[tuple[str, Row], Row]
"""The latest image of each row with unwritten operations, by table and primary key."""


class CopyPlan:
    def __init__(
        self, view: SharedView, copy: ColumnCopy, columns: tuple[str, ...], projections: TableProjections
    ) -> None:
        table = copy.table
        condition = " AND ".join(f"{quote_name(name)} = ?" for name in table.primary_key)
        self.copy = copy
        self.table = table.name
        self.lookup_sql = (
            f"SELECT {quote_names(columns)} FROM main.{quote_name(table.name)} WHERE {condition}"
        )
        self.get_requested_key = build_index_getter([parameter.column_index for parameter in copy.key])
        self.get_stored_key = build_index_getter([columns.index(name) for name in table.primary_key])
        self.compute_image = copy.compile_function(columns)
        self.view = view
        self._projections = projections
        self.project_image, views = projections.find_common_projection()
        if view not in views or any(each.reject_checks not in ((), view.reject_checks) for each in views):
            self.project_image, views = None, []
        self.equal_groups = [each.group for each in views]
        """If not empty, every view of the table shows the same rows, and these are their groups."""

    def compute_changes(self, old: Row, new: Row, requested: RowChange) -> dict[str, list[RowChange]] | None:
        """Return the changes by group, if they include `requested` and no other view may reject them."""
        if project_image := self.project_image:
            _, key, before, after = requested
            if project_image(old, self.view) == (key, before) and project_image(new, self.view) == (
                key,
                after,
            ):
                return dict.fromkeys(self.equal_groups, [requested])  # noqa: RUF024
            return None
        changes: ViewChanges = {}
        if self._projections.add_changes(old, new, changes) or changes.get(self.view) != [requested]:
            return None
        for view in changes:
            if view.reject_checks and view is not self.view and may_be_rejected(view, changes[view]):
                return None
        return add_group_changes(changes, {})


def may_be_rejected(view: SharedView, changes: Sequence[RowChange]) -> bool:
    for is_refuted, _, _ in view.reject_checks:
        for _, _, before, after in changes:
            if not is_refuted(before, after):
                return True
    return False


class ColumnCopyRunner:
    def __init__(self, runner: StepRunner, executor: SqlExecutor, predictor: Predictor) -> None:
        self._runner = runner
        self._evaluate_update = predictor.evaluate_update
        self._executor = executor
        self._backend = executor.backend
        self.get_plan = cache(self._compile_plan)
        """Takes a group and a shared table."""
        self._copies: dict[object, ColumnCopy | None] = {}
        """By all that `find_column_copy` reads, which is the same for most shares of a hub."""
        self._has_request_checks = cache(self._find_request_checks)

    def _compile_plan(self, group: str, shared_table: str) -> CopyPlan | None:
        if (view := self._runner.views.get((group, shared_table))) is None:
            return None
        putback, columns = view.putback, tuple(view.shared_table.columns.items())
        key = putback.is_row_wise, tuple(each.sql for each in putback.on_update or ()), columns
        if key not in self._copies:
            self._copies[key] = find_column_copy(putback, view.shared_table, self._backend.catalog)
        if (copy := self._copies[key]) is None or putback.amended_columns:
            return None
        if self._runner.partial_inputs.has_hiding_groups(view):
            return None
        table = copy.table.name
        projections = self._runner.maintainer.get_complete_projections(table)
        if not projections or self._has_request_checks(table):
            return None
        return CopyPlan(view, copy, self._backend.layouts[table].columns, projections)

    def _find_request_checks(self, table: str) -> bool:
        """Return whether a rule of any view must see the requests or the changes of `table`."""
        return any(
            table in each.putback.constrained_tables
            or (
                (each.preconditions or each.origin_checks or each.putback.has_request_constraints)
                and table in each.base_tables
            )
            for each in self._runner.views.values()
        )

    def run_steps(self, steps: Sequence[Step]) -> list[StepResult]:
        """Like `StepRunner.run_steps`. Afterwards the trial must end, since it lacks the last operations."""
        results = []
        result: StepResult | None
        images: _Images = {}
        unwritten: list[Operation] = []
        for step in steps:
            try:
                plan = self.find_plan(step) if step.incoming else None
                result = self._evaluate_step(step, plan, images, unwritten) if plan else None
            except StepError:
                result = None
            if result is None:
                if unwritten:
                    self._backend.replay_operations(unwritten)
                    images, unwritten = {}, []
                result = self._runner.run_step(step)
            results.append(result)
        self._backend.operations += unwritten
        return results

    def find_plan(self, step: Step, ignores_rules: bool = False) -> CopyPlan | None:
        """Return None unless the step is one incoming update with a column copy, which no rule rejects."""
        if len(step.incoming) != 1:
            return None
        [(group, incoming_changes)] = step.incoming
        if (
            len(incoming_changes) != 1
            or step.replay is not None
            or step.statements
            or step.is_probe
            or step.is_partial
            or step.side_effects
        ):
            return None
        shared_table, _, before, after = change = incoming_changes[0]
        plan = self.get_plan(group, shared_table)
        if plan is None or before is None or after is None or before == after:
            return None
        if plan.view.reject_checks and not ignores_rules and may_be_rejected(plan.view, incoming_changes):
            return None
        return self._find_delegated_plan(step, plan, change) if step.prediction or step.expected else plan

    def _fetch_image(self, plan: CopyPlan, key: Row) -> Row | None:
        """Collations and affinities can match a row with another key."""
        rows = self._backend.fetch_rows(plan.lookup_sql, key)
        return rows[0] if len(rows) == 1 and plan.get_stored_key(rows[0]) == key else None

    def _evaluate_step(
        self, step: Step, plan: CopyPlan, images: _Images, unwritten: list[Operation]
    ) -> Accepted | None:
        """Return None, with no effect, unless the row accepts the copy."""
        change: Any = step.incoming[0][1][0]
        key, after = plan.get_requested_key(change[2]), change[3]
        image_key = plan.table, key
        if (old := images.get(image_key) or self._fetch_image(plan, key)) is None:
            return None
        new = plan.compute_image(old, after)
        if new is None or (changes := plan.compute_changes(old, new, change)) is None:
            return None
        operation = plan.table, old, new
        images[image_key] = new
        unwritten.append(operation)
        self._executor.add_operation_locks((operation,), self._executor.locks)
        return Accepted(
            [operation], changes, constrained_groups=self._runner.list_constrained_groups(changes)
        )

    def _find_delegated_plan(self, step: Step, plan: CopyPlan, change: RowChange) -> CopyPlan | None:
        """Return the plan of `step.prediction`, if both it and `step.expected` yield `change`."""
        prediction, expected = step.prediction, step.expected
        if not (
            prediction
            and expected
            and expected.group == plan.view.group
            and prediction.group in plan.equal_groups
        ):
            return None
        for update in (prediction, expected):
            if update.key != change[1] or self._evaluate_update(update, lambda *_: change[2]) != [change]:
                return None
        return self.get_plan(prediction.group, prediction.table)
