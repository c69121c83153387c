"""A mirror in a directory: a copy of the log, and a base snapshot that absorbs its closed segments."""

import hashlib
import logging
import shutil
import subprocess
import sys
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import closing
from pathlib import Path

from msgspec import json

from dejima.backends.sqlite.schema import read_definitions
from dejima.backends.sqlite.snapshots import copy_database, open_snapshot
from dejima.engine.commits.timelines import TimelineHistory
from dejima.errors import StorageError
from dejima.protocol.recovery import recover_state
from dejima.storage.directory import LogDirectory
from dejima.storage.files import replace_file, sync_path
from dejima.storage.interface import Expiry, LogSummary
from dejima.storage.replay import check_ancestor, read_current_records, read_start_position

COMPACTION_SEGMENT_COUNT = 4
RETAINED_SEGMENT_COUNT_WITHOUT_SNAPSHOT = 16
MAX_COPY_RATIO = 2
"""A database at most this many times as large as the closed segments is cheaper to copy than to replay."""
SQLITE_SIDECAR_SUFFIXES = ("-wal", "-shm", "-journal")

logger = logging.getLogger(__name__)


class CompactionError(StorageError):
    """The snapshot could not be advanced, so it has to be stored again."""


class DirectoryMirror(LogDirectory):
    """Implements `Mirror`. `database_path` is the member's SQLite file, if it is on this machine."""

    def __init__(self, path: Path, owner: str, database_path: Path | None = None) -> None:
        super().__init__(path, owner, RETAINED_SEGMENT_COUNT_WITHOUT_SNAPSHOT, archives_segments=True)
        self.snapshot_path = path / "snapshot.db"
        self.staging_path = self.snapshot_path.with_suffix(".staging")
        self.staging_path.unlink(missing_ok=True)
        self._database_path = database_path
        self._executor = ThreadPoolExecutor(1, "mirror-compaction")
        self._compaction: Future[None] | None = None
        self._fold_process: subprocess.Popen[str] | None = None
        self._is_closing = False
        self.is_receiving_snapshot = False
        """While set, no segment is released: the new snapshot may need it."""

    def describe_log(self) -> LogSummary:
        self.wait_for_compaction()
        return super().describe_log()

    def has_snapshot(self) -> bool:
        return self.snapshot_path.exists()

    def describe_snapshot(self) -> str | None:
        self.wait_for_compaction()
        schema_digest = compute_schema_digest(self.snapshot_path)
        if schema_digest is None or (self._compaction is not None and self._compaction.exception()):
            return None
        return schema_digest if is_snapshot_usable(self, self.snapshot_path) else None

    def store_snapshot(self, database_path: Path) -> None:
        self.staging_path.unlink(missing_ok=True)
        copy_database(database_path, self.staging_path)
        self.install_staged_snapshot()

    def start_snapshot(self, database_path: Path) -> Future[None]:
        """Run `store_snapshot` between two compactions, while frames are written."""
        return self._executor.submit(self.store_snapshot, database_path)

    def start_installation(self) -> Future[None]:
        """Like `start_snapshot`, for `install_staged_snapshot`."""
        self._compaction = self._executor.submit(self.install_staged_snapshot)
        return self._compaction

    def install_staged_snapshot(self) -> None:
        install_snapshot(self.staging_path, self.snapshot_path)
        if self._compaction is not None and self._compaction.done():
            self._compaction = None

    def erase_files(self) -> None:
        self.wait_for_compaction()
        super().erase_files()
        for suffix in ("", *SQLITE_SIDECAR_SUFFIXES):
            Path(f"{self.snapshot_path}{suffix}").unlink(missing_ok=True)

    def fetch_snapshot(self, destination: Path) -> None:
        shutil.copyfile(self.snapshot_path, destination)

    def wait_for_compaction(self) -> None:
        if self._compaction is not None:
            wait([self._compaction])

    def close(self) -> None:
        self._is_closing = True
        if self._fold_process is not None:
            self._fold_process.kill()
        self._executor.shutdown()
        super().close()

    def _apply_retention(self) -> None:
        if self.is_receiving_snapshot:
            return
        previous = self._compaction
        if previous is not None and not previous.done():
            if not self._is_sweep():
                return
        elif previous is not None and (error := previous.exception()):
            raise CompactionError(f"cannot advance {self.snapshot_path}: {error}") from error
        closed_segments = self.list_closed_segments()
        if self._database_path is None and not self.has_snapshot():
            super()._apply_retention()
        elif self._expiry and (self._is_sweep() or len(closed_segments) >= COMPACTION_SEGMENT_COUNT):
            self._compaction = self._executor.submit(self._compact_segments, closed_segments, self._expiry)

    def _compact_segments(self, closed_segments: list[int], expiry: Expiry) -> None:
        first_sequences = sorted(set(closed_segments).intersection(self.list_closed_segments()))
        if self._is_closing or not first_sequences:
            return
        paths = [self.get_segment_path(first_sequence) for first_sequence in first_sequences]
        database_path = self._database_path
        if database_path is None:
            self._fold_segments(paths, expiry)
        elif database_path.stat().st_size <= MAX_COPY_RATIO * sum(path.stat().st_size for path in paths):
            self.store_snapshot(database_path)
        else:
            try:
                self._fold_segments(paths, expiry)
            except CompactionError as error:
                if self._is_closing:
                    return
                logger.warning("snapshot_fold_failed", extra={"cause": str(error)})
                self.store_snapshot(database_path)
        self.release_segments(first_sequences)

    def _fold_segments(self, paths: list[Path], expiry: Expiry) -> None:
        """Replay in a child process: a thread would hold the interpreter lock against the write path."""
        arguments = [str(self.snapshot_path), json.encode(expiry).decode(), *map(str, paths)]
        with subprocess.Popen(
            [sys.executable, "-P", "-m", "dejima.storage.snapshot_compaction", *arguments],
            stdin=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            pass_fds=[self.lock_descriptor],
            process_group=0,  # In a new session, Linux would schedule it regardless of its niceness.
        ) as process:
            self._fold_process = process
            assert process.stderr is not None
            last_error_line = process.stderr.read().strip().rpartition("\n")[2]
            if exit_code := process.wait():
                raise CompactionError(f"replay ended with {exit_code=}: {last_error_line}")


def is_snapshot_usable(log: LogDirectory, snapshot_path: Path) -> bool:
    """Return whether `log` is empty or continues the database at `snapshot_path`."""
    if not (segments := log.describe_log().segments):
        return True
    header = recover_state(read_current_records(log)).header
    try:
        with closing(open_snapshot(snapshot_path)) as snapshot:
            check_ancestor(snapshot, header.history if header else TimelineHistory())
            return snapshot.get_applied_position() >= read_start_position(log, segments[0].first_sequence)
    except StorageError:
        return False


def install_snapshot(staging_path: Path, snapshot_path: Path) -> None:
    for suffix in SQLITE_SIDECAR_SUFFIXES:
        Path(f"{snapshot_path}{suffix}").unlink(missing_ok=True)
    sync_path(snapshot_path.parent)
    replace_file(staging_path, snapshot_path)


def compute_schema_digest(database_path: Path) -> str | None:
    """Return a digest of a SQLite file's schema, or None if the file is missing, empty or no database."""
    definitions = read_definitions(database_path)
    return hashlib.sha256(repr(definitions).encode()).hexdigest() if definitions else None
