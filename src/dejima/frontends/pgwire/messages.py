"""Decodes the payloads of frontend messages."""

import struct
from collections.abc import Callable, Mapping

from pygwire import messages
from pygwire.exceptions import DecodingError

from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import FatalError
from dejima.sql.wire import LENGTH, unpack_formats, unpack_values

Decoders = Mapping[bytes, Callable[[memoryview], messages.PGMessage]]
"""The messages that are valid in one phase of a connection, by type byte."""


def _decode_bind(payload: memoryview) -> messages.Bind:
    """Replaces pygwire's decoder, in which a negative value length rewinds the payload."""
    portal, statement, _ = bytes(payload).split(b"\0", 2)
    parameter_formats, offset = unpack_formats(payload, len(portal) + len(statement) + 2)
    values, offset = unpack_values(payload, offset)
    result_formats = unpack_formats(payload, offset)[0]
    return messages.Bind(portal.decode(), statement.decode(), parameter_formats, values, result_formats)


def _decode_startup(payload: memoryview) -> messages.PGMessage:
    [request_code] = LENGTH.unpack_from(payload)
    message_type = (
        messages.StartupMessage if request_code >> 16 == 3 else messages.STARTUP_REGISTRY.lookup(request_code)
    )
    if message_type is None:
        raise FatalError(errors.FEATURE_NOT_SUPPORTED, f"protocol version {request_code >> 16}; expected 3")
    return message_type.decode(payload)


STARTUP_DECODERS: Decoders = {b"": _decode_startup}
QUERY_DECODERS: Decoders = {
    b"Q": messages.Query.decode,
    b"P": messages.Parse.decode,
    b"B": _decode_bind,
    b"D": messages.Describe.decode,
    b"E": messages.Execute.decode,
    b"C": messages.Close.decode,
    b"H": messages.Flush.decode,
    b"S": messages.Sync.decode,
    b"X": messages.Terminate.decode,
    b"d": messages.CopyData.decode,
    b"c": messages.CopyDone.decode,
    b"f": messages.CopyFail.decode,
}


def decode_message(decoders: Decoders, type_byte: bytes, payload: memoryview) -> messages.PGMessage:
    if type_byte not in decoders:
        raise FatalError(errors.PROTOCOL_VIOLATION, f"unexpected message type {type_byte!r}")
    try:
        return decoders[type_byte](payload)
    except (DecodingError, struct.error, ValueError, IndexError):
        message = f"a message of type {type_byte!r} is malformed, or its text is not UTF-8"
        raise FatalError(errors.PROTOCOL_VIOLATION, message) from None
