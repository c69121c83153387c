"""Extracts constraints from WHERE and ON conditions."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

from dejima.rules.locks.constraints import (
    NULL,
    UNKNOWN_DOMAIN,
    Bound,
    Constant,
    ConstraintGraph,
    Limit,
    Parameter,
    Term,
    Variable,
    get_parameter_key,
)
from dejima.rules.locks.scopes import Relation, Scope, get_referenced_term
from dejima.sql.definitions import Column
from dejima.sql.dialect import Dialect
from dejima.sql.names import NameResolver
from dejima.sql.tree import FromItem, exp


class _Membership(NamedTuple):
    """A condition can be true only if `variable` equals one of `terms`."""

    variable: Variable
    terms: list[Term]
    matches_null: bool = False


def _cast_term(term: Term, data_type: exp.DataType, dialect: Dialect) -> Term:
    domain = dialect.get_domain(Column("", data_type.sql(dialect.grammar_name)))
    return term._replace(domains=term.domains | {domain.name}) if isinstance(term, Bound) and domain else None


def _find_inequalities(condition: exp.Expr) -> Iterator[tuple[exp.Expr, exp.Expr, type[exp.Expr]]]:
    """Yield two operands of which the first is at most the second wherever `condition` is true, and why."""
    match condition:
        case exp.Paren():
            yield from _find_inequalities(condition.this)
        case exp.And():
            for operand in condition.flatten(unnest=False):
                yield from _find_inequalities(operand)
        case exp.LT() | exp.LTE():
            yield condition.this, condition.expression, type(condition)
        case exp.GT() | exp.GTE():
            yield condition.expression, condition.this, type(condition)
        case exp.EQ():
            yield condition.this, condition.expression, exp.EQ
            yield condition.expression, condition.this, exp.EQ
        case exp.Between() if not condition.args.get("symmetric"):
            yield condition.args["low"], condition.this, exp.Between
            yield condition.this, condition.args["high"], exp.Between


class ConditionAnalyzer:
    def __init__(self, graph: ConstraintGraph, names: NameResolver, dialect: Dialect) -> None:
        self.subqueries: dict[int, Relation] = {}
        """The latest analysis of each subquery, by the `id` of its node."""
        self._graph = graph
        self._names = names
        self._dialect = dialect

    def resolve_term(self, node: exp.Expr, scope: Scope) -> Term:
        match node:
            case exp.Paren():
                return self.resolve_term(node.this, scope)
            case exp.Column() if scope and (reference := self._names.resolve_column(node)):
                if reference.source is None:
                    return scope.get(node.table, Relation()).get_term(node.name)
                return get_referenced_term(reference, scope)
            case exp.Placeholder():
                return Bound((Parameter(get_parameter_key(node)),))
            case exp.Neg(this=exp.Placeholder() as placeholder):
                return Bound((Parameter(get_parameter_key(placeholder), is_negated=True),))
            case exp.Null():
                return NULL
            case exp.Literal() if node.is_string:
                return Bound((Constant(node.name),))
            case exp.Literal() if node.name.isdecimal() and len(node.name) < 20:
                return Bound((Constant(int(node.name)),))
            case exp.Neg(this=exp.Literal(is_int=True, name=digits)) if len(digits) < 19:
                return Bound((Constant(-int(digits)),))
            case exp.Subquery() if id(node) in self.subqueries:
                # A new variable, because a filter must not reach a query of which only the first row counts.
                columns = self.subqueries[id(node)].columns
                return self._graph.create_union([columns[0][1]]) if len(columns) == 1 else None
            case exp.Cast() if self._dialect.has_typed_casts and not node.to.expressions:
                return _cast_term(self.resolve_term(node.this, scope), node.to, self._dialect)
        return None

    def _resolve_elements(self, array: exp.Expr, scope: Scope) -> list[Term]:
        """Return the terms of the elements of a PostgreSQL array."""
        match array:
            case exp.Paren():
                return self._resolve_elements(array.this, scope)
            case exp.Placeholder():
                return [Bound((Parameter(get_parameter_key(array), is_list=True),))]
            case exp.Array() if array.expressions:
                return [self.resolve_term(element, scope) for element in array.expressions]
            case exp.Cast(to=exp.DataType(expressions=[exp.DataType(expressions=[]) as element_type])):
                return [
                    _cast_term(term, element_type, self._dialect)
                    for term in self._resolve_elements(array.this, scope)
                ]
        return [None]

    def constrain_relations(self, condition: exp.Expr, scope: Scope, relations: Sequence[Relation]) -> None:
        """Record that rows of `relations` matter only where `condition` is true."""
        variables = {id(term) for relation in relations for _, term in relation.columns}
        for membership in self._find_memberships(condition, scope):
            if id(membership.variable) in variables:
                self._graph.add_constraint(*membership)
        for lower, upper, operator in _find_inequalities(condition):
            for column, operand, is_upper in ((lower, upper, True), (upper, lower, False)):
                variable = self.resolve_term(column, scope) if column.unnest().key == "column" else None
                if isinstance(variable, Variable) and variable.ordering and id(variable) in variables:
                    is_keyed = operator is exp.EQ and UNKNOWN_DOMAIN not in variable.domains
                    if not is_keyed and (value := self._resolve_operand(operand, variable, scope)):
                        variable.limits += (Limit(value, is_upper, operator in (exp.LT, exp.GT)),)

    def _resolve_operand(
        self, node: exp.Expr, variable: Variable, scope: Scope
    ) -> exp.Expr | Parameter | None:
        """Return a `Limit.operand`. A trigger's row brings the collation and the type of its own column."""
        if not node.find(exp.Column, exp.Query):
            return node
        match self.resolve_term(node, scope) if node.unnest().key == "column" else None:
            case Bound(values=(Parameter() as parameter,), domains=domains) if domains == variable.domains:
                return parameter
        return None

    def constrain_join(self, items: list[FromItem], index: int, scope: Scope) -> None:
        """Record the condition of the join whose right operand is `items[index]`."""
        _, join, left_start = items[index]
        if join is None or any(item.join and item.join.side in ("RIGHT", "FULL") for item in items):
            return
        if condition := join.args.get("on"):
            operands = items[index if join.side else left_start : index + 1]
            self.constrain_relations(condition, scope, [scope[id(item.source)] for item in operands])
        for pair in self._names.list_join_pairs(items, index) or ():
            left, right = (get_referenced_term(reference, scope) for reference in pair)
            if isinstance(right, Variable):
                self._graph.add_constraint(right, [left])
            if isinstance(left, Variable) and not join.side:
                self._graph.add_constraint(left, [right])

    def _find_memberships(self, node: exp.Expr, scope: Scope) -> Iterator[_Membership]:
        match node:
            case exp.Paren():
                yield from self._find_memberships(node.this, scope)
            case exp.And():
                for operand in node.flatten(unnest=False):
                    yield from self._find_memberships(operand, scope)
            case exp.Or():
                yield from self._merge_alternatives(list(node.flatten(unnest=False)), scope)
            case exp.EQ(expression=exp.Any(this=array)):
                if isinstance(variable := self.resolve_term(node.this, scope), Variable):
                    yield _Membership(variable, self._resolve_elements(array, scope))
            case exp.EQ():
                yield from self._match_operands(node.this, [node.expression], scope)
                yield from self._match_operands(node.expression, [node.this], scope)
            case exp.NullSafeEQ():
                for left, right in ((node.this, node.expression), (node.expression, node.this)):
                    for membership in self._match_operands(left, [right], scope):
                        if isinstance(membership.terms[0], Bound):
                            yield membership._replace(matches_null=True)
            case exp.In() if node.args.get("query"):
                yield from self._match_subquery(node.this, self.subqueries[id(node.args["query"])], scope)
            case exp.In() if node.expressions:
                yield from self._match_operands(node.this, node.expressions, scope)

    def _merge_alternatives(self, operands: list[exp.Expr], scope: Scope) -> Iterator[_Membership]:
        alternatives = [
            {membership.variable: membership for membership in self._find_memberships(operand, scope)}
            for operand in operands
        ]
        for variable in alternatives[0]:
            if all(variable in alternative for alternative in alternatives):
                memberships = [alternative[variable] for alternative in alternatives]
                terms = [term for membership in memberships for term in membership.terms]
                yield _Membership(variable, terms, any(each.matches_null for each in memberships))

    def _match_operands(
        self, left: exp.Expr, candidates: list[exp.Expr], scope: Scope
    ) -> Iterator[_Membership]:
        rows = [self._resolve_row(node, scope) for node in (left, *candidates)]
        if len(set(map(len, rows))) == 1:
            for variable, *terms in zip(*rows, strict=True):
                if isinstance(variable, Variable) and None not in terms:
                    yield _Membership(variable, terms)

    def _match_subquery(self, left: exp.Expr, subquery: Relation, scope: Scope) -> Iterator[_Membership]:
        terms = self._resolve_row(left, scope)
        if len(terms) == len(subquery.columns):
            for term, (_, column) in zip(terms, subquery.columns, strict=True):
                if isinstance(column, Variable):
                    self._graph.add_constraint(column, [term])
                if isinstance(term, Variable):
                    yield _Membership(term, [column])

    def _resolve_row(self, node: exp.Expr, scope: Scope) -> list[Term]:
        items = node.expressions if isinstance(node, exp.Tuple) else [node]
        return [self.resolve_term(item, scope) for item in items]
