"""Runs the statements of trials in as few round trips as possible."""

from collections.abc import Sequence
from itertools import takewhile
from typing import Any

from dejima.changes import Row
from dejima.database import refusals
from dejima.database.backend import ViewWrite
from dejima.database.interface import Step
from dejima.database.postgresql.capture import Capture
from dejima.database.postgresql.connection import Call, Command, Connection, RowCollector
from dejima.database.postgresql.errors import ServerError
from dejima.database.postgresql.lookahead import Lookahead, learn_lookup
from dejima.database.postgresql.prefetch import Prefetcher, StepPlan
from dejima.database.postgresql.replay import Replayer
from dejima.database.postgresql.schema import MemberSchema
from dejima.database.postgresql.statements import Query
from dejima.database.postgresql.transaction import TrialTransaction
from dejima.database.postgresql.triggers import CAPTURE_SETTINGS
from dejima.database.postgresql.values import encode_parameters

LOCK_TIMEOUT_SECONDS = 0.1
_MIN_FINAL_COUNT = 3
"""After this many steps in a row with no unplanned statement behind it, a statement is presumed final."""
_MAX_WINDOW_STEP_COUNT = 256


def _is_complete(plan: StepPlan) -> bool:
    return bool(plan.requests) and plan.requests[-1].query.final_count >= _MIN_FINAL_COUNT


class TrialRunner:
    def __init__(
        self, connection: Connection, schema: MemberSchema, replayer: Replayer, max_changed_rows: int
    ) -> None:
        connection.change_settings(
            {
                **CAPTURE_SETTINGS,
                "enable_seqscan": "off",  # Rolled-back trials fill even a tiny table with dead rows.
                "lock_timeout": f"{LOCK_TIMEOUT_SECONDS}s",
                "session_replication_role": "origin",
                "statement_timeout": f"{refusals.STATEMENT_TIMEOUT_SECONDS}s",
                "synchronous_commit": "off",
            }
        )
        self.transaction = TrialTransaction(connection, replayer)
        self.view_type_oids: dict[str, list[int]] = {}
        self.capture = Capture(
            schema.tables, self.view_type_oids, max_changed_rows, needs_confirmation=schema.can_undo_writes
        )
        connection.on_wait = lambda _: connection.cancel_command() if self.capture.is_over_limit else None
        self.prefetcher = Prefetcher(connection, self.transaction, self.capture)
        self.lookahead: Lookahead | None = None
        self._steps: Sequence[Step] = ()
        self._step_index = self._window_start = 0
        self._step_operation_count = 0
        """The number of operations before the running step."""
        self._has_window = self._ends_trial = False
        self.is_in_trial = False
        self._connection = connection
        self._last_query: Query | None = None

    def announce_steps(self, steps: Sequence[Step], *, ends_trial: bool) -> None:
        """`begin_step` follows once for each of `steps`. With `ends_trial`, no later step runs SQL."""
        self._steps, self._step_index, self._window_start, self._ends_trial = steps, 0, 0, ends_trial

    def begin_trial(self, base: Sequence[Any]) -> None:
        if self.prefetcher.reader is None:
            self._connection.trim_commands()
        self.is_in_trial = True
        self.transaction.operations += base

    def end_trial(self) -> None:
        transaction, prefetcher = self.transaction, self.prefetcher
        prefetcher.trial_plans.clear()
        if self._has_window or not prefetcher.announced_plans:
            prefetcher.release_connection()
        self.is_in_trial = self._has_window = False
        self._steps, self._last_query = (), None
        transaction.operations.clear()
        transaction.savepoints.clear()
        if self.lookahead is not None:
            self.lookahead.diverged_keys.clear()
        transaction.queue_rollback()
        if self._connection.queue:
            self._connection.send_queue()

    def begin_step(self) -> None:
        index, prefetcher = self._step_index, self.prefetcher
        self._step_index += 1
        if self.lookahead is None or index >= len(self._steps):
            return
        previous_count, self._step_operation_count = (
            self._step_operation_count,
            len(self.transaction.operations),
        )
        if index:
            has_operations = self._step_operation_count > previous_count
            self.lookahead.record_outcome(self._steps[index - 1], has_operations=has_operations)
        if not prefetcher.select_plan(self._steps[index]):
            self._prefetch_window(self.lookahead, index)

    def _prefetch_window(self, lookahead: Lookahead, start: int) -> None:
        """Prefetch from step `start`. A refusal wastes the rest of a window, so the next one is shorter."""
        steps, prefetcher = self._steps, self.prefetcher
        step_count = 2 * (start - self._window_start) if start else _MAX_WINDOW_STEP_COUNT
        self._window_start = start
        plans = []
        for plan in lookahead.plan_steps(steps[start : start + step_count]):
            if plan.requests:
                plans.append(plan)
            if not _is_complete(plan):
                break
        self._last_query = None
        if self.transaction.has_failed:  # By a lookup of `lookahead`.
            self.transaction.queue_rollback()
        if len(plans) > 1 or (plans and len(plans[0].requests) > 1):
            rolls_back = self._ends_trial and start + len(plans) == len(steps) and _is_complete(plans[-1])
            self._has_window = True
            prefetcher.start_plans(plans, are_announced=False, rolls_back=rolls_back)
            prefetcher.select_plan(steps[start])
        elif plans:
            prefetcher.current_plan = plans[0]

    def end_step(self) -> None:
        self.prefetcher.current_plan = None
        if self._last_query is not None:
            self._last_query.final_count += 1
            self._last_query = None

    def prefetch_trials(self, trials: Sequence[Sequence[Step]]) -> None:
        """Replace all prefetched results with those of `trials`, each of which starts on committed state."""
        if self.prefetcher.announced_plans:
            self.prefetcher.announced_plans.clear()
            self.end_trial()
        if len(trials) > 1 and self.lookahead is not None:
            plans: list[StepPlan] = []
            for steps in trials:
                plans += takewhile(_is_complete, self.lookahead.plan_steps(steps[:_MAX_WINDOW_STEP_COUNT]))
            if len(plans) > 1:
                self.end_trial()
                self._connection.trim_commands()
                self.prefetcher.start_plans(plans, are_announced=True, rolls_back=True)

    def execute_query(
        self, query: Query, parameters: Any, may_roll_back: bool, collect_rows: RowCollector = list
    ) -> tuple[Command, list[Row], int, list[ViewWrite]]:
        """Return the command, its rows, its row count and its view writes, or raise `ServerError`.

        `may_roll_back` permits ending the server's transaction early. A later statement then replays it.
        """
        connection, transaction, capture = self._connection, self.transaction, self.capture
        previous_query, self._last_query, prefetcher = self._last_query, query, self.prefetcher
        if (plan := prefetcher.current_plan) and (result := prefetcher.take_result(plan, query, parameters)):
            return *result, []
        if previous_query is not None:
            previous_query.final_count = 0
        type_oids, arguments = encode_parameters(query.keys, parameters)
        if plan and query.is_lookup:
            learn_lookup(plan.requests, query, parameters)
        prefetcher.release_connection()
        is_final = not self.is_in_trial or (may_roll_back and query.final_count >= _MIN_FINAL_COUNT)
        try:
            transaction.queue_state()
            command = connection.get_command(query.sql, type_oids)
            calls: list[Call] = [(command, arguments)]
            if is_final:
                calls.append((transaction.rollback_command, None))
            (_, rows, row_count), *_ = connection.execute_calls(calls, collect_rows, capture.handle_notice)
            start = len(transaction.operations)
            view_writes = capture.move_operations(transaction.operations)
            if capture.needs_confirmation and len(transaction.operations) > start:
                sql, values = capture.build_confirmation()
                list(
                    connection.execute_calls(
                        [(connection.get_command(sql), values)], list, capture.handle_notice
                    )
                )
                transaction.operations[start:] = capture.take_confirmed_operations(is_whole_transaction=False)
        except (ServerError, refusals.StepError) as error:
            transaction.has_failed = True
            if not isinstance(error, ServerError) or error.was_queued:
                transaction.queue_rollback()  # The server's savepoints are unknown.
            try:
                capture.move_operations(transaction.operations)
            finally:
                capture.reset()
            raise
        if is_final:
            transaction.record_rollback()
        else:
            transaction.sent_count = len(transaction.operations)
        return command, rows, row_count, view_writes
