"""The stored form of the change feed: one row for each applied batch."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import chain, islice
from typing import Any

from msgspec import msgpack

from dejima.database.chunks import iterate_operations
from dejima.database.interface import Commit, CommittedChanges, Operations
from dejima.database.refusals import StepError
from dejima.sql.catalog import Catalog, Table
from dejima.transactions import Status

FEED_RETENTION_BYTES = 64 * 2**20
MAX_FEED_ROW_COUNT = 100_000
"""A reader expands a whole commit in memory, so the feed does not retain a larger one."""
_ROW_OVERHEAD_BYTES = 32


def encode_batch(commits: Sequence[Commit]) -> tuple[bytes, int]:
    """Return the feed entry of `commits`, and the number of bytes that it counts toward retention."""
    entries = []
    for commit in commits:
        operations = commit.operations
        if commit.chunks:
            operations = list(islice(chain.from_iterable(iterate_operations(commit)), MAX_FEED_ROW_COUNT + 1))
        entries.append(_split_operations(commit, operations))
        if len(operations) > MAX_FEED_ROW_COUNT:
            entries.clear()
    feed = msgpack.encode(entries)
    byte_count = len(feed) + _ROW_OVERHEAD_BYTES if commits else 0
    return feed if len(feed) <= FEED_RETENTION_BYTES else msgpack.encode([]), byte_count


def decode_batches(batches: Iterable[Any], position: int, catalog: Catalog) -> Iterator[CommittedChanges]:
    """Yield the commits after `position` from (last position, feed entry) pairs."""
    tables = catalog.tables
    for last_position, encoded in batches:
        commits = msgpack.decode(encoded)
        skipped_count = len(commits) - (last_position - position)
        if skipped_count < 0:
            message = f"the changes after position={position} are no longer retained"
            raise StepError("cursor_expired", message, status=Status.INVALID)
        for transactions in commits[skipped_count:]:
            position += 1
            for transaction_id, operations in transactions.items():
                transactions[transaction_id] = [
                    (name, _name_values(tables[name], old), _name_values(tables[name], new))
                    for name, old, new in operations
                    if name in tables
                ]
            yield CommittedChanges(position, transactions)


def _split_operations(commit: Commit, operations: Operations) -> dict[str, Operations]:
    """Return the `operations` of `commit` by transaction id."""
    if commit.step_sizes is None:
        return {commit.transaction_id: operations}
    remaining = iter(operations)
    return {
        commit.format_step_id(index): list(islice(remaining, size))
        for index, size in commit.step_sizes.items()
    }


def _name_values(table: Table, image: list[Any] | None) -> dict[str, Any] | None:
    names = (column.name for column in table.columns)
    return None if image is None else dict(zip(names, image, strict=False))
