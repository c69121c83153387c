"""What a peer's log holds about suspensions.

A member's *epoch* is the alliance's time of its last suspension or resumption, in microseconds, rounded to an
odd number for a suspension. Only a committed switch creates one, so the higher of two epochs is the truth.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import product

from dejima.engine.copies.scans import TableKey
from dejima.protocol.records import (
    CommitsByGroup,
    EpochsChanged,
    MaintenanceSet,
    MissedKeys,
    NeighborsRegistered,
    SuspensionRecord,
)

MAX_MISSED_KEY_COUNT = 100_000
"""Per member and group. With more, the catch-up compares the whole tables."""
OUTAGE_MEMORY_SECONDS = 300.0
"""An outage of `timeout_seconds` is forgotten in this time. It also limits the delay of a resumption."""

MissedKeysByGroup = dict[str, list[TableKey] | None]
"""None stands for more than `MAX_MISSED_KEY_COUNT` keys."""


def is_suspension(epoch: int) -> bool:
    return epoch % 2 == 1


def create_epoch(previous_epoch: int, timestamp: int) -> int:
    """Return the epoch that follows `previous_epoch` at `timestamp`."""
    epoch = max(previous_epoch + 1, timestamp)
    return epoch + (is_suspension(epoch) == is_suspension(previous_epoch))


@dataclass(slots=True)
class _Absence:
    last_commits: CommitsByGroup
    missed_keys: dict[str, dict[TableKey, None] | None] = field(default_factory=dict)
    """By group. None if there were too many."""


@dataclass
class SuspensionState:
    epochs: dict[str, int] = field(default_factory=dict)
    registrations: dict[str, NeighborsRegistered] = field(default_factory=dict)
    """At the controller, by suspendable member."""
    is_in_maintenance: bool = False
    _absences: dict[str, _Absence] = field(default_factory=dict)
    """Of the members whose suspension this peer has committed, as opposed to having heard of it."""

    def is_suspended(self, member: str) -> bool:
        return is_suspension(self.epochs.get(member, 0))

    def list_suspended_members(self) -> frozenset[str]:
        return frozenset(filter(self.is_suspended, self.epochs))

    def select_newer_epochs(self, epochs: Mapping[str, int]) -> dict[str, int]:
        return {member: epoch for member, epoch in epochs.items() if epoch > self.epochs.get(member, 0)}

    def get_last_commits(self, member: str) -> CommitsByGroup:
        """Return the recent commits before the suspension of `member`, in its suspendable groups."""
        return absence.last_commits if (absence := self._absences.get(member)) else {}

    def get_missed_keys(self, member: str, group: str) -> Mapping[TableKey, None] | None:
        """Return every key of `group` that has changed without `member`, or None if that is unknown."""
        absence = self._absences.get(member)
        return absence.missed_keys.get(group, {}) if absence and group in absence.last_commits else None

    def add_missed_keys(self, keys_by_group: MissedKeysByGroup) -> list[MissedKeys]:
        """Return the records of the new keys. They must be logged before the revision that changes them."""
        records = []
        for (member, absence), (group, keys) in product(self._absences.items(), keys_by_group.items()):
            known_keys = absence.missed_keys.get(group, {})
            if known_keys is None or group not in absence.last_commits:
                continue
            new_keys = [key for key in keys or () if key not in known_keys]
            if keys is None or len(known_keys) + len(new_keys) > MAX_MISSED_KEY_COUNT:
                records.append(MissedKeys(member, group, None))
            elif new_keys:
                records.append(MissedKeys(member, group, new_keys))
        for record in records:
            self.add_record(record)
        return records

    def add_record(self, record: SuspensionRecord) -> None:
        match record:
            case EpochsChanged():
                for member, epoch in self.select_newer_epochs(record.epochs).items():
                    self.epochs[member] = epoch
                    self._absences.pop(member, None)
                for member, last_commits in record.last_commits.items():
                    if self.epochs[member] == record.epochs[member]:
                        self._absences.setdefault(member, _Absence(last_commits))
            case MissedKeys() if absence := self._absences.get(record.member):
                if record.keys is None:
                    absence.missed_keys[record.group] = None
                elif (keys := absence.missed_keys.setdefault(record.group, {})) is not None:
                    keys.update(dict.fromkeys(record.keys))
            case NeighborsRegistered():
                self.registrations[record.member] = record
            case MaintenanceSet():
                self.is_in_maintenance = record.is_enabled

    def create_checkpoint(self) -> list[SuspensionRecord]:
        """The result is empty in an alliance that has never used suspension."""
        records: list[SuspensionRecord] = [*self.registrations.values()]
        if self.epochs:
            last_commits = {member: absence.last_commits for member, absence in self._absences.items()}
            records.append(EpochsChanged(self.epochs.copy(), last_commits))
        for member, absence in self._absences.items():
            for group, keys in absence.missed_keys.items():
                records.append(MissedKeys(member, group, None if keys is None else list(keys)))
        return records + [MaintenanceSet(is_enabled=True)] * self.is_in_maintenance
