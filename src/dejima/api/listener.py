"""A client port: the connection limit, idle timeouts and draining, for either client protocol."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import Self, cast

from dejima.api import limits
from dejima.runtime.tls_stream import TlsTransport

SWEEP_INTERVAL_SECONDS = 5
DRAIN_POLL_INTERVAL_SECONDS = 0.02


async def open_listening_sockets(host: str, port: int) -> list[socket.socket]:
    """Listen at each address of `host`. Connections wait in the backlog until a `Listener` starts."""
    server = await asyncio.get_running_loop().create_server(asyncio.Protocol, host, port, start_serving=False)
    sockets = [bound_socket.dup() for bound_socket in server.sockets]
    server.close()
    for bound_socket in sockets:
        bound_socket.listen(limits.MAX_CONNECTION_COUNT)
    return sockets


class ClientConnection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, listener: "Listener") -> None:
        self.listener = listener
        self.is_busy = False
        """A request is running. A busy connection neither times out nor is closed by a drain."""
        self.remaining_idle_seconds: float = limits.AUTHENTICATION_TIMEOUT_SECONDS

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        if len(self.listener.connections) < limits.MAX_CONNECTION_COUNT:
            self.listener.connections.add(self)
        else:
            self.refuse_connection(
                f"too many connections: max_connection_count={limits.MAX_CONNECTION_COUNT}"
            )

    def connection_lost(self, error: Exception | None) -> None:
        self.listener.connections.discard(self)

    def refuse_connection(self, message: str) -> None:
        """Send `message` as an overload error and close the connection."""
        raise NotImplementedError

    def close_if_idle(self) -> None:
        if not self.is_busy:
            self.transport.close()


class Listener:
    _servers: list[asyncio.Server]
    _sweep_timer: asyncio.TimerHandle

    def __init__(self) -> None:
        self.connections: set[ClientConnection] = set()
        self.loop = asyncio.get_running_loop()

    async def start(
        self,
        create_connection: Callable[["Listener"], ClientConnection],
        sockets: list[socket.socket],
        tls_context: ssl.SSLContext | None = None,
    ) -> Self:
        def create_protocol() -> asyncio.Protocol:
            connection = create_connection(self)
            return TlsTransport(connection, tls_context) if tls_context else connection

        self._servers = [
            await self.loop.create_server(
                create_protocol, sock=listening_socket, backlog=limits.MAX_CONNECTION_COUNT
            )
            for listening_socket in sockets
        ]
        self._close_expired_connections()
        return self

    def get_port(self) -> int:
        return int(self._servers[0].sockets[0].getsockname()[1])

    async def close(self) -> None:
        """Stop accepting, let running requests finish within the drain timeout, and close connections."""
        for server in self._servers:
            server.close()
        self._sweep_timer.cancel()
        deadline = self.loop.time() + limits.DRAIN_TIMEOUT_SECONDS
        while self._close_idle_connections() and self.loop.time() < deadline:
            await asyncio.sleep(DRAIN_POLL_INTERVAL_SECONDS)
        for connection in list(self.connections):
            connection.transport.abort()

    def _close_idle_connections(self) -> bool:
        """Return whether any connection still has a running request or an unsent response."""
        for connection in list(self.connections):
            connection.close_if_idle()
        return any(other.is_busy or other.transport.get_write_buffer_size() for other in self.connections)

    def _close_expired_connections(self) -> None:
        for connection in list(self.connections):
            if connection.is_busy:
                continue
            connection.remaining_idle_seconds -= SWEEP_INTERVAL_SECONDS
            if connection.remaining_idle_seconds < 0:
                connection.transport.abort()
        self._sweep_timer = self.loop.call_later(SWEEP_INTERVAL_SECONDS, self._close_expired_connections)
