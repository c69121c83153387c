"""Keeps a standby's SQLite file before a copy or a migration changes rows that no other replica has."""

import logging
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, cast

import apsw

from dejima.backends.sqlite.direct_changes import (
    IndexDifference,
    compare_index_rows,
    connect_files,
    export_unmanaged_tables,
    get_digest_path,
    has_logged_indexes,
    import_attached_tables,
)
from dejima.engine.reconfigurable_database import ManagedDatabase, PrepareAdapter
from dejima.errors import StorageError
from dejima.replication.imported_rows import (
    Digests,
    compute_digests,
    compute_file_digests,
    has_direct_writes,
    record_digests,
)
from dejima.storage.replacement import keep_database

if TYPE_CHECKING:
    from dejima.backends.sqlite.database import SqliteDatabase

logger = logging.getLogger(__name__)


class DirectWriteKeeper:
    """No commit may be applied to `database` during a call."""

    def __init__(self, database: ManagedDatabase, path: Path, staging_path: Path) -> None:
        self._database, self._path, self._staging_path = database, path, staging_path
        self._index_version: tuple[apsw.Connection, int] | None = None
        """The `_read_data_version` at which the logged indexes had no rows to keep."""

    def import_tables(self, *, has_indexes: bool) -> None:
        """Import the staged export. With `has_indexes`, it has the logged indexes at this position."""
        with connect_files(self._path, self._staging_path) as connection:
            connection.execute("BEGIN IMMEDIATE")
            data_version = connection.pragma("data_version")
            self.keep_uncopied_rows(is_export=True, has_indexes=has_indexes)
            import_attached_tables(connection)
            digests = compute_digests(connection)
            connection.execute("COMMIT")
            if has_indexes:
                index_version = self._read_data_version()
                if connection.pragma("data_version") == data_version:
                    self._index_version = index_version
        record_digests(self._path, digests)

    @contextmanager
    def track_migration(self) -> Iterator[PrepareAdapter]:
        """Implement `ManagedDatabase.create_migration_context`."""
        digests: Digests = {}

        @contextmanager
        def track_script(connection: apsw.Connection) -> Iterator[None]:
            if not get_digest_path(self._path).exists() and has_direct_writes(self._path):
                self._keep_file("another connection has written to it")
            yield
            digests.update(compute_digests(connection))

        def prepare_adapter(adapter: object) -> None:
            cast("SqliteDatabase", adapter).sqlite_store.create_script_context = track_script

        yield prepare_adapter
        record_digests(self._path, digests)

    def keep_uncopied_rows(self, *, is_export: bool, has_indexes: bool) -> None:
        """Call this under the write lock with which the staged file will be installed."""
        digest_path = get_digest_path(self._path)
        if not digest_path.exists():
            if has_direct_writes(self._path) or (has_indexes and self._has_index_writes(is_export)):
                self._keep_file("another connection has written to it")
            return
        export_path = Path(f"{self._path}.exempt")
        try:
            digest = export_unmanaged_tables(self._path, export_path).digest
        finally:
            export_path.unlink(missing_ok=True)
        has_index_rows = (
            bool(compare_index_rows(self._path, self._staging_path, is_export=True))
            if is_export and has_indexes
            else has_logged_indexes(self._path)
        )
        if has_index_rows or (digest and digest != digest_path.read_bytes()):
            self._keep_file("it may have direct changes that no standby received")
        digest_path.unlink()

    def _has_index_writes(self, is_export: bool) -> bool:
        """A row that the staged file lacks may also be one that the primary has deleted."""
        with suppress(StorageError, apsw.Error):  # Damage must not prevent the replacement of the file.
            old, new = self._index_version, self._read_data_version()
            if old is not None and old == new:
                return False
            differences = compare_index_rows(self._path, self._staging_path, is_export=is_export)
            has_other_commit = old is not None and new is not None and old[0] is new[0]
            return bool(differences if has_other_commit else differences - {IndexDifference.MISSING_ROWS})
        return False

    def _keep_file(self, cause: str) -> None:
        """A failed installation is repeated, which must not keep the same rows again."""
        logger.warning("database_replaced", extra={"cause": f"{cause}; see {keep_database(self._path)}"})
        record_digests(self._path, compute_file_digests(self._path))
        self._index_version = self._read_data_version()

    def _read_data_version(self) -> tuple[apsw.Connection, int] | None:
        """Return a value that changes when the database is reopened, or another connection commits."""
        if not self._database.is_open:
            return None
        connection = cast("SqliteDatabase", self._database.adapter).connection
        return connection, connection.pragma("data_version")
