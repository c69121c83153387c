"""Moves work out of a peer's main process once that peer is ready and idle."""

import asyncio
import logging

from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.protocol.peer import Peer
from dejima.runtime.driver import Driver
from dejima.server.layouts.applier import RemoteApplier
from dejima.server.layouts.io_process import RemoteIo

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
    """`layout` has the words `applier` and `io`, or one of them."""
    try:
        await wait_until_idle(peer, driver)
        await asyncio.sleep(2)  # The trial workers attach with the writer's connection.
        await wait_until_idle(peer, driver)
        assert driver.job_runner is not None
        parts = [RemoteApplier(database, driver.job_runner)] if "applier" in layout else []
        for part in parts + ([RemoteIo(driver)] if "io" in layout else []):
            await part.connect()
        logger.info("layout_started")
    except Exception as error:
        driver.report_failure(error)
