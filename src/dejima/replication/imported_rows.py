"""Detects direct writes to the unmanaged tables of a standby, which the next import would overwrite."""

from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import apsw
from msgspec import DecodeError, msgpack

from dejima.database.sqlite.connection import open_connection
from dejima.database.sqlite.direct_changes import export_tables, list_unmanaged_tables
from dejima.database.sqlite.guards import list_guarded_tables
from dejima.errors import StorageError


def record_imported_rows(path: Path) -> None:
    """Store the digests of the unmanaged tables beside the database at `path`."""
    _get_record_path(path).write_bytes(msgpack.encode(_compute_digests(path)))


def has_direct_writes(path: Path) -> bool:
    """Return whether a table that is still unmanaged has changed since `record_imported_rows`."""
    try:
        old = msgpack.decode(_get_record_path(path).read_bytes(), type=dict[str, bytes])
    except (FileNotFoundError, DecodeError):
        return False
    return any(old.get(name, digest) != digest for name, digest in _compute_digests(path).items())


@contextmanager
def record_migrated_rows(path: Path) -> Iterator[None]:
    """Update the digests after the enclosed migration, unless that would hide an earlier direct write."""
    is_unchanged = not has_direct_writes(path)
    yield
    if is_unchanged:
        record_imported_rows(path)


def _get_record_path(path: Path) -> Path:
    return Path(f"{path}.imported")


def _compute_digests(path: Path) -> dict[str, bytes]:
    """A damaged table is omitted, so that it cannot prevent the replacement of its file."""
    digests, export_path = {}, Path(f"{path}.exempt")
    with suppress(apsw.Error), closing(open_connection(str(path), apsw.SQLITE_OPEN_READWRITE)) as connection:
        for name in list_unmanaged_tables(connection, list_guarded_tables(connection)):
            with suppress(StorageError):
                digests[name] = export_tables(path, [name], export_path)
    export_path.unlink(missing_ok=True)
    return digests
