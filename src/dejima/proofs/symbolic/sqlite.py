"""SQLite's dynamic typing (https://sqlite.org/datatype3.html). A column can hold values of several kinds."""

import math
import re
from collections.abc import Sequence
from dataclasses import replace

import z3

from dejima.backends.sqlite.affinity import get_affinity
from dejima.config.model import ColumnType
from dejima.proofs.symbolic.logic import (
    FALSE,
    TRUE,
    NotModelledError,
    Term,
    apply_function,
    conjoin,
    disjoin,
    select_term,
)
from dejima.proofs.symbolic.semantics import Constant, Semantics
from dejima.proofs.symbolic.values import (
    NULL,
    NUMBER_KINDS,
    SHARED_TYPE_KINDS,
    TEXT_KINDS,
    Kind,
    Truth,
    Value,
    build_truth,
    build_value,
    declare_value,
    list_terms,
    select_value,
)
from dejima.sql.definitions import Column

_NUMERIC_AFFINITIES = ("integer", "numeric", "real")
_NUMERIC_TEXT_PATTERN = re.compile(r"\s*[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?\s*", re.ASCII)
_STORED_KINDS = dict.fromkeys(_NUMERIC_AFFINITIES, NUMBER_KINDS | {Kind.TEXT, Kind.OTHER}) | {
    "text": TEXT_KINDS | {Kind.OTHER},
    "blob": NUMBER_KINDS | TEXT_KINDS | {Kind.OTHER},
}
_VERBATIM_TYPES = (ColumnType.INTEGER, ColumnType.FLOAT, ColumnType.TEXT, ColumnType.BYTES)
"""A valid value of these types equals its canonical form."""


def _get_floor(fraction_payload: Term) -> Term:
    return apply_function("floor", [fraction_payload], z3.IntSort())


def _convert_kinds(value: Value, name: str, source: frozenset[Kind], target: frozenset[Kind]) -> Value:
    """Apply the uninterpreted conversion `name` to a value that has one of the `source` kinds."""
    if value.kinds.isdisjoint(source):
        return value
    result = select_value(value.has_kind(*source), declare_value(name, list_terms([value]), target), value)
    return replace(result, kinds=value.kinds - source | target, collation=value.collation)


def _apply_affinity(value: Value, affinity: str) -> Value:
    if affinity == "text":
        return _convert_kinds(value, "format_number", NUMBER_KINDS, frozenset({Kind.NUMERIC_TEXT}))
    if affinity not in _NUMERIC_AFFINITIES:
        return value
    number = _convert_kinds(value, "parse_number", frozenset({Kind.NUMERIC_TEXT}), NUMBER_KINDS)
    return replace(number, is_float=TRUE if affinity == "real" else FALSE)


def _coerce_operand(value: Value, other: Value) -> Value:
    if other.type_name in _NUMERIC_AFFINITIES:
        value = _apply_affinity(value, "numeric")
    elif other.type_name == "text" and not value.type_name:
        value = _apply_affinity(value, "text")
    return replace(value, type_name="")


class SqliteSemantics(Semantics):
    updates_rows_in_place = True
    models_subquery_collations = False

    def unify_results(self, values: Sequence[Value]) -> list[Value]:
        return [replace(value, type_name="", collation="") for value in values]

    def build_constant(self, constant: Constant) -> Value:
        if constant is None:
            return NULL
        if isinstance(constant, str):
            kind = Kind.NUMERIC_TEXT if _NUMERIC_TEXT_PATTERN.fullmatch(constant) else Kind.TEXT
            return build_value(kind, self.get_literal_payload(constant))
        if abs(constant) >= 2**63:
            raise NotModelledError(f"the number {constant}")
        if constant == int(constant):
            return build_value(
                Kind.WHOLE, z3.IntVal(int(constant)), TRUE if type(constant) is float else FALSE
            )
        payload = self.get_literal_payload(constant)
        self.definitions.append(_get_floor(payload) == math.floor(constant))
        return build_value(Kind.FRACTION, payload)

    def declare_result(self, name: str, arguments: Sequence[Term]) -> Value:
        return declare_value(name, arguments, list(Kind), None)

    def declare_stored_value(self, column: Column, variables: Sequence[Term], is_nullable: bool) -> Value:
        kinds = _STORED_KINDS[get_affinity(column.declared_type)] | ({Kind.NULL} if is_nullable else set())
        is_float = None if get_affinity(column.declared_type) == "blob" else FALSE
        return self.store_value(
            declare_value(self.create_name(column.name), variables, kinds, is_float), column
        )

    def declare_parameter(self, column_type: ColumnType) -> Value:
        is_float = TRUE if column_type is ColumnType.FLOAT else FALSE
        kinds = SHARED_TYPE_KINDS[column_type] | {Kind.NULL}
        return declare_value(self.create_name("parameter"), [], kinds, is_float)

    def coerce_operands(self, left: Value, right: Value) -> tuple[Value, Value]:
        return _coerce_operand(left, right), _coerce_operand(right, left)

    def is_less(self, left: Value, right: Value) -> Term:
        """Numbers precede text, and text precedes blobs."""
        self.compares_text_order |= any(item.kinds.isdisjoint(NUMBER_KINDS) for item in (left, right))
        are_texts = conjoin(left.has_kind(*TEXT_KINDS), right.has_kind(*TEXT_KINDS))
        result = left.kind < right.kind
        for left_kind, right_kind, is_less in (
            (Kind.WHOLE, Kind.FRACTION, left.payload <= _get_floor(right.payload)),
            (Kind.FRACTION, Kind.WHOLE, _get_floor(left.payload) < right.payload),
        ):
            result = select_term(
                conjoin(left.has_kind(left_kind), right.has_kind(right_kind)), is_less, result
            )
        return select_term(disjoin(left.kind == right.kind, are_texts), left.payload < right.payload, result)

    def test_value(self, value: Value) -> Truth:
        number = _convert_kinds(value, "test_text", TEXT_KINDS | {Kind.OTHER}, frozenset({Kind.WHOLE}))
        return build_truth(disjoin(number.has_kind(Kind.FRACTION), number.payload != 0), value)

    def cast_value(self, value: Value, declared_type: str) -> Value:
        affinity = get_affinity(declared_type)
        targets = {"integer": {Kind.WHOLE}, "blob": {Kind.OTHER}, "text": TEXT_KINDS}
        target = frozenset(targets.get(affinity, NUMBER_KINDS))
        result = _convert_kinds(value, f"cast_{affinity}", frozenset(Kind) - target - {Kind.NULL}, target)
        is_float = TRUE if affinity == "real" else FALSE
        if affinity == "numeric":
            converted = self.call_function("cast_numeric", [value])
            is_float = select_term(value.has_kind(*NUMBER_KINDS), value.is_float, converted.is_float)
        return replace(result, is_float=is_float, type_name=affinity)

    def store_value(self, value: Value, column: Column) -> Value:
        affinity = get_affinity(column.declared_type)
        return replace(_apply_affinity(value, affinity), type_name=affinity, collation=column.collation or "")

    def canonicalize_value(self, value: Value, column_type: ColumnType) -> Value:
        kinds = SHARED_TYPE_KINDS[column_type]
        if column_type is ColumnType.BOOLEAN:
            is_valid = conjoin(value.has_kind(*kinds), value.payload >= 0, value.payload <= 1)
            return select_value(is_valid, value, NULL)
        if column_type in _VERBATIM_TYPES:
            return replace(select_value(value.has_kind(*kinds), value, NULL), payload=value.payload)
        convertible_kinds = TEXT_KINDS
        if Kind.NUMERIC_TEXT in kinds and value.kinds & NUMBER_KINDS:
            self.approximations.append(f"the conversion between numbers and {column_type} values")
            convertible_kinds |= NUMBER_KINDS
        result = declare_value(f"canonical_{column_type}", list_terms([value]), kinds)
        return select_value(value.has_kind(*convertible_kinds), result, NULL)

    def check_subquery_column(self, values: Sequence[Value], is_deduplicated: bool) -> None:
        if len({(value.type_name, value.collation) for value in values}) > 1:
            raise NotModelledError("a compound subquery whose branches differ in affinity or collation")
        if is_deduplicated and any(
            item.is_float is not FALSE and item.type_name != "real" for item in values
        ):
            raise NotModelledError("a subquery that can keep either of the duplicates 1 and 1.0")
