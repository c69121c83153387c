"""Runs reads so that a slow one does not delay writes.

A thread handoff costs more than a point query on an embedded database. So a query first runs on the event
loop under a small time budget, and restarts on a worker thread if it exceeds that budget. On a database
server, it first runs in a `QueryPipeline`, which does not block the loop.
"""

import asyncio
import logging
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import TypeVar

from msgspec import Struct

from dejima.engine.interface import Reader
from dejima.engine.system import DatabaseSystem, ReadPipeline
from dejima.frontends import limits
from dejima.frontends.snapshots import Snapshot, SnapshotPool
from dejima.model.transactions import Refusal, RefusalError, Statement, StatementResult, Status
from dejima.runtime.service import DataService, TakeoverRefusal, create_not_primary_refusal

INLINE_TIMEOUT_SECONDS = 0.001
MAX_INLINE_SQL_LENGTH = 2048
"""Parsing cannot be interrupted, so longer SQL goes straight to a worker."""
MAX_SLOW_SQL_COUNT = 1024

T = TypeVar("T")
logger = logging.getLogger(__name__)


class QueryCounts(Struct):
    inline_count: int = 0
    thread_count: int = 0
    queued_count: int = 0


class ReadPool:
    """Each kind of read has its own threads and queue, so that it does not wait for another kind."""

    def __init__(self, name: str, thread_count: int) -> None:
        self.name = name
        self.workers = ThreadPoolExecutor(thread_count, thread_name_prefix=name)
        self.queued_count = 0


class WorkerQuery:
    """A query on a worker thread, which the event loop can cancel."""

    def __init__(self, statement: Statement, timeout_seconds: float, snapshot: Snapshot | None) -> None:
        self.statement = statement
        self._snapshot = snapshot
        self.cpu_seconds = math.inf
        self.timeout_seconds = self._remaining_seconds = timeout_seconds
        self.is_expired = False
        """Its timeout, which includes the wait for a thread, has passed, and its client has a refusal."""
        self._reader: Reader | Snapshot | None = None
        self._lock = threading.Lock()
        """Keeps an interrupt from reaching the reader's next query."""

    def execute(self, reader: Reader) -> StatementResult:
        start_time = time.thread_time()
        with self._lock:
            if self.is_expired:
                return StatementResult([], [], 0)
            self._reader = source = self._snapshot or reader
        try:
            result = source.execute_query(self.statement, self._remaining_seconds)
        finally:
            with self._lock:
                self._reader = None
        self.cpu_seconds = time.thread_time() - start_time
        return result

    def cancel(self) -> None:
        self._remaining_seconds = INLINE_TIMEOUT_SECONDS
        with self._lock:
            if self._reader is not None:
                self._reader.interrupt()


class QueryExecutor:
    """Every `reply` is called exactly once on the event loop, possibly before the call returns."""

    def __init__(self, service: DataService, system: DatabaseSystem) -> None:
        self._service = service
        self._is_embedded, self._create_pipeline = system.is_embedded, system.create_read_pipeline
        self._loop = asyncio.get_running_loop()
        self._query_pool = ReadPool("query", limits.QUERY_THREAD_COUNT)
        self._feed_pool = ReadPool("feed", limits.FEED_THREAD_COUNT)
        self._describe_pool = ReadPool("describe", limits.DESCRIBE_THREAD_COUNT)
        self._idle_readers: list[tuple[Reader, int]] = []
        """Each with the `rules_version` at which it was opened."""
        self.snapshots = SnapshotPool(service, system.max_snapshot_count)
        self._slow_sql: set[str] = set()
        self._worker_queries: set[WorkerQuery] = set()
        self._pipeline: tuple[ReadPipeline, int] | None = None
        """With the `rules_version` at which it was opened."""
        self._is_closed = False
        self._not_ready = Refusal(Status.UNAVAILABLE, "not_ready", "the peer is not ready", service.name)
        self._takeover = TakeoverRefusal(
            Status.UNAVAILABLE, "not_ready", "a standby is taking over", service.name
        )
        self.is_in_takeover: Callable[[], bool] = lambda: False
        self.counts = QueryCounts()
        self.confirm_epoch: Callable[[Callable[[bool], None]], None] | None = None
        """Set at a primary with standbys. See `Primary.confirm_epoch`."""

    @property
    def not_ready(self) -> Refusal:
        return self._takeover if self.is_in_takeover() else self._not_ready

    def execute_query(
        self,
        statement: Statement,
        timeout_seconds: float,
        reply: Callable[[StatementResult | Refusal], None],
        snapshot: Snapshot | None = None,
    ) -> Callable[[], None] | None:
        """Return a function that cancels the query, unless it has already finished."""
        if self.confirm_epoch is not None:
            reply = partial(self._confirm_result, reply)
        if (result := self._execute_inline(statement, snapshot)) is not None:
            reply(result)
            return None
        query = WorkerQuery(statement, timeout_seconds, snapshot)
        if self._create_pipeline is None or self._needs_thread(statement.sql) or self._is_closed:
            self._start_worker_query(query, reply)
        else:
            finish = partial(self._finish_pipelined_query, query, reply, self._service.rules_version)
            self._get_pipeline().submit_query(statement, finish)
        return query.cancel

    def submit_read(self, read: Callable[[Reader], T], reply: Callable[[T | Refusal], None]) -> None:
        """Run `read`, which describes statements but executes none, on a worker thread."""
        self._submit_to_pool(self._describe_pool, read, reply)

    def submit_feed_read(self, read: Callable[[Reader], T], reply: Callable[[T | Refusal], None]) -> None:
        """Run `read`, which reads one page of the change feed, on a worker thread."""
        self._submit_to_pool(self._feed_pool, read, reply)

    def _submit_to_pool(
        self, pool: ReadPool, read: Callable[[Reader], T], reply: Callable[[T | Refusal], None]
    ) -> None:
        if self._is_closed or not self._service.is_ready():
            return reply(self.not_ready)
        max_count = limits.MAX_QUEUED_QUERY_COUNT if pool is self._query_pool else limits.MAX_CONNECTION_COUNT
        if pool.queued_count >= max_count:
            message = f"the {pool.name} queue is full: max_queued_query_count={max_count}"
            return reply(Refusal(Status.OVERLOADED, "too_many_queries", message, self._service.name))
        self.counts.queued_count += 1
        pool.queued_count += 1
        finish = partial(self._finish_read, pool, read, reply, self._service.rules_version)
        if (
            self._service.deferred_reads is not None
        ):  # `finish` will see a later version, and repeat the read.
            return self._service.deferred_reads.append(partial(finish, self.not_ready))
        pool.workers.submit(lambda: self._loop.call_soon_threadsafe(finish, self._call_reader(read)))

    def close(self) -> None:
        """Discard queued reads and cancel running queries."""
        self._is_closed = True
        for pool in (self._query_pool, self._feed_pool, self._describe_pool):
            pool.workers.shutdown(wait=False, cancel_futures=True)
        for query in self._worker_queries:
            query.cancel()
        self._close_pipeline()
        self.snapshots.close()
        while reader := self._pop_idle_reader():
            reader.close()

    def _confirm_result(self, reply: Callable[[T | Refusal], None], result: T | Refusal) -> None:
        assert self.confirm_epoch is not None
        name = self._service.name
        self.confirm_epoch(
            lambda is_confirmed: reply(result if is_confirmed else create_not_primary_refusal(name))
        )

    def _get_pipeline(self) -> ReadPipeline:
        if self._pipeline is None or self._pipeline[1] != self._service.rules_version:
            assert self._create_pipeline is not None
            self._close_pipeline()
            pipeline = self._create_pipeline(self._service.open_reader(), self._loop)
            self._pipeline = pipeline, self._service.rules_version
        return self._pipeline[0]

    def _close_pipeline(self) -> None:
        if self._pipeline is not None:
            self._loop.call_soon(self._pipeline[0].close)  # Its replies may submit further queries.

    def _finish_pipelined_query(
        self,
        query: WorkerQuery,
        reply: Callable[[StatementResult | Refusal], None],
        rules_version: int,
        result: StatementResult | None,
    ) -> None:
        if result is None or rules_version != self._service.rules_version or not self._service.is_ready():
            return self._start_worker_query(query, reply)
        self.counts.inline_count += 1
        reply(result)

    def _start_worker_query(
        self, query: WorkerQuery, reply: Callable[[StatementResult | Refusal], None]
    ) -> None:
        self._worker_queries.add(query)
        self.counts.thread_count += 1
        timer = self._loop.call_later(query.timeout_seconds, self._expire_query, query, reply)
        self._submit_to_pool(
            self._query_pool, query.execute, partial(self._finish_query, query, timer, reply)
        )

    def _expire_query(self, query: WorkerQuery, reply: Callable[[Refusal], None]) -> None:
        message = f"the query exceeds timeout_seconds={query.timeout_seconds:g}"
        query.is_expired = True
        query.cancel()
        reply(Refusal(Status.INVALID, "query_timeout", message, self._service.name))

    def _finish_read(
        self,
        pool: ReadPool,
        read: Callable[[Reader], T],
        reply: Callable[[T | Refusal], None],
        rules_version: int,
        result: T | Refusal,
    ) -> None:
        self.counts.queued_count -= 1
        pool.queued_count -= 1
        if rules_version != self._service.rules_version:
            # It may have used outdated views on a migrated database.
            return self._submit_to_pool(pool, read, reply)
        reply(result if self._service.is_ready() else self.not_ready)

    def _execute_inline(
        self, statement: Statement, snapshot: Snapshot | None
    ) -> StatementResult | Refusal | None:
        """Return None if the query needs a worker thread."""
        if not self._service.is_ready():
            return self.not_ready
        sql = statement.sql
        if refusal := self._service.find_read_refusal(sql):
            return refusal
        if not self._is_embedded or self._needs_thread(sql) or sql in self._slow_sql:
            return None
        result = self._call_reader(
            lambda reader: (snapshot or reader).execute_query(statement, INLINE_TIMEOUT_SECONDS)
        )
        if isinstance(result, Refusal) and result.code == "query_timeout":
            if len(self._slow_sql) >= MAX_SLOW_SQL_COUNT:
                self._slow_sql.clear()
            self._slow_sql.add(sql)
            return None
        self.counts.inline_count += 1
        return result

    def _needs_thread(self, sql: str) -> bool:
        return len(sql) > MAX_INLINE_SQL_LENGTH or self._service.deferred_reads is not None

    def _finish_query(
        self, query: WorkerQuery, timer: asyncio.TimerHandle, reply: Callable[[T | Refusal], None], result: T
    ) -> None:
        self._worker_queries.discard(query)
        timer.cancel()
        if query.is_expired:
            return
        if query.cpu_seconds < INLINE_TIMEOUT_SECONDS / 2:
            # The inline run was preempted, or had a cold cache or other parameters.
            self._slow_sql.discard(query.statement.sql)
        reply(self._service.find_read_refusal(query.statement.sql) or result)

    def _pop_idle_reader(self) -> Reader | None:
        while True:
            try:
                reader, rules_version = self._idle_readers.pop()  # Atomic, unlike a test for emptiness.
            except IndexError:
                return None
            if rules_version == self._service.rules_version:
                return reader
            reader.close()

    def read_inline(self, read: Callable[[Reader], T]) -> T | Refusal:
        """Call `read` in the event loop. It may use only the schema of a SQLite database."""
        is_unavailable = self._is_closed or self._service.deferred_reads is not None
        return self.not_ready if is_unavailable else self._call_reader(read)

    def _call_reader(self, read: Callable[[Reader], T]) -> T | Refusal:
        """Call `read` with a reader that no other thread is using."""
        try:
            rules_version = self._service.rules_version
            reader = self._pop_idle_reader() or self._service.open_reader()
            try:
                return read(reader)
            finally:
                self._idle_readers.append((reader, rules_version))
        except RefusalError as error:
            return error.refusal
        except Exception:
            logger.exception("a read failed")
            message = "the read failed; see the peer's log"
            return Refusal(Status.UNAVAILABLE, "read_failed", message, self._service.name)
