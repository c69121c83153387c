"""Evaluates comparisons and arithmetic as the generated SQL does."""

import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

from dejima.model.changes import Row
from dejima.rules.datalog.program import Comparison, Constant, Expression, Operation
from dejima.rules.putbacks.form import create_rejection
from dejima.sql.expressions.operators import UndefinedResultError
from dejima.sql.expressions.terms import NULL, Term, compile_term

_OPERATORS = {"+": "add", "-": "sub", "*": "mul", "=": "eq", "<>": "neq"}
_ORDERINGS = {"<": "lt", "<=": "lte", ">": "gt", ">=": "gte"}


def _convert_expression(node: Expression | Comparison, layout: Sequence[Expression]) -> Term:
    if isinstance(node, Constant):
        return ("constant", node.value)
    if not isinstance(node, Operation | Comparison):
        return ("parameter", layout.index(node))
    left, right = _convert_expression(node.left, layout), _convert_expression(node.right, layout)
    if node.operator in ("=", "<>") and NULL in (left, right):
        test = ("nullsafeeq", left, right)
        return test if node.operator == "=" else ("not", test)
    if node.operator in _ORDERINGS:
        return (_ORDERINGS[node.operator], ("utf8", left), ("utf8", right))
    if node.operator == "^":
        return ("dpipe", ("digits", left), ("digits", right))
    if node.operator == "/":
        return ("div", left, ("nonzero", right))
    return (_OPERATORS[node.operator], left, right)


def compile_expression(node: Expression | Comparison, layout: Sequence[Expression]) -> Callable[[Row], Any]:
    """Return a function of a row that holds the values of `layout`. A division by zero yields None."""
    term = _convert_expression(node, layout)
    if term[0] == "parameter":
        return operator.itemgetter(term[1])
    evaluate = compile_term(term, {}, max_depth=math.inf)

    def evaluate_row(row: Row) -> Any:
        try:
            return evaluate((), row)
        except UndefinedResultError:
            message = "a value in a Datalog rule overflows 64 bits or has the wrong type"
            raise create_rejection("invalid_value", message) from None

    return evaluate_row
