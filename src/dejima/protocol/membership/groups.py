"""The groups of a peer, as they are in effect."""

from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from hashlib import blake2b

import msgspec

from dejima.config.model import Group
from dejima.model.changes import LockKey
from dejima.model.transactions import Refusal, Status
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.membership.labels import format_label
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Delta, Stage
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import GroupRecord
from dejima.protocol.refusals import create_suspension_refusal

MEMBER_STAGES = (Stage.STARTED, Stage.STOPPED)
"""The other members count on this one, so only a switch changes its views or its membership."""

_NEIGHBOR_STAGES = (*MEMBER_STAGES, Stage.INITIAL, Stage.COPYING)
_MAX_DEFERRED_DELTA_COUNT = 4096


def compute_fingerprint(group: Group, suspended_members: Sequence[str] = ()) -> int:
    """Hash the definition. A field of `Group` or `SharedTable` counts only without its default value."""
    parts: list[object] = [sorted(group.members), sorted(group.tables.items())]
    options = msgspec.to_builtins(msgspec.structs.replace(group, members=(), tables={}), order="sorted")
    del options["members"], options["tables"]
    if suspended_members:
        options["suspended_members"] = sorted(suspended_members)
    encoded = msgspec.msgpack.encode([*parts, options] if options else parts)
    return int.from_bytes(blake2b(encoded, digest_size=7).digest())


def create_lock_key(group: str) -> LockKey:
    return (f"dejima_group {group}",)


@dataclass(slots=True, frozen=True)
class GroupState:
    others: tuple[str, ...]
    """The other members that take part in writes."""
    fingerprint: int
    """Of the definition and `suspended_members`."""
    is_started: bool
    has_writers: bool = False
    neighbors: tuple[str, ...] = ()
    """`others`, and the other members that are suspended."""
    suspended_members: tuple[str, ...] = ()
    """They may include this peer."""
    blocking_members: Mapping[str, str] = field(default_factory=dict)
    """By table, a suspended member without which this peer may not change it."""
    stores_missed_keys: bool = False

    def accepts_delta(self, delta: Delta) -> bool:
        return self.is_started and delta.fingerprint == self.fingerprint


_INACTIVE = GroupState((), 0, is_started=False)


class Groups:
    def __init__(
        self,
        membership_view: MembershipView,
        outbox: Outbox,
        records: dict[str, GroupRecord],
        suspended_members: frozenset[str] = frozenset(),
    ) -> None:
        self._membership_view = membership_view
        self._outbox = outbox
        self.records: dict[str, GroupRecord] = {}
        self.targets: dict[str, GroupRecord] = {}
        """What this member's files ask of each group."""
        self.states: dict[str, GroupState] = {}
        self.unstarted: set[str] = set()
        self.unverified: set[str] = set()
        """Started groups that take no writes until their copies are compared."""
        self.repaired: set[str] = set()
        """Stopped groups whose copies a later comparison has found equal, except at suspended members."""
        self.expected: dict[str, GroupRecord] = {}
        """Configurations that other members may already use, because this one has agreed to them."""
        self.deferred_deltas: deque[tuple[str, Delta]] = deque(maxlen=_MAX_DEFERRED_DELTA_COUNT)
        self.listeners: list[Callable[[], None]] = []
        """Called after the groups or the compiled shares may have changed."""
        self.version = 0
        """Counts the changes of `records` and `states`."""
        self.suspended_members = suspended_members
        self.suspension_listeners: list[Callable[[], None]] = []
        """Called after a member of a group has been suspended or resumed."""
        self.lock_keys: dict[str, LockKey] = {}
        """Of the groups with a suspendable member. Writes lock them for reading, and its switches wait."""
        self.receipt_groups: dict[str, dict[str, tuple[str, ...]]] = {}
        """The column names of the tables with receipts, for each group that has one."""
        self.switching_groups: frozenset[str] = frozenset()
        """This peer has voted for a suspension or a resumption in these, which others may already use."""
        for record in records.values():
            self.set_record(record)

    def set_record(self, record: GroupRecord) -> None:
        """Put `record` into effect. The caller logs it."""
        name, members = record.group, record.definition.members
        self.records[name] = record
        self.version += 1
        self.unstarted.discard(name)
        self.repaired.discard(name)
        self.lock_keys.pop(name, None)
        self.receipt_groups.pop(name, None)
        if record.stage is Stage.LEFT:
            self.states.pop(name, None)
            self.unverified.discard(name)
            return
        state = self.states[name] = self._create_state(record)
        voters = (
            member for member in members if member == self._membership_view.name or member in state.others
        )
        self._membership_view.group_labels[name] = format_label(name, voters)
        if not state.is_started:
            self.unstarted.add(name)
        if self._needs_lock_key(record.definition):
            self.lock_keys[name] = create_lock_key(name)
        if tables := record.definition.receipts:
            self.receipt_groups[name] = {
                each: tuple(record.definition.tables[each].columns) for each in tables
            }

    def _create_state(self, record: GroupRecord) -> GroupState:
        name, definition = self._membership_view.name, record.definition
        neighbors = tuple(member for member in definition.members if member != name)
        suspended_members = tuple(sorted(self.suspended_members.intersection(definition.members)))
        blocking_members = {
            table: member
            for member in sorted(suspended_members, key=name.__eq__)
            for table in definition.tables
            if member == name or member not in definition.suspendable.get(table, ())
        }
        misses_writes = len(blocking_members) < len(definition.tables) and bool(suspended_members)
        return GroupState(
            tuple(member for member in neighbors if member not in suspended_members),
            compute_fingerprint(definition, suspended_members),
            record.stage is Stage.STARTED and record.group not in self.unverified,
            bool(definition.writers),
            neighbors,
            suspended_members,
            blocking_members,
            misses_writes and not definition.select_suspendable_tables(name),
        )

    def _needs_lock_key(self, definition: Group) -> bool:
        suspension = self._membership_view.alliance.suspension
        members = self.suspended_members.union(suspension.members if suspension else ())
        return bool(definition.suspendable) or not members.isdisjoint(definition.members)

    def set_suspended_members(self, members: frozenset[str]) -> set[str]:
        """Return the groups whose voters change. Also follow the suspendable members of the files."""
        changed_members, self.suspended_members = members ^ self.suspended_members, members
        changed_groups = set()
        for name in self.states:
            definition = self.records[name].definition
            if not changed_members.isdisjoint(definition.members):
                changed_groups.add(name)
            if name in changed_groups or self._needs_lock_key(definition) != (name in self.lock_keys):
                self.set_record(self.records[name])
        for listener in self.suspension_listeners if changed_groups else ():
            listener()
        return changed_groups

    def list_neighbors(self, stages: Sequence[Stage] = _NEIGHBOR_STAGES) -> set[str]:
        """Return the other members of the groups at `stages`, by default also of those being copied."""
        states = (state for name, state in self.states.items() if self.records[name].stage in stages)
        return {member for state in states for member in state.neighbors}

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
        raise ProtocolViolationError(f"{sender} and {self._membership_view.name} do not share group {name!r}")

    def check_sender(self, name: str, sender: str) -> None:
        """Like `get_common_group`. Under standing consent, either side may not know the members."""
        if name in self.states and not self.records[name].definition.has_standing_consent:
            self.get_common_group(name, sender)

    def defer_delta(self, sender: str, delta: Delta) -> bool:
        """Keep `delta` and return True if its configuration may be about to take effect here."""
        if may_take_effect := delta.group in self.expected or delta.group in self.switching_groups:
            self.deferred_deltas.append((sender, delta))
        return may_take_effect

    def create_refusal(self, name: str, sender: str = "") -> Refusal:
        """Return why group `name` takes no write, or none from `sender`."""
        for member in (sender, self._membership_view.name):
            if member in self.suspended_members:
                return create_suspension_refusal(member)
        message = f"group {name} takes no writes until its members' definitions and copies are found equal"
        return Refusal(Status.UNAVAILABLE, "group_not_started", message, self._membership_view.name)
