"""The p99 of writes while many consumers read a dispatcher's change feed, and how far those fall behind.

Loads without and with the consumers alternate on one cluster of the production profile.

Usage: python -m benchmarks.feed_consumers [--consumers 100] [--rate 500]
"""

import asyncio
import multiprocessing
import re
import ssl
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from pathlib import Path

import httpx
import typer
import uvloop

from benchmarks.load_series import LoadSeries, compute_p99_ms, create_parameters, select_samples
from dejima.tools.manifest import read_manifest
from dejima.verification.bench.display import require_verified
from dejima.verification.bench.runs import create_cluster, start_all_nodes

PEER = "dispatcher_1"
COMMIT_TIME_PATTERN = re.compile(rb'"commit_time":"([^"]+)"')


async def measure_lag(http: httpx.AsyncClient, start_time: float, end_time: float) -> float:
    """Return the highest age of the first event of a chunk between two Unix times, in seconds."""
    lags = []
    async with http.stream("GET", "/v1/changes") as response:
        response.raise_for_status()
        async for chunk in response.aiter_raw():
            if (now := time.time()) > end_time:
                return max(lags)
            if now > start_time and (match := COMMIT_TIME_PATTERN.search(chunk)):
                lags.append(now - datetime.fromisoformat(match[1].decode()).timestamp())
    raise ConnectionError(f"{PEER} has ended the feed")


def run_consumers(directory: Path, count: int, start_time: float, end_time: float) -> float:
    manifest = read_manifest(directory)
    peer = manifest.peers[PEER]

    async def measure_lags() -> list[float]:
        async with httpx.AsyncClient(
            base_url=peer.http_url,
            headers={"Authorization": f"Bearer {peer.token}"},
            verify=ssl.create_default_context(cafile=manifest.authority_file),
            limits=httpx.Limits(max_connections=count),
            timeout=60,
        ) as http:
            return await asyncio.gather(*(measure_lag(http, start_time, end_time) for _ in range(count)))

    return max(uvloop.run(measure_lags()))


def measure_feed(
    consumers: int = 100, rate: float = 500, duration: float = 10, repeats: int = 3, scale: float = 0.1
) -> None:
    """A consumer's lag runs from the timestamp of a commit, so it includes most of that write's latency."""
    ratios = []
    with (
        create_cluster(create_parameters(scale), None) as cluster,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor,
    ):
        start_all_nodes(cluster)
        series = LoadSeries(cluster.directory)
        series.run_load(rate / 2, duration / 2)  # The peers compile their plans.
        for _ in range(repeats):
            control_ms = compute_p99_ms(select_samples(series.run_load(rate, duration), 0, duration))
            with series.start_load(rate, duration) as start_time:
                arguments = (cluster.directory, consumers, start_time, start_time + duration - 0.5)
                lag_seconds = executor.submit(run_consumers, *arguments).result()
            p99_ms = compute_p99_ms(select_samples(series.read_samples(), 0, duration))
            ratios.append(p99_ms / control_ms)
            print(
                f"p99 {control_ms:.0f} ms without consumers, and {p99_ms:.0f} ms with {consumers}; "
                f"highest lag {1000 * lag_seconds:.0f} ms",
                flush=True,
            )
        require_verified(series.create_report())
    print(f"verified; median ratio of the p99s: {statistics.median(ratios):.2f}")


if __name__ == "__main__":
    typer.run(measure_feed)
