"""Assembles one replica of a peer with standbys. It starts as a standby, and may then become the primary."""

import asyncio
import gc
import logging
from collections.abc import Callable
from contextlib import AsyncExitStack, closing
from functools import partial

from msgspec import msgpack

from dejima.api.standby import start_standby_api
from dejima.config.launch import Launch, PeerLaunch
from dejima.database.connect import get_sqlite_path
from dejima.errors import ReplacedError
from dejima.protocol.witness_messages import ReplicaConfiguration, ReplicaReply
from dejima.replication.election import Election
from dejima.replication.messages import StandbyClient
from dejima.replication.monitors import probe_database
from dejima.replication.primary import Primary
from dejima.replication.register import ConfigurationRegister
from dejima.replication.standby import StandbyServer
from dejima.replication.unlogged_state import UnloggedStateStore
from dejima.runtime.framing import Origin
from dejima.runtime.sockets import start_listener
from dejima.runtime.transport import Transport
from dejima.server.peer import import_peer_modules, start_peer
from dejima.server.process import NodeProcess
from dejima.server.reloads import Activation
from dejima.storage.mirror import DirectoryMirror

logger = logging.getLogger(__name__)


async def start_replica(process: NodeProcess, launch: PeerLaunch) -> None:
    import_peer_modules(launch)
    decode_replies = msgpack.Decoder(list[ReplicaReply]).decode
    transport = Transport(launch.alliance, process.identity, decode_replies, Origin(0, launch.replica_index))
    witnesses = launch.alliance.witness_sets[launch.alliance.peers[launch.name]]
    register = ConfigurationRegister(witnesses, transport.send_messages)
    transport.gossip = process.gossip
    await transport.start(None, register)
    process.resources.callback(transport.close)

    def reload_launch(new_launch: Launch) -> None:
        process.launch = new_launch
        transport.reload_alliance(new_launch.alliance)

    process.reloader.hooks.append(reload_launch)
    task = asyncio.create_task(_run_roles(process, register))
    process.resources.callback(task.cancel)

    async def stop_roles() -> None:
        task.cancel()
        await asyncio.wait([task])

    process.drain, process.is_ready = stop_roles, lambda: False


async def _run_roles(process: NodeProcess, register: ConfigurationRegister) -> None:
    try:
        create_client = partial(_create_client, process)
        configuration, former_primary = await _run_standby(process, register, create_client)
        logger.info("promoted", extra={"epoch": configuration.epoch})
        launch = _get_launch(process)
        primary = Primary(
            launch, configuration, former_primary, register, create_client, process.report_failure
        )
        process.resources.callback(primary.release_standbys)
        await start_peer(process, launch, primary)
        gc.freeze()
        await primary.switchover_event.wait()
        assert process.drain is not None
        await process.drain()
        raise ReplacedError("a switchover was requested")
    except Exception as error:
        process.report_failure(error)


async def _run_standby(
    process: NodeProcess, register: ConfigurationRegister, create_client: Callable[[int], StandbyClient]
) -> tuple[ReplicaConfiguration, int]:
    """Return the configuration that promotes this replica, and the index of the former primary."""
    launch = _get_launch(process)
    async with AsyncExitStack() as resources:
        mirror = DirectoryMirror(
            process.data_directory,
            process.owner,
            snapshot_path=get_sqlite_path(launch.database_url),
            compaction_segment_count=1,
        )
        resources.enter_context(closing(mirror))
        state_store = UnloggedStateStore(process.data_directory, process.reloader.get_accepted_launch)
        server = StandbyServer(
            mirror,
            process.identity,
            process.failure,
            state_store,
            partial(probe_database, launch.database_url),
        )
        resources.callback(server.close)
        resources.callback((await start_listener(server.create_connection, launch.listen_address)).close)
        api = await start_standby_api(launch)
        resources.push_async_callback(api.close)

        def load_credentials(new_launch: Launch) -> Activation:
            assert isinstance(new_launch, PeerLaunch)
            return api.context.prepare_reload(new_launch)

        process.reloader.loaders.append(load_credentials)
        resources.callback(process.reloader.loaders.remove, load_credentials)
        process.is_ready = lambda: server.is_verified
        timeout_seconds = launch.alliance.settings.unreachable_timeout_ms / 1000
        election = Election(
            launch.replica_index, launch.replica_count, server, register, create_client, timeout_seconds
        )
        return await election.wait_for_promotion(), election.former_primary


def _get_launch(process: NodeProcess) -> PeerLaunch:
    assert isinstance(process.launch, PeerLaunch)
    return process.launch


def _create_client(process: NodeProcess, index: int) -> StandbyClient:
    address = process.launch.alliance.list_addresses(process.launch.name)[index]
    return StandbyClient(address, process.identity, process.data_directory / f"snapshot-{index}.upload")
