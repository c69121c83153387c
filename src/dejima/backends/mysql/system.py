"""The entry point of the MySQL back end. Its driver is an optional dependency."""

from contextlib import closing
from importlib import import_module
from importlib.util import find_spec
from typing import TYPE_CHECKING

from dejima.config.model import Alliance, PeerConfig
from dejima.config.mysql_url import MYSQL_PREFIX
from dejima.engine.system import DatabaseSystem
from dejima.errors import ConfigurationError
from dejima.sql.dialect import Dialect

if TYPE_CHECKING:
    from dejima.engine.adapter import Adapter
    from dejima.engine.copies.read_snapshots import SnapshotConnection
    from dejima.engine.migrations.inspection import SchemaInspector


def _check_driver(config: PeerConfig) -> None:
    if find_spec("pymysql") is None:
        cause, fix = "the MySQL driver is not installed", "pip install 'dejima-peer[mysql]'"
        raise ConfigurationError(config.file, "database", cause, fix)


class MysqlSystem(DatabaseSystem):
    url_prefixes = (MYSQL_PREFIX,)
    is_embedded = False
    sql_url_scheme = "mysql"
    max_snapshot_count = 64  # Each has a connection, and a server allows 151 by default.

    def load_dialect(self) -> Dialect:
        from dejima.backends.mysql.dialect import MYSQL_DIALECT

        return MYSQL_DIALECT

    def import_adapter(self) -> None:
        import_module("dejima.backends.mysql.database")

    def open_adapter(
        self, alliance: Alliance, config: PeerConfig, url: str, *, durable: bool, is_standby: bool
    ) -> "Adapter":
        _check_driver(config)
        from dejima.backends.mysql.database import open_mysql_database

        return open_mysql_database(alliance, config, url, durable=durable, is_writer=not is_standby)

    def open_stopped_database(self, alliance: Alliance, config: PeerConfig, url: str) -> "Adapter":
        return self.open_adapter(alliance, config, url, durable=False, is_standby=True)

    def connect_snapshot(self, url: str, script: str) -> "SnapshotConnection":
        return self.create_schema_inspector(url).open_snapshot(script).connection

    def create_schema_inspector(self, url: str) -> "SchemaInspector":
        from dejima.backends.mysql.schema_inspector import MysqlSchemaInspector

        return MysqlSchemaInspector(url)

    def is_uninstalled(self, url: str) -> bool:
        from dejima.backends.mysql.connection import Connection
        from dejima.backends.mysql.installation import list_table_names
        from dejima.backends.mysql.own_tables import COMMITS_TABLE

        with closing(Connection(url)) as connection:
            return COMMITS_TABLE not in list_table_names(connection)

    def uninstall_objects(self, url: str, peer_name: str) -> None:
        from dejima.backends.mysql.installation import uninstall_objects

        uninstall_objects(url)

    def check_prerequisites(self, config: PeerConfig) -> tuple[list[str], list[str]]:
        _check_driver(config)
        from dejima.backends.mysql.database import list_prerequisite_errors

        return list(map(str, list_prerequisite_errors(config.database or "", config))), []

    def probe_server(self, url: str) -> None:
        from dejima.backends.mysql.connection import probe_server

        probe_server(url)
