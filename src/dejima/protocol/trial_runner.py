"""Runs the trials of attempts and sessions as database jobs, and validates their results.

An *evaluation* is a generator that yields what it waits for. All trials that are requested while the database
is busy share the next job.
"""

import math
from collections.abc import Callable, Container, Generator, Iterable
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial
from typing import Any, TypeVar

from dejima.engine.interface import Trial, TrialRequest
from dejima.engine.jobs import PARTITIONS_CHANGED, CaptureStep, LockEstimator, RunLargeStep, RunTrials
from dejima.model.changes import LockSet
from dejima.protocol.clock import Clock
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockOwner, LockTable

_SLOW_JOB_SECONDS = 0.02
"""Further trials wait this long for a running job. Then they get a job of their own."""
_MAX_JOB_COUNT = 4
_MAX_REQUEST_COUNT = 48
"""Per job. A longer one makes more trials stale, and handling its results delays pongs."""
_MAX_STALE_COUNT = 3
"""After this many stale trials, an owner locks whole tables."""
_MAX_BUSY_COST = 250
_BUSY_COSTS = {"database_busy": 50, "database_contended": 1, PARTITIONS_CHANGED: 1}
"""A trial is repeated each tick: 5 times for a direct client's lock, and 250 times for the peer's own."""


class Wait(Enum):
    RESUME = auto()
    """Until `TrialRunner.resume_evaluation`. The caller must check again what it waits for."""
    SEQUENCER = auto()
    """Until `TrialRunner.continue_evaluation`, which a worker calls with the reply to a request."""
    DATABASE = auto()
    """Until the database is free for another job."""
    POLL = auto()
    """Until another event has caused a poll."""
    TICK = auto()

    __hash__ = object.__hash__


class DiscardedTrialError(Exception):
    """Raised in a canceled evaluation, in place of the answer to its request."""

    def __init__(self, trial: Trial) -> None:
        self.trial = trial


_Result = TypeVar("_Result")
Evaluation = Generator[TrialRequest | CaptureStep | RunLargeStep | Wait, Any, _Result]
"""A request or a job is answered with its `Trial`."""


@dataclass(slots=True, eq=False)
class _Task:
    owner: LockOwner
    evaluation: Evaluation[None]
    is_urgent: bool
    is_suspended: bool = False
    stale_count: int = 0
    busy_cost: int = 0


@dataclass(eq=False)
class TrialRunner:
    _clock: Clock
    _outbox: Outbox
    _jobs: JobQueue
    _history: CommitHistory
    _locks: LockTable
    _estimator: LockEstimator

    def __post_init__(self) -> None:
        self.is_paused = False
        """While set, no further evaluation starts or resumes."""
        self.concurrent_job_count = 1
        """This many jobs start without waiting for a running one."""
        self.on_partitions_changed: Callable[[], None] = lambda: None
        self.completed_count = 0
        """Of all trials."""
        self._running_count = 0
        self._tasks: dict[LockOwner, _Task] = {}
        self.runnable: list[_Task] = []
        self._deferred: dict[Wait, list[_Task]] = {Wait.POLL: [], Wait.TICK: []}
        self._requests: dict[_Task, TrialRequest] = {}
        self._job_start_times: list[float] = []
        self._alarm = self._clock.create_alarm()
        self._clock.add_timer(partial(self._end_waits, Wait.TICK))

    def start_evaluation(
        self, owner: LockOwner, evaluation: Evaluation[None], is_urgent: bool = False
    ) -> None:
        """Run `evaluation` once the database is free. It replaces any other of `owner`.

        The trials of an urgent one neither wait for a running job nor share theirs with other work.
        """
        task = self._tasks[owner] = _Task(owner, evaluation, is_urgent)
        self.runnable.append(task)
        if owner.trace:
            owner.trace.enter_phase("trial_queue")

    def resume_evaluation(self, owner: LockOwner) -> None:
        task = self._tasks.get(owner)
        if task is not None and task.is_suspended:
            task.is_suspended = False
            self.runnable.append(task)
            if owner.trace:
                owner.trace.enter_phase("trial_queue")

    def continue_evaluation(self, owner: LockOwner) -> None:
        """End a `Wait.SEQUENCER` at once, whatever the database runs."""
        if (task := self._tasks.get(owner)) is not None:
            self._advance_task(task, None)

    def cancel_evaluation(self, owner: LockOwner) -> None:
        self._tasks.pop(owner, None)

    def has_evaluation(self, owner: LockOwner) -> bool:
        return owner in self._tasks

    def advance_runnable(self) -> None:
        """Continue the runnable evaluations, unless they should still collect input for the next job."""
        while self.runnable and self._get_start_time() <= self._clock.now:
            if (count := _MAX_REQUEST_COUNT - len(self._requests)) <= 0:
                break
            runnable, self.runnable = self.runnable[:count], self.runnable[count:]
            for task in runnable:
                self._advance_task(task, None)
        if self.runnable and self._get_start_time() < math.inf:
            for task in [task for task in self.runnable if task.is_urgent]:
                self.runnable.remove(task)
                self._advance_task(task, None)

    def submit_trials(self) -> None:
        """Emit the jobs of all requests. Call this last in a poll."""
        if self._requests:
            requests, self._requests = self._requests, {}
            if urgent := [task for task in requests if task.is_urgent]:
                self._submit_job(RunTrials(list(map(requests.pop, urgent))), urgent)
            if requests:
                self._submit_job(RunTrials(list(requests.values())), list(requests))
        self._alarm.time = self._get_start_time() if self.runnable else math.inf
        if self._deferred[Wait.POLL]:
            self._end_waits(Wait.POLL)

    def count_backlog(self) -> int:
        """Count the evaluations that wait for the database or run in it."""
        return len(self.runnable) + self._running_count

    def has_jobs(self) -> bool:
        return bool(self._job_start_times)

    def get_position(self) -> int:
        """Return that of the last commit whose apply has released its locks."""
        return self._history.position

    def is_stale(self, owner: LockOwner, trial: Trial, ignored: Iterable[LockSet] = ()) -> bool:
        """Return whether an applied commit may have changed what `trial` read. Call it before locking."""
        return self._history.is_stale(trial.locks, trial.snapshot_position, owner.held_locks, ignored)

    def lock_trial(
        self,
        owner: LockOwner,
        trial: Trial,
        is_stale: bool,
        predecessors: Container[LockOwner] = (),
        *,
        may_be_stale: bool = False,
    ) -> Wait | None:
        """Request the locks of `trial`. Return None if it is valid, or else what to yield before a rerun.

        A stale trial keeps its locks, so the next one is stale only if it reads something else.
        With `may_be_stale`, the caller validates the trial afterwards, and calls this again if it is stale.
        """
        task, locks = self._tasks[owner], trial.locks
        if is_stale:
            self._outbox.counters["stale_trials"] += 1
            if task.stale_count + 1 >= _MAX_STALE_COUNT:
                locks = self._estimator.coarsen_locks(locks, 0)
        if not self._locks.acquire(owner, locks, predecessors):
            return Wait.RESUME
        if is_stale:
            task.stale_count += 1
            return Wait.DATABASE
        for step in trial.steps:
            if step.refusal and step.refusal.code in _BUSY_COSTS and task.busy_cost < _MAX_BUSY_COST:
                task.busy_cost += _BUSY_COSTS[step.refusal.code]
                if step.refusal.code == PARTITIONS_CHANGED:
                    self.on_partitions_changed()
                return Wait.TICK
        if not may_be_stale:
            task.stale_count = 0
        return None

    def _get_start_time(self) -> float:
        start_times = self._job_start_times
        if self.is_paused or len(start_times) >= _MAX_JOB_COUNT:
            return math.inf
        return start_times[-1] + _SLOW_JOB_SECONDS if len(start_times) >= self.concurrent_job_count else 0.0

    def _advance_task(self, task: _Task, trial: Trial | None) -> None:
        if self._tasks.get(task.owner) is not task:
            if trial is not None:
                with suppress(DiscardedTrialError):
                    task.evaluation.throw(DiscardedTrialError(trial))
            task.evaluation.close()
            return
        try:
            awaited = task.evaluation.send(trial)
        except StopIteration:
            if self._tasks.get(task.owner) is task:
                del self._tasks[task.owner]
            return
        if trace := task.owner.trace:
            waits_for_locks = awaited is Wait.RESUME and task.owner.blockers
            trace.enter_phase("locks" if waits_for_locks else "trial_queue")
        if isinstance(awaited, TrialRequest):
            self._requests[task] = awaited
        elif not isinstance(awaited, Wait):
            self._submit_job(awaited, [task])
        elif awaited is Wait.RESUME:
            task.is_suspended = True
        elif awaited is not Wait.SEQUENCER:
            self._deferred.get(awaited, self.runnable).append(task)

    def _submit_job(self, job: RunTrials | CaptureStep | RunLargeStep, tasks: list[_Task]) -> None:
        self._job_start_times.append(self._clock.now)
        self._running_count += len(tasks)
        for task in tasks:
            if task.owner.trace:
                task.owner.trace.enter_phase("trial")
        position = self._history.begin_trial()
        self._jobs.submit_job(job, partial(self._handle_trials, tasks, self._clock.now, position))

    def _handle_trials(
        self, tasks: list[_Task], start_time: float, position: int, result: list[Trial] | Trial
    ) -> None:
        self._job_start_times.remove(start_time)
        self._running_count -= len(tasks)
        self.completed_count += len(tasks)
        for task, trial in zip(tasks, result if isinstance(result, list) else [result], strict=True):
            if trial.snapshot_position < position:
                trial.snapshot_position = position
            self._advance_task(task, trial)
        self._history.end_trial()

    def _end_waits(self, wait: Wait) -> None:
        self.runnable += self._deferred[wait]
        self._deferred[wait].clear()
