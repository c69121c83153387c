"""A pool of connections to a peer's SQL port, which runs queries and interactive transactions."""

import asyncio
import random
import re
import secrets
import ssl
import time
from collections.abc import AsyncIterator, Callable, Collection
from contextlib import asynccontextmanager, suppress
from functools import cache

import asyncpg

from dejima.model.transactions import Status
from dejima.verification.bench import unmanaged_notes
from dejima.verification.bench.connections import (
    CONNECT_TIMEOUT_SECONDS,
    RECONNECT_DELAY_SECONDS,
    enable_keepalive,
)
from dejima.verification.bench.responses import ErrorBody, Response, Result
from dejima.verification.bench.workload import LatencyClass, Operation

SERIALIZATION_FAILURE = "40001"
CONNECTION_SQLSTATE_PREFIXES = ("08", "57P")
"""A lost connection, an unknown outcome, or a server that is stopping or starting."""
CLIENT_ERRORS = (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError)

_PARAMETER_PATTERN = re.compile(r":(\w+)")
_DETAIL_PATTERN = re.compile(r"status=(\w+) code=(\w+) peer=(\w*)")


class SessionPool:
    """Sends each statement in its own round trip, as a prepared statement, which is what an ORM does."""

    def __init__(
        self,
        url: str,
        tls_context: ssl.SSLContext | None,
        size: int,
        timeout_seconds: float,
        notifying_fraction: float = 0.0,
        *,
        drops_late_operations: bool = False,
    ) -> None:
        """`size` is fixed, because the SCRAM exchange of a new connection stalls the load generator.

        `notifying_fraction` of the writes also send a NOTIFY, so that they commit in their own backend.
        As many others write the table of `dejima.verification.bench.unmanaged_notes`, if the member has it.
        """
        self._notifying_fraction = notifying_fraction
        self._drops_late_operations = drops_late_operations
        self._unmanaged_fraction = 0.0
        self._url = url
        self._tls_context = tls_context
        self._size = size
        self._timeout_seconds = timeout_seconds
        self._idle: list[asyncpg.Connection] = []
        self._semaphore = asyncio.Semaphore(size)
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False

    async def open_connections(self, statements: Collection[str] = ()) -> None:
        """Open the initial connections, or raise one of `CLIENT_ERRORS`.

        Each prepares `statements`, as it would have in an application that has run for longer than a warm-up.
        """

        async def prepare_statements(connection: asyncpg.Connection) -> None:
            for sql in statements:
                await connection.executemany(_convert_placeholders(sql)[0], [])  # `prepare` does not cache.
            await connection.fetch("SELECT 1")  # Its Sync ends the implicit transaction.

        for _ in range(self._size):
            self._idle.append(await self._open_connection())
        await asyncio.gather(*map(prepare_statements, self._idle))
        if self._notifying_fraction and await self._idle[0].fetchval(
            f"SELECT to_regclass('{unmanaged_notes.TABLE}')::text"
        ):
            self._unmanaged_fraction = self._notifying_fraction

    def start_operation(
        self, operation: Operation, key: str | None, reply: Callable[[Response], None]
    ) -> None:
        """Run `operation`, and later call `reply` once, unless the pool is closed.

        The status is `pending` only if a write without an idempotency `key` loses the outcome of its COMMIT.
        With `drops_late_operations`, one whose timeout passes while it waits for a connection is not sent.
        """

        async def run_operation() -> None:
            start_time = time.monotonic()
            async with self._semaphore:
                wait_seconds = time.monotonic() - start_time
                if self._drops_late_operations and wait_seconds > self._timeout_seconds:
                    message = f"no SQL connection was free within timeout_seconds={self._timeout_seconds:g}"
                    response = Response(status=Status.OVERLOADED, error=ErrorBody("pool_timeout", message))
                elif operation.latency_class is LatencyClass.READ:
                    response = await self._run_query(operation.statements[0], operation.parameters)
                else:
                    response = await self._run_transaction(operation, key)
            response.pool_wait_seconds = wait_seconds
            reply(response)

        if self._is_closed:  # After an error, the generator's timers still run while the event loop ends.
            return
        task = asyncio.create_task(run_operation())
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def read_values(self, queries: list[str]) -> list[int] | None:
        """Return the value of each of `queries` from one read-only transaction, or None if that fails."""
        with suppress(*CLIENT_ERRORS):
            async with self._semaphore, self._acquire_connection() as connection:
                await connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY")
                values = [int(await connection.fetchval(query)) for query in queries]
                await connection.execute("COMMIT")
                return values
        return None

    def close(self) -> None:
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        for connection in self._idle:
            connection.terminate()

    async def _open_connection(self) -> asyncpg.Connection:
        connection = await asyncpg.connect(
            self._url, ssl=self._tls_context or False, timeout=CONNECT_TIMEOUT_SECONDS
        )
        enable_keepalive(connection._transport)  # asyncpg has no option for it.
        return connection

    @asynccontextmanager
    async def _acquire_connection(self) -> AsyncIterator[asyncpg.Connection]:
        """Yield a connection. Afterwards, roll back its open transaction, and discard it if that fails."""
        while self._idle and self._idle[-1].is_closed():
            self._idle.pop()
        connection = self._idle.pop() if self._idle else await self._open_connection()
        try:
            yield connection
        finally:
            try:
                if connection.is_in_transaction():
                    await connection.execute("ROLLBACK")
                self._idle.append(connection)
            except CLIENT_ERRORS:
                connection.terminate()

    async def _run_query(self, sql: str, parameters: dict[str, int]) -> Response:
        """Repeat the query until a connection lasts long enough for its result or refusal."""
        while True:
            try:
                async with self._acquire_connection() as connection:
                    rows = await connection.fetch(*_bind_parameters(sql, parameters))
                return Response(list(map(tuple, rows)))
            except CLIENT_ERRORS as error:
                if refusal := _convert_error(error):
                    return refusal
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    async def _run_transaction(self, operation: Operation, key: str | None) -> Response:
        """Repeat the transaction after a lost connection, and until the timeout after SQLSTATE 40001."""
        deadline = time.monotonic() + self._timeout_seconds
        conflict_count, has_lost_commit = 0, False
        if self._unmanaged_fraction and random.random() < self._unmanaged_fraction:
            operation.parameters[unmanaged_notes.PARAMETER] = secrets.randbits(62)
        while True:
            response = await self._attempt_transaction(operation, key)
            if response is None:
                await asyncio.sleep(RECONNECT_DELAY_SECONDS)
                continue
            has_lost_commit |= response.status is Status.PENDING
            if key and has_lost_commit and response.status is not Status.COMMITTED:
                if await self._has_committed(key):
                    response = Response()
                elif response.status is Status.PENDING:
                    continue
            if has_lost_commit:
                response.results = []  # The rows of this attempt need not be those of the one that committed.
            if response.error.code != "conflict" or time.monotonic() > deadline:
                response.conflict_count = conflict_count
                return response
            conflict_count += 1

    async def _attempt_transaction(self, operation: Operation, key: str | None) -> Response | None:
        """Return the outcome, or None if the connection failed before COMMIT was sent."""
        unknown_outcome = None
        try:
            async with self._acquire_connection() as connection:
                if key:
                    await connection.execute(f"SET dejima.idempotency_key = '{key}'")
                await connection.execute("BEGIN")
                lock, *writes = (_bind_parameters(sql, operation.parameters) for sql in operation.statements)
                rows = await connection.fetch(*lock)
                command_tags = [
                    f"SELECT {len(rows)}",
                    *[await connection.execute(*write) for write in writes],
                ]
                if not all(tag.endswith(" 1") for tag in command_tags):
                    message = f"{command_tags=} differ from expected_row_count=1"
                    return Response(status=Status.REJECTED, error=ErrorBody("row_count", message))
                if note_id := operation.parameters.get(unmanaged_notes.PARAMETER):
                    await connection.execute(unmanaged_notes.INSERT_SQL, note_id)
                elif random.random() < self._notifying_fraction:
                    await connection.execute("NOTIFY activity")
                unknown_outcome = Response(status=Status.PENDING)
                if (command_tag := await connection.execute("COMMIT")) != "COMMIT":
                    return Response(status=Status.INVALID, error=ErrorBody("command_tag", command_tag))
            column = operation.locked_column
            return Response(results=[Result([(rows[0][column],)])] if column else [])
        except CLIENT_ERRORS as error:
            return _convert_error(error) or unknown_outcome

    async def _has_committed(self, key: str) -> bool:
        """Wait until the peer has a final outcome for `key`, or knows of no transaction with it."""
        while True:
            response = await self._run_query(f"SELECT dejima_outcome('{key}')", {})
            if response.rows and response.rows[0][0] != Status.PENDING:
                return bool(response.rows[0][0] == Status.COMMITTED)
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)


def _bind_parameters(sql: str, parameters: dict[str, int]) -> tuple[str | int, ...]:
    text, names = _convert_placeholders(sql)
    return (text, *map(parameters.__getitem__, names))


@cache
def _convert_placeholders(sql: str) -> tuple[str, list[str]]:
    """Return `sql` with `$1` in place of `:name`, and the names in the order of their numbers."""
    names = list(dict.fromkeys(_PARAMETER_PATTERN.findall(sql)))
    return _PARAMETER_PATTERN.sub(lambda match: f"${names.index(match[1]) + 1}", sql), names


def _convert_error(error: Exception) -> Response | None:
    """Return the refusal that `error` reports, or None if it says nothing about the outcome."""
    if not isinstance(error, asyncpg.PostgresError) or error.sqlstate.startswith(
        CONNECTION_SQLSTATE_PREFIXES
    ):
        return None
    match = _DETAIL_PATTERN.search(error.detail or "")
    status, code, peer = match.groups() if match else (Status.INVALID, f"sqlstate_{error.sqlstate}", "")
    if error.sqlstate == SERIALIZATION_FAILURE:
        status, code = Status.OVERLOADED, "conflict"
    return Response(status=Status(status), error=ErrorBody(code, error.message, peer))
