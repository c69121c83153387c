"""Encodes result sets. Those of queries have the server's own column definitions and text."""

import codecs
import re
import struct
from collections.abc import Callable, Sequence
from functools import cache, lru_cache, partial
from typing import Any, NamedTuple

from pymysql.constants import FIELD_TYPE, FLAG

from dejima.backends.mysql.native_results import decode_metadata
from dejima.frontends.mysql_port.packets import encode_string, join_text_row, split_text_row
from dejima.model.transactions import StatementResult

BINARY_COLLATION_ID = 63
INTEGER_WIDTHS = {
    FIELD_TYPE.TINY: 1,
    **dict.fromkeys((FIELD_TYPE.SHORT, FIELD_TYPE.YEAR), 2),
    **dict.fromkeys((FIELD_TYPE.INT24, FIELD_TYPE.LONG), 4),
    FIELD_TYPE.LONGLONG: 8,
}
FLOAT_FORMATS = {FIELD_TYPE.FLOAT: struct.Struct("<f"), FIELD_TYPE.DOUBLE: struct.Struct("<d")}
DATE_TYPES = (FIELD_TYPE.DATE, FIELD_TYPE.DATETIME, FIELD_TYPE.TIMESTAMP)

_ATTRIBUTES = struct.Struct("<HIBHBxx")
"""The end of a column definition: the collation, the length, the type, the flags and the scale."""
_MAX_CHARACTER_BYTES = 4
_VARIABLE_SCALE = 31
_ATTRIBUTES_BY_TYPE_NAME = {
    "integer": (BINARY_COLLATION_ID, 20, FIELD_TYPE.LONGLONG, 0, 0),
    "unsigned": (BINARY_COLLATION_ID, 20, FIELD_TYPE.LONGLONG, FLAG.UNSIGNED, 0),
    "float": (BINARY_COLLATION_ID, 22, FIELD_TYPE.DOUBLE, 0, _VARIABLE_SCALE),
    "decimal": (BINARY_COLLATION_ID, 67, FIELD_TYPE.NEWDECIMAL, 0, 30),
    "timestamp": (BINARY_COLLATION_ID, 26, FIELD_TYPE.DATETIME, FLAG.BINARY, 6),
    "date": (BINARY_COLLATION_ID, 10, FIELD_TYPE.DATE, FLAG.BINARY, 0),
    "time": (BINARY_COLLATION_ID, 17, FIELD_TYPE.TIME, FLAG.BINARY, 6),
    "bytes": (BINARY_COLLATION_ID, 2**24 - 1, FIELD_TYPE.BLOB, FLAG.BLOB | FLAG.BINARY, 0),
    "boolean": (BINARY_COLLATION_ID, 1, FIELD_TYPE.TINY, 0, 0),
}
_TEXT_ATTRIBUTES = (45, 65532, FIELD_TYPE.VAR_STRING, 0, 0)
_DIGITS_PATTERN = re.compile(rb"[0-9]+")


class CharacterSet(NamedTuple):
    name: str
    encoding: str
    collation_id: int
    max_character_bytes: int


UTF8MB4 = CharacterSet("utf8mb4", "utf-8", 45, 4)
CHARACTER_SETS = {
    "utf8mb4": UTF8MB4,
    **dict.fromkeys(("utf8mb3", "utf8"), CharacterSet("utf8mb3", "utf-8", 33, 3)),
    "latin1": CharacterSet("latin1", "cp1252", 8, 1),
    "ascii": CharacterSet("ascii", "ascii", 11, 1),
}


class ResultSet(NamedTuple):
    column_definitions: Sequence[bytes]
    rows: Sequence[tuple[bytes]]
    """Each has the payload of a text-protocol row. All text is UTF-8."""


def define_column(name: str, type_name: str | None) -> bytes:
    names = (b"def", b"", b"", b"", name.encode(errors="replace"), b"")
    attributes = _ATTRIBUTES_BY_TYPE_NAME.get(type_name or "", _TEXT_ATTRIBUTES)
    return join_text_row(names) + encode_string(_ATTRIBUTES.pack(*attributes))


def build_result_set(columns: dict[str, str] | Sequence[tuple[str, str | None]], rows: Any) -> ResultSet:
    """`columns` has the name and the type name of each column. `rows` has Python values."""
    pairs = columns.items() if isinstance(columns, dict) else columns
    payloads = [(join_text_row(map(_format_value, row)),) for row in rows]
    return ResultSet([define_column(*pair) for pair in pairs], payloads)


def _format_value(value: object) -> bytes | None:
    if value is None or isinstance(value, bytes):
        return value
    return str(int(value) if isinstance(value, bool) else value).encode()


def get_result_set(result: StatementResult) -> ResultSet:
    """The result of RETURNING comes from row images, so it has only the engine's types."""
    if definitions := decode_metadata(result).column_definitions:
        return ResultSet(definitions, result.rows)
    columns = [
        # The back end decodes an integer past 63 bits as text.
        (
            name,
            "unsigned" if kind == "integer" and any(type(row[index]) is str for row in result.rows) else kind,
        )
        for index, (name, kind) in enumerate(zip(result.columns, result.column_types, strict=True))
    ]
    return build_result_set(columns, result.rows)


def _transcode_text(encoding: str, value: bytes) -> bytes:
    if value.isascii():
        return value
    return codecs.charmap_encode(value.decode(errors="replace"), "replace", _build_encoding_map(encoding))[0]


@cache
def _build_encoding_map(encoding: str) -> dict[int, int]:
    """The server's latin1 maps the five bytes that cp1252 lacks to the code points of the same number."""
    byte_values = range(128 if encoding == "ascii" else 256)
    return {ord(bytes([byte]).decode(encoding, "ignore") or chr(byte)): byte for byte in byte_values}


def _encode_binary_integer(byte_count: int, text: bytes) -> bytes:
    return (int(text) % (1 << 8 * byte_count)).to_bytes(byte_count, "little")


def _split_temporal(text: bytes) -> tuple[list[int], int]:
    """Return the fields before the fraction, and the microseconds."""
    whole, _, fraction = text.partition(b".")
    return list(map(int, _DIGITS_PATTERN.findall(whole))), int(fraction.ljust(6, b"0"))


def _encode_binary_date(text: bytes) -> bytes:
    fields, microseconds = _split_temporal(text)
    value = struct.pack("<HBBBBBI", *(*fields, 0, 0, 0)[:6], microseconds)
    return encode_string(value[: 11 if microseconds else 7 if any(fields[3:]) else 4 if any(fields) else 0])


def _encode_binary_time(text: bytes) -> bytes:
    (hours, minutes, seconds), microseconds = _split_temporal(text)
    value = struct.pack("<?IBBBI", text.startswith(b"-"), *divmod(hours, 24), minutes, seconds, microseconds)
    return encode_string(value[: 12 if microseconds else 8])


_BINARY_ENCODERS: dict[int, Callable[[bytes], bytes]] = {
    **{code: partial(_encode_binary_integer, width) for code, width in INTEGER_WIDTHS.items()},
    FIELD_TYPE.FLOAT: lambda text: FLOAT_FORMATS[FIELD_TYPE.FLOAT].pack(float(text)),
    FIELD_TYPE.DOUBLE: lambda text: FLOAT_FORMATS[FIELD_TYPE.DOUBLE].pack(float(text)),
    **dict.fromkeys(DATE_TYPES, _encode_binary_date),
    FIELD_TYPE.TIME: _encode_binary_time,
}


class ResultEncoder:
    """Converts one shape of result to the client's character set and row format."""

    def __init__(self, definitions: Sequence[bytes], character_set: CharacterSet, is_binary: bool) -> None:
        self.column_definitions: list[bytes] = []
        self._is_binary = is_binary
        self._value_encoders: list[Callable[[bytes], bytes]] = []
        self._needs_transcoding = character_set.encoding != UTF8MB4.encoding
        transcode = partial(_transcode_text, character_set.encoding) if self._needs_transcoding else bytes
        for definition in definitions:
            *names, attributes = split_text_row(definition)
            collation_id, length, type_code, flags, scale = _ATTRIBUTES.unpack(attributes or b"")
            encode_value: Callable[[bytes], bytes] = encode_string
            if collation_id != BINARY_COLLATION_ID:  # Few drivers know the collation of the peer's session.
                collation_id = character_set.collation_id
                length = min(length // _MAX_CHARACTER_BYTES * character_set.max_character_bytes, length)
                if self._needs_transcoding:
                    encode_value = lambda value: encode_string(transcode(value))  # noqa: E731
            self._value_encoders.append(
                _BINARY_ENCODERS.get(type_code, encode_value) if is_binary else encode_value
            )
            attributes = _ATTRIBUTES.pack(collation_id, length, type_code, flags, scale)
            self.column_definitions.append(
                join_text_row([*(transcode(name or b"") for name in names), attributes])
            )

    def encode_rows(self, rows: Sequence[tuple[bytes]]) -> list[bytes]:
        if self._is_binary:
            return [self._encode_binary_row(payload) for (payload,) in rows]
        if self._needs_transcoding:
            return [self._transcode_row(payload) for (payload,) in rows]
        return [payload for (payload,) in rows]

    def _transcode_row(self, payload: bytes) -> bytes:
        pairs = zip(self._value_encoders, split_text_row(payload), strict=True)
        return b"".join([b"\xfb" if value is None else encode(value) for encode, value in pairs])

    def _encode_binary_row(self, payload: bytes) -> bytes:
        values = split_text_row(payload)
        null_mask = (
            sum(4 << index for index, value in enumerate(values) if value is None) if None in values else 0
        )
        pairs = zip(self._value_encoders, values, strict=True)
        encoded_values = b"".join([encode(value) for encode, value in pairs if value is not None])
        return b"\0" + null_mask.to_bytes((len(values) + 9) // 8, "little") + encoded_values


get_result_encoder = lru_cache(256)(ResultEncoder)
