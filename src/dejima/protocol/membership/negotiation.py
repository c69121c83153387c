"""Members exchange offers until all have installed the same definition and are ready for its switch.

Offers only trigger a switch, which checks everything again. The exception is a group's first start: no copy
can change before it, so equal checksums in the offers are enough.
"""

from collections.abc import Container
from dataclasses import dataclass
from random import Random

from msgspec.structs import replace

from dejima.config.model import Group
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import TICK_SECONDS, Clock
from dejima.protocol.consensus.fencing import Fencing
from dejima.protocol.membership import member_lists, plan
from dejima.protocol.membership.admission import Admissions
from dejima.protocol.membership.copy_receiver import Receivers
from dejima.protocol.membership.groups import MEMBER_STAGES, Groups, compute_fingerprint
from dejima.protocol.membership.installation import Installer
from dejima.protocol.membership.proposal import Proposal, format_key
from dejima.protocol.membership.suspension.omissions import Omissions
from dejima.protocol.membership.switch import Switches
from dejima.protocol.membership.tracking import TrackedCopy, Tracker
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import DefinitionReply, GroupOffer, Stage
from dejima.protocol.outbox import Outbox
from dejima.protocol.recent import RecentMap
from dejima.protocol.records import GroupRecord
from dejima.protocol.sequencer.apply_queue import ApplyQueue

_OFFER_INTERVAL_TICKS = 15
_WIDE_OFFER_INTERVAL_TICKS = 75
_OFFER_LIFETIME_TICKS = 250


@dataclass(eq=False)
class Negotiator:
    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _random: Random
    _fencing: Fencing
    _groups: Groups
    _installer: Installer
    _tracker: Tracker
    _receivers: Receivers
    _switches: Switches
    _attempts: AttemptTable
    _apply_queue: ApplyQueue
    _admissions: Admissions
    _omissions: Omissions

    def __post_init__(self) -> None:
        self.proposals: dict[str, Proposal] = {}
        """By `Proposal.key`."""
        self._subject_keys: dict[str, dict[str, None]] = {}
        """By group, the keys of the proposals for other members, including some that have ended."""
        self._finished_nonces: RecentMap[int, float] = RecentMap(4096)
        """Until when the late offers of each finished proposal must not start another scan."""
        self._stop_times: dict[tuple[str, str], float] = {}
        """By group and member, when that member last reported that it has stopped the group."""
        self.repairable_groups: Container[str] = ()

    def get_proposal(self, name: str, subject: str) -> Proposal | None:
        proposal = self.proposals.get(format_key(name, subject, self._membership_view.name))
        return proposal if proposal and proposal.offer.subject == subject else None

    def list_proposals(self, name: str) -> list[Proposal]:
        keys = (name, *self._subject_keys.get(name, ())) if self.proposals else ()
        return [self.proposals[key] for key in keys if key in self.proposals]

    def restart_proposal(self, name: str) -> None:
        """Drop the proposals for group `name`, and make new ones if the files ask for a change.

        For `repairable_groups`, a first start with differing copies continues as a join, during which
        members can repair their rows.
        """
        for key in self._subject_keys.pop(name, ()):
            self.proposals.pop(key, None)
        proposal = self.proposals.pop(name, None)
        if name in self.repairable_groups and proposal and proposal.has_other_initial_rows():
            self._begin_join(name)
        self._receivers.stop_copy(name)
        if not self._switches.is_switching(name):
            self._groups.expected.pop(name, None)
        self._tracker.drop_copies(plan.list_views(name))
        if (record := self._groups.records.get(name)) is None:
            return
        target = self._groups.targets[name]
        if definition := self._admissions.create_join_definition(name):
            self._create_proposal(
                replace(target, definition=definition), self._membership_view.name, is_requested=True
            )
        elif plan.needs_switch(record, target):
            remaining = member_lists.remove_member(record.definition, self._membership_view.name)
            is_subject = (
                record.stage in MEMBER_STAGES
                and remaining.has_standing_consent
                and target.definition == remaining
            )
            self._create_proposal(target, self._membership_view.name if is_subject else "", is_requested=True)
        for member in self._admissions.list_removed_members(name):
            remaining = member_lists.remove_member(record.definition, member)
            removal = self._create_proposal(self._create_target(name, remaining), member, is_requested=True)
            removal.is_blocked = not member_lists.is_viable(remaining)

    def _create_target(self, name: str, definition: Group) -> GroupRecord:
        return replace(plan.replace_members(self._groups.records[name], definition), stage=Stage.STARTED)

    def handle_definition(self, sender: str, reply: DefinitionReply) -> None:
        if self._switches.is_switching(reply.group):
            return
        if self._admissions.handle_reply(sender, reply):
            self._begin_join(reply.group)
            self.restart_proposal(reply.group)
        self.update_parties()

    def update_parties(self) -> None:
        """Follow a suspension or a resumption."""
        for proposal in self.proposals.values():
            if proposal.may_omit_members:
                self._update_parties(proposal)

    def _update_parties(self, proposal: Proposal) -> None:
        """A joiner has no vote in suspensions yet, so it follows the report of a member."""
        name = proposal.target.group
        members: tuple[str, ...] = ()
        if proposal.may_omit_members and (reply := self._admissions.replies.get(name)):
            members = self._omissions.select_members(reply.definition, reply.suspended_members)
        elif proposal.may_omit_members:
            members = self._omissions.select_members(
                self._groups.records[name].definition, self._groups.suspended_members
            )
        proposal.set_suspended_members(members)

    def _begin_join(self, name: str) -> None:
        if self._groups.records[name].stage is Stage.INITIAL:
            self._groups.set_stage(name, Stage.JOINING)

    def list_stopping_members(self, name: str) -> list[str]:
        """Return the other members that have stopped group `name`."""
        min_time = self._clock.now - _OFFER_LIFETIME_TICKS * TICK_SECONDS
        times = self._stop_times
        return sorted(member for group, member in times if group == name and times[group, member] > min_time)

    def finish_proposal(self, name: str) -> None:
        self._stop_times = {key: time for key, time in self._stop_times.items() if key[0] != name}
        for proposal in self.list_proposals(name):
            for nonce in proposal.collect_nonces().values():
                self._finished_nonces.put(nonce, self._clock.now + _OFFER_LIFETIME_TICKS * TICK_SECONDS)
        self.restart_proposal(name)

    def handle_offer(self, sender: str, offer: GroupOffer) -> None:
        name, tick = offer.group, self._clock.tick
        proposal = self.get_proposal(name, offer.subject)
        if proposal is None and offer.subject:
            proposal = self._answer_subject_offer(sender, offer)
        if proposal is None and (offer.subject or name in self.proposals):
            return
        if proposal is None:
            expiry_time = self._finished_nonces.get(offer.nonce) or 0.0  # An idle peer counts no ticks.
            if not offer.is_requested or self._clock.now < expiry_time:
                return
        if offer.stage is Stage.STOPPED and self._groups.has_member(name, sender):
            self._stop_times[name, sender] = self._clock.now
        if proposal is None:
            target = self._installer.files.create_target(name, self._groups.records.get(name))
            if not self._answer_offer(sender, offer, target):
                return
            proposal = self._create_proposal(target, "", is_requested=False)
        is_new = sender not in proposal.offers or proposal.offers[sender].nonce != offer.nonce
        if (
            is_new and not proposal.target.definition.is_wide
        ):  # There, each new party would cause a broadcast.
            proposal.send_tick = min(proposal.send_tick, tick + 1)
        proposal.offers[sender], proposal.offer_ticks[sender] = offer, tick

    def _answer_subject_offer(self, sender: str, offer: GroupOffer) -> Proposal | None:
        """Take part if the subject itself asks. After a refusal, no party counts an earlier consent."""
        is_late = self._clock.now < (self._finished_nonces.get(offer.nonce) or 0.0)
        if is_late or not offer.nonce or offer.subject == self._membership_view.name:
            return None
        name = offer.group
        definition = self._admissions.create_definition(name, offer.subject, self.proposals.get(name))
        if definition is None or compute_fingerprint(definition) != offer.fingerprint:
            self._outbox.send(sender, GroupOffer(name, 0, Stage.LEFT, subject=offer.subject))
        elif sender == offer.subject and offer.is_requested:
            return self._create_proposal(self._create_target(name, definition), sender, is_requested=False)
        return None

    def _answer_offer(self, sender: str, offer: GroupOffer, target: GroupRecord) -> bool:
        """Return whether to take part in a switch that only `sender` needs. If not, tell it why."""
        record = self._groups.records.get(offer.group)
        answer = GroupOffer(offer.group, compute_fingerprint(target.definition), target.stage)
        if answer.fingerprint == offer.fingerprint:
            if record is None or record.checksum is None or offer.stage is not Stage.INITIAL:
                return True
            answer.checksum = record.checksum if sender in target.definition.members else None
        answer.is_receiver_member = self._groups.has_member(offer.group, sender)
        self._outbox.send(sender, answer)
        return False

    def _create_proposal(self, target: GroupRecord, subject: str, *, is_requested: bool) -> Proposal:
        name = target.group
        record = self._groups.records.get(name, target)
        old_members = record.definition.members if record.stage in MEMBER_STAGES else ()
        parties = {
            self._membership_view.name,
            *old_members,
            *target.definition.members,
        } & self._membership_view.listed_peers
        offer = GroupOffer(name, compute_fingerprint(target.definition), record.stage, subject=subject)
        offer.nonce, offer.is_requested = 1 + self._random.getrandbits(62), is_requested
        keeps_view = record.stage is Stage.STARTED and plan.has_same_views(record, target)
        # A member that was evicted while it was down does not know that it joins.
        adds_member = not set(target.definition.members) <= set(old_members)
        offer.has_new_view = target.stage is Stage.STARTED and (adds_member or not keeps_view)
        proposal = Proposal(
            self._membership_view.name, target, {self._membership_view.name: offer}, frozenset(parties)
        )
        proposal.is_omitted = record.stage is Stage.LEFT and self._fencing.first_identifier > 0
        proposal.is_unlisted = self._admissions.is_joining(name) and not self._admissions.is_listed(name)
        remaining = member_lists.select_members(record.definition, self._membership_view.listed_peers)
        only_evicts = (
            keeps_view
            and remaining != record.definition
            and compute_fingerprint(remaining) == offer.fingerprint
        )
        proposal.may_omit_members = record.stage is not Stage.STOPPED and (bool(subject) or only_evicts)
        self._update_parties(proposal)
        if subject:
            candidates = parties.intersection(target.definition.list_required_members()) - {subject}
            proposal.hub = min(candidates, default="")
        self.proposals[proposal.key] = proposal
        if proposal.key != name:
            self._subject_keys.setdefault(name, {})[proposal.key] = None
        elif record.stage is Stage.STARTED and record.definition.has_standing_consent:
            proposal.withdraws_data = plan.may_withdraw_data(
                record, target, self._tracker.scans.get_catalog().dialect
            )
        return proposal

    def _track_copy(self, proposal: Proposal) -> None:
        """A late offer must not leave a copy tracked: a switch needs all members' checksums or none."""
        target, proposal.copy = proposal.target, None
        if target.stage is Stage.STARTED and any(
            offer.has_new_view for offer in proposal.list_consenting_offers()
        ):
            view = plan.get_proposed_view(self._groups.records[target.group], target)
            proposal.copy = self._tracker.track_copy(view, target.definition.tables)

    def advance_proposals(self) -> None:
        for key, proposal in list(self.proposals.items()):
            name = proposal.target.group
            if self._switches.is_switching(name) or proposal.is_unlisted or proposal.is_blocked:
                continue
            if self._admissions.is_joining(name) and self._clock.tick >= proposal.request_tick:
                proposal.request_tick = self._clock.tick + _OFFER_INTERVAL_TICKS
                self._admissions.request_definition(name)
                if proposal.offer.subject and not proposal.list_missing_consents():
                    self._omissions.request_registration(proposal)
            for party, tick in list(proposal.offer_ticks.items()):
                if self._clock.tick - tick > _OFFER_LIFETIME_TICKS:
                    del proposal.offers[party], proposal.offer_ticks[party]
            self._track_copy(proposal)
            if not any(offer.is_requested for offer in proposal.list_consenting_offers()):
                del self.proposals[key]
            elif proposal.copy is not None and proposal.copy.invalid_row_cause:
                self._refuse_invalid_rows(proposal, proposal.copy)
            elif proposal.offer.stage is Stage.INITIAL:
                self._advance_first_start(name, proposal)
            else:
                self._advance_change(name, proposal)

    def _refuse_invalid_rows(self, proposal: Proposal, copy: TrackedCopy) -> None:
        """Refuse the current proposal of each party, and scan again when one of them makes another."""
        nonces = proposal.collect_nonces()
        has_invalid_rows = proposal.refused_nonces.items() <= nonces.items()
        proposal.refused_nonces, proposal.differences = (nonces, []) if has_invalid_rows else ({}, None)
        if not has_invalid_rows:
            copy.discard_digests()
        own = replace(proposal.offer, is_scanned=False, is_ready=False, has_invalid_rows=has_invalid_rows)
        own.refused_nonce = own.nonce if has_invalid_rows else 0
        self._send_offer(proposal, own, proposal.list_contacts())

    def _advance_first_start(self, name: str, proposal: Proposal) -> None:
        """The first member by name compares with all the others, and they with it."""
        assert proposal.copy is not None
        own, hub = proposal.offer, proposal.parties[0]
        receivers = proposal.parties if hub == proposal.peer else (hub,)
        if own.checksum is None:
            if (checksum := proposal.copy.compute_checksum()) is None:
                return
            own, self._groups.expected[name] = replace(own, checksum=checksum), proposal.target
        offers = (proposal.offers | {proposal.peer: own}).items()
        matching = [
            offer
            for party, offer in offers
            if offer.fingerprint == own.fingerprint and party in proposal.party_set
        ]
        stages = [offer.stage for offer in matching if offer.checksum == own.checksum]
        if Stage.STARTED in stages or len(stages) == len(proposal.parties):
            self._groups.set_stage(name, Stage.STARTED, own.checksum)
            own = replace(own, stage=Stage.STARTED, is_requested=False)
            del self.proposals[name], self._groups.expected[name]
        elif any(offer.stage is not Stage.INITIAL for offer in matching):
            receivers = proposal.parties
            # A party that has not answered may have started the group with this peer as a member.
            if len(matching) == len(proposal.parties) or any(
                offer.stage in MEMBER_STAGES for offer in matching
            ):
                is_member = any(offer.is_receiver_member for offer in matching)
                stage = Stage.STOPPED if is_member else Stage.JOINING
                self._groups.set_stage(name, stage)
                own = replace(own, stage=stage, checksum=None)
                del self._groups.expected[name]
        self._send_offer(proposal, own, receivers)

    def _advance_change(self, name: str, proposal: Proposal) -> None:
        own, leader = replace(proposal.offer, has_invalid_rows=False), proposal.find_leader()
        digests = proposal.copy.digests if proposal.copy else {}
        if digests is not None:
            own.is_scanned = True
            is_replaceable = all(
                share.replace_rows or not digests.get(share.table) for share in proposal.target.shares
            )
            own.takes_rows = own.stage is Stage.COPYING or (own.stage is Stage.JOINING and is_replaceable)
            is_joining = own.stage in (Stage.JOINING, Stage.COPYING)
            own.is_empty = is_joining and not any(digests.values())
            own.is_partial = own.stage is Stage.COPYING or bool(
                self._groups.records.get(name, proposal.target).copied_tables
            )
        own.has_missed_keys = bool(proposal.suspended_members) and self._omissions.has_missed_keys(proposal)
        if proposal.hub == proposal.peer:
            own.has_all_consents = not proposal.list_missing_consents()
            own.has_new_view = any(offer.has_new_view for offer in proposal.list_consenting_offers())
        proposal.obstacle = self._switches.find_obstacle(proposal)
        own.is_ready = not (digests is None or leader is None or proposal.is_omitted or proposal.obstacle)
        if (
            own.is_ready
            and own.takes_rows
            and leader in proposal.target.definition.members
            and leader != proposal.peer
        ):
            own.is_ready = self._advance_copy(name, proposal, leader)
            own.stage = self._groups.records[name].stage
        elif proposal.copy is not None:
            proposal.copy.reserve_tick = None
        own.refused_nonce = own.nonce if proposal.refused_nonces == proposal.collect_nonces() else 0
        self._send_offer(proposal, own, tuple({*proposal.list_contacts(), *proposal.offers}))
        is_due = (
            leader == proposal.peer and not own.refused_nonce and self._clock.tick >= proposal.switch_tick
        )
        if is_due and all(proposal.offers[party].is_ready for party in proposal.parties):
            self._switches.start_switch(proposal)

    def _advance_copy(self, name: str, proposal: Proposal, source: str) -> bool:
        """Return whether the copy has caught up. Passes repeat while they reduce the refused rows."""
        assert proposal.copy is not None
        receiver = self._receivers.by_group.get(name)
        if receiver is None:
            if proposal.offer.stage is Stage.COPYING or self._reserve_view(name, proposal.copy):
                self._receivers.start_copy(
                    name, proposal.offer.fingerprint, proposal.copy, source, is_proposed=True
                )
            return False
        was_caught_up = receiver.is_caught_up
        receiver.advance_copy()
        refused_count = receiver.writer.refused_count
        if (
            receiver.is_caught_up
            and not was_caught_up
            and 0 < refused_count < min(proposal.refused_counts, default=2**63)
        ):
            proposal.refused_counts.append(refused_count)
        elif not receiver.has_ended() and receiver.source == source:
            return receiver.is_caught_up
        elif self._clock.tick < proposal.send_tick:
            return False
        self._receivers.stop_copy(name)
        return False

    def _reserve_view(self, name: str, copy: TrackedCopy) -> bool:
        """Refuse writes to the view that a copy will fill, and return True once none is in flight."""
        if copy.reserve_tick is None:
            copy.reserve_tick = self._clock.tick
        if any(entry.start_tick <= copy.reserve_tick for entry in self._attempts.participations.values()):
            return False
        if any(entry.view_changes is None or name in entry.view_changes for entry in self._apply_queue.queue):
            return False
        self._groups.set_stage(name, Stage.COPYING)
        return True

    def _send_offer(self, proposal: Proposal, offer: GroupOffer, receivers: tuple[str, ...]) -> None:
        if offer == proposal.offer and self._clock.tick < proposal.send_tick:
            return
        is_wide = proposal.target.definition.is_wide
        proposal.offers[self._membership_view.name] = offer
        proposal.send_tick = self._clock.tick + (
            _WIDE_OFFER_INTERVAL_TICKS if is_wide else _OFFER_INTERVAL_TICKS
        )
        for receiver in sorted(receivers):
            if receiver != self._membership_view.name:
                refused_nonce = offer.refused_nonce and proposal.refused_nonces.get(receiver, 0)
                is_member = self._groups.has_member(offer.group, receiver)
                self._outbox.send(
                    receiver, replace(offer, refused_nonce=refused_nonce, is_receiver_member=is_member)
                )
