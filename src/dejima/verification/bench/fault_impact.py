"""Reduces the history of a run with a fault to that fault's effect on clients."""

from collections import defaultdict
from collections.abc import Iterator

from msgspec.structs import asdict

from dejima.model.transactions import Status
from dejima.verification.bench.history import History, Sample
from dejima.verification.bench.parameters import FaultWindow
from dejima.verification.bench.report import Report, Statistics, get_relation
from dejima.verification.bench.verification import group_samples
from dejima.verification.bench.workload import LatencyClass

SETTLING_SECONDS = 0.25
DETECTION_SECONDS = 1.0
RECOVERY_SECONDS = 5.0


def summarize_windows(history: History, windows: list[FaultWindow]) -> Iterator[Report]:
    """Yield the impact of each of consecutive faults. Its phases end where those of another fault begin."""
    windows = sorted(windows, key=lambda window: window.at_seconds)
    start_times = [0.0, *(window.end_seconds + RECOVERY_SECONDS for window in windows)]
    end_times = [*(window.at_seconds for window in windows[1:]), history.summaries[0].load.duration_seconds]
    for window, *interval in zip(windows, start_times, end_times, strict=False):
        yield asdict(window) | summarize_impact(history, window, *interval)


def summarize_impact(history: History, window: FaultWindow, start_time: float, end_time: float) -> Report:
    """Divide the operations of an interval by their relation to `window.node` and by the fault's phase."""
    load, node = history.summaries[0].load, window.node
    statistics: defaultdict[str, defaultdict[str, Statistics]] = defaultdict(lambda: defaultdict(Statistics))
    service_times, stalls = [], [0.0]
    tariff_changes = group_samples(
        (
            sample
            for sample in history.read_samples()
            if sample.kind == "tariff" and node in history.get_route(sample)
        ),
        lambda sample: sample.parameters["id"],
    )
    for sample in history.read_samples():
        if start_time <= sample.scheduled_time < end_time:
            route = history.get_route(sample)
            relations = [get_relation(sample, route, node)]
            if relations == ["avoiding_peer"] and not _reads_changing_tariff(sample, tariff_changes):
                relations.append(f"independent_{sample.latency_class}")
            for phase in _list_phases(sample, window):
                for relation in relations:
                    statistics[relation][phase].add_sample(sample, route, load.timeout_seconds)
                if phase == "fault" and node not in route:
                    stalls.append(sample.finished_time - sample.scheduled_time)
        is_served = sample.latency_class is LatencyClass.LOCAL and sample.status is Status.COMMITTED
        if is_served and sample.origin == node and sample.finished_time >= window.end_seconds:
            service_times.append(sample.finished_time - window.end_seconds)
    return {
        "longest_stall_ms": round(max(stalls) * 1000, 3),
        "first_service_seconds": round(min(service_times), 3) if service_times else None,
        "phases": {
            relation: {phase: entry.create_report() for phase, entry in phases.items()}
            for relation, phases in statistics.items()
        },
    }


def _reads_changing_tariff(sample: Sample, tariff_changes: defaultdict[int, list[Sample]]) -> bool:
    return (
        "pickup" in sample.parameters
        and sample.kind == "book"
        and any(
            change.sent_time < sample.finished_time and sample.sent_time < change.finished_time
            for change in tariff_changes[sample.parameters["pickup"]]
        )
    )


def _list_phases(sample: Sample, window: FaultWindow) -> Iterator[str]:
    if sample.finished_time < window.at_seconds:
        yield "before"
    elif sample.scheduled_time >= window.end_seconds:
        yield "after"
        if sample.scheduled_time >= window.end_seconds + RECOVERY_SECONDS:
            yield "after_from_5s"
    else:
        yield "fault"
        if sample.scheduled_time >= window.at_seconds + SETTLING_SECONDS:
            yield "fault_from_250ms"
        if sample.scheduled_time >= window.at_seconds + DETECTION_SECONDS:
            yield "fault_from_1s"
