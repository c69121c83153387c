"""Hints: how a peer that sent a change too early avoids that in the next attempt.

A hint names a *shape*: the group, the table and the changed columns. Unlike values and the order of deltas,
shapes are equal in every attempt. Other peers see only keyed digests (journal/hints.md).
"""

from collections.abc import Iterable, Iterator
from hashlib import blake2b
from random import Random

from msgspec import structs

from dejima.changes import RowChange
from dejima.protocol.attempts.cascade import Results
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Hint
from dejima.protocol.recent import RecentMap

_UNTIL_RELEASED = 2**62
"""A cell count that no result reaches, so that only the coordinator ends the wait."""


def _list_changed_columns(change: RowChange) -> list[int]:
    _, _, before, after = change
    if before is None or after is None:
        return list(range(len(before or after or ())))
    return [index for index, value in enumerate(after) if value != before[index]]


def _iterate_changes(results: Results) -> Iterator[tuple[str, RowChange]]:
    for result in results.values():
        for group, changes in result.changes.items():
            for change in changes:
                yield group, change


def _count_cells(results: Results) -> int:
    return sum(len(_list_changed_columns(change)) for _, change in _iterate_changes(results))


class HintCodec:
    def __init__(self, roster: Roster, random: Random) -> None:
        self._name = roster.name
        self._key = random.randbytes(16)
        self._cell_counts: RecentMap[int, int] = RecentMap(4096)
        """By the digest that stands for each in a hint."""

    def create_hints(
        self, withdrawn: Iterable[tuple[str, RowChange]], results: Results, earlier_hints: Iterable[Hint]
    ) -> Iterator[Hint]:
        """Yield the hints that withhold the `withdrawn` changes, but none of the changes of `results`."""
        final_shapes = {self._compute_shape(*entry) for entry in _iterate_changes(results)}
        cell_count = _count_cells(results)
        ineffective_shapes = self._select_shapes(earlier_hints, cell_count)
        for shape in dict.fromkeys(self._compute_shape(*entry) for entry in withdrawn):
            needs_count = shape in final_shapes and shape not in ineffective_shapes
            threshold = cell_count if needs_count else _UNTIL_RELEASED
            digest = self._compute_digest((shape, threshold))
            self._cell_counts.put(digest, threshold)
            yield self._name, shape, digest

    def remove_withheld(self, results: Results, hints: Iterable[Hint]) -> Results:
        """Return `results` without the changes that `hints` mark as premature."""
        shapes = self._select_shapes(hints, _count_cells(results) + 1)
        return {
            index: result
            if result.refusal
            else structs.replace(
                result,
                changes={
                    group: [change for change in changes if self._compute_shape(group, change) not in shapes]
                    for group, changes in result.changes.items()
                },
            )
            for index, result in results.items()
        }

    def _select_shapes(self, hints: Iterable[Hint], min_cell_count: int) -> set[str]:
        return {shape for _, shape, digest in hints if (self._cell_counts.get(digest) or 0) >= min_cell_count}

    def _compute_shape(self, group: str, change: RowChange) -> str:
        table, _, before, after = change
        shape = (group, table, before is None, after is None, _list_changed_columns(change))
        return f"{self._compute_digest(shape):x}"

    def _compute_digest(self, value: object) -> int:
        return int.from_bytes(blake2b(repr(value).encode(), digest_size=7, key=self._key).digest())
