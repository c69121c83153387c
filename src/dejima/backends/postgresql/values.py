"""Converts between PostgreSQL's text format and None, bool, int, float, str and bytes."""

import json
import math
from binascii import a2b_hex, b2a_hex
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, date, datetime
from decimal import Decimal
from functools import lru_cache
from typing import Any

from psycopg.postgres import types

from dejima.backends.postgresql.orderings import UTC_NAMES, TypedValue
from dejima.config.model import ColumnType
from dejima.engine.refusals import StepError
from dejima.model.values import decode_tagged_value

Decoder = Callable[[bytes], Any]

UNKNOWN_OID = 0
BOOL_OID, BYTEA_OID, FLOAT8_OID, INT4_OID, INT8_OID, NUMERIC_OID, TEXT_OID, TIMESTAMP_OID = (
    types[name].oid for name in ("bool", "bytea", "float8", "int4", "int8", "numeric", "text", "timestamp")
)
_TYPE_NAMES = {
    ColumnType.INTEGER: ("int2", "int4", "int8"),
    ColumnType.FLOAT: ("float4", "float8"),
    ColumnType.DECIMAL: ("numeric",),
    ColumnType.BOOLEAN: ("bool",),
    ColumnType.BYTES: ("bytea",),
    ColumnType.DATE: ("date",),
    ColumnType.TIMESTAMP: ("timestamp", "timestamptz"),
    ColumnType.UUID: ("uuid",),
    ColumnType.JSON: ("json", "jsonb"),
}
ARRAY_OIDS = frozenset(info.array_oid for info in types)
_NUMBER_TYPES = {ColumnType.INTEGER, ColumnType.FLOAT, ColumnType.DECIMAL}
_WHOLE_SECOND_LENGTH = len("2000-01-01T00:00:00")
_INSTANT_CACHE_SIZE = 256
_COLUMN_TYPES = {types[name].oid: kind for kind, names in _TYPE_NAMES.items() for name in names}


@dataclass(frozen=True)
class OpaqueText:
    """An untyped argument whose value at the server is unknown. A comparison with it locks the table."""

    text: str


def _decode_numeric(text: bytes) -> int | str:
    """A number without a scale, such as the sum of integers, is an int if it certainly fits 64 bits."""
    return int(text) if len(text) <= 18 and text.lstrip(b"-").isdigit() else text.decode()


@lru_cache(_INSTANT_CACHE_SIZE)
def _decode_instant(text: bytes) -> str:
    """Several rows of a transaction have its time, and a row is captured again at its next change."""
    if text[-3:] == b"+00" and text[4:5] == b"-":  # The same result without parsing.
        local_time = text[:-3].decode().replace(" ", "T")
        return (
            f"{local_time}+00:00" if len(local_time) == _WHOLE_SECOND_LENGTH else f"{local_time:0<26}+00:00"
        )
    try:
        return datetime.fromisoformat(text.decode()).astimezone(UTC).isoformat()
    except (ValueError, OverflowError):  # Infinite, or outside the years 1 to 9999.
        return text.decode()


_DECODERS: dict[ColumnType, Decoder] = {
    ColumnType.INTEGER: int,
    ColumnType.FLOAT: float,
    ColumnType.DECIMAL: _decode_numeric,
    ColumnType.BOOLEAN: b"t".__eq__,
    ColumnType.BYTES: lambda text: a2b_hex(text[2:]),
    ColumnType.TIMESTAMP: _decode_instant,
}


def get_column_type(type_oid: int) -> ColumnType:
    return _COLUMN_TYPES.get(type_oid, ColumnType.TEXT)


def get_decoder(type_oid: int) -> Decoder:
    """Return a decoder whose result the server reads back as the same value."""
    if type_oid == TIMESTAMP_OID:
        return bytes.decode
    return _DECODERS.get(get_column_type(type_oid), bytes.decode)


def check_shared_type(column: str, shared_type: ColumnType, type_oid: int, time_zone: str) -> None:
    """Raise `StepError` unless a view column of `type_oid` compares and converts as `shared_type` does."""
    own_type = get_column_type(type_oid)
    if type_oid == TIMESTAMP_OID and shared_type is own_type and time_zone not in UTC_NAMES:
        message = f"column {column} has no time zone, and TimeZone={time_zone}: add AT TIME ZONE"
        raise StepError("rule_failed", message)
    is_flag = (own_type, shared_type) == (ColumnType.INTEGER, ColumnType.BOOLEAN)
    if not (own_type is shared_type or is_flag or {own_type, shared_type} <= _NUMBER_TYPES):
        message = f"column {column} has type {own_type}, but the shared column is {shared_type}: add a CAST"
        raise StepError("rule_failed", message)


def encode_parameters(keys: Sequence[Any], parameters: Any) -> tuple[tuple[int, ...], list[bytes | None]]:
    """Return the type and the text of `parameters[key]` for each key. A value is typed as its literal is."""
    type_oids = []
    texts: list[bytes | None] = []
    for key in keys:
        value = parameters[key]
        if type(value) is int and -(2**63) <= value < 2**63:
            type_oids.append(INT4_OID if -(2**31) <= value < 2**31 else INT8_OID)
            texts.append(b"%d" % value)
            continue
        if type(value) is str and value.isascii() and "\0" not in value:
            type_oids.append(UNKNOWN_OID)
            texts.append(value.encode())
            continue
        try:
            type_oid, text = _encode_value(value)
        except ValueError as error:
            cause = "the text is not valid Unicode" if isinstance(error, UnicodeError) else error
            raise StepError("invalid_value", f"{describe_parameter(key)}: {cause}") from None
        type_oids.append(type_oid)
        texts.append(text)
    return tuple(type_oids), texts


def _encode_value(value: Any) -> tuple[int, bytes | None]:
    if type(value) is str:
        if "\0" in value:
            raise ValueError("the text has a NUL character, which PostgreSQL cannot store")
        return UNKNOWN_OID, value.encode()
    if value is None:
        return UNKNOWN_OID, None
    if type(value) in (TypedValue, OpaqueText, date):  # See `resolve_repeated_parameters`.
        return _encode_value(str(value) if type(value) is date else value.text)
    if type(value) is bool:
        return BOOL_OID, b"t" if value else b"f"
    if type(value) is bytes:
        return BYTEA_OID, b"\\x" + b2a_hex(value)
    if type(value) not in (int, float, Decimal):
        raise ValueError(f"the value has type {type(value).__name__}")
    # A cast from float8 to numeric keeps only 15 digits, while numeric lacks only the negative zero.
    is_negative_zero = value == 0 and math.copysign(1, value) < 0
    return FLOAT8_OID if is_negative_zero else NUMERIC_OID, str(value).encode()


def convert_json_arrays(arguments: Sequence[bytes | None], indexes: Sequence[int]) -> list[bytes | None]:
    """Return `arguments` with each JSON array at one of `indexes` in PostgreSQL's array syntax."""
    converted = list(arguments)
    for index in indexes:
        if (text := arguments[index]) and text.startswith(b"["):
            with suppress(ValueError, RecursionError):  # It has explicit bounds, or the server refuses it.
                literal = _format_element(json.loads(text)).encode()
                converted[index] = text if b"\0" in literal else literal
    return converted


def _format_element(value: Any) -> str:
    if type(value) is list:
        return f"{{{','.join(map(_format_element, value))}}}"
    if value is None:
        return "NULL"
    if type(value := decode_tagged_value(value)) is bytes:
        value = "\\x" + value.hex()
    text = value if type(value) is str else json.dumps(value)
    return '"' + text.replace("\\", "\\\\").replace('"', '\\"') + '"'


def describe_parameter(key: object) -> str:
    """A rule's parameter is named after its shared column."""
    row_name, _, column = str(key).partition("_")
    return f"column {column}" if row_name in ("old", "new") else f"parameter {key}"
