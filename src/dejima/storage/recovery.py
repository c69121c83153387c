"""Makes a peer's log, mirror and database agree before the peer uses them."""

import logging
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

from dejima.backends.sqlite.damage import CorruptDatabaseError
from dejima.backends.sqlite.snapshots import open_snapshot
from dejima.engine.commits.timelines import TimelineHistory
from dejima.engine.interface import CommitStore
from dejima.errors import LogGapError
from dejima.protocol.recovery import RecoveredState, recover_state
from dejima.storage.follower import LogFollower
from dejima.storage.interface import LogCopy, Mirror
from dejima.storage.log import list_segments, reconcile_copies
from dejima.storage.merged_log import merge_copies
from dejima.storage.mirror import compute_schema_digest
from dejima.storage.replacement import replace_database
from dejima.storage.replay import (
    adopt_header,
    check_ancestor,
    read_current_records,
    replay_segments,
)
from dejima.storage.retention_clock import RetentionClock
from dejima.storage.segments import CorruptLogError
from dejima.storage.table_definitions import write_definitions
from dejima.storage.unmanaged_tables import refuse_outdated_tables

logger = logging.getLogger(__name__)


class Recovery(NamedTuple):
    database: CommitStore
    """Has every commit of the log."""
    state: RecoveredState
    clock: RetentionClock
    is_restored: bool = False
    """The database was replaced with the mirror's snapshot."""
    was_mirror_current: bool = False
    """The mirror had every durable record of the local log, so it would also have any later one."""


def recover_database(
    local: LogCopy,
    mirror: Mirror | None,
    database_path: Path | None,
    open_database: Callable[[], CommitStore],
    follower: LogFollower | None = None,
    standbys: Sequence[Mirror] = (),
    prepare_snapshot: Callable[[Path], None] = lambda path: None,
) -> Recovery:
    """Repair whichever part is old, empty or corrupt. A crash at any point loses nothing.

    `database_path` is None unless the database is a SQLite file. Raises `LogGapError` if the log continues
    neither the database nor a snapshot. A promoted standby passes its `follower` of `local`, and the other
    `standbys`, whose databases serve as snapshots. `prepare_snapshot` edits a replayed snapshot.
    """
    if database_path is not None and follower is None:
        refuse_outdated_tables(database_path)
    mirror_frame_lag = _reconcile_logs(local, mirror) if mirror is not None else 0
    state = follower.recover_state() if follower else recover_state(read_current_records(local))
    has_log = bool(list_segments(local))
    is_missing = database_path is not None and compute_schema_digest(database_path) is None
    try:
        if is_missing and (has_log or (mirror is not None and mirror.describe_snapshot() is not None)):
            raise LogGapError(f"the database {database_path} is missing, empty or corrupt")
        recovery = _open_and_replay(open_database, local, state, follower, mirror)
    except (LogGapError, CorruptDatabaseError) as error:
        if not is_missing and (
            recovery_from_archive := _replay_archives(open_database, local, standbys, state)
        ):
            return recovery_from_archive
        # The operator of a fenced peer restores a backup on purpose, before resynchronizing.
        if database_path is None or (state.identity.fence_reason and not (is_missing or state.position)):
            raise
        if mirror is None:  # A standby has the unmanaged tables too.
            _restore_database(standbys, database_path, lambda path: None, str(error))
        else:
            is_lost = is_missing or isinstance(error, CorruptDatabaseError)

            def replay_snapshot(path: Path) -> None:
                _replay_snapshot(path, mirror, state, may_lack_definitions=is_lost)
                prepare_snapshot(path)

            _restore_database([mirror], database_path, replay_snapshot, str(error))
        recovery = _open_and_replay(open_database, local, state, None, mirror)._replace(is_restored=True)
    try:
        refresh_snapshot(mirror, database_path, mirror_frame_lag, is_forced=has_log and _is_upgrade(state))
    except BaseException:
        recovery.database.close()
        raise
    return recovery._replace(was_mirror_current=mirror is not None and has_log and mirror_frame_lag <= 1)


def _is_upgrade(state: RecoveredState) -> bool:
    """Earlier releases did not log the rows of a table that became managed, so their snapshots may lack some.

    The database of a fenced peer may be older than the snapshot. Its resynchronization stores a new one.
    """
    return not (state.identity.fence_reason or (state.header and state.header.history.first_start_time))


def _reconcile_logs(local: LogCopy, mirror: LogCopy) -> int:
    """Like `reconcile_copies`, for copies that may have been continued separately."""
    tails = [copy.describe_log().segments[-1:] for copy in (local, mirror)]
    if all(tails) and tails[0] != tails[1]:
        shorter, longer = sorted((mirror, local), key=lambda copy: copy.describe_log().next_sequence)
        if _is_superseded(*(recover_state(read_current_records(copy)) for copy in (longer, shorter))):
            longer.retain_segments([])
    return reconcile_copies(local, mirror)


def _is_superseded(state: RecoveredState, other: RecoveredState) -> bool:
    """Return whether `state` was abandoned for `other`, or is an old copy of it that was started in vain."""
    if other.identity.is_vouched and other.identity.boot > state.identity.boot:
        return True
    if state.identity.is_vouched or state.position >= other.position or not (state.header and other.header):
        return False
    return not state.position or other.header.history.has_state(state.header.history, state.position)


def _open_and_replay(
    open_database: Callable[[], CommitStore],
    copy: LogCopy,
    state: RecoveredState,
    follower: LogFollower | None = None,
    *other_copies: LogCopy | None,
) -> Recovery:
    with ExitStack() as cleanup:
        database = cleanup.enter_context(closing(open_database()))
        header = state.header
        clock = RetentionClock(max(database.get_applied_time(), header.time if header else 0.0))
        if database.get_applied_position() <= state.position and list_segments(copy):
            check_ancestor(database, header.history if header else TimelineHistory())
            if follower and 0 < follower.state.position <= database.get_applied_position():
                follower.replay_frames(len(follower.payloads), database, clock.read_time())
            else:
                replay_segments(merge_copies(copy, *other_copies), database, clock.read_time())
            if header is not None:
                prepared = [record for revisions in state.prepared.values() for record in revisions.values()]
                adopt_header(database, header, [record.commit for record in prepared])
            database.sync_commits()
        state.set_database_position(database.get_applied_position())
        cleanup.pop_all()
    return Recovery(database, state, clock)


def _replay_snapshot(
    path: Path, mirror: Mirror, state: RecoveredState, *, may_lack_definitions: bool
) -> None:
    """Direct DDL reaches the log before the snapshot. Without a database, no operator can repeat it."""
    try:
        _open_and_replay(partial(open_snapshot, path), mirror, replace(state)).database.close()
    except LogGapError as error:
        if not (may_lack_definitions and state.header):
            raise
        with closing(open_snapshot(path)) as snapshot:
            write_definitions(snapshot, state.header.history)
        _replay_snapshot(path, mirror, state, may_lack_definitions=False)
        logger.warning("schema_warning", extra={"cause": str(error)})


def _replay_archives(
    open_database: Callable[[], CommitStore],
    local: LogCopy,
    standbys: Sequence[LogCopy],
    state: RecoveredState,
) -> Recovery | None:
    """A replica that was rebuilt or stopped lacks segments, which the standbys may have."""
    if standbys:
        with suppress(LogGapError, CorruptDatabaseError, CorruptLogError):
            return _open_and_replay(open_database, local, state, None, *standbys)
    return None


def _restore_database(
    mirrors: Sequence[Mirror], database_path: Path, prepare_snapshot: Callable[[Path], None], cause: str
) -> None:
    if (mirror := next((each for each in mirrors if each.describe_snapshot() is not None), None)) is None:
        raise LogGapError(
            f"{cause}. No mirror has a usable snapshot: "
            "attach the mirror, or restore a newer backup of the database"
        )

    def write_copy(path: Path) -> None:
        mirror.fetch_snapshot(path)
        prepare_snapshot(path)

    if replaced_path := replace_database(database_path, write_copy):
        cause += f"; the previous file is kept as {replaced_path}"
    logger.warning("database_restored", extra={"cause": cause})
    refuse_outdated_tables(database_path)


def refresh_snapshot(
    mirror: Mirror | None, database_path: Path | None, mirror_frame_lag: int = 0, *, is_forced: bool = False
) -> None:
    """A crash leaves the mirror at most one frame behind. One that lacked more was detached or replaced."""
    if mirror is None or database_path is None:
        return
    if (
        is_forced
        or mirror_frame_lag > 1
        or mirror.describe_snapshot() != compute_schema_digest(database_path)
    ):
        mirror.store_snapshot(database_path)
        logger.info("snapshot_stored")
