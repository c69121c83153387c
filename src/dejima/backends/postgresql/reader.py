"""Queries and the change feed, on a read-only connection."""

import json
import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache
from itertools import takewhile
from time import monotonic
from typing import Any, NamedTuple, TypeVar

from dejima.backends.postgresql.apply.store import PostgresqlStore, check_writer_session
from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.connection import Connection, build_call
from dejima.backends.postgresql.errors import (
    LOCK_NOT_AVAILABLE,
    READ_ONLY_TRANSACTION,
    STALE_RESULT_TYPE,
    ServerError,
    translate_error,
)
from dejima.backends.postgresql.plan_choice import PlanChooser
from dejima.backends.postgresql.statements import (
    Query,
    build_query,
    build_result,
    check_client_sql,
    create_shared_view,
    describe_query,
)
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.postgresql.trials.transaction import ROLLBACK
from dejima.backends.postgresql.values import UNKNOWN_OID, encode_parameters
from dejima.engine.commits.feed import MAX_PAGE_BYTES, FeedPager, take_page
from dejima.engine.interface import CommittedChanges
from dejima.engine.refusals import StepError, collect_result_rows
from dejima.errors import DatabaseUnavailableError
from dejima.model.changes import Row
from dejima.model.transactions import RefusalError, Statement, StatementResult, Status
from dejima.sql.catalog import Catalog
from dejima.sql.errors import StatementError
from dejima.sql.literals import LiteralLifter
from dejima.sql.names import NameResolver
from dejima.sql.parsing import parse_statement
from dejima.sql.templates import LONG_SQL_LENGTH
from dejima.sql.tree import exp

SharedViews = dict[str, tuple[list[str], str]]
"""The columns and the SELECT of each shared table."""
_Result = TypeVar("_Result")

CACHE_SIZE = 256
_LOCK_TIMEOUT_SECONDS = 0.25
"""A query then releases its locks and starts again, before a migration would detect a deadlock with it."""
_SETTINGS = {
    "default_transaction_read_only": "on",
    "lock_timeout": f"{_LOCK_TIMEOUT_SECONDS}s",
    "synchronous_commit": "off",
}
BEGIN_QUERY = build_call("BEGIN ISOLATION LEVEL REPEATABLE READ")
"""At READ COMMITTED, each query of a volatile function would take a new snapshot."""
END_QUERY = ROLLBACK, build_call("SELECT pg_advisory_unlock_all()")
"""They undo what a function of the member has done to the session."""
_BATCHES_SQL = f"""SELECT position, commits FROM (
    SELECT position, commits, sum(octet_length(commits)) OVER (ORDER BY position) AS end_offset
    FROM {OWN_SCHEMA}.commits WHERE position > $1 ORDER BY 1 LIMIT 32) AS batches
WHERE end_offset - octet_length(commits) < {MAX_PAGE_BYTES} ORDER BY 1"""
_RECEIPT_ROWS_SQL = f"""SELECT key, value FROM {OWN_SCHEMA}.receipts
WHERE key = ANY (ARRAY(SELECT json_array_elements_text($1::text::json))) ORDER BY key, part"""


class _SchemaCopy(NamedTuple):
    catalog: Catalog
    system_functions: frozenset[str]


class _StoreCopy(NamedTuple):
    session_key: int
    running_position: None = None


class PostgresqlReader:
    """Implements `Reader`. It connects on first use. Queries may name exempt tables."""

    def __init__(
        self,
        url: str,
        peer: str,
        schema: MemberSchema | _SchemaCopy,
        shared_views: SharedViews,
        store: PostgresqlStore | _StoreCopy,
    ) -> None:
        self._url = url
        self._peer = peer
        self._schema = schema
        self._shared_views = shared_views
        self._store = store
        self.connection: Connection | None = None
        self._undefined_views: SharedViews = {}
        self._timeout_seconds = math.inf
        self._spent_seconds = 0.0
        """In earlier attempts of the current read."""
        self._feed = FeedPager(self._read_metadata, schema.catalog.tables.values())
        self._is_interrupted = False
        self._cancellation: StepError | None = None
        self._needs_custom_plan = PlanChooser(schema.catalog).needs_custom_plan
        self._lifter = LiteralLifter(schema.catalog)
        self._has_fixed_types = lru_cache(CACHE_SIZE)(self._names_only_managed_tables)
        self.get_query = lru_cache(CACHE_SIZE)(self._build_query)

    @property
    def arguments(self) -> tuple[object, ...]:
        """With these, another process can open a reader for queries, though not for the change feed."""
        schema = _SchemaCopy(self._schema.catalog, self._schema.system_functions)
        return self._url, self._peer, schema, self._shared_views, _StoreCopy(self._store.session_key)

    def _connect(self) -> Connection:
        connection = self.connection = Connection(self._url, _SETTINGS)
        check_writer_session(connection, self._store.session_key)
        connection.on_wait = self._cancel_if_due
        self._undefined_views = dict(self._shared_views)
        return connection

    @contextmanager
    def use_connection(self, timeout_seconds: float = math.inf) -> Iterator[Connection]:
        self._timeout_seconds, self._is_interrupted, self._cancellation = timeout_seconds, False, None
        self._spent_seconds = 0.0
        try:
            connection = self.connection or self._connect()
            connection.trim_commands(CACHE_SIZE)
            yield connection
        except (StepError, StatementError, ServerError, DatabaseUnavailableError) as error:
            raise RefusalError(self._translate_error(error).build_refusal(self._peer)) from None

    def _translate_error(self, error: Exception) -> StepError:
        if isinstance(error, StepError):
            if error.code == "result_too_large":
                self.close()  # libpq never shrinks its input buffer, which has held the largest row.
            return error
        if isinstance(error, StatementError):
            return StepError(error.code, error.message, status=Status.INVALID)
        if not isinstance(error, ServerError):
            self.close()
            return StepError("storage_failure", "the database is unreadable", str(error), Status.UNAVAILABLE)
        if error.sqlstate == READ_ONLY_TRANSACTION:
            return StepError("read_only", "a query cannot write: send a transaction", status=Status.INVALID)
        if error.sqlstate == STALE_RESULT_TYPE:
            self.close()
        step_error = self._cancellation or translate_error(error, is_client_sql=True)
        if step_error.status is Status.REJECTED:  # Only a write can be rejected.
            step_error.status = Status.INVALID
        return step_error

    def _cancel_if_due(self, elapsed_seconds: float) -> None:
        is_due = self._is_interrupted or self._spent_seconds + elapsed_seconds > self._timeout_seconds
        if is_due and self.connection is not None:
            code, message = "query_timeout", f"the query exceeds timeout_seconds={self._timeout_seconds:g}"
            if self._is_interrupted:
                code, message = "query_canceled", "the query was canceled"
            self._cancellation = StepError(code, message, status=Status.INVALID)
            self.connection.cancel_command()

    def _build_query(
        self, connection: Connection, sql: str, lifts_literals: bool
    ) -> tuple[Query, dict[str, Any]]:
        """Define shared tables on first mention, so that a reader connects quickly."""
        check_client_sql(sql, self._schema.system_functions)
        folded_sql = sql.lower()
        for name in [name for name in self._undefined_views if name in folded_sql]:
            create_shared_view(connection, name, *self._undefined_views[name])
            del self._undefined_views[name]
        text, literals = self._lifter.lift_literals(sql) if lifts_literals else (sql, {})
        return build_query(text, needs_custom_plan=self._needs_custom_plan(text)), literals

    def may_reuse(self, query: Query, type_oids: tuple[int, ...]) -> bool:
        """Return False if direct DDL could change the type that the server infers for a parameter."""
        return UNKNOWN_OID not in type_oids or (
            len(query.sql) < LONG_SQL_LENGTH and self._has_fixed_types(query.sql)
        )

    def _names_only_managed_tables(self, sql: str) -> bool:
        catalog = self._schema.catalog
        try:
            nodes = list(parse_statement(sql, POSTGRESQL_SYNTAX).find_all(exp.Table))
        except StatementError:
            return False
        names = (NameResolver(catalog).resolve_table(node) for node in nodes if node.name)
        return all(
            name in catalog.tables or name in self._shared_views for name in names if isinstance(name, str)
        )

    def execute_query(self, statement: Statement, timeout_seconds: float) -> StatementResult:
        return self._run_read(lambda connection: self._execute_query(connection, statement), timeout_seconds)

    def _run_read(self, read: Callable[[Connection], _Result], timeout_seconds: float = math.inf) -> _Result:
        """Repeat `read` after a lock timeout, and once after DDL has changed its result's columns."""
        first_start_time = monotonic()
        with self.use_connection(timeout_seconds) as connection:
            while True:
                start_time = monotonic()
                try:
                    return read(connection)
                except ServerError as error:
                    has_waited = monotonic() - start_time >= _LOCK_TIMEOUT_SECONDS  # Unlike NOWAIT.
                    is_blocked = error.sqlstate == LOCK_NOT_AVAILABLE and has_waited
                    if not (is_blocked or (error.sqlstate == STALE_RESULT_TYPE and not self._spent_seconds)):
                        raise
                self.close()
                connection = self._connect()
                self._spent_seconds = monotonic() - first_start_time

    def _execute_query(self, connection: Connection, statement: Statement) -> StatementResult:
        query, literals = self.get_query(connection, statement.sql, True)
        try:
            type_oids, arguments = encode_parameters(query.keys, statement.parameters | literals)
        except KeyError as error:
            raise StatementError("missing_parameter", f"parameter :{error.args[0]} has no value") from None
        command = connection.get_command(
            query.sql,
            type_oids,
            may_reuse=self.may_reuse(query, type_oids),
            needs_custom_plan=query.needs_custom_plan,
        )
        connection.queue.append(BEGIN_QUERY)
        try:
            return build_result(command, *connection.execute_command(command, arguments, collect_result_rows))
        finally:
            if not connection.is_closed():
                connection.queue += END_QUERY
                connection.send_queue()

    def describe_statement(self, sql: str) -> StatementResult:
        command = self._run_read(
            lambda connection: describe_query(connection, self.get_query(connection, sql, False)[0])
        )
        return build_result(command, [], 0)

    def read_changes(
        self, after_position: int, limit: int, tables: frozenset[str] = frozenset()
    ) -> list[CommittedChanges]:
        def read_page(connection: Connection) -> list[CommittedChanges]:
            batches = takewhile(self._is_reported, _read_batches(connection, after_position))
            return self._feed.read_page(batches, after_position, limit, tables)

        return self._run_read(read_page)

    def read_feed_batches(self, after_position: int) -> list[tuple[int, bytes]]:
        return self._run_read(
            lambda connection: take_page(
                takewhile(self._is_reported, _read_batches(connection, after_position))
            )
        )

    def read_receipt_rows(self, keys: Sequence[str]) -> list[tuple[str, bytes]]:
        return self._run_read(lambda connection: connection.fetch_rows(_RECEIPT_ROWS_SQL, json.dumps(keys)))

    def _read_metadata(self, name: str) -> bytes:
        assert self.connection is not None
        rows = self.connection.fetch_rows(f"SELECT value FROM {OWN_SCHEMA}.metadata WHERE name = $1", name)
        return rows[0][0] if rows else b""

    def _is_reported(self, batch: Row) -> bool:
        """A cursor must not pass the peer's position, which advances only after the server's commit."""
        return bool(batch[0] != self._store.running_position)

    def interrupt(self) -> None:
        self._is_interrupted = True

    def close(self) -> None:
        if self.connection is not None:
            self.connection.close()
            self.connection = None


def _read_batches(connection: Connection, position: int) -> Iterator[Row]:
    while batches := connection.execute_command(connection.get_command(_BATCHES_SQL), [b"%d" % position])[0]:
        yield from batches
        position = batches[-1][0]
