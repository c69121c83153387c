"""A whole benchmark run on this machine: generate, start, load, verify, stop."""

import math
import multiprocessing
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from msgspec.structs import replace

from dejima.tools.cluster import wait_until_ready
from dejima.verification.bench.benchmarks import estimate_write_rate, find_violations, generate_directory
from dejima.verification.bench.directory import add_mirror_processes, copy_trial_workers
from dejima.verification.bench.fault_impact import summarize_impact
from dejima.verification.bench.faults import inject_fault
from dejima.verification.bench.gimlet.participants import read_participants
from dejima.verification.bench.history import read_history
from dejima.verification.bench.link_delay import count_proxy_processes, summarize_proxy
from dejima.verification.bench.load import run_shards
from dejima.verification.bench.outages import inject_outages, summarize_outages
from dejima.verification.bench.parameters import (
    BenchmarkError,
    Fault,
    FaultWindow,
    GimletParameters,
    Load,
    Parameters,
    read_parameters,
    validate_load,
)
from dejima.verification.bench.pauses import (
    INTERVAL_SECONDS,
    inject_pauses,
    schedule_pauses,
    summarize_pauses,
)
from dejima.verification.bench.regions import list_region_peers, read_histories
from dejima.verification.bench.report import Report, summarize_history, summarize_violations
from dejima.verification.bench.resource_report import add_usage
from dejima.verification.bench.resources import read_usage
from dejima.verification.bench.timing_report import sum_role_timings, summarize_timings
from dejima.verification.bench.timings import read_timings
from dejima.verification.bench.unmanaged_notes import add_unmanaged_tables
from dejima.verification.bench.verification import ClusterReader
from dejima.verification.bench.workload import Shard
from dejima.verification.history.faults.cluster import LocalCluster
from dejima.verification.history.faults.injector import list_targets
from dejima.verification.history.faults.kinds import LINK_KINDS

RATE_PER_PROCESS = 3000
CLIENTS_PER_PROCESS = 256
SETUP_TIMEOUT_SECONDS = 3600


def run_benchmark(
    parameters: Parameters,
    load: Load,
    *,
    directory: Path | None = None,
    process_count: int = 0,
    fault: Fault | None = None,
    has_random_pauses: bool = False,
    outages: Sequence[Fault] = (),
    bucket_seconds: float = 1.0,
    round_trip_ms: float = 0.0,
) -> Report:
    """Run on a new cluster in `directory`, by default a temporary one. `process_count=0` follows the rate."""
    validate_load(parameters, load)
    if has_random_pauses and (fault or load.duration_seconds < 2 * INTERVAL_SECONDS):
        raise BenchmarkError(
            f"--random-pauses requires --duration {2 * INTERVAL_SECONDS} or more, and no --fault"
        )
    timeout_seconds = parameters.suspension_timeout_seconds if isinstance(parameters, GimletParameters) else 0
    if timeout_seconds and fault:
        outages, fault = [*outages, fault], None
    if outages and (has_random_pauses or not timeout_seconds):
        raise BenchmarkError("--outage requires --suspension, and no --random-pauses")
    faults = [fault] if fault else outages
    setup_time = time.monotonic()
    with create_cluster(parameters, directory) as cluster:
        for each in faults:
            _validate_fault(cluster, each)
            load = replace(load, has_faults=True)
        if round_trip_ms:
            cluster.insert_proxy(cluster.linked_nodes, round_trip_ms, count_proxy_processes(load))
        elif proxied_nodes := {each.node for each in faults if each.kind in LINK_KINDS}:
            cluster.insert_proxy(proxied_nodes)
        start_all_nodes(cluster)
        measurements: Report = {"setup_seconds": round(time.monotonic() - setup_time, 1)}
        print(f"Running for {load.warmup_seconds:g} + {load.duration_seconds:g} s", file=sys.stderr)
        if outages:
            measurements |= _apply_outages(cluster, load, process_count, outages, timeout_seconds)
        else:
            measurements |= _apply_load(cluster, load, process_count, fault, has_random_pauses)
        if round_trip_ms and cluster.proxy:
            measurements["proxy"] = summarize_proxy(cluster.proxy.fetch_statistics(), round_trip_ms)
        print("Verifying", file=sys.stderr)
        histories, split_peer = [cluster.directory / "history"], fault.node if fault else None
        return create_report(cluster.directory, histories, bucket_seconds, split_peer) | measurements


@contextmanager
def create_cluster(
    parameters: Parameters,
    directory: Path | None,
    *,
    is_for_history: bool = False,
    template: Path | None = None,
) -> Iterator[LocalCluster]:
    """Generate an alliance in `directory`, by default a temporary one, and stop its nodes at the end."""
    with tempfile.TemporaryDirectory(prefix="dejima-bench-") as temporary_directory:
        directory = (directory or Path(temporary_directory)).resolve()
        generate_directory(parameters, directory)
        if template:
            copy_trial_workers(template, directory)
        if is_for_history:
            add_mirror_processes(directory)
            add_unmanaged_tables(directory)
        with closing(LocalCluster(directory)) as cluster:
            yield cluster


def start_all_nodes(cluster: LocalCluster) -> None:
    cluster.start_nodes(cluster.manifest.nodes)
    wait_until_ready(cluster.directory, cluster.manifest.nodes, SETUP_TIMEOUT_SECONDS)


def list_shards(load: Load, process_count: int = 0) -> list[Shard]:
    process_count = process_count or math.ceil(
        estimate_write_rate(load) / RATE_PER_PROCESS + load.client_count / CLIENTS_PER_PROCESS
    )
    return [Shard(index, process_count) for index in range(process_count)]


def create_report(
    directory: Path,
    history_directories: list[Path],
    bucket_seconds: float = 1.0,
    split_peer: str | None = None,
    region_index: int | None = None,
) -> Report:
    """Verify the running cluster in `directory` against the history of every load, and report the last."""
    parameters, start_time = read_parameters(directory), time.monotonic()
    histories = read_histories(parameters, history_directories, region_index)
    peers = list_region_peers(parameters, region_index)
    participants = read_participants(parameters, ClusterReader(directory), region_index)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        summary = executor.submit(
            summarize_history,
            histories[-1],
            bucket_seconds,
            split_peer,
            has_histograms=region_index is not None,
            list_participants=participants.list_peers if participants else None,
        )
        report = {
            "benchmark": parameters,
            "region_index": region_index,
            "counters": ClusterReader(directory).sum_counters(peers),
            **summarize_violations(find_violations(directory, histories, region_index, participants)),
            **summary.result(),
        }
    add_usage(report, read_usage(history_directories[-1]))
    timings = sum_role_timings(read_timings(history_directories[-1], peers).items())
    report |= summarize_timings(timings) | ({} if region_index is None else {"timings": timings})
    return report | {"report_seconds": round(time.monotonic() - start_time, 1)}


def _validate_fault(cluster: LocalCluster, fault: Fault) -> None:
    nodes = list_targets(fault.kind, cluster.manifest)
    if fault.node not in nodes:
        raise BenchmarkError(f"fault node {fault.node!r} is not one of {', '.join(nodes)}")
    for voter in fault.voters:
        if voter not in cluster.manifest.peers:
            raise BenchmarkError(f"fault voter {voter!r} is not one of {', '.join(cluster.manifest.peers)}")


def _apply_outages(
    cluster: LocalCluster, load: Load, process_count: int, outages: Sequence[Fault], timeout_seconds: float
) -> Report:
    directory = cluster.directory
    with run_shards(directory, directory / "history", load, list_shards(load, process_count)) as running_load:
        log = inject_outages(cluster, outages, running_load.start_time + load.warmup_seconds)
    return {"outages": summarize_outages(read_history(directory / "history"), log, timeout_seconds)}


def _apply_load(
    cluster: LocalCluster, load: Load, process_count: int, fault: Fault | None, has_random_pauses: bool
) -> Report:
    shards = list_shards(load, process_count)
    directory = cluster.directory
    with run_shards(directory, directory / "history", load, shards) as running_load:
        start_time = running_load.start_time + load.warmup_seconds
        if cluster.proxy:
            cluster.proxy.measure_interval(start_time, start_time + load.duration_seconds)
        if has_random_pauses:
            pauses = list(schedule_pauses(list(cluster.manifest.peers), load.duration_seconds, load.seed))
            pauses = inject_pauses(cluster, pauses, start_time)
        elif fault is not None:
            entry = inject_fault(cluster, fault, start_time)
    if has_random_pauses:
        return {"pauses": summarize_pauses(read_history(directory / "history"), pauses)}
    if fault is None:
        return {}
    window = FaultWindow(fault.node, entry["at_seconds"], entry["duration_seconds"])
    return {
        "fault": entry
        | summarize_impact(read_history(directory / "history"), window, 0.0, load.duration_seconds)
    }
