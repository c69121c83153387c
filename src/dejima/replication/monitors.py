"""The primary's periodic checks of its database server."""

import asyncio
import time
from contextlib import closing, suppress

from dejima.backends.connect import select_system
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.errors import StorageError
from dejima.replication.messages import ProbeDatabase, RequestSwitchover
from dejima.replication.primary import Primary
from dejima.storage.interface import MirrorUnavailableError

CHECK_INTERVAL_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 10.0
MAX_SILENCE_SECONDS = 5.0
"""The writer's connection sends a request every second, unless it waits for a reply."""


async def probe_database(url: str) -> bool:
    """Return whether a writable server accepts a new connection at `url`."""
    try:
        await asyncio.to_thread(select_system(url).probe_server, url)
    except StorageError:
        return False
    return True


async def watch_server_replies(database: ManagedDatabase) -> None:
    """Set the writer's problem if the server neither replies nor accepts a connection. A reply clears it."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if (writer := database.adapter.get_server_writer()) is None:
            return
        send_time = writer.get_send_time()
        if writer.problem or time.monotonic() < send_time + MAX_SILENCE_SECONDS:
            continue
        if not await probe_database(writer.url) and send_time == writer.get_send_time():
            writer.report_silent_server()


async def _reclaim_writer_lock(primary: Primary, database: ManagedDatabase) -> None:
    """A replaced replica that resumes its takeover gets that lock, and may never learn of its successor."""
    if (writer := database.adapter.get_server_writer()) and writer.is_locked_out:
        is_primary: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        primary.confirm_epoch(is_primary.set_result)
        if await asyncio.shield(is_primary) and writer.is_locked_out:
            writer.is_locked_out = False
            with suppress(StorageError):
                await asyncio.to_thread(writer.end_lock_holder)


async def watch_database_server(primary: Primary, url: str, database: ManagedDatabase) -> None:
    """Step down if a standby connects to the server between two failed attempts of the primary."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        if primary.has_database.is_set():
            await _reclaim_writer_lock(primary, database)
        if (primary.has_database.is_set() and not database.adapter.get_problem()) or await probe_database(
            url
        ):
            continue
        for index in primary.list_successors():
            with closing(primary.create_client(index)) as client, suppress(MirrorUnavailableError):
                state = await asyncio.to_thread(client.send_request, ProbeDatabase(), PROBE_TIMEOUT_SECONDS)
                if state.is_database_reachable and not await probe_database(url):
                    await asyncio.to_thread(client.send_request, RequestSwitchover(), PROBE_TIMEOUT_SECONDS)
                    return primary.step_down(f"the database is unreachable, but replica {index} reaches it")
