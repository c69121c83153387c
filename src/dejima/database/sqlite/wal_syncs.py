"""Syncs the write-ahead log without its connection, so that trials and later commits need not wait.

SQLite syncs the database file before it reuses the write-ahead log, so only that log needs a sync.
"""

import os
from threading import Lock

from dejima.errors import StorageError


class WalSyncer:
    def __init__(self, filename: str) -> None:
        self.error: OSError | None = None
        self._descriptor = os.open(filename, os.O_RDONLY)
        """The kernel reports a lost write only to descriptors that were open at the time, once to each."""
        self._lock = Lock()

    def sync_log(self) -> None:
        """Make all earlier commits durable, from any thread. Raise `StorageError` if any sync has failed."""
        with self._lock:
            try:
                os.fdatasync(self._descriptor)
            except OSError as error:
                self.error = error
        if self.error:
            raise StorageError(f"syncing the SQLite database failed: {self.error}") from self.error

    def close(self) -> None:
        with self._lock:
            os.close(self._descriptor)
