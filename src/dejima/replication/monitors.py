"""The primary's periodic checks of its PostgreSQL server."""

import asyncio
from contextlib import closing, suppress

from dejima.database.managed import ManagedDatabase
from dejima.errors import StorageError
from dejima.replication.messages import ProbeDatabase, RequestSwitchover
from dejima.replication.primary import Primary
from dejima.storage.interface import MirrorUnavailableError

CHECK_INTERVAL_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 10.0


async def probe_database(url: str) -> bool:
    """Return whether a writable PostgreSQL server accepts a new connection at `url`."""
    from dejima.database.postgresql.connection import Connection

    try:
        await asyncio.to_thread(lambda: Connection(url).close())
    except StorageError:
        return False
    return True


async def watch_database_server(primary: Primary, url: str, database: ManagedDatabase) -> None:
    """Step down if a standby connects to PostgreSQL between two failed attempts of the primary."""
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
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
