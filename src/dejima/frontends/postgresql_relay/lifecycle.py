"""The two state machines of a relayed transaction: its block, and its abort by the peer."""

from collections.abc import Mapping
from enum import IntEnum, auto
from typing import TypeVar


class BlockState(IntEnum):
    NEW = auto()
    """No command has opened the backend's transaction block."""
    EXPLICIT = auto()
    """The client has sent BEGIN."""
    IMPLICIT = auto()
    """The peer has opened the block, and the client knows of none."""
    COMMITTING = auto()
    """The client has sent COMMIT. The transaction ends with that command, whatever its result."""
    COMMITTING_IMPLICIT = auto()
    """The client has sent COMMIT without BEGIN."""


class AbortState(IntEnum):
    NONE = auto()
    ABORTED = auto()
    """The peer has released its locks. The backend still holds its own."""
    ROLLED_BACK = auto()
    """The backend is in an empty transaction, and the client has yet to receive the error."""
    REPORTED = auto()
    """The client has received the error."""
    REPLACED = auto()
    """A cleanup command, such as ROLLBACK TO, has succeeded. The client must receive the error again."""
    REPLACED_REPORTED = auto()
    """The client has received the error again. COMMIT fails, where after `REPORTED` it only rolls back."""


class Event(IntEnum):
    BEGIN = auto()
    BEGIN_IMPLICITLY = auto()
    COMMIT = auto()
    ABORT = auto()
    ROLL_BACK = auto()
    REPORT_ERROR = auto()
    REPLACE_BLOCK = auto()


_BLOCK_TRANSITIONS = {
    (BlockState.NEW, Event.BEGIN): BlockState.EXPLICIT,
    (BlockState.NEW, Event.BEGIN_IMPLICITLY): BlockState.IMPLICIT,
    (BlockState.NEW, Event.COMMIT): BlockState.COMMITTING,
    (BlockState.EXPLICIT, Event.BEGIN): BlockState.EXPLICIT,
    (BlockState.EXPLICIT, Event.COMMIT): BlockState.COMMITTING,
    (BlockState.IMPLICIT, Event.BEGIN): BlockState.EXPLICIT,
    (BlockState.IMPLICIT, Event.COMMIT): BlockState.COMMITTING_IMPLICIT,
}
_ABORT_TRANSITIONS: dict[tuple[AbortState, Event], AbortState] = {
    **{(state, Event.ABORT): state for state in AbortState},
    (AbortState.NONE, Event.ABORT): AbortState.ABORTED,
    (AbortState.ABORTED, Event.ROLL_BACK): AbortState.ROLLED_BACK,
    (AbortState.ROLLED_BACK, Event.REPORT_ERROR): AbortState.REPORTED,
    (AbortState.REPORTED, Event.REPORT_ERROR): AbortState.REPORTED,
    (AbortState.REPLACED, Event.REPORT_ERROR): AbortState.REPLACED_REPORTED,
    (AbortState.REPLACED_REPORTED, Event.REPORT_ERROR): AbortState.REPLACED_REPORTED,
    **{
        (state, Event.REPLACE_BLOCK): AbortState.REPLACED
        for state in AbortState
        if state is not AbortState.NONE
    },
}
_IMPLICIT_STATES = BlockState.IMPLICIT, BlockState.COMMITTING_IMPLICIT
_COMMITTING_STATES = BlockState.COMMITTING, BlockState.COMMITTING_IMPLICIT
_REPORTED_STATES = AbortState.REPORTED, AbortState.REPLACED_REPORTED

_State = TypeVar("_State", BlockState, AbortState)


class Lifecycle:
    """An event that the transition tables lack raises `RuntimeError`, which ends the client's connection."""

    def __init__(self) -> None:
        self.block_state = BlockState.NEW
        self.abort_state = AbortState.NONE

    def advance_block(self, event: Event) -> None:
        self.block_state = _get_next_state(_BLOCK_TRANSITIONS, self.block_state, event)

    def advance_abort(self, event: Event) -> None:
        self.abort_state = _get_next_state(_ABORT_TRANSITIONS, self.abort_state, event)

    def is_implicit(self) -> bool:
        return self.block_state in _IMPLICIT_STATES

    def is_committing(self) -> bool:
        return self.block_state in _COMMITTING_STATES

    def is_abort_reported(self) -> bool:
        return self.abort_state in _REPORTED_STATES


def _get_next_state(
    transitions: Mapping[tuple[_State, Event], _State], state: _State, event: Event
) -> _State:
    if (next_state := transitions.get((state, event))) is None:
        raise RuntimeError(f"a relayed transaction in state={state!r} cannot handle event={event!r}")
    return next_state
