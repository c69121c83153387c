"""A peer: passes the events of its driver and its clients to the components, and runs their work queues."""

import math
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from dejima.config.model import Alliance
from dejima.engine.interface import Commit
from dejima.engine.jobs import CheckServer, DiscardPrepared, Procedure
from dejima.model.changes import LockSet
from dejima.model.timings import Timings
from dejima.model.transactions import Outcome, Refusal, Statement, Status, TransactionRequest
from dejima.protocol.assembly import PeerAssembly
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.interface import (
    Captured,
    Effects,
    PeerStatus,
    ReplyCallback,
    ResultCallback,
)
from dejima.protocol.membership.plan import Files
from dejima.protocol.records import PeerCheckpoint
from dejima.protocol.recovery import RecoveredState
from dejima.protocol.sequencer.apply_queue import QueuedCommit
from dejima.protocol.sequencer.locks import LockOwner
from dejima.protocol.transactions.sessions import Session
from dejima.protocol.transactions.transaction import Transaction
from dejima.protocol.workers.channel_messages import FailedOver


class Peer(PeerAssembly):
    """Implements `Node`. The caller runs `install_files` before the first event."""

    # The driver's interface.

    @property
    def position(self) -> int:
        return self._history.position

    @property
    def alliance(self) -> Alliance:
        """With this peer's groups as they are in effect."""
        return self._membership_view.alliance

    def install_files(self, files: Files, recovered: RecoveredState) -> Procedure[None]:
        """Compile the rules that are in effect. Raise `ConfigurationError` if that fails."""
        self._runner.on_partitions_changed = self.submit_server_check
        yield from self.reconfiguration.install_at_start(files, recovered.installed)
        yield from self._absent_members.write_at_start()

    def set_trial_concurrency(self, job_count: int) -> None:
        """Tell how many trial jobs the driver can run at once without slowing each other."""
        self._runner.concurrent_job_count = job_count

    def set_protocol_level(self, level: int) -> None:
        """Tell the level that is in effect, before any message of that level is passed in."""
        self._membership_view.protocol_level = level

    def set_retention_clock(self, read_time: Callable[[], float]) -> None:
        """Tell by which clock the database expires results, unless it is the wall time."""
        self._digest_store.read_retention_time = read_time

    def set_connection_counter(self, count_connections: Callable[[], int]) -> None:
        """`count_connections` returns those of the SQL port, in all processes."""
        self._sessions.pool_limiter.count_connections = count_connections

    def set_late_outcome_listener(self, listener: ReplyCallback) -> None:
        """Reply to `listener` with the outcome of each write that a client was told is `pending`."""
        self._transactions.on_late_outcome = listener

    def discard_when_ready(self, transaction_ids: Iterable[str]) -> None:
        """Roll back prepared transactions without a log record, once the log is known to be complete."""
        self._unlogged_prepared_ids += transaction_ids

    def _should_discard_unlogged(self) -> bool:
        """Readiness requires the apply of the recovered votes, which may wait for the transactions' locks."""
        fencing = self._fencing
        has_checked_votes = fencing.is_registered and bool(fencing.unresolved) and not fencing.fence_reason
        return has_checked_votes or self.is_ready()

    def submit_server_check(self) -> None:
        """Emit a `CheckServer` job, unless one is running."""
        if not (self._is_checking_server or self._runner.is_paused):
            self._is_checking_server = True
            self._jobs.submit_job(CheckServer(self._can_log_partitions()), self._finish_server_check)

    def has_queued_migration(self) -> bool:
        """Return whether the log has a migration or a table image that the database may lack."""
        return any(entry.commit.migration or entry.commit.table_image for entry in self._apply_queue.queue)

    def _can_log_partitions(self) -> bool:
        """An image of partitions must directly follow the last commit that was applied before it was read."""
        fencing = self._fencing
        is_copying = fencing.is_resynchronizing and fencing.is_approved and not fencing.fence_reason
        return (self.is_ready() or is_copying) and not self._apply_queue.queue

    def _finish_server_check(self, commit: Commit | None) -> None:
        self._is_checking_server = False
        if commit is not None and self._can_log_partitions():
            self._apply_queue.enqueue_local(QueuedCommit(commit, {}, view_changes={}))

    def probe_neighbors(self, now: float) -> None:
        """Ping this peer's neighbors, its witnesses and the peers that its refusals have named."""
        self._clock.set_time(now)
        self._detector.end_probe_gaps()
        self._detector.probe_members(self._groups.states)
        refused_peers = self._transactions.unreachable_peers
        for node in (*self._view.home_witnesses, *sorted(refused_peers & self._membership_view.listed_peers)):
            self._detector.probe_node(node)
        refused_peers.clear()

    def watch_probes(self) -> Callable[[], bool]:
        """Return a function that tells whether the result of a probe that is now running is still open."""
        return partial(self._detector.has_undecided_probe, self._clock.tick)

    def is_ready(self) -> bool:
        return self._startup_validator.is_started and not self._fencing.fence_reason

    def refuse_new_attempts(self, refusal: Refusal | None) -> None:
        self._participant.refusal = refusal

    def handle_message(self, sender: str, message: Any, now: float) -> None:
        if now != self._clock.wall_time:
            self._clock.set_time(now)
        self._dispatch_message(sender, message)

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

    def handle_failover(self, node: str, now: float) -> None:
        self._clock.set_time(now)
        self._handle_failover(node)
        self.workers.broadcast_notice(FailedOver(node))

    def poll(self, now: float) -> Effects:
        """Most polls follow one event, so each component is called only if it has work."""
        clock, workers, runner = self._clock, self.workers, self._runner
        if now != clock.wall_time:
            clock.set_time(now)
        if self._fencing.fence_reason:
            self._startup_validator.release_requests()
            self._lookup.abandon_lookups()
            self._transactions.abandon_transactions()
            if workers.attached:
                workers.update_workers()
        else:
            self._run_until_idle()
            if clock.now >= clock.due_time or clock.now >= self._startup_validator.heartbeat_time:
                self._run_timers()
            while self._unlogged_prepared_ids and self._should_discard_unlogged():
                self._jobs.submit_job(DiscardPrepared(self._unlogged_prepared_ids.pop()), lambda _: None)
            if self.reconfiguration.is_active:
                self.reconfiguration.advance_changes()
                self._run_until_idle()
            if workers.attached and workers.update_workers():
                self._run_until_idle()
            if self._lookup.waiting:
                self._lookup.submit_lookups()
            runner.submit_trials()
        effects = self._outbox.take_effects()
        if workers.attached:
            effects.channel_batches = workers.take_batches()
        return effects

    def _run_timers(self) -> None:
        if self._clock.now >= self._delivery.trim_alarm.time:
            self._delivery.handle_trim_alarm()
        if self._clock.now >= self._startup_validator.heartbeat_time:
            self._startup_validator.send_heartbeats()
            self._detector.ping_unprobed()
            self.reconfiguration.suspensions.handle_heartbeat()
        if self._clock.run_timers():
            self._run_until_idle()

    def get_deadline(self) -> float:
        return (
            math.inf
            if self._fencing.fence_reason
            else self._clock.compute_deadline(self._startup_validator.heartbeat_time)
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
            self._transactions.list_pending_results(),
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

    def _run_until_idle(self) -> None:
        """Run every internal work queue until all are empty or wait for an event."""
        name, loopback = self._membership_view.name, self._outbox.loopback
        locks, transactions, voters = self._locks, self._transactions, self._attempts.pending_voters
        decided, unapplied = self._order.decided, self._apply_queue.queue
        while True:
            while loopback:
                message = loopback.popleft()
                self._handlers[name][type(message)](name, message)
            if decided or unapplied:
                self._attempts.apply_decided()
            if locks.woken or locks.blocked:
                self._handle_lock_events()
            if transactions.runnable and self._startup_validator.is_started:
                self._scheduler.start_runnable()
            queued_count = len(transactions.runnable)
            if transactions.contended:
                self._router.route_contended()
            for queue in self._router.queues.values():
                if queue.grant or queue.sessions:
                    queue.start_granted_turn()
            if self._runner.runnable or self._ranges.active or self._range_scheduler.queues:
                self._advance_attempts()
            if voters:
                self._send_votes()
            if not (
                loopback
                or voters
                or locks.woken
                or locks.blocked
                or len(transactions.runnable) > queued_count
            ):
                return

    def _handle_batch_vote(self, participation: ParticipantState) -> None:
        batch = participation.header.batch
        if batch is not None and batch.host == self._membership_view.name and participation.execution:
            self._turns.handle_execution(participation.attempt_id, participation.cascade.checksums)

    def _wound_owner(self, holder: LockOwner) -> None:
        if isinstance(holder, Session):
            self._sessions.handle_wound(holder)
        else:
            super()._wound_owner(holder)

    def _wake_owner(self, waiter: LockOwner) -> None:
        if isinstance(waiter, Session):
            self._sessions.handle_wake(waiter)
        else:
            super()._wake_owner(waiter)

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
            self._startup_validator.defer_request(
                deadline, partial(self._submit_request, request, reply, refusal)
            )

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

    def cancel_session_request(self, session_id: int, now: float) -> None:
        self._sessions.cancel_session_request(session_id)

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

    def get_timings(self) -> Timings:
        return self._attempts.tracer.timings

    def _get_state(self) -> str:
        if self._fencing.fence_reason:
            return "fenced"
        if not self._startup_validator.is_started:
            return "resynchronizing" if self._fencing.is_resynchronizing else "starting"
        return "ready"

    def _create_not_ready_outcome(self, idempotency_key: str | None = None) -> Outcome:
        """A lost part of the log may hold a commit of the key, so a refusal could be false."""
        name, reason = self._membership_view.name, self._fencing.fence_reason
        message = f"peer {name} is {self._get_state()}" + (reason and f" ({reason})")
        if idempotency_key is None:
            return Outcome(Status.UNAVAILABLE, error=Refusal(Status.UNAVAILABLE, "not_ready", message, name))
        message += ", so this request did not run; it cannot tell whether an earlier one with this key did"
        return Outcome(Status.PENDING, error=Refusal(Status.PENDING, "key_history_unknown", message, name))
