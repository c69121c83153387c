"""Rebuilds a peer's durable state from its log, and brings its database up to the log."""

from collections.abc import Iterable
from dataclasses import dataclass, field

from dejima.database.interface import Commit, CommitStore, apply_in_order
from dejima.errors import LogGapError
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.records import (
    Acknowledged,
    Applied,
    Discarded,
    GroupRecord,
    Identity,
    Installed,
    PeerCheckpoint,
    Prepared,
    Record,
    Released,
    Written,
    decode_configuration,
)
from dejima.protocol.witness_messages import CommitRecord


@dataclass
class RecoveredState:
    identity: Identity = field(default_factory=Identity)
    last_revision: int = 0
    position: int = 0
    timestamp: int = 0
    prepared: dict[AttemptId, dict[int, Prepared]] = field(default_factory=dict)
    """The revisions of each attempt without a logged outcome."""
    unreleased: dict[int, CommitRecord] = field(default_factory=dict)
    retained_positions: dict[str, int] = field(default_factory=dict)
    unacknowledged: dict[AttemptId, None] = field(default_factory=dict)
    groups: dict[str, GroupRecord] = field(default_factory=dict)
    installed: Installed | None = None
    is_log_stale: bool = False
    """The database holds commits that the log cannot account for."""

    def add_record(self, record: Record) -> Commit | None:
        """Fold `record` into the state, and return its commit if it has the next position."""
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
                self.retained_positions.update(record.positions)
                for number in record.numbers:
                    self.unreleased.pop(number, None)
            case Installed():
                self.installed = record
            case GroupRecord():
                self.groups[record.group] = record
            case Identity():
                self.identity = record
                self.last_revision = max(self.last_revision, record.last_revision)
            case PeerCheckpoint():
                self.position, self.timestamp = record.position, record.timestamp
                self.prepared = {}
                self.unreleased = dict(record.unreleased)
                self.unacknowledged = dict.fromkeys(record.unacknowledged)
        return None

    def _add_applied(self, record: Applied) -> Commit:
        commit = self.prepared.pop(record.attempt_id)[record.revision].commit
        self.position = record.position
        self.timestamp = max(self.timestamp, record.timestamp)
        if record.record is not None:
            self.unreleased[record.attempt_id[1]] = record.record
        if commit.results:
            self.unacknowledged[record.attempt_id] = None
        return commit


def replay_log(records: Iterable[Record], database: CommitStore, now: float) -> RecoveredState:
    """Apply the commits in `records` that `database` lacks.

    Raises `LogGapError`, with the database unchanged, if it lacks commits older than `records`.
    """
    stored_position = database.get_applied_position()
    state = RecoveredState()
    missing: list[Commit] = []
    for record in records:
        commit = state.add_record(record)
        if commit is not None and commit.configuration:
            for configuration_record in decode_configuration(commit):
                state.add_record(configuration_record)
        next_position = stored_position + len(missing) + 1
        if commit is not None and state.position == next_position:
            missing.append(commit)
        elif state.position >= next_position:
            raise LogGapError(
                f"the database is at position={stored_position}, but the log has no record of "
                f"position={next_position}"
            )
    apply_in_order(database, missing, stored_position + len(missing), now)
    state.is_log_stale = state.position < stored_position
    state.position = stored_position + len(missing)
    return state
