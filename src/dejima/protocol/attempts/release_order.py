"""Chooses which of a quiescent attempt's waiting peers sends first, so that the others get their input."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from enum import IntEnum

from dejima.config.model import Alliance
from dejima.protocol.messages import Header, Vote


class _Risk(IntEnum):
    """How the unsent changes of the other waiting peers can become a peer's input."""

    NONE = 0
    INDIRECT = 1
    """Only through the coordinator or a waiting peer."""
    DIRECT = 2


@dataclass(eq=False)
class ReleaseOrder:
    _alliance: Alliance
    _header: Header
    _votes: Mapping[str, Vote]

    def select_deferring_peers(self, deferring: list[str]) -> list[str]:
        """Return those of `deferring` that are least likely to get input from another of them."""
        risks = {peer: self._compute_risk(peer, deferring) for peer in deferring}
        lowest_risk = min(risks.values())
        ranks = {
            peer: (self._compute_distance(peer, deferring), self._list_senders(peer) <= self._votes.keys())
            for peer in deferring
            if risks[peer] is lowest_risk
        }
        distance, have_senders_voted = best_rank = max(ranks.values())
        peers = [peer for peer in ranks if ranks[peer] == best_rank]
        return peers if (distance or lowest_risk is _Risk.NONE) and have_senders_voted else peers[:1]

    def list_upstream_peers(self, waiting: list[str], deferring: list[str]) -> list[str]:
        """Return the other `waiting` peers that should send before those of `deferring`."""
        if len(waiting) == len(deferring):
            return []
        risks = {peer: self._compute_risk(peer, waiting) for peer in waiting}
        lowest_risk = min(risks.values())

        def has_input_for_deferring(peer: str) -> bool:
            return any(self._compute_risk(each, [peer]) > lowest_risk for each in deferring)

        return [
            peer
            for peer in waiting
            if peer not in deferring
            and (
                (risks[peer] is lowest_risk and has_input_for_deferring(peer))
                or self._is_upstream(peer, waiting, deferring)
            )
        ]

    def _is_upstream(self, peer: str, waiting: list[str], deferring: list[str]) -> bool:
        """Return whether `peer` can reach one of `deferring`, and none of `waiting` can reach it."""
        return self._compute_distance(peer, waiting) == math.inf and any(
            self._compute_distance(each, [peer]) < math.inf for each in deferring
        )

    def select_waiting_peer(self, waiting: list[str]) -> str:
        """Return the one of `waiting` that should stop withholding changes first."""
        hints = self._header.hints

        def rank_peer(peer: str) -> tuple[int, _Risk, float]:
            # A repeated hint shows that an earlier attempt released its peer too soon.
            repetition_count = max((hints.count(hint) for hint in hints if hint[0] == peer), default=0)
            if repetition_count > 1 and self._votes[peer].awaited_peers:
                # It keeps its hints, and an earlier attempt released the rest.
                return 0, _Risk.NONE, -math.inf
            return repetition_count, self._compute_risk(peer, waiting), -self._compute_distance(peer, waiting)

        return min(waiting, key=rank_peer)

    def list_first_receivers(self, peer: str, waiting: list[str]) -> tuple[str, ...]:
        """Return the receivers of `peer` that lead to another of `waiting`, if its other ones should wait.

        They should if that peer, once it has its input, may send a change that hides theirs.
        """
        if self._compute_risk(peer, waiting) is _Risk.NONE:
            return ()
        receivers = self.list_receivers_toward(peer, waiting)
        return receivers if receivers != self._votes[peer].pending_receivers else ()

    def may_block_input(self, refusing: Collection[str], waiting: Collection[str]) -> bool:
        """Return whether a change that one of `refusing` has not forwarded could hide one of `waiting`.

        A path may pass the coordinator, which relays other origins' changes and other members' side effects.
        """
        find_distance = self._alliance.group_graph.find_distance
        return any(
            find_distance(self._list_possible_senders(peer), refusing, [peer]) < math.inf for peer in waiting
        )

    def _list_possible_senders(self, peer: str) -> set[str]:
        """A vote does not name the senders for which `peer` defers a change that it also withholds."""
        if not self._votes[peer].pending_receivers:
            return self._list_senders(peer)  # It withholds an alternative, which no partial release sends.
        groups = self._votes[peer].checksums.keys()
        members = (other for other, vote in self._votes.items() if not groups.isdisjoint(vote.checksums))
        return self._list_senders(peer).union(members) - {peer}

    def list_receivers_toward(self, peer: str, targets: Collection[str]) -> tuple[str, ...]:
        """Return the receivers of what `peer` withholds that lead to one of `targets`."""
        receivers = self._votes[peer].pending_receivers
        return tuple(each for each in receivers if self._can_reach(targets, [each], peer))

    def _can_reach(self, starts: Collection[str], targets: Collection[str], excluded_peer: str) -> bool:
        """Return whether a path leads from one of `starts` to one of `targets` without `excluded_peer`."""
        return self._alliance.group_graph.find_distance(starts, targets, [excluded_peer]) < math.inf

    def _list_senders(self, peer: str) -> set[str]:
        vote = self._votes[peer]
        return {*vote.awaited_peers, *(vote.completing_peers or ())}

    def _compute_risk(self, peer: str, others: Collection[str]) -> _Risk:
        senders = self._list_senders(peer)
        if not any(
            (other in senders and peer in self._votes[other].pending_receivers)
            or self._can_reach(self._votes[other].pending_receivers, senders, other)
            for other in others
            if other != peer
        ):
            return _Risk.NONE
        return _Risk.DIRECT if self._has_pending_input(peer, others) else _Risk.INDIRECT

    def _compute_distance(self, peer: str, others: Collection[str]) -> float:
        """Return the fewest hops from one of `others` to a neighbor whose input `peer` awaits.

        A path does not pass the coordinator, which has already sent the write's own changes.
        """
        other_peers = set(others) - {peer}
        return self._find_sender_distance(peer, other_peers, {peer, self._header.coordinator} - other_peers)

    def _has_pending_input(self, peer: str, others: Collection[str]) -> bool:
        """Return whether a change that one of `others` has not sent yet can become the input of `peer`."""
        other_peers, senders = set(others) - {peer}, self._list_senders(peer)
        receivers = {other: self._votes[other].pending_receivers for other in other_peers}
        if any(peer in receivers[other] for other in other_peers & senders):
            return True
        relays = set[str]().union(*receivers.values())
        return self._find_sender_distance(peer, relays, {peer, self._header.coordinator, *others}) < math.inf

    def _find_sender_distance(self, peer: str, targets: set[str], excluded_peers: set[str]) -> float:
        """Return the fewest hops between `targets` and the senders of `peer`, without `excluded_peers`."""
        return self._alliance.group_graph.find_distance(self._list_senders(peer), targets, excluded_peers)
