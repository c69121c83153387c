"""Starts, updates, replaces and stops the client workers of a peer."""

import asyncio
import logging
import pickle
import socket
import subprocess
from contextlib import closing
from functools import partial
from typing import Protocol, cast

from dejima.config.launch import PeerLaunch
from dejima.errors import DejimaError
from dejima.frontends import limits
from dejima.frontends.certificate import copy_client_key
from dejima.frontends.server import ClientApis
from dejima.runtime.driver import Driver
from dejima.server.reloads import Activation
from dejima.server.service import RunningPeer
from dejima.server.workers.messages import (
    AdapterChange,
    Cancellation,
    Credentials,
    Drain,
    MessageToWorker,
    PeerState,
)
from dejima.server.workers.peer_side import ChannelToWorker
from dejima.server.workers.process import start_worker_process
from dejima.server.workers.shared_memory import SharedCounters

MAX_FAILED_START_COUNT = 3
START_CHECK_SECONDS = 0.05

logger = logging.getLogger(__name__)


class _PortableReader(Protocol):
    arguments: tuple[object, ...]
    """Picklable constructor arguments, with which another process can run the same queries."""


class WorkerPool:
    def __init__(
        self, launch: PeerLaunch, service: RunningPeer, apis: ClientApis, driver: Driver, lock_descriptor: int
    ) -> None:
        """Workers inherit the data directory's `lock_descriptor`, so a later peer waits for their exit."""
        self._launch = copy_client_key(launch)
        self._apis = apis
        self._service = service
        self._driver = driver
        self._lock_descriptor = lock_descriptor
        self._counters = SharedCounters.create_file(launch.data_directory, launch.http_workers)
        self._counters.position[0] = service.get_position()
        self._state = PeerState()
        self._rules_version: int | None = None
        self._adapter: object = None
        self._adapter_change = AdapterChange(None)
        self._is_stopping = self._is_draining = False
        self._channels: set[ChannelToWorker] = set()
        self._tasks = [
            asyncio.create_task(self._supervise_worker(index)) for index in range(launch.http_workers)
        ]
        if launch.replica_count > 1:
            self._tasks.append(asyncio.create_task(self._serve_until_started()))
        apis.context.forward_cancellation = lambda key: self._broadcast_message(Cancellation(0, key))
        driver.poll_listeners.append(self._handle_poll)
        driver.schedule_poll()

    def publish_state(self) -> None:
        """Inform the workers if the peer's readiness, rules or adapter have changed."""
        service = self._service
        is_ready = service.is_ready() and not self._is_stopping
        if is_ready == self._state.is_ready and service.rules_version == self._rules_version:
            return
        self._rules_version, pattern = service.rules_version, service.partial_copy_pattern
        self._state = PeerState(
            is_ready,
            self._pickle_reader_factory() if is_ready else None,
            None if pattern is None else pickle.dumps(pattern),
            self._launch.replica_count > 1
            and (self._is_stopping or self._apis.context.queries.is_in_takeover()),
        )
        self._broadcast_message(self._state)
        if self._launch.has_sql_workers:
            self._publish_adapter()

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
            self._launch = launch
            for channel in self._channels:
                self._send_credentials(channel)

        return apply_reload

    async def drain_requests(self) -> None:
        """Stop accepting requests and wait for the running ones. The peer must keep running meanwhile."""
        self._is_draining = True
        for listening_socket in self._apis.worker_sockets:
            listening_socket.close()
        self._broadcast_message(Drain())
        await asyncio.wait(self._tasks, timeout=limits.DRAIN_TIMEOUT_SECONDS)

    async def close(self) -> None:
        """Kill the workers. Their clients lose their connections, which promises no outcome."""
        self.revoke_readiness()
        for task in self._tasks:
            task.cancel()
        await asyncio.wait(self._tasks)

    def _handle_poll(self) -> None:
        """Publish a changed state before any response that shows it."""
        self._counters.position[0] = self._service.get_position()
        self.publish_state()
        for channel in self._channels:
            channel.flush_messages()

    def _publish_adapter(self) -> None:
        from dejima.server.workers.session_host import WorkerSessionHost  # It needs the optional psycopg.

        adapter = self._service.get_postgresql_adapter() if self._service.deferred_reads is None else None
        if adapter is not self._adapter:
            self._adapter, self._adapter_change = adapter, AdapterChange(None)
            if adapter is not None:
                adapter.session_host = WorkerSessionHost(adapter, self._channels)
                self._adapter_change = AdapterChange(pickle.dumps(adapter.create_attachment()))
            self._broadcast_message(self._adapter_change)

    def _pickle_reader_factory(self) -> bytes | None:
        if self._service.partial_copy_pattern is not None or self._service.deferred_reads is not None:
            return None
        with closing(self._service.open_reader()) as reader:
            return pickle.dumps(partial(type(reader), *cast(_PortableReader, reader).arguments))

    def _broadcast_message(self, message: MessageToWorker) -> None:
        for channel in self._channels:
            channel.send_urgent_message(message)

    def _send_credentials(self, channel: ChannelToWorker) -> None:
        socket_count = len(self._apis.http_sockets)
        channel.send_urgent_message(Credentials(self._launch, channel.worker_index, socket_count))

    async def _serve_until_started(self) -> None:
        """A worker takes longer to start than the rest of a promotion."""
        listeners = await self._apis.serve_worker_sockets()
        while not (self._is_draining or any(channel.started.is_set() for channel in self._channels)):
            await asyncio.sleep(START_CHECK_SECONDS)
        for listener in listeners:
            listener.stop_accepting()

    async def _supervise_worker(self, index: int) -> None:
        failed_start_count = 0
        try:
            while not self._is_draining:
                if failed_start_count == MAX_FAILED_START_COUNT:
                    name = self._launch.name
                    raise DejimaError(f"an HTTP worker of {name} failed to start {failed_start_count} times")
                failed_start_count = 0 if await self._run_worker(index) else failed_start_count + 1
        except Exception as error:
            self._driver.report_failure(error)

    async def _run_worker(self, index: int) -> bool:
        """Wait for the exit of a new worker, and return whether it had started to serve."""
        peer_socket, worker_socket = socket.socketpair()
        channel = ChannelToWorker(self._service, self._apis, peer_socket, self._counters, index)
        with worker_socket:
            process = self._start_process(worker_socket)
        try:
            await asyncio.get_running_loop().create_unix_connection(lambda: channel, sock=peer_socket)
            self._channels.add(channel)
            self._send_credentials(channel)
            channel.send_urgent_message(self._state)
            if self._launch.has_sql_workers:
                channel.send_urgent_message(self._adapter_change)
            if not self._is_draining:
                await channel.closed.wait()
        finally:
            self._channels.discard(channel)
            process.kill()
            exit_code = process.wait()
        if not self._is_draining:
            logger.error("http_worker_exited", extra={"pid": process.pid, "exit_code": exit_code})
        return channel.started.is_set()

    def _start_process(self, worker_socket: socket.socket) -> subprocess.Popen[bytes]:
        sockets = [worker_socket, *self._apis.worker_sockets]
        descriptors = [self._counters.descriptor, *map(socket.socket.fileno, sockets)]
        return start_worker_process("dejima.server.workers.worker_side", descriptors, [self._lock_descriptor])
