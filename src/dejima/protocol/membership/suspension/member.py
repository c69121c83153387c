"""A suspendable member's side of the polls: it reports its condition and registers its neighbors.

The controller needs every neighbor for a switch. So the member gains one only once the controller knows it.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from dejima.protocol.attempts.participant import Participant
from dejima.protocol.clock import Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.membership.groups import Groups
from dejima.protocol.membership.proposal import Proposal
from dejima.protocol.membership.suspension.catch_up import CatchUp
from dejima.protocol.membership.suspension.epochs import Epochs
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import MaintenanceSet
from dejima.protocol.suspension_messages import MemberCondition, MemberPoll, MemberReport

_PERMISSION_SECONDS = 3.0
"""A catch-up loads its sources, so it ends if the controller has been silent for this long."""


@dataclass(eq=False)
class SuspendableMember:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _fencing: Fencing
    _groups: Groups
    _participant: Participant
    _epochs: Epochs
    _catch_up: CatchUp

    def __post_init__(self) -> None:
        self.proposals: Mapping[str, Proposal] = {}
        self._neighbors: tuple[str, ...] = ()
        self._version = self._registered_version = 0
        self._permission_time = 0.0
        """Until then it may catch up."""
        self._is_resumption_planned = False
        self._catch_up.on_accepted = self.send_report
        self._epochs.listeners.append(self._handle_epochs)

    def may_catch_up(self) -> bool:
        is_permitted = self._clock.now < self._permission_time
        return is_permitted and self._get_condition() in (
            MemberCondition.AVAILABLE,
            MemberCondition.CAUGHT_UP,
        )

    def set_maintenance(self, *, is_enabled: bool) -> None:
        self._epochs.log_record(MaintenanceSet(is_enabled))
        self._is_resumption_planned = not is_enabled and self._epochs.state.is_suspended(
            self._membership_view.name
        )
        self._catch_up.stop_pass()
        self.send_report()

    def _handle_epochs(self, epochs: Mapping[str, int]) -> None:
        if self._membership_view.name in epochs:
            self._permission_time, self._is_resumption_planned, self._catch_up.rejection = 0.0, False, ""
            self._catch_up.stop_pass()

    def handle_poll(self, sender: str, poll: MemberPoll) -> None:
        if sender != self._epochs.controller:
            return
        name, state = self._membership_view.name, self._epochs.state
        self._epochs.adopt_epochs(poll.epochs)
        self._registered_version = poll.registered_version
        if poll.epochs.get(name) == state.epochs.get(name):
            self._permission_time = self._clock.now + _PERMISSION_SECONDS if poll.may_resume else 0.0
        self.send_report()

    def send_report(self) -> None:
        if controller := self._epochs.controller:
            neighbors = None if self._is_registered() or not self._version else self._neighbors
            epochs = self._epochs.state.epochs.copy()
            report = MemberReport(
                self._get_condition(), epochs, self._version, neighbors, self._is_resumption_planned
            )
            self._outbox.send(controller, report)

    def _get_condition(self) -> MemberCondition:
        if self._epochs.state.is_in_maintenance:
            return MemberCondition.IN_MAINTENANCE
        if self._fencing.is_resynchronizing and self._fencing.is_approved:
            return MemberCondition.RESYNCHRONIZING
        if not self._fencing.is_current or self._participant.refusal is not None:
            return MemberCondition.UNAVAILABLE
        return MemberCondition.CAUGHT_UP if self._catch_up.is_accepted else MemberCondition.AVAILABLE

    def _is_registered(self) -> bool:
        """Update the neighbors, and return whether the controller has stored them."""
        if not self._fencing.is_current:
            return False  # The witnesses have yet to confirm that its identifiers exceed all earlier ones.
        joined = [each.target for each in self.proposals.values() if not each.list_missing_consents()]
        targets = (*joined, *self._groups.expected.values())
        neighbors = self._groups.list_neighbors().union(*(target.definition.members for target in targets))
        if (
            ordered := tuple(sorted(neighbors - {self._membership_view.name}))
        ) != self._neighbors or not self._version:
            self._neighbors, self._version = ordered, self._fencing.create_identifier()
        return self._registered_version == self._version

    def find_obstacle(self, proposal: Proposal) -> str:
        """Return why the change of `proposal` must wait for this member's registration, or ""."""
        name, definition = self._membership_view.name, proposal.target.definition
        if name not in definition.members or not (self._epochs.controller or definition.suspendable):
            return ""
        needs_registration = definition.select_suspendable_tables(name) or (
            not self._groups.list_neighbors().issuperset({*definition.members} - {name})
            and any(each.definition.select_suspendable_tables(name) for each in self._groups.records.values())
        )
        if needs_registration and not self._is_registered():
            return f"waiting for the controller {self._epochs.controller} to store the neighbors of {name}"
        return ""
