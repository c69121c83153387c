"""Every log record. These are stored formats: append fields with defaults, and never reuse a tag."""

from msgspec import Struct, msgpack

from dejima.changes import LockSet
from dejima.config.model import Group, Share
from dejima.database.interface import Commit
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.messages import Stage
from dejima.protocol.witness_messages import CommitRecord, DecisionLog, PeerMark, Trim


class _Record(Struct, array_like=True, gc=False):
    pass


# A peer's log.


class Identity(_Record, tag=1):
    """The peer's standing with its witnesses. The latest one counts."""

    boot: int = 0
    last_revision: int = 0
    fence_reason: str = ""
    is_resynchronizing: bool = False
    position_offset: int = 0
    """Added to the positions that other nodes see, so that they keep growing after a resynchronization."""
    unverified_position: int | None = None
    """The position to register with until a boot is current. Local writes since then must not raise it."""
    ordering: str = "timestamps"


class Prepared(_Record, tag=2):
    attempt_id: AttemptId
    revision: int
    proposal: int
    incarnations: tuple[int, ...]
    locks: LockSet
    commit: Commit


class Applied(_Record, tag=3):
    """The prepared `revision` is this peer's commit number `position`."""

    position: int
    attempt_id: AttemptId
    revision: int
    timestamp: int
    record: CommitRecord | None
    """Present at the coordinator, which must deliver the decision also after a restart."""


class Written(_Record, tag=4):
    """A commit without a prepare record, such as a purely local write."""

    position: int
    commit: Commit


class Discarded(_Record, tag=5):
    attempt_id: AttemptId


class Acknowledged(_Record, tag=6):
    """Every participant has applied the attempt, so its stored results are final."""

    attempt_id: AttemptId


class Released(_Record, tag=7):
    """Every participant's log holds the decisions of these attempts of this coordinator."""

    numbers: list[int]
    positions: dict[str, int]
    """How far each participant's log reached by then."""


class GroupRecord(_Record, tag=14):
    """The configuration of a group that is in effect, whatever the files say. The latest one counts."""

    group: str
    stage: Stage
    definition: Group
    shares: tuple[Share, ...]
    former_members: tuple[str, ...] = ()
    """Their late messages are no protocol violation."""
    checksum: int | None = None
    """Of the copies with which the group started, unless a switch has followed."""


class Installed(_Record, tag=15):
    """The peer's configuration apart from its groups. The latest one counts."""

    home_sets: dict[str, str]
    """Of every peer that alliance.toml has ever listed. Sealing needs those of evicted coordinators."""
    witness_sets: dict[str, tuple[str, ...]]
    migration_digests: tuple[bytes, ...]


class PeerCheckpoint(_Record, tag=9):
    """Replaces all earlier records, together with the records that `create_checkpoint` puts after it."""

    position: int
    timestamp: int
    unreleased: dict[int, CommitRecord]
    unacknowledged: list[AttemptId]


# A witness's log.


class BallotCast(_Record, tag=20):
    coordinator: str
    number: int
    ballot: int
    is_accepted: bool
    record: CommitRecord | None


class LogTrimmed(_Record, tag=21):
    coordinator: str
    trim: Trim


class PeerMarked(_Record, tag=22):
    peer: str
    mark: PeerMark
    lost_revisions: tuple[int, int] | None = None
    """The exclusive bounds of revisions that the peer does not have."""


class IncarnationsSeen(_Record, tag=23):
    incarnations: tuple[int, ...]


class WitnessCheckpoint(_Record, tag=24):
    logs: dict[str, DecisionLog]
    marks: dict[str, PeerMark]
    lost_revisions: dict[str, list[tuple[int, int]]]


# The log of a witness with `ordering = "single_log"`.


class EntryAppended(_Record, tag=40):
    payload: bytes


class SnapshotInstalled(_Record, tag=41):
    snapshot: tuple[int, int, bytes]
    """(epoch, index, encoded records that replace every entry up to that index)."""


class EpochPromised(_Record, tag=42):
    epoch: int


Record = (
    Identity
    | Prepared
    | Applied
    | Written
    | Discarded
    | Acknowledged
    | Released
    | GroupRecord
    | Installed
    | PeerCheckpoint
    | BallotCast
    | LogTrimmed
    | PeerMarked
    | IncarnationsSeen
    | WitnessCheckpoint
    | EntryAppended
    | SnapshotInstalled
    | EpochPromised
)


def decode_configuration(commit: Commit) -> list[GroupRecord | Installed]:
    return msgpack.decode(commit.configuration, type=list[GroupRecord | Installed])
