"""The tables that have become managed, and whose earlier rows the log does not have yet.

The transaction that guards such a table also records it. A commit with an image of its rows then gives every
mirror, standby and restored backup those rows, before any later write.
"""

from collections.abc import Iterable

from msgspec import msgpack

from dejima.database.interface import CommitStore

UNLOGGED_TABLES = "unlogged_tables"
"""The name of the metadata."""


def decode_names(encoded: bytes | None) -> set[str]:
    return msgpack.decode(encoded, type=set[str]) if encoded else set()


def encode_names(names: Iterable[str]) -> bytes:
    return msgpack.encode(sorted(names))


def read_unlogged_tables(database: CommitStore) -> set[str]:
    """Some of the tables may no longer be managed."""
    return decode_names(database.get_metadata(UNLOGGED_TABLES))


def update_unlogged_tables(database: CommitStore, added: Iterable[str], removed: Iterable[str]) -> None:
    names = read_unlogged_tables(database)
    if (new_names := names.union(added).difference(removed)) != names:
        database.set_metadata(UNLOGGED_TABLES, encode_names(new_names))
