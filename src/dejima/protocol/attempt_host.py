"""The components that evaluate and coordinate attempts, which the main process and each worker have."""

from collections.abc import Mapping
from random import Random

from dejima.config.model import FAILOVER_TIMEOUT_SECONDS
from dejima.engine.jobs import LockEstimator
from dejima.protocol import messages
from dejima.protocol.attempts.amendments import RoundGrants
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.executor import Executor, LargeStepRunner
from dejima.protocol.attempts.lock_waits import LockWaits
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.propagation import Propagator
from dejima.protocol.attempts.staging import Stager
from dejima.protocol.attempts.steps import StepBuilder
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.transfer import DeltaTransfer
from dejima.protocol.attempts.trials import AttemptTrials, RemoteSequencer
from dejima.protocol.backlog import BacklogMonitor
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.consensus import Proposer
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.consensus.fencing import BootState
from dejima.protocol.consensus.witness_view import WitnessView
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.contention.range_queue import RangeScheduler
from dejima.protocol.contention.ranges import ClaimedRanges
from dejima.protocol.interface import MessageHandlers
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.absence_avoidance import AbsenceAvoider
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import GroupRecord
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockOwner, LockTable
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.transactions.transaction import Transaction
from dejima.protocol.trial_runner import TrialRunner


class AttemptHost:
    """A subclass sets the attributes below, and then calls `_assemble_roles`."""

    _fencing: BootState
    _consensus: Proposer
    _order: TimestampOrder
    _attempts: AttemptTable
    _delivery: Delivery
    _absences: AbsenceAvoider
    _transfer: DeltaTransfer

    def __init__(
        self,
        membership_view: MembershipView,
        clock: Clock,
        estimator: LockEstimator,
        group_records: dict[str, GroupRecord],
        suspended_members: frozenset[str],
        position: int,
    ) -> None:
        self._membership_view = membership_view
        self._clock = clock
        self._estimator = estimator
        self._outbox = outbox = Outbox(membership_view.name)
        self._locks = LockTable()
        self._jobs = JobQueue(outbox)
        self._history = CommitHistory(position)
        self._runner = TrialRunner(clock, outbox, self._jobs, self._history, self._locks, estimator)
        self._links, self._detector = self._create_monitors()
        self._groups = Groups(membership_view, outbox, group_records, suspended_members)
        self._view = WitnessView(membership_view, self._detector)

    def _create_monitors(self) -> tuple[LinkMonitor, FailureDetector]:
        links = LinkMonitor(self._membership_view, self._clock, self._outbox)
        return links, FailureDetector(self._membership_view, self._clock, self._outbox, links)

    def _assemble_roles(
        self,
        random: Random,
        large_trials: LargeStepRunner,
        delegated_writes: Mapping[int, Transaction],
        tracker: Tracker | None,
        sequencer: RemoteSequencer | None,
    ) -> None:
        membership_view, clock, outbox, locks, runner = (
            self._membership_view,
            self._clock,
            self._outbox,
            self._locks,
            self._runner,
        )
        detector, links, groups, order = self._detector, self._links, self._groups, self._order
        fencing, consensus, attempts, delivery = (
            self._fencing,
            self._consensus,
            self._attempts,
            self._delivery,
        )
        self._hot_keys = hot_keys = HotKeys(membership_view, clock)
        steps, round_grants = StepBuilder(membership_view, delegated_writes), RoundGrants(outbox)
        trials = AttemptTrials(
            outbox, self._estimator, locks, runner, tracker, steps, self._absences, groups, sequencer
        )
        self._ranges = ranges = ClaimedRanges(
            membership_view, clock, outbox, self._estimator, locks, runner, attempts
        )
        executor = Executor(
            membership_view,
            clock,
            self._history,
            runner,
            detector,
            fencing,
            consensus,
            groups,
            ranges,
            LockWaits(outbox, locks, hot_keys, attempts, trials, ranges),
            attempts,
            steps,
            trials,
            large_trials,
            Stager(clock, self._jobs, runner),
            Propagator(membership_view, outbox, random, groups, steps, trials, self._transfer, round_grants),
        )
        self._backlog = BacklogMonitor(membership_view, clock, outbox, runner, attempts)
        self._participant = Participant(
            membership_view,
            clock,
            outbox,
            detector,
            links,
            fencing,
            groups,
            order,
            attempts,
            executor,
            self._backlog,
        )
        self._coordinator = Coordinator(
            membership_view,
            clock,
            outbox,
            detector,
            links,
            self._view,
            fencing,
            consensus,
            locks,
            order,
            hot_keys,
            attempts,
            executor,
            self._participant,
            delivery,
            round_grants,
            self._absences,
        )
        self._range_scheduler = RangeScheduler(
            membership_view, clock, outbox, random, order, ranges, attempts, self._coordinator, delivery
        )

    def _create_attempt_handlers(self) -> MessageHandlers:
        return {
            messages.Delta: self._participant.handle_delta,
            messages.RoundGrant: self._participant.handle_round_grant,
            messages.Proceed: self._participant.handle_proceed,
            messages.Recheck: self._participant.handle_recheck,
            messages.Unavailable: self._absences.handle_unavailable,
            messages.Vote: self._coordinator.handle_vote,
            messages.Progress: self._coordinator.handle_progress,
            messages.Wound: self._coordinator.handle_wound,
            messages.Blocking: self._coordinator.handle_blocking,
            messages.FloorRequest: self._coordinator.handle_floor_request,
            messages.Confirm: self._delivery.handle_confirm,
        }

    def validate_state(self) -> None:
        """Raise `InvalidStateError` if the state of an attempt breaks an invariant."""
        for participation in self._attempts.participations.values():
            participation.validate_state()
        self._coordinator.validate_state()

    def _handle_failover(self, node: str) -> None:
        self._clock.failover_end_time = self._clock.now + FAILOVER_TIMEOUT_SECONDS
        self._coordinator.handle_failover(node)

    def _advance_attempts(self) -> None:
        """Continue the evaluations, and start the trials and batches of ordered claims that are due."""
        runner = self._runner
        if runner.runnable:
            runner.advance_runnable()
        while self._ranges.active or self._range_scheduler.queues:  # Each round can queue further claims.
            runnable_count = len(runner.runnable)
            self._ranges.start_trials()
            self._range_scheduler.start_batches()
            if len(runner.runnable) == runnable_count:
                return
            runner.advance_runnable()

    def _send_votes(self) -> None:
        voters = list(self._attempts.pending_voters)
        self._attempts.pending_voters.clear()
        for participation in voters:
            if not participation.is_decided:
                self._participant.send_vote(participation)
                if participation.header.batch is not None:
                    self._handle_batch_vote(participation)

    def _handle_batch_vote(self, participation: ParticipantState) -> None:
        """This process has voted on a batch."""

    def _handle_lock_events(self) -> None:
        locks = self._locks
        while locks.blocked:
            if isinstance(waiter := locks.blocked.popleft(), ParticipantState) and not waiter.is_remote:
                self._attempts.pending_voters[waiter] = None
        while locks.wounded:
            self._wound_owner(locks.wounded.popleft())
        while locks.woken:
            self._wake_owner(locks.woken.popleft())

    def _wound_owner(self, holder: LockOwner) -> None:
        if isinstance(holder, ParticipantState) and not holder.is_decided:
            self._outbox.send(holder.header.coordinator, messages.Wound(holder.header.number))

    def _wake_owner(self, waiter: LockOwner) -> None:
        self._runner.resume_evaluation(waiter)
