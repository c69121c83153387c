"""Compares the copies of a shared table by descending into the key ranges whose digests differ."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping

from msgspec import Struct

from dejima.config.model import SharedTable
from dejima.engine.copies.range_digests import (
    SUBRANGE_COUNT,
    KeyRanges,
    RangeSummary,
    list_different_residues,
    summarize_rows,
)
from dejima.engine.copies.row_hashes import KEY_HASH_COUNT
from dejima.model.changes import Row
from dejima.rules.rows import build_getter

MAX_REPORTED_DIFFERENCE_COUNT = 10
"""Per shared table."""

Scan = Callable[[], Iterable[Row]]
"""Reads one copy's canonical rows in any order."""


class TableReport(Struct):
    table: str
    """The SQL name of the shared table."""
    row_count: int = 0
    """Of all copies."""
    differences: list[str] = []
    error: str = ""
    """Why the copies could not be compared."""
    suspended_members: list[str] = []
    """Their copies may be outdated, so they were not compared."""


class TableComparison:
    """Until `ranges` is None, pass each member's summary of `ranges` to `add_summaries`."""

    def __init__(self, sql_name: str, table: SharedTable) -> None:
        self.ranges: KeyRanges | None = KeyRanges()
        self.report = TableReport(sql_name)
        self._table = table

    def add_summaries(self, summaries: Mapping[str, RangeSummary]) -> None:
        assert self.ranges is not None
        modulus, self.ranges = self.ranges.modulus, None
        if modulus == 1:
            self.report.row_count = sum(summary.row_count for summary in summaries.values())
        residues = list_different_residues(*(summary.digests for summary in summaries.values()))
        if not residues:
            return
        if modulus < KEY_HASH_COUNT and any(item.row_count > len(item.sample) for item in summaries.values()):
            selected = frozenset(residues[: MAX_REPORTED_DIFFERENCE_COUNT + 1])
            self.ranges = KeyRanges(modulus * SUBRANGE_COUNT, selected)
            return
        lines = self._compare_samples(summaries) or [f"{self.report.table}: the digests differ"]
        if len(lines) > MAX_REPORTED_DIFFERENCE_COUNT:
            lines[MAX_REPORTED_DIFFERENCE_COUNT:] = [
                f"{self.report.table}: more rows differ; `dejima diff` lists all"
            ]
        self.report.differences = lines

    def _compare_samples(self, summaries: Mapping[str, RangeSummary]) -> list[str]:
        get_key = build_getter(list(self._table.columns), self._table.key)
        copies_by_key: dict[Row, dict[str, list[Row]]] = defaultdict(lambda: {name: [] for name in summaries})
        for member, summary in summaries.items():
            for row in sorted(summary.sample):
                copies_by_key[get_key(row)][member].append(row)
        return [
            self._format_difference(key, copies)
            for key, copies in copies_by_key.items()
            if len(set(map(tuple, copies.values()))) > 1
        ]

    def _format_difference(self, key: Row, copies: dict[str, list[Row]]) -> str:
        """A member has several rows with `key` only if its view violates the key."""
        names = list(self._table.columns)
        all_rows = [row for rows in copies.values() for row in rows]
        indexes = [index for index in range(len(names)) if len({row[index] for row in all_rows}) > 1]
        members_by_state = defaultdict(list)
        for member, rows in copies.items():
            if len(rows) == 1:
                state = ", ".join(f"{names[index]}={rows[0][index]}" for index in indexes) or "present"
            else:
                state = f"{len(rows)} rows" if rows else "missing"
            members_by_state[state].append(member)
        states = "; ".join(f"{state} at {', '.join(members)}" for state, members in members_by_state.items())
        key_text = ", ".join(f"{name}={value}" for name, value in zip(self._table.key, key, strict=True))
        return f"{self.report.table} ({key_text}): {states}"


def compare_scans(sql_name: str, table: SharedTable, scans: Mapping[str, Scan]) -> TableReport:
    """Compare copies that do not change between the scans."""
    comparison = TableComparison(sql_name, table)
    while ranges := comparison.ranges:
        comparison.add_summaries(
            {name: summarize_rows(scan(), table, ranges) for name, scan in scans.items()}
        )
    return comparison.report
