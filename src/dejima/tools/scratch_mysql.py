"""Implements `ScratchProvider` with one temporary MySQL server."""

import signal
from collections.abc import Iterable
from contextlib import ExitStack
from pathlib import Path

from dejima.config.model import PeerConfig
from dejima.config.peer import MANAGED_MYSQL
from dejima.errors import DejimaError, StorageError
from dejima.tools import mysql


def start_server(directory: Path, peer: PeerConfig, cleanup: ExitStack) -> None:
    if not (directory / "mysql").exists():
        cleanup.callback(mysql.stop_server, directory / "mysql", signal.SIGKILL)
        mysql.ensure_server(directory / "mysql", mysql.SCRATCH_SETTINGS)


def copy_database(
    directory: Path, peer: PeerConfig, max_bytes: int | None, copies_server_rows: bool
) -> tuple[str, bool]:
    url = mysql.create_member_database(directory / "mysql", peer.name)
    if peer.database in (None, MANAGED_MYSQL):
        return url, True
    from dejima.backends.mysql.copies import copy_database

    try:
        copy_database(peer.database, url, copies_rows=copies_server_rows)
    except StorageError as error:
        fix = "put a mysqld of the same product and version first on PATH"
        raise DejimaError(f"copying the schema of {peer.name} failed: {error}; {fix}") from None
    return url, False


def create_empty_copy(directory: Path, peer: PeerConfig, tables: Iterable[str]) -> tuple[str, PeerConfig]:
    from dejima.backends.mysql.copies import truncate_tables

    url = mysql.create_member_database(directory / "mysql", peer.name)
    truncate_tables(url, set(tables))
    return url, peer
