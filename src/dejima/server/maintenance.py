"""Operator commands on the storage of one peer."""

import time
from contextlib import ExitStack, closing
from pathlib import Path
from typing import NamedTuple

from msgspec import msgpack

from dejima.config.launch import PeerLaunch
from dejima.database.connect import get_sqlite_path
from dejima.database.interface import CommitStore
from dejima.errors import DejimaError, LogGapError
from dejima.protocol.membership.resynchronization import create_resynchronization_log
from dejima.protocol.recovery import replay_log
from dejima.runtime.mirror_client import RemoteMirror
from dejima.runtime.tls import TlsIdentity
from dejima.server.node import read_current_records
from dejima.server.peer import create_managed_database, open_mirror
from dejima.server.process import get_directory_owner
from dejima.storage.backup import BackupManifest, create_backup, restore_backup
from dejima.storage.directory import LogDirectory
from dejima.storage.interface import Mirror
from dejima.storage.recovery import recover_database
from dejima.storage.segments import CorruptLogError

POSITION_GAP = 10**10
"""Skipped by a resynchronization, so that backups and cursors of the lost interval match no new commit."""


class SurvivingState(NamedTuple):
    position: int
    applied_time: float
    """0.0 if the database has no commit."""


def back_up_peer(launch: PeerLaunch, backup_directory: Path) -> BackupManifest:
    return create_backup(_get_database_path(launch), get_directory_owner(launch), backup_directory)


def restore_peer(launch: PeerLaunch, backup_directory: Path) -> BackupManifest:
    database_path = _get_database_path(launch)
    with closing(_lock_log(launch)):
        return restore_backup(backup_directory, get_directory_owner(launch), database_path)


def prepare_resynchronization(launch: PeerLaunch) -> SurvivingState:
    """Replace the log of a stopped peer that has lost data, so that its next start repairs its copies."""
    with ExitStack() as resources:
        local = resources.enter_context(closing(_lock_log(launch)))
        if (mirror := open_mirror(launch, TlsIdentity(launch))) is not None:
            resources.callback(mirror.close)
        if isinstance(mirror, RemoteMirror):
            mirror.connect()
        database = _open_surviving_database(launch, local, mirror, resources)
        state = SurvivingState(database.get_applied_position(), database.get_applied_time())
        database.apply_commits([], state.position + POSITION_GAP, state.applied_time)
        database.sync_commits()
        copies = [local] if mirror is None else [local, mirror]
        # A mirror that is more than one frame behind also gets a new snapshot at the next start.
        first_sequence = max(copy.describe_log().next_sequence for copy in copies) + 1
        for copy in copies:
            copy.retain_segments([])
        local.install_segment(first_sequence, [msgpack.encode([create_resynchronization_log(database)])])
        return state


def _open_surviving_database(
    launch: PeerLaunch, local: LogDirectory, mirror: Mirror | None, resources: ExitStack
) -> CommitStore:
    """Recover as much as the log and the mirror hold. Refuse if that may be everything."""
    open_member_database = create_managed_database(launch).open_handle
    try:
        database = recover_database(local, mirror, get_sqlite_path(launch.database_url), open_member_database)
    except (LogGapError, CorruptLogError):
        return resources.enter_context(closing(open_member_database()))
    resources.enter_context(closing(database))
    recovered = replay_log(read_current_records(local), database, time.time())
    if not (recovered.identity.fence_reason or recovered.is_log_stale):
        raise DejimaError(
            f"{launch.name} is not fenced, and resynchronizing would discard its log; "
            "start it, and repeat this command only if `dejima status` reports it as fenced"
        )
    return database


def _lock_log(launch: PeerLaunch) -> LogDirectory:
    return LogDirectory(Path(launch.data_directory), get_directory_owner(launch))


def _get_database_path(launch: PeerLaunch) -> Path:
    if (path := get_sqlite_path(launch.database_url)) is None:
        raise DejimaError(
            f"{launch.name} uses PostgreSQL; use pg_dump or pg_basebackup, which include the peer's state"
        )
    return path
