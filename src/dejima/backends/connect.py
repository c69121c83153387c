"""Selects the back end of a member's database by its URL. No other module chooses among the back ends."""

from collections.abc import Iterator
from typing import TYPE_CHECKING

from dejima.backends.mysql.system import MysqlSystem
from dejima.backends.postgresql.system import PostgresqlSystem
from dejima.backends.sqlite.system import MEMORY_URL as MEMORY_URL
from dejima.backends.sqlite.system import SqliteSystem
from dejima.backends.sqlite.system import get_sqlite_path as get_sqlite_path
from dejima.config.model import Alliance, PeerConfig
from dejima.engine.copies.read_snapshots import SnapshotConnection
from dejima.engine.copies.scans import MigrationVerdict, MigrationView
from dejima.engine.system import DatabaseSystem
from dejima.errors import ConfigurationError
from dejima.sql.catalog import Catalog

if TYPE_CHECKING:
    from dejima.engine.adapter import Adapter

_SYSTEMS = (SqliteSystem(), PostgresqlSystem(), MysqlSystem())


def find_system(database_url: str) -> DatabaseSystem | None:
    return next((system for system in _SYSTEMS if database_url.startswith(system.url_prefixes)), None)


def select_system(database_url: str, file: str = "peer.toml") -> DatabaseSystem:
    """Like `find_system`, but raise a `ConfigurationError` about `file` for an unsupported URL."""
    if system := find_system(database_url):
        return system
    fix = 'write "sqlite:///FILE", "postgresql://USER@HOST/NAME" or "mysql://USER@HOST/NAME"'
    raise ConfigurationError(file, "database", "the URL has an unsupported scheme", fix)


def open_database(
    alliance: Alliance,
    peer_config: PeerConfig,
    database_url: str,
    *,
    durable: bool = True,
    is_standby: bool = False,
) -> "Adapter":
    """Open the database, run schema.sql if it is empty, install the guards and compile the shares.

    `durable=False` turns fsync off. A wrong URL, schema or rule raises `ConfigurationError`. With
    `is_standby`, a database on a server is neither locked nor changed until `take_over`.
    """
    system = select_system(database_url, peer_config.file)
    return system.open_adapter(alliance, peer_config, database_url, durable=durable, is_standby=is_standby)


def connect_snapshot(database_url: str, script: str = "") -> SnapshotConnection:
    return select_system(database_url).connect_snapshot(database_url, script)


def check_rules(database_url: str, alliance: Alliance, config: PeerConfig) -> None:
    """See `SchemaInspector.check_rules`."""
    select_system(database_url).create_schema_inspector(database_url).check_rules(alliance, config)


def check_migration(
    database_url: str,
    alliance: Alliance,
    config: PeerConfig,
    views: list[MigrationView],
    running_rules: tuple[PeerConfig, Catalog] | None = None,
) -> Iterator[MigrationVerdict]:
    """See `run_migration_check`. Without a migration, this only imports the modules of a later check."""
    from dejima.engine.migrations.check import run_migration_check

    inspector = select_system(database_url).create_schema_inspector(database_url)
    yield from run_migration_check(inspector, alliance, config, views, running_rules)
