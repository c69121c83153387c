"""Disposable equivalents of members' databases."""

from collections.abc import Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

import apsw
from msgspec import Struct, structs

from dejima.backends.connect import MEMORY_URL, get_sqlite_path, open_database
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.backends.sqlite.connection import open_writer
from dejima.backends.sqlite.installation import create_schema
from dejima.backends.sqlite.schema import DEFINITIONS_SQL
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.config.model import Alliance, PeerConfig
from dejima.config.peer import MANAGED_POSTGRESQL, SQLITE_PREFIX
from dejima.engine.adapter import Adapter
from dejima.errors import ConfigurationError
from dejima.sql.tokens import is_blank
from dejima.tools import postgresql


class ScratchSpace(Struct, frozen=True):
    """Several processes can use it, each for other peers."""

    alliance: Alliance
    directory: Path

    def open_copy(
        self, peer: PeerConfig, max_bytes: int | None, *, copies_server_rows: bool = False
    ) -> tuple[Adapter, bool]:
        """Return a copy of the database of `peer`, and whether it has the rows.

        It lacks those of a SQLite database above `max_bytes` and, unless `copies_server_rows`, of a
        member's own PostgreSQL server.
        """
        server_directory = self.get_server_directory(peer)
        if peer.database == MANAGED_POSTGRESQL:
            return self._open_url(
                peer, postgresql.create_database(server_directory, peer.name, durable=False)
            ), True
        if peer.database and _uses_postgresql(peer):
            return self._open_url(
                peer,
                postgresql.copy_schema(
                    peer.database, server_directory, peer.name, copies_rows=copies_server_rows
                ),
            ), False
        file = self.directory / f"{peer.name}.db"
        if _copy_sqlite_rows(peer, file, max_bytes):
            return self._open_url(peer, f"{SQLITE_PREFIX}{file}"), True
        return self.open_empty_copy(peer, ()), False

    def open_empty_copy(self, peer: PeerConfig, tables: Iterable[str]) -> Adapter:
        """Return a copy in which at least `tables` are empty. The result of `open_copy` must be closed."""
        if not _uses_postgresql(peer):
            return self._open_url(
                structs.replace(peer, schema_sql=_read_sqlite_definitions(peer)), MEMORY_URL
            )
        url = postgresql.get_database_url(self.get_server_directory(peer), peer.name)
        commands = [f"TRUNCATE {POSTGRESQL_SYNTAX.quote_table(name)} CASCADE;" for name in tables]
        settings_sql = "SET session_replication_role = replica; SET dejima.is_replay = on;"
        postgresql.run_script(url, settings_sql + "".join(commands))
        return self._open_url(peer, url)

    def get_server_directory(self, peer: PeerConfig) -> Path:
        """A copied schema brings its server's roles, so it cannot share a scratch server."""
        return self.directory / (
            "postgresql" if peer.database == MANAGED_POSTGRESQL else f"{peer.name}-postgresql"
        )

    def _open_url(self, peer: PeerConfig, url: str) -> Adapter:
        return open_database(self.alliance, peer, url, durable=False)


@contextmanager
def create_scratch_space(alliance: Alliance, peers: Iterable[PeerConfig]) -> Iterator[ScratchSpace]:
    with ExitStack() as cleanup:
        space = ScratchSpace(
            alliance, Path(cleanup.enter_context(TemporaryDirectory(prefix="dejima-check-")))
        )
        for directory in set(map(space.get_server_directory, filter(_uses_postgresql, peers))):
            cleanup.callback(postgresql.stop_server, directory, "immediate")
            postgresql.create_database(directory, "postgres", durable=False)
        yield space


def _uses_postgresql(peer: PeerConfig) -> bool:
    return peer.database is not None and not peer.database.startswith(SQLITE_PREFIX)


@contextmanager
def _open_sqlite_source(peer: PeerConfig) -> Iterator[apsw.Connection | None]:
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


def _copy_sqlite_rows(peer: PeerConfig, file: Path, max_bytes: int | None) -> bool:
    """Create the member's database in `file`. Return False if it would exceed `max_bytes`."""
    with _open_sqlite_source(peer) as source:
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


def _read_sqlite_definitions(peer: PeerConfig) -> str:
    """Return a script that creates the member's schema without its rows."""
    with _open_sqlite_source(peer) as source:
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
