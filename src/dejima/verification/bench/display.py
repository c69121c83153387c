"""Prints a report for a person and saves it for a program."""

import math
from collections.abc import Iterable, Iterator
from itertools import islice
from pathlib import Path

import msgspec
from rich.console import Console
from rich.table import Column, Table

from dejima.frontends.timelines import PHASES as ORIGIN_PHASES
from dejima.protocol.tracing import PHASES as ATTEMPT_PHASES
from dejima.verification.bench.outages import describe_outages
from dejima.verification.bench.parameters import BenchmarkError
from dejima.verification.bench.pauses import RELATIONS
from dejima.verification.bench.report import PERCENTILES, Report
from dejima.verification.bench.resource_report import CPU_PARTS
from dejima.verification.bench.workload import SHARED_CLASSES

MAX_UNSAMPLED_SECONDS = 2.0
"""Samples are a second apart, so each end of the interval can lack one."""
MIN_PRINTED_TREND_INTERVAL_SECONDS = 6.0
PRINTED_GROUPS = (
    "origin",
    "coordinator",
    "participant",
    "queued_coordinator",
    "queued_participant",
    "aborted_coordinator",
    "aborted_participant",
)
PRINTED_MEMBER_COUNT = 3
PRINTED_PHASES = ("before", "fault_from_1s", "after_from_5s")


def publish_report(report: Report, json_file: Path | None) -> None:
    """Print and save `report`, then raise `BenchmarkError` if its run failed verification."""
    save_report(report, json_file)
    console = Console(markup=False, highlight=False, soft_wrap=True)
    console.print(_create_latency_table(report))
    for name, entry in report["classes"].items():
        for error, count in entry.get("unwarranted_refusals", {}).get("errors", {}).items():
            console.print(f"{name}: {count} unwarranted refusals: {error}")
    for table in _create_time_tables(report):
        console.print(table)
    for line in _describe_slowest_nodes(report):
        console.print(line)
    for role, usage in report.get("roles", {}).items():
        console.print(
            f"{role} x{usage['node_count']}: {usage['cpu_seconds']} CPU s "
            f"(busiest {usage['max_cpu_seconds']}), at most {usage['max_resident_mb']} MB each"
        )
    generator = report["generator"]
    console.print(
        f"load generator x{generator['process_count']}: {generator['cpu_seconds']} CPU s, "
        f"scheduling lag p99 {generator['scheduling_lag']['p99_ms']} ms"
    )
    if proxy := report.get("proxy"):
        console.print(
            "proxy x{process_count} for {round_trip_ms:g} ms round trips: {cpu_seconds} CPU s, each hop late "
            "by p50 {lateness[p50_ms]} ms, p99 {lateness[p99_ms]} ms".format_map(proxy)
        )
    if blocked_count := generator["blocked_arrival_count"]:
        console.print(
            f"{blocked_count} arrivals waited for a free vehicle, which counts as latency; raise --scale"
        )
    if machine := report.get("machine"):
        console.print("{core_count} cores: {cpu_percent}% busy, {steal_percent}% steal".format_map(machine))
    if (unsampled_seconds := report.get("unsampled_seconds", 0.0)) > MAX_UNSAMPLED_SECONDS:
        console.print(
            f"CPU times are too low: a host's samples lack {unsampled_seconds} s of the measured interval; "
            "raise the --duration of `bench monitor`"
        )
    if "trend" in report and report["trend"]["interval_seconds"] >= MIN_PRINTED_TREND_INTERVAL_SECONDS:
        console.print("\n".join(_describe_trend(report["trend"])))
    for impact in filter(None, (report.get("fault"), *report.get("fault_windows", ()))):
        console.print(_create_phase_table(impact))
    if "pauses" in report:
        console.print(_create_pause_table(report["pauses"]))
    if "outages" in report:
        console.print("\n".join(describe_outages(report["outages"])))
    if "setup_seconds" in report:
        console.print(f"setup: {report['setup_seconds']} s, verification: {report['report_seconds']} s")
    console.print(f"committed shared writes: {report['committed_per_second']}/s")
    require_verified(report)
    console.print("verified", style="green")


def publish_verdict(report: Report, json_file: Path | None) -> None:
    """Print and save a report of the history checker, then raise `BenchmarkError` if it has a violation."""
    save_report(report, json_file)
    for section in ("faults", "evidence", "refusals", "violation_counts"):
        if counts := report.get(section):
            print(f"{section}: {', '.join(f'{name}={count}' for name, count in sorted(counts.items()))}")
    if reads := report["stale_direct_reads"]:
        print(
            f"warning: {len(reads)} direct reads showed an old prefix of a standby's file or a replaced disk"
        )
    require_verified(report)
    print("no violation")


def save_report(report: Report, json_file: Path | None) -> None:
    if json_file is not None:
        json_file.parent.mkdir(parents=True, exist_ok=True)
        json_file.write_bytes(msgspec.json.format(msgspec.json.encode(report)) + b"\n")


def require_verified(report: Report) -> None:
    if not report["verified"]:
        violations = "\n  ".join(report["violations"])
        raise BenchmarkError(
            f"verification failed, violation_count={report['violation_count']}:\n  {violations}"
        )


def _create_time_tables(report: Report) -> Iterator[Table]:
    for group in PRINTED_GROUPS:
        if roles := {
            role: entry[group] for role, entry in report.get("phases", {}).items() if group in entry
        }:
            table = _create_table(f"{group} p50/p99 ms", roles)
            counts = (max(entry["count"] for entry in phases.values()) for phases in roles.values())
            table.add_row(" count", *map(str, counts))
            for phase in ORIGIN_PHASES if group == "origin" else ATTEMPT_PHASES:
                entries = [phases.get(phase) for phases in roles.values()]
                if any(entries):
                    cells = (
                        "{p50_ms:.1f}/{p99_ms:.1f}".format_map(entry) if entry else "" for entry in entries
                    )
                    table.add_row(f" {phase}", *cells)
            yield table
    if usage := report.get("cpu_ms_per_write"):
        table = _create_table("CPU ms per write", CPU_PARTS)
        for role, parts in usage.items():
            table.add_row(f" {role}", *(f"{parts[part]:.2f}" for part in CPU_PARTS))
        yield table


def _create_table(label: str, headers: Iterable[str]) -> Table:
    return Table(
        label, *(Column(header, justify="right") for header in headers), box=None, padding=(0, 0, 0, 1)
    )


def _describe_slowest_nodes(report: Report) -> Iterator[str]:
    for group, members in report.get("awaited_members", {}).items():
        texts = [
            f"{member} {entry['percent']:.0f}% ({entry['p50_ms']:.1f}/{entry['p99_ms']:.1f} ms)"
            for member, entry in islice(members.items(), PRINTED_MEMBER_COUNT)
        ]
        if texts:
            yield f"wait for the {group.replace('_', ' ')}: {', '.join(texts)}"
    if percents := report.get("main_thread_percent"):
        yield "main threads: median {p50}% busy, 90th percentile {p90}%, {busiest_node} {max}%".format_map(
            percents
        )


def _describe_trend(trend: Report) -> Iterator[str]:
    for name in SHARED_CLASSES:
        yield f"{name} p99_ms per {trend['interval_seconds']:g} s: {trend['p99_ms'][name]}"
    for measure, growth in trend.get("max_growth", {}).items():
        yield f"{measure} grew most at {growth['process']}: {trend[measure].get(growth['process'])}"


def _create_phase_table(impact: Report) -> Table:
    title = f"Fault of {impact['node']} at {impact['at_seconds']:g} s: p50_ms/p99_ms/infinite_count"
    table = Table("", *PRINTED_PHASES, title=title, box=None)
    for relation, phases in sorted(impact["phases"].items()):
        cells = (
            "{p50_ms:.0f}/{p99_ms:.0f}/{infinite_count}".format_map(phases[name]) if name in phases else ""
            for name in PRINTED_PHASES
        )
        table.add_row(relation, *cells)
    return table


def _create_pause_table(pauses: Report) -> Table:
    table = _create_table(
        f"{len(pauses['windows'])} pauses", ("count", "infinite", *PERCENTILES, "p99 ratio")
    )
    for name, relations in sorted(pauses["classes"].items(), reverse=True):
        for relation in filter(relations.__contains__, RELATIONS):
            entry, baseline = relations[relation], relations.get("baseline")
            has_ratio = baseline and math.isfinite(baseline["p99_ms"])
            latencies = (f"{entry[percentile]:.1f}" for percentile in PERCENTILES)
            ratio = f"{entry['p99_ms'] / baseline['p99_ms']:.2f}" if has_ratio else ""
            table.add_row(
                f"{name} {relation}", str(entry["count"]), str(entry["infinite_count"]), *latencies, ratio
            )
    return table


def _create_latency_table(report: Report) -> Table:
    table = _create_table("", ("count", "rejected", "infinite", "peers", *PERCENTILES))
    details = {f" {name}": entry for name, entry in report["types"].items() if name not in report["classes"]}
    rows = {"standard": report["classes"]["standard"]} | details | report["classes"]
    rows |= {f"SQL {name}": entry for name, entry in report.get("sql_port", {}).items()}
    for name, entry in rows.items():
        if entry["count"]:
            counts = (entry["count"], entry["outcomes"]["rejected"], entry["infinite_count"])
            latencies = (f"{entry[percentile]:.1f}" for percentile in PERCENTILES)
            table.add_row(name, *map(str, counts), str(entry["mean_participants"] or ""), *latencies)
    return table
