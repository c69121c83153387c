"""The compressed form in which a large transaction's operations and changes are kept, logged and sent."""

import sys
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager
from functools import partial
from itertools import chain, islice
from typing import Any, Protocol, runtime_checkable

from msgspec import Raw, msgpack

from dejima.config.model import Settings
from dejima.engine.backend import Operation
from dejima.engine.chunks.memory import MemoryBudget
from dejima.engine.interface import Accepted, Commit, Operations, Step
from dejima.engine.keys.key_changes import KeyChanges, list_key_changes
from dejima.engine.refusals import TRANSACTION_TOO_LARGE, StepError, build_row_limit_error
from dejima.model.changes import RowChange, SideEffects, is_key_update_marker, merge_side_effects
from dejima.model.transactions import Status

MAX_PACKED_BYTES = 64 << 20
"""Of one transaction's operations at one peer, of one delta, and of one chunk before compression."""
MAX_INLINE_BYTES = 4 << 20
"""A step whose encoded rows exceed this is large, however few they are."""
MAX_CHUNK_BYTES = 512 << 10
"""Before compression, unless the chunk has a single row."""
MAX_UNPACKED_COUNT = 4000
"""Of the operations in an `OperationLog`."""

_BYTES_PER_COUNTED_ROW = 256

_decode_operations = msgpack.Decoder(list[Operation]).decode
_split_rows = msgpack.Decoder(list[Raw]).decode
_decode_changes = msgpack.Decoder(list[RowChange]).decode


class ChunkList:
    """Its methods raise `StepError` past `MAX_PACKED_BYTES`."""

    def __init__(
        self,
        rows_per_chunk: int,
        known_chunks: dict[bytes, bytes] | None = None,
        max_chunk_bytes: int = MAX_CHUNK_BYTES,
    ) -> None:
        """Lists with the same `known_chunks` keep one copy of each chunk that they have in common."""
        self.chunks: list[bytes] = []
        self.row_count = self.encoded_byte_count = 0
        self.rows_per_chunk = rows_per_chunk
        self.on_chunk: Callable[[], None] | None = None  # A default lambda could not be pickled.
        self._known_chunks = {} if known_chunks is None else known_chunks
        self._max_chunk_bytes = max_chunk_bytes
        self._byte_count = 0

    def add_rows(self, rows: Sequence[Any]) -> None:
        self._add_parts(rows, self.rows_per_chunk, has_markers=False)

    def add_changes(self, changes: Sequence[RowChange]) -> None:
        """Like `add_rows`, but keep a key update's marker with the two changes before it."""
        self._add_parts(changes, self.rows_per_chunk, has_markers=True)

    def _add_parts(self, rows: Sequence[Any], rows_per_part: int, *, has_markers: bool) -> None:
        end = 0
        while (start := end) < len(rows):
            end = start + rows_per_part
            if has_markers:
                end += next(
                    (n for n, each in enumerate(rows[end : end + 2], 1) if is_key_update_marker(each)), 0
                )
            encoded = msgpack.encode(part := rows[start:end])
            if (byte_count := len(encoded)) <= self._max_chunk_bytes or rows_per_part == 1:
                self._add_chunk(encoded, len(part))
                continue
            del encoded
            row_count = min(rows_per_part, len(part)) * self._max_chunk_bytes // byte_count
            self._add_parts(part, max(1, row_count), has_markers=has_markers)

    def _add_chunk(self, encoded: bytes, row_count: int) -> None:
        chunk = zlib.compress(encoded, zlib.Z_BEST_SPEED)
        self.chunks.append(self._known_chunks.setdefault(chunk, chunk))
        self._byte_count += len(chunk)
        if max(self._byte_count, len(encoded)) > MAX_PACKED_BYTES:
            message = f"the changed rows exceed the limit of {MAX_PACKED_BYTES} compressed bytes"
            raise StepError(TRANSACTION_TOO_LARGE, message, status=Status.INVALID)
        self.row_count += row_count
        self.encoded_byte_count += len(encoded)
        if self.on_chunk is not None:
            self.on_chunk()

    def move_full_chunks(self, rows: list[Any]) -> None:
        """Take whole chunks from the start of `rows`. The last row stays, because it may be incomplete."""
        count = max(0, len(rows) - 1) // self.rows_per_chunk * self.rows_per_chunk
        self.add_rows(rows[:count])
        del rows[:count]


class OperationLog(Sequence[Operation]):
    """A growing sequence of operations, which it compresses once there are many."""

    _packed = ChunkList(MAX_UNPACKED_COUNT // 8, max_chunk_bytes=sys.maxsize)
    """Indexing needs chunks of equal length. All short logs share this empty list."""

    def __init__(self) -> None:
        self._tail: Operations = []

    def extend(self, operations: Iterable[Operation]) -> None:
        """Raise `StepError` past `MAX_PACKED_BYTES`."""
        self._tail += operations
        if self._packed.row_count + len(self._tail) > MAX_UNPACKED_COUNT:
            if not self._packed.chunks:
                self._packed = ChunkList(self._packed.rows_per_chunk, max_chunk_bytes=sys.maxsize)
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
        self.known_chunks: dict[bytes, bytes] = {}
        create_list = partial(ChunkList, settings.chunk_rows, self.known_chunks)
        self.operations = create_list()
        self.changes: defaultdict[str, ChunkList] = defaultdict(create_list)
        self.side_effects: SideEffects = {}
        self.key_changes: dict[tuple[str, str], KeyChanges] = {}
        self.awaited_groups: dict[str, tuple[str, ...]] = {}
        self.completing_groups: dict[str, tuple[str, ...]] = {}
        self.constrained_groups: tuple[str, ...] = ()
        self.provisional_groups: tuple[str, ...] = ()

    def add_step(self, step: Step, operations: Operations, result: Accepted) -> None:
        """Raise `StepError` if the sum of the steps exceeds a size limit."""
        self.operations.add_rows(operations)
        if self.exceeds_row_limit():
            raise build_row_limit_error(self._settings.max_changed_rows)
        self.constrained_groups = tuple({*self.constrained_groups, *result.constrained_groups})
        self.provisional_groups = tuple({*self.provisional_groups, *result.provisional_groups})
        merge_side_effects(self.side_effects, (result.side_effects or {}).items())
        for merged, added in (
            (self.awaited_groups, result.awaited_groups),
            (self.completing_groups, result.completing_groups),
        ):
            for group, inputs in (added or {}).items():
                merged[group] = tuple(sorted({*inputs, *merged.get(group, ())}))
        incoming = dict(step.incoming)
        for group, changes in result.changes.items():
            for part in list_key_changes(group, changes):
                self.key_changes.setdefault((group, part.table), KeyChanges(group, part.table)).add_part(part)
            if changes == incoming.get(group):
                continue
            told = set(incoming.get(group, ()))
            if untold := [each for each in changes if each not in told] if told else changes:
                self.changes[group].add_changes(untold)

    def exceeds_row_limit(self) -> bool:
        return self.operations.row_count > self._settings.max_changed_rows


def unpack_operations(chunk: bytes) -> Operations:
    return _decode_operations(zlib.decompress(chunk))


def split_rows(chunk: bytes) -> list[Raw]:
    """Return the encoding of each row of `chunk`."""
    return _split_rows(zlib.decompress(chunk))


def unpack_changes(chunk: bytes) -> list[RowChange]:
    """Raise `zlib.error` or `msgspec.DecodeError` if `chunk` is malformed or expands past the limit."""
    return _decode_changes(zlib.decompressobj().decompress(chunk, MAX_PACKED_BYTES))


def create_packed_change(chunks: Sequence[bytes], row_count: int) -> RowChange:
    """Return a change of no table that stands for the changes in `chunks`.

    Its key is the row count by which timeouts grow. A wide row counts as several.
    """
    return "", (max(row_count, sum(map(len, chunks)) // _BYTES_PER_COUNTED_ROW),), None, tuple(chunks)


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


@runtime_checkable
class SupportsSpilling(Protocol):
    """A backend that can compress the operations of a trial which undoes nothing, as they arrive."""

    def spill_operations(self, chunks: ChunkList) -> AbstractContextManager[None]:
        """Let one trial put its operations into `chunks` in order, instead of or as well as `operations`."""

    def get_spilled_count(self) -> int:
        """Return how many of that trial's `operations` are in `chunks` too."""
