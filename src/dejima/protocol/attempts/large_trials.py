"""Runs the trial of a large step one chunk per job, so that other transactions run in between."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from dejima.changes import LockSet
from dejima.database.amendments.versions import AMENDMENT_PENDING, check_delta_sizes
from dejima.database.chunks import get_chunks
from dejima.database.interface import Refused, Step, Trial, TrialRequest
from dejima.database.jobs import CaptureStep, LockEstimator, RunLargeStep
from dejima.database.large_steps import BUCKET_COUNT, ConflictDetector, TrialMerger, unpack_steps
from dejima.database.refusals import StepError
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.pipeline import list_unapplied
from dejima.protocol.locks import PEER_LOCK, LockTable
from dejima.protocol.membership.roster import Roster
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.outbox import Outbox
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait
from dejima.spans import pack_locks
from dejima.transactions import StatementResult

_MAX_TABLE_KEY_COUNT = 64
"""An indivisible step with more lock keys in one table locks the table."""
_MAX_KEY_COUNT_PER_TICK = 200_000


@dataclass(eq=False)
class LargeTrials:
    _roster: Roster
    _outbox: Outbox
    _estimator: LockEstimator
    _locks: LockTable
    _runner: TrialRunner
    _tracker: Tracker

    def run_step(
        self, participation: ParticipantState, step: Step, expected_locks: LockSet
    ) -> Evaluation[Trial]:
        """Return a valid trial of `step` with packed effects, whose locks `participation` then holds.

        A long job takes the locks that it is expected to need first, so that it need not be repeated.
        """
        self._outbox.counters["large_trials"] += 1
        step.max_row_count = 0
        while list_unapplied(participation.predecessors):
            yield Wait.POLL
        yield from self._acquire_locks(participation, self._estimator.estimate_read_locks(step.statements))
        try:
            return (yield from self._run_chunks(participation, step, expected_locks))
        except StepError as error:
            return Trial([Refused(error.build_refusal(self._roster.name))], {})

    def _run_chunks(
        self, participation: ParticipantState, step: Step, expected_locks: LockSet
    ) -> Evaluation[Trial]:
        """Run the chunks independently, or else serially, or else the undivided step."""
        results: list[StatementResult] = []
        chunks: Sequence[bytes] = ()
        if step.incoming:
            chunks = get_chunks(step.incoming[0][1])
        elif participation.connection_id is None:
            [captured] = (yield from self._run_until_valid(participation, CaptureStep(step), step)).steps
            if isinstance(captured, Refused):
                return Trial([captured], {})
            chunks, results = captured.chunks, captured.results
        if chunks:
            trial = yield from self._merge_trials(participation, unpack_steps(step, chunks), results)
            if trial and (refusal := trial.steps[0].refusal) and refusal.code == AMENDMENT_PENDING:
                check_delta_sizes(changes for _, changes in step.incoming)
            # At the origin, only the statement itself can tell the client why it is refused.
            if trial is not None and (step.incoming or trial.steps[0].refusal is None):
                return trial
        self._outbox.counters["indivisible_large_trials"] += 1
        held_locks = {key: mode for key, mode in participation.held_locks.items() if key != PEER_LOCK}
        for locks in (expected_locks, held_locks):
            yield from self._acquire_locks(
                participation, self._estimator.coarsen_locks(locks, _MAX_TABLE_KEY_COUNT)
            )
        job = RunLargeStep(step, chunks, results, participation.connection_id)
        return (yield from self._run_until_valid(participation, job, step))

    def _merge_trials(
        self, participation: ParticipantState, steps: Iterable[Step], results: list[StatementResult]
    ) -> Evaluation[Trial | None]:
        """Return None if two steps conflict, or if a refused one may need writes that another omitted."""
        merger, detector = TrialMerger(self._roster.alliance.settings), ConflictDetector()
        refused: Refused | None = None
        for step in steps:
            trial = yield from self._run_until_valid(participation, TrialRequest([step]), step)
            if not detector.add_locks(trial.locks):
                return None
            if isinstance(result := trial.steps[0], Refused):
                if result.refusal.code == AMENDMENT_PENDING:  # With its round, the step runs undivided.
                    return Trial([result], {})
                if refused and not (refused.has_tried_all_rows and result.has_tried_all_rows):
                    return None
                refused = refused or result
            else:
                merger.add_result(step, result)
        buckets_per_tick = max(1, BUCKET_COUNT * _MAX_KEY_COUNT_PER_TICK // (detector.key_count + 1))
        for bucket in range(BUCKET_COUNT):
            if detector.has_conflict(bucket):
                return None
            if (bucket + 1) % buckets_per_tick == 0:
                yield Wait.TICK
        return Trial([refused], {}) if refused else merger.build_trial(results, {})

    def _run_until_valid(
        self, participation: ParticipantState, work: TrialRequest | CaptureStep | RunLargeStep, step: Step
    ) -> Evaluation[Trial]:
        """The result has the exact locks, although `participation` holds them in packed form."""
        runner = self._runner
        while True:
            trial: Trial = yield work
            packed = Trial(trial.steps, pack_locks(trial.locks), trial.snapshot_position)
            wait = runner.lock_trial(participation, packed, runner.is_stale(participation, packed))
            if wait is None:
                break
            yield wait
            yield from self._acquire_locks(participation, packed.locks.copy())
        if self._tracker.is_enabled:
            self._tracker.extract_changes([step], trial)
        return trial

    def _acquire_locks(self, participation: ParticipantState, locks: LockSet) -> Evaluation[None]:
        while not self._locks.acquire(participation, locks):
            yield Wait.RESUME
