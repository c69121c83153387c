"""Read transactions on a member's database, for a process that does not compile its rules."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence

from dejima.config.model import ColumnType, SharedTable
from dejima.engine.copies.range_digests import KeyRanges, RangeSummary, select_keys, summarize_rows
from dejima.engine.copies.row_hashes import InvalidRow
from dejima.engine.copies.scans import ScanPriority, TableSummary, ViewScan
from dejima.model.changes import Row
from dejima.model.values import InvalidValueError, RowCanonicalizer
from dejima.sql.text import quote_names

ViewQueries = dict[tuple[str, str], tuple[str, SharedTable]]
"""The result of `Database.describe_shared_table` for each (group, table)."""
ConstraintQueries = dict[tuple[str, str], list[tuple[int, str]]]
"""The result of `DatalogShare.render_constraints` for each (group, table) with Datalog constraints."""


class SnapshotConnection(ABC):
    """One open transaction that is never committed."""

    table_prefix: str
    """Precedes "commits" and "metadata" in the names of the peer's own tables."""
    numeric_text_types: tuple[ColumnType, ...] = ()
    """As in `Dialect`."""
    stream_rows: Callable[[str], Iterable[Row]]
    """Yields the rows of a query in bounded memory."""
    close: Callable[[], None]

    @abstractmethod
    def scan_results(self, prefix: bytes) -> Iterator[bytes]:
        """Yield the stored results that begin with `prefix`."""

    @abstractmethod
    def read_column_names(self, table: str) -> set[str]:
        """Return the catalog names of the columns of `table`, or none if it does not exist."""

    @abstractmethod
    def has_tables(self) -> bool: ...

    def restrict_query(self, scan: ViewScan) -> str:
        """Return a query for the rows in `scan.ranges`, and possibly for others."""
        return scan.sql

    def summarize_views(
        self, scans: Mapping[int, ViewScan], priority: ScanPriority
    ) -> Iterable[tuple[int, RangeSummary | None]]:
        """Yield the summaries of whole views that the database can compute, and otherwise None or nothing."""
        return ()


class ReadSnapshot:
    """The first query fixes the state that all later ones see."""

    def __init__(
        self,
        connection: SnapshotConnection,
        views: ViewQueries,
        constraints: ConstraintQueries | None = None,
        unique_views: Collection[tuple[str, str]] = (),
    ) -> None:
        """An index rules out duplicate keys in `unique_views`."""
        self.priority = ScanPriority.NORMAL
        self._unique_views = unique_views
        self._views = views
        self._constraints = constraints or {}
        self._value_errors: dict[str, str] = {}
        """By query, the cause of a row without a canonical form."""
        self._valid_queries: set[str] = set()
        """The queries in which the server has found only canonical values, and no NULL key."""
        self.connection, self.stream_rows = connection, connection.stream_rows
        self._table_prefix = connection.table_prefix

    def close(self) -> None:
        self.connection.close()

    def get_applied_position(self) -> int:
        [(position,)] = self.stream_rows(f"SELECT max(position) FROM {self._table_prefix}commits")
        return int(position or 0)

    def get_metadata(self, name: str) -> bytes:
        rows = self.stream_rows(f"SELECT value FROM {self._table_prefix}metadata WHERE name = '{name}'")
        return b"".join(value for (value,) in rows)

    def scan_results(self, prefix: bytes) -> Iterator[bytes]:
        return self.connection.scan_results(prefix)

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]:
        return self.read_rows(*self._views[group, table])

    def scan_keys(self, group: str, table: str, ranges: KeyRanges) -> Iterator[Row]:
        sql, definition = self._views[group, table]
        keys = SharedTable(definition.key, {name: definition.columns[name] for name in definition.key})
        rows = self._read_ranges(
            ViewScan(f"SELECT {quote_names(keys.key)} FROM ({sql}) AS keyed", keys, ranges)
        )
        return map(tuple, select_keys(rows, keys, ranges))

    def _read_ranges(self, scan: ViewScan) -> Iterator[Row]:
        return self.read_rows(self.connection.restrict_query(scan), scan.table)

    def summarize_views(self, scans: Sequence[ViewScan]) -> Iterator[tuple[int, RangeSummary]]:
        """Yield the index and the summary of each of `scans`, in any order."""
        remaining = dict(enumerate(scans))
        whole_views = {index: scan for index, scan in remaining.items() if scan.ranges == KeyRanges()}
        for index, summary in self.connection.summarize_views(whole_views, self.priority):
            if summary is not None:
                self._valid_queries.add(remaining.pop(index).sql)
                yield index, summary
        for index, scan in remaining.items():
            yield index, summarize_rows(self._read_ranges(scan), scan.table, scan.ranges)

    def summarize_shared_tables(self, names: Sequence[tuple[str, str]]) -> Iterator[TableSummary]:
        for index, summary in self.summarize_views([ViewScan(*self._views[name]) for name in names]):
            yield TableSummary(*names[index], summary, self.describe_invalid_row(*names[index]))

    def read_rows(self, sql: str, table: SharedTable) -> Iterator[Row]:
        """A row without a canonical form stays as it is, so that it is reported as a difference."""
        canonicalize_row = RowCanonicalizer(
            table.columns, self.connection.numeric_text_types
        ).canonicalize_row
        for row in self.stream_rows(sql):
            try:
                yield canonicalize_row(row)
            except InvalidValueError as error:
                self._value_errors[sql] = str(error)
                yield InvalidRow(row)

    def describe_invalid_row(self, group: str, table: str) -> str:
        """After a scan of the table, return how a row violates its key, a type or a constraint, or ""."""
        sql, definition = self._views[group, table]
        if cause := self._value_errors.get(sql):
            return f"{group}.{table}: {cause}"
        key = quote_names(definition.key)
        conditions = ["count(*) > 1", *(f"{quote_names([name])} IS NULL" for name in definition.key)]
        query = f"SELECT {key} FROM ({sql}) AS s GROUP BY {key} HAVING {' OR '.join(conditions)} LIMIT 1"
        has_valid_keys = sql in self._valid_queries and (group, table) in self._unique_views
        for row in [] if has_valid_keys else list(self.stream_rows(query)):
            if None in row:
                return f"{group}.{table}: key column {definition.key[row.index(None)]} is NULL"
            return f"{group}.{table}: more than one row has the key {list(row)}"
        for line, query in self._constraints.get((group, table), ()):
            if list(self.stream_rows(query)):
                return f"{group}.{table}: existing rows violate the constraint on line {line}"
        return ""
