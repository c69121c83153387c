"""The entry point of the SQLite back end."""

from importlib import import_module
from pathlib import Path
from typing import TYPE_CHECKING

from dejima.config.model import Alliance, PeerConfig
from dejima.config.peer import SQLITE_PREFIX
from dejima.engine.system import DatabaseSystem
from dejima.sql.dialect import Dialect

if TYPE_CHECKING:
    from dejima.engine.adapter import Adapter
    from dejima.engine.copies.read_snapshots import ReadSnapshot, SnapshotConnection
    from dejima.engine.migrations.inspection import SchemaInspector

MEMORY_URL = "sqlite:///:memory:"


def get_sqlite_path(database_url: str) -> Path | None:
    """Return the file of a SQLite URL, or None for a database in memory or of another kind."""
    is_file = database_url.startswith(SQLITE_PREFIX) and database_url != MEMORY_URL
    return Path(database_url.removeprefix(SQLITE_PREFIX)) if is_file else None


def _get_file(url: str) -> Path:
    return Path(url.removeprefix(SQLITE_PREFIX))


class SqliteSystem(DatabaseSystem):
    url_prefixes = (SQLITE_PREFIX,)
    is_embedded = True
    sql_url_scheme = "postgresql"

    def load_dialect(self) -> Dialect:
        from dejima.backends.sqlite.dialect import SQLITE_DIALECT

        return SQLITE_DIALECT

    def import_adapter(self) -> None:
        import_module("dejima.backends.sqlite.database")

    def open_adapter(
        self, alliance: Alliance, config: PeerConfig, url: str, *, durable: bool, is_standby: bool
    ) -> "Adapter":
        from dejima.backends.sqlite.database import open_sqlite_database

        return open_sqlite_database(alliance, config, get_sqlite_path(url), durable=durable)

    def open_stopped_database(self, alliance: Alliance, config: PeerConfig, url: str) -> "ReadSnapshot":
        from dejima.backends.sqlite.schema_inspector import SqliteSchemaInspector

        return SqliteSchemaInspector(_get_file(url)).open_shared_tables(alliance, config)

    def connect_snapshot(self, url: str, script: str) -> "SnapshotConnection":
        from dejima.backends.sqlite.snapshot_connection import SqliteSnapshotConnection

        return SqliteSnapshotConnection(_get_file(url), script)

    def create_schema_inspector(self, url: str) -> "SchemaInspector":
        from dejima.backends.sqlite.schema_inspector import SqliteSchemaInspector

        return SqliteSchemaInspector(_get_file(url))

    def is_uninstalled(self, url: str) -> bool:
        """The mirror can replace an empty database."""
        from dejima.backends.sqlite.schema import read_definitions

        definitions = read_definitions(_get_file(url))
        return bool(definitions) and "dejima_commits" not in dict(definitions)

    def uninstall_objects(self, url: str, peer_name: str) -> None:
        from dejima.backends.sqlite.installation import uninstall_objects

        uninstall_objects(_get_file(url), peer_name)
