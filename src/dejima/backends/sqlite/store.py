"""Applies commits, and stores the applied position, the change feed and idempotency results with them."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import partial
from pathlib import Path
from typing import Any
from uuid import uuid4

import apsw
from msgspec import msgpack

from dejima.backends.sqlite import triggers
from dejima.backends.sqlite.checkpoints import Checkpointer
from dejima.backends.sqlite.connection import wait_while_busy
from dejima.backends.sqlite.damage import is_corruption, mark_corrupt
from dejima.backends.sqlite.direct_changes import replace_views
from dejima.backends.sqlite.expiry import RowExpiry
from dejima.backends.sqlite.indexes import run_migration
from dejima.backends.sqlite.replay import Replayer
from dejima.backends.sqlite.rowids import RowidAllocator
from dejima.backends.sqlite.schema import read_tables, read_view_definitions
from dejima.backends.sqlite.script_state import discard_script_state
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.backends.sqlite.wal_syncs import WalSyncer
from dejima.config.model import Retention
from dejima.engine.absent_members import ABSENT_MEMBER_TABLE
from dejima.engine.commits.feed import add_feed_schema, encode_batch
from dejima.engine.commits.metadata import FEED_SCHEMAS, INSTALLATION_ID, MIGRATION_RECORDS
from dejima.engine.definitions import DefinitionTracker
from dejima.engine.interface import Commit, Operations
from dejima.engine.migrations.sources import check_sources
from dejima.engine.migrations.steps import NewMigration
from dejima.engine.refusals import MAX_RESULT_BYTES
from dejima.engine.table_definitions import TableDefinitionTracker
from dejima.errors import DejimaError, FormatVersionError, StorageError
from dejima.sql.definitions import Table

FORMAT_VERSION = 1
_MAX_UNINDEXED_RESULT_BYTES = 16 * 1024
_CORRECTABLE_ERRORS = (
    apsw.BusyError,
    apsw.ConstraintError,
    apsw.CorruptError,  # Of a full-text index, which the member can rebuild.
    apsw.FullError,
    apsw.MismatchError,
    apsw.SQLError,
)

_SCHEMA_SQL = f"""
CREATE TABLE IF NOT EXISTS dejima_format AS SELECT {FORMAT_VERSION} AS version;
CREATE TABLE IF NOT EXISTS dejima_commits (
    position INTEGER PRIMARY KEY, -- of the last commit of one applied batch
    applied_at REAL NOT NULL,
    end_offset INTEGER NOT NULL, -- the size of all rows ever stored, up to this one
    indexed_position INTEGER NOT NULL, -- the results of the batches up to this one are in dejima_results
    results BLOB, -- msgpack: the (key, result) pairs of a batch after indexed_position
    commits BLOB NOT NULL -- msgpack: the transaction id and the operations of each commit
);
CREATE TABLE IF NOT EXISTS dejima_results (
    id INTEGER PRIMARY KEY, key TEXT NOT NULL UNIQUE, stored_at REAL NOT NULL, result BLOB NOT NULL
);
CREATE TABLE IF NOT EXISTS dejima_receipts (
    id INTEGER PRIMARY KEY, key TEXT NOT NULL, part TEXT NOT NULL, value BLOB NOT NULL,
    stored_at REAL NOT NULL, UNIQUE (key, part)
);
CREATE TABLE IF NOT EXISTS {ABSENT_MEMBER_TABLE} (
    name TEXT PRIMARY KEY, reason TEXT NOT NULL
) WITHOUT ROWID"""
_METADATA_SQL = "CREATE TABLE IF NOT EXISTS dejima_metadata (name TEXT PRIMARY KEY, value BLOB NOT NULL)"
_SET_METADATA_SQL = "INSERT OR REPLACE INTO dejima_metadata VALUES (?, ?)"
_INSERT_BATCH_SQL = "INSERT INTO dejima_commits VALUES (?, ?, ?, ?, ?, ?)"
_INSERT_POSITION_SQL = f"{_INSERT_BATCH_SQL} ON CONFLICT DO NOTHING"
_INSERT_RESULT_SQL = "INSERT OR REPLACE INTO dejima_results (key, stored_at, result) VALUES (?, ?, ?)"
_INSERT_RECEIPT_SQL = "INSERT OR REPLACE INTO dejima_receipts VALUES (NULL, ?, ?, ?, ?)"
_MARK_INDEXED_SQL = """UPDATE dejima_commits SET indexed_position = position
WHERE position = (SELECT max(position) FROM dejima_commits)"""


ScriptContextFactory = Callable[[apsw.Connection], AbstractContextManager[object]]


class BlockedWriteError(StorageError):
    """A write changed nothing, and can succeed once the member removes a lock, a schema change or files."""


class SqliteStore:
    """Implements `CommitStore`. It needs no rules, so a mirror can use it on a snapshot.

    A result first travels in its batch's row and stays in memory, so that it dirties no page of its own.
    """

    def __init__(self, connection: apsw.Connection) -> None:
        with connection:
            connection.execute(_METADATA_SQL)
            if not connection.table_exists("main", "dejima_commits"):
                connection.execute(_SET_METADATA_SQL, (INSTALLATION_ID, uuid4().bytes))
            connection.execute(_SCHEMA_SQL)
            if (version := connection.execute("SELECT version FROM dejima_format").get) != FORMAT_VERSION:
                raise FormatVersionError(connection.filename, version, FORMAT_VERSION)
        self._load_tables(connection)
        self.commit_count = 0
        self._connection = connection
        self._checkpointer: Checkpointer | None = None
        self._syncer: WalSyncer | None = None
        if connection.pragma("journal_mode") == "wal":
            self._checkpointer = Checkpointer(connection, self._wait_while_busy)
            self._syncer = WalSyncer(connection.filename_wal) if connection.pragma("synchronous") else None
        self.is_suspended = False
        """A statement waits in a callback while the event loop runs."""
        self.is_locked = False
        """Another connection has outlasted the busy timeout, so no write waits for it again."""
        self.is_reserved = False
        """The open transaction belongs to the next migration."""
        self.create_script_context: ScriptContextFactory = nullcontext
        """Its result encloses the script within the transaction of `apply_migration`."""
        connection.set_busy_handler(self._wait_while_busy)
        self._execute = connection.cursor().execute
        self._expiry = RowExpiry(connection)
        self._sweep_number: float | None = None
        self._apply_length_limit = connection.limit(apsw.SQLITE_LIMIT_LENGTH, MAX_RESULT_BYTES)
        self.load_state()

    def load_state(self) -> None:
        self._end_offset: int = self._read_last_batch("end_offset")
        self._indexed_position: int = self._read_last_batch("indexed_position")
        sql = """SELECT applied_at, results FROM dejima_commits
                 WHERE position > ? AND results NOTNULL ORDER BY position"""
        self._unindexed_results: dict[str, tuple[str, float, bytes]] = {
            key: (key, applied_at, result)
            for applied_at, encoded in self._fetch_rows(sql, self._indexed_position)
            for key, result in msgpack.decode(encoded)
        }
        self._unindexed_byte_count = 0

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        try:
            try:
                self._commit_batch(commits, position, now)
            except (apsw.ConstraintError, apsw.TooBigError):
                self._commit_without_limits(commits, position, now)
        except apsw.Error as error:
            raise self._build_error(f"applying commits up to {position=}", error) from error
        self.advance_checkpoint()

    def reserve_migration(self, script: str) -> None:
        """Hold the write lock until `apply_migration`. Raise `DejimaError` if `script` fails now."""
        connection = self._connection
        connection.config(apsw.SQLITE_DBCONFIG_ENABLE_FKEY, 0)
        try:
            self.begin_transaction()
            with self._lift_length_limit():
                check_sources(script, lambda name: connection.execute(f"SELECT * FROM {name}"))
                connection.execute("SAVEPOINT dejima_reservation")
                self._run_script(script, is_first_apply=True)
                connection.execute("ROLLBACK TO dejima_reservation; RELEASE dejima_reservation")
            self.is_reserved = True
        except apsw.Error as error:
            raise DejimaError(f"the database refuses it\n  {error}") from None
        finally:
            if connection.in_transaction and not self.is_reserved:
                connection.execute("ROLLBACK")
            connection.config(apsw.SQLITE_DBCONFIG_ENABLE_FKEY, 1)

    def _run_script(self, script: str, *, is_first_apply: bool) -> None:
        triggers.drop_copies(self._connection)
        with discard_script_state(self._connection):
            run_migration(self._connection, script, is_first_apply=is_first_apply)

    def apply_migration(self, commit: Commit, position: int, now: float) -> None:
        connection, is_reserved, self.is_reserved = self._connection, self.is_reserved, False
        connection.config(apsw.SQLITE_DBCONFIG_ENABLE_FKEY, 0)
        try:
            with self._lift_length_limit(), self._open_transaction(is_open=is_reserved):
                self._index_results()
                with self.create_script_context(connection):
                    self._run_script(commit.migration, is_first_apply=isinstance(commit, NewMigration))
                schemas = add_feed_schema(self.get_metadata(FEED_SCHEMAS), position, self.list_tables())
                connection.execute(_SET_METADATA_SQL, (FEED_SCHEMAS, schemas))
                connection.execute(_SET_METADATA_SQL, (MIGRATION_RECORDS, commit.configuration))
                feed, byte_count = encode_batch([commit])
                connection.execute(
                    _INSERT_BATCH_SQL, (position, now, self._end_offset + byte_count, position, None, feed)
                )
        except apsw.Error as error:
            raise self._build_error(f"applying the migration at {position=}", error) from error
        finally:
            connection.config(apsw.SQLITE_DBCONFIG_ENABLE_FKEY, 1)
        self._load_tables(connection)
        self.load_state()

    def _load_tables(self, connection: apsw.Connection) -> None:
        self.tables = read_tables(connection)
        self.index_triggers = triggers.create_replay_copies(connection, self.tables)
        self.rowids = RowidAllocator(connection, self.tables)
        self.replayer = Replayer(connection, self.tables, self.rowids)

    def _commit_without_limits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        connection = self._connection
        # COMMIT misses the repair of a deferred violation by an operation that bypassed foreign keys.
        connection.config(apsw.SQLITE_DBCONFIG_ENABLE_FKEY, 0)
        # The trial has evaluated each check. Another evaluation may differ, or cover an unchanged column.
        connection.pragma("ignore_check_constraints", True)
        try:
            with self._lift_length_limit():
                self._commit_batch(commits, position, now)
        finally:
            connection.pragma("ignore_check_constraints", False)
            connection.config(apsw.SQLITE_DBCONFIG_ENABLE_FKEY, 1)

    @contextmanager
    def _lift_length_limit(self) -> Iterator[None]:
        """A stored row, result or feed entry may be longer than any value that a client's SQL may compute."""
        length_limit = self._connection.limit(apsw.SQLITE_LIMIT_LENGTH, self._apply_length_limit)
        try:
            yield
        finally:
            self._connection.limit(apsw.SQLITE_LIMIT_LENGTH, length_limit)

    def _commit_batch(self, commits: Sequence[Commit], position: int, now: float) -> None:
        execute = self._execute
        with self._open_transaction():
            self.replayer.replay_commits(commits)
            results = [result for commit in commits for result in commit.results]
            feed, byte_count = encode_batch(commits)
            encoded_results = msgpack.encode(results) if results else b""
            end_offset = self._end_offset + byte_count
            is_indexed = self._unindexed_byte_count + len(
                encoded_results
            ) > _MAX_UNINDEXED_RESULT_BYTES or not (results or self._unindexed_results)
            indexing = (position, None) if is_indexed else (self._indexed_position, encoded_results or None)
            execute(
                _INSERT_BATCH_SQL if commits else _INSERT_POSITION_SQL,
                (position, now, end_offset, *indexing, feed),
            )
            if is_indexed:
                self._index_results([(key, now, result) for key, result in results])
            if receipt_rows := [(*row, now) for commit in commits for row in commit.receipt_rows]:
                self._connection.executemany(_INSERT_RECEIPT_SQL, receipt_rows)
        self._end_offset = end_offset
        if is_indexed:
            self._unindexed_results.clear()
            self._indexed_position, self._unindexed_byte_count = position, 0
        elif results:
            self._unindexed_byte_count += len(encoded_results)
            for key, result in results:
                self._unindexed_results[key] = (key, now, result)

    def begin_transaction(self) -> None:
        """Take the write lock, or raise `apsw.BusyError`."""
        if self.is_reserved:
            raise apsw.BusyError("a migration holds the write lock")
        attempt_count = 0
        while self._checkpointer and not self._checkpointer.prepare_write():
            if not self._wait_while_busy(attempt_count):
                raise apsw.BusyError("another process runs a checkpoint")
            attempt_count += 1
        self._execute("BEGIN IMMEDIATE")
        self.is_locked = False

    def _wait_while_busy(self, attempt_count: int) -> bool:
        self.is_suspended = True
        self.is_locked = self.is_locked or not wait_while_busy(attempt_count)
        self.is_suspended = False
        return not self.is_locked

    @contextmanager
    def _open_transaction(self, *, is_open: bool = False) -> Iterator[None]:
        if not is_open:
            self.begin_transaction()
        try:
            yield
            self._execute("COMMIT")
            self.commit_count += 1
        finally:
            if self._connection.in_transaction:
                self._execute("ROLLBACK")

    def advance_checkpoint(self) -> None:
        try:
            if self._checkpointer:
                self._checkpointer.advance_checkpoint()
        except (apsw.BusyError, apsw.FullError):
            return  # The write-ahead log keeps its pages for the next checkpoint.
        except apsw.Error as error:
            raise StorageError(f"a checkpoint of the SQLite database failed: {error}") from error

    def _build_error(self, action: str, error: apsw.Error) -> StorageError:
        if is_corruption(error):
            return mark_corrupt(self._connection.filename, error)
        error_type = BlockedWriteError if isinstance(error, _CORRECTABLE_ERRORS) else StorageError
        return error_type(f"{action} failed: {error}")

    def _index_results(self, new_rows: Sequence[tuple[str, float, bytes]] = ()) -> None:
        if rows := [*self._unindexed_results.values(), *new_rows]:
            self._connection.executemany(_INSERT_RESULT_SQL, rows)
            self._expiry.new_result_count += len(rows)

    def expire_rows(self, now: float, retention: Retention) -> bool:
        """Once per sweep interval, also begin to empty the write-ahead log, which holds old pages."""
        try:
            if self._unindexed_results:
                with self._open_transaction():
                    self._index_results()
                    self._execute(_MARK_INDEXED_SQL)
                self.load_state()
            has_more = self._expiry.expire_rows(now, retention, self._open_transaction)
        except apsw.Error as error:
            raise self._build_error("deleting expired rows", error) from error
        sweep_number = now // retention.sweep_seconds
        if self._checkpointer and self._sweep_number not in (None, sweep_number):
            self._checkpointer.needs_truncation = True
        self._sweep_number = sweep_number
        self.advance_checkpoint()
        return has_more

    def sync_commits(self) -> None:
        """Uses no connection, so it may overlap any other call."""
        if self._syncer:
            self._syncer.sync_log()

    def get_applied_position(self) -> int:
        return int(self._read_last_batch("position"))

    def get_applied_time(self) -> float:
        return float(self._read_last_batch("applied_at"))

    def _read_last_batch(self, column: str) -> Any:
        rows = self._fetch_rows(f"SELECT {column} FROM dejima_commits ORDER BY position DESC LIMIT 1")
        return rows[0][0] if rows else 0

    def get_result(self, idempotency_key: str) -> bytes | None:
        if idempotency_key in self._unindexed_results:
            return self._unindexed_results[idempotency_key][2]
        rows = self._fetch_rows("SELECT result FROM dejima_results WHERE key = ?", idempotency_key)
        return rows[0][0] if rows else None

    def get_metadata(self, name: str) -> bytes:
        rows = self._fetch_rows("SELECT value FROM dejima_metadata WHERE name = ?", name)
        return rows[0][0] if rows else b""

    def set_metadata(self, name: str, value: bytes) -> None:
        try:
            with self._open_transaction():
                self._execute(_SET_METADATA_SQL, (name, value))
        except apsw.Error as error:
            raise self._build_error(f"storing the metadata {name=}", error) from error

    def store_absent_members(self, reasons: Mapping[str, str]) -> bool:
        """See `Database.store_absent_members`."""
        if dict(self._fetch_rows(f"SELECT name, reason FROM {ABSENT_MEMBER_TABLE}")) == reasons:
            return False
        try:
            with self._open_transaction():
                self._execute(f"DELETE FROM {ABSENT_MEMBER_TABLE}")
                self._connection.executemany(
                    f"INSERT INTO {ABSENT_MEMBER_TABLE} VALUES (?, ?)", reasons.items()
                )
        except apsw.Error as error:
            raise self._build_error(f"writing {ABSENT_MEMBER_TABLE}", error) from error
        return True

    def list_tables(self) -> list[Table]:
        return [table.definition for table in self.tables.values()]

    def _fetch_rows(self, sql: str, *parameters: str | int) -> list[Any]:
        try:
            return self._execute(sql, parameters).fetchall()
        except apsw.Error as error:
            raise self._build_error("reading the SQLite database", error) from error

    def create_definition_tracker(self) -> DefinitionTracker:
        replace = partial(replace_views, Path(self._connection.filename))
        return TableDefinitionTracker(SQLITE_SYNTAX, self.list_tables(), self._read_views, replace)

    def change_schema(self, change: Callable[[], None]) -> None:
        change()

    def _read_views(self) -> dict[str, list[str]]:
        try:
            return read_view_definitions(self._connection)
        except apsw.Error as error:
            raise self._build_error("reading the SQLite views", error) from error

    def reserve_keys(self, operations: Operations) -> None:
        self.replayer.reserve_keys(operations)

    def close(self) -> None:
        if self._syncer:
            self._syncer.close()
            # A checkpoint would copy the lost frames of a failed sync. Only recovery verifies checksums.
            self._connection.config(apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, self._syncer.error is not None)
        if self._checkpointer:
            self._checkpointer.close()
        self._syncer = self._checkpointer = None
        self._connection.close()
