"""A member's part in one change of one group. This is soft state: the files and the log imply it."""

from dataclasses import dataclass, field

from dejima.protocol.membership.tracking import TrackedCopy
from dejima.protocol.messages import GroupOffer, Stage
from dejima.protocol.records import GroupRecord


@dataclass(slots=True, eq=False)
class Proposal:
    peer: str
    target: GroupRecord
    parties: tuple[str, ...]
    """The old and the new members, except evicted ones. Each must consent and vote."""
    offers: dict[str, GroupOffer]
    """The latest of each member, including this one."""
    copy: TrackedCopy | None = None
    """Of the proposed views, if this member has any and they must be compared."""
    is_omitted: bool = False
    """This peer has resynchronized and lacks the group. Voting to leave would make its lost rows final."""
    offer_ticks: dict[str, int] = field(default_factory=dict)
    send_tick: int = 0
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

    party_set: frozenset[str] = field(init=False)

    def __post_init__(self) -> None:
        self.party_set = frozenset(self.parties)

    @property
    def offer(self) -> GroupOffer:
        return self.offers[self.peer]

    def list_consenting_offers(self) -> list[GroupOffer]:
        return [offer for offer in self.offers.values() if offer.fingerprint == self.offer.fingerprint]

    def list_missing_consents(self) -> list[str]:
        fingerprint, offers = self.offer.fingerprint, self.offers
        return [
            party for party in self.parties if party not in offers or offers[party].fingerprint != fingerprint
        ]

    def collect_nonces(self) -> dict[str, int]:
        return {party: offer.nonce for party, offer in self.offers.items() if party in self.party_set}

    def find_leader(self) -> str | None:
        """Return the party that supplies the rows and coordinates the switch, once that is clear."""
        if self.list_missing_consents() or not all(self.offers[party].is_scanned for party in self.parties):
            return None
        return min(self.parties, key=self._rank_party)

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
