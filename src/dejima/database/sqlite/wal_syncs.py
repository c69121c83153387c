"""Syncs the write-ahead log on another thread, which bounds the commits that a power loss can undo.

The peer's own log restores those commits, so the bound matters only to direct readers before its restart.
SQLite syncs the database file before it reuses the write-ahead log, so only that log needs a sync.
"""

import os
from concurrent.futures import ThreadPoolExecutor
from threading import Event, Lock

from dejima.errors import StorageError

SYNC_DELAY_SECONDS = 1.0


class WalSyncer:
    def __init__(self, filename: str) -> None:
        self.is_scheduled = False
        """Whether a sync will begin later, and so will include every commit so far."""
        self._filename = filename
        self._executor = ThreadPoolExecutor(1, "wal-sync")
        self._closing = Event()
        self._lock = Lock()
        self._error: OSError | None = None

    def schedule_sync(self) -> None:
        self.is_scheduled = True
        self._executor.submit(self._sync_after_delay)

    def _sync_after_delay(self) -> None:
        self._closing.wait(SYNC_DELAY_SECONDS)
        self.is_scheduled = False
        self.sync_log()

    def sync_log(self) -> None:
        """Raise `StorageError` if any sync has failed: the kernel reports a lost write only once."""
        with self._lock:
            try:
                with open(self._filename, "rb", buffering=0) as write_ahead_log:
                    os.fdatasync(write_ahead_log)
            except OSError as error:
                self._error = error
        if self._error:
            raise StorageError(f"syncing the SQLite database failed: {self._error}") from self._error

    def close(self) -> None:
        self._closing.set()
        self._executor.shutdown()
