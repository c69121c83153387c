"""Decides whether a CHECK constraint that a row passes in a trial still passes when the commit is applied."""

import re
from collections.abc import Set
from itertools import pairwise

from dejima.sql.errors import StatementError
from dejima.sql.functions import split_names
from dejima.sql.parsing import parse_statement
from dejima.sql.tokens import split_words
from dejima.sql.tree import exp

_CLOCKS = split_names(
    "clock_timestamp current_date current_timestamp localtimestamp now statement_timestamp "
    "transaction_timestamp"
)
_UNORDERED_INPUTS = split_names(
    "current_role current_schema current_schemas current_setting "
    "current_time current_user gen_random_uuid inet_client_addr localtime nextval pg_backend_pid "
    "pg_current_xact_id pg_trigger_depth random timeofday txid_current"
)
_TIME_CAST_PATTERN = re.compile(r"\('(now|today|tomorrow|yesterday)'::text\)::(date|time)", re.IGNORECASE)
_INCREASING_FUNCTIONS = split_names("coalesce date date_trunc greatest least timezone")
_ORDERED_FIELDS = split_names("epoch year")

_Trend = frozenset[int]
"""The directions in which a value can move while its row stays the same. False is less than true."""
_CONSTANT, _RISING, _ARBITRARY = _Trend(), _Trend({1}), _Trend({1, -1})


def reads_changing_input(sql: str) -> bool:
    """Return whether the text `sql` uses the time, the session or a random value."""
    words = split_words(sql)
    return not (_CLOCKS | _UNORDERED_INPUTS).isdisjoint(words) or " age ( " in " ".join(["", *words, ""])


def can_become_false(condition_sql: str, unstable_functions: Set[str]) -> bool:
    """Return whether a row can satisfy `condition_sql` at one time and violate it later."""
    words = split_words(condition_sql)
    calls = {word for word, following in pairwise(words) if following == "("}
    if not (_UNORDERED_INPUTS.isdisjoint(words) and calls.isdisjoint(unstable_functions)):
        return True
    if _TIME_CAST_PATTERN.search(condition_sql):
        return True
    if not reads_changing_input(condition_sql):
        return False
    try:
        return -1 in _get_trend(parse_statement(f"SELECT {condition_sql}", "postgres").expressions[0])
    except StatementError:
        return True


def _get_trend(node: exp.Expr) -> _Trend:
    name = (split_words(node.sql("postgres")) or [""])[0] if isinstance(node, exp.Func | exp.Column) else ""
    operands = list(node.iter_expressions())
    trends = list(map(_get_trend, operands))
    combined = _CONSTANT.union(*trends)
    if isinstance(node, exp.And | exp.Or | exp.Paren | exp.Add | exp.AtTimeZone):
        return combined
    if not combined:
        return _RISING if name in _CLOCKS or (name == "age" and len(node.expressions) == 1) else _CONSTANT
    if isinstance(node, exp.GT | exp.GTE | exp.Sub) or (name == "age" and len(operands) == 2):
        return trends[0] | _reverse_trend(trends[1])
    if isinstance(node, exp.LT | exp.LTE):
        return _reverse_trend(trends[0]) | trends[1]
    if isinstance(node, exp.Not):
        return _reverse_trend(combined)
    keeps_order = (
        name in _INCREASING_FUNCTIONS
        or (name in ("date_part", "extract") and operands[0].name.lower() in _ORDERED_FIELDS)
        or (isinstance(node, exp.Cast) and not node.to.is_type("time", "timetz", *exp.DataType.TEXT_TYPES))
    )
    return combined if keeps_order else _ARBITRARY


def _reverse_trend(trend: _Trend) -> _Trend:
    return _Trend(-direction for direction in trend)
