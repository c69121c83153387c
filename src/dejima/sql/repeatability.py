"""Recognizes statements whose result follows from the rows that they read, in whatever order."""

from dejima.sql.functions import DETERMINISTIC_FUNCTIONS, split_names
from dejima.sql.tokens import Tokens

_ORDER_DEPENDENT_AGGREGATES = split_names("avg sum total")
"""A sum of floating-point numbers depends on their order."""
_OTHER_WORDS_BEFORE_PARENTHESIS = split_names(
    "all and any as between bit by case cast char character check decimal else exists extract from in is "
    "join key not numeric on or select set then time timestamp timestamptz to_char to_date to_tsvector "
    "unique unnest using values varchar varying when where"
)
_VARYING_WORDS = split_names(
    "bigserial cmax cmin conflict ctid current_catalog current_date current_role current_schema current_time "
    "current_timestamp current_user fetch identity ignore limit localtime localtimestamp offset oid over "
    "regclass serial serial2 serial4 serial8 session_user smallserial tableoid tablesample user xmax xmin "
    "'now' 'today' 'tomorrow' 'yesterday' 'localtime'"
)
_VARYING_PAIRS = {("distinct", "on"), ("or", "replace"), ("or", "fail"), ("=", "default")}


def is_repeatable(tokens: Tokens) -> bool:
    """Return False if in doubt. The caller must examine views and column defaults."""
    keyword = tokens[0]
    if keyword in ("alter", "delete", "truncate", "update"):
        # Of several rows that UPDATE ... FROM matches, it uses an arbitrary one.
        if keyword == "update" and tokens[tokens.find_token(0, "from")] == "from":
            return False
        start = 0
    elif keyword == "select" and tokens[tokens.find_token(0, "into")] == "into":
        start = 0
    elif keyword in ("create", "insert"):
        start = tokens.find_token(0, "select", "values")
        if tokens[start] == ";" or tokens[1] == "or" or tokens.find_token(0, "with") < start:
            return False
    else:
        return False
    return has_constant_result(tokens, start)


def has_constant_result(tokens: Tokens, start: int = 0) -> bool:
    """Return whether the expressions from index `start` on depend on nothing but the values of columns."""
    allowed = DETERMINISTIC_FUNCTIONS[tokens.dialect] - _ORDER_DEPENDENT_AGGREGATES
    allowed |= _OTHER_WORDS_BEFORE_PARENTHESIS
    for index in range(start, len(tokens.items) - 1):
        word, next_word = tokens[index], tokens[index + 1]
        if word in _VARYING_WORDS or (word, next_word) in _VARYING_PAIRS:
            return False
        if word == "'utc'" and tokens.dialect == "sqlite":  # It converts from the machine's time zone.
            return False
        is_name = word[0].isalpha() or word[0] in '_"`['
        if is_name and next_word == "(" and word not in allowed and tokens[index - 1] != "references":
            return False
        # A scalar subquery of SQLite takes the first of several rows.
        is_subquery = word == "select" and index > start
        if is_subquery and tokens.dialect == "sqlite" and tokens[index - 2] not in ("exists", "in"):
            return False
    return True
