"""The sequencer: the lock table, commit history, timestamp order and log, for the attempts of all workers."""

from functools import partial
from time import time
from typing import Any

from msgspec import msgpack

from dejima.engine.interface import Commit
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.messages import Pong
from dejima.protocol.peer import Peer
from dejima.protocol.records import Discarded, Prepared
from dejima.protocol.sequencer.apply_queue import QueuedCommit
from dejima.protocol.sequencer.locks import LockOwner
from dejima.runtime.driver import Driver
from dejima.server.layouts import messages
from dejima.server.layouts.forks import CallbackChannel


class _Attempt(LockOwner):
    __slots__ = ("attempt_id", "channel", "committed", "revisions")

    def __init__(self, request: messages.Lock, channel: CallbackChannel) -> None:
        super().__init__((request.priority, *request.attempt_id))
        self.attempt_id, self.channel = request.attempt_id, channel
        self.revisions: dict[int, Prepared] = {}
        self.committed: Prepared


class Sequencer:
    """Takes the place of `AttemptTable` in the main process, which must have no attempt of its own."""

    def __init__(self, peer: Peer, driver: Driver, sequences: Any, has_applier: bool) -> None:
        self.channels: list[CallbackChannel] = []
        self._peer, self._driver, self._sequences = peer, driver, sequences
        self._locks, self._order, self._outbox = peer._locks, peer._order, peer._outbox
        self._apply_queue, self._history = peer._apply_queue, peer._apply_queue._history
        self._history.reader_count += 1
        self._attempts: dict[AttemptId, _Attempt] = {}
        self._decode_commit = msgpack.Decoder(messages.OpaqueCommit if has_applier else Commit).decode
        self._handlers: dict[type, Any] = {
            messages.Lock: self._handle_lock,
            messages.Prepare: self._handle_prepare,
            messages.Decide: self._handle_decision,
            messages.Discard: self._handle_discard,
            messages.SequenceValues: lambda request, _: sequences.record_values(request.operations),
        }
        peer._attempts.apply_decided = self._apply_decided  # type: ignore[method-assign]
        peer._attempts.list_prepared = self._list_prepared  # type: ignore[method-assign]
        peer._handlers[peer._roster.name][Pong] = self._handle_pong
        driver.poll_listeners.append(self._flush_replies)

    def create_channel(self) -> CallbackChannel:
        def handle_batch(batch: list[Any]) -> None:
            self._driver.schedule_poll()
            self._peer._clock.set_time(time())
            try:
                for request in batch:
                    self._handlers[type(request)](request, channel)
            except Exception as error:
                self._driver.report_failure(error)
            channel.flush_messages()

        self.channels.append(
            channel := CallbackChannel(msgpack.Decoder(list[messages.Request]).decode, handle_batch)
        )
        return channel

    def _flush_replies(self) -> None:
        for channel in self.channels:
            channel.flush_messages()

    def _handle_pong(self, sender: str, pong: Pong) -> None:
        self._peer._detector.handle_pong(sender, pong)
        for channel in self.channels:
            channel.send_message(messages.PongReceived(sender, pong))

    def _handle_lock(self, request: messages.Lock, channel: CallbackChannel) -> None:
        """A request that conflicts is refused instead of queued, and its worker repeats the trial."""
        if (attempt := self._attempts.get(request.attempt_id)) is None:
            attempt = self._attempts[request.attempt_id] = _Attempt(request, channel)
        is_granted = False
        if self._history.is_stale(request.locks, request.snapshot_position, attempt.held_locks):
            self._outbox.counters["stale_trials"] += 1
        elif not (is_granted := self._locks.acquire(attempt, request.locks)):
            self._outbox.counters["lock_waits"] += 1
            self._locks.cancel_wait(attempt)
            self._locks.blocked.clear()
            self._locks.wounded.clear()
        channel.send_message(messages.Locked(request.attempt_id, is_granted))

    def _handle_prepare(self, request: messages.Prepare, channel: CallbackChannel) -> None:
        attempt = self._attempts[request.attempt_id]
        proposal = max(request.min_proposal, self._order.released_timestamp + 1, self._order._last_local)
        for earlier in attempt.revisions.values():
            proposal = max(proposal, earlier.proposal)
        revision = self._peer._fencing.create_identifier()
        record = attempt.revisions[revision] = Prepared(
            request.attempt_id,
            revision,
            proposal,
            request.incarnations,
            attempt.held_locks,
            self._decode_commit(request.commit),
            request.groups,
            request.key_digests,
        )
        self._order.add_proposal(request.attempt_id, proposal, request.has_lead)
        self._outbox.log(record)
        self._outbox.call_when_durable(channel.send_message, messages.Durable(revision, proposal))

    def _handle_decision(self, request: messages.Decide, _: CallbackChannel) -> None:
        attempt = self._attempts[request.attempt_id]
        attempt.committed = attempt.revisions[request.revision]
        self._order.observe_clock(request.clock)
        self._order.add_decision(request.attempt_id, request.timestamp)

    def _handle_discard(self, request: messages.Discard, _: CallbackChannel) -> None:
        if (attempt := self._attempts.pop(request.attempt_id, None)) is not None:
            if attempt.revisions:
                self._order.remove_proposal(request.attempt_id)
                self._outbox.log(Discarded(request.attempt_id))
            self._locks.release(attempt)

    def _apply_decided(self) -> None:
        for timestamp, attempt_id in self._order.take_ready():
            attempt = self._attempts.pop(attempt_id)
            record = attempt.committed
            entry = QueuedCommit(
                record.commit,
                attempt.held_locks,
                partial(self._locks.release, attempt),
                partial(self._report_sync, attempt),
            )
            self._apply_queue.enqueue_shared(entry, record, timestamp, None)
            self._peer._fencing.recent_commits.add_commit(record, timestamp)
            if record.key_digests:
                self._peer._digest_store.add_digests(record.key_digests)
        if self._apply_queue.queue:
            self._apply_queue.apply_ready()

    def _report_sync(self, attempt: _Attempt) -> None:
        attempt.channel.send_message(messages.Synced(attempt.attempt_id, self._history.position))

    def _list_prepared(self) -> list[Prepared]:
        return [record for attempt in self._attempts.values() for record in attempt.revisions.values()]
