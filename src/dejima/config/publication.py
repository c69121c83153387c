"""A published alliance.toml, and what a node takes from it: nodes and allowlists, but never tables."""

from msgspec import Struct
from msgspec.structs import replace

from dejima.config.model import Alliance, Allowlist

PUBLISHER_NAME = "alliance.publisher"
"""The identity of `dejima alliance publish`. It is not a valid node name."""


class Node(Struct, frozen=True):
    address: str
    generation: int
    witness_set: str | None
    """The home set of a peer, and None for a witness."""
    standby_addresses: tuple[str, ...] = ()


class Publication(Struct, frozen=True):
    alliance_name: str
    version: int
    """The time of signing, in milliseconds."""
    nodes: dict[str, Node]
    text: str
    partners: dict[str, tuple[str, ...]] = {}
    """For each peer, the other members of its groups."""
    allowlists: dict[str, Allowlist] = {}
    """Of the groups with `join_policy = "authority"`."""


class LevelOrder(Struct, frozen=True):
    """What the authority signs to raise the protocol level. Nodes pass it on in their greetings."""

    alliance_name: str
    protocol_level: int


class EditReport(Struct, frozen=True):
    """What a node has changed in its own alliance.toml. A node that gets a publication late needs this."""

    evicted_nodes: frozenset[str]
    version: int
    edited_nodes: dict[str, Node]
    """The entries that are newer than the publication with `version`."""


def describe_nodes(alliance: Alliance) -> dict[str, Node]:
    return {
        name: Node(
            address,
            alliance.generations.get(name, 1),
            alliance.peers.get(name),
            alliance.standby_addresses.get(name, ()),
        )
        for name, address in alliance.addresses.items()
    }


def list_partners(alliance: Alliance) -> dict[str, tuple[str, ...]]:
    partners: dict[str, set[str]] = {}
    for group in alliance.groups.values():
        for member in group.members:
            partners.setdefault(member, set()).update(group.members)
    return {peer: tuple(sorted(members - {peer})) for peer, members in partners.items()}


def list_allowlists(alliance: Alliance) -> dict[str, Allowlist]:
    groups = alliance.groups
    return {name: alliance.get_allowlist(name) for name in groups if groups[name].has_standing_consent}


def merge_allowlists(alliance: Alliance, published: dict[str, Allowlist]) -> Alliance:
    """Return the local `alliance` with the `published` allowlists of its groups with standing consent."""
    groups, suspension = alliance.groups, alliance.suspension
    allowlists = {
        name: each for name, each in published.items() if name in groups and groups[name].has_standing_consent
    }
    if suspension is not None:
        lists = (names for each in allowlists.values() for names in each.suspendable.values())
        members = set(suspension.members).union(*lists) - {suspension.controller}
        suspension = replace(suspension, members=tuple(sorted(members)))
    return replace(alliance, allowlists=allowlists, suspension=suspension)


def merge_nodes(alliance: Alliance, own_name: str, published: dict[str, Node]) -> Alliance:
    """Return the local `alliance` with the new peers and the addresses of `published`.

    Node `own_name` chooses its standbys itself.
    """
    local = alliance.addresses
    peers, addresses = alliance.peers.copy(), alliance.addresses.copy()
    standbys = alliance.standby_addresses.copy()
    for name, node in published.items():
        is_new = name not in local and node.witness_set in alliance.witness_sets
        if is_new:
            peers[name] = node.witness_set or ""
        if is_new or name in local:
            addresses[name] = node.address
            if name != own_name:
                standbys[name] = node.standby_addresses
    standbys = {name: entries for name, entries in standbys.items() if entries}
    return replace(alliance, peers=peers, addresses=addresses, standby_addresses=standbys)


def merge_generations(generations: dict[str, int], others: dict[str, int]) -> dict[str, int]:
    """Return `generations` with each higher value of `others`."""
    return generations | {name: value for name, value in others.items() if value > generations.get(name, 1)}
