"""Makes a SQLite rule compare a shared decimal exactly, instead of as a 64-bit float."""

import math
import re
from collections.abc import Callable, Collection, Iterator
from decimal import Decimal
from typing import Any

from dejima.backends.sqlite.decimal_arithmetic import COMPUTE_FUNCTION, compute_decimal
from dejima.backends.sqlite.parameter_types import FIRST_RESULT_INDEXES
from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.config.model import ColumnType
from dejima.engine.refusals import StepError
from dejima.model.values import InvalidValueError, canonicalize_value, get_collation_name
from dejima.sql.errors import StatementError
from dejima.sql.expressions.source_text import SourceSpans, get_source_spans
from dejima.sql.parsing import parse_sql
from dejima.sql.tree import exp

_TEXT_FUNCTION, _CHECK_FUNCTION = "dejima_format_decimal", "dejima_check_precision"
_COLLATE = f"COLLATE {get_collation_name(ColumnType.DECIMAL)}"
_COMPARISONS = (exp.EQ, exp.NEQ, exp.LT, exp.LTE, exp.GT, exp.GTE, exp.Is, exp.NullSafeEQ, exp.NullSafeNEQ)
_LITERAL_PATTERN = re.compile(r"-?[0-9]+(\.[0-9]+)?")

_Edit = tuple[int, int, str]
"""The start and end offsets of a part of the statement, and its replacement."""


def _format_decimal(value: Any) -> Any:
    """Return a number as text. Other text becomes a blob, which sorts after every number as it did."""
    if isinstance(value, float) and math.isinf(value):
        return "9e1000" if value > 0 else "-9e1000"
    if not isinstance(value, str):
        return str(value) if isinstance(value, int | float) else value
    try:
        return canonicalize_value(value.strip(), ColumnType.DECIMAL)
    except InvalidValueError:
        return value.encode()


def _check_precision(text: str, column: str) -> str:
    """Return `text`, or raise `StepError` if its conversion to a SQLite number would round it."""
    number = Decimal(text)
    if Decimal(repr(float(text))) != number and ("." in text or not -(2**63) <= number < 2**63):
        message = (
            f"a rule compares a value computed from column {column}, which has too many digits for SQLite"
        )
        raise StepError("rule_failed", message, f"value={text:.200}")
    return text


DECIMAL_FUNCTIONS: dict[str, Callable[..., Any]] = {
    _TEXT_FUNCTION: _format_decimal,
    _CHECK_FUNCTION: _check_precision,
    COMPUTE_FUNCTION: compute_decimal,
}
"""By name, the SQL functions that a rewritten rule calls."""


def rewrite_decimal_comparisons(sql: str, parameter_names: Collection[str]) -> str:
    """Return the bound rule `sql` with exact comparisons of the decimal parameters `parameter_names`.

    Where a comparison depends on one through a computation, a value that SQLite would round is refused.
    """
    casts = {f"CAST(:{name} AS NUMERIC)": name for name in parameter_names}
    if not any(cast in sql for cast in casts):
        return sql
    try:
        tree = parse_sql(sql, SQLITE_SYNTAX, keeps_text=True)
    except StatementError:  # Compiling the rule reports it.
        return sql
    spans = get_source_spans(tree)
    edits: dict[int, list[_Edit]] = {}
    for placeholder in tree.find_all(exp.Placeholder):
        cast = placeholder.find_ancestor(exp.Anonymous, exp.Cast)
        start, end = spans.get(id(cast), (0, 0))
        name = casts.get(spans.text[start:end])
        if cast is None or name is None:
            continue
        if comparison := _find_direct_comparison(cast, spans):
            edits[id(comparison)] = list(_convert_operands(comparison, spans))
            edits[id(cast)] = [(start, end, f" :{name}")]
        elif _is_compared(cast):
            check = f"{_CHECK_FUNCTION}(:{name}, '{name.partition('_')[2]}')"
            edits[id(cast)] = [(start, end, f" CAST(iif(length(:{name}) > 15, {check}, :{name}) AS NUMERIC)")]
    sql = spans.text
    for start, end, replacement in sorted((edit for each in edits.values() for edit in each), reverse=True):
        sql = sql[:start] + replacement + sql[end:]
    return sql


def list_operands(node: exp.Expr) -> list[exp.Expr]:
    """Return the expressions that `node` compares with each other, if any."""
    if isinstance(node, exp.Case) and node.this:
        return [node.this, *(branch.this for branch in node.args["ifs"])]
    is_assignment = isinstance(node.parent, exp.Update | exp.OnConflict)
    if is_assignment or not isinstance(node, (*_COMPARISONS, exp.Between, exp.In)):
        return []
    is_unary = isinstance(node, exp.Is | exp.NullSafeEQ | exp.NullSafeNEQ) and isinstance(
        node.expression, exp.Null | exp.Boolean
    )
    return [] if is_unary else list(node.iter_expressions())


def _find_direct_comparison(node: exp.Expr, spans: SourceSpans) -> exp.Expr | None:
    """Return the comparison that receives the value of `node` unchanged."""
    parent = node.parent
    match parent:
        case exp.Paren():
            return _find_direct_comparison(parent, spans)
        case exp.Anonymous() if (node.index or 0) >= FIRST_RESULT_INDEXES.get(parent.name.lower(), math.inf):
            return _find_direct_comparison(parent, spans)
        case exp.Case() | exp.If() if node.arg_key != "this":
            return _find_direct_comparison(parent, spans)
        case exp.If():
            parent = parent.parent
    operands = list_operands(parent) if parent and not parent.args.get("field") else []
    return parent if operands and all(id(each.unnest()) in spans for each in operands) else None


def _is_compared(node: exp.Expr) -> bool:
    parent = node.parent
    if parent is None:
        return False
    if isinstance(parent, exp.Anonymous) and parent.name.lower() in ("min", "max", "nullif"):
        return True
    return bool(list_operands(parent)) or _is_compared(parent)


def _convert_operands(comparison: exp.Expr, spans: SourceSpans) -> Iterator[_Edit]:
    for operand in list_operands(comparison):
        start, end = spans[id(operand.unnest())]
        if operand.arg_key == "query":
            prefix = "WITH dejima_operand(value) AS ("
            suffix = f") SELECT {_TEXT_FUNCTION}(value) FROM dejima_operand"
        elif isinstance(operand.unnest(), exp.Query | exp.Values):
            prefix, suffix = f"{_TEXT_FUNCTION}((", f")) {_COLLATE}"
        elif _LITERAL_PATTERN.fullmatch(spans.text[start:end]):
            prefix, suffix = "('", f"' {_COLLATE})"
        else:
            prefix, suffix = f"({_TEXT_FUNCTION}(", f") {_COLLATE})"
        yield from ((start, start, prefix), (end, end, suffix))
