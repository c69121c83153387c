"""Read transactions on a member's database, for a process that does not compile its rules."""

from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing

from msgspec import msgpack

from dejima.backends.connect import get_dialect, get_sqlite_path
from dejima.config.model import SharedTable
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


def scan_sqlite_results(stream_rows: Callable[[str], Iterable[Row]], prefix: bytes) -> Iterator[bytes]:
    """The latest results are only in the rows of their batches."""
    sql = f"SELECT result FROM dejima_results WHERE substr(result, 1, {len(prefix)}) = x'{prefix.hex()}'"
    yield from (result for (result,) in stream_rows(sql))
    sql = """SELECT results FROM dejima_commits WHERE results NOTNULL
        AND position > (SELECT indexed_position FROM dejima_commits ORDER BY position DESC LIMIT 1)"""
    for (encoded,) in stream_rows(sql):
        yield from (result for _, result in msgpack.decode(encoded) if result.startswith(prefix))


class ReadSnapshot:
    """The first query fixes the state that all later ones see."""

    def __init__(
        self,
        database_url: str,
        views: ViewQueries,
        script: str = "",
        constraints: ConstraintQueries | None = None,
        unique_views: Collection[tuple[str, str]] = (),
    ) -> None:
        """Queries also see the effect of the migration `script`, which is never committed.

        An index rules out duplicate keys in `unique_views`.
        """
        self.priority = ScanPriority.NORMAL
        self._unique_views = unique_views
        self._views, self._dialect = views, get_dialect(database_url)
        self._constraints = constraints or {}
        self._value_errors: dict[str, str] = {}
        """By query, the cause of a row without a canonical form."""
        self._valid_queries: set[str] = set()
        """The queries in which the server has found only canonical values, and no NULL key."""
        self._digest_queries = None
        self.stream_rows: Callable[[str], Iterable[Row]]
        with ExitStack() as resources:
            if (path := get_sqlite_path(database_url)) is None:
                from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
                from dejima.backends.postgresql.digests import DigestQueries
                from dejima.backends.postgresql.scans import build_row_streamer, open_scan_connection

                session = resources.enter_context(open_scan_connection(database_url, script))
                self.stream_rows, self._digest_queries = build_row_streamer(session), DigestQueries(session)
                self._table_prefix = f"{OWN_SCHEMA}."
            else:
                import apsw

                from dejima.backends.sqlite.connection import open_connection, run_script

                flags = apsw.SQLITE_OPEN_READWRITE if script else apsw.SQLITE_OPEN_READONLY
                connection = resources.enter_context(closing(open_connection(str(path), flags)))
                connection.execute("BEGIN")
                run_script(connection, script)
                self.stream_rows, self._table_prefix = connection.execute, "dejima_"
            self._resources = resources.pop_all()

    def close(self) -> None:
        self._resources.close()

    def get_applied_position(self) -> int:
        [(position,)] = self.stream_rows(f"SELECT max(position) FROM {self._table_prefix}commits")
        return int(position or 0)

    def get_metadata(self, name: str) -> bytes:
        rows = self.stream_rows(f"SELECT value FROM {self._table_prefix}metadata WHERE name = '{name}'")
        return b"".join(value for (value,) in rows)

    def scan_results(self, prefix: bytes) -> Iterator[bytes]:
        """Yield the stored results that begin with `prefix`."""
        if self._dialect == "sqlite":
            return scan_sqlite_results(self.stream_rows, prefix)
        condition = f"substr(result, 1, {len(prefix)}) = decode('{prefix.hex()}', 'hex')"
        rows = self.stream_rows(f"SELECT result FROM {self._table_prefix}results WHERE {condition}")
        return (result for (result,) in rows)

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
        sql = self._digest_queries.restrict_query(*scan) if self._digest_queries else scan.sql
        return self.read_rows(sql, scan.table)

    def summarize_views(self, scans: Sequence[ViewScan]) -> Iterator[tuple[int, RangeSummary]]:
        """Yield the index and the summary of each of `scans`, in any order."""
        remaining = dict(enumerate(scans))
        if self._digest_queries:
            whole_views = {index: scan for index, scan in remaining.items() if scan.ranges == KeyRanges()}
            for index, summary in self._digest_queries.summarize_views(whole_views, self.priority):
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
        canonicalize_row = RowCanonicalizer(table.columns, self._dialect).canonicalize_row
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
