"""Pipelining: a turn executes and propagates on the undecided results of earlier turns of its queue.

The dependency never leaves the participant. It withholds its vote until every predecessor has committed
exactly the execution that was read, so the commit protocol needs no knowledge of it, and the proposal is
above the predecessors' timestamps.
"""

from dejima.database.interface import Operations
from dejima.protocol.attempts.participant_state import ParticipantState
from dejima.protocol.messages import VoteType


def concatenate_operations(predecessors: tuple[ParticipantState, ...]) -> Operations:
    operations: Operations = []
    for predecessor in predecessors:
        assert predecessor.execution is not None
        operations += predecessor.execution.operations
    return operations


class Pipeline:
    def __init__(self, runnable: dict[ParticipantState, None]) -> None:
        self._runnable = runnable
        self._hosts: dict[ParticipantState, str] = {}
        """The executed and unapplied batches in execution order, with their queue hosts."""

    def select_predecessors(self, participation: ParticipantState, host: str) -> tuple[ParticipantState, ...]:
        """Return the attempts to execute on top of. They are older, so waiting for them cannot deadlock."""
        if participation.execution is not None:
            return tuple(other for other in participation.predecessors if not other.is_applied)
        earlier = tuple(other for other, other_host in self._hosts.items() if other_host == host)
        if all(other.verdict is VoteType.YES and other.rank < participation.rank for other in earlier):
            return earlier
        return ()

    def handle_execution(self, participation: ParticipantState, host: str) -> None:
        """Record a new execution, which invalidates whatever read the previous one."""
        self._abort_successors(participation)
        self._hosts[participation] = host

    def handle_decision(self, participation: ParticipantState, is_execution_committed: bool) -> None:
        if not is_execution_committed:
            participation.verdict = VoteType.ABORTED
            self._abort_successors(participation)
        self._runnable.update(dict.fromkeys(self._list_successors(participation)))

    def remove_attempt(self, participation: ParticipantState) -> None:
        self._hosts.pop(participation, None)
        participation.predecessors = ()

    def _list_successors(self, participation: ParticipantState) -> list[ParticipantState]:
        return [other for other in self._hosts if participation in other.predecessors]

    def _abort_successors(self, participation: ParticipantState) -> None:
        for successor in self._list_successors(participation):
            successor.verdict, successor.refusals = VoteType.ABORTED, None
            self._runnable[successor] = None
