"""Shared-row changes and lock sets: the terms common to the compiler, the adapters and the protocol."""

from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from msgspec import Struct

Row = tuple[Any, ...]
"""Canonical values (see `dejima.model.values`) in declared column order. Equal rows compare with `==`."""

RowChange = tuple[str, Row, Row | None, Row | None]
"""(shared table, key, before, after). A key update is a deletion and an insertion.

Each key update also has a marker, `(table, old key + new key, None, None)`, so that a receiver can keep the
private data of the row. The keys are omitted if the sender does not know them.

In a *key shift*, one row takes the key that another leaves, and a marker names that key. Its change has both
rows, and only such a change may have before == after.
"""

LockKey = tuple[Any, ...]
"""A flat tuple of None, int, float, str and bytes that names a set of rows, also after a restart."""

LockSet = dict[LockKey, int]
"""The mode of each key. Two modes conflict when one has READ and the other has WRITE."""

READ = 1
"""The transaction depends on the contents of the set."""
WRITE = 2
"""The transaction changes some row of the set. Writers of different rows do not conflict."""
EXCLUSIVE = READ | WRITE


class RowUpdate(Struct, frozen=True, array_like=True, gc=False):
    """An update of one shared row, as a function of that row alone."""

    group: str
    table: str
    key: Row
    expression: Any
    """Plain msgpack data that only `dejima.rules` interprets."""


class SideEffect(NamedTuple):
    """A kind of shared change that a trigger or a putback of `author` added to another member's write."""

    group: str
    table: str
    author: str
    columns: tuple[int, ...]
    """The indexes of the changed columns, or -1 for an insertion or a deletion."""


SideEffects = dict[SideEffect, Sequence[Row] | None]
"""The keys of the rows that have each. None stands for every changed row of the table."""

MAX_SIDE_EFFECT_KEY_COUNT = 10_000
"""More keys become None, because they are not sent in chunks."""


def merge_side_effects(
    effects: SideEffects, others: Iterable[tuple[SideEffect, Sequence[Row] | None]]
) -> None:
    for effect, keys in others:
        known = effects.get(effect, ())
        merged = None if known is None or keys is None else tuple(dict.fromkeys((*known, *keys)))
        effects[effect] = merged if merged and len(merged) <= MAX_SIDE_EFFECT_KEY_COUNT else None


def merge_locks(locks: LockSet, other: LockSet) -> None:
    for key, mode in other.items():
        locks[key] = mode | locks.get(key, 0)


def create_key_update_marker(table: str, old_key: Row, new_key: Row) -> RowChange:
    return table, old_key + new_key, None, None


def list_key_updates(changes: Sequence[RowChange]) -> list[tuple[RowChange, RowChange, RowChange]]:
    """Return the old key's change, the new key's change and the marker of each complete key update."""
    if not (markers := list(filter(is_key_update_marker, changes))):
        return []
    sources = {change[:2]: change for change in changes if change[2]}
    targets = {change[:2]: change for change in changes if change[3]}
    return [
        (source, target, marker)
        for marker in markers
        if (source := sources.get((marker[0], marker[1][: len(marker[1]) // 2])))
        and (target := targets.get((marker[0], marker[1][len(marker[1]) // 2 :])))
    ]


def list_key_shift_changes(changes: Sequence[RowChange]) -> list[RowChange]:
    """Return the changes and markers of the key shifts in `changes`. A delta has all of them or none."""
    shifts = (parts for parts in list_key_updates(changes) if parts[0][3] or parts[1][2])
    return list(dict.fromkeys(change for parts in shifts for change in parts))


def collect_marked_keys(changes: Iterable[RowChange]) -> set[Row]:
    """Return the old and the new keys of the markers among one table's `changes`."""
    pairs = (change[1] for change in filter(is_key_update_marker, changes))
    return {key for pair in pairs for key in (pair[: len(pair) // 2], pair[len(pair) // 2 :])}


def is_key_update_marker(change: RowChange) -> bool:
    return change[2] is change[3]
