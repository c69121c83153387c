"""A read transaction at a PostgreSQL server, which can also hash views."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack

from dejima.backends.postgresql.catalog.queries import OWN_SCHEMA
from dejima.backends.postgresql.digests import DigestQueries
from dejima.backends.postgresql.scans import build_row_streamer, open_scan_connection
from dejima.backends.postgresql.syntax import NUMERIC_TEXT_TYPES, POSTGRESQL_SYNTAX
from dejima.engine.copies.range_digests import RangeSummary
from dejima.engine.copies.read_snapshots import SnapshotConnection
from dejima.engine.copies.scans import ScanPriority, ViewScan
from dejima.sql.text import quote_text


class PostgresqlSnapshotConnection(SnapshotConnection):
    table_prefix = f"{OWN_SCHEMA}."
    numeric_text_types = NUMERIC_TEXT_TYPES

    def __init__(self, url: str, script: str) -> None:
        with ExitStack() as resources:
            connection = resources.enter_context(open_scan_connection(url, script))
            self._digest_queries = DigestQueries(connection)
            self.stream_rows, self.close = build_row_streamer(connection), resources.pop_all().close

    def scan_results(self, prefix: bytes) -> Iterator[bytes]:
        condition = f"substr(result, 1, {len(prefix)}) = decode('{prefix.hex()}', 'hex')"
        rows = self.stream_rows(f"SELECT result FROM {OWN_SCHEMA}.results WHERE {condition}")
        return (result for (result,) in rows)

    def read_column_names(self, table: str) -> set[str]:
        oid = f"to_regclass({quote_text(POSTGRESQL_SYNTAX.quote_table(table))})"
        return {
            name
            for (name,) in self.stream_rows(f"SELECT attname::text FROM pg_attribute WHERE attrelid = {oid}")
        }

    def has_tables(self) -> bool:
        return bool(list(self.stream_rows("SELECT 1 FROM pg_stat_user_tables LIMIT 1")))

    def restrict_query(self, scan: ViewScan) -> str:
        return self._digest_queries.restrict_query(*scan)

    def summarize_views(
        self, scans: Mapping[int, ViewScan], priority: ScanPriority
    ) -> Iterable[tuple[int, RangeSummary | None]]:
        return self._digest_queries.summarize_views(scans, priority)
