"""Connections that lead past a peer's main process, to or from one of its workers.

Each message of an attempt has a slot, and each slot belongs to one process of a peer. A direct connection
only saves hops: without one, a message takes the connection between the two main processes, and a process
that receives a message of another's slot forwards it.

A worker opens one to the node's ordinary address, and sends a slot as a single byte. The main process there
passes the socket to that slot's process, which echoes the byte. TLS and the greetings follow.
"""

import asyncio
import logging
import socket
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from time import monotonic
from typing import Any

from msgspec import msgpack

from dejima.config.model import Alliance
from dejima.config.publication import PUBLISHER_NAME
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.workers.slots import SLOT_COUNT
from dejima.runtime.connection import Connection
from dejima.runtime.framing import DIRECT_GREETING, MAX_FRAME_BYTES, Origin, decode_payload
from dejima.runtime.sockets import CONNECT_TIMEOUT_SECONDS, open_stream
from dejima.runtime.tls import TlsIdentity

MAIN_SLOT = SLOT_COUNT
"""That of the messages without a slot. Every slot differs from 22, the first byte of a TLS handshake."""
ALL_SLOTS = (2 << MAIN_SLOT) - 1
SLOTS_PREFIX = b"\x0b"
"""Starts a frame with the sender's slot mask. No message starts with an integer."""
SWEEP_INTERVAL_SECONDS = 1.0
MIN_RELAYED_FRAME_COUNT = 5
"""A worker connects to a node once that many frames within one sweep interval had no direct connection."""
MAX_IDLE_SWEEP_COUNT = 60
MAX_CONNECTIONS_PER_NODE = 2 * SLOT_COUNT
"""Both sides may open one for the same slot at the same time."""
MAX_OUTBOUND_CONNECTION_COUNT = 256
MAX_RESENT_FRAME_COUNT = 256
MAX_RESENT_FRAME_BYTES = 16 << 10
RESEND_MARGIN_SECONDS = 0.1
"""A frame that was sent this long before the other side's last one counts as handled."""
MAX_RESENT_AGE_SECONDS = 5.0

SlotFunction = Callable[[str, str, Any], int | None]
"""Takes a sender, a receiver and a message. Returns None for a message to the main process."""

logger = logging.getLogger(__name__)


class _DirectConnection(Connection):
    def __init__(self, *arguments: Any, is_outbound: bool) -> None:
        super().__init__(*arguments, is_outbound=is_outbound)
        self.remote_slot_mask = 0
        self.requested_slot = 0
        self.idle_sweep_count = 0
        self.held_payloads: list[bytes] = []
        self.receive_time = 0.0
        self.sent_payloads: deque[tuple[float, bytes]] = deque(maxlen=MAX_RESENT_FRAME_COUNT)
        """With their times. The other process may be killed or replaced before it has handled them."""

    def list_unanswered_payloads(self) -> list[bytes]:
        min_time = max(self.receive_time - RESEND_MARGIN_SECONDS, monotonic() - MAX_RESENT_AGE_SECONDS)
        return [payload for send_time, payload in self.sent_payloads if send_time >= min_time]

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    @property
    def is_expiring(self) -> bool:
        """Its opener has withdrawn its slots, and closes it once the other side has stopped sending."""
        return self.is_outbound and self.idle_sweep_count >= MAX_IDLE_SWEEP_COUNT


_EMPTY_TABLE: list[_DirectConnection | None] = [None] * (MAIN_SLOT + 1)


class DirectConnections:
    """The direct connections of one process. Implements `ConnectionHandler`."""

    def __init__(
        self,
        alliance: Alliance,
        identity: TlsIdentity,
        get_slot: SlotFunction,
        decode_messages: Callable[[bytes], list[Any]],
        deliver_messages: Callable[[str, list[Any]], None],
        relay_messages: Callable[[str, list[Any]], None],
    ) -> None:
        """`relay_messages` sends through the connection between the main processes."""
        self.tables: dict[str, list[_DirectConnection | None]] = {}
        """By node and slot. A node without a usable connection has no entry."""
        self.epoch = 0
        """Of this peer's primary."""
        self.is_current: Callable[[], bool] = lambda: True
        """False while a revocation or a newer epoch may be on its way to this process."""
        self.node_epochs: dict[str, int] = {}
        self.sent_frame_count = 0
        self._alliance = alliance
        self._identity = identity
        self._get_slot = get_slot
        self._decode_messages = decode_messages
        self._encode_messages = msgpack.Encoder().encode
        self._deliver_messages = deliver_messages
        self._relay_messages = relay_messages
        self._slot_mask = ALL_SLOTS
        self._connections: dict[str, list[_DirectConnection]] = {}
        """Established, oldest first."""
        self._relayed_frame_counts: Counter[str] = Counter()
        self._connecting_nodes: set[str] = set()
        self._tasks: set[asyncio.Task[Any]] = set()
        self._sweep_timer: asyncio.TimerHandle | None = None
        self._is_closed = False

    def set_slot_mask(self, slot_mask: int) -> None:
        """Tell the other nodes which slots this process owns."""
        if slot_mask != self._slot_mask:
            self._slot_mask = slot_mask
            for connection in self._list_connections():
                self._announce_slots(connection)

    def raise_node_epoch(self, node: str, epoch: int) -> None:
        """Close and refuse the connections with the former primaries of `node`."""
        self.node_epochs[node] = epoch
        for connection in self._connections.get(node, ()):
            if self._is_replaced(connection):
                connection.abort()

    def reload_alliance(self, alliance: Alliance) -> None:
        previous, self._alliance = self._alliance, alliance
        for connection in self._list_connections():
            if alliance.list_addresses(connection.node) != previous.list_addresses(connection.node):
                connection.abort()

    def close(self) -> None:
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        for connection in self._list_connections():
            connection.abort()

    def send_messages(self, node: str, messages: list[Any], *, may_connect: bool = False) -> None:
        """Send one frame per connection, and relay the messages that have none."""
        table = self.tables.get(node, _EMPTY_TABLE) if self.is_current() else _EMPTY_TABLE
        name, get_slot, missing_slot = self._identity.name, self._get_slot, None
        frames: dict[_DirectConnection | None, list[Any]] = {}
        for message in messages:
            if (slot := get_slot(name, node, message)) is None:
                slot = MAIN_SLOT
            if (connection := table[slot]) is None:
                missing_slot = slot
            frames.setdefault(connection, []).append(message)
        for connection, frame in frames.items():
            if connection is None or len(payload := self._encode_messages(frame)) > MAX_FRAME_BYTES:
                self._relay_messages(node, frame)
                continue
            self.sent_frame_count += 1
            connection.idle_sweep_count = 0
            connection.send_frame(payload)
            if len(payload) <= MAX_RESENT_FRAME_BYTES:
                connection.sent_payloads.append((monotonic(), payload))
        if may_connect and missing_slot is not None:
            self._count_relayed_frame(node, missing_slot)

    def adopt_socket(self, slot: int, accepted_socket: socket.socket) -> None:
        """Take over a connection that has asked for `slot`, and has sent nothing else."""

        async def start_connection() -> None:
            with suppress(OSError), accepted_socket:
                accepted_socket.send(bytes([slot]), socket.MSG_DONTWAIT)
                await asyncio.get_running_loop().connect_accepted_socket(
                    lambda: self._create_connection("", is_outbound=False), accepted_socket.dup()
                )

        self._start_task(start_connection())

    def deliver_held_frames(self) -> None:
        """Call this when `is_current` or the protocol level may have changed."""
        for connection in self._list_connections():
            payloads, connection.held_payloads = connection.held_payloads, []
            try:
                for payload in () if connection.is_closing() else payloads:
                    self.handle_frame(connection, payload)
            except ProtocolViolationError as error:
                connection.abort(str(error))

    def handle_established(self, connection: Any) -> None:
        node, origin = connection.node, connection.origin
        connections = self._connections.setdefault(node, [])
        connections.append(connection)
        if self._is_closed or self._is_replaced(connection):
            connection.abort()
            return
        if node == PUBLISHER_NAME or origin.replica_index >= 0:
            raise ProtocolViolationError("only a node's primary may open a direct connection")
        for older_connection in connections[:-MAX_CONNECTIONS_PER_NODE]:
            older_connection.abort()
        self._announce_slots(connection)
        self._schedule_sweep()

    def handle_frame(self, connection: Any, payload: bytes) -> None:
        if (
            connection.held_payloads
            or connection.capabilities.level > self._identity.levels.level
            or not self.is_current()
        ):
            connection.held_payloads.append(payload)
            return
        connection.receive_time = monotonic()
        if payload.startswith(SLOTS_PREFIX):
            return self._handle_slots(connection, int.from_bytes(payload[1:3]))
        if not connection.is_expiring:
            connection.idle_sweep_count = 0
        self._deliver_messages(connection.node, decode_payload(self._decode_messages, payload))

    def handle_closed(self, connection: Any) -> None:
        node = connection.node
        if connection.is_outbound:
            self._connecting_nodes.discard(node)
        if connection.violation and not self._is_closed:
            logger.warning("connection_closed", extra={"remote": node, "cause": connection.violation})
        if connection.is_established:
            self._connections[node].remove(connection)
            self._update_table(node)
            for payload in () if self._is_closed else connection.list_unanswered_payloads():
                self._relay_messages(node, self._decode_messages(payload))

    def _list_connections(self) -> list[_DirectConnection]:
        return [connection for connections in self._connections.values() for connection in connections]

    def _is_replaced(self, connection: _DirectConnection) -> bool:
        node = connection.node
        return node in self._alliance.standby_addresses and connection.origin.epoch < self.node_epochs.get(
            node, 0
        )

    def _create_connection(self, node: str, *, is_outbound: bool) -> _DirectConnection:
        greeting = Origin(self.epoch).extend_greeting(DIRECT_GREETING)
        return _DirectConnection(self, self._identity, greeting, node, is_outbound=is_outbound)

    def _start_task(self, coroutine: Any) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)

    def _announce_slots(self, connection: _DirectConnection) -> None:
        connection.send_frame(SLOTS_PREFIX + (0 if connection.is_expiring else self._slot_mask).to_bytes(2))

    def _handle_slots(self, connection: _DirectConnection, slot_mask: int) -> None:
        if slot_mask == connection.remote_slot_mask:
            return
        connection.remote_slot_mask = slot_mask
        self._update_table(connection.node)
        if connection.is_outbound and slot_mask >> connection.requested_slot & 1:
            self._connecting_nodes.discard(connection.node)
            self._relayed_frame_counts[connection.node] = 0

    def _update_table(self, node: str) -> None:
        """Use the newest connection of each slot, since an older one may be half-open."""
        table = _EMPTY_TABLE.copy()
        for connection in self._connections[node]:
            for slot in range(len(table)):
                if connection.remote_slot_mask >> slot & 1 and not connection.is_expiring:
                    table[slot] = connection
        self.tables[node] = table
        if not any(table):
            del self.tables[node]

    def _count_relayed_frame(self, node: str, slot: int) -> None:
        self._relayed_frame_counts[node] += 1
        self._schedule_sweep()
        if self._relayed_frame_counts[node] != MIN_RELAYED_FRAME_COUNT or node in self._connecting_nodes:
            return
        outbound_count = sum(each.is_outbound for each in self._list_connections())
        if outbound_count + len(self._connecting_nodes) < MAX_OUTBOUND_CONNECTION_COUNT:
            self._connecting_nodes.add(node)
            self._start_task(self._connect(node, slot))

    async def _connect(self, node: str, slot: int) -> None:
        """Only a primary echoes the slot. The main process reports a node that is unreachable."""
        for address in self._alliance.list_addresses(node):
            if (stream := await _request_slot(address, slot)) is not None:
                connection = self._create_connection(node, is_outbound=True)
                connection.requested_slot = slot
                stream.set_protocol(connection)
                return connection.connection_made(stream)
        self._connecting_nodes.discard(node)

    def _schedule_sweep(self) -> None:
        if self._sweep_timer is None:
            loop = asyncio.get_running_loop()
            self._sweep_timer = loop.call_later(SWEEP_INTERVAL_SECONDS, self._sweep_connections)

    def _sweep_connections(self) -> None:
        self._sweep_timer = None
        self._relayed_frame_counts.clear()
        for connection in self._list_connections():
            self._schedule_sweep()
            was_expiring = connection.is_expiring
            connection.idle_sweep_count += 1
            if connection.is_outbound:
                self._connecting_nodes.discard(connection.node)  # It may have reached another slot's process.
            if was_expiring or (connection.held_payloads and self.is_current()):
                connection.abort()  # The main process has not accepted the other side's protocol level.
            elif connection.is_expiring:
                self._update_table(connection.node)
                self._announce_slots(connection)


class _EchoReader(asyncio.Protocol):
    def __init__(self) -> None:
        self.data: asyncio.Future[bytes] = asyncio.get_running_loop().create_future()

    def data_received(self, data: bytes) -> None:
        if not self.data.done():
            self.data.set_result(data)

    def connection_lost(self, error: Exception | None) -> None:
        self.data_received(b"")


async def _request_slot(address: str, slot: int) -> asyncio.Transport | None:
    """Return a stream that is ready for the handshake, or None."""
    try:
        stream = await open_stream(address)
    except OSError:
        return None
    is_accepted = False
    try:
        with suppress(TimeoutError):
            if not stream.is_closing():
                stream.set_protocol(reader := _EchoReader())
                stream.write(preamble := bytes([slot]))
                echo = await asyncio.wait_for(reader.data, CONNECT_TIMEOUT_SECONDS)
                is_accepted = echo == preamble and not stream.is_closing()
    finally:
        if not is_accepted:
            stream.abort()
    return stream if is_accepted else None


class PreambleReader(asyncio.Protocol):
    """Tells a direct connection from an ordinary one, whose first byte is that of a TLS record."""

    def __init__(self, connection: Connection, pass_socket: Callable[[int, socket.socket], None]) -> None:
        """`connection` applies the limits on handshakes meanwhile. `pass_socket` must close the socket."""
        self._connection = connection
        self._pass_socket = pass_socket

    def connection_made(self, transport: Any) -> None:
        self._transport = transport
        self._connection.connection_made(transport)

    def connection_lost(self, error: Exception | None) -> None:
        self._connection.connection_lost(error)

    def data_received(self, data: bytes) -> None:
        if len(data) > 1 or data[0] > MAIN_SLOT:
            self._transport.set_protocol(self._connection)
            return self._connection.data_received(data)
        with suppress(OSError):
            self._pass_socket(data[0], self._transport.get_extra_info("socket").dup())
        self._transport.abort()
