"""Who a node is, and which other nodes exist."""

from dejima.config.model import Alliance


class MembershipView:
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
        self._distant_peers: tuple[Alliance | None, set[str]] = None, set()

    def is_distant(self, node: str) -> bool:
        """Return whether this peer has only wide groups with `node`, whose members may all ping it."""
        if self._distant_peers[0] is not self.alliance:
            groups = self.alliance.get_groups(self.name).values()
            wide, narrow = (
                {member for group in groups if group.is_wide is flag for member in group.members}
                for flag in (True, False)
            )
            self._distant_peers = self.alliance, wide - narrow
        return node in self._distant_peers[1]
