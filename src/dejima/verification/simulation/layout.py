"""The topology and rules of a simulated alliance, as data for both the SQL and the reference model."""

from collections.abc import Container
from dataclasses import dataclass, field, replace
from functools import cached_property
from random import Random

from dejima.config.model import Settings, Suspension
from dejima.verification.simulation.tags import get_zone_scope

ZONES = (0, 1, 2)
PAIR_SIDES = ("left", "right")
DISTRUSTED_MODULUS = 7
_AMENDMENT_PROBABILITY = 0.3
_PEER_NAMES = "abcdef"

TOPOLOGIES = {
    "pair": "ab",
    "short_chain": "ab bc",
    "long_chain": "ab bc cd de",
    "star": "ab ac ad ae",
    "parallel_groups": "ab ab bc",
    "triangle": "ab bc ca",
    "ring": "ab bc cd da",
    "diamond": "ab ac bd cd de",
    "uneven_diamond": "ab bc cd ad de",
    "group_of_three": "abc cd",
    "overlapping_groups_of_three": "abc bcd de",
    "cycle_with_group_of_three": "abc cd da",
}
"""Each word is a group, and each of its letters is a member."""


@dataclass(frozen=True)
class GroupLayout:
    members: tuple[str, ...]
    zones: tuple[int, ...] = ZONES
    """The group shares the listed `item` rows of these zones."""
    pair_sides: tuple[str, ...] = ()
    """The group shares these columns of `pair`, so the two halves of a change can take different paths."""
    suspendable: tuple[str, ...] = ()
    """These members are suspendable from `item`, so no other group of theirs has a zone."""

    @property
    def scopes(self) -> tuple[str, ...]:
        return (*map(get_zone_scope, self.zones), *self.pair_sides)


@dataclass(frozen=True)
class PeerLayout:
    witness_set_index: int = 0
    counts_putbacks: bool = True
    """Whether the update putback increments `putback_count`, or is derived from the view."""
    audits_putbacks: bool = False
    """Whether a counting putback also inserts an `audit` row with a generated key."""
    keeps_unlisted_rows: bool = True
    """Whether the delete putback clears `is_listed`, or deletes the row."""
    delegates: bool = False
    reject_modulus: int | None = None
    """A `reject` rule refuses incoming values that equal 1 modulo this number."""
    check_modulus: int | None = None
    """A CHECK constraint refuses all values that equal 1 modulo this number."""
    rejects_blocked_zones: bool = False
    """A `reject` rule reads the private table `zone_policy`."""
    stamp_increment: int = 0
    """If not 0, a trigger adds this to the shared column `stamp` of each updated item, as an amendment."""
    distrusts_amender: bool = False
    """A `reject` rule refuses multiples of `DISTRUSTED_MODULUS` that `Layout.amender` has set."""


@dataclass(frozen=True)
class Layout:
    groups: dict[str, GroupLayout]
    peers: dict[str, PeerLayout]
    witness_set_sizes: tuple[int, ...] = (3,)
    settings: Settings = field(default_factory=Settings)
    amender: str | None = None
    """The peer whose putbacks store `amend_value` of each value. Without one, no peer amends anything."""
    suspension: Suspension | None = None

    @cached_property
    def groups_by_peer(self) -> dict[str, dict[str, GroupLayout]]:
        index: dict[str, dict[str, GroupLayout]] = {name: {} for name in self.peers}
        for group_name, group in self.groups.items():
            for member in group.members:
                index[member][group_name] = group
        return index

    def find_reached_peers(self, origin: str, scope: str, refusing_peers: Container[str] = ()) -> list[str]:
        """Return the other peers that a change in `scope` reaches from `origin`."""
        reached = [origin]
        for peer in reached:
            for group in self.groups_by_peer[peer].values():
                if scope in group.scopes and peer not in refusing_peers:
                    reached += [member for member in group.members if member not in reached]
        return reached[1:]

    def can_converge(self, origin: str) -> bool:
        """Return whether a change of both sides of a pair can spread without any delta being amended.

        A member of a group that shares both sides can send only once it has every side that will reach it.
        """
        reached = {side: {origin, *self.find_reached_peers(origin, side)} for side in PAIR_SIDES}
        missing = {name: {side for side in PAIR_SIDES if name in reached[side]} for name in self.peers}
        missing[origin].clear()
        for name in list(self.peers) * len(self.peers) * len(PAIR_SIDES):
            groups = self.groups_by_peer[name].values()
            if not missing[name] or all(group.pair_sides != PAIR_SIDES for group in groups):
                known = {side for side in PAIR_SIDES if name in reached[side]} - missing[name]
                for group in groups:
                    for member in group.members:
                        missing[member] -= known.intersection(group.pair_sides)
        return not any(missing.values())


def amend_value(old_value: int | None, new_value: int) -> int:
    """Return what `Layout.amender` stores for another member's `new_value`."""
    return new_value + 2 if new_value % 3 == 0 and new_value + 2 != old_value else new_value


def _generate_topology(random: Random) -> list[str]:
    """Return the members of each group: a named topology, or a random tree with additional groups."""
    if random.random() < 0.5:
        return random.choice(list(TOPOLOGIES.values())).split()
    names = random.sample(_PEER_NAMES, random.randint(3, len(_PEER_NAMES)))
    tree = [random.choice(names[:index]) + names[index] for index in range(1, len(names))]
    additional_sizes = random.choices([2, 2, 3], k=random.randint(0, 3))
    return tree + ["".join(random.sample(names, size)) for size in additional_sizes]


def generate_layout(random: Random) -> Layout:
    """Every group shares zone 0, so the hot rows reach all peers."""
    member_lists = _generate_topology(random)
    groups = {
        f"g{index}{members}": GroupLayout(
            members=tuple(members),
            zones=tuple(zone for zone in ZONES if zone == 0 or random.random() < 0.6),
            pair_sides=tuple(side for side in PAIR_SIDES if random.random() < 0.65),
        )
        for index, members in enumerate(member_lists)
    }
    witness_set_sizes = random.choice([(3,), (3,), (3,), (3, 3), (3, 3), (5,)])
    delegation_probability = random.choice([0.0, 0.7, 1.0, 1.0])
    peers = {
        name: PeerLayout(
            witness_set_index=random.randrange(len(witness_set_sizes)),
            counts_putbacks=random.random() < 0.7,
            audits_putbacks=random.random() < 0.3,
            keeps_unlisted_rows=random.random() < 0.5,
            delegates=random.random() < delegation_probability,
            reject_modulus=random.choice([2, 3, 7]) if random.random() < 0.15 else None,
            check_modulus=random.choice([5, 11]) if random.random() < 0.1 else None,
            rejects_blocked_zones=random.random() < 0.25,
        )
        for name in sorted(set("".join(member_lists)))
    }
    settings = Settings(
        pipelining=random.random() < 0.9,
        max_active_transactions=random.choice([2, 256, 256, 256]),
        max_queued_transactions=random.choice([6, 2048, 2048, 2048]),
        large_transaction_rows=random.choice([1, 2, *[4000] * 6]),
        chunk_rows=random.choice([1, 2]),
    )
    if random.random() >= _AMENDMENT_PROBABILITY:
        return Layout(groups, peers, witness_set_sizes, settings)
    stamp_probability = random.choice([0.0, 0.4, 1.0])
    for increment, (name, peer) in enumerate(list(peers.items()), 1):
        stamp_increment = increment * (random.random() < stamp_probability)
        peers[name] = replace(peer, stamp_increment=stamp_increment, distrusts_amender=random.random() < 0.25)
    amender = random.choice(list(peers))
    peers[amender] = replace(peers[amender], counts_putbacks=True)
    return Layout(groups, peers, witness_set_sizes, settings, amender)
