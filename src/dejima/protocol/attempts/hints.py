"""Hints: how a peer that sent a change too early avoids that in the next attempt.

A hint names a *shape*: the group, the table and the changed columns. Unlike values and the order of deltas,
shapes are equal in every attempt. Other peers see only keyed digests (journal/hints.md).
"""

from collections.abc import Iterable, Iterator, Sequence
from hashlib import blake2b
from random import Random

from msgspec import structs

from dejima.model.changes import RowChange, list_key_shift_changes, list_key_updates
from dejima.protocol.attempts.cascade import Results
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Hint
from dejima.protocol.recent import RecentMap

_UNTIL_RELEASED = 2**62
"""A cell count that no result reaches, so that only the coordinator ends the wait."""


def _list_changed_columns(change: RowChange) -> list[int]:
    _, _, before, after = change
    if before is None or after is None:
        return list(range(len(before or after or ())))
    return [index for index, value in enumerate(after) if value != before[index]]


def _merge_key_updates(changes: Sequence[RowChange]) -> dict[RowChange, RowChange]:
    """Map each of `changes` to itself, or to the one update that stands for the parts of its key update."""
    merged = {change: change for change in changes}
    for source, target, marker in list_key_updates(changes):
        parts = (target, marker) if source[3] else (source, target, marker)
        merged |= dict.fromkeys(parts, (*source[:3], target[3]))
    return merged


def _iterate_changes(results: Results) -> Iterator[tuple[str, RowChange]]:
    for result in results.values():
        for group, changes in result.changes.items():
            for change in set(_merge_key_updates(changes).values()):
                yield group, change


def _iterate_withdrawn(
    withdrawn: Iterable[tuple[str, RowChange]], results: Results
) -> Iterator[tuple[str, RowChange]]:
    """Yield `withdrawn`, with an update in place of each insertion whose key update `results` still make.

    The deletion of such a key update may have been sent alone or as part of the update, so it yields both.
    """
    key_updates = [
        (group, deletion, insertion)
        for result in results.values()
        for group, changes in result.changes.items()
        for deletion, insertion, _ in list_key_updates(changes)
    ]
    old_rows = {(group, insertion[:2]): deletion[2] for group, deletion, insertion in key_updates}
    new_rows = {(group, deletion[:2]): insertion[3] for group, deletion, insertion in key_updates}
    by_group: dict[str, list[RowChange]] = {}
    for group, (table, key, before, after) in withdrawn:
        if before and not after and (new_row := new_rows.get((group, (table, key)))):
            yield group, (table, key, before, new_row)
        by_group.setdefault(group, []).append(
            (table, key, old_rows.get((group, (table, key)), before), after)
        )
    for group, changes in by_group.items():
        for change in _merge_key_updates(changes).values():
            yield group, change


def list_partial_changes(
    sent: Iterable[tuple[str, Sequence[RowChange]]], known: Iterable[tuple[str, Sequence[RowChange]]]
) -> list[tuple[str, RowChange]]:
    """Return each (group, change) of `sent` for whose row `known` changes the same and further columns."""
    column_sets: dict[tuple[str, object], list[set[int]]] = {}
    for group, changes in known:
        for change in _merge_key_updates(changes).values():
            if change[2] and change[3]:
                column_sets.setdefault((group, change[:2]), []).append(set(_list_changed_columns(change)))
    return [
        (group, change)
        for group, changes in sent
        for change, merged in _merge_key_updates(changes).items()
        if any(set(_list_changed_columns(merged)) < each for each in column_sets.get((group, merged[:2]), ()))
    ]


def _count_cells(results: Results) -> int:
    return sum(len(_list_changed_columns(change)) for _, change in _iterate_changes(results))


class HintCodec:
    def __init__(self, membership_view: MembershipView, random: Random) -> None:
        self._name = membership_view.name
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
        for shape in dict.fromkeys(
            self._compute_shape(*entry) for entry in _iterate_withdrawn(withdrawn, results)
        ):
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
                    group: self._remove_shapes(group, changes, shapes)
                    for group, changes in result.changes.items()
                },
            )
            for index, result in results.items()
        }

    def _remove_shapes(self, group: str, changes: list[RowChange], shapes: set[str]) -> list[RowChange]:
        merged = _merge_key_updates(changes)
        withheld = {change for change in merged if self._compute_shape(group, merged[change]) in shapes}
        if not withheld.isdisjoint(shift := list_key_shift_changes(changes)):
            withheld.update(shift)
        return [change for change in merged if change not in withheld]

    def _select_shapes(self, hints: Iterable[Hint], min_cell_count: int) -> set[str]:
        return {shape for _, shape, digest in hints if (self._cell_counts.get(digest) or 0) >= min_cell_count}

    def _compute_shape(self, group: str, change: RowChange) -> str:
        table, _, before, after = change
        shape = (group, table, before is None, after is None, _list_changed_columns(change))
        return f"{self._compute_digest(shape):x}"

    def _compute_digest(self, value: object) -> int:
        return int.from_bytes(blake2b(repr(value).encode(), digest_size=7, key=self._key).digest())
