"""Consecutive loads on one small alliance of the production profile, and the latencies of their intervals."""

import math
from collections.abc import Collection, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from dejima.verification.bench.history import Sample, read_history
from dejima.verification.bench.load import run_shards
from dejima.verification.bench.parameters import DatabaseKind, GimletParameters, Load, Profile
from dejima.verification.bench.report import Report, compute_percentiles
from dejima.verification.bench.runs import create_report
from dejima.verification.bench.workload import SHARED_CLASSES, LatencyClass, Shard

WARMUP_SECONDS = 2.0
RATE_PER_PROCESS = 1200


def create_parameters(scale: float, sql_fraction: float = 0.5) -> GimletParameters:
    """Return an alliance of 4 apps, 2 dispatchers and 8 fleets."""
    return GimletParameters(
        scale,
        app_count=4,
        dispatcher_count=2,
        fleet_count=8,
        hot_origin_count=8,
        database=DatabaseKind.POSTGRESQL,
        profile=Profile.PRODUCTION,
        sql_fraction=sql_fraction,
        rides_per_vehicle=1,
    )


class LoadSeries:
    """Sends one load after another to the running cluster in `directory`."""

    def __init__(self, directory: Path) -> None:
        self._history_directories: list[Path] = []
        self._directory = directory

    @contextmanager
    def start_load(self, rate: float, seconds: float, **fields: Any) -> Iterator[float]:
        """Run a `Load` with `fields`, and yield the Unix time at which its warm-up ends."""
        seed = len(self._history_directories) + 1
        self._history_directories.append(history_directory := self._directory / f"history-{seed}")
        load = Load(rate, 0, seconds, WARMUP_SECONDS, seed=seed, **fields)
        shard_count = math.ceil(rate * (load.burst.factor if load.burst else 1) / RATE_PER_PROCESS)
        shards = [Shard(index, shard_count) for index in range(shard_count)]
        with run_shards(self._directory, history_directory, load, shards) as running_load:
            yield running_load.start_time + WARMUP_SECONDS

    def read_samples(self) -> list[Sample]:
        """Return the operations of the last load."""
        return list(read_history(self._history_directories[-1]).read_samples())

    def run_load(self, rate: float, seconds: float, **fields: Any) -> list[Sample]:
        with self.start_load(rate, seconds, **fields):
            pass
        return self.read_samples()

    def create_report(self) -> Report:
        """Verify the cluster against all loads."""
        return create_report(self._directory, self._history_directories)


def select_samples(
    samples: list[Sample],
    start_time: float,
    end_time: float,
    classes: Collection[LatencyClass] = SHARED_CLASSES,
) -> list[Sample]:
    return [
        each
        for each in samples
        if start_time <= each.scheduled_time < end_time and each.latency_class in classes
    ]


def get_latency(sample: Sample) -> float:
    seconds = sample.finished_time - sample.scheduled_time
    return seconds if sample.is_expected and seconds <= Load().timeout_seconds else math.inf


def compute_p99_ms(samples: list[Sample]) -> float:
    return compute_percentiles(map(get_latency, samples))["p99_ms"] or math.inf
