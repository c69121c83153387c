"""Bursts of several times the rate that the dispatchers of the production profile sustain.

The dispatchers and their database server run on `--cores` cores, and all other processes on the rest, so that
the origins and the load generator have time for ten times that rate. A burst multiplies reads and local
writes too. The load before and after it is half of the sustainable rate.

Usage: python -m benchmarks.overload [--cores 1] [--factor 3 --factor 10] [--retry] [--sustainable-rate N]
"""

import math
from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.load_series import LoadSeries, compute_p99_ms, create_parameters, get_latency, select_samples
from benchmarks.split_cluster import list_loaded_dispatchers, start_split_cluster
from dejima.model.transactions import Status
from dejima.verification.bench.display import require_verified, save_report
from dejima.verification.bench.parameters import (
    BenchmarkError,
    Burst,
)
from dejima.verification.bench.report import Report, compute_percentiles
from dejima.verification.bench.workload import LatencyClass

FIRST_RATE_PER_CORE = 120
RATE_FACTOR = 1.2
SUSTAINABLE_P99_MS = 1000
STEP_SECONDS = 5.0
BASE_FRACTION = 0.5
BEFORE_SECONDS = 4.0
RECOVERY_SECONDS = 2.0
AFTER_SECONDS = 6.0
NORMAL_FACTOR = 2
"""A second is normal if its p99 is within this factor of that before the burst."""


def find_sustainable_rate(series: LoadSeries, rate: float) -> float:
    """Raise `rate` step by step, and return the last one with a p99 within `SUSTAINABLE_P99_MS`."""
    sustainable_rate = 0.0
    while True:
        p99_ms = compute_p99_ms(select_samples(series.run_load(rate, STEP_SECONDS), 0, STEP_SECONDS))
        print(f"{rate:g}/s: p99 {p99_ms:.0f} ms", flush=True)
        if p99_ms > SUSTAINABLE_P99_MS:
            break
        sustainable_rate, rate = rate, round(rate * RATE_FACTOR)
    if not sustainable_rate:
        raise BenchmarkError(f"the cluster does not sustain {rate=}; raise --cores")
    return sustainable_rate


def measure_burst(
    series: LoadSeries, sustainable_rate: float, factor: float, seconds: float, retry: bool
) -> Report:
    burst, end_time = Burst(factor / BASE_FRACTION, BEFORE_SECONDS, seconds), BEFORE_SECONDS + seconds
    duration_seconds = end_time + RECOVERY_SECONDS + AFTER_SECONDS
    samples = series.run_load(
        BASE_FRACTION * sustainable_rate,
        duration_seconds,
        burst=burst,
        retries_refusals=retry,
        has_faults=retry,
    )
    writes = select_samples(samples, BEFORE_SECONDS, end_time)
    refusals = [each for each in writes if each.status is not Status.COMMITTED and not each.is_expected]
    commit_counts = Counter(
        int(each.finished_time)
        for each in select_samples(samples, 0, duration_seconds)
        if each.status is Status.COMMITTED and get_latency(each) < math.inf
    )
    burst_count = sum(commit_counts[second] for second in range(int(BEFORE_SECONDS), int(end_time)))
    before_p99_ms = compute_p99_ms(select_samples(samples, 0, BEFORE_SECONDS - 1))
    normal_seconds = (
        second
        for second in range(int(duration_seconds - end_time))
        if compute_p99_ms(select_samples(samples, end_time + second, end_time + second + 1))
        <= NORMAL_FACTOR * before_p99_ms
    )
    return {
        "factor": factor,
        "retry": retry,
        "committed_percent": round(100 * burst_count / int(seconds) / sustainable_rate),
        "commits": compute_percentiles(get_latency(each) for each in writes if each.is_expected),
        "refusals": compute_percentiles(each.finished_time - each.scheduled_time for each in refusals),
        "refusal_codes": dict(Counter(each.error.partition(":")[0] for each in refusals)),
        **{
            f"{kind}_p99_ms": compute_p99_ms(select_samples(samples, BEFORE_SECONDS, end_time, [kind]))
            for kind in (LatencyClass.READ, LatencyClass.LOCAL)
        },
        "before_p99_ms": before_p99_ms,
        "recovery_seconds": next(normal_seconds, math.inf),
        "after_p99_ms": compute_p99_ms(
            select_samples(samples, end_time + RECOVERY_SECONDS, duration_seconds)
        ),
        "commits_per_second": [commit_counts[second] for second in range(int(duration_seconds))],
    }


def format_burst(result: Report) -> str:
    commits, refusals = (
        "/".join(f"{result[name][key] or 0:.0f}" for key in ("p50_ms", "p99_ms"))
        for name in ("commits", "refusals")
    )
    return (
        f"{result['factor']:g}x{' with retries' * result['retry']}: {result['committed_percent']}% commit, "
        f"in {commits} ms; refusals in {refusals} ms {result['refusal_codes']}; "
        f"p99 of reads {result['read_p99_ms']:.0f} ms, of local writes {result['local_p99_ms']:.0f} ms; "
        f"p99 before {result['before_p99_ms']:.0f} ms, {result['after_p99_ms']:.0f} ms from 2 s after, "
        f"normal after {result['recovery_seconds']} s"
    )


def measure_overload(
    factors: Annotated[list[float], typer.Option("--factor")] = [3, 10],  # noqa: B006
    retry: Annotated[
        bool | None, typer.Option(help="By default, each burst runs without and with retries.")
    ] = None,
    sustainable_rate: Annotated[float, typer.Option(help="By default, a search finds it.")] = 0,
    cores: int = 1,
    duration: int = 20,
    sql_fraction: float = 0.5,
    scale: float = 0.3,
    directory: Path | None = None,
    json: Path | None = None,
) -> None:
    """Send each burst for `duration` seconds and verify all of them at the end."""
    parameters, bursts = create_parameters(scale, sql_fraction), []
    with start_split_cluster(parameters, directory, list_loaded_dispatchers(parameters), cores) as path:
        series = LoadSeries(path)
        series.run_load(FIRST_RATE_PER_CORE * cores / 2, STEP_SECONDS)  # The peers compile their plans.
        sustainable_rate = sustainable_rate or find_sustainable_rate(series, FIRST_RATE_PER_CORE * cores)
        for has_retries in (False, True) if retry is None else (retry,):
            for factor in factors:
                bursts.append(measure_burst(series, sustainable_rate, factor, duration, has_retries))
                print(format_burst(bursts[-1]), flush=True)
        report = series.create_report()
    result = {"sustainable_rate": sustainable_rate, "bursts": bursts}
    save_report(result | {key: report[key] for key in ("verified", "violations", "counters")}, json)
    require_verified(report)
    print(f"verified; percentages are of the sustainable rate of {sustainable_rate:g}/s")


if __name__ == "__main__":
    typer.run(measure_overload)
