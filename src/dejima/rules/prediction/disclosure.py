"""Decides whether the arguments of a delegated update tell more than the shared rows will."""

from collections.abc import Container
from typing import Any

from dejima.model.changes import Row
from dejima.rules.prediction.programs import Update
from dejima.sql.expressions.terms import LEAF_KINDS, Term, find_columns
from dejima.sql.literals import LITERAL_PREFIX

_INVERTIBLE_OPERATORS = ("add", "sub", "dpipe", "int2", "int4", "integer", "float", "text", "boolean")
_TRIVIAL_VALUES = frozenset([None, *range(-10, 11), 100, 1000])
"""As literals, these are too common to be data."""


class DisclosureCheck:
    def __init__(self, update: Update, arguments: list[Term]) -> None:
        """`update` is an encoded program, and `arguments` are the terms that compute its parameters."""
        assignments = update.assignments.values()
        self._literals = {index for index, term in enumerate(arguments) if _is_literal(term)}
        self._coefficients = self._literals.intersection(
            index for term in assignments for index in _find_operands(term, ("mul", "div", "mod"))
        )
        self._offsets = [(_find_offsets(term), _find_operands(term, ("mod",))) for term in assignments]

    def are_disclosed(self, arguments: Row, row: Row) -> bool:
        """Whether each argument is part of the expression's shape, or follows from `row` and its update."""
        hidden = {
            index: value
            for index, value in enumerate(arguments)
            if index not in self._coefficients and value not in row
            if index not in self._literals or value not in _TRIVIAL_VALUES
        }
        for offsets, moduli in self._offsets:
            values = {hidden[index] for index in offsets if index in hidden}
            if len(values) == 1 and all(_is_below(min(values), arguments[index]) for index in moduli):
                hidden = {index: value for index, value in hidden.items() if value not in values}
        return not hidden


def _is_below(value: Any, modulus: Any) -> bool:
    return type(value) is type(modulus) is int and abs(value) < abs(modulus)


def _is_literal(term: Term) -> bool:
    """An argument of a received update counts as a literal, because its sender has checked it."""
    if term[0] == "parameter":
        return isinstance(term[1], int) or term[1].startswith(LITERAL_PREFIX)
    return term[0] == "constant" or all(map(_is_literal, term[1:]))


def _find_operands(term: Term, operators: Container[str]) -> list[int]:
    """Return the indexes of the arguments that are operands of `operators`."""
    if term[0] in LEAF_KINDS:
        return []
    indexes = [operand[1] for operand in term[1:] if operand[0] == "parameter" and term[0] in operators]
    return indexes + [index for operand in term[1:] for index in _find_operands(operand, operators)]


def _find_offsets(term: Term) -> list[int]:
    """Return the indexes of the arguments that follow from the value of `term`, if the others are known."""
    if term[0] == "parameter":
        return [term[1]]
    is_scaled = term[0] == "mul" and not all(map(find_columns, term[1:]))
    operands = term[1:] if is_scaled or term[0] in _INVERTIBLE_OPERATORS else ()
    return [index for each in (term[1:2] if term[0] == "mod" else operands) for index in _find_offsets(each)]
