"""Implements `ScratchProvider` with temporary PostgreSQL servers."""

from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.config.model import PeerConfig
from dejima.config.peer import MANAGED_POSTGRESQL
from dejima.tools import postgresql


def _get_server_directory(directory: Path, peer: PeerConfig) -> Path:
    """A copied schema brings its server's roles, so it cannot share a scratch server."""
    return directory / ("postgresql" if peer.database == MANAGED_POSTGRESQL else f"{peer.name}-postgresql")


def start_server(directory: Path, peer: PeerConfig, cleanup: ExitStack) -> None:
    if not (server_directory := _get_server_directory(directory, peer)).exists():
        cleanup.callback(postgresql.stop_server, server_directory, "immediate")
        postgresql.create_database(server_directory, "postgres", durable=False)


def copy_database(
    directory: Path, peer: PeerConfig, max_bytes: int | None, copies_server_rows: bool
) -> tuple[str, bool]:
    server_directory = _get_server_directory(directory, peer)
    if peer.database in (None, MANAGED_POSTGRESQL):
        return postgresql.create_database(server_directory, peer.name, durable=False), True
    return postgresql.copy_schema(
        peer.database, server_directory, peer.name, copies_rows=copies_server_rows
    ), False


def create_empty_copy(directory: Path, peer: PeerConfig, tables: Iterable[str]) -> tuple[str, PeerConfig]:
    url = postgresql.get_database_url(_get_server_directory(directory, peer), peer.name)
    commands = [f"TRUNCATE {POSTGRESQL_SYNTAX.quote_table(name)} CASCADE;" for name in tables]
    settings_sql = "SET session_replication_role = replica; SET dejima.is_replay = on;"
    postgresql.run_script(url, settings_sql + "".join(commands))
    return url, peer
