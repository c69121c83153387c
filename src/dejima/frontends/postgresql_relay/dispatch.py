"""Runs one command at a time, and decides where each transaction of the backend begins and ends.

Whatever may write runs inside a transaction block, and only a COMMIT that the peer allows reaches the server.
"""

import asyncio
import math
import re
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property, partial

from dejima.backends.postgresql.sessions import calls, guard
from dejima.backends.postgresql.sessions.database import SessionDatabase, build_ended_session_error
from dejima.backends.postgresql.sessions.drawn_keys import LockedTableError
from dejima.backends.postgresql.sessions.encodings import encode_losslessly
from dejima.backends.postgresql.sessions.held_cursors import build_stored_cursor
from dejima.backends.postgresql.sessions.statements import DEFERRED_WORK, Kind, SessionStatement
from dejima.errors import DatabaseUnavailableError
from dejima.frontends.context import RelayContext
from dejima.frontends.limits import MAX_IDEMPOTENCY_KEY_BYTES
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import FatalError, SqlError, check_outcome, convert_refusal
from dejima.frontends.postgresql_relay.channel import BackendLostError, Channel, RelayedError, T
from dejima.frontends.postgresql_relay.commands import (
    MAX_INLINE_SQL_BYTES,
    Command,
    predict_bind_response,
    replace_sql,
)
from dejima.frontends.postgresql_relay.commit import Committer
from dejima.frontends.postgresql_relay.hot_rows import HotRowWriter
from dejima.frontends.postgresql_relay.indexes import capture_index_command
from dejima.frontends.postgresql_relay.lifecycle import Event
from dejima.frontends.postgresql_relay.pooled_settings import takes_snapshot
from dejima.frontends.postgresql_relay.prepared import PortalExecution, Prepared, PreparedStatements
from dejima.frontends.postgresql_relay.set_sequences import SetSequenceLogger
from dejima.frontends.postgresql_relay.state import SessionState
from dejima.frontends.postgresql_relay.transaction import Transaction, refuse_shared_write
from dejima.frontends.tokens import WRITE_ACCESS
from dejima.model.transactions import Refusal, Status
from dejima.runtime.service import SessionService
from dejima.sql import wire
from dejima.sql.text import quote_name

_RAISED_LEVEL = "isolation level repeatable read"
_BEGIN_COMPLETE, _COMMIT_COMPLETE, _NOTIFY_COMPLETE, _SET_COMPLETE = (
    wire.build_message(b"C", tag) for tag in (b"BEGIN\0", b"COMMIT\0", b"NOTIFY\0", b"SET\0")
)
_CLEANUP_TAGS = {"close": b"CLOSE CURSOR\0", "release": b"RELEASE\0", "rollback": b"ROLLBACK\0"}
"""By keyword, for the commands whose cursor or savepoint an abort has removed."""
_NO_TRANSACTION_WARNING = wire.build_message(
    b"N", b"SWARNING\0VWARNING\0C25P01\0Mthere is no transaction in progress\0\0"
)
_ENDING_KINDS = (Kind.COMMIT, Kind.ROLLBACK)
_SNAPSHOT_FREE_KEYWORDS = ("begin", "start", "set", "reset", "show", "savepoint", "release", "lock", "")


async def wait_for_database(service: SessionService) -> SessionDatabase:
    try:
        return await service.wait_for_session_database()
    except DatabaseUnavailableError as error:
        raise FatalError(errors.CANNOT_CONNECT_NOW, f"cannot connect to the database: {error}") from None


def _is_cleanup(command: Command, statement: SessionStatement) -> bool:
    """Return whether `command` only releases something. The server never fails one with a conflict."""
    is_rollback = statement.kind in (Kind.ROLLBACK, Kind.ROLLBACK_TO)
    return is_rollback or bool(command.closed_name) or statement.keyword in ("close", "deallocate", "release")


def _may_run_pending_work(statement: SessionStatement) -> bool:
    """Return whether `statement` may advance a cursor or fire a deferred trigger."""
    runs_code = statement.runs_unknown_code or statement.calls_volatile_code
    return runs_code or statement.keyword in ("fetch", "move") or statement.query == DEFERRED_WORK.query


class Dispatcher:
    """Its coroutines raise `SqlError` or `StepError` for an error that the client must get."""

    def __init__(self, context: RelayContext, channel: Channel, state: SessionState) -> None:
        self.transaction: Transaction | None = None
        self.may_write = False
        """The statement of the last command may write."""
        self.statements = PreparedStatements(channel, state.descriptions)
        self.committer = Committer(context, channel, state)
        self.sequence_logger = SetSequenceLogger(context.service, channel)
        self._hot_rows = HotRowWriter(context.service, channel, state, self.statements, self.committer)
        self._context = context
        self._service = context.service
        self._channel = channel
        self._backend = channel.backend
        self._state = state
        self._partial_copy_pattern: re.Pattern[str] | None = None
        """The one that was in effect during the open transaction."""
        self._may_notify = False
        """A read-only token has run a statement with `may_notify` in the open transaction."""
        self._reads_keys_in_session = False
        """A search for stored keys has met a table lock during the open transaction."""
        self._pending_sequences = set[str]()
        """The sequences of shared keys that its cursors and deferred triggers may still advance."""

    @cached_property
    def _has_write_token(self) -> bool:
        """A client with its own role counts as having one, once it has logged in."""
        return self._channel.client.access == WRITE_ACCESS

    async def run_command(self, command: Command, *, is_alone: bool) -> None:
        """With `is_alone`, nothing that needs a transaction follows `command` before Sync."""
        if not self._service.is_current():
            await self._service.wait_until_current()
        state, backend, transaction = self._state, self._backend, self.transaction
        if transaction is None and state.database.is_closed:
            await self.adopt_rules()
        if command.sql is not None and len(command.sql) > MAX_INLINE_SQL_BYTES:
            prepared = await asyncio.to_thread(self._analyze_command, command)
        else:
            prepared = self.statements.resolve_command(command, state.database)
        statement = prepared.statement
        self.may_write = statement.may_write
        if statement.is_ordinary and self.needs_no_checks(command, statement):
            if transaction is None:
                if is_alone and statement.is_plain_query:
                    return await self.statements.send_command(command, prepared)
            elif transaction.is_interactive():
                return await transaction.run_ordinary_statement(
                    PortalExecution(command, prepared, statement, [], [])
                )
        elif transaction is None and self._answer_without_backend(command, statement, is_alone=is_alone):
            return
        is_cleanup = _is_cleanup(command, statement)
        if transaction is not None:
            self._channel.is_cleaning_up = is_cleanup and not transaction.lifecycle.is_implicit()
        if transaction is not None and transaction.locks.error is not None:
            transaction.check_abort(statement.kind, executes=bool(command.execution))
            if (
                self._channel.is_cleaning_up
                and statement.kind is not Kind.ROLLBACK
                and statement.keyword in _CLEANUP_TAGS
            ):
                return await self._clean_up_after_abort(transaction, command, prepared)
        if transaction is not None and not is_cleanup and statement.kind is not Kind.COMMIT:
            await self._check_partial_copy(transaction)
        if statement.execute_arguments is not None:
            statement = self.statements.resolve_execute(statement, state.database)
        if (
            statement.sequence_setter_names
            and command.execution
            and self._has_write_token
            and not (statement.changes_schema or (transaction and transaction.migration))
        ):
            self.sequence_logger.add_statement(statement)
        next_keys, drawn_keys = dict[str, int](), state.database.drawn_keys
        sequence_names = list[str]()
        if (command.execution or command.arguments is not None) and self._has_write_token:
            sequence_names = drawn_keys.list_sequences(statement)
            if _may_run_pending_work(statement):
                sequence_names = sorted(self._pending_sequences.union(sequence_names))
        if command.execution and sequence_names and not statement.changes_schema:
            next_keys = await self._find_next_stored_keys(sequence_names)
            is_alone &= not next_keys  # Only a statement in a transaction block can run again.
        if statement.is_unmanaged and self._has_write_token:
            if transaction is None and is_alone and not statement.may_write:
                return await self.statements.send_command(command, prepared)
            if transaction is None and is_alone and not await state.key.fetch_value():
                await self.statements.send_command(command, prepared)
                return state.key.mark_empty()
        elif statement.kind is Kind.DATA:
            if not self._service.is_ready():
                raise convert_refusal(self._context.queries.not_ready)
            if (
                refusal := self._service.find_read_refusal(statement.query or f"SELECT {prepared.sql}")
            ) is not None:
                raise convert_refusal(refusal)
        if transaction is None and is_alone and statement.is_plain_query and self._has_write_token:
            return await self.statements.send_command(command, prepared)
        if backend.status == wire.FAILED:
            await self.statements.check_failed_portal(command)
            await self.statements.send_command(command, prepared)
        else:
            await self._run_statement(
                PortalExecution(command, prepared, statement, [], []), is_alone=is_alone
            )
        if next_keys:
            await self._run_key_check(partial(drawn_keys.check_sequences, next_keys))
        if (transaction := self.transaction) is None:
            return
        self._pending_sequences.update(sequence_names)
        if statement.kind in _ENDING_KINDS and command.execution:
            await self.end_explicitly(transaction, is_chained=statement.is_chained)
        elif transaction.locks.error is not None and not (
            transaction.lifecycle.is_abort_reported() or is_cleanup
        ):
            raise transaction.locks.error
        elif statement.savepoint_name and command.execution:
            transaction.record_savepoint_command(statement)
        elif (
            command.execution
            and not transaction.lifecycle.is_implicit()
            and self._may_become_read_only(statement)
        ):
            await self._raise_isolation(transaction)

    def needs_no_checks(self, command: Command, statement: SessionStatement) -> bool:
        """Return whether `command` runs the whole ordinary `statement`, and nothing restricts it now."""
        return bool(
            command.execution
            and (command.arguments is not None or command.is_simple)
            and self._has_write_token
            and (statement.is_unmanaged or self._service.is_ready())
            and self._service.get_partial_copy_pattern() is None
            and (self._partial_copy_pattern is None or self.transaction is None)
            and not self._state.database.drawn_keys.list_sequences(statement)
        )

    def _answer_without_backend(
        self, command: Command, statement: SessionStatement, *, is_alone: bool
    ) -> bool:
        """Outside a transaction, answer a BEGIN or a SET of the key that cannot fail, or return False."""
        if statement.assigned_key:
            return is_alone and self.defer_key(command, statement.assigned_key)
        if not (statement.is_bare and command.execution and (is_alone or command.is_simple)):
            return False
        if is_deferred := self.defer_begin(command):
            self.begin_transaction().lifecycle.advance_block(Event.BEGIN)
        return is_deferred

    def defer_key(self, command: Command, key: str) -> bool:
        """Answer the SET `command` and send `key` with the next request, or return False."""
        if not (command.is_simple and key.isascii() and len(key) <= MAX_IDEMPOTENCY_KEY_BYTES):
            return False
        self._state.key.assign_value(key)
        self._backend.output += _SET_COMPLETE
        return True

    def defer_begin(self, command: Command) -> bool:
        """Answer the bare BEGIN `command` and send it with the next request, or return False."""
        if self._is_read_only_by_default() or (bind_response := predict_bind_response(command)) is None:
            return False
        self._backend.defer_begin()
        self._backend.output += bind_response + _BEGIN_COMPLETE
        return True

    async def _find_next_stored_keys(self, names: list[str]) -> dict[str, int]:
        """Only the transaction that has locked a table can read its keys. Any other one gets a conflict."""
        find_keys = partial(self._state.database.drawn_keys.find_next_stored_keys, names)
        if self._backend.status == wire.FAILED:
            return {}
        if self._backend.status == wire.IN_TRANSACTION:
            [[read_only]] = await self._channel.run_calls(calls.SHOW_READ_ONLY)
            if read_only == b"on":  # The server refuses `nextval`.
                return {}
        if not self._reads_keys_in_session:
            with suppress(LockedTableError):
                return await self._run_key_check(find_keys)
        transaction = self.transaction or self.begin_transaction()  # Only a transaction can run again.
        if self._backend.status == wire.IN_TRANSACTION:
            self._reads_keys_in_session = True
            transaction.locks.get_position()
            with suppress(LockedTableError):
                return await self._run_key_check(partial(find_keys, self._backend))
        else:
            transaction.lifecycle.advance_block(Event.BEGIN_IMPLICITLY)
        message = "another transaction locks a shared table whose keys this statement generates"
        raise convert_refusal(Refusal(Status.OVERLOADED, "conflict", message, self._service.name))

    async def _run_key_check(self, call: Callable[[], T]) -> T:
        async with self._state.database.drawn_keys.lock:
            if self._state.database.is_closed:
                raise build_ended_session_error()
            return await self._channel.run_in_lane(call)

    def _is_read_only_by_default(self) -> bool:
        default = self._backend.parameters.get(b"default_transaction_read_only")
        return default == b"on" or not self._has_write_token

    def _may_become_read_only(self, statement: SessionStatement) -> bool:
        if statement.kind is Kind.BEGIN and self._is_read_only_by_default():
            return True
        is_setting = statement.kind is Kind.UTILITY and "transaction_read_only" in statement.names
        return is_setting or "only" in statement.transaction_modes

    async def _raise_isolation(self, transaction: Transaction) -> None:
        """Give a block that takes no locks one snapshot, unless it names its isolation level itself."""
        can_change = transaction.locks.snapshot_position is None and not transaction.effects.has_savepoints
        if "isolation" in transaction.options or (self._has_write_token and not can_change):
            return
        [isolation], [read_only] = await self._channel.run_calls(calls.SHOW_ISOLATION, calls.SHOW_READ_ONLY)
        if (isolation or b"").startswith(b"read") and (read_only == b"on" or not self._has_write_token):
            if not can_change:
                raise guard.build_unsupported_error(
                    "with a read-only token, send Sync between a query and BEGIN"
                )
            await self._channel.run_calls(calls.USE_ONE_SNAPSHOT)
            transaction.add_options(_RAISED_LEVEL)

    async def _check_partial_copy(self, transaction: Transaction) -> None:
        """Fail `transaction` if its snapshot may have part of a copy that `find_read_refusal` now permits."""
        pattern = self._service.get_partial_copy_pattern()
        if (
            self._partial_copy_pattern not in (None, pattern)
            and transaction.locks.snapshot_position is not None
            and self._backend.status == wire.IN_TRANSACTION
            and (await transaction.get_modes()).has_one_snapshot
        ):
            message = "a join has copied rows since this transaction began"
            raise convert_refusal(Refusal(Status.OVERLOADED, "conflict", message, self._service.name))
        self._partial_copy_pattern = pattern

    async def _clean_up_after_abort(
        self, transaction: Transaction, command: Command, prepared: Prepared
    ) -> None:
        """Let CLOSE, RELEASE or ROLLBACK TO succeed, so that a later command reports the abort."""
        try:
            await self.statements.send_command(command, prepared)
        except RelayedError as error:
            if (
                error.sqlstate not in (errors.INVALID_CURSOR_NAME, errors.INVALID_SAVEPOINT)
                or not command.execution
            ):
                raise
            await transaction.replace_block()
            self._backend.output += wire.build_message(b"C", _CLEANUP_TAGS[prepared.statement.keyword])

    async def end_explicitly(self, transaction: Transaction, *, is_chained: bool) -> None:
        """Follow COMMIT or ROLLBACK. A chained transaction begins anew, so that it cannot restore the key."""
        modes, is_committed = "", self._backend.completion == _COMMIT_COMPLETE
        if is_chained and self._backend.status != wire.IDLE:
            modes = await self._state.fetch_chained_modes()
            await self._channel.run_calls(calls.ROLLBACK)
        await self._end_transaction(is_committed=is_committed)
        if modes:
            await self._channel.run_calls(self._backend.build_call(f"BEGIN {modes}"))
            chained = self.begin_transaction()
            chained.lifecycle.advance_block(Event.BEGIN)
            is_level_named = "isolation" in transaction.options.replace(_RAISED_LEVEL, "")
            chained.add_options(modes if is_level_named else modes.replace("isolation", "inherited"))
            chained.bindings = None

    def begin_transaction(self) -> Transaction:
        self._backend.prepare_capture()
        transaction = self.create_transaction()
        if self._state.database.is_closed:  # Since the command began.
            self._backend.expire_rules()
        return transaction

    def create_transaction(self) -> Transaction:
        """This sends nothing to the backend, which may be running a forwarded request."""
        self.transaction = Transaction(self._service, self._channel, self._state, self.statements)
        self._partial_copy_pattern = self._service.get_partial_copy_pattern()
        self._may_notify = self._channel.is_cleaning_up = False
        return self.transaction

    async def commit_implicitly(self, transaction: Transaction) -> None:
        if not self._service.is_current():
            await self._service.wait_until_current()
        if transaction.locks.error is not None:
            raise transaction.locks.error
        if await self._prepare_commit(transaction):
            await self.committer.commit_transaction(transaction)
        else:
            await self._channel.run_calls(calls.COMMIT)
        await self._end_transaction(is_committed=True)

    async def _prepare_commit(self, transaction: Transaction) -> bool:
        """Return whether `committer` must end `transaction`."""
        if self._may_notify and transaction.effects.has_session_effect:
            raise SqlError(
                errors.READ_ONLY_SQL_TRANSACTION,
                "a read-only token cannot commit a setting, a LISTEN or a held cursor together with a "
                "function that may notify or runs computed SQL; use SET LOCAL or a separate transaction",
            )
        if self._pending_sequences and not transaction.transcript.is_repetition():
            await self._check_deferred_draws(transaction)
        return not self._has_write_token or await transaction.prepare_commit()

    async def _check_deferred_draws(self, transaction: Transaction) -> None:
        """Run held cursors and deferred triggers while a drawn stored key can still fail `transaction`."""
        database = self._state.database
        has_deferred_work = bool(database.deferred_sql) or transaction.effects.has_unmanaged_writes()
        if not (has_deferred_work or transaction.effects.has_effect or transaction.migration):
            return
        if not (next_keys := await self._find_next_stored_keys(sorted(self._pending_sequences))):
            return
        check_draws = partial(self._run_key_check, partial(database.drawn_keys.check_sequences, next_keys))
        if transaction.migration is not None:
            transaction.migration.check_deferred_draws = check_draws
            return
        await transaction.fill_held_cursors()
        if has_deferred_work:
            await transaction.run_deferred_work()
        await check_draws()

    async def roll_back(self, *, keeps_key: bool = False) -> None:
        if self._backend.status != wire.IDLE and not self._backend.is_closed:
            await self._channel.run_calls(calls.ROLLBACK)
        await self._end_transaction(is_committed=False, keeps_key=keeps_key)

    async def adopt_rules(self) -> None:
        """Wait while the peer reopens its database under other rules or another schema."""
        if self._state.database.is_closed:
            self._state.replace_database(await wait_for_database(self._service))

    def _analyze_command(self, command: Command) -> Prepared:
        """Do all work on the text of `command`, so that the event loop finds it cached."""
        prepared = self.statements.resolve_command(command, self._state.database)
        if prepared.statement.may_write or self.transaction is not None:
            self._state.database.planner.plan_statement(prepared.statement, frozenset())
        return prepared

    async def _run_statement(self, execution: PortalExecution, *, is_alone: bool) -> None:
        command, statement, state = execution.command, execution.statement, self._state
        if statement.holds_cursor and command.sql is not None and self._has_write_token:
            is_only_use = (
                self.transaction is None and is_alone and command.execution and not command.statement_name
            )
            if statement.may_write or not is_only_use:  # Otherwise no vote precedes its commit.
                sql = build_stored_cursor(execution.prepared.sql)
                replace_sql(command, sql.encode(self._backend.codec, "surrogateescape"))
        if statement.shared_tables and not (
            state.views.has_names(statement.shared_tables) or execution.prepared.has_view_text
        ):
            await self._provide_shared_tables(execution)
        if statement.kind is Kind.BEGIN and command.execution:
            return await self._begin_explicitly(execution)
        transaction, is_bound = self.transaction, command.arguments is not None
        is_whole_transaction = (
            is_alone and self._backend.status == wire.IDLE and (is_bound or command.is_simple)
        )
        is_single_write = is_whole_transaction and statement.may_write and bool(command.execution)
        if (
            is_single_write
            and transaction is None
            and self._has_write_token
            and await self._hot_rows.try_write(execution)
        ):
            return
        if is_single_write and transaction is None and not self._has_write_token:
            execution.calls.append(calls.USE_ONE_SNAPSHOT)  # No lock orders the queries of its functions.
        # The peer ends each request with Sync, so a portal that is used later needs a block too.
        is_restricted = statement.kind is Kind.DATA and not self._has_write_token
        needs_block = (command.execution or is_bound) and (
            statement.may_write or is_restricted or not is_alone
        )
        if transaction is None and needs_block and not (statement.forbids_block and command.execution):
            transaction = self.begin_transaction()
        if transaction is not None and self._backend.status == wire.IDLE:
            transaction.lifecycle.advance_block(Event.BEGIN_IMPLICITLY)
            self._backend.defer_begin()
            if self._channel.request.is_complete and not (is_alone or self._has_write_token):
                await self._raise_isolation(transaction)  # A later command of the request may be BEGIN.
        if not (command.execution or (is_bound and statement.kind is Kind.DATA)):
            if transaction is not None and statement.keyword not in _SNAPSHOT_FREE_KEYWORDS:
                transaction.locks.get_position()
            return await self.statements.send_command(command, execution.prepared)
        if transaction is not None and self._has_write_token:
            await transaction.find_repetition(statement)
            if statement.is_unmanaged and await transaction.can_relay(statement):
                return await transaction.relay_statement(execution)
        needs_locks = transaction is not None and statement.kind not in _ENDING_KINDS
        if is_bound and (needs_locks or statement.assignments or statement.outcome_key):
            on_snapshot = transaction.locks.get_position if transaction else None
            execution.values = await self.statements.decode_arguments(execution, state.database, on_snapshot)
        if command.portal_name is not None and (statement.assignments or statement.outcome_key):
            if not is_bound:
                execution.values = self.statements.portal_values.get(command.portal_name, [])
            elif transaction is not None:
                self.statements.portal_values[command.portal_name] = execution.values
        await self._check_statement(execution)
        if transaction is None:
            await self.statements.send_command(command, execution.prepared, execution.calls)
        elif statement.kind is Kind.DATA and self._has_write_token and statement.keyword != "lock":
            await transaction.execute_statement(execution)
            if is_single_write and transaction.locks.has_waited:
                state.database.planner.record_contention(statement, time.monotonic())
        else:
            await self._run_control_statement(transaction, execution)
        if command.execution and not (statement.is_plain_query or statement.kind in _ENDING_KINDS):
            await self._record_statement(execution)

    async def _provide_shared_tables(self, execution: PortalExecution) -> None:
        statement, shared_tables = execution.statement, self._state.database.shared_tables
        if self.transaction is not None and self._backend.status != wire.IDLE:
            self.transaction.locks.get_position()
            modes = await self.transaction.get_modes()
            if modes.is_read_only or not self._has_write_token:
                refuse_shared_write(statement)
                if not modes.foreign_names.isdisjoint(shared_tables.list_words(statement.shared_tables)):
                    message = "with this search_path, first read the shared table outside a transaction block"
                    raise guard.build_unsupported_error(message)
                if execution.command.sql is not None and statement.query:
                    query = shared_tables.add_definitions(statement.query, statement.shared_tables)
                    sql = execution.prepared.sql.replace(statement.query, query)
                    if (data := encode_losslessly(sql, self._backend.codec)) is None:
                        raise guard.build_unsupported_error(
                            "client_encoding lacks characters of the shared table's view; "
                            "first read that table outside a transaction block"
                        )
                    replace_sql(execution.command, data)
                    execution.prepared.has_view_text = True
                return
        await self._state.views.define_names(statement.shared_tables)

    async def _check_statement(self, execution: PortalExecution) -> None:
        """Apply the guards, inform the transaction, and add the calls that precede the statement."""
        statement, state, transaction = execution.statement, self._state, self.transaction
        if not self._has_write_token:
            if statement.needs_write_token:
                raise SqlError(
                    errors.READ_ONLY_SQL_TRANSACTION, "cannot run this statement: the token is read-only"
                )
            if statement.kind is Kind.DATA:
                refuse_shared_write(statement)
                execution.calls.append(calls.SET_READ_ONLY)
            if transaction is not None:
                may_change_session = statement.may_change_session or state.may_assign_key(execution)
                transaction.effects.has_session_effect |= may_change_session
                self._may_notify |= statement.may_notify
        if (
            statement.forbids_block
            and statement.ddl_targets
            and await self._channel.run_calls(
                self._backend.build_call(calls.MANAGED_KEY_SQL, statement.ddl_targets[0])
            )
        ):
            raise guard.build_unsupported_error("drop a unique index of a managed table without CONCURRENTLY")
        changes_setting = state.check_assignments(execution, has_write_token=self._has_write_token)
        is_table_lock = statement.keyword == "lock" and not statement.names >= {"access", "share"}
        if transaction and (statement.has_write or is_table_lock):
            transaction.add_tcp_timeout(execution)
        if statement.outcome_key:
            execution.calls.append(await state.build_outcome_call(execution))
        if transaction is not None:
            transaction.add_command(execution, changes_setting=changes_setting)
            transaction.effects.may_have_key |= statement.kind not in _ENDING_KINDS
            if statement.kind is not Kind.DATA or statement.assignments or statement.has_effect:
                transaction.has_tcp_timeout = False

    async def _run_control_statement(self, transaction: Transaction, execution: PortalExecution) -> None:
        command, statement = execution.command, execution.statement
        lacks_block = transaction.lifecycle.is_implicit() and (
            statement.block_command or statement.kind in _ENDING_KINDS
        )
        if command.messages and (lacks_block or statement.kind is Kind.COMMIT):
            await self.statements.send_command(command, execution.prepared, executes=False)
            command = Command(execution=command.execution)
        if lacks_block and statement.block_command:
            message = f"{statement.block_command} can only be used in transaction blocks"
            raise SqlError(errors.NO_ACTIVE_SQL_TRANSACTION, message)
        if lacks_block:
            self._backend.output += _NO_TRANSACTION_WARNING
        if statement.kind is Kind.COMMIT:
            transaction.lifecycle.advance_block(Event.COMMIT)
            if await self._prepare_commit(transaction):
                return await self._commit_explicitly(transaction, statement)
        elif statement.kind is Kind.SAVEPOINT:
            transaction.effects.has_savepoints = True
        elif statement.keyword == "notify" and transaction.transcript.is_repetition():
            await self.statements.send_command(command, execution.prepared, executes=False)
            self._backend.output += _NOTIFY_COMPLETE
            return
        elif statement.transaction_modes:
            transaction.add_options(statement.transaction_modes)
        elif statement.kind in (Kind.DATA, Kind.UTILITY) and statement.keyword not in _SNAPSHOT_FREE_KEYWORDS:
            transaction.locks.get_position()
        await self.statements.send_command(command, execution.prepared, execution.calls)

    async def _record_statement(self, execution: PortalExecution) -> None:
        """Follow what a successful statement did to the session."""
        statement, state = execution.statement, self._state
        if values := state.pooled_settings.find_reset_values(statement):
            if self.transaction is not None and takes_snapshot(values):
                self.transaction.locks.get_position()
            is_local = statement.kind is Kind.UTILITY and statement.assignments[0].is_local
            await state.pooled_settings.apply_values(values, is_local=is_local)
        if state.may_assign_key(execution):
            await state.key.fetch_value()  # It refuses an invalid key.
        if statement.changes_objects or (statement.has_effect and statement.may_write):
            state.forget_modes()
            state.is_customized |= statement.kind is Kind.DATA
        if statement.kind is Kind.UTILITY:
            if statement.prepared_name is not None:
                await self.statements.record_statement(statement, state.database)
            if statement.changes_objects:
                state.views.expire_names()
                if self._backend.role:  # Before PostgreSQL 15.9, DISCARD ALL returns to the peer's role.
                    await self._channel.run_calls(
                        self._backend.build_call(f"SET ROLE {quote_name(self._backend.role)}")
                    )
            if statement.keyword in ("create", "drop"):  # With CONCURRENTLY.
                await self._log_index_command(execution.prepared.sql)
            if statement.keyword == "listen":
                self._channel.client.idle_timeout_seconds = math.inf

    async def _log_index_command(self, sql: str) -> None:
        work = await capture_index_command(self._channel, sql)
        session_id = self._service.begin_session(lambda _: None, 0)
        check_outcome(
            await self.committer.wait_for_outcome(
                partial(self._service.commit_session, session_id, work, None)
            )
        )

    async def _begin_explicitly(self, execution: PortalExecution) -> None:
        transaction = self.transaction or self.begin_transaction()
        transaction.add_command(execution)
        if modes := execution.statement.transaction_modes:
            transaction.add_options(modes)
        self._backend.ignored_notice_code = (
            errors.ACTIVE_SQL_TRANSACTION.encode() if transaction.lifecycle.is_implicit() else b""
        )
        await self.statements.send_command(execution.command, execution.prepared)
        self._backend.ignored_notice_code = b""
        transaction.lifecycle.advance_block(Event.BEGIN)

    async def _commit_explicitly(self, transaction: Transaction, statement: SessionStatement) -> None:
        modes = await self._state.fetch_chained_modes() if statement.is_chained else ""
        await self.committer.commit_transaction(transaction)
        if modes:
            await self._channel.run_calls(self._backend.build_call(f"BEGIN {modes}"))
        self._backend.completion = _COMMIT_COMPLETE
        self._backend.output += _COMMIT_COMPLETE

    async def _end_transaction(self, *, is_committed: bool, keeps_key: bool = False) -> None:
        """Forget the transaction, which the backend has ended."""
        transaction, self.transaction, state = self.transaction, None, self._state
        assert transaction is not None
        transaction.locks.close()
        self._reads_keys_in_session = False
        self._pending_sequences.clear()
        self._backend.capture.reset()
        self.statements.portals.clear()
        self.statements.portal_values.clear()
        if transaction.leaves_empty_key():
            state.key.mark_empty()
        effects = transaction.effects
        needs_reset = transaction.uses_key() or (effects.has_error and not is_committed)
        if needs_reset and effects.may_have_key and not keeps_key:
            state.clear_key()
        state.forget_uncommitted(ends_transaction=True)
        if state.views.needs_calls() and self._backend.status == wire.IDLE:
            with suppress(RelayedError, BackendLostError):  # The client must still get the outcome.
                await state.views.define_names(frozenset())
