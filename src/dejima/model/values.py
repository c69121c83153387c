"""The canonical form of each shared column type.

A canonical value is None, bool, int, float, str or bytes, so it survives msgpack, and two values of one type
are equal exactly when their canonical forms are. No conversion rounds or truncates.
"""

import base64
import json
import math
import re
from collections.abc import Callable, Container
from contextlib import suppress
from datetime import UTC, date, datetime
from decimal import Decimal
from functools import lru_cache, partial
from json.encoder import encode_basestring
from typing import Any, NoReturn
from uuid import UUID

from dejima.config.model import ColumnType
from dejima.errors import DejimaError
from dejima.model.changes import Row

MAX_DECIMAL_EXPONENT = 1000

_TEXT_CACHE_SIZE = 1024
MAX_CACHED_TEXT_LENGTH = 1024
_DECIMAL_PATTERN = re.compile(r"[+-]?(\d+(\.\d*)?|\.\d+)([eE][+-]?\d+)?", re.ASCII)
_CANONICAL_TIMESTAMP_PATTERN = re.compile(
    r"\d{4}-\d\d-\d\dT(?!24)\d\d:\d\d:\d\d(?:\.(?!0{6})\d{6})?\+00:00", re.ASCII
)
_SUBMICROSECOND_PATTERN = re.compile(r"[.,]\d{6}0*[1-9]")
_DATE_BEFORE_OFFSET_PATTERN = re.compile(r"\d{4}-\d\d-\d\d(?= *[+Z]| +-)")
_OFFSET_SPACE_PATTERN = re.compile(r" +(?=[-+Z]|$)")


class InvalidValueError(DejimaError):
    """A value has no exact form in its column type. The message never contains the value."""


def _reject_type(value: Any) -> NoReturn:
    raise InvalidValueError(f"the value has type {type(value).__name__}")


def _convert_integer(value: Any) -> int:
    if type(value) not in (int, float, Decimal):
        _reject_type(value)
    if not -(2**63) <= value < 2**63:
        raise InvalidValueError("the value is outside the 64-bit range")
    if value != int(value):
        raise InvalidValueError("the value has a fractional part")
    return int(value)


def _convert_float(value: Any) -> float:
    if type(value) not in (int, float, Decimal):
        _reject_type(value)
    number = float(value)
    if math.isnan(number):
        raise InvalidValueError("NaN is not supported")
    if number != value and Decimal(repr(number)) != value:
        raise InvalidValueError("the value has no exact 64-bit floating-point form")
    return number or 0.0  # The negative zero equals 0.0, but has another encoding.


def _format_decimal(number: Decimal) -> str:
    if not number.is_finite():
        raise InvalidValueError("the value is not finite")
    if abs(number.adjusted()) > MAX_DECIMAL_EXPONENT:
        raise InvalidValueError(f"the exponent exceeds {MAX_DECIMAL_EXPONENT}")
    return format(number or number.copy_abs(), "f")


def _convert_decimal(value: Any) -> str:
    if type(value) not in (int, float, str, Decimal):
        _reject_type(value)
    if type(value) is str and not _DECIMAL_PATTERN.fullmatch(value):
        raise InvalidValueError("the text is not a decimal number")
    text = _format_decimal(Decimal(str(value)))
    return text.rstrip("0").rstrip(".") if "." in text else text


def _convert_text(value: Any) -> str:
    return value if type(value) is str else _reject_type(value)


def _convert_boolean(value: Any) -> bool:
    if type(value) is str:
        raise InvalidValueError("the value is text; write true or false without quotes")
    if value not in (0, 1):
        raise InvalidValueError("the value is not true, false, 1 or 0")
    return bool(value)


def _convert_bytes(value: Any) -> bytes:
    return bytes(value) if isinstance(value, bytes | memoryview) else _reject_type(value)


def _convert_date(value: Any) -> str:
    day = date.fromisoformat(value) if type(value) is str else value
    return day.isoformat() if type(day) is date else _reject_type(value)


def _convert_timestamp(value: Any) -> str:
    """Return ISO 8601 text in UTC. A value without an offset is UTC, as in SQLite's date functions."""
    if type(value) is str:
        if _CANONICAL_TIMESTAMP_PATTERN.fullmatch(value):
            datetime.fromisoformat(value)  # It raises for an impossible date.
            return value
        if _SUBMICROSECOND_PATTERN.search(value):
            raise InvalidValueError("the precision exceeds one microsecond")
        if day := _DATE_BEFORE_OFFSET_PATTERN.match(value):  # `fromisoformat` would read it as a time.
            value = f"{day[0]}T00:00{value[day.end() :]}"
        value = datetime.fromisoformat(_OFFSET_SPACE_PATTERN.sub("", value) if " " in value else value)
    if not isinstance(value, datetime):
        _reject_type(value)
    return (value.astimezone(UTC) if value.tzinfo else value.replace(tzinfo=UTC)).isoformat()


def _convert_uuid(value: Any) -> str:
    return str(UUID(str(value))) if isinstance(value, str | UUID) else _reject_type(value)


def _build_json_object(members: list[tuple[str, Any]]) -> dict[str, Any]:
    result = dict(members)
    if len(result) != len(members):
        raise InvalidValueError("a JSON object has a duplicate key")
    return result


_decode_json = json.JSONDecoder(
    parse_float=Decimal, parse_constant=Decimal, object_pairs_hook=_build_json_object
).decode
_JSON_KEYWORDS = {None: "null", True: "true", False: "false"}


def _format_json(node: Any) -> str:
    kind = type(node)
    if kind is str:
        return encode_basestring(node)
    if kind is int:
        return str(node)
    if kind is dict:
        return (
            "{"
            + ",".join([f"{encode_basestring(key)}:{_format_json(node[key])}" for key in sorted(node)])
            + "}"
        )
    if kind is list:
        return "[" + ",".join(map(_format_json, node)) + "]"
    return _format_decimal(node) if kind is Decimal else _JSON_KEYWORDS[node]


def _convert_json(value: Any) -> str:
    """Return compact JSON text with sorted keys. `value` is JSON text, or a number that SQLite made of it."""
    if type(value) not in (int, float, str):
        _reject_type(value)
    text = _format_json(_decode_json(str(value)))
    text.encode()  # Raises for an unpaired surrogate escape.
    return text


_CONVERTERS: dict[ColumnType, Callable[[Any], Any]] = {
    ColumnType.INTEGER: _convert_integer,
    ColumnType.FLOAT: _convert_float,
    ColumnType.DECIMAL: _convert_decimal,
    ColumnType.TEXT: _convert_text,
    ColumnType.BOOLEAN: _convert_boolean,
    ColumnType.BYTES: _convert_bytes,
    ColumnType.DATE: _convert_date,
    ColumnType.TIMESTAMP: _convert_timestamp,
    ColumnType.UUID: _convert_uuid,
    ColumnType.JSON: _convert_json,
}

ALWAYS_CANONICAL_TYPES: dict[ColumnType, type] = {
    ColumnType.INTEGER: int,
    ColumnType.TEXT: str,
    ColumnType.BOOLEAN: bool,
    ColumnType.BYTES: bytes,
}


_TAG_DECODERS: dict[str, Callable[[str], Any]] = {
    "$bytes": lambda text: base64.b64decode(text, validate=True),
    "$float": float,
    "$integer": int,
}


def decode_tagged_value(value: Any) -> Any:
    """Return what a JSON object such as {"$bytes": "AP8="} stands for, and any other `value` itself."""
    if isinstance(value, dict) and len(value) == 1:
        [(tag, text)] = value.items()
        if tag in _TAG_DECODERS:
            if not isinstance(text, str):
                raise ValueError(f"the value of {tag} must be a string")
            return _TAG_DECODERS[tag](text)
    return value


def canonicalize_value(value: Any, column_type: ColumnType) -> Any:
    """Return the canonical form of a database value, or raise `InvalidValueError`."""
    if value is None:
        return None
    try:
        return _CONVERTERS[column_type](value)
    except (ValueError, ArithmeticError, RecursionError):
        raise InvalidValueError("the value is malformed or out of range") from None


def _define_text_cache(column_type: ColumnType) -> Callable[[str], Any]:
    return lru_cache(_TEXT_CACHE_SIZE)(partial(canonicalize_value, column_type=column_type))


_TEXT_CACHES = {column_type: _define_text_cache(column_type) for column_type in ColumnType}
"""Most values occur in the old and the new image of a row, and in several views."""


def get_collation_name(column_type: ColumnType) -> str:
    return f"dejima_{column_type}"


def _define_collation(
    column_type: ColumnType, get_sort_key: Callable[[str], Any]
) -> Callable[[str, str], int]:
    @lru_cache(64)  # One operand is usually the same in every comparison.
    def parse_text(text: str) -> Any:
        return get_sort_key(canonicalize_value(text, column_type))

    def compare_texts(left: Any, right: Any) -> int:
        with suppress(InvalidValueError):
            left, right = parse_text(left), parse_text(right)
        return int(left > right) - int(left < right)

    return compare_texts


COLLATIONS = {
    get_collation_name(column_type): _define_collation(column_type, get_sort_key)
    for column_type, get_sort_key in ((ColumnType.TIMESTAMP, str), (ColumnType.DECIMAL, Decimal))
}
"""By name, SQLite collations that order texts by value. Unless both texts are valid, they compare as text."""


class RowCanonicalizer:
    """Converts the database rows of one shared table. Integers from a database already fit 64 bits."""

    def __init__(
        self, columns: dict[str, ColumnType], numeric_text_types: Container[ColumnType] = ()
    ) -> None:
        """Text in a column of `numeric_text_types` is read as a decimal."""
        self._columns = list(columns.items())
        self._conversions = [
            (
                index,
                ALWAYS_CANONICAL_TYPES.get(kind),
                partial(_canonicalize_numeric_text, kind)
                if kind in numeric_text_types
                else _TEXT_CACHES[kind],
            )
            for index, kind in enumerate(columns.values())
        ]

    def get_text_converter(self, index: int) -> Callable[[str], Any]:
        """Return the converter of column `index` for text of at most `MAX_CACHED_TEXT_LENGTH`."""
        return self._conversions[index][2]

    def canonicalize_row(self, row: Row) -> Row:
        """Return `row` in canonical form, or raise `InvalidValueError` naming the column and the cause."""
        converted = None
        try:
            for index, expected_type, convert_text in self._conversions:
                value = row[index]
                if type(value) is not expected_type and value is not None:
                    converted = converted or list(row)
                    if type(value) is str and len(value) <= MAX_CACHED_TEXT_LENGTH:
                        converted[index] = convert_text(value)
                    else:
                        converted[index] = canonicalize_value(value, self._columns[index][1])
        except InvalidValueError as error:
            name, column_type = self._columns[index]
            raise InvalidValueError(f"column {name} has type {column_type}, but {error}") from None
        return row if converted is None else tuple(converted)


def _canonicalize_numeric_text(column_type: ColumnType, text: str) -> Any:
    return canonicalize_value(Decimal(text) if _DECIMAL_PATTERN.fullmatch(text) else text, column_type)
