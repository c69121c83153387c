"""Translates SQL queries to relations."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

from dejima.proofs.symbolic.expressions import translate_filter, translate_subquery, translate_value
from dejima.proofs.symbolic.logic import FALSE, NotModelledError, Term, conjoin, negate
from dejima.proofs.symbolic.relations import Branch, Multiplicity, Relation, combine_multiplicities
from dejima.proofs.symbolic.scopes import QualifiedName, Scope, State, qualify_names
from dejima.proofs.symbolic.syntax import check_clauses, parse_sql, refuse_node
from dejima.proofs.symbolic.values import NULL, Value, select_value
from dejima.sql.names import get_table_name
from dejima.sql.tree import exp


@dataclass
class _FromClause:
    names: list[QualifiedName] = field(default_factory=list)
    branches: list[Branch] = field(default_factory=lambda: [Branch()])
    sources: list[Relation] = field(default_factory=list)


def create_scope(state: State, parameters: Mapping[str, Value]) -> Scope:
    return Scope(state, parameters, translate_query)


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
    for index, definition in enumerate(with_clause.expressions):
        undefined_names = [later.alias for later in with_clause.expressions[index:]]
        if any(table.name in undefined_names for table in definition.find_all(exp.Table)):
            raise NotModelledError(f"the recursive or forward reference in WITH {definition.alias}")
        relation = _rename_columns(translate_subquery(definition.this, scope), definition)
        scope = replace(scope, common_tables={**scope.common_tables, definition.alias: relation})
    return scope


def _rename_columns(relation: Relation, node: exp.Expr) -> Relation:
    names = node.alias_column_names
    return replace(relation, names=[*names, *relation.names[len(names) :]])


def _translate_source(node: exp.Expr, scope: Scope) -> Relation:
    if not isinstance(node, exp.Table):
        return translate_subquery(node, scope)
    check_clauses(node, "this", "db", "alias")
    if not isinstance(node.this, exp.Identifier):
        refuse_node(node)
    if not node.db and node.name in scope.common_tables:
        return scope.common_tables[node.name].rename_variables()
    catalog = scope.state.catalog
    name = get_table_name(node, catalog)
    if name in catalog.views:
        definition = parse_sql(catalog.views[name], catalog.dialect)
        return translate_subquery(definition, create_scope(scope.state, scope.parameters))
    return scope.state.get_table(name).rename_variables()


def _join_source(joined: _FromClause, clause: exp.Expr, scope: Scope, aliases: Sequence[str]) -> None:
    """Extend `joined` with the source of a FROM or JOIN `clause`."""
    check_clauses(clause, "this", "on", "side", "kind", "using")
    side, kind = clause.text("side").upper(), clause.text("kind").upper()
    if (side, kind) not in (("", ""), ("", "INNER"), ("", "CROSS"), ("LEFT", ""), ("LEFT", "OUTER")):
        raise NotModelledError(f"{side or kind} JOIN")
    source = _rename_columns(_translate_source(clause.this, scope), clause.this)
    names = joined.names + qualify_names(clause.this.alias_or_name, source.names)

    def match_rows(left: Branch, right: Branch) -> Branch:
        pair = left.join_branch(right)
        row_scope = scope.enter_row(names, pair, aliases)
        conditions: list[Term] = [translate_filter(clause.args.get("on"), row_scope)]
        for identifier in clause.args.get("using") or []:
            left_value = row_scope.resolve_column(exp.column(identifier.name))
            [right_value] = source.get_values(right.values, [identifier.name])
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
    joined.names, joined.branches = names, branches
    joined.sources.append(source)


def _list_outputs(select: exp.Select, names: Sequence[QualifiedName]) -> list[exp.Expr]:
    outputs: list[exp.Expr] = []
    for item in select.expressions:
        if not (isinstance(item, exp.Star | exp.Column) and item.is_star):
            outputs.append(item)
        elif len(set(names)) < len(names) or any(
            join.args.get("using") for join in select.find_all(exp.Join)
        ):
            raise NotModelledError("* over columns with the same name")
        else:
            outputs += [exp.column(name, table) for table, name in names if item.text("table") in ("", table)]
    return outputs


def _translate_select(select: exp.Select, scope: Scope) -> Relation:
    check_clauses(select, "expressions", "from_", "joins", "where", "distinct", "with_", "order")
    if (order := select.args.get("order")) and order.find(exp.Func):
        refuse_node(order)  # An aggregate there would reduce the result to one row.
    aliases = [item.alias for item in select.expressions]
    joined = _FromClause()
    for clause in filter(None, [select.args.get("from_"), *(select.args.get("joins") or [])]):
        _join_source(joined, clause, scope, aliases)
    outputs = _list_outputs(select, joined.names)
    branches = []
    for branch in joined.branches:
        condition = translate_filter(select.args.get("where"), scope.enter_row(joined.names, branch, aliases))
        row_scope = scope.enter_row(joined.names, branch)
        values = tuple(translate_value(output, row_scope) for output in outputs)
        branches.append(replace(branch.add_condition(condition), values=values))
    names = [
        item.alias_or_name if isinstance(item, exp.Alias | exp.Column) else item.alias for item in outputs
    ]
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
