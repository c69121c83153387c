"""Bookings per second of one PostgreSQL dispatcher that picks the vehicle and has a join view per fleet.

The dispatcher and its own database server run on `--cores` cores, and all other processes on the rest.
The load is an open loop, whose rate rises until the p99 of a booking exceeds `--p99-limit-ms` twice in a row.

Usage: python -m benchmarks.dispatcher [--skip-locked] [--fleets 60] [--cores 8] [--rate 300]
"""

import math
import os
import time
from pathlib import Path

import psutil
import typer

from benchmarks.split_cluster import list_loaded_dispatchers, read_cpu_seconds, start_split_cluster
from dejima.verification.bench.display import require_verified, save_report
from dejima.verification.bench.gimlet.topology import FULL_VEHICLE_COUNT
from dejima.verification.bench.history import read_history
from dejima.verification.bench.load import run_shards
from dejima.verification.bench.parameters import (
    BenchmarkError,
    DatabaseKind,
    GimletParameters,
    Load,
    Profile,
    read_parameters,
)
from dejima.verification.bench.report import Report, summarize_history
from dejima.verification.bench.runs import create_report
from dejima.verification.bench.workload import Shard

RATE_FACTOR = 1.15
MAX_FAILURE_COUNT = 2
"""One stall of the machine can fail a rate that the dispatcher sustains."""
WARMUP_SECONDS = 1.5
COLD_RATE = 100
"""The first bookings open connections and compile statements, which at a high rate causes refusals."""
RATE_PER_PROCESS = 1000
BOOKABLE_FRACTION = 0.3
"""Of all vehicles. The dispatcher has 0.45 to itself, and a small zone runs out before the others."""


class RateSearch:
    """Sends one load after another to the running cluster in `directory`."""

    def __init__(self, directory: Path, duration_seconds: float) -> None:
        parameters = read_parameters(directory)
        assert isinstance(parameters, GimletParameters)
        self.history_directories: list[Path] = []
        self._directory = directory
        self._dispatcher = f"dispatcher_{parameters.booking_dispatcher}"
        self._duration_seconds = duration_seconds
        self._free_vehicle_count = BOOKABLE_FRACTION * FULL_VEHICLE_COUNT * parameters.scale

    def find_highest_rate(self, rate: float, p99_limit_ms: float) -> Report:
        """Raise `rate` step by step. The result's `highest_rate` is 0 if no step has met `p99_limit_ms`."""
        self.measure_rate(min(rate, COLD_RATE))
        steps: list[Report] = []
        highest_rate, failure_count = 0.0, 0
        while failure_count < MAX_FAILURE_COUNT:
            steps.append(step := self.measure_rate(rate))
            print(_format_step(step), flush=True)
            if step["p99_ms"] <= p99_limit_ms:
                highest_rate, failure_count = rate, 0
            else:
                failure_count += 1
            rate = round(rate * RATE_FACTOR)
        return {"highest_rate": highest_rate, "p99_limit_ms": p99_limit_ms, "steps": steps}

    def measure_rate(self, rate: float) -> Report:
        self._free_vehicle_count -= rate * (WARMUP_SECONDS + self._duration_seconds)
        if self._free_vehicle_count < 0:
            raise BenchmarkError(f"too few vehicles are free for {rate=}; raise --scale or the first --rate")
        seed = len(self.history_directories) + 1
        self.history_directories.append(history_directory := self._directory / f"history-{seed}")
        load = Load(rate, 0, self._duration_seconds, WARMUP_SECONDS, seed=seed)
        shard_count = math.ceil(rate / RATE_PER_PROCESS)
        shards = [Shard(index, shard_count) for index in range(shard_count)]
        with run_shards(self._directory, history_directory, load, shards) as running_load:
            time.sleep(max(0.0, running_load.start_time + WARMUP_SECONDS - time.time()))
            usage = self._measure_usage()
        report = summarize_history(read_history(history_directory))
        bookings = report["types"]["book"]
        return {
            "rate": rate,
            "committed_per_second": report["committed_per_second"],
            "p50_ms": bookings["p50_ms"],
            "p99_ms": bookings["p99_ms"],
            **usage,
        }

    def _measure_usage(self) -> Report:
        """Return the cores that the dispatcher's processes use, and how busy those of this process are."""
        start_seconds, start_time = read_cpu_seconds(self._directory, self._dispatcher), time.monotonic()
        percentages = psutil.cpu_percent(self._duration_seconds, percpu=True)
        cpu_seconds = read_cpu_seconds(self._directory, self._dispatcher) - start_seconds
        elapsed_seconds, cores = time.monotonic() - start_time, os.sched_getaffinity(0)
        return {
            "dispatcher_cores": {
                name: round(each / elapsed_seconds, 2) for name, each in cpu_seconds.items()
            },
            "other_cores_busy_percent": round(sum(percentages[core] for core in cores) / len(cores)),
        }


def _format_step(step: Report) -> str:
    usage = ", ".join(f"{name} {cores:.2f}" for name, cores in step["dispatcher_cores"].items())
    return (
        f"{step['rate']:g}/s: {step['committed_per_second']:.0f} commits/s, "
        f"p50 {step['p50_ms']:.0f} ms, p99 {step['p99_ms']:.0f} ms; "
        f"cores: {usage}; other cores {step['other_cores_busy_percent']}% busy"
    )


def create_parameters(fleet_count: int, scale: float, skip_locked: bool) -> GimletParameters:
    return GimletParameters(
        scale,
        dispatcher_count=2,
        fleet_count=fleet_count,
        database=DatabaseKind.POSTGRESQL,
        profile=Profile.PRODUCTION,
        rides_per_vehicle=2,
        booking_dispatcher=2 if skip_locked else 1,
    )


def measure_dispatcher(
    fleets: int = 60,
    skip_locked: bool = False,
    cores: int = 8,
    rate: float = 300,
    p99_limit_ms: float = 100,
    duration: float = 5.0,
    scale: float = 2.0,
    directory: Path | None = None,
    json: Path | None = None,
) -> None:
    """Send one-shot bookings from 8 apps, for `duration` at each rate. `scale` 2 allows 120,000 in all."""
    parameters = create_parameters(fleets, scale, skip_locked)
    with start_split_cluster(parameters, directory, list_loaded_dispatchers(parameters), cores) as path:
        search = RateSearch(path, duration)
        result = search.find_highest_rate(rate, p99_limit_ms)
        report = create_report(path, search.history_directories)
    save_report(result | {key: report[key] for key in ("verified", "violations", "counters")}, json)
    require_verified(report)
    print(f"highest verified rate with a p99 of at most {p99_limit_ms:g} ms: {result['highest_rate']:g}/s")


if __name__ == "__main__":
    typer.run(measure_dispatcher)
