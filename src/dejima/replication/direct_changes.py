"""Copies to the standbys what other connections change in the primary's SQLite file, outside the log."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

from dejima.database.sqlite.direct_changes import export_tables, read_schema_version
from dejima.errors import StorageError
from dejima.replication.messages import REQUEST_TIMEOUT_SECONDS, BeginUpload
from dejima.replication.primary import Primary
from dejima.replication.standby_link import StandbyLink
from dejima.storage.interface import MirrorUnavailableError

CHECK_INTERVAL_SECONDS = 0.2
MAX_EXPORT_TIME_FRACTION = 0.1

logger = logging.getLogger(__name__)


class DirectChangeCopier:
    """Uses its own connections, so that the standbys stay in sync during a copy."""

    def __init__(self, primary: Primary, path: Path, get_exempt_tables: Callable[[], tuple[str, ...]]):
        self._primary = primary
        self._path = path
        self._export_path = Path(f"{path}.exempt")
        self._get_exempt_tables = get_exempt_tables
        self._lock = asyncio.Lock()
        self._export_seconds = 0.0
        self._copied_versions: dict[StandbyLink, object] = {}

    async def watch_database(self) -> None:
        while True:
            await asyncio.sleep(max(CHECK_INTERVAL_SECONDS, self._export_seconds / MAX_EXPORT_TIME_FRACTION))
            await self.copy_changes()

    async def copy_changes(self) -> None:
        """Return once each streaming standby has the changes that precede this call, or has failed."""
        async with self._lock:
            with suppress(StorageError):  # The peer's own connection reports a locked or corrupt database.
                await self._copy_to_standbys(self._get_exempt_tables())
            self._export_path.unlink(missing_ok=True)

    async def _copy_to_standbys(self, tables: tuple[str, ...]) -> None:
        schema_version = await asyncio.to_thread(read_schema_version, self._path)
        start_time = time.monotonic()
        digest = b""
        if tables:
            digest = await asyncio.to_thread(export_tables, self._path, tables, self._export_path)
        self._export_seconds = time.monotonic() - start_time
        for link in self._primary.links:
            version = link.connection_count, schema_version, digest
            if link.is_streaming and version != self._copied_versions.get(link):
                try:
                    self._copied_versions[link] = await self._copy_to_standby(link.index, tables) and version
                except (MirrorUnavailableError, StorageError, OSError) as error:
                    logger.warning("direct_changes_not_copied", extra={"cause": str(error)})

    async def _copy_to_standby(self, index: int, tables: tuple[str, ...]) -> bool:
        """Return False if the standby has yet to apply a migration."""
        with closing(self._primary.create_client(index)) as client:
            request = BeginUpload(self._primary.epoch)
            await asyncio.to_thread(client.send_request, request, REQUEST_TIMEOUT_SECONDS)
            has_schema = await asyncio.to_thread(client.refresh_database, self._path)
            if has_schema and tables:
                await asyncio.to_thread(client.store_exempt_tables, self._export_path, tables)
            return has_schema
