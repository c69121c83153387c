"""Queries and the change feed, on a read-only connection."""

import json
import math
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import cached_property, lru_cache
from typing import Any

import apsw

from dejima.backends.sqlite.access import InspectedStatement, Inspector
from dejima.backends.sqlite.casts import check_casts
from dejima.backends.sqlite.client_state import ClientState
from dejima.backends.sqlite.column_formats import get_format_type
from dejima.backends.sqlite.connection import STATEMENT_ERRORS, open_connection, translate_error
from dejima.backends.sqlite.parameters import order_parameters
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.backends.sqlite.text_formats import (
    CANDIDATES,
    TIMESTAMP_FORMATS,
    ColumnName,
    Formats,
    sample_formats,
)
from dejima.backends.sqlite.timestamp_formats import find_schema_formats
from dejima.backends.sqlite.triggers import (
    VIEW_WRITE_FUNCTION,
    SharedViews,
    create_shared_view,
    list_named_views,
)
from dejima.engine.commits.feed import FeedPager, take_page
from dejima.engine.interface import CommittedChanges
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.engine.refusals import MAX_RESULT_BYTES, StepError, collect_result_rows
from dejima.model.transactions import RefusalError, Statement, StatementResult, Status
from dejima.sql.catalog import Catalog
from dejima.sql.literals import LiteralLifter
from dejima.sql.locking import remove_locking_clauses
from dejima.sql.text import quote_name
from dejima.sql.tokens import fold_name

_PROGRESS_INTERVAL_INSTRUCTIONS = 1000
_MAX_STRICT_TIMEOUT_SECONDS = 0.001
"""A query that might overrun a timeout this short does not start."""
_MAX_REPEATED_SAMPLE_SECONDS = 0.01
"""The format of a column that is mostly NULL takes longer to find, and is cached."""

ReaderArguments = tuple[str, str, Catalog, SharedViews, frozenset[ColumnName]]

_BATCHES_SQL = "SELECT position, commits FROM dejima_commits WHERE position > ? ORDER BY position"
_RECEIPT_ROWS_SQL = """SELECT key, value FROM dejima_receipts
WHERE key IN (SELECT value FROM json_each(?)) ORDER BY key, part"""


class SqliteReader:
    """Implements `Reader`. Queries may name exempt tables."""

    def __init__(
        self,
        filename: str,
        peer: str,
        catalog: Catalog,
        shared_views: SharedViews,
        uniform_columns: frozenset[ColumnName],
    ) -> None:
        self.arguments: ReaderArguments = (filename, peer, catalog, shared_views, uniform_columns)
        """With these, another process can open an equal reader."""
        self._peer = peer
        self.catalog = catalog
        self.uniform_columns = uniform_columns
        """The columns that the writer keeps in one text format."""
        self._undefined_views = dict(shared_views)
        self._deadline = math.inf
        self._is_canceled = False
        self._connection = open_connection(filename, apsw.SQLITE_OPEN_READONLY)
        self._connection.limit(apsw.SQLITE_LIMIT_LENGTH, MAX_RESULT_BYTES)
        self._connection.create_scalar_function(VIEW_WRITE_FUNCTION, lambda *_: None)
        self._connection.create_scalar_function(ORIGIN_FUNCTION, lambda *_: peer, 0)
        self._connection.set_progress_handler(self._should_stop, _PROGRESS_INTERVAL_INSTRUCTIONS)
        self._inspector = Inspector(self._connection, exempt_tables=())
        self._get_statement = lru_cache(256)(self._inspect_statement)
        self._get_query = lru_cache(256)(self._resolve_query)
        self._lift_literals = LiteralLifter(catalog).lift_literals
        self._cursor = self._connection.cursor()
        self._text_formats: dict[tuple[ColumnName, str], Formats] = {}
        self._schema_version = self._connection.pragma("schema_version")
        self._wal_filename = self._connection.filename_wal
        self._snapshot_cursor: apsw.Cursor | None = None

    def begin_snapshot(self) -> int:
        """Make all queries until `end_snapshot` read one state, and return its `data_version`.

        An unfinished query holds that state. With BEGIN, a rollback after an error would drop shared views.
        """
        try:
            if self._snapshot_cursor is None:
                self._snapshot_cursor = self._connection.execute("SELECT count(*) FROM main.sqlite_schema")
            return int(self._connection.execute("PRAGMA main.data_version").get)
        except apsw.Error as error:
            raise self.build_error(error) from None

    def end_snapshot(self) -> None:
        cursor, self._snapshot_cursor = self._snapshot_cursor, None
        if cursor is not None:
            cursor.close(True)

    def get_wal_bytes(self) -> int:
        try:
            return os.path.getsize(self._wal_filename)
        except FileNotFoundError:
            return 0

    def _refresh_schema(self) -> bool:
        """Return whether the schema has changed since the last call. The cached statements then expire."""
        if (version := self._connection.execute("PRAGMA schema_version").get) == self._schema_version:
            return False
        self._connection.execute("SELECT 1 FROM sqlite_schema LIMIT 1").fetchall()  # Reloads the schema.
        self._get_statement.cache_clear()
        self._get_query.cache_clear()
        self._text_formats.clear()
        self._schema_version = version
        return True

    def _resolve_query(self, sql: str) -> tuple[InspectedStatement, dict[str, object]]:
        check_casts(sql)
        text, literals = self._lift_literals(sql)
        try:
            statement = self._get_statement(text)
        except apsw.SQLError:
            statement, literals = self._get_statement(sql), {}  # Reports the error in the client's own text.
        if not statement.is_query:
            raise StepError("read_only", "a query cannot write: send a transaction", status=Status.INVALID)
        return statement, literals

    def _inspect_statement(self, sql: str) -> InspectedStatement:
        for name in list_named_views(sql, self._undefined_views):
            create_shared_view(self._connection, name, *self._undefined_views.pop(name))
        return self._inspector.inspect_statement(sql)

    def _should_stop(self) -> bool:
        return self._deadline < math.inf and (self._is_canceled or time.monotonic() > self._deadline)

    def execute_query(self, statement: Statement, timeout_seconds: float) -> StatementResult:
        self._is_canceled = False
        while (result := self._try_query(statement, timeout_seconds)) is None:
            pass
        return result

    def _try_query(self, statement: Statement, timeout_seconds: float) -> StatementResult | None:
        """Return None if SQLite may have compiled the query again, for other columns than it had."""
        rows = None
        try:
            inspected, literals = self._get_query(statement.sql)
            parameters = statement.parameters | literals if literals else statement.parameters
            if inspected.reads_client_state:
                parameters = ClientState(self._connection).bind_values(inspected, parameters)
            if inspected.may_block and timeout_seconds <= _MAX_STRICT_TIMEOUT_SECONDS:
                raise apsw.InterruptError
            self._deadline = time.monotonic() + timeout_seconds
            if inspected.max_value_bytes:
                self._connection.limit(apsw.SQLITE_LIMIT_LENGTH, inspected.max_value_bytes)
            parameters = order_parameters(inspected.sql, parameters)
            rows = collect_result_rows(self._cursor.execute(inspected.sql, parameters))
            if self._refresh_schema():
                return None
        except apsw.InterruptError:
            code, message = "query_timeout", f"the query exceeds timeout_seconds={timeout_seconds:g}"
            if self._is_canceled:
                code, message = "query_canceled", "the query was canceled"
            raise self.build_error(StepError(code, message, status=Status.INVALID)) from None
        except (StepError, *STATEMENT_ERRORS) as error:
            raise self.build_error(error) from None
        finally:
            self._deadline = math.inf
            self._connection.limit(apsw.SQLITE_LIMIT_LENGTH, MAX_RESULT_BYTES)
            if rows is None:
                self._cursor.close(True)
                self._cursor = self._connection.cursor()
        return StatementResult(inspected.columns, rows, len(rows), inspected.column_types)

    def describe_statement(self, sql: str) -> StatementResult:
        try:
            self._refresh_schema()
            inspected = self._get_statement(remove_locking_clauses(sql, SQLITE_SYNTAX))
        except (StepError, *STATEMENT_ERRORS) as error:
            raise self.build_error(error) from None
        return StatementResult(inspected.columns, [], 0, inspected.column_types)

    def find_timestamp_formats(self, column: ColumnName) -> Formats:
        """Return the candidates for the format of `column`, or none if it is unknown or there are several."""
        table = self.catalog.tables.get(column[0])
        for each in table.columns if table and column not in self.uniform_columns else ():
            if each.name == column[1] and get_format_type(each) == "timestamp":
                return ()
        if (formats := self.find_text_formats(column, "timestamp")) != TIMESTAMP_FORMATS:
            return formats
        return find_schema_formats(self.stream_rows, table, column[1]) if table else ()

    def find_text_formats(self, column: ColumnName, type_name: str) -> Formats:
        """Return the candidates for the format of `column`, whose values have `type_name`."""
        if (column, type_name) in self._text_formats:
            return self._text_formats[column, type_name]
        start_time = time.thread_time()
        formats = sample_formats(self.stream_rows, column, type_name)
        if (
            formats != CANDIDATES[type_name]
            and time.thread_time() - start_time > _MAX_REPEATED_SAMPLE_SECONDS
        ):
            self._text_formats[column, type_name] = formats
        return formats

    def avoids_scan(self, sql: str, **parameters: str) -> bool:
        """Return whether the query `sql` only searches indexes."""
        try:
            plan = self._connection.execute(f"EXPLAIN QUERY PLAN {self._get_statement(sql).sql}", parameters)
            return not any(str(row[3]).startswith("SCAN") for row in plan.fetchall())
        except (StepError, *STATEMENT_ERRORS) as error:
            raise self.build_error(error) from None

    def list_typed_columns(self, relation: str, type_name: str) -> list[ColumnName]:
        """Return the columns of `type_name` in the table `relation`, or in the tables of that view."""
        tables = self._table_names
        with suppress(StepError, apsw.SQLError):  # A client cannot read it either.
            if relation in tables or relation in self.catalog.views or relation in self.arguments[3]:
                return [
                    (table, name)
                    for table in tables & ({relation} | self.list_read_tables(relation))
                    for name, column_type in self._read_column_types(table).items()
                    if column_type == type_name
                ]
        return []

    @cached_property
    def _table_names(self) -> frozenset[str]:
        return self.catalog.unmanaged_tables.union(self.catalog.tables)

    @cached_property
    def temporal_names(self) -> set[str]:
        """The names of the columns that may be dates or times."""
        return self._find_column_names(None, "date", "time", "timestamp", "timestamptz")

    @cached_property
    def fractional_names(self) -> set[str]:
        """The names of the columns that may be floats or decimals."""
        return self._find_column_names(None, "float", "decimal")

    def _find_column_names(self, *type_names: str | None) -> set[str]:
        return {
            name
            for table in (*self.catalog.tables, *self.catalog.views, *self.catalog.unmanaged_tables)
            for name, type_name in self._read_column_types(table).items()
            if type_name in type_names
        }

    def list_read_tables(self, view: str) -> set[str]:
        return set(map(fold_name, self._get_statement(f"SELECT * FROM {quote_name(view)}").read_tables))

    def _read_column_types(self, table: str) -> dict[str, str | None]:
        with suppress(StepError, apsw.SQLError):  # A client cannot read it either.
            inspected = self._get_statement(f"SELECT * FROM {quote_name(table)}")
            return dict(zip(map(fold_name, inspected.columns), inspected.column_types, strict=True))
        return {}

    def get_views(self) -> dict[str, str]:
        """Return the query of each view."""
        return self.catalog.views

    def stream_rows(self, sql: str, **parameters: str) -> Iterator[Any]:
        try:
            yield from self._connection.execute(self._get_statement(sql).sql, parameters)
        except (StepError, *STATEMENT_ERRORS) as error:
            raise self.build_error(error) from None

    def read_changes(
        self, after_position: int, limit: int, tables: frozenset[str] = frozenset()
    ) -> list[CommittedChanges]:
        with self._select_rows(_BATCHES_SQL, after_position) as batches:
            return self._feed.read_page(batches, after_position, limit, tables)

    def read_feed_batches(self, after_position: int) -> list[tuple[int, bytes]]:
        with self._select_rows(_BATCHES_SQL, after_position) as batches:
            return take_page(batches)

    def read_receipt_rows(self, keys: Sequence[str]) -> list[tuple[str, bytes]]:
        with self._select_rows(_RECEIPT_ROWS_SQL, json.dumps(keys)) as rows:
            return list(rows)

    @contextmanager
    def _select_rows(self, sql: str, parameter: str | int) -> Iterator[Iterator[Any]]:
        cursor = self._connection.cursor()
        try:
            yield cursor.execute(sql, (parameter,))
        except (StepError, *STATEMENT_ERRORS) as error:
            raise self.build_error(error) from None
        finally:
            cursor.close(True)

    @cached_property
    def _feed(self) -> FeedPager:
        sql, execute = "SELECT value FROM dejima_metadata WHERE name = ?", self._connection.execute
        return FeedPager(lambda name: execute(sql, (name,)).get or b"", self.catalog.tables.values())

    def build_error(self, error: Exception) -> RefusalError:
        if not isinstance(error, StepError):
            error = translate_error(error, self._connection.filename, is_client_sql=True)
        if not isinstance(error, StepError):
            error = StepError("storage_failure", "the database is unreadable", str(error), Status.UNAVAILABLE)
        return RefusalError(error.build_refusal(self._peer))

    def interrupt(self) -> None:
        self._is_canceled = True

    def close(self) -> None:
        self._connection.close()
