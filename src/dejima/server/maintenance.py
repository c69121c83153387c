"""Operator commands on the storage of one peer."""

import math
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from dejima.backends.connect import get_sqlite_path, select_system
from dejima.backends.sqlite.schema import read_definitions
from dejima.config.launch import PeerLaunch
from dejima.engine.commits.key_history_expiry import TIME_BEFORE_KEY_HISTORIES
from dejima.engine.commits.metadata import MIGRATION_RECORDS
from dejima.engine.commits.timelines import read_history, write_history
from dejima.engine.interface import Commit, CommitStore, SupportsPreparedTransactions
from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.errors import ConfigurationError, DejimaError, LogGapError
from dejima.protocol.membership.installation import check_no_new_migration, get_migration_file
from dejima.protocol.membership.plan import Files
from dejima.protocol.membership.resynchronization import create_resynchronization_log
from dejima.protocol.messages import Stage
from dejima.protocol.records import Installed, KeyDigestGaps, decode_configuration
from dejima.protocol.recovery import RecoveredState
from dejima.runtime.mirror_client import RemoteMirror
from dejima.runtime.tls import TlsIdentity
from dejima.server.peer_storage import PeerStorage
from dejima.server.process import get_directory_owner
from dejima.server.sweeps import remove_database_copies
from dejima.storage.backup import BackupManifest, create_backup, restore_backup
from dejima.storage.coverage import Coverage, compute_coverage
from dejima.storage.directory import LogDirectory
from dejima.storage.files import create_directory, get_lock_path, lock_database_file
from dejima.storage.interface import LogCopy
from dejima.storage.replaced_rows import get_replaced_rows_path
from dejima.storage.replacement import list_replaced_databases
from dejima.storage.replay import ColumnChangeError, read_current_records
from dejima.storage.segments import CorruptLogError
from dejima.storage.unmanaged_tables import has_unmanaged_tables

MIN_POSITION_GAP = 10**10
MAX_COMMITS_PER_SECOND = 10**5
"""A resynchronization skips every position that may have been used, because a cursor may lack a timeline."""


_OTHER_HISTORY_CAUSE = "the database has another history than the log"


class SurvivingState(NamedTuple):
    position: int
    applied_time: float
    """0.0 if the database has no commit."""
    is_complete: bool
    """The peer has lost no commit, but its copies differ from those of a group."""
    has_logged_commits: bool
    """The database lacks only a column change. No witness has confirmed that the log is current."""


class Uninstallation(NamedTuple):
    cause: str
    """Why the logs and the mirror were kept, or ""."""
    kept_paths: list[Path]
    """Files whose replaced or unmanaged rows may exist nowhere else."""
    origin_readers: list[str]
    """The member's SQLite objects that call `ORIGIN_FUNCTION`, which only the peer defines."""


def back_up_peer(launch: PeerLaunch, backup_directory: Path) -> BackupManifest:
    return create_backup(_get_database_path(launch), get_directory_owner(launch), backup_directory)


def restore_peer(launch: PeerLaunch, backup_directory: Path) -> tuple[BackupManifest, Path | None]:
    database_path = _get_database_path(launch)
    create_directory(database_path.parent)
    with closing(_lock_log(launch)), lock_database_file(database_path):
        return restore_backup(backup_directory, get_directory_owner(launch), database_path)


def prepare_resynchronization(
    launch: PeerLaunch, *, may_lose_keys: bool = False, matches_keys: bool = False, discards_log: bool = False
) -> SurvivingState:
    """Replace the log of a stopped peer that has lost data, so that its next start repairs its copies."""
    with ExitStack() as resources:
        storage = resources.enter_context(closing(PeerStorage(launch, TlsIdentity(launch))))
        database, surviving, state = _open_surviving_database(launch, storage, resources, discards_log)
        installed = state.installed
        migration_digests = _list_applied_migrations(database, installed)
        # The launch is that of the last start, and keeps a script whose file was removed since.
        if installed is None and Path(get_migration_file(launch.peer)).exists():
            check_no_new_migration(Files(launch.alliance, launch.peer), migration_digests)
        position, applied_time, is_complete, _ = surviving
        history = read_history(database)
        clock_offset = history.get_clock_offset(position)
        last_commit_time = applied_time and applied_time + clock_offset
        storage.history = replace(history.begin_timeline(position), clock_offset=clock_offset)
        write_history(database, storage.history)
        next_position = max(position + MIN_POSITION_GAP, int(time.time() * MAX_COMMITS_PER_SECOND))
        database.apply_commits([], next_position, applied_time)
        database.sync_commits()
        if storage.mirror is not None and (path := get_sqlite_path(launch.database_url)):
            storage.mirror.store_snapshot(path)
        copies = _list_copies(storage)
        first_sequence = max(next_position, *(copy.describe_log().next_sequence + 1 for copy in copies))
        records = [
            storage.create_header(lambda: applied_time),
            *create_resynchronization_log(
                next_position,
                may_lose_keys=may_lose_keys or is_complete,
                matches_keys=matches_keys or is_complete,
                last_commit_time=TIME_BEFORE_KEY_HISTORIES
                if position <= storage.history.upgrade_position
                else last_commit_time,
                position_key=state.identity.position_key,
            ),
            *state.key_digests.values(),
            state.key_digest_gaps,
            Installed({}, {}, migration_digests),
        ]
        for copy in copies:
            copy.erase_archive()
            copy.retain_segments([])
            copy.install_segment(first_sequence, [msgpack.encode([records])])
        return surviving._replace(applied_time=last_commit_time)


def _open_surviving_database(
    launch: PeerLaunch, storage: PeerStorage, resources: ExitStack, discards_log: bool
) -> tuple[CommitStore, SurvivingState, RecoveredState]:
    """Return the recovered database, its state, and what the new log takes over.

    Refuse a peer that needs no repair.
    """
    resources.callback(storage.managed_database.close)
    cause, is_complete, has_logged_commits = _OTHER_HISTORY_CAUSE, False, False
    kept_state = RecoveredState(key_digest_gaps=KeyDigestGaps(loss_time=time.time()))
    storage.keeps_prepared = not discards_log
    try:
        state = storage.recover_database(accepts_gap=True).state
    except (LogGapError, CorruptLogError) as error:
        _check_no_column_change(error, discards_log)
        cause, has_logged_commits = str(error), _find_column_change(error) is not None
    else:
        is_complete = not (state.identity.fence_reason or state.is_log_stale)
        kept_state = state if is_complete else kept_state
        if is_complete and all(each.stage is not Stage.STOPPED for each in state.groups.values()):
            raise DejimaError(
                f"{launch.name} is not fenced, and resynchronizing would discard its log; "
                "start it, and repeat this command only if `dejima status` reports it as fenced"
            )
        if is_complete and not discards_log:
            _check_no_votes(launch, state)
        is_complete = is_complete and not state.prepared
    coverage = compute_coverage(_list_copies(storage), _open_installed_database(launch, storage))
    if coverage > Coverage.TOO_OLD and not discards_log:
        raise _create_unapplied_error(launch, cause)
    database = storage.managed_database
    database = database if database.is_open else database.open_handle()
    if isinstance(database.adapter, SupportsPreparedTransactions) and not discards_log:
        database.adapter.check_resolved(
            database.adapter.list_prepared()
        )  # The next start would roll them back.
    position, applied_time = database.get_applied_position(), database.get_applied_time()
    return database, SurvivingState(position, applied_time, is_complete, has_logged_commits), kept_state


def _list_applied_migrations(database: CommitStore, installed: Installed | None) -> tuple[bytes, ...]:
    if installed is None and (encoded := database.get_metadata(MIGRATION_RECORDS)):
        records = decode_configuration(Commit("", [], [], encoded))
        installed = next(record for record in records if isinstance(record, Installed))
    return installed.migration_digests if installed else ()


def uninstall_peer(
    launch: PeerLaunch, standbys: Sequence[PeerLaunch] = (), *, discards_log: bool = False
) -> Uninstallation:
    """Remove a stopped peer from its database, and erase its logs and mirror if that has all their commits.

    A log without records remains, so that a later start is refused.
    """
    with ExitStack() as resources:
        launches = [launch, *standbys]
        storages = [
            resources.enter_context(closing(PeerStorage(each, TlsIdentity(each)))) for each in launches
        ]
        copies = [copy for storage in storages for copy in _list_copies(storage)]
        summary = storages[0].local.describe_log()
        if not (summary.segments or summary.corruption or discards_log):
            raise DejimaError(
                f"{launch.data_directory} has no log of {launch.name}; pass the peer's --data-directory, "
                "or --discard-log if its log is lost or it has never started"
            )
        with closing(storages[0].managed_database):
            cause = _apply_log(launch, storages[0], copies, discards_log)
        select_system(launch.database_url).uninstall_objects(storages[0].database_url, launch.name)
        path = get_sqlite_path(launch.database_url)
        definitions = read_definitions(path) if path else []
        origin_readers = [name for name, sql in definitions if ORIGIN_FUNCTION in (sql or "").lower()]
        if cause and not discards_log:
            return Uninstallation(cause, [], origin_readers)
        for standby in standbys if path else ():
            if read_definitions(_get_database_path(standby)):
                select_system(launch.database_url).uninstall_objects(standby.database_url, standby.name)
        kept_paths: list[Path] = []
        for replica, storage in zip(launches, storages, strict=True):
            replaced_paths = list_replaced_databases(_get_database_path(replica)) if path else []
            kept_paths += filter(has_unmanaged_tables, replaced_paths)
            kept_paths += filter(Path.exists, [get_replaced_rows_path(replica.data_directory)])
            _erase_log(storage)
            remove_database_copies(replica, math.inf, kept_paths)
            if path is not None:
                get_lock_path(_get_database_path(replica)).unlink(missing_ok=True)
        return Uninstallation("", kept_paths, origin_readers)


def _apply_log(launch: PeerLaunch, storage: PeerStorage, copies: list[LogCopy], discards_log: bool) -> str:
    """Return why the database may lack something that `copies` hold, or "".

    Raise `DejimaError` if it can still get that, because it cannot once the peer's tables are removed.
    """
    if isinstance(storage.mirror, RemoteMirror):
        storage.mirror.connect()
    if storage.is_uninstalled():
        intact_copies = [copy for copy in copies if not copy.describe_log().corruption]
        is_erased = intact_copies == copies and not any(map(read_current_records, copies))
        return "" if is_erased else "the database has none of the peer's tables"
    cause = ""
    storage.keeps_prepared = not discards_log
    try:
        state = storage.recover_database(accepts_gap=True).state
        if not discards_log:
            _check_no_votes(launch, state)
    except (LogGapError, CorruptLogError, ConfigurationError) as error:
        _check_no_column_change(error, discards_log)
        cause = str(error)
    try:
        coverage = compute_coverage(copies, _open_installed_database(launch, storage))
    except ConfigurationError:
        coverage = Coverage.REPLAYABLE if compute_coverage(copies, None) else Coverage.COMPLETE
    if coverage is Coverage.REPLAYABLE and not discards_log:
        raise _create_unapplied_error(launch, cause or "a standby's log is longer")
    return cause or (_OTHER_HISTORY_CAUSE if coverage else "")


def _erase_log(storage: PeerStorage) -> None:
    if next_sequence := max(copy.describe_log().next_sequence for copy in _list_copies(storage)):
        for copy in reversed(_list_copies(storage)):
            copy.erase_files()
        storage.local.install_segment(next_sequence, [msgpack.encode([])])


def _list_copies(storage: PeerStorage) -> list[LogCopy]:
    return [storage.local] if storage.mirror is None else [storage.local, storage.mirror]


def _open_installed_database(launch: PeerLaunch, storage: PeerStorage) -> CommitStore | None:
    """Return None, and create nothing, if the database lacks the peer's tables."""
    database, path = storage.managed_database, get_sqlite_path(launch.database_url)
    if database.is_open:
        return database
    is_empty = path is not None and not read_definitions(path)
    return None if is_empty or storage.is_uninstalled() else database.open_handle()


def _find_column_change(error: Exception) -> ColumnChangeError | None:
    """The lack of a snapshot is reported while the error of the replay is handled."""
    return next((each for each in (error, error.__context__) if isinstance(each, ColumnChangeError)), None)


def _check_no_column_change(error: Exception, discards_log: bool) -> None:
    if (change := _find_column_change(error)) and not discards_log:
        raise DejimaError(f"{change}, and start the peer. To give that change up, pass --discard-log.")


def _check_no_votes(launch: PeerLaunch, state: RecoveredState) -> None:
    if vote_count := len(state.prepared):
        raise DejimaError(
            f"{launch.name} has writes that are still prepared and may have committed ({vote_count=}); "
            "start it, stop it once `dejima status` shows no undecided attempt, and repeat this command; "
            "if it cannot start, --discard-log gives up its part of those writes"
        )


def _create_unapplied_error(launch: PeerLaunch, cause: str) -> DejimaError:
    return DejimaError(
        f"the log of {launch.name} has commits that the database lacks: {cause}\n"
        "Correct or restore the database, and start the peer. To give those commits up, pass --discard-log."
    )


def _lock_log(launch: PeerLaunch) -> LogDirectory:
    return LogDirectory(Path(launch.data_directory), get_directory_owner(launch))


def _get_database_path(launch: PeerLaunch) -> Path:
    if (path := get_sqlite_path(launch.database_url)) is None:
        raise DejimaError(
            f"{launch.name} uses PostgreSQL; use pg_dump or pg_basebackup, which include the peer's state"
        )
    return path
