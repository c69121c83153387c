"""The stored form of the change feed: one row for each applied batch."""

import math
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import UTC, datetime, timedelta
from itertools import chain, groupby, islice
from typing import Any

from msgspec import Raw, Struct, msgpack, structs

from dejima.engine.chunks.encoding import split_rows
from dejima.engine.commits.metadata import FEED_SCHEMAS
from dejima.engine.commits.shared_changes import SharedCommit, decode_group_changes
from dejima.engine.interface import Commit, CommittedChanges, Operations
from dejima.engine.refusals import StepError
from dejima.engine.waiting import yield_if_due
from dejima.model.transactions import Status
from dejima.sql.catalog import INDEX_STATEMENT_TABLE, NOTIFICATION_TABLE
from dejima.sql.definitions import Table

MAX_ENTRY_BYTES = 64 * 2**20
EXPIRED_ENTRY = msgpack.encode([])
MAX_FEED_ROW_COUNT = 100_000
"""A reader holds a whole commit in memory, so the feed omits the largest tables of a larger one."""
MAX_PAGE_BYTES = 2**20
"""A page ends with the batch that reaches this size."""
_MIN_SCHEMA_COUNT = 64
_MAX_SCHEMAS_BYTES = 4 << 20
_ROW_OVERHEAD_BYTES = 32
_EPOCH = datetime.fromtimestamp(0, UTC)
_ATTEMPT_ID_PATTERN = re.compile(r"(?P<coordinator>.+)-\d+-(local-)?\d+(\.(?P<index>\d+))?")


class _OperationHead(Struct, array_like=True, gc=False):
    table: str


class _Entry(Struct, array_like=True):
    transactions: dict[str, list[Raw]]
    timestamp: int | None
    delegated_origins: dict[int, str] | None
    omitted_tables: list[str] = []
    shared_changes: bytes = b""


_decode_head = msgpack.Decoder(_OperationHead).decode
_decode_entries = msgpack.Decoder(list[_Entry | dict[str, list[Raw]]]).decode
"""An entry of format version 1 has only the transactions."""


class _EncodedChanges(Sequence[Any]):
    """Decodes changes on access. With column names, they take tens of times the memory."""

    def __init__(self, operations: list[Raw], columns: dict[str, list[str]]) -> None:
        self._operations = [each for each in operations if _decode_head(each).table in columns]
        self._columns = columns

    def __len__(self) -> int:
        return len(self._operations)

    def __getitem__(self, index: int | slice) -> Any:
        if isinstance(index, slice):
            return list(map(self._decode_change, self._operations[index]))
        return self._decode_change(self._operations[index])

    def _decode_change(self, operation: Raw) -> tuple[Any, ...]:
        table, old, new = msgpack.decode(operation)
        return table, _name_values(self._columns[table], old), _name_values(self._columns[table], new)


def encode_batch(commits: Sequence[Commit]) -> tuple[bytes, int]:
    """Return the feed entry of `commits`, and the size of its row in bytes."""
    feed = msgpack.encode([_create_entry(commit) for commit in commits])
    if len(feed) > MAX_ENTRY_BYTES:
        max_bytes = MAX_ENTRY_BYTES // len(commits)
        feed = msgpack.encode([_create_bounded_entry(commit, max_bytes) for commit in commits])
    return feed, len(feed) + _ROW_OVERHEAD_BYTES if commits else 0


def _create_entry(commit: Commit) -> tuple[Any, ...]:
    if commit.omitted_tables:
        return {}, commit.get_wall_timestamp(), None, commit.omitted_tables
    if commit.migration:
        events = [each for each in commit.operations if each[1] or each[2]]
        omitted_tables = [name for name, old, new in commit.operations if not (old or new)]
        return split_operations(commit, events), commit.get_wall_timestamp(), None, omitted_tables
    if commit.chunks or len(commit.operations) > MAX_FEED_ROW_COUNT:
        return _create_bounded_entry(commit, MAX_ENTRY_BYTES)
    entry = split_operations(commit, commit.operations), commit.get_wall_timestamp(), commit.delegated_origins
    return (*entry, (), commit.shared_changes) if commit.shared_changes else entry


def _create_bounded_entry(commit: Commit, max_bytes: int) -> tuple[Any, ...]:
    """Omit the largest tables until the others are within the limits, and append their names."""
    row_counts, byte_counts, omitted_tables = Counter[str](), Counter[str](), []
    for table, rows in _iterate_encoded_operations(commit):
        row_counts[table] += len(rows)
        byte_counts[table] += sum(map(len, rows))
    for table in (INDEX_STATEMENT_TABLE, NOTIFICATION_TABLE):  # No reader gets these.
        del row_counts[table], byte_counts[table]
    for counts, limit in ((row_counts, MAX_FEED_ROW_COUNT), (byte_counts, max_bytes)):
        while counts.total() > limit:
            [(table, _)] = counts.most_common(1)
            omitted_tables.append(table)
            del row_counts[table], byte_counts[table]
    operations: list[Any] = []
    for table, rows in _iterate_encoded_operations(commit) if row_counts else ():
        operations += map(Raw.copy, rows) if table in row_counts else [None] * len(rows)
    steps = {name: list(filter(None, each)) for name, each in split_operations(commit, operations).items()}
    return steps, commit.get_wall_timestamp(), commit.delegated_origins, omitted_tables, commit.shared_changes


def _iterate_encoded_operations(commit: Commit) -> Iterator[tuple[str, list[Raw]]]:
    """Yield each run of operations on one table, without decoding their rows."""
    unpacked = map(Raw, map(msgpack.encode, commit.operations))
    for part in chain([unpacked], map(split_rows, commit.chunks)):
        for head, rows in groupby(part, _decode_head):
            yield head.table, list(rows)
        yield_if_due()


def add_feed_schema(encoded_schemas: bytes, position: int, tables: Iterable[Table]) -> bytes:
    """Return `encoded_schemas` with the `tables` that the commits before a migration at `position` have."""
    schemas = list_schemas(encoded_schemas, tables, position)
    if (
        len(schemas) > 1
        and schemas[-2][1]
        and schemas[-2][1].items() <= schemas[-1][1].items()
        and not _list_recreated_tables(schemas, len(schemas) - 2)
    ):
        del schemas[-2]  # The later schema only has more tables, so it describes the same commits.
    while len(encoded := msgpack.encode(schemas)) > _MAX_SCHEMAS_BYTES and len(schemas) > _MIN_SCHEMA_COUNT:
        del schemas[0]
        schemas[0][1] = None  # Earlier cursors expire.
    return encoded


def _list_recreated_tables(schemas: list[Any], index: int) -> set[str]:
    """Return the tables that the migration at the end of `schemas[index]` adds under a former table's name.

    The feed has no deletions for the rows of the former table.
    """
    added_tables = set(schemas[index + 1][1]).difference(schemas[index][1])
    return {name for name in added_tables if any(name in (tables or ()) for _, tables in schemas[:index])}


class FeedPager:
    """Implements `Reader.read_changes` for one connection, which does not outlast a migration."""

    def __init__(self, read_metadata: Callable[[str], bytes], tables: Iterable[Table]) -> None:
        self._read_metadata, self._tables = read_metadata, tables
        self._schemas: list[Any] = []

    def read_page(
        self, batches: Iterable[Any], position: int, limit: int, tables: frozenset[str]
    ) -> list[CommittedChanges]:
        """`batches` yields the (last position, feed entry) of each stored row after `position`, in order."""
        if not self._schemas:
            self._schemas = list_schemas(self._read_metadata(FEED_SCHEMAS), self._tables)
        return list(islice(decode_batches(batches, position, self._schemas, tables), limit))


def decode_batches(
    batches: Iterable[Any], position: int, schemas: list[Any], tables: frozenset[str]
) -> Iterator[CommittedChanges]:
    """Yield one page of the commits after `position` from (last position, feed entry) pairs.

    Unless `tables` is empty, the commits have only the changes of those.
    """
    if unknown := tables.difference(*(names or () for _, names in schemas)):
        message = f"table={min(unknown)!r} is not a managed base table"
        raise StepError("unknown_table", message, status=Status.INVALID)
    byte_count, first_position = 0, position
    migration_indexes = {end: index for index, (end, names) in enumerate(schemas) if names is not None}
    for last_position, encoded in batches:
        columns = next(names for end, names in schemas if last_position < end)
        commits = _decode_entries(encoded)
        skipped_count = len(commits) - (last_position - position)
        if skipped_count < 0 or columns is None:
            message = f"the changes after position={position} are no longer retained"
            raise StepError("cursor_expired", message, status=Status.INVALID)
        if tables:
            columns = {name: columns[name] for name in tables if name in columns}
        for entry in commits[skipped_count:]:
            omitted_tables = set(entry.omitted_tables if isinstance(entry, _Entry) else ())
            if position + 1 in migration_indexes:
                omitted_tables |= _list_recreated_tables(schemas, migration_indexes[position + 1])
            if names := sorted(name for name in omitted_tables if name in tables or not tables):
                if position > first_position:
                    return
                message = f"the commit at position={position + 1} replaces or changes too much of"
                raise StepError(
                    "cursor_expired", f"{message} {', '.join(names)} for the feed", status=Status.INVALID
                )
            position += 1
            commit = _decode_entry(position, entry)
            transactions: dict[str, Any] = commit.transactions
            for transaction_id, operations in transactions.items():
                changes = _EncodedChanges(operations, columns)
                transactions[transaction_id] = changes if len(encoded) > MAX_PAGE_BYTES else changes[:]
            yield commit
        byte_count += len(encoded)
        if byte_count >= MAX_PAGE_BYTES:
            return


def take_page(batches: Iterable[Any]) -> list[tuple[int, bytes]]:
    """Return the first (last position, feed entry) pairs of `batches`, up to `MAX_PAGE_BYTES`."""
    page, byte_count = [], 0
    for batch in batches:
        page.append(batch)
        if (byte_count := byte_count + len(batch[1])) >= MAX_PAGE_BYTES:
            break
    return page


def decode_shared_commits(batches: Iterable[tuple[int, bytes]], position: int) -> Iterator[SharedCommit]:
    """Yield the commits after `position` that have `shared_changes`. Expired ones are skipped."""
    for last_position, encoded in batches:
        entries = _decode_entries(encoded)
        for entry_position, entry in enumerate(entries, last_position - len(entries) + 1):
            if entry_position > position and isinstance(entry, _Entry) and entry.shared_changes:
                yield SharedCommit(
                    entry_position, entry.timestamp or 0, decode_group_changes(entry.shared_changes)
                )


def _decode_entry(position: int, entry: Any) -> CommittedChanges:
    if isinstance(entry, dict):  # Format version 1.
        return CommittedChanges(position, entry)
    transactions, timestamp, delegated_origins, *_ = structs.astuple(entry)
    origins: dict[str, Any] = {
        match[0]: (delegated_origins or {}).get(int(match["index"] or 0), match["coordinator"])
        for match in map(_ATTEMPT_ID_PATTERN.fullmatch, transactions)
        if match
    }
    time = _EPOCH + timedelta(microseconds=timestamp) if timestamp else None
    return CommittedChanges(position, transactions, origins, time)


def list_schemas(
    encoded_schemas: bytes, tables: Iterable[Table], end_position: float = math.inf
) -> list[Any]:
    """Return the end position and the column names by table of each stored schema, and then of `tables`."""
    columns = {table.name: [column.name for column in table.columns] for table in tables}
    return [*(msgpack.decode(encoded_schemas) if encoded_schemas else ()), [end_position, columns]]


def split_operations(commit: Commit, operations: Operations) -> dict[str, Operations]:
    """Return the `operations` of `commit` by transaction id."""
    if commit.step_sizes is None:
        return {commit.transaction_id: operations}
    remaining = iter(operations)
    return {
        commit.format_step_id(index): list(islice(remaining, size))
        for index, size in commit.step_sizes.items()
    }


def _name_values(names: list[str], image: list[Any] | None) -> dict[str, Any] | None:
    return None if image is None else dict(zip(names, image, strict=False))
