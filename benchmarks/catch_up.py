"""The time of a suspended member's catch-up, and the pause of another member's writes, by missed rows.

Usage: python -m benchmarks.catch_up [--row-count 300000] [--database sqlite] [MISSED_COUNT ...]
"""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Event
from typing import Annotated

import typer

from benchmarks.members import select_numbers
from dejima.client import Client
from dejima.tools.suspension import set_maintenance
from dejima.tools.verify import verify_alliance
from dejima.verification.bench.directory import AllianceBuilder, define_table
from dejima.verification.bench.parameters import DatabaseKind
from dejima.verification.bench.runs import start_all_nodes
from dejima.verification.history.faults.cluster import LocalCluster

SCHEMA_SQL = "CREATE TABLE item (id BIGINT PRIMARY KEY, price BIGINT, label TEXT); INSERT INTO item {};"
UPDATE_SQL = "UPDATE item SET price = price + 1 WHERE id BETWEEN :first AND :last"
ROWS_PER_WRITE = 1000
TIMEOUT_SECONDS = 200.0


def write_alliance(directory: Path, row_count: int, database: DatabaseKind) -> None:
    builder = AllianceBuilder("catch_up", database, {}, suspension={"controller": "source"})
    table = define_table("id", "price", "label", label="text") | {"suspendable": ["member"]}
    for peer in ("source", "member"):
        builder.add_peer(peer, SCHEMA_SQL.format(select_numbers(row_count, "n, 0, 'item ' || n")))
        builder.add_share(peer, "g", "item", table, {"view": "SELECT id, price, label FROM item"})
    builder.write_directory(directory)


def switch_member(directory: Path, *, is_suspended: bool) -> None:
    if cause := set_maintenance(directory, "member", TIMEOUT_SECONDS, is_enabled=is_suspended):
        raise TimeoutError(cause)


def measure_longest_pause(client: Client, stop_event: Event) -> float:
    """Update one row repeatedly, and return the longest time between two commits, in seconds."""
    commit_times = [time.monotonic()]
    while not stop_event.wait(0.002):
        client.execute_statement(UPDATE_SQL, {"first": 1, "last": 1})
        commit_times.append(time.monotonic())
    return max(later - earlier for earlier, later in pairwise(commit_times))


def measure_catch_up(directory: Path, client: Client, missed_count: int) -> str:
    switch_member(directory, is_suspended=True)
    for first in range(1, missed_count + 1, ROWS_PER_WRITE):
        client.execute_statement(
            UPDATE_SQL, {"first": first, "last": min(first + ROWS_PER_WRITE - 1, missed_count)}
        )
    stop_event = Event()
    with ThreadPoolExecutor(1) as executor:
        pause, start_time = executor.submit(measure_longest_pause, client, stop_event), time.monotonic()
        try:
            switch_member(directory, is_suspended=False)
            seconds = time.monotonic() - start_time
        finally:
            stop_event.set()
    pause_ms = 1000 * pause.result()
    return f"{missed_count} missed rows: resumed in {seconds:.2f} s, writes paused {pause_ms:.0f} ms"


def measure_catch_ups(
    missed_counts: Annotated[list[int] | None, typer.Argument()] = None,
    row_count: int = 300_000,
    database: DatabaseKind = DatabaseKind.SQLITE,
) -> None:
    with TemporaryDirectory() as name:
        write_alliance(directory := Path(name), row_count, database)
        with closing(LocalCluster(directory)) as cluster:
            start_all_nodes(cluster)
            peer = cluster.manifest.peers["source"]
            with Client(peer.http_url, peer.token, timeout_seconds=TIMEOUT_SECONDS) as client:
                for missed_count in missed_counts or (1, 100, 1000, 10_000, 100_000, 200_000):
                    print(measure_catch_up(directory, client, missed_count), flush=True)
            assert not (differences := verify_alliance(directory).differences), differences


if __name__ == "__main__":
    typer.run(measure_catch_ups)
