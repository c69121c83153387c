"""Best-effort message delivery between the nodes of an alliance."""

import asyncio
import logging
import socket
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Protocol

from msgspec import msgpack

from dejima.config.model import FAILOVER_TIMEOUT_SECONDS, Alliance
from dejima.config.publication import PUBLISHER_NAME
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.workers.slots import get_slot
from dejima.runtime.connection import MAX_SEND_BUFFER_BYTES, Connection
from dejima.runtime.direct_connections import (
    MAX_RESENT_FRAME_BYTES,
    MAX_RESENT_FRAME_COUNT,
    DirectConnections,
    PreambleReader,
    SlotFunction,
)
from dejima.runtime.framing import MAX_FRAME_BYTES, NODE_GREETING, Origin, check_greeting, decode_payload
from dejima.runtime.gossip import GOSSIP_PREFIX, Gossip
from dejima.runtime.sockets import open_stream, start_listener
from dejima.runtime.tls import TlsIdentity

MIN_CONNECT_INTERVAL_SECONDS = 0.05
MIN_SEARCH_INTERVAL_SECONDS = 1.0
"""Each search for a primary costs its standbys a handshake."""
MAX_CONNECTIONS_PER_NODE = 4
CONNECT_BURST_COUNT = 128
CONNECT_SPACING_SECONDS = 0.002
"""Between the connections after a burst. The handshakes with a wide group then leave time for other work."""
_RESERVE_SUFFIX = "/reserve"

logger = logging.getLogger(__name__)


class Receiver(Protocol):
    def handle_messages(self, sender: str, messages: list[Any]) -> None: ...

    def handle_unreachable(self, node: str) -> None: ...

    def handle_failover(self, node: str) -> None: ...


@dataclass(slots=True)
class _Route:
    connections: list[Connection] = field(default_factory=list)
    """Established, oldest first. Sending uses the newest, since an older one may be half-open."""
    queued_payloads: list[bytes] = field(default_factory=list)
    queued_bytes: int = 0
    queue_start_time: float = 0.0
    epoch: int = 0
    """Of the node's latest primary."""
    connect_tasks: dict[str, asyncio.Task[None]] = field(default_factory=dict)
    """By address, until the outbound connection is established or has failed."""
    next_connect_time: float = 0.0
    last_failure: str = ""
    sent_payloads: deque[bytes] = field(default_factory=lambda: deque(maxlen=MAX_RESENT_FRAME_COUNT))
    """The frames to a primary since its last one. Its successor gets them again."""

    def take_queued_payloads(self) -> list[bytes]:
        payloads, self.queued_payloads, self.queued_bytes = self.queued_payloads, [], 0
        return payloads


class Transport:
    """Opens connections on demand and uses each in both directions."""

    def __init__(
        self,
        alliance: Alliance,
        identity: TlsIdentity,
        decode_messages: Callable[[bytes], list[Any]],
        origin: Origin | None = None,
        get_slot: SlotFunction = get_slot,
    ) -> None:
        self._greeting = origin.extend_greeting(NODE_GREETING) if origin else NODE_GREETING
        self._listener: asyncio.Server | None = None
        self.sent_frame_count = 0
        self.gossip: Gossip | None = None
        self._alliance = alliance
        self._identity = identity
        self._decode_messages = decode_messages
        self._encode_messages = msgpack.Encoder().encode
        self._routes: dict[str, _Route] = {}
        self._is_closed = False
        self._connect_slot_time = 0.0
        self.direct = DirectConnections(
            alliance, identity, get_slot, decode_messages, self._deliver_messages, self._send_frame
        )
        self.pass_socket: Callable[[int, socket.socket], None] = self.direct.adopt_socket
        """Gives an accepted direct connection to the process that owns its slot."""
        self.on_epoch_raised: Callable[[], None] = lambda: None

    async def start(self, listen_address: str | None, receiver: Receiver) -> None:
        self._receiver = receiver
        if listen_address is not None:
            self._listener = await start_listener(self._accept_connection, listen_address)

    def _accept_connection(self) -> asyncio.Protocol:
        return PreambleReader(Connection(self, self._identity, self._greeting), self.pass_socket)

    def reload_alliance(self, alliance: Alliance) -> None:
        """Use the addresses of `alliance`, and close the connections with nodes that have moved."""
        previous, self._alliance = self._alliance, alliance
        self.direct.reload_alliance(alliance)
        for node, route in self._routes.items():
            if alliance.list_addresses(node) != previous.list_addresses(node):
                for connection in route.connections.copy():
                    connection.abort()

    def close(self) -> None:
        self._is_closed = True
        self.direct.close()
        if self._listener is not None:
            self._listener.close()
        for route in self._routes.values():
            for task in route.connect_tasks.values():
                task.cancel()
            for connection in route.connections:
                connection.abort()

    def send_messages(self, node: str, messages: list[Any]) -> None:
        """Send `messages` in one frame per connection, without calling the receiver. They may be lost."""
        if node in self.direct.tables:
            self.direct.send_messages(node, messages)
        else:
            self._send_frame(node, messages)

    def _send_frame(self, node: str, messages: list[Any]) -> None:
        payload = self._encode_messages(messages)
        if len(payload) > MAX_FRAME_BYTES:
            self._split_frame(node, messages)
            return
        self.sent_frame_count += 1
        route = self._routes.get(node) or self._routes.setdefault(node, _Route())
        if route.connections:
            route.connections[-1].send_frame(payload)
            if route.epoch and len(payload) <= MAX_RESENT_FRAME_BYTES:
                route.sent_payloads.append(payload)
            return
        if not route.queued_payloads:
            route.queue_start_time = time.monotonic()
        if route.queued_bytes < MAX_SEND_BUFFER_BYTES:
            route.queued_payloads.append(payload)
            route.queued_bytes += len(payload)
        self.connect_node(node)

    def handle_established(self, connection: Connection) -> None:
        if self._is_closed:
            connection.abort()
        route = self._routes.setdefault(_get_route_name(connection), _Route())
        if connection.origin.epoch < route.epoch and connection.node in self._alliance.standby_addresses:
            connection.is_established = False
            raise ProtocolViolationError(f"the primary of epoch={connection.origin.epoch} has been replaced")
        if connection.origin.epoch > route.epoch:
            if route.epoch:
                self._receiver.handle_failover(connection.node)
            route.epoch = connection.origin.epoch
            route.queued_payloads[:0] = route.sent_payloads
            if connection.origin.replica_index < 0:
                self.direct.raise_node_epoch(connection.node, route.epoch)
                self.on_epoch_raised()
            for older_connection in route.connections.copy():
                older_connection.abort()
        route.connections.append(connection)
        for older_connection in route.connections[:-MAX_CONNECTIONS_PER_NODE]:
            older_connection.abort()
        if connection.is_outbound:
            del route.connect_tasks[connection.address]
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
        epoch, replica_index, is_reserve = connection.origin
        if is_reserve:
            return self._activate_reserve(connection, check_greeting(payload, NODE_GREETING))
        if epoch:
            self._routes[connection.node].sent_payloads.clear()
        sender = connection.node if replica_index < 0 else _get_route_name(connection)
        self._deliver_messages(sender, decode_payload(self._decode_messages, payload))

    def _activate_reserve(self, connection: Connection, origin: Origin) -> None:
        self._routes[_get_route_name(connection)].connections.remove(connection)
        if self.gossip is not None:
            self.gossip.connections.discard(connection)
        connection.origin, connection.is_outbound = origin, False
        self.handle_established(connection)
        connection.send_frame(self._encode_messages([]))

    def _deliver_messages(self, sender: str, received: list[Any]) -> None:
        self._receiver.handle_messages(sender, received)

    def handle_closed(self, connection: Connection) -> None:
        if self._is_closed:
            return
        if connection.is_outbound and not connection.is_established:
            self._fail_connect(
                connection.node, connection.address, connection.violation or "closed during the handshake"
            )
            return
        if connection.violation:
            logger.warning(
                "connection_closed", extra={"remote": connection.node, "cause": connection.violation}
            )
        if connection.is_established:
            route = self._routes[node := _get_route_name(connection)]
            route.connections.remove(connection)
            if self.gossip is not None:
                self.gossip.connections.discard(connection)
            if not (route.connections or connection.violation or connection.node == PUBLISHER_NAME):
                self.connect_node(node)  # A refusal detects a crash without a timeout.

    def _split_frame(self, node: str, messages: list[Any]) -> None:
        if len(messages) == 1:
            logger.error("message_too_large", extra={"remote": node, "max_frame_bytes": MAX_FRAME_BYTES})
            return
        for message in messages:
            self._send_frame(node, [message])

    def connect_node(self, node: str) -> None:
        """Try every address of `node`. Only its primary accepts, and a new one connects by itself."""
        route = self._routes.setdefault(node, _Route())
        addresses = self._alliance.list_addresses(node) or [""]
        new_addresses = [
            address
            for index, address in enumerate(addresses)
            if address not in route.connect_tasks and not self._is_known_standby(node, index)
        ]
        if self._is_closed or route.connections or "/" in node or not new_addresses:
            return
        now = asyncio.get_running_loop().time()
        connect_time = max(now, route.next_connect_time)
        for address in new_addresses:
            route.connect_tasks[address] = asyncio.create_task(
                self._connect(node, address, connect_time - now)
            )

    def _is_known_standby(self, node: str, index: int) -> bool:
        """The handshakes of all nodes would delay its promotion, which it announces by itself."""
        reserve = self._routes.get(f"{node}/{index}{_RESERVE_SUFFIX}")
        return reserve is not None and bool(reserve.connections) and self._is_failing_over(node)

    def _is_failing_over(self, node: str) -> bool:
        route = self._routes[node]
        return node in self._alliance.standby_addresses and (
            not route.queued_payloads or time.monotonic() < route.queue_start_time + FAILOVER_TIMEOUT_SECONDS
        )

    async def _connect(self, node: str, address: str, delay_seconds: float) -> None:
        loop = asyncio.get_running_loop()
        await asyncio.sleep(delay_seconds)
        burst_start_time = loop.time() - CONNECT_BURST_COUNT * CONNECT_SPACING_SECONDS
        self._connect_slot_time = max(self._connect_slot_time, burst_start_time) + CONNECT_SPACING_SECONDS
        if self._connect_slot_time > loop.time():
            await asyncio.sleep(self._connect_slot_time - loop.time())
        has_standbys = node in self._alliance.standby_addresses
        interval_seconds = MIN_SEARCH_INTERVAL_SECONDS if has_standbys else MIN_CONNECT_INTERVAL_SECONDS
        self._routes[node].next_connect_time = loop.time() + interval_seconds
        if not address:
            self._fail_connect(node, address, "alliance.toml does not list it")
            return
        try:
            stream = await open_stream(address)  # A timeout must not also be reported by `handle_closed`.
        except OSError as error:
            self._fail_connect(node, address, error.strerror or type(error).__name__)
            return
        if stream.is_closing():
            self._fail_connect(node, address, "closed during the handshake")
            return
        connection = Connection(self, self._identity, self._greeting, node, is_outbound=True)
        connection.address = address
        stream.set_protocol(connection)
        connection.connection_made(stream)

    def _fail_connect(self, node: str, address: str, cause: str) -> None:
        """Messages to a peer with standbys wait for its next primary."""
        route = self._routes[node]
        del route.connect_tasks[address]
        if route.connections or self._is_failing_over(node):
            return
        route.take_queued_payloads()
        if cause != route.last_failure:
            route.last_failure = cause
            logger.warning("connect_failed", extra={"remote": node, "cause": cause})
        self._receiver.handle_unreachable(node)


def _get_route_name(connection: Connection) -> str:
    index = connection.origin.replica_index
    suffix = _RESERVE_SUFFIX if connection.origin.is_reserve else ""
    return connection.node if index < 0 else f"{connection.node}/{index}{suffix}"
