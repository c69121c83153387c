"""The large-transaction benchmark: statements of many rows cross a chain that also serves small requests."""

import re
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import pairwise
from pathlib import Path
from threading import Event
from typing import NamedTuple

import httpx

from dejima.bench.directory import AllianceBuilder, define_table
from dejima.bench.parameters import DatabaseKind, SettingValues
from dejima.bench.report import Report, summarize_violations
from dejima.bench.runs import start_all_nodes
from dejima.bench.verification import ClusterReader
from dejima.client.operations import create_http_options
from dejima.history.faults.cluster import LocalCluster

SCHEMA_SQL = """\
CREATE TABLE item (id BIGINT PRIMARY KEY, price BIGINT NOT NULL, version BIGINT NOT NULL, label TEXT);
CREATE TABLE counter (id BIGINT PRIMARY KEY, value BIGINT NOT NULL);
INSERT INTO counter VALUES {counter_rows};
"""
INSERT_SQL = """INSERT INTO item
WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
SELECT n, n * 997 % 100003, 1, 'item ' || n FROM series"""
STATEMENTS = {
    "insert": (INSERT_SQL, 1),
    "update": ("UPDATE item SET price = price * 11 / 10, version = version + 1", 2),
    "delete": ("DELETE FROM item WHERE version = 2", 0),
}
"""Each statement, and the sum of versions per inserted row that it leaves."""
PROBE_INTERVAL_SECONDS = 0.05
TIMEOUT_MS = 600_000


class LargeParameters(NamedTuple):
    row_count: int
    peer_count: int
    is_cycle: bool
    database: DatabaseKind
    settings: SettingValues


def write_alliance(parameters: LargeParameters, directory: Path) -> None:
    builder = AllianceBuilder("large", parameters.database, parameters.settings)
    peers = [f"peer_{index + 1}" for index in range(parameters.peer_count)]
    counter_rows = ", ".join(f"({index}, 0)" for index in range(len(peers)))
    for peer in peers:
        builder.add_peer(peer, SCHEMA_SQL.format(counter_rows=counter_rows))
    tables = {
        "item": define_table("id", "price", "version", "label", label="text"),
        "counter": define_table("id", "value"),
    }
    for link in pairwise(peers + peers[:1] if parameters.is_cycle else peers):
        for peer in link:
            for name, table in tables.items():
                view = f"SELECT {', '.join(table['columns'])} FROM {name}"
                builder.add_share(peer, "_".join(link), name, table, {"view": view})
    builder.write_directory(directory)


def run_large_benchmark(parameters: LargeParameters) -> Report:
    """Print the measurements of each statement, and return them."""
    with tempfile.TemporaryDirectory(prefix="dejima-bench-") as directory:
        write_alliance(parameters, Path(directory))
        with closing(LocalCluster(Path(directory))) as cluster:
            start_all_nodes(cluster)
            violations: list[str] = []
            report: Report = {}
            for name, (sql, version) in STATEMENTS.items():
                report[name] = _measure_statement(cluster, sql.format(**parameters._asdict()), violations)
                print(name, *(f"{key}={value}" for key, value in report[name].items()), flush=True)
                violations += _check_copies(cluster, version * parameters.row_count)
            return report | summarize_violations(violations)


def _measure_statement(cluster: LocalCluster, sql: str, violations: list[str]) -> Report:
    peers, stop_event = list(cluster.manifest.peers), Event()
    with ThreadPoolExecutor(2 * len(peers)) as executor, _create_client(cluster, peers[0]) as client:
        probes = {
            kind: [
                executor.submit(_probe_peer, cluster, i, kind, stop_event, violations)
                for i in range(len(peers))
            ]
            for kind in ("write", "read")
        }
        start_time = time.monotonic()
        try:
            response = _send_write(client, sql)
            report: Report = {"seconds": round(time.monotonic() - start_time, 2)}
        finally:
            stop_event.set()
    if response.is_error:
        violations.append(f"the large write was refused: {response.text}")
    for kind, futures in probes.items():
        latencies = sorted(latency for future in futures for latency in future.result())
        report[f"{kind}_count"] = len(latencies)
        report[f"median_{kind}_ms"] = round(1000 * latencies[len(latencies) // 2])
        report[f"max_{kind}_ms"] = round(1000 * latencies[-1])
    counters = ClusterReader(cluster.directory).sum_counters(None)
    report["peak_resident_mb"] = [read_peak_megabytes(cluster.get_pid(peer)) for peer in peers]
    return report | {
        name: counters.get(name, 0)
        for name in ("seals", "vote_timeouts", "large_trials", "indivisible_large_trials")
    }


def _probe_peer(
    cluster: LocalCluster, index: int, kind: str, stop_event: Event, violations: list[str]
) -> list[float]:
    """Return the latencies of one-row requests."""
    peer = list(cluster.manifest.peers)[index]
    latencies: list[float] = []
    with _create_client(cluster, peer) as client:
        while not (latencies and stop_event.wait(PROBE_INTERVAL_SECONDS)):
            if kind == "write":
                response = _send_write(client, f"UPDATE counter SET value = value + 1 WHERE id = {index}")
            else:
                response = client.post("/v1/query", json={"sql": "SELECT value FROM counter"})
            latencies.append(response.elapsed.total_seconds())
            if response.status_code != httpx.codes.OK:
                violations.append(f"{peer} refused a small {kind}: {response.text}")
    return latencies


def _check_copies(cluster: LocalCluster, expected_version_sum: int) -> Iterator[str]:
    sql = "SELECT coalesce(sum(version), 0), sum(id * price % 1000003), sum(length(label)) FROM item"
    rows = []
    for peer in cluster.manifest.peers:
        with _create_client(cluster, peer) as client:
            rows += client.post("/v1/query", json={"sql": sql, "timeout_ms": TIMEOUT_MS}).json()["rows"]
    if any(row != rows[0] for row in rows) or int(rows[0][0]) != expected_version_sum:
        yield f"the peers have the sums {rows}, with {expected_version_sum=}"


def _send_write(client: httpx.Client, sql: str) -> httpx.Response:
    return client.post("/v1/transactions", json={"statements": [{"sql": sql}], "timeout_ms": TIMEOUT_MS})


def _create_client(cluster: LocalCluster, peer: str) -> httpx.Client:
    """Unlike `dejima.client`, it retries nothing, so every refusal shows."""
    entry, authority_file = cluster.manifest.peers[peer], cluster.manifest.authority_file
    return httpx.Client(**create_http_options(entry.http_url, entry.token, authority_file), timeout=None)


def read_peak_megabytes(pid: int) -> int:
    """Return the kernel's high-water mark, which sampling could miss."""
    [kibibytes] = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return round(int(kibibytes) * 1024 / 1e6)
