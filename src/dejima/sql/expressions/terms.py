"""The expression language that Python evaluates. It reads one row and a set of parameters, and nothing else.

A term is ("column", name), ("parameter", name), ("constant", value) or (operator, *terms). View deltas,
`reject` rules, Datalog rules and delegated updates all compile to terms.
"""

from collections.abc import Callable, Mapping
from functools import partial
from typing import Any

from dejima.model.changes import Row
from dejima.sql.expressions.operators import (
    BINARY_OPERATORS,
    UNARY_OPERATORS,
    UndefinedResultError,
    check_membership,
)

MAX_TERM_DEPTH = 64

Term = tuple[Any, ...]
Evaluator = Callable[[Row, Any], Any]
"""Takes a row and the parameter values. It raises `UndefinedResultError` if only a database can tell."""

UNKNOWN: Term = ("column", "")
"""Replaces what the language cannot express. No row has this column, so a term with it does not compile."""
NULL: Term = ("constant", None)
LEAF_KINDS = ("column", "parameter", "constant")


def find_columns(term: Term) -> set[str]:
    if term[0] in LEAF_KINDS:
        return {term[1]} if term[0] == "column" else set()
    return set().union(*map(find_columns, term[1:]))


def replace_leaves(term: Term, kind: str, get_replacement: Callable[[Any], Term]) -> Term:
    """Replace each leaf of `kind` with `get_replacement(name)`."""
    if term[0] in LEAF_KINDS:
        return get_replacement(term[1]) if term[0] == kind else tuple(term)
    return (term[0], *(replace_leaves(operand, kind, get_replacement) for operand in term[1:]))


def substitute_columns(term: Term, values: Mapping[str, Term]) -> Term:
    return replace_leaves(term, "column", lambda name: values.get(name, UNKNOWN))


def compile_term(
    term: Any, column_indexes: Mapping[str, int], max_depth: float = MAX_TERM_DEPTH
) -> Evaluator:
    """Return the function that `term` denotes, or raise `UndefinedResultError`. `term` may be untrusted."""
    if max_depth < 0:
        raise UndefinedResultError
    match term:
        case ("column", str(name)) if name in column_indexes:
            index = column_indexes[name]
            return lambda row, _: row[index]
        case ("parameter", str(key) | int(key)):
            return lambda _, parameters: parameters[key]
        case ("constant", None | int() | float() | str() as value):
            return lambda _row, _parameters: value
        case (str(name), *operands):
            return _compile_call(
                name, [compile_term(item, column_indexes, max_depth - 1) for item in operands]
            )
    raise UndefinedResultError


def _compile_call(name: str, operands: list[Evaluator]) -> Evaluator:
    match operands:
        case [operand] if name in UNARY_OPERATORS:
            unary = UNARY_OPERATORS[name]
            return lambda row, values: unary(operand(row, values))
        case [left, right] if name in BINARY_OPERATORS:
            binary = BINARY_OPERATORS[name]
            return lambda row, values: binary(left(row, values), right(row, values))
        case [condition, left, right] if name == "if":
            is_true = _compile_call("boolean", [condition])
            return lambda row, values: left(row, values) if is_true(row, values) else right(row, values)
        case [_, *_] if name in ("all", "any"):
            return partial(_test_operands, operands, name == "any")
        case [left, *items] if name == "in" and items:
            return lambda row, values: check_membership(left(row, values), [f(row, values) for f in items])
    raise UndefinedResultError


def _test_operands(operands: list[Evaluator], decisive_value: bool, row: Row, values: Any) -> bool:
    """Evaluate AND or OR where NULL has the effect of false, and stop as soon as the result is known."""
    for operand in operands:
        if (operand(row, values) is True) is decisive_value:
            return decisive_value
    return not decisive_value
