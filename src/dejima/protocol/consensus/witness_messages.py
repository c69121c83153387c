"""The messages that a witness sends or receives. None holds anything derived from rows.

Their positions are encrypted: see `dejima.protocol.sequencer.positions`.
"""

from collections.abc import Mapping

from msgspec import Struct


class _Message(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


# Between a peer and a witness.


class CommitRecord(_Message, forbid_unknown_fields=False):  # Logs of release 0.1.0 have a third field.
    timestamp: int
    revisions: dict[str, int]
    """The revision that each participant applies."""


class IncarnationVector(_Message, tag=40):
    """A witness's knowledge of its set when it replied."""

    incarnations: tuple[int, ...]
    is_recovering: bool


class Promise(_Message, tag=41):
    """Paxos phase 1: accept nothing below `ballot`."""

    coordinator: str
    number: int
    ballot: int


class Accept(_Message, tag=42):
    """Paxos phase 2. An even ballot carries the commit record, and an odd ballot aborts."""

    coordinator: str
    number: int
    ballot: int
    record: CommitRecord | None


class BallotReply(_Message, tag=43):
    coordinator: str
    number: int
    stamp: IncarnationVector
    promised: int
    accepted: int
    is_copied: bool
    """`accepted` is not a vote: a recovery copied it, or a higher promise, from another witness."""
    record: CommitRecord | None


class Voided(_Message, tag=44):
    """The commit record names a revision that its peer has lost. The sender never accepts it."""

    coordinator: str
    number: int


class Forgotten(_Message, tag=45):
    """The attempt was trimmed. If it committed, the receiver applied it at or before `position`."""

    coordinator: str
    number: int
    position: bytes


PeerRevisions = list[tuple[str, int]]


class Watch(_Message, tag=55):
    """Reply after accepting, at ballot 0, commit records that name all `revisions`."""

    number: int
    revisions: PeerRevisions


class WatchReply(_Message, tag=56):
    number: int
    revisions: PeerRevisions
    stamp: IncarnationVector
    timestamp: int
    """The highest of those records."""


class Trim(_Message, tag=46):
    """Nobody needs the sender's attempts below `watermark`, except those in `retained`."""

    watermark: int
    retained: frozenset[int]
    positions: Mapping[str, bytes | int]


class Trimmed(_Message, tag=47):
    watermark: int


class Register(_Message, tag=48):
    """A starting peer states how far its log reaches."""

    boot: int
    nonce: int
    last_revision: int
    position: bytes
    """The latest position that a witness has reported and that the log reaches."""
    is_resynchronizing: bool


class ReplicaConfiguration(Struct, array_like=True, frozen=True):
    """Replicas are indexes into a peer's addresses."""

    epoch: int = 0
    """Grows with each promotion."""
    primary: int = 0
    in_sync: tuple[int, ...] = (0,)
    """The replicas that have every durable frame, and so may be promoted. It includes `primary`."""


class ReplicaRegister(Struct, array_like=True, frozen=True):
    """A witness's Paxos state for the replica configuration of one peer."""

    promised: int = 0
    accepted: int = 0
    configuration: ReplicaConfiguration = ReplicaConfiguration()


class PeerMark(_Message):
    """The latest evidence that a witness has of one peer's log."""

    boot: int = 0
    nonce: int = 0
    last_revision: int = 0
    position: bytes | int = b""
    witness_sets: tuple[str, ...] = ()
    """The other sets whose coordinators the peer has voted for."""
    reserved: int = 0
    """Logs of release 0.1.0 have another value in this position."""
    replicas: ReplicaRegister | None = None


class RegisterReply(_Message, tag=49):
    nonce: int
    stamp: IncarnationVector
    is_approved: bool
    mark: PeerMark
    """As it was before the request."""
    numbers: list[int]
    """For a resynchronizing peer, its attempts that have a commit record at this witness."""


class Enlist(_Message, tag=50):
    """The sender is about to vote for a coordinator of `witness_set`."""

    witness_set: str


class Enlisted(_Message, tag=51):
    witness_set: str


class Heartbeat(_Message, tag=52):
    """The sender's log and mirror hold its commits up to `position`. One neighbor receives it too."""

    position: bytes


class ReplicaRequest(_Message, tag=53):
    """Promise `ballot`, and accept `configuration` at it if one is given. Ballot 0 only reads."""

    nonce: int
    ballot: int
    configuration: ReplicaConfiguration | None


class ReplicaReply(_Message, tag=54):
    nonce: int
    stamp: IncarnationVector
    register: ReplicaRegister


# Between witnesses.


class Ballots(_Message):
    """A witness's Paxos state for one attempt."""

    promised: int = 0
    accepted: int = -1
    record: CommitRecord | None = None
    is_copied: bool = False


class DecisionLog(_Message):
    """What a witness stores for one coordinator."""

    ballots: dict[int, Ballots] = {}
    watermark: int = 0
    retained: frozenset[int] = frozenset()


class Recover(_Message, tag=60):
    incarnation: int


class RecoverReply(_Message, tag=61):
    incarnations: tuple[int, ...]
    logs: dict[str, DecisionLog]
    marks: dict[str, PeerMark]
    is_recovering: bool
    lost_revisions: dict[str, list[tuple[int, int]]] = {}
    """By peer, the open intervals of revisions that the sender has promised not to accept."""


WitnessMessage = (
    IncarnationVector
    | Promise
    | Accept
    | BallotReply
    | Voided
    | Forgotten
    | Watch
    | WatchReply
    | Trim
    | Trimmed
    | Register
    | RegisterReply
    | Enlist
    | Enlisted
    | Heartbeat
    | ReplicaRequest
    | ReplicaReply
    | Recover
    | RecoverReply
)
