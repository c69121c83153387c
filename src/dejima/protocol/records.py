"""Every log record. These are stored formats: append fields with defaults, and never reuse a tag."""

from collections.abc import Mapping

from msgspec import Struct, msgpack

from dejima.config.model import Group, Share
from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.interface import Commit
from dejima.model.changes import LockSet, Row
from dejima.protocol.consensus.witness_messages import CommitRecord, DecisionLog, PeerMark, Trim
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.messages import Stage


class _Record(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


# A peer's log.


class LogHeader(_Record, tag=16):
    """Describes the records that follow it. The storage layer writes it, not the protocol."""

    history: TimelineHistory
    table_versions: dict[str, bytes]
    """The schema under which their operations were captured."""
    time: float
    """A reading of the `RetentionClock`."""


class Identity(_Record, tag=1):
    """The peer's standing with its witnesses. The latest one counts."""

    boot: int = 0
    last_revision: int = 0
    fence_reason: str = ""
    is_resynchronizing: bool = False
    first_identifier: int = 0
    """Of the boot that last resynchronized, or 0. What other nodes know of earlier boots is void."""
    unverified_position: int | None = None
    """The position to register with until a boot is current. Local writes since then must not raise it."""
    ordering: str = "timestamps"
    """No longer used."""
    is_vouched: bool = False
    """Another machine has confirmed that this boot began with the peer's latest state."""
    position_key: bytes = b""
    """Encrypts the positions that other nodes store. It is empty until a boot has been vouched for."""
    revision_gaps: tuple[tuple[int, int], ...] = ()
    """The exclusive bounds of the revisions that the log lacked at each of the last registered boots."""
    may_lose_keys: bool = False
    """The resynchronization may skip the idempotency keys that were digested with another secret."""
    matches_keys: bool = False
    """The resynchronization may leave a row's private data with a key that another row has taken."""
    last_commit_time: float = 0.0
    """The system time of the resynchronizing database's last commit, or 0.0 if it has none."""


class Prepared(_Record, tag=2):
    attempt_id: AttemptId
    revision: int
    proposal: int
    incarnations: tuple[int, ...]
    locks: LockSet
    commit: Commit
    groups: tuple[str, ...] = ()
    """This peer's groups that the attempt changes."""
    key_digests: dict[str, bytes] | None = None
    """By origin, the digests of idempotency keys that this peer keeps if the revision commits."""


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
    positions: Mapping[str, bytes | int]
    """How far each participant's log reached by then."""


class RetainedViews(Struct, array_like=True, forbid_unknown_fields=True, frozen=True):
    """What remains of a group whose other members were all evicted."""

    definition: Group
    """Its members are the evicted ones."""
    shares: tuple[Share, ...]
    """Empty once the group is released."""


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
    copied_tables: tuple[str, ...] = ()
    """The base tables that an unfinished join has written."""
    retained: RetainedViews | None = None


class Installed(_Record, tag=15):
    """The peer's configuration apart from its groups. The latest one counts."""

    home_sets: dict[str, str]
    """Of every peer that alliance.toml has ever listed. Sealing needs those of evicted coordinators."""
    witness_sets: dict[str, tuple[str, ...]]
    migration_digests: tuple[bytes, ...]


CommitsByGroup = dict[str, list[tuple[int, AttemptId]]]
"""The last (timestamp, attempt id) pairs of each group, oldest first."""


class EpochsChanged(_Record, tag=25):
    """Members are suspended or resumed. The highest epoch of each counts."""

    epochs: dict[str, int]
    last_commits: dict[str, CommitsByGroup] = {}
    """By member that this peer's vote suspends, for the groups whose writes it will miss."""


class MissedKeys(_Record, tag=26):
    """Rows that may change without the suspended `member`. It precedes the first such `Prepared`."""

    member: str
    group: str
    keys: list[tuple[str, Row]] | None
    """None if there are too many to keep."""


class NeighborsRegistered(_Record, tag=27):
    """At the controller, the peers that must take part in a suspension of `member`. The latest one counts."""

    member: str
    version: int
    neighbors: tuple[str, ...]


class MaintenanceSet(_Record, tag=28):
    """Whether this member's operator asks for its suspension. The latest one counts."""

    is_enabled: bool


SuspensionRecord = EpochsChanged | MissedKeys | NeighborsRegistered | MaintenanceSet


class RecentCommitsSaved(_Record, tag=17):
    """The state of `RecentCommits`."""

    timestamp: int
    by_group: CommitsByGroup


class KeyDigestsSaved(_Record, tag=18):
    """The digests that this peer keeps for `origin`: blocks in the database, and those after them."""

    origin: str
    block_count: int = 0
    digests: bytes = b""


class KeyDigestGaps(_Record, tag=19):
    """When this peer began to keep the digests of its neighbors' keys. The latest one counts."""

    join_times: dict[str, float] = {}
    """By group that it has joined. Infinite while it joins."""
    loss_time: float = 0.0
    """Of the last resynchronization that followed the loss of its log."""
    earlier_members: dict[str, tuple[str, ...]] = {}
    """By group, the members that could write in it before this peer joined."""
    retention_join_times: dict[str, float] = {}
    """`join_times` as readings of the `RetentionClock`."""
    retention_loss_time: float = 0.0
    """A reading of the `RetentionClock` at the first start after `loss_time`, or 0.0 before that start."""


class PendingResults(Struct, array_like=True, gc=False):
    """The stored results of a committed attempt that some participant may not have applied."""

    start_time: float
    results: list[tuple[str, bytes]]


class PeerCheckpoint(_Record, tag=9):
    """Replaces all earlier records, together with the records that `create_checkpoint` puts after it."""

    position: int
    timestamp: int
    unreleased: dict[int, CommitRecord]
    unacknowledged: list[AttemptId]
    pending_results: dict[AttemptId, PendingResults] = {}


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


# Read only by `dejima.protocol.upgrade`.


class EntryAppended(_Record, tag=40, forbid_unknown_fields=False):
    payload: bytes


class SnapshotInstalled(_Record, tag=41, forbid_unknown_fields=False):
    snapshot: tuple[int, int, bytes]
    """(epoch, index, encoded records that replace every entry up to that index)."""


class EpochPromised(_Record, tag=42, forbid_unknown_fields=False):
    epoch: int


Record = (
    LogHeader
    | Identity
    | Prepared
    | Applied
    | Written
    | Discarded
    | Acknowledged
    | Released
    | GroupRecord
    | Installed
    | SuspensionRecord
    | RecentCommitsSaved
    | KeyDigestsSaved
    | KeyDigestGaps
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


def decode_configuration(commit: Commit) -> list[GroupRecord | Installed | EpochsChanged]:
    return msgpack.decode(commit.configuration, type=list[GroupRecord | Installed | EpochsChanged])
