"""Has the server compute the digests of views, in parallel and with one scan for all siblings."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from dejima.backends.postgresql.connection import Connection, build_call, build_settings_call
from dejima.backends.postgresql.row_hashes import HashExpressions, build_hash_expressions
from dejima.backends.postgresql.sibling_views import FilteredView, get_filter_alias, parse_filtered_view
from dejima.config.model import SharedTable
from dejima.engine.copies.range_digests import SUBRANGE_COUNT, KeyRanges, RangeSummary
from dejima.engine.copies.scans import ScanPriority, ViewScan

MAX_SIBLING_COUNT = 64
"""Each row of a scan is tested against the filters of all its views."""

_PLANNER_SETTINGS = {
    "enable_sort": "off",
    "work_mem": "16MB",
    # A shared hash table can exceed the /dev/shm of a container.
    "enable_parallel_hash": "off",
    # The planner derives the number of workers from the bytes to read, but hashing costs far more.
    "min_parallel_table_scan_size": "256kB",
}
_WORKER_COUNTS = {ScanPriority.LOW: "'0'", ScanPriority.HIGH: "current_setting('max_parallel_workers')"}
"""Otherwise the server's own `max_parallel_workers_per_gather` applies."""
_CHECK_CLIENT_SQL = """SELECT set_config('client_connection_check_interval', '1s', true)
WHERE version() !~* 'visual c|msvc|mingw|windows'"""
"""The query of a killed scanner must end too. A server on Windows refuses the setting."""


class DigestQueries:
    """Runs in the open transaction of `connection`."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._is_utf8 = connection.libpq.parameter_status(b"server_encoding") == b"UTF8"

    def restrict_query(self, sql: str, table: SharedTable, ranges: KeyRanges) -> str:
        """Return a query for the rows of `sql` in `ranges`, and possibly for others."""
        if ranges.is_complete() or (hashes := self._build_expressions(sql, table)) is None:
            return sql
        residues = ",".join(map(str, sorted(ranges.residues)))
        is_selected = f"{hashes.key_hash} % {ranges.modulus} = ANY ('{{{residues}}}'::bigint[])"
        return f"SELECT * FROM ({sql}) AS unrestricted WHERE {is_selected} OR NOT ({hashes.is_valid})"

    def summarize_views(
        self, scans: Mapping[int, ViewScan], priority: ScanPriority
    ) -> Iterator[tuple[int, RangeSummary | None]]:
        """Yield the summary of all keys for each of `scans`, or None if Python must read the view's rows."""
        self._connection.queue += [
            build_settings_call(_PLANNER_SETTINGS, is_local=True),
            build_call(_CHECK_CLIENT_SQL),
        ]
        if worker_count := _WORKER_COUNTS.get(priority):
            sql = f"SELECT set_config('max_parallel_workers_per_gather', {worker_count}, true)"
            self._connection.queue.append(build_call(sql))
        views = {index: parse_filtered_view(scan.sql) for index, scan in scans.items()}
        families: dict[object, list[int]] = defaultdict(list)
        for index, view in views.items():
            table = scans[index].table
            families[
                (view.source, view.columns, table.key, *table.columns.items()) if view else index
            ].append(index)
        for family in families.values():
            scan = scans[family[0]]
            hashes = self._build_expressions(scan.sql, scan.table)
            for start in range(0, len(family), MAX_SIBLING_COUNT):
                indexes = family[start : start + MAX_SIBLING_COUNT]
                if hashes is None:
                    yield from ((index, None) for index in indexes)
                    continue
                siblings = [view for index in indexes if (view := views[index])]
                sql = (
                    _build_shared_query(siblings, hashes)
                    if len(family) > 1
                    else _build_query(scan.sql, hashes)
                )
                yield from zip(indexes, self._fetch_summaries(sql, len(indexes)), strict=True)

    def _build_expressions(self, sql: str, table: SharedTable) -> HashExpressions | None:
        return build_hash_expressions(table, self._connection.get_command(sql).type_oids, self._is_utf8)

    def _fetch_summaries(self, sql: str, view_count: int) -> list[RangeSummary | None]:
        summaries: list[RangeSummary | None] = [RangeSummary(0, {}, []) for _ in range(view_count)]
        for number, residue, row_count, total, is_valid in self._connection.fetch_rows(sql):
            if not is_valid:
                summaries[number - 1] = None
            elif (summary := summaries[number - 1]) is not None:
                summary.row_count += int(row_count)
                summary.digests[residue] = int(total) % 2**64
        return summaries


def _build_sums(source: str, hashes: HashExpressions, aliases: Iterable[str] = ()) -> str:
    """Return a query that aggregates the rows of the query `source` by residue and by its columns `aliases`.

    The planner would expect as many residues as keys, and so aggregate in one process. It knows nothing about
    a computed column of a subquery that it cannot flatten, as it cannot with a volatile function in the text.
    """
    columns = ", ".join(["dejima_residue", *aliases])
    return f"""SELECT {columns}, count(*) AS dejima_count, sum({hashes.row_hash}) AS dejima_sum,
        bool_and({hashes.is_valid}) AS dejima_is_valid
    FROM (
        SELECT *, {hashes.key_hash} % {SUBRANGE_COUNT} AS dejima_residue,
            CASE WHEN false THEN clock_timestamp() END AS dejima_barrier
        FROM ({source}) AS unhashed
    ) AS hashed GROUP BY {columns}"""


def _build_query(scan_sql: str, hashes: HashExpressions) -> str:
    """A row has the view's number from 1, a residue, its row count, its digest and its validity."""
    return f"SELECT 1, * FROM ({_build_sums(scan_sql, hashes)}) AS sums"


def _build_shared_query(views: list[FilteredView], hashes: HashExpressions) -> str:
    """Like `_build_query`. It sums by the values that the filters read, then assigns sums to views."""
    columns = {get_filter_alias(index): column for index, column in enumerate(views[0].columns)}
    outputs = ", ".join(f"{column} AS {alias}" for alias, column in columns.items())
    source = (
        f"SELECT {outputs}, {views[0].source} WHERE {' OR '.join(f'({view.condition})' for view in views)}"
    )
    flags = f"ARRAY[{', '.join(view.outer_condition for view in views)}]"
    return f"""SELECT number, dejima_residue, sum(dejima_count), sum(dejima_sum), bool_and(dejima_is_valid)
    FROM ({_build_sums(source, hashes, columns)}) AS sums, unnest(array_positions({flags}, true)) AS number
    GROUP BY 1, 2"""
