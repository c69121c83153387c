"""Maps a connection's transactions to the peer's queries, one-shot transactions and sessions.

Statements are queued until the client needs their results. If that happens only at commit, they are
submitted together as a one-shot transaction, whose conflicts the peer retries. Otherwise they run in a
session, which holds its locks between round trips.
"""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from msgspec import Struct
from pygwire.constants import TransactionStatus

from dejima.api import limits
from dejima.api.context import ApiContext
from dejima.api.postgres import errors
from dejima.api.postgres.errors import SqlError, check_limit, convert_refusal
from dejima.api.postgres.settings import IDEMPOTENCY_KEY, LAST_TRANSACTION_ID, Settings
from dejima.api.postgres.tasks import InlineTask
from dejima.transactions import Outcome, Refusal, Statement, StatementResult, Status, TransactionRequest

T = TypeVar("T")


class Execution(Struct):
    statement: Statement
    is_write: bool
    result: StatementResult | None = None


class TransactionManager:
    def __init__(
        self, context: ApiContext, task: InlineTask, settings: Settings, *, has_write_access: bool
    ) -> None:
        self.context = context
        self.settings = settings
        self.commit_count = 0
        self._service = context.service
        self._task = task
        self._has_write_access = has_write_access
        self._loop = asyncio.get_running_loop()
        self._cancellable_reply: asyncio.Future[Any] | None = None
        self._session_id: int | None = None
        self._overridden_settings: dict[str, str] = {}
        self._reset_state()

    def _reset_state(self) -> None:
        self._close_session()
        while self._overridden_settings:
            self.settings.set_value(*self._overridden_settings.popitem())
        self.status = TransactionStatus.IDLE
        self._queue: list[Execution] = []
        self._savepoints: list[tuple[str, int]] = []
        self._session_statement_count = 0
        self._has_statements = False
        self._may_write = False
        self._is_declared_read_only: bool | None = None
        self._requires_repeatable_reads = False

    def begin(self) -> None:
        self.status = TransactionStatus.IN_TRANSACTION

    def set_modes(self, is_read_only: bool | None, requires_repeatable_reads: bool) -> None:
        if requires_repeatable_reads and not self._has_write_access:
            raise SqlError(errors.FEATURE_NOT_SUPPORTED, "a read-only token supports only READ COMMITTED")
        if self._has_statements:
            raise SqlError(errors.ACTIVE_SQL_TRANSACTION, "set transaction modes before the first statement")
        if is_read_only is not None:
            self._is_declared_read_only = is_read_only
        self._requires_repeatable_reads |= requires_repeatable_reads

    def set_parameter(self, name: str, value: str | None, *, is_local: bool) -> None:
        previous_value = self.settings.get_value(name)
        self.settings.set_value(name, value)
        if not is_local:
            self._overridden_settings.pop(name.lower(), None)
        elif value is not None and self.settings.get_value(name) != previous_value:
            self._overridden_settings.setdefault(name.lower(), previous_value)

    def queue_execution(self, execution: Execution) -> None:
        if execution.is_write and self._is_read_only():
            subject = "transaction" if self._has_write_access else "token"
            raise SqlError(errors.READ_ONLY_SQL_TRANSACTION, f"cannot write: the {subject} is read-only")
        check_limit("statement_count", len(self._queue) + 1, limits.MAX_STATEMENT_COUNT)
        self._has_statements = True
        self._may_write |= execution.is_write
        self._queue.append(execution)

    async def run_queue(self) -> None:
        """Give every queued execution its result, without committing."""
        needs_locks = self._needs_locks()
        queue, self._queue = self._queue, []
        for execution in queue:
            if execution is not queue[0]:
                await asyncio.sleep(0)  # An inline query does not yield to the event loop.
            if needs_locks:
                execution.result = await self._execute_in_session(execution.statement)
            else:
                execution.result = await self.wait_for_reply(
                    partial(
                        self.context.queries.execute_query, execution.statement, self.settings.timeout_seconds
                    )
                )

    async def commit(self) -> None:
        """End the transaction, also when this raises."""
        try:
            if self._queue and self._session_id is None and self._needs_locks():
                await self._submit_queue()
            else:
                await self.run_queue()
                if self._session_id is not None:
                    await self._commit_session(self._session_id)
        finally:
            self.roll_back()

    def roll_back(self) -> None:
        may_write = self._may_write
        self._reset_state()
        if may_write:
            self.settings.values[IDEMPOTENCY_KEY] = ""

    def fail(self) -> None:
        """Handle an error: end an implicit transaction, or make an explicit one wait for ROLLBACK."""
        if self.status is TransactionStatus.IDLE:
            return self.roll_back()
        self.status = TransactionStatus.ERROR_TRANSACTION
        self._queue.clear()
        if not self._savepoints:
            self._close_session()

    async def create_savepoint(self, name: str) -> None:
        if self.status is TransactionStatus.IDLE:
            raise SqlError(errors.NO_ACTIVE_SQL_TRANSACTION, "SAVEPOINT requires a transaction block")
        check_limit("savepoint_count", len(self._savepoints) + 1, limits.MAX_STATEMENT_COUNT)
        await self.run_queue()
        self._savepoints.append((name, self._session_statement_count))

    async def release_savepoint(self, name: str) -> None:
        await self.run_queue()
        del self._savepoints[self._find_savepoint(name) :]

    async def roll_back_to_savepoint(self, name: str) -> None:
        await self.run_queue()
        del self._savepoints[self._find_savepoint(name) + 1 :]
        self._session_statement_count = self._savepoints[-1][1]
        if self._session_id is not None:
            self._service.rollback_session(self._session_id, self._session_statement_count)
        self.status = TransactionStatus.IN_TRANSACTION

    def cancel_statement(self) -> None:
        """Cancel a running query or session statement. A commit cannot be cancelled."""
        if self._cancellable_reply is not None and not self._cancellable_reply.done():
            self._cancellable_reply.set_exception(
                SqlError(errors.QUERY_CANCELED, "canceling statement due to user request")
            )
            if self._session_id is not None:
                self._savepoints.clear()  # Only closing the session withdraws its waiting statement.

    async def wait_for_reply(
        self, start: Callable[[Callable[[T | Refusal], None]], Callable[[], None] | None]
    ) -> T:
        """Call `start` with a reply callback. It may return a function that abandons its work."""
        reply: asyncio.Future[T | Refusal] = self._loop.create_future()
        self._cancellable_reply = reply
        cancel_work = start(partial(self._task.resolve_future, reply))
        try:
            result = await reply
        except (SqlError, asyncio.CancelledError):
            if cancel_work is not None:
                cancel_work()
            raise
        finally:
            self._cancellable_reply = None
        if isinstance(result, Refusal):
            raise convert_refusal(result)
        return result

    def _is_read_only(self) -> bool:
        if self._is_declared_read_only is not None and self._has_write_access:
            return self._is_declared_read_only
        return not self._has_write_access or self.settings.values["default_transaction_read_only"] == "on"

    def _needs_locks(self) -> bool:
        if self._session_id is not None or self._may_write or self._requires_repeatable_reads:
            return True
        return self.status is not TransactionStatus.IDLE and not self._is_read_only()

    def _find_savepoint(self, name: str) -> int:
        for index in reversed(range(len(self._savepoints))):
            if self._savepoints[index][0] == name:
                return index
        raise SqlError(errors.INVALID_SAVEPOINT, f"savepoint {name!r} does not exist")

    def _close_session(self) -> None:
        if self._session_id is not None:
            self._service.close_session(self._session_id)
            self._session_id = None

    async def _execute_in_session(self, statement: Statement) -> StatementResult:
        if not self._service.is_ready():
            raise convert_refusal(self.context.queries.not_ready)
        if self._session_id is None:
            self._session_id = self._service.begin_session()
        outcome: Outcome = await self.wait_for_reply(
            partial(self._service.execute_in_session, self._session_id, statement)
        )
        if outcome.error is not None:
            raise convert_refusal(outcome.error)
        self._session_statement_count += 1
        return outcome.results[0]

    def _get_key(self) -> str | None:
        return self.settings.values[IDEMPOTENCY_KEY] or None

    async def _submit_queue(self) -> None:
        statements = [execution.statement for execution in self._queue]
        request = TransactionRequest(statements, self._get_key(), self.settings.timeout_seconds)
        outcome = await self._wait_for_commit(partial(self._service.submit, request))
        for execution, result in zip(self._queue, outcome.results, strict=True):
            execution.result = result

    async def _commit_session(self, session_id: int) -> None:
        await self._wait_for_commit(partial(self._service.commit_session, session_id, None, self._get_key()))

    async def _wait_for_commit(self, start: Callable[[Callable[[Outcome], None]], None]) -> Outcome:
        self._may_write = True
        start_time = time.monotonic()
        reply: asyncio.Future[Outcome] = self._loop.create_future()
        start(partial(self._task.resolve_future, reply))
        outcome = await reply
        self.context.monitor.record_outcome(outcome, start_time)
        self.settings.values[LAST_TRANSACTION_ID] = outcome.transaction_id
        if outcome.status is Status.COMMITTED:
            self.commit_count += 1
            return outcome
        if outcome.status is Status.PENDING or outcome.error is None:
            message = f"the outcome of transaction {outcome.transaction_id} is unknown; it may still commit"
            raise SqlError(errors.TRANSACTION_RESOLUTION_UNKNOWN, message, "status=pending")
        raise convert_refusal(outcome.error)
