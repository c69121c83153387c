"""A client port: authentication, limits, idle timeouts and draining, for either client protocol."""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import Self, cast

from dejima.errors import DejimaError
from dejima.frontends import limits
from dejima.frontends.acceptor import Acceptor
from dejima.frontends.buffers import UNCOUNTED_BYTES
from dejima.frontends.context import DataContext
from dejima.frontends.tokens import NO_ACCESS
from dejima.runtime.descriptors import add_unauthenticated, discard_unauthenticated, get_descriptor_share
from dejima.runtime.tls_stream import TlsTransport

SWEEP_INTERVAL_SECONDS = 5
DRAIN_POLL_INTERVAL_SECONDS = 0.02
_KEEPALIVE_OPTIONS = {socket.TCP_KEEPIDLE: 5, socket.TCP_KEEPINTVL: 5, socket.TCP_KEEPCNT: 4}
"""The session of a client whose machine is gone ends after 25 s, and with it its backend and its locks."""


async def open_listening_sockets(host: str, port: int) -> list[socket.socket]:
    """Listen at each address of `host`. Connections wait in the backlog until a `Listener` starts."""
    server = await asyncio.get_running_loop().create_server(asyncio.Protocol, host, port, start_serving=False)
    sockets = [bound_socket.dup() for bound_socket in server.sockets]
    server.close()
    for bound_socket in sockets:
        bound_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)  # Accepted sockets inherit these.
        for option, value in _KEEPALIVE_OPTIONS.items():
            bound_socket.setsockopt(socket.IPPROTO_TCP, option, value)
        bound_socket.listen(limits.MAX_CONNECTION_COUNT)
    return sockets


class TooManyConnectionsError(DejimaError):
    """The port has its maximum of authenticated connections."""


class ClientConnection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, listener: "Listener") -> None:
        self.listener = listener
        self.token = b""
        self.access = NO_ACCESS
        """What `token` grants now."""
        self.is_busy = False
        """A request is running. A busy connection neither times out nor is closed by a drain."""
        self.remaining_idle_seconds: float = limits.AUTHENTICATION_TIMEOUT_SECONDS
        self.reserved_request_bytes = 0
        """From `reserve_request`. The subclass resets it when it has answered."""
        self._response_bytes = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._set_transport(cast(asyncio.Transport, transport))
        self.listener.connections.add(self)
        if self.listener.is_closed:  # It was accepted before, and would outlive a standby's promotion.
            self.transport.abort()

    def connection_lost(self, error: Exception | None) -> None:
        discard_unauthenticated(self.transport)
        self.listener.connections.discard(self)
        self.listener.remove_authenticated(self)

    async def upgrade_to_tls(self, tls_context: ssl.SSLContext, received_data: bytes = b"") -> None:
        """Encrypt an open connection before it authenticates, or raise `ConnectionResetError`.

        `received_data` is the part of the client's handshake that has already been read.
        """
        tls_transport = TlsTransport(self, tls_context)
        tls_transport.take_over(self.transport, self._set_transport)
        if received_data:
            tls_transport.data_received(received_data)
        if not await asyncio.shield(tls_transport.handshake):
            self.listener.connections.discard(self)
            raise ConnectionResetError(tls_transport.violation)

    def authenticate(self, token: bytes, role_access: int = NO_ACCESS) -> None:
        """Set `token` and `access`, or raise `TooManyConnectionsError`. A database role has no token."""
        access = role_access or self.listener.context.tokens.get_access(token)
        if access and self not in self.listener.authenticated_connections:
            self.listener.add_authenticated(self)
            discard_unauthenticated(self.transport)
        self.token, self.access = token, access

    def check_token(self) -> None:
        """After a reload, end whatever the connection does with access that its token has lost."""
        raise NotImplementedError

    def reserve_request(self, byte_count: int) -> bool:
        """Return whether the connection may hold `byte_count` bytes of requests in all."""
        growth_bytes = limits.REQUEST_MEMORY_FACTOR * byte_count - self.reserved_request_bytes
        if byte_count > UNCOUNTED_BYTES and growth_bytes > 0:
            if not self.listener.context.buffers.reserve_bytes(self, growth_bytes):
                return False
            self.reserved_request_bytes += growth_bytes
        return True

    def reserve_response(self, byte_count: int) -> bool:
        """Return whether `write_data` could take `byte_count` bytes without closing a prompt client."""
        return byte_count <= UNCOUNTED_BYTES or self.listener.context.buffers.reserve_bytes(self, byte_count)

    def write_data(self, data: bytes) -> None:
        """Send `data`. If the memory budget lacks room for it, other clients lose their connections."""
        if self.transport.is_closing():
            return
        if len(data) > UNCOUNTED_BYTES:
            self.listener.context.buffers.reserve_bytes(self, len(data), is_required=True)
            self._response_bytes = self.transport.get_write_buffer_size() + len(data)
        self.transport.write(data)

    def count_buffered_bytes(self) -> int:
        if self not in self.listener.connections:
            return self.reserved_request_bytes if self.is_busy else 0
        if not self.transport.get_write_buffer_size():  # The transport frees a write only as a whole.
            self._response_bytes = 0
        return self.reserved_request_bytes + self._response_bytes

    def discard_buffers(self) -> None:
        if self._response_bytes or not self.is_busy:
            self.listener.connections.discard(self)
            self.transport.abort()

    def _set_transport(self, transport: asyncio.Transport) -> None:
        self.transport = transport
        add_unauthenticated(transport)

    def close_if_idle(self) -> None:
        if not self.is_busy:
            self.transport.close()


class Listener:
    _acceptors: list[Acceptor]
    _sweep_timer: asyncio.TimerHandle

    def __init__(self, context: DataContext, shared_counts: memoryview | None = None, index: int = 0) -> None:
        """`shared_counts` has the port's authenticated connections by process. This one's are at `index`."""
        self._connection_counts = [0] if shared_counts is None else shared_counts
        self._index = index
        self.context = context
        self.is_closed = False
        self.is_accepting = True
        self.connections: set[ClientConnection] = set()
        self.authenticated_connections: set[ClientConnection] = set()
        context.reload_listeners.append(self._check_tokens)
        self.loop = asyncio.get_running_loop()

    async def start(
        self,
        create_connection: Callable[["Listener"], ClientConnection],
        sockets: list[socket.socket],
        tls_context: ssl.SSLContext | None = None,
        *,
        is_balanced: bool = False,
    ) -> Self:
        """With `is_balanced`, the process with the fewest connections gets the next one."""

        def create_protocol() -> asyncio.Protocol:
            connection = create_connection(self)
            return TlsTransport(connection, tls_context) if tls_context else connection

        has_surplus = self._has_surplus if is_balanced else None
        self._acceptors = [Acceptor(each, create_protocol, has_surplus) for each in sockets]
        self._close_expired_connections()
        return self

    def add_authenticated(self, connection: ClientConnection) -> None:
        """Raise `TooManyConnectionsError` at the limit of the port, or of this process's descriptors."""
        counts = self._connection_counts
        for connection_count, max_connection_count in (
            (counts[self._index], get_descriptor_share()),
            (sum(counts), limits.MAX_CONNECTION_COUNT),
        ):
            if connection_count >= max_connection_count:
                raise TooManyConnectionsError(f"too many connections: {max_connection_count=}")
        self.authenticated_connections.add(connection)
        counts[self._index] = len(self.authenticated_connections)

    def remove_authenticated(self, connection: ClientConnection) -> None:
        self.authenticated_connections.discard(connection)
        self._connection_counts[self._index] = len(self.authenticated_connections)

    def get_port(self) -> int:
        return int(self._acceptors[0].socket.getsockname()[1])

    def stop_accepting(self) -> None:
        """Each HTTP connection then closes after its next request."""
        self.is_accepting = False
        for acceptor in self._acceptors:
            acceptor.close()

    async def close(self) -> None:
        """Stop accepting, let running requests finish within the drain timeout, and close connections."""
        self.is_closed = True
        self.stop_accepting()
        self._sweep_timer.cancel()
        deadline = self.loop.time() + limits.DRAIN_TIMEOUT_SECONDS
        while self._close_idle_connections() and self.loop.time() < deadline:
            await asyncio.sleep(DRAIN_POLL_INTERVAL_SECONDS)
        for connection in list(self.connections):
            connection.transport.abort()

    def _has_surplus(self) -> bool:
        return self._connection_counts[self._index] > min(self._connection_counts)

    def _check_tokens(self) -> None:
        for connection in list(self.authenticated_connections):
            connection.check_token()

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
