"""Decodes the parameters and result columns that can be part of a lock key or the limit of a range."""

import re
import struct
from collections.abc import Callable, Sequence
from datetime import date, datetime, timedelta
from functools import partial
from typing import Any
from uuid import UUID

from psycopg import DataError
from psycopg.postgres import types
from psycopg.types.numeric import NumericBinaryLoader

from dejima.backends.postgresql.orderings import TypedValue
from dejima.rules.locks.reads import list_elements
from dejima.sql import wire
from dejima.sql.domains import UnboundedReadError

OPAQUE_VALUE = object()
"""Stands for a value that names no rows. A comparison with it locks the table."""

UNKNOWN_FORMAT = -1

_INTEGER_SIZES = {types[f"int{size}"].oid: size for size in (2, 4, 8)}
_INTEGER_OIDS = set(_INTEGER_SIZES)
_TEXT_OIDS = {types[name].oid for name in ("text", "varchar", "bpchar")}
_UUID_OID, _DATE_OID = types["uuid"].oid, types["date"].oid
UNKNOWN_OIDS = {0, 705}
LITERAL_OIDS = _INTEGER_OIDS | _TEXT_OIDS | UNKNOWN_OIDS | {_UUID_OID, _DATE_OID, types["numeric"].oid}
"""A parameter of one of these types keeps the digits of an integer, or rejects it."""
_ARRAY_OIDS = {types[oid].array_oid for oid in LITERAL_OIDS - UNKNOWN_OIDS}
_ARRAY_HEADER = struct.Struct("!iiIii")
_EPOCH = date(2000, 1, 1)
_TIME_EPOCH = datetime(2000, 1, 1)


def _format_time(data: bytes, suffix: str = "") -> str:
    return (_TIME_EPOCH + timedelta(microseconds=int.from_bytes(data, signed=True))).isoformat() + suffix


_LIMIT_FORMATTERS: dict[int, Callable[[bytes], str]] = {
    types["timestamp"].oid: _format_time,
    types["timestamptz"].oid: partial(_format_time, suffix="Z"),
    types["interval"].oid: lambda data: "{2:+} months {1:+} days {0:+} us".format(
        *struct.unpack("!qii", data)
    ),
    types["float8"].oid: lambda data: repr(struct.unpack("!d", data)[0]),
    types["float4"].oid: lambda data: repr(struct.unpack("!f", data)[0]),
    types["numeric"].oid: lambda data: str(NumericBinaryLoader(0).load(data)),
}
"""For the binary forms of the types that only the limit of a range can have."""
_TYPED_TEXT_OIDS = _LIMIT_FORMATTERS.keys() - {types["float4"].oid, types["numeric"].oid}

_INTEGER_PATTERN = re.compile(r"\s*[+-]?\d+\s*", re.ASCII)
_UUID_PATTERN = re.compile(r"(\{)?(?:[0-9a-f]{4}-?){7}[0-9a-f]{4}(?(1)\})", re.ASCII | re.I)
_CANONICAL_NUMERIC_PATTERN = re.compile(r"(?!-[0.]*$)-?(0|[1-9]\d*)(\.\d+)?", re.ASCII)
_DATE_PATTERN = re.compile(r"\d{4}-\d\d-\d\d", re.ASCII)
_TEXT_NORMALIZERS: dict[int, Callable[[str], Any]] = {
    **dict.fromkeys(
        _INTEGER_OIDS, lambda text: str(int(text)) if _INTEGER_PATTERN.fullmatch(text) else OPAQUE_VALUE
    ),
    _UUID_OID: lambda text: str(UUID(text)) if _UUID_PATTERN.fullmatch(text) else OPAQUE_VALUE,
    _DATE_OID: lambda text: date.fromisoformat(text) if _DATE_PATTERN.fullmatch(text) else OPAQUE_VALUE,
    types["numeric"].oid: lambda text: (
        text if _CANONICAL_NUMERIC_PATTERN.fullmatch(text) else TypedValue("numeric", text)
    ),
}
"""A string result is the server's spelling of the value, because a statement may cast it to text.

A date is not a string, because its spelling depends on `DateStyle`.
"""

ENCODABLE_OIDS = _INTEGER_OIDS | _TEXT_OIDS


def encode_row(row: Sequence[Any], type_oids: Sequence[int], formats: list[int]) -> bytes:
    """Return the DataRow, in UTF-8, of values whose types are in `ENCODABLE_OIDS`."""
    values: wire.RawRow = []
    for value, type_oid, is_binary in zip(row, type_oids, _expand_formats(formats, len(row)), strict=True):
        if is_binary and isinstance(value, int):
            values.append(value.to_bytes(_INTEGER_SIZES[type_oid], signed=True))
        else:
            values.append(None if value is None else str(value).encode())
    return wire.build_message(b"D", wire.pack_values(values))


def _expand_formats(formats: list[int], value_count: int) -> list[int]:
    """No format code means text, and one applies to all values."""
    return formats if len(formats) == value_count else (formats[:1] or [0]) * value_count


class ValueDecoder:
    def __init__(self, enum_oids: frozenset[int], codec: str) -> None:
        self._enum_oids = enum_oids
        self._codec = codec

    def decode_values(self, values: wire.RawRow, type_oids: Sequence[int], formats: list[int]) -> list[Any]:
        formats = _expand_formats(formats, len(values))
        if len(type_oids) < len(values):
            type_oids = [*type_oids, *[0] * len(values)]
        return list(map(self.decode_value, values, type_oids, formats))

    def decode_value(self, data: bytes | None, type_oid: int, is_binary: int) -> Any:
        if data is None:
            return None
        if is_binary == UNKNOWN_FORMAT:
            return OPAQUE_VALUE
        if is_binary and type_oid in _INTEGER_OIDS:
            return int.from_bytes(data, signed=True)
        try:
            if type_oid in _LIMIT_FORMATTERS and (is_binary or type_oid in _TYPED_TEXT_OIDS):
                text = _LIMIT_FORMATTERS[type_oid](data) if is_binary else data.decode(self._codec)
                return TypedValue(types[type_oid].name, text)
            if not is_binary and (normalize_text := _TEXT_NORMALIZERS.get(type_oid)):
                return normalize_text(data.decode(self._codec))
            if type_oid in (_TEXT_OIDS if is_binary else LITERAL_OIDS) or type_oid in self._enum_oids:
                return data.decode(self._codec)
            if type_oid in _ARRAY_OIDS:
                return self._decode_array(data) if is_binary else self._decode_text_array(data, type_oid)
            if type_oid == _UUID_OID:
                return str(UUID(bytes=data))
            if type_oid == _DATE_OID:
                return _EPOCH + timedelta(int.from_bytes(data, signed=True))
        except (ValueError, DataError, OverflowError, UnboundedReadError, struct.error):
            pass
        return OPAQUE_VALUE

    def _decode_text_array(self, data: bytes, array_oid: int) -> list[Any]:
        elements = list_elements(data.decode(self._codec))
        return list(map(_TEXT_NORMALIZERS.get(types[array_oid].oid, str), elements))

    def _decode_array(self, data: bytes) -> Any:
        dimension_count, _, element_oid, length, _ = _ARRAY_HEADER.unpack_from(
            data.ljust(_ARRAY_HEADER.size, b"\0")
        )
        if dimension_count > 1 or element_oid in _ARRAY_OIDS:
            return OPAQUE_VALUE
        elements, _ = wire.unpack_values(wire.COUNT.pack(length) + data[_ARRAY_HEADER.size :], 0)
        return [self.decode_value(element, element_oid, 1) for element in elements]
