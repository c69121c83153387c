"""A cascade in which one entry stands for all the compressed changes of a delta."""

from collections.abc import Sequence

from msgspec import structs

from dejima.changes import RowChange
from dejima.database.chunks import unpack_changes
from dejima.protocol.attempts.cascade import Cascade, StepChanges
from dejima.protocol.messages import Delta

_PACKED_ROWS_PER_ROW = 8
"""Packed rows extend timeouts less than others do, because the peer answers pings while it runs them."""


class PackedDelta(Delta):
    """A downloaded delta, whose only step has one packed change."""


def create_packed_change(chunks: Sequence[bytes], row_count: int) -> RowChange:
    """Return a change of no table. Two of them are equal only if they hold the same changes."""
    return "", (row_count,), None, tuple(chunks)


def get_chunks(changes: Sequence[RowChange]) -> tuple[bytes, ...]:
    """Return the chunks that `changes` stand for, or none if they are ordinary changes."""
    return (changes[0][3] or ()) if len(changes) == 1 and not changes[0][0] else ()


def expand_changes(changes: Sequence[RowChange]) -> list[RowChange]:
    return [change for chunk in get_chunks(changes) for change in unpack_changes(chunk)] or list(changes)


def expand_delta(delta: Delta) -> Delta:
    return structs.replace(delta, steps=_expand_steps(delta.steps))


def _expand_steps(steps: StepChanges) -> StepChanges:
    return {index: expand_changes(changes) for index, changes in steps.items()}


class PackedCascade(Cascade):
    """Has one cause: the client's write or the first delta. A second cause makes it an ordinary cascade."""

    __slots__ = ("_delayed",)

    def __init__(self, deltas: list[Delta]) -> None:
        super().__init__()
        self.is_packed = True
        self._delayed: list[Delta] | None = deltas[1:]
        """Deltas wait here until this peer has sent its own, which in a cycle usually equal them."""
        if deltas:
            super().add_delta(deltas[0])

    def get_row_count(self) -> int:
        if not self.is_packed:
            return len(self._propagated_changes)
        packed_count: int = sum(change[1][0] for _, _, change in self._propagated_changes if not change[0])
        return len(self._propagated_changes) + packed_count // _PACKED_ROWS_PER_ROW

    def add_delta(self, delta: Delta) -> bool:
        if self._delayed is not None:
            self._delayed.append(delta)
            return False
        entries = ((delta.group, index, change) for index in delta.steps for change in delta.steps[index])
        if self.is_packed and not self._propagated_changes.issuperset(entries):
            self._expand_entries()
        return super().add_delta(delta if self.is_packed else expand_delta(delta))

    def release_deltas(self) -> bool:
        """Consume the delayed deltas and delay no others. Return whether the peer owes a new vote."""
        deltas, self._delayed = self._delayed or [], None
        return sum(map(self.add_delta, deltas)) > 0

    def _expand_entries(self) -> None:
        self.is_packed = False
        self._received = {key: expand_delta(delta) for key, delta in self._received.items()}
        self._inputs = [
            entry._replace(steps=self._received[entry.group, entry.tags[0]].steps) for entry in self._inputs
        ]
        told = [(entry.group, entry.steps) for entry in self._inputs]
        for output in self.outputs:
            output.groups.update({group: _expand_steps(steps) for group, steps in output.groups.items()})
            told += output.groups.items()
        self._propagated_changes = {(group, 0, change) for group, steps in told for change in steps[0]}
