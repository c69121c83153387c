"""Runs the scans of reconfigurations in one child process, which lives only as long as they do."""

import asyncio
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import closing, suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from dejima.backends.connect import check_migration, connect_snapshot, select_system
from dejima.config.model import Alliance, PeerConfig, Share, SharedTable
from dejima.engine.copies.read_snapshots import ConstraintQueries, ReadSnapshot, ViewQueries
from dejima.engine.copies.scans import (
    InlineScan,
    MigrationVerdict,
    MigrationView,
    Result,
    Scan,
    ScanError,
    ScanPriority,
    Snapshot,
)
from dejima.engine.interface import Database
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.runtime.jobs import JobRunner
from dejima.server.verification.scanner import Scanner
from dejima.sql.catalog import Catalog


def _run_on_snapshot(
    database_url: str,
    views: ViewQueries,
    unique_views: set[tuple[str, str]],
    priority: ScanPriority,
    datalog_shares: list[Share],
    catalog: Catalog,
    job: Callable[[Snapshot], Iterator[Result]],
) -> Iterator[Result]:
    """The checks of later transactions assume that Datalog constraints hold when their group starts."""
    constraints: ConstraintQueries = {}
    for share in datalog_shares:
        from dejima.rules.datalog.compile import DatalogShare

        rules = DatalogShare(share, views[share.group, share.table][1], catalog)
        constraints[share.group, share.table] = rules.render_constraints(catalog.tables.keys())
    with closing(
        ReadSnapshot(
            connect_snapshot(database_url), views, constraints=constraints, unique_views=unique_views
        )
    ) as snapshot:
        snapshot.priority = priority
        yield from job(snapshot)


class _FirstStartSnapshot(ReadSnapshot):
    """Like the scans of `database` itself, it raises `ConfigurationError` for an invalid row."""

    def __init__(
        self, url: str, views: ViewQueries, unique_views: set[tuple[str, str]], database: Database
    ) -> None:
        super().__init__(connect_snapshot(url), views, unique_views=unique_views)
        self.priority, self._database = ScanPriority.HIGH, database

    def describe_invalid_row(self, group: str, table: str) -> str:
        if cause := super().describe_invalid_row(group, table):
            deque(self._database.scan_shared_table(group, table), maxlen=0)
        return cause


SESSION_GRACE_SECONDS = 1.0
CHECKER_IDLE_SECONDS = 30.0
"""A checking process that was started for a session's DDL stays this long, also for its next migrations."""


class _ChildScan:
    def __init__(self) -> None:
        self.result: Any = None
        self.is_closed = False
        self.demand = asyncio.Event()
        self.on_result: Callable[[], None] = lambda: None

    def take_result(self) -> Any:
        if isinstance(self.result, ScanError):
            raise self.result
        result, self.result = self.result, None
        if result is not None:
            self.demand.set()
        return result

    def close(self) -> None:
        self.is_closed = True
        self.demand.set()


class ChildScanRunner:
    """Implements `ScanRunner`."""

    def __init__(self, database_url: str, database: ManagedDatabase) -> None:
        self.schedule_poll: Callable[[], None] = lambda: None
        self.job_runner: JobRunner | None = None
        self._database_url = database_url
        self._database = database
        self._scanner: Scanner | None = None
        self._lock = asyncio.Lock()
        self._system = select_system(database_url)
        self._tasks: dict[_ChildScan, asyncio.Task[None]] = {}

    def start_scan(self, job: Callable[[Snapshot], Iterator[Result]], is_idle: bool = False) -> Scan[Result]:
        datalog_shares = [share for share in self._database.config.shares if share.datalog]
        adapter, url = self._database.adapter, self._database.pin_url(self._database_url)
        names = [(share.group, share.table) for share in self._database.config.shares]
        views = {name: adapter.describe_shared_table(*name) for name in names}
        unique_views = {
            (view.group, view.table) for view in adapter.views.values() if view.plan.has_unique_key
        }
        if is_idle and self._database.position == 0 and self.job_runner is not None and not datalog_shares:
            scan = InlineScan[Result]()

            def run_job() -> None:
                if self._system.is_embedded:
                    return scan.run_job(job, adapter)
                with closing(_FirstStartSnapshot(url, views, unique_views, adapter)) as snapshot:
                    scan.run_job(job, snapshot)

            self.job_runner.start_call(run_job, lambda _: self.schedule_poll())
            return scan
        priority = ScanPriority.HIGH if is_idle else ScanPriority.NORMAL
        return self._start_job(
            partial(
                _run_on_snapshot, url, views, unique_views, priority, datalog_shares, self.get_catalog(), job
            )
        )

    def get_catalog(self) -> Catalog:
        return self._database.adapter.get_catalog()

    def describe_shared_table(self, group: str, table: str) -> tuple[str, SharedTable]:
        return self._database.adapter.describe_shared_table(group, table)

    def start_migration_check(
        self, alliance: Alliance, config: PeerConfig, views: list[MigrationView]
    ) -> Scan[MigrationVerdict]:
        url = self._database.pin_url(self._database_url)
        running_rules = self._database.config, self.get_catalog()
        scan = self._start_job(partial(check_migration, url, alliance, config, views, running_rules))
        if config.migration_sql and not self._system.is_embedded:
            self._abort_sessions_later(scan)
        return scan

    def load_migration_checker(self, alliance: Alliance, on_loaded: Callable[[], None]) -> None:
        """Start the child process, and call `on_loaded` once it has imported the modules of a check."""
        config = replace(self._database.config, migration_sql=None, shares=())
        scan = self._start_job(partial(check_migration, self._database_url, alliance, config, []))
        scan.on_result = on_loaded
        asyncio.get_running_loop().call_later(CHECKER_IDLE_SECONDS, scan.close)

    def _abort_sessions_later(self, check: object) -> None:
        """All writes wait for `check`, so no session may keep it waiting."""

        def abort_sessions() -> None:
            if check in self._tasks:
                self._database.adapter.abort_sessions()
                self._abort_sessions_later(check)

        asyncio.get_running_loop().call_later(SESSION_GRACE_SECONDS, abort_sessions)

    def close(self) -> None:
        for task in self._tasks.values():
            task.cancel()
        self._stop_child()

    def _stop_child(self) -> None:
        if self._scanner is not None:
            self._scanner.close()
            self._scanner = None

    def _start_job(self, job: Callable[[], Iterator[object]]) -> _ChildScan:
        scan = _ChildScan()
        self._tasks[scan] = asyncio.create_task(self._run_job(scan, job))
        return scan

    async def _run_job(self, scan: _ChildScan, job: Callable[[], Iterator[object]]) -> None:
        while not scan.is_closed:
            scan.demand.clear()
            try:
                scan.result = await self._advance_job(scan, job)
            except (ScanError, OSError) as error:
                scan.result = ScanError(str(error))
            scan.on_result()
            self.schedule_poll()
            await scan.demand.wait()
        with suppress(ScanError, OSError):
            await self._advance_job(scan, None)
        del self._tasks[scan]
        if not self._tasks:
            self._stop_child()

    async def _advance_job(self, scan: _ChildScan, job: Callable[[], Iterator[object]] | None) -> Any:
        async with self._lock:
            if job is not None and scan.is_closed:
                return None
            self._scanner = self._scanner or Scanner()
            return await self._scanner.advance_job(id(scan), job)
