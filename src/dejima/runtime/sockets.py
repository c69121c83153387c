"""TCP settings of the connections between nodes."""

import asyncio
import socket
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from dejima.errors import DejimaError

CONNECT_TIMEOUT_SECONDS = 1.0
HANDSHAKE_TIMEOUT_SECONDS = 5.0
ACKNOWLEDGEMENT_TIMEOUT_MS = 2000
"""Linux retransmits after 0.2, 0.6 and 1.4 s, so a healed partition is noticed within 0.8 s."""
KEEPALIVE_SECONDS = 10

_resolver = ThreadPoolExecutor(64, thread_name_prefix="resolver")
"""The event loop runs only two lookups at a time, and each waits for seconds if a name server is silent."""


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)


def configure_socket(connection: socket.socket) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, ACKNOWLEDGEMENT_TIMEOUT_MS)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, KEEPALIVE_SECONDS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, KEEPALIVE_SECONDS)


async def open_stream(address: str) -> asyncio.Transport:
    """Connect with a placeholder protocol, or raise `OSError`. Each resolved address has its own timeout."""
    loop = asyncio.get_running_loop()
    resolve = partial(socket.getaddrinfo, *parse_address(address), type=socket.SOCK_STREAM)
    try:
        entries = resolve(flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        entries = await loop.run_in_executor(_resolver, resolve)
    for *_, (host, port, *_) in entries:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                return (await loop.create_connection(asyncio.Protocol, str(host), int(port)))[0]
        except OSError as error:
            last_error = error
    raise last_error


async def start_listener(create_protocol: Callable[[], asyncio.Protocol], address: str) -> asyncio.Server:
    host, port = parse_address(address)
    try:
        return await asyncio.get_running_loop().create_server(create_protocol, host, port, backlog=1024)
    except OSError as error:
        raise DejimaError(f"cannot listen on {address}: {error.strerror}") from error
