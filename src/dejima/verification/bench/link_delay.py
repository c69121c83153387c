"""Sizes the proxy of `--round-trip-ms`, and reports its cost and accuracy apart from those of the nodes."""

import math
from collections import Counter

from dejima.verification.bench.benchmarks import estimate_write_rate
from dejima.verification.bench.parameters import Load
from dejima.verification.bench.report import Report, compute_histogram_percentiles
from dejima.verification.history.faults.relay import LATENESS_BUCKET_SECONDS, RelayStatistics

RATE_PER_PROCESS = 1000
CLIENTS_PER_PROCESS = 64


def count_proxy_processes(load: Load) -> int:
    return math.ceil(estimate_write_rate(load) / RATE_PER_PROCESS + load.client_count / CLIENTS_PER_PROCESS)


def summarize_proxy(statistics: list[RelayStatistics], round_trip_ms: float) -> Report:
    histogram: Counter[str] = Counter()
    for entry in statistics:
        for index, count in entry.lateness_counts.items():
            histogram[f"{(index + 1) * LATENESS_BUCKET_SECONDS * 1000:.3g}"] += count
    return {
        "round_trip_ms": round_trip_ms,
        "process_count": len(statistics),
        "cpu_seconds": round(sum(entry.cpu_seconds for entry in statistics), 2),
        "chunk_count": histogram.total(),
        "lateness": compute_histogram_percentiles(histogram),
    }
