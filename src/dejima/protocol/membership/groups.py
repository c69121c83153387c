"""The groups of a peer, as they are in effect."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from hashlib import blake2b

import msgspec

from dejima.config.model import Group
from dejima.model.transactions import Refusal, Status
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.membership.labels import format_label
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Delta, Stage
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import GroupRecord

MEMBER_STAGES = (Stage.STARTED, Stage.SUSPENDED)
"""The other members count on this one, so only a switch changes its views or its membership."""

_MAX_DEFERRED_DELTA_COUNT = 4096


def compute_fingerprint(group: Group) -> int:
    """Hash the definition. A field of `Group` or `SharedTable` counts only without its default value."""
    parts: list[object] = [sorted(group.members), sorted(group.tables.items())]
    options = msgspec.to_builtins(msgspec.structs.replace(group, members=(), tables={}), order="sorted")
    del options["members"], options["tables"]
    encoded = msgspec.msgpack.encode([*parts, options] if options else parts)
    return int.from_bytes(blake2b(encoded, digest_size=7).digest())


@dataclass(slots=True, frozen=True)
class GroupState:
    others: tuple[str, ...]
    fingerprint: int
    is_started: bool
    has_writers: bool = False

    def accepts_delta(self, delta: Delta) -> bool:
        return self.is_started and delta.fingerprint == self.fingerprint


_INACTIVE = GroupState((), 0, is_started=False)


class Groups:
    def __init__(self, roster: Roster, outbox: Outbox, records: dict[str, GroupRecord]) -> None:
        self._roster = roster
        self._outbox = outbox
        self.records: dict[str, GroupRecord] = {}
        self.targets: dict[str, GroupRecord] = {}
        """What this member's files ask of each group."""
        self.states: dict[str, GroupState] = {}
        self.unstarted: set[str] = set()
        self.unverified: set[str] = set()
        """Started groups that take no writes until their copies are compared."""
        self.expected: dict[str, GroupRecord] = {}
        """Configurations that other members may already use, because this one has agreed to them."""
        self.deferred_deltas: deque[tuple[str, Delta]] = deque(maxlen=_MAX_DEFERRED_DELTA_COUNT)
        self.listeners: list[Callable[[], None]] = []
        """Called after the groups or the compiled shares may have changed."""
        self.version = 0
        """Counts the changes of `records` and `states`."""
        for record in records.values():
            self.set_record(record)

    def set_record(self, record: GroupRecord) -> None:
        """Put `record` into effect. The caller logs it."""
        name, members = record.group, record.definition.members
        self.records[name] = record
        self.version += 1
        self.unstarted.discard(name)
        if record.stage is Stage.LEFT:
            self.states.pop(name, None)
            self.unverified.discard(name)
            return
        others = tuple(member for member in members if member != self._roster.name)
        is_started = record.stage is Stage.STARTED and name not in self.unverified
        fingerprint, has_writers = compute_fingerprint(record.definition), bool(record.definition.writers)
        self.states[name] = GroupState(others, fingerprint, is_started, has_writers)
        self._roster.group_labels[name] = format_label(name, members)
        if not is_started:
            self.unstarted.add(name)

    def set_stage(self, name: str, stage: Stage, checksum: int | None = None) -> None:
        self.set_record(msgspec.structs.replace(self.records[name], stage=stage, checksum=checksum))
        self._outbox.log(self.records[name])
        self._outbox.request_sync()

    def add_copied_tables(self, name: str, tables: set[str]) -> None:
        record = self.records.get(name)
        if record is not None and record.stage is Stage.COPYING and not tables <= set(record.copied_tables):
            copied_tables = tuple(sorted(tables.union(record.copied_tables)))
            self.set_record(msgspec.structs.replace(record, copied_tables=copied_tables))
            self._outbox.log(self.records[name])
            self.notify_listeners()

    def notify_listeners(self) -> None:
        for listener in self.listeners:
            listener()

    def has_member(self, name: str, peer: str) -> bool:
        record = self.records.get(name)
        return record is not None and record.stage in MEMBER_STAGES and peer in record.definition.members

    def get_common_group(self, name: str, sender: str) -> GroupState:
        """For a former or a future member, return a state that matches no fingerprint."""
        state = self.states.get(name)
        if state is not None and sender in state.others:
            return state
        for record in (self.records.get(name), self.targets.get(name), self.expected.get(name)):
            if record is not None and sender in (*record.definition.members, *record.former_members):
                return _INACTIVE
        raise ProtocolViolationError(f"{sender} and {self._roster.name} do not share group {name!r}")

    def defer_delta(self, sender: str, delta: Delta) -> bool:
        """Keep `delta` and return True if its configuration may be about to take effect here."""
        if delta.group in self.expected:
            self.deferred_deltas.append((sender, delta))
        return delta.group in self.expected

    def create_refusal(self, name: str) -> Refusal:
        message = f"group {name} takes no writes until its members' definitions and copies are found equal"
        return Refusal(Status.UNAVAILABLE, "group_not_started", message, self._roster.name)
