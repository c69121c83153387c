"""The connections of a primary to other nodes."""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from dejima.config.model import Alliance
from dejima.protocol import messages
from dejima.replication.confirmations import reports_state
from dejima.replication.primary import Primary
from dejima.runtime.connection import Connection
from dejima.runtime.framing import Origin
from dejima.runtime.tls import TlsIdentity
from dejima.runtime.transport import Transport

ANNOUNCE_RETRY_SECONDS = 1.0
MAX_HOLD_SECONDS = 2.0
READY_CHECK_SECONDS = 0.005


class PrimaryTransport(Transport):
    def __init__(
        self,
        primary: Primary,
        alliance: Alliance,
        identity: TlsIdentity,
        decode_messages: Callable[[bytes], list[Any]],
    ) -> None:
        super().__init__(alliance, identity, decode_messages, Origin(epoch=primary.epoch))
        self._primary = primary
        self._unannounced_nodes = alliance.addresses.keys() - {identity.name}
        self._held_deltas: list[tuple[str, list[Any]]] | None = []

    async def announce_epoch(self, is_ready: Callable[[], bool]) -> None:
        """Connect to every node once, because its connection to a paused primary would otherwise stay open.

        Deltas wait until `is_ready`, so that the start does not refuse them.
        """
        for node in self._unannounced_nodes:
            self.connect_node(node)
        deadline = time.monotonic() + MAX_HOLD_SECONDS
        while not is_ready() and time.monotonic() < deadline:
            await asyncio.sleep(READY_CHECK_SECONDS)
        held_deltas, self._held_deltas = self._held_deltas, None
        for sender, deltas in held_deltas or ():
            super()._deliver_messages(sender, deltas)
        while self._unannounced_nodes:
            await asyncio.sleep(ANNOUNCE_RETRY_SECONDS)
            self._unannounced_nodes &= self._alliance.addresses.keys()
            for node in self._unannounced_nodes:
                self.connect_node(node)

    def send_messages(self, node: str, messages: list[Any]) -> None:
        if any(map(reports_state, messages)):
            self._primary.confirm_epoch(partial(self._send_if_confirmed, node, messages))
        else:
            super().send_messages(node, messages)

    def handle_established(self, connection: Connection) -> None:
        self._unannounced_nodes.discard(connection.node)
        super().handle_established(connection)

    def _send_if_confirmed(self, node: str, messages: list[Any], is_confirmed: bool) -> None:
        if is_confirmed:
            super().send_messages(node, messages)

    def _deliver_messages(self, sender: str, received: list[Any]) -> None:
        if self._held_deltas is not None:
            self._held_deltas.append((sender, [each for each in received if type(each) is messages.Delta]))
            received = [each for each in received if type(each) is not messages.Delta]
        super()._deliver_messages(sender, received)
