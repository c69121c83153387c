"""Records the peers' `GET /v1/timings` over the measured interval, beside a history."""

import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from threading import Event

import msgspec

from dejima.frontends.http.bodies import TimingsBody
from dejima.model.timings import Timings
from dejima.tools.manifest import read_manifest
from dejima.tools.status import Endpoints, fetch_body, get_cluster_endpoints
from dejima.verification.bench.parameters import read_parameters
from dejima.verification.bench.regions import count_regions, list_region_peers
from dejima.verification.bench.workload import Shard

REQUEST_TIMEOUT_SECONDS = 5.0
REQUEST_CONCURRENCY = 16


@contextmanager
def record_timings(
    directory: Path, history_directory: Path, shards: Sequence[Shard], start_time: float, end_time: float
) -> Iterator[None]:
    """Record the peers of each region whose first shard is among `shards`, between two Unix times.

    The interval ends early with the context. A peer that does not answer both times is omitted.
    """
    endpoints, stop_event = _select_endpoints(directory, shards), Event()

    def write_difference() -> None:
        stop_event.wait(start_time - time.time())
        first = _fetch_timings(endpoints)
        stop_event.wait(end_time - time.time())
        last = _fetch_timings(endpoints)
        differences = {peer: subtract_timings(last[peer], first[peer]) for peer in last.keys() & first.keys()}
        (history_directory / f"timings-{shards[0].index}.json").write_bytes(msgspec.json.encode(differences))

    with ThreadPoolExecutor() as executor:
        writing = executor.submit(write_difference)
        try:
            yield
        finally:
            stop_event.set()
        writing.result()


def read_timings(history_directory: Path, peers: set[str] | None) -> dict[str, Timings]:
    """Return the recorded timings of `peers`, or of all if None."""
    return {
        peer: timings
        for path in sorted(history_directory.rglob("timings-*.json"))
        for peer, timings in msgspec.json.decode(path.read_bytes(), type=dict[str, Timings]).items()
        if peers is None or peer in peers
    }


def subtract_timings(last: Timings, first: Timings) -> Timings:
    """Return `last` itself if a count has decreased, which shows that the peer has restarted."""
    difference: Timings = {group: dict(histograms) for group, histograms in last.items()}
    for group, histograms in first.items():
        for name, histogram in histograms.items():
            earlier, later = Counter(histogram), Counter(last.get(group, {}).get(name, {}))
            if not earlier <= later:
                return last
            difference[group][name] = later - earlier
    return difference


def _select_endpoints(directory: Path, shards: Sequence[Shard]) -> Endpoints:
    parameters, endpoints = read_parameters(directory), get_cluster_endpoints(read_manifest(directory))
    region_count, shard_count = count_regions(parameters), shards[0].count
    return {
        peer: endpoints[peer]
        for index in range(region_count)
        if Shard(index * shard_count // region_count, shard_count) in shards
        for peer in list_region_peers(parameters, index) or endpoints
    }


def _fetch_timings(endpoints: Endpoints) -> dict[str, Timings]:
    fetch = partial(fetch_body, "/v1/timings", TimingsBody, timeout=REQUEST_TIMEOUT_SECONDS)
    with ThreadPoolExecutor(REQUEST_CONCURRENCY) as executor:
        bodies = dict(zip(endpoints, executor.map(fetch, endpoints.values()), strict=True))
    return {peer: body.histograms for peer, body in bodies.items() if isinstance(body, TimingsBody)}
