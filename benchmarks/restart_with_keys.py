"""Commits per second of `chain` after its origins restart, first with few stored keys and then with many.

Usage: python -m benchmarks.restart_with_keys [--key-count 20000000] [--database sqlite]
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import repeat
from pathlib import Path

import psycopg
import typer

from benchmarks.members import select_numbers
from dejima.backends.connect import get_sqlite_path
from dejima.backends.postgresql.catalog.queries import COMMITS_TABLE, RESULTS_TABLE
from dejima.backends.sqlite.connection import open_writer
from dejima.tools.cluster import wait_until_ready
from dejima.verification.bench.load import run_shards
from dejima.verification.bench.parameters import ChainParameters, DatabaseKind, Load
from dejima.verification.bench.runs import create_cluster, create_report, list_shards, start_all_nodes

ORIGINS = ("origin_1", "origin_2")
RESULT_BYTES = 90


def insert_keys(url, key_count):
    """The keys are evenly spaced and inserted in order, which takes minutes instead of hours."""
    if path := get_sqlite_path(url):
        key = f"printf('%012x-%d', n * {2**48 // key_count}, n)"
        columns = f"{key}, (SELECT max(applied_at) FROM dejima_commits), zeroblob({RESULT_BYTES})"
        with closing(open_writer(str(path), durable=True)) as connection:
            connection.execute(
                f"INSERT INTO dejima_results (key, stored_at, result) {select_numbers(key_count, columns)}"
            )
        return
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"""INSERT INTO {RESULTS_TABLE}
            SELECT substr(int8send(n * {2**56 // key_count}), 2) || decode(repeat('00', 13), 'hex'),
                (SELECT max(applied_at) FROM {COMMITS_TABLE}), decode(repeat('00', {RESULT_BYTES}), 'hex')
            FROM generate_series(0::bigint, {key_count - 1}) AS n""")
        connection.execute(f"VACUUM ANALYZE {RESULTS_TABLE}")


def measure_restarts(
    key_count: int = 20_000_000,
    database: DatabaseKind = DatabaseKind.POSTGRESQL,
    clients: int = 48,
    duration: float = 20.0,
    directory: Path | None = None,
) -> None:
    """The default `key_count` is a day of 230 writes per second, about the share of a `gimlet` app."""
    with create_cluster(ChainParameters(database=database), directory) as cluster:
        start_all_nodes(cluster)
        histories = []
        phases = {"first start": 0, "restart": 0, f"restart with {key_count=}": key_count, "later": 0}
        for label, new_key_count in phases.items():
            start_time = time.time()
            if label.startswith("restart"):
                with cluster.stop_nodes(ORIGINS):
                    urls = [cluster.manifest.peers[origin].database_url for origin in ORIGINS]
                    with ThreadPoolExecutor() as executor:
                        list(executor.map(insert_keys, urls if new_key_count else (), repeat(new_key_count)))
                    os.sync()
                    start_time = time.time()
                wait_until_ready(cluster.directory, cluster.manifest.nodes, 600)
            histories.append(cluster.directory / f"history_{len(histories)}")
            load = Load(0, clients, duration, warmup_seconds=0, seed=len(histories))
            with run_shards(cluster.directory, histories[-1], load, list_shards(load)) as running_load:
                delay_seconds = running_load.start_time - start_time
            report = create_report(cluster.directory, histories)
            assert report["verified"], report["violations"]
            rates = [bucket["committed"] for bucket in report["timeline"][:10]]
            print(
                f"{label}: {report['committed_per_second']}/s; from {delay_seconds:.1f} s: {rates}",
                flush=True,
            )


if __name__ == "__main__":
    typer.run(measure_restarts)
