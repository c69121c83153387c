"""Rewrites IN subqueries with EXISTS. To test one value, a database would compute the whole subquery."""

from dejima.rules.views.syntax import split_conjuncts
from dejima.sql.catalog import Catalog
from dejima.sql.names import get_table_name
from dejima.sql.tree import exp


def rewrite_memberships(tree: exp.Expr, catalog: Catalog) -> exp.Expr | None:
    """Return a rewritten copy of the resolved `tree`, or None if no WHERE clause has such a conjunct."""
    if not any(node.args.get("query") for node in tree.find_all(exp.In)):
        return None
    copy = tree.copy()
    for where in reversed(list(copy.find_all(exp.Where))):
        for conjunct in split_conjuncts(where):
            membership = conjunct.this.unnest() if isinstance(conjunct, exp.Not) else conjunct
            query = membership.args.get("query") if isinstance(membership, exp.In) else None
            if query and isinstance(query.this, exp.Select) and len(query.this.expressions) == 1:
                conjunct.replace(
                    _build_test(membership.this, query.this, conjunct is not membership, catalog)
                )
    return None if copy == tree else copy


def _build_test(operand: exp.Expr, select: exp.Select, is_negated: bool, catalog: Catalog) -> exp.Expr:
    member = exp.column(select.expressions[0].alias, "members", quoted=True)
    rows = exp.select(exp.Literal.number(1)).from_(select.subquery("members"))
    has_match = exp.Exists(this=rows.where(exp.paren(operand).eq(member)))
    if not is_negated:
        return has_match
    failures: list[exp.Expr] = [has_match]
    if _is_nullable(operand, catalog):
        failures.append(exp.and_(exp.paren(operand).is_(exp.Null()), exp.Exists(this=rows.copy())))
    if _is_nullable(select.expressions[0].unalias(), catalog):
        failures.append(exp.Exists(this=rows.where(member.is_(exp.Null()))))
    return exp.paren(exp.and_(*(exp.not_(failure) for failure in failures)))


def _is_nullable(node: exp.Expr, catalog: Catalog) -> bool:
    """Return False only for a NOT NULL column of the first table of its SELECT."""
    clause = node.parent_select.args.get("from_") if node.parent_select else None
    if not (isinstance(node, exp.Column) and clause and isinstance(clause.this, exp.Table)):
        return True
    table = (
        catalog.tables.get(get_table_name(clause.this, catalog)) if clause.this.alias == node.table else None
    )
    return table is None or any(column.is_nullable for column in table.columns if column.name == node.name)
