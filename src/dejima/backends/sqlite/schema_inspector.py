"""Checks rules and migrations against a SQLite file."""

from collections.abc import Callable, Set
from contextlib import closing
from pathlib import Path

from msgspec.structs import replace

from dejima.backends.sqlite.database import SqliteDatabase, open_sqlite_database
from dejima.backends.sqlite.dialect import SQLITE_DIALECT
from dejima.backends.sqlite.migration_check import find_volatile_function
from dejima.backends.sqlite.migration_recording import record_migration
from dejima.backends.sqlite.schema import DEFINITIONS_SQL
from dejima.backends.sqlite.snapshot_connection import SqliteSnapshotConnection
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.migrations.inspection import SchemaInspector, ViewTest
from dejima.engine.migrations.steps import RecordedMigration
from dejima.sql.tokens import split_words


class SqliteSchemaInspector(SchemaInspector):
    dialect = SQLITE_DIALECT

    def __init__(self, path: Path) -> None:
        self._path = path

    def open_snapshot(self, script: str = "") -> ReadSnapshot:
        return ReadSnapshot(SqliteSnapshotConnection(self._path, script), {})

    def _open_empty_copy(self, alliance: Alliance, config: PeerConfig) -> SqliteDatabase:
        """Compile the shares in memory, because opening the file itself would install the guards."""
        with closing(self.open_snapshot()) as snapshot:
            schema_sql = "\n;".join(sql for (sql,) in snapshot.stream_rows(DEFINITIONS_SQL))
        return open_sqlite_database(alliance, replace(config, schema_sql=schema_sql), None, durable=False)

    def open_shared_tables(self, alliance: Alliance, config: PeerConfig) -> ReadSnapshot:
        with closing(self._open_empty_copy(alliance, config)) as database:
            names = [(share.group, share.table) for share in config.shares]
            views = {name: database.describe_shared_table(*name) for name in names}
        return ReadSnapshot(SqliteSnapshotConnection(self._path, ""), views)

    def check_rules(self, alliance: Alliance, config: PeerConfig) -> None:
        if self._path.exists():
            self._open_empty_copy(alliance, config).close()

    def record_migration(self, alliance: Alliance, config: PeerConfig) -> RecordedMigration:
        return record_migration(self._path, alliance, config)

    def describe_volatility(self, script: str) -> str | None:
        function = find_volatile_function(self._path, script)
        return function and f"{function} would give another result"

    def prepare_view_test(self, added_names: Set[str | None]) -> Callable[[ReadSnapshot], ViewTest]:
        """A view is unaffected if the script only adds names that neither it nor any SQL view uses."""
        names = {*added_names, "natural", "*"}

        def uses_names(sql: str) -> bool:
            return not names.isdisjoint(split_words(sql, SQLITE_DIALECT))

        def build_view_test(snapshot: ReadSnapshot) -> ViewTest:
            views = [
                sql for (sql,) in snapshot.stream_rows("SELECT sql FROM sqlite_schema WHERE type = 'view'")
            ]
            return (lambda _: True) if None in names or any(map(uses_names, views)) else uses_names

        return build_view_test
