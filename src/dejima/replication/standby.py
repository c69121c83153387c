"""A replica that is not the primary: a mirror whose snapshot is the database that it would take over with."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from msgspec import msgpack

from dejima.protocol.interface import ProtocolViolationError
from dejima.replication import messages
from dejima.replication.unlogged_state import UnloggedStateStore
from dejima.runtime.connection import Connection
from dejima.runtime.mirror_protocol import MirrorRequest, RequestChunk, RetainSegments
from dejima.runtime.mirror_server import MirrorServer
from dejima.runtime.tls import TlsIdentity
from dejima.storage.mirror import DirectoryMirror


class StandbyServer(MirrorServer):
    def __init__(
        self,
        mirror: DirectoryMirror,
        identity: TlsIdentity,
        failure: asyncio.Future[BaseException],
        state_store: UnloggedStateStore,
        probe_database: Callable[[], Awaitable[bool]],
    ) -> None:
        super().__init__(mirror, identity, failure)
        self._decoder = msgpack.Decoder(MirrorRequest | RequestChunk | messages.StandbyRequest)
        self._state_store = state_store
        self._probe_database = probe_database
        self._probe_task: asyncio.Task[None] | None = None
        self.epoch = 0
        """The latest that this process has heard of."""
        self.is_verified = False
        """A primary has compared this disk with its own since this process started."""
        self.has_met_primary = False
        self.is_campaigning = False
        self.wants_switchover = False
        self.silent_tick_count = 0
        self.has_lost_primary = asyncio.Event()
        self._keep_alive_connection: Connection | None = None
        self._connections: set[Connection] = set()

    def describe_state(self) -> messages.StandbyState:
        mirror = self._mirror
        return messages.StandbyState(
            mirror.next_sequence,
            self.is_verified,
            self.wants_switchover,
            mirror.has_snapshot(),
            self._state_store.is_outdated(),
        )

    def adopt_epoch(self, epoch: int) -> None:
        """Stop following earlier primaries, and give that of a new `epoch` a whole timeout to connect."""
        if epoch > self.epoch:
            self.epoch, self.silent_tick_count, self.wants_switchover = epoch, 0, False
            self._keep_alive_connection = None
            self.has_lost_primary.clear()
            self.close_connection()

    def close(self) -> None:
        for connection in list(self._connections):
            connection.abort()

    def handle_established(self, connection: Connection) -> None:
        self._connections.add(connection)

    def handle_closed(self, connection: Connection) -> None:
        """Other nodes look for the primary at every address, so a refused connection is not logged."""
        self._connections.discard(connection)
        if connection is self._keep_alive_connection:
            self.has_lost_primary.set()

    async def _answer_probe(self, connection: Connection) -> None:
        state = self.describe_state()
        state.is_database_reachable = await self._probe_database()
        if connection in self._connections:
            connection.send_frame(msgpack.encode(state))

    def _handle_request(self, connection: Connection, request: Any) -> None:
        match request:
            case messages.Follow(epoch) | messages.KeepAlive(epoch) if epoch < self.epoch:
                raise ProtocolViolationError(f"{epoch=} has ended")
            case messages.Follow() if self.is_campaigning:
                raise ProtocolViolationError("this standby is taking over")
            case messages.Follow(epoch):
                self.adopt_epoch(epoch)
                super().handle_established(connection)
            case messages.KeepAlive(epoch):
                self.adopt_epoch(epoch)
                self._keep_alive_connection, self.silent_tick_count = connection, 0
                self.has_met_primary = True
                self.has_lost_primary.clear()
            case messages.Inspect(epoch):
                self.adopt_epoch(epoch)
            case messages.RequestSwitchover():
                self.wants_switchover = self.is_verified and not self._state_store.is_outdated()
            case messages.StoreUnloggedState(state) if connection is self._keep_alive_connection:
                try:
                    self._state_store.store_state(state)
                except OSError as error:
                    return self._failure.set_result(error)
            case messages.ProbeDatabase():
                self._probe_task = asyncio.create_task(self._answer_probe(connection))
                return None
            case messages.MarkVerified() if connection is self._connection:
                self.is_verified = self.has_met_primary = True
            case _:
                self.is_verified &= not isinstance(request, RetainSegments)
                return super()._handle_request(connection, request)
        connection.send_frame(msgpack.encode(self.describe_state()))
