"""Implements `ScratchProvider` with files, and with databases in memory."""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import apsw
from msgspec import structs

from dejima.backends.connect import MEMORY_URL, get_sqlite_path
from dejima.backends.sqlite.connection import open_writer
from dejima.backends.sqlite.installation import create_schema
from dejima.backends.sqlite.schema import DEFINITIONS_SQL
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.config.model import PeerConfig
from dejima.config.peer import SQLITE_PREFIX
from dejima.errors import ConfigurationError
from dejima.sql.tokens import is_blank


def start_server(directory: Path, peer: PeerConfig, cleanup: ExitStack) -> None:
    """SQLite needs none."""


def copy_database(
    directory: Path, peer: PeerConfig, max_bytes: int | None, copies_server_rows: bool
) -> tuple[str, bool] | None:
    file = directory / f"{peer.name}.db"
    return (f"{SQLITE_PREFIX}{file}", True) if _copy_rows(peer, file, max_bytes) else None


def create_empty_copy(directory: Path, peer: PeerConfig, tables: Iterable[str]) -> tuple[str, PeerConfig]:
    return MEMORY_URL, structs.replace(peer, schema_sql=_read_definitions(peer))


@contextmanager
def _open_source(peer: PeerConfig) -> Iterator[apsw.Connection | None]:
    """Yield a read-only connection to the member's database, or None if schema.sql has yet to create it."""
    path = get_sqlite_path(peer.database or MEMORY_URL)
    if path is None or not path.exists():
        yield None
        return
    try:
        with closing(apsw.Connection(str(path), flags=apsw.SQLITE_OPEN_READONLY)) as source:
            source.set_busy_timeout(10_000)
            yield source if source.execute("SELECT count(*) FROM sqlite_schema").get else None
    except apsw.Error as error:
        cause = f"cannot read {path}: {error}"
        raise ConfigurationError(peer.file, "database", cause, "name a readable SQLite database") from error


def _copy_rows(peer: PeerConfig, file: Path, max_bytes: int | None) -> bool:
    """Create the member's database in `file`. Return False if it would exceed `max_bytes`."""
    with _open_source(peer) as source:
        if source is not None:
            if max_bytes and source.pragma("page_count") * source.pragma("page_size") > max_bytes:
                return False
            with (
                closing(apsw.Connection(str(file))) as target,
                target.backup("main", source, "main") as backup,
            ):
                backup.step()
            return True
    with closing(open_writer(str(file), durable=False, flags=apsw.SQLITE_OPEN_CREATE)) as target:
        if max_bytes:
            target.pragma("max_page_count", max_bytes // target.pragma("page_size"))
        try:
            create_schema(target, peer)
        except apsw.FullError:
            return False
    return True


def _read_definitions(peer: PeerConfig) -> str:
    """Return a script that creates the member's schema without its rows."""
    with _open_source(peer) as source:
        if source is not None:
            return "\n;".join(sql for (sql,) in source.execute(DEFINITIONS_SQL))
    statements: list[list[str]] = [[]]
    for token in SQLITE_SYNTAX.split_tokens(peer.schema_sql or ""):
        if statements[-1] or not is_blank(token):
            statements[-1].append(token)
        if token == ";" and apsw.complete("".join(statements[-1])):
            statements.append([])
    keywords = ("CREATE", "ALTER", "DROP")
    return "\n".join("".join(tokens) for tokens in statements if tokens and tokens[0].upper() in keywords)
