"""Runs the statements of one trial at a time on one connection."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import Any

from psycopg import pq

from dejima.backends.postgresql.catalog.schema_monitor import SchemaMonitor
from dejima.backends.postgresql.connection import (
    Call,
    Command,
    Connection,
    RowCollector,
    build_call,
    build_settings_call,
)
from dejima.backends.postgresql.errors import ServerError, build_busy_error
from dejima.backends.postgresql.schema.triggers import ANY_VIEW, CAPTURE_SETTINGS, VIEW_TARGET_SETTING
from dejima.backends.postgresql.statements import Query
from dejima.backends.postgresql.trials.audit import ACTIVITY_SQL, Auditor, AuditScope
from dejima.backends.postgresql.trials.capture import Capture, Spill
from dejima.backends.postgresql.trials.origin import SET_ORIGIN_SQL
from dejima.backends.postgresql.trials.state import QueryResult, SentCall, TrialState
from dejima.backends.postgresql.trials.transaction import TrialTransaction
from dejima.backends.postgresql.values import encode_parameters
from dejima.engine import refusals
from dejima.engine.backend import PlannedCall
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.refusals import StepError, collect_result_rows
from dejima.errors import DatabaseUnavailableError
from dejima.model.changes import Row

LOCK_TIMEOUT_SECONDS = 0.003
"""The protocol repeats a trial that is refused for a lock, so that it delays no other trial."""
_LARGE_TIMEOUT_CALL = build_call("SET LOCAL statement_timeout = '120s'")
_SECONDS_PER_CHANGED_ROW = 0.001
"""In a large transaction, each row that a statement changes extends the statement's time limit by this."""
_RESET_CALLS = list(
    map(
        build_call,
        ("CLOSE ALL", "RESET ROLE", "RESET ALL", "DISCARD SEQUENCES", "SELECT pg_advisory_unlock_all()"),
    )
)


def build_trial_settings() -> Mapping[str, str]:
    return {
        **CAPTURE_SETTINGS,
        VIEW_TARGET_SETTING: ANY_VIEW,
        "enable_seqscan": "off",  # Rolled-back trials fill even a tiny table with dead rows.
        "lock_timeout": f"{LOCK_TIMEOUT_SECONDS}s",
        "max_parallel_workers_per_gather": "0",  # The audit does not see the scans of a worker.
        "session_replication_role": "origin",
        "statement_timeout": f"{refusals.STATEMENT_TIMEOUT_SECONDS}s",
        "synchronous_commit": "off",
    }


class TrialRunner(TrialState):
    def __init__(
        self,
        connection: Connection,
        transaction: TrialTransaction,
        capture: Capture,
        auditor: Auditor,
        monitor: SchemaMonitor,
    ) -> None:
        super().__init__(transaction.operations, transaction.savepoints, capture.max_changed_rows)
        self.connection = connection
        self.transaction = transaction
        self.auditor = auditor
        self.may_roll_back = False
        """A presumably last statement may end the server's transaction. A later one would replay it."""
        self.is_single_request = False
        """The trial consists of one query or one batch."""
        self.switches_role = False
        """See `RunnerPool.expect_role_switch`."""
        self.lacks_views = False
        """A later connection opens under load, when defining hundreds of unused views would delay it."""
        self._monitor = monitor
        self._capture = capture
        capture.get_handler_functions = auditor.get_handler_functions
        self._is_capturing = self._has_run_member_code = False
        self._rolls_back = self._defers_replay = False
        """Whether the running round trip ends with ROLLBACK, and whether it runs without some operations."""
        connection.libpq.notice_handler = self._handle_notice
        connection.on_wait = self._cancel_if_over_limit

    def _handle_notice(self, notice: pq.abc.PGresult) -> None:
        if not (self._is_capturing and self._capture.handle_notice(notice)):
            self._monitor.handle_notice(notice)

    def extend_timeout(self) -> None:
        """Until `end_trial`, let the time limit of a statement grow with the rows that it changes."""
        self.transaction.first_calls = [_LARGE_TIMEOUT_CALL]

    def spill_operations(self, spill: Spill) -> None:
        """Until `end_trial`, let operations bypass `operations`. They cannot be undone or replayed."""
        self._capture.spill, spill.operations = spill, self.operations

    def _cancel_if_over_limit(self, elapsed_seconds: float) -> None:
        capture = self._capture
        if capture.is_over_limit or (
            self.transaction.first_calls
            and elapsed_seconds - refusals.STATEMENT_TIMEOUT_SECONDS
            > capture.count_rows() * _SECONDS_PER_CHANGED_ROW
        ):
            self.connection.cancel_command()

    def truncate_operations(self, operation_count: int) -> None:
        if self.sent_calls:
            self.discard_sent_calls()
        self.transaction.truncate_operations(operation_count)

    def discard_sent_calls(self) -> None:
        operation_count, self.announced_calls = len(self.operations), []
        with suppress(ServerError, StepError, DatabaseUnavailableError):
            while self.sent_calls:
                self._read_next_result(self.sent_calls.popleft().call[0], collect_result_rows)
        self.transaction.truncate_operations(operation_count)

    @contextmanager
    def hold_transaction(self) -> Iterator[None]:
        self.may_roll_back = False
        try:
            yield
        except Exception:
            self.transaction.queue_rollback()
            raise

    def end_step(self) -> None:
        """The next step shares the server's transaction, but must not see the settings of this one."""
        super().end_step()
        if self._has_run_member_code and self.transaction.is_open:
            self.connection.queue += [*_RESET_CALLS, build_settings_call(self.connection.settings)]
        self._has_run_member_code = False

    def end_trial(self) -> None:
        self.operations.clear()
        self.savepoints.clear()
        self.sent_calls.clear()
        self.announced_calls = []
        self._capture.spill = self.budget = self.origin_setting = None
        self.last_query, self.remaining_statement_count = None, 0
        self.may_roll_back = self.is_single_request = False
        transaction = self.transaction
        transaction.first_calls.clear()
        if transaction.is_open or transaction.has_failed:
            transaction.queue_rollback()
        if self.connection.queue:
            self.connection.send_queue()

    def execute_query(
        self, query: Query, parameters: Any, collect_rows: RowCollector | None = None
    ) -> QueryResult:
        if self.sent_calls and self.match_sent_call(query, parameters):
            self.record_query(query)
            return self._read_next_result(self.sent_calls.popleft().call[0], collect_rows)
        followers = self.take_followers(query, parameters) if self.announced_calls else ()
        is_final = (self.is_single_request or self.record_query(query, followers)) and self.may_roll_back
        transaction = self.transaction
        try:
            call = self.prepare_call(query, parameters)
            scope = self.auditor.get_scope(query, self.connection)
            # A rollback and a replay would not restore the settings of a member's code.
            is_replayable = not (scope or self._has_run_member_code)
            sent_calls = self.prepare_followers(followers) if followers and is_replayable else ()
            if query.claim_lock is not None:
                self.queue_claim_lock(query)
            if scope:
                result = self._execute_audited_call(call, collect_rows, scope)
                transaction.sent_count = len(self.operations)
                return result
            calls, queries = [call], [query]
            for each in sent_calls:
                calls.append(each.call)
                queries.append(each.query)
            self._defers_replay = transaction.sent_count < len(self.operations) and all(
                each.is_independent_of(self.operations, transaction.sent_count) for each in queries
            )
            self._rolls_back = is_final and is_replayable and len(sent_calls) == len(followers)
            self._queue_state(self._defers_replay)
            self.start_calls(calls, rolls_back=self._rolls_back)
        except (ServerError, StepError) as error:
            self._record_failure(error)
            raise
        self.sent_calls += sent_calls
        return self._read_next_result(call[0], collect_rows)

    def _read_next_result(self, command: Command, collect_rows: RowCollector | None) -> QueryResult:
        """Read one result of the round trip of `execute_query`, which ends with the last of `sent_calls`."""
        try:
            result = self.read_result(command, collect_rows, self)
        except (ServerError, StepError) as error:
            self._record_failure(error)
            raise
        except DatabaseUnavailableError:
            self.sent_calls.clear()
            raise
        if not self._defers_replay:
            self.transaction.sent_count = len(self.operations)
        if not self.sent_calls:
            self.connection.finish_calls()
            if self._rolls_back:
                self.transaction.record_rollback()
        return result

    def prepare_followers(self, followers: Sequence[PlannedCall]) -> list[SentCall]:
        """Return the longest prefix of `followers` that can run before the step asks for it."""
        sent_calls = []
        for query, parameters in followers:
            try:
                if (
                    not query.has_succeeded
                    or self.auditor.get_scope(query, self.connection)
                    or query.claim_lock
                ):
                    break
                sent_calls.append(SentCall(query, parameters, self.prepare_call(query, parameters)))
            except StepError:  # It is raised again when the step asks for this call.
                break
            except ServerError as error:
                if error.was_queued:
                    raise
                break
        return sent_calls

    def execute_batch(self, queries: Sequence[tuple[Query, Any]]) -> list[list[Row]] | None:
        if self.sent_calls:
            self.discard_sent_calls()
        rolls_back = self.is_single_request
        try:
            if any(self.auditor.get_scope(query, self.connection) for query, _ in queries):
                return None
            calls = [self.prepare_call(*each) for each in queries]
            self.last_query = None
            for query in {id(query): query for query, _ in queries}.values():
                self.queue_claim_lock(query)
            try:
                self._queue_state()
                self.start_calls(calls, rolls_back=rolls_back)
                results = [self.read_result(command, None, self) for command, _ in calls]
            finally:
                self.connection.finish_calls()
            if any(view_writes for *_, view_writes in results):
                raise refusals.build_view_write_error()
        except (ServerError, StepError) as error:
            self._record_failure(error)
            raise
        if rolls_back:
            self.transaction.record_rollback()
        else:
            self.transaction.sent_count = len(self.operations)
        return [rows for _, rows, _, _ in results]

    def _record_failure(self, error: ServerError | StepError) -> None:
        """End the round trip. The server skips its later calls, unless the peer itself has raised `error`."""
        self.sent_calls.clear()
        self.announced_calls = []
        self.connection.finish_calls()
        self.transaction.has_failed = True
        if not isinstance(error, ServerError) or error.was_queued:
            self.transaction.queue_rollback()  # The server's savepoints are unknown.

    def prepare_call(self, query: Query, parameters: Any) -> Call:
        type_oids, arguments = encode_parameters(query.keys, parameters)
        return self.connection.get_command(
            query.sql, type_oids, needs_custom_plan=query.needs_custom_plan
        ), arguments

    def queue_claim_lock(self, query: Query) -> None:
        """Call this after `Auditor.get_scope`."""
        if query.claim_lock is not None:
            self.transaction.queue_begin()
            self.connection.queue.append(query.claim_lock.build_trial_call())

    def prepare_origin_call(self, origin_setting: bytes) -> Call:
        return self.connection.get_command(SET_ORIGIN_SQL), [origin_setting]

    def _queue_state(self, defers_replay: bool = False) -> None:
        if defers_replay:
            self.transaction.queue_begin()
        else:
            self.transaction.queue_state()
        if self.origin_setting is not None:
            self.connection.queue.append(self.prepare_origin_call(self.origin_setting))

    def _execute_call(self, call: Call, collect_rows: RowCollector | None) -> QueryResult:
        try:
            self._queue_state()
            self.start_calls([call], rolls_back=False)
            return self.read_result(call[0], collect_rows, self)
        finally:
            self.connection.finish_calls()

    def start_calls(self, calls: list[Call], *, rolls_back: bool) -> None:
        """Like `Connection.start_calls`. With `rolls_back`, the server's transaction ends after `calls`."""
        transaction = self.transaction
        self.connection.start_calls([*calls, transaction.rollback_call] if rolls_back else calls)
        if transaction.table_check:
            transaction.confirm_check()

    def read_result(
        self, command: Command, collect_rows: RowCollector | None, state: TrialState
    ) -> QueryResult:
        """Read the result of the next started call, and append its operations to those of `state`."""
        capture = self._capture
        capture.row_limit, self._is_capturing = state.row_limit, True
        capture.budget = state.budget or MemoryBudget(capture.budget.max_bytes)
        try:
            rows, row_count = self.connection.read_rows(command, collect_rows)
        except ServerError as error:
            if error.is_early_cancellation:
                raise build_busy_error(str(error)) from None
            raise
        finally:
            self._is_capturing = False
            view_writes = capture.move_operations(state.operations)
        return command, rows, row_count, view_writes

    def _execute_audited_call(
        self, call: Call, collect_rows: RowCollector | None, scope: AuditScope
    ) -> QueryResult:
        """Let the server confirm the operations, and report what else the statement read and wrote."""
        connection, capture, start = self.connection, self._capture, len(self.operations)
        self.transaction.queue_state()
        activity_before = connection.fetch_rows(ACTIVITY_SQL)
        self._has_run_member_code = capture.needs_confirmation = True
        try:
            result = self._execute_call(call, collect_rows)
            if len(self.operations) > start:
                sql, arguments = capture.build_confirmation()
                connection.queue.append(build_call(sql, *arguments))
            self._is_capturing = True
            activity_after = connection.fetch_rows(ACTIVITY_SQL)
            self.operations[start:] = capture.take_confirmed_operations(is_whole_transaction=False)
        except ServerError:
            self.auditor.lock_tables(scope.reachable_tables)  # A failed transaction reports nothing.
            raise
        finally:
            self._is_capturing = capture.needs_confirmation = False
            capture.reset()
        operations = self.operations[start:]
        self.auditor.lock_tables(
            self.auditor.check_activity(scope, activity_before, activity_after, operations)
        )
        return result
