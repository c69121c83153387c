"""Assembles one replica of a peer with standbys. It starts as a standby, and may then become the primary."""

import asyncio
import gc
import logging
import secrets
import sys
from contextlib import AsyncExitStack, closing
from functools import partial
from random import SystemRandom

from msgspec import msgpack

from dejima.backends.connect import select_system
from dejima.config.launch import Launch, PeerLaunch
from dejima.frontends.certificate import copy_client_key, load_tls_context, replace_client_key
from dejima.frontends.standby import start_standby_api
from dejima.protocol.consensus.witness_messages import ReplicaConfiguration, ReplicaReply
from dejima.replication.configuration_digests import ConfigurationDigests
from dejima.replication.direct_changes import DirectChangeCopier
from dejima.replication.election import Election
from dejima.replication.epochs import read_primary_epoch, store_primary_epoch
from dejima.replication.messages import StandbyClient
from dejima.replication.monitors import probe_database
from dejima.replication.primary import Primary
from dejima.replication.register import ConfigurationRegister
from dejima.replication.standby import StandbyServer
from dejima.replication.standby_store import StandbyStore
from dejima.replication.transport import PrimaryTransport
from dejima.runtime.framing import Origin
from dejima.runtime.sockets import start_listener
from dejima.runtime.transport import Transport
from dejima.server.peer import import_peer_modules, start_peer
from dejima.server.peer_storage import PeerStorage
from dejima.server.process import NodeProcess
from dejima.server.reloads import Activation
from dejima.server.sweeps import run_standby_sweeps

STANDBY_SWITCH_INTERVAL_SECONDS = 0.0002
"""The longest that the apply thread delays each step of a frame's acknowledgement."""

logger = logging.getLogger(__name__)


async def start_replica(process: NodeProcess, launch: PeerLaunch) -> None:
    import_peer_modules(launch)
    storage = process.resources.enter_context(closing(PeerStorage(launch, process.identity, is_standby=True)))
    process.resources.callback(storage.managed_database.close)
    if storage.system.is_embedded:
        storage.check_installation()
    for upload_path in process.data_directory.glob("*.upload"):
        upload_path.unlink()
    decode_replies = msgpack.Decoder(list[ReplicaReply]).decode
    transport = Transport(launch.alliance, process.identity, decode_replies, Origin(0, launch.replica_index))
    witnesses = launch.alliance.witness_sets[launch.alliance.peers[launch.name]]
    register = ConfigurationRegister(witnesses, transport.send_messages, SystemRandom())
    transport.gossip = process.gossip
    await transport.start(None, register)
    process.resources.callback(transport.close)

    def reload_launch(new_launch: Launch) -> None:
        process.launch = new_launch
        transport.reload_alliance(new_launch.alliance)

    def load_client_key(new_launch: Launch) -> Activation:
        assert isinstance(new_launch, PeerLaunch)
        load_tls_context(new_launch)  # Its error names the configured file.
        load_tls_context(copy := copy_client_key(new_launch))
        return partial(setattr, process, "client_key_copy", copy.client_certificate_file)

    if process.client_key_copy is None:
        load_client_key(launch)()
    process.reloader.loaders.append(load_client_key)
    process.reloader.hooks.append(reload_launch)
    task = asyncio.create_task(_run_roles(process, register, storage))
    process.resources.callback(task.cancel)

    async def stop_roles() -> None:
        task.cancel()
        await asyncio.wait([task])

    process.drain, process.is_ready = stop_roles, lambda: False


async def _run_roles(process: NodeProcess, register: ConfigurationRegister, storage: PeerStorage) -> None:
    try:
        digests = ConfigurationDigests(process.data_directory, process.reloader.get_accepted_launch)
        transport = PrimaryTransport(_get_launch(process), process.identity)
        transport.gossip = process.gossip
        process.resources.callback(transport.close)
        process.reloader.hooks.append(lambda launch: transport.reload_alliance(launch.alliance))
        reserve_task = asyncio.create_task(transport.keep_reserve_connections(register))
        try:
            configuration, former_primary = await _run_standby(process, register, storage, digests)
        finally:
            reserve_task.cancel()
        logger.info("promoted", extra={"epoch": configuration.epoch})
        store_primary_epoch(process.data_directory, configuration.epoch)
        primary = Primary(
            _get_launch(process),
            storage.local,
            configuration,
            former_primary,
            register,
            partial(_create_client, process),
            process.report_failure,
        )
        primary.get_configuration_digest = digests.publish_own_digest
        process.resources.callback(primary.release_standbys)
        copier = None
        if primary.database_path is not None:
            copier = DirectChangeCopier(primary, primary.database_path, storage.managed_database)
            primary.has_direct_changes = copier.has_copied
        await start_peer(process, _get_launch(process), primary, storage, transport.attach_primary(primary))
        await _run_primary(process, primary, copier)
    except Exception as error:
        process.report_failure(error)


async def _run_primary(process: NodeProcess, primary: Primary, copier: DirectChangeCopier | None) -> None:
    gc.freeze()
    drain_clients = process.drain
    assert drain_clients is not None
    if copier is not None:
        primary.start_task(copier.watch_database())

        async def drain() -> None:
            await drain_clients()
            await copier.copy_changes()

        process.drain = drain
    await primary.switchover_event.wait()
    await (process.drain or drain_clients)()
    primary.step_down("a switchover was requested")


async def _run_standby(
    process: NodeProcess, register: ConfigurationRegister, storage: PeerStorage, digests: ConfigurationDigests
) -> tuple[ReplicaConfiguration, int]:
    """Return the configuration that promotes this replica, and the index of the former primary."""
    launch = _get_launch(process)
    async with AsyncExitStack() as resources:
        resources.callback(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(STANDBY_SWITCH_INTERVAL_SECONDS)
        store = StandbyStore(storage.local, storage.managed_database, partial(_get_launch, process))
        resources.callback(lambda: storage.end_standby(store.stop_following()))
        server = StandbyServer(
            store, process.identity, process.failure, digests, partial(probe_database, launch.database_url)
        )
        server.primary_epoch = read_primary_epoch(process.data_directory)
        if not select_system(launch.database_url).is_embedded:
            await server.update_database_reachability()
            resources.callback(asyncio.create_task(server.watch_database_reachability()).cancel)
        loop = asyncio.get_running_loop()
        store.on_failure = lambda error: loop.call_soon_threadsafe(server.handle_database_failure, error)
        resources.callback(asyncio.create_task(run_standby_sweeps(launch)).cancel)
        resources.push_async_callback(server.wait_for_upload)
        resources.callback(server.close)
        resources.callback((await start_listener(server.create_connection, launch.listen_address)).close)
        client_launch = replace_client_key(_get_launch(process), process.client_key_copy)
        context = await start_standby_api(client_launch, resources)

        def load_credentials(new_launch: Launch) -> Activation:
            assert isinstance(new_launch, PeerLaunch)
            return context.prepare_reload(new_launch)

        process.reloader.loaders.append(load_credentials)
        resources.callback(process.reloader.loaders.remove, load_credentials)
        process.is_ready = lambda: server.is_verified
        timeout_seconds = launch.alliance.settings.unreachable_timeout_ms / 1000
        election = Election(
            launch.replica_index,
            launch.replica_count,
            server,
            register,
            partial(_create_client, process),
            timeout_seconds,
        )
        configuration = await election.wait_for_promotion()
        await asyncio.to_thread(store.stop_for_promotion)
        return configuration, election.former_primary


def _get_launch(process: NodeProcess) -> PeerLaunch:
    assert isinstance(process.launch, PeerLaunch)
    return process.launch


def _create_client(process: NodeProcess, index: int) -> StandbyClient:
    address = process.launch.alliance.list_addresses(process.launch.name)[index]
    return StandbyClient(address, process.identity, process.data_directory / f"{secrets.token_hex(8)}.upload")
