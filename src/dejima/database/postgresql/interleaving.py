"""Runs many steps in one server transaction, so that their statements share round trips.

Each step runs the engine's ordinary code in a greenlet, which suspends at every statement. A round sends the
next statement of every step. Afterwards the lock sets show whether the interleaving mattered: a result is
valid if the step conflicts with no step of another trial, and ended before each conflicting later step of its
own trial began. journal/postgresql-interleaving.md has the alternatives and the measurements.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from contextvars import copy_context
from typing import Any

from greenlet import greenlet

from dejima.changes import EXCLUSIVE, READ, WRITE, LockKey, LockSet
from dejima.database.backend import Operation
from dejima.database.interface import Step, StepResult
from dejima.database.postgresql.connection import Call, RowCollector
from dejima.database.postgresql.errors import ServerError
from dejima.database.postgresql.statements import Query
from dejima.database.postgresql.transaction import ROLLBACK
from dejima.database.postgresql.trials import QueryResult, TrialRunner, TrialState
from dejima.database.refusals import StepError, collect_result_rows


class InterleavingError(Exception):
    """No result of the batch is valid, and its steps must run one after another."""


class StepTask(TrialState):
    """One step. Its `operations` begin with those of the steps of its trial that ended before it began."""

    def __init__(self, step: Step, trial: "TaskSequence", predecessors: Sequence["StepTask"]) -> None:
        super().__init__([], [], 0)
        self.step = step
        self.trial = trial
        self.predecessors = predecessors
        """The earlier steps with which it is expected to conflict."""
        self.locks: LockSet = {}
        self.result: StepResult | None = None
        """None if the step must run again."""
        self.request: tuple[Query, Any, RowCollector | None] | None = None
        """The statement at which the step is suspended."""
        self.is_request_final = False
        self.start_time = self.end_time = math.inf
        """Readings of the batch's logical clock."""
        self.start_count = self.sent_count = 0
        """The server holds `operations[start_count:sent_count]` for this step."""
        self.needs_rollback = False
        """The server holds undone operations that this step must not see."""
        self.is_pipelined = False
        """Its first statement is yet to run, directly behind the presumably last one of a predecessor."""
        self.has_lost_transaction = False
        self.greenlet: Any = None

    def execute_query(
        self, query: Query, parameters: Any, collect_rows: RowCollector | None = None
    ) -> QueryResult:
        self.request, self.is_request_final = (query, parameters, collect_rows), self.record_query(query)
        outcome: QueryResult | Exception = self.greenlet.parent.switch()
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def truncate_operations(self, operation_count: int) -> None:
        del self.operations[operation_count:]
        if operation_count < self.sent_count:
            self.sent_count, self.needs_rollback = operation_count, True

    def admits_successors(self) -> bool:
        """Return whether a later step can send its first statement in the next round."""
        if self.request is None:
            return self.greenlet is not None
        return self.is_request_final and not (self.needs_rollback or self.step.is_probe)


class TaskSequence:
    """Consecutive steps of one trial. They inherit the caller's context variables."""

    def __init__(self, steps: Iterable[Step], expected_locks: Iterable[LockSet]) -> None:
        self.tasks: list[StepTask] = []
        self.context = copy_context()
        self.operations: list[Operation] = []
        """Those before the batch, and then those of the ended steps."""
        self.needs_rollback = False
        readers: dict[LockKey, list[StepTask]] = {}
        writers: dict[LockKey, list[StepTask]] = {}
        for step, locks in zip(steps, expected_locks, strict=True):
            predecessors: list[StepTask] = []
            self.tasks.append(task := StepTask(step, self, predecessors))
            for key, mode in locks.items():
                predecessors += writers.get(key, ()) if mode & READ else ()
                predecessors += readers.get(key, ()) if mode & WRITE else ()
                if mode == EXCLUSIVE:
                    readers[key], writers[key] = [task], [task]
                else:
                    (readers if mode == READ else writers).setdefault(key, []).append(task)

    def list_valid_results(self) -> list[StepResult]:
        """Return the results of the longest prefix of steps that no later step has affected."""
        results: list[StepResult] = []
        read_times: dict[LockKey, float] = {}
        write_times: dict[LockKey, float] = {}
        for task in reversed(self.tasks):
            conflict_time = math.inf
            for key, mode in task.locks.items() if len(self.tasks) > 1 else ():
                read_time, write_time = read_times.get(key, math.inf), write_times.get(key, math.inf)
                if mode & READ:
                    conflict_time, read_times[key] = (
                        min(conflict_time, write_time),
                        min(read_time, task.start_time),
                    )
                if mode & WRITE:
                    conflict_time, write_times[key] = (
                        min(conflict_time, read_time),
                        min(write_time, task.start_time),
                    )
            if task.result is None or conflict_time <= task.end_time:
                results.clear()
            else:
                results.append(task.result)
        return results[::-1]


class InterleavedBatch:
    """Runs `trials` once, on the state of `runner`. Afterwards `keep_operations` must set its new state."""

    def __init__(
        self, runner: TrialRunner, trials: Sequence[TaskSequence], run_task: Callable[[StepTask], StepResult]
    ) -> None:
        self._runner = runner
        self._transaction = runner.transaction
        self._trials = trials
        self._run_task = run_task
        self._base_count = len(runner.operations)
        self._unfinished_tasks = [task for trial in trials for task in trial.tasks]
        self._time = self._round_end_time = 0
        for trial in trials:
            trial.operations += runner.operations

    def run_tasks(self) -> None:
        try:
            while requesters := self._start_tasks():
                if all(task.needs_rollback for task in requesters):
                    self._restart_transaction()
                self._run_round([task for task in requesters if not task.needs_rollback])
        finally:
            for task in self._unfinished_tasks:
                if task.greenlet:
                    task.greenlet.throw()

    def keep_operations(self, operations: Sequence[Operation]) -> None:
        """Continue the server's transaction if it holds exactly `operations`, in any order."""
        transaction = self._transaction
        if set(map(id, transaction.operations[self._base_count :])) != set(map(id, operations)):
            transaction.queue_rollback()
        transaction.operations[self._base_count :] = operations

    def _start_tasks(self) -> list[StepTask]:
        """Start the steps that their predecessors admit, and return all that wait for a statement."""
        requesters = []
        self._time = self._round_end_time
        for task in self._unfinished_tasks:
            if task.greenlet is None and all(map(StepTask.admits_successors, task.predecessors)):
                task.is_pipelined = any(each.request for each in task.predecessors)
                if not (task.is_pipelined and task.step.replay):
                    self._start_task(task)
            if task.request:
                requesters.append(task)
        self._unfinished_tasks = [task for task in self._unfinished_tasks if task.end_time == math.inf]
        return requesters

    def _start_task(self, task: StepTask) -> None:
        task.start_time = self._round_end_time = self._time = self._time + 1
        task.operations += task.trial.operations
        task.start_count = task.sent_count = len(task.operations)
        task.needs_rollback = task.trial.needs_rollback
        task.greenlet = greenlet(self._run_task)
        task.greenlet.gr_context = task.trial.context.copy()
        self._resume_task(task, task)

    def _resume_task(self, task: StepTask, value: object) -> None:
        task.request = None
        try:
            result = task.greenlet.switch(value)
        except StepError:
            raise InterleavingError from None
        if task.request is None:
            task.result = None if task.has_lost_transaction else result
            task.trial.operations += task.operations[task.start_count :]
            task.trial.needs_rollback |= task.needs_rollback
            is_server_current = task.sent_count == len(task.operations) and not task.needs_rollback
            task.end_time = self._time if is_server_current else self._round_end_time

    def _restart_transaction(self) -> None:
        """Roll back. The next round replays the remaining operations of the unfinished trials."""
        self._transaction.queue_rollback()
        del self._transaction.operations[self._base_count :]
        for trial in self._trials:
            trial.needs_rollback = False
            for task in trial.tasks:
                task.sent_count, task.needs_rollback = task.start_count, False
                has_begun_statements = (
                    0 < task.remaining_statement_count + _is_client_request(task) < len(task.step.statements)
                )
                task.has_lost_transaction |= has_begun_statements and task.request is not None

    def _run_round(self, tasks: list[StepTask]) -> None:
        self._round_end_time = self._time + len(tasks)
        calls: list[Call] = []
        task = tasks[0]
        try:
            for task in tasks:
                calls.append(self._prepare_call(task))
            rolls_back = (
                self._runner.may_roll_back
                and len(tasks) == len(self._unfinished_tasks)
                and all(each.is_request_final for each in tasks)
            )
            self._queue_unsent_operations()
            try:
                self._runner.connection.start_calls([*calls, ROLLBACK] if rolls_back else calls)
                for task, call in zip(tasks, calls, strict=True):
                    self._deliver_result(task, call)
            finally:
                self._runner.connection.finish_calls()
        except (ServerError, StepError) as error:
            if isinstance(error, ServerError) and error.was_queued:
                raise InterleavingError from None
            task.request = None
            self._restart_transaction()
            self._resume_task(task, error)
            return
        self._transaction.sent_count = len(self._transaction.operations)
        if rolls_back:
            self._transaction.record_rollback()

    def _prepare_call(self, task: StepTask) -> Call:
        assert task.request is not None
        query, parameters, _ = task.request
        call = self._runner.prepare_call(query, parameters)
        if self._runner.auditor.get_scope(query, self._runner.connection):
            raise InterleavingError
        return call

    def _queue_unsent_operations(self) -> None:
        for trial in dict.fromkeys(task.trial for task in self._unfinished_tasks):
            for task in trial.tasks:
                if task.sent_count < len(task.operations) and not task.needs_rollback:
                    self._add_operations(task)
        try:
            self._transaction.queue_state()
        except ServerError:
            raise InterleavingError from None

    def _add_operations(self, task: StepTask) -> None:
        self._transaction.operations += task.operations[task.sent_count :]
        task.sent_count = len(task.operations)

    def _deliver_result(self, task: StepTask, call: Call) -> None:
        assert task.request is not None
        self._time += 1
        if task.is_pipelined:
            task.is_pipelined, task.start_time = False, self._time
        result = self._runner.read_result(call[0], task.request[2], task)
        self._add_operations(task)
        self._resume_task(task, result)


def _is_client_request(task: StepTask) -> bool:
    return task.request is not None and task.request[2] is collect_result_rows
