"""Moves work out of a peer's main process once that peer is ready and idle."""

import asyncio
import logging
import os
import pickle
from functools import partial
from typing import Any

from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.protocol.peer import Peer
from dejima.runtime.driver import Driver
from dejima.server.layouts.applier import RemoteApplier
from dejima.server.layouts.forks import fork_child
from dejima.server.layouts.sequencer import Sequencer
from dejima.server.layouts.worker import run_worker

logger = logging.getLogger(__name__)


async def wait_until_idle(peer: Peer, driver: Driver) -> None:
    while (
        not (peer.is_ready() and peer._fencing.is_current)
        or peer._groups.unstarted
        or peer._attempts.participations
        or peer._jobs._running_count
        or driver._syncing_count is not None
    ):
        await asyncio.sleep(0.013)


async def start_layout(layout: str, peer: Peer, database: ManagedDatabase, driver: Driver) -> None:
    """Start ATTEMPT_WORKERS workers, and an applier if `layout` has that word."""
    try:
        await wait_until_idle(peer, driver)
        assert driver.job_runner is not None
        adapter: Any = database.adapter
        attachment, count = pickle.dumps(adapter.create_attachment()), int(os.environ["ATTEMPT_WORKERS"])
        sockets = [
            fork_child(partial(run_worker, peer, driver.transport, attachment, index, count))
            for index in range(count)
        ]
        applier = RemoteApplier(database, driver.job_runner) if "applier" in layout else None
        sequencer = Sequencer(peer, driver, adapter.store.sequences, applier is not None)
        if applier is not None:
            await applier.connect()
        for channel_socket in sockets:
            await sequencer.create_channel().connect(channel_socket)
        logger.info("layout_started")
    except Exception as error:
        driver.report_failure(error)
