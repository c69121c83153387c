"""Scans of shared tables, as jobs that another process can run on a snapshot."""

import pickle
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from enum import IntEnum
from itertools import islice
from tempfile import TemporaryFile
from typing import Generic, NamedTuple, Protocol, TypeVar, runtime_checkable

from dejima.config.model import Alliance, PeerConfig, SharedTable
from dejima.engine.backend import Operation
from dejima.engine.copies.range_digests import KeyRanges, RangeSummary, select_keys, summarize_rows
from dejima.errors import DejimaError
from dejima.model.changes import Row
from dejima.sql.catalog import Catalog

KEY_BATCH_SIZE = 4096

Result = TypeVar("Result", covariant=True)
TableKey = tuple[str, Row]


class ScanError(DejimaError):
    """The message is only an exception's type, because its text may quote row data."""


class Snapshot(Protocol):
    def get_applied_position(self) -> int: ...

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]: ...


class ScanPriority(IntEnum):
    """How many of the database's cores a scan may use."""

    LOW = 0
    """One, because nobody waits for the result."""
    NORMAL = 1
    """As many as any other query."""
    HIGH = 2
    """All, because the member has no writes to delay."""


class ViewScan(NamedTuple):
    sql: str
    table: SharedTable
    ranges: KeyRanges = KeyRanges()


class TableSummary(NamedTuple):
    group: str
    table: str
    summary: RangeSummary
    invalid_row_cause: str = ""
    """How a row violates the key, a column type or a constraint."""


@runtime_checkable
class SupportsBulkScans(Protocol):
    """A snapshot that leaves as much of a scan as possible to its database, and reports invalid rows."""

    def summarize_shared_tables(self, names: Sequence[tuple[str, str]]) -> Iterator[TableSummary]:
        """Yield the summary of each (group, table), in any order."""

    def scan_keys(self, group: str, table: str, ranges: KeyRanges) -> Iterator[Row]:
        """Yield the keys in `ranges`."""

    def close(self) -> None: ...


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
    is_in_place: bool = False
    """Whether it can be applied as an `InPlaceMigration`."""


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
        for result in job(database):  # The peer takes results while the job waits for its database.
            self._results.append(result)

    def take_result(self) -> Result | None:
        return self._results.popleft() if self._results else None

    def close(self) -> None:
        self._results.clear()


def summarize_groups(
    groups: dict[str, dict[str, SharedTable]], snapshot: Snapshot
) -> Iterator[tuple[int, TableSummary]]:
    """Yield the position of `snapshot` with the summary of each table of `groups`."""
    position = snapshot.get_applied_position()
    names = [(group, name) for group, tables in groups.items() for name in tables]
    if isinstance(snapshot, SupportsBulkScans):
        yield from ((position, summary) for summary in snapshot.summarize_shared_tables(names))
        return
    for group, name in names:
        summary = summarize_rows(snapshot.scan_shared_table(group, name), groups[group][name], KeyRanges())
        yield position, TableSummary(group, name, summary)


def list_keys(
    group: str, tables: dict[str, SharedTable], ranges: dict[str, KeyRanges], snapshot: Snapshot
) -> Iterator[list[TableKey]]:
    """Yield the keys in each table's `ranges` in batches, and then an empty batch.

    A copy takes them slowly. They wait in a file, because an old snapshot keeps every later row version.
    """
    with TemporaryFile() as file:
        for name, table_ranges in ranges.items():
            if isinstance(snapshot, SupportsBulkScans):
                keys = snapshot.scan_keys(group, name, table_ranges)
            else:
                keys = select_keys(snapshot.scan_shared_table(group, name), tables[name], table_ranges)
            while batch := [(name, key) for key in islice(keys, KEY_BATCH_SIZE)]:
                pickle.dump(batch, file)
        if isinstance(snapshot, SupportsBulkScans):
            snapshot.close()
        byte_count = file.tell()
        file.seek(0)
        while file.tell() < byte_count:
            yield pickle.load(file)
    yield []
