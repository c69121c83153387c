"""Opens a member's database by its URL."""

from importlib.util import find_spec
from pathlib import Path

from dejima.config.model import Alliance, PeerConfig
from dejima.engine.interface import Database
from dejima.errors import ConfigurationError

_SQLITE_PREFIX = "sqlite:///"
MEMORY_URL = "sqlite:///:memory:"


def get_sqlite_path(database_url: str) -> Path | None:
    """Return the file of a SQLite URL, or None for a database in memory or on a server."""
    is_file = database_url.startswith(_SQLITE_PREFIX) and database_url != MEMORY_URL
    return Path(database_url.removeprefix(_SQLITE_PREFIX)) if is_file else None


def get_dialect(database_url: str) -> str:
    return "sqlite" if database_url.startswith(_SQLITE_PREFIX) else "postgres"


def open_database(
    alliance: Alliance,
    peer_config: PeerConfig,
    database_url: str,
    *,
    durable: bool = True,
    is_standby: bool = False,
) -> Database:
    """Open the database, run schema.sql if it is empty, install the guards and compile the shares.

    `durable=False` turns fsync off. A wrong URL, schema or rule raises `ConfigurationError`. With
    `is_standby`, a PostgreSQL database is neither locked nor changed until `take_over`.
    """
    if database_url.startswith(_SQLITE_PREFIX):
        from dejima.backends.sqlite.database import open_sqlite_database

        return open_sqlite_database(alliance, peer_config, get_sqlite_path(database_url), durable=durable)
    if database_url.startswith(("postgresql://", "postgres://")):
        if find_spec("psycopg") is None:
            cause, fix = "the PostgreSQL driver is not installed", "pip install 'dejima-peer[postgres]'"
            raise ConfigurationError(peer_config.file, "database", cause, fix)
        from dejima.backends.postgresql.database import open_postgresql_database

        return open_postgresql_database(
            alliance, peer_config, database_url, durable=durable, is_standby=is_standby
        )
    cause = "the URL has an unsupported scheme"
    raise ConfigurationError(
        peer_config.file, "database", cause, 'write "sqlite:///FILE" or "postgresql://USER@HOST/NAME"'
    )
