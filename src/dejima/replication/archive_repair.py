"""Gives two copies of a log the archived segments that only one of them has."""

import asyncio
from collections.abc import Callable
from typing import Protocol

from msgspec import msgpack

from dejima.runtime import mirror_protocol as requests
from dejima.runtime.mirror_client import RemoteMirror

MAX_REPAIR_INTERVAL_SECONDS = 60.0


class Archive(Protocol):
    """See `SegmentArchive`."""

    def get_added_times(self) -> dict[int, int]: ...

    def read_chunk(self, first_sequence: int, offset: int) -> bytes: ...

    def receive_chunk(self, first_sequence: int, added_time: int, offset: int, chunk: bytes) -> bool: ...


class RemoteArchive(RemoteMirror):
    """Implements `Archive` on a second connection, so that writes continue."""

    def get_added_times(self) -> dict[int, int]:
        self.connect()
        return msgpack.decode(self._execute(requests.DescribeArchive()), type=dict[int, int])

    def read_chunk(self, first_sequence: int, offset: int) -> bytes:
        return msgpack.decode(self._execute(requests.FetchArchivedChunk(first_sequence, offset)), type=bytes)

    def receive_chunk(self, first_sequence: int, added_time: int, offset: int, chunk: bytes) -> bool:
        request = requests.StoreArchivedChunk(first_sequence, added_time, offset, chunk)
        return msgpack.decode(self._execute(request), type=bool)


async def exchange_segments(local: Archive, other: Archive, get_expiry_time: Callable[[], float]) -> None:
    """Copy the newest segments first, and none that was added before `get_expiry_time()`."""
    other_times, local_times = await asyncio.to_thread(other.get_added_times), local.get_added_times()
    for source, times, target, target_times in (
        (local, local_times, other, other_times),
        (other, other_times, local, local_times),
    ):
        for sequence in sorted(times.keys() - target_times.keys(), reverse=True):
            if times[sequence] >= get_expiry_time() and not await asyncio.to_thread(
                _copy_segment, source, target, sequence, times[sequence]
            ):
                break


def _copy_segment(source: Archive, target: Archive, first_sequence: int, added_time: int) -> bool:
    """Return False if `target` lacks disk space."""
    offset = 0
    while target.receive_chunk(
        first_sequence, added_time, offset, chunk := source.read_chunk(first_sequence, offset)
    ):
        if not chunk:
            return True
        offset += len(chunk)
    return False
