"""Runs a batch of column copies that have `reject` rules or are predicted, as at the host of a hot row.

As SQL, each step would wait for several round trips before the next could start. Here the copies run on
cached rows, and the rules of many steps share one round trip. That is valid if no rule reads a changed row.
"""

from collections.abc import Sequence

from dejima.backends.postgresql.backend import PostgresqlBackend
from dejima.backends.postgresql.trials.column_copies import CachedCopyRunner
from dejima.backends.postgresql.trials.row_cache import Images
from dejima.engine.interface import Accepted, Refused, Step, StepResult, Trial, TrialRequest
from dejima.engine.refusals import StepError
from dejima.engine.steps.column_copies import CopyPlan
from dejima.engine.steps.execution import SqlExecutor, needs_rows_for_locks
from dejima.engine.steps.prediction import Predictor
from dejima.model.changes import LockSet, Row, merge_locks
from dejima.model.spans import have_conflict
from dejima.rules.putbacks.form import RULE_REJECTED

_MIN_WINDOW_SIZE = 4


class _NeedsSqlError(Exception):
    """The trial must run as SQL."""


class CheckedCopyRunner:
    def __init__(
        self,
        peer: str,
        copies: CachedCopyRunner,
        executor: SqlExecutor,
        backend: PostgresqlBackend,
        predictor: Predictor,
    ) -> None:
        self._peer = peer
        self._copies = copies
        self._executor = executor
        self._backend = backend
        self._predictor = predictor

    def run_trial(self, request: TrialRequest) -> Trial | None:
        """Return None unless every step is a column copy that only a `reject` rule can refuse."""
        try:
            return self._run_steps(request)
        except (_NeedsSqlError, StepError):
            return None

    def _run_steps(self, request: TrialRequest) -> Trial:
        steps, cache, trial = request.steps, self._copies.cache, Trial([], {})
        self._copies.load_keys([(plan.table, key) for plan, key in map(self._locate_row, steps)])
        self._executor.locks = trial.locks
        images: Images = {}
        rule_locks: LockSet = {}
        cache.add_operations(request.base, images)
        window_size = len(steps)
        while window := steps[len(trial.steps) : len(trial.steps) + window_size]:
            results = self._run_window(window, images.copy(), rule_locks)
            for result in results:
                cache.add_operations(result.operations, images)
            trial.steps += results
            window_size = max(2 * len(results), _MIN_WINDOW_SIZE)
        written = trial.locks.copy()
        self._executor.add_operation_locks(request.base, written, is_complete=False)
        if have_conflict(rule_locks, written):
            raise _NeedsSqlError
        merge_locks(trial.locks, rule_locks)
        self._executor.add_intention_locks(trial.locks)
        return trial

    def _locate_row(self, step: Step) -> tuple[CopyPlan, Row]:
        if (update := step.prediction) is None:
            plan = self._copies.find_plan(step, ignores_rules=True)
            row = plan and step.incoming[0][1][0][2]
        elif step.incoming or step.expected or step.statements or step.replay is not None:
            raise _NeedsSqlError
        elif (plan := self._copies.plans.get((update.group, update.table))) is not None:
            table = plan.view.shared_table
            row = tuple(map(dict(zip(table.key, update.key, strict=False)).get, table.columns))
        if plan is None or not row:
            raise _NeedsSqlError
        return plan, plan.get_requested_key(row)

    def _run_window(self, steps: Sequence[Step], images: Images, rule_locks: LockSet) -> list[StepResult]:
        """Return the results up to the first refused step, since the later ones assumed its change."""
        results, calls, failures = list[StepResult](), [], []
        for step in steps:
            incoming_step = self._resolve_prediction(step, images)
            if not incoming_step.incoming:
                results.append(Accepted([], {}))
                continue
            plan = self._copies.find_plan(incoming_step, ignores_rules=True)
            accepted = self._copies.evaluate_steps([incoming_step], [plan], [], images)
            if plan is None or not accepted:
                raise _NeedsSqlError
            _, _, before, after = incoming_step.incoming[0][1][0]
            for is_refuted, statement, message in plan.view.reject_checks:
                if not is_refuted(before, after):
                    query, lock_plan, _ = rule = self._executor.compile_rule(statement.sql)
                    if needs_rows_for_locks(rule):
                        raise _NeedsSqlError
                    lock_plan.add_read_locks(
                        parameters := statement.bind_parameters(before, after), rule_locks
                    )
                    calls.append((query, parameters))
                    failures.append((len(results), plan.view, message))
            self._copies.cache.add_operations(accepted[0].operations, images)
            results += accepted
        if (row_lists := self._backend.fetch_batch(calls) if calls else []) is None:
            raise _NeedsSqlError
        for rows, (index, view, message) in zip(row_lists, failures, strict=True):
            if rows:
                refusal = StepError(RULE_REJECTED, message).build_refusal(self._peer)
                return [*results[:index], Refused(refusal, view.putback.is_row_wise)]
        return results

    def _resolve_prediction(self, step: Step, images: Images) -> Step:
        """Return a step whose incoming change is the one that `step` predicts, if it has a prediction."""
        if (update := step.prediction) is None:
            return step
        plan, key = self._locate_row(step)
        image = self._copies.cache.get_image((plan.table, key), images)
        if image is None or plan.project_image is None:
            raise _NeedsSqlError
        shared_key, before = plan.project_image(image, plan.view)
        if shared_key != update.key:
            raise _NeedsSqlError
        changes = self._predictor.evaluate_update(update, lambda *_: before)
        if not changes:
            self._executor.add_operation_locks([(plan.table, image, image)], self._executor.locks)
            return Step()
        return Step(incoming=[(update.group, changes)], is_probe=step.is_probe)
