"""Assembles a peer process."""

import asyncio
import time
from contextlib import closing
from pathlib import Path
from random import Random

from dejima.api.server import start_client_apis
from dejima.config.idempotency_secret import read_idempotency_secret
from dejima.config.launch import Launch, PeerLaunch
from dejima.protocol.membership.plan import Files
from dejima.protocol.peer import Peer
from dejima.runtime.mirror_client import RemoteMirror
from dejima.server.node import start_driver
from dejima.server.peer_storage import PeerStorage
from dejima.server.process import NodeProcess
from dejima.server.reloads import Activation
from dejima.server.scans import ChildScanRunner
from dejima.server.service import RunningPeer
from dejima.server.workers.pool import WorkerPool


async def start_peer(process: NodeProcess, launch: PeerLaunch) -> None:
    resources = process.resources
    storage = resources.enter_context(closing(PeerStorage(launch, process.identity)))
    recovery = await storage.retry_while_unavailable(storage.recover_database)
    managed_database = resources.enter_context(closing(storage.managed_database))
    scans = resources.enter_context(closing(ChildScanRunner(launch.database_url, managed_database)))

    files = Files(launch.alliance, launch.peer)
    secret = read_idempotency_secret(Path(launch.private_key_file))
    peer = Peer(files, managed_database, scans, recovery.state, secret, Random(), time.time())
    managed_database.run_procedure(peer.install_files(files, recovery.state))
    driver = await start_driver(process, peer, await storage.start_writer(recovery), managed_database)
    if isinstance(storage.mirror, RemoteMirror):
        resources.callback(storage.mirror.close)  # Interrupts a request that the driver would wait for.
    scans.schedule_poll, scans.job_runner = driver.schedule_poll, driver.job_runner

    service = RunningPeer(launch, peer, managed_database, driver, storage.history)
    resources.callback(asyncio.create_task(service.watch_database()).cancel)
    apis = await start_client_apis(service, launch)
    workers = WorkerPool(launch, apis, driver, storage.local.lock_descriptor) if launch.http_workers else None
    if workers is not None:
        resources.push_async_callback(workers.close)
        storage.open_listeners.append(workers.revoke_readiness)

    async def drain() -> None:
        if workers is not None:
            workers.revoke_readiness()
        await service.drain_writes()
        await asyncio.gather(apis.close(), *([workers.drain_requests()] if workers else []))

    def load_credentials(new_launch: Launch) -> Activation:
        assert isinstance(new_launch, PeerLaunch)
        return (workers or apis.context).prepare_reload(new_launch)

    process.get_fence_reason = lambda: service.get_status().fence_reason
    process.drain = drain
    service.get_certificate_expiry_time = process.get_certificate_expiry_time
    process.reloader.loaders.append(load_credentials)
    process.reloader.install_launch = service.install_launch
    process.reloader.load_initial_files()
