"""Rewrites the write of one row as a write of many, which takes their parameters as one JSON array."""

from dejima.backends.postgresql.statements import Query
from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX

_ROWS = "jsonb_array_elements(CAST($1 AS jsonb)) AS dejima_rows (dejima_row)"
_UNSUPPORTED_TOKENS = frozenset(["select", "bytea", "double"])
"""A subquery could read a row of the same set, and JSON holds neither bytes nor every float."""
_REPLACEMENTS = {"UPDATE": f"FROM {_ROWS} WHERE", "DELETE": f"USING {_ROWS} WHERE"}


def build_set_query(sql: str) -> Query | None:
    """Return the form for many rows, if any, of a derived statement whose parameters all have a cast."""
    tokens = [
        f"dejima_row ->> {int(token[1:]) - 1}" if token[0] == "$" and token[1:].isdecimal() else token
        for token in POSTGRESQL_SYNTAX.split_tokens(sql)
    ]
    if not _UNSUPPORTED_TOKENS.isdisjoint(map(str.lower, tokens)):
        return None
    if tokens[0] == "INSERT":
        index = tokens.index("VALUES")
        tokens[index:] = ["SELECT ", *tokens[tokens.index("(", index) + 1 : -1], f" FROM {_ROWS}"]
    elif "WHERE" in tokens:
        tokens[tokens.index("WHERE")] = _REPLACEMENTS[tokens[0]]
    else:
        return None
    return Query("".join(tokens), [0])
