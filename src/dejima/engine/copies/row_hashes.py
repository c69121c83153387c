"""The hashes of canonical rows and of their keys.

A row's hash is the start of the SHA-256 of a JSON array of its values. Each value has a text that
PostgreSQL produces cheaply, so that `dejima.backends.postgresql.row_hashes` computes the same numbers in SQL.
"""

import json
import struct
from collections.abc import Callable
from functools import lru_cache
from hashlib import sha256
from json.encoder import encode_basestring
from typing import Any

import msgspec

from dejima.config.model import ColumnType, SharedTable
from dejima.model.changes import Row
from dejima.model.values import InvalidValueError, RowCanonicalizer
from dejima.rules.rows import build_getter

KEY_HASH_COUNT = 2**32
INTEGER_KEY_MASK, INTEGER_KEY_MULTIPLIER, INTEGER_KEY_MODULUS = 2**63 - 1, 1_640_531_527, 4_294_967_291
"""The modulus is the largest prime below `KEY_HASH_COUNT`. No product overflows a signed 64-bit integer."""

_UTC_SUFFIX_LENGTH = len("+00:00")
_WHOLE_SECOND_LENGTH = len("2000-01-01T00:00:00+00:00")
_MAX_CACHED_JSON_LENGTH = 1024


class InvalidRow(tuple[Any, ...]):
    """A database row that has no canonical form. Its hash differs from that of every canonical row."""


class _JsonNumber(str):
    """The text of a number, which keeps its scale."""


_decode_json = json.JSONDecoder(parse_float=_JsonNumber, parse_int=_JsonNumber).decode


def _format_jsonb(node: Any) -> str:
    """Return the text that PostgreSQL's `jsonb` prints: shorter keys first, and a space after separators."""
    if type(node) is dict:
        keys = sorted(node, key=lambda key: (len(key.encode()), key))
        return (
            "{" + ", ".join([f"{encode_basestring(key)}: {_format_jsonb(node[key])}" for key in keys]) + "}"
        )
    if type(node) is list:
        return "[" + ", ".join(map(_format_jsonb, node)) + "]"
    return node if type(node) is _JsonNumber else json.dumps(node, ensure_ascii=False)


def _reformat_json(text: str) -> msgspec.Raw:
    """The brackets distinguish JSON's null from NULL."""
    return msgspec.Raw(f"[{_format_jsonb(_decode_json(text))}]")


_reformat_short_json = lru_cache(1024)(_reformat_json)


def _encode_json(text: str) -> msgspec.Raw:
    return _reformat_short_json(text) if len(text) <= _MAX_CACHED_JSON_LENGTH else _reformat_json(text)


def _encode_timestamp(text: str) -> str:
    local_time = text[:-_UTC_SUFFIX_LENGTH]
    return local_time if len(text) == _WHOLE_SECOND_LENGTH else local_time.rstrip("0")


_VALUE_ENCODERS: dict[ColumnType, Callable[[Any], object]] = {
    ColumnType.FLOAT: lambda number: struct.pack(">d", number).hex(),
    ColumnType.TIMESTAMP: _encode_timestamp,
    ColumnType.JSON: _encode_json,
}
"""The values of the other types are in the array as `msgspec` encodes them."""


def _build_encoder(column_types: list[ColumnType]) -> Callable[[Row], bytes]:
    encode_array = msgspec.json.Encoder().encode
    encoders = [
        (index, _VALUE_ENCODERS[kind]) for index, kind in enumerate(column_types) if kind in _VALUE_ENCODERS
    ]

    def encode_values(row: Row) -> bytes:
        values = list(row)
        for index, encode_value in encoders:
            if values[index] is not None:
                values[index] = encode_value(values[index])
        return encode_array(values)

    return encode_values if encoders else encode_array


def has_integer_key(table: SharedTable) -> bool:
    return [table.columns[name] for name in table.key] == [ColumnType.INTEGER]


def build_row_hasher(table: SharedTable) -> Callable[[Row], int]:
    """Return a function whose results are below 2**64."""
    encode_row, read_integer = _build_encoder(list(table.columns.values())), int.from_bytes

    def hash_row(row: Row) -> int:
        encoded = repr(row).encode() if type(row) is InvalidRow else encode_row(row)
        return read_integer(sha256(encoded).digest()[:8])

    return hash_row


def build_key_hasher(table: SharedTable) -> Callable[[Row], int]:
    """Return a function of whole rows, whose results are below `KEY_HASH_COUNT`."""
    get_key = build_getter(list(table.columns), table.key)
    encode_key = _build_encoder([table.columns[name] for name in table.key])
    index = list(table.columns).index(table.key[0])

    def hash_key(row: Row) -> int:
        key = get_key(row)
        if type(row) is InvalidRow:
            try:  # With a valid key, the row is in the range of the other members' rows.
                key = RowCanonicalizer({name: table.columns[name] for name in table.key}).canonicalize_row(
                    key
                )
            except InvalidValueError:
                return 0
        return int.from_bytes(sha256(encode_key(key)).digest()[:4])

    def hash_integer_key(row: Row) -> int:
        if type(key := row[index]) is not int:
            return 0
        return (key & INTEGER_KEY_MASK) % INTEGER_KEY_MODULUS * INTEGER_KEY_MULTIPLIER % INTEGER_KEY_MODULUS

    return hash_integer_key if has_integer_key(table) else hash_key
