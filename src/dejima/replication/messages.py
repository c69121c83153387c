"""The requests that a standby serves besides those of a mirror."""

import logging
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec import Struct, msgpack

from dejima.backends.sqlite.direct_changes import SchemaVersion, read_position, read_schema_version
from dejima.runtime import mirror_protocol
from dejima.runtime.mirror_client import RemoteMirror

if TYPE_CHECKING:
    from dejima.replication.standby_store import StandbyStore

REQUEST_TIMEOUT_SECONDS = 30.0

logger = logging.getLogger(__name__)


class _Message(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


class Follow(_Message, tag=20):
    """Serve the mirror requests of this connection, and of no other."""

    epoch: int


class KeepAlive(_Message, tag=21):
    """The primary of `epoch` is running. The end of this connection means that it has stopped."""

    epoch: int
    successor_rank: int = 0
    """The number of standbys that should try to take over before this one."""
    configuration_digest: bytes = b""


class Inspect(_Message, tag=22):
    """Stop following the primaries before `epoch`, so that none of them adds to the reported log."""

    epoch: int


class MarkVerified(_Message, tag=23):
    """The log has every durable frame, and it continues the database."""

    retention_time: float


class RequestSwitchover(_Message, tag=24):
    """Ask the primary to step down, and be the first to replace it."""


class BeginUpload(_Message, tag=25):
    """Serve the `UploadRequest`s of this connection, beside the log of the primary of `epoch`."""

    epoch: int
    pauses_apply: bool = False
    """Apply no commit until `InstallStagedTables`, or until this connection ends."""


class ProbeDatabase(_Message, tag=26):
    """Try to connect to the PostgreSQL server before replying."""


class GrantEpoch(_Message, tag=29):
    """Stop following earlier primaries, and let that of `epoch` overwrite the log without the witnesses."""

    epoch: int


class DescribeSchema(_Message, tag=27):
    position: int = 0
    """A standby that follows the log first applies it up to here."""

    def execute(self, store: "StandbyStore") -> SchemaVersion | None:
        return store.describe_schema(self.position)


class InstallStagedTables(_Message, tag=28):
    position: int
    """Of the state that was exported."""
    is_exact: bool = False
    """Later commits write the tables too, so the standby must not have applied any."""

    def execute(self, store: "StandbyStore") -> None:
        store.install_staged_tables(self.position, is_exact=self.is_exact)


StandbyRequest = (
    Follow | KeepAlive | Inspect | MarkVerified | RequestSwitchover | BeginUpload | ProbeDatabase | GrantEpoch
)
"""Each gets a `StandbyState` in reply."""
UploadRequest = (
    DescribeSchema
    | mirror_protocol.StageSnapshotChunk
    | mirror_protocol.InstallStagedSnapshot
    | InstallStagedTables
)


class StandbyState(_Message):
    next_sequence: int = 0
    is_verified: bool = False
    wants_switchover: bool = False
    is_outdated: bool = False
    """See `ConfigurationDigests.is_outdated`."""
    is_warm: bool = False
    """See `StandbyStore.is_warm`."""
    has_database: bool = False
    """The SQLite file is intact, or PostgreSQL is reachable. Set only in the reply to `Inspect`."""
    is_database_reachable: bool = False
    """Set only in the reply to `ProbeDatabase`."""
    verified_epoch: int = 0
    """See `StandbyServer.verified_epoch`."""
    latest_epoch: int = 0
    """The latest that the process has heard of, or in which the replica was the primary."""


class StandbyClient(RemoteMirror):
    get_configured_address: Callable[[], str | None] | None = None
    """Returns the address of the next connection, or None to keep the last one."""

    def connect(self) -> None:
        if self.get_configured_address is not None:
            self._address = self.get_configured_address() or self._address
        super().connect()

    def send_request(self, request: StandbyRequest, timeout_seconds: float) -> StandbyState:
        """Connect if necessary, and block until the reply. Raises `MirrorUnavailableError`."""
        if not self.is_connected:
            self.connect()
        return msgpack.decode(self._execute(request, timeout_seconds), type=StandbyState)

    def refresh_database(self, path: Path) -> None:
        """Copy the SQLite file `path` if the standby's is unusable or lacks a direct schema change.

        A migration that the standby has yet to apply leaves that comparison to `copy_schema`.
        """
        version, own_version = self._describe_schema(0), read_schema_version(path)
        if version is None or (
            version.migration_digest == own_version.migration_digest and version != own_version
        ):
            self._store_database(path)

    def copy_schema(self, path: Path) -> None:
        """Copy the SQLite file `path` if the standby's has other definitions after the same commits."""
        while True:
            own_version = read_schema_version(path)
            version = self._describe_schema(read_position(path))
            if version is not None and version.digest == own_version.digest:
                return
            if own_version == read_schema_version(path):
                return self._store_database(path)

    def store_exempt_tables(self, export_path: Path, position: int, *, is_exact: bool = False) -> None:
        self._stage_file(export_path)
        self._execute(InstallStagedTables(position, is_exact))

    def _describe_schema(self, position: int) -> SchemaVersion | None:
        reply = self._execute(DescribeSchema(position))
        version: SchemaVersion | None = msgpack.decode(reply, type=SchemaVersion | None)
        return version

    def _store_database(self, path: Path) -> None:
        self.store_snapshot(path)
        logger.info("snapshot_stored")
