"""A member's part in one change of one group. This is soft state: the files and the log imply it."""

from dataclasses import dataclass, field

from dejima.protocol.membership.tracking import TrackedCopy
from dejima.protocol.messages import GroupOffer, Stage
from dejima.protocol.records import GroupRecord


def format_key(group: str, subject: str, peer: str) -> str:
    """Identify a proposal at `peer`. That of its own files has the group's name."""
    return group if subject in ("", peer) else f"{group}/{subject}"


@dataclass(slots=True, eq=False)
class Proposal:
    peer: str
    target: GroupRecord
    offers: dict[str, GroupOffer]
    """The latest of each member, including this one."""
    members: frozenset[str]
    """The old and the new members, except evicted ones."""
    parties: tuple[str, ...] = ()
    """`members` without `suspended_members`. Each must consent and vote."""
    party_set: frozenset[str] = frozenset()
    suspended_members: tuple[str, ...] = ()
    """Those that the switch omits."""
    hub: str = ""
    """The leader of a change with a subject. Other members exchange offers only with these two."""
    may_omit_members: bool = False
    """The change keeps the terms and the views, and needs no new consent."""
    withdraws_data: bool = False
    """The proposed views may lack values of those in effect, which no joiner may get meanwhile."""
    is_unlisted: bool = False
    """This peer would join by standing consent, but the allowlist lacks it."""
    is_blocked: bool = False
    """The group would not be viable without the removed subject. The proposal only withdraws its data."""
    copy: TrackedCopy | None = None
    """Of the proposed views, if this member has any and they must be compared."""
    is_omitted: bool = False
    """This peer has resynchronized and lacks the group. Voting to leave would make its lost rows final."""
    offer_ticks: dict[str, int] = field(default_factory=dict)
    send_tick: int = 0
    request_tick: int = 0
    """When a joiner next asks for the definition in effect."""
    switch_tick: int = 0
    """When the leader may try the next switch."""
    switch_count: int = 0
    refused_counts: list[int] = field(default_factory=list)
    """How many rows each finished pass of the copy could not write."""
    refused_nonces: dict[str, int] = field(default_factory=dict)
    """At the leader, the proposals among which a switch found different copies."""
    obstacle: str = ""
    """Why this member waits for a suspension to end, or for the controller of suspensions."""
    differences: list[str] | None = None
    """The driver sets this after a refusal."""

    @property
    def key(self) -> str:
        return format_key(self.target.group, self.offer.subject, self.peer)

    def set_suspended_members(self, members: tuple[str, ...]) -> None:
        self.suspended_members, self.party_set = members, self.members.difference(members)
        self.parties = tuple(sorted(self.party_set))

    def accepts_parties(self, parties: frozenset[str]) -> bool:
        """Another party may not have evicted a member yet, but all must agree on who is suspended."""
        return self.party_set <= parties and parties.isdisjoint(self.suspended_members)

    @property
    def offer(self) -> GroupOffer:
        return self.offers[self.peer]

    def list_consenting_offers(self) -> list[GroupOffer]:
        return [offer for offer in self.offers.values() if offer.fingerprint == self.offer.fingerprint]

    @property
    def relies_on_hub(self) -> bool:
        return bool(self.hub) and self.peer not in (self.hub, self.offer.subject)

    def list_contacts(self) -> tuple[str, ...]:
        """Return the parties with which this member exchanges offers, including itself."""
        if self.relies_on_hub:
            return tuple(sorted(self.party_set & {self.hub, self.offer.subject, self.peer}))
        return self.parties

    def list_missing_consents(self) -> list[str]:
        """The hub stands for the parties that are no contacts."""
        fingerprint, offers = self.offer.fingerprint, self.offers
        return [
            party
            for party in self.list_contacts()
            if party not in offers
            or offers[party].fingerprint != fingerprint
            or (party == self.hub and self.relies_on_hub and not offers[party].has_all_consents)
        ]

    def collect_nonces(self) -> dict[str, int]:
        return {party: offer.nonce for party, offer in self.offers.items() if party in self.party_set}

    def find_leader(self) -> str | None:
        """Return the party that supplies the rows and coordinates the switch, once that is clear."""
        if self.list_missing_consents() or not all(
            self.offers[party].is_scanned for party in self.list_contacts()
        ):
            return None
        return self.hub or min(self.parties, key=self._rank_party)

    def _rank_party(self, party: str) -> tuple[bool | str, ...]:
        """An empty or partial copy comes last: as the source, it would delete the rows of the others."""
        offer = self.offers[party]
        return (
            offer.is_empty,
            offer.is_partial,
            offer.takes_rows,
            offer.stage is not Stage.STARTED,
            party not in self.target.definition.members,
            party,
        )

    def list_initial_conflicts(self) -> list[str]:
        """Return the members that would start the group with another definition or other rows."""
        own = self.offer
        if own.stage is not Stage.INITIAL or own.checksum is None:
            return []
        return [
            party
            for party, offer in self.offers.items()
            if offer.stage is Stage.INITIAL
            and (offer.fingerprint != own.fingerprint or offer.checksum not in (None, own.checksum))
        ]

    def has_other_initial_rows(self) -> bool:
        """Return whether a member would start the group with the same definition but other rows."""
        fingerprints = (self.offers[party].fingerprint for party in self.list_initial_conflicts())
        return self.offer.fingerprint in fingerprints

    def is_refused(self) -> bool:
        nonce = self.offer.nonce
        return any(offer.refused_nonce == nonce for offer in self.offers.values()) or bool(
            self.offer.has_invalid_rows or self.list_initial_conflicts()
        )
