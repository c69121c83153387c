"""Parses SQL for the encoding, and refuses the trees whose meaning may differ from the database's."""

from functools import cache
from typing import NoReturn

from dejima.proofs.symbolic.logic import NotModelledError
from dejima.sql import parsing
from dejima.sql.errors import StatementError
from dejima.sql.expressions.conversion import has_ambiguous_precedence
from dejima.sql.syntax import Syntax
from dejima.sql.tree import exp


def refuse_node(node: exp.Expr) -> NoReturn:
    raise NotModelledError(f"`{node.sql():.60}`")


def check_clauses(node: exp.Expr, *modelled: str) -> None:
    """Raise `NotModelledError` if `node` has an argument outside `modelled`."""
    for name, argument in node.args.items():
        if argument and name not in modelled:
            raise NotModelledError(f"the {name.strip('_').upper()} clause of {node.key.upper()}")


@cache
def parse_sql(sql: str, syntax: Syntax) -> exp.Expr:
    """Return the tree of a statement or an expression, with normalized names. It must not be modified."""
    try:
        tree = parsing.parse_sql(sql, syntax)
    except StatementError:
        raise NotModelledError(f"the syntax of `{sql:.60}`") from None
    for node in tree.walk():
        if isinstance(node, exp.Anonymous) and node.name == "+":
            raise NotModelledError("the unary operator +")
        if node.parent and has_ambiguous_precedence(node):
            raise NotModelledError(f"`{node.parent.sql():.60}` without parentheses")
    return tree
