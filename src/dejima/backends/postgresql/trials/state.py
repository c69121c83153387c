"""What a step's statements run on: its operations, its savepoints and the calls that were sent in advance."""

from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from typing import Any, NamedTuple

from dejima.backends.postgresql.connection import (
    Call,
    Command,
    RowCollector,
)
from dejima.backends.postgresql.statements import Query
from dejima.engine.backend import Operation, PlannedCall
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.interface import Step
from dejima.model.changes import Row

QueryResult = tuple[Command, list[Row], int, list[Operation]]
"""The command, its rows, its row count and its writes to shared tables."""

_MIN_FINAL_COUNT = 3
"""After this many similar steps in a row that it has ended, a statement is presumed to end the next."""
_NON_FINAL_PENALTY_COUNT = 64
"""It needs this many more after a step that it did not end, because a wrong presumption costs a replay."""
_MAX_CONTEXT_COUNT = 64


def count_inputs(step: Step) -> int:
    """Return the number of replayed operations, statements and incoming changes."""
    input_count = len(step.replay or ()) + len(step.statements)
    for _, changes in step.incoming:
        input_count += len(changes)
    return input_count


class SentCall(NamedTuple):
    """An announced call that the server has received before the step has asked for it."""

    query: Query
    parameters: Any
    call: Call


class TrialState(ABC):
    """The transaction in which the engine's statements run."""

    def __init__(self, operations: list[Operation], savepoints: list[int], row_limit: int) -> None:
        self.operations = operations
        self.savepoints = savepoints
        """The length of `operations` at each of the engine's savepoints."""
        self.row_limit = row_limit
        self.budget: MemoryBudget | None = None
        """Of the operations of the running step."""
        self.remaining_statement_count = 0
        """The client statements that the step has yet to run. They must all see the same `now()`."""
        self.origin_setting: bytes | None = None
        """If not None, `SET_ORIGIN_SQL` with this parameter must precede each statement."""
        self.announced_calls: list[PlannedCall] = []
        """The unsent calls of `SupportsPipelining.announce_calls`."""
        self.on_miss: Callable[[Query], None] | None = None
        self.sent_calls: deque[SentCall] = deque()
        """Their results are the next ones of the running round trip."""
        self.last_query: Query | None = None
        self._context = (0, 0)
        """The number of inputs of the step, and of its statements so far."""

    @abstractmethod
    def execute_query(
        self, query: Query, parameters: Any, collect_rows: RowCollector | None = None
    ) -> QueryResult:
        """Run `query` on the state after `operations`, and append its operations, even if it fails."""

    @abstractmethod
    def truncate_operations(self, operation_count: int) -> None:
        """Undo all but the first `operation_count` operations, and recover from a failed statement."""

    @abstractmethod
    def hold_transaction(self) -> AbstractContextManager[None]:
        """Run the block's queries alone in one server transaction. An error undoes their SET CONSTRAINTS."""

    def execute_batch(self, queries: Sequence[tuple[Query, Any]]) -> list[list[Row]] | None:
        """Return the rows of each query, in one round trip, or None if they must run one by one."""
        return None

    def discard_sent_calls(self) -> None:
        """Read the results of `sent_calls`, and undo their writes."""
        raise NotImplementedError

    def take_followers(self, query: Query, parameters: Any) -> list[PlannedCall]:
        """Return the announced calls that can follow this one in its round trip: those up to a claim."""
        calls = self.announced_calls
        if calls[0][0] is not None and not (calls[0][0] is query and calls[0][1] == parameters):
            return []
        end = 1
        while end < len(calls) and calls[end][0] is not None:
            end += 1
        self.announced_calls = calls[end:]
        return calls[1:end]

    def match_sent_call(self, query: Query | None, parameters: Any) -> bool:
        """Return whether the step asks for the first of `sent_calls`. Otherwise discard them all."""
        sent_query, sent_parameters, _ = self.sent_calls[0]
        if sent_query is query and sent_parameters == parameters:
            return True
        if self.on_miss:
            self.on_miss(sent_query)
        self.discard_sent_calls()
        return False

    def begin_step(self, step: Step) -> None:
        self.remaining_statement_count = len(step.statements)
        self._context = count_inputs(step), 0

    def end_step(self) -> None:
        if self.sent_calls:
            self.match_sent_call(None, None)
        self.announced_calls = []
        if self.last_query is not None:
            counts = self.last_query.final_counts
            counts[self._context] = counts.get(self._context, 0) + 1
            if len(counts) > _MAX_CONTEXT_COUNT:
                counts.clear()
            self.last_query = None

    def record_query(self, query: Query, followers: Sequence[PlannedCall] = ()) -> bool:
        """Return whether `query`, which the step runs next, and `followers` are presumably its last calls."""
        if self.last_query is not None and self._context in (counts := self.last_query.final_counts):
            counts[self._context] = -_NON_FINAL_PENALTY_COUNT
        input_count, query_count = self._context
        self.last_query, self._context = query, (input_count, query_count + 1)
        final_counts = (followers[-1][0] if followers else query).final_counts
        return (
            self.remaining_statement_count <= len(followers)
            and final_counts.get((input_count, query_count + 1 + len(followers)), 0) >= _MIN_FINAL_COUNT
        )
