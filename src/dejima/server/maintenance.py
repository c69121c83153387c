"""Operator commands on the storage of one peer."""

import math
import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import NamedTuple

import apsw
from msgspec import msgpack

from dejima.config.launch import PeerLaunch
from dejima.database.connect import get_sqlite_path
from dejima.database.interface import CommitStore
from dejima.database.sqlite.connection import open_writer
from dejima.database.sqlite.guards import install_guards
from dejima.database.sqlite.schema import PROTOCOL_TABLES
from dejima.database.timelines import read_history, write_history
from dejima.errors import ConfigurationError, DejimaError, LogGapError
from dejima.protocol.membership.resynchronization import create_resynchronization_log
from dejima.protocol.messages import Stage
from dejima.runtime.mirror_client import RemoteMirror
from dejima.runtime.tls import TlsIdentity
from dejima.server.peer_storage import PeerStorage
from dejima.server.process import get_directory_owner
from dejima.server.sweeps import remove_database_copies
from dejima.storage.backup import BackupManifest, create_backup, restore_backup
from dejima.storage.directory import LogDirectory
from dejima.storage.segments import CorruptLogError

MIN_POSITION_GAP = 10**10
MAX_COMMITS_PER_SECOND = 10**5
"""A resynchronization skips every position that may have been used, because a cursor may lack a timeline."""


class SurvivingState(NamedTuple):
    position: int
    applied_time: float
    """0.0 if the database has no commit."""
    is_complete: bool
    """The peer has lost no commit, but its copies differ from those of a group."""


def back_up_peer(launch: PeerLaunch, backup_directory: Path) -> BackupManifest:
    return create_backup(_get_database_path(launch), get_directory_owner(launch), backup_directory)


def restore_peer(launch: PeerLaunch, backup_directory: Path) -> BackupManifest:
    database_path = _get_database_path(launch)
    with closing(_lock_log(launch)):
        return restore_backup(backup_directory, get_directory_owner(launch), database_path)


def prepare_resynchronization(launch: PeerLaunch, *, may_lose_keys: bool = False) -> SurvivingState:
    """Replace the log of a stopped peer that has lost data, so that its next start repairs its copies."""
    with ExitStack() as resources:
        storage = resources.enter_context(closing(PeerStorage(launch, TlsIdentity(launch))))
        database, is_complete = _open_surviving_database(launch, storage, resources)
        position, applied_time = database.get_applied_position(), database.get_applied_time()
        storage.history = read_history(database).begin_timeline(position)
        write_history(database, storage.history)
        next_position = max(position + MIN_POSITION_GAP, int(time.time() * MAX_COMMITS_PER_SECOND))
        database.apply_commits([], next_position, applied_time)
        database.sync_commits()
        copies = [storage.local] if storage.mirror is None else [storage.local, storage.mirror]
        # A mirror that is more than one frame behind also gets a new snapshot at the next start.
        first_sequence = max(next_position, *(copy.describe_log().next_sequence + 1 for copy in copies))
        for copy in copies:
            copy.retain_segments([])
        records = [
            storage.create_header(lambda: applied_time),
            *create_resynchronization_log(next_position, may_lose_keys=may_lose_keys),
        ]
        storage.local.install_segment(first_sequence, [msgpack.encode([records])])
        return SurvivingState(
            position, applied_time and applied_time + storage.history.clock_offset, is_complete
        )


def _open_surviving_database(
    launch: PeerLaunch, storage: PeerStorage, resources: ExitStack
) -> tuple[CommitStore, bool]:
    """Return the recovered database, and whether it has all commits. Refuse a peer that needs no repair."""
    try:
        recovery = storage.recover_database()
    except (LogGapError, CorruptLogError):
        return resources.enter_context(closing(storage.managed_database.open_handle())), False
    resources.enter_context(closing(recovery.database))
    is_complete = not (recovery.state.identity.fence_reason or recovery.state.is_log_stale)
    if is_complete and all(each.stage is not Stage.SUSPENDED for each in recovery.state.groups.values()):
        raise DejimaError(
            f"{launch.name} is not fenced, and resynchronizing would discard its log; "
            "start it, and repeat this command only if `dejima status` reports it as fenced"
        )
    return recovery.database, is_complete


def uninstall_peer(launch: PeerLaunch) -> str:
    """Remove a stopped peer from its database, and erase its log and mirror if that has all their commits.

    Return why they were kept, or "". A log without records remains, so that a later start is refused.
    """
    with closing(PeerStorage(launch, TlsIdentity(launch))) as storage:
        cause = ""
        try:
            if not storage.is_uninstalled():
                storage.recover_database().database.close()
            elif isinstance(storage.mirror, RemoteMirror):
                storage.mirror.connect()
        except (LogGapError, CorruptLogError, ConfigurationError) as error:
            cause = str(error)
        _remove_objects(launch)
        if not cause and (next_sequence := storage.local.describe_log().next_sequence):
            if storage.mirror is not None:
                storage.mirror.erase_files()
            storage.local.erase_files()
            storage.local.install_segment(next_sequence, [msgpack.encode([])])
            remove_database_copies(launch, math.inf)
        return cause


def _remove_objects(launch: PeerLaunch) -> None:
    if (path := get_sqlite_path(launch.database_url)) is None:
        from dejima.database.postgresql.installation import uninstall_objects

        return uninstall_objects(launch.database_url)
    try:
        with closing(open_writer(str(path), durable=True)) as connection, connection:
            install_guards(connection, [], launch.name)
            for table in PROTOCOL_TABLES:
                connection.execute(f"DROP TABLE IF EXISTS {table}")
    except apsw.Error as error:
        raise DejimaError(f"cannot remove the peer's tables from {path}: {error}") from None


def _lock_log(launch: PeerLaunch) -> LogDirectory:
    return LogDirectory(Path(launch.data_directory), get_directory_owner(launch))


def _get_database_path(launch: PeerLaunch) -> Path:
    if (path := get_sqlite_path(launch.database_url)) is None:
        raise DejimaError(
            f"{launch.name} uses PostgreSQL; use pg_dump or pg_basebackup, which include the peer's state"
        )
    return path
