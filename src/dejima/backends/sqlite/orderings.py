"""The order of a SQLite column, in which each stored value is its own rank.

A column can hold numbers, text and blobs. An interval of one kind includes all values of the other kinds.
"""

import math
import re
from collections.abc import Container
from dataclasses import dataclass
from typing import Any

from dejima.backends.sqlite.affinity import get_affinity
from dejima.sql.definitions import Column
from dejima.sql.orderings import (
    Bounds,
    GetValue,
    Ordering,
    RunQuery,
    is_short_text,
    merge_bounds,
    widen_number,
)
from dejima.sql.text import quote_text
from dejima.sql.tree import exp

_NUMBER_PATTERN = re.compile(r"\s*+[+-]?(\d++\.?\d*+|\.\d++)(e[+-]?\d++)?\s*", re.ASCII | re.IGNORECASE)
_PARSING_ERROR = 1e-12
_OPERATORS: dict[type, str] = {exp.Add: "+", exp.Sub: "-", exp.Mul: "*", exp.DPipe: "||"}
_KEYWORDS: dict[type, str] = {exp.CurrentTimestamp: "CURRENT_TIMESTAMP", exp.CurrentDate: "CURRENT_DATE"}
_TIME_FUNCTIONS = ("date", "datetime", "julianday", "unixepoch")
_INCREASING_FORMAT_PATTERN = re.compile(r"%s|%Y-%m-%d(.%H(:%M(:%[Sf])?)?)?[^%]*")


class _UnsupportedOperandError(Exception):
    pass


def get_ordering(column: Column, ordered_collations: Container[str | None]) -> Ordering | None:
    """A column of type ANY has no affinity in a STRICT table, and a numeric one in any other."""
    collation = column.collation and column.collation.upper()
    if collation not in ordered_collations or column.declared_type.upper() == "ANY":
        return None
    return _AffinityOrdering(get_affinity(column.declared_type))


@dataclass
class _AffinityOrdering(Ordering):
    name: str

    def find_value_bounds(self, value: Any) -> Bounds | None:
        if type(value) is str and not is_short_text(value):
            return None
        if type(value) is str and self.name not in ("text", "blob") and _NUMBER_PATTERN.fullmatch(value):
            value = float(value)
        if type(value) is float:
            return widen_number(value, _PARSING_ERROR) if math.isfinite(value) else None
        is_exact = type(value) is str or (type(value) is int and value.bit_length() < 64)
        return (value, value) if is_exact else None

    def find_bounds(
        self, operand: exp.Expr, get_value: GetValue, run_query: RunQuery | None
    ) -> Bounds | None:
        match operand:
            case exp.Placeholder():
                return self.find_value_bounds(get_value(operand))
            case exp.Literal() if operand.is_string:
                return self.find_value_bounds(operand.name)
            case exp.Literal() if _NUMBER_PATTERN.fullmatch(text := operand.name):
                return self.find_value_bounds(
                    int(text) if text.isdecimal() and len(text) < 19 else float(text)
                )
        arguments: list[Any] = []
        try:
            sql = f"SELECT {_format_operand(operand, get_value, arguments)}"
        except _UnsupportedOperandError:
            return None
        rows = run_query(sql, tuple(arguments)) if run_query else ()
        return merge_bounds(self.find_value_bounds(row[0]) for row in rows)


def _format_operand(node: exp.Expr, get_value: GetValue, arguments: list[Any]) -> str:
    """Return the SQL of an expression that has no affinity, no collation and no input but the clock."""
    match node:
        case exp.Placeholder():
            arguments.append(get_value(node))
            return f"?{len(arguments)}"
        case exp.Literal():
            return quote_text(node.name) if node.is_string else node.name
        case exp.Paren() | exp.Neg():
            sign = "-" if isinstance(node, exp.Neg) else ""
            return f"{sign}({_format_operand(node.this, get_value, arguments)})"
        case exp.Anonymous() if node.name.lower() in _TIME_FUNCTIONS or _is_increasing_format(node):
            items = [_format_operand(each, get_value, arguments) for each in node.expressions]
            return f"{node.name.lower()}({', '.join(items)})"
    if type(node) in _KEYWORDS and not node.this:
        return _KEYWORDS[type(node)]
    if type(node) in _OPERATORS:  # Without parentheses, the text has the precedence of the statement's own.
        left, right = (_format_operand(each, get_value, arguments) for each in (node.this, node.expression))
        return f"{left} {_OPERATORS[type(node)]} {right}"
    raise _UnsupportedOperandError


def _is_increasing_format(call: exp.Anonymous) -> bool:
    """Return whether `call` is a `strftime` whose result never decreases as the time advances."""
    match call.name.lower(), call.expressions:
        case "strftime", [exp.Literal(name=time_format), *_]:
            return bool(_INCREASING_FORMAT_PATTERN.fullmatch(time_format))
    return False
