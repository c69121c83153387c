"""The maintenance benchmark: routine work at a dispatcher, beside an app's updates of other rides.

The updates arrive in an open loop. Each ride is at the app, the dispatcher and one of two fleets.
"""

import asyncio
import math
import random
import ssl
import tempfile
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from contextlib import closing
from datetime import UTC, datetime, timedelta
from functools import partial
from itertools import count, pairwise
from pathlib import Path
from typing import NamedTuple

import asyncpg
import msgspec

from dejima.client import AsyncClient
from dejima.tools.manifest import Manifest
from dejima.verification.bench.connections import ConnectionPool
from dejima.verification.bench.directory import AllianceBuilder, define_table
from dejima.verification.bench.parameters import (
    BenchmarkError,
    DatabaseKind,
    MaintenanceCase,
    MaintenanceParameters,
)
from dejima.verification.bench.report import Report, summarize_violations
from dejima.verification.bench.runs import start_all_nodes
from dejima.verification.bench.verification import ClusterReader
from dejima.verification.history.faults.cluster import LocalCluster

FLEET_COUNT = 2
FIRST_TIME = datetime(2024, 1, 1, tzinfo=UTC)
"""Ride N was requested N seconds later."""
TIME_SQL = {
    DatabaseKind.POSTGRESQL: "timestamptz '2024-01-01 00:00Z' + n * interval '1 second'",
    DatabaseKind.SQLITE: "strftime('%Y-%m-%dT%H:%M:%S+00:00', '2024-01-01', n || ' seconds')",
}
SCHEMA_SQL = """\
CREATE TABLE ride (id BIGINT PRIMARY KEY, fleet_id BIGINT NOT NULL, status TEXT NOT NULL,
    version BIGINT NOT NULL, requested_at {time_type} NOT NULL);
INSERT INTO ride
WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n + 1 < {row_count})
SELECT * FROM (SELECT n, 1 + n % {fleet_count} AS fleet_id, 'completed' AS status, 0 AS version, {time_sql}
    FROM series) AS initial_ride WHERE {condition};
CREATE INDEX ride_by_time ON ride (status, requested_at);
CREATE TABLE account (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL);
INSERT INTO account SELECT id, 0 FROM ride WHERE {has_accounts};
CREATE TABLE schema_version (number BIGINT PRIMARY KEY, applied_at {time_type});
ANALYZE;
"""
UPDATE_SQL = "UPDATE ride SET version = version + 1 WHERE id = :id"
SUMMARY_SQL = """SELECT 0 AS id, count(*), coalesce(sum(version * (id + 1)), 0),
    count(CASE status WHEN 'archived' THEN 1 END) FROM ride"""
WARMUP_SECONDS = 2.0
BASELINE_SECONDS = 3.0
SETTLING_SECONDS = 1.0
"""The updates continue this long after the work, so that its aftermath counts."""
UPDATE_TIMEOUT_SECONDS = 5.0
"""A refused update counts as this latency."""
WORK_TIMEOUT_SECONDS = 600.0
IDLE_SECONDS = 0.5
READER_COUNT = 12
ADDED_COLUMN_COUNT = 3


class _Sample(NamedTuple):
    end_time: float
    latency_seconds: float
    is_committed: bool


class _Response(msgspec.Struct):
    status: str


def write_alliance(parameters: MaintenanceParameters, directory: Path) -> None:
    builder = AllianceBuilder("maintenance", parameters.database, parameters.settings)
    fleet_conditions = {f"fleet_{number}": f"fleet_id = {number}" for number in range(1, FLEET_COUNT + 1)}
    columns = "id", "fleet_id", "status", "version", "requested_at"
    table = define_table(*columns, status="text", requested_at="timestamp")
    view = f"SELECT {', '.join(columns)} FROM ride"
    for peer in ("dispatcher", "app", *fleet_conditions):
        schema_sql = SCHEMA_SQL.format(
            time_type="TEXT" if parameters.database is DatabaseKind.SQLITE else "TIMESTAMPTZ",
            time_sql=TIME_SQL[parameters.database],
            row_count=parameters.row_count,
            fleet_count=FLEET_COUNT,
            has_accounts=peer == "dispatcher",
            condition=fleet_conditions.get(peer, "true"),
        )
        builder.add_peer(peer, schema_sql)
        if peer != "dispatcher":
            clause = f" WHERE {fleet_conditions[peer]}" if peer in fleet_conditions else ""
            builder.add_share("dispatcher", peer, "ride", table, {"view": view + clause})
            builder.add_share(peer, peer, "ride", table, {"view": view})
    builder.write_directory(directory)


def run_maintenance_benchmark(parameters: MaintenanceParameters) -> Report:
    """Print the latencies of the updates without and beside the work, and return them."""
    if parameters.database not in (DatabaseKind.SQLITE, DatabaseKind.POSTGRESQL):
        raise BenchmarkError("--database must be sqlite or postgresql")
    if parameters.case is MaintenanceCase.ADD_COLUMN and parameters.database is DatabaseKind.SQLITE:
        raise BenchmarkError("add-column needs --database postgresql, whose SQL port takes DDL")
    if 2 * parameters.changed_row_count > parameters.row_count:
        raise BenchmarkError(f"--changed-rows={parameters.changed_row_count} exceeds half of --rows")
    with tempfile.TemporaryDirectory(prefix="dejima-bench-") as directory:
        write_alliance(parameters, Path(directory))
        with closing(LocalCluster(Path(directory))) as cluster:
            start_all_nodes(cluster)
            run = _Run(parameters, cluster.manifest)
            report = asyncio.run(run.measure_phases())
            for name, figures in report.items():
                print(name, *(f"{key}={value}" for key, value in figures.items()), flush=True)
            return report | summarize_violations(list(run.check_copies(ClusterReader(cluster.directory))))


class _Run:
    def __init__(self, parameters: MaintenanceParameters, manifest: Manifest) -> None:
        self._parameters = parameters
        self._manifest = manifest
        self._versions: Counter[int] = Counter()
        self._key_numbers = count()
        self._violations: list[str] = []

    async def measure_phases(self) -> Report:
        app, authority_file = self._manifest.peers["app"], self._manifest.authority_file
        tls_context = ssl.create_default_context(cafile=authority_file)
        work_by_case: dict[MaintenanceCase, Callable[[], Awaitable[None]]] = {
            MaintenanceCase.ARCHIVE_BY_ID: partial(self._archive_rides, "id", int),
            MaintenanceCase.ARCHIVE_BY_TIME: partial(self._archive_rides, "requested_at", _format_time),
            MaintenanceCase.IDLE_READER: self._read_and_idle,
            MaintenanceCase.BULK_UPDATE: self._update_rides,
            MaintenanceCase.ADD_COLUMN: self._add_columns,
        }
        work = work_by_case[self._parameters.case]
        with closing(ConnectionPool(app.http_url, app.token, tls_context)) as pool:
            await self._measure_updates(pool, partial(asyncio.sleep, WARMUP_SECONDS))
            return {
                "baseline": await self._measure_updates(pool, partial(asyncio.sleep, BASELINE_SECONDS)),
                self._parameters.case.value: await self._measure_updates(pool, work),
            }

    async def _measure_updates(self, pool: ConnectionPool, run_work: Callable[[], Awaitable[None]]) -> Report:
        async def measure_work() -> float:
            await run_work()
            seconds = time.monotonic() - start_time
            await asyncio.sleep(SETTLING_SECONDS)
            return seconds

        start_time = arrival_time = time.monotonic()
        work, updates = asyncio.create_task(measure_work()), []
        while not work.done():
            updates.append(asyncio.create_task(self._send_update(pool, arrival_time)))
            arrival_time += random.expovariate(self._parameters.rate)
            await asyncio.sleep(arrival_time - time.monotonic())
        samples = await asyncio.gather(*updates)
        latencies = sorted(sample.latency_seconds for sample in samples)
        commit_times = sorted(sample.end_time for sample in samples if sample.is_committed)
        gaps = pairwise([start_time, *commit_times, max(samples).end_time])
        return {
            "work_seconds": round(work.result(), 2),
            "write_count": len(samples),
            "refused_count": len(samples) - len(commit_times),
            **{
                f"{name}_ms": round(1000 * latencies[math.ceil(fraction * len(latencies)) - 1])
                for name, fraction in (("p50", 0.5), ("p99", 0.99), ("max", 1.0))
            },
            "longest_pause_ms": round(1000 * max(end - start for start, end in gaps)),
        }

    async def _send_update(self, pool: ConnectionPool, arrival_time: float) -> _Sample:
        row_count, status = self._parameters.row_count, "pending"
        ride_id = random.randrange(row_count // 2, row_count)
        statements = [{"sql": UPDATE_SQL, "parameters": {"id": ride_id}}]
        body = msgspec.json.encode(
            {"statements": statements, "timeout_ms": int(1000 * UPDATE_TIMEOUT_SECONDS)}
        )
        headers = b"Idempotency-Key: update-%d\r\n" % next(self._key_numbers)
        while status == "pending":
            response = asyncio.get_running_loop().create_future()
            pool.post_request(b"/v1/transactions", headers, body, response.set_result)
            status = msgspec.json.decode(await response, type=_Response).status
        end_time, is_committed = time.monotonic(), status == "committed"
        self._versions[ride_id] += is_committed
        seconds = max(end_time - arrival_time, 0.0 if is_committed else UPDATE_TIMEOUT_SECONDS)
        return _Sample(end_time, seconds, is_committed)

    async def _execute_writes(self, sql: str, parameter_sets: list[dict[str, object]]) -> None:
        entry, authority_file = self._manifest.peers["dispatcher"], self._manifest.authority_file
        async with AsyncClient(
            entry.http_urls, entry.token, authority_file=authority_file, timeout_seconds=WORK_TIMEOUT_SECONDS
        ) as client:
            for parameters in parameter_sets:
                await client.execute_statement(sql, parameters)

    async def _archive_rides(self, column: str, format_limit: Callable[[int], object]) -> None:
        row_count, step = self._parameters.changed_row_count, self._parameters.batch_row_count
        limits = [format_limit(min(end, row_count)) for end in range(step, row_count + step, step)]
        sql = f"DELETE FROM ride WHERE status = 'completed' AND {column} < :end"
        await self._execute_writes(sql, [{"end": limit} for limit in limits])

    async def _update_rides(self) -> None:
        sql = "UPDATE ride SET status = 'archived' WHERE id < :end"
        await self._execute_writes(sql, [{"end": self._parameters.changed_row_count}])

    async def _read_and_idle(self) -> None:
        sql = "SELECT count(*) FROM ride WHERE requested_at >= '{}' AND requested_at < '{}'"
        connection = await asyncpg.connect(self._manifest.peers["dispatcher"].sql_url)
        for _ in range(READER_COUNT):
            try:
                async with connection.transaction():
                    await connection.execute("UPDATE account SET balance = balance + 1 WHERE id = 1")
                    await connection.execute(
                        sql.format(*map(_format_time, (0, self._parameters.batch_row_count)))
                    )
                    await asyncio.sleep(IDLE_SECONDS)
            except asyncpg.SerializationError:
                self._violations.append("the reader lost a conflict, although no write touched its rows")
        await connection.close()

    async def _add_columns(self) -> None:
        connection = await asyncpg.connect(self._manifest.peers["dispatcher"].sql_url)
        for number in range(ADDED_COLUMN_COUNT):
            async with connection.transaction():  # As Django adds a required field.
                await connection.execute(
                    f"ALTER TABLE account ADD COLUMN note_{number} text DEFAULT '' NOT NULL"
                )
                await connection.execute(f"ALTER TABLE account ALTER COLUMN note_{number} DROP DEFAULT")
                await connection.execute("INSERT INTO schema_version VALUES ($1, now())", number)
            await asyncio.sleep(2 * SETTLING_SECONDS)
        await connection.close()

    def check_copies(self, reader: ClusterReader) -> Iterator[str]:
        """Each member must have the work's changes, and each acknowledged update once."""
        yield from self._violations
        case, changed_count = self._parameters.case, self._parameters.changed_row_count
        is_archived = case in (MaintenanceCase.ARCHIVE_BY_ID, MaintenanceCase.ARCHIVE_BY_TIME)
        for peer in self._manifest.peers:
            is_fleet = peer.startswith("fleet_")
            first_id, step = (int(peer.removeprefix("fleet_")) - 1, FLEET_COUNT) if is_fleet else (0, 1)
            ids, changed_ids = (
                range(first_id, end, step) for end in (self._parameters.row_count, changed_count)
            )
            expected = (
                len(ids) - len(changed_ids) * is_archived,
                sum(version * (ride_id + 1) for ride_id, version in self._versions.items() if ride_id in ids),
                len(changed_ids) * (case is MaintenanceCase.BULK_UPDATE),
            )
            if (actual := tuple(map(int, reader.read_rows(peer, SUMMARY_SQL)[0]))) != expected:
                yield f"{peer} has (rides, checksum, archived rides)={actual}; {expected=}"


def _format_time(ride_id: int) -> str:
    return (FIRST_TIME + timedelta(seconds=ride_id)).isoformat()
