"""Runs many steps in one server transaction, so that their statements share round trips.

Each step runs the engine's ordinary code in a greenlet, which suspends at every statement. A round sends the
next statement of every step, with those that the step's plan has announced. Afterwards the lock sets show
whether the interleaving mattered: a result is valid if the step conflicts with no step of another trial, and
ended before each conflicting later step of its own trial began. journal/postgresql-interleaving.md has the
alternatives and the measurements.
"""

import math
from collections.abc import Callable, Container, Iterable, Sequence
from contextvars import copy_context
from functools import partial
from itertools import pairwise
from typing import Any, NoReturn

from dejima.backends.postgresql.connection import Call, RowCollector
from dejima.backends.postgresql.errors import ServerError
from dejima.backends.postgresql.statements import Query
from dejima.backends.postgresql.trials.greenlet_pool import acquire_greenlet
from dejima.backends.postgresql.trials.runner import TrialRunner
from dejima.backends.postgresql.trials.state import QueryResult, SentCall, TrialState
from dejima.engine.backend import Operation, PlannedCall
from dejima.engine.interface import Step, StepResult
from dejima.engine.refusals import StepError, collect_result_rows
from dejima.errors import DatabaseUnavailableError
from dejima.model.changes import EXCLUSIVE, READ, WRITE, LockKey, LockSet
from dejima.model.spans import HAS_SPANS, SpanIndex


class InterleavingError(Exception):
    """No result of the batch is valid, and its steps must run one after another."""


class StepTask(TrialState):
    """One step. Its `operations` are only its own, because other steps may supersede earlier ones."""

    def __init__(self, step: Step, trial: "TaskSequence", expected_locks: LockSet) -> None:
        super().__init__([], [], 0)
        self.begin_step(step)
        self.step = step
        self.trial = trial
        self.expected_locks = expected_locks
        self.predecessors: list[StepTask] = []
        """The earlier steps of its trial with which it is expected to conflict."""
        self.is_admitted = False
        """Its predecessors let it send statements."""
        self.undone_operations: list[Operation] = []
        """Other steps may have seen them."""
        self.locks: LockSet = {}
        self.result: StepResult | None = None
        """None if the step must run again."""
        self.request: tuple[Query, Any, RowCollector | None] | None = None
        """The statement at which the step is suspended."""
        self.followers: Sequence[PlannedCall] = ()
        """The announced calls that are sent with `request`."""
        self.is_request_final = False
        self.start_time = self.end_time = math.inf
        """Readings of the batch's logical clock."""
        self.sent_count = 0
        """The server holds `operations[:sent_count]`."""
        self.is_hidden = False
        """Another step's statement has run without its replay, so no later step may conflict with it."""
        self.needs_rollback = False
        """The server holds undone operations that this step must not see."""
        self.has_lost_transaction = False
        self.greenlet: Any = None
        self.batch: InterleavedBatch | None = None

    def execute_query(
        self, query: Query, parameters: Any, collect_rows: RowCollector | None = None
    ) -> QueryResult:
        is_sent = self.sent_calls and self.match_sent_call(query, parameters)
        self.followers = (
            self.take_followers(query, parameters) if self.announced_calls and not is_sent else ()
        )
        self.request = query, parameters, collect_rows
        self.is_request_final = self.record_query(query, self.followers)
        outcome: QueryResult | Exception = self.greenlet.parent.switch()
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def discard_sent_calls(self) -> None:
        assert self.batch is not None
        operation_count, self.announced_calls = len(self.operations), []
        try:
            while self.sent_calls:
                self.batch.read_result(self, self.sent_calls.popleft().call, collect_result_rows)
        except (ServerError, StepError, DatabaseUnavailableError):
            self.sent_calls.clear()
            raise InterleavingError from None
        self.truncate_operations(operation_count)

    def truncate_operations(self, operation_count: int) -> None:
        if self.sent_calls:
            self.discard_sent_calls()
        self.undone_operations += self.operations[operation_count : self.sent_count]
        del self.operations[operation_count:]
        if operation_count < self.sent_count:
            self.sent_count, self.needs_rollback = operation_count, True

    def hold_transaction(self) -> NoReturn:
        raise InterleavingError

    def may_depend_on(self, other: "StepTask") -> bool:
        """Return whether `request` or one of `followers` may read the unsent operations of `other`."""
        assert self.request is not None
        return not all(
            query.is_independent_of(other.operations, other.sent_count)
            for query, *_ in (self.request, *self.followers)
        )

    def admits_successor(self, successor: "StepTask") -> bool:
        """Return whether `successor` can begin in the next round, whose replays precede its statements."""
        if self.request is None:
            return True
        is_last_round = self.is_admitted and self.is_request_final and not self.needs_rollback
        return is_last_round and not (self.step.is_probe or successor.step.replay)


class TaskSequence:
    """Consecutive steps of one trial. They inherit the caller's context variables."""

    def __init__(self, steps: Iterable[Step], expected_locks: Iterable[LockSet]) -> None:
        self.tasks = [StepTask(step, self, locks) for step, locks in zip(steps, expected_locks, strict=True)]
        self.context = copy_context()
        self.needs_rollback = False
        """The server holds undone operations of an ended step."""
        self.expects_conflict = False

    def order_tasks(self) -> None:
        """Consecutive steps with one mode of a key form a group, which follows the previous group."""
        groups: dict[LockKey, tuple[int, list[StepTask], list[StepTask]]] = {}
        for task in self.tasks if len(self.tasks) > 1 else ():
            for key, mode in task.expected_locks.items():
                group_mode, group, previous_group = groups.get(key) or (0, [], [])
                if mode != group_mode or mode == EXCLUSIVE:
                    _, group, previous_group = groups[key] = mode, [], group
                group.append(task)
                task.predecessors += previous_group
            self.expects_conflict |= bool(task.predecessors)

    def list_valid_results(self) -> list[StepResult]:
        """Return the results of the longest prefix of steps that no later step has affected."""
        results: list[StepResult] = []
        read_times: dict[LockKey, float] = {}
        write_times: dict[LockKey, float] = {}
        is_serial = all(
            first.end_time < second.start_time and not first.is_hidden
            for first, second in pairwise(self.tasks)
        )
        for task in reversed(self.tasks):
            conflict_time = math.inf
            for key, mode in () if is_serial else task.locks.items():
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
            is_overlapped = conflict_time < math.inf if task.is_hidden else conflict_time <= task.end_time
            if task.result is None or is_overlapped:
                results.clear()
            else:
                results.append(task.result)
        return results[::-1]


def _have_span_conflict(lock_sets: list[LockSet]) -> bool:
    """All other comparisons of interleaved steps are by key, so steps that conflict otherwise run alone."""
    return any(
        index.has_conflict(other.items())
        for locks in lock_sets
        if HAS_SPANS in locks and (index := SpanIndex(locks))
        for other in lock_sets
        if other is not locks
    )


class InterleavedBatch:
    """Runs `trials` once, on the state of `runner`. Afterwards `keep_operations` must set its new state."""

    def __init__(
        self,
        runner: TrialRunner,
        trials: Sequence[TaskSequence],
        run_task: Callable[[StepTask], None],
        order_names: Container[str] = (),
    ) -> None:
        """Trials may share the keys of `order_names`, which stand for the ranges of ordered claims."""
        self._order_names = order_names
        self._runner = runner
        self._transaction = runner.transaction
        self._trials = trials
        self._run_task = run_task
        self._base_count = len(runner.operations)
        self._unfinished_tasks: list[StepTask] = []
        self._time = self._round_end_time = 0

    def run_tasks(self) -> list[TaskSequence]:
        """Return the trials that have run. The others were expected to conflict with one of those."""
        all_tasks = [task for trial in self._trials for task in trial.tasks]
        try:
            used_keys: set[LockKey] = set()
            self._trials = [trial for trial in self._trials if self._start_trial(trial, used_keys)]
            while requesters := self._admit_tasks():
                if all(task.needs_rollback for task in requesters):
                    self._restart_transaction()
                self._run_round([task for task in requesters if not task.needs_rollback])
            if _have_span_conflict([task.locks for task in all_tasks]):
                raise InterleavingError
            return self._trials
        except InterleavingError:
            self._transaction.queue_rollback()  # The server's transaction may have failed or ended.
            raise
        finally:
            _stop_tasks(all_tasks)
            for task in all_tasks:
                del task.trial  # Only a garbage collection would free that reference cycle.

    def keep_operations(self, operations: Sequence[Operation]) -> None:
        """Continue the server's transaction if it holds exactly `operations`, in any order."""
        transaction = self._transaction
        if set(map(id, transaction.operations[self._base_count :])) != set(map(id, operations)):
            transaction.queue_rollback()
        transaction.operations[self._base_count :] = operations

    def _start_trial(self, trial: TaskSequence, used_keys: set[LockKey]) -> bool:
        """Run each step up to its first statement, whose FOR UPDATE clause may reveal further conflicts."""
        for task in trial.tasks:
            task.greenlet, task.batch = acquire_greenlet(trial.context.copy()), self
            self._resume_task(task, partial(self._run_task, task))
            task.expected_locks |= {key: mode for key, mode in task.locks.items() if mode == EXCLUSIVE}
        keys = [key for task in trial.tasks for key in task.expected_locks if key[0] not in self._order_names]
        if not used_keys.isdisjoint(keys):
            _stop_tasks(trial.tasks)
            return False
        used_keys.update(keys)
        trial.order_tasks()
        self._unfinished_tasks += trial.tasks
        return True

    def _admit_tasks(self) -> list[StepTask]:
        """Return the steps that can send a statement."""
        self._time = self._round_end_time
        self._unfinished_tasks = [task for task in self._unfinished_tasks if task.request]
        for task in self._unfinished_tasks:
            if not task.is_admitted and all(each.admits_successor(task) for each in task.predecessors):
                task.is_admitted, task.needs_rollback = True, task.trial.needs_rollback
                if task.operations:
                    task.start_time = self._time + 1
        return [task for task in self._unfinished_tasks if task.is_admitted]

    def _resume_task(self, task: StepTask, value: object) -> None:
        task.request = None
        try:
            task.greenlet.switch(value)
        except StepError:
            raise InterleavingError from None
        if task.request is None:
            task.greenlet, task.result = None, None if task.has_lost_transaction else task.result
            task.start_time = min(task.start_time, self._time)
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
                task.sent_count, task.needs_rollback = 0, False
                has_begun_statements = (
                    0 < task.remaining_statement_count + _is_client_request(task) < len(task.step.statements)
                )
                task.has_lost_transaction |= has_begun_statements and task.request is not None

    def _run_round(self, tasks: list[StepTask]) -> None:
        self._round_end_time = self._time + len(tasks)
        call_lists: list[tuple[list[Call], list[SentCall]]] = []
        task = tasks[0]
        try:
            for task in tasks:
                call_lists.append(self._prepare_calls(task))
            calls: list[Call] = []
            for task_calls, followers in call_lists:
                calls += task_calls
                calls += [each.call for each in followers]
            rolls_back = (
                self._runner.may_roll_back
                and len(tasks) == len(self._unfinished_tasks)
                and all(each.is_request_final for each in tasks)
            )
            self._queue_unsent_operations(tasks)
            for each in tasks:
                assert each.request is not None
                self._runner.queue_claim_lock(each.request[0])
            try:
                self._runner.start_calls(calls, rolls_back=rolls_back)
                for task, (task_calls, followers) in zip(tasks, call_lists, strict=True):
                    if len(task_calls) > 1:
                        self._runner.read_result(task_calls[0][0], None, task)
                    self._time += 1
                    task.start_time = min(task.start_time, self._time)
                    task.sent_calls += followers
                    self._deliver_result(task, task_calls[-1])
                    while task.sent_calls:
                        self._deliver_result(task, task.sent_calls.popleft().call)
            finally:
                self._runner.connection.finish_calls()
        except (ServerError, StepError) as error:
            if isinstance(error, ServerError) and error.was_queued:
                raise InterleavingError from None
            task.request, task.announced_calls = None, []
            task.sent_calls.clear()
            self._restart_transaction()
            self._resume_task(task, error)
            return
        self._transaction.sent_count = len(self._transaction.operations)
        if rolls_back:
            self._transaction.record_rollback()

    def _prepare_calls(self, task: StepTask) -> tuple[list[Call], list[SentCall]]:
        """Return the call of the suspended statement, after any that sets its origin, and its followers."""
        assert task.request is not None
        query, parameters, _ = task.request
        call = self._runner.prepare_call(query, parameters)
        if self._runner.auditor.get_scope(query, self._runner.connection):
            raise InterleavingError
        if task.origin_setting is not None:
            return [self._runner.prepare_origin_call(task.origin_setting), call], []
        followers = self._runner.prepare_followers(task.followers)
        task.is_request_final &= len(followers) == len(task.followers)
        return [call], followers

    def _queue_unsent_operations(self, requesters: Sequence[StepTask]) -> None:
        """Leave out those of a trial whose statements in this round cannot depend on them.

        If its steps are not expected to conflict, each replay is sent only for the statements of its own
        step. One of a table with triggers would switch the role, which expires the connection's plans.
        """
        for trial in dict.fromkeys(task.trial for task in self._unfinished_tasks):
            unsent = [
                task
                for task in trial.tasks
                if task.sent_count < len(task.operations)
                and (task.is_admitted or task.request is None)
                and not task.needs_rollback
            ]
            own_requesters = [each for each in requesters if each.trial is trial] if unsent else []
            if not any(each.may_depend_on(task) for each in own_requesters for task in unsent):
                continue
            for task in unsent:
                may_hide = task.step.replay and not (task.step.is_partial or trial.expects_conflict)
                if may_hide and not (task in own_requesters and task.may_depend_on(task)):
                    task.is_hidden = True
                else:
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
        self._resume_task(task, self.read_result(task, call, task.request[2]))

    def read_result(self, task: StepTask, call: Call, collect_rows: RowCollector | None) -> QueryResult:
        operation_count = len(task.operations)
        result = self._runner.read_result(call[0], collect_rows, task)
        if len(task.operations) > operation_count:
            self._add_operations(task)
        return result


def _stop_tasks(tasks: Iterable[StepTask]) -> None:
    for task in tasks:
        task.sent_calls.clear()
        if task.greenlet:
            task.greenlet.throw()
        task.batch = None


def _is_client_request(task: StepTask) -> bool:
    return task.request is not None and task.request[2] is collect_result_rows
