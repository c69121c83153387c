"""The latencies of the production profile while its peers compare their copies in the background.

A peer compares all its groups a minute after a restart, which is at least the work of the hourly comparison.
So all peers restart, and one load covers the time before and after that minute. One member has `--cores`
cores and a database server of its own. The default data take 12 GB.

Usage: python -m benchmarks.background_comparison [--rate 500] [--scale 0.2] [--repeats 3]
"""

import time
from pathlib import Path

import psutil
import typer
from msgspec.structs import replace

from benchmarks.load_series import LoadSeries, compute_p99_ms, create_parameters, select_samples
from benchmarks.split_cluster import OTHER_HOST, TESTED_HOST, run_on_cores, start_split_cluster
from dejima.server.verification.monitor import RESTART_DELAY_SECONDS
from dejima.tools.cluster import start_nodes, stop_node, wait_until_ready
from dejima.tools.manifest import read_manifest
from dejima.verification.bench.display import require_verified
from dejima.verification.bench.runs import SETUP_TIMEOUT_SECONDS
from dejima.verification.bench.workload import LatencyClass

BASELINE_SECONDS = 25.0
"""The load before that lets the peers compile their plans."""


def restart_peers(directory: Path) -> float:
    """Keep each on its cores. Return the Unix time before the first start."""
    peers = read_manifest(directory).peers
    cores = {entry.host: psutil.Process(entry.pid).cpu_affinity() for entry in peers.values()}
    for name in peers:
        stop_node(directory, name)
    start_time = time.time()
    for host in (TESTED_HOST, OTHER_HOST):
        with run_on_cores(cores[host]):
            start_nodes(directory, host)
    wait_until_ready(directory, list(peers), SETUP_TIMEOUT_SECONDS)
    return start_time


def measure_comparison(directory: Path, series: LoadSeries, rate: float, seconds: float) -> str:
    comparison_time = restart_peers(directory) + RESTART_DELAY_SECONDS
    with series.start_load(rate, comparison_time - time.time() + seconds) as start_time:
        offset = comparison_time - start_time
    samples, results = series.read_samples(), []
    for kind in (LatencyClass.STANDARD, LatencyClass.HOT):
        before_ms, during_ms = (
            compute_p99_ms(select_samples(samples, offset + first, offset + last, [kind]))
            for first, last in ((-BASELINE_SECONDS, 0), (0, seconds))
        )
        results.append(f"{kind} p99 {before_ms:.0f} ms before, {during_ms:.0f} ms during")
    return "; ".join(results)


def measure_comparisons(
    member: str = "app_1",
    cores: int = 2,
    rate: float = 500,
    duration: int = 40,
    repeats: int = 3,
    scale: float = 0.2,
    directory: Path | None = None,
) -> None:
    """Measure the first `duration` seconds of each comparison, and verify all loads at the end."""
    parameters = replace(create_parameters(scale), rides_per_vehicle=200)
    with start_split_cluster(parameters, directory, [member], cores) as path:
        series = LoadSeries(path)
        for _ in range(repeats):
            print(measure_comparison(path, series, rate, duration), flush=True)
        require_verified(series.create_report())
    print("verified")


if __name__ == "__main__":
    typer.run(measure_comparisons)
