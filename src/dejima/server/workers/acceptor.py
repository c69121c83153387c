"""Spreads the long-lived connections of a port over the workers."""

import asyncio
import logging
import socket
from collections.abc import Callable

DEFERRAL_SECONDS = 0.002
RETRY_SECONDS = 1.0

logger = logging.getLogger(__name__)


class BalancingAcceptor:
    """The kernel wakes the workers in the same order each time, which gives a whole pool to one of them."""

    def __init__(
        self,
        listening_socket: socket.socket,
        create_protocol: Callable[[], asyncio.Protocol],
        has_surplus: Callable[[], bool],
    ) -> None:
        """While `has_surplus`, the other workers get `DEFERRAL_SECONDS` to take each connection."""
        self._socket = listening_socket
        self._create_protocol = create_protocol
        self._has_surplus = has_surplus
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._tasks: set[asyncio.Task[object]] = set()
        listening_socket.setblocking(False)
        self._loop.add_reader(listening_socket, self._handle_readable)

    def close(self) -> None:
        self._stop_watching()
        self._socket.close()

    def _handle_readable(self) -> None:
        if self._has_surplus():
            self._accept_later(DEFERRAL_SECONDS)
        else:
            self._accept_connection()

    def _stop_watching(self) -> None:
        self._loop.remove_reader(self._socket)
        if self._timer is not None:
            self._timer.cancel()

    def _accept_later(self, delay_seconds: float) -> None:
        self._stop_watching()
        self._timer = self._loop.call_later(delay_seconds, self._accept_connection)

    def _accept_connection(self) -> None:
        self._loop.add_reader(self._socket, self._handle_readable)
        try:
            client_socket, _ = self._socket.accept()
        except (BlockingIOError, ConnectionError):
            return
        except OSError as error:
            logger.warning("the SQL port cannot accept a connection: %s", error)
            return self._accept_later(RETRY_SECONDS)
        task = self._loop.create_task(
            self._loop.connect_accepted_socket(self._create_protocol, client_socket)
        )
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
