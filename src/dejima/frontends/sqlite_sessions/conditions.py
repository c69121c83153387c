"""Finds the result columns that are conditions. SQLite gives them no type, and the values 0 and 1."""

from contextlib import suppress
from itertools import takewhile

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.sql.errors import StatementError
from dejima.sql.parsing import parse_sql
from dejima.sql.tokens import Tokens
from dejima.sql.tree import exp

CONDITION_TOKENS = {
    *("=", "==", "!=", "<>", "<", "<=", ">", ">=", "and", "or", "not", "true", "false"),
    *("exists", "is", "isnull", "notnull", "in", "between", "like", "glob"),
}
CONDITION_NODES = (exp.Predicate, exp.Exists, exp.And, exp.Or, exp.Not, exp.Boolean)


def find_boolean_columns(sql: str) -> list[int]:
    """Return their indexes. Those after `*` are negative, as they count from the last column."""
    tokens = Tokens(sql, SQLITE_SYNTAX)
    start = tokens.find_token(0, "returning")
    if tokens[start] != "returning":
        start = tokens.find_token(0, "select", "into", "update", "delete")
    if tokens[start] not in ("select", "returning"):
        return []
    output_tokens = tokens.items[start : tokens.find_token(start, "from", "where")]
    if any(token.text in CONDITION_TOKENS for token in output_tokens):  # Parsing takes longer than a query.
        with suppress(StatementError, RecursionError):
            statement = parse_sql(sql, SQLITE_SYNTAX)
            return sorted(_find_condition_indexes(statement.args.get("returning") or statement))
    return []


def _find_condition_indexes(query: exp.Expr) -> set[int]:
    if isinstance(query, exp.SetOperation):
        return _find_condition_indexes(query.this) & _find_condition_indexes(query.expression)
    outputs = query.expressions
    leading = list(takewhile(lambda output: not output.is_star, outputs))
    trailing = takewhile(lambda output: not output.is_star, reversed(outputs[len(leading) :]))
    indexed_outputs = [*enumerate(leading), *((~index, output) for index, output in enumerate(trailing))]
    return {index for index, output in indexed_outputs if _is_condition(output)}


def _is_condition(node: exp.Expr) -> bool:
    if isinstance(node, exp.Alias | exp.Paren | exp.Escape):
        return _is_condition(node.this)
    if isinstance(node, exp.Subquery):
        return 0 in _find_condition_indexes(node.unnest())
    return isinstance(node, CONDITION_NODES)
