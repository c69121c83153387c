"""The tables that have become managed, and whose earlier rows the log does not have yet.

The transaction that guards such a table also records it. A commit with an image of its rows then gives every
mirror, standby and restored backup those rows, before any later write.
"""

import re
from collections.abc import Collection, Iterable

from msgspec import msgpack

from dejima.engine.interface import CommitStore

UNLOGGED_TABLES = "unlogged_tables"
"""The name of the metadata."""
_MARKER_PREFIX = "\n;SELECT 'dejima: unlogged tables "
_MARKER_PATTERN = re.compile(f"{_MARKER_PREFIX}([0-9a-f]+)'$")


def decode_names(encoded: bytes | None) -> set[str]:
    return msgpack.decode(encoded, type=set[str]) if encoded else set()


def encode_names(names: Iterable[str]) -> bytes:
    return msgpack.encode(sorted(names))


def build_unlogged_marker(names: Collection[str]) -> str:
    """Return a last statement for a migration script that lacks the earlier rows of the tables `names`."""
    return f"{_MARKER_PREFIX}{encode_names(names).hex()}'" if names else ""


def parse_unlogged_marker(script: str) -> set[str]:
    match = _MARKER_PATTERN.search(script)
    return decode_names(match and bytes.fromhex(match[1]))


def read_unlogged_tables(database: CommitStore) -> set[str]:
    """Some of the tables may no longer be managed."""
    return decode_names(database.get_metadata(UNLOGGED_TABLES))


def update_unlogged_tables(database: CommitStore, added: Iterable[str], removed: Iterable[str]) -> None:
    names = read_unlogged_tables(database)
    if (new_names := names.union(added).difference(removed)) != names:
        database.set_metadata(UNLOGGED_TABLES, encode_names(new_names))
