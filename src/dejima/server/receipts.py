"""Runs a peer's `ReceiptKeeper`, and gives it the peer's database, credentials and connections."""

import asyncio
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, TypeVar

from dejima.config.launch import PeerLaunch
from dejima.engine.interface import Reader, ReceiptRow
from dejima.frontends.queries import QueryExecutor
from dejima.model.transactions import Refusal
from dejima.protocol.peer import Peer
from dejima.protocol.receipt_messages import ReceiptMessage
from dejima.receipts.rows import BatchKey, Progress, read_progress
from dejima.runtime.driver import Driver
from dejima.server.process import NodeProcess

if TYPE_CHECKING:
    from dejima.receipts.keeper import ReceiptKeeper

PASS_SECONDS = 0.25
PASS_OFFSET_SECONDS = 0.125
"""By this time after a whole second, most commits of the second before it have been applied."""

T = TypeVar("T")


class ReceiptService:
    """Implements `KeeperHost`. At a peer without receipts, it waits without a timer."""

    def __init__(
        self, process: NodeProcess, launch: PeerLaunch, peer: Peer, driver: Driver, queries: QueryExecutor
    ) -> None:
        self.name = launch.name
        self._process, self._peer, self._driver, self._queries = process, peer, driver, queries
        self._renewal_seconds = launch.retention.sweep_seconds
        self._port = peer.receipts
        self._keeper: ReceiptKeeper | None = None
        self._exported_keys: set[BatchKey] = set()
        self._has_work = asyncio.Event()
        self._is_enabled = self._port.has_receipt_tables()
        self._end_position = 0
        """While no table has receipts, no later commit needs a signature."""
        self._start_position = 0
        """The position at which a table got receipts while none had them. No earlier commit is unsigned."""
        self._port.on_message = self._has_work.set
        self._port.add_group_listener(self._handle_group_change)

    def get_credential_file(self, name: str) -> bytes:
        return self._process.credentials[name]

    async def read_database(self, read: Callable[[Reader], T]) -> T:
        while True:
            future: asyncio.Future[T | Refusal] = asyncio.get_running_loop().create_future()
            self._queries.submit_feed_read(read, future.set_result)
            if not isinstance(result := await asyncio.shield(future), Refusal):
                return result
            await asyncio.sleep(PASS_SECONDS)

    async def store_rows(self, rows: list[ReceiptRow]) -> None:
        while not self._peer.is_ready():
            await asyncio.sleep(PASS_SECONDS)
        is_stored = asyncio.Event()
        self._port.store_rows(rows, is_stored.set)
        self._driver.schedule_poll()
        await is_stored.wait()

    def send_message(self, member: str, message: ReceiptMessage) -> None:
        self._port.send_message(member, message)
        self._driver.schedule_poll()

    def compute_lags(self) -> dict[str, float]:
        return {} if self._keeper is None else self._keeper.compute_lags(time.time())

    def request_batches(self, keys: list[BatchKey]) -> None:
        self._exported_keys.update(keys)
        self._has_work.set()

    def _handle_group_change(self) -> None:
        was_enabled, self._is_enabled = self._is_enabled, self._port.has_receipt_tables()
        if was_enabled and not self._is_enabled:
            self._end_position = self._peer.position
        elif self._is_enabled and not was_enabled:
            if self._is_signed(self._end_position):
                self._start_position = self._peer.position
            self._has_work.set()

    def _is_signed(self, position: int) -> bool:
        return (self._keeper.position if self._keeper else 0) >= position

    async def keep_receipts(self) -> None:
        try:
            await self._run_passes()
        except Exception as error:
            self._driver.report_failure(error)

    async def _run_passes(self) -> None:
        if not self._is_enabled:
            await self._has_work.wait()
            self._end_position = self._peer.position  # The last process may have stopped before it signed.
        from dejima.receipts.keeper import MAX_UNSTORED_POSITION_COUNT, ReceiptKeeper  # Loads `cryptography`.

        # Without a stored progress, a crash may have followed the first commits with receipts.
        default_progress = Progress(max(0, self._peer.position - MAX_UNSTORED_POSITION_COUNT))
        progress = await self.read_database(read_progress) or default_progress
        keeper = self._keeper = ReceiptKeeper(self, progress, time.time())
        signed_second, renewal_time = 0, time.monotonic() + self._renewal_seconds
        while True:
            self._has_work.clear()
            await asyncio.sleep(PASS_SECONDS - (time.time() - PASS_OFFSET_SECONDS) % PASS_SECONDS)
            keeper.position = max(keeper.position, self._start_position)
            if signed_second != (signed_second := int(now := time.time())):
                await keeper.sign_commits(
                    self._peer.position if self._is_enabled else self._end_position, now
                )
            await keeper.handle_messages([self._port.inbox.popleft() for _ in range(len(self._port.inbox))])
            if is_renewal := self._is_enabled and time.monotonic() > renewal_time:  # Or it would expire.
                renewal_time = time.monotonic() + self._renewal_seconds
            await keeper.flush_work(renews_progress=is_renewal)
            exported_keys, self._exported_keys = self._exported_keys, set()
            await keeper.check_awaited(time.time(), exported_keys)
            if not (self._is_enabled or keeper.awaited) and self._is_signed(self._end_position):
                await self._has_work.wait()
