"""Runs a trial whose steps are all column copies on cached rows, with no write on the server."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any

from dejima.changes import Row
from dejima.database.column_copies import ColumnCopyRunner, CopyPlan
from dejima.database.execution import SqlExecutor
from dejima.database.interface import Step, Trial
from dejima.database.postgresql.functions import split_words
from dejima.database.postgresql.row_cache import Images, RowCache
from dejima.database.postgresql.tables import StoredTable
from dejima.database.prediction import Predictor
from dejima.database.refusals import StepError
from dejima.database.shares import SharedView
from dejima.database.steps import StepRunner
from dejima.rules.putbacks.column_copies import ColumnCopy

_KEY_TYPES = ("smallint", "integer", "bigint", "text", "character varying")
_MAX_COLUMN_COUNT = 100
"""A row with more columns can exceed the page size."""


def _cannot_fail(copy: ColumnCopy, table: StoredTable) -> bool:
    """An UPDATE evaluates every CHECK of the row, and an index limits the size of its values."""
    definition = table.definition
    index_words = {word.lower() for index in definition.indexes for word in split_words(index.sql or "")}
    return (
        not (definition.checks or table.is_partitioned or len(table.columns) > _MAX_COLUMN_COUNT)
        and table.layout.identity == definition.primary_key
        and all(table.columns[name].cast_type in _KEY_TYPES for name in definition.primary_key)
        and all(table.columns[name].is_plain and name.lower() not in index_words for name in copy.assignments)
        and all(constraint.convalidated for constraint in table.constraints)
    )


class CachedCopyRunner(ColumnCopyRunner):
    def __init__(
        self,
        runner: StepRunner,
        executor: SqlExecutor,
        predictor: Predictor,
        tables: Mapping[str, StoredTable],
    ) -> None:
        self._tables = tables
        super().__init__(runner, executor, predictor)
        self.cache = RowCache({tables[plan.table] for plan in self._plans.values()}, self._backend.fetch_rows)
        self._queries = {
            plan: executor.compile_rule(statement.sql)[0]
            for plan in self._plans.values()
            for statement in plan.view.prepared_putback.on_update or ()
        }
        self._base_images: Images = {}

    def _compile_plan(self, view: SharedView) -> CopyPlan | None:
        plan = super()._compile_plan(view)
        return plan if plan and _cannot_fail(plan.copy, self._tables[plan.table]) else None

    def find_plan(self, step: Step) -> CopyPlan | None:
        """The first execution is left to the server, which checks privileges and the replica identity."""
        try:
            plan = super().find_plan(step)
        except StepError:
            return None
        return plan if plan and self._queries[plan].has_succeeded else None

    def load_rows(self, steps: Sequence[Step], plans: Sequence[CopyPlan | None]) -> None:
        """Cache the row of each step that has a plan. After a failure, the step runs as SQL."""
        missing_keys: dict[str, set[Row]] = {}
        for step, plan in zip(steps, plans, strict=True):
            if plan and (before := step.incoming[0][1][0][2]):
                image_key = plan.table, plan.get_requested_key(before)
                if image_key not in self.cache.images:
                    missing_keys.setdefault(plan.table, set()).add(image_key[1])
        with suppress(StepError):
            for table, keys in missing_keys.items():
                self.cache.load_rows(table, keys)

    def run_trial(self, steps: Sequence[Step], base: Sequence[Any]) -> Trial | None:
        """Return None unless every step is an accepted column copy."""
        plans = []
        for step in steps:
            if (plan := self.find_plan(step)) is None:
                return None
            plans.append(plan)
        self.load_rows(steps, plans)
        self._base_images = {}
        self.cache.add_operations(base, self._base_images)
        trial, images = Trial([], [], {}), dict[tuple[str, Row], Row]()
        self._executor.locks = trial.locks
        for step, plan in zip(steps, plans, strict=True):
            if (result := self._evaluate_step(step, plan, images, trial.operations)) is None:
                return None
            trial.steps.append(result)
        self._executor.add_intention_locks(trial.locks)
        return trial

    def _fetch_image(self, plan: CopyPlan, key: Row) -> Row | None:
        image_key = plan.table, key
        return (self._base_images if image_key in self._base_images else self.cache.images).get(image_key)
