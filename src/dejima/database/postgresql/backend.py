"""What the engine requires of a PostgreSQL database."""

from collections.abc import Iterator, Sequence
from functools import cache
from typing import Any

from dejima.changes import Row
from dejima.database.backend import Operation, ViewWrite
from dejima.database.interface import Reader
from dejima.database.postgresql.capture import build_schema_error
from dejima.database.postgresql.connection import Connection
from dejima.database.postgresql.deferred import DeferredConstraints
from dejima.database.postgresql.errors import ServerError, translate_error
from dejima.database.postgresql.reader import PostgresqlReader, SharedViews
from dejima.database.postgresql.scans import open_scan_transaction
from dejima.database.postgresql.schema import MemberSchema
from dejima.database.postgresql.statements import (
    Query,
    build_query,
    build_result,
    check_client_sql,
    create_shared_view,
    describe_query,
)
from dejima.database.postgresql.store import PostgresqlStore
from dejima.database.postgresql.trials import TrialRunner
from dejima.database.postgresql.values import check_shared_type, describe_parameter
from dejima.database.refusals import StepError, collect_result_rows
from dejima.transactions import StatementResult


class PostgresqlBackend:
    """Implements `Backend`."""

    def __init__(
        self,
        url: str,
        peer: str,
        connection: Connection,
        schema: MemberSchema,
        store: PostgresqlStore,
        max_changed_rows: int,
    ) -> None:
        self.store = store
        self.catalog = schema.catalog
        self.layouts = {name: table.layout for name, table in schema.tables.items()}
        self.has_schema_changed = False
        self.remaining_statement_count = 0
        """The client statements that the trial has yet to run. They must all see the same `now()`."""
        self._url = url
        self._peer = peer
        self._schema = schema
        self._connection = connection
        self.runner = TrialRunner(connection, schema, store.replayer, max_changed_rows)
        self._transaction = self.runner.transaction
        self.operations = self._transaction.operations
        self._deferred = DeferredConstraints(schema.tables)
        self.can_run_ahead = not (self._deferred.trigger_queries or schema.can_undo_writes)
        """Once a statement has returned, its server transaction holds nothing that replay cannot restore."""
        self._shared_views: SharedViews = {}
        self._has_unchecked_replay = False
        self._get_lookup_query = cache(lambda sql, parameter_count: Query(sql, range(parameter_count)))

    def define_shared_table(self, name: str, columns: dict[str, Any], select_sql: str) -> None:
        type_oids = describe_query(self._connection, self.prepare_rule(select_sql)).type_oids
        time_zone = (self._connection.libpq.parameter_status(b"TimeZone") or b"").decode()
        for (column, column_type), type_oid in zip(columns.items(), type_oids, strict=True):
            check_shared_type(column, column_type, type_oid, time_zone)
        create_shared_view(self._connection, name, columns, select_sql)
        self.runner.view_type_oids[name] = type_oids
        self._shared_views[name] = (list(columns), select_sql)

    def prepare_rule(self, sql: str) -> Query:
        query = build_query(sql)
        query.is_lookup = sql.startswith("SELECT")
        if not self.runner.is_in_trial:  # In a trial, its execution follows at once.
            self.runner.prefetch_trials(())
            try:
                describe_query(self._connection, query)
            except ServerError as error:
                raise translate_error(error, is_client_sql=False) from None
        return query

    def prepare_client_statement(self, sql: str) -> Query:
        check_client_sql(sql, self._schema.system_functions)
        return build_query(sql)

    def begin_trial(self, base: Sequence[Any]) -> None:
        if self.has_schema_changed:
            raise build_schema_error()
        self.runner.begin_trial(base)

    def end_trial(self) -> None:
        self._has_unchecked_replay = False
        self.runner.end_trial()

    def push_savepoint(self) -> None:
        self._transaction.savepoints.append(len(self.operations))
        if len(self._transaction.savepoints) == 1:
            self.runner.begin_step()

    def rollback_to_savepoint(self) -> None:
        self._transaction.truncate_operations(self._transaction.savepoints[-1])

    def pop_savepoint(self) -> None:
        self._transaction.savepoints.pop()
        if not self._transaction.savepoints:
            self.runner.end_step()

    def replay_operations(self, operations: Sequence[Operation]) -> None:
        self.operations += operations
        self._has_unchecked_replay = True

    def fetch_rows(self, statement: Query | str, parameters: Any) -> list[Row]:
        query = (
            self._get_lookup_query(statement, len(parameters)) if isinstance(statement, str) else statement
        )
        operation_count = len(self.operations)
        may_roll_back = self.can_run_ahead and not self.remaining_statement_count
        self._has_unchecked_replay = False
        try:
            _, rows, _, view_writes = self.runner.execute_query(query, parameters, may_roll_back)
        except ServerError as error:
            step_error = translate_error(error, is_client_sql=False)
            if step_error.code == "invalid_value":
                self._name_invalid_column(query, parameters, operation_count, step_error)
            raise step_error from None
        finally:
            if not self.runner.is_in_trial:
                self.runner.end_trial()
        if view_writes:
            raise StepError(
                "rule_failed", "a rule or a trigger writes a shared table instead of a base table"
            )
        query.has_succeeded = True
        return rows

    def _name_invalid_column(
        self, query: Query, parameters: Any, operation_count: int, error: StepError
    ) -> None:
        """The server does not name the column, so replace each with NULL until the error disappears."""
        for key in query.keys:
            if not str(key).startswith("new_") or parameters[key] is None:
                continue
            parameters = parameters | {key: None}
            self._transaction.truncate_operations(operation_count)
            try:
                self.runner.execute_query(query, parameters, may_roll_back=False)
            except ServerError as other_error:
                if str(other_error) == error.detail:
                    continue
            error.message = f"{describe_parameter(key)}: {error.message}"
            return

    def execute_client_statement(
        self, statement: Query, parameters: dict[str, Any]
    ) -> tuple[StatementResult, list[ViewWrite]]:
        self.remaining_statement_count -= 1
        may_roll_back = self.can_run_ahead and not self.remaining_statement_count
        self._has_unchecked_replay = False
        try:
            command, rows, row_count, view_writes = self.runner.execute_query(
                statement, parameters, may_roll_back, collect_result_rows
            )
        except ServerError as error:
            raise translate_error(error, is_client_sql=True) from None
        return build_result(command, rows, row_count), view_writes

    def set_row_limit(self, row_limit: int) -> None:
        self.runner.capture.row_limit = row_limit

    def run_deferred_triggers(self) -> None:
        for query in self._deferred.trigger_queries if self._transaction.is_open else ():
            self.fetch_rows(query, ())

    def check_deferred_constraints(self, operations: Sequence[Operation]) -> None:
        if self._deferred.key_checks:
            for check, key in self._deferred.list_key_checks(operations):
                if self.fetch_rows(check.query, key):
                    raise StepError(*check.refusal)
        if self._has_unchecked_replay:
            self.fetch_rows("SELECT 1", ())

    def stream_rows(self, sql: str) -> Iterator[Row]:
        """Use a connection of its own, so that trials can run during the scan."""
        with open_scan_transaction(self._url) as stream_rows:
            try:
                yield from stream_rows(sql)
            except ServerError as error:
                raise translate_error(error, is_client_sql=False) from None

    def open_reader(self) -> Reader:
        return PostgresqlReader(self._url, self._peer, self._schema, self._shared_views, self.store)
