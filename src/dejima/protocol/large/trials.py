"""Runs the trial of a large step one chunk per poll, so that other transactions run in between."""

from collections.abc import Callable, Generator, Iterable
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

from dejima.changes import LockSet
from dejima.database.chunks import ChunkList, unpack_changes, unpack_operations
from dejima.database.interface import Accepted, Database, Refused, Step, Trial
from dejima.database.refusals import StepError
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.large.cascade import PackedCascade, expand_changes, get_chunks
from dejima.protocol.large.merging import BUCKET_COUNT, ConflictDetector, TrialMerger
from dejima.protocol.locks import LockTable
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Progress, VoteType
from dejima.protocol.outbox import Outbox
from dejima.transactions import StatementResult

_MAX_TABLE_KEY_COUNT = 64
"""A chunk with more lock keys in one table locks the table."""
_MAX_HELD_KEY_COUNT = 1000
"""An attempt that holds more lock keys takes only table locks."""
_MAX_KEY_COUNT_PER_POLL = 50_000
_PROGRESS_INTERVAL_TICKS = 5

_Result = TypeVar("_Result")
_Job = Generator[Callable[[], Any] | None, Any, _Result]
"""Yields None to continue in a later poll, or a database call to continue with its result."""


def _unpack_steps(group: str | None, chunks: Iterable[bytes]) -> Iterable[Step]:
    """`chunks` hold the incoming changes of `group`, or the origin's operations if it is None."""
    if group is None:
        return (Step(replay=unpack_operations(chunk)) for chunk in chunks)
    return (Step(incoming=[(group, unpack_changes(chunk))]) for chunk in chunks)


@dataclass(eq=False)
class LargeTrials:
    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _database: Database
    _locks: LockTable
    _attempts: AttemptTable

    def __post_init__(self) -> None:
        self._settings = self._roster.alliance.settings
        self.jobs: dict[ParticipantState, _Job[None]] = {}
        self._finished: dict[ParticipantState, Trial] = {}
        self._clock.add_timer(self._handle_tick)

    def take_trial(
        self, participation: ParticipantState, step: Step, expected_locks: LockSet
    ) -> Trial | None:
        """Return the finished trial of `step`, whose locks are granted. Otherwise make sure that it runs.

        The participation becomes runnable when it finishes. `expected_locks` are taken first, so that a long
        statement need not be repeated after a wait for them.
        """
        if participation not in self.jobs:
            self._outbox.counters["large_trials"] += 1
            step.max_row_count = 0
            locks = self._database.coarsen_locks(expected_locks, _MAX_TABLE_KEY_COUNT)
            self.jobs[participation] = self._run_job(participation, step, locks)
        return self._finished.get(participation)

    def is_runnable(self) -> bool:
        return any(not participation.blockers for participation in self.jobs)

    def advance_jobs(self) -> None:
        for participation in list(self.jobs):
            if participation.is_decided or not participation.blockers:
                self._resume_job(participation, None)

    def _handle_tick(self) -> None:
        if self.jobs and self._clock.tick % _PROGRESS_INTERVAL_TICKS == 0:
            for participation in self.jobs:
                if not participation.blockers:
                    coordinator, number = participation.attempt_id
                    self._outbox.send(coordinator, Progress(number))

    def _resume_job(self, participation: ParticipantState, result: Any) -> None:
        if not (participation.is_decided or participation.verdict is VoteType.ABORTED):
            try:
                if call := self.jobs[participation].send(result):
                    self._outbox.start_task(call, partial(self._resume_job, participation))
                return
            except StopIteration:
                pass
        del self.jobs[participation]
        self._finished.pop(participation, None)

    def _run_job(self, participation: ParticipantState, step: Step, expected_locks: LockSet) -> _Job[None]:
        while not self._locks.acquire(participation, expected_locks):
            yield None
        try:
            trial = yield from self._run_step(participation, step)
        except StepError as error:
            trial = self._create_refused_trial(error)
        self._finished[participation] = Trial(trial.steps, {})
        self._attempts.runnable[participation] = None
        while participation.cascade.needs_trial:
            yield None
        assert isinstance(participation.cascade, PackedCascade)
        if participation.cascade.release_deltas():
            self._attempts.runnable[participation] = None

    def _run_step(self, participation: ParticipantState, step: Step) -> _Job[Trial]:
        """Run the chunks independently, or else serially, or else the undivided step."""
        group: str | None = None
        results: list[StatementResult] = []
        if step.incoming:
            [(group, changes)] = step.incoming
            chunks = get_chunks(changes)
        else:
            captured = yield from self._run_task(participation, partial(self._capture_operations, step))
            if isinstance(captured.steps[0], Refused):
                return captured
            chunks, results = captured.chunks, captured.steps[0].results
        run_trial = partial(self._run_whole_step, step)
        if chunks:
            list_steps = partial(_unpack_steps, group, chunks)
            trial = yield from self._merge_trials(participation, list_steps(), results)
            # At the origin, only the statement itself can tell the client why it is refused.
            if trial is not None and (step.incoming or trial.steps[0].refusal is None):
                return trial
            run_trial = partial(self._run_serially, step, list_steps, results)
        self._outbox.counters["indivisible_large_trials"] += 1
        return (yield from self._run_task(participation, run_trial))

    def _merge_trials(
        self, participation: ParticipantState, steps: Iterable[Step], results: list[StatementResult]
    ) -> _Job[Trial | None]:
        """Return None if two steps conflict, or if a refused one may need writes that another omitted."""
        merger, detector = TrialMerger(self._settings), ConflictDetector()
        refused: Refused | None = None
        for step in steps:
            yield None
            while not self._acquire_locks(participation, (trial := self._database.run_trial([step])).locks):
                yield None
            if not detector.add_locks(trial.locks):
                return None
            if isinstance(result := trial.steps[0], Refused):
                if refused and not (refused.has_tried_all_rows and result.has_tried_all_rows):
                    return None
                refused = refused or result
            merger.add_step(step, trial.operations, result.changes)
        for bucket in range(BUCKET_COUNT):
            if detector.key_count > _MAX_KEY_COUNT_PER_POLL:
                yield None
            if detector.has_conflict(bucket):
                return None
        return Trial([refused], {}) if refused else merger.build_trial(results, {})

    def _run_task(self, participation: ParticipantState, run_trial: Callable[[], Trial]) -> _Job[Trial]:
        """Run a long trial as a task, and repeat it after each wait for its locks."""
        while True:
            yield None  # Only a poll may start a task.
            trial: Trial = yield partial(self._catch_refusal, run_trial)
            if self._acquire_locks(participation, trial.locks):
                return trial

    def _catch_refusal(self, run_trial: Callable[[], Trial]) -> Trial:
        try:
            return run_trial()
        except StepError as error:
            return self._create_refused_trial(error)

    def _capture_operations(self, step: Step) -> Trial:
        if step.replay is None:
            return self._database.capture_statements(step.statements)
        operations = ChunkList(self._settings.chunk_rows)
        operations.add_rows(step.replay)
        return Trial([Accepted([], {}, chunks=tuple(operations.chunks))], {})

    def _run_serially(
        self, step: Step, list_steps: Callable[[], Iterable[Step]], results: list[StatementResult]
    ) -> Trial:
        merger = TrialMerger(self._settings)
        if (trial := self._database.run_serial_trial(list_steps, merger)) is None:
            return self._run_whole_step(step)
        return trial if trial.steps[0].refusal else merger.build_trial(results, trial.locks)

    def _run_whole_step(self, packed_step: Step) -> Trial:
        incoming = [(group, expand_changes(changes)) for group, changes in packed_step.incoming]
        step = Step(packed_step.replay, packed_step.statements, incoming=incoming)
        trial = self._database.run_trial([step])
        if isinstance(trial.steps[0], Refused):
            return trial
        merger = TrialMerger(self._settings)
        merger.add_step(step, trial.operations, trial.steps[0].changes)
        return merger.build_trial(trial.steps[0].results, trial.locks)

    def _acquire_locks(self, participation: ParticipantState, locks: LockSet) -> bool:
        max_key_count = _MAX_TABLE_KEY_COUNT if len(participation.held_locks) < _MAX_HELD_KEY_COUNT else 0
        return self._locks.acquire(participation, self._database.coarsen_locks(locks, max_key_count))

    def _create_refused_trial(self, error: StepError) -> Trial:
        return Trial([Refused(error.build_refusal(self._roster.name))], {})
