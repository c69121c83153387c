"""Encodes and decodes parts of PostgreSQL protocol messages, without building an object for each."""

import re
import struct
from collections.abc import Sequence

RawRow = list[bytes | None]

IDLE, IN_TRANSACTION, FAILED = b"ITE"
"""The transaction statuses of ReadyForQuery."""
_CLOSE_COUNT_PER_CALL = 4
LENGTH = struct.Struct("!i")
COUNT = struct.Struct("!H")
HEADER = struct.Struct("!Bi")
_COLUMN = struct.Struct("!IhI8x")


def build_message(type_byte: bytes, payload: bytes = b"") -> bytes:
    return type_byte + LENGTH.pack(len(payload) + LENGTH.size) + payload


SYNC, FLUSH = build_message(b"S"), build_message(b"H")
READY_MESSAGES = {status: build_message(b"Z", bytes([status])) for status in (IDLE, IN_TRANSACTION, FAILED)}
_TEXT_FORMATS = COUNT.pack(0)
_CALL_NAME = b"dejima_internal\0"
_CLOSE_STATEMENT = build_message(b"C", b"S" + _CALL_NAME)
_CLOSE_PORTAL = build_message(b"C", b"P" + _CALL_NAME)
_START_CALL = _CLOSE_STATEMENT + _CLOSE_PORTAL
"""A call that failed may have left either."""
_END_CALL = _CLOSE_STATEMENT + build_message(b"E", _CALL_NAME + bytes(4)) + _CLOSE_PORTAL
_NESTED_NAME = b"dejima_nested\0"
_CLOSE_NESTED = build_message(b"C", b"S" + _NESTED_NAME) + build_message(b"C", b"P" + _NESTED_NAME)
CLOSE_COMPLETE = build_message(b"3")
_CALL_START_RESPONSE = b"".join(map(build_message, (b"3", b"3", b"1", b"2", b"3")))
_CALL_END_PATTERN = rb"C\0\0\0.[^\0]+\x00" + CLOSE_COMPLETE
CALL_RESPONSE_PATTERN = re.compile(b"(?:%b|%b)+" % (_CALL_START_RESPONSE, _CALL_END_PATTERN), re.DOTALL)
"""Matches a run of the responses that precede and follow the rows of calls. No client's command has one."""
_SHORT_BODY_PATTERN = rb"\0\0\0(?:%b)" % b"|".join(
    rb"\x%02x.{%d}" % (size, size - 4) for size in range(4, 256)
)
RESULT_PATTERN = re.compile(b"(?:[2DTn]%b)*+(C%b)?" % (_SHORT_BODY_PATTERN, _SHORT_BODY_PATTERN), re.DOTALL)
"""Matches the messages of a statement's result while each is under 256 bytes. Group 1 is CommandComplete."""
RESPONSE_PATTERN = re.compile(RESULT_PATTERN.pattern + rb"(?=Z\0\0\0\x05.\Z)", re.DOTALL)
"""Like `RESULT_PATTERN`, if only ReadyForQuery follows."""
_PLAIN_CALL_END = b"".join(
    [b"\0", COUNT.pack(0), build_message(b"B", 2 * _CALL_NAME + 3 * COUNT.pack(0)), _END_CALL]
)
_FIELD_PATTERN = re.compile(rb"([^\0])([^\0]*)")


def build_call(
    sql: bytes,
    arguments: Sequence[bytes | None] = (),
    type_oids: Sequence[int] = (),
    *,
    describes: bool = False,
    argument_formats: bytes = _TEXT_FORMATS,
    result_formats: bytes = _TEXT_FORMATS,
) -> bytes:
    """Return the messages that run one statement of the peer. The counted lists of formats default to text.

    They leave the client's statements and portals as they were, also the unnamed ones.
    """
    types = struct.pack(f"!H{len(type_oids)}I", len(type_oids), *type_oids)
    bind = b"".join([_CALL_NAME, _CALL_NAME, argument_formats, pack_values(arguments), result_formats])
    parse = _CALL_NAME + sql + b"\0" + types
    describe = build_message(b"D", b"P" + _CALL_NAME) if describes else b""
    return _START_CALL + build_message(b"P", parse) + build_message(b"B", bind) + describe + _END_CALL


def build_plain_call(sql: bytes) -> bytes:
    """Return the same as `build_call(sql)`, in a quarter of the time."""
    length = LENGTH.size + len(_CALL_NAME) + len(sql) + 1 + COUNT.size
    return b"".join([_START_CALL, b"P", LENGTH.pack(length), _CALL_NAME, sql, _PLAIN_CALL_END])


def nest_statement(call: bytes, sql: bytes) -> bytes:
    """Return the messages of `call`, with a run of `sql` between its Bind and its Execute."""
    parse = build_message(b"P", _NESTED_NAME + sql + b"\0" + COUNT.pack(0))
    bind = build_message(b"B", 2 * _NESTED_NAME + 3 * COUNT.pack(0))
    execute = build_message(b"E", _NESTED_NAME + bytes(4))
    return call.removesuffix(_END_CALL) + _CLOSE_NESTED + parse + bind + execute + _CLOSE_NESTED + _END_CALL


def count_close_messages(calls: bytes) -> int:
    """Return the number of Close messages in joined `calls`, whose arguments are text."""
    return _CLOSE_COUNT_PER_CALL * calls.count(_START_CALL) + 2 * calls.count(_CLOSE_NESTED)


def build_description_call(sql: bytes, parameter_types: bytes) -> bytes:
    """Return messages that only describe `sql`. `parameter_types` is the end of a Parse message, or empty."""
    parse = build_message(b"P", _CALL_NAME + sql + b"\0" + (parameter_types or COUNT.pack(0)))
    return _CLOSE_STATEMENT + parse + build_message(b"D", b"S" + _CALL_NAME) + _CLOSE_STATEMENT


def pack_values(values: Sequence[bytes | None]) -> bytes:
    """The inverse of `unpack_values`."""
    items = (LENGTH.pack(-1) if value is None else LENGTH.pack(len(value)) + value for value in values)
    return COUNT.pack(len(values)) + b"".join(items)


def split_messages(data: bytes) -> list[bytes]:
    """Divide `data`, which consists of complete messages."""
    messages, end = [], 0
    while end < len(data):
        start, end = end, end + 1 + LENGTH.unpack_from(data, end + 1)[0]
        messages.append(data[start:end])
    return messages


def parse_fields(message: bytes) -> dict[bytes, bytes]:
    """Return the fields of an ErrorResponse or a NoticeResponse by their type byte."""
    return dict(_FIELD_PATTERN.findall(message, HEADER.size))


def parse_description(message: bytes) -> list[tuple[int, int, int]]:
    """Return the table OID, the column number and the type OID of each column of a RowDescription."""
    columns, offset = [], HEADER.size + COUNT.size
    while offset < len(message):
        offset = message.index(0, offset) + 1
        columns.append(_COLUMN.unpack_from(message, offset))
        offset += _COLUMN.size
    return columns


def build_error(fields: dict[bytes, bytes]) -> bytes:
    return build_message(b"E", b"".join(name + value + b"\0" for name, value in fields.items()) + b"\0")


def unpack_values(payload: bytes | memoryview, offset: int) -> tuple[RawRow, int]:
    """Return a counted list of length-prefixed values, and the offset after it."""
    [count] = COUNT.unpack_from(payload, offset)
    offset += COUNT.size
    values: RawRow = []
    for _ in range(count):
        [length] = LENGTH.unpack_from(payload, offset)
        offset += LENGTH.size
        if length == -1:
            values.append(None)
        elif 0 <= length <= len(payload) - offset:
            values.append(bytes(payload[offset : offset + length]))
            offset += length
        else:
            raise struct.error(f"invalid value length {length}")
    return values, offset


def unpack_formats(payload: bytes | memoryview, offset: int) -> tuple[list[int], int]:
    """Return a counted list of format codes, and the offset after it."""
    [count] = COUNT.unpack_from(payload, offset)
    return list(struct.unpack_from(f"!{count}H", payload, offset + 2)), offset + 2 + 2 * count
