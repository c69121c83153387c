"""Opens a member's SQLite database."""

from collections.abc import Sequence
from contextlib import ExitStack
from itertools import count
from pathlib import Path

import apsw

from dejima.config.model import Alliance, PeerConfig
from dejima.database.chunks import ChunkList
from dejima.database.column_copies import ColumnCopyRunner
from dejima.database.engine import Engine
from dejima.database.interface import Accepted, Trial
from dejima.database.refusals import TRANSACTION_TOO_LARGE
from dejima.database.sqlite.backend import SqliteBackend
from dejima.database.sqlite.connection import open_writer
from dejima.errors import ConfigurationError, StorageError
from dejima.transactions import Statement

_LIMIT_CODES = (TRANSACTION_TOO_LARGE, "statement_timeout", "result_too_large")

_memory_database_numbers = count()


class SqliteDatabase(Engine):
    def __init__(
        self, connection: apsw.Connection, filename: str, alliance: Alliance, config: PeerConfig
    ) -> None:
        backend = SqliteBackend(connection, filename, config, alliance.settings)
        super().__init__(backend, alliance, config)
        self.connection = connection
        self.define_named_views = backend.define_named_views
        self._sqlite = backend
        if connection.pragma("encoding") == "UTF-8":
            self._execute_steps = ColumnCopyRunner(self._runner, self._executor, self._predictor).run_steps

    def capture_statements(self, statements: Sequence[Statement]) -> Trial:
        backend = self._sqlite
        backend.spilled = ChunkList(self._chunk_rows)
        try:
            trial = self._capture_statements(statements, backend.spilled)
            refusal = trial.steps[0].refusal
            is_lost = backend.spilled is None and not (refusal and refusal.code in _LIMIT_CODES)
        finally:
            backend.spilled = None
        return Trial([Accepted([], {})], trial.locks) if is_lost else trial

    def reload_state(self) -> None:
        """Call this after replacing the contents of `connection`, as a simulated restart does."""
        self._sqlite.reload_state()
        for totals in self._totals:
            totals.forget_groups()


def open_sqlite_database(
    alliance: Alliance, config: PeerConfig, path: Path | None, *, durable: bool
) -> SqliteDatabase:
    """Open or create the database at `path`, or a new one in memory."""
    filename = str(path) if path else f"file:/dejima-{next(_memory_database_numbers)}?vfs=memdb"
    try:
        with ExitStack() as cleanup:
            connection = open_writer(filename, durable=durable, flags=apsw.SQLITE_OPEN_CREATE)
            cleanup.callback(connection.close)
            database = SqliteDatabase(connection, filename, alliance, config)
            cleanup.pop_all()
        return database
    except (apsw.CantOpenError, apsw.NotADBError, apsw.ReadOnlyError, apsw.SQLError) as error:
        cause = f"{filename} cannot be used: {error}"
        fix = "name a writable SQLite file in an existing directory, with a schema that needs no extension"
        raise ConfigurationError(config.file, "database", cause, fix) from None
    except apsw.Error as error:
        raise StorageError(f"opening {filename} failed: {error}") from error
