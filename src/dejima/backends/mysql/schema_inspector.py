"""Checks rules against a MySQL database, and refuses migrations."""

from collections.abc import Callable, Set
from contextlib import closing, suppress
from typing import NoReturn

from dejima.backends.mysql.database import open_mysql_database
from dejima.backends.mysql.dialect import MYSQL_DIALECT
from dejima.backends.mysql.snapshot_connection import MysqlSnapshotConnection
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.migrations.inspection import SchemaInspector, ViewTest
from dejima.errors import DatabaseUnavailableError, DejimaError


def refuse_migration() -> NoReturn:
    raise DejimaError(
        "a MySQL member cannot run migration.sql, because its DDL is not atomic: "
        'see "Changing the schema" in docs/mysql.md'
    )


class MysqlSchemaInspector(SchemaInspector):
    dialect = MYSQL_DIALECT

    def __init__(self, url: str) -> None:
        self._url = url

    def open_snapshot(self, script: str = "") -> ReadSnapshot:
        return refuse_migration() if script else ReadSnapshot(MysqlSnapshotConnection(self._url), {})

    def check_rules(self, alliance: Alliance, config: PeerConfig) -> None:
        with suppress(DatabaseUnavailableError):
            with closing(MysqlSnapshotConnection(self._url)) as connection:
                has_tables = connection.has_tables()
            if has_tables:
                open_mysql_database(alliance, config, self._url, durable=False, is_writer=False).close()

    def record_migration(self, alliance: Alliance, config: PeerConfig) -> NoReturn:
        refuse_migration()

    def describe_volatility(self, script: str) -> NoReturn:
        refuse_migration()

    def prepare_view_test(self, added_names: Set[str | None]) -> Callable[[ReadSnapshot], ViewTest]:
        refuse_migration()
