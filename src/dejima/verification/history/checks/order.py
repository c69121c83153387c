"""Checks that the commit orders of all peers are parts of one global order."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from graphlib import CycleError, TopologicalSorter
from itertools import groupby, pairwise

from dejima.verification.history.records import Violation

Predecessors = dict[str, list[str]]
"""The commits that must precede each commit."""


def check_global_order(orders: dict[str, list[str]]) -> Iterator[Violation]:
    """`orders` has the commit ids of each peer. Yields one cycle if no global order contains them all."""
    try:
        TopologicalSorter(_list_predecessors(orders)).prepare()
    except CycleError as error:
        yield Violation("P3", f"no global order exists: {'; '.join(_describe_cycle(error.args[1], orders))}")


def reduce_orders(orders: dict[str, list[str]], boundary_ids: set[str]) -> Predecessors:
    """Return a graph of `boundary_ids` alone, in which one precedes another exactly if `orders` imply it.

    Each boundary commit is assigned to one peer that applied it. Its latest boundary ancestor per peer then
    implies all its other ancestors. The graph is empty if `check_global_order` finds a cycle.
    """
    chains = [[commit_id for commit_id in order if commit_id in boundary_ids] for order in orders.values()]
    chains.sort(key=len)
    locations = {
        commit_id: (chain_index, index)
        for chain_index, chain in enumerate(chains)
        for index, commit_id in enumerate(chain)
    }
    predecessors, reduced = _list_predecessors(orders), {}
    ancestors: dict[str, list[tuple[int, int]]] = {}
    with suppress(CycleError):
        for commit_id in TopologicalSorter(predecessors).static_order():
            inherited = {entry for earlier in predecessors.get(commit_id, ()) for entry in ancestors[earlier]}
            latest = list(dict(sorted(inherited)).items())
            if commit_id in locations:
                reduced[commit_id] = [chains[chain_index][index] for chain_index, index in latest]
                latest = [locations[commit_id]]
            ancestors[commit_id] = latest
    return reduced


def check_boundary_orders(graphs: Iterable[Predecessors]) -> Iterator[Violation]:
    """Yield one cycle if no global order contains the result of `reduce_orders` for every region."""
    sorter: TopologicalSorter[str] = TopologicalSorter()
    for graph in graphs:
        for commit_id, predecessors in graph.items():
            sorter.add(commit_id, *predecessors)
    try:
        sorter.prepare()
    except CycleError as error:
        yield Violation("P3", f"no global order exists across regions: {' before '.join(error.args[1])}")


def _list_predecessors(orders: dict[str, list[str]]) -> Predecessors:
    predecessors = defaultdict(list)
    for order in orders.values():
        for earlier, later in pairwise(order):
            predecessors[later].append(earlier)
    return predecessors


def _describe_cycle(cycle: list[str], orders: dict[str, list[str]]) -> Iterator[str]:
    edge_peers = dict.fromkeys(pairwise(cycle), "")
    for peer, order in orders.items():
        edge_peers.update((edge, peer) for edge in pairwise(order) if edge in edge_peers)
    for peer, group in groupby(edge_peers, edge_peers.__getitem__):
        edges = list(group)
        yield f"{peer} applied {edges[0][0]} before {edges[-1][1]}"
