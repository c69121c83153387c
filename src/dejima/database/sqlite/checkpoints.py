"""Copies the write-ahead log into the database file on another thread.

SQLite restarts the log only if a write begins when all of it is copied, which a concurrent checkpoint cannot
arrange under load. So the writer itself copies the few pages that were committed during the last pass.
"""

import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress

import apsw

from dejima.database.sqlite.connection import open_connection

MIN_PAGE_COUNT = 4000
"""A short log is cheaper to search, but the syncs of each checkpoint delay those of the peer's own log."""
MIN_INTERVAL_SECONDS = 5.0
"""Each restart of the log blocks the writer for three small syncs."""
MAX_PAGE_COUNT = 16_000
_PASS_COUNT = 3


class Checkpointer:
    def __init__(self, connection: apsw.Connection) -> None:
        self._filename = connection.filename
        self._synchronous = connection.pragma("synchronous")
        self._executor = ThreadPoolExecutor(1, "checkpoint")
        """Starting a thread for each checkpoint would block the writer until that thread gets a core."""
        self._copy: Future[None] | None = None
        self._copied_page_count = 0
        """Stays above 0 while a long reader prevents the restart of the log."""
        self._next_time = 0.0
        connection.set_wal_hook(self._handle_commit)

    def _handle_commit(self, connection: apsw.Connection, _: str, page_count: int) -> int:
        if page_count < self._copied_page_count:
            self._copied_page_count = 0
        if self._copy is not None:
            if self._copy.done():
                self._finish_checkpoint(connection)
        elif (new_count := page_count - self._copied_page_count) >= MIN_PAGE_COUNT and (
            new_count >= MAX_PAGE_COUNT or time.monotonic() >= self._next_time
        ):
            self._copied_page_count, self._next_time = page_count, time.monotonic() + MIN_INTERVAL_SECONDS
            self._copy = self._executor.submit(self._copy_pages)
        return 0

    def _finish_checkpoint(self, connection: apsw.Connection) -> None:
        self._copy = None
        if self._copied_page_count:
            with suppress(apsw.BusyError):
                connection.wal_checkpoint("main")

    def _copy_pages(self) -> None:
        """After a failure, the writer's own checkpoint repeats the work and reports the error."""
        with (
            suppress(apsw.Error),
            closing(open_connection(self._filename, apsw.SQLITE_OPEN_READWRITE)) as connection,
        ):
            connection.pragma("synchronous", self._synchronous)
            for _ in range(_PASS_COUNT):
                connection.pragma("wal_checkpoint")
                self._sync_database_file()

    def _sync_database_file(self) -> None:
        """A checkpoint that a commit overtakes leaves this to the next one.

        The file is opened through SQLite, because closing any other descriptor would drop its POSIX locks.
        """
        file = apsw.VFSFile("", self._filename, [apsw.SQLITE_OPEN_MAIN_DB | apsw.SQLITE_OPEN_READWRITE, 0])
        try:
            file.xSync(apsw.SQLITE_SYNC_NORMAL)
        finally:
            file.xClose()

    def close(self) -> None:
        self._executor.shutdown()
