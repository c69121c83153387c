"""Extends the write-ahead log with zeros ahead of SQLite, which ignores all after the last valid frame.

Syncing an append also commits the file's new size and blocks, and takes three times as long as syncing an
overwrite (journal/sqlite-checkpoints.md).
"""

import mmap
import os
from contextlib import suppress

GROWTH_BYTES = 256 << 10
_MIN_RESERVE_BYTES = 64 << 10
_FRAME_HEADER_BYTES = 24
_ZERO_PAGE = bytes(mmap.PAGESIZE)
"""Linux caches a larger write in one large folio, all of whose blocks each later sync would visit."""


class WalExtender:
    def __init__(self, filename: str, page_size: int) -> None:
        self._filename = filename
        self._frame_bytes = _FRAME_HEADER_BYTES + page_size
        self._checked_page_counts = range(0)
        """The log lengths for which the file is known to have a reserve."""

    def extend_file(self, page_count: int) -> None:
        """Keep a reserve after a log of `page_count` pages. A full disk only makes the syncs slower."""
        if page_count in self._checked_page_counts:
            return
        size_bytes = page_count * self._frame_bytes + _MIN_RESERVE_BYTES + GROWTH_BYTES
        self._checked_page_counts = range(page_count, page_count + GROWTH_BYTES // self._frame_bytes)
        # With O_APPEND, no write can replace a frame that another connection adds at the same time.
        with suppress(OSError), open(os.open(self._filename, os.O_WRONLY | os.O_APPEND), "ab", 0) as file:
            for _ in range(file.tell(), size_bytes, len(_ZERO_PAGE)):
                file.write(_ZERO_PAGE)
