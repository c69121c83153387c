"""Parses SQL for the encoding, and refuses the trees whose meaning may differ from the database's."""

from functools import cache
from typing import NoReturn

from dejima.proofs.symbolic.logic import NotModelledError
from dejima.sql import parsing
from dejima.sql.errors import StatementError
from dejima.sql.tree import exp

_ARITHMETIC_TYPES = (exp.Add, exp.Sub, exp.Mul, exp.Div, exp.Mod)


def refuse_node(node: exp.Expr) -> NoReturn:
    raise NotModelledError(f"`{node.sql():.60}`")


def check_clauses(node: exp.Expr, *modelled: str) -> None:
    """Raise `NotModelledError` if `node` has an argument outside `modelled`."""
    for name, argument in node.args.items():
        if argument and name not in modelled:
            raise NotModelledError(f"the {name.strip('_').upper()} clause of {node.key.upper()}")


def _is_infix_predicate(node: exp.Expr | None) -> bool:
    return isinstance(node, exp.Predicate) and not isinstance(node, exp.SubqueryPredicate)


def _has_ambiguous_precedence(node: exp.Expr) -> bool:
    """sqlglot, SQLite and PostgreSQL group `a = b IS NULL` and `a * b || c` in different ways."""
    pair = (node, node.parent)
    if any(isinstance(item, exp.DPipe) for item in pair):
        return _is_infix_predicate(node) or any(isinstance(item, _ARITHMETIC_TYPES) for item in pair)
    is_operand = _is_infix_predicate(node.parent) or isinstance(node.parent, (*_ARITHMETIC_TYPES, exp.Neg))
    is_assigned = node.parent is not None and isinstance(node.parent.parent, exp.Update | exp.OnConflict)
    is_predicate = _is_infix_predicate(node) or isinstance(node, exp.Not)
    return is_operand and is_predicate and not (is_assigned and node.arg_key == "expression")


@cache
def parse_sql(sql: str, dialect_name: str) -> exp.Expr:
    """Return the tree of a statement or an expression, with normalized names. It must not be modified."""
    try:
        tree = parsing.parse_sql(sql, dialect_name)
    except StatementError:
        raise NotModelledError(f"the syntax of `{sql:.60}`") from None
    for node in tree.walk():
        if isinstance(node, exp.Anonymous) and node.name == "+":
            raise NotModelledError("the unary operator +")
        if node.parent and _has_ambiguous_precedence(node):
            raise NotModelledError(f"`{node.parent.sql():.60}` without parentheses")
    return tree
