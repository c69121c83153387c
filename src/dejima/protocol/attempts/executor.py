"""Evaluates an attempt at a participant: from its inputs to a valid execution with granted locks."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from dejima.engine.amendments.versions import AMENDMENT_PENDING
from dejima.engine.interface import Accepted, Step, Trial
from dejima.engine.refusals import TRANSACTION_TOO_LARGE, build_row_limit_error
from dejima.model.changes import LockSet
from dejima.model.transactions import Refusal
from dejima.protocol.attempts.cascade import Results
from dejima.protocol.attempts.client_run import ClientRun
from dejima.protocol.attempts.lock_waits import FollowPolicy, LockWaits
from dejima.protocol.attempts.participant_state import Execution, Failure, ParticipantState, Phase
from dejima.protocol.attempts.propagation import Propagator
from dejima.protocol.attempts.staging import Stager
from dejima.protocol.attempts.steps import StepBuilder, Steps, list_invalid_tickets, may_become_large
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.trials import AttemptTrials, TrialRun, has_changes
from dejima.protocol.attempts.writers import WriterCheck
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.consensus import Proposer
from dejima.protocol.consensus.fencing import BootState
from dejima.protocol.contention.ranges import ClaimedRanges
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.suspension.writes import find_suspension_refusal
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import VoteType
from dejima.protocol.refusals import (
    create_conflict_refusal,
    create_transfer_refusal,
    create_unreachable_refusal,
    create_witness_refusal,
)
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.trial_runner import Evaluation, TrialRunner, Wait
from dejima.rules.putbacks.form import RULE_REJECTED


class LargeStepRunner(Protocol):
    def run_step(
        self, participation: ParticipantState, step: Step, expected_locks: LockSet
    ) -> Evaluation[Trial]:
        """See `LargeTrials`."""


@dataclass(eq=False)
class Executor:
    _membership_view: MembershipView
    _clock: Clock
    _history: CommitHistory
    _runner: TrialRunner
    _detector: FailureDetector
    _fencing: BootState
    _consensus: Proposer
    _groups: Groups
    _ranges: ClaimedRanges
    _waits: LockWaits
    _attempts: AttemptTable
    _steps: StepBuilder
    _trials: AttemptTrials
    _large_trials: LargeStepRunner
    _stager: Stager
    _propagator: Propagator

    def start_evaluation(self, participation: ParticipantState) -> None:
        """Afterwards `participation` becomes executed, failed or locally committed, and owes a vote."""
        if participation.phase is not Phase.EVALUATING:
            self._attempts.discard_execution(participation)
        batch = participation.header.batch  # A turn delays all later turns, and mostly needs no statement.
        is_urgent = batch is not None and (batch.is_contended or batch.is_transferred)
        self._runner.start_evaluation(participation, self._evaluate(participation), is_urgent)

    def release_changes(self, participation: ParticipantState) -> None:
        """Send the changes that a `Proceed` has released. The execution is still valid and locked."""
        execution = participation.execution
        assert execution is not None
        if execution.refusals or execution.chunks or execution.vote_type is VoteType.RETRACTED:
            return self.start_evaluation(participation)  # Its vote depends on more than its results.
        if execution.vote_type is VoteType.WAITING:
            execution.vote_type, execution.completing_peers = VoteType.YES, None
            execution.awaited_peers = execution.pending_receivers = ()
            self._propagator.propagate_changes(participation, execution, execution.results)
        self._attempts.announce_execution(participation)

    def is_evaluating(self, participation: ParticipantState) -> bool:
        return self._runner.has_evaluation(participation)

    def _evaluate(self, participation: ParticipantState) -> Evaluation[None]:
        cascade, attempts = participation.cascade, self._attempts
        if participation.origin is None and not self._fencing.is_current:
            return attempts.fail_attempt(
                participation, Failure(create_witness_refusal(self._membership_view.name))
            )
        witness_set = self._membership_view.alliance.peers[participation.header.coordinator]
        while witness_set not in self._fencing.enlisted_sets:
            self._fencing.enlist(witness_set, partial(self._runner.resume_evaluation, participation))
            yield Wait.RESUME
        while (run := (yield from self._run_inputs(participation))) is not None:
            execution = _create_execution(run)
            if (origin := participation.origin) is not None:
                participation.origin = None
                if not has_changes(run.results):
                    if participation.needs_prepare and not execution.refusals:
                        yield from self._prepare_session(participation, execution)
                    attempts.commit_locally(participation, execution)
                    return origin.withdraw_attempt(participation)
                origin.publish_attempt(participation)
            if participation.client_run is None and 0 in participation.transactions:
                batch = participation.header.batch
                is_own_batch = origin is not None and batch is not None and not batch.tickets
                if is_own_batch or type(run.results[0]) is Accepted:
                    participation.client_run = ClientRun(run.results, run.trial.locks, is_own_batch)
            if cascade.outputs or execution.refusals:
                yield from self._propagator.propagate_with_checks(participation, execution)
            else:
                self._propagator.propagate_changes(participation, execution, execution.results)
            if execution.chunks and execution.vote_type is VoteType.YES:
                yield from self._stager.wait_for_stage(participation, execution.chunks)
            if not (
                cascade.pending_deltas
                and cascade.consume_deltas(self._membership_view.alliance.settings.max_transaction_bytes)
            ) and not (participation.tickets and participation.has_unexecuted_ticket(execution)):
                if cascade.writer_check is not None:
                    _add_writer_refusals(participation, cascade.writer_check, execution)
                return attempts.record_execution(participation, execution)

    def _prepare_session(self, participation: ParticipantState, execution: Execution) -> Evaluation[None]:
        def handle_result(refusal: Refusal | None) -> None:
            if refusal is None:
                self._runner.resume_evaluation(participation)
            else:
                self._attempts.fail_attempt(participation, Failure(refusal))

        self._attempts.prepare_session(participation, execution, handle_result)
        while participation.needs_prepare:
            yield Wait.RESUME

    def _run_inputs(self, participation: ParticipantState) -> Evaluation[TrialRun | None]:
        """Return a valid and locked trial of all inputs so far, or None if the attempt has ended."""
        cascade, batch = participation.cascade, participation.header.batch
        client_run = participation.client_run
        may_follow = self._membership_view.alliance.settings.pipelining and participation.may_pipeline
        policy, needs_routing = FollowPolicy(may_follow), not participation.held_locks
        if self._stager.stages:
            self._stager.cancel_stage(participation)
        while True:
            if cascade.pending_deltas or not cascade.may_stay_packed:
                cascade.consume_deltas(self._membership_view.alliance.settings.max_transaction_bytes)
            if cascade.size_error:
                self._attempts.fail_attempt(
                    participation, Failure(cascade.size_error.build_refusal(self._membership_view.name))
                )
                return None
            if cascade.is_packed:
                return (yield from self._run_large_step(participation, None))
            if (predecessors := self._waits.select_predecessors(participation, policy)) is None:
                yield Wait.POLL
                continue
            steps, start_time = self._steps.build_steps(participation), self._clock.now
            if needs_routing:
                needs_routing = False
                if self._ranges.route_claim(participation, steps.values()):
                    yield from self._ranges.wait_for_range(participation)
                    continue
            is_replayed = client_run is not None and client_run.replays_all_steps
            may_rerun = (
                batch is not None and not batch.is_transferred and cascade.input_count and not is_replayed
            )
            if may_rerun and self._unbatch_sessions(participation, steps):
                return None
            run = yield from self._waits.run_steps(participation, steps, predecessors)
            if run is None:
                continue
            if client_run is not None and is_replayed:
                is_valid = client_run.is_replay_valid(run.results, participation.transactions)
                if not is_valid:
                    client_run.replays_all_steps = False
                    continue
            if _has_large_step(run.results):
                if may_become_large(participation):
                    return (yield from self._run_large_step(participation, run))
                if batch is not None:
                    self._unbatch_steps(participation)
                    return None
            if not (run.is_stale or self._check_run(participation, run)):
                return None
            if (origin := participation.origin) is not None:
                if not origin.accept_trial(participation, run.trial):
                    return None
                if not has_changes(run.results):
                    policy.may_follow = False  # A local commit does not wait for any decision.
                    if participation.predecessors:
                        self._attempts.fail_attempt(participation, Failure())
                        return None
                    if predecessors:
                        continue
            if (wait := (yield from self._waits.lock_run(participation, run))) is None:
                return run
            seconds = self._clock.now - start_time
            if wait is not Wait.RESUME:
                yield wait
            else:
                yield from self._waits.wait_for_locks(participation, run, policy, seconds)

    def _unbatch_sessions(self, participation: ParticipantState, steps: Steps) -> bool:
        """Fail the attempt and return True if a change has returned to a step before an interactive one.

        Its putback could change what that transaction has read, and an attempt's steps share their locks.
        """
        sessions = [entry for entry in participation.transactions.values() if entry.session is not None]
        if not any((step := steps[index]) and step.incoming for index in range(len(sessions) - 1)):
            return False
        for transaction in sessions:
            transaction.may_queue = False
        self._attempts.fail_attempt(participation, Failure())
        return True

    def _unbatch_steps(self, participation: ParticipantState) -> None:
        """Only a write that runs alone can travel in chunks. A failure without steps has each retried so."""
        error = build_row_limit_error(self._membership_view.max_inline_rows)
        self._attempts.fail_attempt(participation, Failure(error.build_refusal(self._membership_view.name)))

    def _run_large_step(
        self, participation: ParticipantState, first: TrialRun | None
    ) -> Evaluation[TrialRun | None]:
        step = self._steps.build_steps(participation)[0]
        assert step is not None
        participation.cascade.is_packed = True
        trial = yield from self._large_trials.run_step(
            participation, step, first.trial.locks if first else {}
        )
        if trial.chunks and participation.origin is not None and not trial.steps[0].changes:
            yield from self._stager.wait_for_stage(participation, trial.chunks)
        run = TrialRun(trial, {0: trial.steps[0]}, (), False, None)
        return run if self._check_run(participation, run) else None

    def _check_run(self, participation: ParticipantState, run: TrialRun) -> bool:
        """Return whether the valid `run` can commit. If not, fail the attempt."""
        failure, results = None, run.results
        if not self._is_healthy() and (
            refusal := self._check_groups([group for result in results.values() for group in result.changes])
        ):
            steps = [index for index in results if self._check_groups(results[index].changes) == refusal]
            failure = Failure(refusal, tuple(steps))
        elif self._groups.suspended_members and (refusals := self._check_suspensions(participation, results)):
            refusal = next(iter(refusals.values()))
            failure = Failure(refusal, tuple(index for index in refusals if refusals[index] == refusal))
        elif participation.tickets and (invalid_steps := list_invalid_tickets(participation, results)):
            failure = Failure(create_transfer_refusal(self._membership_view.name), invalid_steps)
        elif participation.connection_id is not None and self._is_snapshot_stale(participation, run):
            failure = Failure(create_conflict_refusal(self._membership_view.name))
        if failure is not None:
            self._attempts.fail_attempt(participation, failure)
        return failure is None

    def _check_suspensions(self, participation: ParticipantState, results: Results) -> dict[int, Refusal]:
        batch = participation.header.batch
        refusals = {
            index: find_suspension_refusal(self._groups, batch, index, results[index]) for index in results
        }
        return {index: refusal for index, refusal in refusals.items() if refusal}

    def _is_snapshot_stale(self, participation: ParticipantState, run: TrialRun) -> bool:
        captured = participation.transactions[0].captured
        assert captured is not None
        position = captured.snapshot_position
        return position is not None and self._history.is_stale(run.trial.locks, position, {})

    def _is_healthy(self) -> bool:
        return self._fencing.is_current and not (
            self._consensus.is_stalled or self._groups.unstarted or self._detector.unreachable
        )

    def _check_groups(self, changed_groups: Iterable[str]) -> Refusal | None:
        for group in changed_groups:
            if not self._fencing.is_current or self._consensus.is_stalled:
                return create_witness_refusal(self._membership_view.name)
            for member in self._groups.states[group].others:
                if self._detector.is_unreachable(member):
                    return create_unreachable_refusal(member)
            if group in self._groups.unstarted:
                return self._groups.create_refusal(group)
        return None


def _add_writer_refusals(participation: ParticipantState, check: WriterCheck, execution: Execution) -> None:
    """This follows the propagation, in which a writer may itself have sent a change that it holds."""
    participation.cascade.update_writer_refusals()
    for index, refusal in check.refusals.items():
        own_refusal = execution.refusals.get(index)
        if own_refusal is None or own_refusal.code not in (AMENDMENT_PENDING, RULE_REJECTED):
            execution.refusals[index] = refusal  # The held changes may be what the others lack.
    batch = participation.header.batch
    if execution.vote_type is VoteType.YES and check.refusals.keys() - (batch.probes if batch else ()):
        execution.vote_type = VoteType.NO


def _has_large_step(results: Results) -> bool:
    for result in results.values():
        if result.refusal is not None and result.refusal.code == TRANSACTION_TOO_LARGE:
            return True
    return False


def _create_execution(run: TrialRun) -> Execution:
    """Take the operations from the results, so that a step that counts as refused has none."""
    execution = Execution(run.results, [], (), run.view_changes)
    for index, result in run.results.items():
        if result.refusal is None:
            execution.operations += result.operations
            execution.chunks += result.chunks
        else:
            execution.refusals[index] = result.refusal
    return execution
