"""Runs the steps whose plan is a column copy on cached rows, with no write on the server.

In a batch of such steps, as at the host of a hot row, the `reject` rules of many steps share one round trip.
They read committed rows, which is valid if their locks show that the trial has changed none of those.
"""

from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from contextlib import suppress
from itertools import groupby
from operator import ne
from typing import Any, NamedTuple

from msgspec import structs

from dejima.backends.postgresql.backend import PostgresqlBackend
from dejima.backends.postgresql.catalog.tables import StoredTable
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.postgresql.trials.row_cache import Images, RowCache
from dejima.backends.postgresql.trials.scheduling import StepScheduler
from dejima.engine.interface import Accepted, Refused, Step, StepResult, Trial
from dejima.engine.refusals import StepError
from dejima.engine.steps.column_copies import ColumnCopyRunner, CopyPlan, may_be_rejected
from dejima.engine.steps.execution import SqlExecutor, needs_rows_for_locks
from dejima.engine.steps.prediction import Predictor
from dejima.engine.steps.runner import StepRunner
from dejima.model.changes import LockSet, Row, merge_locks
from dejima.model.spans import have_conflict
from dejima.rules.putbacks.column_copies import ColumnCopy
from dejima.rules.putbacks.form import RULE_REJECTED
from dejima.sql.tokens import split_words

Plans = Sequence[CopyPlan | None]
"""The result of `find_plan` for each step."""
_Mismatches = dict[tuple[CopyPlan, Row], StepResult]

_KEY_TYPES = ("smallint", "integer", "bigint", "text", "character varying")
_MAX_COLUMN_COUNT = 100
"""A row with more columns can exceed the page size."""
_COPIES_PER_ROUND_TRIP = 8
"""Copies between SQL steps cost a round trip, so a trial with fewer of them runs entirely as SQL."""
_MIN_WINDOW_SIZE = 4


class _PendingRule(NamedTuple):
    """A `reject` rule that the values of a change do not refute."""

    step_index: int
    plan: CopyPlan
    sql: str
    parameters: Any
    message: str


def _is_cacheable(table: StoredTable) -> bool:
    """An UPDATE evaluates every CHECK of the row."""
    definition = table.definition
    return (
        not (definition.checks or definition.triggers or table.is_partitioned)
        and len(table.columns) <= _MAX_COLUMN_COUNT
        and bool(definition.primary_key)
        and table.layout.identity == definition.primary_key
        and all(table.columns[name].cast_type in _KEY_TYPES for name in definition.primary_key)
        and all(constraint.convalidated for constraint in table.constraints)
    )


def _cannot_fail(copy: ColumnCopy, table: StoredTable) -> bool:
    """An index limits the size of its values."""
    indexes = table.definition.indexes
    index_words = {
        word.lower() for index in indexes for word in split_words(index.sql or "", POSTGRESQL_SYNTAX)
    }
    return all(table.columns[name].is_plain and name.lower() not in index_words for name in copy.assignments)


def exclude_checked_steps(steps: Sequence[Step], plans: Plans) -> Plans:
    """Return `plans` without those of predictions, and of changes that a rule may reject."""
    return [
        plan
        if plan
        and step.incoming
        and not (plan.view.reject_checks and may_be_rejected(plan.view, step.incoming[0][1]))
        else None
        for step, plan in zip(steps, plans, strict=True)
    ]


def _get_row_key(step: Step, plan: CopyPlan) -> Row:
    """Return the primary key of the row that `step` changes."""
    if step.incoming:
        return plan.get_requested_key(step.incoming[0][1][0][2] or ())
    assert step.prediction
    table = plan.view.shared_table
    values = dict(zip(table.key, step.prediction.key, strict=False))
    return plan.get_requested_key(tuple(map(values.get, table.columns)))


def has_repeated_rows(steps: Sequence[Step], plans: Plans) -> bool:
    """As SQL, the copies of one row would wait for each other."""
    rows = [step.incoming[0][1][0][:2] for step, plan in zip(steps, plans, strict=True) if plan]
    return len(set(rows)) < len(rows)


class CopyRunner(ColumnCopyRunner):
    def __init__(
        self,
        peer: str,
        backend: PostgresqlBackend,
        runner: StepRunner,
        executor: SqlExecutor,
        predictor: Predictor,
        tables: Mapping[str, StoredTable],
        scheduler: StepScheduler,
        needs_server_write: Callable[[str], bool],
    ) -> None:
        super().__init__(runner, executor, predictor)
        self._peer = peer
        self._fetch_batch = backend.fetch_batch
        self._needs_server_write = needs_server_write
        self._tables = {
            name: table
            for name, table in tables.items()
            if runner.maintainer.get_complete_projections(name) and _is_cacheable(table)
        }
        self.cache = RowCache(self._tables.values(), backend.fetch_rows)
        self._tested_variants: set[tuple[object, ...]] = set()
        """Each is a plan and, for every shared column, whether the update changes it."""
        self._run_sql = scheduler.run_steps
        self._trial_images: Images = {}

    def _compile_plan(self, group: str, shared_table: str) -> CopyPlan | None:
        view = self._runner.views.get((group, shared_table))
        if view is None or view.base_tables.isdisjoint(self._tables):
            return None
        plan = super()._compile_plan(group, shared_table)
        table = plan and self._tables.get(plan.table)
        return plan if plan and table and _cannot_fail(plan.copy, table) else None

    def find_plan(self, step: Step, ignores_rules: bool = False) -> CopyPlan | None:
        """With `ignores_rules`, a step may also be a mere prediction, whose change is not yet known.

        The first execution is left to the server, which checks privileges and the replica identity.
        """
        if not step.incoming:
            return self.find_candidate_plan(step) if ignores_rules and not step.expected else None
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
            return self.get_plan(update.group, update.table)
        match step.incoming:
            case [(group, [(table, _, before, after)])] if before and after:
                return self.get_plan(group, table)
        return None

    def remove_plans(self, tables: Container[str]) -> None:
        if removed := [name for name in self._tables if name in tables]:
            for name in removed:
                del self._tables[name]
            self.get_plan.cache_clear()

    def load_rows(self, steps: Iterable[Step], plans: Iterable[CopyPlan | None]) -> None:
        """Cache the row of each step that has a plan. After a failure, the step runs as SQL."""
        missing_keys: dict[str, set[Row]] = {}
        for step, plan in zip(steps, plans, strict=True):
            if plan and (plan.table, key := _get_row_key(step, plan)) not in self.cache.images:
                missing_keys.setdefault(plan.table, set()).add(key)
        for table, keys in missing_keys.items():
            with suppress(StepError):
                self.cache.load_rows(table, keys)

    def run_trial(self, steps: Sequence[Step], plans: Plans, base: Sequence[Any]) -> Trial | None:
        """Return None unless every step is a column copy that only a `reject` rule can refuse."""
        rule_locks: LockSet = {}
        trial, images = Trial([], {}), self._build_images(base)
        self._executor.locks = trial.locks
        end = len(steps)
        try:
            while (start := len(trial.steps)) < len(steps):
                window = steps[start:end]
                rules: list[_PendingRule] = []
                results = self._evaluate_steps(window, plans[start:end], [], images, rules)
                if len(results) < len(window) or (
                    rules and not self._check_rules(rules, results, rule_locks)
                ):
                    return None
                trial.steps += results
                end = len(trial.steps) + max(2 * len(results), _MIN_WINDOW_SIZE)
                for result in results if len(trial.steps) < len(steps) else ():
                    self.cache.add_operations(result.operations, images)
        except StepError:
            return None
        if rule_locks:
            written = trial.locks.copy()
            self._executor.add_operation_locks(base, written, is_complete=False)
            if have_conflict(rule_locks, written):
                return None
            merge_locks(trial.locks, rule_locks)
        self._executor.add_intention_locks(trial.locks)
        return trial

    def _check_rules(self, rules: Sequence[_PendingRule], results: list[StepResult], locks: LockSet) -> bool:
        """End `results` with the first rejection, since the later steps have assumed its change.

        Return False if the rules cannot share a round trip.
        """
        calls = []
        for rule in rules:
            if needs_rows_for_locks(statement := self._executor.compile_rule(rule.sql)):
                return False
            statement.lock_plan.add_read_locks(rule.parameters, locks)
            calls.append((statement.prepared, rule.parameters))
        if (row_lists := self._fetch_batch(calls)) is None:
            return False
        for rule, rows in zip(rules, row_lists, strict=True):
            if rows:
                refusal = StepError(RULE_REJECTED, rule.message).build_refusal(self._peer)
                results[rule.step_index :] = [Refused(refusal, rule.plan.view.putback.is_row_wise)]
                break
        return True

    def run_mixed_steps(
        self, steps: Sequence[Step], plans: Plans, base: Sequence[Any], is_hot: bool
    ) -> list[StepResult]:
        """Run `steps` in the open trial. The server gets only the net changes of the copies.

        `plans` come from `exclude_checked_steps`, and `is_hot` from `has_repeated_rows`.
        """
        operations = self._backend.operations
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
                accepted = self._evaluate_steps(steps[start:], plans[start:], operations, images, [])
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
        if base:
            self.cache.add_operations(base, images)
        return images

    def _evaluate_steps(
        self,
        steps: Sequence[Step],
        plans: Plans,
        operations: list[Any],
        trial_images: Images,
        rules: list[_PendingRule],
    ) -> list[StepResult]:
        """Stop at the first step that is not a column copy. The results presume that no rule holds."""
        results: list[StepResult] = []
        images: dict[tuple[str, Row], Row] = {}
        for step, plan in zip(steps, plans, strict=True):
            self._trial_images = trial_images  # Another trial may have run during the previous step.
            if plan and not step.incoming:
                if (resolved := self._resolve_prediction(step, plan, images)) is None:
                    break
                if not resolved.incoming:
                    results.append(Accepted([], {}))
                    continue
                step, plan, self._trial_images = resolved, self.find_plan(resolved, True), trial_images
            state = (images.copy(), []) if step.is_probe else (images, operations)
            if plan is None or (result := self._evaluate_step(step, plan, *state)) is None:
                break
            for is_refuted, statement, message in plan.view.reject_checks:
                if not is_refuted(*(rows := step.incoming[0][1][0][2:])):
                    parameters = statement.bind_parameters(*rows)
                    rules.append(_PendingRule(len(results), plan, statement.sql, parameters, message))
            if step.is_probe:
                result.operations = []
            results.append(result)
        return results

    def _resolve_prediction(self, step: Step, plan: CopyPlan, images: Mapping[Any, Row]) -> Step | None:
        """Return a step whose input is the change that `step` predicts, or None if its row is not cached."""
        update, key = step.prediction, _get_row_key(step, plan)
        image = images.get((plan.table, key)) or self._fetch_image(plan, key)
        if update is None or image is None or plan.project_image is None:
            return None
        shared_key, before = plan.project_image(image, plan.view)
        if shared_key != update.key:
            return None
        if changes := self._evaluate_update(update, lambda *_: before):
            return Step(incoming=[(update.group, changes)], is_probe=step.is_probe)
        self._executor.add_operation_locks([(plan.table, image, image)], self._executor.locks)
        return Step()

    def _fetch_image(self, plan: CopyPlan, key: Row) -> Row | None:
        return self.cache.get_image((plan.table, key), self._trial_images)
