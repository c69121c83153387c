"""A peer: connects the protocol's components, and routes events to them."""

import math
from collections.abc import Callable, Iterable
from functools import partial
from random import Random
from typing import Any

from dejima.config.model import Alliance
from dejima.database.managed import ManagedDatabase
from dejima.database.scans import ScanRunner
from dejima.protocol import messages, witness_messages
from dejima.protocol.apply.barrier import SnapshotBarrier
from dejima.protocol.apply.ordering import TimestampOrder
from dejima.protocol.apply.queue import ApplyQueue
from dejima.protocol.attempts.coordinator import Coordinator
from dejima.protocol.attempts.executor import Executor
from dejima.protocol.attempts.participant import Participant
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.decision.consensus import Consensus
from dejima.protocol.decision.delivery import Delivery
from dejima.protocol.decision.fencing import Fencing
from dejima.protocol.decision.witness_view import WitnessView
from dejima.protocol.interface import Effects, PeerStatus, ProtocolViolationError, ReplyCallback
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.locks import LockTable
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.manager import Reconfiguration
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.roster import Roster
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import PeerCheckpoint, Record
from dejima.protocol.recovery import replay_log
from dejima.protocol.status import create_status
from dejima.protocol.transactions.coalescing import Coalescer
from dejima.protocol.transactions.delegation import ContentionRouter
from dejima.protocol.transactions.hot_keys import HotKeys
from dejima.protocol.transactions.scheduler import Scheduler
from dejima.protocol.transactions.sessions import Session, Sessions
from dejima.protocol.transactions.table import Transaction, TransactionTable
from dejima.protocol.transactions.turn_host import TurnHost
from dejima.protocol.transactions.turn_queue import TurnQueue
from dejima.transactions import Outcome, Refusal, Statement, Status, TransactionRequest

_Handlers = dict[type, Callable[[str, Any], None]]

_ANNOUNCE_TICKS = 10
"""A restarted peer answers pings this long before it serves, so that nobody still deems it unreachable."""
_LOCAL_ONLY_TICKS = 100
"""After this long without witnesses, a starting peer relies on its mirror for reads and local writes."""


class Peer:
    def __init__(
        self,
        files: Files,
        managed_database: ManagedDatabase,
        scans: ScanRunner,
        records: Iterable[Record],
        random: Random,
        now: float,
    ) -> None:
        name, database = files.config.name, managed_database.handle
        recovered = replay_log(records, database, now)
        self._roster = roster = Roster(name, files.alliance)
        self._clock = clock = Clock(now)
        self._outbox = outbox = Outbox(name)
        self._detector = detector = FailureDetector(roster, clock, outbox)
        self._view = view = WitnessView(roster, detector)
        self._apply_queue = apply_queue = ApplyQueue(clock, outbox, database, recovered.position)
        self._fencing = fencing = Fencing(roster, clock, outbox, random, view, recovered)
        self._consensus = consensus = Consensus(roster, clock, outbox, random, view, detector, fencing)
        groups = Groups(roster, outbox, recovered.groups)
        self._locks = locks = LockTable()
        self._order = order = TimestampOrder(roster, clock, outbox, detector, recovered.timestamp)
        self._hot_keys = hot_keys = HotKeys(roster, clock)
        self._requests = requests = TransactionTable(
            roster, clock, outbox, database, apply_queue, recovered.unacknowledged
        )
        self._attempts = attempts = AttemptTable(clock, outbox, fencing, locks, order, apply_queue, requests)
        for revisions in recovered.prepared.values():
            attempts.restore_attempt(revisions, database)
        self._delivery = delivery = Delivery(
            roster, clock, outbox, random, detector, view, fencing, attempts, recovered
        )
        executor = self._executor = Executor(
            roster,
            clock,
            outbox,
            random,
            database,
            detector,
            fencing,
            consensus,
            groups,
            locks,
            hot_keys,
            requests,
            attempts,
        )
        self._large_trials, self._transfer = executor.large_trials, executor.transfer
        self._participant = participant = Participant(
            roster,
            clock,
            outbox,
            detector,
            fencing,
            consensus,
            groups,
            requests,
            attempts,
            executor,
            delivery.handle_sealed,
        )
        self._coordinator = coordinator = Coordinator(
            roster,
            clock,
            outbox,
            detector,
            view,
            fencing,
            consensus,
            hot_keys,
            attempts,
            participant,
            delivery,
        )
        self._coalescer = Coalescer(roster, clock, outbox, database, locks, requests, coordinator, delivery)
        self._scheduler = Scheduler(
            roster, clock, outbox, database, detector, locks, hot_keys, requests, coordinator, self._coalescer
        )
        self._sessions = Sessions(roster, clock, outbox, database, fencing, locks, order, self._scheduler)
        self._turns = TurnHost(roster, clock, outbox, detector, order)
        self.barrier = SnapshotBarrier(roster, outbox, fencing, groups, order, apply_queue)
        components = (
            detector,
            fencing,
            consensus,
            groups,
            locks,
            order,
            apply_queue,
            requests,
            attempts,
            delivery,
        )
        self.reconfiguration = Reconfiguration(
            roster, clock, outbox, random, managed_database, scans, *components, participant, coordinator
        )

        def create_queue(host: str) -> TurnQueue:
            return TurnQueue(host, roster, clock, outbox, detector, fencing, requests, attempts, coordinator)

        self._router = ContentionRouter(
            roster, clock, outbox, random, database, detector, groups, order, requests, create_queue
        )
        self.reconfiguration.listeners.append(self._router.clear_routes)
        self.reconfiguration.install_at_start(files, recovered.installed)
        self._handlers = {name: self._create_peer_handlers()}
        """By sender, for the nodes that have sent a message."""
        self._witness_handlers = self._create_witness_handlers()
        self._is_started = False
        clock.add_timer(self._handle_tick, lambda: not self._is_started)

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
            messages.Ping: lambda sender, _: self._outbox.send(sender, messages.Pong()),
            messages.Pong: lambda sender, _: self._detector.handle_pong(sender),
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

    def is_ready(self) -> bool:
        return self._is_started and not self._fencing.fence_reason

    def refuse_new_attempts(self, refusal: Refusal) -> None:
        self._participant.drain_refusal = refusal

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
        self._outbox.handle_durable(record_count)

    def handle_unreachable(self, node: str, now: float) -> None:
        self._detector.handle_connection_failure(node)

    def poll(self, now: float) -> Effects:
        self._clock.set_time(now)
        if self._fencing.fence_reason:
            self._requests.abandon_requests()
            return self._outbox.take_effects()
        self._run_until_idle()
        self._delivery.trim_if_due()
        if self._large_trials.jobs:
            self._large_trials.advance_jobs()
            self._run_until_idle()
        if self._clock.run_timers():
            self._run_until_idle()
        if self.reconfiguration.is_active:
            self.reconfiguration.advance_changes()
            self._run_until_idle()
        return self._outbox.take_effects()

    def get_deadline(self) -> float:
        if self._fencing.fence_reason:
            return math.inf
        if self._outbox.is_work_postponed or (self._large_trials.jobs and self._large_trials.is_runnable()):
            return 0.0
        return self._clock.compute_deadline()

    def create_checkpoint(self) -> list[Any]:
        checkpoint = PeerCheckpoint(
            self._apply_queue.position,
            self._order.clock,
            self._delivery.list_unreleased(),
            list(self._requests.unacknowledged),
        )
        return [
            checkpoint,
            self._fencing.create_identity(),
            self._delivery.create_positions_record(),
            *self.reconfiguration.create_checkpoint(),
            *self._attempts.list_prepared(),
            *self._apply_queue.create_checkpoint(),
        ]

    def _run_until_idle(self) -> None:
        """Run every internal work queue until all are empty."""
        name, loopback = self._roster.name, self._outbox.loopback
        attempts, locks, requests = self._attempts, self._locks, self._requests
        runnable = attempts.runnable
        while True:
            while loopback:
                message = loopback.popleft()
                self._handlers[name][type(message)](name, message)
            attempts.apply_decided()
            if locks.woken or locks.wounded:
                self._handle_lock_events()
            if requests.runnable and self._is_started:
                self._scheduler.start_runnable()
            while requests.contended:
                self._router.route_request(*requests.contended.popleft())
            for queue in self._router.queues.values():
                queue.start_granted_turn()
            if not (runnable or loopback or locks.woken or locks.wounded):
                return
            if runnable and self._outbox.postpone_work():
                return
            participations = list(runnable)
            runnable.clear()
            if len(participations) > 1:
                self._executor.prefetch_trials(participations)
            for participation in participations:
                if not participation.is_decided:
                    self._participant.advance_attempt(participation)
                    batch = participation.header.batch
                    if batch is not None and batch.host == name and participation.execution is not None:
                        self._turns.handle_execution(participation.attempt_id)
            if len(participations) > 1:
                self._executor.prefetch_trials(())

    def _handle_lock_events(self) -> None:
        locks = self._locks
        while locks.wounded:
            holder = locks.wounded.popleft()
            if isinstance(holder, Session):
                self._sessions.handle_wound(holder)
            elif isinstance(holder, ParticipantState) and not holder.is_decided:
                self._outbox.send(holder.header.coordinator, messages.Wound(holder.header.number))
        while locks.woken:
            waiter = locks.woken.popleft()
            if isinstance(waiter, Session):
                self._sessions.resume_session(waiter)
            elif isinstance(waiter, ParticipantState):
                self._attempts.runnable[waiter] = None

    def _handle_tick(self) -> None:
        fencing, tick = self._fencing, self._clock.tick
        if not (self._is_started or fencing.is_resynchronizing):
            is_announced = fencing.boot == 1 or tick >= _ANNOUNCE_TICKS
            self._is_started = (fencing.is_current and is_announced) or tick >= _LOCAL_ONLY_TICKS

    # The clients' interface.

    def submit(self, request: TransactionRequest, reply: ReplyCallback, now: float) -> None:
        self._clock.set_time(now)
        if self._fencing.fence_reason or self._fencing.is_resynchronizing:
            # The lost part of the log may hold a commit of this key, so a refusal could be false.
            is_keyed = request.idempotency_key is not None
            self._outbox.reply(
                reply, Outcome(Status.PENDING) if is_keyed else self._create_not_ready_outcome()
            )
            return
        write = Transaction(
            request.statements, self._order.create_timestamp(), self._clock.now, request.idempotency_key
        )
        if self._scheduler.admit_request(write, self._clock.now + request.timeout_seconds, reply):
            self._requests.runnable.append(write)

    def get_outcome(self, idempotency_key: str, now: float) -> Outcome | None:
        if self._fencing.fence_reason:
            return Outcome(Status.PENDING)
        return self._requests.get_outcome(idempotency_key)

    def begin_session(self, now: float) -> int:
        self._clock.set_time(now)
        return self._sessions.begin_session()

    def execute_in_session(
        self, session_id: int, statement: Statement, reply: ReplyCallback, now: float
    ) -> None:
        self._clock.set_time(now)
        if self.is_ready():
            self._sessions.execute_statement(session_id, statement, reply)
        else:
            self._outbox.reply(reply, self._create_not_ready_outcome())

    def rollback_session(self, session_id: int, statement_count: int, now: float) -> None:
        self._sessions.rollback_session(session_id, statement_count)

    def commit_session(
        self, session_id: int, idempotency_key: str | None, reply: ReplyCallback, now: float
    ) -> None:
        self._clock.set_time(now)
        self._sessions.commit_session(session_id, idempotency_key, reply)

    def close_session(self, session_id: int, now: float) -> None:
        self._sessions.close_session(session_id)

    def get_status(self, now: float) -> PeerStatus:
        components = (
            self._clock,
            self._outbox,
            self._detector,
            self._requests,
            self._attempts,
            self._hot_keys,
        )
        status = create_status(self._get_state(), self._fencing.fence_reason, self.position, *components)
        return self.reconfiguration.add_progress(status)

    def _get_state(self) -> str:
        if self._fencing.fence_reason:
            return "fenced"
        if not self._is_started:
            return "resynchronizing" if self._fencing.is_resynchronizing else "starting"
        return "ready" if self._fencing.is_registered else "local_only"

    def _create_not_ready_outcome(self) -> Outcome:
        name = self._roster.name
        refusal = Refusal(Status.UNAVAILABLE, "not_ready", f"peer {name} is {self._get_state()}", name)
        return Outcome(Status.UNAVAILABLE, error=refusal)
