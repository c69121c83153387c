"""Trial transactions on one SQLite connection."""

import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import groupby
from operator import itemgetter
from typing import Any

import apsw

from dejima.backends.sqlite import installation, triggers
from dejima.backends.sqlite.access import InspectedStatement, Inspector
from dejima.backends.sqlite.capture import Capture
from dejima.backends.sqlite.casts import check_casts
from dejima.backends.sqlite.client_state import ClientState
from dejima.backends.sqlite.column_formats import TARGETS_PARAMETER, ColumnFormats
from dejima.backends.sqlite.connection import STATEMENT_ERRORS, translate_error
from dejima.backends.sqlite.decimal_comparisons import DECIMAL_FUNCTIONS
from dejima.backends.sqlite.foreign_keys import OrphanQueries, may_be_restricted
from dejima.backends.sqlite.guards import has_guards, install_guards
from dejima.backends.sqlite.index_statements import EMPTY_INDEX_STATEMENT, has_index_statement
from dejima.backends.sqlite.parameters import order_parameters
from dejima.backends.sqlite.reader import SqliteReader
from dejima.backends.sqlite.replay import ReplayError
from dejima.backends.sqlite.rowids import rewrite_inserts
from dejima.backends.sqlite.schema import PROTOCOL_TABLES, list_table_names
from dejima.backends.sqlite.schema_changes import SchemaWatcher
from dejima.backends.sqlite.store import SqliteStore
from dejima.backends.sqlite.view_inspector import SqliteViewInspector
from dejima.config.model import PeerConfig, Settings
from dejima.engine import refusals, waiting
from dejima.engine.backend import Operation, ViewWrite
from dejima.engine.chunks.encoding import ChunkList
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.interface import Reader
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.engine.refusals import (
    FOREIGN_KEY_VIOLATION,
    StepError,
    build_row_limit_error,
    collect_result_rows,
)
from dejima.model.changes import Row
from dejima.model.transactions import SHORT_LIMIT_PARAMETER, SHORT_LIMIT_SECONDS, StatementResult, Status
from dejima.rules.views.inspection import ViewInspector
from dejima.sql.catalog import Catalog
from dejima.sql.tokens import fold_name

_PROGRESS_INTERVAL_INSTRUCTIONS = 2000
_MAX_INLINE_PARAMETER_COUNT = 5000
"""SQLite compiles named parameters in quadratic time, and calls no progress handler meanwhile."""
_CAPTURE_ALLOWANCE_SECONDS = 20e-6


def _build_foreign_key_error() -> StepError:
    return StepError(*FOREIGN_KEY_VIOLATION, "FOREIGN KEY constraint failed")


class SqliteBackend:
    """Implements `Backend`, `SupportsBatches`, `SupportsForeignKeyDeferral` and `SupportsSerialChunks`."""

    def __init__(
        self, connection: apsw.Connection, filename: str, config: PeerConfig, settings: Settings
    ) -> None:
        installation.create_schema(connection, config)
        self.connection = connection
        self.store = SqliteStore(connection)
        self.catalog = installation.read_managed_catalog(connection, self.store.tables, config)
        tables = {name: self.store.tables[name] for name in self.catalog.tables}
        virtual_tables = map(fold_name, list_table_names(connection, "virtual", "shadow"))
        unmanaged_tables = self.catalog.unmanaged_tables.union(virtual_tables)
        installation.check_tables(self.store.tables, tables, config.file)
        self.layouts = {name: table.layout for name, table in tables.items()}
        self.origin_readers = installation.read_origin_readers(connection, config)
        self._tables = tables
        self._filename = filename
        self._peer = self._origin = config.name
        self._max_changed_rows = self._row_limit = settings.max_changed_rows
        self.spilled: ChunkList | None = None
        """If set, client statements move their operations here. A rollback loses them, and unsets it."""
        self.keeps_trial_open = False
        """While set, `end_trial` keeps the writes, and `begin_trial` reuses those that its base has."""
        self._has_complete_base = False
        self._client_state = ClientState(connection)
        self._cursor = connection.cursor()
        self._max_value_length = connection.limit(apsw.SQLITE_LIMIT_LENGTH)
        self._budget = MemoryBudget(0)
        """Of the operations and the view writes of the current step."""
        if is_first_start := not has_guards(connection):
            installation.check_encoding(connection, tables, config.file)
        self.formats = ColumnFormats(tables, self.stream_rows)
        self.formats.check_installation(config.file, is_first_start=is_first_start)
        self._capture = Capture(connection, tables, self.store.rowids, self._budget, self.formats)
        self.operations = self._capture.operations
        self._inspector = Inspector(connection, unmanaged_tables, self.store.index_triggers)
        has_deferred_keys = any(table.has_deferred_foreign_key for table in tables.values())
        self._orphan_queries = OrphanQueries(tables, is_deferred=True) if has_deferred_keys else None
        self._shared_views: triggers.SharedViews = {}
        self._undefined_views: triggers.SharedViews = {}
        self._view_writes: list[ViewWrite] | None = None
        self._savepoints: list[int] = []
        """The length of `operations` at each savepoint."""
        self._uses_sql_savepoints = self.has_forgotten_operations = False
        self._deadline: float | None = None
        """None while no statement runs, and 0.0 until a statement is first seen to run long."""

        connection.set_progress_handler(self._should_stop, _PROGRESS_INTERVAL_INSTRUCTIONS)
        connection.create_scalar_function(
            triggers.IS_CAPTURING_FUNCTION, lambda *_: self._capture.is_enabled, 0
        )
        connection.create_scalar_function(triggers.VIEW_WRITE_FUNCTION, self._record_view_write)
        connection.create_scalar_function(  # A migration must have the same result at the mirror.
            ORIGIN_FUNCTION, lambda *_: self._origin if self._capture.is_enabled else None, 0
        )
        for name, function in DECIMAL_FUNCTIONS.items():
            connection.create_scalar_function(name, function, deterministic=True)
        installation.copy_triggers(connection, self.catalog, tables, self._inspector, config.file)
        install_guards(connection, [*tables, *PROTOCOL_TABLES], config.name)
        self.schema = SchemaWatcher(connection, {*tables, *self.catalog.views})
        self._data_version = connection.data_version() - self.store.commit_count
        """Changes when another connection commits."""
        self.outside_commit_count = 0
        """How often a trial has found `_data_version` changed."""

    def reload_state(self) -> None:
        self.connection.pragma("writable_schema", "RESET")
        self.store.rowids.load_rowids()
        self.store.load_state()

    def create_view_inspector(self, catalog: Catalog) -> ViewInspector:
        return SqliteViewInspector(catalog)

    def define_shared_table(self, name: str, columns: dict[str, Any], select_sql: str) -> None:
        self.prepare_rule(select_sql)
        self.restore_shared_table(name, columns, select_sql, None)

    def restore_shared_table(
        self, name: str, columns: dict[str, Any], select_sql: str, description: None
    ) -> None:
        self._shared_views[name] = self._undefined_views[name] = (list(columns), select_sql)

    def define_named_views(self, sql: str) -> None:
        """Create the shared tables that `sql` names, outside any open trial: its rollback would drop them."""
        if not (names := triggers.list_named_views(sql, self._undefined_views)):
            return
        savepoints, operations = self._savepoints.copy(), self.operations.copy()
        is_in_trial, last_rowid = self.connection.in_transaction, self.connection.last_insert_rowid()
        self._roll_back_trial()
        try:
            for name in names:
                triggers.create_shared_view(self.connection, name, *self._undefined_views.pop(name))
            triggers.create_trigger_copies(self.connection, self.catalog, self._tables)
        finally:
            if is_in_trial:
                self._resume_trial(savepoints, operations)
                self.connection.set_last_insert_rowid(last_rowid)

    def prepare_rule(self, sql: str) -> str:
        return self._prepare_statement(sql, is_client_sql=False).sql

    def list_read_tables(self, sql: str) -> set[str]:
        """Return `InspectedStatement.read_tables` of a rule."""
        return self._prepare_statement(sql, is_client_sql=False).read_tables

    def prepare_client_statement(self, sql: str) -> InspectedStatement:
        check_casts(sql)
        return self._prepare_statement(sql, is_client_sql=True)

    def resolve_parameters(self, statement: InspectedStatement, parameters: dict[str, Any]) -> dict[str, Any]:
        return self.formats.convert_parameters(parameters) if TARGETS_PARAMETER in parameters else parameters

    def _prepare_statement(self, sql: str, *, is_client_sql: bool) -> InspectedStatement:
        try:
            self.define_named_views(sql)
            statement = self._inspector.inspect_statement(sql, is_client_sql=is_client_sql)
        except STATEMENT_ERRORS as error:
            raise translate_error(error, self.connection.filename, is_client_sql=is_client_sql) from None
        if not statement.is_query:
            statement.sql = rewrite_inserts(statement.sql, self._tables)
        return statement

    def begin_trial(self, base: Sequence[Any]) -> None:
        if self.operations:
            if self.keeps_trial_open and self._continue_trial(base):
                return
            self._roll_back_trial()
        try:
            self.store.begin_transaction()
            if (version := self.connection.data_version() - self.store.commit_count) != self._data_version:
                self.schema.check_schema()
                self._data_version = version
                self.outside_commit_count += 1
        except apsw.Error as error:
            raise translate_error(error, self.connection.filename, is_client_sql=False) from None
        if self.schema.problem:
            message = "the database schema has changed"
            raise StepError("schema_changed", message, self.schema.problem, Status.UNAVAILABLE)
        self.store.replayer.has_bypassed_foreign_keys = False
        if base:
            self.replay_operations(base)
        self._has_complete_base = True
        self.connection.limit(apsw.SQLITE_LIMIT_LENGTH, min(self._budget.max_bytes, self._max_value_length))
        self._capture.set_enabled(True)

    def _continue_trial(self, base: Sequence[Any]) -> bool:
        """Undo the operations after `base`, and return whether the open transaction now holds just `base`."""
        operations, count = self.operations, len(base)
        is_continued = 0 < count <= len(operations) and operations[count - 1] is base[-1]
        if is_continued and not has_index_statement(operations[count:]):  # Such a statement has no inverse.
            with suppress(StepError):
                self.replay_operations(
                    [(table, new, old) for table, old, new in reversed(operations[count:])]
                )
                del operations[count:]
                self._uses_sql_savepoints = True
                return True
        return False

    def end_trial(self) -> None:
        is_intact = self.connection.in_transaction and not self._savepoints and self._has_complete_base
        if not (self.keeps_trial_open and self.operations and is_intact):
            self._roll_back_trial()

    def _roll_back_trial(self) -> None:
        self._has_complete_base = False
        self.connection.limit(apsw.SQLITE_LIMIT_LENGTH, self._max_value_length)
        self._capture.set_enabled(False)
        self._savepoints.clear()
        self._uses_sql_savepoints = self.has_forgotten_operations = False
        self.operations.clear()
        self.formats.end_trial()
        if self.connection.in_transaction and not self.store.is_reserved:
            self._execute_command("ROLLBACK")

    def forget_operations(self) -> None:
        """The last operation stays, because a savepoint before any operation is not an SQL savepoint."""
        del self.operations[:-1]
        self._uses_sql_savepoints = self.has_forgotten_operations = True

    def set_origin(self, member: str) -> None:
        self._origin = member

    def push_savepoint(self) -> None:
        """Most trials undo nothing, so SQLite gets savepoints only after the first rollback."""
        self._savepoints.append(len(self.operations))
        if self._uses_sql_savepoints and self.operations:
            self._execute_command("SAVEPOINT step")

    def pop_savepoint(self) -> None:
        if self._savepoints.pop() and self._uses_sql_savepoints and self.connection.in_transaction:
            self._execute_command("RELEASE step")

    def rollback_to_savepoint(self) -> None:
        del self.operations[self._savepoints[-1] :]
        # RAISE(ROLLBACK), OR ROLLBACK and a timeout end the whole transaction.
        if self.operations and self._uses_sql_savepoints and self.connection.in_transaction:
            self._execute_command("ROLLBACK TO step")
        else:
            savepoints, operations = self._savepoints.copy(), self.operations.copy()
            self._roll_back_trial()
            self._resume_trial(savepoints, operations)

    def _resume_trial(self, savepoints: list[int], operations: list[Operation]) -> None:
        if self.spilled is not None and self.spilled.row_count:
            self.spilled = None
        try:
            self.begin_trial(())
            self._uses_sql_savepoints = True
            for operation_count in savepoints:
                self.replay_operations(operations[len(self.operations) : operation_count])
                self.push_savepoint()
            self.replay_operations(operations[len(self.operations) :])
        except StepError:
            # The caller's next rollback tries again. If that fails too, it ends the trial.
            self._roll_back_trial()
            self._savepoints += savepoints
            self.operations += operations
            raise

    def _execute_command(self, sql: str) -> None:
        try:
            self._cursor.execute(sql)
        except apsw.Error as error:
            raise translate_error(error, self.connection.filename, is_client_sql=False) from None

    def replay_operations(self, operations: Sequence[Operation]) -> None:
        self.operations.extend(operations)
        self.formats.record_replay(operations)
        self._capture.set_enabled(False)
        try:
            self.store.replayer.replay_operations(operations)
        except (ReplayError, apsw.ConstraintError) as error:
            message = "another transaction changed the rows of this one"
            raise StepError("conflict", message, str(error), Status.UNAVAILABLE) from None
        except apsw.Error as error:
            raise translate_error(error, self.connection.filename, is_client_sql=False) from None
        finally:
            self._capture.set_enabled(True)

    def fetch_rows(
        self, statement: str, parameters: Any, is_client_sql: bool = False, is_batch: bool = False
    ) -> list[Row]:
        has_short_limit = is_client_sql and SHORT_LIMIT_PARAMETER in parameters
        self._deadline = time.monotonic() + SHORT_LIMIT_SECONDS if has_short_limit else 0.0
        try:
            parameters = order_parameters(statement, parameters)
            cursor = (self._cursor.executemany if is_batch else self._cursor.execute)(statement, parameters)
            return collect_result_rows(cursor) if is_client_sql else self._budget.collect_rows(cursor)
        except apsw.InterruptError:
            raise self._build_limit_error() from None
        except STATEMENT_ERRORS as error:
            raise translate_error(error, self.connection.filename, is_client_sql=is_client_sql) from None
        finally:
            self._deadline = None
            if self._capture.unread_row is not None:
                self._complete_capture(is_client_sql)
            if self.formats.unlocked_choices and not is_client_sql:
                self.formats.lock_choices()
            if limit_error := self._capture.limit_error:
                self._capture.limit_error = None
                raise limit_error from None

    def execute_batch(self, calls: Sequence[tuple[str, Any]], are_independent: bool) -> None:
        for statement, run in groupby(calls, itemgetter(0)):
            self.fetch_rows(statement, self._iterate_parameters(run), is_batch=True)

    def _iterate_parameters(self, calls: Iterable[tuple[str, Any]]) -> Iterator[Any]:
        for _, parameters in calls:
            self._deadline = 0.0
            yield parameters

    def _complete_capture(self, is_client_sql: bool) -> None:
        try:
            self._capture.complete_operation()
        except STATEMENT_ERRORS as error:
            raise translate_error(error, self.connection.filename, is_client_sql=is_client_sql) from None

    def execute_client_statement(
        self, statement: InspectedStatement, parameters: dict[str, Any], target: str | None
    ) -> tuple[StatementResult, list[ViewWrite]]:
        view_writes: list[ViewWrite] = []
        self._view_writes = view_writes
        parameters = self._client_state.bind_values(statement, parameters)
        length_limit = None
        if statement.max_value_bytes:
            length_limit = self.connection.limit(apsw.SQLITE_LIMIT_LENGTH)
            self.connection.limit(apsw.SQLITE_LIMIT_LENGTH, min(length_limit, statement.max_value_bytes))
        try:
            fetch_rows = partial(self.fetch_rows, statement.sql, parameters, is_client_sql=True)
            may_block = statement.may_block or len(parameters) > _MAX_INLINE_PARAMETER_COUNT
            rows = waiting.run_in_thread(fetch_rows) if may_block else fetch_rows()
        finally:
            self._view_writes = None
            if self.formats.unlocked_choices:
                self.formats.lock_choices()
            if length_limit is not None:
                self.connection.limit(apsw.SQLITE_LIMIT_LENGTH, length_limit)
        row_count = len(rows) if statement.is_query else len(view_writes) or self.connection.changes()
        result = StatementResult(statement.columns, rows, row_count, statement.column_types)
        if not statement.is_query:
            self._client_state.record_write(result)
        return result, view_writes

    def _record_view_write(self, *arguments: Any) -> None:
        if self._view_writes is None:
            raise refusals.build_view_write_error()
        event, values = arguments[0], arguments[1:]
        self._budget.add_rows((values, values))  # They are copied to canonical rows.
        if event == "update":
            self._view_writes.append((values[: len(values) // 2], values[len(values) // 2 :]))
        else:
            self._view_writes.append((None, values) if event == "insert" else (values, None))

    def set_memory_limit(self, max_bytes: int) -> None:
        self._budget.max_bytes = max_bytes

    def set_row_limit(self, row_limit: int) -> None:
        """Each step begins with this call."""
        self._row_limit, self._budget.byte_count = row_limit, 0
        self._client_state.reset_values()

    def _count_changed_rows(self) -> int:
        spilled_count = self.spilled.row_count if self.spilled is not None else 0
        return spilled_count + len(self.operations) + len(self._view_writes or ())

    def _exceeds_row_limit(self) -> bool:
        return bool(self._savepoints) and self._count_changed_rows() - self._savepoints[0] > self._row_limit

    def _should_stop(self) -> bool:
        pause_time = time.monotonic()
        self.store.is_suspended = True
        waiting.yield_if_due()
        self.store.is_suspended = False
        if self._deadline is None:
            return False
        if self._deadline:
            self._deadline += time.monotonic() - pause_time
        if self.spilled is not None and self._view_writes is not None:
            operation_count = len(self.operations) or 1
            self.spilled.move_full_chunks(self.operations)
            if not self._view_writes:
                self._budget.byte_count = self._budget.byte_count * len(self.operations) // operation_count
        # Capturing rows does not count as the statement's time: `max_changed_rows` limits that.
        now = time.monotonic() - self._count_changed_rows() * _CAPTURE_ALLOWANCE_SECONDS
        if self._deadline == 0.0:
            self._deadline = now + refusals.STATEMENT_TIMEOUT_SECONDS
        return self._exceeds_row_limit() or now > self._deadline

    def _build_limit_error(self) -> StepError:
        if self._exceeds_row_limit():
            return build_row_limit_error(self._max_changed_rows)
        message = f"a statement exceeds the time limit of {refusals.STATEMENT_TIMEOUT_SECONDS:g} seconds"
        return StepError("statement_timeout", message, status=Status.INVALID)

    def run_deferred_triggers(self) -> None:
        """SQLite has none. Mark the step, so that its apply fires no replay copy of a trigger."""
        if not self.store.index_triggers:
            return
        operations = self.operations[self._savepoints[0] if self._savepoints else 0 :]
        has_trigger = any(
            name in self._tables and self._tables[name].definition.triggers for name, _, _ in operations
        )
        if (has_trigger or (self.spilled and self.spilled.row_count)) and not has_index_statement(operations):
            self.operations.append(EMPTY_INDEX_STATEMENT)

    def check_deferred_constraints(self, operations: Sequence[Operation]) -> None:
        if self._orphan_queries is None:
            return
        if self.store.replayer.has_bypassed_foreign_keys:
            self._check_orphans(self._orphan_queries, operations)
        elif self.connection.status(apsw.SQLITE_DBSTATUS_DEFERRED_FKS)[0]:
            raise _build_foreign_key_error()

    @contextmanager
    def defer_foreign_keys(self) -> Iterator[None]:
        start = len(self.operations)
        self.store.replayer.has_bypassed_foreign_keys = True  # Ending the deferral resets SQLite's count.
        self.connection.pragma("defer_foreign_keys", True)
        try:
            yield
        finally:
            self.connection.pragma("defer_foreign_keys", False)
        if may_be_restricted(self._tables, self.operations[start:]):
            raise _build_foreign_key_error()

    def check_foreign_keys(self, operations: Sequence[Operation]) -> None:
        self._check_orphans(OrphanQueries(self._tables, is_deferred=False), operations)

    def _check_orphans(self, queries: OrphanQueries, operations: Sequence[Operation]) -> None:
        if any(self.fetch_rows(sql, parameters) for sql, parameters in queries.list_queries(operations)):
            raise _build_foreign_key_error()

    def stream_rows(self, sql: str) -> Iterator[Row]:
        try:
            yield from self.connection.execute(sql, can_cache=False)
        except STATEMENT_ERRORS as error:
            raise translate_error(error, self.connection.filename, is_client_sql=False) from None

    def open_reader(self) -> Reader:
        return SqliteReader(
            self._filename, self._peer, self.catalog, self._shared_views, self.formats.list_uniform_columns()
        )
