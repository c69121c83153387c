"""Queries and the change feed, on a read-only connection."""

from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache, partial
from typing import Any, TypeVar

from dejima.backends.mysql import native_results
from dejima.backends.mysql.connection import Connection, ReplyTooLargeError, RequestTimeoutError, Result
from dejima.backends.mysql.errors import translate_error
from dejima.backends.mysql.native_results import METADATA_PATTERN, NATIVE_MODE_PARAMETER, ServerProfile
from dejima.backends.mysql.own_tables import (
    COMMITS_TABLE,
    RECEIPTS_TABLE,
    format_digest,
    join_parts,
    read_metadata,
    read_position,
)
from dejima.backends.mysql.statements import PreparedStatement, StatementCompiler
from dejima.backends.mysql.values import format_literal
from dejima.engine import refusals
from dejima.engine.commits.feed import MAX_PAGE_BYTES, FeedPager
from dejima.engine.interface import CommittedChanges
from dejima.engine.refusals import StepError
from dejima.errors import DatabaseUnavailableError, StorageError
from dejima.model.transactions import RefusalError, Statement, StatementResult, Status
from dejima.sql.catalog import Catalog
from dejima.sql.errors import StatementError
from dejima.sql.literals import LiteralLifter
from dejima.sql.locking import remove_locking_clauses

_MAX_BATCH_COUNT = 1000

_Result = TypeVar("_Result")


class MysqlReader:
    """Implements `SnapshotReader`. It connects at its first use, and again after the server has restarted."""

    def __init__(
        self, url: str, peer: str, catalog: Catalog, compiler: StatementCompiler, min_position: int
    ) -> None:
        """A server that lacks the commits up to `min_position` is not read."""
        self.arguments = (url, peer, catalog, compiler, min_position)
        """With these, another process can open an equal reader."""
        self._url, self._peer, self._catalog, self._compiler, self._min_position = self.arguments
        self._connection: Connection | None = None
        self._is_canceled = self._has_snapshot = False
        self._snapshot_count = 0
        self._lift_literals = LiteralLifter(catalog).lift_literals
        self._get_statement = lru_cache(256)(self._compile_statement)
        self._feed = FeedPager(lambda name: read_metadata(self._connect(), name), catalog.tables.values())

    def _connect(self) -> Connection:
        if self._connection is None or self._connection.is_closed:
            if self._has_snapshot:
                message = "the transaction's snapshot was lost with its connection to the database"
                raise StepError("conflict", message, status=Status.OVERLOADED)
            connection = Connection(self._url)
            connection.execute("SET SESSION TRANSACTION READ ONLY")
            if (position := read_position(connection)) < self._min_position:
                connection.close()
                raise DatabaseUnavailableError(f"the database has another history: {position=}")
            self._connection = connection
        return self._connection

    def _run_request(self, request: Callable[[], _Result]) -> _Result:
        """Repeat `request` once if its connection turns out to be lost."""
        try:
            try:
                return request()
            except DatabaseUnavailableError:
                return request()
        except StepError as error:
            refusal = error
        except StatementError as error:
            refusal = StepError(error.code, error.message, status=Status.INVALID)
        except ReplyTooLargeError:
            refusal = refusals.build_result_limit_error()
        except StorageError as error:
            refusal = translate_error(error, is_client_sql=True)
        raise RefusalError(refusal.build_refusal(self._peer))

    def _compile_statement(self, sql: str) -> PreparedStatement:
        return self._compiler.compile_statement(remove_locking_clauses(sql, self._catalog.dialect))

    def execute_query(self, statement: Statement, timeout_seconds: float) -> StatementResult:
        self._is_canceled = False
        return self._run_request(partial(self._execute_query, statement, timeout_seconds))

    def _bind_query(self, statement: Statement) -> str:
        text, literals = self._lift_literals(statement.sql)
        prepared, parameters = self._get_statement(text), statement.parameters | literals
        if prepared.target or prepared.shared_event:
            raise StepError("read_only", "a query cannot write: send a transaction", status=Status.INVALID)
        for key in prepared.keys:
            if key is not None and key not in parameters:
                raise StatementError("missing_parameter", f"parameter :{key} has no value")
        return prepared.bind_parameters(parameters, self._peer)

    def _execute_query(self, statement: Statement, timeout_seconds: float) -> StatementResult:
        client_modes = statement.parameters.get(NATIVE_MODE_PARAMETER)
        is_native = client_modes is not None
        is_metadata = is_native and METADATA_PATTERN.match(statement.sql)
        sql, connection = statement.sql if is_metadata else self._bind_query(statement), self._connect()
        connection.is_canceled = self._is_canceled
        try:
            if is_metadata:
                result = native_results.execute_metadata_statement(
                    connection, sql, str(client_modes), timeout_seconds
                )
            else:
                [result] = connection.execute(
                    sql, timeout_seconds, refusals.MAX_RESULT_BYTES, 0 if is_native else None
                )
        except RequestTimeoutError:
            if self._is_canceled:
                raise StepError("query_canceled", "the query was canceled", status=Status.INVALID) from None
            message = f"the query exceeds timeout_seconds={timeout_seconds:g}"
            raise StepError("query_timeout", message, status=Status.INVALID) from None
        return native_results.build_query_result(result, is_native=is_native)

    def begin_snapshot(self) -> int:
        if not self._has_snapshot:
            self._run_request(lambda: self._connect().execute("START TRANSACTION WITH CONSISTENT SNAPSHOT"))
            self._has_snapshot, self._snapshot_count = True, self._snapshot_count + 1
        return self._snapshot_count

    def end_snapshot(self) -> None:
        if self._has_snapshot and self._connection is not None:
            self._connection.send_rollback()
        self._has_snapshot = False

    def get_wal_bytes(self) -> int:
        """A snapshot does not make the server's log grow."""
        return 0

    def read_server_profile(self) -> ServerProfile:
        return self._run_request(lambda: native_results.read_server_profile(self._connect()))

    def define_columns(self, sql: str) -> list[bytes]:
        """Return the server's definition of each result column of the query `sql`."""
        result = self._run_request(lambda: self._run_without_rows(self._get_statement(sql)))
        return native_results.list_column_definitions(result)

    def _run_without_rows(self, query: PreparedStatement) -> Result:
        sql = f"({'0'.join(query.texts)}) LIMIT 0"
        try:
            return self._connect().execute(
                sql, refusals.STATEMENT_TIMEOUT_SECONDS, refusals.MAX_RESULT_BYTES
            )[0]
        except RequestTimeoutError:
            raise StepError(
                "query_timeout", "describing the query takes too long", status=Status.INVALID
            ) from None

    def describe_statement(self, sql: str) -> StatementResult:
        return self._run_request(partial(self._describe_statement, sql))

    def _describe_statement(self, sql: str) -> StatementResult:
        prepared = self._get_statement(sql)
        if prepared.target or prepared.shared_event:
            return prepared.build_write_result((), 0)
        result = self._run_without_rows(prepared)
        return StatementResult(result.list_names(), [], 0, result.list_type_names())

    def read_changes(
        self, after_position: int, limit: int, tables: frozenset[str] = frozenset()
    ) -> list[CommittedChanges]:
        return self._run_request(
            lambda: self._feed.read_page(
                self._read_batches(after_position, limit), after_position, limit, tables
            )
        )

    def _read_batches(self, after_position: int, limit: int) -> Iterator[tuple[Any, bytes]]:
        """Yield the batches of one page. If expiry removes one meanwhile, the pager finds the gap."""
        connection, source = self._connect(), f"FROM {COMMITS_TABLE} WHERE position > {int(after_position)}"
        last_position, byte_count = after_position, 0
        sql = f"SELECT position, length(value) {source} ORDER BY position LIMIT {int(limit)}"
        for position, length in connection.fetch_rows(sql):
            if byte_count < MAX_PAGE_BYTES:
                last_position, byte_count = position, byte_count + length
        if byte_count:
            sql = f"SELECT position, value {source} AND position <= {last_position} ORDER BY position, part"
            yield from join_parts(connection.fetch_rows(sql))

    def read_feed_batches(self, after_position: int) -> list[tuple[int, bytes]]:
        return self._run_request(lambda: list(self._read_batches(after_position, _MAX_BATCH_COUNT)))

    def read_receipt_rows(self, keys: Sequence[str]) -> list[tuple[str, bytes]]:
        keys_by_digest = {format_digest(key): key for key in keys}
        sql = (
            f"SELECT key_digest, receipt_part, value FROM {RECEIPTS_TABLE} "
            f"WHERE key_digest IN ({', '.join(keys_by_digest) or 'NULL'}) ORDER BY 1, 2, part"
        )
        rows = self._run_request(lambda: self._connect().fetch_rows(sql))
        parts = join_parts(((keys_by_digest[format_literal(row[0])], row[1]), row[2]) for row in rows)
        return [(key, value) for (key, _), value in sorted(parts)]

    def interrupt(self) -> None:
        self._is_canceled = True
        if connection := self._connection:
            connection.is_canceled = True

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
