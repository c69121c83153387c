"""Digests of one copy of a shared table, by hash range of the key. A scan needs no sort and little memory."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import chain, islice
from zlib import crc32

from msgspec import Struct

from dejima.config.model import SharedTable
from dejima.engine.copies.row_hashes import build_key_hasher, build_row_hasher
from dejima.model.changes import Row
from dejima.rules.rows import build_getter

SUBRANGE_COUNT = 1024
MAX_SAMPLE_ROW_COUNT = 2000
MAX_SAMPLE_VALUE_LENGTH = 60


class KeyRanges(Struct, frozen=True, array_like=True):
    """The keys whose hash modulo `modulus` is one of `residues`. The default is all keys."""

    modulus: int = 1
    residues: frozenset[int] = frozenset([0])

    def is_complete(self) -> bool:
        return len(self.residues) == self.modulus


class RangeSummary(Struct, array_like=True):
    row_count: int
    digests: dict[int, int]
    """The sum of the row hashes of each non-empty subrange, by residue modulo `modulus * SUBRANGE_COUNT`."""
    sample: list[tuple[str, ...]]
    """The first rows, with values as display text. Empty for the range of all keys."""


def summarize_rows(rows: Iterable[Row], table: SharedTable, ranges: KeyRanges) -> RangeSummary:
    hash_key, hash_row = build_key_hasher(table), build_row_hasher(table)
    modulus = ranges.modulus * SUBRANGE_COUNT
    rows = _select_rows(rows, table, ranges)
    sample_rows = list(islice(rows, MAX_SAMPLE_ROW_COUNT if ranges.modulus > 1 else 0))
    sums: dict[int, int] = defaultdict(int)
    row_count = 0
    for row in chain(sample_rows, rows):
        sums[hash_key(row) % modulus] += hash_row(row)
        row_count += 1
    digests = {residue: total % 2**64 for residue, total in sums.items()}
    return RangeSummary(row_count, digests, [tuple(map(_format_value, row)) for row in sample_rows])


def select_keys(rows: Iterable[Row], table: SharedTable, ranges: KeyRanges) -> Iterator[Row]:
    return map(build_getter(list(table.columns), table.key), _select_rows(rows, table, ranges))


def _select_rows(rows: Iterable[Row], table: SharedTable, ranges: KeyRanges) -> Iterator[Row]:
    if ranges.is_complete():
        return iter(rows)
    hash_key = build_key_hasher(table)
    return (row for row in rows if hash_key(row) % ranges.modulus in ranges.residues)


def list_different_residues(first: dict[int, int], *others: dict[int, int]) -> list[int]:
    """Return the subranges in which the `RangeSummary.digests` of several copies are not all equal."""
    return sorted({residue for other in others for residue, _ in first.items() ^ other.items()})


def _format_value(value: object) -> str:
    text = "NULL" if value is None else repr(value)
    if len(text) <= MAX_SAMPLE_VALUE_LENGTH:
        return text
    return f"{text[:MAX_SAMPLE_VALUE_LENGTH]}... (crc32 {crc32(text.encode()):08x})"
