"""Merges the reports of single regions, each computed on its own host, into that of the alliance."""

import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import msgspec

from dejima.verification.bench.parameters import BenchmarkError
from dejima.verification.bench.report import Report, compute_histogram_percentiles, summarize_violations
from dejima.verification.bench.resource_report import add_role_usage
from dejima.verification.bench.timing_report import sum_role_timings, summarize_timings
from dejima.verification.history.checks.order import check_boundary_orders


def read_region_reports(files: list[Path], section: str) -> list[Report]:
    """Return the reports in `files`, which must all have `section` and cover each region of one load once."""
    try:
        reports = [msgspec.json.decode(file.read_bytes(), type=Report) for file in files]
    except msgspec.DecodeError as error:
        raise BenchmarkError(f"a file is not a JSON report: {error}") from None
    for file, report in zip(files, reports, strict=True):
        if report.get("region_index") is None or section not in report:
            raise BenchmarkError(f"{file} is not a report with {section!r} written with --region-index")
    indexes = sorted(report["region_index"] for report in reports)
    if indexes != list(range(region_count := reports[0]["benchmark"].get("region_count", 1))):
        raise BenchmarkError(f"expected one report for each of {region_count} regions, but got {indexes=}")
    if len(start_times := {report["start_time"] for report in reports}) > 1:
        raise BenchmarkError(f"the reports belong to different loads, with {start_times=}")
    return sorted(reports, key=lambda report: report["region_index"])


def merge_reports(reports: list[Report]) -> Report:
    """Merge the results of `dejima bench report`."""
    generators = [report["generator"] for report in reports]
    merged = {
        **{key: reports[0][key] for key in ("benchmark", "load", "start_time")},
        **_merge_violations(reports),
        "committed_per_second": round(sum(report["committed_per_second"] for report in reports), 1),
        "counters": _sum_counts(report["counters"] for report in reports),
        "classes": _merge_section([report["classes"] for report in reports]),
        "types": _merge_section([report["types"] for report in reports]),
        "generator": {
            "process_count": sum(generator["process_count"] for generator in generators),
            "cpu_seconds": round(sum(generator["cpu_seconds"] for generator in generators), 2),
            "blocked_arrival_count": sum(generator["blocked_arrival_count"] for generator in generators),
            "scheduling_lag": compute_histogram_percentiles(
                _sum_counts(generator["lag_histogram"] for generator in generators)
            ),
        },
        "regions": [
            {"committed_per_second": report["committed_per_second"]}
            | {f"{name}_p99_ms": entry["p99_ms"] for name, entry in report["classes"].items()}
            for report in reports
        ],
        **summarize_timings(
            sum_role_timings(item for report in reports for item in report["timings"].items())
        ),
    }
    if processes := {
        name: entry for report in reports for name, entry in report.get("processes", {}).items()
    }:
        hosts = {name: entry for report in reports for name, entry in report.get("hosts", {}).items()}
        merged |= {"processes": processes, "hosts": hosts}
        add_role_usage(merged, merged["load"]["duration_seconds"])
    return merged


def merge_verdicts(reports: list[Report]) -> Report:
    """Merge the results of `dejima history check`, and search for an order cycle through several regions."""
    cycles = check_boundary_orders(report["boundary_order"] for report in reports)
    violations = [f"{promise}: {message}" for promise, message in cycles]
    counts = {
        section: _sum_counts(report[section] for report in reports)
        for section in ("violation_counts", "evidence", "refusals")
    }
    counts["violation_counts"].update(violation.partition(":")[0] for violation in violations)
    return {
        **_merge_violations([summarize_violations(violations), *reports]),
        **counts,
        "stale_direct_reads": [read for report in reports for read in report["stale_direct_reads"]],
    }


def _sum_counts(tables: Iterable[dict[str, int]]) -> Counter[str]:
    totals: Counter[str] = Counter()
    for table in tables:
        totals.update(table)
    return totals


def _merge_violations(reports: list[Report]) -> Report:
    summary = summarize_violations([violation for report in reports for violation in report["violations"]])
    return summary | {"violation_count": sum(report["violation_count"] for report in reports)}


def _merge_section(sections: list[Report]) -> Report:
    return {
        name: _merge_statistics([section[name] for section in sections if name in section])
        for name in sorted({name for section in sections for name in section})
    }


def _merge_statistics(entries: list[Report]) -> Report:
    histogram = _sum_counts(entry["histogram"] for entry in entries)
    outcomes = _sum_counts(entry["outcomes"] for entry in entries)
    total = sum((entry["mean_participants"] or 0) * entry["outcomes"]["committed"] for entry in entries)
    errors = _sum_counts(entry.get("unwarranted_refusals", {}).get("errors", {}) for entry in entries)
    return {
        "count": histogram.total(),
        **compute_histogram_percentiles(histogram),
        "infinite_count": histogram[str(math.inf)],
        "outcomes": outcomes,
        "mean_participants": round(total / outcomes["committed"], 2) if outcomes["committed"] else None,
        "unwarranted_refusals": {"errors": dict(errors.most_common(5))},
    }
