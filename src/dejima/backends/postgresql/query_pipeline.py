"""Runs the short queries of one event-loop pass in one round trip, without blocking the loop.

A thread per query would pass the interpreter lock back and forth at every call into libpq.
"""

import asyncio
import math
import os
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from psycopg import pq

from dejima.backends.postgresql.connection import (
    Call,
    Command,
    Connection,
    build_call,
    check_columns,
    decode_rows,
    is_reusable,
)
from dejima.backends.postgresql.errors import STALE_RESULT_TYPE, ServerError
from dejima.backends.postgresql.reader import BEGIN_QUERY, CACHE_SIZE, END_QUERY, PostgresqlReader
from dejima.backends.postgresql.statements import Query, build_result
from dejima.backends.postgresql.trials.transaction import ROLLBACK
from dejima.backends.postgresql.values import encode_parameters
from dejima.engine.interface import Reader
from dejima.engine.refusals import StepError, collect_result_rows
from dejima.errors import DatabaseUnavailableError
from dejima.model.transactions import RefusalError, Statement, StatementResult

STATEMENT_TIMEOUT_SECONDS = 0.01
"""Bounds how long a query delays the others of its batch."""
BATCH_TIMEOUT_SECONDS = 0.25
"""Ends the wait for a silent server, and for a reset connection, which libuv reports only once."""
RETRY_SECONDS = 1.0
"""SQL that was slow, failed or had a large result is declined for this long."""
_MAX_BATCH_SIZE = 128
_MAX_VALUE_COUNT = 1024
_MAX_ARGUMENT_BYTES = 512
"""A whole batch must fit in the socket's buffer, or sending it would block."""
_MAX_SQL_COUNT = 1024
_NEXT_QUERY = build_call("ROLLBACK AND CHAIN")

Reply = Callable[[StatementResult | None], None]


class QueryPipeline:
    """A reply of None declines the query. The caller then runs it with a reader, which reports any error."""

    def __init__(self, reader: Reader, loop: asyncio.AbstractEventLoop) -> None:
        assert isinstance(reader, PostgresqlReader)
        self._reader = reader
        self._loop = loop
        self._connection: Connection | None = None
        """None while there is none, or while a thread prepares a statement on it."""
        self._descriptor = -1
        self._is_preparing = self._is_closed = False
        self._queries: dict[str, tuple[Query, dict[str, Any]]] = {}
        self._commands: dict[tuple[str, tuple[int, ...]], Command] = {}
        self._retry_times: dict[str, float] = {}
        self._waiting: list[tuple[Statement, Reply]] = []
        self._running: list[tuple[Statement, Reply, Command]] = []
        self._results: list[pq.abc.PGresult] = []
        self._first_result_index = 0
        """Of the first running query. Each later one follows the result of `_NEXT_QUERY`."""
        self._timer: asyncio.TimerHandle | None = None

    def submit_query(self, statement: Statement, reply: Reply) -> None:
        """Call `reply` once. SQL is declined at its first use, because preparing pays only if it repeats."""
        retry_time = self._retry_times.get(statement.sql)
        if retry_time is None:
            if len(self._retry_times) >= _MAX_SQL_COUNT:
                self._retry_times.clear()
            self._retry_times[statement.sql] = 0.0 if is_reusable(statement.sql) else math.inf
            return reply(None)
        if retry_time > self._loop.time() or self._is_preparing or len(self._waiting) >= _MAX_BATCH_SIZE:
            return reply(None)
        if not (self._waiting or self._running):
            self._loop.call_soon(self._send_batch)
        self._waiting.append((statement, reply))

    def close(self) -> None:
        self._is_closed = True
        if not self._is_preparing:
            self._disconnect()

    def _send_batch(self) -> None:
        if self._running:
            return
        waiting, self._waiting = self._waiting, []
        connection, unprepared, declined, calls = self._connection, None, [], []
        for statement, reply in waiting:
            try:
                call = self._build_call(statement)
            except (KeyError, StepError):
                call, unprepared = None, statement
            if call is None:
                declined.append(reply)
            else:
                calls.append(call)
                self._running.append((statement, reply, call[0]))
        if unprepared is not None or connection is None:
            self._running, declined = [], [reply for _, reply in waiting]
            if unprepared is not None and not (self._is_preparing or self._is_closed):
                self._start_preparation(unprepared)
        elif calls:
            self._first_result_index = len(connection.queue) + 1
            for index, call in enumerate(calls):
                connection.queue += _NEXT_QUERY if index else BEGIN_QUERY, call
            connection.queue += END_QUERY
            self._timer = self._loop.call_later(BATCH_TIMEOUT_SECONDS, self._handle_timeout)
            try:
                connection.send_queue()
            except DatabaseUnavailableError:
                self._disconnect()
        for reply in declined:
            reply(None)

    def _build_call(self, statement: Statement) -> Call | None:
        """Return None if the arguments are too long. Raise `KeyError` if `statement` is not prepared."""
        query, literals = self._queries[statement.sql]
        type_oids, arguments = encode_parameters(query.keys, statement.parameters | literals)
        if sum(map(len, filter(None, arguments))) > _MAX_ARGUMENT_BYTES:
            return None
        return self._commands[statement.sql, type_oids], arguments

    def _start_preparation(self, statement: Statement) -> None:
        self._watch_connection(None)
        if len(self._commands) >= CACHE_SIZE:
            self._close_reader()
        self._is_preparing = True
        future = self._loop.run_in_executor(None, self._prepare_statement, statement)
        future.add_done_callback(lambda _: self._finish_preparation(statement, future))

    def _prepare_statement(self, statement: Statement) -> None:
        """This blocks, so it runs on a thread."""
        with self._reader.use_connection() as connection:
            connection.change_settings({"statement_timeout": "0"})
            try:
                query, literals = self._reader.get_query(connection, statement.sql, True)
                type_oids, _ = encode_parameters(query.keys, statement.parameters | literals)
                if not self._reader.may_reuse(query, type_oids):
                    self._retry_times[statement.sql] = math.inf
                    return
                self._commands[statement.sql, type_oids] = connection.get_command(
                    query.sql, type_oids, needs_custom_plan=query.needs_custom_plan
                )
                self._queries[statement.sql] = query, literals
            finally:
                connection.change_settings({"statement_timeout": f"{STATEMENT_TIMEOUT_SECONDS}s"})

    def _finish_preparation(self, statement: Statement, future: asyncio.Future[None]) -> None:
        self._is_preparing = False
        if error := future.exception():
            self._postpone_statement(statement)
        has_unknown_state = error is not None and not isinstance(error, RefusalError | KeyError)
        if self._is_closed or has_unknown_state or self._reader.connection is None:
            self._close_reader()
        self._watch_connection(self._reader.connection)

    def _postpone_statement(self, statement: Statement) -> None:
        self._retry_times[statement.sql] = self._loop.time() + RETRY_SECONDS

    def _handle_readable(self) -> None:
        assert self._connection is not None
        try:
            if not self._connection.collect_results(blocks=False, results=self._results):
                return
        except ServerError as error:
            if error.sqlstate == STALE_RESULT_TYPE:
                return self._disconnect()
            self._connection.queue.append(ROLLBACK)  # The server has skipped that of the batch.
        except DatabaseUnavailableError:
            return self._disconnect()
        self._finish_batch()

    def _handle_timeout(self) -> None:
        batch = self._running
        self._handle_readable()  # The event loop itself may have stalled.
        if self._running is batch:
            for statement, _, _ in batch:
                self._postpone_statement(statement)
            self._disconnect()

    def _finish_batch(self) -> None:
        running, results = self._running, iter(self._results[self._first_result_index :: 2])
        self._running, self._results = [], []
        if self._timer is not None:
            self._timer.cancel()
        self._send_batch()
        for statement, reply, command in running:
            reply(self._decode_result(statement, command, next(results, None)))

    def _decode_result(
        self, statement: Statement, command: Command, result: pq.abc.PGresult | None
    ) -> StatementResult | None:
        if result is None or result.status == pq.ExecStatus.PIPELINE_ABORTED:
            return None
        if result.status == pq.ExecStatus.TUPLES_OK and result.ntuples * result.nfields <= _MAX_VALUE_COUNT:
            with suppress(StepError, ServerError):
                check_columns(command, result)
                rows = collect_result_rows(decode_rows(command, result)) if command.decoders else []
                return build_result(command, rows, result.ntuples)
        self._postpone_statement(statement)
        return None

    def _watch_connection(self, connection: Connection | None) -> None:
        """Watch a duplicate: libpq closes a lost connection, and libuv aborts on a closed descriptor."""
        if self._connection is not None:
            self._loop.remove_reader(self._descriptor)
            os.close(self._descriptor)
            self._connection = None
        if connection is not None:
            self._descriptor = os.dup(connection.libpq.socket)
            self._loop.add_reader(self._descriptor, self._handle_readable)
        self._connection = connection

    def _close_reader(self) -> None:
        self._reader.close()
        self._queries, self._commands = {}, {}

    def _disconnect(self) -> None:
        self._watch_connection(None)
        self._close_reader()
        self._finish_batch()
