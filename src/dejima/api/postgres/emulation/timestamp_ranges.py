"""Lets an index serve a comparison of timestamps by value, by adding a range of texts that it implies.

An offset is less than 24 hours, so the date in a text is within one day of the date in UTC.
"""

from collections.abc import Iterator, Mapping
from datetime import datetime, timedelta
from functools import lru_cache
from typing import Any, NamedTuple

from dejima.api.postgres.emulation.inference import CACHED_STATEMENT_COUNT, MAX_CACHED_SQL_LENGTH
from dejima.config.model import ColumnType
from dejima.sql.errors import StatementError
from dejima.sql.expressions.source_text import get_source_spans
from dejima.sql.parsing import parse_sql
from dejima.sql.tree import exp
from dejima.values import InvalidValueError, canonicalize_value, get_collation_name

_COLLATION = get_collation_name(ColumnType.TIMESTAMP)
_ROUNDING_SECONDS = 1
_LOWER_CONDITION = """{column} >= :{prefix}_first_date AND ({column} NOT GLOB '????-??-*'
    OR coalesce(unixepoch({column}) >= :{prefix}_first_second, 1)) AND """
_UPPER_CONDITION = """{column} < :{prefix}_end_year AND ({column} NOT GLOB '????-??-*'
    OR {column} < :{prefix}_end_date AND coalesce(unixepoch({column}) <= :{prefix}_last_second, 1)) AND """
"""The texts `20270108` and `2027-W01-5` sort after every `2027-MM-DD`, so the index range ends with the year.

`unixepoch` excludes most rows of the range before the slower collation receives them.
"""


class _Bound(NamedTuple):
    """A comparison implies that `column` is at least, or at most, one of the parameters `names`."""

    offset: int
    column: str
    is_lower: bool
    names: tuple[str, ...]


def add_timestamp_ranges(sql: str, parameters: Mapping[str, Any]) -> tuple[str, dict[str, str | float]]:
    """Return `sql` with a range before each comparison that has one, and the ranges' parameters."""
    find_bounds = _find_bounds if len(sql) <= MAX_CACHED_SQL_LENGTH else _find_bounds.__wrapped__
    sql, bounds = find_bounds(sql)
    pieces, limits, offset = [], dict[str, str | float](), 0
    for index, bound in enumerate(bounds):
        texts = [parameters.get(name) for name in bound.names]
        if own_limits := _compute_limits(texts, bound.is_lower):
            prefix, condition = (
                f"dejima_range_{index}",
                _LOWER_CONDITION if bound.is_lower else _UPPER_CONDITION,
            )
            pieces += [sql[offset : bound.offset], " ", condition.format(column=bound.column, prefix=prefix)]
            limits |= {f"{prefix}_{name}": text for name, text in own_limits.items()}
            offset = bound.offset
    return "".join(pieces) + sql[offset:], limits


def _compute_limits(texts: list[Any], is_lower: bool) -> dict[str, str | float]:
    """Return nothing unless the limits also enclose `texts`, which compare as text with a non-timestamp."""
    try:
        instants = [
            datetime.fromisoformat(canonicalize_value(text, ColumnType.TIMESTAMP)) for text in texts if text
        ]
        first, last = min(instants), max(instants)
        first_day, end_day = first.date() - timedelta(days=1), last.date() + timedelta(days=2)
    except (InvalidValueError, OverflowError, ValueError):
        return {}
    first_date = min(first_day.isoformat(), f"{first_day.isocalendar().year:04}-W")
    end_date = end_day.isoformat()
    if not all(text and first_date <= text < end_date for text in texts):
        return {}
    if is_lower:
        return {"first_date": first_date, "first_second": first.timestamp() - _ROUNDING_SECONDS}
    # Without the suffix, the affinity of the column would convert the year to a number.
    end_year = f"{max(end_day.year, end_day.isocalendar().year):04}~"
    return {"end_year": end_year, "end_date": end_date, "last_second": last.timestamp() + _ROUNDING_SECONDS}


@lru_cache(CACHED_STATEMENT_COUNT)
def _find_bounds(sql: str) -> tuple[str, list[_Bound]]:
    """Return the text to which the offsets refer, and its bounds in their order."""
    try:
        tree = parse_sql(sql, "sqlite", keeps_text=True)
    except (StatementError, RecursionError):
        return sql, []
    spans, bounds = get_source_spans(tree), []
    for node in tree.find_all(exp.Predicate):
        owner = node.parent
        while isinstance(owner, exp.And | exp.Or | exp.Paren):
            owner = owner.parent
        if id(node) not in spans or not isinstance(owner, exp.Where | exp.Join):
            continue
        for column, is_lower, operands in _list_inequalities(node):
            names = tuple(filter(None, map(_get_parameter_name, operands)))
            if isinstance(column, exp.Column) and id(column) in spans and 0 < len(names) == len(operands):
                start, end = spans[id(column)]
                bounds.append(_Bound(spans[id(node)][0], spans.text[start:end], is_lower, names))
    return spans.text, sorted(bounds)


def _list_inequalities(node: exp.Expr) -> Iterator[tuple[exp.Expr, bool, list[exp.Expr]]]:
    """Yield an operand of `node`, whether it has a lower or an upper bound, and the operands that give it."""
    if isinstance(node, exp.Between):
        yield node.this, True, [node.args["low"]]
        yield node.this, False, [node.args["high"]]
    elif isinstance(node, exp.In):
        yield node.this, True, node.expressions
        yield node.this, False, node.expressions
    elif isinstance(node, exp.EQ | exp.LT | exp.LTE | exp.GT | exp.GTE):
        left, right = (
            each.expressions[0] if isinstance(each, exp.Tuple) and each.expressions else each
            for each in (node.this, node.expression)
        )
        for is_lower, operators in ((True, (exp.GT, exp.GTE)), (False, (exp.LT, exp.LTE))):
            if isinstance(node, (exp.EQ, *operators)):
                yield left, is_lower, [right]
                yield right, not is_lower, [left]


def _get_parameter_name(operand: exp.Expr) -> str | None:
    """Return the name of the parameter that `operand` is, if it has the collation of timestamps."""
    node = operand.unnest()
    is_timestamp = isinstance(node, exp.Collate) and node.expression.name == _COLLATION
    return node.this.name if is_timestamp and isinstance(node.this, exp.Placeholder) else None
