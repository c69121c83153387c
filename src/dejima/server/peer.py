"""Assembles a peer process."""

import asyncio
import time
from contextlib import closing
from functools import partial
from importlib import import_module
from pathlib import Path
from random import Random

from msgspec.structs import replace

from dejima.backends.connect import select_system
from dejima.config.document import read_text
from dejima.config.idempotency_secret import read_idempotency_secret
from dejima.config.launch import Launch, PeerLaunch
from dejima.config.model import PeerConfig
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.errors import ConfigurationError, DejimaError
from dejima.frontends.certificate import replace_client_key
from dejima.frontends.http.connection import HttpConnection
from dejima.frontends.server import ClientApis
from dejima.protocol.membership.installation import get_migration_file, is_applied
from dejima.protocol.membership.plan import Files, describe_records, needs_switch
from dejima.protocol.peer import Peer
from dejima.protocol.recovery import RecoveredState
from dejima.replication.monitors import watch_database_server, watch_server_replies
from dejima.replication.primary import Primary
from dejima.replication.transport import PrimaryTransport
from dejima.runtime.transport import Transport
from dejima.server.definition_recorder import DefinitionRecorder
from dejima.server.node import start_driver
from dejima.server.peer_storage import PeerStorage
from dejima.server.primary_service import PrimaryService
from dejima.server.process import NodeProcess
from dejima.server.receipts import ReceiptService
from dejima.server.reloads import Activation
from dejima.server.scans import ChildScanRunner
from dejima.server.service import RunningPeer
from dejima.server.sweeps import run_sweeps
from dejima.server.verification.monitor import CopyMonitor
from dejima.server.verification.stop_stamps import StopStamp
from dejima.server.workers.job_runner import WorkerJobRunner
from dejima.server.workers.pool import WorkerPool
from dejima.storage.replaced_rows import append_replaced_rows, get_replaced_rows_path


def import_peer_modules(launch: PeerLaunch) -> None:
    """Load what `start_peer` would import lazily, so that a promotion does not wait for it."""
    select_system(launch.database_url).import_adapter()
    import_module("caio")
    if launch.sql_address:
        import_module("dejima.frontends.pgwire.server")


def get_current_launch(process: NodeProcess) -> PeerLaunch:
    assert isinstance(process.launch, PeerLaunch)
    return process.launch


def _is_script_current(config: PeerConfig) -> bool:
    try:
        return read_text(Path(get_migration_file(config))) == config.migration_sql
    except ConfigurationError:
        return False


def _discard_reverted_edits(process: NodeProcess, state: RecoveredState, files: Files) -> Files:
    """Drop the edits of a new script that is no longer on disk, if the files there have the agreed views.

    The result keeps `migration_sql`, so that the installer reports its refusal.
    """
    if not state.installed or is_applied(files, state.installed.migration_digests):
        return files
    if _is_script_current(files.config):
        return files
    try:
        launch = process.load_launch()
    except (DejimaError, OSError):
        return files
    assert isinstance(launch, PeerLaunch)
    disk_files = Files(launch.alliance, launch.peer)
    if not is_applied(disk_files, state.installed.migration_digests):  # Their table lists may need it.
        return files
    if any(needs_switch(each, disk_files.create_target(name, each)) for name, each in state.groups.items()):
        return files
    config = replace(
        files.config,
        managed_tables=launch.peer.managed_tables,
        exempt_tables=launch.peer.exempt_tables,
        function_tables=launch.peer.function_tables,
    )
    return describe_records(state.groups, files._replace(config=config))


def _install_files(
    peer: Peer, database: ManagedDatabase, state: RecoveredState, is_promoted: bool, files: Files
) -> None:
    """A promoted standby whose rules do not compile keeps those in effect, and reports the refusal."""
    try:
        database.run_procedure(peer.install_files(files, state))
    except ConfigurationError:
        if not (is_promoted and state.installed):
            raise
        database.run_procedure(peer.install_files(describe_records(state.groups, files), state))
        peer.reconfiguration.reload_files(files)


def _count_sql_connections(apis: ClientApis, workers: WorkerPool | None) -> int:
    connections = (each for listener in apis.listeners for each in listener.authenticated_connections)
    own_count = sum(not isinstance(each, HttpConnection) for each in connections)
    return own_count + (workers.count_sql_connections() if workers else 0)


async def start_peer(
    process: NodeProcess,
    launch: PeerLaunch,
    primary: Primary | None = None,
    storage: PeerStorage | None = None,
    transport: PrimaryTransport | None = None,
) -> None:
    """A promoted standby passes `primary`, and the `storage` and `transport` that it has kept open."""
    resources = process.resources
    storage = storage or resources.enter_context(closing(PeerStorage(launch, process.identity)))
    stamp = StopStamp(launch)
    if primary is None:  # A replica changes its file as a standby too.
        resources.callback(stamp.write_stamp)
    else:
        resources.push_async_callback(primary.close)
        await primary.replicate_log()
        if not storage.system.is_embedded:
            primary.start_task(watch_database_server(primary, launch.database_url, storage.managed_database))
    recovery = await storage.retry_while_unavailable(partial(storage.recover_database, primary), primary)
    managed_database = resources.enter_context(closing(storage.managed_database))
    scans = resources.enter_context(closing(ChildScanRunner(launch.database_url, managed_database)))

    # A log that was restored to an empty disk is the only record of earlier evictions.
    # The members of a group with standing consent need not have been in this peer's file.
    records = [each for each in recovery.state.groups.values() if not each.definition.has_standing_consent]
    process.reloader.record_nodes(
        {name for record in records for name in (*record.definition.members, *record.former_members)}
    )
    launch = get_current_launch(process)
    files = Files(launch.alliance, launch.peer)
    secret = read_idempotency_secret(
        Path(launch.private_key_file), process.credentials.get("private_key_file")
    )
    peer = Peer(files, managed_database, scans, recovery.state, secret, Random(), time.time())
    levels = process.identity.levels
    peer.set_protocol_level(levels.level)
    levels.listeners.add(lambda: peer.set_protocol_level(levels.level))
    peer.set_retention_clock(recovery.clock.read_time)
    peer.discard_when_ready(storage.unlogged_prepared_ids)
    peer.reconfiguration.set_script_check(_is_script_current)
    path = get_replaced_rows_path(launch.data_directory)
    peer.reconfiguration.resynchronizer.save_rows = lambda rows: append_replaced_rows(
        path, scans.get_catalog(), rows
    )
    install_files = partial(_install_files, peer, managed_database, recovery.state, primary is not None)
    install_files(_discard_reverted_edits(process, recovery.state, files))
    if primary is not None:
        primary.read_retention_time = recovery.clock.read_time
        primary.has_database.set()
        process.are_standbys_informed = primary.are_successors_informed
    if mirror_replicator := storage.start_mirror_link(process.report_failure):
        resources.push_async_callback(mirror_replicator.close)
    writer = await storage.start_writer(recovery, primary or mirror_replicator)
    if not recovery.state.is_log_stale:
        recorder = DefinitionRecorder(storage, writer.log, peer.has_queued_migration)
        managed_database.on_schema_checked = recorder.record_changes
        resources.callback(setattr, managed_database, "on_schema_checked", lambda: None)
    launch = get_current_launch(process)
    if files != (files := Files(launch.alliance, launch.peer)):  # A reload came during the wait.
        install_files(files)
        peer.reconfiguration.reload_files(files)
    create_transport = Transport if transport is None else lambda *_: transport
    create_job_runner = partial(WorkerJobRunner, managed_database, peer.set_trial_concurrency)
    driver = await start_driver(process, peer, writer, create_job_runner, create_transport)
    scans.schedule_poll, scans.job_runner = driver.schedule_poll, driver.job_runner

    create_service = RunningPeer if primary is None else partial(PrimaryService, primary)
    service = create_service(launch, peer, managed_database, driver, storage.history)
    service.load_migration_checker = scans.load_migration_checker
    resources.callback(asyncio.create_task(service.watch_database()).cancel)
    if not storage.system.is_embedded:
        replies = watch_server_replies(managed_database)
        resources.callback(asyncio.create_task(replies).cancel)
    sweeps = run_sweeps(launch, driver, recovery.clock.read_time, service.is_ready)
    resources.callback(asyncio.create_task(sweeps).cancel)
    resources.callback(asyncio.create_task(storage.refresh_snapshots()).cancel)
    repairs = storage.repair_archives(primary or mirror_replicator, recovery.clock.read_time)
    resources.callback(asyncio.create_task(repairs).cancel)
    monitor = CopyMonitor(launch, peer, managed_database, service, driver, stamp)
    resources.callback(asyncio.create_task(monitor.watch_copies()).cancel)
    storage.open_listeners.append(service.defer_reads)
    client_launch = replace_client_key(launch, process.client_key_copy)
    apis = ClientApis(service, client_launch)
    if primary is not None:
        assert isinstance(driver.transport, PrimaryTransport) and isinstance(service, PrimaryService)
        apis.context.queries.is_in_takeover = service.is_in_takeover
        primary.is_vouched, apis.context.queries.confirm_epoch = peer.is_ready, primary.confirm_epoch
        resources.callback(asyncio.create_task(primary.watch_disk(writer)).cancel)
        resources.callback(asyncio.create_task(driver.transport.announce_epoch(peer.is_ready)).cancel)
    receipts = ReceiptService(process, launch, peer, driver, apis.context.queries)
    service.compute_receipt_lags, service.on_missing_batches = receipts.compute_lags, receipts.request_batches
    resources.callback(asyncio.create_task(receipts.keep_receipts()).cancel)
    await apis.start(launch)
    workers = None
    if launch.max_http_workers or launch.max_trial_workers:
        workers = WorkerPool(
            process, client_launch, peer, service, apis, driver, storage.local.lock_descriptor
        )
        resources.push_async_callback(workers.close)
        storage.open_listeners.append(workers.publish_state)
    peer.set_connection_counter(partial(_count_sql_connections, apis, workers))

    async def drain() -> None:
        if workers is not None:
            workers.revoke_readiness()
        await service.drain_writes()
        await asyncio.gather(apis.close(), *([workers.drain_requests()] if workers else []))

    def load_credentials(new_launch: Launch) -> Activation:
        assert isinstance(new_launch, PeerLaunch)
        return (workers or apis.context).prepare_reload(new_launch)

    restore_client_credentials, contexts = load_credentials(client_launch), process.identity.contexts
    credentials = process.credentials

    def restore_credentials() -> None:
        process.identity.contexts, process.credentials = contexts, credentials
        restore_client_credentials()

    process.get_fence_reason = lambda: service.get_status().fence_reason
    process.drain = drain
    process.allow_repairs = peer.reconfiguration.allow_repairs
    service.add_process_status = process.add_process_status
    process.reloader.loaders.append(load_credentials)
    process.reloader.install_launch = service.install_launch
    process.reloader.check_launch = service.check_launch
    process.reloader.announce_report = process.gossip.announce_report
    process.reloader.load_initial_files(launch, restore_credentials)
    process.reloader.record_nodes()
