"""An asynchronous two-phase-commit coordinator: two parallel round trips and one log sync per transaction."""

import asyncio
import itertools
import os
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import msgspec
from psycopg import pq

from dejima.verification.bench.chain import UPDATE_SQL

LOG_BYTES = 64 * 1024 * 1024


class DecisionLog:
    """A preallocated log with group commit."""

    def __init__(self, path: Path, is_inline: bool) -> None:
        self._is_inline = is_inline
        path.write_bytes(bytes(LOG_BYTES))
        self._descriptor = os.open(path, os.O_WRONLY | os.O_DSYNC)
        os.fsync(self._descriptor)
        self._waiting: dict[bytes, asyncio.Future[None]] = {}
        self._writer: asyncio.Task[None] | None = None

    def append_commit(self, transaction_id: bytes) -> asyncio.Future[None]:
        """Return a future that completes once the decision is durable."""
        future = self._waiting[transaction_id] = asyncio.get_running_loop().create_future()
        if self._writer is None:
            self._writer = asyncio.create_task(self._write_batches())
        return future

    async def _write_batches(self) -> None:
        while batch := self._waiting:
            self._waiting = {}
            lines = b"\n".join(batch) + b"\n"
            if self._is_inline:
                os.write(self._descriptor, lines)
            else:
                await asyncio.to_thread(os.write, self._descriptor, lines)
            for future in batch.values():
                future.set_result(None)
        self._writer = None


class Session:
    """One connection to each database. It calls libpq directly, to send five queries from one task."""

    def __init__(self, urls: list[str]) -> None:
        self._loop = asyncio.get_running_loop()
        self._connections = [pq.PGconn.connect(url.encode()) for url in urls]
        self._completion: asyncio.Future[list[int]] = self._loop.create_future()
        self._busy_count = 0
        self._row: list[int] = []
        update_sql = UPDATE_SQL.replace(":id", "$1").replace(":amount", "$2")
        for connection in self._connections:
            connection.exec_(f"PREPARE update_item (bigint, bigint) AS {update_sql}".encode())
            self._loop.add_reader(connection.socket, self._read_results, connection)

    def execute_everywhere(self, sql: bytes, transaction_id: bytes) -> asyncio.Future[list[int]]:
        """Send `sql`, followed by a branch identifier, to all databases. The result is the returned row."""
        self._completion = self._loop.create_future()
        self._busy_count = len(self._connections)
        for index, connection in enumerate(self._connections):
            connection.send_query(b"%b '%b-%d'" % (sql, transaction_id, index))
        return self._completion

    def _read_results(self, connection: pq.abc.PGconn) -> None:
        connection.consume_input()
        while not connection.is_busy():
            if (result := connection.get_result()) is None:
                self._busy_count -= 1
                if self._busy_count == 0:
                    self._completion.set_result(self._row)
                return
            if result.status == pq.ExecStatus.FATAL_ERROR:
                raise SystemExit(result.error_message.decode())
            if result.ntuples:
                self._row = [int(result.get_value(0, index) or 0) for index in range(result.nfields)]


class Coordinator:
    """Serves the load generator's requests in its own process, at most `pool_size` at a time."""

    def __init__(self, urls: list[str], pool_size: int, log: DecisionLog) -> None:
        self._idle_sessions = [Session(urls) for _ in range(pool_size)]
        self._log = log
        self._transaction_ids = (b"%d-%d" % (os.getpid(), number) for number in itertools.count())
        self._key_locks: defaultdict[int, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._tasks: set[asyncio.Task[None]] = set()

    def post_request(self, path: bytes, headers: bytes, body: bytes, reply: Callable[[bytes], None]) -> None:
        parameters = msgspec.json.decode(body)["statements"][0]["parameters"]
        task = asyncio.create_task(self._update_item(parameters["id"], parameters["amount"], reply))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)

    async def _update_item(self, key: int, amount: int, reply: Callable[[bytes], None]) -> None:
        transaction_id = next(self._transaction_ids)
        # The key lock gives all databases one order, so parallel prepares cannot deadlock. After the
        # prepares, the databases' own row locks keep that order.
        async with self._key_locks[key]:
            session = self._idle_sessions.pop()
            sql = b"BEGIN; EXECUTE update_item (%d, %d); PREPARE TRANSACTION" % (key, amount)
            row = await session.execute_everywhere(sql, transaction_id)
        await self._log.append_commit(transaction_id)
        await session.execute_everywhere(b"COMMIT PREPARED", transaction_id)
        self._idle_sessions.append(session)
        reply(msgspec.json.encode({"status": "committed", "results": [{"rows": [row]}]}))
