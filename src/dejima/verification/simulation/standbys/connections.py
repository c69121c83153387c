"""The TCP connections between simulated replicas."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from random import Random
from typing import Any, Protocol, cast

from msgspec import Struct, msgpack

from dejima.protocol.interface import ProtocolViolationError
from dejima.replication.keep_alive import KEEP_ALIVE_SECONDS, KeepAliveSender
from dejima.replication.messages import StandbyClient
from dejima.replication.primary import Primary
from dejima.replication.standby import StandbyServer
from dejima.runtime.mirror_protocol import Ping, WriteFrames
from dejima.storage.interface import LogFrame, MirrorUnavailableError
from dejima.verification.simulation.database import ObservedDatabase
from dejima.verification.simulation.standbys.event_loop import ProcessLoop, wait_in_thread
from dejima.verification.simulation.standbys.log import FrameLog

_SOCKET_TIMEOUT_SECONDS = 2.0
_SNAPSHOT_PROBABILITY = 0.2


class _Replica(Protocol):
    """The process at one end of a connection."""

    crash_count: int
    closes_sockets: bool
    database: ObservedDatabase
    frames: FrameLog
    loop: ProcessLoop
    server: StandbyServer | None

    @property
    def is_running(self) -> bool: ...

    def install_snapshot(self, image: bytes) -> None: ...


class _ServerConnection:
    def __init__(self, target: _Replica) -> None:
        self.target = target
        self.crash_count = target.crash_count
        self._server = cast(Any, target.server)
        self._reply = b""
        self._is_open = self._server is not None
        if self._is_open:
            self._server.handle_established(self)

    def handle_request(self, payload: bytes) -> bytes:
        """Return the reply, or b"" if the connection is closed."""
        self._reply = b""
        try:
            if self._is_open:
                self._server.handle_frame(self, payload)
        except ProtocolViolationError:
            self.abort()
        return self._reply

    def send_frame(self, payload: bytes) -> None:
        self._reply = payload

    def abort(self) -> None:
        if self._is_open:
            self._is_open = False
            self._server.handle_closed(self)


class SimulatedClient(StandbyClient):
    def __init__(
        self, source: _Replica, target: _Replica, send_segment: Callable[..., None], random: Random
    ) -> None:
        """`send_segment` takes the sender, the receiver, the receiver's `crash_count` and a callback."""
        self._source = source
        self._loop = source.loop
        self._target = target
        self._send_segment = send_segment
        self._random = random
        self._connection: _ServerConnection | None = None

    @property
    def is_connected(self) -> bool:
        return self._connection is not None

    def connect(self) -> None:
        self._connection = _ServerConnection(self._target)

    def close(self) -> None:
        connection, self._connection = self._connection, None
        if connection is not None and (self._source.closes_sockets or not self._loop.is_closed):
            self._send_to_server(connection, connection.abort)

    def start_write(self, *frames: LogFrame) -> asyncio.Future[bytes]:
        return self._start_exchange(WriteFrames(frames))

    def start_ping(self) -> asyncio.Future[bytes]:
        return self._start_exchange(Ping())

    def read_segment(self, first_sequence: int) -> list[bytes]:
        segments: dict[int, tuple[bytes, ...]] = {}
        wait_in_thread(self._start_exchange(Ping(), lambda: segments.update(self._target.frames.segments)))
        return list(segments[first_sequence])

    def refresh_database(self, path: object) -> None:
        if self._random.random() < _SNAPSHOT_PROBABILITY:
            image = self._source.database.storage.save_image()
            wait_in_thread(self._start_exchange(Ping(), lambda: self._target.install_snapshot(image)))

    def _execute(self, request: Struct, timeout_seconds: float = 0.0) -> bytes:
        return wait_in_thread(self._start_exchange(request))

    def _send_to_server(self, connection: _ServerConnection, deliver: Callable[[], None]) -> None:
        self._send_segment(self._source, self._target, connection.crash_count, deliver)

    def _start_exchange(
        self, request: Struct, on_served: Callable[[], None] = lambda: None
    ) -> asyncio.Future[bytes]:
        source, connection, crash_count = self._source, self._connection, self._source.crash_count
        future, payload = self._loop.create_future(), msgpack.encode(request)

        def finish_exchange(reply: bytes = b"") -> None:
            timer.cancel()
            with suppress(asyncio.InvalidStateError):
                if reply:
                    return future.set_result(reply)
                future.set_exception(MirrorUnavailableError("the connection is closed"))
                self.close()

        def serve_request() -> None:
            assert connection is not None
            if reply := connection.handle_request(payload):
                on_served()
            self._send_segment(self._target, source, crash_count, lambda: finish_exchange(reply))

        is_alive = (
            connection and self._target.is_running and connection.crash_count == self._target.crash_count
        )
        is_reset = not is_alive and (self._target.is_running or self._target.closes_sockets)
        timer = self._loop.call_later(0.001 if is_reset else _SOCKET_TIMEOUT_SECONDS, finish_exchange)
        if connection and is_alive:
            self._send_to_server(connection, serve_request)
        return future


class _SimulatedKeepAliveSender(KeepAliveSender):
    def start(self, get_loop_time: Callable[[], float]) -> None:
        self._task = asyncio.create_task(self._run_requests())

    async def _run_requests(self) -> None:
        try:
            while not self._stop_event.is_set():
                await asyncio.to_thread(self.send_request)
                await asyncio.sleep(KEEP_ALIVE_SECONDS)
        finally:
            self._client.close()


class SimulatedPrimary(Primary):
    keep_alive_sender_type = _SimulatedKeepAliveSender
