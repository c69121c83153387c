"""Connects the components of a peer, and assigns each message to one of them."""

from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from dejima.engine.copies.scans import ScanRunner
from dejima.engine.jobs import LockEstimator
from dejima.protocol import messages, recovery_messages, reservation_messages
from dejima.protocol.attempt_host import AttemptHost
from dejima.protocol.attempts.chunk_trials import ChunkTrials
from dejima.protocol.attempts.large_trials import LargeTrials
from dejima.protocol.attempts.logged_table import LoggedAttemptTable
from dejima.protocol.attempts.prepared_sessions import SessionPreparer
from dejima.protocol.attempts.resolver import Resolver
from dejima.protocol.attempts.speculation import Speculator
from dejima.protocol.attempts.transfer import DeltaTransfer
from dejima.protocol.clock import Clock
from dejima.protocol.consensus import witness_messages
from dejima.protocol.consensus.consensus import Consensus
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.consensus.logged_delivery import LoggedDelivery
from dejima.protocol.consensus.startup_validator import StartupValidator
from dejima.protocol.contention.coalescing import Coalescer
from dejima.protocol.contention.delegation import ContentionRouter
from dejima.protocol.contention.scheduler import Scheduler
from dejima.protocol.contention.tickets import Tickets
from dejima.protocol.contention.turn_host import TurnHost
from dejima.protocol.contention.turn_queue import TurnQueue
from dejima.protocol.interface import (
    MessageHandlers,
    ProtocolViolationError,
)
from dejima.protocol.key_digests import KeyDigester
from dejima.protocol.membership.absence import AbsenceTracker
from dejima.protocol.membership.absent_member_table import AbsentMemberTable
from dejima.protocol.membership.key_recovery import KeyRecovery
from dejima.protocol.membership.manager import Reconfiguration
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.receipt_messages import ReceiptBatches, ReceiptRequest
from dejima.protocol.receipt_port import ReceiptPort
from dejima.protocol.recovery import RecoveredState
from dejima.protocol.sequencer.apply_queue import ApplyQueue
from dejima.protocol.sequencer.barrier import SnapshotBarrier
from dejima.protocol.sequencer.ordering import TimestampOrder
from dejima.protocol.status import create_status
from dejima.protocol.transactions.clients import ClientRequests
from dejima.protocol.transactions.deferral import RefusalDeferrer
from dejima.protocol.transactions.digest_store import KeyDigestStore
from dejima.protocol.transactions.reservation_host import ReservationHost
from dejima.protocol.transactions.reservations import Reservations
from dejima.protocol.transactions.results import ResultLookup
from dejima.protocol.transactions.retries import RetryTable
from dejima.protocol.transactions.sessions import Sessions
from dejima.protocol.transactions.shedding import BacklogShedder
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.workers.requests import RequestServer
from dejima.protocol.workers.routing import AttemptRouter
from dejima.protocol.workers.sequencer import Sequencer


class PeerAssembly(AttemptHost):
    _fencing: Fencing
    _consensus: Consensus
    _attempts: LoggedAttemptTable
    _delivery: LoggedDelivery
    _absences: AbsenceTracker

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
        membership_view, clock = MembershipView(name, files.alliance), Clock(now)
        suspended_members = recovered.suspension.list_suspended_members()
        super().__init__(
            membership_view, clock, estimator, recovered.groups, suspended_members, recovered.position
        )
        outbox, locks, jobs, history, runner = (
            self._outbox,
            self._locks,
            self._jobs,
            self._history,
            self._runner,
        )
        links, detector, groups, view = self._links, self._detector, self._groups, self._view
        self._tracker = tracker = Tracker(clock, groups, scans)
        self._fencing = fencing = Fencing(membership_view, clock, outbox, random, view, recovered)
        self._consensus = consensus = Consensus(
            membership_view, clock, outbox, random, view, detector, fencing
        )
        self._order = order = TimestampOrder(membership_view, clock, outbox, recovered.timestamp)
        self._apply_queue = apply_queue = ApplyQueue(clock, outbox, jobs, history, order)
        self.barrier = SnapshotBarrier(membership_view, outbox, fencing, groups, order, apply_queue)
        self.receipts = ReceiptPort(membership_view, outbox, groups, apply_queue)

        digester = KeyDigester(idempotency_secret)
        self._digest_store = KeyDigestStore(
            membership_view,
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
            membership_view, clock, outbox, locks, lookup, apply_queue, recovered.unacknowledged
        )
        self._attempts = attempts = LoggedAttemptTable(
            membership_view,
            clock,
            outbox,
            locks,
            runner,
            fencing,
            order,
            apply_queue,
            transactions,
            self._digest_store,
            SessionPreparer(jobs),
            recovered.suspension,
        )
        for revisions in recovered.prepared.values():
            attempts.restore_attempt(revisions)
            for record in revisions.values():
                if missing_locks := estimator.list_missing_locks(record.locks, record.commit):
                    locks.grant(attempts.participations[record.attempt_id], missing_locks)
        self._delivery = delivery = LoggedDelivery(
            membership_view, clock, outbox, random, detector, view, fencing, order, attempts, recovered
        )
        self._startup_validator = StartupValidator(
            membership_view, clock, outbox, detector, fencing, groups, apply_queue, attempts, recovered
        )
        self._handlers: dict[str, MessageHandlers] = {}
        """By sender, for the nodes that have sent a message."""
        self._absent_members = AbsentMemberTable(clock, jobs, locks, runner, fencing, apply_queue)
        self._absences = AbsenceTracker(
            membership_view,
            outbox,
            detector,
            groups,
            attempts,
            clock,
            estimator,
            links,
            self._absent_members,
            self._handlers,
        )
        self._transfer = transfer = DeltaTransfer(clock, outbox, random, detector, groups, attempts)
        chunk_trials = ChunkTrials(membership_view, jobs, history, locks, runner, tracker, transfer)
        speculator = Speculator(
            clock, outbox, fencing, locks, runner, tracker, attempts, transfer, chunk_trials
        )
        large_trials = LargeTrials(membership_view, outbox, estimator, chunk_trials, speculator, groups)
        self._resolver = Resolver(
            membership_view,
            clock,
            outbox,
            detector,
            fencing,
            consensus,
            order,
            transactions,
            attempts,
            delivery,
        )
        self._assemble_roles(random, large_trials, transactions.by_ticket, tracker, None)
        hot_keys, participant, coordinator = self._hot_keys, self._participant, self._coordinator
        self._resolver.participant = participant
        self._backlog.unapplied_commits = apply_queue.queue
        retries = RetryTable(membership_view, clock, outbox, detector, locks, transactions, delivery)
        coalescer = Coalescer(
            membership_view,
            clock,
            outbox,
            estimator,
            locks,
            hot_keys,
            transactions,
            retries,
            coordinator,
            delivery,
        )
        participant.add_transferred_steps = Tickets(
            membership_view, locks, attempts, coordinator, coalescer
        ).add_steps
        self._scheduler = Scheduler(
            membership_view, clock, estimator, hot_keys, transactions, retries, coordinator, coalescer, runner
        )
        self._clients = clients = ClientRequests(
            membership_view,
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
        self._reservations = Reservations(membership_view, clock, outbox, random, detector, locks, attempts)
        self._reservation_host = ReservationHost(clock, outbox, detector)
        self._sessions = Sessions(
            membership_view, clock, outbox, jobs, history, locks, runner, order, clients, self._reservations
        )
        self._shedder = BacklogShedder(membership_view, outbox, transactions.admission, coordinator)
        self._turns = TurnHost(membership_view, clock, outbox, detector, order)

        def create_queue(host: str) -> TurnQueue:
            return TurnQueue(
                host,
                membership_view,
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
            membership_view,
            clock,
            outbox,
            random,
            jobs,
            detector,
            groups,
            order,
            transactions,
            hot_keys,
            create_queue,
        )
        self.reconfiguration = Reconfiguration(
            membership_view,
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
            self._digest_store.record_earlier_members,
            recovered.suspension,
        )
        deferrer = RefusalDeferrer(membership_view, clock, detector, groups, transactions)
        transactions.defer_refusal = deferrer.defer_refusal
        self.reconfiguration.suspensions.epochs.listeners.append(deferrer.record_epochs)
        groups.suspension_listeners.append(self._router.clear_routes)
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
        self._assemble_sequencer()
        self._is_checking_server = False
        self._unlogged_prepared_ids: list[str] = []
        self._handlers[name] = self._create_peer_handlers()
        self._witness_handlers = self._create_witness_handlers()
        self.workers.connect_peer(self._handlers[name], self._witness_handlers, self._dispatch_message)

    def _assemble_sequencer(self) -> None:
        membership_view, clock, outbox, fencing, consensus = (
            self._membership_view,
            self._clock,
            self._outbox,
            self._fencing,
            self._consensus,
        )
        attempts, delivery, participant = self._attempts, self._delivery, self._participant
        router = AttemptRouter(
            membership_view, self._estimator, fencing, self._groups, attempts, participant, delivery
        )
        self._request_server = RequestServer(
            membership_view,
            clock,
            outbox,
            self._links,
            fencing,
            consensus,
            self._locks,
            self._history,
            self._runner,
            attempts,
            delivery,
            router,
            self._needs_all_trials,
        )
        self.workers = Sequencer(
            membership_view,
            clock,
            outbox,
            self._detector,
            self._view,
            fencing,
            consensus,
            self._groups,
            self._history,
            self._order,
            self._links,
            self._absences,
            participant,
            self._coordinator,
            router,
            self._request_server,
            self._is_steady,
            self._needs_all_trials,
        )

    def _is_steady(self) -> bool:
        """Return whether no start, change of the rules or outage of the database is in progress."""
        return self._fencing.is_current and not (
            self._fencing.fence_reason
            or self._groups.unstarted
            or self._runner.is_paused
            or self._jobs.is_reopening()
            or self._links.has_database_problem()
        )

    def _needs_all_trials(self) -> bool:
        """Return whether a reconfiguration must see each trial, or may be about to change the schema."""
        return self._tracker.is_enabled or self._locks.has_exclusive_owner()

    def _dispatch_message(self, sender: str, message: Any) -> None:
        try:
            handler = self._handlers[sender][type(message)]
        except KeyError:
            handler = self._find_handler(sender, type(message))
        if self._fencing.fence_reason:
            return
        if self._detector.unreachable or self._detector.unprobed:
            self._detector.handle_contact(sender)
        handler(sender, message)

    def _create_peer_handlers(self) -> MessageHandlers:
        return {
            **self._create_attempt_handlers(),
            messages.DeltaOffer: partial(
                self._transfer.handle_offer, self._request_server.handle_large_delta
            ),
            messages.ChunkRequest: self._transfer.handle_request,
            messages.ChunkReply: partial(
                self._transfer.handle_reply, self._request_server.handle_large_delta
            ),
            messages.QueueHost: self._coordinator.handle_queue_host,
            messages.Floor: self._order.handle_floor,
            messages.Decision: self._attempts.handle_decision,
            messages.Finished: self._attempts.handle_finished,
            messages.Rejected: self._transactions.handle_rejected,
            messages.Query: self._coordinator.handle_query,
            messages.Stalled: self._resolver.handle_stalled,
            messages.AdmissionLimit: self._shedder.handle_limit,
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
            witness_messages.Heartbeat: self._startup_validator.handle_heartbeat,
            recovery_messages.VouchRequest: self._startup_validator.handle_request,
            recovery_messages.VouchReply: self._startup_validator.handle_reply,
            recovery_messages.KeyDigestRequest: self._digest_store.handle_request,
            recovery_messages.KeyDigestReply: self._key_recovery.handle_reply,
            ReceiptBatches: self.receipts.handle_message,
            ReceiptRequest: self.receipts.handle_message,
            messages.VerifyRequest: self.barrier.handle_message,
            messages.VerifyReply: self.barrier.handle_message,
            **self._create_liveness_handlers(),
        }

    def _create_witness_handlers(self) -> MessageHandlers:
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

    def _create_liveness_handlers(self) -> MessageHandlers:
        return {
            messages.Ping: self._links.handle_ping,
            messages.Pong: self._detector.handle_pong,
        }

    def _find_handler(self, sender: str, message_type: type) -> Callable[[str, Any], None]:
        alliance = self._membership_view.alliance
        if sender in alliance.peers:
            self._handlers[sender] = self._handlers[self._membership_view.name]
        elif sender in alliance.witness_locations:
            self._handlers[sender] = self._witness_handlers
        if message_type not in self._handlers.get(sender, ()):
            raise ProtocolViolationError(f"{sender} may not send {message_type.__name__} to a peer")
        return self._handlers[sender][message_type]
