"""A published alliance.toml, and what a node takes from it: other nodes, but never groups or member sets."""

from msgspec import Struct
from msgspec.structs import replace

from dejima.config.model import Alliance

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


def merge_nodes(
    alliance: Alliance, own_name: str, published: dict[str, Node], base: dict[str, Node]
) -> Alliance:
    """Return the local `alliance` with the new peers, addresses and generations of `published`.

    `base` has the local nodes at the time of the publication. A later local edit of a node prevails.
    Node `own_name` chooses its standbys itself.
    """
    local = describe_nodes(alliance)
    peers, addresses, generations = (
        alliance.peers.copy(),
        alliance.addresses.copy(),
        alliance.generations.copy(),
    )
    standbys = alliance.standby_addresses.copy()
    for name, node in published.items():
        is_new = name not in local and name not in base and node.witness_set in alliance.witness_sets
        if is_new:
            peers[name] = node.witness_set or ""
        if is_new or (name in local and local[name] == base.get(name)):
            addresses[name] = node.address
            if name != own_name:
                standbys[name] = node.standby_addresses
        if node.generation > generations.get(name, 1):
            generations[name] = node.generation
    standbys = {name: entries for name, entries in standbys.items() if entries}
    return replace(
        alliance, peers=peers, addresses=addresses, generations=generations, standby_addresses=standbys
    )
