"""Trial transactions on the writer's connection."""

import re
from collections.abc import Iterator, Sequence
from contextlib import closing
from functools import lru_cache, partial
from itertools import chain
from typing import Any

from msgspec import msgpack

from dejima.backends.mysql.catalog import MemberSchema
from dejima.backends.mysql.connection import Connection, ReplyTooLargeError, RequestTimeoutError, Result
from dejima.backends.mysql.errors import ServerError, translate_error
from dejima.backends.mysql.native_results import (
    NATIVE_MODE_PARAMETER,
    NativeMetadata,
    apply_client_modes,
    build_query_result,
)
from dejima.backends.mysql.own_tables import CAPTURE_TABLE
from dejima.backends.mysql.reader import MysqlReader
from dejima.backends.mysql.replay import BEGIN_REPLAY_SQL, END_REPLAY_SQL, ReplayError, execute_checked
from dejima.backends.mysql.schema_monitor import SchemaMonitor
from dejima.backends.mysql.shared_writes import list_view_writes
from dejima.backends.mysql.statements import PreparedStatement, SharedView, StatementCompiler
from dejima.backends.mysql.store import MysqlStore
from dejima.backends.mysql.values import NULL_FIELD
from dejima.backends.mysql.view_inspector import MysqlViewInspector
from dejima.config.model import PeerConfig
from dejima.engine import refusals, waiting
from dejima.engine.backend import Operation, ViewWrite
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.origin import find_origin_readers
from dejima.engine.refusals import TRANSACTION_TOO_LARGE, StepError
from dejima.errors import StorageError
from dejima.model.changes import Row
from dejima.model.transactions import SHORT_LIMIT_PARAMETER, SHORT_LIMIT_SECONDS, StatementResult, Status
from dejima.rules.views.inspection import ViewInspector
from dejima.sql.catalog import Catalog
from dejima.sql.errors import StatementError
from dejima.sql.text import quote_text

_STATEMENT_OVERHEAD_BYTES = 1 << 18
"""Bounds what the replay of a row needs besides its values, and what a request adds to a statement."""
_CAPTURE_PAGE_ROW_COUNT = 2000
_MAX_BATCH_COUNT = 100
"""The statements of one round trip share the time limit of one."""
_INSERT_ID_PATTERN = re.compile(r"(?i)\A\s*(insert|replace)|last_insert_id")


def _build_schema_error(detail: str) -> StepError:
    return StepError("schema_changed", "the database schema has changed", detail, Status.UNAVAILABLE)


def _encode_write_metadata(changes: Sequence[ViewWrite], generated_id: int) -> bytes:
    return msgpack.encode(NativeMetadata([], sum(old == new for old, new in changes), generated_id))


class MysqlBackend:
    """Implements `Backend` and `SupportsBatches`. The first statement of a trial begins its transaction."""

    def __init__(
        self, connection: Connection, schema: MemberSchema, config: PeerConfig, max_changed_rows: int
    ) -> None:
        self._max_value_bytes = (
            connection.fetch_value("SELECT @@max_allowed_packet") - _STATEMENT_OVERHEAD_BYTES
        )
        self.monitor = SchemaMonitor(connection, schema)
        self.store = MysqlStore(connection, schema.tables)
        self.catalog = schema.catalog
        self.layouts = {name: table.layout for name, table in schema.tables.items()}
        self.operations: list[Operation] = []
        self.origin_readers = find_origin_readers(config, (), self.catalog.dialect)
        self._schema = schema
        self._peer = self._origin = config.name
        self._shared_views: dict[str, SharedView] = {}
        self._compiler = StatementCompiler(
            self.catalog, schema.declared_names, self._shared_views, schema.is_mariadb
        )
        self._get_lookup = lru_cache(1024)(self._compile_statement)
        self._decoders = {
            name: [each.decode_field for each in table.codecs] for name, table in schema.tables.items()
        }
        self._max_changed_rows = self._row_limit = max_changed_rows
        self._budget = MemoryBudget(0)
        self._savepoints: list[int] = []
        """The length of `operations` at each savepoint."""
        self._sent_savepoint_count = 0
        """The server gets a savepoint only with the next write."""
        self._pending_commands: list[str] = []
        self._capture_id = 0
        """That of the last row that was read from `CAPTURE_TABLE`."""
        self._generated_id = 0
        """The `LAST_INSERT_ID()` that the last write of the MySQL port has set."""
        self.keeps_trial_open = False
        self._held_trial: tuple[int, Operation | None, int] = (0, None, 0)
        """For `MysqlStore.holds_trial`: its number of operations, the last one, and its `_capture_id`."""
        self._has_transaction = False
        self._failure: StepError | None = None
        """Why the transaction is lost. Each later statement of the trial raises it."""

    def create_view_inspector(self, catalog: Catalog) -> ViewInspector:
        return MysqlViewInspector(catalog)

    def define_shared_table(self, name: str, columns: dict[str, Any], select_sql: str) -> str:
        [sql] = self.prepare_rule(select_sql).texts
        self.restore_shared_table(name, columns, select_sql, sql)
        return sql

    def restore_shared_table(
        self, name: str, columns: dict[str, Any], select_sql: str, description: str
    ) -> None:
        self._shared_views[name] = SharedView(description, columns)

    def _compile_statement(self, sql: str) -> PreparedStatement:
        try:
            return self._compiler.compile_statement(sql)
        except StatementError as error:
            raise StepError("rule_failed", "a view or a rule is not supported", error.message) from None

    def prepare_rule(self, sql: str) -> PreparedStatement:
        if (statement := self._compile_statement(sql)).shared_event:
            raise refusals.build_view_write_error()
        text = quote_text("?".join(statement.texts))
        self._execute_request([f"PREPARE dejima_rule FROM {text}"], is_client_sql=False)
        return statement

    def prepare_client_statement(self, sql: str) -> PreparedStatement:
        try:
            return self._compiler.compile_statement(sql)
        except StatementError as error:
            raise StepError(error.code, error.message, status=Status.INVALID) from None

    def resolve_parameters(self, statement: PreparedStatement, parameters: dict[str, Any]) -> dict[str, Any]:
        return parameters

    def begin_trial(self, base: Sequence[Any]) -> None:
        if self.monitor.problem:
            raise _build_schema_error(self.monitor.problem)
        if self.store.connection.is_closed:
            self.store.check_connection()
        operation_count, last_operation, capture_id = self._held_trial
        if self.store.holds_trial and len(base) == operation_count and base[-1] is last_operation:
            self.store.holds_trial, self._has_transaction, self._capture_id = False, True, capture_id
            self.operations += base
        else:
            self.replay_operations(base)

    def end_trial(self) -> None:
        is_intact = not (self._failure or self._pending_commands or self._savepoints)
        if self.keeps_trial_open and self.operations and is_intact:
            self._held_trial = len(self.operations), self.operations[-1], self._capture_id
            self.store.holds_trial = True
        elif self._has_transaction:
            self.store.connection.send_rollback()
        self._has_transaction, self._failure = False, None
        self._sent_savepoint_count = self._capture_id = 0
        self._pending_commands.clear()
        self._savepoints.clear()
        self.operations.clear()

    def set_memory_limit(self, max_bytes: int) -> None:
        self._budget.max_bytes = max_bytes

    def set_row_limit(self, row_limit: int) -> None:
        self._row_limit, self._budget.byte_count = row_limit, 0

    def set_origin(self, member: str) -> None:
        self._origin = member

    def push_savepoint(self) -> None:
        self._savepoints.append(len(self.operations))

    def pop_savepoint(self) -> None:
        self._savepoints.pop()
        self._sent_savepoint_count = min(self._sent_savepoint_count, len(self._savepoints))

    def rollback_to_savepoint(self) -> None:
        depth, operation_count = len(self._savepoints), self._savepoints[-1]
        del self.operations[operation_count:]
        if self._sent_savepoint_count == depth:
            self._pending_commands.append(f"ROLLBACK TO s{depth}" if operation_count else "ROLLBACK")

    def _queue_savepoints(self) -> None:
        """ROLLBACK takes the place of a savepoint that precedes all operations."""
        for index in range(self._sent_savepoint_count, len(self._savepoints)):
            if self._savepoints[index]:
                self._pending_commands.append(f"SAVEPOINT s{index + 1}")
        self._sent_savepoint_count = len(self._savepoints)

    def _take_pending_commands(self) -> list[str]:
        if self._failure:
            raise self._failure
        self.store.release_trial()
        commands, self._pending_commands, self._has_transaction = self._pending_commands, [], True
        return commands

    def replay_operations(self, operations: Sequence[Operation]) -> None:
        if not operations:
            return
        self._queue_savepoints()
        commands = ((sql, None) for sql in (*self._take_pending_commands(), BEGIN_REPLAY_SQL))
        self.operations += operations
        self.store.is_replaying = True
        try:
            execute_checked(
                self.store.connection, chain(commands, self.store.replayer.list_statements(operations))
            )
        except StorageError as error:
            refusal = self._translate_error(error, is_client_sql=False)
            if isinstance(error, ReplayError) or refusal.status is not Status.UNAVAILABLE:
                message = "another transaction changed the rows of this one"
                refusal = StepError("conflict", message, str(error), Status.UNAVAILABLE)
            raise refusal from None

    def _translate_error(self, error: StorageError, *, is_client_sql: bool) -> StepError:
        """A deadlock rolls back the whole transaction, and a lock timeout or a lack of resources may."""
        refusal = translate_error(error, is_client_sql=is_client_sql)
        if refusal.status is Status.UNAVAILABLE and not isinstance(error, ReplayError):
            self._failure = refusal
        return refusal

    def _execute_request(
        self,
        statements: list[str],
        *,
        is_client_sql: bool,
        is_native: bool = False,
        has_short_limit: bool = False,
    ) -> list[Result]:
        """Return the results of `statements`, which follow the pending commands in one round trip.

        With `is_native`, the rows of the first stay encoded.
        """
        if (
            len(statements[0]) > self._max_value_bytes // 4
            and len(statements[0].encode()) > self._max_value_bytes
        ):
            raise self._build_packet_error("a statement with its parameters")
        commands = self._take_pending_commands() + [END_REPLAY_SQL] * self.store.is_replaying
        sql = ";".join(commands + statements)
        max_bytes = 2 * max(self._budget.max_bytes, refusals.MAX_RESULT_BYTES)  # Images are hexadecimal.
        timeout_seconds = SHORT_LIMIT_SECONDS if has_short_limit else refusals.STATEMENT_TIMEOUT_SECONDS
        try:
            native_index = len(commands) if is_native else None
            results = self.store.connection.execute(sql, timeout_seconds, max_bytes, native_index)
        except RequestTimeoutError:
            self._failure = StepError(
                "database_busy", "an earlier statement timed out", status=Status.UNAVAILABLE
            )
            message = f"a statement exceeds the time limit of {timeout_seconds:g} seconds"
            raise StepError("statement_timeout", message, status=Status.INVALID) from None
        except ReplyTooLargeError:
            raise (
                refusals.build_result_limit_error() if is_client_sql else self._budget.build_error()
            ) from None
        except StorageError as error:
            raise self._translate_error(error, is_client_sql=is_client_sql) from None
        self.store.is_replaying = False
        return results[len(commands) :]

    def _build_packet_error(self, subject: str) -> StepError:
        message = f"{subject} exceeds the database's max_allowed_packet"
        return StepError(TRANSACTION_TOO_LARGE, message, status=Status.INVALID)

    def _run_statement(self, statement: PreparedStatement, parameters: Any, *, is_client_sql: bool) -> Result:
        sql = statement.bind_parameters(parameters, self._origin)
        is_query = is_client_sql and not (statement.target or statement.shared_event)
        is_native = is_client_sql and NATIVE_MODE_PARAMETER in parameters
        execute = partial(
            self._execute_request, is_client_sql=is_client_sql, is_native=is_native and is_query
        )
        if statement.target is None and not statement.calls_functions:
            # A reader would not see the rows that an earlier function has written.
            has_short_limit = is_query and SHORT_LIMIT_PARAMETER in parameters and not self.operations
            return execute([sql], has_short_limit=has_short_limit)[0]
        self._queue_savepoints()
        statements = [sql, self._build_capture_query()]
        if is_native and statement.target:
            client_modes = str(parameters[NATIVE_MODE_PARAMETER])
            statements[0] = apply_client_modes(sql, client_modes, self._schema.is_mariadb)
            if _INSERT_ID_PATTERN.search(sql):  # `Result.insert_id` also reports an explicit key.
                self._pending_commands.append("DO LAST_INSERT_ID(0)")
                statements.append("SELECT LAST_INSERT_ID()")
        result, page, *id_results = execute(statements)
        self._generated_id = int(id_results[0].rows[0][0]) if id_results else 0
        self._capture_operations(page, [statement.target] if result.row_count else [])
        return result

    def execute_batch(self, calls: Sequence[tuple[PreparedStatement, Any]], are_independent: bool) -> None:
        for start in range(0, len(calls), _MAX_BATCH_COUNT):
            batch = calls[start : start + _MAX_BATCH_COUNT]
            texts = [statement.bind_parameters(parameters, self._origin) for statement, parameters in batch]
            if sum(map(len, texts)) > self._max_value_bytes // 4:
                for statement, parameters in batch:
                    self.fetch_rows(statement, parameters)
                continue
            self._queue_savepoints()
            *results, page = self._execute_request([*texts, self._build_capture_query()], is_client_sql=False)
            pairs = zip(batch, results, strict=True)
            self._capture_operations(
                page, [statement.target for (statement, _), each in pairs if each.row_count]
            )

    def _capture_operations(self, page: Result, targets: list[str | None]) -> None:
        """`page` is the result of the first capture query after statements that have written `targets`."""
        start = len(self.operations)
        while self._add_operations(page.rows):
            [page] = self._execute_request([self._build_capture_query()], is_client_sql=False)
        for table in {*targets} - {None, *(table for table, _, _ in self.operations[start:])}:
            raise _build_schema_error(f"table {table} lacks the peer's triggers: restart the peer")

    def _build_capture_query(self) -> str:
        return (
            f"SELECT id, table_name, old_image, new_image FROM {CAPTURE_TABLE} "
            f"WHERE id > {self._capture_id} ORDER BY id LIMIT {_CAPTURE_PAGE_ROW_COUNT}"
        )

    def _add_operations(self, rows: Sequence[Row]) -> bool:
        """Append a page of captured operations, and return whether another may follow."""
        for self._capture_id, table, old, new in rows:
            if new and len(new) > self._max_value_bytes:
                raise self._build_packet_error("twice the size of a row")
            operation = (table, self._decode_image(table, old), self._decode_image(table, new))
            self._budget.add_operation(operation)
            self.operations.append(operation)
        if self._savepoints and len(self.operations) - self._savepoints[0] > self._row_limit:
            raise refusals.build_row_limit_error(self._max_changed_rows)
        waiting.yield_if_due()
        return len(rows) == _CAPTURE_PAGE_ROW_COUNT

    def _decode_image(self, table: str, text: str | None) -> Row | None:
        if text is None:
            return None
        fields = zip(self._decoders[table], text.split(","), strict=True)
        return tuple([None if field == NULL_FIELD else decode(field) for decode, field in fields])

    def fetch_rows(self, statement: PreparedStatement | str, parameters: Any) -> list[Row]:
        prepared = self._get_lookup(statement) if isinstance(statement, str) else statement
        return self._budget.collect_rows(self._run_statement(prepared, parameters, is_client_sql=False).rows)

    def execute_client_statement(
        self, statement: PreparedStatement, parameters: dict[str, Any], target: str | None
    ) -> tuple[StatementResult, list[ViewWrite]]:
        start = len(self.operations)
        result = self._run_statement(statement, parameters, is_client_sql=True)
        is_native = NATIVE_MODE_PARAMETER in parameters
        if statement.shared_event:
            if len(result.rows) > self._row_limit:
                raise refusals.build_row_limit_error(self._max_changed_rows)
            self._budget.add_rows(result.rows)
            writes = list_view_writes(statement.shared_event, result.rows)
            write_result = statement.build_write_result((new or old for old, new in writes), len(writes))
            write_result.native_metadata = _encode_write_metadata(writes, 0) if is_native else b""
            return write_result, writes
        if statement.target is None:
            return build_query_result(result, is_native=is_native), []
        # No trigger can write the table of the statement that fires it. REPLACE also deletes rows.
        changes = [(old, new) for table, old, new in self.operations[start:] if table == statement.target]
        images = [new for _, new in changes if new] or [old for old, _ in changes if old]
        write_result = statement.build_write_result(images, result.row_count)
        write_result.last_insert_rowid = result.insert_id or None
        write_result.native_metadata = (
            _encode_write_metadata(changes, self._generated_id) if is_native else b""
        )
        return write_result, []

    def run_deferred_triggers(self) -> None:
        """The server has none."""

    def check_deferred_constraints(self, operations: Sequence[Operation]) -> None:
        """The server has none."""

    def stream_rows(self, sql: str) -> Iterator[Row]:
        [text] = self._compile_statement(sql).texts
        try:
            with closing(Connection(self.store.url)) as connection:
                yield from connection.stream_rows(text)
        except ServerError as error:
            raise translate_error(error, is_client_sql=False) from None

    def open_reader(self) -> MysqlReader:
        return MysqlReader(self.store.url, self._peer, self.catalog, self._compiler, self.store.position)
