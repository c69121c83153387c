"""Records what the history checker needs beside a load: change feeds, and reads that follow outcomes."""

import asyncio
import math
import sys
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress
from itertools import chain
from pathlib import Path
from random import Random
from threading import Event

import httpx
import msgspec

from dejima.tools.manifest import read_manifest
from dejima.verification.bench.connections import ConnectionPool
from dejima.verification.bench.generator import Endpoint
from dejima.verification.bench.primaries import PROBE_BODY, PrimaryRouter
from dejima.verification.bench.sql_sessions import SessionPool
from dejima.verification.bench.workload import Route
from dejima.verification.history.checksums import MODULUS, format_checksum_query
from dejima.verification.history.databases import compute_read_interval, create_database_readers
from dejima.verification.history.files import Recorder, open_recorder
from dejima.verification.history.peers import FeedReader, create_http_client
from dejima.verification.history.records import CounterColumns, Read

FEED_INTERVAL_SECONDS = 1.0
FEED_TIMEOUT_SECONDS = 1.0
FAILOVER_CHECK_SECONDS = 0.5


class ReadSampler:
    """Reads the peers that a write affects as soon as its outcome is known, as often as their cost allows."""

    def __init__(
        self,
        directory: Path,
        columns: CounterColumns,
        endpoints: Mapping[str, Endpoint],
        session_pools: Mapping[str, SessionPool],
        interval_factor: float,
        record: Recorder,
    ) -> None:
        self._endpoints = endpoints
        self._session_pools = session_pools
        self._columns = columns
        self._interval_factor = interval_factor
        self._record = record
        self._databases = create_database_readers(directory, columns)
        self._bodies = {
            peer: msgspec.json.encode({"sql": format_checksum_query(columns[peer])}) for peer in columns
        }
        self._next_read_times = dict.fromkeys(columns, -math.inf)
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._replica_tasks: dict[str, list[asyncio.Task[None]]] = {}
        self._random = Random()

    def start_reads(self, clock: str, route: Route, get_time: Callable[[], float]) -> None:
        now = get_time()
        for peer in route:
            if self._next_read_times[peer] <= now:
                self._next_read_times[peer] = math.inf
                self._tasks[peer] = asyncio.create_task(self._record_read(peer, clock, get_time))

    def close(self) -> None:
        for task in chain(self._tasks.values(), *self._replica_tasks.values()):
            if not task.cancel():
                task.result()

    async def _record_read(self, peer: str, clock: str, get_time: Callable[[], float]) -> None:
        start_time = get_time()
        if isinstance(router := self._endpoints[peer], PrimaryRouter) and peer not in self._replica_tasks:
            self._replica_tasks[peer] = [
                asyncio.create_task(self._read_former_primary(peer, router, index, pool, clock, get_time))
                for index, pool in enumerate(router.create_pools())
            ]
        if peer in self._databases and self._random.random() < 0.5:
            read = await asyncio.to_thread(self._databases[peer].read_checksum, clock, get_time)
        elif peer in self._session_pools and self._random.random() < 0.5:
            read = await self._read_in_session(peer, clock, get_time)
        else:
            read = await self._query_peer(peer, self._endpoints[peer], clock, get_time)
        if read is not None:
            self._record(read)
        now = get_time()
        self._next_read_times[peer] = now + self._interval_factor * compute_read_interval(now - start_time)

    async def _read_in_session(self, peer: str, clock: str, get_time: Callable[[], float]) -> Read | None:
        """Read each column in its own statement. Their sum shows a prefix only if they share a snapshot."""
        sent_time = get_time()
        queries = [format_checksum_query([column]) for column in self._columns[peer]]
        checksums = await self._session_pools[peer].read_values(queries)
        if checksums is None:
            return None
        return Read(peer, clock, sent_time, get_time(), sum(checksums) % MODULUS, is_interactive=True)

    async def _read_former_primary(
        self,
        peer: str,
        router: PrimaryRouter,
        index: int,
        pool: ConnectionPool,
        clock: str,
        get_time: Callable[[], float],
    ) -> None:
        """Once its successor has acknowledged writes, read at replica `index` on an older connection."""
        with closing(pool):
            while True:
                while router.primary_index != index:
                    await asyncio.sleep(FAILOVER_CHECK_SECONDS)
                await self._query_peer(peer, pool, clock, get_time)
                await asyncio.sleep(FAILOVER_CHECK_SECONDS)
                while router.primary_index == index:
                    pool.post_request(b"/v1/query", b"", PROBE_BODY, lambda _: None)
                    await asyncio.sleep(FAILOVER_CHECK_SECONDS)
                await asyncio.sleep(FAILOVER_CHECK_SECONDS)
                if read := await self._query_peer(peer, pool, clock, get_time):
                    self._record(read)
                result = "answered" if read else "refused"
                print(f"The former primary of {peer}, replica {index}, {result} a read.", file=sys.stderr)

    async def _query_peer(
        self, peer: str, endpoint: Endpoint, clock: str, get_time: Callable[[], float]
    ) -> Read | None:
        responses: asyncio.Queue[bytes] = asyncio.Queue()
        sent_time = get_time()
        endpoint.post_request(b"/v1/query", b"", self._bodies[peer], responses.put_nowait)
        rows = msgspec.json.decode(await responses.get()).get("rows")
        return Read(peer, clock, sent_time, get_time(), int(rows[0][0])) if rows else None


@contextmanager
def record_feeds(directory: Path, columns: CounterColumns, history_directory: Path) -> Iterator[None]:
    """Poll the change feeds of the peers in `columns`, so that none of their events expires unrecorded."""
    manifest, stop_event = read_manifest(directory), Event()

    def poll_feeds(readers: list[FeedReader], record: Recorder) -> None:
        while not stop_event.wait(FEED_INTERVAL_SECONDS):
            for reader in readers:
                with suppress(httpx.HTTPError):
                    reader.record_commits(record)

    with (
        ExitStack() as resources,
        open_recorder(history_directory) as record,
        ThreadPoolExecutor() as executor,
    ):
        readers = []
        for peer, peer_columns in columns.items():
            http = resources.enter_context(create_http_client(manifest, peer, FEED_TIMEOUT_SECONDS))
            readers.append(FeedReader(peer, http, peer_columns))
        polling = executor.submit(poll_feeds, readers, record)
        try:
            yield
        finally:
            stop_event.set()
        polling.result()
