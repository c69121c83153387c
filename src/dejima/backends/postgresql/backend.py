"""What the engine requires of a PostgreSQL database."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from functools import lru_cache
from typing import Any, cast

from msgspec import json

from dejima.backends.postgresql.apply.sequences import SEQUENCE_TABLE
from dejima.backends.postgresql.apply.store import PostgresqlStore
from dejima.backends.postgresql.catalog.schema import MemberSchema
from dejima.backends.postgresql.catalog.view_inspector import PostgresqlViewInspector
from dejima.backends.postgresql.errors import UNDEFINED_TABLE, ServerError, build_busy_error, translate_error
from dejima.backends.postgresql.inferred_types import resolve_repeated_parameters
from dejima.backends.postgresql.input_limit import OversizedRowError, OversizedStatements
from dejima.backends.postgresql.plan_choice import PlanChooser
from dejima.backends.postgresql.reader import PostgresqlReader
from dejima.backends.postgresql.scans import open_scan_transaction
from dejima.backends.postgresql.schema.triggers import VIEW_TARGET_MESSAGE
from dejima.backends.postgresql.statements import (
    Query,
    build_query,
    build_result,
    check_client_sql,
    describe_query,
)
from dejima.backends.postgresql.trials.capture import Spill, build_schema_error
from dejima.backends.postgresql.trials.deferred import DeferredConstraints
from dejima.backends.postgresql.trials.pool import RunnerPool
from dejima.backends.postgresql.trials.runner import TrialRunner
from dejima.backends.postgresql.trials.set_statements import build_set_query
from dejima.backends.postgresql.trials.state import TrialState
from dejima.backends.postgresql.values import check_shared_type, describe_parameter
from dejima.engine.backend import Operation, PlannedCall, ViewWrite
from dejima.engine.chunks.encoding import ChunkList
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.interface import Reader
from dejima.engine.refusals import StepError, build_view_write_error, collect_result_rows
from dejima.errors import StorageError
from dejima.model.changes import Row
from dejima.model.transactions import StatementResult, Status
from dejima.rules.views.inspection import ViewInspector
from dejima.sql.catalog import Catalog
from dejima.sql.templates import CACHE_SIZE
from dejima.sql.tokens import mask_constants, split_words

EAGER_VIEW_COUNT = 16
"""A connection may get further shared views only once a statement needs any."""

_current_state: ContextVar[TrialState | None] = ContextVar("trial_state", default=None)
_current_spill: ContextVar[Spill | None] = ContextVar("spill", default=None)
_get_state = cast(Callable[[], TrialState], _current_state.get)


def _translate_trial_error(error: StorageError, *, is_client_sql: bool) -> StepError:
    if isinstance(error, ServerError) and error.is_early_cancellation:
        return build_busy_error(str(error))
    return translate_error(error, is_client_sql=is_client_sql)


@contextmanager
def _translate_errors() -> Iterator[None]:
    try:
        yield
    except StorageError as error:
        raise _translate_trial_error(error, is_client_sql=False) from None


def _exclude_sequences(operations: Sequence[Any]) -> list[Operation]:
    return [operation for operation in operations if operation[0] != SEQUENCE_TABLE]


class PostgresqlBackend:
    """Implements `Backend` and most of its optional protocols. Each greenlet has its own trial."""

    def __init__(
        self, url: str, peer: str, schema: MemberSchema, store: PostgresqlStore, pool: RunnerPool
    ) -> None:
        self.store = store
        self.catalog = schema.catalog
        self.layouts = {name: table.layout for name, table in schema.tables.items()}
        self.origin_readers = schema.origin_readers
        self.current_state: ContextVar[TrialState | None] = _current_state
        self._url = url
        self._peer = peer
        self._schema = schema
        self._pool = pool
        self._view_shapes: set[str] = set()
        tables = schema.catalog.tables.values()
        self._has_collations = any(column.collation for table in tables for column in table.columns)
        self._oversized = OversizedStatements()
        self._deferred = DeferredConstraints(
            schema.tables, checks_all_deferrable=schema.may_defer_constraints
        )
        self.has_deferrable_exclusions = bool(self._deferred.exclusion_queries)
        self.is_replay_complete = not self._deferred.trigger_queries
        """Once a statement has returned, its server transaction holds nothing that replay cannot restore."""
        self._replay_query = build_query("SELECT")
        """It has no `read_tables`, so the server first gets all operations."""
        self._get_set_query = lru_cache(256)(build_set_query)
        self._needs_custom_plan = PlanChooser(schema.catalog).needs_custom_plan
        self._get_lookup_query = lru_cache(CACHE_SIZE)(
            lambda sql, count: Query(sql, range(count), needs_custom_plan=self._needs_custom_plan(sql))
        )

    @property
    def operations(self) -> list[Operation]:
        state = _current_state.get()
        return [] if state is None else state.operations

    @operations.setter
    def operations(self, operations: list[Operation]) -> None:
        self.operations[:] = operations

    def get_runner(self) -> TrialRunner:
        """Return the runner of the open trial."""
        runner = _current_state.get()
        assert isinstance(runner, TrialRunner)
        return runner

    def create_view_inspector(self, catalog: Catalog) -> ViewInspector:
        return PostgresqlViewInspector(catalog, lambda sql: self.fetch_rows(self.prepare_rule(sql), {}))

    def define_shared_table(self, name: str, columns: dict[str, Any], select_sql: str) -> list[int]:
        with _translate_errors(), self._pool.use_connection() as connection:
            type_oids = describe_query(connection, build_query(select_sql)).type_oids
            time_zone = (connection.libpq.parameter_status(b"TimeZone") or b"").decode()
            for (column, column_type), type_oid in zip(columns.items(), type_oids, strict=True):
                check_shared_type(column, column_type, type_oid, time_zone)
            # One view of a shape shows all errors but those of collations. Dropping 1,000 takes 0.4 s.
            shape = mask_constants(select_sql, self.catalog.dialect)
            is_hub = len(self._pool.shared_views) >= EAGER_VIEW_COUNT
            if is_hub and shape in self._view_shapes and not self._has_collations:
                self._pool.declare_shared_view(name, list(columns), select_sql, type_oids)
            else:
                self._pool.define_shared_view(name, list(columns), select_sql, type_oids)
                self._view_shapes.add(shape)
        return type_oids

    def restore_shared_table(
        self, name: str, columns: dict[str, Any], select_sql: str, description: list[int]
    ) -> None:
        self._pool.declare_shared_view(name, list(columns), select_sql, description)

    def prepare_rule(self, sql: str) -> Query:
        query = build_query(sql, needs_custom_plan=self._needs_custom_plan(sql))
        self.store.sequences.observe_sql(sql)
        if _current_state.get() is None:  # In a trial, its execution follows at once.
            if not self._pool.shared_views.keys().isdisjoint(split_words(sql, self.catalog.dialect)):
                self._pool.require_shared_views()
            with _translate_errors(), self._pool.use_connection() as connection:
                describe_query(connection, query)
        return query

    def declare_query(self, prepared: Query, read_tables: frozenset[str]) -> None:
        prepared.read_tables = read_tables

    def prepare_client_statement(self, sql: str) -> Query:
        check_client_sql(sql, self._schema.system_functions)
        self.store.sequences.observe_sql(sql)
        return build_query(sql, needs_custom_plan=self._needs_custom_plan(sql))

    def resolve_parameters(self, statement: Query, parameters: dict[str, Any]) -> dict[str, Any]:
        if not statement.repeated_indexes:
            return parameters
        return resolve_repeated_parameters(self._pool, statement, parameters)

    def build_hash_sql(self, columns: Sequence[str]) -> str:
        return f"pg_catalog.hashtext(CAST(ROW({', '.join(columns)}) AS pg_catalog.text)) & 65535"

    def check_writability(self) -> None:
        """Raise `StepError` if a commit could not be applied now."""
        if problem := self._pool.monitor.problem:
            raise build_schema_error(problem)
        if problem := self.store.problem:
            raise StepError("storage_failure", "the database takes no writes", problem, Status.UNAVAILABLE)

    def begin_trial(self, base: Sequence[Any]) -> None:
        try:
            _current_state.set(runner := self._pool.acquire_runner())
        except StorageError as error:
            raise _translate_trial_error(error, is_client_sql=False) from None
        if base:
            runner.operations += _exclude_sequences(base)
        if spill := _current_spill.get():
            runner.spill_operations(spill)

    def end_trial(self) -> None:
        if _current_state.get() is not None:
            runner = self.get_runner()
            _current_state.set(None)
            self._pool.release_runner(runner)

    def set_origin(self, member: str) -> None:
        is_own = member == self._peer
        _get_state().origin_setting = b"" if is_own else self._schema.origin_key + member.encode()

    def push_savepoint(self) -> None:
        state = _get_state()
        state.savepoints.append(len(state.operations))

    def rollback_to_savepoint(self) -> None:
        state = _get_state()
        state.truncate_operations(state.savepoints[-1])

    def pop_savepoint(self) -> None:
        state = _get_state()
        state.savepoints.pop()
        if not state.savepoints:
            state.end_step()

    def replay_operations(self, operations: Sequence[Operation]) -> None:
        state = _get_state()
        state.operations += _exclude_sequences(operations)
        if any(map(self._pool.monitor.needs_server_write, {operation[0] for operation in operations})):
            self.fetch_rows(self._replay_query, ())

    def fetch_rows(self, statement: Query | str, parameters: Any) -> list[Row]:
        if (state := _current_state.get()) is None:
            return self._fetch_committed_rows(statement, parameters)
        query = (
            self._get_lookup_query(statement, len(parameters)) if isinstance(statement, str) else statement
        )
        operation_count = len(state.operations)
        try:
            _, rows, _, view_writes = state.execute_query(
                query, parameters, state.budget.collect_rows if state.budget else None
            )
        except StorageError as error:
            step_error = self._translate_error(error, is_client_sql=False)
            if step_error.code == "invalid_value":
                self._name_invalid_column(query, parameters, operation_count, step_error)
            raise step_error from None
        if view_writes:
            raise build_view_write_error()
        query.has_succeeded = True
        return rows

    def announce_calls(self, calls: list[PlannedCall], on_miss: Callable[[Any], None] | None) -> None:
        """Undoing a sent call replays the earlier ones, which would lose their deferred triggers."""
        if len(calls) > 1 and self.is_replay_complete and not self._oversized.has_entries():
            state = _get_state()
            state.announced_calls, state.on_miss = calls, on_miss

    def execute_batch(self, calls: Sequence[tuple[Query, Any]], are_independent: bool) -> None:
        if are_independent and self._execute_as_set(calls):
            return
        state = _get_state()
        with _translate_errors():
            has_run = all(query.has_succeeded for query, _ in calls) and state.execute_batch(calls)
        for query, parameters in () if has_run else calls:
            self.fetch_rows(query, parameters)

    def fetch_batch(self, calls: Sequence[tuple[Query, Any]]) -> list[list[Row]] | None:
        """Run queries in a trial of their own, with the result of `TrialState.execute_batch`."""
        try:
            self.begin_trial(())
            runner = self.get_runner()
            runner.is_single_request = True
            with _translate_errors():
                return runner.execute_batch(calls)
        finally:
            self.end_trial()

    def _translate_error(self, error: StorageError, *, is_client_sql: bool) -> StepError:
        if (
            isinstance(error, ServerError)
            and error.sqlstate == UNDEFINED_TABLE
            and self._pool.require_shared_views()
        ):
            return build_busy_error(str(error))  # The protocol repeats the trial.
        if isinstance(error, ServerError) and error.primary_message == VIEW_TARGET_MESSAGE:
            return build_view_write_error()
        return _translate_trial_error(error, is_client_sql=is_client_sql)

    def _execute_as_set(self, calls: Sequence[tuple[Query, Any]]) -> bool:
        """Return False, with no effect, unless one statement can replace `calls` within its time limit."""
        first, operation_count = calls[0][0], len(self.operations)
        if any(query is not first for query, _ in calls) or not (set_query := self._get_set_query(first.sql)):
            return False
        rows = [[parameters[key] for key in first.keys] for _, parameters in calls]
        try:
            self.fetch_rows(set_query, [json.encode(rows).decode()])
        except StepError as error:
            if error.code != "statement_timeout":
                raise
            _get_state().truncate_operations(operation_count)
            return False
        return True

    def _fetch_committed_rows(self, statement: Query | str, parameters: Any) -> list[Row]:
        self.begin_trial(())
        try:
            runner = self.get_runner()
            runner.may_roll_back = runner.is_single_request = True
            return self.fetch_rows(statement, parameters)
        finally:
            self.end_trial()

    def _name_invalid_column(
        self, query: Query, parameters: Any, operation_count: int, error: StepError
    ) -> None:
        """The server does not name the column, so replace each with NULL until the error disappears."""
        for key in query.keys:
            if not str(key).startswith("new_") or parameters[key] is None:
                continue
            parameters = parameters | {key: None}
            _get_state().truncate_operations(operation_count)
            try:
                _get_state().execute_query(query, parameters)
            except StorageError as other_error:
                if str(other_error) == error.detail:
                    continue
            error.message = f"{describe_parameter(key)}: {error.message}"
            return

    def execute_client_statement(
        self, statement: Query, parameters: dict[str, Any], target: str | None
    ) -> tuple[StatementResult, list[ViewWrite]]:
        state = _get_state()
        state.remaining_statement_count -= 1
        self._oversized.check_statement((statement.sql, parameters))
        try:
            command, rows, row_count, view_writes = state.execute_query(
                statement, parameters, collect_result_rows
            )
        except OversizedRowError:
            self._oversized.add_statement((statement.sql, parameters))
            raise
        except StorageError as error:
            raise self._translate_error(error, is_client_sql=True) from None
        if any(name != target for name, _, _ in view_writes):
            raise build_view_write_error()
        statement.has_succeeded = True
        return build_result(command, rows, row_count), [write[1:] for write in view_writes]

    def set_memory_limit(self, max_bytes: int) -> None:
        self._pool.max_transaction_bytes = max_bytes

    @contextmanager
    def spill_operations(self, chunks: ChunkList) -> Iterator[None]:
        token = _current_spill.set(Spill(chunks) if self.is_replay_complete else None)
        try:
            yield
        finally:
            _current_spill.reset(token)

    def get_spilled_count(self) -> int:
        return spill.copied_count if (spill := _current_spill.get()) else 0

    def set_row_limit(self, row_limit: int) -> None:
        state = _get_state()
        state.row_limit, state.budget = row_limit, MemoryBudget(self._pool.max_transaction_bytes)

    @contextmanager
    def defer_exclusions(self) -> Iterator[None]:
        set_immediate, set_deferred = self._deferred.exclusion_queries
        with _get_state().hold_transaction():  # A replay would lose the pending checks.
            self.fetch_rows(set_deferred, ())
            yield
            self.fetch_rows(set_immediate, ())

    def run_deferred_triggers(self) -> None:
        for query in self._deferred.trigger_queries if self.operations else ():
            self.fetch_rows(query, ())

    def check_deferred_constraints(self, operations: Sequence[Operation]) -> None:
        if self._deferred.key_checks:
            for check, key in self._deferred.list_key_checks(operations):
                if self.fetch_rows(check.query, key):
                    raise StepError(*check.refusal)

    def stream_rows(self, sql: str) -> Iterator[Row]:
        """Use a connection of its own, so that trials can run during the scan."""
        with open_scan_transaction(self._url) as stream_rows:
            try:
                yield from stream_rows(sql)
            except ServerError as error:
                raise translate_error(error, is_client_sql=False) from None

    def open_reader(self) -> Reader:
        return PostgresqlReader(self._url, self._peer, self._schema, self._pool.shared_views, self.store)
