"""Hints: how a peer that sent a change too early avoids that in the next attempt.

A hint names a *shape*: the group, the table and the changed columns. Unlike values and the order of deltas,
shapes are equal in every attempt. Other peers see only a keyed digest of one (journal/hints.md).
"""

from collections.abc import Iterable, Iterator
from hashlib import blake2b

from msgspec import structs

from dejima.changes import RowChange
from dejima.protocol.cascade import Results
from dejima.protocol.context import Context
from dejima.protocol.messages import Hint

UNTIL_RELEASED = 2**62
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
    def __init__(self, context: Context) -> None:
        self._name = context.name
        self._key = context.random.randbytes(16)

    def create_hints(
        self, withdrawn: Iterable[tuple[str, RowChange]], results: Results, earlier_hints: Iterable[Hint]
    ) -> Iterator[Hint]:
        """Yield the hints that withhold the `withdrawn` changes, but none of the changes of `results`."""
        final_shapes = {self._compute_shape(*entry) for entry in _iterate_changes(results)}
        cell_count = _count_cells(results)
        ineffective_shapes = {shape for _, shape, count in earlier_hints if count >= cell_count}
        for shape in dict.fromkeys(self._compute_shape(*entry) for entry in withdrawn):
            needs_count = shape in final_shapes and shape not in ineffective_shapes
            yield self._name, shape, cell_count if needs_count else UNTIL_RELEASED

    def remove_withheld(self, results: Results, hints: Iterable[Hint]) -> Results:
        """Return `results` without the changes that `hints` mark as premature."""
        cell_count = _count_cells(results)
        shapes = {shape for _, shape, count in hints if cell_count < count}
        return {
            index: structs.replace(
                result,
                changes={
                    group: [change for change in changes if self._compute_shape(group, change) not in shapes]
                    for group, changes in result.changes.items()
                },
            )
            for index, result in results.items()
        }

    def _compute_shape(self, group: str, change: RowChange) -> str:
        table, _, before, after = change
        shape = (group, table, before is None, after is None, _list_changed_columns(change))
        return blake2b(repr(shape).encode(), digest_size=8, key=self._key).hexdigest()
