"""Reduces the recorded resource usage of all hosts to the figures of the JSON report."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from statistics import median

from dejima.verification.bench.report import TREND_INTERVAL_COUNT, Report
from dejima.verification.bench.resources import GENERATOR_ROLE, HostUsage, ProcessUsage

CPU_FIELDS = ("cpu_seconds", "main_thread_seconds", "worker_seconds")
CPU_PARTS = ("main_thread", "other_threads", "workers", "postgresql")
NODE_RANKS = {"p50": 0.5, "p90": 0.9, "max": 1.0}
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
    cpu_seconds: defaultdict[tuple[str, str], dict[int, float]] = defaultdict(dict)
    """By process name, field of `ProcessUsage` and pid."""
    postgresql_seconds: dict[str, float] = {}
    intervals: defaultdict[str, list[list[ProcessUsage]]] = defaultdict(
        lambda: [[] for _ in range(TREND_INTERVAL_COUNT)]
    )
    for samples in recordings:
        first, last = (_find_nearest(samples, start_time + offset) for offset in (0, duration_seconds))
        if first == last and samples[0].unix_time - duration_seconds < start_time < samples[-1].unix_time:
            first, last = (
                max(first - 1, 0),
                min(last + 1, len(samples) - 1),
            )  # The load is between two samples.
        if first == last:
            continue
        hosts[samples[0].host] = samples = samples[first : last + 1]
        initial_usages = {usage.pid: usage for usage in samples[0].processes.values()}
        postgresql_seconds |= _subtract_postgresql_seconds(samples)
        for sample in samples:
            index = int((sample.unix_time - start_time) / duration_seconds * TREND_INTERVAL_COUNT)
            for name, usage in sample.processes.items():
                initial_usage = initial_usages.get(usage.pid) or ProcessUsage(usage.pid)
                for field in CPU_FIELDS:
                    seconds, by_pid = (
                        getattr(usage, field) - getattr(initial_usage, field),
                        cpu_seconds[name, field],
                    )
                    by_pid[usage.pid] = max(seconds, by_pid.get(usage.pid, 0.0))
                intervals[name][min(max(index, 0), TREND_INTERVAL_COUNT - 1)].append(usage)
    if not hosts:
        return
    report["machine"] = _summarize_hosts(hosts.values())
    sampled_seconds = min(samples[-1].unix_time - samples[0].unix_time for samples in hosts.values())
    report["unsampled_seconds"] = round(max(0.0, duration_seconds - sampled_seconds), 1)
    report["hosts"] = {host: _summarize_hosts([hosts[host]]) for host in sorted(hosts)}
    report["processes"] = {
        name: {
            **{field: round(sum(cpu_seconds[name, field].values()), 2) for field in CPU_FIELDS},
            "postgresql_seconds": round(postgresql_seconds.get(name, 0.0), 2),
            "max_resident_mb": round(max(usage.resident_bytes for part in parts for usage in part) / 1e6),
        }
        for name, parts in sorted(intervals.items())
    }
    add_role_usage(report, duration_seconds)
    for measure, reduce_usages in TREND_MEASURES.items():
        report["trend"][measure] = {
            name: [round(reduce_usages(part) / 1e6, 1) if part else None for part in parts]
            for name, parts in sorted(intervals.items())
        }
    report["trend"]["max_growth"] = {name: _find_max_growth(report["trend"][name]) for name in TREND_MEASURES}


def add_role_usage(report: Report, duration_seconds: float) -> None:
    """Derive the CPU time per role and per write from the `processes` and the `hosts` of `report`."""
    nodes = {name: entry for name, entry in report["processes"].items() if get_role(name) != GENERATOR_ROLE}
    report["roles"] = _summarize_roles(nodes)
    if percents := sorted(100 * entry["main_thread_seconds"] / duration_seconds for entry in nodes.values()):
        report["main_thread_percent"] = {
            **{
                name: round(percents[math.ceil(len(percents) * rank) - 1], 1)
                for name, rank in NODE_RANKS.items()
            },
            "busiest_node": max(nodes, key=lambda name: nodes[name]["main_thread_seconds"]),
        }
    if write_count := report["committed_per_second"] * duration_seconds:
        seconds = {role: _divide_cpu_seconds(entry) for role, entry in report["roles"].items()}
        shared_seconds = sum(host["shared_postgresql_seconds"] for host in report["hosts"].values())
        seconds["shared"] = dict.fromkeys(CPU_PARTS, 0.0) | {"postgresql": shared_seconds}
        seconds["all"] = {part: sum(entry[part] for entry in seconds.values()) for part in CPU_PARTS}
        report["cpu_ms_per_write"] = {
            role: {part: round(1000 * value / write_count, 3) for part, value in entry.items()}
            for role, entry in seconds.items()
        }


def get_role(node: str) -> str:
    """A node's role is its name without the number."""
    return re.sub(r"_\d+", "", node)


def _divide_cpu_seconds(role: Report) -> dict[str, float]:
    main_seconds, worker_seconds = role["main_thread_seconds"], role["worker_seconds"]
    other_seconds = max(0.0, role["cpu_seconds"] - main_seconds - worker_seconds)
    parts = (main_seconds, other_seconds, worker_seconds, role["postgresql_seconds"])
    return dict(zip(CPU_PARTS, parts, strict=True))


def _subtract_postgresql_seconds(samples: list[HostUsage]) -> dict[str, float]:
    first, last = samples[0].postgresql_seconds, samples[-1].postgresql_seconds
    return {name: seconds - first.get(name, 0.0) for name, seconds in last.items()}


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
        "shared_postgresql_seconds": round(
            sum(_subtract_postgresql_seconds(samples).get("", 0.0) for samples in hosts), 2
        ),
    }


def _summarize_roles(nodes: Report) -> Report:
    roles = defaultdict(list)
    for name, entry in nodes.items():
        roles[get_role(name)].append(entry)
    return {
        role: {
            "node_count": len(entries),
            **{
                field: round(sum(entry[field] for entry in entries), 2)
                for field in (*CPU_FIELDS, "postgresql_seconds")
            },
            "max_cpu_seconds": max(entry["cpu_seconds"] for entry in entries),
            "max_resident_mb": max(entry["max_resident_mb"] for entry in entries),
        }
        for role, entries in roles.items()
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
