"""Takes suspendable fleets down during a load, and reports what the other members' writes notice."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from random import Random
from threading import Event

import httpx

from dejima.model.transactions import Status
from dejima.tools.readiness import wait_until_ready
from dejima.tools.suspension import wait_for_resumptions
from dejima.verification.bench.faults import STATUS_TIMEOUT_SECONDS, sleep_until
from dejima.verification.bench.history import History, Sample
from dejima.verification.bench.parameters import Fault
from dejima.verification.bench.report import Report, Statistics
from dejima.verification.bench.workload import SHARED_CLASSES
from dejima.verification.history import records
from dejima.verification.history.faults.cluster import LocalCluster
from dejima.verification.history.faults.injector import FaultInjector
from dejima.verification.history.files import open_recorder
from dejima.verification.history.peers import create_http_client

OBSERVER = "app_1"
"""It shares the tariff with every fleet of its region."""
SETTLING_SECONDS = 2.0
"""After `timeout_seconds`, until the other members' writes must commit again."""
RESUMPTION_TIMEOUT_SECONDS = 330.0
REPORTED_KINDS = ("book", "hot", "tariff")

_POLL_SECONDS = 0.05
_PAUSE_MARGIN_SECONDS = 1.0
_SUSPENDED_QUERY = "SELECT name FROM dejima_absent_member WHERE reason = 'suspended'"


@dataclass
class Outage:
    """Times are seconds since the end of the warm-up."""

    fault: Fault
    start_seconds: float
    end_seconds: float
    answer_seconds: float
    """When the peer was ready again."""


@dataclass
class OutageLog:
    outages: list[Outage]
    suspensions: dict[str, list[float]]
    """By member, the times at which `OBSERVER` began and ceased to list it as suspended, in turn."""


def inject_outages(cluster: LocalCluster, faults: Sequence[Fault], start_time: float) -> OutageLog:
    """Impose `faults`, timed from the Unix time `start_time`, and return once all members have resumed."""
    injector, stop_event = FaultInjector(cluster, Random(0)), Event()

    def run_faults(node: str) -> list[Outage]:
        outages = []
        for fault in sorted((each for each in faults if each.node == node), key=lambda each: each.at_seconds):
            sleep_until(start_time + fault.at_seconds)
            fault_time = time.time()
            with injector.inject_fault(fault.kind, node):
                sleep_until(fault_time + fault.duration_seconds)
                repair_time = time.time()
            wait_until_ready(cluster.directory, [node])
            outages.append(
                Outage(fault, *(each - start_time for each in (fault_time, repair_time, time.time())))
            )
        return outages

    nodes = sorted({fault.node for fault in faults})
    with ThreadPoolExecutor(len(nodes) + 1) as executor:
        suspensions = executor.submit(_watch_suspensions, cluster, start_time, stop_event)
        try:
            outages = [outage for each in executor.map(run_faults, nodes) for outage in each]
            _wait_for_observer(cluster)
        finally:
            stop_event.set()
    with open_recorder(cluster.directory / "history") as record:
        for outage in outages:
            record(
                records.Fault(
                    outage.fault.kind, outage.fault.node, start_time + outage.start_seconds, time.time()
                )
            )
    return OutageLog(outages, suspensions.result())


def _query_suspended_members(http: httpx.Client) -> set[str]:
    return {name for (name,) in http.post("/v1/query", json={"sql": _SUSPENDED_QUERY}).json()["rows"]}


def _wait_for_observer(cluster: LocalCluster) -> None:
    """The status of all peers costs more CPU time than a load should lose, so it is fetched last."""
    deadline = time.monotonic() + RESUMPTION_TIMEOUT_SECONDS
    with create_http_client(cluster.manifest, OBSERVER, STATUS_TIMEOUT_SECONDS) as http:
        while _query_suspended_members(http) and time.monotonic() < deadline:
            time.sleep(_POLL_SECONDS)
    time.sleep(2 * _PAUSE_MARGIN_SECONDS)
    wait_for_resumptions(cluster.directory, STATUS_TIMEOUT_SECONDS, STATUS_TIMEOUT_SECONDS)


def _watch_suspensions(cluster: LocalCluster, start_time: float, stop_event: Event) -> dict[str, list[float]]:
    times: defaultdict[str, list[float]] = defaultdict(list)
    members: set[str] = set()
    with create_http_client(cluster.manifest, OBSERVER, STATUS_TIMEOUT_SECONDS) as http:
        while not stop_event.wait(_POLL_SECONDS):
            with suppress(httpx.HTTPError):
                previous_members, members = members, _query_suspended_members(http)
                for member in members ^ previous_members:
                    times[member].append(time.time() - start_time)
    return times


def summarize_outages(history: History, log: OutageLog, timeout_seconds: float) -> Report:
    """The writes of the other members count from `SETTLING_SECONDS` after the last member's first timeout."""
    load, nodes = history.summaries[0].load, {outage.fault.node for outage in log.outages}
    first_times = [
        min(each.start_seconds for each in log.outages if each.fault.node == node) for node in nodes
    ]
    start_seconds = max(first_times) + timeout_seconds + SETTLING_SECONDS
    end_seconds = min(
        max(each.end_seconds for each in log.outages if each.fault.node == node) for node in nodes
    )
    statistics: defaultdict[str, Statistics] = defaultdict(Statistics)
    refusals: Counter[str] = Counter()
    failure_counts: Counter[str] = Counter()
    hot_commits: list[Sample] = []
    for sample in history.read_samples():
        if sample.latency_class not in SHARED_CLASSES or sample.origin in nodes:
            continue
        route = history.get_route(sample)
        if sample.kind == "hot" and sample.status is Status.COMMITTED:
            hot_commits.append(sample)
        if sample.kind in REPORTED_KINDS and not sample.is_expected:
            failure_counts[sample.kind] += 1
        if not start_seconds <= sample.scheduled_time < end_seconds:
            continue
        if sample.kind in REPORTED_KINDS:
            statistics[sample.kind].add_sample(sample, route, load.timeout_seconds)
        elif not nodes.isdisjoint(route):
            refusals[sample.error.partition(":")[0] or sample.status.value] += 1
    return {
        "interval_seconds": [round(start_seconds, 3), round(end_seconds, 3)],
        "other_members": {
            kind: statistics[kind].create_report() for kind in REPORTED_KINDS if kind in statistics
        },
        "failure_counts": dict(failure_counts),
        "writes_that_need_the_fleets": dict(refusals),
        "suspensions": [
            entry for node in sorted(nodes) for entry in _describe_suspensions(node, log, hot_commits)
        ],
    }


def _describe_suspensions(node: str, log: OutageLog, hot_commits: list[Sample]) -> Iterator[Report]:
    """A hot write's pause is the longest time without a commit of one, around the resumption."""
    outages, times = [each for each in log.outages if each.fault.node == node], log.suspensions.get(node, [])
    for suspend_seconds, resume_seconds in zip(times[::2], times[1::2], strict=False):
        first = max(
            (each for each in outages if each.start_seconds < suspend_seconds), key=_get_start, default=None
        )
        last = max(
            (each for each in outages if each.start_seconds < resume_seconds), key=_get_start, default=None
        )
        if first is None or last is None:
            continue
        nearby = [
            each for each in hot_commits if abs(each.finished_time - resume_seconds) < _PAUSE_MARGIN_SECONDS
        ]
        gaps = [
            later - earlier
            for earlier, later in pairwise(sorted(each.finished_time for each in hot_commits))
            if earlier <= resume_seconds and later > resume_seconds - _PAUSE_MARGIN_SECONDS
        ]
        yield {
            "node": node,
            "kind": first.fault.kind,
            "suspended_after_seconds": round(suspend_seconds - first.start_seconds, 3),
            "suspended_seconds": round(resume_seconds - suspend_seconds, 3),
            "resumed_after_seconds": round(resume_seconds - last.answer_seconds, 3),
            "hot_pause_ms": round(1000 * max(gaps), 1) if gaps else None,
            "slowest_hot_write_ms": max(
                (round(1000 * (each.finished_time - each.scheduled_time), 1) for each in nearby), default=None
            ),
        }


def _get_start(outage: Outage) -> float:
    return outage.start_seconds


def describe_outages(report: Report) -> Iterator[str]:
    """Yield the lines that a person reads of the result of `summarize_outages`."""
    start_seconds, end_seconds = report["interval_seconds"]
    for kind, entry in report["other_members"].items():
        percent = 100 * (1 - entry["infinite_count"] / entry["count"])
        yield (
            f"{kind} of other members from {start_seconds:.1f} to {end_seconds:.1f} s: {percent:.2f}% of "
            f"{entry['count']} committed or rightly rejected, p99 {entry['p99_ms']} ms"
        )
    yield f"their failures during the whole load: {report['failure_counts']}"
    yield f"their writes that need the absent fleets: {report['writes_that_need_the_fleets']}"
    for entry in report["suspensions"]:
        yield (
            "{node} ({kind}): suspended after {suspended_after_seconds} s, for {suspended_seconds} s; "
            "resumed {resumed_after_seconds} s after it answered; hot writes paused {hot_pause_ms} ms, "
            "and the slowest took {slowest_hot_write_ms} ms"
        ).format_map(entry)
