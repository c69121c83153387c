"""Converts between Python values, SQL literals and the text in which the capture triggers store a row."""

import math
import re
from collections.abc import Callable
from decimal import Decimal
from typing import Any, NamedTuple

from dejima.engine.refusals import StepError
from dejima.model.transactions import Status
from dejima.sql.functions import split_names
from dejima.sql.text import quote_text

INTEGER_TYPES = ("tinyint", "smallint", "mediumint", "int", "bigint")
TEXT_TYPES = ("char", "varchar", "tinytext", "text", "mediumtext", "longtext")
BINARY_TYPES = ("binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob")
_SPATIAL_TYPES = split_names(
    "geomcollection geometry geometrycollection linestring multilinestring multipoint multipolygon "
    "point polygon"
)
NULL_FIELD = "N"


def get_base_type(declared_type: str) -> str:
    """Return "int" for "int(11) unsigned"."""
    return re.split(r"[ (]", declared_type.lower(), maxsplit=1)[0]


def decode_integer(text: str | bytes | int) -> int | str:
    """A value past 64 signed bits becomes the text of a decimal, which no shared integer accepts."""
    value = int(text)
    return value if value < 2**63 else str(value)


def format_literal(value: Any) -> str:
    """Return SQL for `value` under NO_BACKSLASH_ESCAPES, or raise `StepError`."""
    kind = type(value)
    if kind is int:
        return str(value)
    if kind is str:
        return quote_text(value)
    if value is None:
        return "NULL"
    if kind is bool:
        return str(int(value))
    if kind is bytes:
        return f"x'{value.hex()}'"
    if kind is float and math.isfinite(value):
        return text if "e" in (text := repr(value)) else f"{text}e0"
    if kind is Decimal:
        return format(value, "f")
    if kind is float:
        raise StepError("invalid_value", "the database cannot store an infinite number")
    message = f"a parameter has type {kind.__name__}, which the database cannot bind"
    raise StepError("invalid_parameter", message, status=Status.INVALID)


def _decode_text(field: str) -> str:
    try:
        return bytes.fromhex(field).decode()
    except UnicodeDecodeError:  # MariaDB stores surrogate code points.
        raise StepError("invalid_value", "a changed row has text that is not valid UTF-8") from None


def _format_number(value: Any) -> str:
    """A quoted decimal would be compared as a float."""
    return "NULL" if value is None else str(value)


class ValueCodec(NamedTuple):
    """A decoded value equals the one that a query returns, except that a FLOAT has all its digits."""

    type_name: str
    """As in `StatementResult.column_types`."""
    encoding_sql: str
    """Converts `{}` to ASCII text without a comma."""
    decode_field: Callable[[str], Any]
    format_value: Callable[[Any], str] = format_literal


_INTEGER_CODEC = ValueCodec("integer", "{} + 0", decode_integer, _format_number)
_TEXT_CODEC = ValueCodec("text", "HEX(CONVERT({} USING utf8mb4))", _decode_text)
# Except in JSON, MySQL's conversion to text rounds a computed double to 22 characters.
_FLOAT_CODEC = ValueCodec(
    "float",
    "NULLIF(CONVERT(JSON_ARRAY(CAST({} AS DOUBLE)) USING ascii), '[null]')",
    lambda field: float(field[1:-1]),
)
CODECS = {
    **dict.fromkeys((*INTEGER_TYPES, "bit", "year"), _INTEGER_CODEC),
    **dict.fromkeys((*TEXT_TYPES, "enum", "set"), _TEXT_CODEC),
    **dict.fromkeys((*BINARY_TYPES, *_SPATIAL_TYPES), ValueCodec("bytes", "HEX({})", bytes.fromhex)),
    **dict.fromkeys(("float", "double"), _FLOAT_CODEC),
    **dict.fromkeys(("datetime", "timestamp"), ValueCodec("timestamp", "{}", str)),
    **{name: ValueCodec(name, "{}", str) for name in ("date", "time")},
    **dict.fromkeys(("uuid", "inet4", "inet6"), ValueCodec("text", "{}", str)),
    "decimal": ValueCodec("decimal", "{}", str, _format_number),
    "json": _TEXT_CODEC._replace(type_name="json"),
}
"""By base type."""
