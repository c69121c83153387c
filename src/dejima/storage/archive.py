"""Compressed copies of released log segments, with which an old backup of the database can be replayed."""

import gzip
import logging
import shutil
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from dejima.storage.files import replace_file
from dejima.storage.segments import CorruptLogError, decode_segment

MIN_FREE_BYTES = 1 << 30
"""Below this, an archive warns. It deletes nothing early, because it may have the only copy of a segment."""

_READ_BYTES = 1 << 20

logger = logging.getLogger(__name__)


class SegmentArchive:
    """The files `SEQUENCE-TIME.gz` in a log's directory. One background thread changes them in order."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._staging_path = directory / "archive.tmp"
        self._staging_path.unlink(missing_ok=True)
        self._paths = {_parse_name(path)[0]: path for path in sorted(directory.glob("[0-9]*-[0-9]*.gz"))}
        self._executor = ThreadPoolExecutor(1, "log-archive")
        self._error: OSError | None = None
        self._is_short_of_space = False
        self._received_data = bytearray()

    def add_segment(self, path: Path, byte_count: int, now: float, on_added: Callable[[], None]) -> None:
        """Store the first `byte_count` bytes of the segment at `path`. After a failure, calls do nothing."""
        self._executor.submit(self._run_step, self._add_segment, path, byte_count, now, on_added)

    def expire_segments(self, end_time: float) -> None:
        """Delete the segments that were added before `end_time`."""
        self._executor.submit(self._run_step, self._expire_segments, end_time)

    def list_segments(self) -> list[int]:
        """Wait for the earlier calls, and return the first sequence numbers in ascending order."""
        self.wait_until_idle()
        return sorted(self._paths)

    def get_segment_path(self, first_sequence: int) -> Path:
        return self._paths[first_sequence]

    def get_added_times(self) -> dict[int, int]:
        """Return the start of each segment's retention, by its first sequence number."""
        return dict(map(_parse_name, list(self._paths.values())))

    def read_chunk(self, first_sequence: int, offset: int) -> bytes:
        """Return b"" at the end of the compressed file, and if that has expired or cannot be read."""
        with suppress(KeyError, OSError), self._paths[first_sequence].open("rb") as file:
            file.seek(offset)
            return file.read(_READ_BYTES)
        return b""

    def receive_chunk(self, first_sequence: int, added_time: int, offset: int, chunk: bytes) -> bool:
        """Take a result of another archive's `read_chunk`. The empty one adds the segment, if it is intact.

        Return False if the disk cannot take it. That must not stop the log.
        """
        return self._executor.submit(self._receive_chunk, first_sequence, added_time, offset, chunk).result()

    def check_failure(self) -> None:
        """Raise the `OSError` of an earlier call."""
        if self._error is not None:
            raise self._error

    def wait_until_idle(self) -> None:
        self._executor.submit(self.check_failure).result()

    def close(self) -> None:
        self._executor.shutdown()

    def _run_step(self, step: Callable[..., None], *arguments: object) -> None:
        try:
            self.check_failure()
            step(*arguments)
        except OSError as error:
            self._error = error

    def _add_segment(self, path: Path, byte_count: int, now: float, on_added: Callable[[], None]) -> None:
        with path.open("rb") as file, gzip.open(self._staging_path, "wb", compresslevel=1) as archive:
            for offset in range(0, byte_count, _READ_BYTES):
                archive.write(file.read(min(_READ_BYTES, byte_count - offset)))
        archived_path = self._paths.setdefault(int(path.stem), self._directory / f"{path.stem}-{now:.0f}.gz")
        replace_file(self._staging_path, archived_path)
        on_added()
        self._check_free_space()

    def _receive_chunk(self, first_sequence: int, added_time: int, offset: int, chunk: bytes) -> bool:
        self._check_free_space()
        if self._is_short_of_space:
            return False
        self._received_data[offset:] = chunk
        if chunk or not offset or first_sequence in self._paths:
            return True
        data, self._received_data = bytes(self._received_data), bytearray()
        path = self._directory / f"{first_sequence:020}-{added_time}.gz"
        try:
            decode_archived_segment(data, str(path))
            self._staging_path.write_bytes(data)
            replace_file(self._staging_path, path)
        except CorruptLogError:
            return True  # The other segments may be intact.
        except OSError:
            self._staging_path.unlink(missing_ok=True)
            return False
        self._paths[first_sequence] = path
        return True

    def _check_free_space(self) -> None:
        was_short = self._is_short_of_space
        self._is_short_of_space = shutil.disk_usage(self._directory).free < MIN_FREE_BYTES
        if self._is_short_of_space and not was_short:
            cause = f"{self._directory} has under {MIN_FREE_BYTES} free bytes, and a full disk stops the node"
            logger.warning("log_disk_nearly_full", extra={"cause": f"{cause}; add space"})

    def _expire_segments(self, end_time: float) -> None:
        for first_sequence, added_time in list(map(_parse_name, self._paths.values())):
            if added_time < end_time:
                self._paths.pop(first_sequence).unlink(missing_ok=True)


def decode_archived_segment(data: bytes, file: str) -> list[bytes]:
    """Return the payloads in `data`, the contents of an archived `file`."""
    try:
        return decode_segment(gzip.decompress(data), file)[0]
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise CorruptLogError(f"{file}: {error}") from error


def _parse_name(path: Path) -> tuple[int, int]:
    first_sequence, added_time = path.stem.split("-")
    return int(first_sequence), int(added_time)
