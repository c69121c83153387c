"""Length-prefixed frames, and the greeting that is the first frame in each direction.

A greeting is the kind of connection, an optional `Origin`, a line feed and the sender's `Capabilities`.
Every release must be able to read it.
"""

import re
import struct
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from msgspec import Struct, msgpack

from dejima.protocol.interface import ProtocolViolationError

NODE_GREETING = b"dejima-node"
MIRROR_GREETING = b"dejima-mirror"
DIRECT_GREETING = b"dejima-direct"
CAPABILITIES_PREFIX = b"\n"
"""A frame that starts with it repeats the capabilities after a raise. No message starts with an integer."""
MAX_FRAME_BYTES = 256 << 20

_LENGTH = struct.Struct(">I")
_Decoded = TypeVar("_Decoded")


class Origin(NamedTuple):
    """What a replica of a peer with standbys appends to its greeting."""

    epoch: int = 0
    """Of a primary."""
    replica_index: int = -1
    """Set on the connections over which a replica reads and changes the replica configuration."""
    is_reserve: bool = False
    """A standby opened the connection in advance. Its next frame is its greeting as the primary."""

    def extend_greeting(self, greeting: bytes) -> bytes:
        return greeting if self == Origin() else b"%b %d %d %d" % (greeting, *self)


class Capabilities(Struct, frozen=True):
    """Later releases may add fields, which this one ignores."""

    release: str
    min_level: int
    max_level: int
    level: int
    """The protocol level that is in effect at the sender, or 0 for a publisher that raises none."""
    signed_order: bytes = b""
    """The `LevelOrder` for `level`, unless the sender began with that level."""
    max_copy_level: int | None = None
    """The highest level that all standbys or the mirror process of a peer support. 0 if that is unknown."""


def encode_greeting(greeting: bytes, capabilities: Capabilities) -> bytes:
    return greeting + CAPABILITIES_PREFIX + msgpack.encode(capabilities)


def decode_greeting(payload: bytes, expected_greeting: bytes) -> tuple[Origin, Capabilities]:
    greeting, _, capabilities = payload.partition(CAPABILITIES_PREFIX)
    origin = check_greeting(greeting, expected_greeting)
    return origin, decode_payload(msgpack.Decoder(Capabilities).decode, capabilities)


def encode_frame(payload: bytes) -> bytes:
    return _LENGTH.pack(len(payload)) + payload


def decode_payload(decode: Callable[[bytes], _Decoded], payload: bytes) -> _Decoded:
    """Turn any decoding failure into a violation. The decoder's text is omitted: it may quote row data."""
    try:
        return decode(payload)
    except Exception as error:
        cause = f"malformed frame, or one with an unknown message type or field: {type(error).__name__}"
        raise ProtocolViolationError(cause) from error


def check_greeting(greeting: bytes, expected_greeting: bytes) -> Origin:
    match = re.fullmatch(re.escape(expected_greeting) + rb"(?: (\d{1,19}) (-1|\d) ([01]))?", greeting)
    if match is None:
        raise ProtocolViolationError(
            f"unsupported wire protocol {greeting[:32]!r}; this node supports {expected_greeting!r}"
        )
    return Origin(int(match[1]), int(match[2]), match[3] == b"1") if match[1] else Origin()


class FrameDecoder:
    def __init__(self) -> None:
        self._buffer = bytearray()

    def decode_frames(self, data: bytes) -> list[bytes]:
        """Return the payloads that `data` completes."""
        buffer = self._buffer
        if not buffer and len(data) - _LENGTH.size == int.from_bytes(data[: _LENGTH.size]):
            return [data[_LENGTH.size :]]
        buffer += data
        payloads = []
        while len(buffer) >= _LENGTH.size:
            (frame_bytes,) = _LENGTH.unpack_from(buffer)
            if frame_bytes > MAX_FRAME_BYTES:
                raise ProtocolViolationError(f"{frame_bytes=} exceeds max_frame_bytes={MAX_FRAME_BYTES}")
            end = _LENGTH.size + frame_bytes
            if len(buffer) < end:
                break
            payloads.append(bytes(memoryview(buffer)[_LENGTH.size : end]))
            del buffer[:end]
        return payloads
