"""Opens a member's SQLite database."""

import logging
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, suppress
from functools import partial
from itertools import count
from pathlib import Path

import apsw

from dejima.backends.sqlite.backend import SqliteBackend
from dejima.backends.sqlite.connection import open_writer
from dejima.backends.sqlite.damage import check_marked_database, is_corruption, is_marked, mark_corrupt
from dejima.backends.sqlite.guards import has_guards, install_guards
from dejima.backends.sqlite.store import BlockedWriteError
from dejima.backends.sqlite.table_images import install_sqlite_image, read_sqlite_tables
from dejima.config.model import Alliance, PeerConfig, Retention
from dejima.engine import waiting
from dejima.engine.adapter import Adapter
from dejima.engine.chunks.encoding import ChunkList
from dejima.engine.copies.table_images import ImagePart, TableImage
from dejima.engine.definitions import DefinitionTracker
from dejima.engine.interface import Accepted, Commit, Step, StepResult, Trial, TrialRequest
from dejima.engine.jobs import ReserveTables
from dejima.engine.migrations.unlogged_tables import parse_unlogged_marker, update_unlogged_tables
from dejima.engine.refusals import TRANSACTION_TOO_LARGE, StepError
from dejima.engine.steps.column_copies import ColumnCopyRunner
from dejima.errors import ConfigurationError, StorageError, TablesLockedError
from dejima.model.changes import Row, merge_locks
from dejima.model.transactions import Statement

_LIMIT_CODES = (TRANSACTION_TOO_LARGE, "statement_timeout", "result_too_large")

_APPLY_RETRY_SECONDS = 0.05
_LONG_TRIAL_OPERATION_COUNT = 250

_memory_database_numbers = count()

logger = logging.getLogger(__name__)


class SqliteDatabase(Adapter):
    retryable_error_type = BlockedWriteError
    can_reopen_reserved = False

    def __init__(
        self, connection: apsw.Connection, filename: str, alliance: Alliance, config: PeerConfig
    ) -> None:
        is_first_start = not has_guards(connection)
        backend = SqliteBackend(connection, filename, config, alliance.settings)
        super().__init__(backend, alliance, config)
        self.connection = connection
        self.define_named_views = backend.define_named_views
        self._path = Path(filename)
        self.sqlite_store = backend.store
        self._sqlite = backend
        backend.formats.register_views(self.views.values())
        try:
            backend.formats.check_installation(config.file, is_first_start=is_first_start)
        except ConfigurationError:  # The member must be able to convert the column.
            install_guards(connection, (), config.name)
            raise
        backend.formats.on_locks = lambda locks: merge_locks(self._executor.locks, locks)
        self._apply_problem = ""
        if connection.pragma("encoding") == "UTF-8":
            self._copy_runner = ColumnCopyRunner(self._runner, self._executor, self._predictor)
            self._execute_steps = self._run_steps

    def _run_steps(self, steps: Sequence[Step]) -> list[StepResult]:
        runner = self._runner if self._sqlite.schema.has_new_index_expression else self._copy_runner
        return runner.run_steps(steps)

    def run_trials(self, requests: Sequence[TrialRequest]) -> list[Trial]:
        """The writes of a session stay in the database until other work needs the connection."""
        if not requests:
            self._release_connection()
        if not requests or requests[-1].connection_id is None:
            trials = super().run_trials(requests)
            for trial in trials:
                if trial.steps and len(trial.steps[0].operations) >= _LONG_TRIAL_OPERATION_COUNT:
                    waiting.sleep(0)  # The event loop runs before the next chunk of a large transaction.
            return trials
        trials = super().run_trials(requests[:-1])
        self._sqlite.keeps_trial_open = True
        try:
            return trials + super().run_trials(requests[-1:])
        finally:
            self._sqlite.keeps_trial_open = False

    def _release_connection(self) -> None:
        if self._sqlite.operations:
            self._sqlite.end_trial()
            for totals in self._totals:
                totals.follow_trial()

    def scan_shared_table(self, group: str, table: str) -> Iterator[Row]:
        self._release_connection()
        return super().scan_shared_table(group, table)

    def close(self) -> None:
        """If a stopping peer has abandoned a statement, only the end of the process can roll it back."""
        if not self._sqlite.store.is_suspended:
            self._release_connection()
            super().close()

    def apply_commits(self, commits: Sequence[Commit], position: int, now: float) -> None:
        self._repeat_while_blocked(partial(super().apply_commits, commits, position, now))
        self._sqlite.formats.record_commits(commits)

    def apply_migration(self, commit: Commit, position: int, now: float) -> None:
        self._repeat_while_blocked(partial(super().apply_migration, commit, position, now))

    def _repeat_while_blocked(self, apply: Callable[[], None]) -> None:
        """A decided commit cannot be refused, so wait until the member has removed the cause."""
        self._release_connection()
        while True:
            try:
                apply()
            except BlockedWriteError as error:
                if str(error) != self._apply_problem:
                    logger.warning("apply_blocked", extra={"cause": str(error)})
                self._apply_problem = str(error)
            else:
                self._apply_problem = ""
                return
            waiting.sleep(_APPLY_RETRY_SECONDS)

    def check_server(self) -> None:
        """Also checkpoint what other connections wrote, and stop if a reader has met corruption."""
        if self._sqlite.store.is_reserved:
            return
        with suppress(StepError):  # `get_problem` reports the cause.
            self._sqlite.begin_trial(())
        self._sqlite.end_trial()
        self._sqlite.store.advance_checkpoint()
        if is_marked(filename := self.connection.filename):
            waiting.run_in_thread(partial(check_marked_database, filename))

    def expire_rows(self, now: float, retention: Retention) -> bool:
        self._release_connection()
        try:
            return super().expire_rows(now, retention)
        except BlockedWriteError:
            return True

    def store_absent_members(self, reasons: Mapping[str, str]) -> bool:
        if self.sqlite_store.is_reserved:
            raise BlockedWriteError("the write lock is reserved for a migration")
        self._release_connection()
        return self.sqlite_store.store_absent_members(reasons)

    def get_outside_version(self) -> str:
        return f"{self._sqlite.schema.version} {self._sqlite.outside_commit_count}"

    def get_problem(self) -> str:
        if self._sqlite.store.is_locked:
            return "another connection holds the write lock of the SQLite database"
        return self._apply_problem or self._sqlite.schema.problem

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

    def has_current_schema(self) -> bool:
        self._sqlite.schema.check_schema()
        return not self._sqlite.schema.problem

    def take_over(self) -> bool:
        with suppress(apsw.Error):
            self.reload_state()
            return self.has_current_schema()
        return False

    def create_definition_tracker(self) -> DefinitionTracker:
        return self.sqlite_store.create_definition_tracker()

    def read_image_parts(self, url: str, names: Collection[str]) -> Iterable[ImagePart]:
        return read_sqlite_tables(self._path, names)

    def install_image(self, url: str, image: TableImage) -> None:
        install_sqlite_image(self._path, image)

    def reserve_tables(self, url: str, config: PeerConfig, job: ReserveTables) -> None:
        """The adapter keeps the write lock of the whole database."""
        update_unlogged_tables(self, parse_unlogged_marker(job.script), ())
        self.sqlite_store.reserve_migration(job.script)

    def reload_state(self) -> None:
        """Call this after replacing the contents of `connection`, as a simulated restart does."""
        self._sqlite.reload_state()
        with suppress(StepError):  # After a schema change, the adapter is opened again.
            self._sqlite.formats.scan_undecided_columns()
        for totals in self._totals:
            totals.forget_groups()


def open_sqlite_database(
    alliance: Alliance, config: PeerConfig, path: Path | None, *, durable: bool
) -> SqliteDatabase:
    """Open or create the database at `path`, or a new one in memory."""
    filename = str(path) if path else f"file:/dejima-{next(_memory_database_numbers)}?vfs=memdb"
    try:
        check_marked_database(filename)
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
        if isinstance(error, apsw.BusyError) and config.is_serving:
            raise TablesLockedError.from_file(config.file) from None
        if is_corruption(error):
            raise mark_corrupt(filename, error) from error
        raise StorageError(f"opening {filename} failed: {error}") from error
