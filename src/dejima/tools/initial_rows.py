"""Compares the shared tables that members have before their first transaction."""

import pickle
from collections.abc import Iterator, Mapping
from itertools import islice
from pathlib import Path

from msgspec import Struct

from dejima.config.model import SharedTable
from dejima.engine.copies.comparison import TableComparison
from dejima.engine.copies.range_digests import KeyRanges, RangeSummary, summarize_rows
from dejima.model.changes import Row

EXPORT_CHUNK_ROW_COUNT = 10_000


class Export(Struct):
    """One member's copy of a shared table."""

    file: Path
    summary: RangeSummary
    """Of all rows, so that equal copies are not read again."""


def export_rows(rows: Iterator[Row], table: SharedTable, file: Path) -> Export:
    return Export(file, summarize_rows(_record_rows(rows, file), table, KeyRanges()))


def _record_rows(rows: Iterator[Row], file: Path) -> Iterator[Row]:
    with file.open("wb") as stream:
        while chunk := list(islice(rows, EXPORT_CHUNK_ROW_COUNT)):
            pickle.dump(chunk, stream)
            yield from chunk


def _read_rows(file: Path) -> Iterator[Row]:
    with file.open("rb") as stream:
        while stream.peek():
            yield from pickle.load(stream)


def list_differences(sql_name: str, table: SharedTable, exports: Mapping[str, Export]) -> list[str]:
    """Describe the first differences between `exports`, which are by member."""
    comparison = TableComparison(sql_name, table)
    comparison.add_summaries({name: export.summary for name, export in exports.items()})
    while ranges := comparison.ranges:
        comparison.add_summaries(
            {name: summarize_rows(_read_rows(export.file), table, ranges) for name, export in exports.items()}
        )
    return comparison.report.differences
