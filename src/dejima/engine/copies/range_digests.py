"""Digests of one copy of a shared table, by hash range of the key. A scan needs no sort and little memory."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from hashlib import blake2b
from itertools import chain, islice
from zlib import crc32

from msgspec import Struct, msgpack

from dejima.config.model import SharedTable
from dejima.model.changes import Row
from dejima.rules.rows import build_getter

SUBRANGE_COUNT = 1024
KEY_HASH_COUNT = 2**32
MAX_SAMPLE_ROW_COUNT = 2000
MAX_SAMPLE_VALUE_LENGTH = 60


class KeyRanges(Struct, frozen=True, array_like=True):
    """The keys whose hash modulo `modulus` is one of `residues`. The default is all keys."""

    modulus: int = 1
    residues: frozenset[int] = frozenset([0])


class RangeSummary(Struct, array_like=True):
    row_count: int
    digests: dict[int, int]
    """The sum of the row hashes of each non-empty subrange, by residue modulo `modulus * SUBRANGE_COUNT`."""
    sample: list[tuple[str, ...]]
    """The first rows, with values as display text. Empty for the range of all keys."""


def summarize_rows(rows: Iterable[Row], table: SharedTable, ranges: KeyRanges) -> RangeSummary:
    get_key, encode = build_getter(list(table.columns), table.key), msgpack.Encoder().encode
    # Copying a hash object costs less than parsing the arguments of its constructor.
    create_hash, read_integer = blake2b(digest_size=8).copy, int.from_bytes
    modulus = ranges.modulus * SUBRANGE_COUNT
    rows = _select_rows(rows, table, ranges)
    sample_rows = list(islice(rows, MAX_SAMPLE_ROW_COUNT if ranges.modulus > 1 else 0))
    sums: dict[int, int] = defaultdict(int)
    row_count = 0
    for row in chain(sample_rows, rows):
        row_hash = create_hash()
        row_hash.update(encode(row))
        sums[crc32(encode(get_key(row))) % modulus] += read_integer(row_hash.digest())
        row_count += 1
    digests = {residue: total % 2**64 for residue, total in sums.items()}
    return RangeSummary(row_count, digests, [tuple(map(_format_value, row)) for row in sample_rows])


def select_keys(rows: Iterable[Row], table: SharedTable, ranges: KeyRanges) -> Iterator[Row]:
    return map(build_getter(list(table.columns), table.key), _select_rows(rows, table, ranges))


def _select_rows(rows: Iterable[Row], table: SharedTable, ranges: KeyRanges) -> Iterator[Row]:
    if ranges == KeyRanges():
        return iter(rows)
    get_key, encode = build_getter(list(table.columns), table.key), msgpack.Encoder().encode
    return (row for row in rows if crc32(encode(get_key(row))) % ranges.modulus in ranges.residues)


def list_different_residues(first: dict[int, int], *others: dict[int, int]) -> list[int]:
    """Return the subranges in which the `RangeSummary.digests` of several copies are not all equal."""
    return sorted({residue for other in others for residue, _ in first.items() ^ other.items()})


def _format_value(value: object) -> str:
    text = "NULL" if value is None else repr(value)
    if len(text) <= MAX_SAMPLE_VALUE_LENGTH:
        return text
    return f"{text[:MAX_SAMPLE_VALUE_LENGTH]}... (crc32 {crc32(text.encode()):08x})"
