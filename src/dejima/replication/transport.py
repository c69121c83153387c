"""The connections of a primary to other nodes. It opens them while it is a standby."""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from typing import Any, Self

from msgspec import msgpack

from dejima.config.launch import PeerLaunch
from dejima.config.neighbourhood import select_nearby_groups
from dejima.protocol import messages
from dejima.replication.confirmations import reports_state
from dejima.replication.primary import Primary
from dejima.runtime.connection import Connection
from dejima.runtime.framing import NODE_GREETING, Origin
from dejima.runtime.tls import TlsIdentity
from dejima.runtime.transport import Receiver, Transport

ANNOUNCE_RETRY_SECONDS = 1.0
RESERVE_RETRY_SECONDS = 2.0
MAX_HOLD_SECONDS = 2.0
READY_CHECK_SECONDS = 0.005


class PrimaryTransport(Transport):
    def __init__(self, launch: PeerLaunch, identity: TlsIdentity) -> None:
        decode_messages = msgpack.Decoder(list[messages.Message]).decode
        super().__init__(launch.alliance, identity, decode_messages, Origin(0, launch.replica_index, True))
        self._unannounced_nodes: set[str] = set()
        self._held_deltas: list[tuple[str, list[Any]]] | None = []

    async def keep_reserve_connections(self, receiver: Receiver) -> None:
        """Stay connected to the nodes that writes usually reach, so that a promotion needs no handshakes."""
        await super().start(None, receiver)
        alliance, name = self._alliance, self._identity.name
        peers = {name}.union(*(group.members for group in select_nearby_groups(alliance, name).values()))
        nodes = peers.union(*(alliance.witness_sets[alliance.peers[peer]] for peer in peers)) - {name}
        while True:
            for node in nodes & self._alliance.addresses.keys():
                self.connect_node(node)
            await asyncio.sleep(RESERVE_RETRY_SECONDS)

    def attach_primary(self, primary: Primary) -> Self:
        self._primary = primary
        return self

    async def start(self, listen_address: str | None, receiver: Receiver) -> None:
        self._receiver, self._greeting = receiver, Origin(self._primary.epoch).extend_greeting(NODE_GREETING)
        self.direct.epoch = self._primary.epoch
        self._unannounced_nodes = self._alliance.addresses.keys() - {self._identity.name}
        for route in self._routes.values():
            route.next_connect_time = 0.0
            for connection in route.connections:
                connection.send_frame(self._greeting)
        receiver.handle_failover(self._identity.name)
        await super().start(listen_address, receiver)

    async def announce_epoch(self, is_ready: Callable[[], bool]) -> None:
        """Connect to every node once, because its connection to a paused primary would otherwise stay open.

        Deltas wait until `is_ready`, so that the start does not refuse them.
        """
        deadline = time.monotonic() + MAX_HOLD_SECONDS
        while not is_ready() and time.monotonic() < deadline:
            await asyncio.sleep(READY_CHECK_SECONDS)
        held_deltas, self._held_deltas = self._held_deltas, None
        for sender, deltas in held_deltas or ():
            super()._deliver_messages(sender, deltas)
        for node in self._unannounced_nodes:
            self.connect_node(node)
        while self._unannounced_nodes:
            await asyncio.sleep(ANNOUNCE_RETRY_SECONDS)
            self._unannounced_nodes &= self._alliance.addresses.keys()
            for node in self._unannounced_nodes:
                for connection in self._routes[node].connections.copy():
                    connection.abort()  # It has not answered, so it may lead to a paused former primary.
                self.connect_node(node)

    def send_messages(self, node: str, messages: list[Any]) -> None:
        if any(map(reports_state, messages)):
            self._primary.confirm_epoch(partial(self._send_if_confirmed, node, messages))
        else:
            super().send_messages(node, messages)

    def handle_established(self, connection: Connection) -> None:
        if connection.origin.replica_index < 0:
            self._unannounced_nodes.discard(connection.node)
        if connection.greeting != self._greeting:
            connection.greeting = self._greeting
            connection.send_frame(self._greeting)
        super().handle_established(connection)

    def _send_if_confirmed(self, node: str, messages: list[Any], is_confirmed: bool) -> None:
        if is_confirmed:
            super().send_messages(node, messages)

    def _deliver_messages(self, sender: str, received: list[Any]) -> None:
        self._unannounced_nodes.discard(sender)
        if self._held_deltas is not None:
            self._held_deltas.append((sender, [each for each in received if type(each) is messages.Delta]))
            received = [each for each in received if type(each) is not messages.Delta]
        super()._deliver_messages(sender, received)
