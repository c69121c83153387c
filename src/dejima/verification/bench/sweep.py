"""Searches for the highest rate that keeps p99 under a limit, and plots latency against load."""

import math
from collections.abc import Callable
from pathlib import Path

from dejima.verification.bench.report import Report
from dejima.verification.bench.workload import SHARED_CLASSES

MIN_RATE = 10.0
RESOLUTION = 0.1
"""The search ends when a failing rate is within this fraction of a passing one."""


def get_worst_p99(report: Report) -> float:
    entries = [report["classes"][name] for name in SHARED_CLASSES]
    return max((float(entry["p99_ms"]) for entry in entries if entry["count"]), default=math.inf)


def sweep_rates(measure_rate: Callable[[float], Report], rate: float, limit_ms: float) -> Report:
    """Double `rate` until p99 reaches `limit_ms` in a class of shared writes, then bisect."""
    runs = {}
    passing_rate, failing_rate = 0.0, math.inf
    while failing_rate > max(passing_rate * (1 + RESOLUTION), MIN_RATE):
        runs[rate] = measure_rate(rate)
        if get_worst_p99(runs[rate]) < limit_ms:
            passing_rate = rate
        else:
            failing_rate = rate
        rate = min(2 * rate, (passing_rate + failing_rate) / 2)
    return {
        "highest_rate": passing_rate,
        "p99_limit_ms": limit_ms,
        "runs": [{"rate": rate, **runs[rate]} for rate in sorted(runs)],
    }


def draw_plot(sweep: Report, plot_file: Path) -> None:
    """Draw p50 and p99 against the offered rate. An infinite latency is a cross on the upper edge."""
    from matplotlib.figure import Figure

    figure = Figure(figsize=(7, 4), layout="constrained")
    axes = figure.add_subplot(xlabel="offered shared writes per second", ylabel="latency (ms)", yscale="log")
    for class_index, name in enumerate(SHARED_CLASSES):
        entries = {
            run["rate"]: run["classes"][name] for run in sweep["runs"] if run["classes"][name]["count"]
        }
        if not entries:
            continue
        color = f"C{class_index}"
        for percentile, style in (("p99", "o-"), ("p50", ".:")):
            latencies = [entry[f"{percentile}_ms"] for entry in entries.values()]
            axes.plot(list(entries), latencies, style, color=color, label=f"{name} {percentile}")
        saturated = [rate for rate, entry in entries.items() if entry["p99_ms"] == math.inf]
        axes.plot(
            saturated,
            [1] * len(saturated),
            "x",
            color=color,
            transform=axes.get_xaxis_transform(),
            clip_on=False,
        )
    axes.axhline(sweep["p99_limit_ms"], color="grey", linewidth=0.8)
    axes.set_xlim(left=0)
    axes.legend()
    figure.savefig(plot_file)
