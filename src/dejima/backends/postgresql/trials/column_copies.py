"""Runs the steps that are column copies on cached rows, with no write on the server."""

from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import groupby
from operator import ne
from typing import Any

from msgspec import structs

from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.trials.row_cache import Images, RowCache
from dejima.backends.postgresql.trials.scheduling import StepScheduler
from dejima.engine.interface import Step, StepResult, Trial
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.engine.steps.column_copies import ColumnCopyRunner, CopyPlan
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.prediction import Predictor
from dejima.engine.steps.runner import StepRunner
from dejima.model.changes import Row
from dejima.rules.putbacks.column_copies import ColumnCopy
from dejima.sql.tokens import split_words

_Plans = Sequence[CopyPlan | None]
"""The result of `find_plan` for each step."""
_Mismatches = dict[tuple[CopyPlan, Row], StepResult]

_KEY_TYPES = ("smallint", "integer", "bigint", "text", "character varying")
_MAX_COLUMN_COUNT = 100
"""A row with more columns can exceed the page size."""
_COPIES_PER_ROUND_TRIP = 8
"""Copies between SQL steps cost a round trip, so a trial with fewer of them runs entirely as SQL."""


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


def has_repeated_rows(steps: Sequence[Step], plans: _Plans) -> bool:
    """As SQL, the copies of one row would wait for each other."""
    rows = [step.incoming[0][1][0][:2] for step, plan in zip(steps, plans, strict=True) if plan]
    return len(set(rows)) < len(rows)


class CachedCopyRunner(ColumnCopyRunner):
    def __init__(
        self,
        runner: StepRunner,
        executor: SqlExecutor,
        predictor: Predictor,
        tables: Mapping[str, StoredTable],
        scheduler: StepScheduler,
        needs_server_write: Callable[[str], bool],
    ) -> None:
        self._needs_server_write = needs_server_write
        self._tables = tables
        super().__init__(runner, executor, predictor)
        self.cache = RowCache({tables[plan.table] for plan in self.plans.values()}, self._backend.fetch_rows)
        self._tested_variants: set[tuple[object, ...]] = set()
        """Each is a plan and, for every shared column, whether the update changes it."""
        self._run_sql = scheduler.run_steps
        self._trial_images: Images = {}

    def _compile_plan(self, view: SharedView) -> CopyPlan | None:
        plan = super()._compile_plan(view)
        return plan if plan and _cannot_fail(plan.copy, self._tables[plan.table]) else None

    def find_plan(self, step: Step, ignores_rules: bool = False) -> CopyPlan | None:
        """The first execution is left to the server, which checks privileges and the replica identity."""
        try:
            plan = super().find_plan(
                structs.replace(step, is_probe=False) if step.is_probe else step, ignores_rules
            )
        except StepError:
            return None
        if plan is None or self._needs_server_write(plan.table):
            return None
        _, _, before, after = step.incoming[0][1][0]
        variant = plan, *map(ne, before or (), after or ())
        if variant not in self._tested_variants:
            statements = plan.view.prepared_putback.select_statements(before, after)
            if not (statements and self._executor.compile_rule(statements[0].sql)[0].has_succeeded):
                return None
            self._tested_variants.add(variant)
        return plan

    def find_candidate_plan(self, step: Step) -> CopyPlan | None:
        """Return the plan with which `step` could run, whatever its rules and the state of its table."""
        if step.statements or step.replay is not None:
            return None
        if update := step.prediction:
            return self.plans.get((update.group, update.table))
        match step.incoming:
            case [(group, [(table, _, before, after)])] if before and after:
                return self.plans.get((group, table))
        return None

    def remove_plans(self, tables: Container[str]) -> None:
        self.plans = {name: plan for name, plan in self.plans.items() if plan.table not in tables}

    def load_rows(self, steps: Sequence[Step], plans: _Plans) -> None:
        """Cache the row of each step that has a plan. After a failure, the step runs as SQL."""
        self.load_keys(
            (plan.table, plan.get_requested_key(before))
            for step, plan in zip(steps, plans, strict=True)
            if plan and (before := step.incoming[0][1][0][2])
        )

    def load_keys(self, image_keys: Iterable[tuple[str, Row]]) -> None:
        missing_keys: dict[str, set[Row]] = {}
        for image_key in image_keys:
            if image_key not in self.cache.images:
                missing_keys.setdefault(image_key[0], set()).add(image_key[1])
        with suppress(StepError):
            for table, keys in missing_keys.items():
                self.cache.load_rows(table, keys)

    def run_trial(self, steps: Sequence[Step], plans: _Plans, base: Sequence[Any]) -> Trial | None:
        """Return None unless every step is an accepted column copy."""
        trial = Trial([], {})
        self._executor.locks = trial.locks
        trial.steps = self.evaluate_steps(steps, plans, [], self._build_images(base))
        self._executor.add_intention_locks(trial.locks)
        return trial if len(trial.steps) == len(steps) else None

    def run_mixed_steps(
        self, steps: Sequence[Step], plans: _Plans, base: Sequence[Any], is_hot: bool
    ) -> list[StepResult]:
        """Run `steps` in the open trial. The server gets only the net changes of the copies.

        `is_hot` is the result of `has_repeated_rows`.
        """
        operations = self._backend.operations
        if not any(plans):
            return self._run_sql(steps, ends_trial=True)
        run_lengths = [len(list(run)) for is_copy, run in groupby(plans, bool) if not is_copy]
        has_few_copies = len(steps) - sum(run_lengths) < _COPIES_PER_ROUND_TRIP * (len(run_lengths) - 1)
        if has_few_copies and not is_hot:
            return self._run_sql(steps, ends_trial=True)
        images = self._build_images(base)
        results: list[StepResult] = []
        mismatches: _Mismatches = {}
        while (start := len(results)) < len(steps):
            operation_count = len(operations)
            if (plan := plans[start]) is None:
                end = start + run_lengths.pop(0)
                results += self._run_sql(steps[start:end], ends_trial=not run_lengths)
            else:
                accepted = self.evaluate_steps(steps[start:], plans[start:], operations, images)
                if accepted or not is_hot:
                    results += accepted or self._run_sql(steps[start:], ends_trial=True)
                else:
                    results.append(self._run_failed_copy(steps[start], plan, images, mismatches))
            self.cache.add_operations(operations[operation_count:], images)
        return results

    def _run_failed_copy(
        self, step: Step, plan: CopyPlan, images: Images, mismatches: _Mismatches
    ) -> StepResult:
        """After a refused change of a row, all later ones have a wrong before image. Only one runs."""
        change: Any = step.incoming[0][1][0]
        _, key, before, after = change
        self._trial_images = images
        image = self._fetch_image(plan, plan.get_requested_key(before))
        is_mismatch = False
        with suppress(StepError):
            if image and plan.project_image and (new := plan.compute_image(image, after)):
                rows = plan.project_image(image, plan.view), plan.project_image(new, plan.view)
                is_mismatch = rows[0] != (key, before) and rows[1] == (key, after)
        if is_mismatch and (plan, key) in mismatches:
            return mismatches[plan, key]
        [result] = self._run_sql([step], ends_trial=False)
        if is_mismatch and result.refusal and result.refusal.code == "copies_differ":
            mismatches[plan, key] = result
        return result

    def _build_images(self, base: Sequence[Any]) -> Images:
        images: Images = {}
        self.cache.add_operations(base, images)
        return images

    def evaluate_steps(
        self, steps: Sequence[Step], plans: _Plans, operations: list[Any], trial_images: Images
    ) -> list[StepResult]:
        """Stop at the first step that is not an accepted column copy."""
        results, images = list[StepResult](), dict[tuple[str, Row], Row]()
        for step, plan in zip(steps, plans, strict=True):
            self._trial_images = trial_images  # Another trial may have run during the previous step.
            state = (images.copy(), []) if step.is_probe else (images, operations)
            if plan is None or (result := self._evaluate_step(step, plan, *state)) is None:
                break
            if step.is_probe:
                result.operations = []
            results.append(result)
        return results

    def _fetch_image(self, plan: CopyPlan, key: Row) -> Row | None:
        return self.cache.get_image((plan.table, key), self._trial_images)
