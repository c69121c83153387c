"""The chain benchmark on five PostgreSQL databases under one trusted two-phase-commit coordinator.

    python -m benchmarks.two_phase_commit --keys one-row --clients 48 --duration 30

It uses the workload, load generator, checks and report of `dejima bench chain`. Unlike a Dejima cluster, it
pays for no HTTP, TLS, views, rules, idempotency keys or mirror, and it blocks if its coordinator dies.
"""

import socket
import tempfile
import time
from collections.abc import Callable, Iterator, MutableMapping
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from multiprocessing import Manager
from pathlib import Path
from random import Random
from threading import Barrier
from typing import Annotated

import psycopg
import typer
import uvloop
from psycopg.conninfo import make_conninfo

from benchmarks.coordinator import Coordinator, DecisionLog
from dejima.cli.bench import LOAD, Duration, JsonFile, Seed, Warmup
from dejima.tools.postgresql import select_unix_socket, start_server, stop_server
from dejima.verification.bench import chain
from dejima.verification.bench.display import publish_report
from dejima.verification.bench.generator import record_shard
from dejima.verification.bench.history import History, read_history
from dejima.verification.bench.parameters import ChainParameters, DatabaseKind, KeyDistribution, Load
from dejima.verification.bench.report import summarize_history, summarize_violations
from dejima.verification.bench.verification import check_outcome
from dejima.verification.bench.workload import Operation, Shard

DATABASE_COUNT = 5
CONNECT_TIMEOUT_SECONDS = 120


class PartitionedWorkload(chain.ChainWorkload):
    """Keeps each key at one coordinator process, whose lock table orders its updates."""

    def __init__(self, parameters: ChainParameters, shard: Shard, seed: int) -> None:
        super().__init__(parameters, Random(f"{seed} {shard.index}"))
        self._shard = shard

    def create_operation(self, client_index: int, now: float) -> Operation:
        while True:
            operation = super().create_operation(client_index, now)
            if operation.parameters["id"] % self._shard.count == self._shard.index:
                return operation


def run_baseline(
    keys: KeyDistribution = KeyDistribution.UNIFORM,
    clients: Annotated[int, typer.Option(min=1)] = 48,
    duration: Duration = LOAD.duration_seconds,
    warmup: Warmup = LOAD.warmup_seconds,
    seed: Seed = LOAD.seed,
    json_file: JsonFile = None,
    servers: Annotated[
        int, typer.Option(min=1, max=DATABASE_COUNT, help="Servers for the five databases.")
    ] = 1,
    processes: Annotated[int, typer.Option(min=1, help="Coordinator processes; uniform keys only.")] = 1,
    inline_log: Annotated[
        bool, typer.Option(help="Sync decisions without a thread; for few clients.")
    ] = False,
) -> None:
    """Run the chain workload on PostgreSQL with two-phase commit, and verify the result."""
    if processes > 1 and keys is not KeyDistribution.UNIFORM:
        raise typer.BadParameter(f"--processes {processes} requires --keys uniform")
    parameters = ChainParameters(keys, database=DatabaseKind.POSTGRESQL)
    load = Load(0.0, clients, duration, warmup, seed=seed)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="two-phase-commit-")))
        server_urls = [stack.enter_context(run_server(clients)) for _ in range(servers)]
        urls = [
            create_database(server_urls[index % servers], index, parameters)
            for index in range(DATABASE_COUNT)
        ]
        manager = stack.enter_context(Manager())
        wait_for_start = partial(agree_on_start_time, manager.Barrier(processes), manager.dict())
        run_shard = partial(run_coordinator, urls, directory, parameters, load, inline_log, wait_for_start)
        with ProcessPoolExecutor(processes) as executor:
            list(executor.map(run_shard, [Shard(index, processes) for index in range(processes)]))
        history = read_history(directory)
        report = {"benchmark": parameters, **summarize_violations(find_violations(urls, history))}
        publish_report(report | summarize_history(history), json_file)


@contextmanager
def run_server(client_count: int) -> Iterator[str]:
    """Run a temporary server with the default durability settings, and yield its URL."""
    settings = {
        "max_connections": DATABASE_COUNT * client_count + 10,
        "max_prepared_transactions": DATABASE_COUNT * client_count,
        "shared_buffers": "512MB",
        "max_wal_size": "8GB",
    }
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    with tempfile.TemporaryDirectory(prefix="two-phase-commit-") as directory:
        url = start_server(Path(directory), port, settings)
        try:
            yield select_unix_socket(url)
        finally:
            stop_server(Path(directory))


def create_database(server_url: str, index: int, parameters: ChainParameters) -> str:
    with psycopg.connect(server_url, autocommit=True) as connection:
        connection.execute(f"CREATE DATABASE member_{index}")
    url = make_conninfo(server_url, dbname=f"member_{index}")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(chain.SCHEMA_SQL.format(row_count=parameters.row_count))
        connection.execute("ALTER TABLE item SET (fillfactor = 80)")  # Leaves room for heap-only updates.
        connection.execute("VACUUM FULL ANALYZE item")
    return url


def agree_on_start_time(barrier: Barrier, shared_values: MutableMapping[str, float]) -> float:
    """Wait until every coordinator has connected, and return the same Unix time in each."""
    barrier.wait(CONNECT_TIMEOUT_SECONDS)
    return shared_values.setdefault("start_time", time.time())


def run_coordinator(
    urls: list[str],
    directory: Path,
    parameters: ChainParameters,
    load: Load,
    is_log_inline: bool,
    wait_for_start: Callable[[], float],
    shard: Shard,
) -> None:
    async def run_shard() -> None:
        workload = PartitionedWorkload(parameters, shard, load.seed)
        pool_size = len(range(shard.index, load.client_count, shard.count))
        log = DecisionLog(directory / f"decisions_{shard.index}", is_log_inline)
        coordinator = Coordinator(urls, pool_size, log)
        endpoints = dict.fromkeys(workload.origins, coordinator)
        await record_shard(directory, workload, endpoints, load, shard, wait_for_start())

    uvloop.run(run_shard())


def find_violations(urls: list[str], history: History) -> list[str]:
    writes = list(history.read_samples())
    violations = [violation for write in writes for violation in check_outcome(write)]
    for url in urls:
        with psycopg.connect(url) as connection:
            violations += chain.check_items(
                {row[0]: row[1:] for row in connection.execute(chain.AUDIT_SQL)}, writes
            )
    return violations


if __name__ == "__main__":
    typer.run(run_baseline)
