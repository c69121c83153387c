"""SQL expressions for the hashes that `dejima.engine.copies.row_hashes` defines."""

from collections.abc import Iterable
from typing import NamedTuple

from psycopg.postgres import types

from dejima.backends.postgresql.values import get_column_type
from dejima.config.model import ColumnType, SharedTable
from dejima.engine.copies import row_hashes
from dejima.model.values import MAX_DECIMAL_EXPONENT
from dejima.sql.text import quote_name


class _Encoding(NamedTuple):
    """`{0}` stands for the column in both expressions."""

    text: str
    """The value in the hashed array, or NULL."""
    validity: str = ""
    """False unless the value certainly has a canonical form."""


_PLAIN = _Encoding("{0}::text")
_QUOTED = _Encoding("""'"' || {0} || '"'""")
_STRING = _Encoding("to_json({0})::text")
_TEXT_OUTPUT = _Encoding("CASE num_nulls({0}) WHEN 0 THEN to_json(concat({0}))::text END")
"""A cast to text can differ from a type's output, as for `char(n)` and `inet`."""
_FLAG = _Encoding("({0} = 1)::text", "{0} IN (0, 1)")
_FLOAT_TEXT = """'"' || encode(float8send({} + 0), 'hex') || '"'"""
"""The addition turns a negative zero into zero."""
_YEAR_RANGE = "{0} >= '0001-01-03' AND {0} < '9999-12-30'"
"""Python reads the years 1 to 9999, in the time zone of the session."""
_INTEGER_TYPES = ("int2", "int4", "int8")

_ENCODINGS_BY_NAME: dict[tuple[ColumnType, str], _Encoding] = {
    **{(ColumnType.INTEGER, name): _PLAIN for name in _INTEGER_TYPES},
    **{(ColumnType.DECIMAL, name): _QUOTED for name in _INTEGER_TYPES},
    **{(ColumnType.BOOLEAN, name): _FLAG for name in _INTEGER_TYPES},
    (ColumnType.INTEGER, "numeric"): _Encoding(
        "trim_scale({0})::text", "abs({0}) < 9e18 AND {0} = trunc({0})"
    ),
    (ColumnType.DECIMAL, "numeric"): _Encoding(
        """'"' || trim_scale({0}) || '"'""",
        f"abs({{0}}) < 1e{MAX_DECIMAL_EXPONENT} AND scale({{0}}) <= {MAX_DECIMAL_EXPONENT}",
    ),
    (ColumnType.FLOAT, "float8"): _Encoding(_FLOAT_TEXT.format("{0}"), "{0} <> 'NaN'"),
    (ColumnType.FLOAT, "float4"): _Encoding(_FLOAT_TEXT.format("{0}::text::float8"), "{0} <> 'NaN'"),
    (ColumnType.TEXT, "text"): _STRING,
    (ColumnType.TEXT, "varchar"): _STRING,
    (ColumnType.BOOLEAN, "bool"): _PLAIN,
    (ColumnType.BYTES, "bytea"): _Encoding("""'"' || replace(encode({0}, 'base64'), chr(10), '') || '"'"""),
    (ColumnType.UUID, "uuid"): _QUOTED,
    (ColumnType.DATE, "date"): _Encoding(_STRING.text, _YEAR_RANGE),
    (ColumnType.TIMESTAMP, "timestamp"): _Encoding(_STRING.text, _YEAR_RANGE),
    (ColumnType.TIMESTAMP, "timestamptz"): _Encoding(
        "to_json({0} AT TIME ZONE INTERVAL '0')::text", _YEAR_RANGE
    ),
    # Only a long text can have a number or a depth that Python refuses.
    (ColumnType.JSON, "jsonb"): _Encoding(
        "'[' || {0}::text || ']'",
        "octet_length({0}::text) < 400 OR ({0}::text !~ '[0-9]{{200}}' AND NOT {0} @? 'strict $.**{{100}}')",
    ),
}
_ENCODINGS = {(kind, types[name].oid): each for (kind, name), each in _ENCODINGS_BY_NAME.items()}


class HashExpressions(NamedTuple):
    row_hash: str
    """It equals the hash modulo 2**64."""
    key_hash: str
    is_valid: str
    """Where this is false, the row may have no canonical form or a NULL key, and the hashes are arbitrary."""


def _find_encoding(shared_type: ColumnType, type_oid: int, is_utf8: bool) -> _Encoding | None:
    if shared_type is ColumnType.JSON and not is_utf8:  # `jsonb` orders keys by their bytes.
        return None
    is_text = shared_type is get_column_type(type_oid) is ColumnType.TEXT
    return _ENCODINGS.get((shared_type, type_oid), _TEXT_OUTPUT if is_text else None)


def _build_hash(texts: Iterable[str], bit_count: int) -> str:
    array = f"'[' || array_to_string(ARRAY[{', '.join(texts)}], ',', 'null') || ']'"
    return f"('x' || encode(sha256(convert_to({array}, 'UTF8')), 'hex'))::bit({bit_count})::bigint"


def build_hash_expressions(table: SharedTable, type_oids: list[int], is_utf8: bool) -> HashExpressions | None:
    """Return the expressions for view columns of `type_oids`, or None if only Python converts one exactly."""
    texts, conditions = {}, [f"num_nulls({', '.join(map(quote_name, table.key))}) = 0"]
    for (name, shared_type), type_oid in zip(table.columns.items(), type_oids, strict=True):
        if (encoding := _find_encoding(shared_type, type_oid, is_utf8)) is None:
            return None
        texts[name] = f'({encoding.text.format(quote_name(name))}) COLLATE "C"'
        if encoding.validity:
            conditions.append(f"({encoding.validity.format(quote_name(name))}) IS NOT FALSE")
    is_valid = " AND ".join(conditions)
    if row_hashes.has_integer_key(table):
        key, modulus = quote_name(table.key[0]), row_hashes.INTEGER_KEY_MODULUS
        if get_column_type(type_oids[list(table.columns).index(table.key[0])]) is ColumnType.DECIMAL:
            key = f"CASE WHEN abs({key}) < 9e18 THEN {key} END"
        remainder = f"({key}::bigint & {row_hashes.INTEGER_KEY_MASK}) % {modulus}"
        key_hash = f"({remainder} * {row_hashes.INTEGER_KEY_MULTIPLIER} % {modulus})"
    else:
        key_hash = _build_hash((texts[name] for name in table.key), 32)
    return HashExpressions(_build_hash(texts.values(), 64), key_hash, is_valid)
