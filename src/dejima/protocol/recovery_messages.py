"""The messages with which a starting peer learns from its neighbors what its own disks may have lost."""

from msgspec import Struct

from dejima.protocol.identifiers import AttemptId


class _Message(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


class VouchRequest(_Message, tag=100):
    nonce: int


class VouchReply(_Message, tag=101):
    """What the sender knows of the receiver's state."""

    nonce: int
    position: bytes
    """Of the receiver's latest `Heartbeat` to the sender."""
    recent_commits: list[list[tuple[int, AttemptId]]]
    """For each started group of both, its last (timestamp, attempt id) pairs, oldest first."""
    prepared_numbers: list[int]
    """The receiver's attempts for which the sender has voted, and which it has not applied."""


class KeyDigestRequest(_Message, tag=102):
    """A resynchronizing peer asks for the digests of its idempotency keys, newest first."""

    nonce: int
    end_block: int | None
    """That of the previous reply, or None for the first request."""


class KeyDigestReply(_Message, tag=103):
    nonce: int
    digests: bytes
    end_block: int
    """The number of blocks that remain to be requested."""
    joined_groups: tuple[str, ...] = ()
    """The groups that the sender joined after the receiver and within the retention. It may lack digests."""
    has_lost_digests: bool = False
    """The sender has lost its log within the retention."""


RecoveryMessage = VouchRequest | VouchReply | KeyDigestRequest | KeyDigestReply
