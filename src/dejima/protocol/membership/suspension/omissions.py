"""Lets a switch that only changes a group's members omit those that are suspended.

An omitted member adopts the new members from the source of its catch-up, before it can resume. So it must be
suspendable from a table of that group, and a required member that it knows must remain.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from dejima.config.model import Group
from dejima.protocol.membership.groups import MEMBER_STAGES, Groups
from dejima.protocol.membership.proposal import Proposal
from dejima.protocol.membership.suspension.epochs import Epochs
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.records import MissedKeys
from dejima.protocol.suspension_messages import NeighborReply, NeighborRequest


@dataclass(eq=False)
class Omissions:
    _membership_view: MembershipView
    _outbox: Outbox
    _groups: Groups
    _epochs: Epochs

    def __post_init__(self) -> None:
        self._confirmed_epochs: dict[str, int] = {}
        """The suspensions for which the controller has stored this peer as a party of the resumption."""

    def select_members(self, definition: Group, suspended_members: Iterable[str]) -> tuple[str, ...]:
        """Return those of `suspended_members` that a switch from `definition` can omit."""
        members = set(suspended_members) - {self._membership_view.name}
        return tuple(sorted(filter(definition.select_suspendable_tables, members)))

    def has_missed_keys(self, proposal: Proposal) -> bool:
        """Return whether this peer stays, and has stored the missed keys of all omitted members."""
        name, target, state = self._membership_view.name, proposal.target, self._epochs.state
        return (
            name in target.definition.members
            and not target.definition.select_suspendable_tables(name)
            and all(
                state.get_missed_keys(member, target.group) is not None
                for member in proposal.suspended_members
            )
        )

    def find_obstacle(self, proposal: Proposal) -> str:
        """Return why the change of `proposal` must wait for a resumption or for the controller, or ""."""
        record, members = self._groups.records.get(proposal.target.group), proposal.target.definition.members
        omitted_members = set(proposal.suspended_members).intersection(members)
        awaited_members = self._groups.suspended_members.intersection(members) - omitted_members
        if omitted_members and record is not None and record.stage in MEMBER_STAGES:
            removes_source = not set(record.definition.list_required_members()).issubset(members)
            has_source = proposal.relies_on_hub or any(
                each.has_missed_keys for each in proposal.list_consenting_offers()
            )
            if removes_source and not has_source:
                awaited_members |= omitted_members
        elif unconfirmed_members := sorted(filter(self._is_unconfirmed, omitted_members)):
            names = ", ".join(unconfirmed_members)
            return (
                f"waiting for the controller {self._epochs.controller} to confirm the suspension of {names}"
            )
        return (
            f"waiting for the resumption of {', '.join(sorted(awaited_members))}" if awaited_members else ""
        )

    def _is_unconfirmed(self, member: str) -> bool:
        state = self._epochs.state
        return not state.is_suspended(member) or self._confirmed_epochs.get(member) != state.epochs[member]

    def request_registration(self, proposal: Proposal) -> None:
        """Ask to become a neighbor of the members that this peer's join omits, or that it deems suspended."""
        members = self._groups.suspended_members.intersection(proposal.target.definition.members)
        members = members.union(proposal.suspended_members) - {self._membership_view.name}
        if members and self._epochs.controller and proposal.obstacle:
            self._outbox.send(self._epochs.controller, NeighborRequest(tuple(sorted(members))))

    def handle_reply(self, sender: str, reply: NeighborReply) -> None:
        if sender == self._epochs.controller:
            self._epochs.adopt_epochs(reply.epochs)
            for member, epoch in reply.epochs.items():
                self._confirmed_epochs[member] = max(epoch, self._confirmed_epochs.get(member, 0))

    def prepare_join(self, proposal: Proposal) -> None:
        """If this peer was a member earlier in a suspension, its list of the missed keys has a gap."""
        for member in proposal.suspended_members:
            self._epochs.log_record(MissedKeys(member, proposal.target.group, None))
