"""Makes a SQLite rule compute with a shared decimal in base 10, so that 1.15 * 100 is 115.

Each result is again a SQLite number, the nearest to the exact one, so every enclosing expression accepts it.
"""

from collections.abc import Collection, Iterator
from decimal import Context, Decimal

from dejima.backends.sqlite.parameter_types import FIRST_RESULT_INDEXES
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.sql.errors import StatementError
from dejima.sql.expressions.source_text import SourceSpans, get_source_spans
from dejima.sql.parsing import parse_sql
from dejima.sql.tree import exp

COMPUTE_FUNCTION = "dejima_compute_decimal"
_CONTEXT = Context(prec=60, traps=[])
_OPERATIONS = {
    "add": _CONTEXT.add,
    "sub": _CONTEXT.subtract,
    "mul": _CONTEXT.multiply,
    "div": _CONTEXT.divide,
    "mod": _CONTEXT.remainder,
}
"""By the `key` of the operator's node."""
_FIRST_DECIMAL_INDEXES = FIRST_RESULT_INDEXES | dict.fromkeys(
    ("abs", "max", "min", "nullif", "round", "+"), 0
)


def compute_decimal(left: float | None, operation: str, right: float | None) -> float | None:
    """A float operand stands for its shortest decimal text. A division by zero is NULL, as in SQLite."""
    if left is None or right is None or (not right and operation in ("div", "mod")):
        return None
    result = _OPERATIONS[operation](Decimal(repr(left)), Decimal(repr(right)))
    is_integer = result.is_finite() and -(2**63) <= result < 2**63 and result == int(result)
    return int(result) if is_integer and type(left) is type(right) is int else float(result)


def rewrite_decimal_arithmetic(sql: str, parameter_names: Collection[str]) -> str:
    """Return the bound rule `sql` with a call for each operator on the decimals `parameter_names`."""
    casts = {f"CAST(:{name} AS NUMERIC)" for name in parameter_names}
    if not any(cast in sql for cast in casts):
        return sql
    try:
        tree = parse_sql(sql, SQLITE_SYNTAX, keeps_text=True)
    except StatementError:  # Compiling the rule reports it.
        return sql
    spans = get_source_spans(tree)
    operators = {
        id(node): node
        for cast in tree.find_all(exp.Anonymous)
        if spans.text[slice(*spans.get(id(cast), (0, 0)))] in casts
        for node in _list_dependent_operators(cast)
    }
    edits: list[tuple[int, int, str]] = []
    for node in operators.values():
        left, right = _find_span(node.this, spans), _find_span(node.expression, spans)
        if left and right:  # The added 0 converts text to a number, as the operator would.
            edits += (
                (left[0], left[0], f" {COMPUTE_FUNCTION}(("),
                (left[1], right[0], f") + 0, '{node.key}', ("),
                (right[1], right[1], ") + 0)"),
            )
    sql = spans.text
    for start, end, replacement in sorted(edits, reverse=True):
        sql = sql[:start] + replacement + sql[end:]
    return sql


def _list_dependent_operators(node: exp.Expr) -> Iterator[exp.Expr]:
    """Yield the enclosing operators that have a decimal result because `node` is a decimal."""
    while (parent := node.parent) is not None:
        match parent:
            case exp.Add() | exp.Sub() | exp.Mul() | exp.Div() | exp.Mod():
                yield parent
            case exp.Paren() | exp.Neg():
                pass
            case exp.Case() | exp.If() if node.arg_key != "this":
                pass
            case exp.Anonymous() if (name := parent.name.lower()) in _FIRST_DECIMAL_INDEXES:
                if (node.index or 0) < _FIRST_DECIMAL_INDEXES[name]:
                    return
            case _:
                return
        node = parent


def _find_span(node: exp.Expr, spans: SourceSpans) -> tuple[int, int] | None:
    """An operator within a chain of equal precedence has no span of its own."""
    if id(node) in spans or not isinstance(node, exp.Binary):
        return spans.get(id(node))
    left, right = _find_span(node.this, spans), _find_span(node.expression, spans)
    return (left[0], right[1]) if left and right else None
