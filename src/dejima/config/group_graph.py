"""Shortest paths between peers, where the members of a group are one hop apart."""

from collections.abc import Collection, Iterable, Iterator

Members = tuple[str, ...]


class GroupGraph:
    """A search visits each group once, so its time is linear in the number of memberships."""

    def __init__(self, groups: Iterable[Members]) -> None:
        self._groups = list(groups)
        self.group_indexes: dict[str, list[int]] = {}
        """By peer, the indexes of its groups."""
        for index, members in enumerate(self._groups):
            for member in members:
                self.group_indexes.setdefault(member, []).append(index)

    def iterate_hops(
        self, starts: Iterable[str], excluded_peers: Collection[str] = ()
    ) -> Iterator[tuple[str, str, int]]:
        """Yield (peer, predecessor, hop count) breadth first. The predecessor of a start is ""."""
        hops = [(peer, "", 0) for peer in dict.fromkeys(starts) if peer not in excluded_peers]
        visited_peers, visited_groups = {*excluded_peers, *(hop[0] for hop in hops)}, set[int]()
        yield from hops
        for peer, _, hop_count in hops:
            for index in self.group_indexes.get(peer, ()):
                if index in visited_groups:
                    continue
                visited_groups.add(index)
                for member in self._groups[index]:
                    if member not in visited_peers:
                        visited_peers.add(member)
                        hops.append(hop := (member, peer, hop_count + 1))
                        yield hop

    def compute_distances(self, start: str, excluded_peers: Collection[str] = ()) -> dict[str, int]:
        """Return the hop count from `start` to each peer that it reaches without `excluded_peers`."""
        return {peer: hop_count for peer, _, hop_count in self.iterate_hops([start], excluded_peers)}

    def find_distance(
        self, starts: Iterable[str], targets: Iterable[str], excluded_peers: Collection[str]
    ) -> float:
        """Return the fewest hops from one of `starts` to one of `targets`, or infinity."""
        remaining = set(targets).difference(excluded_peers)
        hops = self.iterate_hops(starts, excluded_peers) if remaining else ()
        return next((hop_count for peer, _, hop_count in hops if peer in remaining), float("inf"))
