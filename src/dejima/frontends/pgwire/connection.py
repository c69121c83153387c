"""One client's socket: framing and flow control for the task that serves it."""

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable

from pygwire.messages import PGMessage

from dejima.frontends import limits
from dejima.frontends.buffers import UNCOUNTED_BYTES, create_memory_refusal
from dejima.frontends.listener import ClientConnection, Listener, TooManyConnectionsError
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import FatalError, SqlError
from dejima.frontends.pgwire.messages import QUERY_DECODERS, STARTUP_DECODERS, Decoders, decode_message
from dejima.frontends.pgwire.tasks import InlineTask
from dejima.frontends.tokens import NO_ACCESS
from dejima.sql.wire import LENGTH

MAX_STARTUP_MESSAGE_BYTES = 10_000
READ_AHEAD_BYTES = 256 * 1024
REVOCATION_MESSAGE = "the token was revoked"
_COPY_DATA = ord("d")
_READY_IN_TRANSACTION = b"Z\0\0\0\5T"

logger = logging.getLogger(__name__)


class SqlConnection(ClientConnection):
    def __init__(self, serve: Callable[["SqlConnection"], Awaitable[None]], listener: Listener) -> None:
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
        self._is_authenticated = self._is_in_transaction = False
        self._is_reading_paused = False
        self._awaits_data = False
        self.is_writable = asyncio.Event()
        self.is_writable.set()

    def authenticate(self, token: bytes, role_access: int = NO_ACCESS) -> None:
        try:
            super().authenticate(token, role_access)
        except TooManyConnectionsError as error:
            raise FatalError(errors.TOO_MANY_CONNECTIONS, str(error)) from None
        if not self.access:
            raise FatalError(errors.INVALID_AUTHORIZATION, REVOCATION_MESSAGE)
        self._is_authenticated = True
        self.max_message_bytes = limits.MAX_REQUEST_BYTES

    def take_message(self, length_offset: int = 1) -> bytes | None:
        """Return the next message with its header, or None if it has not arrived completely."""
        buffer = self.buffer
        if len(buffer) < length_offset + LENGTH.size:
            return None
        [length] = LENGTH.unpack_from(buffer, length_offset)
        if not LENGTH.size <= length <= self.max_message_bytes:
            text = f"message length={length} is outside {LENGTH.size} to {self.max_message_bytes}"
            raise FatalError(errors.PROTOCOL_VIOLATION, text)
        byte_count = self.unanswered_byte_count + length
        if byte_count > UNCOUNTED_BYTES and not self.reserve_request(byte_count):
            raise FatalError(errors.OUT_OF_MEMORY, create_memory_refusal("").message)
        end = length_offset + length
        if len(buffer) < end:
            return None
        message = bytes(buffer[:end])
        del buffer[:end]
        if message[0] != _COPY_DATA:
            self.unanswered_byte_count = byte_count
        return message

    async def read_message(self, decoders: Decoders = QUERY_DECODERS) -> PGMessage:
        length_offset = 0 if decoders is STARTUP_DECODERS else 1
        while (message := self.take_message(length_offset)) is None:
            await self.wait_for_data()
        payload = memoryview(message)[length_offset + LENGTH.size :]
        return decode_message(decoders, message[:length_offset], payload)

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

    async def start_tls(self, tls_context: ssl.SSLContext) -> None:
        if self.buffer:
            raise FatalError(errors.PROTOCOL_VIOLATION, "unencrypted data follows the TLS request")
        self.transport.write(b"S")
        await self.upgrade_to_tls(tls_context)

    def write_data(self, data: bytes) -> None:
        self._is_in_transaction = data.endswith(_READY_IN_TRANSACTION)
        super().write_data(data)

    def close_if_idle(self) -> None:
        if self._is_in_transaction and not self.is_busy:
            message = "the peer is stopping or switching to a standby; repeat the transaction"
            self.write_data(FatalError(errors.SERIALIZATION_FAILURE, message).encode_response())
        super().close_if_idle()

    def check_token(self) -> None:
        if self.token and self.listener.context.tokens.get_access(self.token) < self.access:
            if (
                self.is_busy or self.transport.get_write_buffer_size()
            ):  # An error would deny a running commit.
                self.transport.abort()
            self.write_data(FatalError(errors.INVALID_AUTHORIZATION, REVOCATION_MESSAGE).encode_response())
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
                self.transport.write(FatalError(error.sqlstate, str(error)).encode_response())
        except OSError as error:
            logger.warning("the TLS handshake of a SQL client failed: %s", error)
        except Exception:
            # An error response would promise that nothing was applied. A lost connection promises nothing.
            logger.exception("a SQL connection failed")
        finally:
            self.transport.close()
