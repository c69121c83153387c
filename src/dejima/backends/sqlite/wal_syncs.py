"""Syncs the write-ahead log without its connection, so that trials and later commits need not wait.

SQLite syncs the database file before it reuses the write-ahead log, so only that log needs a sync.
"""

import os

from dejima.engine import waiting
from dejima.errors import StorageError


class WalSyncer:
    def __init__(self, filename: str) -> None:
        self.error: OSError | None = None
        self._descriptor = os.open(filename, os.O_RDONLY)
        """The kernel reports a lost write only to descriptors that were open at the time, once to each."""

    def sync_log(self) -> None:
        """Make all earlier commits durable. Raise `StorageError` if any sync has failed."""
        try:
            waiting.sync_file(self._descriptor)
        except OSError as error:
            self.error = error
        if self.error:
            raise StorageError(f"syncing the SQLite database failed: {self.error}") from self.error

    def close(self) -> None:
        os.close(self._descriptor)
