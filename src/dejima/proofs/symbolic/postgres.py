"""PostgreSQL's static typing. Integers, booleans and text equality are exact; conversions are not."""

import re
from collections.abc import Sequence
from dataclasses import replace

import z3

from dejima.config.model import ColumnType
from dejima.proofs.symbolic.logic import ONE, ZERO, NotModelledError, Term, apply_function, select_term
from dejima.proofs.symbolic.semantics import Constant, Semantics, format_signature
from dejima.proofs.symbolic.values import (
    NULL,
    Kind,
    Truth,
    Value,
    build_truth,
    build_value,
    declare_value,
    list_terms,
    propagate_nulls,
)
from dejima.sql.definitions import Column

_TYPE_ALIASES = {
    **dict.fromkeys(("smallint", "int", "bigint", "int2", "int4", "int8"), "integer"),
    **dict.fromkeys(("varchar", "character varying"), "text"),
    "timestamp with time zone": "timestamptz",
    "decimal": "numeric",
    "bool": "boolean",
}
_SHARED_TYPE_NAMES = {
    ColumnType.FLOAT: "double precision",
    ColumnType.DECIMAL: "numeric",
    ColumnType.BYTES: "bytea",
    ColumnType.TIMESTAMP: "timestamptz",
    ColumnType.JSON: "jsonb",
}
_KINDS = {"integer": Kind.WHOLE, "boolean": Kind.WHOLE, "text": Kind.TEXT}
_VERBATIM_TYPES = (*_KINDS, "bytea", "date", "double precision", "timestamptz", "uuid")
"""Equal values of these types are identical, unlike the numeric values 1.0 and 1.00."""


def _normalize_type(declared_type: str) -> str:
    return _TYPE_ALIASES.get(declared_type.lower(), declared_type.lower())


def _get_column_type(column: Column) -> str:
    """Ignore the length of a varchar column, because exceeding it is an overflow."""
    return _normalize_type(re.sub(r"^(character varying|varchar)\(\d+\)$", "text", column.declared_type))


def _declare_typed_value(name: str, arguments: Sequence[Term], type_name: str, is_nullable: bool) -> Value:
    kind = _KINDS.get(type_name, Kind.OTHER)
    value = declare_value(name, arguments, [kind, Kind.NULL] if is_nullable else [kind])
    payload = select_term(value.payload > 0, ONE, ZERO) if type_name == "boolean" else value.payload
    collation = "" if type_name in _VERBATIM_TYPES else type_name
    return replace(value, payload=payload, type_name=type_name, collation=collation)


class PostgresSemantics(Semantics):
    def _convert_value(self, value: Value, type_name: str, conversion: str = "cast") -> Value:
        """A literal has no type until it is converted."""
        if type_name in (value.type_name, value.type_name or "text"):
            return replace(value, type_name=type_name)
        if value.kinds != {Kind.NULL}:
            self.approximations.append(f"the conversion of {value.type_name or 'a literal'} to {type_name}")
        name = format_signature(f"{conversion} {type_name}", [value])
        result = propagate_nulls(_declare_typed_value(name, list_terms([value]), type_name, True), value)
        inherited_collation = value.collation if value.collation != value.type_name else ""
        return replace(result, collation=inherited_collation or result.collation)

    def type_integer(self, value: Value) -> Value:
        return replace(value, type_name="integer")

    def type_boolean(self, value: Value) -> Value:
        return replace(value, type_name="boolean")

    def get_type_default(self, column: Column, variables: Sequence[Term]) -> Value:
        """A type that is not modelled can be a domain with a default."""
        if _get_column_type(column) in _VERBATIM_TYPES:
            return self.store_value(NULL, column)
        return self.declare_stored_value(column, variables, is_nullable=True)

    def unify_results(self, values: Sequence[Value]) -> list[Value]:
        type_name = " or ".join(dict.fromkeys(value.type_name for value in values if value.type_name))
        results = [self._convert_value(value, type_name) for value in values]
        collation = " or ".join(sorted({result.collation for result in results} - {""}))
        return [replace(result, collation=collation) for result in results]

    def unify_branches(self, values: Sequence[Value]) -> list[Value]:
        return self.unify_results(values)

    def build_constant(self, constant: Constant) -> Value:
        if constant is None:
            return NULL
        if isinstance(constant, str):
            return build_value(Kind.TEXT, self.get_literal_payload(constant))
        if isinstance(constant, float):
            return _declare_typed_value(self.create_name("numeric"), [], "numeric", False)
        if abs(constant) >= 2**63:
            raise NotModelledError(f"the number {constant}")
        value = build_value(Kind.WHOLE, z3.IntVal(int(constant)))
        return self.type_boolean(value) if isinstance(constant, bool) else self.type_integer(value)

    def declare_result(self, name: str, arguments: Sequence[Term]) -> Value:
        return _declare_typed_value(name, arguments, name, True)

    def declare_stored_value(self, column: Column, variables: Sequence[Term], is_nullable: bool) -> Value:
        name = self.create_name(column.name)
        value = _declare_typed_value(name, variables, _get_column_type(column), is_nullable)
        return self.store_value(value, column)

    def declare_parameter(self, column_type: ColumnType) -> Value:
        type_name = _SHARED_TYPE_NAMES.get(column_type, column_type.value)
        return _declare_typed_value(self.create_name("parameter"), [], type_name, True)

    def coerce_operands(self, left: Value, right: Value) -> tuple[Value, Value]:
        return (
            self._convert_value(left, left.type_name or right.type_name or "text", "operand"),
            self._convert_value(right, right.type_name or left.type_name or "text", "operand"),
        )

    def is_less(self, left: Value, right: Value) -> Term:
        if left.type_name != "text":
            return left.payload < right.payload
        # The catalog does not name deterministic collations, so each comparison may use another one.
        self.approximations.append("the order of text")
        return apply_function(self.create_name("precedes"), [left.payload, right.payload], z3.BoolSort())

    def test_value(self, value: Value) -> Truth:
        boolean = self._convert_value(value, "boolean")
        return build_truth(boolean.payload != 0, boolean)

    def cast_value(self, value: Value, declared_type: str) -> Value:
        if (value.type_name, _normalize_type(declared_type)) == ("boolean", "integer"):
            return self.type_integer(value)
        return self._convert_value(value, _normalize_type(declared_type))

    def store_value(self, value: Value, column: Column) -> Value:
        type_name = _get_column_type(column)
        collation = column.collation or ("" if type_name in _VERBATIM_TYPES else type_name)
        return replace(self._convert_value(value, type_name, "assignment"), collation=collation)

    def canonicalize_value(self, value: Value, column_type: ColumnType) -> Value:
        type_name = _SHARED_TYPE_NAMES.get(column_type, column_type.value)
        if type_name not in _VERBATIM_TYPES and value.type_name == type_name:
            result = _declare_typed_value(f"canonical {type_name}", [value.payload], type_name, True)
            return propagate_nulls(result, value)
        return self._convert_value(value, type_name, "canonical")

    def check_subquery_column(self, values: Sequence[Value], is_deduplicated: bool) -> None:
        """`unify_branches` has given the column one type."""
