"""Copies to the standbys what other connections change in the primary's SQLite file, outside the log."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from dejima.backends.sqlite.direct_changes import (
    export_unguarded_tables,
    export_unmanaged_tables,
    get_digest_path,
    has_logged_indexes,
    read_schema_version,
)
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.errors import StorageError
from dejima.replication.messages import REQUEST_TIMEOUT_SECONDS, BeginUpload, StandbyClient
from dejima.replication.primary import Primary
from dejima.replication.standby_link import StandbyLink
from dejima.storage.interface import MirrorUnavailableError

CHECK_INTERVAL_SECONDS = 0.2
MAX_EXPORT_TIME_FRACTION = 0.1
FINAL_ATTEMPT_COUNT = 5

logger = logging.getLogger(__name__)


class DirectChangeCopier:
    """Uses its own connections, so that the standbys stay in sync during a copy."""

    def __init__(self, primary: Primary, path: Path, database: ManagedDatabase) -> None:
        self._primary = primary
        self._path = path
        self._export_path = Path(f"{path}.exempt")
        self._database = database
        self._copied_digest = b""
        get_digest_path(path).touch()
        self._lock = asyncio.Lock()
        self._export_seconds = 0.0
        self._checked_stamps: dict[StandbyLink, object] = {}
        self._copied_schemas: dict[StandbyLink, object] = {}
        self._copied_rows: dict[StandbyLink, tuple[int, object, bytes]] = {}

    def has_copied(self, link: StandbyLink) -> bool:
        """Return whether the standby has received all direct changes once since it connected."""
        return link in self._copied_rows and self._copied_rows[link][0] == link.connection_count

    async def watch_database(self) -> None:
        while True:
            if any(self._get_stamp(link) != self._checked_stamps.get(link) for link in self._list_links()):
                await self._copy_once()
            await asyncio.sleep(max(CHECK_INTERVAL_SECONDS, self._export_seconds / MAX_EXPORT_TIME_FRACTION))

    async def copy_changes(self) -> None:
        """Return once each streaming standby has the changes that precede this call, or keeps failing."""
        for _ in range(FINAL_ATTEMPT_COUNT):
            if await self._copy_once():
                return
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)

    async def _copy_once(self) -> bool:
        async with self._lock:
            is_complete = False
            with suppress(StorageError):  # The peer's own connection reports a locked or corrupt database.
                is_complete = await self._copy_to_standbys()
            self._export_path.unlink(missing_ok=True)
            return is_complete

    def _list_links(self) -> list[StandbyLink]:
        return [link for link in self._primary.links if link.is_streaming]

    def _get_stamp(self, link: StandbyLink) -> tuple[int, object, str]:
        """Return a value that changes when the standby may need a copy. It costs no read."""
        adapter = self._database.adapter
        return link.connection_count, adapter, adapter.get_outside_version()

    async def _copy_to_standbys(self) -> bool:
        """Return whether each has everything."""
        adapter, stamps = self._database.adapter, {link: self._get_stamp(link) for link in self._list_links()}
        schema = await asyncio.to_thread(read_schema_version, self._path)
        links = []
        for link, (connection_count, *_) in stamps.items():
            if self._copied_schemas.get(link) == (connection_count, schema) or await self._run_upload(
                link, lambda client: client.copy_schema(self._path)
            ):
                self._copied_schemas[link] = connection_count, schema
                links.append(link)
        start_time = time.monotonic()
        position, digest = await asyncio.to_thread(export_unmanaged_tables, self._path, self._export_path)
        self._export_seconds = time.monotonic() - start_time
        has_indexes = await asyncio.to_thread(has_logged_indexes, self._path)
        if self._database.is_migrating or adapter is not self._database.adapter:
            return False  # A managed table that a migration rebuilds has no guards for a moment.
        for link in links:
            version = stamps[link][0], schema, digest
            if has_indexes:
                is_copied = await self._run_upload(link, self._store_unguarded_tables, pauses_apply=True)
            else:
                is_copied = not digest or version == self._copied_rows.get(link)
                is_copied = is_copied or await self._run_upload(
                    link, lambda client: client.store_exempt_tables(self._export_path, position)
                )
            if is_copied:
                self._copied_rows[link], self._checked_stamps[link] = version, stamps.pop(link)
                self._primary.review_standbys()
        if links and not stamps and digest != self._copied_digest:
            with suppress(OSError):  # Without it, this replica keeps its file once it is a standby.
                get_digest_path(self._path).write_bytes(digest)
                self._copied_digest = digest
        return not stamps

    def _store_unguarded_tables(self, client: StandbyClient) -> None:
        """The standby has paused its apply, so it is not ahead of this export."""
        start_time = time.monotonic()
        position = export_unguarded_tables(self._path, self._export_path)
        self._export_seconds = time.monotonic() - start_time
        client.store_exempt_tables(self._export_path, position, is_exact=True)

    async def _run_upload(
        self, link: StandbyLink, upload: Callable[[StandbyClient], None], *, pauses_apply: bool = False
    ) -> bool:
        request = BeginUpload(self._primary.epoch, pauses_apply)

        async def interrupt_if_silent(client: StandbyClient) -> None:
            """The other standbys and a stop wait for this upload, whose own timeout is minutes."""
            while True:
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)
                if not link.is_streaming:
                    client.close()

        try:
            with closing(self._primary.create_client(link.index)) as client, ExitStack() as cleanup:
                cleanup.callback(asyncio.create_task(interrupt_if_silent(client)).cancel)
                await asyncio.to_thread(client.send_request, request, REQUEST_TIMEOUT_SECONDS)
                await asyncio.to_thread(upload, client)
        except (MirrorUnavailableError, StorageError, OSError) as error:
            logger.warning("direct_changes_not_copied", extra={"cause": str(error)})
            self._copied_schemas.pop(link, None)
            return False
        return True
