"""Decides whether an attempt whose trial conflicts with others follows them or waits for their locks."""

from dataclasses import dataclass

from dejima.model.spans import HAS_SPANS
from dejima.model.transactions import Refusal, Status
from dejima.protocol.attempts import pipeline
from dejima.protocol.attempts.participant_state import Failure, ParticipantState, Phase
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.trials import AttemptTrials, TrialRun
from dejima.protocol.contention.hot_keys import MIN_RIVAL_COUNT, HotKeys
from dejima.protocol.contention.ordered_claims import (
    MAX_ADMITTED_COUNT,
    MAX_CLAIM_BACKLOG,
    MAX_CLAIM_TRIAL_COUNT,
    wait_for_range,
)
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Contended
from dejima.protocol.outbox import Outbox
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.trial_runner import Evaluation, Wait

_MAX_PIPELINED_TRIAL_SECONDS = 0.1
"""A trial delays the apply of its predecessors, so a slower one waits for their locks instead."""
_MAX_PIPELINED_CONFLICT_COUNT = 6
"""Each set of predecessors can make a trial need the locks of another set, without end."""


@dataclass(slots=True)
class FollowPolicy:
    """Lasts until one set of inputs has a valid trial. Each conflict may restrict it."""

    may_follow: bool
    may_assume: bool
    """See `TrialRequest.may_assume`."""
    conflict_count: int = 0
    claim_count: int = 0


@dataclass(eq=False)
class LockWaits:
    _roster: Roster
    _outbox: Outbox
    _locks: LockTable
    _hot_keys: HotKeys
    _attempts: AttemptTable
    _trials: AttemptTrials

    def select_predecessors(
        self, participation: ParticipantState, policy: FollowPolicy
    ) -> pipeline.Predecessors | None:
        """Return None while an earlier turn of the same queue waits only for its trial."""
        policy.may_assume &= not participation.held_locks
        batch, linked = (
            participation.header.batch,
            participation.predecessors and pipeline.list_unapplied(participation.predecessors),
        )
        if not policy.may_follow:
            return linked
        if participation.awaited_locks and not policy.may_assume:
            return (
                pipeline.extend_predecessors(participation, self._locks.list_holders(participation)) or linked
            )
        if batch is None or not batch.host or participation.held_locks or participation.awaited_locks:
            return linked
        earlier_turns = self._attempts.list_earlier_turns(participation, batch.host)
        if any(other.phase is Phase.EVALUATING and not other.awaited_locks for other in earlier_turns):
            return None
        return pipeline.extend_predecessors(participation, earlier_turns) or linked

    def lock_run(self, participation: ParticipantState, run: TrialRun, policy: FollowPolicy) -> Wait | None:
        """Like `TrialRunner.lock_trial`. `wait_for_locks` takes the place of `Wait.RESUME`."""
        policy.claim_count += 1
        policy.may_assume &= HAS_SPANS in run.trial.locks and policy.claim_count < MAX_CLAIM_TRIAL_COUNT
        participation.is_claiming = policy.may_assume
        wait, batch = self._trials.lock_run(participation, run), participation.header.batch
        if wait is None and batch is not None and batch.is_contended:
            self._hot_keys.record_conflict(run.trial.locks, batch.host)
        return wait

    def wait_for_locks(
        self, participation: ParticipantState, run: TrialRun, policy: FollowPolicy, trial_seconds: float
    ) -> Evaluation[bool]:
        """Return True when the next trial may run, or False if the attempt has failed."""
        if policy.may_assume:
            if is_queued := self._queue_claim(participation):
                yield from wait_for_range(participation, self._locks)
            return is_queued
        batch = participation.header.batch
        self._outbox.counters["lock_waits"] += 1
        self._hot_keys.record_conflict(run.trial.locks, batch.host if batch and batch.is_contended else "")
        if not (batch and batch.host) and participation.origin is None:
            self._report_contention(participation)
        policy.conflict_count += bool(run.predecessors)
        if (
            policy.conflict_count >= _MAX_PIPELINED_CONFLICT_COUNT
            or trial_seconds >= _MAX_PIPELINED_TRIAL_SECONDS
        ):
            policy.may_follow = False
        yield from _wait_for_blockers(participation, policy.may_follow)
        return True

    def _queue_claim(self, participation: ParticipantState) -> bool:
        """Return whether an ordered claim may wait for its range. If not, fail the attempt."""
        self._outbox.counters["claim_waits"] += 1
        participation.has_waited = True
        if len(participation.blockers) >= MAX_CLAIM_BACKLOG:
            message = "too many writes wait for the same rows"
            refusal = Refusal(Status.OVERLOADED, "queue_full", message, self._roster.name)
            self._attempts.fail_attempt(participation, Failure(refusal))
            self._locks.cancel_wait(participation)
            return False
        if len(participation.blockers) >= MAX_ADMITTED_COUNT:
            self._report_contention(participation)
        return True

    def _report_contention(self, participation: ParticipantState) -> None:
        """Tell the origin of contention that it cannot see in its own locks."""
        rivals = [rival for rival in participation.blockers if isinstance(rival, ParticipantState)]
        if len(rivals) >= MIN_RIVAL_COUNT:
            keys = participation.cascade.list_row_keys()
            if all(keys.isdisjoint(rival.cascade.list_row_keys()) for rival in rivals[:MIN_RIVAL_COUNT]):
                self._outbox.send(participation.header.coordinator, Contended(participation.header.number))


def _wait_for_blockers(participation: ParticipantState, may_follow: bool) -> Evaluation[None]:
    """Wait until the blockers are gone, or until the attempt can execute on top of them."""
    blockers, participation.may_follow = participation.blockers, may_follow
    while blockers and not (may_follow and pipeline.extend_predecessors(participation, blockers)):
        yield Wait.RESUME
    participation.may_follow = False
