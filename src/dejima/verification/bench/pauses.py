"""Pauses random members during a load, and separates the writes that need them from the others.

Intervals with and without pauses alternate, so that one run has its own baseline.
"""

import time
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from random import Random

from dejima.verification.bench.faults import sleep_until
from dejima.verification.bench.history import History
from dejima.verification.bench.parameters import FaultWindow
from dejima.verification.bench.report import Report, Statistics
from dejima.verification.bench.workload import SHARED_CLASSES
from dejima.verification.history.faults.cluster import LocalCluster

MIN_PAUSE_SECONDS, MAX_PAUSE_SECONDS = 0.05, 0.5
INTERVAL_SECONDS = 4
MARGIN_SECONDS = 0.25
"""A write that arrives this long before or after a pause may still meet it, or its backlog."""
RELATIONS = ("baseline", "avoiding", "avoiding_during_pause", "needing")


def schedule_pauses(peers: Sequence[str], duration_seconds: float, seed: int) -> Iterator[FaultWindow]:
    """Yield one pause for each second of every second interval."""
    random = Random(seed)
    for second in filter(_has_pauses, range(int(duration_seconds))):
        seconds = random.uniform(MIN_PAUSE_SECONDS, MAX_PAUSE_SECONDS)
        yield FaultWindow(random.choice(peers), second + random.uniform(0, 1 - seconds), seconds)


def _has_pauses(seconds: float) -> bool:
    return seconds // INTERVAL_SECONDS % 2 == 1


def inject_pauses(
    cluster: LocalCluster, pauses: Sequence[FaultWindow], start_time: float
) -> list[FaultWindow]:
    """Impose `pauses`, timed from the Unix time `start_time`, and return their actual times."""
    windows = []
    for pause in pauses:
        sleep_until(start_time + pause.at_seconds)
        pause_time = time.time()
        with cluster.pause_node(pause.node):
            time.sleep(pause.duration_seconds)
        windows.append(FaultWindow(pause.node, pause_time - start_time, time.time() - pause_time))
    return windows


def list_relations(arrival_time: float, route: Collection[str], pauses: Sequence[FaultWindow]) -> list[str]:
    """Return the `RELATIONS` of a write. They ignore its latency, which would hide the slow ones."""
    near_pauses = [
        pause
        for pause in pauses
        if pause.at_seconds - MARGIN_SECONDS <= arrival_time < pause.end_seconds + MARGIN_SECONDS
    ]
    if any(pause.node in route for pause in near_pauses):
        return ["needing"]
    if any(pause.at_seconds <= arrival_time < pause.end_seconds for pause in near_pauses):
        return ["avoiding", "avoiding_during_pause"]
    return ["avoiding" if near_pauses or _has_pauses(arrival_time) else "baseline"]


def summarize_pauses(history: History, pauses: Sequence[FaultWindow]) -> Report:
    load = history.summaries[0].load
    statistics: defaultdict[str, defaultdict[str, Statistics]] = defaultdict(lambda: defaultdict(Statistics))
    for sample in history.read_samples():
        if sample.latency_class in SHARED_CLASSES and 0 <= sample.scheduled_time < load.duration_seconds:
            route = history.get_route(sample)
            for relation in list_relations(sample.scheduled_time, route, pauses):
                statistics[sample.latency_class.value][relation].add_sample(
                    sample, route, load.timeout_seconds
                )
    classes = {
        name: {relation: entry.create_report() for relation, entry in relations.items()}
        for name, relations in statistics.items()
    }
    return {"windows": pauses, "classes": classes}
