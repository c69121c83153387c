"""The primary's periodic checks of its configuration and its database."""

import asyncio
from contextlib import closing, suppress

import apsw

from dejima.database.managed import ManagedDatabase
from dejima.database.sqlite.indexes import read_indexes
from dejima.errors import StorageError
from dejima.replication.link import KEEP_ALIVE_SECONDS
from dejima.replication.messages import ProbeDatabase, RequestSwitchover
from dejima.replication.primary import Primary
from dejima.replication.unlogged_state import UnloggedState, UnloggedStateStore
from dejima.storage.interface import MirrorUnavailableError

CHECK_INTERVAL_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 10.0


async def publish_unlogged_state(primary: Primary, store: UnloggedStateStore) -> None:
    indexes = None
    while True:
        if primary.database_path is not None:
            with suppress(apsw.Error):  # The peer's own connection reports a locked or corrupt database.
                indexes = await asyncio.to_thread(read_indexes, primary.database_path)
        for _ in range(round(CHECK_INTERVAL_SECONDS / KEEP_ALIVE_SECONDS)):
            digest = store.get_own_digest()
            store.store_state(UnloggedState(digest))  # This replica's database has its own indexes.
            primary.send_unlogged_state(UnloggedState(digest, indexes))
            await asyncio.sleep(KEEP_ALIVE_SECONDS)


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
