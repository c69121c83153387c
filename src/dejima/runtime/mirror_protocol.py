"""Requests from a peer to its mirror process. Each gets one reply: the result of `execute`."""

from collections.abc import Iterator
from pathlib import Path

from msgspec import Struct, msgpack

from dejima.storage.interface import LogFrame, LogSummary
from dejima.storage.mirror import DirectoryMirror

CHUNK_BYTES = 4 << 20
"""Files and larger requests travel in chunks of this size, because a wire frame has a limit."""


class _Request(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


class WriteFrames(_Request, tag=1):
    frames: tuple[LogFrame, ...]

    def execute(self, mirror: DirectoryMirror) -> None:
        for frame in self.frames:
            mirror.write_frame(frame)


class DescribeLog(_Request, tag=2):
    def execute(self, mirror: DirectoryMirror) -> LogSummary:
        return mirror.describe_log()


class ReadSegmentChunk(_Request, tag=3):
    first_sequence: int
    offset: int

    def execute(self, mirror: DirectoryMirror) -> bytes:
        return _read_chunk(mirror.get_segment_path(self.first_sequence), self.offset)


class InstallSegment(_Request, tag=4):
    first_sequence: int
    payloads: list[bytes]

    def execute(self, mirror: DirectoryMirror) -> None:
        mirror.install_segment(self.first_sequence, self.payloads)


class RetainSegments(_Request, tag=5):
    first_sequences: list[int]

    def execute(self, mirror: DirectoryMirror) -> None:
        mirror.retain_segments(self.first_sequences)


class DescribeSnapshot(_Request, tag=6):
    def execute(self, mirror: DirectoryMirror) -> str | None:
        return mirror.describe_snapshot()


class ReadSnapshotChunk(_Request, tag=7):
    offset: int

    def execute(self, mirror: DirectoryMirror) -> bytes:
        return _read_chunk(mirror.snapshot_path, self.offset)


class StageSnapshotChunk(_Request, tag=8):
    is_first: bool
    chunk: bytes

    def execute(self, mirror: DirectoryMirror) -> None:
        with mirror.staging_path.open("wb" if self.is_first else "ab") as file:
            file.write(self.chunk)


class InstallStagedSnapshot(_Request, tag=9):
    def execute(self, mirror: DirectoryMirror) -> None:
        mirror.install_staged_snapshot()


class Ping(_Request, tag=10):
    def execute(self, mirror: DirectoryMirror) -> None:
        """The reply shows an idle peer that its mirror is available."""


class ListArchivedSegments(_Request, tag=12):
    def execute(self, mirror: DirectoryMirror) -> list[int]:
        return mirror.list_archived_segments()


class ReadArchivedChunk(_Request, tag=13):
    first_sequence: int
    offset: int

    def execute(self, mirror: DirectoryMirror) -> bytes:
        return _read_chunk(mirror.archive.get_segment_path(self.first_sequence), self.offset)


class EraseFiles(_Request, tag=14):
    def execute(self, mirror: DirectoryMirror) -> None:
        mirror.erase_files()


class EraseArchive(_Request, tag=16):
    def execute(self, mirror: DirectoryMirror) -> None:
        mirror.erase_archive()


class DescribeArchive(_Request, tag=17):
    def execute(self, mirror: DirectoryMirror) -> dict[int, int]:
        return mirror.archive.get_added_times()


class FetchArchivedChunk(_Request, tag=18):
    """Unlike `ReadArchivedChunk`, it may run while segments expire."""

    first_sequence: int
    offset: int

    def execute(self, mirror: DirectoryMirror) -> bytes:
        return mirror.archive.read_chunk(self.first_sequence, self.offset)


class StoreArchivedChunk(_Request, tag=19):
    first_sequence: int
    added_time: int
    offset: int
    chunk: bytes

    def execute(self, mirror: DirectoryMirror) -> bool:
        return mirror.archive.receive_chunk(self.first_sequence, self.added_time, self.offset, self.chunk)


ArchiveRequest = DescribeArchive | FetchArchivedChunk | StoreArchivedChunk
"""Any connection may send these. They run on another thread."""
MirrorRequest = (
    WriteFrames
    | DescribeLog
    | ReadSegmentChunk
    | InstallSegment
    | RetainSegments
    | DescribeSnapshot
    | ReadSnapshotChunk
    | StageSnapshotChunk
    | InstallStagedSnapshot
    | Ping
    | EraseFiles
    | EraseArchive
    | ListArchivedSegments
    | ReadArchivedChunk
    | ArchiveRequest
)


class BeginSnapshotUpload(_Request, tag=15):
    """The first request of a connection that stores a snapshot beside the connection of the log."""


class RequestChunk(_Request, tag=11):
    """Part of an encoded request. The reply to the last chunk is that of the request."""

    chunk: bytes
    is_last: bool


def split_request(request: Struct) -> Iterator[bytes]:
    """Yield the payloads to send for `request`, each after the reply to the one before."""
    payload = msgpack.encode(request)
    if len(payload) <= 2 * CHUNK_BYTES:
        yield payload
        return
    for start in range(0, len(payload), CHUNK_BYTES):
        end = start + CHUNK_BYTES
        yield msgpack.encode(RequestChunk(payload[start:end], end >= len(payload)))


def _read_chunk(path: Path, offset: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(CHUNK_BYTES)
