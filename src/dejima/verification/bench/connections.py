"""A pool of keep-alive HTTP connections that costs no task or timer per request."""

import asyncio
import socket
import ssl
from collections import deque
from collections.abc import Callable
from typing import cast
from urllib.parse import urlsplit

from httptools import HttpResponseParser

from dejima.runtime.tls_stream import TlsTransport

MAX_CONNECTION_COUNT = 512
MAX_CONNECTING_COUNT = 2
MIN_SPARE_COUNT = 4
"""This many connections and a quarter of the pool stay idle, so that a burst waits for no handshake."""
RECONNECT_DELAY_SECONDS = 0.1
CONNECT_TIMEOUT_SECONDS = 3.0
KEEPALIVE_SECONDS = 5

Exchange = tuple[bytes, Callable[[bytes], None]]
"""An encoded request, and the callback for its response body."""


def enable_keepalive(transport: asyncio.BaseTransport) -> None:
    """Without it, a client waits forever for the reply of a host that lost power."""
    tcp_socket = transport.get_extra_info("socket")
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
    tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_SECONDS)


class ConnectionPool:
    """Sends each request to one peer until it is answered, so requests must be idempotent.

    A request is sent again only after its connection failed. After a client-side timeout, the first copy
    could still execute behind a refused second copy.
    """

    def __init__(self, url: str, token: str, tls_context: ssl.SSLContext | None) -> None:
        self._url = urlsplit(url)
        self._tls_context = tls_context if self._url.scheme == "https" else None
        self._headers = (
            f"Host: {self._url.netloc}\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json\r\n"
        ).encode()
        self._connections: set[_Connection] = set()
        self._idle: list[_Connection] = []
        self._connecting: set[asyncio.Task[None]] = set()
        self._backlog: deque[Exchange] = deque()

    def post_request(self, path: bytes, headers: bytes, body: bytes, reply: Callable[[bytes], None]) -> None:
        fields = (path, self._headers, headers, len(body), body)
        self._dispatch_exchange((b"POST %b HTTP/1.1\r\n%b%bContent-Length: %d\r\n\r\n%b" % fields, reply))

    async def open_connection(self) -> None:
        """Add one connection, or raise `OSError`."""
        connection, host = _Connection(self), str(self._url.hostname)
        tls = TlsTransport(connection, self._tls_context, host) if self._tls_context else None
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            await asyncio.get_running_loop().create_connection(
                lambda: tls or connection, host, self._url.port or 0
            )
        if tls and not await asyncio.shield(tls.handshake):
            raise ConnectionError(tls.violation or "closed during the TLS handshake")
        # Not sooner: after a timeout, uvloop closes the transport without calling `connection_lost`.
        if connection.transport.is_closing():
            raise ConnectionError("closed before the first request")
        self._connections.add(connection)
        self.release_connection(connection)

    def close(self) -> None:
        self._backlog.clear()
        for task in self._connecting:
            task.cancel()
        for connection in list(self._connections):
            connection.exchange = None
            connection.transport.abort()

    def release_connection(self, connection: "_Connection") -> None:
        if self._backlog:
            connection.start_exchange(self._backlog.popleft())
        else:
            self._idle.append(connection)

    def remove_connection(self, connection: "_Connection") -> None:
        self._connections.discard(connection)
        if connection.exchange is not None:
            self._dispatch_exchange(connection.exchange)
        elif connection in self._idle:
            self._idle.remove(connection)

    def _dispatch_exchange(self, exchange: Exchange) -> None:
        while self._idle:
            connection = self._idle.pop()
            if not connection.transport.is_closing():
                connection.start_exchange(exchange)
                break
        else:
            self._backlog.append(exchange)
        if (missing_count := MIN_SPARE_COUNT + len(self._connections) // 4 - len(self._idle)) > 0:
            self._grow_pool(missing_count)

    def _grow_pool(self, missing_count: int) -> None:
        limit = min(missing_count, MAX_CONNECTING_COUNT, MAX_CONNECTION_COUNT - len(self._connections))
        if len(self._connecting) < limit:
            task = asyncio.create_task(self._try_connection())
            self._connecting.add(task)
            task.add_done_callback(self._finish_connecting)

    async def _try_connection(self) -> None:
        try:
            await self.open_connection()
        except OSError:
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    def _finish_connecting(self, task: asyncio.Task[None]) -> None:
        self._connecting.remove(task)
        self._grow_pool(len(self._backlog))


class _Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, pool: ConnectionPool) -> None:
        self.exchange: Exchange | None = None
        self._pool = pool
        self._body = b""
        self._parser = HttpResponseParser(self)

    def start_exchange(self, exchange: Exchange) -> None:
        self.exchange = exchange
        self.transport.write(exchange[0])

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        enable_keepalive(transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._pool.remove_connection(self)

    def data_received(self, data: bytes) -> None:
        self._parser.feed_data(data)

    def on_body(self, chunk: bytes) -> None:
        self._body += chunk

    def on_message_complete(self) -> None:
        exchange, body = self.exchange, self._body
        self.exchange, self._body = None, b""
        if exchange is None or not self._parser.should_keep_alive():
            self.transport.close()
        else:
            self._pool.release_connection(self)
        if exchange is not None:
            exchange[1](body)
