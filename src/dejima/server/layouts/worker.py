"""A worker: the connections, cascades, trials and votes of its attempts, on a fork of the peer's components."""

import asyncio
import math
import os
import pickle
import socket
from collections import deque
from time import time
from types import SimpleNamespace
from typing import Any

from msgspec import Raw, msgpack

from dejima.backends.postgresql.database import attach_database
from dejima.engine.interface import Trial
from dejima.engine.jobs import CheckServer
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.protocol.attempts import table
from dejima.protocol.attempts.participant_state import ParticipantState, Revision
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.messages import Vote
from dejima.protocol.peer import Peer
from dejima.protocol.records import Prepared
from dejima.protocol.trial_runner import Evaluation, Wait
from dejima.runtime.driver import Driver
from dejima.runtime.framing import Origin
from dejima.runtime.jobs import JobRunner
from dejima.runtime.memory import freeze_heap
from dejima.runtime.transport import Transport
from dejima.server.layouts import messages
from dejima.server.layouts.forks import CallbackChannel, IgnoredGossip, exit_with_error

_encode = msgpack.Encoder().encode


class Worker:
    """Its own `LockTable` has only its attempts. It orders those, and shows claims which rows to skip."""

    def __init__(self, peer: Peer, sequences: Any) -> None:
        self._peer, self._sequences = peer, sequences
        self._attempts, self._outbox, self._history = peer._attempts, peer._outbox, peer._apply_queue._history
        self.channel = CallbackChannel(msgpack.Decoder(list[messages.Reply]).decode, self._handle_replies)
        self.driver: Driver
        self._lock_results: dict[ParticipantState, bool] = {}
        self._unsynced: deque[tuple[ParticipantState, Revision]] = deque()
        self._vote_times: dict[AttemptId, float] = {}
        self._discard_locally, self._release_vote_locally = (
            peer._attempts.discard_attempt,
            peer._participant._release_vote,
        )
        self._replace_components(peer)

    def _replace_components(self, peer: Any) -> None:
        peer._participant._executor.lock_remotely = self._lock_remotely
        peer._participant._release_vote = self._release_vote
        peer._ranges.route_claim = peer._ranges.route_conflict = lambda *_: False  # It coordinates nothing.
        peer._participant._seal_attempt = lambda participation: None
        peer._attempts.prepare_revision = self._prepare_revision
        peer._attempts.discard_attempt = self._discard_attempt
        peer._attempts.apply_decided = lambda: None
        peer._order.add_decision = self._add_decision
        peer._order.remove_proposal = self._vote_times.pop
        peer._runner.is_stale = lambda *_: False
        peer._outbox.log = lambda record: None
        peer._outbox.durable_count = peer._outbox.record_count
        peer._vouching.heartbeat_time = peer._delivery.trim_alarm.time = math.inf
        owners = (peer._participant, peer._runner, peer._detector, peer._links)
        clock = peer._clock
        clock._alarms = [peer._runner._alarm]
        clock._tick_handlers = [
            each
            for each in clock._tick_handlers
            if any(getattr(getattr(each, "func", each), "__self__", None) is owner for owner in owners)
        ]

    def _lock_remotely(self, participation: ParticipantState, trial: Trial) -> Evaluation[bool]:
        request = messages.Lock(
            participation.attempt_id, participation.rank[0], trial.locks, trial.snapshot_position
        )
        self.channel.send_message(request)
        while participation not in self._lock_results:
            yield Wait.RESUME
        if self._lock_results.pop(participation):
            return True
        if not (participation.cascade.outputs or participation.revisions):
            self._peer._locks.release(participation)
        yield Wait.TICK
        return False

    def _prepare_revision(self, participation: ParticipantState, lead_seconds: float) -> None:
        """The revision has a negative number until the sequencer has issued one."""
        attempt_id, header, execution = (
            participation.attempt_id,
            participation.header,
            participation.execution,
        )
        assert execution is not None
        commit, outcomes = table._build_commit(participation, execution, attempt_id)
        proposal = self._peer._order.create_proposal(header.timestamp, lead_seconds)
        if key_changes := list(table._iterate_key_changes(participation, execution)):
            commit.results.append(table.create_entry(proposal, commit.transaction_id, key_changes))
        self._outbox.record_count += 1
        record = Prepared(attempt_id, -self._outbox.record_count, proposal, header.incarnations, {}, commit)
        key_digests = None
        if participation.cascade.key_digests:
            key_digests = table._collect_key_digests(participation, execution)
        participation.add_revision(revision := Revision(record, outcomes))
        self._vote_times.setdefault(attempt_id, self._peer._clock.now)
        self._unsynced.append((participation, revision))
        if values := self._sequences.take_new_values():
            self.channel.send_message(messages.SequenceValues(values))
        self.channel.send_message(
            messages.Prepare(
                attempt_id,
                proposal,
                lead_seconds > 0,
                header.incarnations,
                Raw(_encode(commit)),
                tuple(participation.cascade.checksums),
                key_digests,
            )
        )
        if participation.trace:
            self._outbox.observe_durability(participation.trace.enter_until("vote_sync", "members"))

    def _release_vote(self, participation: ParticipantState, vote: Vote) -> None:
        if vote.revision not in participation.revisions:
            return  # The attempt was discarded.
        record = participation.revisions[vote.revision].record
        vote.revision, vote.proposal = record.revision, record.proposal
        self._release_vote_locally(participation, vote)

    def _add_decision(self, attempt_id: AttemptId, timestamp: int) -> None:
        revision, clock = self._attempts.participations[attempt_id].revision, self._peer._clock
        assert revision is not None
        clock.record_decision_time(clock.now - self._vote_times.pop(attempt_id))
        self.channel.send_message(
            messages.Decide(attempt_id, revision.record.revision, timestamp, self._peer._order.read_clock())
        )

    def _discard_attempt(self, participation: ParticipantState) -> None:
        self._discard_locally(participation)
        self._lock_results.pop(participation, None)
        self.channel.send_message(messages.Discard(participation.attempt_id))

    def _handle_replies(self, batch: list[Any]) -> None:
        peer, participations = self._peer, self._attempts.participations
        self.driver.schedule_poll()
        peer._clock.set_time(time())
        for reply in batch:
            reply_type = type(reply)
            if reply_type is messages.Locked:
                if (participation := participations.get(reply.attempt_id)) is not None:
                    self._lock_results[participation] = reply.is_granted
                    peer._runner.continue_evaluation(participation)
            elif reply_type is messages.Durable:
                participation, revision = self._unsynced.popleft()
                revision.record.revision, revision.record.proposal = reply.revision, reply.proposal
                participation.revisions[reply.revision] = revision
                peer._fencing.last_identifier = reply.revision
                self._outbox.handle_durable(self._outbox.durable_count + 1)
            elif reply_type is messages.Synced:
                self._history.position = reply.position
                self._attempts._release_applied(participation := participations[reply.attempt_id])
                self._attempts._confirm_synced(participation)
            else:
                peer._detector.handle_pong(reply.sender, reply.pong)


async def run_worker(
    peer: Peer,
    inherited: Transport,
    attachment_bytes: bytes,
    index: int,
    count: int,
    channel_socket: socket.socket,
) -> None:
    loop, attachment = asyncio.get_running_loop(), pickle.loads(attachment_bytes)
    adapter = attach_database(attachment)
    adapter.executor.claims.stripe = index, count
    database = ManagedDatabase(lambda *_: adapter, attachment.alliance, attachment.config).open_handle()
    peer._runner._estimator = peer._participant._executor._trials._estimator = database
    peer.set_trial_concurrency(int(os.environ.get("TRIAL_JOBS", "1")))
    worker = Worker(peer, adapter.store.sequences)
    transport = Transport(
        inherited._alliance, inherited._identity, inherited._decode_messages, Origin(0, index)
    )
    transport.gossip = IgnoredGossip()  # type: ignore[assignment]
    writer: Any = SimpleNamespace(
        log=SimpleNamespace(needs_checkpoint=bool, needs_flush=False, record_count=0),
        is_mirror_available=True,
        check_completion=bool,
        start_sync=bool,
    )
    failure: asyncio.Future[BaseException] = loop.create_future()
    worker.driver = driver = Driver(peer, writer, transport, failure)
    driver.job_runner = JobRunner(database, exit_with_error)
    driver.poll_listeners.append(worker.channel.flush_messages)
    await worker.channel.connect(channel_socket)
    await transport.start(None, driver)
    for name in inherited._alliance.peers.keys() - {attachment.config.name}:
        transport.connect_node(name)
    freeze_heap()
    while not failure.done():
        await asyncio.wait([failure], timeout=1)
        driver.job_runner.start_job(CheckServer(), bool)
    exit_with_error(failure.result())
