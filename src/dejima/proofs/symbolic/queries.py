"""Translates SQL queries to relations."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from dejima.proofs.symbolic.expressions import translate_filter, translate_subquery, translate_value
from dejima.proofs.symbolic.logic import FALSE, NotModelledError, Term, conjoin, negate
from dejima.proofs.symbolic.relations import Branch, Multiplicity, Relation, combine_multiplicities
from dejima.proofs.symbolic.scopes import ColumnKey, Scope, State, list_column_keys
from dejima.proofs.symbolic.syntax import check_clauses, parse_sql, refuse_node
from dejima.proofs.symbolic.values import NULL, Value, select_value
from dejima.sql.names import NameResolver, Reference
from dejima.sql.tree import FromItem, exp


@dataclass
class _FromClause:
    keys: list[ColumnKey] = field(default_factory=list)
    branches: list[Branch] = field(default_factory=lambda: [Branch()])
    sources: list[Relation] = field(default_factory=list)


def create_scope(state: State, parameters: Mapping[str, Value]) -> Scope:
    return Scope(state, parameters, translate_query, NameResolver(state.catalog))


def translate_query(node: exp.Expr, scope: Scope) -> Relation:
    if with_clause := node.args.get("with_"):
        scope = _add_common_tables(with_clause, scope)
    match node:
        case exp.Subquery():
            check_clauses(node, "this", "alias", "with_")
            return translate_query(node.this, scope)
        case exp.Select():
            return _translate_select(node, scope)
        case exp.SetOperation():
            return _translate_set_operation(node, scope)
    refuse_node(node)


def _add_common_tables(with_clause: exp.With, scope: Scope) -> Scope:
    check_clauses(with_clause, "expressions")
    for definition in with_clause.expressions:
        relation = translate_subquery(definition.this, scope)
        scope = replace(scope, common_tables={**scope.common_tables, id(definition): relation})
    return scope


def _translate_source(node: exp.Expr, scope: Scope) -> Relation:
    if not isinstance(node, exp.Table):
        return translate_subquery(node, scope)
    check_clauses(node, "this", "db", "alias")
    if not isinstance(node.this, exp.Identifier):
        refuse_node(node)
    catalog, name = scope.state.catalog, scope.names.resolve_table(node)
    if isinstance(name, exp.CTE):
        if id(name) not in scope.common_tables:
            raise NotModelledError(f"the recursive or forward reference in WITH {name.alias}")
        return scope.common_tables[id(name)].rename_variables()
    if name in catalog.views:
        definition = parse_sql(catalog.views[name], catalog.dialect)
        return translate_subquery(definition, create_scope(scope.state, scope.parameters))
    return scope.state.get_table(name).rename_variables()


def _join_source(joined: _FromClause, items: list[FromItem], index: int, scope: Scope) -> None:
    """Extend `joined` with `items[index]`."""
    node, clause = items[index].source, items[index].join or exp.Join()
    check_clauses(clause, "this", "on", "side", "kind", "using")
    side, kind = clause.text("side").upper(), clause.text("kind").upper()
    if (side, kind) not in (("", ""), ("", "INNER"), ("", "CROSS"), ("LEFT", ""), ("LEFT", "OUTER")):
        raise NotModelledError(f"{side or kind} JOIN")
    if (equated_columns := scope.names.list_join_pairs(items, index)) is None:
        refuse_node(clause)
    source = _translate_source(node, scope)
    keys = joined.keys + list_column_keys(node, source)

    def match_rows(left: Branch, right: Branch) -> Branch:
        pair = left.join_branch(right)
        row_scope = scope.enter_row(keys, pair)
        conditions: list[Term] = [translate_filter(clause.args.get("on"), row_scope)]
        for references in equated_columns:
            left_value, right_value = map(row_scope.get_value, references)
            conditions.append(scope.semantics.compare_values("=", left_value, right_value).is_true)
        return pair.add_condition(conjoin(*conditions))

    branches = []
    for left in joined.branches:
        matches = [match_rows(replace(left, condition=conjoin()), right) for right in source.branches]
        branches += [match.add_condition(left.condition) for match in matches]
        if side:
            partners = [replace(match, variables=match.variables[len(left.variables) :]) for match in matches]
            nulls = tuple(select_value(FALSE, value, NULL) for value in source.branches[0].values)
            branches.append(left.join_branch(Branch((), negate(Relation((), partners).has_row()), nulls)))
    joined.keys, joined.branches = keys, branches
    joined.sources.append(source)


def _translate_select(select: exp.Select, scope: Scope) -> Relation:
    check_clauses(select, "expressions", "from_", "joins", "where", "distinct", "with_", "order")
    if (order := select.args.get("order")) and order.find(exp.Func):
        refuse_node(order)  # An aggregate there would reduce the result to one row.
    joined, items = _FromClause(), scope.names.list_items(select)
    for index in range(len(items)):
        _join_source(joined, items, index, scope)
    if (outputs := scope.names.list_outputs(select)) is None:
        raise NotModelledError("* over unknown columns")
    branches = []
    for branch in joined.branches:
        row_scope = scope.enter_row(joined.keys, branch)
        condition = translate_filter(select.args.get("where"), row_scope)
        values = tuple(
            row_scope.get_value(value) if isinstance(value, Reference) else translate_value(value, row_scope)
            for _, value in outputs
        )
        branches.append(replace(branch.add_condition(condition), values=values))
    names = [name or "" for name, _ in outputs]
    relation = Relation(names, branches, combine_multiplicities(joined.sources))
    if distinct := select.args.get("distinct"):
        check_clauses(distinct)
        return _remove_duplicates(relation)
    return relation


def _remove_duplicates(relation: Relation) -> Relation:
    for value in (value for branch in relation.branches for value in branch.values):
        if value.collation:
            raise NotModelledError(f"the removal of duplicate {value.collation} values")
    return replace(relation, multiplicity=Multiplicity.ONCE)


def _translate_set_operation(node: exp.SetOperation, scope: Scope) -> Relation:
    check_clauses(node, "this", "expression", "distinct", "with_", "order")
    if isinstance(node, exp.Intersect) and isinstance(node.this, exp.Union | exp.Except):
        raise NotModelledError("INTERSECT after another set operation")  # The dialects' precedences differ.
    left, right = translate_query(node.this, scope), translate_query(node.expression, scope)
    branches = [*left.branches, *right.branches]
    columns = map(scope.semantics.unify_branches, zip(*(branch.values for branch in branches), strict=True))
    rows = zip(*columns, strict=True)
    branches = [replace(branch, values=row) for branch, row in zip(branches, rows, strict=True)]
    result = Relation(left.names, branches, combine_multiplicities([left, right]))
    if isinstance(node, exp.Union):
        return _remove_duplicates(result) if node.args.get("distinct") else result
    if not node.args.get("distinct"):
        raise NotModelledError(f"{node.key.upper()} ALL")
    left = replace(_remove_duplicates(result), branches=branches[: len(left.branches)])
    right = replace(result, branches=branches[len(left.branches) :])
    if isinstance(node, exp.Intersect):
        return left.filter_rows(right.contains_row)
    return left.filter_rows(lambda row: negate(right.contains_row(row)))
