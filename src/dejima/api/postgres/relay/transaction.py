"""One transaction of a session: the locks and captured rows of its statements, and its commit."""

import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

from dejima.api.context import ApiContext
from dejima.api.postgres import errors
from dejima.api.postgres.errors import SqlError, check_outcome
from dejima.api.postgres.relay.channel import BackendLostError, Channel, RelayedError
from dejima.api.postgres.relay.claims import add_claim_locks
from dejima.api.postgres.relay.commands import Command
from dejima.api.postgres.relay.idempotency import Transcript, check_repetition, get_responses
from dejima.api.postgres.relay.locking import Parameters, TransactionLocks, merge_locks
from dejima.api.postgres.relay.prepared import Prepared, PreparedStatements
from dejima.api.postgres.relay.state import Modes, SessionState
from dejima.api.postgres.relay.values import OPAQUE_VALUE
from dejima.changes import LockSet
from dejima.database.backend import Operation
from dejima.database.postgresql.audit import CODE_VERSION_SQL
from dejima.database.postgresql.sessions.activity import ACTIVITY_CALL
from dejima.database.postgresql.sessions.guard import build_unsupported_error
from dejima.database.postgresql.sessions.planning import PlannedQuery
from dejima.database.postgresql.sessions.statements import DEFERRED_WORK, SessionStatement
from dejima.protocol.interface import Captured
from dejima.sql import wire
from dejima.transactions import Outcome, Statement, StatementResult, Status

BEGIN, ROLLBACK = wire.build_call(b"BEGIN"), wire.build_call(b"ROLLBACK")
FAIL = wire.build_message(b"D", b"Sdejima refused a statement\0")
"""Causes an error, so that the server treats the transaction as failed."""
_CODE_VERSION = wire.build_call(CODE_VERSION_SQL.encode())
_AVOID_WORKERS = wire.build_call(b"SET LOCAL max_parallel_workers_per_gather = 0")
"""The server's report omits the scans of parallel workers."""
_REPLAY_MESSAGE = (
    "the transaction's rows are committed, but its notifications, settings, held cursors and temporary "
    "tables were rolled back"
)


@dataclass(slots=True)
class Execution:
    command: Command
    prepared: Prepared
    statement: SessionStatement
    values: list[Any]
    """The bound parameters, if they are needed."""
    calls: list[bytes]
    """The peer's statements that precede `command`."""


class RepeatedKeyError(SqlError):
    """A one-shot transaction had already committed. The client gets the responses in its stored `results`."""

    def __init__(self, results: list[StatementResult]) -> None:
        message = "the idempotency key has already committed this transaction, with other results"
        super().__init__(errors.SQLSTATES_BY_STATUS[Status.INVALID], message)
        self.results = results


class Transaction:
    """Its coroutines raise `SqlError` or `StepError` for an error that the client must get."""

    def __init__(
        self, context: ApiContext, channel: Channel, state: SessionState, statements: PreparedStatements
    ) -> None:
        self._planner = state.database.planner
        self.locks = TransactionLocks(context.service, channel, self._planner, self.abort)
        self.options = ""
        """The text of the modes of BEGIN and SET TRANSACTION."""
        self.is_implicit = False
        """The peer opened the backend's transaction block, and the client knows of none."""
        self.has_savepoints = self.has_effect = self.may_write = self.is_committing = False
        self.has_unlocked_reads = self.holds_locks = self.has_failed = False
        self.is_rolled_back = False
        """After `abort`, the backend has been left in an empty, failed transaction."""
        self._stored_results: list[StatementResult] = []
        self._stored_responses: Iterator[bytes] | None = None
        self._has_audited_cursor = False
        self.on_outcome: Callable[[], None] = lambda: None
        self.is_lent = False
        """Trials and the apply may use the backend, until the outcome arrives."""
        self._context = context
        self._channel = channel
        self._backend = channel.backend
        self._state = state
        self._database = state.database
        self._statements = statements
        self._operations: list[Operation] = []
        self._deferred_reads: list[tuple[Execution, int]] = []
        self._transcript = Transcript()
        self._needs_confirmation = False
        self._exempt_table = ""

    def abort(self, error: SqlError) -> None:
        """Release the peer's locks now and the server's soon, and have the client get `error`."""
        self.locks.error = error
        self.locks.release_locks()
        if self._channel.is_relaying:
            self._backend.cancel_request()
        elif self._channel.is_idle:
            self.start_rollback()
        self._channel.client.listener.loop.call_soon(self._channel.handle_event)  # The caller may be a lane.

    def start_rollback(self) -> None:
        """Send the rollback of an aborted transaction, unless it was sent."""
        if not self.is_rolled_back:
            self.is_rolled_back = True
            self._backend.send_calls([ROLLBACK, BEGIN, FAIL])

    def repeat_responses(self, results: list[StatementResult]) -> None:
        """Answer each statement from the stored `results` of the idempotency key, instead of running it."""
        self._stored_results, self._stored_responses = results, iter(get_responses(results) or ())
        self.may_write = True

    async def execute_statement(self, execution: Execution) -> None:
        """Run a statement that may read or write tables, in the open transaction block."""
        has_locks = self.may_write or bool(self.locks.held or self.locks.inherited)
        if self._stored_responses is not None:
            await self._statements.send_command(execution.command, execution.prepared, executes=False)
            self._add_request(execution)
            if execution.command.execution:
                self._backend.output += next(self._stored_responses, b"")
        elif self.is_implicit and not (execution.statement.may_write or has_locks):
            self._deferred_reads.append((execution, self.locks.get_position()))
            await self._send_command(execution)
        elif (modes := await self.get_modes()).is_read_only and not has_locks:
            self.has_unlocked_reads = True
            await self._send_command(execution)
        else:
            if self._deferred_reads:
                await self._lock_deferred_reads(modes)
            await self._execute_with_locks(execution, modes)

    async def get_modes(self) -> Modes:
        if (modes := self._state.modes_by_options.get(self.options)) is None:
            self.locks.get_position()
            modes = await self._state.fetch_modes(self.options)
        self.locks.timeout_seconds = modes.lock_timeout_seconds
        return modes

    async def _lock_deferred_reads(self, modes: Modes) -> None:
        """Reads outside a transaction block need locks only once the same transaction writes."""
        for execution, position in self._deferred_reads:
            query = self._planner.plan_statement(execution.statement, modes.foreign_names)
            locks, _ = await self.locks.compute_locks(query, _bind_parameters(query, execution))
            if query.audit_scope is not None:
                self._planner.add_table_locks(query.audit_scope.reachable_tables, locks)
            await self.locks.acquire_locks(
                locks, self.locks.snapshot_position if modes.has_one_snapshot else position
            )
        self._deferred_reads.clear()

    async def _execute_with_locks(self, execution: Execution, modes: Modes) -> None:
        command, statement = execution.command, execution.statement
        is_fetch = statement.keyword in ("fetch", "move")
        if (is_fetch and self._has_audited_cursor) or not (
            self._planner.is_known(statement) or await self._is_code_known()
        ):
            statement = replace(statement, runs_unknown_code=True)
            self.has_effect |= not is_fetch
        query = self._planner.plan_statement(statement, modes.foreign_names)
        self._has_audited_cursor |= query.audit_scope is not None
        parameters = _bind_parameters(query, execution)
        starts_query = command.is_simple or command.arguments is not None
        if starts_query and statement.waits_for_locks:
            await self.locks.lock_query(query, parameters, has_one_snapshot=modes.has_one_snapshot)
        position: int | None = self.locks.get_position()
        if modes.has_one_snapshot or not starts_query or is_fetch:
            position = self.locks.snapshot_position
        self.may_write |= statement.may_write
        self.has_effect |= statement.may_write and modes.has_temporary_objects
        if query.audit_scope is not None:
            execution.calls += [_AVOID_WORKERS, ACTIVITY_CALL]
        locks: LockSet = {}
        try:
            output = await self._send_command(execution)
        except RelayedError:
            self._take_operations(locks)
            if (
                self.has_savepoints and self.locks.error is None
            ):  # The client can act on the error and commit.
                self._planner.add_failure_locks(statement, query, parameters, locks)
                await self.locks.acquire_locks(locks, position)
            raise
        await self._collect_effects(statement, query, locks)
        if starts_query and not statement.waits_for_locks:
            merge_locks(locks, (await self.locks.compute_locks(query, parameters))[0])
        if (claim := query.plan.claim) is not None and not claim.is_written and command.execution:
            await add_claim_locks(self._channel, self._planner, claim, command, output, locks)
        if locks:
            await self.locks.acquire_locks(locks, position)

    async def _is_code_known(self) -> bool:
        """Return whether the member's functions and views are still those that the peer has analyzed."""
        self.locks.get_position()
        return self._database.is_code_current(await self._channel.run_calls(_CODE_VERSION))

    async def _send_command(self, execution: Execution) -> bytes | None:
        """Return the response, or None if the client has already received part of it."""
        command, statement, output = execution.command, execution.statement, self._backend.output
        start, flush_count = len(output), self._channel.flush_count
        await self._statements.send_command(command, execution.prepared, execution.calls)
        self._add_request(execution)
        if flush_count != self._channel.flush_count and not statement.is_copy_in:
            if statement.may_write:
                self._transcript.add_streamed_response()
            return None
        response = self._backend.completion if statement.is_copy_in else bytes(output[start:])
        if command.execution and (statement.may_write or self._transcript.responses is not None):
            self._transcript.add_response(response, is_write=statement.may_write, is_simple=command.is_simple)
        return response

    def _add_request(self, execution: Execution) -> None:
        command, statement = execution.command, execution.statement
        if statement.may_write and (command.is_simple or command.arguments is not None):
            data = b"%d" % self._channel.copy_checksum if statement.is_copy_in else command.arguments
            self._transcript.add_request(execution.prepared.sql, data or b"")

    def forget_responses(self) -> None:
        """Record that the client has received output, so that the transaction cannot run again."""
        self._transcript.responses = None

    def _take_operations(self, locks: LockSet) -> tuple[list[Operation], list[Any]]:
        """Return the new captured rows and writes to shared tables, and add the locks of the rows."""
        operations: list[Operation] = []
        view_writes = self._backend.capture.move_operations(operations)
        if operations:
            self._operations += operations
            self._planner.add_operation_locks(operations, locks)
            self.has_effect |= self._database.has_effect(operations)
        return operations, view_writes

    async def _collect_effects(
        self, statement: SessionStatement, query: PlannedQuery, locks: LockSet
    ) -> None:
        """Take what a successful statement did, and add the locks that follow from it."""
        earlier_activity = self._backend.rows
        operations, view_writes = self._take_operations(locks)
        if query.audit_scope is not None:
            self._needs_confirmation = True
            reports = earlier_activity, await self._channel.run_calls(ACTIVITY_CALL)
            report = self._planner.compare_activity(
                query.audit_scope, reports, operations, changes_objects=statement.changes_objects
            )
            self._planner.add_table_locks(report.read_tables, locks)
            self._exempt_table = self._exempt_table or report.exempt_table
            self.has_effect |= report.has_other_writes
            if report.has_other_writes:
                self._state.forget_modes()
        if view_writes:
            self._needs_confirmation = True
            write = partial(self._database.write_shared_table, self._backend, statement, view_writes, locks)
            operations = await self._channel.run_in_lane(write)
            self._operations += operations
            self.has_effect |= self._database.has_effect(operations)

    def needs_vote(self) -> bool:
        """Return whether the transaction must commit through the peer."""
        return bool(self._operations or (self.may_write and self._state.key.value))

    async def commit(self) -> None:
        """Commit through the peer. Unless this raises, the backend's transaction has then ended."""
        if self._stored_responses is not None:
            await self._channel.run_calls(ROLLBACK)
            return check_repetition(
                self._transcript.build_results(), self._stored_results, compares_responses=False
            )
        if self.has_unlocked_reads:
            raise build_unsupported_error(
                "a transaction that was read-only or imported a snapshot cannot write"
            )
        if self._database.deferred_sql:
            await self._run_deferred_work(self._backend.build_call(self._database.deferred_sql))
        if self._exempt_table:
            raise build_unsupported_error(
                f"a transaction that writes the exempt table {self._exempt_table} cannot also write managed "
                "tables or have an idempotency key; use two transactions, or remove it from exempt_tables"
            )
        stays_open = self.has_effect or self.holds_locks
        has_one_snapshot = stays_open and (await self.get_modes()).has_one_snapshot
        operations = await self._finish_capture(stays_open)
        if self.locks.error is not None:
            raise self.locks.error
        results = self._transcript.build_results() if self._state.key.value else []
        work = Captured([Statement(results[0].rows[0][0].hex())] if results else [], operations, results)
        if stays_open:
            work.connection_id = self._backend.process_id
            work.snapshot_position = self.locks.snapshot_position if has_one_snapshot else None
        outcome: Outcome = await self._channel.wait_for_reply(partial(self._submit_work, work))
        self._state.last_transaction_id = outcome.transaction_id
        has_own_commit = stays_open and await self._reclaim_backend()
        check_outcome(outcome)
        if results and outcome.results != results:
            if get_responses(results) is not None and get_responses(outcome.results) is not None:
                raise RepeatedKeyError(outcome.results)
            check_repetition(results, outcome.results, compares_responses=True)
        if has_own_commit is False and self.has_effect:
            raise SqlError(errors.TRANSACTION_RESOLUTION_UNKNOWN, _REPLAY_MESSAGE, "status=committed")

    async def _reclaim_backend(self) -> bool | None:
        """End the backend's transaction. Return whether the apply committed it, or None if no apply tried."""
        has_own_commit: bool | None = await self._channel.wait_for_reply(
            partial(self._database.reclaim_connection, self._backend)
        )
        if self._backend.status != wire.IDLE:
            with suppress(BackendLostError):
                await self._channel.wait_until_ready()
                await self._channel.run_calls(ROLLBACK)
        return has_own_commit

    async def _run_deferred_work(self, call: bytes) -> None:
        modes = await self.get_modes()
        query = self._planner.plan_statement(DEFERRED_WORK, modes.foreign_names)
        position = self.locks.get_position()
        await self._channel.run_calls(
            *([] if query.audit_scope is None else [_AVOID_WORKERS, ACTIVITY_CALL]), call
        )
        locks: LockSet = {}
        await self._collect_effects(DEFERRED_WORK, query, locks)
        await self.locks.acquire_locks(
            locks, self.locks.snapshot_position if modes.has_one_snapshot else position
        )

    async def _finish_capture(self, stays_open: bool) -> list[Operation]:
        """Return the operations that no subtransaction undid. Unless `stays_open`, roll back."""
        calls = [] if stays_open else [ROLLBACK]
        if not (stays_open or self.has_savepoints or self._needs_confirmation):
            await self._channel.run_calls(*calls)
            return self._operations
        await self._channel.run_calls(self._backend.build_confirmation(), *calls)
        return self._backend.capture.take_confirmed_operations()

    def _submit_work(self, work: Captured, reply: Callable[[Outcome], None]) -> None:
        start_time = time.monotonic()

        def finish(outcome: Outcome) -> None:
            self.is_lent = False
            self._context.monitor.record_outcome(outcome, start_time)
            self.on_outcome()
            reply(outcome)

        session_id, self.locks.session_id = self.locks.open_session(), None
        if work.connection_id is not None:
            self.is_lent = True
            self._database.lend_connection(self._backend, work.operations)
        self._context.service.commit_session(session_id, work, self._state.key.value or None, finish)


def _bind_parameters(query: PlannedQuery, execution: Execution) -> Parameters:
    values = execution.values
    if (tokens := execution.statement.execute_arguments) is not None:
        values = [token if token.isdigit() else OPAQUE_VALUE for token in tokens]
    parameters = Parameters(query.literals)
    parameters.update(enumerate(values))
    return parameters
