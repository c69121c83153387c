"""Pipelining: an attempt executes and propagates on the unapplied results of the attempts that it follows.

Its vote names the revisions that it has read. The coordinator proposes only after those have committed, and
with a later timestamp, so no commit record depends on another.
"""

from collections.abc import Iterable

from dejima.engine.interface import Operations
from dejima.protocol.attempts.participant_state import ParticipantState, Phase
from dejima.protocol.messages import Batch, Header, VoteType
from dejima.protocol.sequencer.locks import LockOwner

Predecessors = tuple[ParticipantState, ...]

MAX_PREDECESSOR_COUNT = 32
"""Each trial replays all of them, and the abort of one aborts all after it."""
MAX_OPERATIONS_PER_STEP = 64
"""Waiting for a larger predecessor takes less time than replaying it, which also delays its apply."""


def concatenate_operations(predecessors: Predecessors) -> Operations:
    operations: Operations = []
    for predecessor in predecessors:
        assert predecessor.execution is not None
        operations += predecessor.execution.operations
    return operations


def list_unapplied(predecessors: Predecessors) -> Predecessors:
    return tuple([other for other in predecessors if other.phase is not Phase.APPLIED])


def extend_predecessors(participation: ParticipantState, owners: Iterable[LockOwner]) -> Predecessors | None:
    """Return the predecessors with which `participation` follows all `owners`, or None if it cannot."""
    selected = dict.fromkeys(list_unapplied(participation.predecessors))
    for owner in owners:
        if not isinstance(owner, ParticipantState):
            return None
        for other in (*list_unapplied(owner.predecessors), owner):
            if other not in selected and not _may_follow(participation, other):
                return None
            selected[other] = None
    return tuple(selected) if len(selected) <= MAX_PREDECESSOR_COUNT else None


def link_attempts(participation: ParticipantState, predecessors: Predecessors) -> None:
    """Record that `participation` shares the locks of `predecessors`, so it fails if they do."""
    for predecessor in predecessors:
        if participation not in predecessor.successors:
            predecessor.successors += (participation,)
    participation.predecessors, participation.has_waited = predecessors, True


def _may_follow(participation: ParticipantState, other: ParticipantState) -> bool:
    execution = other.execution
    return (
        execution is not None
        and execution.vote_type is VoteType.YES
        and (other.is_decided or other.rank < participation.rank or participation.header.may_follow_younger)
        and bool(other.cascade.checksums)  # A local commit is not final before it is durable.
        and not (execution.chunks or execution.configuration)
        and len(execution.operations) <= MAX_OPERATIONS_PER_STEP * len(execution.results)
        and other.connection_id is None
        and participation.connection_id is None
        and not _is_ticket_of(participation.header.batch, other.header)
    )


def _is_ticket_of(batch: Batch | None, header: Header) -> bool:
    """Return whether the attempt of `header` ran a write of `batch`, so that its end is on the way."""
    return (
        batch is not None
        and batch.is_transferred
        and (header.number, (header.coordinator,)) in batch.tickets.values()
    )
