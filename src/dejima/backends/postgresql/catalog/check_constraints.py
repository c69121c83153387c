"""Decides whether a CHECK constraint that a row passes in a trial still passes when the commit is applied."""

import re
from collections.abc import Set
from itertools import pairwise

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.errors import StatementError
from dejima.sql.functions import split_names
from dejima.sql.parsing import parse_statement
from dejima.sql.tokens import is_blank, split_words
from dejima.sql.tree import exp

_CLOCK_PATTERN = re.compile(
    r"(?<!\S)((now|(clock|statement|transaction)_timestamp) \(|current_(date|timestamp)\b|localtimestamp\b)"
)
_UNORDERED_INPUT_PATTERN = re.compile(
    r"""(?<!\S)((current_(role|schema|time|user)|localtime|(session_|system_)?user)\b
    |(current_(schemas|setting)|gen_random_uuid|inet_(client|server)_\w+|nextval|pg_(?!typeof|column_size)\w+
        |random|timeofday|txid_\w+)\ \()""",
    re.VERBOSE,
)
"""Both match in the text of `_normalize_sql`."""
_TIME_CAST_PATTERN = re.compile(r"\('(now|today|tomorrow|yesterday)'::text\)::(date|time)", re.IGNORECASE)
_INCREASING_FUNCTIONS = split_names("coalesce date date_trunc greatest least timezone")
_ORDERED_FIELDS = split_names("epoch year")

_Trend = frozenset[int]
"""The directions in which a value can move while its row stays the same. False is less than true."""
_CONSTANT, _RISING, _ARBITRARY = _Trend(), _Trend({1}), _Trend({1, -1})


def reads_changing_input(sql: str) -> bool:
    """Return whether the text `sql` uses the time, the session or a random value."""
    text = _normalize_sql(sql)
    return (
        bool(_CLOCK_PATTERN.search(text) or _UNORDERED_INPUT_PATTERN.search(text)) or " age (" in f" {text}"
    )


def _normalize_sql(sql: str) -> str:
    """Return the tokens of `sql` without quoted ones, in lower case and separated by one space."""
    tokens = (
        token for token in POSTGRESQL_SYNTAX.split_tokens(sql) if not (is_blank(token) or token[-1] in "'\"")
    )
    return " ".join(tokens).lower()


def can_become_false(condition_sql: str, unstable_functions: Set[str]) -> bool:
    """Return whether a row can satisfy `condition_sql` at one time and violate it later."""
    words = split_words(condition_sql, POSTGRESQL_SYNTAX)
    calls = {word for word, following in pairwise(words) if following == "("}
    if _UNORDERED_INPUT_PATTERN.search(_normalize_sql(condition_sql)) or calls & unstable_functions:
        return True
    if _TIME_CAST_PATTERN.search(condition_sql):
        return True
    if not reads_changing_input(condition_sql):
        return False
    try:
        return -1 in _get_trend(parse_statement(f"SELECT {condition_sql}", POSTGRESQL_SYNTAX).expressions[0])
    except StatementError:
        return True


def _get_trend(node: exp.Expr) -> _Trend:
    text = _normalize_sql(node.sql("postgres")) if isinstance(node, exp.Func | exp.Column) else ""
    name = text.partition(" ")[0]
    operands = list(node.iter_expressions())
    trends = list(map(_get_trend, operands))
    combined = _CONSTANT.union(*trends)
    if isinstance(node, exp.And | exp.Or | exp.Paren | exp.Add | exp.AtTimeZone):
        return combined
    if not combined:
        is_clock = _CLOCK_PATTERN.match(text) or (name == "age" and len(node.expressions) == 1)
        return _RISING if is_clock else _CONSTANT
    if isinstance(node, exp.GT | exp.GTE | exp.Sub) or (name == "age" and len(operands) == 2):
        return trends[0] | _reverse_trend(trends[1])
    if isinstance(node, exp.LT | exp.LTE):
        return _reverse_trend(trends[0]) | trends[1]
    if isinstance(node, exp.Not):
        return _reverse_trend(combined)
    if isinstance(node, exp.Is) and isinstance(node.expression, exp.Boolean):
        return combined if node.expression.this != bool(node.args.get("negate")) else _reverse_trend(combined)
    if isinstance(node, exp.Case | exp.If):
        return _ARBITRARY if node.this and _get_trend(node.this) else combined
    keeps_order = (
        name in _INCREASING_FUNCTIONS
        or (name in ("date_part", "extract") and operands[0].name.lower() in _ORDERED_FIELDS)
        or (isinstance(node, exp.Cast) and not node.to.is_type("time", "timetz", *exp.DataType.TEXT_TYPES))
    )
    return combined if keeps_order else _ARBITRARY


def _reverse_trend(trend: _Trend) -> _Trend:
    return _Trend(-direction for direction in trend)
