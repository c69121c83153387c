"""Who a node is, and which other nodes exist."""

from dejima.config.model import Alliance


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
