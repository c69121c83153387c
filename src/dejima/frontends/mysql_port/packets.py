"""The framing of MySQL's protocol, and its basic types."""

import ssl
import struct
from collections.abc import Iterable

from dejima.frontends.buffers import UNCOUNTED_BYTES
from dejima.frontends.mysql_port import errors
from dejima.frontends.mysql_port.errors import FatalMysqlError, convert_error
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.sessions.connection import SessionConnection

MAX_PAYLOAD_BYTES = 0xFFFFFF
"""A packet of this size is continued by the next one."""
NULL_VALUE = b"\xfb"
_HEADER = struct.Struct("<I")
_INTEGER_WIDTHS = {0xFC: 2, 0xFD: 3, 0xFE: 8}


def encode_integer(value: int) -> bytes:
    """Return `value` as a length-encoded integer."""
    if value < NULL_VALUE[0]:
        return bytes((value,))
    prefix = 0xFC if value < 1 << 16 else 0xFD if value < 1 << 24 else 0xFE
    return bytes((prefix,)) + value.to_bytes(_INTEGER_WIDTHS[prefix], "little")


def encode_string(value: bytes) -> bytes:
    return encode_integer(len(value)) + value


def encode_ok(status: int, row_count: int = 0, insert_id: int = 0, message: bytes = b"") -> bytes:
    counts = encode_integer(row_count) + encode_integer(insert_id)
    return b"\0" + counts + struct.pack("<HH", status, 0) + (message and encode_string(message))


def encode_eof(status: int) -> bytes:
    return struct.pack("<BHH", 0xFE, 0, status)


def encode_error(error: SqlError, encoding: str = "utf-8") -> bytes:
    converted = convert_error(error)
    text = f"#{converted.sqlstate}{converted.message}"
    return struct.pack("<BH", 0xFF, converted.number) + text.encode(encoding, "replace")


class PayloadReader:
    """A read past the end raises `FatalMysqlError`."""

    def __init__(self, payload: bytes, offset: int = 0) -> None:
        self._payload, self._offset = payload, offset

    def has_data(self) -> bool:
        return self._offset < len(self._payload)

    def read_bytes(self, byte_count: int) -> bytes:
        start = self._offset
        self._offset += byte_count
        if not start <= self._offset <= len(self._payload):
            raise FatalMysqlError(errors.MALFORMED_PACKET, f"the packet is malformed at offset={start}")
        return self._payload[start : self._offset]

    def read_rest(self) -> bytes:
        return self.read_bytes(len(self._payload) - self._offset)

    def read_integer(self, byte_count: int, *, is_signed: bool = False) -> int:
        return int.from_bytes(self.read_bytes(byte_count), "little", signed=is_signed)

    def read_string(self) -> bytes:
        """Read a length-encoded string."""
        length = self.read_integer(1)
        width = _INTEGER_WIDTHS.get(length)
        return self.read_bytes(self.read_integer(width) if width else length)

    def read_terminated_string(self) -> bytes:
        value = self.read_bytes(self._payload.find(0, self._offset) - self._offset)
        self._offset += 1
        return value


def split_text_row(payload: bytes) -> list[bytes | None]:
    """Return the values in a row packet of the text protocol."""
    values: list[bytes | None] = []
    offset, end = 0, len(payload)
    while offset < end:
        length = payload[offset]
        offset += 1
        if length == 0xFB:
            values.append(None)
            continue
        if length > 0xFB:
            start, offset = offset, offset + _INTEGER_WIDTHS[length]
            length = int.from_bytes(payload[start:offset], "little")
        values.append(payload[offset : offset + length])
        offset += length
    return values


def join_text_row(values: Iterable[bytes | None]) -> bytes:
    return b"".join([NULL_VALUE if value is None else encode_string(value) for value in values])


class MysqlConnection(SessionConnection):
    held_byte_count = 0
    """The size of the parameter values that the session keeps between commands."""
    _sequence_id = 0
    """Of the next packet to send."""

    async def read_packet(self) -> bytes:
        buffer = self.buffer
        while len(buffer) < _HEADER.size:
            await self.wait_for_data()
        [header] = _HEADER.unpack_from(buffer)
        length, self._sequence_id = header & MAX_PAYLOAD_BYTES, (header >> 24) + 1 & 0xFF
        if length + self.held_byte_count > (limit := min(self.max_message_bytes, MAX_PAYLOAD_BYTES - 1)):
            message = f"the packet exceeds max_allowed_packet={limit - self.held_byte_count}"
            raise FatalMysqlError(errors.PACKET_TOO_LARGE, message)
        if length + self.held_byte_count > UNCOUNTED_BYTES:
            self.reserve_message(length + self.held_byte_count)
        end = _HEADER.size + length
        while len(buffer) < end:
            await self.wait_for_data()
        payload = bytes(buffer[_HEADER.size : end])
        del buffer[:end]
        return payload

    def count_buffered_bytes(self) -> int:
        is_open = self in self.listener.connections
        return max(super().count_buffered_bytes(), self.held_byte_count * is_open)

    def frame_packets(self, payloads: Iterable[bytes]) -> bytes:
        """Return the next packets of the response."""
        parts, sequence_id, pack_header = list[bytes](), self._sequence_id, _HEADER.pack
        for payload in payloads:
            while len(payload) >= MAX_PAYLOAD_BYTES:
                parts += pack_header(MAX_PAYLOAD_BYTES | sequence_id << 24), payload[:MAX_PAYLOAD_BYTES]
                payload, sequence_id = payload[MAX_PAYLOAD_BYTES:], sequence_id + 1 & 0xFF
            parts += pack_header(len(payload) | sequence_id << 24), payload
            sequence_id = sequence_id + 1 & 0xFF
        self._sequence_id = sequence_id
        return b"".join(parts)

    async def send_packets(self, *payloads: bytes) -> None:
        await self.send_data(self.frame_packets(payloads))

    def encode_fatal_error(self, error: SqlError) -> bytes:
        """An idle client reads it as the response to its next command."""
        if self.access and not self.is_busy:
            self._sequence_id = 1
        return self.frame_packets([encode_error(error)])

    async def start_tls(self, tls_context: ssl.SSLContext) -> None:
        """The client begins its handshake without waiting for a confirmation."""
        received_data = bytes(self.buffer)
        self.buffer.clear()
        await self.upgrade_to_tls(tls_context, received_data)
