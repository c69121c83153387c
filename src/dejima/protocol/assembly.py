"""Connects the components of a peer, and assigns each message to one of them."""

from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from dejima.engine.copies.scans import ScanRunner
from dejima.engine.jobs import LockEstimator
from dejima.protocol import messages, recovery_messages, reservation_messages
from dejima.protocol.attempts.amendments import RoundGrants
from dejima.protocol.attempts.chunk_trials import ChunkTrials
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.executor import Executor
from dejima.protocol.attempts.large_trials import LargeTrials
from dejima.protocol.attempts.lock_waits import LockWaits
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.prepared_sessions import SessionPreparer
from dejima.protocol.attempts.propagation import Propagator
from dejima.protocol.attempts.speculation import Speculator
from dejima.protocol.attempts.staging import Stager
from dejima.protocol.attempts.steps import StepBuilder
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.transfer import DeltaTransfer
from dejima.protocol.attempts.trials import AttemptTrials
from dejima.protocol.clock import Clock
from dejima.protocol.consensus import witness_messages
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.consensus.delivery import Delivery
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.vouching import Vouching
from dejima.protocol.consensus.witness_view import WitnessView
from dejima.protocol.contention.coalescing import Coalescer
from dejima.protocol.contention.delegation import ContentionRouter
from dejima.protocol.contention.hot_keys import HotKeys
from dejima.protocol.contention.range_queue import RangeScheduler
from dejima.protocol.contention.ranges import ClaimedRanges
from dejima.protocol.contention.scheduler import Scheduler
from dejima.protocol.contention.tickets import Tickets
from dejima.protocol.contention.turn_host import TurnHost
from dejima.protocol.contention.turn_queue import TurnQueue
from dejima.protocol.interface import (
    ProtocolViolationError,
)
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.key_digests import KeyDigester
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.absence import AbsenceTracker
from dejima.protocol.membership.absent_member_table import AbsentMemberTable
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.key_recovery import KeyRecovery
from dejima.protocol.membership.manager import Reconfiguration
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.roster import Roster
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.outbox import Outbox
from dejima.protocol.recovery import RecoveredState
from dejima.protocol.sequencer.apply_queue import ApplyQueue
from dejima.protocol.sequencer.barrier import SnapshotBarrier
from dejima.protocol.sequencer.history import CommitHistory
from dejima.protocol.sequencer.locks import LockTable
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.status import create_status
from dejima.protocol.transactions.clients import ClientRequests
from dejima.protocol.transactions.digest_store import KeyDigestStore
from dejima.protocol.transactions.reservation_host import ReservationHost
from dejima.protocol.transactions.reservations import Reservations
from dejima.protocol.transactions.results import ResultLookup
from dejima.protocol.transactions.retries import RetryTable
from dejima.protocol.transactions.sessions import Sessions
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.trial_runner import TrialRunner

_Handlers = dict[type, Callable[[str, Any], None]]


class PeerAssembly:
    def __init__(
        self,
        files: Files,
        estimator: LockEstimator,
        scans: ScanRunner,
        recovered: RecoveredState,
        idempotency_secret: bytes,
        random: Random,
        now: float,
    ) -> None:
        """The database must durably hold the commits up to `recovered.position`."""
        name = files.config.name
        self._roster = roster = Roster(name, files.alliance)
        self._clock = clock = Clock(now)
        self._outbox = outbox = Outbox(name)
        self._locks = locks = LockTable()
        self._jobs = jobs = JobQueue(outbox)
        history = CommitHistory(recovered.position)
        self._runner = runner = TrialRunner(clock, outbox, jobs, history, locks, estimator)
        self._links = links = LinkMonitor(roster, clock, outbox)
        self._detector = detector = FailureDetector(roster, clock, outbox, links)
        self._groups = groups = Groups(roster, outbox, recovered.groups)
        tracker = Tracker(clock, groups, scans)

        self._view = view = WitnessView(roster, detector)
        self._fencing = fencing = Fencing(roster, clock, outbox, random, view, recovered)
        self._consensus = consensus = Consensus(roster, clock, outbox, random, view, detector, fencing)
        self._order = order = TimestampOrder(roster, clock, outbox, recovered.timestamp)
        self._apply_queue = apply_queue = ApplyQueue(clock, outbox, jobs, history, order)
        self.barrier = SnapshotBarrier(roster, outbox, fencing, groups, order, apply_queue)

        digester = KeyDigester(idempotency_secret)
        self._digest_store = KeyDigestStore(
            roster,
            clock,
            outbox,
            jobs,
            fencing,
            groups,
            apply_queue,
            recovered.key_digests,
            recovered.key_digest_gaps,
        )
        self._key_recovery = KeyRecovery(clock, outbox, random, fencing, apply_queue, digester)
        self._lookup = lookup = ResultLookup(jobs, digester if fencing.first_identifier else None)
        self._transactions = transactions = TransactionTable(
            roster, clock, outbox, locks, lookup, apply_queue, recovered.unacknowledged
        )
        self._attempts = attempts = AttemptTable(
            roster,
            clock,
            outbox,
            fencing,
            locks,
            runner,
            order,
            apply_queue,
            transactions,
            self._digest_store,
            SessionPreparer(jobs),
        )
        for revisions in recovered.prepared.values():
            attempts.restore_attempt(revisions)
            for record in revisions.values():
                if missing_locks := estimator.list_missing_locks(record.locks, record.commit):
                    locks.grant(attempts.participations[record.attempt_id], missing_locks)
        self._delivery = delivery = Delivery(
            roster, clock, outbox, random, detector, view, fencing, order, attempts, recovered
        )
        self._vouching = Vouching(
            roster, clock, outbox, detector, fencing, groups, apply_queue, attempts, recovered
        )
        self._handlers: dict[str, _Handlers] = {}
        """By sender, for the nodes that have sent a message."""
        self._absent_members = AbsentMemberTable(clock, jobs, locks, runner, fencing, apply_queue)
        self._absences = absences = AbsenceTracker(
            roster,
            clock,
            outbox,
            estimator,
            detector,
            links,
            groups,
            attempts,
            self._absent_members,
            self._handlers,
        )
        hot_keys = HotKeys(roster, clock)
        steps = StepBuilder(roster, transactions)
        trials = AttemptTrials(outbox, locks, runner, tracker, steps, absences)
        self._transfer = transfer = DeltaTransfer(clock, outbox, random, detector, groups, attempts)
        chunk_trials = ChunkTrials(roster, jobs, history, locks, runner, tracker, transfer)
        speculator = Speculator(
            clock, outbox, fencing, locks, runner, tracker, attempts, transfer, chunk_trials
        )
        large_trials = LargeTrials(roster, outbox, estimator, chunk_trials, speculator)
        round_grants = RoundGrants(outbox)
        propagator = Propagator(roster, outbox, random, groups, steps, trials, transfer, round_grants)
        self._ranges = ranges = ClaimedRanges(roster, clock, outbox, estimator, locks, runner, attempts)
        lock_waits = LockWaits(outbox, locks, hot_keys, attempts, trials, ranges)
        executor = Executor(
            roster,
            clock,
            history,
            runner,
            detector,
            fencing,
            consensus,
            groups,
            ranges,
            lock_waits,
            attempts,
            steps,
            trials,
            large_trials,
            Stager(clock, jobs, runner),
            propagator,
        )
        self._participant = participant = Participant(
            roster,
            clock,
            outbox,
            detector,
            links,
            fencing,
            consensus,
            groups,
            order,
            transactions,
            attempts,
            executor,
            delivery,
        )
        self._coordinator = coordinator = Coordinator(
            roster,
            clock,
            outbox,
            detector,
            links,
            view,
            fencing,
            consensus,
            locks,
            order,
            hot_keys,
            attempts,
            executor,
            participant,
            delivery,
            round_grants,
            absences,
        )

        retries = RetryTable(roster, clock, outbox, detector, locks, transactions, delivery)
        coalescer = Coalescer(
            roster, clock, outbox, estimator, locks, hot_keys, transactions, retries, coordinator, delivery
        )
        participant.add_transferred_steps = Tickets(roster, locks, attempts, coordinator, coalescer).add_steps
        self._range_scheduler = RangeScheduler(
            roster, clock, outbox, random, order, ranges, attempts, coordinator, delivery
        )
        self._scheduler = Scheduler(
            roster, clock, estimator, hot_keys, transactions, retries, coordinator, coalescer, runner
        )
        self._clients = clients = ClientRequests(
            roster,
            clock,
            outbox,
            detector,
            locks,
            hot_keys,
            transactions,
            coordinator,
            digester,
            self._consensus,
        )
        self._reservations = Reservations(roster, clock, outbox, random, detector, locks, attempts)
        self._reservation_host = ReservationHost(clock, outbox, detector)
        self._sessions = Sessions(
            roster, clock, outbox, jobs, history, locks, runner, order, clients, self._reservations
        )
        self._turns = TurnHost(roster, clock, outbox, detector, order)

        def create_queue(host: str) -> TurnQueue:
            return TurnQueue(
                host,
                roster,
                clock,
                outbox,
                detector,
                fencing,
                order,
                transactions,
                hot_keys,
                retries,
                attempts,
                coordinator,
            )

        self._router = ContentionRouter(
            roster, clock, outbox, random, jobs, detector, groups, order, transactions, hot_keys, create_queue
        )
        self.reconfiguration = Reconfiguration(
            roster,
            clock,
            outbox,
            random,
            jobs,
            history,
            runner,
            tracker,
            detector,
            fencing,
            consensus,
            groups,
            locks,
            order,
            apply_queue,
            transactions,
            attempts,
            delivery,
            participant,
            coordinator,
            self._key_recovery,
            self._digest_store.get_start_time,
            self._digest_store.record_offer,
        )
        self.reconfiguration.listeners.append(self._router.clear_routes)
        links.has_database_problem = lambda: (
            participant.refusal is not None and participant.refusal.code == "database_unavailable"
        )
        self._create_status = partial(
            create_status,
            name,
            clock,
            outbox,
            detector,
            transactions,
            attempts,
            hot_keys,
            links,
            order,
            delivery,
            self._absent_members,
        )
        self._is_checking_server = False
        self._unlogged_prepared_ids: list[str] = []
        self._handlers[name] = self._create_peer_handlers()
        self._witness_handlers = self._create_witness_handlers()

    def _create_peer_handlers(self) -> _Handlers:
        return {
            messages.Delta: self._participant.handle_delta,
            messages.DeltaOffer: partial(self._transfer.handle_offer, self._participant.handle_delta),
            messages.ChunkRequest: self._transfer.handle_request,
            messages.ChunkReply: partial(self._transfer.handle_reply, self._participant.handle_delta),
            messages.Progress: self._coordinator.handle_progress,
            messages.RoundGrant: self._participant.handle_round_grant,
            messages.Proceed: self._participant.handle_proceed,
            messages.Vote: self._coordinator.handle_vote,
            messages.QueueHost: self._coordinator.handle_queue_host,
            messages.Wound: self._coordinator.handle_wound,
            messages.Blocking: self._coordinator.handle_blocking,
            messages.FloorRequest: self._coordinator.handle_floor_request,
            messages.Floor: self._order.handle_floor,
            messages.Decision: self._attempts.handle_decision,
            messages.Finished: self._attempts.handle_finished,
            messages.Unavailable: self._absences.handle_unavailable,
            messages.Confirm: self._delivery.handle_confirm,
            messages.Query: self._coordinator.handle_query,
            messages.Recheck: self._participant.handle_recheck,
            messages.Stalled: self._participant.handle_stalled,
            messages.TurnRequest: self._turns.handle_request,
            messages.TurnEnd: self._turns.handle_end,
            messages.TurnGrant: self._router.handle_grant,
            reservation_messages.ReservationRequest: self._reservation_host.handle_request,
            reservation_messages.ReservationEnd: self._reservation_host.handle_end,
            reservation_messages.ReservationGrant: self._reservations.handle_grant,
            reservation_messages.ReservationNotice: self._reservations.handle_notice,
            messages.Delegate: self._router.handle_delegate,
            messages.DelegateReply: self._router.handle_reply,
            **self.reconfiguration.create_handlers(),
            witness_messages.Heartbeat: self._vouching.handle_heartbeat,
            recovery_messages.VouchRequest: self._vouching.handle_request,
            recovery_messages.VouchReply: self._vouching.handle_reply,
            recovery_messages.KeyDigestRequest: self._digest_store.handle_request,
            recovery_messages.KeyDigestReply: self._key_recovery.handle_reply,
            messages.VerifyRequest: self.barrier.handle_message,
            messages.VerifyReply: self.barrier.handle_message,
            **self._create_liveness_handlers(),
        }

    def _create_witness_handlers(self) -> _Handlers:
        return {
            witness_messages.BallotReply: self._consensus.handle_reply,
            witness_messages.WatchReply: self._coordinator.handle_watch_reply,
            witness_messages.Voided: self._consensus.handle_voided,
            witness_messages.Forgotten: self._consensus.handle_forgotten,
            witness_messages.IncarnationVector: self._view.handle_stamp,
            witness_messages.Trimmed: self._delivery.handle_trimmed,
            witness_messages.RegisterReply: self._fencing.handle_register_reply,
            witness_messages.Enlisted: self._fencing.handle_enlisted,
            **self._create_liveness_handlers(),
        }

    def _create_liveness_handlers(self) -> _Handlers:
        return {
            messages.Ping: self._links.handle_ping,
            messages.Pong: self._detector.handle_pong,
        }

    def _find_handler(self, sender: str, message_type: type) -> Callable[[str, Any], None]:
        alliance = self._roster.alliance
        if sender in alliance.peers:
            self._handlers[sender] = self._handlers[self._roster.name]
        elif sender in alliance.witness_locations:
            self._handlers[sender] = self._witness_handlers
        if message_type not in self._handlers.get(sender, ()):
            raise ProtocolViolationError(f"{sender} may not send {message_type.__name__} to a peer")
        return self._handlers[sender][message_type]
