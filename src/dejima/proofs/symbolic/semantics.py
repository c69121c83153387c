"""The operations on values that the SQL dialects share, and the interface of those that differ."""

import operator
from abc import ABC, abstractmethod
from collections.abc import Sequence
from itertools import count, pairwise

import z3

from dejima.config.model import ColumnType
from dejima.proofs.symbolic.logic import (
    FALSE,
    TRUE,
    Term,
    apply_function,
    conjoin,
    disjoin,
    negate,
    select_term,
)
from dejima.proofs.symbolic.values import (
    NULL,
    Kind,
    Ordering,
    Truth,
    Value,
    are_identical,
    build_truth,
    build_value,
    list_terms,
    negate_truth,
    propagate_nulls,
    select_value,
)
from dejima.sql.definitions import Column

Constant = bool | int | float | str | None

_TOTAL_OPERATORS = {"+": operator.add, "-": operator.sub, "*": operator.mul}


def format_signature(name: str, operands: Sequence[Value]) -> str:
    """Return a name that differs between the overloads and the collations of function `name`."""
    return f"{name}({', '.join(f'{operand.type_name} {operand.collation}' for operand in operands)})"


def compute_integer(symbol: str, left: Term, right: Term) -> Value:
    """Apply one of + - * / % to unbounded integers. Division truncates toward zero."""
    if symbol in _TOTAL_OPERATORS:
        return build_value(Kind.WHOLE, _TOTAL_OPERATORS[symbol](left, right))
    quotient = select_term(left >= 0, left / right, -(-left / right))
    result = build_value(Kind.WHOLE, quotient if symbol == "/" else left - quotient * right)
    return select_value(right != 0, result, NULL)


class Semantics(ABC):
    """One instance serves one formula, and collects the axioms that define its symbols."""

    updates_rows_in_place = False
    """Whether a subquery in SET can see the rows that its own statement has already updated."""
    models_subquery_collations = True
    """Whether the model covers a scalar subquery whose column has a collation."""

    def __init__(self) -> None:
        self.definitions: list[Term] = []
        self.approximations: list[str] = []
        """The constructs whose result is uninterpreted, to explain a failed proof."""
        self.literals: dict[type, dict[str | float, Term]] = {str: {}, float: {}}
        """The payload of each text literal and each fractional literal."""
        self.compares_text_order = False
        self._name_numbers = count()

    def create_name(self, prefix: str) -> str:
        return f"{prefix}#{next(self._name_numbers)}"

    def get_literal_payload(self, literal: str | float) -> Term:
        return self.literals[type(literal)].setdefault(literal, z3.Int(self.create_name("literal")))

    def list_axioms(self) -> list[Term]:
        return self.definitions + [
            payloads[lower] < payloads[upper]
            for payloads in self.literals.values()
            for lower, upper in pairwise(sorted(payloads))
        ]

    def compare_values(self, symbol: str, left: Value, right: Value) -> Truth:
        """Apply one of = <> < <= > >=."""
        is_less, is_equal = self._order_operands(
            *self.coerce_operands(left, right), symbol not in ("=", "<>")
        )
        holds = is_equal if symbol in ("=", "<>") else is_less
        truth = build_truth(disjoin(is_less, is_equal) if symbol in ("<=", ">") else holds, left, right)
        return negate_truth(truth) if symbol in ("<>", ">", ">=") else truth

    def _order_operands(self, left: Value, right: Value, needs_order: bool) -> Ordering:
        is_identical = are_identical([left], [right]) if left.type_name == right.type_name else FALSE
        if left.type_name == right.type_name and not left.collation and not right.collation:
            return Ordering(self.is_less(left, right) if needs_order else FALSE, is_identical)
        subject = left.collation or right.collation or f"{left.type_name} and {right.type_name}"
        self.approximations.append(f"the comparison of {subject} values")
        name = format_signature("compare", [left, right])
        sign = apply_function(name, list_terms([left, right]), z3.IntSort())
        return Ordering(conjoin(negate(is_identical), sign < 0), disjoin(is_identical, sign == 0))

    def apply_operator(self, symbol: str, left: Value, right: Value) -> Value:
        """Apply one of + - * / % ||."""
        are_integers = FALSE if symbol == "||" else conjoin(left.is_integer(), right.is_integer())
        if are_integers is FALSE:
            self.approximations.append(f"the operator {symbol} on values other than integers")
            return propagate_nulls(self.call_function(symbol, [left, right]), left, right)
        result = self.type_integer(compute_integer(symbol, left.payload, right.payload))
        if all(item.kinds <= {Kind.NULL, Kind.WHOLE} and item.is_float is FALSE for item in (left, right)):
            are_integers = TRUE
        if are_integers is not TRUE:
            result = select_value(are_integers, result, self.call_function(symbol, [left, right]))
        return propagate_nulls(result, left, right)

    def call_function(self, name: str, arguments: Sequence[Value]) -> Value:
        """Apply a deterministic function of which nothing else is known."""
        return self.declare_result(format_signature(name, arguments), list_terms(arguments))

    def type_integer(self, value: Value) -> Value:
        return value

    def type_boolean(self, value: Value) -> Value:
        return value

    def get_type_default(self, column: Column, variables: Sequence[Term]) -> Value:
        """Return what an insert stores in an omitted `column` that has no default of its own."""
        return self.store_value(NULL, column)

    def unify_branches(self, values: Sequence[Value]) -> list[Value]:
        """Convert one column of the branches of a set operation to its result type."""
        return list(values)

    @abstractmethod
    def unify_results(self, values: Sequence[Value]) -> list[Value]:
        """Convert the alternatives of CASE, COALESCE or an IN list to their result type."""

    @abstractmethod
    def build_constant(self, constant: Constant) -> Value: ...

    @abstractmethod
    def declare_result(self, name: str, arguments: Sequence[Term]) -> Value:
        """Return an uninterpreted value of any type."""

    @abstractmethod
    def declare_stored_value(self, column: Column, variables: Sequence[Term], is_nullable: bool) -> Value:
        """Return any value that `column` can hold, as a new function of `variables`."""

    @abstractmethod
    def declare_parameter(self, column_type: ColumnType) -> Value:
        """Return any bound value of `column_type`."""

    @abstractmethod
    def coerce_operands(self, left: Value, right: Value) -> tuple[Value, Value]:
        """Apply the conversions of a comparison. Results with different types compare arbitrarily."""

    @abstractmethod
    def is_less(self, left: Value, right: Value) -> Term: ...

    @abstractmethod
    def test_value(self, value: Value) -> Truth:
        """Use `value` as a condition."""

    @abstractmethod
    def cast_value(self, value: Value, declared_type: str) -> Value: ...

    @abstractmethod
    def store_value(self, value: Value, column: Column) -> Value:
        """Return what `column` holds after `value` is assigned to it."""

    @abstractmethod
    def canonicalize_value(self, value: Value, column_type: ColumnType) -> Value:
        """Return the canonical form of a view's output, which is NULL if `column_type` cannot hold it."""

    @abstractmethod
    def check_subquery_column(self, values: Sequence[Value], is_deduplicated: bool) -> None:
        """Raise `NotModelledError` unless an outer query sees `values`, one per branch, unchanged."""
