"""The format of one log segment: a header, then one frame per sync.

Every frame starts with the segment's random marker. Stale frames in a recycled file have another marker, so
they are ignored. Only one frame is written at a time, so an invalid frame is a torn write unless the marker
occurs again after it.
"""

import os
import struct
from zlib import crc32

from msgspec import Struct

from dejima.errors import FormatVersionError, StorageError

FORMAT_VERSION = 2
"""Version 2 adds kinds of records and operations, so the segments of version 1 are read unchanged."""
MAX_COPIED_BYTES = 1 << 20
"""A larger payload gets a write of its own, instead of being copied behind its header."""

_MAGIC = b"DEJIMLOG"
_HEADER = struct.Struct("<8sIQ8s")  # magic, format version, first sequence number, marker
_CHECKSUM = struct.Struct("<I")
_FRAME_HEADER = struct.Struct("<8sII")  # marker, payload length, checksum of all payloads so far


class CorruptLogError(StorageError):
    """Data that was once durable is damaged or missing."""


class SegmentSummary(Struct, frozen=True, array_like=True):
    """Equal for the copies of a segment that hold the same payloads."""

    first_sequence: int
    next_sequence: int
    checksum: int


class SegmentEncoder:
    """The state that the next frame of a segment depends on."""

    def __init__(self, first_sequence: int, marker: bytes = b"") -> None:
        self.first_sequence = first_sequence
        self.next_sequence = first_sequence
        self.end_offset = _HEADER.size + _CHECKSUM.size
        self._marker = marker or os.urandom(8)
        self._checksum = 0

    def encode_header(self) -> bytes:
        header = _HEADER.pack(_MAGIC, FORMAT_VERSION, self.first_sequence, self._marker)
        return header + _CHECKSUM.pack(crc32(header))

    def encode_frame(self, payload: bytes) -> list[bytes]:
        """Return the parts that belong at `end_offset`, and advance it. `payload` must not be empty."""
        self._checksum = crc32(payload, self._checksum)
        header = _FRAME_HEADER.pack(self._marker, len(payload), self._checksum)
        self.end_offset += len(header) + len(payload)
        self.next_sequence += 1
        return [header + payload] if len(payload) <= MAX_COPIED_BYTES else [header, payload]

    def consume_frame(self, data: bytes) -> bytes | None:
        """Return the payload at `end_offset` of the file contents `data` and advance, if it is valid."""
        start = self.end_offset + _FRAME_HEADER.size
        if start > len(data):
            return None
        marker, length, checksum = _FRAME_HEADER.unpack_from(data, self.end_offset)
        if marker != self._marker or not 0 < length <= len(data) - start:
            return None
        payload = data[start : start + length]
        if crc32(payload, self._checksum) != checksum:
            return None
        self._checksum = checksum
        self.end_offset = start + length
        self.next_sequence += 1
        return payload

    def get_summary(self) -> SegmentSummary:
        return SegmentSummary(self.first_sequence, self.next_sequence, self._checksum)


def decode_segment(data: bytes, file: str) -> tuple[list[bytes], SegmentEncoder]:
    """Return the payloads without a torn tail, and the encoder that continues after them."""
    header, stored_checksum = data[: _HEADER.size], data[_HEADER.size : _HEADER.size + _CHECKSUM.size]
    if not header.startswith(_MAGIC) or stored_checksum != _CHECKSUM.pack(crc32(header)):
        raise CorruptLogError(f"{file}: the segment header is corrupt")
    _, format_version, first_sequence, marker = _HEADER.unpack(header)
    if not 1 <= format_version <= FORMAT_VERSION:
        raise FormatVersionError(file, format_version, FORMAT_VERSION)

    encoder = SegmentEncoder(first_sequence, marker)
    payloads = []
    while payload := encoder.consume_frame(data):
        payloads.append(payload)
    # A file gets a segment's name only after its first frame is durable.
    if not payloads or data.find(marker, encoder.end_offset + 1) >= 0:
        raise CorruptLogError(f"{file}: the frame at offset={encoder.end_offset} is corrupt")
    return payloads, encoder
