"""Encodes SQLite values for lock keys.

Text is folded for every built-in collation at once, and numeric text becomes its number, because a join can
compare a column under the collation and the affinity of the other operand.
"""

import re
from typing import Any

from dejima.backends.sqlite.affinity import get_affinity
from dejima.sql.definitions import Column
from dejima.sql.domains import MAX_INTEGER, Domain, UnboundedReadError, encode_integer

_NUMBER_PATTERN = re.compile(r"\s*+[+-]?(\d++\.?\d*+|\.\d++)(e[+-]?\d++)?\s*", re.ASCII)


def get_domain(column: Column) -> Domain | None:
    affinity = get_affinity(column.declared_type)
    collation = (column.collation or "BINARY").upper()
    if affinity == "real" or collation not in ("BINARY", "NOCASE", "RTRIM"):
        return None
    return Domain(f"{affinity} {collation}", _encode_stored, _encode_operand)


def _encode_operand(value: Any) -> Any:
    """Refuse fractions and large reals, which SQLite may round when it converts to or from text."""
    if type(value) is str:
        text = value.partition("\0")[0].rstrip(" ").lower()
        if not _NUMBER_PATTERN.fullmatch(text):
            return text
        return encode_integer(text)
    if type(value) is bytes:
        return value
    if type(value) is bool or (type(value) is float and value.is_integer() and abs(value) < 1e15):
        return int(value)
    return encode_integer(value)


def _encode_stored(value: Any) -> Any:
    try:
        return _encode_operand(value)
    except UnboundedReadError:
        number = float(value.partition("\0")[0] if type(value) is str else value)
        is_integral = abs(number) <= MAX_INTEGER and abs(number - round(number)) < 1e-9
        return round(number) if is_integral else number
