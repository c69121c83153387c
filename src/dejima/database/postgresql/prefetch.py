"""Runs the statements of many steps in one round trip, before the engine asks for them.

Results are read one step at a time, so the server runs later steps while the engine evaluates earlier ones.
"""

from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import closing
from typing import Any

from msgspec import Struct

from dejima.database.backend import Operation
from dejima.database.interface import Step
from dejima.database.postgresql.capture import Capture
from dejima.database.postgresql.connection import Call, Connection, Result
from dejima.database.postgresql.errors import ServerError
from dejima.database.postgresql.statements import Query
from dejima.database.postgresql.transaction import TrialTransaction
from dejima.database.postgresql.values import encode_parameters
from dejima.database.refusals import StepError, collect_result_rows


class Request(Struct, gc=False):
    query: Query
    parameters: Any
    encoded_parameters: tuple[tuple[int, ...], list[bytes | None]]


class StepPlan(Struct):
    step: Step
    requests: list[Request]
    is_first: bool
    """Of its trial's steps that were planned together."""
    is_undone: bool
    """The next plan runs on the state before this one."""
    operations: list[Operation] = []
    """Those of the server transaction that ran the requests."""
    results: list[tuple[Request, int, int, Result | ServerError]] = []
    """Each with the number of `operations` before and after it."""


class Prefetcher:
    """A result is used only by the step that it was planned for, for an equal request on an equal state."""

    def __init__(self, connection: Connection, transaction: TrialTransaction, capture: Capture) -> None:
        self.announced_plans: deque[StepPlan] = deque()
        """Of later trials. A commit invalidates them."""
        self.trial_plans: deque[StepPlan] = deque()
        """Of the next steps of the open trial."""
        self.current_plan: StepPlan | None = None
        self.reader: Iterator[StepPlan] | None = None
        """Yields each plan once it has its results. It owns the connection until `release_connection`."""
        self._is_open = False
        self._server_operations: list[Operation] | None = None
        """The contents of the open server transaction, if they are known."""
        self._connection = connection
        self._transaction = transaction
        self._capture = capture
        self._restart, self._save, self._restore = (
            (connection.prepare_command(sql), None)
            for sql in ("ROLLBACK AND CHAIN", "SAVEPOINT plan", "ROLLBACK TO plan")
        )

    def start_plans(self, plans: Sequence[StepPlan], *, are_announced: bool, rolls_back: bool) -> None:
        """Run the plans of later trials on committed state, or else those of the open trial on its state."""
        self.release_connection()
        self.trial_plans.clear()
        (self.announced_plans if are_announced else self.trial_plans).extend(plans)
        self.reader = self._execute_plans(plans, rolls_back)
        next(self.reader, None)

    def _execute_plans(self, plans: Sequence[StepPlan], rolls_back: bool) -> Iterator[StepPlan]:
        """An error leaves the remaining plans without results."""
        connection, transaction = self._connection, self._transaction
        operations = transaction.operations.copy()
        try:
            calls: list[Call] = []
            separators = list(self._list_separators(plans))
            for separator, plan in zip(separators, plans, strict=True):
                calls += separator
                for request in plan.requests:
                    type_oids, arguments = request.encoded_parameters
                    calls.append((connection.get_command(request.query.sql, type_oids), arguments))
            if rolls_back:
                calls.append((transaction.rollback_command, None))
            elif plans[-1].is_undone:
                calls.append(self._restore)
            transaction.queue_state()
            transaction.record_rollback()
            self._is_open, self._server_operations = True, None
            results = connection.execute_calls(calls, collect_result_rows, self._capture.handle_notice)
            with closing(results):
                for separator, plan in zip(separators, plans, strict=True):
                    for _ in separator:
                        next(results)
                    if plan.is_first and plan is not plans[0]:
                        operations = []
                    if not self._read_results(plan, results, [*operations] if plan.is_undone else operations):
                        return
                    if plan is not plans[-1]:
                        yield plan
                next(results, None)
            self._is_open, self._server_operations = not rolls_back, operations
        except (ServerError, StepError):
            self._capture.clear_changes()
            transaction.queue_rollback()

    def _list_separators(self, plans: Sequence[StepPlan]) -> Iterator[list[Call]]:
        """Yield the calls that precede each plan. Consecutive undone plans share one savepoint."""
        for index, plan in enumerate(plans):
            if index and not plan.is_first and plans[index - 1].is_undone:
                yield [self._restore]
            else:
                restart = [self._restart] if index and plan.is_first else []
                yield [*restart, self._save] if plan.is_undone else [*restart]

    def _read_results(self, plan: StepPlan, results: Iterator[Result], operations: list[Operation]) -> bool:
        """Return whether all requests succeeded.

        A plan gets all of its results or none, because client statements must see one `now()`.
        """
        capture, row_limit = self._capture, self._capture.row_limit
        capture.row_limit = plan.step.max_row_count or capture.max_changed_rows
        entries: list[tuple[Request, int, int, Result | ServerError]] = []
        result: Result | ServerError
        try:
            for request in plan.requests:
                start = len(operations)
                try:
                    result = next(results)
                except ServerError as error:
                    result = error
                if capture.move_operations(operations):
                    return False
                entries.append((request, start, len(operations), result))
                if isinstance(result, ServerError):
                    break
        finally:
            capture.row_limit = row_limit
        plan.operations, plan.results = operations, entries
        return not isinstance(result, ServerError)

    def select_plan(self, step: Step) -> bool:
        """Make the plan of `step` current, and return whether it ran on the present state of the trial."""
        operations = self._transaction.operations
        plans = self.trial_plans or self.announced_plans
        for plan in plans:
            if plan.step is step or (plan.step.statements is step.statements and plan.step == step):
                break
        else:
            return False
        while plans.popleft() is not plan:
            pass
        while not plan.results and self.reader and next(self.reader, None):
            pass
        if plan.results and operations == plan.operations[: plan.results[0][1]]:
            self.current_plan = plan
        return self.current_plan is plan

    def take_result(self, plan: StepPlan, query: Query, parameters: Any) -> Result | None:
        """Add the operations of the query to the trial, and return its result or raise its error."""
        operations = self._transaction.operations
        for index, (request, start, end, result) in enumerate(plan.results):
            if start > len(operations):
                break
            if (
                request.query is query
                and operations == plan.operations[:start]
                and (
                    request.parameters is parameters
                    or request.encoded_parameters == encode_parameters(query.keys, parameters)
                )
            ):
                if start < end or not query.is_lookup:
                    del plan.results[index]
                operations += plan.operations[start:end]
                if isinstance(result, ServerError):
                    raise result
                return result
        return None

    def release_connection(self) -> None:
        """Read all results. The trial continues the server's transaction if it has all of its operations."""
        if self.reader is None:
            return
        deque(self.reader, maxlen=0)
        self.reader = None
        transaction, operations = self._transaction, self._server_operations
        if self._is_open:
            self._is_open, transaction.is_open = False, True
            if operations is not None and transaction.operations[: len(operations)] == operations:
                transaction.sent_count = len(operations)
            else:
                transaction.queue_rollback()
