"""Detects direct writes to the unmanaged tables of a standby, which the next import would overwrite.

A digest must be computed under the write lock of the change that it records, or it could hide a direct write.
"""

from contextlib import closing, suppress
from pathlib import Path

import apsw
from msgspec import DecodeError, msgpack

from dejima.backends.sqlite.connection import open_connection
from dejima.backends.sqlite.direct_changes import compute_row_digest, list_unmanaged_tables
from dejima.backends.sqlite.guards import list_guarded_tables
from dejima.backends.sqlite.schema import list_table_names

Digests = dict[str, bytes]
"""By table. The digest is empty for a table that a replay writes."""


def compute_digests(connection: apsw.Connection) -> Digests:
    """A damaged table has an empty digest, so that it cannot prevent the replacement of its file."""
    digests = dict.fromkeys(list_table_names(connection, "table", "virtual"), b"")
    for name in _list_unguarded_tables(connection):
        with suppress(apsw.CorruptError):
            digests[name] = compute_row_digest(connection, name)
    return digests


def compute_file_digests(path: Path) -> Digests:
    with suppress(apsw.Error), _connect_file(path) as connection:
        return compute_digests(connection)
    return {}


def record_digests(path: Path, digests: Digests) -> None:
    """Store those of `digests` whose tables are still unmanaged beside the database at `path`."""
    with suppress(apsw.Error), _connect_file(path) as connection:
        names = _list_unguarded_tables(connection)
        digests = {name: digest if name in names else b"" for name, digest in digests.items()}
    _get_record_path(path).write_bytes(msgpack.encode(digests))


def has_direct_writes(path: Path) -> bool:
    """Return whether an unmanaged table was created or has changed since `record_digests`."""
    try:
        old = msgpack.decode(_get_record_path(path).read_bytes(), type=Digests)
    except (FileNotFoundError, DecodeError):
        return False
    digests = compute_file_digests(path)
    return any(digest and old.get(name) not in (b"", digest) for name, digest in digests.items())


def _get_record_path(path: Path) -> Path:
    return Path(f"{path}.imported")


def _connect_file(path: Path) -> closing[apsw.Connection]:
    return closing(open_connection(str(path), apsw.SQLITE_OPEN_READWRITE))


def _list_unguarded_tables(connection: apsw.Connection) -> set[str]:
    return set(list_unmanaged_tables(connection, list_guarded_tables(connection)))
