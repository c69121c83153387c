"""The node types of syntax trees, as `exp`, and functions that navigate a tree."""

from typing import NamedTuple

from sqlglot import exp as exp

from dejima.sql.errors import StatementError
from dejima.sql.functions import AGGREGATES, split_names
from dejima.sql.syntax import Syntax

WRITE_TYPES = (exp.Insert, exp.Update, exp.Delete, exp.Merge)
QUERY_TYPES = (exp.Select, exp.SetOperation, exp.Subquery, exp.Values)
_VOLATILE_FUNCTIONS = split_names("clock_timestamp gen_random_uuid now random")


class FromItem(NamedTuple):
    source: exp.Expr
    """A table, a subquery, a function, or a join whose parentheses matter."""
    join: exp.Join | None
    """The join whose right operand is `source`."""
    left_start: int
    """The index of the first item in the left operand of `join`."""


def get_target(write: exp.Expr) -> exp.Table:
    """Return the table or view that an INSERT, UPDATE, DELETE or MERGE changes."""
    target = write.this.this if isinstance(write.this, exp.Schema) else write.this
    if not isinstance(target, exp.Table):
        raise StatementError("syntax_error", f"{write.key.upper()} has no target table")
    return target


def list_writes(statement: exp.Expr) -> list[exp.Expr]:
    """Return the writes in the WITH clause of `statement`, then `statement` itself if it is a write."""
    clause = statement.args.get("with_")
    nodes = [*(definition.this for definition in (clause.expressions if clause else ())), statement]
    return [node for node in nodes if isinstance(node, WRITE_TYPES)]


def list_children(node: exp.Expr, *excluded_keys: str) -> list[exp.Expr]:
    return [child for child in node.iter_expressions() if child.arg_key not in excluded_keys]


def list_from_items(statement: exp.Expr, syntax: Syntax) -> list[FromItem]:
    """Return the target of a write, if any, then the sources of a SELECT or a write from left to right."""
    items = [FromItem(get_target(statement), None, 0)] if isinstance(statement, WRITE_TYPES) else []

    def add_source(source: exp.Expr) -> None:
        if is_parenthesized_join(source) and not source.alias:
            add_source(source.this)
        else:
            items.append(FromItem(source, None, len(items)))
        add_joins(source)

    def add_joins(owner: exp.Expr) -> None:
        for join in owner.args.get("joins") or ():
            is_comma = not (list_children(join, "this") or join.kind or join.side or join.method)
            if is_comma and syntax.is_comma_join_loose:
                add_source(join.this)
            else:
                items.append(FromItem(join.this, join, items[-1].left_start if items else 0))

    for child in statement.iter_expressions():
        if child.arg_key in ("from_", "using"):
            add_source(child.this if isinstance(child, exp.From) else child)
    add_joins(statement)
    return items


def is_parenthesized_join(source: exp.Expr) -> bool:
    if not isinstance(source, exp.Subquery):
        return False
    inner = source.this
    has_joins = not isinstance(inner, exp.Select) and bool(inner.args.get("joins"))
    return isinstance(inner, exp.Table) or has_joins or is_parenthesized_join(inner)


def is_nested_join(item: FromItem) -> bool:
    """Return whether `item` is itself a join, whose sources `list_from_items` does not list."""
    return is_parenthesized_join(item.source) or bool(item.join and item.source.args.get("joins"))


def may_be_aggregate(node: exp.Expr, syntax: Syntax) -> bool:
    """Return whether `node` is a call of a function that is not known to be scalar."""
    if not isinstance(node, exp.Anonymous):
        return isinstance(node, exp.AggFunc)
    name = node.name.lower()
    if name in AGGREGATES:
        return len(node.expressions) <= 1
    return name not in syntax.deterministic_functions and name not in _VOLATILE_FUNCTIONS
