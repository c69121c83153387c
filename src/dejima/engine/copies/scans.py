"""Scans of shared tables, as jobs that another process can run on a snapshot."""

from collections import deque
from collections.abc import Callable, Iterator, Sequence
from itertools import islice
from typing import Generic, NamedTuple, Protocol, TypeVar, runtime_checkable

from dejima.config.model import Alliance, PeerConfig, SharedTable
from dejima.engine.backend import Operation
from dejima.engine.copies.range_digests import KeyRanges, RangeSummary, select_keys, summarize_rows
from dejima.errors import DejimaError
from dejima.model.changes import Row
from dejima.sql.catalog import Catalog

KEY_BATCH_SIZE = 2048

Result = TypeVar("Result", covariant=True)
TableKey = tuple[str, Row]


class ScanError(DejimaError):
    """The message is only an exception's type, because its text may quote row data."""


class Snapshot(Protocol):
    def get_applied_position(self) -> int: ...

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]: ...


@runtime_checkable
class SupportsRowChecks(Protocol):
    """A snapshot whose scans yield invalid rows instead of raising an error."""

    def describe_invalid_row(self, group: str, table: str) -> str:
        """After a scan of the table, return how a row violates its key or a column type, or ""."""


class GroupSummary(NamedTuple):
    position: int
    tables: dict[str, RangeSummary]
    invalid_row_cause: str


class Scan(Protocol[Result]):
    def take_result(self) -> Result | None:
        """Return the job's next result, or None if it is not ready. Raise `ScanError` if the job failed."""

    def close(self) -> None: ...


class MigrationView(NamedTuple):
    group: str
    table: str
    definition: SharedTable
    sql: str
    edited_sql: str | None
    """The `view` of the new peer.toml, which replaces `sql` if the migration breaks that."""


class MigrationVerdict(NamedTuple):
    refusal: str
    edited_views: list[tuple[str, str]]
    """The (group, table) of each view that needs its `edited_sql`."""
    logged_sql: str = ""
    """The script that has the migration's effect on every copy of the database."""
    events: Sequence[Operation] = ()
    """For the change feed."""
    unmanaged_oids: Sequence[int] = ()
    """The existing tables that it changes, and that others may write. On SQLite, any reserves the file."""


class ScanRunner(Protocol):
    def start_migration_check(
        self, alliance: Alliance, config: PeerConfig, views: list[MigrationView]
    ) -> Scan[MigrationVerdict]:
        """Run `config.migration_sql`, compare `views` before and after it, and roll back.

        If that is None, only load the checker, without locking the database.
        """

    def start_scan(self, job: Callable[[Snapshot], Iterator[Result]], is_idle: bool = False) -> Scan[Result]:
        """Run the picklable `job` on a state no older than the current one. A result triggers a poll.

        `is_idle` means that no group takes writes, so a scan in the peer's own process delays nobody.
        """

    def get_catalog(self) -> Catalog: ...

    def describe_shared_table(self, group: str, table: str) -> tuple[str, SharedTable]:
        """Return the compiled query that scans run for a view, and the definition of its rows."""


class InlineScan(Generic[Result]):
    """Runs the whole job at once, in the peer's own process."""

    def __init__(self) -> None:
        self._results: deque[Result] = deque()

    def run_job(self, job: Callable[[Snapshot], Iterator[Result]], database: Snapshot) -> None:
        self._results = deque(job(database))

    def take_result(self) -> Result | None:
        return self._results.popleft() if self._results else None

    def close(self) -> None:
        self._results.clear()


def summarize_group(group: str, tables: dict[str, SharedTable], snapshot: Snapshot) -> Iterator[GroupSummary]:
    position = snapshot.get_applied_position()
    scan = snapshot.scan_shared_table
    summaries = {name: summarize_rows(scan(group, name), tables[name], KeyRanges()) for name in tables}
    causes = []
    if isinstance(snapshot, SupportsRowChecks):
        causes = [snapshot.describe_invalid_row(group, name) for name in tables]
    yield GroupSummary(position, summaries, next(filter(None, causes), ""))


def list_keys(
    group: str, tables: dict[str, SharedTable], ranges: dict[str, KeyRanges], snapshot: Snapshot
) -> Iterator[list[TableKey]]:
    """Yield the keys in each table's `ranges` in batches, and then an empty batch."""
    for name, table_ranges in ranges.items():
        keys = select_keys(snapshot.scan_shared_table(group, name), tables[name], table_ranges)
        while batch := [(name, key) for key in islice(keys, KEY_BATCH_SIZE)]:
            yield batch
    yield []
