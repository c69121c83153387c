"""Decides whether an attempt whose trial conflicts with others follows them or waits for their locks."""

from dataclasses import dataclass

from dejima.protocol.attempts import pipeline
from dejima.protocol.attempts.participant_state import ParticipantState, Phase
from dejima.protocol.attempts.steps import Steps
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.trials import AttemptTrials, TrialRun
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.contention.ranges import ClaimedRange, ClaimedRanges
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
    conflict_count: int = 0


@dataclass(eq=False)
class LockWaits:
    _outbox: Outbox
    _locks: LockTable
    _hot_keys: HotKeys
    _attempts: AttemptTable
    _trials: AttemptTrials
    _ranges: ClaimedRanges

    def select_predecessors(
        self, participation: ParticipantState, policy: FollowPolicy
    ) -> pipeline.Predecessors | None:
        """Return None while an earlier turn of the same queue waits only for its trial."""
        batch, linked = (
            participation.header.batch,
            participation.predecessors and pipeline.list_unapplied(participation.predecessors),
        )
        if not policy.may_follow:
            return linked
        if participation.awaited_locks:
            tickets = participation.tickets.values()
            holders = [each for each in self._locks.list_holders(participation) if each not in tickets]
            return pipeline.extend_predecessors(participation, holders) or linked
        if participation.range_key and (writers := self._ranges.list_writers(participation)):
            return pipeline.extend_predecessors(participation, writers) or linked
        if batch is None or not batch.host or participation.held_locks or participation.awaited_locks:
            return linked
        earlier_turns = self._attempts.list_earlier_turns(participation, batch.host)
        if any(other.phase is Phase.EVALUATING and not other.awaited_locks for other in earlier_turns):
            return None
        return pipeline.extend_predecessors(participation, earlier_turns) or linked

    def run_steps(
        self, participation: ParticipantState, steps: Steps, predecessors: pipeline.Predecessors
    ) -> Evaluation[TrialRun | None]:
        """Like `AttemptTrials.run_steps`. No later claim of the same range starts its trial meanwhile."""
        claimed = self._ranges.get_range(participation)
        if claimed is None or claimed.running is not participation:
            ranked_range = claimed.key if claimed and claimed.head_span else None
            return self._trials.run_steps(participation, steps, predecessors, ranked_range)
        return self._run_claims(claimed, participation, steps, predecessors)

    def _run_claims(
        self,
        claimed: ClaimedRange,
        participation: ParticipantState,
        steps: Steps,
        predecessors: pipeline.Predecessors,
    ) -> Evaluation[TrialRun | None]:
        claimed.job_count += 1
        try:
            ranked_range = claimed.head_span and claimed.key
            return (yield from self._trials.run_steps(participation, steps, predecessors, ranked_range))
        finally:
            claimed.job_count -= 1

    def lock_run(self, participation: ParticipantState, run: TrialRun) -> Evaluation[Wait | None]:
        """Like `TrialRunner.lock_trial`. `wait_for_locks` takes the place of `Wait.RESUME`."""
        if self._ranges.queued and self._ranges.route_head_write(participation, run.trial.locks):
            return Wait.RESUME
        wait = yield from self._trials.lock_run(participation, run)
        batch = participation.header.batch
        if wait is None:
            self._ranges.record_trial(participation)
        if wait is None and batch is not None and batch.is_contended:
            self._hot_keys.record_conflict(run.trial.locks, batch.host)
        return wait

    def wait_for_locks(
        self, participation: ParticipantState, run: TrialRun, policy: FollowPolicy, trial_seconds: float
    ) -> Evaluation[None]:
        """Return when the next trial may run. An attempt that enters the queue of a range has none."""
        self._ranges.route_conflict(participation, run.trial.locks)
        while participation.is_queued:
            yield Wait.RESUME
        batch = participation.header.batch
        self._outbox.counters["lock_waits"] += 1
        participation.has_waited |= participation.range_key is not None
        self._hot_keys.record_conflict(run.trial.locks, batch.host if batch and batch.is_contended else "")
        policy.conflict_count += bool(run.predecessors)
        if (
            policy.conflict_count >= _MAX_PIPELINED_CONFLICT_COUNT
            or trial_seconds >= _MAX_PIPELINED_TRIAL_SECONDS
        ):
            policy.may_follow = False
        yield from _wait_for_blockers(participation, policy.may_follow)


def _wait_for_blockers(participation: ParticipantState, may_follow: bool) -> Evaluation[None]:
    """Wait until the blockers are gone, or until the attempt can execute on top of them."""
    blockers, participation.may_follow = participation.blockers, may_follow
    while blockers and not (may_follow and pipeline.extend_predecessors(participation, blockers)):
        yield Wait.RESUME
    participation.may_follow = False
