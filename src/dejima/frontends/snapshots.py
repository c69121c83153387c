"""The snapshots of read-only transactions in emulated sessions, which take no locks.

SQLite cannot restart its write-ahead log during a read transaction. So while that file is large, a snapshot
keeps none open between queries, and fails with a conflict if the database changes.
"""

import asyncio
import threading
import time
from typing import Protocol, cast

from dejima.engine.interface import Reader
from dejima.model.transactions import Refusal, RefusalError, Statement, StatementResult, Status
from dejima.runtime.descriptors import get_descriptor_share
from dejima.runtime.service import DataService

MAX_WAL_BYTES = 256 << 20
MAX_SNAPSHOT_SECONDS = 3600.0
"""A read transaction also keeps erased values in the files."""
CHECK_INTERVAL_SECONDS = 0.25
_MAX_IDLE_READER_COUNT = 32
_READER_DESCRIPTOR_COUNT = 2


class SnapshotReader(Reader, Protocol):
    def begin_snapshot(self) -> int:
        """Make all queries until `end_snapshot` read one state. Equal results mean equal states."""

    def end_snapshot(self) -> None:
        """It does not block."""

    def get_wal_bytes(self) -> int:
        """Return the size of the write-ahead log, if a snapshot keeps it from restarting."""


class Snapshot:
    """Any thread may call `execute_query` and `interrupt`. A canceled query can outlast `is_closed`."""

    def __init__(self, service: DataService, reader: SnapshotReader) -> None:
        self.reader = reader
        self.rules_version = service.rules_version
        self.is_closed = False
        self.lock = threading.Lock()
        """Held during each use of `reader`."""
        self._service = service
        self._deadline = time.monotonic() + MAX_SNAPSHOT_SECONDS
        self._data_version: int | None = None

    def execute_query(self, statement: Statement, timeout_seconds: float) -> StatementResult:
        if not self.lock.acquire(timeout=timeout_seconds):
            message = "a canceled query of this transaction is still running"
            raise RefusalError(Refusal(Status.INVALID, "query_timeout", message, self._service.name))
        try:
            if self.is_closed or self.rules_version != self._service.rules_version:
                raise self._build_conflict("the peer's rules or schema changed")
            data_version = self.reader.begin_snapshot()
            if self._data_version not in (None, data_version):
                self.reader.end_snapshot()
                raise self._build_conflict(
                    f"the transaction's snapshot has expired: max_snapshot_seconds={MAX_SNAPSHOT_SECONDS:g}, "
                    f"max_wal_bytes={MAX_WAL_BYTES}"
                )
            self._data_version = data_version
            return self.reader.execute_query(statement, timeout_seconds)
        finally:
            self.lock.release()

    def interrupt(self) -> None:
        self.reader.interrupt()

    def is_expired(self) -> bool:
        return time.monotonic() > self._deadline or self.rules_version != self._service.rules_version

    def _build_conflict(self, message: str) -> RefusalError:
        return RefusalError(Refusal(Status.OVERLOADED, "conflict", message, self._service.name))


class SnapshotPool:
    """Call every method on the event loop."""

    def __init__(self, service: DataService, max_snapshot_count: int) -> None:
        self._service = service
        self._max_snapshot_count = max_snapshot_count
        self._snapshots: set[Snapshot] = set()
        self._idle_readers: list[SnapshotReader] = []
        self._rules_version = service.rules_version
        self._is_wal_large = self._is_closed = False
        self._timer: asyncio.TimerHandle | None = None

    def open_snapshot(self) -> Snapshot:
        """Its first query determines the state that it reads. Raise `RefusalError` if too many are open."""
        max_count = min(self._max_snapshot_count, get_descriptor_share() // _READER_DESCRIPTOR_COUNT)
        if len(self._snapshots) >= max_count:
            message = f"too many read-only transactions are open: max_snapshot_count={max_count}"
            raise RefusalError(Refusal(Status.OVERLOADED, "too_many_queries", message, self._service.name))
        if self._rules_version != self._service.rules_version:
            self._close_idle_readers()
        reader = self._idle_readers.pop() if self._idle_readers else self._service.open_reader()
        snapshot = Snapshot(self._service, cast(SnapshotReader, reader))
        self._snapshots.add(snapshot)
        self._start_timer()
        return snapshot

    def close_snapshot(self, snapshot: Snapshot) -> None:
        snapshot.is_closed = True
        self.check_snapshot(snapshot)

    def check_snapshot(self, snapshot: Snapshot) -> None:
        """End the read transaction of `snapshot` if it may not stay open, unless a query is running."""
        must_end = snapshot.is_closed or self._is_wal_large or snapshot.is_expired()
        if not (must_end and snapshot in self._snapshots and snapshot.lock.acquire(blocking=False)):
            return
        try:
            snapshot.reader.end_snapshot()
        finally:
            snapshot.lock.release()
        if snapshot.is_closed:
            self._snapshots.remove(snapshot)
            is_current = snapshot.rules_version == self._rules_version and not self._is_closed
            if is_current and len(self._idle_readers) < _MAX_IDLE_READER_COUNT:
                self._idle_readers.append(snapshot.reader)
            else:
                snapshot.reader.close()

    def close(self) -> None:
        self._is_closed = True
        self._close_idle_readers()
        for snapshot in list(self._snapshots):
            self.close_snapshot(snapshot)

    def _close_idle_readers(self) -> None:
        self._rules_version = self._service.rules_version
        while self._idle_readers:
            self._idle_readers.pop().close()

    def _start_timer(self) -> None:
        if self._timer is None:
            loop = asyncio.get_running_loop()
            self._timer = loop.call_later(CHECK_INTERVAL_SECONDS, self._check_snapshots)

    def _check_snapshots(self) -> None:
        self._timer, self._is_wal_large = None, False
        if not self._snapshots:
            return
        self._start_timer()
        self._is_wal_large = next(iter(self._snapshots)).reader.get_wal_bytes() > MAX_WAL_BYTES
        for snapshot in list(self._snapshots):
            self.check_snapshot(snapshot)
