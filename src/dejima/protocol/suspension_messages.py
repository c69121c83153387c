"""The messages between the controller of suspensions and other peers, apart from those of a switch.

`epochs` has each member's latest epoch, which is odd while the member is suspended.
"""

from enum import IntEnum

from msgspec import Struct


class _Message(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


class MemberPoll(_Message, tag=110):
    """The controller asks a suspendable member for a `MemberReport`."""

    epochs: dict[str, int]
    registered_version: int
    """Of the receiver's neighbors that the controller has durably stored, or 0."""
    may_resume: bool
    """The receiver is suspended, and has answered for long enough to begin its catch-up."""


class MemberCondition(IntEnum):
    AVAILABLE = 0
    UNAVAILABLE = 1
    """It runs, but cannot vote: it is starting or stopping, or its database takes no writes."""
    IN_MAINTENANCE = 2
    RESYNCHRONIZING = 3
    CAUGHT_UP = 4
    """It is suspended, and its rules accept the rows that it has missed."""


class MemberReport(_Message, tag=111):
    condition: MemberCondition
    epochs: dict[str, int]
    version: int
    """It grows with each change of the sender's neighbors."""
    neighbors: tuple[str, ...] | None
    """None if the controller has stored `version`."""
    is_planned: bool
    """The sender's operator has ended its maintenance, so its resumption needs no delay."""


class EpochRequest(_Message, tag=112):
    """A resynchronizing peer asks which members are suspended."""

    nonce: int


class EpochReply(_Message, tag=113):
    nonce: int
    """0 if the controller sends it unasked."""
    epochs: dict[str, int]


class NeighborRequest(_Message, tag=116):
    """The sender joins a group of the suspended `members`, which cannot register it at the controller."""

    members: tuple[str, ...]


class NeighborReply(_Message, tag=117):
    epochs: dict[str, int]
    """Of the request's members. The receiver takes part in the resumption of each that is suspended."""


SuspensionMessage = MemberPoll | MemberReport | EpochRequest | EpochReply | NeighborRequest | NeighborReply
