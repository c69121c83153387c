"""Rebuilds a peer's durable state from its log."""

from collections import defaultdict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from dejima.engine.interface import Commit
from dejima.engine.keys.key_changes import list_client_results
from dejima.protocol.consensus.witness_messages import CommitRecord
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.suspension.state import SuspensionState
from dejima.protocol.records import (
    Acknowledged,
    Applied,
    Discarded,
    EpochsChanged,
    GroupRecord,
    Identity,
    Installed,
    KeyDigestGaps,
    KeyDigestsSaved,
    LogHeader,
    MaintenanceSet,
    MissedKeys,
    NeighborsRegistered,
    PeerCheckpoint,
    PendingResults,
    Prepared,
    RecentCommitsSaved,
    Record,
    Released,
    Written,
    decode_configuration,
)
from dejima.protocol.sequencer.positions import upgrade_position

RECENT_COMMIT_COUNT = 16


class RecentCommits:
    """The last commits of each group, by which its members can tell that one of them has an old state."""

    def __init__(self) -> None:
        self.timestamp = 0
        """This peer has logged all its shared commits up to this timestamp."""
        self.by_group: defaultdict[str, deque[tuple[int, AttemptId]]] = defaultdict(
            lambda: deque(maxlen=RECENT_COMMIT_COUNT)
        )

    def add_commit(self, prepared: Prepared, timestamp: int) -> None:
        self.timestamp, entry = timestamp, (timestamp, prepared.attempt_id)
        for group in prepared.groups:
            self.by_group[group].append(entry)

    def create_record(self) -> RecentCommitsSaved:
        return RecentCommitsSaved(self.timestamp, {name: [*each] for name, each in self.by_group.items()})

    def load_record(self, record: RecentCommitsSaved) -> None:
        self.timestamp = record.timestamp
        self.by_group.clear()
        for group, commits in record.by_group.items():
            self.by_group[group] += commits


@dataclass
class RecoveredState:
    identity: Identity = field(default_factory=Identity)
    last_revision: int = 0
    position: int = 0
    timestamp: int = 0
    prepared: dict[AttemptId, dict[int, Prepared]] = field(default_factory=dict)
    """The revisions of each attempt without a logged outcome."""
    unreleased: dict[int, CommitRecord] = field(default_factory=dict)
    retained_positions: dict[str, bytes] = field(default_factory=dict)
    unacknowledged: dict[AttemptId, PendingResults | None] = field(default_factory=dict)
    groups: dict[str, GroupRecord] = field(default_factory=dict)
    installed: Installed | None = None
    recent_commits: RecentCommits = field(default_factory=RecentCommits)
    key_digests: dict[str, KeyDigestsSaved] = field(default_factory=dict)
    key_digest_gaps: KeyDigestGaps = field(default_factory=KeyDigestGaps)
    suspension: SuspensionState = field(default_factory=SuspensionState)
    is_log_stale: bool = False
    """The database holds commits that the log cannot account for."""
    is_vouched_by_mirror: bool = False
    header: LogHeader | None = None

    def add_record(self, record: Record) -> Commit | None:
        """Fold `record` into the state, and return its commit if it has the next position."""
        commit = self._fold_record(record)
        if commit is not None and commit.configuration:
            for configuration_record in decode_configuration(commit):
                self._fold_record(configuration_record)
        if commit is not None and commit.migration and self.header is not None:
            self.header = replace(self.header, table_versions={})
        elif commit is not None and commit.table_image and self.header is not None:
            self.header = replace(self.header)  # A replay then compares the schemas again.
        return commit

    def set_database_position(self, position: int) -> None:
        """Account for a database to which every commit of the log has been applied."""
        self.is_log_stale = self.position < position
        self.position = position

    def _fold_record(self, record: Record) -> Commit | None:
        match record:
            case Prepared():
                self.prepared.setdefault(record.attempt_id, {})[record.revision] = record
                self.last_revision = max(self.last_revision, record.revision)
            case Applied():
                return self._add_applied(record)
            case Written():
                self.position = record.position
                return record.commit
            case Discarded():
                self.prepared.pop(record.attempt_id, None)
            case Acknowledged():
                self.unacknowledged.pop(record.attempt_id, None)
            case Released():
                for peer, position in record.positions.items():
                    self.retained_positions[peer] = upgrade_position(position)
                for number in record.numbers:
                    self.unreleased.pop(number, None)
            case RecentCommitsSaved():
                self.recent_commits.load_record(record)
            case KeyDigestsSaved():
                self.key_digests[record.origin] = record
            case KeyDigestGaps():
                self.key_digest_gaps = record
            case LogHeader():
                self.header = record
            case Installed():
                self.installed = record
            case GroupRecord():
                self.groups[record.group] = record
            case EpochsChanged() | MissedKeys() | NeighborsRegistered() | MaintenanceSet():
                self.suspension.add_record(record)
            case Identity():
                self.identity = record
                self.last_revision = max(self.last_revision, record.last_revision)
            case PeerCheckpoint():
                self.position, self.timestamp = record.position, record.timestamp
                self.prepared = {}
                self.unreleased = dict(record.unreleased)
                self.unacknowledged = {
                    each: record.pending_results.get(each) for each in record.unacknowledged
                }
        return None

    def _add_applied(self, record: Applied) -> Commit:
        prepared = self.prepared.pop(record.attempt_id)[record.revision]
        self.recent_commits.add_commit(prepared, record.timestamp)
        for origin, digests in (prepared.key_digests or {}).items():
            self.key_digests.setdefault(origin, KeyDigestsSaved(origin)).digests += digests
        commit = prepared.commit
        commit.timestamp = record.timestamp
        self.position = record.position
        self.timestamp = max(self.timestamp, record.timestamp)
        if record.record is not None:
            self.unreleased[record.attempt_id[1]] = record.record
        if commit.results and (results := list_client_results(commit.results)):
            self.unacknowledged[record.attempt_id] = PendingResults(record.timestamp / 1e6, results)
        return commit


def recover_state(records: Iterable[Record]) -> RecoveredState:
    state = RecoveredState()
    for record in records:
        state.add_record(record)
    return state
