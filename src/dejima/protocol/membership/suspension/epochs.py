"""Puts epochs into effect: those of a committed switch, and those that a peer may take on trust."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

from dejima.protocol.attempts.participant_state import Failure
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.membership.groups import MEMBER_STAGES, Groups
from dejima.protocol.membership.suspension.state import SuspensionState, is_suspension
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import EpochsChanged, SuspensionRecord


@dataclass(eq=False)
class Epochs:
    _membership_view: MembershipView
    _outbox: Outbox
    _fencing: Fencing
    _groups: Groups
    _attempts: AttemptTable
    state: SuspensionState

    def __post_init__(self) -> None:
        self.listeners: list[Callable[[Mapping[str, int]], None]] = []
        """Called with the epochs that have changed."""
        self._own_record_count = 0
        """The log's record count after this member's own epoch was last adopted."""

    @property
    def controller(self) -> str:
        """By this peer's alliance.toml, or "" if that has no `[suspension]`."""
        suspension = self._membership_view.alliance.suspension
        return suspension.controller if suspension else ""

    def is_durably_suspended(self) -> bool:
        """Return whether this member is suspended, and would still know that after a restart."""
        is_durable = self._outbox.durable_count >= self._own_record_count
        return is_durable and self.state.is_suspended(self._membership_view.name)

    def log_record(self, record: SuspensionRecord) -> None:
        self.state.add_record(record)
        self._outbox.log(record)

    def adopt_epochs(self, epochs: Mapping[str, int]) -> None:
        """Take over those of another node's `epochs` that this peer's own writes need not be ordered with.

        A peer that takes part in writes learns of its neighbors only by a switch, in which it has a vote. It
        learns of its own resumption only so too, unless a resynchronization replaces its catch-up.
        """
        name, is_resynchronizing = self._membership_view.name, self._fencing.is_resynchronizing
        adopted = self.state.select_newer_epochs(epochs)
        if name in adopted and not (is_resynchronizing or is_suspension(adopted[name])):
            del adopted[name]
        if adopted and not (is_resynchronizing or name in adopted or self.state.is_suspended(name)):
            neighbors = self._groups.list_neighbors(MEMBER_STAGES)
            adopted = {member: adopted[member] for member in adopted.keys() - neighbors}
        if adopted:
            self._outbox.log(record := EpochsChanged(dict(sorted(adopted.items()))))
            if name in adopted:
                self._own_record_count = self._outbox.request_sync()
            self.apply_record(record)

    def apply_record(self, record: EpochsChanged) -> None:
        """`record` is in the log already."""
        changed_epochs = self.state.select_newer_epochs(record.epochs)
        self.state.add_record(record)
        changed_groups = self._groups.set_suspended_members(self.state.list_suspended_members())
        for participation in list(self._attempts.participations.values()):
            # Its deltas and its earlier votes name other members than a new vote would.
            if not changed_groups.isdisjoint(participation.cascade.checksums):
                self._attempts.fail_attempt(participation, Failure())
        for listener in self.listeners:
            listener(changed_epochs)
