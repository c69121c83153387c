"""Decides which steps run interleaved, and repeats those whose results were not valid."""

from collections.abc import Collection, Container, Iterable, Mapping, Sequence
from itertools import product

from dejima.backends.postgresql.backend import PostgresqlBackend
from dejima.backends.postgresql.trials.interleaving import (
    InterleavedBatch,
    InterleavingError,
    StepTask,
    TaskSequence,
)
from dejima.backends.postgresql.trials.runner import TrialRunner
from dejima.backends.postgresql.trials.state import count_inputs
from dejima.engine.claims import runner as claims
from dejima.engine.interface import Step, StepResult, Trial, TrialRequest
from dejima.engine.steps.execution import SqlExecutor
from dejima.engine.steps.runner import StepRunner
from dejima.errors import DatabaseUnavailableError
from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockKey, LockSet, merge_locks
from dejima.model.spans import have_conflict

_MAX_ROW_COUNT = 64
"""A larger step runs alone. It may undo many statements, and only then has savepoints on the server."""
_MAX_BASE_COUNT = 256
_MAX_INTERLEAVED_RUN_COUNT = 2
"""The second run orders the steps by the locks of the first. Steps that are still invalid run alone."""
_ESTIMATE_CALL_COUNT = 256
"""After an unexpected conflict, this many calls estimate the locks of client statements in advance."""
_PAUSE_CALL_COUNT = 16
"""After an `InterleavingError`, this many calls do not try to interleave."""


def _is_small(step: Step) -> bool:
    return count_inputs(step) <= _MAX_ROW_COUNT


def _merge_locks(tasks: Iterable[StepTask], locks: LockSet) -> LockSet:
    for task in tasks:
        merge_locks(locks, task.locks)
    return locks


def _find_conflicting_indexes(lock_sets: Sequence[LockSet], ignored_names: Container[str]) -> set[int]:
    readers: dict[LockKey, list[int]] = {}
    for index, locks in enumerate(lock_sets):
        for key, mode in locks.items():
            if mode & READ and key[0] not in ignored_names:
                readers.setdefault(key, []).append(index)
    indexes = set()
    for index, locks in enumerate(lock_sets):
        for key, mode in locks.items():
            if mode & WRITE and key in readers and readers[key] != [index]:
                indexes.update([index, *readers[key]])
    return indexes


class StepScheduler:
    def __init__(self, backend: PostgresqlBackend, step_runner: StepRunner, executor: SqlExecutor) -> None:
        self._backend = backend
        self._run_step = step_runner.run_step
        self._executor = executor
        self._can_interleave = backend.is_replay_complete and not step_runner.totals
        self._remaining_pause_count = 0
        self._remaining_estimate_count = 0
        self._order_names = {order.name for orders in executor.planner.orders.values() for order in orders}
        self._intention_keys = {(table, None) for table in backend.layouts}

    def run_independent_trials(self, requests: Mapping[int, TrialRequest]) -> dict[int, Trial]:
        """Run some of `requests` together, and return the valid results under the same keys."""
        remaining = {
            index: each
            for index, each in requests.items()
            if each.steps and len(each.base) <= _MAX_BASE_COUNT and all(map(_is_small, each.steps))
        }
        trials: dict[int, Trial] = {}
        while (
            len(remaining) > 1
            and self._should_interleave()
            and (finished := self._interleave_trials(remaining))
        ):
            lock_sets = [
                _merge_locks(each.tasks[1:], each.tasks[0].locks.copy()) for each in finished.values()
            ]
            conflicting = _find_conflicting_indexes(lock_sets, self._order_names)
            for number, (index, sequence) in enumerate(finished.items()):
                results, request = sequence.list_valid_results(), remaining.pop(index)
                start = bool(request.base)
                locks = _merge_locks(sequence.tasks[1:], {}) if start else lock_sets[number]
                self._executor.add_intention_locks(locks)
                if (
                    len(results) < len(sequence.tasks)
                    or number in conflicting
                    or (start and results[0].refusal)
                    or self._has_range_conflict(sequence, locks, finished.values())
                ):
                    self._remaining_estimate_count = _ESTIMATE_CALL_COUNT
                else:
                    trials[index] = Trial(results[start:], locks)
            if len(finished) == 1:  # All others conflict with it, and so probably with each other.
                break
        return trials

    def _has_range_conflict(
        self, own: TaskSequence, locks: LockSet, sequences: Collection[TaskSequence]
    ) -> bool:
        """Return whether an ordered claim of `own` may have seen a change of another trial."""
        if not (names := self._order_names):
            return False
        ranges = {
            key for task in own.tasks for key, mode in task.locks.items() if key[0] in names and mode & READ
        }
        if not ranges:
            return False
        writers = (
            task
            for each in sequences
            if each is not own
            for task in each.tasks
            if not ranges.isdisjoint(task.locks)
        )
        written: LockSet = {}
        for table, *images in (each for task in writers for each in task.operations + task.undone_operations):
            for order, image in product(self._executor.planner.orders.get(table, ()), images):
                if image:
                    order.add_row_locks(image, written)
        return have_conflict({key: mode & READ for key, mode in locks.items()}, written)

    def _interleave_trials(self, requests: Mapping[int, TrialRequest]) -> dict[int, TaskSequence]:
        """Return the trials that have run. A base is a first step, whose locks show who else has seen it."""
        indexes: dict[TaskSequence, int] = {}
        for index, request in requests.items():
            claims.current_request.set(request)
            steps = (
                [Step(list(request.base), is_partial=True), *request.steps] if request.base else request.steps
            )
            indexes[TaskSequence(steps, map(self._estimate_locks, steps))] = index
        try:
            self._backend.begin_trial(())
            runner = self._backend.get_runner()
            runner.may_roll_back = True
            sequences = self._run_batch(
                InterleavedBatch(runner, list(indexes), self._run_task, self._order_names)
            )
        finally:
            self._backend.end_trial()
        return {indexes[each]: each for each in sequences}

    def run_steps(self, steps: Sequence[Step], *, ends_trial: bool) -> list[StepResult]:
        """Like `StepRunner.run_steps`. With `ends_trial`, the open trial runs no statement afterwards."""
        runner = self._backend.get_runner()
        results: list[StepResult] = []
        if len(steps) > 1 and all(map(_is_small, steps)) and self._should_interleave():
            runner.may_roll_back = ends_trial
            results = self._interleave_steps(runner, steps)
        for step in steps[len(results) :]:
            is_last = ends_trial and len(results) == len(steps) - 1
            runner.may_roll_back = is_last and self._backend.is_replay_complete
            runner.begin_step(step)
            results.append(self._run_step(step))
        return results

    def _interleave_steps(self, runner: TrialRunner, steps: Sequence[Step]) -> list[StepResult]:
        """Return the results of a prefix of `steps`."""
        results: list[StepResult] = []
        expected_locks = list(map(self._estimate_locks, steps))
        for _ in range(_MAX_INTERLEAVED_RUN_COUNT):
            sequence = TaskSequence(steps[len(results) :], expected_locks)
            batch = InterleavedBatch(runner, [sequence], self._run_task)
            has_finished = bool(self._run_batch(batch))
            valid_results = sequence.list_valid_results() if has_finished else []
            batch.keep_operations([operation for result in valid_results for operation in result.operations])
            _merge_locks(sequence.tasks[: len(valid_results)], self._executor.locks)
            results += valid_results
            expected_locks = [task.locks for task in sequence.tasks[len(valid_results) :]]
            if expected_locks:
                self._remaining_estimate_count = _ESTIMATE_CALL_COUNT
            if not has_finished or len(expected_locks) < 2:
                break
        return results

    def _should_interleave(self) -> bool:
        self._remaining_pause_count = max(self._remaining_pause_count - 1, 0)
        self._remaining_estimate_count = max(self._remaining_estimate_count - 1, 0)
        return self._can_interleave and not self._remaining_pause_count

    def _run_batch(self, batch: InterleavedBatch) -> list[TaskSequence]:
        try:
            return batch.run_tasks()
        except (InterleavingError, DatabaseUnavailableError):
            self._remaining_pause_count = _PAUSE_CALL_COUNT
            return []

    def _run_task(self, task: StepTask) -> None:
        self._backend.current_state.set(task)
        locks = self._executor.locks = task.locks
        task.result = self._run_step(task.step)
        if task.undone_operations:
            self._executor.add_operation_locks(task.undone_operations, locks)
        if any(locks[key] & WRITE for key in self._intention_keys.intersection(locks)):
            raise InterleavingError  # It writes a whole table, and the others have no intention locks yet.

    def _estimate_locks(self, step: Step) -> LockSet:
        """Return keys that `step` shares with the steps that probably write the same rows."""
        locks = (
            self._executor.estimate_locks(step.statements, self._backend.layouts)
            if step.statements and self._remaining_estimate_count
            else {}
        )
        for _, changes in step.incoming:
            for change in changes:
                locks[change[:2]] = EXCLUSIVE
        if update := step.prediction or step.expected:
            locks[update.table, update.key] = EXCLUSIVE
        return locks
