"""Makes a peer's log, mirror and database agree before the peer uses them."""

import logging
from collections.abc import Callable
from pathlib import Path

from dejima.database.interface import CommitStore
from dejima.errors import LogGapError, StorageError
from dejima.storage.files import create_directory, replace_file, sync_path
from dejima.storage.interface import LogCopy, Mirror
from dejima.storage.log import list_segments, reconcile_copies, repair_copy
from dejima.storage.mirror import SQLITE_SIDECAR_SUFFIXES, compute_schema_digest
from dejima.storage.replay import replay_closed_segments

logger = logging.getLogger(__name__)


def recover_database(
    local: LogCopy,
    mirror: Mirror | None,
    database_path: Path | None,
    open_database: Callable[[], CommitStore],
) -> CommitStore:
    """Repair whichever part is old, empty or corrupt, and return a database that the last segment continues.

    `database_path` is None unless the database is a SQLite file. A crash at any point loses nothing.
    """
    mirror_frame_lag = reconcile_copies(local, mirror) if mirror is not None else 0
    # Position 0 on a replaced disk may be a new database, not the initial one that the log continues.
    min_position = 1 if database_path is not None and mirror_frame_lag < -1 else 0
    if database_path is not None and compute_schema_digest(database_path) is None:
        has_snapshot = mirror is not None and mirror.describe_snapshot() is not None
        if has_snapshot or list_segments(local):
            _restore_database(mirror, database_path, "is missing, empty or corrupt")
            min_position = 0
    try:
        database = _open_and_replay(open_database, mirror or local, min_position)
    except LogGapError:
        if database_path is None:
            raise
        _restore_database(mirror, database_path, "is older than the log")
        database = _open_and_replay(open_database, mirror or local)
    try:
        _refresh_snapshot(mirror, database_path, mirror_frame_lag)
    except BaseException:
        database.close()
        raise
    return database


def resynchronize_mirror(local: LogCopy, mirror: Mirror, database_path: Path | None) -> None:
    """Bring a mirror process that has come back up to date with a running peer."""
    mirror_frame_lag = local.describe_log().next_sequence - mirror.describe_log().next_sequence
    if mirror_frame_lag < 0:
        raise StorageError("the mirror is ahead of this running peer: another process is using its identity")
    repair_copy(local, mirror, "mirror")
    _refresh_snapshot(mirror, database_path, mirror_frame_lag)


def _open_and_replay(
    open_database: Callable[[], CommitStore], copy: LogCopy, min_position: int = 0
) -> CommitStore:
    database = open_database()
    try:
        if database.get_applied_position() < min_position:
            raise LogGapError(f"the database is below {min_position=}")
        replay_closed_segments(copy, database)
    except BaseException:
        database.close()
        raise
    return database


def _restore_database(mirror: Mirror | None, database_path: Path, cause: str) -> None:
    if mirror is None or mirror.describe_snapshot() is None:
        raise LogGapError(
            f"the database {database_path} {cause}, and no mirror has a usable snapshot; "
            "attach the mirror, or restore a newer backup of the database"
        )
    replace_database(database_path, mirror.fetch_snapshot)
    logger.warning("database_restored", extra={"cause": f"the database {cause}"})


def replace_database(database_path: Path, write_copy: Callable[[Path], object]) -> None:
    """Install the file that `write_copy` creates. The old files are kept, with `.replaced` in their names."""
    create_directory(database_path.parent)
    staging_path = Path(f"{database_path}.restoring")
    write_copy(staging_path)
    for suffix in ("", *SQLITE_SIDECAR_SUFFIXES):
        path, replaced_path = Path(f"{database_path}{suffix}"), Path(f"{database_path}.replaced{suffix}")
        if path.exists():
            path.replace(replaced_path)
    sync_path(database_path.parent)
    replace_file(staging_path, database_path)


def _refresh_snapshot(mirror: Mirror | None, database_path: Path | None, mirror_frame_lag: int) -> None:
    """A crash leaves the mirror at most one frame behind. One that lacked more was detached or replaced."""
    if mirror is None or database_path is None:
        return
    if mirror_frame_lag > 1 or mirror.describe_snapshot() != compute_schema_digest(database_path):
        mirror.store_snapshot(database_path)
        logger.info("snapshot_stored")
