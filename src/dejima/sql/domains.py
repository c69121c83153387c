"""Maps column values to lock-key components, so that values which can compare equal share a component."""

import re
from collections.abc import Callable
from typing import Any, NamedTuple

MAX_INTEGER = 2**63 - 1
_INTEGER_PATTERN = re.compile(r"\s*[+-]?\d{1,19}\s*", re.ASCII)


class UnboundedReadError(Exception):
    """The rows that match a value cannot be named by a lock key, so the reader locks the table."""


class Domain(NamedTuple):
    """How the values of a column compare. Columns of one domain agree on which values are equal."""

    name: str
    encode_stored: Callable[[Any], Any]
    """Encodes any non-NULL value that the column can hold."""
    encode_operand: Callable[[Any], Any]
    """Encodes a non-NULL value compared with the column, or raises `UnboundedReadError`."""
    has_comparable_keys: bool = True
    """Whether `Dialect.build_key_filter` can find the rows of an encoded value."""


def encode_integer(value: Any) -> int:
    if type(value) is str and _INTEGER_PATTERN.fullmatch(value):
        value = int(value)
    if type(value) is int and abs(value) <= MAX_INTEGER:
        return value
    raise UnboundedReadError
