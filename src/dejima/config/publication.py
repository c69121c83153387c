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


class Publication(Struct, frozen=True):
    alliance_name: str
    version: int
    """The time of signing, in milliseconds."""
    nodes: dict[str, Node]
    text: str


def describe_nodes(alliance: Alliance) -> dict[str, Node]:
    return {
        name: Node(address, alliance.generations.get(name, 1), alliance.peers.get(name))
        for name, address in alliance.addresses.items()
    }


def merge_nodes(alliance: Alliance, published: dict[str, Node], base: dict[str, Node]) -> Alliance:
    """Return the local `alliance` with the new peers, addresses and generations of `published`.

    `base` has the local nodes at the time of the publication. A later local edit of a node prevails.
    """
    local = describe_nodes(alliance)
    peers, addresses, generations = (
        alliance.peers.copy(),
        alliance.addresses.copy(),
        alliance.generations.copy(),
    )
    for name, node in published.items():
        if name not in local and name not in base and node.witness_set in alliance.witness_sets:
            peers[name], addresses[name] = node.witness_set or "", node.address
        elif name in local and local[name] == base.get(name):
            addresses[name] = node.address
        if node.generation > generations.get(name, 1):
            generations[name] = node.generation
    return replace(alliance, peers=peers, addresses=addresses, generations=generations)
