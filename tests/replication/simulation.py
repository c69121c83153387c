"""Runs the production election, replication and witnesses on virtual time, with logs in memory.

`python -m tests.replication.simulation FIRST_SEED SEED_COUNT` runs many seeds.
"""

import asyncio
import itertools
import logging
import selectors
import sys
from contextlib import suppress
from functools import partial
from random import Random
from types import SimpleNamespace
from zlib import crc32

import pytest
from greenlet import getcurrent, greenlet
from msgspec import msgpack

from dejima.config.model import Alliance
from dejima.errors import ReplacedError
from dejima.protocol.decision.witness import Witness
from dejima.protocol.interface import ProtocolViolationError
from dejima.replication.election import Election
from dejima.replication.link import KEEP_ALIVE_SECONDS, StandbyLink
from dejima.replication.messages import KeepAlive, StandbyClient
from dejima.replication.primary import Primary
from dejima.replication.register import ConfigurationRegister
from dejima.replication.standby import StandbyServer
from dejima.runtime.mirror_protocol import Ping, WriteFrame
from dejima.storage.interface import LogFrame, LogSummary, MirrorUnavailableError
from dejima.storage.segments import SegmentSummary

WITNESSES = ("w1", "w2", "w3")
ALLIANCE = Alliance("test", {"a": "main"}, {"main": WITNESSES}, {})
FAULT_COUNT = 16
SOCKET_TIMEOUT_SECONDS = 2.0
PROGRESS_TIMEOUT_SECONDS = 30.0


class SafetyError(Exception):
    """A write was lost, or a read was stale."""


class VirtualLoop(asyncio.SelectorEventLoop):
    """Skips to the next timer, and runs the calls of threads as greenlets."""

    def __init__(self):
        self._now = 0.0
        selector = selectors.SelectSelector()
        selector.select = self._advance_time
        super().__init__(selector)

    def time(self):
        return self._now

    def run_in_executor(self, executor, function, *arguments):
        return self.create_task(self._run_greenlet(greenlet(partial(function, *arguments))))

    def _advance_time(self, timeout):
        self._now += timeout
        return []

    async def _run_greenlet(self, call):
        result = call.switch()
        while not call.dead:
            try:
                reply = await result
            except MirrorUnavailableError as error:
                result = call.throw(error)
            else:
                result = call.switch(reply)
        return result


class MemoryLog:
    """A `LogDirectory` with one segment."""

    pin_segments = suppress

    def __init__(self):
        self.payloads = []

    @property
    def next_sequence(self):
        return len(self.payloads)

    def write_frame(self, frame):
        assert frame.sequence == len(self.payloads)
        self.payloads.append(frame.payload)

    def has_snapshot(self):
        return False

    def describe_log(self):
        summary = SegmentSummary(0, len(self.payloads), crc32(b" ".join(self.payloads)))
        return LogSummary([summary] if self.payloads else [], len(self.payloads))

    def read_segment(self, first_sequence):
        return self.payloads.copy()

    def install_segment(self, first_sequence, payloads):
        self.payloads = payloads

    def retain_segments(self, first_sequences):
        self.payloads = self.payloads if first_sequences else []


class ServerConnection:
    def __init__(self, server):
        self.server, self.reply, self.is_open = server, b"", True
        server.handle_established(self)

    def send_frame(self, payload):
        self.reply = payload

    def abort(self):
        if self.is_open:
            self.is_open = False
            self.server.handle_closed(self)


class SimulatedClient(StandbyClient):
    def __init__(self, source, index):
        self.source, self._target = source, source.simulation.replicas[index]
        self._connection = None

    @property
    def is_connected(self):
        return self._connection is not None

    def connect(self):
        if self._target.server is None:
            raise MirrorUnavailableError("connection refused")
        self._connection = ServerConnection(self._target.server)

    def close(self):
        connection, self._connection = self._connection, None
        if connection is not None:
            self.source.simulation.send_packet(self.source.name, self._target.name, connection.abort)

    def start_write(self, frame):
        return asyncio.create_task(self._exchange(WriteFrame(frame)))

    def start_ping(self):
        return asyncio.create_task(self._exchange(Ping()))

    def _execute(self, request, timeout_seconds=None):
        return getcurrent().parent.switch(self._exchange(request))

    async def _exchange(self, request):
        connection, send_packet, replied = (
            self._connection,
            self.source.simulation.send_packet,
            asyncio.Event(),
        )

        def handle_request():
            try:
                if connection.is_open:
                    connection.server.handle_frame(connection, msgpack.encode(request))
            except ProtocolViolationError:
                connection.abort()
            send_packet(self._target.name, self.source.name, replied.set)

        if connection is not None:
            connection.reply = b""
            send_packet(self.source.name, self._target.name, handle_request)
            with suppress(TimeoutError):
                async with asyncio.timeout(SOCKET_TIMEOUT_SECONDS):
                    await replied.wait()
                if connection.reply:
                    return connection.reply
        self.close()
        raise MirrorUnavailableError("connection closed")


class SimulatedKeepAliveSender:
    wants_switchover = is_outdated = False

    def __init__(self, client, epoch, get_loop_time):
        self.close = asyncio.create_task(self._send_requests(client, epoch)).cancel

    async def _send_requests(self, client, epoch):
        try:
            while True:
                with suppress(MirrorUnavailableError):
                    await asyncio.to_thread(client.send_request, KeepAlive(epoch), SOCKET_TIMEOUT_SECONDS)
                await asyncio.sleep(KEEP_ALIVE_SECONDS)
        finally:
            client.close()


class Replica:
    """Does what `dejima.server.replica` and the log writer do, and checks what clients would see."""

    def __init__(self, simulation, index):
        self.simulation, self.index, self.name = simulation, index, f"a/{index}"
        self.log, self.old_disks = MemoryLog(), [[]]
        self.server = self.primary = self.task = None

    def start(self):
        self.task = self.task or self.simulation.tasks.create_task(self._run_processes())

    async def crash(self):
        if self.task is not None:
            self.task.cancel()
            await asyncio.wait([self.task])
            self.task = None
            self.old_disks.append(self.log.payloads.copy())

    async def _run_processes(self):
        while True:
            self.register = ConfigurationRegister(
                WITNESSES, partial(self.simulation.send_messages, self.name)
            )
            with suppress(ReplacedError):
                promotion = await self._run_standby()
                if self.simulation.has_faults and self.simulation.random.random() < 0.25:
                    self.simulation.delay_packets(self.name)
                await self._run_primary(*promotion)

    async def _run_standby(self):
        state_store = SimpleNamespace(is_outdated=lambda: False)
        self.server = StandbyServer(self.log, None, self.simulation.failure, state_store, None)
        create_client, timeout_seconds = (
            partial(SimulatedClient, self),
            ALLIANCE.settings.unreachable_timeout_ms / 1000,
        )
        election = Election(
            self.index,
            len(self.simulation.replicas),
            self.server,
            self.register,
            create_client,
            timeout_seconds,
        )
        try:
            return await election.wait_for_promotion(), election.former_primary
        finally:
            self.server.close()
            self.server = None

    async def _run_primary(self, configuration, former_primary):
        launch = SimpleNamespace(
            alliance=ALLIANCE,
            database_url="postgresql://",
            replica_index=self.index,
            replica_count=len(self.simulation.replicas),
            min_log_copies=self.simulation.min_log_copies,
        )
        failures = asyncio.Queue()
        self.primary = primary = Primary(
            launch,
            configuration,
            former_primary,
            self.register,
            partial(SimulatedClient, self),
            failures.put_nowait,
        )
        work = self.simulation.tasks.create_task(self._serve_clients(primary))
        try:
            raise await failures.get()
        finally:
            self.primary = None
            work.cancel()
            primary.release_standbys()
            await primary.close()

    async def _serve_clients(self, primary):
        simulation = self.simulation
        await primary.replicate_log(self.log)
        simulation.publish_log(self.log.payloads)
        primary.has_database.set()
        while True:
            frame = LogFrame(self.log.next_sequence, b"%d" % next(simulation.numbers), False)
            if simulation.has_faults and simulation.random.random() < 0.01:
                simulation.delay_packets(self.name)
            durability = primary.start_write(frame)
            self.log.write_frame(frame)
            await asyncio.shield(durability)
            simulation.publish_log(self.log.payloads)
            primary.is_vouched = lambda: True
            await asyncio.sleep(simulation.random.choice([0.0, 0.1, 0.2]))

    def start_read(self):
        if self.primary is not None and self.primary.is_vouched():
            is_stale = len(self.log.payloads) < len(self.simulation.history)
            self.primary.confirm_epoch(partial(self._check_read, is_stale))

    def _check_read(self, is_stale, is_confirmed):
        if is_stale and is_confirmed:
            self.simulation.report_failure(SafetyError(f"{self.name} answers a stale read"))


class WitnessProcess:
    def __init__(self, simulation, name):
        self._simulation, self._name = simulation, name
        self.start([])

    def start(self, records):
        self.node = Witness(
            self._name, ALLIANCE, records, self._simulation.random, asyncio.get_running_loop().time()
        )
        self._record_count = 0

    def handle_messages(self, sender, messages):
        now = asyncio.get_running_loop().time()
        for message in messages:
            self.node.handle_message(sender, message, now)
        effects = self.node.poll(now)
        self._record_count += len(effects.records)
        for receiver, outgoing in effects.messages.items():
            self._simulation.send_messages(self._name, receiver, outgoing)
        if effects.needs_sync:
            self.node.handle_durable(self._record_count, now)
            self.handle_messages("", [])


class Simulation:
    def __init__(self, random):
        self.random = random
        replica_count, self.min_log_copies = random.choice([(3, 2), (3, 2), (3, 1), (2, 1), (2, 2), (4, 2)])
        self.replicas = [Replica(self, index) for index in range(replica_count)]
        self.witnesses = {name: WitnessProcess(self, name) for name in WITNESSES}
        self.history, self.numbers = [], itertools.count()
        self.failure = asyncio.get_running_loop().create_future()
        self.tasks = asyncio.TaskGroup()
        self.has_faults = False
        self._release_times = {}
        self._damaged_replica = None

    def publish_log(self, payloads):
        """Make `payloads` visible. Everything that was ever visible must form one history."""
        if payloads[: len(self.history)] != self.history[: len(payloads)]:
            self.report_failure(SafetyError(f"a log of {len(payloads)} frames lacks a visible one"))
        self.history += payloads[len(self.history) :]

    def report_failure(self, error):
        if not self.failure.done():
            self.failure.set_result(error)

    def send_packet(self, sender, receiver, deliver):
        loop = asyncio.get_running_loop()
        release_time = max(loop.time(), self._release_times.get((sender, receiver), 0.0))
        loop.call_at(release_time + self.random.uniform(0.0005, 0.01), deliver)

    def send_messages(self, sender, receiver, messages):
        def deliver():
            if receiver in self.witnesses:
                self.witnesses[receiver].handle_messages(sender, messages)
            elif receiver != "a":
                self.replicas[int(receiver[-1])].register.handle_messages(sender, messages)

        self.send_packet(sender, receiver, deliver)

    async def run(self, inject_faults):
        async with self.tasks:
            for replica in self.replicas:
                replica.start()
            ticker = self.tasks.create_task(self._run_ticks())
            await self.wait_until_healthy()
            faults = self.tasks.create_task(inject_faults(self))
            await asyncio.wait([faults, self.failure], return_when=asyncio.FIRST_COMPLETED)
            if self.failure.done():
                raise self.failure.result()
            ticker.cancel()
            for replica in self.replicas:
                await replica.crash()

    async def _run_ticks(self):
        while True:
            self.random.choice(self.replicas).start_read()
            for witness in self.witnesses.values():
                if witness.node.is_recovering:
                    witness.handle_messages("", [])
            await asyncio.sleep(0.025)

    async def inject_random_faults(self):
        self.has_faults = True
        for _ in range(FAULT_COUNT):
            await self.random.choice(
                [self._partition_network] * 3 + [self._restart_replica] * 2 + [self._restart_witness]
            )()
            await asyncio.sleep(self.random.choice([0.0, 0.02, 0.1, 0.4, 0.9]))
        self.has_faults = False
        self._release_times.clear()
        await self.wait_until_healthy()

    async def _partition_network(self):
        self.delay_packets()

    def delay_packets(self, name=None):
        """Hold the packets between one node and some or all others."""
        names = [*WITNESSES, *(replica.name for replica in self.replicas)]
        name = name or self.random.choice(
            names + [replica.name for replica in self.replicas if replica.primary]
        )
        release_time = asyncio.get_running_loop().time() + self.random.uniform(0.2, 2.5)
        for other in self.random.sample(names, self.random.choice([1, 3, len(names)])):
            self._release_times[name, other] = self._release_times[other, name] = release_time

    def isolate_node(self, name, seconds):
        release_time = asyncio.get_running_loop().time() + seconds
        for other in [*WITNESSES, *(replica.name for replica in self.replicas)]:
            self._release_times[name, other] = self._release_times[other, name] = release_time

    async def _restart_replica(self):
        replica = self.random.choice(self.replicas + [each for each in self.replicas if each.primary])
        await replica.crash()
        if (
            self.min_log_copies > 1
            and self._damaged_replica in (None, replica)
            and self.random.random() < 0.7
        ):
            self._damaged_replica, replica.log.payloads = (
                replica,
                self.random.choice(replica.old_disks).copy(),
            )
        asyncio.get_running_loop().call_later(self.random.choice([0.0, 1.0]), replica.start)

    async def _restart_witness(self):
        witness = self.witnesses[self.random.choice(WITNESSES)]
        may_lose_disk = not any(other.node.is_recovering for other in self.witnesses.values())
        witness.start([] if may_lose_disk else witness.node.create_checkpoint())

    async def wait_until_healthy(self):
        """Wait for new writes on a primary with all its standbys."""

        def has_all_standbys(primary):
            return primary and {status.role for status in primary.describe_replicas()} == {
                "primary",
                "in_sync",
            }

        async with asyncio.timeout(PROGRESS_TIMEOUT_SECONDS):
            await asyncio.sleep(1.1)
            frame_count = len(self.history) + 2
            while len(self.history) < frame_count or not any(
                has_all_standbys(each.primary) for each in self.replicas
            ):
                await asyncio.sleep(0.1)


def run_seed(seed, inject_faults=Simulation.inject_random_faults):
    """Raise `SafetyError`, or `TimeoutError` if the replicas do not recover after the last fault."""

    async def run_simulation():
        await Simulation(random).run(inject_faults)

    random = Random(seed)
    with pytest.MonkeyPatch.context() as patch, asyncio.Runner(loop_factory=VirtualLoop) as runner:
        patch.setattr("dejima.replication.primary.KeepAliveSender", SimulatedKeepAliveSender)
        patch.setattr("dejima.replication.register.SystemRandom", lambda: random)
        patch.setattr("secrets.randbits", random.getrandbits)
        patch.setattr(StandbyLink, "__hash__", lambda link: link.index)
        patch.setattr(logging.root.manager, "disable", logging.CRITICAL)
        try:
            runner.run(run_simulation())
        except ExceptionGroup as group:
            raise group.exceptions[0] from None


if __name__ == "__main__":
    first_seed, seed_count = map(int, sys.argv[1:])
    failure_count = 0
    for seed in range(first_seed, first_seed + seed_count):
        try:
            run_seed(seed)
        except Exception as error:
            failure_count += 1
            print(f"FAIL {seed=}: {error!r}", flush=True)
    print(f"{failure_count} of {seed_count} seeds failed")
    sys.exit(bool(failure_count))
