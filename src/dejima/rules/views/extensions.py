"""Recognizes an edited view that only adds columns, and so shows all that the original one shows."""

from collections.abc import Container

from dejima.rules.views.syntax import UnsupportedViewError, parse_select
from dejima.sql.dialect import Dialect
from dejima.sql.tree import exp


def only_adds_columns(old_sql: str, new_sql: str, added_columns: Container[str], dialect: Dialect) -> bool:
    """Return whether `new_sql` is `old_sql` with `added_columns` in its select lists."""
    try:
        old_tree, new_tree = (parse_select(sql, dialect)[0] for sql in (old_sql, new_sql))
    except UnsupportedViewError:
        return False
    if old_tree == new_tree:
        return True
    branches = _list_branches(new_tree)
    indexes = {
        index for index, each in enumerate(branches[0].expressions) if each.output_name in added_columns
    }
    for branch in branches:
        branch.set(
            "expressions", [each for index, each in enumerate(branch.expressions) if index not in indexes]
        )
    return old_tree == new_tree


def _list_branches(query: exp.Expr) -> list[exp.Expr]:
    """An added column changes which rows an INTERSECT or an EXCEPT has, so those count as one branch."""
    query = query.unnest()
    return (
        [*_list_branches(query.this), *_list_branches(query.expression)]
        if isinstance(query, exp.Union)
        else [query]
    )
