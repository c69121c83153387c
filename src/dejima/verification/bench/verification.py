"""What the checks of every benchmark share: reading the final state and comparing it with a history."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import Any, TypeVar

from dejima.client import Client
from dejima.model.transactions import Status
from dejima.protocol.interface import PeerStatus
from dejima.tools.manifest import read_manifest
from dejima.tools.status import fetch_statuses, get_cluster_endpoints
from dejima.verification.bench.directory import is_mysql_member
from dejima.verification.bench.history import Sample
from dejima.verification.bench.mysql_sql import convert_statement
from dejima.verification.bench.workload import LatencyClass

K = TypeVar("K")
Rows = dict[int, tuple[Any, ...]]
"""The other columns of each row, by its key."""

PAGE_ROW_COUNT = 10_000
QUERY_TIMEOUT_SECONDS = 60.0
QUERY_CONCURRENCY = 16


class ClusterReader:
    """Reads a running cluster through HTTP."""

    def __init__(self, directory: Path) -> None:
        self._manifest = read_manifest(directory)
        self._is_mysql_member = cache(partial(is_mysql_member, directory))

    def read_rows(self, peer: str, query: str, min_id: int = 0) -> Rows:
        """Return the rows of `query` from `min_id` on. Its first column must be a key named `id`."""
        entry, authority_file = self._manifest.peers[peer], self._manifest.authority_file
        sql = f"SELECT * FROM ({query}) AS source WHERE id >= :min_id ORDER BY id LIMIT {PAGE_ROW_COUNT}"
        if self._is_mysql_member(peer):
            sql = convert_statement(sql)
        rows: Rows = {}
        with Client(
            entry.http_urls, entry.token, authority_file=authority_file, timeout_seconds=QUERY_TIMEOUT_SECONDS
        ) as client:
            while True:
                page = client.execute_query(sql, {"min_id": min_id}).rows
                rows.update((row[0], tuple(row[1:])) for row in page)
                if len(page) < PAGE_ROW_COUNT:
                    return rows
                min_id = page[-1][0] + 1

    def read_concurrently(self, queries: Sequence[tuple[str, str]]) -> list[Rows]:
        """Like `read_rows` for each (peer, query). An alliance of 1,000 members takes thousands."""
        with ThreadPoolExecutor(QUERY_CONCURRENCY) as executor:
            return list(executor.map(lambda each: self.read_rows(*each), queries))

    def sum_counters(self, peers: set[str] | None) -> dict[str, int]:
        """Return the protocol's counters since each peer's start, summed over `peers`, or all if None."""
        totals: Counter[str] = Counter()
        endpoints = {
            name: endpoint
            for name, endpoint in get_cluster_endpoints(self._manifest).items()
            if peers is None or name in peers
        }
        for status in fetch_statuses(endpoints).values():
            if isinstance(status, PeerStatus):
                totals.update(status.counters)
        return dict(sorted(totals.items()))


def check_outcome(sample: Sample) -> Iterator[str]:
    if sample.latency_class is LatencyClass.READ:
        if sample.status is Status.COMMITTED and not sample.is_expected:
            yield f"{sample.origin}: a read of the existing row {sample.parameters} did not return one row"
    elif sample.status is Status.PENDING:
        yield f"{sample.origin}: {sample.kind} {sample.parameters} never got a final outcome"
    elif sample.is_overdue:
        yield f"{sample.origin}: {sample.kind} {sample.parameters} got its outcome after the drain timeout"


def compare_rows(label: str, actual: Rows, expected: Rows) -> Iterator[str]:
    for key in actual.keys() | expected.keys():
        if actual.get(key) != expected.get(key):
            yield f"{label}: key={key} holds {actual.get(key)}, expected {expected.get(key)}"


def select_committed(samples: Iterable[Sample]) -> list[Sample]:
    return [sample for sample in samples if sample.status is Status.COMMITTED]


def group_samples(samples: Iterable[Sample], get_key: Callable[[Sample], K]) -> defaultdict[K, list[Sample]]:
    groups = defaultdict(list)
    for sample in samples:
        groups[get_key(sample)].append(sample)
    return groups
