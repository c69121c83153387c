"""One transaction of a session: the locks and the captured rows of its statements."""

from collections.abc import Iterable
from functools import partial
from itertools import count
from typing import Any, cast

from msgspec.structs import replace

from dejima.backends.postgresql.schema.triggers import VIEW_TARGET_SETTING
from dejima.backends.postgresql.sessions.activity import ACTIVITY_CALL
from dejima.backends.postgresql.sessions.calls import (
    AVOID_WORKERS,
    BEGIN,
    CODE_VERSION,
    FAIL,
    READ_POSITION,
    RELEASE,
    ROLLBACK,
    ROLLBACK_TO,
    SAVEPOINT,
    SET_TCP_TIMEOUT,
    SHOW_ISOLATION,
)
from dejima.backends.postgresql.sessions.guard import build_unsupported_error
from dejima.backends.postgresql.sessions.held_cursors import FILL_SQL
from dejima.backends.postgresql.sessions.planning import PlannedQuery
from dejima.backends.postgresql.sessions.statements import DEFERRED_WORK, Kind, SessionStatement
from dejima.backends.postgresql.wire_values import OPAQUE_VALUE
from dejima.engine.backend import Operation, ViewWrite
from dejima.engine.chunks.encoding import MAX_UNPACKED_COUNT, OperationLog
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.refusals import StepError
from dejima.engine.steps.repeated_deletions import find_repeated_deletions
from dejima.engine.waiting import yield_if_due
from dejima.frontends.pgwire.analysis import analyze_text
from dejima.frontends.pgwire.errors import READ_ONLY_SQL_TRANSACTION, SqlError, convert_refusal
from dejima.frontends.postgresql_relay.channel import Channel, RelayedError
from dejima.frontends.postgresql_relay.claims import ClaimRun, add_claim_locks, add_recheck_locks
from dejima.frontends.postgresql_relay.commands import MAX_NAME_BYTES
from dejima.frontends.postgresql_relay.effects import Effects
from dejima.frontends.postgresql_relay.idempotency import (
    SHOW_KEY,
    Transcript,
    build_reuse_error,
    convert_response,
    get_responses,
)
from dejima.frontends.postgresql_relay.lifecycle import AbortState, BlockState, Event, Lifecycle
from dejima.frontends.postgresql_relay.locking import Parameters, TransactionLocks
from dejima.frontends.postgresql_relay.migration import Migration
from dejima.frontends.postgresql_relay.prepared import PortalExecution, Prepared, PreparedStatements
from dejima.frontends.postgresql_relay.state import Modes, SessionState
from dejima.model.changes import LockSet, merge_locks
from dejima.model.transactions import StatementResult, Status
from dejima.runtime.service import SessionService
from dejima.sql import wire
from dejima.sql.text import quote_text


class Transaction:
    """Its coroutines raise `SqlError` or `StepError` for an error that the client must get."""

    def __init__(
        self, service: SessionService, channel: Channel, state: SessionState, statements: PreparedStatements
    ) -> None:
        self._planner = state.database.planner
        self.locks = TransactionLocks(service, channel, state.database, self.abort, state.has_one_time_zone)
        self.locks.inherited, state.commit_locks = state.commit_locks, {}
        self.lifecycle = Lifecycle()
        self._had_empty_key = state.key.is_known_empty()
        self.effects = Effects(may_have_key=not self._had_empty_key)
        self.has_tcp_timeout = False
        """`SET_TCP_TIMEOUT` has run, and no later command can have undone it."""
        self.claim_runs: list[ClaimRun] = []
        self.transcript = Transcript()
        self.key = ""
        """The idempotency key, as the backend last reported it."""
        self.migration: Migration | None = None
        self.options = ""
        """The text of the modes of BEGIN and SET TRANSACTION."""
        self.bindings: list[tuple[bytes, Prepared]] | None = []
        """The statements that it bound and did not parse, or None if it cannot run again."""
        self._savepoints: list[tuple[str, int, int]] = []
        """The name of each open savepoint, and the numbers of savepoints and of operations before it."""
        self._savepoint_count = 0
        self._reads_key_at_rollback = False
        self._may_have_new_key = True
        """A statement may have changed the backend's key since `key` was read."""
        self._service = service
        self._channel = channel
        self._backend = channel.backend
        self._state = state
        self._database = state.database
        self._statements = statements
        self._operations = OperationLog()
        self._deferred_reads: list[tuple[PortalExecution, int]] = []

    def abort(self, error: SqlError) -> None:
        """Release the peer's locks now and the server's soon, and have the client get `error`."""
        self.lifecycle.advance_abort(Event.ABORT)
        self.locks.error = error
        self.locks.release_locks()
        if self._channel.is_relaying and not self._channel.is_cleaning_up:
            self._backend.cancel_request()
        elif self._channel.is_idle and not self._backend.is_running:  # A deferred BEGIN holds no lock.
            self._start_rollback()
        self._channel.client.listener.loop.call_soon(self._channel.handle_event)  # The caller may be a lane.

    def check_abort(self, kind: Kind, *, executes: bool) -> None:
        """Fail a command of `kind`, like the server in a transaction that it has marked for failure.

        After the error has reached the client, COMMIT rolls back as in any failed transaction. It fails again
        after a ROLLBACK TO, which has not restored the transaction.
        """
        assert self.locks.error is not None
        lifecycle = self.lifecycle
        is_failed = lifecycle.is_abort_reported() and self._backend.status == wire.FAILED
        if kind is Kind.COMMIT and executes:
            lifecycle.advance_block(Event.COMMIT)
            is_failed &= lifecycle.abort_state is AbortState.REPORTED
        if not (self._channel.is_cleaning_up or is_failed):
            raise self.locks.error

    async def replace_block(self) -> None:
        """After `abort`, leave the backend in an empty transaction that has not failed."""
        self.lifecycle.advance_abort(Event.REPLACE_BLOCK)
        await self._channel.run_calls(ROLLBACK, BEGIN)

    async def fail(self) -> None:
        """Make the backend's transaction wait for ROLLBACK, as after an error of the server."""
        self.effects.has_error = True
        if self.locks.error is not None:
            self._start_rollback()
            self.lifecycle.advance_abort(Event.REPORT_ERROR)
            await self._channel.wait_until_ready()
        if self._backend.status != wire.FAILED:
            self._backend.send_calls([FAIL])
        await self._channel.wait_until_ready()
        if not self.effects.has_savepoints:
            self.locks.release_locks()

    def end_request(self) -> None:
        """Record that the client receives output now, and may then stay silent for long."""
        if not self.transcript.is_sent or self.transcript.responses is not None:
            self._forbid_rerun(keeps_responses=self.lifecycle.is_implicit())
        self.locks.is_canceled = False
        if self.locks.error is not None:
            self._start_rollback()

    def _forbid_rerun(self, *, keeps_responses: bool) -> None:
        self.bindings, self.transcript.is_sent = None, True
        if not keeps_responses:
            self.transcript.responses = None

    def _start_rollback(self) -> None:
        if self.lifecycle.abort_state is AbortState.ABORTED:
            self.lifecycle.advance_abort(Event.ROLL_BACK)
            self._backend.send_calls(
                [ROLLBACK, BEGIN, *([FAIL] if self._backend.status == wire.FAILED else [])]
            )

    def record_savepoint_command(self, statement: SessionStatement) -> None:
        """Follow a successful SAVEPOINT, RELEASE or ROLLBACK TO. Drivers generate the names."""
        savepoints, name = self._savepoints, statement.savepoint_name[:MAX_NAME_BYTES]
        if statement.kind is Kind.SAVEPOINT:
            savepoints.append((name, self._savepoint_count, len(self._operations)))
            self._savepoint_count += 1
            return self.transcript.add_request(statement.keyword, b"")
        while savepoints and savepoints[-1][0] != name:
            savepoints.pop()
        if statement.kind is Kind.ROLLBACK_TO:
            self.has_tcp_timeout = False
            if self.migration and savepoints and savepoints[-1][2] < len(self._operations):
                message = "ROLLBACK TO cannot undo a write that precedes the first DDL; use ROLLBACK"
                self.abort(
                    convert_refusal(build_unsupported_error(message).build_refusal(self._service.name))
                )
            self.transcript.add_request(
                "rollback to", repr(savepoints[-1][1] if savepoints else name).encode()
            )
            self._state.forget_uncommitted(ends_transaction=False)
        else:
            del savepoints[-1:]
            self._state.forget_uncommitted_modes(ends_transaction=False)

    def add_options(self, modes: str) -> None:
        self.options += f"{modes};"
        self.effects.has_unlocked_reads |= modes.startswith("transaction snapshot")

    def is_interactive(self) -> bool:
        """Return whether it is an open block that has not failed, and that can neither rerun nor migrate."""
        return (
            self.lifecycle.block_state is BlockState.EXPLICIT
            and self._backend.status == wire.IN_TRANSACTION
            and self.transcript.is_sent
            and self.transcript.responses is None
            and self.locks.error is None
            and self.migration is None
            and not self.transcript.is_repetition()
        )

    async def run_ordinary_statement(self, execution: PortalExecution) -> None:
        """Run a whole statement with `is_ordinary` while `is_interactive`. It changes no session state."""
        statement, self._channel.is_cleaning_up = execution.statement, False
        if statement.is_unmanaged and await self.can_relay(statement):
            await self.relay_statement(execution)
        else:
            execution.values = await self._statements.decode_arguments(
                execution, self._database, self.locks.get_position
            )
            if statement.has_write:
                self.effects.has_write = True
                self.add_tcp_timeout(execution)
            self.effects.may_have_key = True
            await self.execute_statement(execution)
        if self.locks.error is not None:
            raise self.locks.error

    def add_tcp_timeout(self, execution: PortalExecution) -> None:
        """Call this for a statement whose locks can block writes."""
        if not self.has_tcp_timeout and "tcp_user_timeout" not in self._state.setting_names:
            execution.calls.append(SET_TCP_TIMEOUT)
            self.has_tcp_timeout = True

    def add_command(self, execution: PortalExecution, *, changes_setting: bool = False) -> None:
        """With `changes_setting`, the command changes a setting for the session."""
        command, statement, effects = execution.command, execution.statement, self.effects
        effects.has_write |= statement.has_write
        if statement.is_ordinary and self.bindings is None:
            return
        effects.has_effect |= statement.has_effect or changes_setting
        effects.has_held_cursor |= statement.holds_cursor
        effects.drops_at_commit |= statement.changes_objects and statement.names >= {"on", "commit", "drop"}
        if not (self.transcript.is_repetition() and _is_repeated(statement)):
            effects.has_session_effect |= statement.has_session_effect or changes_setting
        if self._savepoints and (statement.transaction_modes or "transaction_read_only" in statement.names):
            effects.has_nested_modes = True  # The end of the savepoint restores the access mode.
            self._state.forget_modes()
        effects.holds_locks |= statement.holds_locks
        if statement.keyword == "lock":
            effects.locked_tables |= self._planner.list_named_tables(execution.prepared.sql)
        if not statement.is_repeatable:
            self._forbid_rerun(keeps_responses=statement.is_copy_in and self.lifecycle.is_implicit())
        elif self.bindings is not None and command.sql is None and command.statement_name is not None:
            self.bindings.append((command.statement_name, execution.prepared))

    def is_repeatable(self) -> bool:
        """Return whether its commands would do the same after a rollback."""
        return self.bindings is not None and all(self._statements.is_current(*each) for each in self.bindings)

    def repeat_responses(self, results: list[StatementResult]) -> None:
        self.transcript.start_repetition(results)
        self.effects.may_write = self.effects.has_write = True

    def uses_key(self) -> bool:
        """Return whether it wrote, or locked rows in a block. A query that only might write does neither."""
        has_locks = bool(self.locks.held) and not self.lifecycle.is_implicit()
        return self.effects.has_written() or has_locks or bool(self._operations)

    async def prepare_commit(self) -> bool:
        """Return whether the peer must commit the transaction. This or `finish_capture` reads the key."""
        if self.transcript.is_repetition():
            return True
        if self._operations and self._only_changes_rows():
            self._reads_key_at_rollback = True
            return True
        if self.effects.may_have_key and (self.effects.may_write or self.uses_key()):
            self.key = await self._state.key.fetch_value()
        if self.effects.has_audited_cursor and self.effects.has_unmanaged_writes() and not self._needs_vote():
            await self.run_deferred_work()  # A deferred trigger may write a managed table.
        return self._needs_vote()

    def leaves_empty_key(self) -> bool:
        """Return whether the backend's key is certainly empty, once the transaction has ended."""
        return not self.effects.may_have_key or (self._had_empty_key and self._reads_key_at_rollback)

    def _only_changes_rows(self) -> bool:
        """Return whether the backend's next request is the rollback in `finish_capture`."""
        effects = self.effects
        has_further_work = self.migration or self._database.deferred_sql or effects.has_held_cursor
        return not (has_further_work or effects.needs_backend_commit() or effects.has_temporary_writes)

    def _needs_vote(self) -> bool:
        return bool(self._operations or self.migration or (self.key and self.effects.has_written()))

    async def find_repetition(self, statement: SessionStatement) -> None:
        """Before `statement`, read the key for as long as the transaction is one-shot.

        A failed transaction cannot report it. If no rerun could follow, look for its stored responses now.
        """
        transcript = self.transcript
        if statement.may_write and transcript.responses is not None and not transcript.is_repetition():
            if self._may_have_new_key:
                self.key, self._may_have_new_key = await self._state.key.fetch_value(), False
            is_streamed = (
                statement.is_copy_in or self.bindings is None or not self._channel.request.is_complete
            )
            if (
                self.key
                and self.lifecycle.is_implicit()
                and is_streamed
                and statement.has_write
                and not (self.effects.may_write or self.effects.has_effect)
            ):
                outcome = await self._service.get_outcome(self.key)
                if outcome is not None and get_responses(outcome.results) is not None:
                    self.repeat_responses(outcome.results)
        self._may_have_new_key |= bool(statement.assignments) or statement.has_effect

    async def can_relay(self, statement: SessionStatement) -> bool:
        """Return whether `statement`, which has `is_unmanaged`, certainly uses only unmanaged tables."""
        if self.migration is not None or self.transcript.is_repetition():
            return False
        if self._state.is_customized and (await self.get_modes()).temporary_names:
            return False
        if self._planner.is_known(statement):
            return True
        if await self._is_code_known():
            self._planner.get_scope(statement)
        return self._planner.is_known(statement)

    async def relay_statement(self, execution: PortalExecution) -> None:
        """Run a statement for which `can_relay` is true, without the peer's locks."""
        self.begin_relay(execution)
        self.end_relay(execution, await self._send_command(execution))

    def begin_relay(self, execution: PortalExecution) -> None:
        self.add_command(execution)
        if self.locks.snapshot_position is None:
            self.locks.get_position()
        self.effects.may_write |= execution.statement.may_write

    def end_relay(self, execution: PortalExecution, response: bytes | None) -> None:
        self._record_response(execution, response)
        if not self.effects.exempt_table:
            self.effects.exempt_table = min(execution.statement.targets, default="")

    async def execute_statement(self, execution: PortalExecution) -> None:
        """Run a statement that may read or write tables, in the open transaction block."""
        has_locks = self.effects.may_write or bool(self.locks.held or self.locks.inherited)
        if self.transcript.is_repetition():
            await self._repeat_statement(execution)
        elif self.lifecycle.is_implicit() and not (
            execution.statement.may_write or has_locks or self.locks.has_waited
        ):
            self._deferred_reads.append((execution, self.locks.get_position()))
            self._record_response(execution, await self._send_command(execution))
        elif (modes := await self.get_modes()).is_read_only and not (
            has_locks or self.effects.has_nested_modes
        ):
            if execution.statement.changes_schema:  # The server would permit it under EXPLAIN ANALYZE.
                raise StepError(
                    "read_only", "cannot run DDL in a read-only transaction", status=Status.INVALID
                )
            refuse_shared_write(execution.statement)
            if modes.has_one_snapshot or self.lifecycle.is_implicit() or "isolation" in self.options:
                self.effects.has_unlocked_reads = True
                await self._send_command(execution)
            else:  # It became read-only too late to get one snapshot, so only locks give it one state.
                await self._lock_deferred_reads(modes)
                await self._execute_with_locks(execution, modes)
        else:
            if modes.is_read_only and not self.effects.has_nested_modes:
                refuse_shared_write(execution.statement)
            if self._deferred_reads:
                await self._lock_deferred_reads(modes)
            if execution.statement.changes_schema and await self._needs_migration(execution.statement, modes):
                await (self.migration or await self._start_migration()).execute_ddl(
                    execution, modes, self._state.setting_names
                )
            elif self.migration is not None:
                await self.migration.execute_statement(execution, modes)
            else:
                await self._execute_with_locks(execution, modes)

    async def _repeat_statement(self, execution: PortalExecution) -> None:
        """Send the stored response to `execution`. Only one that just changes settings runs again."""
        command, statement, transcript = execution.command, execution.statement, self.transcript
        is_repeated = _is_repeated(statement)
        if statement.may_write:
            temporary_names = (await self.get_modes()).temporary_names
            if statement.changes_objects or not temporary_names.isdisjoint(statement.targets):
                self.effects.has_session_effect |= not self.effects.drops_at_commit
        await self._statements.send_command(command, execution.prepared, executes=is_repeated)
        response, formats = transcript.take_stored_response() if command.execution else (b"", b"")
        if response and statement.is_copy_in != response.startswith(b"G"):
            raise build_reuse_error()
        if response and statement.is_copy_in:
            copy_response, response = wire.split_messages(response)
            await self._channel.discard_copy_data(copy_response, needs_sync=not command.is_simple)
        self._add_request(execution)
        if response and not is_repeated:
            response = await convert_response(self._channel, command, response, formats)
            self._backend.output += response
            if (last_message := wire.split_messages(response)[-1]).startswith(b"C"):
                self._backend.completion = last_message

    async def _needs_migration(self, statement: SessionStatement, modes: Modes) -> bool:
        self.locks.get_position()
        may_be_temporary = statement.ddl_targets and not modes.temporary_names.isdisjoint(statement.names)
        if may_be_temporary and not await self._state.has_permanent_relation(statement.ddl_targets):
            return False
        if statement.keyword != "truncate":
            return True
        if self.migration is not None or self._planner.list_named_tables(" ".join(statement.ddl_targets)):
            raise build_unsupported_error("TRUNCATE cannot name a managed table or follow DDL; use DELETE")
        self.effects.exempt_table = self.effects.exempt_table or min(statement.ddl_targets, default="")
        return False

    async def _start_migration(self) -> Migration:
        self.effects.needs_confirmation = self.effects.may_write = True
        operations = await self.finish_capture(rolls_back=False)
        self.migration = Migration(self._channel, self._database, self._statements, self.locks, operations)
        return self.migration

    async def get_modes(self) -> Modes:
        if (modes := self._state.modes_by_options.get(self.options)) is None:
            self.locks.get_position()
            modes = await self._state.fetch_modes(self.options)
        self.locks.timeout_seconds = modes.lock_timeout_seconds
        self.effects.assumes_new_snapshots |= not modes.has_one_snapshot
        return modes

    async def _lock_deferred_reads(self, modes: Modes) -> None:
        """Reads outside a transaction block need locks only once the same transaction writes."""
        for execution, position in self._deferred_reads:
            if not (self._planner.is_known(execution.statement) or await self._is_code_known()):
                raise StepError(
                    "conflict", "the member's functions have just changed", status=Status.OVERLOADED
                )
            query = self._planner.plan_statement(execution.statement, modes.foreign_names)
            locks, _ = await self.locks.compute_locks(query, _bind_parameters(query, execution))
            if query.audit_scope is not None:
                self._planner.add_table_locks(query.audit_scope.reachable_tables, locks)
            await self.locks.acquire_locks(
                locks, self.locks.snapshot_position if modes.has_one_snapshot else position
            )
        self._deferred_reads.clear()

    async def _execute_with_locks(self, execution: PortalExecution, modes: Modes) -> None:
        command, statement = execution.command, execution.statement
        if statement.query == DEFERRED_WORK.query:
            self._planner.check_deferred_triggers(self._operations, modes.temporary_names)
        is_fetch = statement.keyword in ("fetch", "move")
        is_known = self._planner.is_known(statement) and not statement.calls_volatile_code
        if (is_fetch and self.effects.has_audited_cursor) or not (is_known or await self._is_code_known()):
            statement = replace(statement, runs_unknown_code=True)
            self.effects.has_effect |= not is_fetch
        query = self._planner.plan_statement(statement, modes.foreign_names)
        self.effects.has_audited_cursor |= query.audit_scope is not None
        parameters = _bind_parameters(query, execution)
        starts_query = command.is_simple or command.arguments is not None
        if is_fetch or not starts_query:
            await self.locks.lock_moved_ranges()
        if starts_query and statement.waits_for_locks:
            await self.locks.lock_query(
                query,
                parameters,
                self._planner.get_expected_locks(statement, query),
                has_one_snapshot=modes.has_one_snapshot,
            )
        elif self.locks.inherited:
            await self.locks.acquire_locks(
                self.locks.inherited, self._get_read_position(modes) if modes.has_one_snapshot else None
            )
        self.effects.may_write |= statement.may_write
        self.effects.has_effect |= statement.may_write and bool(modes.temporary_names)
        execution.statement = statement
        if starts_query and not statement.waits_for_locks and command.execution and not command.portal_name:
            output = await self._execute_without_waiting(execution, query, parameters, modes)
        else:
            position = self._get_read_position(modes, is_resumed=is_fetch or not starts_query)
            output, locks = await self._execute_query(execution, query, parameters, position)
            if locks and self._can_confirm_later(statement, query):
                await self.locks.request_row_locks(locks, position, waits=self.lifecycle.is_implicit())
            elif locks:
                await self.locks.acquire_row_locks(locks, position)
        self._record_response(execution, output)

    def _can_confirm_later(self, statement: SessionStatement, query: PlannedQuery) -> bool:
        """Return whether the locks after `statement` follow from its captured rows alone."""
        is_planned = query.audit_scope is None and query.plan.claim is None and statement.waits_for_locks
        return is_planned and not self.effects.needs_confirmation

    def _get_read_position(self, modes: Modes, *, is_resumed: bool = False) -> int | None:
        """Return a position that the snapshot of the next statement includes."""
        position = self.locks.get_position()
        return self.locks.snapshot_position if modes.has_one_snapshot or is_resumed else position

    async def _execute_without_waiting(
        self, execution: PortalExecution, query: PlannedQuery, parameters: Parameters, modes: Modes
    ) -> bytes | None:
        """Run a statement with NOWAIT or SKIP LOCKED, which the server applies only to its own locks.

        If it takes a row that a transaction awaiting its vote holds, undo it. SKIP LOCKED then runs again
        after that transaction.
        """
        start, calls = len(self._backend.output), [*execution.calls, SAVEPOINT]
        run_count = len(self.claim_runs)
        while True:
            position, execution.calls = self._get_read_position(modes), calls.copy()
            output, locks = await self._execute_query(execution, query, parameters, position)
            if output is None:
                await self.locks.acquire_row_locks(locks, position)
            if await self.locks.try_locks(locks, position):
                await self._release_savepoint(query, position, modes)
                return output
            del self.claim_runs[run_count:]
            self.effects.needs_confirmation = True
            await self._channel.run_calls(ROLLBACK_TO, RELEASE)
            self._backend.discard_output(start)
            execution.command.has_completed = False
            if "nowait" in execution.statement.names:
                raise StepError(
                    "lock_not_available", "another transaction holds a row lock", status=Status.OVERLOADED
                )
            await self.locks.acquire_locks(locks, position if modes.has_one_snapshot else None)

    async def _release_savepoint(self, query: PlannedQuery, position: int | None, modes: Modes) -> None:
        """Keep the effects of `query`, and record which commits overlapped its claim."""
        if query.plan.claim is None or position is None:
            await self._channel.run_calls(RELEASE)
            return
        # With one snapshot, the server fails the statement instead of rechecking a row.
        calls = [] if modes.has_one_snapshot else self._backend.wrap_in_peer_role(READ_POSITION)
        rows = await self._channel.run_calls(RELEASE, *calls)
        self.claim_runs[-1].positions = position, int(rows[0][0] or 0) if rows else position

    async def add_recheck_locks(self, locks: LockSet) -> None:
        for run in self.claim_runs:
            await add_recheck_locks(self._channel, self._planner, run, locks)

    async def _execute_query(
        self, execution: PortalExecution, query: PlannedQuery, parameters: Parameters, position: int | None
    ) -> tuple[bytes | None, LockSet]:
        """Return the result of `_send_command`, and the locks that the statement has yet to take."""
        command, statement = execution.command, execution.statement
        if statement.may_write and (claim_lock := self._planner.find_claim_lock(statement.query)):
            execution.calls.append(self._backend.build_call(claim_lock.build_sql(timeout="0")))
        if query.audit_scope is not None:
            execution.calls += [AVOID_WORKERS, ACTIVITY_CALL]
        view_target = (
            min(statement.targets & statement.shared_tables, default="") if statement.shared_tables else ""
        )
        if view_target:
            execution.calls.append(self._build_view_target_call(view_target))
        locks: LockSet = {}
        try:
            output = await self._send_command(execution)
        except RelayedError as error:
            await self._take_operations(locks)
            # The client can act on the error and commit.
            if self.effects.has_savepoints and self.locks.error is None and not error.is_interruption():
                add_locks = partial(self._planner.add_failure_locks, statement, query, parameters, locks)
                await analyze_text(lambda _: add_locks(), statement.query)
                await self.locks.acquire_locks(locks, position)
            raise
        if view_target:  # After an error, the rollback resets it.
            activity_rows = self._backend.rows
            await self._channel.run_calls(self._build_view_target_call(""))
            self._backend.rows = activity_rows
        if (
            (row_count := self._backend.capture.count_rows())
            or query.audit_scope is not None
            or self._backend.capture.is_over_limit
        ):
            output = await self._collect_effects(statement, query, locks, output)
        if locks or query.audit_scope is not None:
            self._planner.record_table_locks(statement, query, locks, row_count)
        if not statement.waits_for_locks and (command.is_simple or command.arguments is not None):
            merge_locks(locks, (await self.locks.compute_locks(query, parameters))[0])
        if (claim := query.plan.claim) is not None:
            self.claim_runs.append(ClaimRun(claim))
        if claim is not None and not claim.is_written and command.execution:
            await add_claim_locks(self._channel, self._planner, claim, command, output, locks)
        return output, locks

    def _build_view_target_call(self, name: str) -> bytes:
        return self._backend.build_call(f"SET LOCAL {VIEW_TARGET_SETTING} = {quote_text(name)}")

    async def _is_code_known(self) -> bool:
        """Return whether the member's functions and views are still those that the peer has analyzed."""
        self.locks.get_position()
        return self._database.is_code_current(await self._channel.run_calls(CODE_VERSION))

    async def _send_command(self, execution: PortalExecution) -> bytes | None:
        """Return the response, or None if the client has already received part of it."""
        command, statement, output = execution.command, execution.statement, self._backend.output
        start, flush_count = len(output), self._channel.flush_count
        await self._statements.send_command(command, execution.prepared, execution.calls)
        if statement.is_copy_in:
            return self._backend.copy_response + self._backend.completion
        return bytes(output[start:]) if flush_count == self._channel.flush_count else None

    def _record_response(self, execution: PortalExecution, response: bytes | None) -> None:
        command, statement = execution.command, execution.statement
        self._add_request(execution)
        is_write = statement.may_write
        if not statement.is_ordinary:
            if is_write and (statement.keyword == "declare" or statement.calls_volatile_code):
                self.effects.may_have_writing_cursor = True  # A function can open one too.
            is_write |= self.effects.may_have_writing_cursor and statement.keyword == "fetch"
            is_write |= statement.reads_sequence_value
        if response is None:
            self.transcript.responses = None
            if is_write:
                self.transcript.add_streamed_response()
        elif command.execution and (is_write or self.transcript.responses is not None):
            self.transcript.add_response(command, response, is_write=is_write)

    def _add_request(self, execution: PortalExecution) -> None:
        command, statement = execution.command, execution.statement
        sql, transcript = execution.prepared.sql + statement.query, self.transcript
        if not command.is_simple and command.arguments is None:
            transcript.add_resumption()
        elif statement.is_copy_in:
            transcript.add_request(sql, b"%d" % self._channel.copy_checksum, is_write=statement.may_write)
        else:
            transcript.add_command(sql, command, is_write=statement.may_write)

    async def _take_operations(self, locks: LockSet) -> tuple[OperationLog, list[Any]]:
        """Record and lock the new captured rows. Return them if audited, and the writes to shared tables."""
        capture, taken, operations = self._backend.capture, OperationLog(), list[Operation]()

        def add_operations(parts: Iterable[list[Operation]]) -> None:
            for part in parts:
                self._operations.extend(part)
                taken.extend(part if self.effects.needs_confirmation else ())
                self._planner.add_operation_locks(part, locks)
                self.effects.has_effect |= self._database.has_effect(part)
                yield_if_due()

        if capture.count_rows() > MAX_UNPACKED_COUNT and not capture.is_over_limit:
            await self._channel.run_in_lane(partial(add_operations, capture.take_packed_operations()))
        view_writes = capture.move_operations(operations)
        add_operations([operations] if operations else [])
        return taken, [write[1:] for write in view_writes]

    async def _collect_effects(
        self, statement: SessionStatement, query: PlannedQuery, locks: LockSet, response: bytes | None = None
    ) -> bytes | None:
        """Take what a successful statement did, add the resulting locks, and return its final `response`."""
        earlier_activity = self._backend.rows
        self.effects.needs_confirmation |= query.audit_scope is not None
        operations, view_writes = await self._take_operations(locks)
        if query.audit_scope is not None:
            reports = earlier_activity, await self._channel.run_calls(ACTIVITY_CALL)
            report = self._planner.compare_activity(
                query.audit_scope, reports, operations, changes_objects=statement.changes_objects
            )
            self._planner.add_table_locks(report.read_tables, locks)
            self.effects.exempt_table = self.effects.exempt_table or report.exempt_table
            self.effects.has_effect |= report.has_other_writes
            if report.has_other_writes:
                self.effects.has_temporary_writes = True
                self.effects.has_session_effect |= not self.effects.drops_at_commit
                self._state.forget_modes()
        if response and (repeated := find_repeated_deletions(view_writes)):
            response, view_writes = self._omit_deletions(response, view_writes, repeated)
        if view_writes:
            self.effects.needs_confirmation = True
            write = partial(self._database.write_shared_table, self._backend, statement, view_writes, locks)
            self._operations.extend(written := await self._channel.run_in_lane(write))
            self.effects.has_effect |= self._database.has_effect(written)
        return response

    def _omit_deletions(
        self, response: bytes, writes: list[ViewWrite], indexes: set[int]
    ) -> tuple[bytes, list[ViewWrite]]:
        """Omit the `writes` at `indexes` and their rows, if `response` is complete and still buffered."""
        backend = self._backend
        *messages, completion = wire.split_messages(response)
        is_top_level = completion[:1] == b"C" and completion[5:].startswith(b"DELETE ")
        if not is_top_level or not backend.output.endswith(response):
            return response, writes
        writes = [write for index, write in enumerate(writes) if index not in indexes]
        row_indexes = count()
        messages = [each for each in messages if each[:1] != b"D" or next(row_indexes) not in indexes]
        backend.completion = wire.build_message(b"C", b"DELETE %d\0" % len(writes))
        backend.output[-len(response) :] = corrected = b"".join([*messages, backend.completion])
        return corrected, writes

    async def fill_held_cursors(self) -> None:
        """Compute the rows of its held cursors now, as a MOVE would, so that COMMIT only copies them."""
        if not self.effects.has_held_cursor:
            return
        modes = await self.get_modes()
        statement = SessionStatement(keyword="move", runs_unknown_code=self.effects.has_audited_cursor)
        query = self._planner.plan_statement(statement, modes.foreign_names)
        position = self._get_read_position(modes, is_resumed=True)
        calls = [] if query.audit_scope is None else [AVOID_WORKERS, ACTIVITY_CALL]
        await self._channel.relay_messages(wire.SYNC, [*calls, self._backend.build_call(FILL_SQL)])
        locks: LockSet = {}
        await self._collect_effects(statement, query, locks)
        await self.locks.acquire_locks(locks, position)

    async def run_deferred_work(self) -> None:
        """Check the member's deferred constraints, and run its deferred triggers."""
        modes = await self.get_modes()
        self._planner.check_deferred_triggers(self._operations, modes.temporary_names)
        statement, sql = DEFERRED_WORK, self._database.deferred_sql
        if self.effects.has_unmanaged_writes():
            statement, sql = (
                replace(statement, runs_unknown_code=self.effects.has_audited_cursor),
                statement.query,
            )
        query = self._planner.plan_statement(statement, modes.foreign_names)
        position = self.locks.get_position()
        calls = [] if query.audit_scope is None else [AVOID_WORKERS, ACTIVITY_CALL]
        await self._channel.run_calls(*calls, self._backend.build_call(sql))
        locks: LockSet = {}
        await self._collect_effects(DEFERRED_WORK, query, locks)
        await self.locks.acquire_locks(
            locks, self.locks.snapshot_position if modes.has_one_snapshot else position
        )

    async def finish_capture(self, *, rolls_back: bool) -> list[Operation]:
        """Return the operations that no subtransaction undid. With `rolls_back`, many stay compressed."""
        capture = self._backend.capture
        queries = [SHOW_ISOLATION, SHOW_KEY] if self._reads_key_at_rollback else [SHOW_ISOLATION]
        self.locks.request_deferred_locks()  # The peer and the server then work at the same time.
        if rolls_back and not (self.effects.has_savepoints or self.effects.needs_confirmation):
            rows = await self._channel.run_calls(*queries, ROLLBACK)
            operations = self._operations
        else:
            rows = await self._channel.run_calls(
                *queries,
                *self._backend.wrap_in_peer_role(self._backend.build_confirmation()),
                *([ROLLBACK] if rolls_back else []),
            )
            operations = capture.take_confirmed_operations()
        if self._reads_key_at_rollback:
            self.key = self._state.key.decode_value(rows[1][0])
        if self.effects.assumes_new_snapshots and not (rows[0][0] or b"").startswith(b"read"):
            self._state.forget_modes()
            raise StepError("conflict", "the default isolation level has changed", status=Status.OVERLOADED)
        await self.locks.confirm_locks()
        if rolls_back and len(operations) > MAX_UNPACKED_COUNT:
            return cast(list[Operation], operations)  # `Step.replay` is only measured, iterated and sliced.
        return operations.expand(MemoryBudget(capture.budget.max_bytes))


def refuse_shared_write(statement: SessionStatement) -> None:
    """Call this in a read-only transaction. The server would let it write a temporary view."""
    if statement.keyword != "explain" and (names := statement.targets & statement.shared_tables):
        raise SqlError(READ_ONLY_SQL_TRANSACTION, f"cannot write {min(names)} in a read-only transaction")


def _is_repeated(statement: SessionStatement) -> bool:
    """Return whether `statement` runs even though its transaction's key has committed."""
    if statement.kind is not Kind.DATA:
        return statement.keyword != "notify"
    return bool(statement.assignments) and not (statement.may_write or statement.has_effect)


def _bind_parameters(query: PlannedQuery, execution: PortalExecution) -> Parameters:
    values = execution.values
    if (tokens := execution.statement.execute_arguments) is not None:
        values = [(token.lstrip("0") or "0") if token.isdigit() else OPAQUE_VALUE for token in tokens]
    parameters = Parameters(query.literals)
    parameters.update(enumerate(values))
    return parameters
