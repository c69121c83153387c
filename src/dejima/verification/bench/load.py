"""Runs the shards of a load against a running cluster, one process each."""

import asyncio
import gc
import math
import multiprocessing
import os
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, closing, contextmanager
from dataclasses import dataclass
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path

import uvloop

from dejima.tools.manifest import PeerEntry, read_manifest
from dejima.verification.bench.auditing import ReadSampler, record_feeds
from dejima.verification.bench.benchmarks import (
    create_workload,
    estimate_interactive_rates,
    list_counter_columns,
    list_member_statements,
)
from dejima.verification.bench.connections import ConnectionPool
from dejima.verification.bench.directory import is_mysql_member
from dejima.verification.bench.generator import LoadGenerator, record_shard
from dejima.verification.bench.history import format_clock_name, get_samples_path
from dejima.verification.bench.parameters import BenchmarkError, Load, read_parameters, validate_load
from dejima.verification.bench.primaries import PrimaryRouter
from dejima.verification.bench.regions import count_regions
from dejima.verification.bench.resources import record_usage
from dejima.verification.bench.sql_sessions import CLIENT_ERRORS, SessionPool
from dejima.verification.bench.timings import record_timings
from dejima.verification.bench.workload import Shard
from dejima.verification.history.faults.proxy import raise_file_limit
from dejima.verification.history.files import open_recorder

START_DELAY_SECONDS = 0.05
CONTROL_POLL_SECONDS = 0.05
AUDIT_NOTIFYING_FRACTION = 0.25
MIN_SESSION_COUNT = 2
SESSION_SECONDS = 0.2
"""A pool of SQL sessions has enough of them for transactions of this mean duration."""
MAX_FULL_POOL_COUNT = 256
SINGLE_SESSION_UTILIZATION = 0.05
"""With more origins, a pool that would be busy for less of the time has one session. Each is a backend."""
CONNECT_CONCURRENCY = 4
FULL_RATE_PEER_COUNT = 10
"""An audit reads each peer of a larger region less often, so that the generator keeps its schedule."""


@dataclass
class RunningLoad:
    start_time: float
    """The Unix time at which the warm-up begins."""
    pipes: Sequence[Connection]

    def wait_for_progress(self) -> None:
        """Raise `BenchmarkError` unless open writes resolve and new ones commit again in every shard."""
        for pipe in self.pipes:
            pipe.send("wait_for_progress")
        _wait_for_shards(self.pipes)

    def stop_arrivals(self) -> None:
        for pipe in self.pipes:
            pipe.send("stop")


@contextmanager
def run_shards(
    directory: Path,
    history_directory: Path,
    load: Load,
    shards: Sequence[Shard],
    start_time: float | None = None,
) -> Iterator[RunningLoad]:
    """Start `shards`, and wait until they finish when the context ends.

    The warm-up begins at `start_time`, by default as soon as every shard has connected to its peers.
    """
    validate_load(read_parameters(directory), load)
    history_directory.mkdir(parents=True, exist_ok=True)
    context = multiprocessing.get_context("spawn")
    processes, pipes = [], []
    try:
        for shard in shards:
            if (path := get_samples_path(history_directory, shard.index)).exists():
                raise BenchmarkError(f"{path} exists; give each load its own history directory")
            pipe, child_pipe = context.Pipe()
            process = context.Process(
                target=_run_process, args=(directory, history_directory, load, shard, child_pipe)
            )
            process.start()
            child_pipe.close()
            processes.append(process)
            pipes.append(pipe)
        _wait_for_shards(pipes)
        start_time = start_time or time.time() + START_DELAY_SECONDS
        for pipe in pipes:
            pipe.send(start_time)
        pids = {shard.index: process.pid or 0 for shard, process in zip(shards, processes, strict=True)}
        measured_time = start_time + load.warmup_seconds
        end_time = measured_time + load.duration_seconds
        with (
            record_usage(directory, history_directory, pids, measured_time),
            _record_shard_feeds(directory, history_directory, shards)
            if load.is_audited
            else record_timings(directory, history_directory, shards, measured_time, end_time),
        ):
            yield RunningLoad(start_time, pipes)
            _wait_for_shards(pipes)
    finally:
        for process in processes:
            process.kill()
            process.join()


def _record_shard_feeds(
    directory: Path, history_directory: Path, shards: Sequence[Shard]
) -> AbstractContextManager[None]:
    entries = list(list_counter_columns(read_parameters(directory)).items())
    columns = dict(entry for shard in shards for entry in shard.select_items(entries))
    return record_feeds(directory, columns, history_directory)


def _wait_for_shards(pipes: Sequence[Connection]) -> None:
    """Receive one report from each shard: an error message, or an empty one for success."""
    for pipe in pipes:
        try:
            message = pipe.recv()
        except EOFError:
            message = "a load generator process exited early"
        if message:
            raise BenchmarkError(message)


def _run_process(
    directory: Path, history_directory: Path, load: Load, shard: Shard, pipe: Connection
) -> None:
    raise_file_limit()
    os.setsid()  # Linux can divide CPU time by session, and each node has its own.
    try:
        uvloop.run(_run_shard(directory, history_directory, load, shard, pipe))
    except BenchmarkError as error:
        pipe.send(str(error))
    except EOFError:
        return  # The parent process was killed.
    else:
        pipe.send("")


async def _run_shard(
    directory: Path, history_directory: Path, load: Load, shard: Shard, pipe: Connection
) -> None:
    parameters, manifest = read_parameters(directory), read_manifest(directory)
    workload = create_workload(parameters, shard, load.seed, load)
    tls_context = ssl.create_default_context(cafile=manifest.authority_file)
    with ExitStack() as resources:
        pools = {
            name: resources.enter_context(closing(_create_endpoint(name, peer, tls_context)))
            for name, peer in manifest.peers.items()
        }
        mysql_origins = {name for name in workload.origins if is_mysql_member(directory, name)}
        session_pools, statements = {}, list_member_statements(parameters)
        peak_rate = load.rate * (max(load.burst.factor, 1) if load.burst else 1)
        interactive_rates = estimate_interactive_rates(
            parameters, shard, peak_rate or load.client_count / SESSION_SECONDS, load.hot_zone_rate
        )

        async def connect_origin(name: str) -> None:
            peer = manifest.peers[name]
            await _connect_to_peer(f"{name} at {peer.http_url}", pools[name].open_connection())
            if interactive_rates and name not in mysql_origins:
                size = _compute_pool_size(interactive_rates.get(name, 0), len(workload.origins))
                notifies = load.is_audited and peer.database_url.startswith("postgresql")
                sql_tls_context = tls_context if peer.http_url.startswith("https:") else None
                pool = session_pools[name] = SessionPool(
                    peer.primary_sql_url,
                    sql_tls_context,
                    size,
                    load.timeout_seconds,
                    AUDIT_NOTIFYING_FRACTION * notifies,
                    drops_late_operations=not load.is_audited,  # The checker would blame the peer.
                )
                resources.callback(pool.close)
                await _connect_to_peer(f"the SQL port of {name}", pool.open_connections(statements[name]))

        await _connect_origins(workload.origins, shard, connect_origin)
        gc.collect()
        gc.freeze()  # A collection that visits every vehicle would delay arrivals.
        pipe.send("")
        start_time = await asyncio.to_thread(pipe.recv)
        listener = None
        if load.is_audited:
            record = resources.enter_context(open_recorder(history_directory))
            columns, region_count = list_counter_columns(parameters), count_regions(parameters)
            interval_factor = max(
                1, shard.count / region_count, len(columns) / region_count / FULL_RATE_PEER_COUNT
            )
            sampler = ReadSampler(directory, columns, pools, session_pools, interval_factor, record)
            resources.callback(sampler.close)
            listener = partial(sampler.start_reads, format_clock_name(start_time, shard))
        controller = partial(_control_generator, pipe)
        await record_shard(
            history_directory,
            workload,
            pools,
            load,
            shard,
            start_time,
            controller,
            listener,
            session_pools,
            mysql_origins,
        )


def _create_endpoint(
    name: str, peer: PeerEntry, tls_context: ssl.SSLContext
) -> ConnectionPool | PrimaryRouter:
    def create_pools() -> list[ConnectionPool]:
        return [ConnectionPool(url, peer.token, tls_context) for url in peer.http_urls]

    return PrimaryRouter(name, create_pools) if peer.standbys else create_pools()[0]


async def _connect_origins(
    origins: Sequence[str], shard: Shard, connect_origin: Callable[[str], Awaitable[None]]
) -> None:
    """Each shard begins at another origin, so that they spread over the hosts."""
    offset = shard.index * len(origins) // shard.count
    remaining = iter([*origins[offset:], *origins[:offset]])

    async def connect_remaining() -> None:
        for name in remaining:
            await connect_origin(name)

    await asyncio.gather(*(connect_remaining() for _ in range(CONNECT_CONCURRENCY)))


def _compute_pool_size(transaction_rate: float, origin_count: int) -> int:
    """The number of open transactions has a Poisson distribution. Allow for two standard deviations."""
    mean_count = transaction_rate * SESSION_SECONDS
    if origin_count > MAX_FULL_POOL_COUNT and mean_count < SINGLE_SESSION_UTILIZATION:
        return 1
    return MIN_SESSION_COUNT + math.ceil(mean_count + 2 * math.sqrt(mean_count))


async def _connect_to_peer(description: str, connecting: Awaitable[None]) -> None:
    try:
        await connecting
    except CLIENT_ERRORS as error:
        message = f"cannot connect to {description}: {error!r}; run `dejima cluster up` first"
        raise BenchmarkError(message) from None


async def _control_generator(pipe: Connection, generator: LoadGenerator) -> None:
    """Answer the calls of `RunningLoad` until it stops the arrivals."""
    while True:
        await asyncio.sleep(CONTROL_POLL_SECONDS)
        if pipe.poll():
            if pipe.recv() == "stop":
                return
            await generator.wait_for_progress()
            pipe.send("")
