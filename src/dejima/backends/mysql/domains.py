"""Encodes MySQL values for lock keys. Text under a collation that equates strings becomes its weights."""

import re
from array import array
from collections.abc import Callable
from contextlib import suppress
from datetime import date
from itertools import accumulate
from typing import Any

from dejima.backends.mysql.values import BINARY_TYPES, INTEGER_TYPES, TEXT_TYPES, get_base_type
from dejima.sql.definitions import Column
from dejima.sql.domains import Domain, UnboundedReadError, encode_integer

CHARACTER_SETS = ("ascii", "latin1", "utf8mb3", "utf8mb4")
"""Their text survives a conversion to Unicode and back."""
EXACT_COLLATION_PATTERN = re.compile(r"\w+_(0900|nopad)_bin")
_WEIGHTED_COLLATION_PATTERN = re.compile(
    r"\w+_(general|unicode|unicode_520)(_nopad)?_ci|latin1_swedish_ci|utf8mb4_0900_ai_ci"
)
"""The weights of a string are those of its characters: there are no contractions and no further levels."""
_UUID_PATTERN = re.compile(r"[0-9a-f]{32}")
_MAX_EXACT_DIGIT_COUNT = 15
_CODE_POINT_COUNT = 0x30000
"""A later code point has no weight, or one that only such code points have."""
_WEIGHTS_SQL = """SET group_concat_max_len = 16777216;
WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 511)
SELECT GROUP_CONCAT(HEX(WEIGHT_STRING(CONVERT(CHAR(
    CASE WHEN a.i * 512 + b.i BETWEEN 55296 AND 57343 THEN 1114111 ELSE a.i * 512 + b.i END USING utf32
) USING {}) COLLATE {})) ORDER BY b.i) FROM n AS a, n AS b WHERE a.i < {} GROUP BY a.i ORDER BY a.i"""
_LAST_CODE_POINT_INDEX = 0xD800
"""`_WEIGHTS_SQL` replaces the surrogates with the last code point."""


class _WeightTable(dict[int, str]):
    """Maps code points to hexadecimal weights, without those of a space and of an unknown character.

    Omitting a weight everywhere keeps equal strings equal, and covers PAD SPACE.
    """

    def __init__(self, weights: list[str]) -> None:
        self._text, self._offsets = "".join(weights), array("I", accumulate(map(len, weights), initial=0))
        self._split_weights = re.compile("." * len(weights[ord("a")])).findall
        self._omitted = set(self._split_weights(weights[ord(" ")] + weights[_LAST_CODE_POINT_INDEX]))

    def __missing__(self, code_point: int) -> str:
        if code_point >= _CODE_POINT_COUNT:
            return ""
        weights = self._split_weights(self._text[self._offsets[code_point] : self._offsets[code_point + 1]])
        self[code_point] = text = "".join(weight for weight in weights if weight not in self._omitted)
        return text

    def encode_text(self, value: Any) -> bytes:
        return bytes.fromhex(_encode_text(value).translate(self))


_weighted_domains: dict[str, Domain] = {}
"""By collation name."""


def load_collation(name: str, fetch_rows: Callable[[str], Any]) -> None:
    """Give the columns of collation `name` a domain if it is supported, from the weights of a server."""
    if name not in _weighted_domains and _WEIGHTED_COLLATION_PATTERN.fullmatch(name):
        rows = fetch_rows(_WEIGHTS_SQL.format(name.partition("_")[0], name, _CODE_POINT_COUNT // 512))
        weights = [weight for (text,) in rows for weight in text.split(",")]
        assert len(weights) == _CODE_POINT_COUNT, f"{name} has weight_count={len(weights)}"
        encode_text = _WeightTable(weights).encode_text
        _weighted_domains[name] = Domain(name, encode_text, encode_text, has_comparable_keys=False)


def get_domain(column: Column) -> Domain | None:
    base_type, collation = get_base_type(column.declared_type), column.collation
    if base_type not in TEXT_TYPES:
        return _DOMAINS.get(base_type)
    return (
        _TEXT_DOMAIN if collation is None or collation.endswith("_bin") else _weighted_domains.get(collation)
    )


def _encode_integer(value: Any) -> int:
    """The server may compare text with an integer as a float."""
    if type(value) is str and len(value) > _MAX_EXACT_DIGIT_COUNT:
        raise UnboundedReadError
    return encode_integer(value)


def _encode_text(value: Any) -> str:
    """A number equals every text that starts with it."""
    if type(value) is not str:
        raise UnboundedReadError
    return value.rstrip(" ")


def _encode_bytes(value: Any) -> bytes:
    """BINARY pads a value with zero bytes."""
    if type(value) is not bytes:
        raise UnboundedReadError
    return value.rstrip(b"\0")


def _encode_date(value: Any) -> str:
    """MariaDB compares an invalid date as 0000-00-00."""
    with suppress(TypeError, ValueError):
        if date.fromisoformat(value).isoformat() == value:
            return str(value)
    raise UnboundedReadError


def _encode_uuid(value: Any) -> str:
    if type(value) is not str or not _UUID_PATTERN.fullmatch(text := value.lower().replace("-", "")):
        raise UnboundedReadError
    return text


_TEXT_DOMAIN = Domain("text", _encode_text, _encode_text)
_DOMAINS = {
    **dict.fromkeys(INTEGER_TYPES, Domain("integer", int, _encode_integer)),
    **dict.fromkeys(BINARY_TYPES, Domain("bytes", _encode_bytes, _encode_bytes, has_comparable_keys=False)),
    "date": Domain("date", str, _encode_date, has_comparable_keys=False),
    "uuid": Domain("uuid", _encode_uuid, _encode_uuid, has_comparable_keys=False),
}
