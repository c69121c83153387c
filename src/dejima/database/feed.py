"""The stored form of the change feed: one row for each applied batch."""

import math
import re
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime, timedelta
from itertools import islice
from typing import Any

from msgspec import msgpack

from dejima.database.chunks import split_rows
from dejima.database.interface import Commit, CommittedChanges, Operations
from dejima.database.refusals import StepError
from dejima.sql.catalog import Table
from dejima.transactions import Status

MAX_ENTRY_BYTES = 64 * 2**20
EXPIRED_ENTRY = msgpack.encode([])
MIN_EXPIRY_ROW_COUNT = 4096
"""The feed entries, and the results, that one step of expiry may delete."""
MAX_FEED_ROW_COUNT = 100_000
"""A reader expands a whole commit in memory, so the feed does not retain a larger one."""
MAX_PAGE_BYTES = 2**20
"""A page ends with the batch that reaches this size."""
_MAX_SCHEMA_COUNT = 64
_ROW_OVERHEAD_BYTES = 32
_EPOCH = datetime.fromtimestamp(0, UTC)
_ATTEMPT_ID_PATTERN = re.compile(r"(?P<coordinator>.+)-\d+-(local-)?\d+(\.(?P<index>\d+))?")


def encode_batch(commits: Sequence[Commit]) -> tuple[bytes, int]:
    """Return the feed entry of `commits`, and the size of its row in bytes."""
    entries: list[Any] = []
    for commit in commits:
        operations = _collect_packed_operations(commit) if commit.chunks else commit.operations
        if operations is None or len(operations) > MAX_FEED_ROW_COUNT:
            entries.clear()
        else:
            entries.append(
                (_split_operations(commit, operations), commit.timestamp, commit.delegated_origins)
            )
    feed = msgpack.encode(entries)
    byte_count = len(feed) + _ROW_OVERHEAD_BYTES if commits else 0
    return feed if len(feed) <= MAX_ENTRY_BYTES else EXPIRED_ENTRY, byte_count


def add_feed_schema(encoded_schemas: bytes, position: int, tables: Iterable[Table]) -> bytes:
    """Return `encoded_schemas` with the `tables` that the commits before a migration at `position` have."""
    schemas = list_schemas(encoded_schemas, tables, position)
    if len(schemas) > _MAX_SCHEMA_COUNT:
        del schemas[0]
        schemas[0][1] = None  # Earlier cursors expire.
    return msgpack.encode(schemas)


def decode_batches(batches: Iterable[Any], position: int, schemas: list[Any]) -> Iterator[CommittedChanges]:
    """Yield one page of the commits after `position` from (last position, feed entry) pairs."""
    byte_count = 0
    for last_position, encoded in batches:
        columns = next(names for end, names in schemas if last_position < end)
        commits = msgpack.decode(encoded)
        skipped_count = len(commits) - (last_position - position)
        if skipped_count < 0 or columns is None:
            message = f"the changes after position={position} are no longer retained"
            raise StepError("cursor_expired", message, status=Status.INVALID)
        for entry in commits[skipped_count:]:
            position += 1
            commit = _decode_entry(position, entry)
            transactions: dict[str, Any] = commit.transactions
            for transaction_id, operations in transactions.items():
                transactions[transaction_id] = [
                    (name, _name_values(columns[name], old), _name_values(columns[name], new))
                    for name, old, new in operations
                    if name in columns
                ]
            yield commit
        byte_count += len(encoded)
        if byte_count >= MAX_PAGE_BYTES:
            return


def _decode_entry(position: int, entry: Any) -> CommittedChanges:
    if isinstance(entry, dict):  # Format version 1.
        return CommittedChanges(position, entry)
    transactions, timestamp, delegated_origins = entry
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


def _collect_packed_operations(commit: Commit) -> Operations | None:
    """Return the operations of a large commit undecoded, or None if the feed cannot retain them."""
    operations, byte_count = commit.operations.copy(), 0
    for rows in map(split_rows, commit.chunks):
        operations += rows
        byte_count += sum(map(len, rows))
        if len(operations) > MAX_FEED_ROW_COUNT or byte_count > MAX_ENTRY_BYTES:
            return None
    return operations


def _split_operations(commit: Commit, operations: Operations) -> dict[str, Operations]:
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
