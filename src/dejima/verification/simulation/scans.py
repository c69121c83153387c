"""Scans that start and finish after random delays, as those of a child process do."""

from collections.abc import Callable, Iterator
from typing import Generic, cast

from dejima.backends.sqlite.database import SqliteDatabase
from dejima.backends.sqlite.snapshot_connection import scan_sqlite_results
from dejima.config.model import Alliance, PeerConfig, SharedTable
from dejima.engine.copies.scans import (
    InlineScan,
    MigrationVerdict,
    MigrationView,
    Result,
    Scan,
    ScanError,
    Snapshot,
)
from dejima.engine.interface import Database
from dejima.model.changes import Row
from dejima.sql.catalog import Catalog

CallLater = Callable[[Callable[[], None]], None]
"""Runs a function after a random delay and then polls the peer, unless it has crashed."""


class _CheckedSnapshot:
    """Raises `ScanError` for a view that an installation has removed since the scan was started."""

    def __init__(self, database: Database) -> None:
        self._database = database

    def get_applied_position(self) -> int:
        return self._database.get_applied_position()

    def get_metadata(self, name: str) -> bytes:
        return self._database.get_metadata(name)

    def scan_results(self, prefix: bytes) -> Iterator[bytes]:
        return scan_sqlite_results(cast(SqliteDatabase, self._database).connection.execute, prefix)

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]:
        try:
            self._database.describe_shared_table(group, table)
        except KeyError:
            raise ScanError("KeyError") from None
        return self._database.scan_shared_table(group, table)


class _DelayedScan(Generic[Result]):
    def __init__(
        self, job: Callable[[Snapshot], Iterator[Result]], database: Snapshot, call_later: CallLater
    ) -> None:
        self._scan: InlineScan[Result] | None = None
        self._error: ScanError | None = None
        self._is_closed = False

        def open_snapshot() -> None:
            if not self._is_closed:
                scan = InlineScan[Result]()
                try:
                    scan.run_job(job, database)
                except ScanError as error:
                    self._error = error
                call_later(lambda: setattr(self, "_scan", scan))

        call_later(open_snapshot)

    def take_result(self) -> Result | None:
        if self._error is not None:
            raise self._error
        return None if self._scan is None else self._scan.take_result()

    def close(self) -> None:
        self._is_closed = True


class SimulatedScanRunner:
    def __init__(self, database: Database, call_later: CallLater) -> None:
        self._database = database
        self._call_later = call_later

    def start_scan(self, job: Callable[[Snapshot], Iterator[Result]], is_idle: bool = False) -> Scan[Result]:
        return _DelayedScan(job, _CheckedSnapshot(self._database), self._call_later)

    def get_catalog(self) -> Catalog:
        return self._database.get_catalog()

    def describe_shared_table(self, group: str, table: str) -> tuple[str, SharedTable]:
        return self._database.describe_shared_table(group, table)

    def start_migration_check(
        self, alliance: Alliance, config: PeerConfig, views: list[MigrationView]
    ) -> Scan[MigrationVerdict]:
        return self.start_scan(
            lambda _: iter([MigrationVerdict("a simulated database has a fixed schema", [])])
        )
