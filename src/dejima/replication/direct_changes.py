"""Copies to the standbys what other connections change in the primary's SQLite file, outside the log."""

import asyncio
import logging
import time
from contextlib import closing, suppress
from pathlib import Path

from dejima.database.managed import ManagedDatabase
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

    def __init__(self, primary: Primary, path: Path, database: ManagedDatabase) -> None:
        self._primary = primary
        self._path = path
        self._export_path = Path(f"{path}.exempt")
        self._database = database
        self._lock = asyncio.Lock()
        self._export_seconds = 0.0
        self._checked_stamps: dict[StandbyLink, object] = {}
        self._copied_versions: dict[StandbyLink, object] = {}

    async def watch_database(self) -> None:
        while True:
            await asyncio.sleep(max(CHECK_INTERVAL_SECONDS, self._export_seconds / MAX_EXPORT_TIME_FRACTION))
            if any(self._get_stamp(link) != self._checked_stamps.get(link) for link in self._list_links()):
                await self.copy_changes()

    async def copy_changes(self) -> None:
        """Return once each streaming standby has the changes that precede this call, or has failed."""
        async with self._lock:
            with suppress(StorageError):  # The peer's own connection reports a locked or corrupt database.
                await self._copy_to_standbys()
            self._export_path.unlink(missing_ok=True)

    def _list_links(self) -> list[StandbyLink]:
        return [link for link in self._primary.links if link.is_streaming]

    def _get_stamp(self, link: StandbyLink) -> object:
        """Return a value that changes when the standby may need a copy. It costs no read."""
        adapter = self._database.adapter
        return link.connection_count, adapter, adapter.get_outside_version()

    async def _copy_to_standbys(self) -> None:
        stamps = {link: self._get_stamp(link) for link in self._list_links()}
        unmanaged_tables = self._database.adapter.get_catalog().unmanaged_tables
        tables = (*sorted(unmanaged_tables), *self._database.config.exempt_tables)
        schema_version = await asyncio.to_thread(read_schema_version, self._path)
        start_time = time.monotonic()
        digest = b""
        if tables:
            digest = await asyncio.to_thread(export_tables, self._path, tables, self._export_path)
        self._export_seconds = time.monotonic() - start_time
        for link, stamp in stamps.items():
            version = link.connection_count, schema_version, digest
            try:
                if version == self._copied_versions.get(link) or await self._copy_to_standby(
                    link.index, tables
                ):
                    self._copied_versions[link], self._checked_stamps[link] = version, stamp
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
