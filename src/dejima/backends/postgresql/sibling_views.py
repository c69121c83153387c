"""Finds views that differ only in a filter, such as one per partner, so that one scan can serve them all."""

import re
from typing import NamedTuple

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.functions import AGGREGATES
from dejima.sql.tokens import Tokens

_CLAUSE_WORDS = ("where", "group", "having", "union", "intersect", "except", "order", "limit", "offset")
_SYMBOLS = {"and": "&", "or": "&", "in": "i", "true": "1", "false": "1"} | {each: each for each in "().,=-"}
_COLUMN_PATTERN = re.compile(r"n(?:\.n)*")
_COMPARISON_PATTERN = rf"\(*{_COLUMN_PATTERN.pattern}(?:=-?1|i\(-?1(?:,-?1)*\))\)*"
_FILTER_PATTERN = re.compile(rf"{_COMPARISON_PATTERN}(?:&{_COMPARISON_PATTERN})*")
"""It matches one symbol per token: `n` for a name and `1` for a literal."""


class FilteredView(NamedTuple):
    """`SELECT {source} WHERE {condition}`, whose condition only tests that columns equal literals."""

    source: str
    columns: tuple[str, ...]
    """The SQL of the columns that the condition reads."""
    condition: str
    outer_condition: str
    """`condition` with each column replaced by its `get_filter_alias`."""


def get_filter_alias(index: int) -> str:
    return f"dejima_filter_{index}"


def _get_symbol(token: str) -> str:
    if token[0] == "'" or token[0].isdigit():
        return "1"
    return _SYMBOLS.get(token, "n" if token[0] == '"' or token.isidentifier() else "?")


def parse_filtered_view(scan_sql: str) -> FilteredView | None:
    """Return the parts of the view in a `ViewPlan.scan_sql`, if each of its rows is one row of its join."""
    tokens = Tokens(scan_sql, POSTGRESQL_SYNTAX)
    start = tokens.find_token(0, "from") + 2
    if (
        start + 1 >= len(tokens.items)
        or tokens[start] != "select"
        or tokens[start + 1] in ("distinct", "all")
    ):
        return None
    where = tokens.find_token(start, *_CLAUSE_WORDS)
    if tokens[where] != "where" or any(
        tokens[index] in AGGREGATES and tokens[index + 1] == "(" for index in range(start, where)
    ):
        return None
    first, stop = where + 1, tokens.find_token(where)
    symbols = "".join(_get_symbol(tokens[index]) for index in range(first, stop))
    if not _FILTER_PATTERN.fullmatch(symbols):
        return None
    spans = {(first + each.start(), first + each.end()) for each in _COLUMN_PATTERN.finditer(symbols)}
    columns = tuple(sorted({tokens.get_text(*span) for span in spans}))
    words = [tokens.get_text(index, index + 1) for index in range(first, stop)]
    for span_start, span_stop in sorted(spans, reverse=True):
        alias = get_filter_alias(columns.index(tokens.get_text(span_start, span_stop)))
        words[span_start - first : span_stop - first] = [alias]
    return FilteredView(
        tokens.get_text(start + 1, where), columns, tokens.get_text(first, stop), " ".join(words)
    )
