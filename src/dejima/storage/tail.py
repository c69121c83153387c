"""Appends to the file of the newest segment, in whole blocks, so that no write has to read the disk."""

import errno
import fcntl
import os
from pathlib import Path

from msgspec import Struct

from dejima.storage.files import write_fully

BLOCK_BYTES = 4096
MAX_DIRECT_BYTES = 128 << 10


class DirectWrite(Struct, gc=False):
    """A write that needs memory aligned to `BLOCK_BYTES`, and is durable once it has completed."""

    descriptor: int
    data: bytes
    offset: int

    def repeat_buffered(self) -> None:
        """Block until the data is durable, or raise the real cause of a short or misaligned write."""
        flags = fcntl.fcntl(self.descriptor, fcntl.F_GETFL)
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, flags & ~os.O_DIRECT)
        write_fully(self.descriptor, self.data, self.offset)
        fcntl.fcntl(self.descriptor, fcntl.F_SETFL, flags)


class TailFile:
    """Each append must be durable before the next one begins. None may follow an error."""

    def __init__(self, path: Path, end_offset: int) -> None:
        self._descriptor = os.open(path, os.O_RDWR)
        status = os.fstat(self._descriptor)
        self.capacity = status.st_size
        self._block_offset = end_offset - end_offset % BLOCK_BYTES
        self._partial_block = os.pread(self._descriptor, end_offset % BLOCK_BYTES, self._block_offset)
        self._direct_descriptor = _open_direct_descriptor(path, status)

    def start_append(self, data: bytes) -> int | DirectWrite:
        """Return a write for the caller to execute, or else the result of `append_buffered`."""
        # A direct write that extends the file would block.
        max_byte_count = min(MAX_DIRECT_BYTES, self.capacity - self._block_offset) - BLOCK_BYTES
        if self._direct_descriptor is None or len(self._partial_block) + len(data) > max_byte_count:
            return self.append_buffered(data)
        return DirectWrite(self._direct_descriptor, *self._pad_to_blocks(data))

    def append_buffered(self, data: bytes) -> int:
        """Write `data` to the page cache, and return the descriptor that the caller must sync."""
        write_fully(self._descriptor, *self._pad_to_blocks(data))
        return self._descriptor

    def _pad_to_blocks(self, data: bytes) -> tuple[bytes, int]:
        """Advance the end past `data`, and return the blocks that change and their offset."""
        data, offset = self._partial_block + data, self._block_offset
        full_byte_count = len(data) - len(data) % BLOCK_BYTES
        self._partial_block, self._block_offset = data[full_byte_count:], offset + full_byte_count
        return data + bytes(-len(data) % BLOCK_BYTES), offset

    def close(self) -> None:
        os.close(self._descriptor)
        if self._direct_descriptor is not None:
            os.close(self._direct_descriptor)


def _open_direct_descriptor(path: Path, status: os.stat_result) -> int | None:
    """Return None where a direct write may block or fail. Btrfs, ZFS and NFS have the major number 0."""
    if not os.major(status.st_dev) or status.st_blksize > BLOCK_BYTES:
        return None
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT | os.O_DSYNC)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return None
    fcntl.flock(
        descriptor, fcntl.LOCK_EX
    )  # A write in flight keeps the lock even after the process has died.
    return descriptor


def discard_volatile_data(path: Path) -> None:
    """Make the next read see only durable data, which no earlier process can still overwrite.

    A failed sync leaves its pages cached and marked clean.
    """
    with path.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        os.fdatasync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
