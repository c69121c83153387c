"""The latencies of the production profile while one member gets only a part of its CPU time.

The member has a host of its own. Its main process, its workers and its database server are stopped for the
rest of each period, as on a virtual machine whose time is stolen. The load is the same for each `--share`.
With `--slow-cores`, they also share that many cores whenever the share is below 1.

Usage: python -m benchmarks.slow_member [--member app_1] [--share 1 --share 0.3] [--slow-cores 1]
"""

import math
import os
import signal
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Annotated

import psutil
import typer

from benchmarks.load_series import LoadSeries, create_parameters, get_latency, select_samples
from benchmarks.split_cluster import list_processes, read_cpu_seconds, start_split_cluster
from dejima.verification.bench.display import require_verified
from dejima.verification.bench.faults import sleep_until
from dejima.verification.bench.history import Sample
from dejima.verification.bench.report import compute_percentiles
from dejima.verification.bench.workload import LatencyClass

WARMUP_SECONDS = 12.0


def send_signal(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def throttle_processes(pids: list[int], share: float, period_seconds: float, end_time: float) -> None:
    """Let `pids` run for `share` of each period, until the Unix time `end_time`."""
    while share < 1 and time.time() < end_time:
        try:
            send_signal(pids, signal.SIGSTOP)
            time.sleep((1 - share) * period_seconds)
        finally:
            send_signal(pids, signal.SIGCONT)
        time.sleep(share * period_seconds)
    sleep_until(end_time)


def set_affinity(processes: list[psutil.Process], cores: list[int]) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess, ProcessLookupError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, cores)


@contextmanager
def confine_member(directory: Path, member: str, core_count: int) -> Iterator[None]:
    """Keep the processes of `member` on the first `core_count` of their cores, or on all if that is 0."""
    processes = [process for _, process in list_processes(directory, member)]
    cores = processes[0].cpu_affinity()
    set_affinity(processes, cores[: core_count or None])
    try:
        yield
    finally:
        set_affinity([process for _, process in list_processes(directory, member)], cores)


def format_samples(name: str, samples: list[Sample]) -> str:
    """The latencies are those of the operations that did not fail."""
    percentiles = compute_percentiles(filter(math.isfinite, map(get_latency, samples)))
    latencies = "/".join(f"{percentiles[key] or math.inf:.0f}" for key in ("p50_ms", "p99_ms"))
    failures = Counter(
        "late" if each.is_expected else each.error.partition(":")[0]
        for each in samples
        if get_latency(each) == math.inf
    )
    return f"  {name}: {latencies} ms, {failures.total()} of {len(samples)} fail {dict(failures) or ''}"


def measure_share(
    directory: Path,
    series: LoadSeries,
    member: str,
    share: float,
    rate: float,
    seconds: int,
    period_ms: float,
    core_count: int,
) -> None:
    with series.start_load(rate, seconds) as start_time:
        sleep_until(start_time)
        pids = [process.pid for _, process in list_processes(directory, member)]
        start_seconds = read_cpu_seconds(directory, member)
        with confine_member(directory, member, core_count if share < 1 else 0):
            throttle_processes(pids, share, period_ms / 1000, start_time + seconds)
        cpu_seconds = read_cpu_seconds(directory, member) - start_seconds
    usage = ", ".join(f"{name} {each / seconds:.2f}" for name, each in cpu_seconds.items())
    print(f"{member} runs for {share:.0%} of the time; cores: {usage}")
    history = series.read_history()
    samples = list(history.read_samples())
    standard = select_samples(samples, 0, seconds, [LatencyClass.STANDARD])
    private = select_samples(samples, 0, seconds, [LatencyClass.READ, LatencyClass.LOCAL])
    rows = {
        "hot": select_samples(samples, 0, seconds, [LatencyClass.HOT]),
        "standard, without it": [each for each in standard if member not in history.get_route(each)],
        "standard, through it": [each for each in standard if member in history.get_route(each)[1:]],
        "standard, from it": [each for each in standard if each.origin == member],
        "its reads and local writes": [each for each in private if each.origin == member],
    }
    print("\n".join(format_samples(*row) for row in rows.items() if row[1]), flush=True)


def measure_slow_member(
    shares: Annotated[list[float], typer.Option("--share")] = [1, 0.4, 0.3, 0.2],  # noqa: B006
    member: str = "app_1",
    rate: float = 400,
    period_ms: float = 20,
    cores: int = 4,
    slow_cores: int = 0,
    duration: int = 10,
    scale: float = 0.2,
    directory: Path | None = None,
) -> None:
    """Send `rate` for `duration` seconds at each share, and verify all loads at the end."""
    with start_split_cluster(create_parameters(scale), directory, [member], cores, shares_cores=True) as path:
        series = LoadSeries(path)
        series.run_load(rate, WARMUP_SECONDS)
        for share in shares:
            measure_share(path, series, member, share, rate, duration, period_ms, slow_cores)
        require_verified(series.create_report())
    print("verified")


if __name__ == "__main__":
    typer.run(measure_slow_member)
