"""The responses that a connection has not sent yet, in the order of their requests."""

from collections.abc import Iterator

from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.connection import SqlConnection
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.sessions.transaction import QueuedStatement, TransactionManager

MESSAGES_PER_WRITE = 128
"""Bounds the time for which encoding a large result occupies the event loop."""


class OutputQueue:
    def __init__(self, connection: SqlConnection, transactions: TransactionManager) -> None:
        self._connection = connection
        self._transactions = transactions
        self._items: list[bytes | tuple[QueuedStatement, Iterator[bytes]]] = []
        self._reported_commit_count = 0

    def add_message(self, message: bytes) -> None:
        self._items.append(message)

    def add_deferred_messages(self, execution: QueuedStatement, messages: Iterator[bytes]) -> None:
        """Queue `messages`, which may be generated only when `execution` has its result."""
        self._items.append((execution, messages))

    def add_error(self, error: SqlError) -> None:
        """Report `error` at the first execution without a result, and drop the responses after that."""
        for index, item in enumerate(self._items):
            if isinstance(item, tuple) and item[0].result is None:
                del self._items[index:]
                break
        self._items.append(error.encode_response())

    async def send_messages(self) -> None:
        """Send everything. If a row cannot be encoded, keep only the messages before it and raise."""
        items, self._items = self._items, []
        has_commit = self._reported_commit_count != self._transactions.commit_count
        self._reported_commit_count = self._transactions.commit_count
        batch: list[bytes] = []
        try:
            for item in items:
                for message in item[1] if isinstance(item, tuple) else (item,):
                    batch.append(message)
                    if len(batch) >= MESSAGES_PER_WRITE:
                        await self._connection.send_data(b"".join(batch))
                        await self._connection.wait_until_writable()
                        batch.clear()
        except SqlError as error:
            self._items.extend(batch)
            if has_commit:  # Any other SQLSTATE would promise that nothing was applied.
                text = f"a transaction committed, but a result cannot be sent: {error}"
                raise SqlError(errors.TRANSACTION_RESOLUTION_UNKNOWN, text) from None
            raise
        await self._connection.send_data(b"".join(batch))
