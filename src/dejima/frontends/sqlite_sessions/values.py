"""Converts between PostgreSQL's text and binary formats and None, bool, int, float, str and bytes."""

import json
import math
import re
import struct
from collections.abc import Callable, Iterable
from datetime import UTC, date, datetime, time, timedelta
from decimal import ROUND_HALF_UP, Context, Decimal
from functools import partial
from typing import Any, NamedTuple
from uuid import UUID

from dejima.config.model import ColumnType
from dejima.frontends.pgwire import errors
from dejima.frontends.pgwire.errors import SqlError
from dejima.frontends.sqlite_sessions.numeric import decode_numeric, encode_numeric
from dejima.model.values import InvalidValueError, canonicalize_value

UNSPECIFIED_OID = 0
NUMERIC_OID = 1700
EPOCH = datetime(2000, 1, 1, tzinfo=UTC)
MICROSECOND = timedelta(microseconds=1)
BOOLEANS = dict.fromkeys(("t", "true", "y", "yes", "on", "1"), True) | dict.fromkeys(
    ("f", "false", "n", "no", "off", "0"), False
)
NUMBER_PATTERN = re.compile(r"[-+]?[0-9]++(\.[0-9]*+)?([eE][-+]?[0-9]++)?")
OFFSET_PATTERN = re.compile(
    r"(:\d\d(?:\.\d++)?|\d(?= [-+Z])|-\d\d-\d\d(?=[+Z])) ?(?:Z|[+-]\d\d(?::?\d\d){0,2})\Z"
)
FULL_PRECISIONS = {"time": (6,), "timestamp": (6,), "timestamptz": (6,), "double precision": (53,)}
CONVERSION_ERRORS = (ValueError, TypeError, KeyError, ArithmeticError, struct.error, InvalidValueError)


def _parse_boolean(text: str) -> bool:
    return BOOLEANS[text.strip().lower()]


def _parse_integer(text: str) -> Any:
    return canonicalize_value(int(text), ColumnType.INTEGER)


def _parse_float(text: str) -> float:
    number = float(text)
    if math.isinf(number) and "inf" not in text.lower():
        raise OverflowError
    return number


def _parse_numeric(text: str) -> str:
    float(text)  # Checks the syntax.
    return text.strip()


def _parse_bytes(text: str) -> bytes:
    if text.startswith("\\x"):
        return bytes.fromhex(text[2:])
    return re.sub(
        rb"\\(\\|[0-7]{3}|)",
        lambda match: b"\\" if match[1] == b"\\" else bytes([int(match[1], 8)]),
        text.encode(),
    )


def _parse_instant(text: str) -> Any:
    """Convert a time with an offset to UTC. A number stays, as SQLite applications may store times so."""
    if NUMBER_PATTERN.fullmatch(text):
        return text
    if excess := re.search(r"(?<=\.[0-9]{6})[0-9]++", text):  # PostgreSQL rounds to microseconds.
        truncated = datetime.fromisoformat((text[: excess.start()] + text[excess.end() :]).strip())
        text = (truncated + MICROSECOND * (excess[0] >= "5")).isoformat()
    instant = canonicalize_value(text.strip(), ColumnType.TIMESTAMP)
    return text if _remove_offset(text) == text else instant


def _remove_offset(text: str) -> str:
    """Ignore an offset, as PostgreSQL does. Drivers append their own to a time that they read without one."""
    return OFFSET_PATTERN.sub(r"\1", text)


def _parse_local_time(text: str) -> Any:
    return _parse_instant(_remove_offset(text))


def _parse_date(text: str) -> str:
    if NUMBER_PATTERN.fullmatch(text):
        return text
    return datetime.fromisoformat(_remove_offset(text.strip())).date().isoformat()


def _parse_time(text: str) -> str:
    text = _remove_offset(re.sub(r"\d{4}-\d\d-\d\d[ T]", "", text, count=1))
    if not NUMBER_PATTERN.fullmatch(text) and text not in ("24:00", "24:00:00"):
        time.fromisoformat(text)
    return text


def _round_seconds(text: str, precision: int, *, is_time: bool) -> str:
    """Round to `precision` fractional digits. As in PostgreSQL, a tie rounds away from `EPOCH`."""
    if not re.search(rf"\.[0-9]{{{precision}}}0*+[1-9]", text):
        return text
    instant = datetime.fromisoformat(f"{EPOCH.date()}T{text}" if is_time else text.strip())
    epoch, unit = EPOCH.replace(tzinfo=instant.tzinfo), MICROSECOND * 10 ** (6 - precision)
    distance: timedelta = (abs(instant - epoch) + unit / 2) // unit * unit
    if is_time:
        return "24:00:00" if distance.days else (epoch + distance).time().isoformat()
    try:
        return (epoch + distance if instant > epoch else epoch - distance).isoformat()
    except OverflowError:
        raise SqlError(errors.INVALID_PARAMETER_VALUE, f"{text} rounds to the year 10000") from None


def _unpack_number(layout: str, data: bytes) -> Any:
    return struct.unpack(layout, data)[0]


def _decode_date(data: bytes) -> str:
    return (EPOCH.date() + timedelta(days=_unpack_number("!i", data))).isoformat()


def _decode_instant(data: bytes) -> datetime:
    return EPOCH + timedelta(microseconds=_unpack_number("!q", data))


def _decode_interval(data: bytes) -> str:
    microseconds, days, months = struct.unpack("!qii", data)
    return f"{months} months {days} days {microseconds} microseconds"


class WireType(NamedTuple):
    names: tuple[str, ...]
    parse_text: Callable[[str], Any]
    decode_binary: Callable[[bytes], Any]


WIRE_TYPES = {
    16: WireType(("boolean", "bool"), _parse_boolean, partial(_unpack_number, "?")),
    17: WireType(("bytea",), _parse_bytes, bytes),
    20: WireType(("bigint", "int8"), _parse_integer, partial(_unpack_number, "!q")),
    21: WireType(("smallint", "int2"), _parse_integer, partial(_unpack_number, "!h")),
    23: WireType(("integer", "int4", "int"), _parse_integer, partial(_unpack_number, "!i")),
    25: WireType(("text",), str, bytes.decode),
    114: WireType(("json",), str, bytes.decode),
    700: WireType(("real", "float4"), _parse_float, partial(_unpack_number, "!f")),
    701: WireType(("double precision", "float8", "float"), _parse_float, partial(_unpack_number, "!d")),
    1042: WireType(("character", "char", "bpchar"), str, bytes.decode),
    1043: WireType(("character varying", "varchar"), str, bytes.decode),
    1082: WireType(("date",), _parse_date, _decode_date),
    1083: WireType(
        ("time", "time without time zone"), _parse_time, lambda data: _decode_instant(data).time().isoformat()
    ),
    1114: WireType(
        ("timestamp", "timestamp without time zone"),
        _parse_local_time,
        lambda data: _decode_instant(data).replace(tzinfo=None).isoformat(),
    ),
    1184: WireType(
        ("timestamptz", "timestamp with time zone"),
        _parse_instant,
        lambda data: _decode_instant(data).isoformat(),
    ),
    1186: WireType(("interval",), str, _decode_interval),
    1700: WireType(("numeric", "decimal"), _parse_numeric, decode_numeric),
    2950: WireType(("uuid",), lambda text: str(UUID(text)), lambda data: str(UUID(bytes=data))),
    3802: WireType(("jsonb",), str, lambda data: data.removeprefix(b"\x01").decode()),
}
OIDS_BY_NAME = {name: oid for oid, wire_type in WIRE_TYPES.items() for name in wire_type.names}
CONVERTED_TYPES = {
    NUMERIC_OID: "decimal",
    1082: "date",
    1083: "time",
    1114: "timestamp",
    1184: "timestamptz",
    2950: "uuid",
}
"""By OID, the types whose bound form depends on the context. See `ParameterBinder`."""


def decode_value(data: bytes | None, oid: int, is_binary: bool) -> Any:
    """Return the value to bind. Text of a type that is not in `WIRE_TYPES` stays text."""
    if data is None:
        return None
    wire_type = WIRE_TYPES.get(oid)
    if wire_type is None:
        if is_binary:
            raise SqlError(errors.FEATURE_NOT_SUPPORTED, f"type oid={oid} is supported only in text format")
        wire_type = WIRE_TYPES[OIDS_BY_NAME["text"]]
    try:
        value = wire_type.decode_binary(data) if is_binary else wire_type.parse_text(data.decode())
    except CONVERSION_ERRORS:
        sqlstate = errors.INVALID_BINARY_REPRESENTATION if is_binary else errors.INVALID_TEXT_REPRESENTATION
        excerpt = data[:100].decode(errors="backslashreplace")
        raise SqlError(sqlstate, f"invalid input for type {wire_type.names[0]}: {excerpt!r}") from None
    if type(value) is float and math.isnan(value):
        raise SqlError(errors.FEATURE_NOT_SUPPORTED, "NaN is not supported: SQLite would convert it to NULL")
    return value


class Cast(NamedTuple):
    oid: int
    modifiers: tuple[int, ...] = ()
    """A length, or a precision and a scale."""

    def convert_value(self, value: Any) -> Any:
        if value is None:
            return None
        value, name = (
            decode_value(format_value(value).encode(), self.oid, False),
            WIRE_TYPES[self.oid].names[0],
        )
        if not self.modifiers or self.modifiers == FULL_PRECISIONS.get(name):
            return value
        if name.startswith("character"):
            return value[: self.modifiers[0]]
        if name.startswith("time") and self.modifiers[0] < 6 and not NUMBER_PATTERN.fullmatch(value):
            return _round_seconds(value, self.modifiers[0], is_time=name == "time")
        if self.oid != NUMERIC_OID:
            raise SqlError(
                errors.FEATURE_NOT_SUPPORTED, f"a cast to {name} with a precision is not supported"
            )
        precision, scale = (*self.modifiers, 0)[:2]
        try:
            return str(Context(precision, ROUND_HALF_UP).quantize(Decimal(value), Decimal(f"1e-{scale}")))
        except CONVERSION_ERRORS:
            message = f"{value:.100} does not fit numeric({precision}, {scale})"
            raise SqlError(errors.INVALID_PARAMETER_VALUE, message) from None


def format_value(value: Any) -> str:
    """Return the text format of `value`'s own type."""
    if type(value) is bool:
        return "t" if value else "f"
    if type(value) is bytes:
        return "\\x" + value.hex()
    return json.dumps(value) if type(value) is float else str(value)


def _encode_date(text: str) -> bytes:
    return struct.pack("!i", (date.fromisoformat(text) - EPOCH.date()).days)


def _encode_instant(text: str) -> bytes:
    return struct.pack("!q", (datetime.fromisoformat(text) - EPOCH) // MICROSECOND)


def _encode_time(text: str) -> bytes:
    return _encode_instant(f"{EPOCH.date()}T{text}+00:00")


class ResultType(NamedTuple):
    name: str
    column_type: ColumnType
    encode_binary: Callable[[Any], bytes]
    format_text: Callable[[Any], str] = format_value


RESULT_TYPES = {
    "smallint": ResultType("smallint", ColumnType.INTEGER, struct.Struct("!h").pack, str),
    "int": ResultType("integer", ColumnType.INTEGER, struct.Struct("!i").pack, str),
    "integer": ResultType("integer", ColumnType.INTEGER, struct.Struct("!i").pack, str),
    "bigint": ResultType("bigint", ColumnType.INTEGER, struct.Struct("!q").pack, str),
    "float": ResultType("float8", ColumnType.FLOAT, struct.Struct("!d").pack),
    "decimal": ResultType("numeric", ColumnType.DECIMAL, encode_numeric, str),
    "text": ResultType("text", ColumnType.TEXT, str.encode, str),
    "varchar": ResultType("varchar", ColumnType.TEXT, str.encode, str),
    "boolean": ResultType("boolean", ColumnType.BOOLEAN, struct.Struct("?").pack),
    "bytes": ResultType("bytea", ColumnType.BYTES, bytes),
    "date": ResultType("date", ColumnType.DATE, _encode_date),
    "time": ResultType(
        "time", ColumnType.TEXT, _encode_time, lambda text: time.fromisoformat(text).isoformat()
    ),
    "timestamp": ResultType(
        "timestamp",
        ColumnType.TIMESTAMP,
        _encode_instant,
        lambda text: text.replace("T", " ").removesuffix("+00:00"),
    ),
    "timestamptz": ResultType(
        "timestamptz",
        ColumnType.TIMESTAMP,
        _encode_instant,
        lambda text: text.replace("T", " ").removesuffix(":00"),
    ),
    "uuid": ResultType("uuid", ColumnType.UUID, lambda text: UUID(text).bytes),
    "json": ResultType("json", ColumnType.JSON, str.encode, str),
    "jsonb": ResultType("jsonb", ColumnType.JSON, lambda text: b"\x01" + text.encode(), str),
}
"""By the names in `StatementResult.column_types`."""
NARROW_INTEGER_TYPES = ("smallint", "int", "integer")
VERBATIM_TYPES = {ColumnType.TEXT, ColumnType.DECIMAL, ColumnType.JSON}
"""Sent as stored: the canonical form would drop a decimal's scale and reorder JSON keys."""
VALUE_TYPES: dict[type, str] = {bool: "boolean", int: "bigint", float: "float", str: "text", bytes: "bytes"}


TYPE_SIZES = {16: 1, 20: 8, 21: 2, 23: 4, 701: 8, 1082: 4, 1083: 8, 1114: 8, 1184: 8, 2950: 16}
"""In bytes, by OID. JDBC sends Sync after each statement of a batch that returns a column of another type."""


def get_type_oid(type_name: str) -> int:
    return OIDS_BY_NAME[RESULT_TYPES[type_name].name]


def encode_value(value: Any, type_name: str, is_binary: bool) -> bytes | None:
    if value is None:
        return None
    result_type = RESULT_TYPES[type_name]
    column_type = result_type.column_type
    try:
        if RESULT_TYPES[VALUE_TYPES[type(value)]].column_type is not column_type:
            value = (
                format_value(value)
                if column_type in VERBATIM_TYPES
                else canonicalize_value(value, column_type)
            )
        return result_type.encode_binary(value) if is_binary else result_type.format_text(value).encode()
    except CONVERSION_ERRORS:
        remedy = "BIGINT" if type(value) is int else "TEXT"
        message = f"a result column of type {type_name} holds {value!r:.100}; cast the column to {remedy}"
        raise SqlError(errors.DATATYPE_MISMATCH, message) from None


def select_result_type(declared_type: str | None, values: Iterable[Any], is_binary: bool) -> str:
    """Return `declared_type`, unless there is none or a driver could not read one of its integers exactly.

    `is_binary` says that the driver may ask for this type in binary format.
    """
    if declared_type in NARROW_INTEGER_TYPES:
        limit = 2**53 if not is_binary else 2**15 if declared_type == "smallint" else 2**31
        is_wide = any(type(value) is int and not -limit <= value < limit for value in values)
        return "bigint" if is_wide else declared_type
    if declared_type:
        return declared_type
    value_types = set(map(type, values)) - {type(None)}
    if value_types == {int, float}:
        return "decimal"
    return VALUE_TYPES[value_types.pop()] if len(value_types) == 1 else "text"
