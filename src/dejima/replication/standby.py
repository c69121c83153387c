"""The server of a replica that is not the primary."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from dejima.errors import DejimaError
from dejima.protocol.interface import ProtocolViolationError
from dejima.replication import messages
from dejima.replication.configuration_digests import ConfigurationDigests
from dejima.replication.standby_store import StandbyStore
from dejima.runtime.connection import Connection
from dejima.runtime.mirror_protocol import MirrorRequest, RequestChunk, RetainSegments
from dejima.runtime.mirror_server import MirrorServer
from dejima.runtime.tls import TlsIdentity

PROBE_INTERVAL_SECONDS = 1.0
_DECODER = msgpack.Decoder(MirrorRequest | RequestChunk | messages.StandbyRequest | messages.UploadRequest)

logger = logging.getLogger(__name__)


class StandbyServer(MirrorServer):
    def __init__(
        self,
        store: StandbyStore,
        identity: TlsIdentity,
        failure: asyncio.Future[BaseException],
        digests: ConfigurationDigests,
        probe_database: Callable[[], Awaitable[bool]],
    ) -> None:
        super().__init__(store, identity, failure)
        self._decoder = _DECODER
        self._store = store
        self._digests = digests
        self._probe_database = probe_database
        self._is_database_reachable = True
        self._probe_task: asyncio.Task[None] | None = None
        self._upload_connection: Connection | None = None
        self._upload_task: asyncio.Task[None] | None = None
        self.successor_rank: int | None = None
        """From the last `KeepAlive`."""
        self.epoch = 0
        """The latest that this process has heard of."""
        self.is_verified = False
        """A primary has compared this disk with its own since this process started."""
        self.verified_epoch = 0
        """That primary's epoch or a granted one, until this process hears of a later one or campaigns."""
        self.primary_epoch = 0
        """In which this replica was last the primary."""
        self._is_epoch_granted = False
        self._followed_epoch = 0
        self.has_met_primary = False
        self.is_campaigning = False
        self.wants_switchover = False
        self.silent_tick_count = 0
        self.has_lost_primary = asyncio.Event()
        self._keep_alive_connection: Connection | None = None
        self._connections: set[Connection] = set()

    def describe_state(self) -> messages.StandbyState:
        return messages.StandbyState(
            self._store.log.next_sequence,
            self.is_verified,
            self.wants_switchover,
            self._digests.is_outdated(),
            self._store.is_warm,
            verified_epoch=self.verified_epoch,
            latest_epoch=max(self.epoch, self.primary_epoch),
        )

    def inspect_state(self) -> messages.StandbyState:
        has_database = self._is_database_reachable and self._store.has_database()
        return replace(self.describe_state(), has_database=has_database)

    async def update_database_reachability(self) -> None:
        self._is_database_reachable = await self._probe_database()

    async def watch_database_reachability(self) -> None:
        """Keep `inspect_state` current while an election may compare it. It is for PostgreSQL only."""
        while True:
            await asyncio.sleep(PROBE_INTERVAL_SECONDS)
            if not (self.is_verified and self._is_database_reachable):
                await self.update_database_reachability()

    def handle_database_failure(self, error: Exception) -> None:
        """Make the primary store the database again, and until then give way to other standbys."""
        if isinstance(error, DejimaError):
            logger.error("standby_database_failed", extra={"cause": str(error)})
            self.is_verified = False
            self.close_connection()
        elif not self._failure.done():
            self._failure.set_result(error)

    def close_connection(self) -> None:
        super().close_connection()
        self._set_upload_connection(None)

    def _set_upload_connection(self, connection: Connection | None, *, pauses_apply: bool = False) -> None:
        self._upload_connection, self._store.max_position = connection, 0 if pauses_apply else None

    async def wait_for_upload(self) -> None:
        """Return once no `UploadRequest` is running."""
        if self._upload_task is not None:
            await asyncio.wait([self._upload_task])

    def adopt_epoch(self, epoch: int) -> None:
        """Stop following earlier primaries, and give that of a new `epoch` a whole timeout to connect."""
        if epoch > self.epoch:
            self.epoch, self.silent_tick_count, self.wants_switchover = epoch, 0, False
            self._keep_alive_connection, self.verified_epoch = None, 0
            self._is_epoch_granted = False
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
        if connection is self._upload_connection:
            self._set_upload_connection(None)
        if connection is self._keep_alive_connection:
            self.has_lost_primary.set()

    async def _answer_probe(self, connection: Connection) -> None:
        state = self.describe_state()
        state.is_database_reachable = await self._probe_database()
        if connection in self._connections:
            connection.send_frame(msgpack.encode(state))

    async def _answer_upload(self, connection: Connection, request: Any) -> None:
        try:
            connection.send_frame(msgpack.encode(await asyncio.to_thread(request.execute, self._store)))
        except (DejimaError, OSError) as error:
            logger.warning("direct_changes_not_copied", extra={"cause": str(error)})
            connection.abort()
            self._store.staging_path.unlink(missing_ok=True)  # It may have filled the log's disk.
        finally:
            self._upload_task = None

    def _handle_request(self, connection: Connection, request: Any) -> None:
        match request:
            case messages.Follow(epoch) | messages.KeepAlive(epoch) if epoch < self.epoch:
                raise ProtocolViolationError(f"{epoch=} has ended")
            case messages.GrantEpoch(epoch) if epoch <= self.epoch:
                raise ProtocolViolationError(f"{epoch=} is not new")
            case messages.Follow() | messages.GrantEpoch() if self.is_campaigning:
                raise ProtocolViolationError("this standby is taking over")
            case messages.Follow() | messages.BeginUpload() if self._upload_task is not None:
                raise ProtocolViolationError("an upload is using the staging file")
            case messages.BeginUpload(epoch) if epoch == self.epoch and self._connection is not None:
                self._set_upload_connection(connection, pauses_apply=request.pauses_apply)
            case _ if connection is self._upload_connection and isinstance(request, messages.UploadRequest):
                self._upload_task = asyncio.create_task(self._answer_upload(connection, request))
                return None
            case messages.Follow(epoch):
                self.adopt_epoch(epoch)
                self._followed_epoch = epoch
                super().handle_established(connection)
            case messages.KeepAlive(epoch, successor_rank, digest):
                self.adopt_epoch(epoch)
                self._keep_alive_connection, self.silent_tick_count = connection, 0
                self.has_met_primary, self.successor_rank = True, successor_rank
                self.has_lost_primary.clear()
                self._store.record_contact()
                try:
                    self._digests.store_primary_digest(digest)
                except OSError as error:
                    return self._failure.set_result(error)
            case messages.GrantEpoch(epoch):
                self.adopt_epoch(epoch)
                self.verified_epoch, self._is_epoch_granted = epoch, True
                return connection.send_frame(msgpack.encode(self.inspect_state()))
            case messages.Inspect(epoch):
                self.adopt_epoch(epoch)
                if epoch and self._is_epoch_granted:  # The witnesses' epochs take precedence.
                    self.verified_epoch, self._is_epoch_granted = 0, False
                    self.close_connection()
                return connection.send_frame(msgpack.encode(self.inspect_state()))
            case messages.RequestSwitchover():
                self.wants_switchover = self.is_verified and not self._digests.is_outdated()
            case messages.ProbeDatabase():
                self._probe_task = asyncio.create_task(self._answer_probe(connection))
                return None
            case messages.MarkVerified(retention_time) if connection is self._connection:
                self.is_verified = self.has_met_primary = True
                self.verified_epoch = self._followed_epoch
                self._store.start_following(retention_time)
            case _:
                if connection is self._connection:
                    self.silent_tick_count = 0
                self.is_verified &= not isinstance(request, RetainSegments)
                return super()._handle_request(connection, request)
        connection.send_frame(msgpack.encode(self.describe_state()))
