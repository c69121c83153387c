"""One replica's process. It does what `dejima.server.replica` and the log writer do."""

import asyncio
from collections.abc import Callable, Coroutine
from functools import partial
from random import Random
from types import SimpleNamespace
from typing import Any, Protocol, cast

from msgspec import Raw, msgpack

from dejima.errors import ReplacedError
from dejima.model.transactions import Outcome, Status
from dejima.protocol.consensus.witness_messages import ReplicaConfiguration
from dejima.protocol.interface import ReplyCallback
from dejima.protocol.peer import Peer
from dejima.protocol.records import Record
from dejima.replication.confirmations import confirm_outcome, reports_state
from dejima.replication.election import Election
from dejima.replication.primary import Primary
from dejima.replication.register import ConfigurationRegister
from dejima.replication.standby import StandbyServer
from dejima.storage.follower import read_needed_frames
from dejima.storage.interface import LogFrame
from dejima.storage.log import decode_records
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.log import SimulatedLog
from dejima.verification.simulation.process import Environment, PeerProcess
from dejima.verification.simulation.scheduler import ViolationError
from dejima.verification.simulation.standbys.connections import SimulatedClient, SimulatedPrimary
from dejima.verification.simulation.standbys.event_loop import ProcessLoop
from dejima.verification.simulation.standbys.log import FrameLog
from dejima.verification.simulation.standbys.store import SimulatedStore

_MAX_APPLY_DELAY = 0.1
_MAX_BUFFERED_CHECKPOINT_COUNT = 2
"""A real log can buffer one checkpoint for a full segment, and another for a sweep."""
_READ_PROBABILITY = 0.05


class _ReplicaSet(Protocol):
    """The replicas of a peer and their network, as one of them uses it."""

    name: str
    min_log_copies: int
    random: Random
    replicas: list["ReplicaProcess"]
    served_position: int
    state_query: str

    def announce_primary(self, replica: "ReplicaProcess") -> None: ...

    def handle_promotion(self, replica: "ReplicaProcess", configuration: ReplicaConfiguration) -> None: ...

    def send_message(self, replica: "ReplicaProcess", receiver: str, message: Any) -> None: ...

    def send_register_messages(
        self, replica: "ReplicaProcess", witness: str, messages: list[Any]
    ) -> None: ...

    def send_segment(
        self,
        sender: "ReplicaProcess",
        receiver: "ReplicaProcess",
        crash_count: int,
        deliver: Callable[[], None],
    ) -> None: ...


class ReplicaProcess(PeerProcess):
    """`node` is None until a promotion has finished, and `log` holds only the unwritten records."""

    def __init__(
        self, replica_set: _ReplicaSet, index: int, environment: Environment, storage: ReusableDatabase
    ) -> None:
        super().__init__(replica_set.name, environment, storage, replica_set.state_query)
        self.replica_set = replica_set
        self.index = index
        self.route_name = f"{self.name}/{index}"
        self.frames = FrameLog()
        self.closes_sockets = True
        """Whether the other replicas notice a crash (a killed process) or not (a power loss)."""
        self.server: StandbyServer | None = None
        self.primary: Primary | None = None
        self.loop = ProcessLoop(self._scheduler, self._schedule_event)
        self.loop.close()
        self._has_unsynced_frame = False
        self.primary_epoch = 0

    @property
    def is_running(self) -> bool:
        return not self.loop.is_closed

    def deliver_event(self, crash_count: int, callback: Callable[[], object]) -> None:
        """Call `callback` in the process that `crash_count` identifies, once that is not paused."""
        if self.is_running:
            self._run_event(crash_count, callback)

    def install_snapshot(self, image: bytes) -> None:
        self._scheduler.coverage["replica.snapshots"] += 1
        self._store.stop_following()
        self.database.restore_image(image)

    def _run_event(self, crash_count: int, callback: Callable[..., object], *arguments: Any) -> None:
        self.loop.run_callback(super()._run_event, crash_count, callback, *arguments)

    def _recover_node(self) -> None:
        self.loop = ProcessLoop(self._scheduler, self._schedule_event)
        witnesses = self._alliance.witness_sets[self._alliance.peers[self.name]]
        send_messages = partial(self.replica_set.send_register_messages, self)
        self.register = ConfigurationRegister(witnesses, send_messages, self._random)
        self._start_task(self._run_roles())

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        self.loop.create_task(coroutine).add_done_callback(asyncio.Task.result)

    async def _run_roles(self) -> None:
        store: Any = SimulatedStore(self.frames, self.database, self._delay_apply)
        failure = self.loop.create_future()
        failure.add_done_callback(lambda _: self._handle_failure(failure.result()))
        unused: Any = None
        self._store, self.server = store, StandbyServer(store, unused, failure, store, unused)
        self.server.primary_epoch = self.primary_epoch
        create_client, replica_count = self._create_client, len(self.replica_set.replicas)
        timeout_seconds = self._alliance.settings.unreachable_timeout_ms / 1000
        election = Election(
            self.index, replica_count, self.server, self.register, create_client, timeout_seconds
        )
        configuration = await election.wait_for_promotion()
        self.primary_epoch = configuration.epoch
        self.server.close()
        store.stop_following()
        launch: Any = SimpleNamespace(
            alliance=self._alliance,
            database_url="sqlite:///simulated",
            replica_index=self.index,
            replica_count=replica_count,
            min_log_copies=self.replica_set.min_log_copies,
        )
        arguments = election.former_primary, self.register, create_client, self._handle_failure
        primary = SimulatedPrimary(launch, cast(Any, self.frames), configuration, *arguments)
        self.server, self.primary = None, primary
        self.replica_set.handle_promotion(self, configuration)
        await primary.replicate_log()
        self._schedule_event(0.0, self._recover_database, primary)
        await primary.switchover_event.wait()
        primary.step_down("a switchover was requested")

    def _create_client(self, index: int) -> SimulatedClient:
        replica_set = self.replica_set
        return SimulatedClient(
            self, replica_set.replicas[index], replica_set.send_segment, replica_set.random
        )

    def _delay_apply(self, apply_frames: Callable[[], None]) -> None:
        self._schedule_event(self._random.random() ** 2 * _MAX_APPLY_DELAY, apply_frames)

    def _recover_database(self, primary: Primary) -> None:
        """This runs outside any task, which would intercept a crash point."""
        payloads = read_needed_frames(
            cast(Any, self.frames), self.database.position, self.frames.next_sequence
        )
        node = self._create_node(decode_records(payloads, Record), Random(self._random.getrandbits(64)))
        primary.is_vouched, primary.read_retention_time = node.is_ready, lambda: self.now
        primary.has_database.set()
        self._start_task(self._start_node(node))

    async def _start_node(self, node: Peer) -> None:
        await self._write_frame([], is_checkpoint=not self.frames.next_sequence)
        self.log = SimulatedLog()
        self.replica_set.announce_primary(self)
        self._install_node(node)

    def _handle_failure(self, error: BaseException) -> None:
        if not isinstance(error, ReplacedError):
            raise error
        self._scheduler.trace_event(self.route_name, "is demoted:", error)
        self._scheduler.coverage["replica.demotions"] += 1
        self._schedule_event(0.0, self.crash)
        self._scheduler.schedule(self._random.uniform(0.01, 0.5), self.start)

    def _handle_crash(self) -> None:
        self._scheduler.trace_event(self.route_name, "stops with", self.frames.next_sequence, "frames")
        if self._has_unsynced_frame and not (self.keeps_unsynced_prefix and self._random.random() < 0.5):
            self.frames.remove_last_frame()
        self.loop.close()
        self.server = self.primary = None
        self._has_unsynced_frame = False
        super()._handle_crash()

    def _start_sync(self) -> None:
        self._start_task(self._write_frames(self.log.buffered_writes, self._record_count))
        self.log.buffered_writes = []

    async def _write_frames(self, writes: list[Any], record_count: int) -> None:
        frames: list[tuple[list[bytes], bool]] = []
        for records, is_checkpoint in writes:
            if is_checkpoint and sum(frame[1] for frame in frames) >= _MAX_BUFFERED_CHECKPOINT_COUNT:
                continue
            if is_checkpoint or not frames or frames[-1][1]:
                frames.append(([], is_checkpoint))
            frames[-1][0].extend(records)
        for records, is_checkpoint in frames:
            await self._write_frame(records, is_checkpoint=is_checkpoint)
        self._schedule_event(0.0, self._finish_sync, 0, record_count)

    async def _write_frame(self, records: list[bytes], *, is_checkpoint: bool) -> None:
        """A checkpoint appears in the local log only once it is synced, as a new segment file does."""
        assert self.primary is not None
        frame = LogFrame(self.frames.next_sequence, msgpack.encode([[*map(Raw, records)]]), is_checkpoint)
        remote_write = self.primary.start_write(frame)
        if not is_checkpoint:
            self.frames.write_frame(frame)
            self._has_unsynced_frame = True
        await asyncio.sleep(self._random.uniform(0.2, 1.0) * self.max_sync_delay)
        if is_checkpoint:
            self.frames.write_frame(frame)
        self._has_unsynced_frame = False
        await remote_write

    def send_message(self, receiver: str, message: Any) -> None:
        def send_if_confirmed(is_confirmed: bool) -> None:
            if is_confirmed:
                self.replica_set.send_message(self, receiver, message)

        assert self.primary is not None
        if reports_state(message):
            self.primary.confirm_epoch(send_if_confirmed)
        else:
            send_if_confirmed(self.primary.is_available)

    def send_worker_message(self, receiver: str, message: Any) -> None:
        """Only the main process can confirm the epoch."""
        if reports_state(message):
            self._schedule_event(0.0, self.send_message, receiver, message)
        else:
            self.send_message(receiver, message)

    def _send_reply(self, reply: ReplyCallback, outcome: Outcome) -> None:
        assert self.primary is not None
        confirm_outcome(self.primary, reply, Outcome(Status.PENDING), outcome)

    def _check_read(self, node: Peer) -> None:
        """Send every read that would be stale, and some others, through the confirmation of the epoch."""
        position, served_position = self.database.position, self.replica_set.served_position

        def check_position(is_confirmed: bool) -> None:
            if position < served_position:
                self._scheduler.coverage["replica.stale_reads_refused"] += 1
                if is_confirmed:
                    raise ViolationError(
                        f"P1: {self.route_name} answers a read at {position=}, after {served_position=}"
                    )

        if node.is_ready() and self.primary is not None:
            self.replica_set.served_position = max(position, served_position)
            if position < served_position or self._random.random() < _READ_PROBABILITY:
                self.primary.confirm_epoch(check_position)
