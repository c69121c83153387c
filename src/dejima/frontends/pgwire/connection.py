"""The framing of PostgreSQL's protocol on one client's socket."""

import ssl

from pygwire.messages import PGMessage

from dejima.frontends.buffers import UNCOUNTED_BYTES
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import FatalError, SqlError
from dejima.frontends.pgwire.messages import QUERY_DECODERS, STARTUP_DECODERS, Decoders, decode_message
from dejima.frontends.sessions.connection import SessionConnection
from dejima.sql.wire import LENGTH

_COPY_DATA = ord("d")
_READY_IN_TRANSACTION = b"Z\0\0\0\5T"


class SqlConnection(SessionConnection):
    def encode_fatal_error(self, error: SqlError) -> bytes:
        return FatalError(error.sqlstate, str(error)).encode_response()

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
        if byte_count > UNCOUNTED_BYTES:
            self.reserve_message(byte_count)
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

    async def start_tls(self, tls_context: ssl.SSLContext) -> None:
        if self.buffer:
            raise FatalError(errors.PROTOCOL_VIOLATION, "unencrypted data follows the TLS request")
        self.transport.write(b"S")
        await self.upgrade_to_tls(tls_context)

    def write_data(self, data: bytes) -> None:
        self.is_in_transaction = data.endswith(_READY_IN_TRANSACTION)
        super().write_data(data)
