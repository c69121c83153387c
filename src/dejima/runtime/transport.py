"""Best-effort message delivery between the nodes of an alliance."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Protocol

from msgspec import msgpack

from dejima.config.model import Alliance
from dejima.config.publication import PUBLISHER_NAME
from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.connection import MAX_SEND_BUFFER_BYTES, Connection
from dejima.runtime.framing import MAX_FRAME_BYTES, NODE_GREETING, decode_payload
from dejima.runtime.gossip import GOSSIP_PREFIX, Gossip
from dejima.runtime.sockets import CONNECT_TIMEOUT_SECONDS, parse_address, start_listener
from dejima.runtime.tls import TlsIdentity

MIN_CONNECT_INTERVAL_SECONDS = 0.05
MAX_CONNECTIONS_PER_NODE = 4

logger = logging.getLogger(__name__)


class Receiver(Protocol):
    def handle_messages(self, sender: str, messages: list[Any]) -> None: ...

    def handle_unreachable(self, node: str) -> None: ...


@dataclass(slots=True)
class _Route:
    connections: list[Connection] = field(default_factory=list)
    """Established, oldest first. Sending uses the newest, since an older one may be half-open."""
    queued_payloads: list[bytes] = field(default_factory=list)
    queued_bytes: int = 0
    connect_task: asyncio.Task[None] | None = None
    """Set until the outbound connection is established or has failed."""
    next_connect_time: float = 0.0
    last_failure: str = ""

    def take_queued_payloads(self) -> list[bytes]:
        payloads, self.queued_payloads, self.queued_bytes = self.queued_payloads, [], 0
        return payloads


class Transport:
    """Opens connections on demand and uses each in both directions."""

    def __init__(
        self, alliance: Alliance, identity: TlsIdentity, decode_messages: Callable[[bytes], list[Any]]
    ) -> None:
        self.sent_frame_count = 0
        self.gossip: Gossip | None = None
        self._alliance = alliance
        self._identity = identity
        self._decode_messages = decode_messages
        self._encode_messages = msgpack.Encoder().encode
        self._routes: dict[str, _Route] = {}
        self._is_closed = False

    async def start(self, listen_address: str, receiver: Receiver) -> None:
        self._receiver = receiver
        self._listener = await start_listener(
            lambda: Connection(self, self._identity, NODE_GREETING), listen_address
        )

    def reload_alliance(self, alliance: Alliance) -> None:
        """Use the addresses of `alliance`, and close the connections with nodes that have moved."""
        previous, self._alliance = self._alliance, alliance
        for node, route in self._routes.items():
            if alliance.addresses.get(node) != previous.addresses.get(node):
                for connection in route.connections.copy():
                    connection.abort()

    def close(self) -> None:
        self._is_closed = True
        self._listener.close()
        for route in self._routes.values():
            if route.connect_task is not None:
                route.connect_task.cancel()
            for connection in route.connections:
                connection.abort()

    def send_messages(self, node: str, messages: list[Any]) -> None:
        """Send `messages` in one frame, without calling the receiver. They may be lost."""
        payload = self._encode_messages(messages)
        if len(payload) > MAX_FRAME_BYTES:
            self._split_frame(node, messages)
            return
        self.sent_frame_count += 1
        route = self._routes.get(node) or self._routes.setdefault(node, _Route())
        if route.connections:
            route.connections[-1].send_frame(payload)
            return
        if route.queued_bytes < MAX_SEND_BUFFER_BYTES:
            route.queued_payloads.append(payload)
            route.queued_bytes += len(payload)
        self._start_connect(node, route)

    def handle_established(self, connection: Connection) -> None:
        if self._is_closed:
            connection.abort()
        route = self._routes.setdefault(connection.node, _Route())
        route.connections.append(connection)
        for older_connection in route.connections[:-MAX_CONNECTIONS_PER_NODE]:
            older_connection.abort()
        if connection.is_outbound:
            route.connect_task = None
        if route.last_failure:
            route.last_failure = ""
            logger.info("connected", extra={"remote": connection.node})
        if self.gossip is not None:
            self.gossip.add_connection(connection)
        for payload in route.take_queued_payloads():
            connection.send_frame(payload)

    def handle_frame(self, connection: Connection, payload: bytes) -> None:
        if payload.startswith(GOSSIP_PREFIX) and self.gossip is not None:
            return self.gossip.handle_frame(connection, payload)
        if connection.node == PUBLISHER_NAME:
            raise ProtocolViolationError("the publisher sent a protocol message")
        self._receiver.handle_messages(connection.node, decode_payload(self._decode_messages, payload))

    def handle_closed(self, connection: Connection) -> None:
        if self._is_closed:
            return
        if connection.is_outbound and not connection.is_established:
            self._fail_connect(connection.node, connection.violation or "closed during the handshake")
            return
        if connection.violation:
            logger.warning(
                "connection_closed", extra={"remote": connection.node, "cause": connection.violation}
            )
        if connection.is_established:
            route = self._routes[connection.node]
            route.connections.remove(connection)
            if self.gossip is not None:
                self.gossip.connections.discard(connection)
            if not (route.connections or connection.violation or connection.node == PUBLISHER_NAME):
                self._start_connect(connection.node, route)  # A refusal detects a crash without a timeout.

    def _split_frame(self, node: str, messages: list[Any]) -> None:
        if len(messages) == 1:
            logger.error("message_too_large", extra={"remote": node, "max_frame_bytes": MAX_FRAME_BYTES})
            return
        for message in messages:
            self.send_messages(node, [message])

    def _start_connect(self, node: str, route: _Route) -> None:
        if route.connect_task is None and not self._is_closed:
            route.connect_task = asyncio.create_task(self._connect(node, route))

    async def _connect(self, node: str, route: _Route) -> None:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(route.next_connect_time - loop.time())
        route.next_connect_time = loop.time() + MIN_CONNECT_INTERVAL_SECONDS
        if node not in self._alliance.addresses:
            self._fail_connect(node, "alliance.toml does not list it")
            return
        host, port = parse_address(self._alliance.addresses[node])
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                # The placeholder protocol keeps a timeout from also being reported by `handle_closed`.
                stream, _ = await loop.create_connection(asyncio.Protocol, host, port)
        except OSError as error:
            self._fail_connect(node, error.strerror or type(error).__name__)
            return
        if stream.is_closing():
            self._fail_connect(node, "closed during the handshake")
            return
        connection = Connection(self, self._identity, NODE_GREETING, node, is_outbound=True)
        stream.set_protocol(connection)
        connection.connection_made(stream)

    def _fail_connect(self, node: str, cause: str) -> None:
        route = self._routes[node]
        route.connect_task = None
        if route.connections:
            return
        route.take_queued_payloads()
        if cause != route.last_failure:
            route.last_failure = cause
            logger.warning("connect_failed", extra={"remote": node, "cause": cause})
        self._receiver.handle_unreachable(node)
