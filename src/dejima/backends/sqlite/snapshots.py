"""Base snapshots of a SQLite database, for its mirror and for backups."""

from collections.abc import Callable
from contextlib import closing
from pathlib import Path

import apsw

from dejima.backends.sqlite import triggers
from dejima.backends.sqlite.connection import open_connection, open_writer
from dejima.backends.sqlite.damage import check_structure
from dejima.backends.sqlite.store import SqliteStore
from dejima.backends.sqlite.table_images import install_sqlite_image
from dejima.engine.copies.table_images import decode_image
from dejima.engine.interface import Commit, CommitStore
from dejima.errors import StorageError

_OVERWRITE_TIMEOUT_MS = 2000


class _SnapshotStore(SqliteStore):
    def apply_migration(self, commit: Commit, position: int, now: float) -> None:
        if not commit.table_image:
            return super().apply_migration(commit, position, now)
        triggers.drop_copies(self._connection)
        install_sqlite_image(Path(self._connection.filename), decode_image(commit.table_image))
        self._load_tables(self._connection)
        self.apply_commits([commit], position, now)


def copy_database(source: Path, destination: Path) -> None:
    """Durably replace the contents of `destination` with one committed state of `source`, rowids included.

    Any thread may call this while the peer writes. The result is a single file. A corrupt source raises
    `CorruptDatabaseError`, so that its copy replaces no intact snapshot.
    """
    try:
        with (
            closing(open_connection(str(source), apsw.SQLITE_OPEN_READWRITE)) as reader,
            closing(apsw.Connection(str(destination))) as writer,
        ):
            with writer.backup("main", reader, "main") as backup:
                backup.step()
            check_structure(writer, str(source))
            if writer.table_exists("main", "sqlite_stat4"):  # No later ANALYZE replaces a copy's samples.
                writer.execute("PRAGMA secure_delete = on; DELETE FROM sqlite_stat4").fetchall()
    except apsw.Error as error:
        raise StorageError(f"copying {source} to {destination} failed: {error}") from error


def overwrite_database(source: Path, destination: Path, on_locked: Callable[[], None] = lambda: None) -> bool:
    """Durably replace the contents of `destination` in one transaction, without checking either file.

    Return False, and change nothing, if a file is too damaged for that or has another page size.
    `on_locked` is called under the write lock of `destination`, which WAL mode leaves readable.
    """
    try:
        with (
            closing(open_connection(str(source), apsw.SQLITE_OPEN_READWRITE)) as reader,
            closing(open_connection(str(destination), apsw.SQLITE_OPEN_READWRITE)) as writer,
        ):
            writer.set_busy_timeout(_OVERWRITE_TIMEOUT_MS)
            if writer.pragma("page_count") and writer.pragma("page_size") != reader.pragma("page_size"):
                return False
            with writer.backup("main", reader, "main") as backup:
                backup.step(0)
                on_locked()
                backup.step()
    except (apsw.CorruptError, apsw.NotADBError):
        return False
    except apsw.Error as error:
        raise StorageError(f"copying {source} to {destination} failed: {error}") from error
    return True


def open_snapshot(path: Path) -> CommitStore:
    """Open a copy in order to apply commits to it."""
    try:
        return _SnapshotStore(open_writer(str(path), durable=True))
    except apsw.Error as error:
        raise StorageError(f"opening the snapshot {path} failed: {error}") from error
