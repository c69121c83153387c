"""Reduces the recorded resource usage of all hosts to the figures of the JSON report."""

import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from statistics import median

from dejima.verification.bench.report import TREND_INTERVAL_COUNT, Report
from dejima.verification.bench.resources import GENERATOR_ROLE, HostUsage, ProcessUsage

TREND_MEASURES: dict[str, Callable[[list[ProcessUsage]], float]] = {
    # The median ignores short-lived child processes.
    "resident_mb": lambda usages: median(usage.resident_bytes for usage in usages),
    "log_mb": lambda usages: max(usage.log_bytes for usage in usages),
    "wal_mb": lambda usages: max(usage.wal_bytes for usage in usages),
}


def add_usage(report: Report, recordings: Iterable[list[HostUsage]]) -> None:
    """Add the usage during the measured interval to the result of `summarize_history`."""
    start_time, duration_seconds = report["start_time"], report["load"].duration_seconds
    hosts: dict[str, list[HostUsage]] = {}
    cpu_seconds: defaultdict[str, dict[int, float]] = defaultdict(dict)
    intervals: defaultdict[str, list[list[ProcessUsage]]] = defaultdict(
        lambda: [[] for _ in range(TREND_INTERVAL_COUNT)]
    )
    for samples in recordings:
        first, last = (_find_nearest(samples, start_time + offset) for offset in (0, duration_seconds))
        if first == last:
            continue
        hosts[samples[0].host] = samples = samples[first : last + 1]
        initial_seconds = {usage.pid: usage.cpu_seconds for usage in samples[0].processes.values()}
        for sample in samples:
            index = int((sample.unix_time - start_time) / duration_seconds * TREND_INTERVAL_COUNT)
            for name, usage in sample.processes.items():
                seconds = usage.cpu_seconds - initial_seconds.get(usage.pid, 0.0)
                cpu_seconds[name][usage.pid] = max(seconds, cpu_seconds[name].get(usage.pid, 0.0))
                intervals[name][min(max(index, 0), TREND_INTERVAL_COUNT - 1)].append(usage)
    if not hosts:
        return
    report["machine"] = _summarize_hosts(hosts.values())
    report["hosts"] = {host: _summarize_hosts([hosts[host]]) for host in sorted(hosts)}
    report["processes"] = {
        name: {
            "cpu_seconds": round(sum(cpu_seconds[name].values()), 2),
            "max_resident_mb": round(max(usage.resident_bytes for part in parts for usage in part) / 1e6),
        }
        for name, parts in sorted(intervals.items())
    }
    report["roles"] = _summarize_roles(report["processes"])
    for measure, reduce_usages in TREND_MEASURES.items():
        report["trend"][measure] = {
            name: [round(reduce_usages(part) / 1e6, 1) if part else None for part in parts]
            for name, parts in sorted(intervals.items())
        }
    report["trend"]["max_growth"] = {name: _find_max_growth(report["trend"][name]) for name in TREND_MEASURES}


def _find_nearest(samples: list[HostUsage], unix_time: float) -> int:
    return min(range(len(samples)), key=lambda index: abs(samples[index].unix_time - unix_time))


def _summarize_hosts(hosts: Collection[list[HostUsage]]) -> Report:
    ends = [(samples[0], samples[-1]) for samples in hosts]
    core_seconds = sum((last.unix_time - first.unix_time) * last.core_count for first, last in ends)
    idle_seconds = sum(last.idle_seconds - first.idle_seconds for first, last in ends)
    steal_seconds = sum(last.steal_seconds - first.steal_seconds for first, last in ends)
    return {
        "core_count": sum(last.core_count for _, last in ends),
        "cpu_percent": round(100 - 100 * idle_seconds / core_seconds, 1),
        "steal_percent": round(100 * steal_seconds / core_seconds, 1),
    }


def _summarize_roles(processes: Report) -> Report:
    """A node's role is its name without the number."""
    roles = defaultdict(list)
    for name, entry in processes.items():
        roles[re.sub(r"_\d+", "", name)].append(entry)
    return {
        role: {
            "node_count": len(entries),
            "cpu_seconds": round(sum(entry["cpu_seconds"] for entry in entries), 2),
            "max_cpu_seconds": max(entry["cpu_seconds"] for entry in entries),
            "max_resident_mb": max(entry["max_resident_mb"] for entry in entries),
        }
        for role, entries in roles.items()
        if role != GENERATOR_ROLE
    }


def _find_max_growth(series: dict[str, list[float | None]]) -> Report:
    """Return the process whose peak in the second half of the run most exceeds that in the first half."""
    middle = TREND_INTERVAL_COUNT // 2
    growth = {
        name: max(filter(None, values[middle:]), default=0) - max(filter(None, values[:middle]), default=0)
        for name, values in series.items()
    }
    name = max(growth, key=growth.__getitem__, default="")
    return {"process": name, "mb": round(growth.get(name, 0), 1)}
