"""The large-transaction benchmark: statements of many rows cross a chain that also serves small requests.

The small writes arrive in an open loop, and update other rows of the same table.
"""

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

from dejima.client.operations import create_http_options
from dejima.verification.bench.directory import AllianceBuilder, define_table
from dejima.verification.bench.parameters import DatabaseKind, SettingValues
from dejima.verification.bench.report import Report, summarize_violations
from dejima.verification.bench.runs import start_all_nodes
from dejima.verification.bench.verification import ClusterReader
from dejima.verification.history.faults.cluster import LocalCluster

SCHEMA_SQL = """\
CREATE TABLE item (id BIGINT PRIMARY KEY, price BIGINT NOT NULL, version BIGINT NOT NULL, label TEXT);
INSERT INTO item VALUES {probed_rows};
"""
INSERT_SQL = """INSERT INTO item
WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
SELECT n, n * 997 % 100003, 1, 'item ' || n FROM series"""
STATEMENTS = {
    "insert": (INSERT_SQL, 1),
    "update": (
        "UPDATE item SET price = price * 11 / 10, version = version + 1 WHERE id BETWEEN 1 AND {row_count}",
        2,
    ),
    "delete": ("DELETE FROM item WHERE id BETWEEN 1 AND {row_count} AND version = 2", 0),
}
"""Each statement, and the sum of versions per inserted row that it leaves."""
PROBE_INTERVAL_SECONDS = 0.05
MAX_OPEN_PROBE_COUNT = 100
FIRST_PROBED_KEY = 10**9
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
    probed_rows = ", ".join(
        f"({FIRST_PROBED_KEY + index}, 0, 0, NULL)" for index in range(MAX_OPEN_PROBE_COUNT * len(peers))
    )
    for peer in peers:
        builder.add_peer(peer, SCHEMA_SQL.format(probed_rows=probed_rows))
    table = define_table("id", "price", "version", "label", label="text")
    for link in pairwise(peers + peers[:1] if parameters.is_cycle else peers):
        for peer in link:
            builder.add_share(peer, "_".join(link), "item", table, {"view": "SELECT * FROM item"})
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
    with ThreadPoolExecutor(3 * len(peers)) as executor, _create_client(cluster, peers[0]) as client:
        probes = {
            kind: [
                executor.submit(_probe_peer, cluster, i, kind, stop_event, violations)
                for i in range(len(peers))
            ]
            for kind in ("write", "read", "status")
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
        report[f"p99_{kind}_ms"] = round(1000 * latencies[len(latencies) * 99 // 100])
        report[f"max_{kind}_ms"] = round(1000 * latencies[-1])
    counters = ClusterReader(cluster.directory).sum_counters(None)
    report["peak_resident_mb"] = [read_peak_megabytes(cluster.get_pid(peer)) for peer in peers]
    return report | {
        name: counters.get(name, 0)
        for name in (
            "seals",
            "vote_timeouts",
            "large_trials",
            "indivisible_large_trials",
            "early_chunk_trials",
        )
    }


def _probe_peer(
    cluster: LocalCluster, index: int, kind: str, stop_event: Event, violations: list[str]
) -> list[float]:
    """Return the latencies of one-row requests."""
    peer = list(cluster.manifest.peers)[index]

    def send_probe(probe_index: int, arrival_time: float) -> float:
        if kind == "write":
            key = FIRST_PROBED_KEY + index * MAX_OPEN_PROBE_COUNT + probe_index % MAX_OPEN_PROBE_COUNT
            response = _send_write(client, f"UPDATE item SET price = price + 1 WHERE id = {key}")
        elif kind == "read":
            response = client.post("/v1/query", json={"sql": "SELECT price FROM item WHERE id = 0"})
        else:
            response = client.get("/v1/status")
        if response.status_code != httpx.codes.OK:
            violations.append(f"{peer} refused a small {kind}: {response.text}")
        elif unreachable_nodes := response.json().get("unreachable_nodes"):
            violations.append(f"{peer} reports {unreachable_nodes=}")
        return time.monotonic() - arrival_time

    with _create_client(cluster, peer) as client, ThreadPoolExecutor(MAX_OPEN_PROBE_COUNT) as executor:
        futures = [executor.submit(send_probe, 0, time.monotonic())]
        while not stop_event.wait(PROBE_INTERVAL_SECONDS):
            futures.append(executor.submit(send_probe, len(futures), time.monotonic()))
    return [future.result() for future in futures]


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
