"""Stores a mirror's snapshot again once per log retention, because no replay erases its unmanaged rows."""

import asyncio
import logging
import time
from contextlib import closing
from pathlib import Path

from dejima.config.launch import PeerLaunch
from dejima.errors import DejimaError
from dejima.runtime.mirror_client import RemoteMirror
from dejima.runtime.mirror_protocol import BeginSnapshotUpload
from dejima.runtime.tls import TlsIdentity
from dejima.storage.interface import Mirror
from dejima.storage.mirror import DirectoryMirror
from dejima.storage.unmanaged_tables import has_unmanaged_tables

logger = logging.getLogger(__name__)


class _SnapshotUploader(RemoteMirror):
    """A second connection, so that writes continue."""

    def upload_snapshot(self, database_path: Path) -> None:
        self.connect()
        self._execute(BeginSnapshotUpload())
        self.store_snapshot(database_path)


async def run_snapshot_refreshes(
    launch: PeerLaunch, mirror: Mirror, identity: TlsIdentity, database_path: Path
) -> None:
    time_file = Path(launch.data_directory, "snapshot_time")
    had_unmanaged_tables = await asyncio.to_thread(has_unmanaged_tables, database_path)
    while True:
        await asyncio.sleep(launch.retention.sweep_seconds)
        has_tables = await asyncio.to_thread(has_unmanaged_tables, database_path)
        had_unmanaged_tables |= has_tables
        age_seconds = abs(time.time() - time_file.stat().st_mtime) if time_file.exists() else None
        if not had_unmanaged_tables or (
            age_seconds is not None and age_seconds < launch.retention.log_seconds
        ):
            continue
        try:
            if isinstance(mirror, DirectoryMirror):
                await asyncio.shield(asyncio.wrap_future(mirror.start_snapshot(database_path)))
            else:
                upload_path = Path(launch.data_directory, "refresh.upload")
                with closing(_SnapshotUploader(launch.mirror, identity, upload_path)) as uploader:
                    await asyncio.to_thread(uploader.upload_snapshot, database_path)
            time_file.touch()
            had_unmanaged_tables = has_tables
        except (DejimaError, OSError) as error:
            logger.warning("snapshot_not_stored", extra={"cause": str(error)})
