"""Describes a cluster that recovers slowly or not at all, so that overload can be told from a stall."""

import time
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from itertools import islice
from pathlib import Path
from threading import Timer

import msgspec
import psutil

from dejima.errors import DejimaError
from dejima.tools.status import (
    Statuses,
    describe_notices,
    describe_problems,
    fetch_statuses,
    get_cluster_endpoints,
)
from dejima.verification.history.faults.cluster import LocalCluster

SLOW_RECOVERY_SECONDS = 15.0
SAMPLE_SECONDS = 2.0
MAX_ITEM_COUNT = 6


class _LogEntry(msgspec.Struct):
    level: str
    event: str


@contextmanager
def diagnose_failure(cluster: LocalCluster) -> Iterator[None]:
    """Print the state of `cluster` if the body raises `DejimaError`. The load may have ended by then."""
    try:
        yield
    except DejimaError:
        _print_diagnosis(cluster)
        raise


@contextmanager
def diagnose_delay(cluster: LocalCluster, delay_seconds: float = SLOW_RECOVERY_SECONDS) -> Iterator[None]:
    """Print the state of `cluster` if the body is still running after `delay_seconds`."""
    timer = Timer(delay_seconds, _print_diagnosis, [cluster])
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        timer.join()


def _print_diagnosis(cluster: LocalCluster) -> None:
    for line in describe_cluster(cluster):
        print(f"diagnosis: {line}", flush=True)


def describe_cluster(cluster: LocalCluster) -> Iterator[str]:
    endpoints, start_time = get_cluster_endpoints(cluster.manifest), time.monotonic()
    earlier_statuses = fetch_statuses(endpoints)
    yield from _describe_cpu_use(cluster.list_process_names())
    elapsed_seconds, statuses = time.monotonic() - start_time, fetch_statuses(endpoints)
    yield from _describe_activity(earlier_statuses, statuses, elapsed_seconds)
    yield from islice(describe_problems(statuses), MAX_ITEM_COUNT)
    yield from islice(describe_notices(statuses), MAX_ITEM_COUNT)
    log_files = [Path(entry.log_file) for entry in cluster.manifest.nodes.values()]
    errors = Counter(event for file in log_files for event in _list_logged_errors(file))
    yield f"logged errors since the start: {_format_largest(errors)}"


def _describe_cpu_use(names: Mapping[int, str]) -> Iterator[str]:
    processes = [psutil.Process(), *psutil.Process().children(recursive=True)]
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.cpu_percent()
    machine = psutil.cpu_times_percent(SAMPLE_SECONDS)
    percentages = {}
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            name = names.get(process.pid) or f"{names.get(process.ppid(), 'load')}/{process.pid}"
            percentages[name] = process.cpu_percent()
    yield f"percent of all cores: {_format_largest(machine._asdict())}"
    yield f"percent of one core: {_format_largest(percentages)}"


def _describe_activity(earlier_statuses: Statuses, statuses: Statuses, seconds: float) -> Iterator[str]:
    open_counts, stalled_counts, event_counts = {}, {}, Counter[str]()
    for peer, status in statuses.items():
        if not (isinstance(status, str) or isinstance(earlier := earlier_statuses[peer], str)):
            open_counts[peer] = status.open_request_count
            if status.position == earlier.position:
                stalled_counts[peer] = min(status.open_request_count, earlier.open_request_count)
            event_counts += Counter(status.counters) - Counter(earlier.counters)
    yield f"open writes: {_format_largest(open_counts)}"
    yield f"open writes at peers without a commit: {_format_largest(stalled_counts)}"
    event_rates = {event: count / seconds for event, count in event_counts.items()}
    yield f"protocol events per second: {_format_largest(event_rates, len(event_rates))}"


def _list_logged_errors(log_file: Path) -> Iterator[str]:
    for line in log_file.read_bytes().splitlines():
        with suppress(msgspec.DecodeError):  # A full disk tears a line, and a fatal error is plain text.
            entry = msgspec.json.decode(line, type=_LogEntry)
            if entry.level == "error":
                yield entry.event


def _format_largest(values: Mapping[str, float], max_count: int = MAX_ITEM_COUNT) -> str:
    names = sorted(values, key=values.__getitem__, reverse=True)[:max_count]
    return ", ".join(f"{name}={values[name]:.0f}" for name in names if round(values[name])) or "none"
