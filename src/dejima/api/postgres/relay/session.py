"""Serves one authenticated client. The peer decides where each transaction of its backend begins and ends."""

import asyncio
import re
import time
from contextlib import suppress
from dataclasses import dataclass, field

from dejima.api.context import ApiContext
from dejima.api.postgres import errors
from dejima.api.postgres.connection import SqlConnection
from dejima.api.postgres.errors import FatalError, SqlError, convert_refusal
from dejima.api.postgres.relay.channel import BackendLostError, Channel, RelayedError
from dejima.api.postgres.relay.commands import Command, Request, read_request, replace_sql, split_query
from dejima.api.postgres.relay.idempotency import get_responses
from dejima.api.postgres.relay.locking import merge_locks
from dejima.api.postgres.relay.prepared import Prepared, PreparedStatements
from dejima.api.postgres.relay.state import SessionState
from dejima.api.postgres.relay.transaction import (
    FAIL,
    ROLLBACK,
    Execution,
    RepeatedKeyError,
    Transaction,
)
from dejima.api.tokens import WRITE_ACCESS
from dejima.database.postgresql.sessions import guard
from dejima.database.postgresql.sessions.runner import RELEASE, ROLLBACK_TO, SAVEPOINT
from dejima.database.postgresql.sessions.statements import Kind, SessionStatement
from dejima.database.refusals import StepError
from dejima.sql import wire
from dejima.transactions import Status

REOPEN_POLL_SECONDS = 0.01
RETRY_TIMEOUT_SECONDS = 30.0
"""For this long, the peer repeats a transaction that loses conflicts before the client has seen a result."""

_READY = {status: wire.build_message(b"Z", bytes([status])) for status in b"ITE"}
_COMMIT, _READ_ONLY = wire.build_call(b"COMMIT"), wire.build_call(b"SET transaction_read_only = on")
_COMMIT_COMPLETE = wire.build_message(b"C", b"COMMIT\0")
_ENDING_KINDS = (Kind.COMMIT, Kind.ROLLBACK)
_COMMIT_PATTERN = re.compile(rb"(?:^|[;/\n])[ \t]*+(?:commit|end)\b", re.IGNORECASE)
_NO_TRANSACTION_WARNING = wire.build_message(
    b"N", b"SWARNING\0VWARNING\0C25P01\0Mthere is no transaction in progress\0\0"
)
_SNAPSHOT_FREE_KEYWORDS = ("begin", "start", "set", "reset", "show", "savepoint", "release", "lock", "")


@dataclass(slots=True)
class _RestartPoint:
    """Where, in the running request, the open transaction began."""

    command_index: int
    output_size: int
    flush_count: int
    key: str
    bindings: list[tuple[bytes, Prepared]] = field(default_factory=list)
    """The statements that it bound and did not parse."""
    conflict_time: float = 0.0
    """When its first run lost a conflict."""


class RelaySession:
    def __init__(self, context: ApiContext, client: SqlConnection) -> None:
        database = context.service.get_session_database()
        self._context = context
        self._service = context.service
        self._client = client
        self._has_write_token = client.access == WRITE_ACCESS
        self._backend = database.create_connection()
        self._backend.abort_transaction, self._backend.expire_rules = (
            self._abort_transaction,
            self._expire_rules,
        )
        self._channel = Channel(client, self._backend)
        self._state = SessionState(context, self._channel, database)
        self._statements = PreparedStatements(self._channel)
        self._transaction: Transaction | None = None
        self._restart_point: _RestartPoint | None = None
        self._is_abort_reported = False

    async def start(self, settings: dict[str, str]) -> tuple[bytes, int]:
        """Open the backend. Return its ParameterStatus messages and its process id, or raise `SqlError`."""
        await self._adopt_rules()
        database = self._state.database
        try:
            for name, value in settings.items():
                guard.check_setting(name, value)
            self._state.key.assign_value(settings.pop(guard.IDEMPOTENCY_KEY, ""), is_local=False)
            await self._backend.start_login(
                database.build_settings(settings, is_read_only=not self._has_write_token)
            )
            await self._channel.wait_until_ready()
            if await self._channel.run_calls(database.server_check_call):
                raise ConnectionError("it has restarted, and the peer has yet to recover")
        except StepError as error:
            raise self._convert_error(error) from None
        except (BackendLostError, OSError) as error:
            if self._backend.error is not None:
                raise RelayedError(self._backend.error) from None
            raise FatalError(errors.CANNOT_CONNECT_NOW, f"cannot connect to the database: {error}") from None
        return self._backend.take_output(), self._backend.process_id

    async def serve_queries(self) -> None:
        channel, backend, is_skipping = self._channel, self._backend, False
        try:
            while True:
                self._enter_idle_state()
                request = await read_request(self._client, is_skipping=is_skipping)
                if request is None:
                    return
                channel.is_idle = False
                if backend.is_running or backend.is_closed:
                    await channel.wait_until_ready()
                is_skipping = not await self._run_request(request) and not request.is_complete
                if self._transaction is not None:
                    self._transaction.forget_responses()
                if request.is_complete:
                    backend.output += _READY[wire.IDLE if self._transaction is None else backend.status]
                channel.is_idle = True
                await channel.flush_output()
        except BackendLostError:
            if self._transaction is None or not (
                self._transaction.is_implicit or self._transaction.is_committing
            ):
                self._client.write_data(backend.take_output())
            channel.close_client()

    def cancel_statement(self) -> None:
        """Cancel a running statement or a wait for the peer's locks. A commit cannot be canceled."""
        if self._channel.is_relaying:
            self._backend.cancel_request()
        elif self._transaction is not None and self._transaction.locks.is_waiting:
            self._transaction.abort(
                SqlError(errors.QUERY_CANCELED, "canceling statement due to user request")
            )

    def close(self) -> None:
        if self._transaction is not None and self._transaction.is_lent:
            self._transaction.on_outcome = self.close
            return
        if self._transaction is not None:
            self._transaction.locks.release_locks()
        self._state.database.close_connection(self._backend)

    def _enter_idle_state(self) -> None:
        self._channel.is_idle = True
        if self._transaction is not None and self._transaction.locks.error is not None:
            self._transaction.start_rollback()
        if self._backend.output or self._backend.is_closed:
            self._channel.handle_event()

    def _abort_transaction(self, message: str) -> bool:
        """Give the open transaction SQLSTATE 40001. Return False if that cannot release its server locks."""
        transaction = self._transaction
        if transaction is None or transaction.is_lent:
            return False
        if is_first := transaction.locks.error is None:
            transaction.abort(self._convert_error(StepError("conflict", message, status=Status.OVERLOADED)))
        return is_first or not self._channel.is_relaying

    def _expire_rules(self) -> None:
        """Release whatever could block a migration or depends on the old schema."""
        has_views = self._state.expire_views()
        if self._transaction is not None:
            self._abort_transaction("the peer's rules or schema changed")
        elif has_views and self._channel.is_idle and not self._backend.is_running:
            self._backend.send_calls(self._state.list_view_calls(set()))

    async def _run_request(self, request: Request) -> bool:
        """Run commands until one fails, and return whether none did."""
        commands, index, backend = request.commands, 0, self._backend
        self._restart_point, self._channel.request = None, request
        if commands and commands[-1].is_simple and commands[-1].sql is not None:
            request.script = commands[-1].sql
            commands[-1:] = split_query(commands[-1], backend.codec)
        last_index = len(commands) - 1
        while (
            last_index > 0 and commands[last_index].portal_name is None and not commands[last_index].is_simple
        ):
            last_index -= 1
        while True:
            try:
                if request.script and len(commands) > 1:
                    await self._check_syntax(request)
                while index < len(commands):
                    if self._transaction is None:
                        self._restart_point = _RestartPoint(
                            index, len(backend.output), self._channel.flush_count, self._state.key.value
                        )
                    await self._run_command(commands[index], request, is_last=index >= last_index)
                    index += 1
                if request.is_complete and self._transaction is not None and self._transaction.is_implicit:
                    await self._commit_implicitly(self._transaction)
                return True
            except FatalError:
                raise
            except (SqlError, StepError) as cause:
                error = await self._explain_error(self._convert_error(cause))
            if (point := await self._restart_transaction(error)) is None:
                await self._report_error(error, commands[index] if index < len(commands) else None)
                return False
            index = point.command_index

    async def _check_syntax(self, request: Request) -> None:
        """The server parses a whole Query first, so a syntax error prevents an earlier COMMIT too."""
        script, request.script = request.script, b""
        status = self._backend.status
        if status == wire.FAILED or not any(
            _COMMIT_PATTERN.search(each.sql or b"") for each in request.commands[:-1]
        ):
            return
        savepoint = [] if status == wire.IDLE else [SAVEPOINT]
        try:
            await self._channel.run_calls(*savepoint, wire.build_message(b"P", b"\0%b\0\0\0" % script))
        except RelayedError as error:
            if b"P" in error.fields:  # The complaint about several statements has no position.
                raise
        if savepoint:
            await self._channel.run_calls(ROLLBACK_TO, RELEASE)

    async def _run_command(self, command: Command, request: Request, *, is_last: bool) -> None:
        state, backend, transaction = self._state, self._backend, self._transaction
        if transaction is None and state.database.is_closed:
            await self._adopt_rules()
        prepared = self._statements.resolve_command(command, state.database)
        statement = prepared.statement
        if transaction is not None and transaction.locks.error is not None:
            self._check_abort(transaction, command, statement)
        if statement.keyword == "execute" or (statement.keyword == "explain" and statement.prepared_name):
            statement = self._statements.resolve_execute(statement, state.database)
        execution = Execution(command, prepared, statement, [], [])
        if backend.status == wire.FAILED:
            await self._statements.send_command(command, prepared)
        else:
            await self._run_statement(execution, is_alone=is_last and request.is_complete)
        if (transaction := self._transaction) is None:
            state.key.end_transaction(is_used=False)
        elif statement.kind in _ENDING_KINDS and command.execution:
            await self._end_transaction(is_committed=backend.completion == _COMMIT_COMPLETE)
            if backend.status != wire.IDLE:
                self._begin_transaction().options = transaction.options
                self._restart_point = None
        elif transaction.locks.error is not None and not self._is_abort_reported:
            raise transaction.locks.error
        elif statement.kind is Kind.ROLLBACK_TO:
            state.forget_uncommitted(ends_transaction=False)

    def _check_abort(self, transaction: Transaction, command: Command, statement: SessionStatement) -> None:
        """Report the abort once, and again to a client that tries to continue from a savepoint."""
        assert transaction.locks.error is not None
        if statement.kind is Kind.ROLLBACK:
            self._is_abort_reported |= bool(command.execution)
        elif statement.kind is Kind.ROLLBACK_TO or not self._is_abort_reported:
            transaction.is_committing = statement.kind is Kind.COMMIT and bool(command.execution)
            raise transaction.locks.error

    async def _run_statement(self, execution: Execution, *, is_alone: bool) -> None:
        """Run a command outside a failed transaction. With `is_alone`, only a Sync follows it."""
        command, statement, state = execution.command, execution.statement, self._state
        is_data = statement.kind is Kind.DATA
        if is_data and not self._service.is_ready():
            raise convert_refusal(self._context.queries.not_ready)
        if statement.shared_tables and not (
            state.has_views(statement.shared_tables) or execution.prepared.has_view_text
        ):
            await self._provide_shared_tables(execution)
        if not (command.execution or (is_data and command.arguments is not None)):
            return await self._prepare_statement(execution, is_alone=is_alone)
        if statement.kind is Kind.BEGIN:
            return await self._begin_explicitly(execution)
        transaction = self._transaction
        if transaction is None and (statement.may_write or not is_alone) and not statement.forbids_block:
            transaction = self._begin_transaction()
        if transaction is not None and self._backend.status == wire.IDLE:
            transaction.is_implicit = True
            self._backend.defer_begin()
        if transaction is not None or statement.assignments or statement.outcome_key:
            execution.values = await self._statements.decode_arguments(
                command, execution.prepared, state.database
            )
        has_effect = await self._check_statement(execution)
        if transaction is None:
            await self._statements.send_command(command, execution.prepared, execution.calls)
        else:
            transaction.has_effect |= has_effect
            transaction.holds_locks |= statement.holds_locks
            await self._run_in_transaction(transaction, execution)
        if command.execution:
            await self._record_statement(execution)

    async def _provide_shared_tables(self, execution: Execution) -> None:
        statement, shared_tables = execution.statement, self._state.database.shared_tables
        if self._transaction is None or self._backend.status == wire.IDLE:
            return await self._state.define_views(statement.shared_tables)
        self._transaction.locks.get_position()
        modes = await self._transaction.get_modes()
        if self._has_write_token and not modes.is_read_only:
            return await self._state.define_views(statement.shared_tables)
        if not modes.foreign_names.isdisjoint(shared_tables.list_words(statement.shared_tables)):
            raise guard.build_unsupported_error(
                "with this search_path, read the shared table once outside a read-only transaction"
            )
        if execution.command.sql is not None and statement.query:
            query = shared_tables.add_definitions(statement.query, statement.shared_tables)
            sql = execution.prepared.sql.replace(statement.query, query)
            replace_sql(execution.command, sql.encode(self._backend.codec, "surrogateescape"))
            execution.prepared.has_view_text = True

    async def _prepare_statement(self, execution: Execution, *, is_alone: bool) -> None:
        """Send a command that executes nothing yet."""
        if self._transaction is None and execution.command.arguments is not None and not is_alone:
            self._begin_transaction()  # The portal must outlast the Sync that ends each request of the peer.
        if (transaction := self._transaction) is not None:
            if self._backend.status == wire.IDLE:
                transaction.is_implicit = True
                self._backend.defer_begin()
            if execution.statement.keyword not in _SNAPSHOT_FREE_KEYWORDS:
                transaction.locks.get_position()
        await self._statements.send_command(execution.command, execution.prepared)

    async def _check_statement(self, execution: Execution) -> bool:
        """Apply the guards, add the calls that must precede the statement, and return its `has_effect`."""
        statement, state, backend = execution.statement, self._state, self._backend
        has_effect = statement.has_effect
        if not self._has_write_token:
            if statement.needs_write_token:
                raise SqlError(
                    errors.READ_ONLY_SQL_TRANSACTION, "cannot run this statement: the token is read-only"
                )
            if statement.kind is Kind.DATA and (
                backend.status != wire.IDLE or not backend.is_read_only_by_default()
            ):
                execution.calls.append(_READ_ONLY)
        if statement.assignments:
            has_effect |= state.check_assignments(
                statement, execution.values, has_write_token=self._has_write_token
            )
        if statement.temporary_targets:
            await state.check_temporary(statement.temporary_targets)
        if statement.reads_peer_settings or statement.outcome_key:
            execution.calls += await state.list_setting_calls(statement, execution.values)
        return has_effect

    async def _run_in_transaction(self, transaction: Transaction, execution: Execution) -> None:
        command, statement, point = execution.command, execution.statement, self._restart_point
        if not statement.is_repeatable:
            self._restart_point = None
        elif point is not None and command.sql is None and command.statement_name is not None:
            point.bindings.append((command.statement_name, execution.prepared))
        if statement.kind is Kind.DATA and self._has_write_token and statement.keyword != "lock":
            return await transaction.execute_statement(execution)
        needs_block = transaction.is_implicit and (statement.block_command or statement.kind in _ENDING_KINDS)
        if command.messages and (needs_block or statement.kind is Kind.COMMIT):
            await self._statements.send_command(command, execution.prepared, executes=False)
            command = Command(execution=command.execution)
        if needs_block and statement.block_command:
            message = f"{statement.block_command} can only be used in transaction blocks"
            raise SqlError(errors.NO_ACTIVE_SQL_TRANSACTION, message)
        if needs_block:
            self._backend.output += _NO_TRANSACTION_WARNING
        if statement.kind is Kind.COMMIT:
            transaction.is_committing = True
            if transaction.needs_vote():
                return await self._commit_explicitly(transaction, execution)
        elif statement.kind is Kind.SAVEPOINT:
            transaction.has_savepoints = True
        elif statement.transaction_modes:
            transaction.options += f"{statement.transaction_modes};"
        elif statement.kind is Kind.UTILITY and statement.keyword not in _SNAPSHOT_FREE_KEYWORDS:
            transaction.locks.get_position()
        transaction.has_unlocked_reads |= statement.transaction_modes.startswith("transaction snapshot")
        await self._statements.send_command(command, execution.prepared, execution.calls)

    async def _record_statement(self, execution: Execution) -> None:
        """Follow what a successful statement did to the session."""
        statement, state = execution.statement, self._state
        if statement.assignments:
            await state.record_assignments(statement, execution.values)
        if (
            statement.has_effect
            and (statement.may_write or statement.changes_objects)
            and statement.waits_for_locks
        ):
            state.forget_modes()
        if statement.kind is Kind.UTILITY:
            if statement.prepared_name is not None:
                self._statements.record_statement(statement, state.database)
            if statement.changes_objects:
                state.expire_views()

    def _begin_transaction(self) -> Transaction:
        self._is_abort_reported = False
        self._transaction = Transaction(self._context, self._channel, self._state, self._statements)
        return self._transaction

    async def _begin_explicitly(self, execution: Execution) -> None:
        transaction = self._transaction or self._begin_transaction()
        if modes := execution.statement.transaction_modes:
            transaction.options += f"{modes};"
        self._backend.ignored_notice_code = b"25001" if transaction.is_implicit else b""
        await self._statements.send_command(execution.command, execution.prepared)
        self._backend.ignored_notice_code, transaction.is_implicit = b"", False

    async def _commit_explicitly(self, transaction: Transaction, execution: Execution) -> None:
        begin_call = await self._state.fetch_begin_call() if execution.statement.is_chained else None
        await transaction.commit()
        if begin_call is not None:
            await self._channel.run_calls(begin_call)
        self._backend.completion = _COMMIT_COMPLETE
        self._backend.output += _COMMIT_COMPLETE

    async def _commit_implicitly(self, transaction: Transaction) -> None:
        if transaction.locks.error is not None:
            raise transaction.locks.error
        await (transaction.commit() if transaction.needs_vote() else self._channel.run_calls(_COMMIT))
        await self._end_transaction(is_committed=True)

    async def _end_transaction(self, *, is_committed: bool) -> None:
        """Forget the transaction, which the backend has ended."""
        transaction, self._transaction, state = self._transaction, None, self._state
        assert transaction is not None
        transaction.locks.release_locks()
        self._backend.capture.reset()
        self._statements.portals.clear()
        is_used = transaction.may_write or bool(transaction.locks.held)
        state.key.end_transaction(
            is_used=is_used or (not is_committed and (state.key.is_assigned or transaction.has_failed))
        )
        state.forget_uncommitted(ends_transaction=True)
        if state.needs_view_calls() and self._backend.status == wire.IDLE and not self._backend.is_closed:
            with suppress(
                RelayedError, BackendLostError
            ):  # The outcome of the transaction is what counts here.
                await state.define_views(frozenset())

    async def _restart_transaction(self, error: SqlError) -> _RestartPoint | None:
        """If a rerun can hide `error` from the client, prepare it and return where it starts."""
        point, previous = self._restart_point, self._transaction
        if point is None or previous is None or point.flush_count != self._channel.flush_count:
            return None
        is_repetition = isinstance(error, RepeatedKeyError)
        if not (is_repetition or error.is_conflict()):
            return None
        point.conflict_time = point.conflict_time or time.monotonic()
        age_seconds = time.monotonic() - point.conflict_time
        if age_seconds > RETRY_TIMEOUT_SECONDS or not all(
            self._statements.is_current(*each) for each in point.bindings
        ):
            return None
        await self._roll_back()
        await self._adopt_rules()
        self._backend.discard_output(point.output_size)
        point.bindings.clear()
        self._state.key.value = point.key
        transaction = self._begin_transaction()
        if isinstance(error, RepeatedKeyError):
            transaction.repeat_responses(error.results)
        else:
            transaction.locks.age_seconds, transaction.locks.inherited = age_seconds, previous.locks.held
            merge_locks(transaction.locks.inherited, previous.locks.inherited)
        return point

    async def _explain_error(self, error: SqlError) -> SqlError:
        """A repeated transaction may fail because its first run committed. Return the error to act on."""
        key, transaction = self._state.key.value, self._transaction
        if not (key and transaction and self._restart_point and isinstance(error, RelayedError)):
            return error
        outcome = await self._context.service.get_outcome(key)
        if outcome is not None and outcome.status is Status.PENDING:
            return errors.create_pending_error(outcome)
        if outcome is not None and get_responses(outcome.results) is not None:
            return RepeatedKeyError(outcome.results)
        return error

    async def _adopt_rules(self) -> None:
        """Wait while the peer reopens its database under other rules or another schema."""
        while self._state.database.is_closed:
            if (database := self._service.get_session_database()).is_closed:
                await asyncio.sleep(REOPEN_POLL_SECONDS)
            else:
                self._state.replace_database(database)

    async def _roll_back(self) -> None:
        if self._backend.status != wire.IDLE and not self._backend.is_closed:
            await self._channel.run_calls(ROLLBACK)
        await self._end_transaction(is_committed=False)

    async def _report_error(self, error: SqlError, command: Command | None) -> None:
        """Send `error`, and leave the backend as the server would have after an error of its own."""
        transaction, backend = self._transaction, self._backend
        if isinstance(error, RelayedError) and command is not None and b"P" in error.fields:
            error.fields[b"P"] = b"%d" % (int(error.fields[b"P"]) + command.script_offset)
        if (command is None or command.has_completed) and backend.output.endswith(backend.completion):
            del backend.output[len(backend.output) - len(backend.completion) :]
        if transaction is None:
            self._state.key.end_transaction(is_used=not isinstance(error, RelayedError))
        else:
            transaction.has_failed = True
            if (start := self._find_unparsable_start(error, command)) is not None:
                backend.discard_output(start)
            if (
                start is not None
                or transaction.is_implicit
                or transaction.is_committing
                or backend.status == wire.IDLE
            ):
                await self._roll_back()
            else:
                await self._fail_transaction(transaction)
        backend.output += error.encode_response()

    def _find_unparsable_start(self, error: SqlError, command: Command | None) -> int | None:
        """Return the output offset of a transaction that began in a Query with a syntax error."""
        point = self._restart_point
        if (
            isinstance(error, RelayedError)
            and error.fields.get(b"R") == b"scanner_yyerror"
            and command
            and command.is_simple
        ):
            return point.output_size if point and point.flush_count == self._channel.flush_count else None
        return None

    async def _fail_transaction(self, transaction: Transaction) -> None:
        if transaction.locks.error is not None:
            self._is_abort_reported = True
            transaction.start_rollback()
        elif self._backend.status != wire.FAILED:
            self._backend.send_calls([FAIL])
        await self._channel.wait_until_ready()
        if not transaction.has_savepoints:
            transaction.locks.release_locks()

    def _convert_error(self, error: SqlError | StepError) -> SqlError:
        if isinstance(error, StepError):
            return convert_refusal(error.build_refusal(self._service.name))
        if isinstance(error, RelayedError) and self._transaction is not None and not self._is_abort_reported:
            return self._transaction.locks.error or error  # The abort has canceled the statement.
        return error
