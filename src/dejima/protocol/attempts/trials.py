"""Runs the steps of an attempt on top of its pipelined predecessors, and locks what they used."""

from dataclasses import dataclass
from typing import Protocol

from dejima.engine.interface import Refused, Step, Trial, TrialRequest
from dejima.engine.jobs import LockEstimator
from dejima.model.changes import LockKey
from dejima.model.spans import HAS_SPANS
from dejima.protocol.attempts import pipeline
from dejima.protocol.attempts.cascade import Results
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.step_cache import StepCache
from dejima.protocol.attempts.steps import StepBuilder, Steps
from dejima.protocol.membership.absence_avoidance import AbsenceAvoider
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.suspension.writes import list_group_locks
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.apply_queue import ViewChanges
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait

_MAX_BUSY_CLAIM_COUNT = 4


@dataclass(slots=True)
class TrialRun:
    trial: Trial
    results: Results
    predecessors: pipeline.Predecessors
    is_stale: bool
    view_changes: ViewChanges | None
    skipped_predecessors: pipeline.Predecessors = ()
    """The trial has only skipped their rows, so their applies do not make it stale."""


def has_changes(results: Results) -> bool:
    return any([result.changes for result in results.values()])  # noqa: C419


class RemoteSequencer(Protocol):
    """What the trials of a worker ask of the process that applies commits."""

    def validate_run(self, participation: ParticipantState, run: TrialRun) -> Evaluation[Wait | None]:
        """Like `AttemptTrials.lock_run`, once the worker's own table has granted the locks."""

    def pin_predecessors(
        self, participation: ParticipantState, predecessors: pipeline.Predecessors
    ) -> Evaluation[bool]:
        """Return whether none of `predecessors` has been applied, or will be until `unpin_predecessors`."""

    def unpin_predecessors(self, participation: ParticipantState) -> None: ...


@dataclass(eq=False)
class AttemptTrials:
    _outbox: Outbox
    _estimator: LockEstimator
    _locks: LockTable
    _runner: TrialRunner
    _tracker: Tracker | None
    """None in a worker, which runs only while the tracker is disabled."""
    _steps: StepBuilder
    _absences: AbsenceAvoider
    _groups: Groups
    _sequencer: RemoteSequencer | None
    """None in the main process."""

    def run_steps(
        self,
        participation: ParticipantState,
        steps: Steps,
        predecessors: pipeline.Predecessors,
        ranked_range: LockKey | None = None,
    ) -> Evaluation[TrialRun | None]:
        """Return None if the caller must select the predecessors again.

        With `ranked_range`, the first trial only skips the rows of `predecessors`, and delays no apply.
        """
        if not participation.held_locks:  # Later trials of the attempt must skip the same rows.
            participation.skipped_rows = self._absences.skipped_rows
        request = TrialRequest(
            [step for step in steps.values() if step is not None],
            (),
            self._locks.written_keys,
            participation.connection_id,
            participation.held_locks,
            ranked_range=ranked_range,
            claimed_keys=participation.claimed_keys,
            skipped_rows=participation.skipped_rows,
        )
        withdrawn_steps: dict[int, Refused] = {}
        busy_count, may_combine = 0, True
        trial: Trial | None
        stored_members = self._absences.get_stored_members() if self._absences.has_table_readers else ()
        skipped_locks = [other.held_locks for other in predecessors] if ranked_range else []
        position = self._runner.get_position()
        while True:
            cache = self._open_cache(participation, predecessors, position) if ranked_range else None
            if cache and may_combine:
                may_combine = False
                combined = yield from cache.combine_steps(request)
                if not cache.are_predecessors_unchanged():
                    return None
                if combined is None or _is_blocked_claim(combined):
                    continue
                self._outbox.counters["reused_steps"] += cache.reused_count
                trial = combined
                predecessors = (*(each.attempt for each in cache.applied_predecessors), *predecessors)
                skipped_locks += [each.locks for each in cache.applied_predecessors]
            else:
                if skipped_locks:
                    evaluation = _run_beside_predecessors(request, predecessors)
                else:
                    evaluation = self._run_on_predecessors(participation, request, predecessors)
                trial = yield from (cache.run_request(evaluation, request) if cache else evaluation)
            if trial is None:
                return None
            if trial.needs_base:
                self._outbox.counters["replayed_bases"] += 1
                request.skipped_base, skipped_locks = (), []
                predecessors = pipeline.list_unapplied(predecessors)
                continue
            if participation.range_key and busy_count < _MAX_BUSY_CLAIM_COUNT and _is_blocked_claim(trial):
                busy_count += 1  # Its locks would stop or wound the chain of its range.
                yield Wait.DATABASE
                if any(other.execution is None or not other.held_locks for other in predecessors):
                    return None
                continue
            tracker = self._tracker if self._tracker and self._tracker.is_enabled else None
            withdrawn = tracker and tracker.find_withdrawn_step(request.steps, trial)
            if not withdrawn or withdrawn[0] == len(request.steps) - 1:
                break
            index, withdrawn_steps[withdrawn[0]] = (
                withdrawn  # The later steps saw its writes, so they run again.
            )
            request.steps = [*request.steps[:index], Step(replay=[]), *request.steps[index + 1 :]]
        for index, refused in withdrawn_steps.items():
            trial.steps[index] = refused
        view_changes = tracker.extract_changes(request.steps, trial) if tracker else None
        if trial.skippable_keys or self._absences.has_table_readers:
            self._absences.record_trial(participation, request.steps, trial, stored_members)
        results = self._steps.collect_results(participation, steps, trial)
        if self._groups.lock_keys:
            trial.locks.update(list_group_locks(self._groups, request.steps, trial))
        if skipped_locks:  # A commit that follows the predecessors may have returned a skipped row.
            trial.snapshot_position = min(trial.snapshot_position, position)
        is_stale = self._runner.is_stale(participation, trial, skipped_locks)
        if skipped_locks:
            unapplied = pipeline.list_unapplied(predecessors)
            return TrialRun(trial, results, unapplied, is_stale, view_changes, predecessors)
        return TrialRun(trial, results, predecessors, is_stale, view_changes)

    def _open_cache(
        self, participation: ParticipantState, predecessors: pipeline.Predecessors, position: int
    ) -> StepCache | None:
        """Return None unless the trial has only transferred writes, and no rule is about to change."""
        entries, is_tracked = participation.step_cache_entries, self._tracker and self._tracker.is_enabled
        if not entries or participation.held_locks or is_tracked or self._locks.has_exclusive_owner():
            return None
        return StepCache(self._estimator, entries, predecessors, self._locks.peer_lock_count, position)

    def lock_run(self, participation: ParticipantState, run: TrialRun) -> Evaluation[Wait | None]:
        """Like `TrialRunner.lock_trial`."""
        sharers, sequencer = (*run.predecessors, *participation.tickets.values()), self._sequencer
        participation.step_cache_entries = ()  # They refer to earlier batches, and those to earlier ones.
        wait = self._runner.lock_trial(
            participation, run.trial, run.is_stale, sharers, may_be_stale=sequencer is not None
        )
        if run.predecessors and wait is not Wait.RESUME:
            pipeline.link_attempts(participation, run.predecessors)
        if wait is None and sequencer is not None:
            wait = yield from sequencer.validate_run(participation, run)
        if wait is None:
            participation.claimed_keys = run.trial.claimed_keys
        return wait

    def run_until_valid(self, participation: ParticipantState, steps: Steps) -> Evaluation[Results]:
        while True:
            predecessors = pipeline.list_unapplied(participation.predecessors)
            if (run := (yield from self.run_steps(participation, steps, predecessors))) is None:
                continue
            if (wait := (yield from self.lock_run(participation, run))) is None:
                return run.results
            yield wait

    def _run_on_predecessors(
        self, participation: ParticipantState, request: TrialRequest, predecessors: pipeline.Predecessors
    ) -> Evaluation[Trial | None]:
        if not predecessors:
            return (yield request)  # type: ignore[no-any-return]
        if any(other.latch.is_closed for other in predecessors):
            yield Wait.POLL
            return None
        request.base = pipeline.concatenate_operations(predecessors)
        executions = {other: other.execution for other in predecessors}
        sequencer = self._sequencer
        if sequencer is not None and not (yield from sequencer.pin_predecessors(participation, predecessors)):
            return None
        for other in predecessors:
            other.latch.trial_count += 1
        try:
            trial: Trial = yield request
        finally:
            for other in predecessors:
                other.latch.trial_count -= 1
            if sequencer is not None:
                sequencer.unpin_predecessors(participation)
        return trial if all(other.execution is execution for other, execution in executions.items()) else None


def _is_blocked_claim(trial: Trial) -> bool:
    """Return whether a lock in the database server has stopped a trial with an ordered claim."""
    return HAS_SPANS in trial.locks and any(
        step.refusal and step.refusal.code in ("database_busy", "database_contended") for step in trial.steps
    )


def _run_beside_predecessors(
    request: TrialRequest, predecessors: pipeline.Predecessors
) -> Evaluation[Trial | None]:
    """Unless it has `needs_base`, the result is the same before, during and after their applies."""
    request.skipped_base = pipeline.concatenate_operations(predecessors)
    executions = {other: other.execution for other in predecessors}
    trial: Trial = yield request
    return trial if all(other.execution is execution for other, execution in executions.items()) else None
