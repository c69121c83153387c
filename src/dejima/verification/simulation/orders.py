"""Checks that the orders that the peers observe fit one serial order."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from graphlib import CycleError, TopologicalSorter
from typing import TypeVar

from dejima.protocol.identifiers import BOOT_SHIFT
from dejima.protocol.messages import Vote, VoteType
from dejima.verification.simulation.network import Packet
from dejima.verification.simulation.scheduler import ViolationError

Element = TypeVar("Element", bound=Hashable)


class ProposalChecker:
    """A proposal that decreases inverts two commits only if another timestamp falls into the gap."""

    def __init__(self) -> None:
        self._proposals: dict[tuple[str, int, str, int], dict[int, int]] = {}
        """By vote sequence number, because a primary holds some votes until it has confirmed its epoch."""

    def check_packet(self, packet: Packet) -> None:
        vote = packet.message
        if isinstance(vote, Vote) and vote.vote_type is VoteType.YES:
            key = (packet.sender, vote.revision >> BOOT_SHIFT, packet.receiver, vote.number)
            proposals = self._proposals.setdefault(key, {})
            proposals[vote.sequence] = vote.proposal
            if [proposals[sequence] for sequence in sorted(proposals)] != sorted(proposals.values()):
                raise ViolationError(f"P3: {packet.sender} lowers its proposal in {vote}")


def merge_orders(sequences: Iterable[Sequence[Element]], gap: Element | None = None) -> list[Element]:
    """Return one order that contains all `sequences`, or raise `ViolationError`.

    `gap` stands for elements that its sequence lacks, so all that are unordered with it directly precede it.
    """
    predecessors: defaultdict[Element, list[Element]] = defaultdict(list)
    for sequence in sequences:
        for index, element in enumerate(sequence):
            predecessors[element] += sequence[max(index - 1, 0) : index]
    try:
        order = list(TopologicalSorter(predecessors).static_order())
    except CycleError as error:
        raise ViolationError(f"P3: the peers' commit orders form the cycle {error.args[1]}") from None
    if gap is None or gap not in predecessors:
        return order
    earlier, later = set(predecessors[gap]), {gap}
    for element in reversed(order):
        if element in earlier:
            earlier.update(predecessors[element])
    for element in order:
        if not later.isdisjoint(predecessors[element]):
            later.add(element)
    return sorted(order, key=lambda element: (element in later) - (element in earlier))
