"""One shard of the load: schedules operations, follows each to its final outcome and records it."""

import asyncio
import math
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable, Container, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random, uniform
from typing import Protocol

import msgspec
from msgspec import Struct

from dejima.client.operations import MAX_BACKOFF_SECONDS, MIN_BACKOFF_SECONDS
from dejima.model.transactions import Statement, Status
from dejima.verification.bench.history import Sample, ShardSummary, open_sample_writer, write_summary
from dejima.verification.bench.mysql_sql import convert_operation
from dejima.verification.bench.parameters import BenchmarkError, Load
from dejima.verification.bench.responses import Response
from dejima.verification.bench.sql_sessions import SessionPool
from dejima.verification.bench.workload import (
    LatencyClass,
    Operation,
    Route,
    Shard,
    Stream,
    StreamBlockedError,
    StreamIdleError,
    Workload,
)

DRAIN_TIMEOUT_SECONDS = 60.0
RETRY_DELAY_SECONDS = 0.05
MIN_PROGRESS_REQUEST_COUNT = 100
PROGRESS_SECONDS = 0.5
CLEANUP_CONCURRENCY = 64
TIMER_RESOLUTION_SECONDS = 0.001
MIN_RAMP_FRACTION = 0.2
"""The rate rises from this fraction during the first half of the warm-up."""


class Endpoint(Protocol):
    def post_request(self, path: bytes, headers: bytes, body: bytes, reply: Callable[[bytes], None]) -> None:
        """Send one request of the HTTP API, and later call `reply` once with the response body."""


Controller = Callable[["LoadGenerator"], Awaitable[None]]
WriteListener = Callable[[Route, Callable[[], float]], None]
"""Receives the route of each write that has ended, and the clock of the samples."""


class _Request(Struct, gc=False):
    sequence: int
    client_index: int
    operation: Operation
    sample: Sample
    write: "_Request | None" = None
    """The committed write whose lookup this is."""
    backoff_seconds: float = MIN_BACKOFF_SECONDS


_encode_json = msgspec.json.Encoder().encode
_decode_response = msgspec.json.Decoder(Response).decode


async def record_shard(
    directory: Path,
    workload: Workload,
    endpoints: Mapping[str, Endpoint],
    load: Load,
    shard: Shard,
    start_time: float,
    controller: Controller | None = None,
    write_listener: WriteListener | None = None,
    session_pools: Mapping[str, SessionPool] | None = None,
    mysql_origins: Container[str] = (),
) -> None:
    """Run one shard of `load` from the Unix time `start_time`, and write its history into `directory`.

    The measured interval ends early if `controller` returns.
    """
    with open_sample_writer(directory, shard.index) as write_sample:
        generator = LoadGenerator(
            workload, endpoints, session_pools or {}, load, shard, write_sample, write_listener, mysql_origins
        )
        summary = await generator.run_load(start_time, controller)
    write_summary(directory, summary)


class LoadGenerator:
    """Poisson arrivals that never wait for a response, or a closed loop of clients.

    A write with an unknown outcome is repeated with its idempotency key. A refusal is final, unless
    `Load.retries_refusals` is set.
    """

    def __init__(
        self,
        workload: Workload,
        endpoints: Mapping[str, Endpoint],
        session_pools: Mapping[str, SessionPool],
        load: Load,
        shard: Shard,
        record_sample: Callable[[Sample], object],
        write_listener: WriteListener | None,
        mysql_origins: Container[str] = (),
    ) -> None:
        self._mysql_origins = mysql_origins
        self._route_indexes: dict[Route, int] = {}
        self._workload = workload
        self._endpoints = endpoints
        self._session_pools = session_pools
        self._load = load
        self._shard = shard
        self._record_sample = record_sample
        self._write_listener = write_listener
        self._random = Random(f"arrivals {load.seed} {shard.index}")
        self._arrival_rate = load.rate * workload.operations_per_shared_write / shard.count
        self._key_prefix = secrets.token_hex(6)
        self._key_header = f"Idempotency-Key: {self._key_prefix}-%d\r\n".encode()
        self._timeout_ms = round(load.timeout_seconds * 1000)
        self._open_requests: dict[int, _Request] = {}
        self._request_count = 0
        self._last_refusal = (0, "")
        """The request count at the last unwarranted refusal, and its error."""
        self._epoch = 0.0
        self._arrival_time = math.inf
        """Of the next arrival."""
        self._blocked_arrivals: dict[Stream, deque[tuple[float, int]]] = {}
        """The scheduled time and the client index of each arrival that waits for its stream."""
        self._blocked_arrival_count = 0
        self._progress_time = -math.inf
        """When an arrival last got its outcome, or a write of the cleanup last committed."""

    async def run_load(self, start_time: float, controller: Controller | None) -> ShardSummary:
        """Begin the warm-up at the Unix time `start_time`, and record every sample."""
        self._epoch = time.monotonic() + start_time - time.time() + self._load.warmup_seconds
        await self._sleep_until(-self._load.warmup_seconds)
        for client_index in self._list_clients():
            self._start_next_operation(client_index, self._get_time())
        if not self._load.client_count:
            self._arrival_time = self._random.expovariate(self._arrival_rate) - self._load.warmup_seconds
            self._handle_timer()
        await self._sleep_until(0.0)
        initial_cpu_seconds = time.process_time()
        with suppress(TimeoutError):
            control = controller(self) if controller else asyncio.Future()
            await asyncio.wait_for(control, self._load.duration_seconds - self._get_time())
            self._load = msgspec.structs.replace(self._load, duration_seconds=self._get_time())
        cpu_seconds = time.process_time() - initial_cpu_seconds
        await self._drain_requests()
        if unsent_count := sum(map(len, self._blocked_arrivals.values())):
            raise BenchmarkError(
                f"{unsent_count} arrivals had no free vehicle {DRAIN_TIMEOUT_SECONDS:g} s after the load; "
                "raise --scale or lower --rate"
            )
        for request in self._open_requests.values():
            request.sample.status, request.sample.finished_time = Status.PENDING, self._get_time()
            self._record_sample(request.sample)
        return ShardSummary(
            self._shard,
            self._load,
            start_time,
            list(self._route_indexes),
            cpu_seconds,
            self._request_count,
            self._blocked_arrival_count,
        )

    async def wait_for_progress(self) -> None:
        """Wait until all open requests end, and then a series of later ones without unwarranted refusals."""
        series_length = max(MIN_PROGRESS_REQUEST_COUNT, self._arrival_rate * PROGRESS_SECONDS)
        self._last_refusal = (self._request_count, "")
        deadline = self._get_time() + DRAIN_TIMEOUT_SECONDS
        while min(self._open_requests, default=self._request_count) < self._last_refusal[0] + series_length:
            if self._get_time() > deadline:
                oldest_open = next((request.sample for request in self._open_requests.values()), None)
                raise BenchmarkError(
                    f"no progress in {DRAIN_TIMEOUT_SECONDS:g} s: "
                    f"last_refusal={self._last_refusal[1]!r}, {oldest_open=}"
                )
            await asyncio.sleep(RETRY_DELAY_SECONDS)

    def _list_clients(self) -> range:
        """Return consecutive client indexes, so that this shard writes to all origins on one clock."""
        quotient, remainder = divmod(self._load.client_count, self._shard.count)
        start, stop = (
            index * quotient + min(index, remainder) for index in (self._shard.index, self._shard.index + 1)
        )
        return range(start, stop)

    def _get_time(self) -> float:
        return time.monotonic() - self._epoch

    async def _sleep_until(self, deadline: float) -> None:
        await asyncio.sleep(deadline - self._get_time())

    async def _drain_requests(self) -> None:
        """Wait for the open requests, and run the workload's cleanup, which is not measured.

        After an overload, requests can wait for minutes in this process's own pools, so progress restarts the
        timeout. The arrivals of an audited load keep a fixed one, which limits the recovery from its faults.
        """
        end_time = self._load.duration_seconds
        while True:
            has_fixed_timeout = self._load.is_audited and any(
                request.sample.scheduled_time < end_time for request in self._open_requests.values()
            )
            progress_time = end_time if has_fixed_timeout else max(end_time, self._progress_time)
            if self._get_time() >= progress_time + DRAIN_TIMEOUT_SECONDS:
                return
            await asyncio.sleep(RETRY_DELAY_SECONDS)
            while len(self._open_requests) < CLEANUP_CONCURRENCY and (
                operation := self._workload.create_cleanup_operation()
            ):
                self._start_operation(operation, 0, self._get_time())
            if not self._open_requests:
                return

    def _handle_timer(self) -> None:
        self._start_due_arrivals(self._get_time())
        if self._arrival_time < self._load.duration_seconds:
            delay = max(self._arrival_time - self._get_time(), TIMER_RESOLUTION_SECONDS)
            asyncio.get_running_loop().call_later(delay, self._handle_timer)

    def _start_due_arrivals(self, now: float) -> None:
        """Start every arrival that is due. A late one keeps its scheduled time, so lag counts as latency."""
        limit = min(now, self._load.duration_seconds)
        while (arrival_time := self._arrival_time) < limit:
            rate, burst = self._arrival_rate, self._load.burst
            if burst and 0 <= arrival_time - burst.at_seconds < burst.duration_seconds:
                rate *= burst.factor
            elif arrival_time < -(ramp_seconds := self._load.warmup_seconds / 2):
                rate *= max(MIN_RAMP_FRACTION, 2 + arrival_time / ramp_seconds)
            self._arrival_time += self._random.expovariate(rate)
            self._start_next_operation(self._request_count, arrival_time)

    def _start_next_operation(self, client_index: int, scheduled_time: float) -> None:
        try:
            operation = self._workload.create_operation(client_index, scheduled_time)
        except StreamBlockedError as error:
            self._blocked_arrivals.setdefault(error.stream, deque()).append((scheduled_time, client_index))
            self._blocked_arrival_count += 1
        except StreamIdleError:
            pass
        else:
            self._start_operation(operation, client_index, scheduled_time)

    def _start_blocked_arrivals(self, now: float) -> None:
        """Serve the stream with the oldest arrival first. The wait counts as latency."""
        for stream, arrivals in sorted(self._blocked_arrivals.items(), key=lambda item: item[1][0]):
            with suppress(StreamBlockedError):
                while arrivals:
                    operation = stream(now)
                    scheduled_time, client_index = arrivals.popleft()
                    self._start_operation(operation, client_index, scheduled_time)
                del self._blocked_arrivals[stream]

    def _start_operation(
        self, operation: Operation, client_index: int, scheduled_time: float, write: _Request | None = None
    ) -> None:
        if operation.route[0] in self._mysql_origins:
            convert_operation(operation)
        sample = Sample(
            operation.kind,
            operation.latency_class,
            operation.route[0],
            self._shard.index,
            self._get_route_index(operation.route),
            operation.parameters,
            scheduled_time,
            self._get_time(),
            uses_sql_port=operation.uses_sql_port,
            type_suffix=operation.type_suffix,
        )
        request = _Request(self._request_count, client_index, operation, sample, write)
        self._open_requests[request.sequence] = request
        self._request_count += 1
        self._send_request(request)

    def _get_route_index(self, route: Route) -> int:
        return self._route_indexes.setdefault(route, len(self._route_indexes))

    def _send_request(self, request: _Request) -> None:
        operation = request.operation
        if operation.uses_sql_port:
            key = f"{self._key_prefix}-{request.sequence}" if self._load.has_faults else None
            pool = self._session_pools[operation.route[0]]
            return pool.start_operation(operation, key, partial(self._handle_outcome, request))
        endpoint = self._endpoints[operation.route[0]]
        reply = partial(self._handle_response, request)
        if operation.latency_class is LatencyClass.READ:
            body = _encode_json({"sql": operation.statements[0], "parameters": operation.parameters})
            endpoint.post_request(b"/v1/query", b"", body, reply)
        else:
            statements = [Statement(sql, operation.parameters, 1) for sql in operation.statements]
            body = _encode_json({"statements": statements, "timeout_ms": self._timeout_ms})
            endpoint.post_request(b"/v1/transactions", self._key_header % request.sequence, body, reply)

    def _handle_response(self, request: _Request, body: bytes) -> None:
        response = _decode_response(body)
        if response.status is Status.PENDING:
            request.sample.pending_count += 1
            asyncio.get_running_loop().call_later(RETRY_DELAY_SECONDS, self._send_request, request)
        else:
            self._handle_outcome(request, response)

    def _handle_outcome(self, request: _Request, response: Response) -> None:
        now, sample, operation = self._get_time(), request.sample, request.operation
        sample.conflict_count += response.conflict_count
        sample.pool_wait_seconds += response.pool_wait_seconds
        if self._load.retries_refusals and self._schedule_retry(request, response.status, now):
            return
        sample.status, sample.finished_time = response.status, now
        if now > (end_time := self._load.duration_seconds):
            start_time = max(end_time, sample.sent_time + sample.pool_wait_seconds)
            sample.is_overdue = now > start_time + DRAIN_TIMEOUT_SECONDS
            if response.status is Status.COMMITTED or sample.scheduled_time < end_time:
                self._progress_time = now
        if response.status is not Status.COMMITTED:
            self._handle_refusal(request, response, now)
        elif sample.latency_class is LatencyClass.READ:
            sample.is_expected = len(response.rows) == 1
            self._finish_request(request)
        else:
            sample.is_expected, sample.transaction_id = True, response.transaction_id
            if response.results and response.results[0].rows:
                sample.returned = response.results[0].rows[0]
            if operation.lookup:
                self._start_operation(operation.lookup.query, request.client_index, now, request)
                return
            self._workload.handle_commit(operation, now)
            self._finish_request(request)
        if request.write is None or self._handle_lookup(request.write, response, now):
            self._start_successors(request, now)

    def _schedule_retry(self, request: _Request, status: Status, now: float) -> bool:
        """Repeat a temporarily refused request after a backoff. Return False if its outcome is final."""
        if status not in (Status.UNAVAILABLE, Status.OVERLOADED):
            return False
        delay_seconds = request.backoff_seconds * uniform(0.5, 1.0)
        if now + delay_seconds > request.sample.scheduled_time + self._load.timeout_seconds:
            return False
        request.backoff_seconds = min(2 * request.backoff_seconds, MAX_BACKOFF_SECONDS)
        asyncio.get_running_loop().call_later(delay_seconds, self._send_request, request)
        return True

    def _handle_refusal(self, request: _Request, response: Response, now: float) -> None:
        sample, operation, error = request.sample, request.operation, response.error
        if operation.lookup and error.peer in self._endpoints and error.peer not in operation.route:
            operation.route += (error.peer,)
        is_warranted = self._workload.handle_refusal(operation, error.message, now)
        sample.is_expected = is_warranted and response.status is Status.REJECTED
        sample.error = f"{error.code}: {error.message}"
        if not sample.is_expected:
            self._last_refusal = (self._request_count, f"{sample.origin}: {sample.error}")
        self._finish_request(request)

    def _handle_lookup(self, write: _Request, response: Response, now: float) -> bool:
        """Finish `write` with the row of its lookup and return True, or schedule the lookup again."""
        lookup = write.operation.lookup
        assert lookup is not None
        if not response.rows:
            arguments = (lookup.query, write.client_index, now + RETRY_DELAY_SECONDS, write)
            asyncio.get_running_loop().call_later(RETRY_DELAY_SECONDS, self._start_operation, *arguments)
            return False
        write.operation.parameters.update(zip(lookup.parameter_names, response.rows[0], strict=True))
        self._workload.handle_commit(write.operation, now)
        self._finish_request(write)
        return True

    def _finish_request(self, request: _Request) -> None:
        sample, operation = request.sample, request.operation
        if operation.lookup:
            sample.route_index = self._get_route_index(operation.route)
        self._record_sample(sample)
        del self._open_requests[request.sequence]
        if self._write_listener is not None and sample.latency_class is not LatencyClass.READ:
            self._write_listener(operation.route, self._get_time)

    def _start_successors(self, request: _Request, now: float) -> None:
        if self._blocked_arrivals:
            self._start_blocked_arrivals(now)
        if self._arrival_time < now:  # Under load, responses wake this process more often than its timer can.
            self._start_due_arrivals(now)
        elif self._load.client_count and now < self._load.duration_seconds:
            self._start_next_operation(request.client_index, now)
