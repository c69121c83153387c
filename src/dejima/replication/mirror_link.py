"""The link to a mirror process: a standby that is never promoted and never removed."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

from dejima.errors import StorageError
from dejima.replication.link import LogLink
from dejima.replication.replicator import Replicator
from dejima.runtime.mirror_client import RemoteMirror
from dejima.storage.directory import LogDirectory
from dejima.storage.recovery import refresh_snapshot

logger = logging.getLogger(__name__)


class MirrorLink(LogLink):
    def __init__(self, replicator: "MirrorReplicator", client: RemoteMirror, database_path: Path | None):
        super().__init__(replicator, client, "mirror")
        self._owner, self._database_path = replicator, database_path
        self._frame_lag = 0

    async def _connect(self) -> None:
        await asyncio.to_thread(self._client.connect)
        summary = await asyncio.to_thread(self._client.describe_log)
        if (frame_lag := self._replicator.local.next_sequence - summary.next_sequence) < 0:
            raise StorageError(
                "the mirror is ahead of this running peer: another process is using its identity"
            )
        self._frame_lag = max(self._frame_lag, frame_lag)

    async def _copy_database(self) -> None:
        await asyncio.to_thread(refresh_snapshot, self._client, self._database_path, self._frame_lag)
        self._frame_lag = 0

    async def _finish_catch_up(self) -> int:
        summary = await asyncio.to_thread(self._client.describe_log)
        if not self._owner.is_available:
            logger.info("mirror_available")
            self._owner.set_available(True)
        return summary.next_sequence

    def _handle_failure(self, cause: str) -> None:
        if self._owner.is_available:
            logger.error("mirror_unavailable", extra={"cause": cause})
            self._owner.set_available(False)


class MirrorReplicator(Replicator[MirrorLink]):
    def __init__(
        self,
        local: LogDirectory,
        mirror: RemoteMirror,
        database_path: Path | None,
        report_failure: Callable[[BaseException], None],
    ) -> None:
        super().__init__(local, report_failure)
        self.links.append(link := MirrorLink(self, mirror, database_path))
        self._required.add(link)
        self.start_task(link.replicate_log())
