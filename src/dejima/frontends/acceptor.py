"""Accepts the connections of a client port.

The event loop's own servers accept one per pass, so a busy process would leave a burst waiting for seconds.
"""

import asyncio
import logging
import socket
from collections.abc import Callable
from contextlib import suppress

MAX_BATCH_SIZE = 32
DEFERRAL_SECONDS = 0.002
RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class Acceptor:
    def __init__(
        self,
        listening_socket: socket.socket,
        create_protocol: Callable[[], asyncio.Protocol],
        has_surplus: Callable[[], bool] | None = None,
    ) -> None:
        """While `has_surplus`, the other workers get `DEFERRAL_SECONDS` to take each connection.

        The kernel wakes the workers in the same order each time, which would give a whole pool to one.
        """
        self.socket = listening_socket
        self._create_protocol = create_protocol
        self._has_surplus = has_surplus
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        listening_socket.setblocking(False)
        self._loop.add_reader(listening_socket, self._handle_readable)

    def close(self) -> None:
        if self.socket.fileno() >= 0:
            self._stop_watching()
            self.socket.close()

    def _handle_readable(self) -> None:
        if self._has_surplus is not None and self._has_surplus():
            self._accept_later(DEFERRAL_SECONDS)
        else:
            self._accept_connections()

    def _stop_watching(self) -> None:
        self._loop.remove_reader(self.socket)
        if self._timer is not None:
            self._timer.cancel()

    def _accept_later(self, delay_seconds: float) -> None:
        self._stop_watching()
        self._timer = self._loop.call_later(delay_seconds, self._resume_accepting)

    def _resume_accepting(self) -> None:
        self._loop.add_reader(self.socket, self._handle_readable)
        self._accept_connections()

    def _accept_connections(self) -> None:
        for _ in range(MAX_BATCH_SIZE if self._has_surplus is None else 1):
            try:
                client_socket, _ = self.socket.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError as error:
                logger.warning("a client port cannot accept a connection: %s", error)
                return self._accept_later(RETRY_SECONDS)
            self._tasks.add(task := self._loop.create_task(self._open_connection(client_socket)))
            task.add_done_callback(self._tasks.discard)

    async def _open_connection(self, client_socket: socket.socket) -> None:
        with suppress(OSError):  # The client has already gone.
            await self._loop.connect_accepted_socket(self._create_protocol, client_socket)
