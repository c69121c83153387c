"""Maps a connection's transactions to the peer's queries, one-shot transactions and sessions.

Statements are queued until the client needs their results. If that happens only at commit, they are
submitted together as a one-shot transaction, whose conflicts the peer retries. Otherwise they run in a
session, which holds its locks between round trips. A read-only block reads a snapshot instead.
"""

import asyncio
import time
from collections.abc import Callable
from functools import partial
from hashlib import blake2b
from typing import Any, NamedTuple, Protocol, TypeVar

from msgspec import Struct, msgpack
from pygwire.constants import TransactionStatus

from dejima.engine.interface import Reader
from dejima.frontends import limits
from dejima.frontends.context import ApiContext
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError, check_limit, check_outcome, convert_refusal
from dejima.frontends.pgwire.tasks import InlineTask
from dejima.frontends.sessions.settings import TRANSACTION_MODES, Settings, SettingValues
from dejima.frontends.snapshots import Snapshot
from dejima.model.transactions import (
    CHANGES_PARAMETER,
    LAST_ROWID_PARAMETER,
    SHORT_LIMIT_PARAMETER,
    Outcome,
    Refusal,
    RefusalError,
    Statement,
    StatementResult,
    Status,
    TransactionRequest,
)
from dejima.protocol.interface import Captured
from dejima.sql.tokens import split_words

SUMMARY_COLUMNS = ["dejima_result_digest"]

MAX_UNLOCKED_READ_COUNT = 100
"""Outside a block, a write can follow this many queries whose results the client already has."""

T = TypeVar("T")


class StatementTraits(Protocol):
    has_nowait: bool
    reads_client_state: bool
    """The statement takes the parameters `LAST_ROWID_PARAMETER` and `CHANGES_PARAMETER`."""


class QueuedStatement(Struct):
    statement: Statement
    is_write: bool
    tag: str
    translation: StatementTraits | None = None
    result: StatementResult | None = None
    timeout_seconds: float = 0.0
    lock_timeout_seconds: float | None = None
    """Both timeouts are set when it is queued, because a later SET can precede its run."""

    def reads_client_state(self) -> bool:
        return bool(self.translation and self.translation.reads_client_state)


class Savepoint(NamedTuple):
    name: str
    number: int
    statement_count: int
    result_count: int
    setting_values: SettingValues


class UnlockedRead(NamedTuple):
    statement: Statement
    position: int
    """Its snapshot included the commits up to this position."""
    summary: StatementResult


class TransactionManager:
    def __init__(
        self, context: ApiContext, task: InlineTask, settings: Settings, *, has_write_access: bool
    ) -> None:
        self.context = context
        self.settings = settings
        self.commit_count = 0
        self.last_savepoint_number = 0
        self._service = context.service
        self._task = task
        self._has_write_access = has_write_access
        self._loop = asyncio.get_running_loop()
        self._cancellable_reply: asyncio.Future[Any] | None = None
        self._session_id: int | None = None
        self._snapshots = context.queries.snapshots
        self._snapshot: Snapshot | None = None
        self._client_state = {LAST_ROWID_PARAMETER: 0, CHANGES_PARAMETER: 0}
        self._reset_state(settings.values, clears_key=False)

    def _reset_state(self, setting_values: SettingValues, *, clears_key: bool) -> None:
        self._close_session()
        self.settings.end_transaction(setting_values, clears_key=clears_key)
        self._initial_settings = self.settings.values
        self.status = TransactionStatus.IDLE
        self._queue: list[QueuedStatement] = []
        self._savepoints: list[Savepoint] = []
        self._session_statement_count = 0
        self._write_results: list[StatementResult] = []
        """What the client has learned about the writes of its session."""
        self._has_statements = self._has_write = self._has_table_read = False
        self._takes_locks = False
        self._has_unlocked_reads = self._has_explicit_level = False
        self._unlocked_reads: list[UnlockedRead] = []
        """Those of an implicit transaction that may still write."""

    def begin(self) -> None:
        """The statements of the implicit transaction become part of the block."""
        self._takes_locks |= bool(self._queue) and not self._is_read_only()
        self.status = TransactionStatus.IN_TRANSACTION

    def get_parameter(self, name: str) -> str:
        """Transaction modes are reported as they take effect, not as they were requested."""
        if name == "transaction_isolation" and self._uses_snapshot():
            return self.settings.get_mode(name) if self._repeats_reads() else "repeatable read"
        if name == "transaction_isolation":
            is_serializable = self._takes_locks or self._repeats_reads() or not self._is_read_only()
            return "serializable" if is_serializable and not self._has_unlocked_reads else "read committed"
        if name == "transaction_read_only":
            return "on" if self._is_read_only() else "off"
        return self.settings.get_value(name)

    def set_parameter(self, name: str, value: str | None, *, is_local: bool) -> None:
        sets_read_only = name.lower() == "transaction_read_only" and (value or "").lower() in ("on", "true")
        if name.lower() in TRANSACTION_MODES and self._has_statements and not sets_read_only:
            raise SqlError(errors.ACTIVE_SQL_TRANSACTION, "set transaction modes before the first statement")
        if name.lower() == "transaction_isolation" and self._savepoints:
            raise SqlError(errors.ACTIVE_SQL_TRANSACTION, "set the isolation level before any savepoint")
        mode = name.lower().removeprefix("default_")
        if mode in TRANSACTION_MODES and (self._has_statements or self.status is not TransactionStatus.IDLE):
            # A new default applies only to later transactions.
            self.settings.set_value(mode, self.settings.get_mode(mode), is_local=True)
        self.settings.set_value(name, value, is_local=is_local)
        self._has_explicit_level |= name.lower() == "transaction_isolation"

    def queue_execution(self, execution: QueuedStatement) -> None:
        if execution.is_write and self._is_read_only():
            subject = "transaction" if self._has_write_access else "token"
            raise SqlError(errors.READ_ONLY_SQL_TRANSACTION, f"cannot write: the {subject} is read-only")
        check_limit("statement_count", len(self._queue) + 1, limits.MAX_STATEMENT_COUNT)
        self._has_statements = True
        self._has_write |= execution.is_write
        if not self._has_table_read and not self._has_write:
            self._has_table_read = "from" in split_words(execution.statement.sql, self.context.dialect)
        is_writable_block = self.status is not TransactionStatus.IDLE and self._may_write_later()
        self._takes_locks |= execution.is_write or is_writable_block or self._locks_reads()
        execution.timeout_seconds = self.get_timeout_seconds()
        execution.lock_timeout_seconds = self.settings.get_seconds("lock_timeout") or None
        self._queue.append(execution)

    async def run_queue(self, *, is_last: bool = False) -> None:
        """Give every queued execution its result, without committing. With `is_last`, no other follows."""
        queue, self._queue = self._queue, []
        if queue and self._takes_locks and self._unlocked_reads:
            await self._lock_earlier_reads(queue[0])
        for execution in queue:
            if execution is not queue[0]:
                await asyncio.sleep(0)  # An inline query does not yield to the event loop.
            if execution.reads_client_state():
                execution.statement.parameters |= self._client_state
            result = await self._execute_in_session(execution) if self._takes_locks else None
            position = self._service.get_position()
            self._set_result(execution, result := result or await self._execute_query(execution))
            needs_record = not (is_last or self._takes_locks) and self._may_write_later()
            if needs_record and len(self._unlocked_reads) <= MAX_UNLOCKED_READ_COUNT:
                self._unlocked_reads.append(
                    UnlockedRead(execution.statement, position, _summarize_result(result))
                )

    async def _lock_earlier_reads(self, next_execution: QueuedStatement) -> None:
        """Repeat the unlocked reads under locks. Raise a conflict if a commit has changed a result."""
        check_limit("unlocked_read_count", len(self._unlocked_reads), MAX_UNLOCKED_READ_COUNT)
        for statement, position, summary in self._unlocked_reads:
            execution = QueuedStatement(
                statement,
                False,
                "SELECT",
                timeout_seconds=next_execution.timeout_seconds,
                lock_timeout_seconds=next_execution.lock_timeout_seconds,
            )
            result = await self._execute_in_session(execution) or await self._execute_query(execution)
            if _summarize_result(result) != summary and self._service.get_position() != position:
                message = "another transaction has changed the result of an earlier query"
                raise convert_refusal(Refusal(Status.OVERLOADED, "conflict", message, self._service.name))
        self._unlocked_reads, self._has_unlocked_reads = [], False

    async def commit(self) -> None:
        """End the transaction, also when this raises."""
        try:
            may_wait = all(self._get_lock_timeout(execution) is None for execution in self._queue)
            is_one_shot = self._session_id is None and not self._unlocked_reads
            if self._queue and is_one_shot and self._takes_locks and may_wait:
                await self._submit_queue()
            else:
                await self.run_queue(is_last=True)
                if self._session_id is not None:
                    await self._commit_session(self._session_id)
        except BaseException:
            self.roll_back()
            raise
        self._reset_state(self.settings.values, clears_key=self._uses_key())

    def roll_back(self, *, has_failed: bool = True) -> None:
        self._reset_state(self._initial_settings, clears_key=has_failed or self._uses_key())

    def _uses_key(self) -> bool:
        """Return whether the transaction has written, or locked the rows of a table."""
        return self._has_write or (self._takes_locks and self._has_table_read)

    def _get_commit_key(self) -> str | None:
        return (self.settings.idempotency_key or None) if self._has_write else None

    def fail(self) -> None:
        """Handle an error: end an implicit transaction, or make an explicit one wait for ROLLBACK."""
        if self.status is TransactionStatus.IDLE:
            return self.roll_back()
        self.status = TransactionStatus.ERROR_TRANSACTION
        self._queue.clear()
        if not self._savepoints:
            self._close_session()

    def undo_failed_statement(self) -> None:
        """Handle an error as MySQL does: the block continues. A canceled statement may already have run."""
        self._queue.clear()
        if self._session_id is not None:
            self._service.rollback_session(self._session_id, self._session_statement_count)

    async def create_savepoint(self, name: str, *, replaces_namesake: bool = False) -> None:
        if self.status is TransactionStatus.IDLE:
            raise SqlError(errors.NO_ACTIVE_SQL_TRANSACTION, "SAVEPOINT requires a transaction block")
        if replaces_namesake:
            self._savepoints = [each for each in self._savepoints if each.name != name]
        check_limit("savepoint_count", len(self._savepoints) + 1, limits.MAX_STATEMENT_COUNT)
        await self.run_queue()
        self.last_savepoint_number += 1
        self._savepoints.append(
            Savepoint(
                name,
                self.last_savepoint_number,
                self._session_statement_count,
                len(self._write_results),
                self.settings.values,
            )
        )

    def get_savepoint_number(self) -> int:
        """Return the number of the innermost savepoint, or 0 if there is none."""
        return self._savepoints[-1].number if self._savepoints else 0

    async def release_savepoint(self, name: str) -> None:
        await self.run_queue()
        del self._savepoints[self._find_savepoint(name) :]

    async def roll_back_to_savepoint(self, name: str) -> None:
        await self.run_queue()
        del self._savepoints[self._find_savepoint(name) + 1 :]
        _, _, self._session_statement_count, result_count, self.settings.values = self._savepoints[-1]
        del self._write_results[result_count:]
        if self._session_id is not None:
            self._service.rollback_session(self._session_id, self._session_statement_count)
        self.status = TransactionStatus.IN_TRANSACTION

    def cancel_statement(self, cause: str = "user request") -> None:
        """Cancel a running query or session statement. A commit cannot be cancelled."""
        if self._cancellable_reply is not None and not self._cancellable_reply.done():
            self._cancellable_reply.set_exception(
                SqlError(errors.QUERY_CANCELED, f"canceling statement due to {cause}")
            )
            if self._session_id is not None:
                self._service.cancel_session_request(self._session_id)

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

    async def call_reader(self, read: Callable[[Reader], T]) -> T:
        """Return the result of `read`, which runs on a worker thread."""
        return await self.wait_for_reply(lambda reply: self.context.queries.submit_read(read, reply))

    async def get_outcome(self, idempotency_key: str) -> str | None:
        """Return the status of the transaction with `idempotency_key`, if there is one."""
        if not self._service.is_ready():
            raise convert_refusal(self.context.queries.not_ready)
        outcome = await self._service.get_outcome(idempotency_key)
        return outcome.status.value if outcome else None

    def _is_read_only(self) -> bool:
        return not self._has_write_access or self.settings.get_mode("transaction_read_only") == "on"

    def _may_write_later(self) -> bool:
        """A rollback to a savepoint restores the access mode from before it."""
        if not self._savepoints or not self._has_write_access:
            return not self._is_read_only()
        values = self._savepoints[0].setting_values.current
        mode = values["transaction_read_only"] or values["default_transaction_read_only"]
        return mode != "on" or not self._is_read_only()

    def _repeats_reads(self) -> bool:
        return not self.settings.get_mode("transaction_isolation").endswith("committed")

    def _locks_reads(self) -> bool:
        return self._has_write_access and self._repeats_reads()

    def _uses_snapshot(self) -> bool:
        """A read-only block is READ COMMITTED only if it names that level itself."""
        if self._takes_locks or self._may_write_later() or self._locks_reads():
            return False
        return self._repeats_reads() or not (
            self.status is TransactionStatus.IDLE or self._has_explicit_level
        )

    def get_timeout_seconds(self) -> float:
        return self.settings.get_seconds("statement_timeout") or limits.MAX_TIMEOUT_MS / 1000

    def _get_lock_timeout(self, execution: QueuedStatement) -> float | None:
        has_nowait = execution.translation and execution.translation.has_nowait
        return 0 if has_nowait else execution.lock_timeout_seconds

    def _set_result(self, execution: QueuedStatement, result: StatementResult) -> None:
        execution.result = result
        if execution.tag != "SELECT":
            self._client_state[CHANGES_PARAMETER] = result.row_count
        if result.last_insert_rowid is not None:
            self._client_state[LAST_ROWID_PARAMETER] = result.last_insert_rowid

    def _find_savepoint(self, name: str) -> int:
        for index in reversed(range(len(self._savepoints))):
            if self._savepoints[index].name == name:
                return index
        raise SqlError(errors.INVALID_SAVEPOINT, f"savepoint {name!r} does not exist")

    def _close_session(self) -> None:
        if self._session_id is not None:
            self._service.close_session(self._session_id)
            self._session_id = None
        if self._snapshot is not None:
            self._snapshots.close_snapshot(self._snapshot)
            self._snapshot = None

    async def _execute_query(self, execution: QueuedStatement) -> StatementResult:
        """Run `execution` on a reader. Raise a conflict if the session lost its locks before the result."""
        execute = partial(self.context.queries.execute_query, execution.statement, execution.timeout_seconds)
        if self._uses_snapshot():
            self._snapshot = snapshot = self._snapshot or await self._open_snapshot()
            try:
                return await self.wait_for_reply(partial(execute, snapshot=snapshot))
            finally:
                self._snapshots.check_snapshot(snapshot)
        result: StatementResult = await self.wait_for_reply(execute)
        if self._session_id is None:
            self._has_unlocked_reads = True
            return result
        check_session = partial(self._service.execute_in_session, self._session_id, Statement("SELECT 1"))
        outcome: Outcome = await self.wait_for_reply(check_session)
        if outcome.error is not None:
            raise convert_refusal(outcome.error)
        self._session_statement_count += 1
        return result

    async def _open_snapshot(self) -> Snapshot:
        while self._service.deferred_reads is not None or not self._service.is_ready():
            # A read waits for the end of a reconfiguration, and fails if the peer is not ready.
            await self.wait_for_reply(partial(self.context.queries.submit_read, lambda _: None))
        try:
            return self._snapshots.open_snapshot()
        except RefusalError as error:
            raise convert_refusal(error.refusal) from None

    async def _execute_in_session(self, execution: QueuedStatement) -> StatementResult | None:
        """Return None if a slow query has its locks, and can leave the only writer for a reader."""
        if not self._service.is_ready():
            raise convert_refusal(self.context.queries.not_ready)
        if self._session_id is None:
            self._session_id = self._service.begin_session()
        statement, may_use_reader = execution.statement, not (execution.is_write or self._write_results)
        if may_use_reader:
            statement = Statement(statement.sql, statement.parameters | {SHORT_LIMIT_PARAMETER: True})
        execute = partial(
            self._service.execute_in_session,
            self._session_id,
            statement,
            lock_timeout_seconds=self._get_lock_timeout(execution),
        )
        timer = self._loop.call_later(execution.timeout_seconds, self.cancel_statement, "statement timeout")
        try:
            outcome: Outcome = await self.wait_for_reply(execute)
        finally:
            timer.cancel()
        if outcome.error is not None:
            if may_use_reader and outcome.error.code == "statement_timeout":
                return None
            raise convert_refusal(outcome.error)
        self._session_statement_count += 1
        if execution.tag != "SELECT" or execution.reads_client_state():
            self._write_results.append(_summarize_result(outcome.results[0]))
        return outcome.results[0]

    async def _submit_queue(self) -> None:
        key, client_state = self._get_commit_key(), self._client_state.copy()
        for execution in self._queue:
            if execution.reads_client_state():
                execution.statement.parameters |= client_state
            # A retry with the same key must have the same parameters.
            if key and execution.tag != "SELECT":
                client_state.pop(CHANGES_PARAMETER, None)
            if key and execution.tag.startswith("INSERT"):
                client_state.clear()
        statements = [execution.statement for execution in self._queue]
        request = TransactionRequest(statements, key, max(each.timeout_seconds for each in self._queue))
        outcome = await self._wait_for_commit(partial(self._service.submit, request))
        if len(outcome.results) != len(statements) or outcome.results[0].columns == SUMMARY_COLUMNS:
            raise self._create_repeated_key_error()
        for execution, result in zip(self._queue, outcome.results, strict=True):
            self._set_result(execution, result)

    async def _commit_session(self, session_id: int) -> None:
        key = self._get_commit_key()
        captured = Captured([], [], self._write_results if key else [])
        outcome = await self._wait_for_commit(
            partial(self._service.commit_session, session_id, captured, key)
        )
        if outcome.results != captured.results:
            raise self._create_repeated_key_error()

    def _create_repeated_key_error(self) -> SqlError:
        message = (
            f"idempotency key {self.settings.idempotency_key!r} has already committed these statements "
            "with other results; they were not applied again"
        )
        return convert_refusal(Refusal(Status.INVALID, "idempotency_key_reused", message, self._service.name))

    async def _wait_for_commit(self, start: Callable[[Callable[[Outcome], None]], None]) -> Outcome:
        start_time = time.monotonic()
        reply: asyncio.Future[Outcome] = self._loop.create_future()
        start(partial(self._task.resolve_future, reply))
        outcome = await reply
        self.context.monitor.record_outcome(outcome, start_time)
        self.settings.last_transaction_id = outcome.transaction_id
        check_outcome(outcome)
        self.commit_count += 1
        return outcome


def _summarize_result(result: StatementResult) -> StatementResult:
    digest = blake2b(msgpack.encode(result.rows), digest_size=16).digest()
    return StatementResult(SUMMARY_COLUMNS, [(digest,)], result.row_count)
