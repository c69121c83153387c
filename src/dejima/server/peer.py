"""Assembles a peer process."""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from functools import partial
from pathlib import Path
from random import Random
from typing import TypeVar

from dejima.api.server import start_client_apis
from dejima.config.launch import Launch, PeerLaunch
from dejima.config.model import Alliance, PeerConfig
from dejima.database.connect import get_sqlite_path, open_database
from dejima.database.interface import CommitStore, Database
from dejima.database.managed import ManagedDatabase
from dejima.errors import DatabaseUnavailableError
from dejima.protocol.membership.plan import Files
from dejima.protocol.peer import Peer
from dejima.protocol.recovery import replay_log
from dejima.runtime.mirror_client import RemoteMirror
from dejima.runtime.tls import TlsIdentity
from dejima.runtime.writer import MIRROR_RETRY_SECONDS, LogWriter
from dejima.server.node import read_current_records, start_driver
from dejima.server.process import NodeProcess, get_directory_owner
from dejima.server.scans import ChildScanRunner
from dejima.server.service import RunningPeer
from dejima.server.workers.pool import WorkerPool
from dejima.storage.directory import LogDirectory
from dejima.storage.interface import Mirror, MirrorUnavailableError
from dejima.storage.log import Log, list_segments
from dejima.storage.mirror import RETAINED_SEGMENT_COUNT_WITHOUT_SNAPSHOT, DirectoryMirror
from dejima.storage.recovery import recover_database, resynchronize_mirror

T = TypeVar("T")

logger = logging.getLogger(__name__)


async def start_peer(process: NodeProcess, launch: PeerLaunch) -> None:
    resources = process.resources
    # One closed segment is enough to have a segment in common with a mirror that missed a checkpoint.
    retained_segment_count = RETAINED_SEGMENT_COUNT_WITHOUT_SNAPSHOT if launch.mirror == "none" else 1
    local = LogDirectory(process.data_directory, process.owner, retained_segment_count)
    resources.callback(local.close)
    mirror = open_mirror(launch, process.identity)
    if mirror is not None:
        resources.callback(mirror.close)
    open_listeners: list[Callable[[], None]] = []
    managed_database = create_managed_database(launch, open_listeners)
    recover = partial(_recover_database, launch, local, mirror, managed_database)
    resources.enter_context(closing(await _retry_while_unavailable(recover, local)))
    scans = resources.enter_context(closing(ChildScanRunner(launch.database_url, managed_database)))

    files = Files(launch.alliance, launch.peer)
    recovered = replay_log(read_current_records(local), managed_database, time.time())
    managed_database.sync_commits()
    peer = Peer(files, managed_database, scans, recovered, Random(), time.time())
    managed_database.run_procedure(peer.install_files(files, recovered))
    if isinstance(mirror, RemoteMirror):
        log = await _retry_while_unavailable(partial(_open_mirrored_log, launch, local, mirror), local)
        writer = LogWriter(log, partial(_reconnect_mirror, launch, local, mirror))
        driver = await start_driver(process, peer, writer, managed_database)
        resources.callback(mirror.close)  # Interrupts a request that closing the driver would wait for.
    else:
        driver = await start_driver(process, peer, LogWriter(Log(local, mirror)), managed_database)
    scans.schedule_poll, scans.job_runner = driver.schedule_poll, driver.job_runner

    service = RunningPeer(launch, peer, managed_database, driver)
    resources.callback(asyncio.create_task(service.watch_database()).cancel)
    apis = await start_client_apis(service, launch)
    workers = WorkerPool(launch, apis, driver, local.lock_descriptor) if launch.http_workers else None
    if workers is not None:
        resources.push_async_callback(workers.close)
        open_listeners.append(workers.revoke_readiness)

    async def drain() -> None:
        if workers is not None:
            workers.revoke_readiness()
        await service.drain_writes()
        await asyncio.gather(apis.close(), *([workers.drain_requests()] if workers else []))

    def reload_files(new_launch: Launch) -> None:
        assert isinstance(new_launch, PeerLaunch)
        reload_credentials = apis.context.prepare_reload(new_launch)
        service.reload_files(new_launch)
        reload_credentials()
        if workers is not None:
            workers.reload_credentials(new_launch)

    process.get_fence_reason = lambda: service.get_status().fence_reason
    process.drain = drain
    process.reload_hooks.append(reload_files)


def create_managed_database(
    launch: PeerLaunch, open_listeners: Sequence[Callable[[], None]] = ()
) -> ManagedDatabase:
    """`open_listeners` run before each change of the views. A migration begins by removing all views."""

    def open_adapter(alliance: Alliance, config: PeerConfig) -> Database:
        for listener in open_listeners:
            listener()
        return open_database(alliance, config, launch.database_url)

    return ManagedDatabase(open_adapter, launch.alliance, launch.peer)


def open_mirror(launch: PeerLaunch, identity: TlsIdentity) -> Mirror | None:
    if launch.mirror == "none":
        return None
    if Path(launch.mirror).is_absolute():
        return DirectoryMirror(
            Path(launch.mirror), get_directory_owner(launch), get_sqlite_path(launch.database_url)
        )
    return RemoteMirror(launch.mirror, identity, Path(launch.data_directory))


def _recover_database(
    launch: PeerLaunch, local: LogDirectory, mirror: Mirror | None, database: ManagedDatabase
) -> CommitStore:
    if isinstance(mirror, RemoteMirror):
        mirror.connect()
    return recover_database(local, mirror, get_sqlite_path(launch.database_url), database.open_handle)


def _open_mirrored_log(launch: PeerLaunch, local: LogDirectory, mirror: RemoteMirror) -> Log:
    if not mirror.is_connected:
        _reconnect_mirror(launch, local, mirror)
    return Log(local, mirror)


async def _retry_while_unavailable(operation: Callable[[], T], local: LogDirectory) -> T:
    """Wait for a database server, and for a mirror process, which tells whether the disk is current."""
    last_cause = ""
    while True:
        try:
            return operation()
        except (MirrorUnavailableError, DatabaseUnavailableError) as error:
            is_mirror = isinstance(error, MirrorUnavailableError)
            if not (is_mirror or list_segments(local)):
                raise  # At the first start, the URL is more likely wrong than the server down.
            if str(error) != last_cause:
                last_cause = str(error)
                event = "mirror_unavailable" if is_mirror else "database_unavailable"
                logger.warning(event, extra={"cause": last_cause})
            await asyncio.sleep(MIRROR_RETRY_SECONDS)


def _reconnect_mirror(launch: PeerLaunch, local: LogDirectory, mirror: RemoteMirror) -> None:
    mirror.connect()
    resynchronize_mirror(local, mirror, get_sqlite_path(launch.database_url))
