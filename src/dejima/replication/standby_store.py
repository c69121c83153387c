"""A standby's log, and a thread that keeps its rules compiled and its database current."""

import gc
import logging
import time
from collections.abc import Callable
from contextlib import closing, nullcontext, suppress
from pathlib import Path
from threading import Event, Lock, RLock, Thread

import apsw

from dejima.backends.connect import get_sqlite_path, select_system
from dejima.backends.sqlite.connection import open_connection
from dejima.backends.sqlite.damage import check_marked_database, check_structure
from dejima.backends.sqlite.direct_changes import (
    SchemaVersion,
    get_digest_path,
    read_schema_version,
)
from dejima.backends.sqlite.snapshots import open_snapshot
from dejima.config.launch import PeerLaunch
from dejima.engine import waiting
from dejima.engine.commits.timelines import read_history
from dejima.engine.engine import Engine
from dejima.engine.jobs import CheckServer
from dejima.engine.migrations.unlogged_tables import update_unlogged_tables
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.errors import ConfigurationError, DejimaError, StorageError
from dejima.replication.imported_rows import compute_file_digests, record_digests
from dejima.replication.standby_writes import DirectWriteKeeper
from dejima.storage.directory import LogDirectory
from dejima.storage.files import sync_path
from dejima.storage.follower import LogFollower, read_needed_frames
from dejima.storage.interface import LogFrame
from dejima.storage.mirror import CompactionError, compute_schema_digest, is_snapshot_usable
from dejima.storage.replacement import install_database, replace_database
from dejima.storage.retention_clock import StandbyClock

APPLY_INTERVAL_SECONDS = 0.025
BACKLOG_INTERVAL_SECONDS = 0.001
CHECK_INTERVAL_SECONDS = 0.5
SERVER_CHECK_INTERVAL_SECONDS = 2.0
UNBLOCK_INTERVAL_SECONDS = 0.1
MAX_STEP_FRAME_COUNT = 256

logger = logging.getLogger(__name__)


class _FailingWaiter(waiting.Waiter):
    """Ends the repetition of a blocked apply: a standby gets a new database instead."""

    def __init__(self, database: ManagedDatabase) -> None:
        self._database = database

    def sleep(self, seconds: float) -> None:
        if self._database.is_open and (problem := self._database.adapter.get_problem()):
            raise StorageError(problem)
        super().sleep(seconds)


class StandbyStore:
    """Stands in for a `DirectoryMirror`. On PostgreSQL, the primary applies the commits for all replicas."""

    def __init__(
        self, log: LogDirectory, database: ManagedDatabase, get_launch: Callable[[], PeerLaunch]
    ) -> None:
        self.log = log
        self.describe_log, self.get_segment_path = log.describe_log, log.get_segment_path
        self.archive, self.list_archived_segments = log.archive, log.list_archived_segments
        self.on_failure: Callable[[Exception], object] = lambda error: None
        """Called on another thread. After a `DejimaError`, the database has to be stored again."""
        self.is_warm = False
        """A promotion would have neither rules to compile nor a backlog to apply."""
        self.max_position: int | None = None
        """If set, no frame is applied once the database has reached it."""
        self._database = database
        self._get_launch = get_launch
        self._path = get_sqlite_path(get_launch().database_url)
        self.snapshot_path = self._path or Path()
        self.staging_path = Path(f"{self._path}.staging")
        self._keeper = DirectWriteKeeper(database, self.snapshot_path, self.staging_path)
        self._database_lock = RLock()
        self._append_lock = Lock()
        self._clock: StandbyClock | None = None
        """Set while the log is known to be the primary's."""
        self._follower: LogFollower | None = None
        self._synced_sequence = -1
        """The database durably has the frames before this one."""
        self._durable_position = 0
        """The primary has applied the commits up to here, so their frames are durable."""
        self._checkpoint_sequence = 0
        self._checked_frame_count = 0
        self._next_check_time = self._next_compile_time = 0.0
        self._compiled: tuple[object, object] = None, None
        self._is_damaged = self._is_scanned = False
        self._stop_event = Event()
        self._thread = Thread(target=self._follow_log, name="standby-apply")
        self._thread.start()

    def write_frame(self, frame: LogFrame) -> None:
        with self._append_lock:
            with (
                nullcontext()
                if self._synced_sequence >= self._checkpoint_sequence
                else self.log.pin_segments()
            ):
                self.log.write_frame(frame)
            if frame.is_checkpoint:
                self._checkpoint_sequence = frame.sequence
            if self._follower is not None:
                self._follower.payloads.append(frame.payload)

    def install_segment(self, first_sequence: int, payloads: list[bytes]) -> None:
        self._suspend_following()
        self.log.install_segment(first_sequence, payloads)

    def retain_segments(self, first_sequences: list[int]) -> None:
        self._suspend_following()
        self.log.retain_segments(first_sequences)

    def start_following(self, retention_time: float) -> None:
        """Apply the log, which has become that of a primary whose `RetentionClock` shows `retention_time`."""
        self._clock = StandbyClock(retention_time)

    def record_contact(self) -> None:
        """The primary runs, so its results and feed entries age."""
        if clock := self._clock:
            clock.record_contact()

    def has_database(self) -> bool:
        """Return False if this replica's SQLite file is missing or known to be corrupt."""
        try:
            if self._path is not None:
                check_marked_database(str(self._path))
                with closing(open_connection(str(self._path), apsw.SQLITE_OPEN_READWRITE)) as connection:
                    return bool(connection.pragma("schema_version")) and not self._is_damaged
        except (StorageError, apsw.Error):
            return False
        return True

    def describe_snapshot(self) -> str | None:
        path = self.snapshot_path
        is_usable = self.has_database() and (self._follower or is_snapshot_usable(self.log, path))
        return compute_schema_digest(path) if is_usable else None

    def describe_schema(self, position: int) -> SchemaVersion | None:
        """Return None unless the database is intact and the log continues it."""
        if position:
            self._wait_for_position(position)
        with suppress(StorageError):
            if self.log.next_sequence and self.describe_snapshot() is not None:
                return read_schema_version(self.snapshot_path)
        return None

    def install_staged_snapshot(self) -> None:
        """A file with another schema or history may have rows that no other replica has, so it is kept."""

        def prepare_overwrite() -> None:
            try:
                self._keeper.keep_uncopied_rows(is_export=False, has_indexes=True)
            finally:
                self._close_database()

        digests = compute_file_digests(self.staging_path)
        sync_path(self.staging_path)
        with self._database_lock:
            if not (is_following := self._clock is not None):
                self._close_database()
            try:
                if is_following or _is_continued(self.snapshot_path, self.staging_path):
                    install_database(self.staging_path, self.snapshot_path, prepare_overwrite)
                elif path := replace_database(self.snapshot_path, self.staging_path.replace):
                    cause = f"it is corrupt, or differs from the primary's in schema or history; see {path}"
                    logger.warning("database_replaced", extra={"cause": cause})
                get_digest_path(self.snapshot_path).unlink(missing_ok=True)
                record_digests(self.snapshot_path, digests)
            except StorageError as error:  # Such as the write lock of a direct connection.
                raise CompactionError(str(error)) from error
            self._is_damaged, self._is_scanned = False, True

    def install_staged_tables(self, position: int, *, is_exact: bool) -> None:
        """The commits up to `position` may have written those tables, so they must precede the import."""
        self.max_position = position if is_exact else None
        try:
            self._wait_for_position(position)
            with self._database_lock:
                if position < self._database.schema_position:
                    raise StorageError(f"the managed tables may have changed since {position=}")
                if is_exact and position != self._database.position:
                    raise StorageError(f"this standby has applied commits after {position=}")
                self._keeper.import_tables(has_indexes=is_exact)
        finally:
            self.max_position = None
            self.staging_path.unlink()

    def _wait_for_position(self, position: int) -> None:
        """Raise `StorageError` unless the database can reach `position` with the frames that are here."""
        self._durable_position = position
        while True:
            with self._database_lock:
                follower = self._follower
                if follower is not None and self._database.position >= position:
                    return
                if self._clock is None or self._stop_event.is_set() or (follower and not follower.payloads):
                    raise StorageError(f"this standby has not reached {position=}")
            time.sleep(APPLY_INTERVAL_SECONDS)

    def stop_for_promotion(self) -> None:
        """End the thread, whose compilation may be waiting for a table lock of the former primary."""
        self._stop_event.set()
        self._thread.join(UNBLOCK_INTERVAL_SECONDS)
        while self._path is None and self._thread.is_alive():
            url = self._get_launch().database_url
            with suppress(StorageError):
                select_system(url).unblock_standby(url)
            self._thread.join(UNBLOCK_INTERVAL_SECONDS)

    def stop_following(self) -> LogFollower | None:
        """End the thread, and return its progress. The database stays open."""
        self._stop_event.set()
        self._thread.join()
        if not self.has_database():
            self._close_database()
        return self._follower

    def _suspend_following(self) -> None:
        self._clock, self._durable_position = None, 0
        with self._database_lock, self._append_lock:
            self._follower, self.is_warm, self._synced_sequence = None, False, -1

    def _close_database(self) -> None:
        with self._append_lock:
            self._follower, self.is_warm, self._synced_sequence = None, False, -1
        self._database.close()

    def _follow_log(self) -> None:
        waiting.replace_waiter(_FailingWaiter(self._database))
        if self._path is not None:
            self._database.create_migration_context = self._keeper.track_migration
        interval_seconds = APPLY_INTERVAL_SECONDS
        while not self._stop_event.wait(interval_seconds):
            with self._database_lock:
                try:
                    if clock := self._clock:
                        self._database.read_time = clock.read_time
                        self._run_step(clock.read_time())
                except Exception as error:
                    self._clock, self._is_damaged = None, self._path is not None
                    self.on_failure(error)
                    self._close_database()
            has_backlog = self._path and self._clock and not self.is_warm
            interval_seconds = BACKLOG_INTERVAL_SECONDS if has_backlog else APPLY_INTERVAL_SECONDS
        self._database.create_migration_context = nullcontext

    def _run_step(self, now: float) -> None:
        is_check_due = time.monotonic() >= self._next_check_time
        if is_check_due:
            self._next_check_time = time.monotonic() + CHECK_INTERVAL_SECONDS
        if self._path is None:
            return self._follow_server() if is_check_due or not self._follower else None
        self._compile_rules()
        follower = self._follower or self._read_log(self._database.position)
        frame_count = follower.count_durable_frames()
        if not frame_count and self._database.position < self._durable_position:
            frame_count = min(1, len(follower.payloads))
        if (max_position := self.max_position) is not None:
            for _ in range(min(frame_count, MAX_STEP_FRAME_COUNT)):
                if self._database.position < max_position:
                    follower.replay_frames(1, self._database, now)
        elif frame_count:
            follower.replay_frames(min(frame_count, MAX_STEP_FRAME_COUNT), self._database, now)
        self.is_warm = frame_count <= MAX_STEP_FRAME_COUNT
        if is_check_due:
            if (header := follower.state.header) is not None:
                with suppress(StorageError):  # This replica's own files guard tables before or after the log.
                    update_unlogged_tables(self._database, (), header.table_versions)
            self._database.sync_commits()
            self._release_frames(follower)
            self._check_database()
            self._database.run_job(CheckServer())
            if problem := self._database.adapter.get_problem():
                raise StorageError(problem)

    def _follow_server(self) -> None:
        """Stay one interval behind the log, because a promotion has to apply what the primary had not."""
        follower = self._follower or self._read_log(2**63)
        follower.replay_frames(min(self._checked_frame_count, follower.count_durable_frames()))
        self._checked_frame_count = follower.count_durable_frames()
        self._release_frames(follower)
        database = self._database
        if time.monotonic() >= self._next_compile_time:
            self._next_compile_time = time.monotonic() + SERVER_CHECK_INTERVAL_SECONDS
            if database.is_open and not database.has_current_schema():
                self.is_warm = False
                database.close()
            with suppress(DejimaError):  # The primary reports the problems of the shared server.
                self._compile_rules()
        self.is_warm = database.is_open

    def _release_frames(self, follower: LogFollower) -> None:
        with self._append_lock:
            self._synced_sequence = self.log.next_sequence - len(follower.payloads)

    def _read_log(self, position: int) -> LogFollower:
        """Begin at the last checkpoint that `position` has reached."""
        with self._append_lock:
            follower = self._follower = LogFollower()
            self._checked_frame_count = 1
            end_sequence = self.log.next_sequence
            self._checkpoint_sequence = max(0, end_sequence - 1)
        follower.payloads.extendleft(reversed(read_needed_frames(self.log, position, end_sequence)))
        return follower

    def _compile_rules(self) -> None:
        """Compile this replica's files at the start, after their reload and after a migration."""
        database, launch = self._database, self._get_launch()
        if not database.is_open:
            self._check_database()
            database.open_handle()
        if launch is not self._compiled[0] or database.adapter is not self._compiled[1]:
            with suppress(ConfigurationError):  # The log decides which shares are in effect.
                database.install_shares(launch.alliance, launch.peer)
            self._compiled = launch, database.adapter
            if isinstance(database.adapter, Engine):
                database.adapter.analyze_shares()
            gc.unfreeze()
            gc.collect()
            gc.freeze()

    def _check_database(self) -> None:
        if not self.has_database():
            raise StorageError(f"the database {self._path} is missing or corrupt")
        if self._path and not self._is_scanned:
            self._is_scanned = True
            Thread(target=_mark_if_corrupt, args=(str(self._path),), daemon=True).start()


def _is_continued(path: Path, new_path: Path) -> bool:
    """Return whether the file at `new_path` has the schema and all commits of that at `path`."""
    with suppress(StorageError):
        if read_schema_version(path) == read_schema_version(new_path):
            with closing(open_snapshot(path)) as old, closing(open_snapshot(new_path)) as new:
                position = old.get_applied_position()
                is_ancestor = read_history(new).has_state(read_history(old), position)
                return is_ancestor and position <= new.get_applied_position()
    return False


def _mark_if_corrupt(filename: str) -> None:
    with (
        suppress(StorageError, apsw.Error),
        closing(open_connection(filename, apsw.SQLITE_OPEN_READONLY)) as connection,
    ):
        check_structure(connection, filename)
