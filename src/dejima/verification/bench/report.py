"""Reduces a history to the figures of the JSON report."""

import math
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from itertools import accumulate
from typing import Any

from dejima.model.transactions import Status
from dejima.verification.bench.history import History, Sample
from dejima.verification.bench.workload import SHARED_CLASSES, LatencyClass, Route

Report = dict[str, Any]
"""A JSON object. An infinite latency is written as null."""

PERCENTILES = {"p50_ms": 500, "p99_ms": 990, "p999_ms": 999, "max_ms": 1000}
"""In thousandths."""
MAX_REPORTED_VIOLATIONS = 20
TREND_INTERVAL_COUNT = 10


def compute_percentiles(latencies_seconds: Iterable[float]) -> dict[str, float | None]:
    """Return exact nearest-rank percentiles in milliseconds, or None for each if there is no sample."""
    ordered = sorted(latencies_seconds)
    return {
        name: round(ordered[math.ceil(len(ordered) * rank / 1000) - 1] * 1000, 3) if ordered else None
        for name, rank in PERCENTILES.items()
    }


def create_histogram(latencies_seconds: Iterable[float]) -> Counter[str]:
    """Count the latencies by their milliseconds, rounded to three significant digits."""
    return Counter(f"{latency * 1000:.3g}" for latency in latencies_seconds)


def compute_histogram_percentiles(histogram: Counter[str]) -> dict[str, float | None]:
    buckets = sorted(histogram, key=float)
    totals = list(accumulate(histogram[bucket] for bucket in buckets))
    return {
        name: float(buckets[bisect_left(totals, totals[-1] * rank / 1000)]) if buckets else None
        for name, rank in PERCENTILES.items()
    }


class Statistics:
    """The latencies and outcomes of a set of samples."""

    def __init__(self) -> None:
        self.latencies = array("d")
        self.refusal_latencies = array("d")
        self.outcomes: Counter[str] = Counter()
        self.errors: Counter[str] = Counter()
        self.participant_total = 0
        self.conflict_count = 0

    def add_sample(self, sample: Sample, route: Route, timeout_seconds: float) -> None:
        latency = sample.finished_time - sample.scheduled_time
        self.outcomes[sample.status] += 1
        self.conflict_count += sample.conflict_count
        if sample.status is Status.COMMITTED:
            self.participant_total += len(route)
        if sample.error and not sample.is_expected:
            self.refusal_latencies.append(latency)
            self.errors[sample.error] += 1
        self.latencies.append(latency if sample.is_expected and latency <= timeout_seconds else math.inf)

    def add_statistics(self, other: "Statistics") -> None:
        self.latencies += other.latencies
        self.refusal_latencies += other.refusal_latencies
        self.outcomes.update(other.outcomes)
        self.errors.update(other.errors)
        self.participant_total += other.participant_total
        self.conflict_count += other.conflict_count

    def create_report(self) -> Report:
        report: Report = {"count": len(self.latencies), **compute_percentiles(self.latencies)}
        report["infinite_count"] = self.latencies.count(math.inf)
        report["outcomes"] = {status.value: self.outcomes[status.value] for status in Status}
        commit_count = self.outcomes[Status.COMMITTED.value]
        report["mean_participants"] = (
            round(self.participant_total / commit_count, 2) if commit_count else None
        )
        if self.conflict_count:
            report["conflict_count"] = self.conflict_count
        if self.errors:
            errors = dict(self.errors.most_common(5))
            report["unwarranted_refusals"] = {**compute_percentiles(self.refusal_latencies), "errors": errors}
        return report


_Cells = defaultdict[tuple[Any, ...], Statistics]


def summarize_violations(violations: list[str]) -> Report:
    return {
        "verified": not violations,
        "violation_count": len(violations),
        "violations": violations[:MAX_REPORTED_VIOLATIONS],
    }


def summarize_history(
    history: History,
    bucket_seconds: float = 1.0,
    split_peer: str | None = None,
    *,
    has_histograms: bool = False,
    list_participants: Callable[[Sample], Route] | None = None,
) -> Report:
    """Report the operations that were scheduled in the measured interval, and the commits that ended in it.

    With `split_peer`, each bucket of the timeline also divides its operations by that peer's part in them.
    `has_histograms` adds what merging the report with others requires. `list_participants` returns the
    peers at which a committed write was observed, in place of the route that its client recorded.
    """
    load = history.summaries[0].load
    duration_seconds, timeout_seconds = load.duration_seconds, load.timeout_seconds
    interval_seconds = duration_seconds / TREND_INTERVAL_COUNT
    # Each sample enters one cell of each table. Every reported set is a union of cells.
    type_cells: _Cells = defaultdict(Statistics)
    time_cells: _Cells = defaultdict(Statistics)
    commit_counts = [0] * math.ceil(duration_seconds / bucket_seconds)
    lags = array("d")
    for sample in history.read_samples():
        class_name, scheduled_time = sample.latency_class, sample.scheduled_time
        if (
            class_name in SHARED_CLASSES
            and sample.status is Status.COMMITTED
            and 0 <= sample.finished_time < duration_seconds
        ):
            commit_counts[int(sample.finished_time / bucket_seconds)] += 1
        if 0 <= scheduled_time < duration_seconds:
            lags.append(sample.sent_time + sample.pool_wait_seconds - scheduled_time)
            route = history.get_route(sample)
            if list_participants and class_name in SHARED_CLASSES and sample.status is Status.COMMITTED:
                route = list_participants(sample)
            relation = split_peer and get_relation(sample, route, split_peer)
            bucket, interval = int(scheduled_time / bucket_seconds), int(scheduled_time / interval_seconds)
            type_name = sample.kind + sample.type_suffix
            type_cells[class_name, type_name, sample.origin, sample.uses_sql_port].add_sample(
                sample, route, timeout_seconds
            )
            time_cells[class_name, bucket, interval, relation].add_sample(sample, route, timeout_seconds)
    report: Report = {
        "load": load,
        "committed_per_second": round(sum(commit_counts) / load.duration_seconds, 1),
        "classes": {},
        "types": {},
        "origins": {},
        "sql_port": {},
        "generator": {
            "process_count": len(history.summaries),
            "cpu_seconds": round(sum(summary.cpu_seconds for summary in history.summaries), 2),
            "scheduling_lag": compute_percentiles(lags),
            "blocked_arrival_count": sum(summary.blocked_arrival_count for summary in history.summaries),
        },
        "start_time": history.summaries[0].start_time + load.warmup_seconds,
        "timeline": [
            {"start_seconds": round(index * bucket_seconds, 6), "committed": count}
            for index, count in enumerate(commit_counts)
        ],
        "trend": {"interval_seconds": interval_seconds, "p99_ms": _compute_p99_trend(time_cells)},
    }
    for (section, *indexes, name), entry in sorted(_merge_cells(type_cells, time_cells).items()):
        (report[section][indexes[0]] if indexes else report[section])[name] = entry.create_report()
        if has_histograms and section in ("classes", "types"):
            report[section][name]["histogram"] = create_histogram(entry.latencies)
    if has_histograms:
        report["generator"]["lag_histogram"] = create_histogram(lags)
    return report


def _merge_cells(type_cells: _Cells, time_cells: _Cells) -> _Cells:
    """Return each set of statistics by its keys within the report."""
    statistics: _Cells = defaultdict(
        Statistics, {("classes", name.value): Statistics() for name in LatencyClass}
    )
    for (class_name, kind, origin, uses_sql_port), cell in type_cells.items():
        statistics["classes", class_name.value].add_statistics(cell)
        statistics["types", kind].add_statistics(cell)
        if uses_sql_port:
            statistics["sql_port", class_name.value].add_statistics(cell)
        if class_name in SHARED_CLASSES:
            statistics["origins", origin].add_statistics(cell)
    for (class_name, bucket, _, relation), cell in time_cells.items():
        for name in filter(None, (class_name.value, relation)):
            statistics["timeline", bucket, name].add_statistics(cell)
    return statistics


def _compute_p99_trend(time_cells: _Cells) -> Report:
    latencies: defaultdict[tuple[LatencyClass, int], array[float]] = defaultdict(lambda: array("d"))
    for (class_name, _, interval, _), cell in time_cells.items():
        latencies[class_name, interval] += cell.latencies
    return {
        name.value: [
            compute_percentiles(latencies[name, index])["p99_ms"] for index in range(TREND_INTERVAL_COUNT)
        ]
        for name in LatencyClass
    }


def get_relation(sample: Sample, route: Route, peer: str) -> str:
    if sample.latency_class not in SHARED_CLASSES:
        return f"{sample.latency_class}_{'at_peer' if sample.origin == peer else 'elsewhere'}"
    return "from_peer" if sample.origin == peer else "touching_peer" if peer in route else "avoiding_peer"
