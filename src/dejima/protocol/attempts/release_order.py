"""Chooses which of a quiescent attempt's waiting peers sends first, so that the others get their input."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass

from dejima.config.model import Alliance, Group
from dejima.protocol.membership.roster import compute_distances
from dejima.protocol.messages import Header, Vote


@dataclass(eq=False)
class ReleaseOrder:
    _alliance: Alliance
    _header: Header
    _votes: Mapping[str, Vote]

    def select_deferring_peers(self, deferring: list[str]) -> list[str]:
        """Return those of `deferring` that are least likely to get input from another of them."""
        ranks = {
            peer: (self._compute_distance(peer, deferring), self._list_senders(peer) <= self._votes.keys())
            for peer in deferring
        }
        distance, have_senders_voted = best_rank = max(ranks.values())
        peers = [peer for peer in deferring if ranks[peer] == best_rank]
        if distance and have_senders_voted:
            return peers
        return [min(peers, key=lambda peer: self._has_pending_input(peer, deferring))]

    def list_upstream_peers(self, waiting: list[str], deferring: list[str]) -> list[str]:
        """Return the other `waiting` peers that can reach one of `deferring`, and that none can reach."""
        return [
            peer
            for peer in waiting
            if peer not in deferring
            and self._compute_distance(peer, waiting) == math.inf
            and any(self._compute_distance(each, [peer]) < math.inf for each in deferring)
        ]

    def select_waiting_peer(self, waiting: list[str]) -> str:
        """Return the one of `waiting` that should stop withholding changes first."""
        hints = self._header.hints

        def rank_peer(peer: str) -> tuple[int, float, bool]:
            # A repeated hint shows that an earlier attempt released its peer too soon.
            repetition_count = max((hints.count(hint) for hint in hints if hint[0] == peer), default=0)
            if repetition_count > 1 and self._votes[peer].awaited_peers:
                return 0, -math.inf, False  # It keeps its hints, and an earlier attempt released the rest.
            return (
                repetition_count,
                -self._compute_distance(peer, waiting),
                self._has_pending_input(peer, waiting),
            )

        return min(waiting, key=rank_peer)

    def _list_senders(self, peer: str) -> set[str]:
        vote = self._votes[peer]
        return {*vote.awaited_peers, *(vote.completing_peers or ())}

    def _compute_distance(self, peer: str, others: Collection[str]) -> float:
        """Return the fewest hops from one of `others` to a neighbor whose input `peer` awaits.

        A path does not pass the coordinator, which has already sent the write's own changes.
        """
        other_peers = set(others) - {peer}
        distances = self._compute_sender_distances(peer, other_peers)
        return min((distances[each] - 1 for each in other_peers & distances.keys()), default=math.inf)

    def _has_pending_input(self, peer: str, others: Collection[str]) -> bool:
        """Return whether a change that one of `others` has not sent yet can become the input of `peer`."""
        other_peers, senders = set(others) - {peer}, self._list_senders(peer)
        relays = self._compute_sender_distances(peer, other_peers, other_peers).keys() - {peer}
        return any(
            receiver in relays or (receiver == peer and other in senders)
            for other in other_peers
            for receiver in self._votes[other].pending_receivers
        )

    def _compute_sender_distances(
        self, peer: str, other_peers: set[str], avoided_peers: Collection[str] = ()
    ) -> dict[str, int]:
        """Return the hops from `peer` on the paths through its senders that pass none of `avoided_peers`."""
        if not other_peers:
            return {}
        senders = self._list_senders(peer)
        excluded = ({peer, self._header.coordinator} - other_peers).union(avoided_peers)
        groups = [Group(tuple(set(each.members) - excluded), {}) for each in self._alliance.groups.values()]
        # With this group, a search from `peer` leaves only through its senders.
        return compute_distances([*groups, Group((peer, *(senders - excluded)), {})], peer)
