"""Standing consent: who may join or leave a group with `join_policy = "authority"`.

Such a change has one *subject*, and keeps the terms that are in effect. So each member has a proposal per
subject beside that of its own files, and neither kind waits for the other.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from random import Random

from dejima.config.model import Group
from dejima.protocol.membership import member_lists
from dejima.protocol.membership.groups import MEMBER_STAGES, Groups
from dejima.protocol.membership.installation import Installer
from dejima.protocol.membership.proposal import Proposal
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import DefinitionReply, DefinitionRequest, Stage
from dejima.protocol.outbox import Outbox

_REQUEST_FANOUT = 3
"""A joiner asks this many random members at a time, because its allowlist can have some that never joined."""


@dataclass(eq=False)
class Admissions:
    _membership_view: MembershipView
    _outbox: Outbox
    _random: Random
    _groups: Groups
    _installer: Installer
    _record_earlier_members: Callable[[str, Iterable[str]], None]

    def __post_init__(self) -> None:
        self.replies: dict[str, DefinitionReply] = {}
        """The latest for each group that this peer joins."""

    # At a member.

    def list_removed_members(self, name: str) -> list[str]:
        """Return the other members of group `name` that are evicted, or that its allowlist lacks."""
        record, files = self._groups.records[name], self._installer.files
        if record.stage not in MEMBER_STAGES or not record.definition.has_standing_consent:
            return []
        allowed_members = set(self._membership_view.listed_peers)
        if self._membership_view.name in (allowlist := files.alliance.get_allowlist(name)).members:
            allowed_members.intersection_update(allowlist.members)
        return sorted(set(record.definition.members) - allowed_members - {self._membership_view.name})

    def create_definition(self, name: str, subject: str, own_proposal: Proposal | None) -> Group | None:
        """Return group `name` after `subject` has joined or left, or None without this member's consent."""
        record, alliance = self._groups.records.get(name), self._installer.files.alliance
        if record is None or record.stage not in MEMBER_STAGES or not record.definition.has_standing_consent:
            return None
        if subject in record.definition.members:
            definition = member_lists.remove_member(record.definition, subject)
            return definition if member_lists.is_viable(definition) else None
        allowlist = alliance.get_allowlist(name)
        definition = member_lists.add_member(record.definition, subject, allowlist.suspendable)
        has_consent = (
            subject in allowlist.members
            and subject in self._membership_view.listed_peers
            and record.stage is Stage.STARTED
            and not (own_proposal and own_proposal.withdraws_data)
            and self._installer.get_uninstalled_start_files() is None
        )
        return definition if has_consent and (alliance.suspension or not definition.suspendable) else None

    def handle_request(self, sender: str, request: DefinitionRequest) -> None:
        """Only a member that takes part in every switch answers."""
        record = self._groups.records.get(request.group)
        if (
            record is not None
            and record.stage in MEMBER_STAGES
            and record.definition.has_standing_consent
            and not record.definition.select_suspendable_tables(self._membership_view.name)
        ):
            suspended_members = self._groups.states[request.group].suspended_members
            self._outbox.send(sender, DefinitionReply(request.group, record.definition, suspended_members))

    # At a joiner.

    def is_joining(self, name: str) -> bool:
        record = self._groups.records.get(name)
        return (
            record is not None
            and record.stage in (Stage.INITIAL, Stage.JOINING, Stage.COPYING)
            and record.definition.has_standing_consent
        )

    def is_listed(self, name: str) -> bool:
        return self._membership_view.name in self._installer.files.alliance.get_allowlist(name).members

    def request_definition(self, name: str) -> None:
        allowlist = self._installer.files.alliance.get_allowlist(name)
        members = self._membership_view.listed_peers & allowlist.members
        candidates = sorted(members.difference([self._membership_view.name], *allowlist.suspendable.values()))
        for member in self._random.sample(candidates, min(_REQUEST_FANOUT, len(candidates))):
            self._outbox.send(member, DefinitionRequest(name))

    def handle_reply(self, sender: str, reply: DefinitionReply) -> bool:
        """Return whether this peer must propose another definition."""
        name, allowlist = reply.group, self._installer.files.alliance.get_allowlist(reply.group)
        if not (self.is_joining(name) and sender in allowlist.members):
            return False
        if self._membership_view.name in reply.definition.members:
            return False  # The sender has applied the first start or the switch before this peer.
        previous, self.replies[name] = self.replies.get(name), reply
        self._record_earlier_members(name, reply.definition.members)
        return previous is None or previous.definition != reply.definition

    def create_join_definition(self, name: str) -> Group | None:
        """Return the definition in effect with this peer, or None unless its files consent to that."""
        if not self.is_joining(name):
            self.replies.pop(name, None)
        if (reply := self.replies.get(name)) is None:
            return None
        terms, allowlist = (
            self._groups.records[name].definition,
            self._installer.files.alliance.get_allowlist(name),
        )
        members = self._membership_view.listed_peers & allowlist.members
        if members.issuperset(reply.definition.members) and member_lists.has_same_terms(
            terms, reply.definition
        ):
            return member_lists.add_member(reply.definition, self._membership_view.name, terms.suspendable)
        return None
