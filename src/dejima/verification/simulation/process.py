"""The driver of one node: its clock, timer, log and life cycle."""

import math
from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext, suppress
from dataclasses import replace
from functools import partial
from random import Random
from typing import Any, Generic, NamedTuple, TypeVar, cast

from msgspec import msgpack

from dejima.config.model import Alliance
from dejima.engine.interface import Database
from dejima.engine.jobs import Job, RunTrials
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.model.transactions import Outcome
from dejima.protocol.consensus.witness import Witness
from dejima.protocol.interface import Node, PeerStatus, ProtocolViolationError, ReplyCallback, ResultCallback
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.resynchronization import RESYNCHRONIZATION_ID, create_resynchronization_log
from dejima.protocol.messages import Message
from dejima.protocol.peer import Peer
from dejima.protocol.records import Prepared
from dejima.protocol.recovery import recover_state
from dejima.storage.replay import replay_records
from dejima.verification.simulation.channels import Channel
from dejima.verification.simulation.database import (
    AppliedCommit,
    ObservedDatabase,
    ReusableDatabase,
    encode_operations,
)
from dejima.verification.simulation.log import SimulatedLog
from dejima.verification.simulation.network import Network, Packet
from dejima.verification.simulation.scans import SimulatedScanRunner
from dejima.verification.simulation.scheduler import Scheduler, ViolationError

LOG_CRASH_POINTS = ("before_append", "before_sync", "after_sync")
DATABASE_CRASH_POINTS = ("before_apply", "after_apply")

_START_TIME = 1_800_000_000.0
_MAX_SCAN_DELAY = 0.03
_MIN_POLL_DELAY = 0.00001
_DECODER = msgpack.Decoder(Message)

NodeType = TypeVar("NodeType", bound=Node)


class Environment(NamedTuple):
    alliance: Alliance
    scheduler: Scheduler
    network: Network
    random: Random


class _Crash(BaseException):
    """Unwinds the node's stack at a crash point. No `except Exception` can intercept it."""


class NodeProcess(ABC, Generic[NodeType]):
    def __init__(self, name: str, environment: Environment) -> None:
        self.name = name
        self.node: NodeType | None = None
        """None while the process is down."""
        self.log = SimulatedLog()
        self.crash_count = 0
        self.crash_point: str | None = None
        """The process crashes when it next reaches this step."""
        self.crash_listeners: list[Callable[[], None]] = []
        self.start_listeners: list[Callable[[], None]] = []
        """Each is called when `node` has been created."""
        self.channels: dict[int, Channel] = {}
        """By key of `Effects.channel_batches`."""
        self.select_receiver: Callable[[Packet], NodeProcess[Any]] = lambda _: self
        self.list_children: Callable[[], list[NodeProcess[Any]]] = list
        """Returns the other running processes of this node."""
        self.clock_offset = 0.0
        self.max_poll_delay = 0.0001
        self.max_sync_delay = 0.001
        self.max_job_delay = 0.0
        """The longest wait of a database job before it runs, and again before its result arrives."""
        self.checkpoint_probability = 0.0
        self.keeps_unsynced_prefix = False
        """Whether a crash keeps a random prefix of the buffered writes, as a torn tail does, or none."""
        self.may_close_connection: Callable[[], bool] = lambda: False
        """Whether a protocol violation only drops the message, instead of failing the run."""
        self._alliance, self._scheduler, self._network, self._random = environment
        self._reset_volatile_state()

    def _reset_volatile_state(self) -> None:
        self._paused_events: list[tuple[Callable[..., object], tuple[Any, ...]]] | None = None
        self._poll_time = math.inf
        self._record_count = 0
        self._needs_sync = False
        self._is_syncing = False

    @abstractmethod
    def _create_node(self, records: list[Any], random: Random) -> NodeType: ...

    @property
    def now(self) -> float:
        return _START_TIME + self._scheduler.now + self.clock_offset

    @property
    def is_running(self) -> bool:
        return self.node is not None

    def get_node(self) -> NodeType:
        assert self.node is not None, f"{self.name} is down"
        return self.node

    def start(self) -> None:
        """Recover from the log, unless the process is running."""
        if not self.is_running:
            self._scheduler.trace_event(self.name, "starts")
            self._run_event(self.crash_count, self._recover_node)

    def crash(self) -> None:
        if self.is_running:
            self._handle_crash()

    def pause(self, *, with_children: bool = True) -> None:
        for child in self.list_children() if with_children else ():
            child.pause()
        if self.is_running and self._paused_events is None:
            self._scheduler.trace_event(self.name, "pauses")
            self._paused_events = []

    def resume(self) -> None:
        for child in self.list_children():
            child.resume()
        if self._paused_events is not None:
            self._scheduler.trace_event(self.name, "resumes")
            events, self._paused_events = self._paused_events, None
            for callback, arguments in events:
                self._schedule_event(0.0, callback, *arguments)

    def call_node(self, handler: Callable[[NodeType, float], object]) -> None:
        """Call `handler(node, now)` and then poll. A pause defers the call and a crash drops it."""
        if self.node is not None:
            self._run_event(self.crash_count, self._call_handler, handler)

    def receive_packet(self, packet: Packet) -> None:
        receiver = self.select_receiver(packet)

        def handle_packet(node: Node, now: float) -> None:
            message = _DECODER.decode(packet.payload)
            self._scheduler.trace_event(receiver.name, "receives from", packet.sender, message)
            with suppress(ProtocolViolationError) if self.may_close_connection() else nullcontext():
                node.handle_message(packet.sender, message, now)

        receiver.call_node(handle_packet)

    def _schedule_event(self, delay: float, callback: Callable[..., object], *arguments: Any) -> None:
        self._scheduler.schedule(delay, self._run_event, self.crash_count, callback, *arguments)

    def _run_event(self, crash_count: int, callback: Callable[..., object], *arguments: Any) -> None:
        if crash_count != self.crash_count:
            return
        if self._paused_events is not None:
            self._paused_events.append((callback, arguments))
            return
        try:
            callback(*arguments)
        except _Crash:
            self._handle_crash()

    def _reach_crash_point(self, crash_point: str) -> None:
        if crash_point == self.crash_point:
            self._scheduler.trace_event(self.name, "reaches crash point", crash_point)
            self._scheduler.coverage[f"crash_point.{crash_point}"] += 1
            self.crash_point = None
            raise _Crash

    def _handle_crash(self) -> None:
        write_count = len(self.log.buffered_writes)
        kept_count = self._random.randint(0, write_count) if self.keeps_unsynced_prefix else 0
        self._scheduler.trace_event(self.name, "crashes, keeping", kept_count, "of", write_count, "writes")
        if kept_count < write_count:
            self._scheduler.coverage["log.torn_tails" if kept_count else "log.lost_buffers"] += 1
        self.log.sync_writes(kept_count)
        self.log.buffered_writes.clear()
        self.node = None
        self.crash_count += 1
        self._reset_volatile_state()
        for listener in self.crash_listeners:
            listener()

    def _recover_node(self) -> None:
        records = self.log.read_records(self.log.checkpoint_index)
        self._install_node(self._create_node(records, Random(self._random.getrandbits(64))))

    def _install_node(self, node: NodeType) -> None:
        self.node = node
        self._request_poll(0.0)
        for listener in self.start_listeners:
            listener()

    def _call_handler(self, handler: Callable[[NodeType, float], object]) -> None:
        handler(self.get_node(), self.now)
        self._request_poll(self._random.random() * self.max_poll_delay)

    def _request_poll(self, delay: float) -> None:
        poll_time = self._scheduler.now + delay
        if poll_time < self._poll_time:
            self._poll_time = poll_time
            self._schedule_event(delay, self._handle_timer, poll_time)

    def _handle_timer(self, poll_time: float) -> None:
        if poll_time == self._poll_time:
            self._poll_time = math.inf
            node = self.get_node()
            self._poll_node(node)
            self._request_poll(max(node.get_deadline() - self.now, 0.0) + _MIN_POLL_DELAY)

    def _poll_node(self, node: NodeType) -> None:
        effects = node.poll(self.now)
        for receiver, messages in effects.messages.items():
            for message in messages:
                self.send_message(receiver, message)
        for index, batch in (effects.channel_batches or {}).items():
            self.channels[index].send_batch(batch)
        for reply, outcome in effects.replies:
            self._send_reply(reply, outcome)
        for record in effects.records:
            self._reach_crash_point("before_append")
            self._scheduler.trace_event(self.name, "logs", record)
            self.log.append_record(record)
        self._record_count += len(effects.records)
        if self._random.random() < self.checkpoint_probability:
            checkpoint = node.create_checkpoint()
            self._scheduler.trace_event(self.name, "writes checkpoint", checkpoint)
            self.log.append_checkpoint(checkpoint)
        self._needs_sync |= effects.needs_sync
        if self._needs_sync and not self._is_syncing:
            self._needs_sync, self._is_syncing = False, True
            self._start_sync()
        for job, callback in effects.jobs:
            self._start_job(job, callback)

    def _start_job(self, job: Job, callback: ResultCallback) -> None:
        raise ViolationError(f"{self.name} has no database for {job}")

    def send_message(self, receiver: str, message: Any) -> None:
        self._network.send_message(self.name, receiver, message)

    def _send_reply(self, reply: ReplyCallback, outcome: Outcome) -> None:
        reply(outcome)

    def _start_sync(self) -> None:
        delay = self._random.uniform(0.2, 1.0) * self.max_sync_delay
        self._schedule_event(delay, self._finish_sync, len(self.log.buffered_writes), self._record_count)

    def _finish_sync(self, write_count: int, record_count: int) -> None:
        self._reach_crash_point("before_sync")
        self.log.sync_writes(write_count)
        self._scheduler.trace_event(self.name, "syncs", write_count, "writes")
        self._reach_crash_point("after_sync")
        self._is_syncing = False
        self._call_handler(lambda node, now: node.handle_durable(record_count, now))


class WitnessProcess(NodeProcess[Witness]):
    def _create_node(self, records: list[Any], random: Random) -> Witness:
        return Witness(self.name, self._alliance, records, random, self.now)

    def restore_log(self, log: SimulatedLog) -> None:
        """Crash, and replace the disk with a copy of `log`."""
        self.crash()
        self._scheduler.trace_event(self.name, "gets an old log of", len(log.durable_records), "records")
        self.log = log.copy_durable_state()


class PeerBackup(NamedTuple):
    database_image: bytes
    log: SimulatedLog


class PeerProcess(NodeProcess[Peer]):
    def __init__(self, name: str, environment: Environment, storage: ReusableDatabase, state_query: str):
        super().__init__(name, environment)
        self.database = ObservedDatabase(name, storage, state_query, self._scheduler, self._reach_crash_point)
        self.validates_each_event = True
        """Otherwise the state is validated only after each poll. Both take time for every open attempt."""
        self.lost_votes: dict[str, AppliedCommit] = {}
        """By transaction id, the latest revision that this peer had prepared before its rollback."""
        self.history_before_rollback: list[AppliedCommit] | None = None
        """Set by `restore_database_and_log`."""
        self._has_served_after_rollback = False
        """Whether the peer was ready between its rollback and any resynchronization."""
        self._resynchronization_start: tuple[int, AppliedCommit] | None = None
        """The position and the state at which `resynchronize` was last called."""
        self._earlier_counters: Counter[str] = Counter()

    def _create_node(self, records: list[Any], random: Random) -> Peer:
        self.database.storage.adapter.reload_state()
        files = self.database.storage.files
        database = ManagedDatabase(self.database.reopen, *files)
        self.managed_database = database.open_handle()
        scans = SimulatedScanRunner(database.adapter, self._call_later)
        replay_records(records, database, self.now)
        recovered = recover_state(records)
        recovered.set_database_position(database.get_applied_position())
        database.sync_commits()
        peer = Peer(files, database, scans, recovered, self.name.encode(), random, self.now)
        database.run_procedure(peer.install_files(files, recovered))
        return peer

    def _start_job(self, job: Job, callback: ResultCallback) -> None:
        """A trial reports the position from before its delay, as one that a commit overtakes does."""
        position = self.managed_database.position

        def run_job() -> None:
            result = self.managed_database.run_job(job)
            for trial in result if isinstance(job, RunTrials) and self.max_job_delay else ():
                trial.snapshot_position = position
            deliver = partial(self._call_handler, lambda node, now: node.handle_result(callback, result, now))
            self.deliver_result(job, partial(self._schedule_event, self.draw_job_delay(job), deliver))

        self._schedule_event(self.draw_job_delay(job), run_job)

    def send_worker_message(self, receiver: str, message: Any) -> None:
        self.send_message(receiver, message)

    def deliver_result(self, job: Job, deliver: Callable[[], None]) -> None:
        deliver()

    def draw_job_delay(self, job: Job) -> float:
        return self.max_job_delay and self._random.random() ** 3 * self.max_job_delay

    def _call_handler(self, handler: Callable[[Peer, float], object]) -> None:
        super()._call_handler(handler)
        if self.validates_each_event:
            self.get_node().validate_state()

    def _call_later(self, function: Callable[[], None]) -> None:
        self._schedule_event(
            self._random.random() * _MAX_SCAN_DELAY, self._call_handler, lambda *_: function()
        )

    def install_files(self, files: Files) -> None:
        """Replace the member's files, and have the peer reload them if it is running."""
        self._scheduler.trace_event(self.name, "gets new files")
        storage = self.database.storage
        storage.files = files
        self.call_node(lambda node, _: node.reconfiguration.reload_files(storage.files))

    def _poll_node(self, node: Peer) -> None:
        super()._poll_node(node)
        node.validate_state()
        self._check_read(node)
        if self.history_before_rollback is not None and self._resynchronization_start is None:
            self._has_served_after_rollback |= node.is_ready()

    def _check_read(self, node: Peer) -> None:
        if self.database.position < len(self.database.history) and node.is_ready():
            raise ViolationError(
                f"P1: {self.name} serves reads at position {self.database.position}, "
                f"after readers have seen position {len(self.database.history)}"
            )

    def _handle_crash(self) -> None:
        self._earlier_counters = self.sum_counters()
        if len(self.database.unsynced_images) > 1:
            self._scheduler.coverage["database.power_losses"] += 1
            self.database.restore_image(self._random.choice(self.database.unsynced_images))
            self._scheduler.trace_event(self.name, "keeps its database at position", self.database.position)
        super()._handle_crash()

    def sum_counters(self) -> Counter[str]:
        """Return the peer's counters, summed over all its boots."""
        return self._earlier_counters + Counter(self.get_status().counters if self.node else {})

    def get_status(self) -> PeerStatus:
        return self.get_node().get_status(self.now)

    def has_state(self, state: str) -> bool:
        return self.node is not None and self.get_status().state == state

    def create_backup(self) -> PeerBackup:
        return PeerBackup(self.database.storage.save_image(), self.log.copy_durable_state())

    def restore_database(self, backup: PeerBackup, *, fold_log: bool = False) -> None:
        """Crash, and keep what a mirror holds: an old database and the log since then.

        With `fold_log`, the records before the last checkpoint are first applied to that database.
        """
        self.crash()
        self.database.restore_image(backup.database_image)
        self._scheduler.trace_event(self.name, "gets an old database at position", self.database.position)
        if fold_log:
            self._replay_records(self.log.read_records(0, self.log.checkpoint_index))
        else:
            self.log.checkpoint_index = 0

    def _replay_records(self, records: list[Any]) -> None:
        self.crash_point = None
        replay_records(records, cast(Database, self.database), self.now)
        self.database.sync_commits()

    def restore_database_and_log(self, backup: PeerBackup) -> None:
        """Crash, and lose everything since `backup`, as a peer that loses its disk and its mirror does."""
        self.restore_database(backup)
        self._scheduler.trace_event(self.name, "gets the old log too")
        for record in self.log.read_records(0):
            if isinstance(record, Prepared):
                transaction_id, operations = record.commit.transaction_id, encode_operations(record.commit)
                self.lost_votes[transaction_id] = AppliedCommit(transaction_id, operations, 0)
        self.log = backup.log.copy_durable_state()
        self.history_before_rollback = self.database.history.copy()
        del self.database.history[self.database.position :]

    def resynchronize(self, *, matches_keys: bool = False, may_lose_keys: bool = False) -> None:
        """Restart with a new log that makes the peer copy its shared tables from its neighbours."""
        self.crash()
        self._scheduler.trace_event(self.name, "gets a resynchronization log")
        self._replay_records(self.log.read_records(self.log.checkpoint_index))
        self.log = SimulatedLog()
        self.log.append_checkpoint(
            create_resynchronization_log(
                self.database.position,
                matches_keys=matches_keys,
                may_lose_keys=may_lose_keys,
                last_commit_time=self.database.get_applied_time(),
            )
        )
        self.log.sync_writes(1)
        state = AppliedCommit(RESYNCHRONIZATION_ID, b"", 0, self.database.select_state())
        self._resynchronization_start = self.database.position, state
        self.start()

    def has_forked_history(self) -> bool:
        """Return whether the peer served and got new commits between its rollback and resynchronization."""
        if self._resynchronization_start is None or not self._has_served_after_rollback:
            return False
        earlier_ids = {commit.transaction_id for commit in self.history_before_rollback or ()}
        commits = self.database.history[: self._resynchronization_start[0]]
        return any(commit.operations and commit.transaction_id not in earlier_ids for commit in commits)

    def list_commits(self) -> list[AppliedCommit]:
        """Return the commits that the serial order must contain.

        A resynchronization appears as one entry without operations, after the commits that were lost. If
        the history has forked, it follows the commits of the new timeline instead.
        """
        earlier = {commit.transaction_id: commit for commit in self.history_before_rollback or ()}
        history = [
            replace(commit, event_index=earlier.get(commit.transaction_id, commit).event_index)
            for commit in self.database.history
        ]
        if self._resynchronization_start is None:
            return history
        position, state = self._resynchronization_start
        commits = [state, *self.database.history[position:]]
        repairs = [commit for commit in commits if commit.transaction_id == RESYNCHRONIZATION_ID]
        assert self.history_before_rollback is not None
        served = history[:position] if self.has_forked_history() else self.history_before_rollback
        return [*served, replace(repairs[-1], operations=b""), *commits[len(repairs) :]]
