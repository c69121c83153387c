"""Starts, updates, replaces and stops the HTTP workers of a peer."""

import asyncio
import logging
import pickle
import socket
import subprocess
from contextlib import closing
from functools import partial
from typing import Protocol, cast

from dejima.api import limits
from dejima.api.server import ClientApis
from dejima.config.launch import PeerLaunch
from dejima.errors import DejimaError
from dejima.runtime.driver import Driver
from dejima.server.reloads import Activation
from dejima.server.workers.channel import create_shared_version, map_shared_version
from dejima.server.workers.messages import Credentials, Drain, MessageToWorker, PeerReady
from dejima.server.workers.peer_side import ChannelToWorker
from dejima.server.workers.process import start_worker_process

MAX_FAILED_START_COUNT = 3

logger = logging.getLogger(__name__)


class _PortableReader(Protocol):
    arguments: tuple[object, ...]
    """Picklable constructor arguments, with which another process can run the same queries."""


class WorkerPool:
    def __init__(self, launch: PeerLaunch, apis: ClientApis, driver: Driver, lock_descriptor: int) -> None:
        """Workers inherit the data directory's `lock_descriptor`, so a later peer waits for their exit."""
        self._launch = launch
        self._apis = apis
        self._service = apis.context.service
        self._driver = driver
        self._lock_descriptor = lock_descriptor
        self._version_descriptor = create_shared_version(launch.data_directory)
        self._shared_version = map_shared_version(self._version_descriptor)
        self._readiness: PeerReady | None = None
        self._rules_version = self._service.rules_version
        self._is_draining = False
        self._channels: set[ChannelToWorker] = set()
        self._tasks = [asyncio.create_task(self._supervise_worker()) for _ in range(launch.http_workers)]
        driver.poll_listeners.append(self._handle_poll)
        driver.schedule_poll()

    def revoke_readiness(self) -> None:
        """Make the workers relay every request until the next poll that finds the peer ready."""
        self._shared_version[0] += 1
        self._readiness = None

    def prepare_reload(self, launch: PeerLaunch) -> Activation:
        """Like `DataContext.prepare_reload`, for the peer and its workers."""
        reload_context = self._apis.context.prepare_reload(launch)

        def apply_reload() -> None:
            reload_context()
            self.revoke_readiness()
            self._launch = launch
            self._broadcast_message(Credentials(launch))
            self._driver.schedule_poll()

        return apply_reload

    async def drain_requests(self) -> None:
        """Stop accepting requests and wait for the running ones. The peer must keep running meanwhile."""
        self._is_draining = True
        for listening_socket in self._apis.http_sockets:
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
        if not self._service.is_ready() or self._apis.context.queries.confirm_epoch is not None:
            self.revoke_readiness()
        elif self._readiness is None or self._rules_version != self._service.rules_version:
            self.revoke_readiness()
            self._rules_version = self._service.rules_version
            self._readiness = PeerReady(self._shared_version[0], self._pickle_reader_factory())
            self._broadcast_message(self._readiness)
        for channel in self._channels:
            channel.flush_messages()

    def _pickle_reader_factory(self) -> bytes | None:
        if self._service.partial_copy_pattern is not None or self._service.deferred_reads is not None:
            return None
        with closing(self._service.open_reader()) as reader:
            return pickle.dumps(partial(type(reader), *cast(_PortableReader, reader).arguments))

    def _broadcast_message(self, message: MessageToWorker) -> None:
        for channel in self._channels:
            channel.send_message(message)
            channel.flush_messages()

    async def _supervise_worker(self) -> None:
        failed_start_count = 0
        try:
            while not self._is_draining:
                if failed_start_count == MAX_FAILED_START_COUNT:
                    name = self._launch.name
                    raise DejimaError(f"an HTTP worker of {name} failed to start {failed_start_count} times")
                failed_start_count = 0 if await self._run_worker() else failed_start_count + 1
        except Exception as error:
            self._driver.report_failure(error)

    async def _run_worker(self) -> bool:
        """Wait for the exit of a new worker, and return whether it had started to serve."""
        peer_socket, worker_socket = socket.socketpair()
        channel = ChannelToWorker(self._apis, peer_socket)
        with worker_socket:
            process = self._start_process(worker_socket)
        try:
            await asyncio.get_running_loop().create_unix_connection(lambda: channel, sock=peer_socket)
            self._channels.add(channel)
            channel.send_message(Credentials(self._launch))
            if self._readiness is not None:
                channel.send_message(self._readiness)
            if not self._is_draining:
                await channel.closed.wait()
        finally:
            self._channels.discard(channel)
            process.kill()
            exit_code = process.wait()
        if not self._is_draining:
            logger.error("http_worker_exited", extra={"pid": process.pid, "exit_code": exit_code})
        return channel.has_started

    def _start_process(self, worker_socket: socket.socket) -> subprocess.Popen[bytes]:
        sockets = [worker_socket, *self._apis.http_sockets]
        descriptors = [self._version_descriptor, *map(socket.socket.fileno, sockets)]
        return start_worker_process("dejima.server.workers.worker_side", descriptors, [self._lock_descriptor])
