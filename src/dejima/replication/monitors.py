"""The primary's periodic checks of its PostgreSQL server."""

import asyncio
import time
from contextlib import closing, suppress
from typing import TYPE_CHECKING, cast

from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.errors import StorageError
from dejima.replication.messages import ProbeDatabase, RequestSwitchover
from dejima.replication.primary import Primary
from dejima.storage.interface import MirrorUnavailableError

if TYPE_CHECKING:
    from dejima.backends.postgresql.database import PostgresqlDatabase

CHECK_INTERVAL_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 10.0
MAX_SILENCE_SECONDS = 5.0
"""The writer's connection sends a request every second, unless it waits for a reply."""


async def probe_database(url: str) -> bool:
    """Return whether a writable PostgreSQL server accepts a new connection at `url`."""
    from dejima.backends.postgresql.connection import probe_server

    try:
        await asyncio.to_thread(probe_server, url)
    except StorageError:
        return False
    return True


async def watch_server_replies(database: ManagedDatabase) -> None:
    """Set the store's problem if the server neither replies nor accepts a connection. A reply clears it."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        store = cast("PostgresqlDatabase", database.adapter).store
        send_time = store.connection.send_time
        if store.problem or time.monotonic() < send_time + MAX_SILENCE_SECONDS:
            continue
        if not await probe_database(store.url) and send_time == store.connection.send_time:
            store.report_silent_server()


async def _reclaim_writer_lock(primary: Primary, database: ManagedDatabase) -> None:
    """A replaced replica that resumes its takeover gets that lock, and may never learn of its successor."""
    from dejima.backends.postgresql.takeover import end_lock_holder

    store = cast("PostgresqlDatabase", database.adapter).store
    if store.is_locked_out:
        is_primary: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        primary.confirm_epoch(is_primary.set_result)
        if await asyncio.shield(is_primary) and store.is_locked_out:
            store.is_locked_out = False
            with suppress(StorageError):
                await asyncio.to_thread(end_lock_holder, store.url)


async def watch_database_server(primary: Primary, url: str, database: ManagedDatabase) -> None:
    """Step down if a standby connects to PostgreSQL between two failed attempts of the primary."""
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
