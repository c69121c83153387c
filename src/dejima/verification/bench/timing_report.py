"""Reduces the peers' timings to the report's phases by role, and to the members that others waited for."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from dejima.model.timings import Timings, create_timings
from dejima.verification.bench.report import Report, compute_histogram_percentiles
from dejima.verification.bench.resource_report import get_role

REPLY_GROUPS = ("last_vote", "last_confirmation")
"""Their names are members. Those of the other groups are phases."""


def sum_role_timings(timings_by_node: Iterable[tuple[str, Timings]]) -> dict[str, Timings]:
    """Each name is that of a peer or of a role."""
    totals: defaultdict[str, Timings] = defaultdict(create_timings)
    for node, timings in timings_by_node:
        role = get_role(node)
        for group, histograms in timings.items():
            for name, histogram in histograms.items():
                for microseconds, count in histogram.items():
                    totals[role][group][name][int(microseconds)] += count
    return totals


def summarize_timings(timings_by_role: dict[str, Timings]) -> Report:
    phases: defaultdict[str, Report] = defaultdict(dict)
    replies: dict[str, defaultdict[str, Counter[int]]] = {name: defaultdict(Counter) for name in REPLY_GROUPS}
    for role, timings in sorted(timings_by_role.items()):
        for group, histograms in sorted(timings.items()):
            if group in replies:
                for member, histogram in histograms.items():
                    replies[group][member].update(histogram)
            elif histograms:
                phases[role][group] = _summarize_phases(histograms)
    return {"phases": phases, "awaited_members": {name: _rank_members(replies[name]) for name in replies}}


def _summarize_phases(histograms: dict[str, dict[int, int]]) -> Report:
    """An attempt without a phase has spent no time in it, so the means add up to that of `total`."""
    count = max(sum(histogram.values()) for histogram in histograms.values())
    return {
        phase: _summarize_durations(Counter(histogram) + Counter({0: count - sum(histogram.values())}))
        for phase, histogram in histograms.items()
    }


def _rank_members(histograms: dict[str, Counter[int]]) -> Report:
    """Return the members by descending `percent`, their share of the time that a last reply was awaited."""
    totals = Counter({member: _sum_microseconds(histogram) for member, histogram in histograms.items()})
    return {
        member: _summarize_durations(histograms[member]) | {"percent": round(100 * total / totals.total(), 1)}
        for member, total in (+totals).most_common()
    }


def _summarize_durations(histogram: Counter[int]) -> Report:
    milliseconds = Counter({str(microseconds / 1000): count for microseconds, count in histogram.items()})
    return {
        "count": histogram.total(),
        "mean_ms": round(_sum_microseconds(histogram) / histogram.total() / 1000, 3),
        **compute_histogram_percentiles(milliseconds),
    }


def _sum_microseconds(histogram: Counter[int]) -> int:
    return sum(microseconds * count for microseconds, count in histogram.items())
