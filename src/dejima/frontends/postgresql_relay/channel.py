"""Moves messages between a client and its backend, with flow control in both directions."""

import zlib
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from dejima.backends.postgresql.sessions.connection import MAX_OUTPUT_BYTES, SessionConnection
from dejima.errors import DejimaError
from dejima.frontends.pgwire.connection import SqlConnection
from dejima.frontends.pgwire.errors import QUERY_CANCELED, SqlError
from dejima.frontends.postgresql_relay.commands import Request
from dejima.runtime.lanes import run_in_lane
from dejima.sql import wire

T = TypeVar("T")

MAX_DEFERRAL_SECONDS = 0.01
"""BEGIN and some lock requests travel with the next statement. now() must be about the time of BEGIN."""


class RelayedError(SqlError):
    """An error of the server, which the client receives unchanged."""

    def __init__(self, fields: dict[bytes, bytes]) -> None:
        super().__init__(fields[b"C"].decode(), fields[b"M"].decode(errors="replace"))
        self.fields = fields

    def is_conflict(self) -> bool:
        """An application's own RAISE would only recur."""
        return self.sqlstate in ("40001", "40P01") and self.fields.get(b"R") != b"exec_stmt_raise"

    def is_interruption(self) -> bool:
        """Return whether a timeout, a cancellation or another session caused it, and not what it has read."""
        return self.sqlstate in ("55P03", QUERY_CANCELED) and self.fields.get(b"R") != b"exec_stmt_raise"

    def is_syntax_error(self) -> bool:
        """Return whether the grammar refuses the text, as opposed to the analysis of a statement."""
        return self.fields.get(b"F") in (b"scan.l", b"gram.y")

    def encode_response(self) -> bytes:
        return wire.build_error(self.fields)


class BackendLostError(DejimaError):
    """The server has closed the connection, or the epoch is unconfirmed. The client's connection must end."""


class Channel:
    """Its coroutines raise `RelayedError` if the server refuses a request, and `BackendLostError`."""

    def __init__(self, client: SqlConnection, backend: SessionConnection) -> None:
        self.client = client
        self.backend = backend
        self.confirm_epoch: Callable[[Callable[[bool], None]], None] | None = None
        """Set at a primary with standbys. See `Primary.confirm_epoch`."""
        self.is_idle = False
        """The session waits for the client's next request."""
        self.is_relaying = False
        """The backend runs a command of the client."""
        self.is_cleaning_up = False
        """That command only releases something in an explicit block. Drivers discard its errors."""
        self.flush_count = 0
        self.request = Request([], False)
        self.copy_checksum = 0
        """Of the data of the last COPY FROM STDIN."""
        self._awaits_event = False
        backend.on_event = client.on_writable = self.handle_event

    def handle_event(self) -> None:
        """Continue the waiting coroutine, or pass on what the server sends to an idle session."""
        if self._awaits_event:
            self._awaits_event = False
            self.client.task.resume()
        elif self.is_idle and self.backend.is_closed:
            self.close_client()
        elif self.is_idle and self.backend.output and self.client.is_writable.is_set():
            self.client.write_data(self.backend.take_output())

    def wait_for_event(self) -> Awaitable[None]:
        self._awaits_event = True
        return self.client.task.suspend()

    async def wait_for_reply(self, start: Callable[[Callable[[T], None]], object]) -> T:
        """Call `start` with a callback, and return the value that it receives."""
        replies: list[T] = []

        def reply(value: T) -> None:
            replies.append(value)
            self.handle_event()

        start(reply)
        while not replies:
            await self.wait_for_event()
        return replies[0]

    async def run_in_lane(self, call: Callable[[], T]) -> T:
        """Return the result of blocking-style database code that uses the backend."""
        result = await run_in_lane(call)
        await self.wait_until_ready()
        return result

    async def wait_until_ready(self) -> None:
        """Wait until the backend can take a request."""
        backend = self.backend
        while backend.is_running or backend.cancellation is not None:
            await self.wait_for_event()
        if backend.is_closed:
            raise BackendLostError

    async def run_calls(self, *calls: bytes) -> list[wire.RawRow]:
        """Run statements of the peer in one round trip, and return the rows of all."""
        self.backend.send_calls(calls)
        await self.wait_until_ready()
        if self.backend.error is not None:
            raise RelayedError(self.backend.error)
        return self.backend.rows

    def relay_messages(
        self, messages: bytes, calls: Sequence[bytes] = (), *, needs_sync: bool = False
    ) -> Awaitable[None]:
        """Send a request. The caller must await the result, which is that of `finish_relay`."""
        self.backend.send_request(messages, calls, needs_sync=needs_sync)
        self.is_relaying = True
        return self.finish_relay(needs_sync=needs_sync)

    async def finish_relay(self, *, needs_sync: bool = False) -> None:
        """Wait for the end of the client's request. Only a long response reaches the client at once."""
        backend = self.backend
        while backend.is_running:
            if backend.is_copying:
                self.request.is_complete &= (
                    not needs_sync
                )  # The server ignores a Sync that precedes the data.
                await self._relay_copy_data()
            elif len(backend.output) > MAX_OUTPUT_BYTES:
                await self.flush_output()
            else:
                await self.wait_for_event()
        self.is_relaying = False
        if backend.cancellation is not None or backend.is_closed:
            await self.wait_until_ready()
        if backend.error is not None:
            raise RelayedError(backend.error)

    async def flush_output(self) -> None:
        self.flush_count += 1
        output = self.backend.take_output()
        if self.confirm_epoch is not None and not await self.wait_for_reply(self.confirm_epoch):
            # A successor applies writes regardless of this replica's read locks. An error message
            # could be false too, because `output` may report a commit.
            self.backend.take_output()
            raise BackendLostError
        if not self.client.write_response(output):
            await self.client.wait_until_writable()

    def close_client(self) -> None:
        """End the client's connection as the server ended the backend's."""
        error = self.backend.error
        if error is not None and error.get(b"V") != b"ERROR":
            self.client.write_data(wire.build_error(error))
        self.client.transport.close()

    async def discard_copy_data(self, response: bytes, *, needs_sync: bool) -> None:
        """Send the CopyInResponse `response`, and only compute the checksum of the client's data."""
        self.backend.output += response
        self.request.is_complete &= not needs_sync
        self.copy_checksum = 0
        await self.flush_output()
        while (message := self.client.take_message()) is None or message[0] in b"dHS":
            if message is None:
                await self.client.wait_for_data()
            elif message.startswith(b"d"):
                self._add_copy_message(message)
        if not message.startswith(b"c"):
            raise SqlError(QUERY_CANCELED, "COPY from stdin failed")

    def _add_copy_message(self, message: bytes) -> None:
        self.client.unanswered_byte_count = 0
        self.copy_checksum = zlib.crc32(message[wire.HEADER.size :], self.copy_checksum)

    async def _relay_copy_data(self) -> None:
        backend, self.copy_checksum = self.backend, 0
        await self.flush_output()
        while backend.is_copying:
            if not backend.is_writable:
                await self.wait_for_event()
            elif (message := self.client.take_message()) is None:
                await self.client.wait_for_data()
            elif message[0] in b"dcf":
                self._add_copy_message(message)
                backend.send_copy_message(message)
            elif message[0] not in b"HS":
                backend.send_copy_message(
                    wire.build_message(b"f", b"unexpected message type %d\0" % message[0])
                )
