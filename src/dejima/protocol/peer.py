"""A peer: connects the protocol's components, and routes events to them."""

import math
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from dejima.changes import LockSet
from dejima.config.model import Alliance
from dejima.database.jobs import CheckServer, LockEstimator, Procedure
from dejima.database.scans import ScanRunner
from dejima.protocol import messages, recovery_messages, witness_messages
from dejima.protocol.apply.barrier import SnapshotBarrier
from dejima.protocol.apply.history import CommitHistory
from dejima.protocol.apply.ordering import TimestampOrder
from dejima.protocol.apply.queue import ApplyQueue
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.executor import Executor
from dejima.protocol.attempts.large_trials import LargeTrials
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.propagation import Propagator
from dejima.protocol.attempts.steps import StepBuilder
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.attempts.transfer import DeltaTransfer
from dejima.protocol.attempts.trials import AttemptTrials
from dejima.protocol.clock import Clock
from dejima.protocol.decision.consensus import Consensus
from dejima.protocol.decision.delivery import Delivery
from dejima.protocol.decision.fencing import Fencing
from dejima.protocol.decision.vouching import Vouching
from dejima.protocol.decision.witness_view import WitnessView
from dejima.protocol.interface import (
    Captured,
    Effects,
    PeerStatus,
    ProtocolViolationError,
    ReplyCallback,
    ResultCallback,
)
from dejima.protocol.job_queue import JobQueue
from dejima.protocol.key_digests import KeyDigester
from dejima.protocol.links import LinkMonitor
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.locks import LockTable
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.key_recovery import KeyRecovery
from dejima.protocol.membership.manager import Reconfiguration
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.roster import Roster
from dejima.protocol.membership.tracking import Tracker
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import PeerCheckpoint
from dejima.protocol.recovery import RecoveredState
from dejima.protocol.status import create_status
from dejima.protocol.transactions.clients import ClientRequests
from dejima.protocol.transactions.coalescing import Coalescer
from dejima.protocol.transactions.delegation import ContentionRouter
from dejima.protocol.transactions.digest_store import KeyDigestStore
from dejima.protocol.transactions.hot_keys import HotKeys
from dejima.protocol.transactions.results import ResultLookup
from dejima.protocol.transactions.retries import RetryTable
from dejima.protocol.transactions.scheduler import Scheduler
from dejima.protocol.transactions.sessions import Session, Sessions
from dejima.protocol.transactions.table import TransactionTable
from dejima.protocol.transactions.transaction import Transaction
from dejima.protocol.transactions.turn_host import TurnHost
from dejima.protocol.transactions.turn_queue import TurnQueue
from dejima.protocol.trial_runner import TrialRunner
from dejima.transactions import Outcome, Refusal, Statement, Status, TransactionRequest

_Handlers = dict[type, Callable[[str, Any], None]]


class Peer:
    """Implements `Node`. The caller runs `install_files` before the first event."""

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
        self._order = order = TimestampOrder(roster, clock, outbox, detector, recovered.timestamp)
        self._apply_queue = apply_queue = ApplyQueue(clock, outbox, jobs, history)
        self.barrier = SnapshotBarrier(roster, outbox, fencing, groups, order, apply_queue)

        digester = KeyDigester(idempotency_secret)
        self._digest_store = KeyDigestStore(outbox, jobs, fencing, apply_queue, recovered.key_digests)
        self._key_recovery = KeyRecovery(clock, outbox, random, fencing, apply_queue, digester)
        self._lookup = lookup = ResultLookup(jobs, digester if fencing.first_identifier else None)
        self._transactions = transactions = TransactionTable(
            roster, clock, outbox, locks, lookup, apply_queue, recovered.unacknowledged
        )
        self._attempts = attempts = AttemptTable(
            clock, outbox, fencing, locks, runner, order, apply_queue, transactions, self._digest_store
        )
        for revisions in recovered.prepared.values():
            attempts.restore_attempt(revisions)
        self._delivery = delivery = Delivery(
            roster, clock, outbox, random, detector, view, fencing, order, attempts, recovered
        )
        self._vouching = Vouching(
            roster, clock, outbox, detector, fencing, groups, apply_queue, attempts, recovered
        )
        hot_keys = HotKeys(roster, clock)
        steps = StepBuilder(roster, transactions)
        trials = AttemptTrials(locks, runner, tracker, steps)
        large_trials = LargeTrials(roster, outbox, estimator, locks, runner, tracker)
        self._transfer = transfer = DeltaTransfer(clock, outbox, detector, groups, attempts)
        propagator = Propagator(roster, outbox, random, groups, steps, trials, transfer)
        executor = Executor(
            roster,
            clock,
            outbox,
            history,
            locks,
            runner,
            detector,
            fencing,
            consensus,
            groups,
            hot_keys,
            attempts,
            steps,
            trials,
            large_trials,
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
        )

        retries = RetryTable(roster, clock, outbox, detector, locks, transactions)
        coalescer = Coalescer(
            roster, clock, outbox, estimator, locks, hot_keys, transactions, retries, coordinator, delivery
        )
        self._scheduler = Scheduler(
            roster, clock, estimator, hot_keys, transactions, retries, coordinator, coalescer
        )
        self._clients = clients = ClientRequests(
            roster, clock, outbox, detector, locks, hot_keys, transactions, coordinator, digester
        )
        self._sessions = Sessions(roster, clock, outbox, jobs, history, locks, runner, order, clients)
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
            roster, clock, outbox, random, jobs, detector, groups, order, transactions, create_queue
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
        )
        self.reconfiguration.listeners.append(self._router.clear_routes)
        self._create_status = partial(
            create_status, clock, outbox, detector, transactions, attempts, hot_keys, links
        )
        self._is_checking_server = False
        self._handlers = {name: self._create_peer_handlers()}
        """By sender, for the nodes that have sent a message."""
        self._witness_handlers = self._create_witness_handlers()

    def _create_peer_handlers(self) -> _Handlers:
        return {
            messages.Delta: self._participant.handle_delta,
            messages.DeltaOffer: self._transfer.handle_offer,
            messages.ChunkRequest: self._transfer.handle_request,
            messages.ChunkReply: partial(self._transfer.handle_reply, self._participant.handle_delta),
            messages.Progress: self._coordinator.handle_progress,
            messages.Proceed: self._participant.handle_proceed,
            messages.Vote: self._coordinator.handle_vote,
            messages.QueueHost: self._coordinator.handle_queue_host,
            messages.Contended: self._coordinator.handle_contended,
            messages.Wound: self._coordinator.handle_wound,
            messages.Blocking: self._coordinator.handle_blocking,
            messages.FloorRequest: self._coordinator.handle_floor_request,
            messages.Floor: self._order.handle_floor,
            messages.Decision: self._attempts.handle_decision,
            messages.Finished: self._attempts.handle_finished,
            messages.Confirm: self._delivery.handle_confirm,
            messages.Query: self._coordinator.handle_query,
            messages.Recheck: self._participant.handle_recheck,
            messages.Stalled: self._participant.handle_stalled,
            messages.TurnRequest: self._turns.handle_request,
            messages.TurnEnd: self._turns.handle_end,
            messages.TurnGrant: self._router.handle_grant,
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

    # The driver's interface.

    @property
    def position(self) -> int:
        return self._apply_queue.position

    @property
    def alliance(self) -> Alliance:
        """With this peer's groups as they are in effect."""
        return self._roster.alliance

    def install_files(self, files: Files, recovered: RecoveredState) -> Procedure[None]:
        """Compile the rules that are in effect. Raise `ConfigurationError` if that fails."""
        return self.reconfiguration.install_at_start(files, recovered.installed)

    def check_server(self) -> None:
        """Emit a `CheckServer` job, unless one is running."""
        if not (self._is_checking_server or self._runner.is_paused):
            self._is_checking_server = True
            self._jobs.submit_job(CheckServer(), self._finish_server_check)

    def _finish_server_check(self, _: None) -> None:
        self._is_checking_server = False

    def probe_neighbors(self, now: float) -> None:
        """Ping this peer's neighbors and witnesses, so that a later status shows their health."""
        self._clock.set_time(now)
        self._detector.probe_members(self._groups.states)
        for node in self._view.home_witnesses:
            self._detector.probe_node(node)

    def is_ready(self) -> bool:
        return self._vouching.is_started and not self._fencing.fence_reason

    def refuse_new_attempts(self, refusal: Refusal | None) -> None:
        self._participant.refusal = refusal

    def handle_message(self, sender: str, message: Any, now: float) -> None:
        try:
            handler = self._handlers[sender][type(message)]
        except KeyError:
            handler = self._find_handler(sender, type(message))
        if self._fencing.fence_reason:
            return
        if now != self._clock.wall_time:
            self._clock.set_time(now)
        if self._detector.unreachable:
            self._detector.handle_contact(sender)
        handler(sender, message)

    def handle_durable(self, record_count: int, now: float) -> None:
        self._clock.set_time(now)
        self._outbox.handle_durable(record_count)

    def handle_result(self, callback: ResultCallback, result: Any, now: float) -> None:
        if not self._fencing.fence_reason:
            if now != self._clock.wall_time:
                self._clock.set_time(now)
            callback(result)

    def handle_unreachable(self, node: str, now: float) -> None:
        self._detector.handle_connection_failure(node)

    def poll(self, now: float) -> Effects:
        if now != self._clock.wall_time:
            self._clock.set_time(now)
        if self._fencing.fence_reason:
            self._vouching.release_requests()
            self._lookup.abandon_lookups()
            self._transactions.abandon_transactions()
            return self._outbox.take_effects()
        self._run_until_idle()
        if self._clock.now >= self._delivery.trim_alarm.time:
            self._delivery.handle_trim_alarm()
        if self._clock.now >= self._vouching.heartbeat_time:
            self._vouching.send_heartbeats()
        if self._clock.run_timers():
            self._run_until_idle()
        if self.reconfiguration.is_active:
            self.reconfiguration.advance_changes()
            self._run_until_idle()
        if self._lookup.waiting:
            self._lookup.submit_lookups()
        self._runner.submit_trials()
        return self._outbox.take_effects()

    def get_deadline(self) -> float:
        return (
            math.inf
            if self._fencing.fence_reason
            else self._clock.compute_deadline(self._vouching.heartbeat_time)
        )

    def has_timer(self) -> bool:
        """Return whether anything but the heartbeat will make this peer act without an event."""
        return self._clock.compute_deadline() < math.inf

    def create_checkpoint(self) -> list[Any]:
        checkpoint = PeerCheckpoint(
            self._apply_queue.synced_position,
            self._order.released_timestamp,
            self._delivery.list_unreleased(),
            list(self._transactions.unacknowledged),
        )
        return [
            checkpoint,
            self._fencing.create_identity(),
            self._fencing.recent_commits.create_record(),
            *self._digest_store.create_checkpoint(),
            self._delivery.create_positions_record(),
            *self._apply_queue.list_unsynced(),
            *self.reconfiguration.create_checkpoint(),
            *self._attempts.list_prepared(),
            *self._apply_queue.list_unapplied(),
        ]

    def validate_state(self) -> None:
        """Raise `InvalidStateError` if the state of an attempt breaks an invariant."""
        for participation in self._attempts.participations.values():
            participation.validate_state()
        self._coordinator.validate_state()

    def _run_until_idle(self) -> None:
        """Run every internal work queue until all are empty or wait for an event."""
        name, loopback = self._roster.name, self._outbox.loopback
        locks, transactions, voters = self._locks, self._transactions, self._attempts.pending_voters
        while True:
            while loopback:
                message = loopback.popleft()
                self._handlers[name][type(message)](name, message)
            self._attempts.apply_decided()
            if locks.woken or locks.blocked:
                self._handle_lock_events()
            if transactions.runnable and self._vouching.is_started:
                self._scheduler.start_runnable()
            queued_count = len(transactions.runnable)
            if transactions.contended:
                self._router.route_contended()
            for queue in self._router.queues.values():
                if queue.grant or queue.sessions:
                    queue.start_granted_turn()
            if self._runner.runnable:
                self._runner.advance_runnable()
            if voters:
                self._send_votes()
            if not (loopback or locks.woken or locks.blocked or len(transactions.runnable) > queued_count):
                return

    def _send_votes(self) -> None:
        voters = list(self._attempts.pending_voters)
        self._attempts.pending_voters.clear()
        for participation in voters:
            if not participation.is_decided:
                self._participant.send_vote(participation)
                batch = participation.header.batch
                if batch is not None and batch.host == self._roster.name and participation.execution:
                    self._turns.handle_execution(participation.attempt_id, participation.cascade.checksums)

    def _handle_lock_events(self) -> None:
        locks = self._locks
        while locks.blocked:
            if isinstance(waiter := locks.blocked.popleft(), ParticipantState):
                self._attempts.pending_voters[waiter] = None
        while locks.wounded:
            holder = locks.wounded.popleft()
            if isinstance(holder, Session):
                self._sessions.handle_wound(holder)
            elif isinstance(holder, ParticipantState) and not holder.is_decided:
                self._outbox.send(holder.header.coordinator, messages.Wound(holder.header.number))
        while locks.woken:
            if isinstance(waiter := locks.woken.popleft(), Session):
                self._sessions.handle_wake(waiter)
            else:
                self._runner.resume_evaluation(waiter)

    # The clients' interface.

    def submit(
        self, request: TransactionRequest, reply: ReplyCallback, now: float, refusal: Refusal | None = None
    ) -> None:
        """Run `request`, or answer it with `refusal`, unless its idempotency key has an outcome."""
        self._clock.set_time(now)
        if self.is_ready():
            self._submit_request(request, reply, refusal)
        else:
            deadline = self._clock.now + request.timeout_seconds
            self._vouching.defer_request(deadline, partial(self._submit_request, request, reply, refusal))

    def _submit_request(
        self, request: TransactionRequest, reply: ReplyCallback, refusal: Refusal | None
    ) -> None:
        if not self.is_ready():
            self._outbox.reply(reply, self._create_not_ready_outcome(request.idempotency_key))
            return
        priority = self._order.create_timestamp()
        transaction = Transaction(request.statements, priority, self._clock.now, request.idempotency_key)
        self._clients.submit_transaction(transaction, request.timeout_seconds, reply, refusal)

    def find_outcome(self, idempotency_key: str, reply: Callable[[Outcome | None], None]) -> None:
        """Reply None if the key is unknown."""
        self._transactions.find_outcome(
            idempotency_key,
            lambda outcome: reply(outcome if self.is_ready() else Outcome(Status.PENDING)),
        )

    def begin_session(
        self, now: float, on_abort: ReplyCallback | None = None, age_seconds: float = 0.0
    ) -> int:
        self._clock.set_time(now)
        return self._sessions.begin_session(on_abort, age_seconds)

    def acquire_statement_locks(
        self,
        session_id: int,
        locks: LockSet,
        snapshot_position: int | None,
        reply: ReplyCallback,
        now: float,
        lock_timeout_seconds: float | None = None,
    ) -> bool:
        self._clock.set_time(now)
        if not self.is_ready():
            self._outbox.reply(reply, self._create_not_ready_outcome())
            return False
        return self._sessions.acquire_statement_locks(
            session_id, locks, snapshot_position, reply, lock_timeout_seconds
        )

    def execute_in_session(
        self,
        session_id: int,
        statement: Statement,
        reply: ReplyCallback,
        now: float,
        lock_timeout_seconds: float | None = None,
    ) -> None:
        self._clock.set_time(now)
        if self.is_ready():
            self._sessions.execute_statement(session_id, statement, reply, lock_timeout_seconds)
        else:
            self._outbox.reply(reply, self._create_not_ready_outcome())

    def rollback_session(self, session_id: int, statement_count: int, now: float) -> None:
        self._sessions.rollback_session(session_id, statement_count)

    def commit_session(
        self,
        session_id: int,
        captured: Captured | None,
        idempotency_key: str | None,
        reply: ReplyCallback,
        now: float,
        refusal: Refusal | None = None,
    ) -> None:
        self._clock.set_time(now)
        if self.is_ready():
            self._sessions.commit_session(session_id, captured, idempotency_key, reply, refusal)
        else:
            self._sessions.close_session(session_id)
            self._outbox.reply(reply, self._create_not_ready_outcome(idempotency_key))

    def close_session(self, session_id: int, now: float) -> None:
        self._sessions.close_session(session_id)

    def get_status(self, now: float) -> PeerStatus:
        status = self._create_status(self._get_state(), self._fencing.fence_reason, self.position)
        return self.reconfiguration.add_progress(status)

    def _get_state(self) -> str:
        if self._fencing.fence_reason:
            return "fenced"
        if not self._vouching.is_started:
            return "resynchronizing" if self._fencing.is_resynchronizing else "starting"
        return "ready"

    def _create_not_ready_outcome(self, idempotency_key: str | None = None) -> Outcome:
        """A lost part of the log may hold a commit of the key, so a refusal could be false."""
        name, reason = self._roster.name, self._fencing.fence_reason
        message = f"peer {name} is {self._get_state()}" + (reason and f" ({reason})")
        if idempotency_key is None:
            return Outcome(Status.UNAVAILABLE, error=Refusal(Status.UNAVAILABLE, "not_ready", message, name))
        message += ", so this request did not run; it cannot tell whether an earlier one with this key did"
        return Outcome(Status.PENDING, error=Refusal(Status.PENDING, "key_history_unknown", message, name))
