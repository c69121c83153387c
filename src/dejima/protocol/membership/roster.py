"""Who a node is, and which other nodes exist."""

from collections import deque
from collections.abc import Iterable

from dejima.config.model import Alliance, Group


def compute_distances(groups: Iterable[Group], start: str) -> dict[str, int]:
    """Return the hop count from `start` to each peer that `groups` connect it to."""
    neighbours: dict[str, list[str]] = {}
    for group in groups:
        for member in group.members:
            neighbours.setdefault(member, []).extend(group.members)
    distances = {start: 0}
    frontier = deque([start])
    while frontier:
        peer = frontier.popleft()
        for neighbour in neighbours.get(peer, ()):
            if neighbour not in distances:
                distances[neighbour] = distances[peer] + 1
                frontier.append(neighbour)
    return distances


class Roster:
    """At a peer, only `Installer` changes its nodes and groups."""

    def __init__(self, name: str, alliance: Alliance) -> None:
        self.name = name
        self.alliance = alliance
        self.protocol_level = alliance.protocol_level
        """The level in effect, which the driver has stored. It never falls while the peer runs."""
        self.group_labels: dict[str, str] = {}
        """The label under which this peer votes for each key of `Cascade.checksums`."""
        self.listed_peers = alliance.peers.keys()
        """The peers in alliance.toml. All others are evicted, including those that `alliance` remembers."""
        settings = alliance.settings
        self.max_inline_rows = min(settings.large_transaction_rows, settings.max_changed_rows)
        """An ordinary trial stops at this many rows, and then runs as a large one."""
