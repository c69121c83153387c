"""Maps column values to lock-key components, so that values which can compare equal share a component.

Text is folded for every built-in collation at once, and SQLite's numeric text becomes its number, because a
join can compare a column under the collation and the affinity of the other operand.
"""

import re
from collections.abc import Callable
from datetime import date
from typing import Any, NamedTuple
from uuid import UUID

from dejima.sql.catalog import Column
from dejima.sql.text import get_affinity

_MAX_INTEGER = 2**63 - 1
_INTEGER_PATTERN = re.compile(r"\s*[+-]?\d{1,19}\s*", re.ASCII)
_NUMBER_PATTERN = re.compile(r"\s*+[+-]?(\d++\.?\d*+|\.\d++)(e[+-]?\d++)?\s*", re.ASCII)
_DATE_PATTERN = re.compile(r"\d{4}-\d\d-\d\d", re.ASCII)
_UUID_PATTERN = re.compile(r"[0-9a-f]{32}")


class UnboundedReadError(Exception):
    """The rows that match a value cannot be named by a lock key, so the reader locks the table."""


class Domain(NamedTuple):
    """How the values of a column compare. Columns of one domain agree on which values are equal."""

    name: str
    encode_stored: Callable[[Any], Any]
    """Encodes any non-NULL value that the column can hold."""
    encode_operand: Callable[[Any], Any]
    """Encodes a non-NULL value compared with the column, or raises `UnboundedReadError`."""


def get_domain(column: Column, dialect: str) -> Domain | None:
    """Return the domain of `column`, or None if its values cannot be part of a lock key."""
    if dialect == "postgres":
        type_name = "enum" if column.is_enum else re.sub(r"\(\d+\)", "", column.declared_type.lower())
        return None if column.collation else _POSTGRES_DOMAINS.get(type_name)
    affinity = get_affinity(column.declared_type)
    collation = (column.collation or "BINARY").upper()
    if affinity == "real" or collation not in ("BINARY", "NOCASE", "RTRIM"):
        return None
    return Domain(f"{affinity} {collation}", _encode_sqlite_stored, _encode_sqlite_operand)


def _encode_sqlite_operand(value: Any) -> Any:
    """Refuse fractions and large reals, which SQLite may round when it converts to or from text."""
    if type(value) is str:
        text = value.partition("\0")[0].rstrip(" ").lower()
        if not _NUMBER_PATTERN.fullmatch(text):
            return text
        return _encode_integer(text)
    if type(value) is bytes:
        return value
    if type(value) is bool or (type(value) is float and value.is_integer() and abs(value) < 1e15):
        return int(value)
    return _encode_integer(value)


def _encode_sqlite_stored(value: Any) -> Any:
    try:
        return _encode_sqlite_operand(value)
    except UnboundedReadError:
        number = float(value.partition("\0")[0] if type(value) is str else value)
        is_integral = abs(number) <= _MAX_INTEGER and abs(number - round(number)) < 1e-9
        return round(number) if is_integral else number


def _encode_integer(value: Any) -> int:
    if type(value) is str and _INTEGER_PATTERN.fullmatch(value):
        value = int(value)
    if type(value) is int and abs(value) <= _MAX_INTEGER:
        return value
    raise UnboundedReadError


def _encode_text(value: Any) -> str:
    if type(value) is str:
        return value.rstrip(" ")
    raise UnboundedReadError


def _encode_uuid(value: Any) -> str:
    if isinstance(value, str | UUID) and _UUID_PATTERN.fullmatch(text := str(value).lower().replace("-", "")):
        return text
    raise UnboundedReadError


def _encode_date(value: Any) -> str:
    if isinstance(value, str | date) and _DATE_PATTERN.fullmatch(text := str(value)):
        return text
    raise UnboundedReadError


_POSTGRES_DOMAINS = {
    **dict.fromkeys(("smallint", "int", "integer", "bigint"), Domain("integer", int, _encode_integer)),
    **dict.fromkeys(("text", "varchar", "character varying"), Domain("text", _encode_text, _encode_text)),
    "character": Domain("character", _encode_text, _encode_text),
    "enum": Domain("enum", _encode_text, _encode_text),
    "uuid": Domain("uuid", _encode_uuid, _encode_uuid),
    "date": Domain("date", str, _encode_date),
}
