"""Files whose blocks are already written, so that syncing an overwrite allocates nothing."""

import os
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from dejima.storage.files import open_descriptor, sync_path, write_fully

MAX_SPARE_COUNT = 4
FILL_CHUNK_BYTES = 256 << 10
"""Each chunk is synced by itself, so that a concurrent log sync never waits for a large flush."""


class SparePool:
    """Creates and recycles files on one background thread, in the order of the calls."""

    def __init__(self, directory: Path, max_idle_bytes: int) -> None:
        """A recycled file above `max_idle_bytes` is truncated before its next use."""
        self._directory = directory
        self._max_idle_bytes = max_idle_bytes
        self._spares = list(directory.glob("*.spare"))
        self._executor = ThreadPoolExecutor(1, "log-spares")
        self._recycling_error: OSError | None = None

    def request_spare(self, size_bytes: int, previous: Future[Path] | None = None) -> Future[Path]:
        """Prepare a file of any contents and at least `size_bytes`. It supersedes the request `previous`."""
        return self._executor.submit(self._prepare_spare, size_bytes, previous)

    def recycle_file(self, path: Path, is_reusable: bool) -> None:
        """Remove `path` in the background. A failure fails all later requests."""
        self._executor.submit(self._recycle_file, path, is_reusable)

    def delete_spares(self, *, includes_requested: bool = False) -> None:
        """Delete the idle files, which hold old frames, in the background."""
        self._executor.submit(self._delete_spares, includes_requested)

    def wait_until_idle(self) -> None:
        self._executor.submit(self._check_recycling).result()

    def close(self) -> None:
        self._executor.shutdown()

    def _prepare_spare(self, size_bytes: int, previous: Future[Path] | None) -> Path:
        self._check_recycling()
        if previous is not None and not previous.exception():
            self._spares.append(previous.result())
        if not self._spares:
            self._spares.append(self._generate_path())
        with open_descriptor(self._spares[-1], os.O_RDWR | os.O_CREAT | os.O_DSYNC) as descriptor:
            if os.fstat(descriptor).st_size > max(size_bytes, self._max_idle_bytes):
                os.ftruncate(descriptor, size_bytes)
            _fill_file(descriptor, size_bytes)
            _load_pages(descriptor, self._max_idle_bytes)
        return self._spares.pop()

    def _delete_spares(self, includes_requested: bool) -> None:
        if includes_requested:
            self._spares = list(self._directory.glob("*.spare"))
        while self._spares:
            self._recycle_file(self._spares.pop(), is_reusable=False)

    def _recycle_file(self, path: Path, is_reusable: bool) -> None:
        try:
            self._check_recycling()  # Removing a later segment would leave a gap in the log.
            if is_reusable and len(self._spares) < MAX_SPARE_COUNT:
                self._spares.append(path.replace(self._generate_path()))
            else:
                path.unlink()
            sync_path(self._directory)
        except OSError as error:
            self._recycling_error = error

    def _check_recycling(self) -> None:
        if self._recycling_error is not None:
            raise self._recycling_error

    def _generate_path(self) -> Path:
        return self._directory / f"{os.urandom(8).hex()}.spare"


def _fill_file(descriptor: int, size_bytes: int) -> None:
    """Extend the file with zeros, and evict them: Linux caches a large write in one large folio."""
    for offset in range(os.fstat(descriptor).st_size, size_bytes, FILL_CHUNK_BYTES):
        write_fully(descriptor, bytes(min(FILL_CHUNK_BYTES, size_bytes - offset)), offset)
        os.posix_fadvise(descriptor, offset, 0, os.POSIX_FADV_DONTNEED)


def _load_pages(descriptor: int, max_bytes: int) -> None:
    """Cache the file in single pages. Each append and each sync visits all blocks of its folio."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
    for offset in range(0, min(os.fstat(descriptor).st_size, max_bytes), FILL_CHUNK_BYTES):
        os.pread(descriptor, FILL_CHUNK_BYTES, offset)
