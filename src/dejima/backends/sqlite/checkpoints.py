"""Copies the write-ahead log into the database file on another thread, and lets no other process do so.

SQLite restarts the log only if a write begins when all of it is copied, which a concurrent checkpoint cannot
arrange under load. So the writer itself copies the few pages that were committed during the last pass.

Before SQLite 3.51.3, a checkpoint loses commits if the log restarts during it, and a direct reader may use
such a version. So the peer writes only while it holds the checkpoint lock, or while a read transaction, the
pin, prevents the restart.
"""

import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing, suppress

import apsw

from dejima.backends.sqlite.connection import open_connection
from dejima.backends.sqlite.wal_growth import WalExtender
from dejima.backends.sqlite.wal_index import WalIndex
from dejima.engine import waiting

MIN_PAGE_COUNT = 4000
"""A short log is cheaper to search, but the syncs of each checkpoint delay those of the peer's own log."""
MIN_INTERVAL_SECONDS = 5.0
"""Each restart of the log blocks the writer for three small syncs."""
MAX_PAGE_COUNT = 16_000
_PASS_COUNT = 3
_TRUNCATION_TIMEOUT_MS = 10


class Checkpointer:
    """`connection` is the writer of a database in WAL mode. No method may be called in its transaction."""

    def __init__(self, connection: apsw.Connection, busy_handler: Callable[[int], bool]) -> None:
        self._connection = connection
        self._busy_handler = busy_handler
        self._filename = connection.filename
        self._synchronous = connection.pragma("synchronous")
        self._index = WalIndex(connection.filename)
        self._extender = WalExtender(connection.filename_wal, connection.pragma("page_size"))
        self._executor = ThreadPoolExecutor(1, "checkpoint")
        """Starting a thread for each checkpoint would block the writer until that thread gets a core."""
        self._pass: tuple[Future[None], apsw.Connection] | None = None
        """The running or finished copy, and its pin."""
        self._pass_count = 0
        self._attempted_page_count = 0
        """Stays above 0 while a long reader prevents the restart of the log."""
        self._next_time = 0.0
        self.needs_truncation = False
        """Whether to checkpoint a log of any length, until the file could be emptied of its old pages."""
        self._has_lock = self._index.lock_checkpoints()
        connection.wal_autocheckpoint(0)

    def prepare_write(self) -> bool:
        """Return whether a write transaction may begin now."""
        return self._has_lock or self._pass is not None or self._acquire_lock()

    def advance_checkpoint(self) -> None:
        """Start or continue a checkpoint, if one is due. Raise the `apsw.Error` of a failed one."""
        if (self._pass is not None and not self._pass[0].done()) or not self._acquire_lock():
            return
        page_count, copied_count = self._connection.wal_checkpoint("main", apsw.SQLITE_CHECKPOINT_NOOP)
        if self._synchronous:
            self._extender.extend_file(page_count)
        if page_count < self._attempted_page_count:
            self._attempted_page_count = 0
        new_count = page_count - max(copied_count, self._attempted_page_count)
        if self._pass is not None:
            self._finish_pass()
            if new_count and self._pass_count < _PASS_COUNT:
                self._start_pass(page_count)
            else:
                self._finish_checkpoint()
        elif (new_count >= MIN_PAGE_COUNT or self.needs_truncation) and (
            new_count >= MAX_PAGE_COUNT or time.monotonic() >= self._next_time
        ):
            self._pass_count, self._next_time = 0, time.monotonic() + MIN_INTERVAL_SECONDS
            if new_count:
                self._start_pass(page_count)
            else:
                self._finish_checkpoint()

    def close(self) -> None:
        """Copy the rest of the log, unless the connection has disabled its checkpoint on close."""
        self._executor.shutdown()
        with suppress(apsw.Error):
            self._finish_pass()
        if not self._connection.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, -1):
            with suppress(apsw.Error):
                self._copy_last_pages()

    def _acquire_lock(self) -> bool:
        self._has_lock = self._has_lock or self._index.lock_checkpoints()
        return self._has_lock

    def _start_pass(self, page_count: int) -> None:
        """Some pages must be uncopied: otherwise the pin would ignore the log."""
        pin = open_connection(self._filename, apsw.SQLITE_OPEN_READONLY)
        pin.execute("BEGIN; PRAGMA schema_version").fetchall()
        self._has_lock, self._attempted_page_count = False, page_count
        self._pass_count += 1
        self._pass = self._executor.submit(self._copy_pages), pin

    def _finish_pass(self) -> None:
        if self._pass is not None:
            (copy, pin), self._pass = self._pass, None
            pin.close()
            copy.result()

    def _copy_pages(self) -> None:
        # The file is opened through SQLite, because closing any other descriptor would drop its POSIX locks.
        file = apsw.VFSFile("", self._filename, [apsw.SQLITE_OPEN_MAIN_DB | apsw.SQLITE_OPEN_READWRITE, 0])
        try:
            with closing(open_connection(self._filename, apsw.SQLITE_OPEN_READWRITE)) as connection:
                connection.pragma("synchronous", self._synchronous)
                self._run_checkpoint(connection, file)
        finally:
            file.xClose()

    def _finish_checkpoint(self) -> None:
        waiting.run_in_thread(self._copy_last_pages)
        if self.needs_truncation:
            waiting.run_in_thread(self._truncate_log)
        self._acquire_lock()

    def _truncate_log(self) -> None:
        """On another connection, this would change the writer's `data_version` as a direct commit does."""
        self._connection.set_busy_timeout(_TRUNCATION_TIMEOUT_MS)
        try:
            is_blocked, *_ = self._connection.pragma("wal_checkpoint", "TRUNCATE", schema="main")
        finally:
            self._connection.set_busy_handler(self._busy_handler)
        self.needs_truncation = bool(is_blocked)

    def _copy_last_pages(self) -> None:
        self._has_lock = False
        self._run_checkpoint(self._connection, None)

    def _run_checkpoint(self, connection: apsw.Connection, file: apsw.VFSFile | None) -> None:
        """A checkpoint that a commit overtakes counts its pages as copied without syncing `file`."""
        try:
            connection.pragma("wal_checkpoint", schema="main")
            if file is not None:
                file.xSync(apsw.SQLITE_SYNC_NORMAL)
        except (apsw.IOError, apsw.FullError):
            self._index.reset_backfill_count()  # The kernel drops the pages of a failed writeback.
            raise
