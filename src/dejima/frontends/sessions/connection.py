"""One SQL client's socket: authentication, limits and flow control for the task that serves it."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Any

from dejima.frontends import limits
from dejima.frontends.buffers import create_memory_refusal
from dejima.frontends.listener import ClientConnection, Listener, TooManyConnectionsError
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import FatalError, SqlError
from dejima.frontends.pgwire.tasks import InlineTask
from dejima.frontends.tokens import NO_ACCESS

MAX_STARTUP_MESSAGE_BYTES = 10_000
READ_AHEAD_BYTES = 256 * 1024
REVOCATION_MESSAGE = "the token was revoked"

logger = logging.getLogger(__name__)


class SessionConnection(ClientConnection):
    """A subclass adds the framing of its protocol."""

    def __init__(self, serve: Callable[[Any], Awaitable[None]], listener: Listener) -> None:
        """`serve` takes this connection."""
        super().__init__(listener)
        self.unanswered_byte_count = 0
        """Bytes of the messages read since the last write, COPY data excepted."""
        self._serve = serve
        self.buffer = bytearray()
        self.max_message_bytes = MAX_STARTUP_MESSAGE_BYTES
        self.idle_timeout_seconds: float = limits.IDLE_TIMEOUT_SECONDS
        self.on_writable: Callable[[], None] = lambda: None
        self.intercept_data: Callable[[bytes], bool] | None = None
        """Gets new data first, and returns whether it has consumed them."""
        self._is_authenticated = self.is_in_transaction = False
        self._is_reading_paused = False
        self._awaits_data = False
        self.is_writable = asyncio.Event()
        self.is_writable.set()

    def encode_fatal_error(self, error: SqlError) -> bytes:
        """Return the last message of the connection."""
        raise NotImplementedError

    def reserve_message(self, byte_count: int) -> None:
        """Raise `FatalError` unless the connection may hold `byte_count` bytes of requests in all."""
        if not self.reserve_request(byte_count):
            raise FatalError(errors.OUT_OF_MEMORY, create_memory_refusal("").message)

    def authenticate(self, token: bytes, role_access: int = NO_ACCESS) -> None:
        try:
            super().authenticate(token, role_access)
        except TooManyConnectionsError as error:
            raise FatalError(errors.TOO_MANY_CONNECTIONS, str(error)) from None
        if not self.access:
            raise FatalError(errors.INVALID_AUTHORIZATION, REVOCATION_MESSAGE)
        self._is_authenticated = True
        self.max_message_bytes = limits.MAX_REQUEST_BYTES

    async def wait_until_writable(self) -> None:
        """Let other work run, and wait while the client is not reading."""
        await asyncio.sleep(0)
        self.is_busy = False
        await self.is_writable.wait()
        self.is_busy = True

    async def send_data(self, data: bytes) -> None:
        if not self.write_response(data):
            await self.wait_until_writable()

    def write_response(self, data: bytes) -> bool:
        """Return False if `wait_until_writable` must follow. A long pipeline must not monopolize the loop."""
        self.unanswered_byte_count = self.reserved_request_bytes = 0
        self.write_data(data)
        return not self.buffer and self.is_writable.is_set()

    def close_if_idle(self) -> None:
        if self.is_in_transaction and not self.is_busy:
            message = "the peer is stopping or switching to a standby; repeat the transaction"
            self.write_data(self.encode_fatal_error(FatalError(errors.SERIALIZATION_FAILURE, message)))
        super().close_if_idle()

    def check_token(self) -> None:
        if self.token and self.listener.context.tokens.get_access(self.token) < self.access:
            if (
                self.is_busy or self.transport.get_write_buffer_size()
            ):  # An error would deny a running commit.
                self.transport.abort()
            self.write_data(
                self.encode_fatal_error(FatalError(errors.INVALID_AUTHORIZATION, REVOCATION_MESSAGE))
            )
            self.transport.close()
            self.task.cancel()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self.task = InlineTask(self._run(), self.listener.loop)

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        self.task.cancel()

    def data_received(self, data: bytes) -> None:
        if self.intercept_data is not None and self.intercept_data(data):
            return
        self.buffer += data
        if self._awaits_data:
            self._awaits_data = False
            self.task.resume()
        elif len(self.buffer) > READ_AHEAD_BYTES:
            self._is_reading_paused = True
            self.transport.pause_reading()

    def end_wait(self) -> None:
        """Make a running `wait_for_data` return without new data."""
        if self._awaits_data:
            self._awaits_data = False
            self.task.resume()

    def pause_writing(self) -> None:
        self.is_writable.clear()

    def resume_writing(self) -> None:
        self.is_writable.set()
        self.on_writable()

    async def wait_for_data(self) -> None:
        if self._is_reading_paused and not self.transport.is_closing():
            self._is_reading_paused = False
            self.transport.resume_reading()
        if self._is_authenticated:
            self.remaining_idle_seconds = self.idle_timeout_seconds
        self.is_busy, self._awaits_data = False, True
        await self.task.suspend()
        self.is_busy = self._is_authenticated

    async def _run(self) -> None:
        try:
            await self._serve(self)
        except SqlError as error:
            if not self.transport.is_closing():
                self.transport.write(self.encode_fatal_error(error))
        except OSError as error:
            logger.warning("the TLS handshake of a SQL client failed: %s", error)
        except Exception:
            # An error response would promise that nothing was applied. A lost connection promises nothing.
            logger.exception("a SQL connection failed")
        finally:
            self.transport.close()
