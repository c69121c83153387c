"""Spans: lock keys that stand for many keys of one name, so that ranges and bulk writes need not lock tables.

A span is `(SPAN, name, low, high, codes)`. Without `codes`, it covers `(name, value)` for each integer from
`low` to `high`, and for each value that is not an integer. Otherwise `codes` is a sorted array, of
those integers or, if `low` is None, of the checksums of the keys.

A *box* is a span over *rank keys*. A writer locks one rank key for each old and new row, with the values of
all its indexed columns. A box has no `low` and `high`, and its `codes` are a list of (index, low, high). It
covers the keys whose value at each index is within those bounds. A bound that cannot be compared is open.

Two lock sets can conflict through spans without a common key. Whatever compares the lock sets of
complete trials must therefore ask a `SpanIndex` as well.
"""

import math
from array import array
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import islice, repeat
from typing import Any
from zlib import crc32

from msgspec import msgpack

from dejima.model.changes import EXCLUSIVE, READ, LockKey, LockSet

SPAN = "dejima_span"
HAS_SPANS: LockKey = (SPAN,)
"""A lock set that has a span also has this key, with the mode 0."""

_MIN_PACKED_KEY_COUNT = 32
_MAX_READ_BOX_COUNT = 64
"""Each write of the table is compared with all of them."""
_RANK_KEY_SUFFIX = " ranks"

_encode_key = msgpack.Encoder().encode


def create_range_span(name: str, low: int, high: int, leading_values: LockKey = ()) -> LockKey:
    """With `leading_values`, the span covers `(name, *leading_values, value)` instead."""
    return SPAN, name, low, high, b"", *leading_values


def format_rank_key_name(table: str, columns: Iterable[str]) -> str:
    """Another set of indexes gives another name, so a logged lock set never has keys of another layout."""
    return f"{table}({','.join(columns).replace('(', '[')}){_RANK_KEY_SUFFIX}"


def create_box(name: str, intervals: Iterable[tuple[int, Any, Any]]) -> LockKey:
    """Each of `intervals` has an index in the rank keys of `name`, and the bounds of the value there."""
    return SPAN, name, None, None, _encode_key(list(intervals))


def is_box(key: LockKey) -> bool:
    return key[0] == SPAN and key != HAS_SPANS and key[1].endswith(_RANK_KEY_SUFFIX)


@lru_cache(4096)
def list_box_intervals(box: LockKey) -> list[tuple[int, Any, Any]]:
    return msgpack.decode(box[4], type=list[tuple[int, Any, Any]])


def merge_read_boxes(locks: LockSet) -> None:
    """Replace the boxes that read one table with an unbounded one if they are many, as a trigger's are."""
    boxes = [key for key, mode in locks.items() if mode & READ and is_box(key)]
    counts = Counter(box[1] for box in boxes)
    for box in boxes:
        if counts[box[1]] > _MAX_READ_BOX_COUNT:
            mode, unbounded = locks.pop(box), create_box(box[1], ())
            locks[unbounded] = mode | locks.get(unbounded, 0)


def replace_boxes(locks: LockSet) -> LockSet | None:
    """Return a set in which its table's key stands for each box, or None if it has other spans."""
    replaced: LockSet = {}
    for key, mode in locks.items():
        if key[0] != SPAN or is_box(key):
            name = (key[1].rpartition("(")[0],) if key[0] == SPAN else key
            replaced[name] = mode | replaced.get(name, 0)
        elif key != HAS_SPANS:
            return None
    return replaced


def remove_nested_spans(locks: LockSet) -> None:
    """Drop each read span that lies within the widest one of its range, as those of successive claims do."""
    spans = [key for key, mode in locks.items() if key[0] == SPAN and mode == READ and key[4:5] == (b"",)]
    widest_spans: dict[LockKey, LockKey] = {}
    for span in sorted(spans, key=lambda span: span[2] - span[3]):
        widest = widest_spans.setdefault((span[1], *span[5:]), span)
        if widest is not span and widest[2] <= span[2] and span[3] <= widest[3]:
            del locks[span]


def pack_locks(locks: LockSet) -> LockSet:
    """Return a set that covers `locks`, with one span for each name and mode that has many keys."""
    groups: dict[tuple[str, int], list[LockKey]] = defaultdict(list)
    for key, mode in locks.items():
        groups[key[0], mode].append(key)
    packed: LockSet = {}
    for (name, mode), keys in groups.items():
        if len(keys) >= _MIN_PACKED_KEY_COUNT and name != SPAN:
            keys = [_pack_keys(name, keys)]
            packed[HAS_SPANS] = 0
        for key in keys:
            packed[key] = packed.get(key, 0) | mode
    return packed


def _pack_keys(name: str, keys: list[LockKey]) -> LockKey:
    if name.endswith(_RANK_KEY_SUFFIX):
        return create_box(name, _iterate_extents(keys))
    values = sorted([key[1] for key in keys if len(key) == 2 and type(key[1]) is int])
    if len(values) < len(keys):
        return SPAN, name, None, None, array("q", sorted(map(_compute_checksum, keys))).tobytes()
    is_consecutive = values[-1] - values[0] < len(values)
    return SPAN, name, values[0], values[-1], b"" if is_consecutive else array("q", values).tobytes()


def _iterate_extents(keys: list[LockKey]) -> Iterator[tuple[int, Any, Any]]:
    """Yield the intervals of the smallest box around the rank keys `keys`. No interval includes NULL."""
    for index, values in islice(enumerate(zip(*keys, strict=True)), 1, None):
        with suppress(TypeError, ValueError):
            ranks = [value for value in values if value is not None]
            yield index, min(ranks), max(ranks)


def _compute_checksum(key: LockKey) -> int:
    return crc32(_encode_key(key))


Interval = tuple[LockKey, float, float, int]
"""The name and the leading values, the first and the last value, and the mode."""


def split_spans(locks: LockSet) -> tuple[list[Interval], list[Interval], bool]:
    """Return the plain keys, the range spans, and whether there is a box or a span with codes."""
    points: list[Interval] = []
    ranges: list[Interval] = []
    has_codes = False
    for key, mode in locks.items():
        if key[0] == SPAN:
            if key[4:] and key[4]:
                has_codes = True
            elif key != HAS_SPANS:
                ranges.append(((key[1], *key[5:]), key[2], key[3], mode))
        else:
            value = key[-1]
            low, high = (value, value) if type(value) is int else (-math.inf, math.inf)
            points.append((key[:-1], low, high, mode))
    return points, ranges, has_codes


def _add_span(spans: list[LockKey], span: LockKey) -> None:
    """Extend the last of `spans` if `span` continues it, as those of successive chunks usually do."""
    if spans and span[4:] == (b"",):
        last = spans[-1]
        if last[3:] == (span[2] - 1, b"") and last[2] <= last[3] < span[3]:
            spans[-1] = create_range_span(span[1], last[2], span[3])
            return
    spans.append(span)


class SpanIndex:
    """The spans of one lock set."""

    def __init__(self, locks: LockSet) -> None:
        self._spans: dict[str, dict[int, list[LockKey]]] = {}
        """By name and mode."""
        self.names = self._spans.keys()
        self.add_spans(locks)

    def add_spans(self, locks: LockSet) -> None:
        for key, mode in locks.items():
            if key[0] == SPAN and key != HAS_SPANS:
                _add_span(self._spans.setdefault(key[1], {}).setdefault(mode, []), key)

    def has_conflict(self, locks: Iterable[tuple[LockKey, int]]) -> bool:
        """Return whether a span conflicts with one of `locks`, whose keys may be spans too."""
        spans = self._spans
        for key, mode in locks:
            if key[0] not in spans and key[0] != SPAN:
                continue
            name, overlaps = (key[1], _overlaps_span) if key[0] == SPAN and key[1:] else (key[0], _covers_key)
            for span_mode, candidates in spans[name].items() if name in spans else ():
                if mode | span_mode == EXCLUSIVE and any(map(overlaps, candidates, repeat(key))):
                    return True
        return False


class ComparedLocks:
    """A complete lock set that is compared with many others."""

    __slots__ = ("keys", "locks", "spans")

    def __init__(self, locks: LockSet) -> None:
        self.locks = locks
        self.keys = frozenset(locks)  # Unlike a view, it intersects without hashing each tuple again.
        self.spans = SpanIndex(locks) if HAS_SPANS in locks else None

    def has_conflict(self, other: "ComparedLocks") -> bool:
        """Return whether one of the two sets writes what the other reads."""
        first, second = self.locks, other.locks
        for key in self.keys & other.keys:
            if first[key] and second[key] and first[key] | second[key] == EXCLUSIVE:
                return True
        return bool(
            (self.spans and self.spans.has_conflict(second.items()))
            or (other.spans and other.spans.has_conflict(first.items()))
        )


def have_conflict(first: LockSet, second: LockSet) -> bool:
    return ComparedLocks(first).has_conflict(ComparedLocks(second))


def _covers_key(span: LockKey, key: LockKey) -> bool:
    low, high, codes = span[2:5]
    if low is None:
        if key[0].endswith(_RANK_KEY_SUFFIX):
            return _is_in_box(span, key)
        checksum = _compute_checksum(key)
        return _has_code(codes, checksum, checksum)
    if len(key) < 2 or key[1:-1] != span[5:]:
        return False
    if type(value := key[-1]) is not int:
        return not codes
    return low <= value <= high and (not codes or _has_code(codes, value, value))


def _is_in_box(box: LockKey, key: LockKey) -> bool:
    for index, low, high in list_box_intervals(box):
        if (value := key[index]) is None or _is_below(value, low) or _is_below(high, value):
            return False
    return True


def _is_below(first: Any, second: Any) -> bool:
    try:
        return bool(first < second)
    except TypeError:
        return False


def _overlaps_box(first: LockKey, second: LockKey) -> bool:
    return not any(
        index == other_index and (_is_below(high, other_low) or _is_below(other_high, low))
        for index, low, high in list_box_intervals(first)
        for other_index, other_low, other_high in list_box_intervals(second)
    )


def _overlaps_span(first: LockKey, second: LockKey) -> bool:
    if first[1].endswith(_RANK_KEY_SUFFIX):
        return _overlaps_box(first, second)
    if (first[2] is None) != (second[2] is None) or len(first) != len(second):
        return True
    if first[5:] != second[5:]:
        return False
    if first[2] is not None:
        low, high = max(first[2], second[2]), min(first[3], second[3])
        if low > high or not (first[4] or second[4]):
            return bool(low <= high)
        if not (first[4] and second[4]):
            return _has_code(first[4] or second[4], low, high)
    return not set(memoryview(first[4]).cast("q")).isdisjoint(memoryview(second[4]).cast("q"))


def _has_code(codes: bytes, low: int, high: int) -> bool:
    values = memoryview(codes).cast("q")
    index = bisect_left(values, low)
    return index < len(values) and values[index] <= high
