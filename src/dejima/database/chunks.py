"""The compressed form in which a large transaction's operations and changes are kept, logged and sent."""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain, islice
from typing import Any

from msgspec import msgpack

from dejima.changes import RowChange, is_key_update_marker
from dejima.config.model import Settings
from dejima.database.backend import Operation
from dejima.database.interface import Commit, Operations, Step
from dejima.database.memory import MemoryBudget
from dejima.database.refusals import TRANSACTION_TOO_LARGE, StepError, build_row_limit_error
from dejima.transactions import Status

MAX_PACKED_BYTES = 64 << 20
"""Of one transaction's operations at one peer, of one delta, and of one chunk before compression."""
MAX_UNPACKED_COUNT = 4000
"""Of the operations in an `OperationLog`."""

_decode_operations = msgpack.Decoder(list[Operation]).decode
_decode_changes = msgpack.Decoder(list[RowChange]).decode


class ChunkList:
    """Its methods raise `StepError` past `MAX_PACKED_BYTES`."""

    def __init__(self, rows_per_chunk: int) -> None:
        self.chunks: list[bytes] = []
        self.row_count = 0
        self.rows_per_chunk = rows_per_chunk
        self._byte_count = 0

    def add_rows(self, rows: Sequence[Any]) -> None:
        for start in range(0, len(rows), self.rows_per_chunk):
            self.add_chunk(rows[start : start + self.rows_per_chunk])

    def add_changes(self, changes: Sequence[RowChange]) -> None:
        """Like `add_rows`, but keep a key update's marker with the two changes before it."""
        start = 0
        while start < len(changes):
            end = start + self.rows_per_chunk
            end += next(
                (n for n, each in enumerate(changes[end : end + 2], 1) if is_key_update_marker(each)), 0
            )
            self.add_chunk(changes[start:end])
            start = end

    def add_chunk(self, rows: Sequence[Any]) -> None:
        encoded = msgpack.encode(rows)
        self.chunks.append(zlib.compress(encoded, zlib.Z_BEST_SPEED))
        self._byte_count += len(self.chunks[-1])
        if max(self._byte_count, len(encoded)) > MAX_PACKED_BYTES:
            message = f"the changed rows exceed the limit of {MAX_PACKED_BYTES} compressed bytes"
            raise StepError(TRANSACTION_TOO_LARGE, message, status=Status.INVALID)
        self.row_count += len(rows)

    def move_full_chunks(self, rows: list[Any]) -> None:
        """Take whole chunks from the start of `rows`. The last row stays, because it may be incomplete."""
        count = max(0, len(rows) - 1) // self.rows_per_chunk * self.rows_per_chunk
        self.add_rows(rows[:count])
        del rows[:count]


class OperationLog(Sequence[Operation]):
    """A growing sequence of operations, which it compresses once there are many."""

    def __init__(self) -> None:
        self._packed = ChunkList(MAX_UNPACKED_COUNT // 8)
        self._tail: Operations = []

    def extend(self, operations: Iterable[Operation]) -> None:
        """Raise `StepError` past `MAX_PACKED_BYTES`."""
        self._tail += operations
        if len(self) > MAX_UNPACKED_COUNT:
            self._packed.move_full_chunks(self._tail)

    def iterate_chunks(self) -> Iterator[Operations]:
        yield from map(unpack_operations, self._packed.chunks)
        yield self._tail

    def expand(self, budget: MemoryBudget) -> Operations:
        """Return the operations as a list, or raise `StepError` if the compressed ones exceed `budget`."""
        operations: Operations = []
        for chunk in map(unpack_operations, self._packed.chunks):
            budget.add_operations(chunk)
            operations += chunk
        return operations + self._tail

    def __len__(self) -> int:
        return self._packed.row_count + len(self._tail)

    def __iter__(self) -> Iterator[Operation]:
        return chain.from_iterable(self.iterate_chunks())

    def __getitem__(self, index: Any) -> Any:
        indexes, size = range(len(self))[index], self._packed.rows_per_chunk
        if isinstance(indexes, int):
            return self[indexes : indexes + 1][0]
        first = min(indexes.start // size, len(self._packed.chunks))
        remaining = chain.from_iterable(
            chain(map(unpack_operations, self._packed.chunks[first:]), [self._tail])
        )
        return list(
            islice(remaining, indexes.start - first * size, indexes.stop - first * size, indexes.step)
        )


class PackedEffects:
    """The operations of a step's chunks, and their changes by group without the incoming ones."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self.operations = ChunkList(settings.chunk_rows)
        self.changes: defaultdict[str, ChunkList] = defaultdict(partial(ChunkList, settings.chunk_rows))

    def add_step(
        self, step: Step, operations: Operations, group_changes: Mapping[str, list[RowChange]]
    ) -> None:
        """Raise `StepError` if the sum of the steps exceeds a size limit."""
        self.operations.add_rows(operations)
        if self.exceeds_row_limit():
            raise build_row_limit_error(self._settings.max_changed_rows)
        incoming = dict(step.incoming)
        for group, changes in group_changes.items():
            if changes == incoming.get(group):
                continue
            told = set(incoming.get(group, ()))
            if untold := [each for each in changes if each not in told] if told else changes:
                self.changes[group].add_changes(untold)

    def exceeds_row_limit(self) -> bool:
        return self.operations.row_count > self._settings.max_changed_rows


def unpack_operations(chunk: bytes) -> Operations:
    return _decode_operations(zlib.decompress(chunk))


def unpack_changes(chunk: bytes) -> list[RowChange]:
    """Raise `zlib.error` or `msgspec.DecodeError` if `chunk` is malformed or expands past the limit."""
    return _decode_changes(zlib.decompressobj().decompress(chunk, MAX_PACKED_BYTES))


def create_packed_change(chunks: Sequence[bytes], row_count: int) -> RowChange:
    """Return a change of no table that stands for the changes in `chunks`."""
    return "", (row_count,), None, tuple(chunks)


def get_chunks(changes: Sequence[RowChange]) -> tuple[bytes, ...]:
    """Return the chunks that `changes` stand for, or none if they are ordinary changes."""
    return (changes[0][3] or ()) if len(changes) == 1 and not changes[0][0] else ()


def expand_changes(changes: Sequence[RowChange], budget: MemoryBudget | None = None) -> list[RowChange]:
    """Return `changes` as ordinary changes, or raise `StepError` as soon as they exceed `budget`."""
    expanded = []
    for part in map(unpack_changes, get_chunks(changes)):
        expanded += part
        if budget:
            budget.add_rows(row for change in part for row in change[1:])
    return expanded or list(changes)


def iterate_operations(commit: Commit) -> Iterator[Operations]:
    """Yield all operations of `commit` in order, one chunk at a time."""
    yield commit.operations
    yield from map(unpack_operations, commit.chunks)
