"""Starts, updates, replaces and stops the workers of a peer."""

import asyncio
import logging
import os
import pickle
import socket
import subprocess
import sys
from collections.abc import Coroutine
from contextlib import closing
from functools import partial
from typing import TYPE_CHECKING, Protocol, cast

from msgspec.structs import replace

from dejima.config.cores import IdleCoreMeter
from dejima.config.launch import PeerLaunch
from dejima.engine.claims.stripes import ATTEMPT_ROTATION_SECONDS, ROTATION_SECONDS
from dejima.errors import DejimaError
from dejima.frontends import limits
from dejima.frontends.certificate import copy_client_key
from dejima.frontends.listener import Listener
from dejima.frontends.server import ClientApis
from dejima.protocol.peer import Peer
from dejima.runtime.driver import Driver
from dejima.server.process import NodeProcess
from dejima.server.reloads import Activation
from dejima.server.service import RunningPeer
from dejima.server.workers import scaling
from dejima.server.workers.attempt_router import AttemptRouter
from dejima.server.workers.job_runner import WorkerJobRunner
from dejima.server.workers.messages import Cancellation, Configuration, Drain, MessageToWorker, PeerState
from dejima.server.workers.peer_side import ChannelToWorker
from dejima.server.workers.port_requests import PortRequests
from dejima.server.workers.shared_memory import SharedCounters

if TYPE_CHECKING:
    from dejima.backends.postgresql.database import PostgresqlDatabase

MAX_FAILED_START_COUNT = 3
START_CHECK_SECONDS = 0.05
MIN_RESTART_DELAY_SECONDS = 0.5
MAX_RESTART_DELAY_SECONDS = 60.0

logger = logging.getLogger(__name__)


class _PortableReader(Protocol):
    arguments: tuple[object, ...]
    """Picklable constructor arguments, with which another process can run the same queries."""


def _add_http_worker(launch: PeerLaunch) -> PeerLaunch:
    return replace(launch, peer=replace(launch.peer, http_workers=1))


class WorkerPool:
    """The first `max_http_workers` indexes serve the client ports, and the others run trials."""

    def __init__(
        self,
        process: NodeProcess,
        launch: PeerLaunch,
        peer: Peer,
        service: RunningPeer,
        apis: ClientApis,
        driver: Driver,
        lock_descriptor: int,
    ) -> None:
        """Workers inherit the data directory's `lock_descriptor`, so a later peer waits for their exit."""
        self._launch = copy_client_key(launch)
        self._apis = apis
        self._service = service
        self._driver = driver
        self._lock_descriptor = lock_descriptor
        self._max_trial_count = launch.max_trial_workers
        self._first_trial_index = launch.max_http_workers
        max_worker_count = self._first_trial_index + self._max_trial_count
        self._has_added_port_worker = False
        self._counters = SharedCounters.create_file(launch.data_directory, max_worker_count)
        self._attempts = None
        if self._max_trial_count and launch.peer.attempt_placement != "main":
            self._attempts = AttemptRouter(process, peer, driver, self._counters)
        self._job_runner = cast(WorkerJobRunner, driver.job_runner)
        self._state = PeerState()
        self._rules_version: int | None = None
        self._adapter: PostgresqlDatabase | None = None
        self._is_stopping = self._is_draining = False
        self._channels: dict[int, ChannelToWorker] = {}
        self._port_tasks = [
            self._start_task(self._supervise_port_worker(index)) for index in range(launch.http_workers)
        ]
        self._trial_tasks: list[asyncio.Task[None]] = []
        self._tasks = [self._start_task(self._follow_load())]
        if launch.replica_count > 1 and launch.http_workers:
            self._tasks.append(self._start_task(self._serve_until_started()))
        elif launch.max_http_workers > launch.http_workers:
            self._tasks.append(self._start_task(self._add_port_worker_when_busy()))
        apis.context.forward_cancellation = lambda key: self._broadcast_message(Cancellation(0, key))
        driver.poll_listeners.append(self._handle_poll)
        self.publish_state()

    def publish_state(self) -> None:
        """Inform the workers if the peer's readiness, rules or adapter have changed."""
        service = self._service
        is_ready = service.is_ready() and not self._is_stopping
        if is_ready == self._state.is_ready and service.rules_version == self._rules_version:
            return
        self._rules_version, pattern = service.rules_version, service.partial_copy_pattern
        self._state = PeerState(
            is_ready,
            self._pickle_reader_factory() if is_ready and self._launch.http_workers else None,
            None if pattern is None else pickle.dumps(pattern),
            self._launch.replica_count > 1
            and (self._is_stopping or self._apis.context.queries.is_in_takeover()),
        )
        self._broadcast_message(self._state)
        if self._launch.has_sql_workers or self._max_trial_count:
            self._publish_adapter()

    def count_sql_connections(self) -> int:
        return sum(self._counters.sql_connection_counts)

    def revoke_readiness(self) -> None:
        """Make the workers answer no more reads, because the peer is stopping."""
        self._is_stopping = True
        self.publish_state()

    def prepare_reload(self, launch: PeerLaunch) -> Activation:
        """Like `DataContext.prepare_reload`, for the peer and its workers."""
        reload_context = self._apis.context.prepare_reload(launch)
        launch = copy_client_key(launch)

        def apply_reload() -> None:
            reload_context()
            self._launch = _add_http_worker(launch) if self._has_added_port_worker else launch
            for channel in self._channels.values():
                self._send_configuration(channel)

        return apply_reload

    async def drain_requests(self) -> None:
        """Stop accepting requests and wait for the running ones. The peer must keep running meanwhile."""
        self._is_draining = True
        for listening_socket in self._apis.worker_sockets if self._port_tasks else ():
            listening_socket.close()
        self._broadcast_message(Drain())
        if self._port_tasks:
            await asyncio.wait(self._port_tasks, timeout=limits.DRAIN_TIMEOUT_SECONDS)

    async def close(self) -> None:
        """Kill the workers. Their clients lose their connections, which promises no outcome."""
        self.revoke_readiness()
        for task in (tasks := self._tasks + self._port_tasks + self._trial_tasks):
            task.cancel()
        await asyncio.wait(tasks)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task[None]:
        """An exception of `coroutine` stops the peer."""

        def report_failure(task: asyncio.Task[None]) -> None:
            if not task.cancelled() and (error := task.exception()):
                self._driver.report_failure(error)

        (task := asyncio.create_task(coroutine)).add_done_callback(report_failure)
        return task

    def _handle_poll(self) -> None:
        """Publish a changed state before any response that shows it."""
        if self._channels:
            self._counters.position[0] = self._service.get_position()
            self.publish_state()
            if self._attempts is not None:
                self._attempts.handle_poll()
            for channel in self._channels.values():
                channel.flush_messages()

    def _publish_adapter(self) -> None:
        adapter = self._service.get_postgresql_adapter() if self._service.deferred_reads is None else None
        if adapter is not self._adapter:
            self._adapter = adapter
            self._install_session_host()
            for channel in filter(self._has_adapter, self._channels.values()):
                channel.change_adapter(adapter)

    def _install_session_host(self) -> None:
        if self._adapter is not None and self._launch.has_sql_workers:
            from dejima.server.workers.session_host import WorkerSessionHost  # It needs the optional psycopg.

            self._adapter.session_host = WorkerSessionHost(self._adapter, self._channels.values())

    def _has_adapter(self, channel: ChannelToWorker) -> bool:
        return channel.job_runner is not None or self._launch.has_sql_workers

    def _pickle_reader_factory(self) -> bytes | None:
        if self._service.partial_copy_pattern is not None or self._service.deferred_reads is not None:
            return None
        with closing(self._service.open_reader()) as reader:
            return pickle.dumps(partial(type(reader), *cast(_PortableReader, reader).arguments))

    def _list_port_channels(self) -> list[ChannelToWorker]:
        return [channel for channel in self._channels.values() if channel.ports is not None]

    def _broadcast_message(self, message: MessageToWorker) -> None:
        for channel in self._list_port_channels():
            channel.send_urgent_message(message)

    def _send_configuration(self, channel: ChannelToWorker) -> None:
        has_adapter, socket_count = self._has_adapter(channel), len(self._apis.http_sockets)
        channel.send_urgent_message(
            Configuration(self._launch, has_adapter, channel.attempts is not None, socket_count)
        )

    async def _serve_until_started(self) -> None:
        """A worker takes longer to start than the rest of a promotion."""
        await self._hand_over_ports(await self._apis.serve_worker_sockets())

    async def _add_port_worker_when_busy(self) -> None:
        """The worker stays, because stopping it would close its clients' SQL connections."""
        counts, meter = self._apis.context.queries.counts, IdleCoreMeter()
        await scaling.wait_for_busy_ports(
            lambda: counts.inline_count + counts.thread_count, meter.measure_idle_cores
        )
        if self._is_stopping:
            return
        self._has_added_port_worker, self._launch = True, _add_http_worker(self._launch)
        listeners = self._apis.share_sockets(self._launch)
        self._rules_version = None
        self._install_session_host()
        self._port_tasks.append(self._start_task(self._supervise_port_worker(0)))
        await self._hand_over_ports(listeners)

    async def _hand_over_ports(self, listeners: list[Listener]) -> None:
        while not (self._is_draining or any(each.is_started for each in self._list_port_channels())):
            await asyncio.sleep(START_CHECK_SECONDS)
        for listener in listeners:
            listener.stop_accepting()

    async def _follow_load(self) -> None:
        """Keep one supervisor for each of the scaler's workers."""
        launch, tasks, get_position = self._launch, self._trial_tasks, self._service.get_position
        scaler = scaling.WorkerScaler(
            launch.trial_workers, self._max_trial_count, IdleCoreMeter().measure_idle_cores
        )
        switch = scaling.DelegationSwitch(IdleCoreMeter().measure_idle_cores)
        while self._max_trial_count:
            for index in range(len(tasks), scaler.worker_count):
                tasks.append(self._start_task(self._supervise_trial_worker(self._first_trial_index + index)))
            if len(tasks) > scaler.worker_count:
                await self._retire_worker(self._first_trial_index + len(tasks) - 1)
            if self._attempts is not None:
                is_delegating = switch.is_on or launch.peer.attempt_placement == "workers"
                self._attempts.set_delegation(is_delegating)
                self._job_runner.set_rotation(ATTEMPT_ROTATION_SECONDS if is_delegating else ROTATION_SECONDS)
            position, meter = get_position(), scaling.UtilizationMeter()
            await asyncio.sleep(scaling.SAMPLE_INTERVAL_SECONDS)
            commit_count, utilization = get_position() - position, meter.measure_utilization()
            utilizations = [each.utilization for each in self._channels.values() if each.takes_jobs]
            scaler.add_sample(commit_count, utilization, utilizations)
            if self._attempts is not None:
                switch.add_sample(commit_count, utilization, self._job_runner.take_incoming_fraction())

    async def _retire_worker(self, index: int) -> None:
        while (channel := self._channels.get(index)) and not channel.drain_work():
            await asyncio.sleep(START_CHECK_SECONDS)
        self._trial_tasks[-1].cancel()
        await asyncio.wait(self._trial_tasks[-1:])
        self._trial_tasks.pop()

    async def _supervise_port_worker(self, index: int) -> None:
        failed_start_count = 0
        while not self._is_draining:
            if failed_start_count == MAX_FAILED_START_COUNT:
                name = self._launch.name
                raise DejimaError(f"an HTTP worker of {name} failed to start {failed_start_count} times")
            failed_start_count = 0 if await self._run_worker(index) else failed_start_count + 1

    async def _supervise_trial_worker(self, index: int) -> None:
        """The peer does the work of a worker that cannot start."""
        delay_seconds = MIN_RESTART_DELAY_SECONDS
        while not self._is_draining:
            has_failed = False
            if self._service.get_postgresql_adapter().can_attach_trials():
                try:
                    has_failed = not await self._run_worker(index)
                except OSError as error:
                    has_failed = True
                    logger.error("trial_worker_failed", extra={"cause": str(error)})
            delay_seconds = 2 * delay_seconds if has_failed else MIN_RESTART_DELAY_SECONDS
            await asyncio.sleep(min(delay_seconds, MAX_RESTART_DELAY_SECONDS))

    async def _run_worker(self, index: int) -> bool:
        """Wait for the exit of a new worker, and return whether it had finished its start."""
        serves_ports = index < self._first_trial_index
        peer_socket, worker_socket = socket.socketpair()
        descriptor_socket, worker_descriptor_socket = socket.socketpair(type=socket.SOCK_DGRAM)
        with worker_socket, worker_descriptor_socket:
            port_sockets = self._apis.worker_sockets if serves_ports else []
            process = self._start_process(index, [worker_socket, worker_descriptor_socket, *port_sockets])
        channel = ChannelToWorker(index, process.pid, peer_socket, self._counters)
        if serves_ports:
            channel.ports = PortRequests(channel, self._service, self._apis)
        else:
            channel.job_runner = self._job_runner
            channel.attempts = self._attempts
        try:
            await asyncio.get_running_loop().create_unix_connection(lambda: channel, sock=peer_socket)
            self._counters.position[0] = self._service.get_position()
            self.publish_state()
            self._channels[index] = channel
            self._send_configuration(channel)
            if serves_ports:
                channel.send_urgent_message(self._state)
            if channel.attempts is not None:
                channel.attempts.add_channel(channel, descriptor_socket)
            if self._has_adapter(channel):
                channel.change_adapter(self._adapter)
            if not self._is_draining:
                await channel.closed.wait()
        finally:
            self._channels.pop(index, None)
            if channel.attempts is not None:
                channel.attempts.remove_channel(channel)
            descriptor_socket.close()
            channel.closed.set()
            process.kill()
            exit_code = process.wait()
        if not self._is_draining:
            cause = "it has stalled" if channel.has_stalled else "it has exited"
            event = "http_worker_exited" if serves_ports else "trial_worker_lost"
            logger.error(event, extra={"pid": process.pid, "exit_code": exit_code, "cause": cause})
        return channel.is_started

    def _start_process(self, index: int, sockets: list[socket.socket]) -> subprocess.Popen[bytes]:
        """The child dies with the peer."""
        descriptors = [self._counters.descriptor, *map(socket.socket.fileno, sockets)]
        return subprocess.Popen(
            [sys.executable, "-P", "-m", __package__, *map(str, [os.getpid(), index, *descriptors])],
            stdin=subprocess.DEVNULL,
            pass_fds=[*descriptors, self._lock_descriptor],
        )
