"""Pipelining: an attempt executes and propagates on the unapplied results of the attempts that it follows.

The dependency never leaves the participant. It withholds its vote until every predecessor has committed
exactly the execution that was read, and proposes a later timestamp, so the commit protocol is unchanged.
"""

from collections.abc import Iterable

from dejima.database.interface import Operations
from dejima.protocol.attempts.participant_state import ParticipantState, Phase
from dejima.protocol.locks import LockOwner
from dejima.protocol.messages import VoteType

Predecessors = tuple[ParticipantState, ...]

_MAX_PREDECESSOR_COUNT = 8
"""Each trial replays all of them, and the abort of one aborts all after it."""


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
        if not isinstance(owner, ParticipantState) or not _may_follow(participation, owner):
            return None
        selected.update(dict.fromkeys((*list_unapplied(owner.predecessors), owner)))
    return tuple(selected) if len(selected) <= _MAX_PREDECESSOR_COUNT else None


def link_attempts(participation: ParticipantState, predecessors: Predecessors) -> None:
    """Record that `participation` shares the locks of `predecessors`, so it fails if they do."""
    for predecessor in predecessors:
        if participation not in predecessor.successors:
            predecessor.successors += (participation,)
    participation.predecessors, participation.has_waited = predecessors, True


def _may_follow(participation: ParticipantState, other: ParticipantState) -> bool:
    """An undecided predecessor must be older, so that waiting for its decision cannot deadlock."""
    execution = other.execution
    return (
        execution is not None
        and execution.vote_type is VoteType.YES
        and (other.is_decided or other.rank < participation.rank)
        and bool(other.cascade.checksums)  # A local commit is not final before it is durable.
        and not (execution.chunks or execution.configuration)
        and other.connection_id is None
        and participation.connection_id is None
    )
