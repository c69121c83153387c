"""Stores a mirror's snapshot again, because no replay repeats direct DDL or erases unmanaged rows."""

import asyncio
import logging
import time
from contextlib import closing, suppress
from pathlib import Path

from dejima.backends.sqlite.direct_changes import SchemaVersion, read_schema_version
from dejima.config.launch import PeerLaunch
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.errors import DejimaError, StorageError
from dejima.runtime.mirror_client import RemoteMirror
from dejima.runtime.mirror_protocol import BeginSnapshotUpload
from dejima.runtime.tls import TlsIdentity
from dejima.storage.interface import Mirror
from dejima.storage.mirror import DirectoryMirror
from dejima.storage.unmanaged_tables import has_unmanaged_tables

CHECK_INTERVAL_SECONDS = 0.5
RETRY_SECONDS = 5.0
MAX_COPY_TIME_FRACTION = 0.1

logger = logging.getLogger(__name__)


class _SnapshotUploader(RemoteMirror):
    """A second connection, so that writes continue."""

    def upload_snapshot(self, database_path: Path) -> None:
        self.connect()
        self._execute(BeginSnapshotUpload())
        self.store_snapshot(database_path)


class SnapshotRefresher:
    """The recovery has just given the snapshot the schema of the database."""

    def __init__(
        self, launch: PeerLaunch, mirror: Mirror, identity: TlsIdentity, database_path: Path
    ) -> None:
        self._launch, self._mirror, self._identity, self._path = launch, mirror, identity, database_path
        self._lock = asyncio.Lock()
        self._schema: SchemaVersion | None = None
        self._has_direct_ddl = False
        self.detect_direct_ddl()

    def detect_direct_ddl(self) -> None:
        """Call this before and after each migration too, because a replay repeats its changes."""
        with suppress(StorageError):
            new = read_schema_version(self._path)
            old = self._schema or new
            self._has_direct_ddl |= old.migration_digest == new.migration_digest and old != new
            self._schema = new

    async def refresh_after_direct_ddl(self, database: ManagedDatabase) -> None:
        version = ""
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            if version != (version := database.adapter.get_outside_version()):
                self.detect_direct_ddl()
            # A change that stops writes may be undone, and later commits would then not fit its snapshot.
            if self._has_direct_ddl and not (database.is_migrating or database.adapter.get_problem()):
                self._has_direct_ddl, start_time = False, time.monotonic()
                is_stored = await self._store_snapshot()
                self._has_direct_ddl |= not is_stored
                delay_seconds = (time.monotonic() - start_time) / MAX_COPY_TIME_FRACTION
                await asyncio.sleep(delay_seconds if is_stored else RETRY_SECONDS)

    async def refresh_once_per_retention(self) -> None:
        retention, time_file = self._launch.retention, Path(self._launch.data_directory, "snapshot_time")
        had_unmanaged_tables = await asyncio.to_thread(has_unmanaged_tables, self._path)
        while True:
            await asyncio.sleep(retention.sweep_seconds)
            has_tables = await asyncio.to_thread(has_unmanaged_tables, self._path)
            had_unmanaged_tables |= has_tables
            is_recent = (
                time_file.exists() and abs(time.time() - time_file.stat().st_mtime) < retention.log_seconds
            )
            if had_unmanaged_tables and not is_recent and await self._store_snapshot():
                with suppress(OSError):  # The next sweep then stores it again.
                    time_file.touch()
                had_unmanaged_tables = has_tables

    async def _store_snapshot(self) -> bool:
        """Return whether that succeeded."""
        try:
            async with self._lock:
                if isinstance(self._mirror, DirectoryMirror):
                    await asyncio.shield(asyncio.wrap_future(self._mirror.start_snapshot(self._path)))
                else:
                    upload_path = Path(self._launch.data_directory, "refresh.upload")
                    with closing(
                        _SnapshotUploader(self._launch.mirror, self._identity, upload_path)
                    ) as uploader:
                        await asyncio.to_thread(uploader.upload_snapshot, self._path)
        except (DejimaError, OSError) as error:
            logger.warning("snapshot_not_stored", extra={"cause": str(error)})
            return False
        logger.info("snapshot_stored")
        return True
