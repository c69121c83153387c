"""Translates SQL expressions to values, and conditions to three-valued truths."""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

from dejima.engine.origin import ORIGIN_FUNCTION
from dejima.proofs.symbolic.logic import FALSE, Term, build_exists, conjoin, disjoin, equate, negate
from dejima.proofs.symbolic.relations import Multiplicity, Relation, Values
from dejima.proofs.symbolic.scopes import Scope
from dejima.proofs.symbolic.syntax import check_clauses, refuse_node
from dejima.proofs.symbolic.values import (
    NULL,
    Kind,
    Truth,
    Value,
    are_identical,
    build_truth,
    conjoin_truths,
    convert_truth,
    declare_value,
    disjoin_truths,
    negate_truth,
    select_value,
)
from dejima.sql.tree import exp

_COMPARISONS = {"eq": "=", "neq": "<>", "lt": "<", "lte": "<=", "gt": ">", "gte": ">="}
_OPERATORS = {"add": "+", "sub": "-", "mul": "*", "div": "/", "mod": "%", "dpipe": "||"}
_PATTERN_OPERATORS = ("like", "ilike", "glob")
_PURE_FUNCTIONS = frozenset(
    (
        "abs",
        "hex",
        "instr",
        "length",
        "lower",
        "ltrim",
        "replace",
        "round",
        "rtrim",
        "substr",
        "trim",
        "upper",
    )
)
"""Scalar functions whose result depends only on their arguments."""


def translate_value(node: exp.Expr, scope: Scope) -> Value:
    semantics = scope.semantics
    match node:
        case exp.Paren() | exp.Alias():
            return translate_value(node.this, scope)
        case exp.Column():
            return scope.resolve_column(node)
        case exp.Placeholder() if node.name in scope.parameters:
            return scope.parameters[node.name]
        case exp.Null() | exp.Boolean():
            return semantics.build_constant(node.to_py())
        case exp.Literal() if node.is_string:
            return semantics.build_constant(node.name)
        case exp.Literal() if "_" not in node.name:
            return semantics.build_constant(int(node.name) if node.name.isdigit() else float(node.name))
        case exp.Neg():
            return semantics.apply_operator(
                "-", semantics.build_constant(0), translate_value(node.this, scope)
            )
        case exp.Binary() if node.key in _OPERATORS:
            operands = _translate_values([node.this, node.expression], scope)
            return semantics.apply_operator(_OPERATORS[node.key], *operands)
        case exp.Cast():
            return semantics.cast_value(translate_value(node.this, scope), node.to.sql("postgres"))
        case exp.Case():
            return _translate_case(node, scope)
        case exp.Anonymous():
            return _translate_call(node, scope)
        case exp.Subquery():
            return _translate_scalar_subquery(node, scope)
        case exp.Predicate() | exp.And() | exp.Or() | exp.Not():
            return semantics.type_boolean(convert_truth(translate_condition(node, scope)))
    refuse_node(node)


def translate_condition(node: exp.Expr, scope: Scope) -> Truth:
    match node:
        case exp.Paren() | exp.Where():
            return translate_condition(node.this, scope)
        case exp.Not():
            return negate_truth(translate_condition(node.this, scope))
        case exp.And() | exp.Or():
            combine = conjoin_truths if isinstance(node, exp.And) else disjoin_truths
            return combine(translate_condition(node.this, scope), translate_condition(node.expression, scope))
        case exp.Predicate():
            check_clauses(node, "this", "expression", "expressions", "query", "low", "high", "negate")
            truth = _translate_predicate(node, scope)
            return negate_truth(truth) if node.args.get("negate") else truth
    return scope.semantics.test_value(translate_value(node, scope))


def translate_filter(node: exp.Expr | None, scope: Scope) -> Term:
    """Return whether a row passes an optional WHERE or ON clause."""
    return translate_condition(node, scope).is_true if node else conjoin()


def translate_subquery(node: exp.Expr, scope: Scope) -> Relation:
    """Translate a query whose values an outer query reads."""
    relation = scope.translate_query(node, scope)
    for column in zip(*(branch.values for branch in relation.branches), strict=True):
        scope.semantics.check_subquery_column(
            column, relation.multiplicity is not Multiplicity.PER_ASSIGNMENT
        )
    return relation


def _translate_values(nodes: Sequence[exp.Expr], scope: Scope) -> Values:
    return tuple(translate_value(node, scope) for node in nodes)


def _translate_row(node: exp.Expr, scope: Scope) -> Values:
    return _translate_values(node.expressions if isinstance(node, exp.Tuple) else [node], scope)


def _compare_rows(scope: Scope, left: Values, right: Values) -> Truth:
    pairs = zip(left, right, strict=True)
    return conjoin_truths(*(scope.semantics.compare_values("=", *pair) for pair in pairs))


def _translate_predicate(node: exp.Expr, scope: Scope) -> Truth:
    semantics = scope.semantics
    match node:
        case exp.Exists():
            return build_truth(scope.translate_query(_remove_limit(node.this), scope).has_row())
        case exp.In() if query := node.args.get("query"):
            if not isinstance(query.this, exp.Select | exp.SetOperation):
                refuse_node(node)  # In double parentheses, SQLite may take the query as a scalar.
            compare = partial(_compare_rows, scope, _translate_row(node.this, scope))
            relation = translate_subquery(query, scope)
            may_match = relation.has_row(lambda row: negate(compare(row).is_false))
            return Truth(relation.has_row(lambda row: compare(row).is_true), negate(may_match))
        case exp.In():
            return _translate_membership(node.this, node.expressions, scope)
        case exp.EQ(expression=exp.Any(this=operand)) if array := _find_array(operand):
            return _translate_membership(node.this, array.expressions, scope)
        case exp.EQ(this=exp.Tuple(), expression=exp.Tuple()):
            return _compare_rows(
                scope, _translate_row(node.this, scope), _translate_row(node.expression, scope)
            )
        case exp.Between():
            value, low, high = _translate_values([node.this, node.args["low"], node.args["high"]], scope)
            compare_values = semantics.compare_values
            return conjoin_truths(compare_values(">=", value, low), compare_values("<=", value, high))
        case exp.Is(expression=exp.Null()):
            return build_truth(translate_value(node.this, scope).is_null())
        case exp.Is(expression=exp.Boolean(this=expected)):
            truth = translate_condition(node.this, scope)
            return build_truth(truth.is_true if expected else truth.is_false)
        case exp.Binary():
            return _translate_comparison(node, scope)
    refuse_node(node)


def _translate_comparison(node: exp.Expr, scope: Scope) -> Truth:
    semantics = scope.semantics
    left, right = _translate_values([node.this, node.expression], scope)
    if node.key in _COMPARISONS:
        return semantics.compare_values(_COMPARISONS[node.key], left, right)
    if node.key in _PATTERN_OPERATORS:
        semantics.approximations.append(f"the operator {node.key.upper()}")
        return semantics.test_value(semantics.call_function(node.key, [left, right]))
    is_null_safe = isinstance(node, exp.Is | exp.NullSafeEQ | exp.NullSafeNEQ)
    if not is_null_safe or isinstance(node.expression.unnest(), exp.Boolean):
        refuse_node(node)  # SQLite takes `x IS (TRUE)` as a truth test.
    is_equal = semantics.compare_values("=", left, right).is_true
    truth = build_truth(disjoin(is_equal, conjoin(left.is_null(), right.is_null())))
    return negate_truth(truth) if isinstance(node, exp.NullSafeNEQ) else truth


def _find_array(node: exp.Expr) -> exp.Array | None:
    """Match the operand of ANY in the form that PostgreSQL prints for an IN list."""
    node = node.unnest()
    if isinstance(node, exp.Cast) and node.to.sql("postgres") == "TEXT[]":
        node = node.this.unnest()
    return node if isinstance(node, exp.Array) and not node.find(exp.Query) else None


def _translate_membership(operand: exp.Expr, items: Sequence[exp.Expr], scope: Scope) -> Truth:
    value = translate_value(operand, scope)
    candidates = scope.semantics.unify_results(_translate_values(items, scope))
    return disjoin_truths(*(scope.semantics.compare_values("=", value, item) for item in candidates))


def _select_first(conditions: Sequence[Term], results: Sequence[Value], scope: Scope) -> Value:
    """Return the result of the first condition that holds. `results` ends with the default."""
    *alternatives, result = scope.semantics.unify_results(results)
    for condition, alternative in reversed(list(zip(conditions, alternatives, strict=True))):
        result = select_value(condition, alternative, result)
    return result


def _translate_case(node: exp.Case, scope: Scope) -> Value:
    clauses = node.args["ifs"]
    if node.this:
        operand, *labels = _translate_values([node.this, *(clause.this for clause in clauses)], scope)
        conditions = [scope.semantics.compare_values("=", operand, label).is_true for label in labels]
    else:
        conditions = [translate_filter(clause.this, scope) for clause in clauses]
    results = [*(clause.args["true"] for clause in clauses), node.args.get("default") or exp.null()]
    return _select_first(conditions, _translate_values(results, scope), scope)


def _translate_call(node: exp.Anonymous, scope: Scope) -> Value:
    semantics = scope.semantics
    match node.name.lower(), node.expressions:
        case "cast", [exp.Alias() as operand]:
            return semantics.cast_value(translate_value(operand, scope), operand.args["alias"].name)
        case (("coalesce" | "ifnull"), arguments):
            values = _translate_values(arguments, scope)
            return _select_first([negate(value.is_null()) for value in values[:-1]], values, scope)
        case "iif", [condition, if_true, if_false]:
            results = _translate_values([if_true, if_false], scope)
            return _select_first([translate_filter(condition, scope)], results, scope)
        case "nullif", arguments:
            value, other = _translate_values(arguments, scope)
            is_equal = semantics.compare_values("=", *semantics.unify_results([value, other])).is_true
            if not value.collation and not other.collation:
                return _select_first([is_equal, FALSE], [NULL, other, value], scope)
        case name, [] if name == ORIGIN_FUNCTION and name in scope.parameters:
            return scope.parameters[name]
        case name, arguments if name in _PURE_FUNCTIONS:
            semantics.approximations.append(f"the function {name}")
            return semantics.call_function(name, _translate_values(arguments, scope))
    refuse_node(node)


def _remove_limit(query: exp.Expr) -> exp.Expr:
    """Drop ORDER BY and LIMIT 1 from a query of which any one row is read."""
    query = query.copy()
    limit = query.args.get("limit")
    if not limit or limit.sql().strip() == "LIMIT 1":
        query.set("limit", None)
        query.set("order", None)
    return query


def _translate_scalar_subquery(node: exp.Subquery, scope: Scope) -> Value:
    """Define a function of the enclosing rows that returns some row of the query, or NULL if it has none."""
    check_clauses(node, "this")
    relation = translate_subquery(_remove_limit(node.this), scope)
    if len(relation.names) != 1:
        refuse_node(node)
    column = [branch.values[0] for branch in relation.branches]
    if column[0].collation and not scope.semantics.models_subquery_collations:
        refuse_node(node)
    kinds = {Kind.NULL}.union(*(value.kinds for value in column))
    is_float = FALSE if all(value.is_float is FALSE for value in column) else None
    result = declare_value(scope.semantics.create_name("subquery"), scope.variables, kinds, is_float)
    is_row = relation.has_row(
        lambda row: conjoin(are_identical(row, [result]), equate(row[0].is_float, result.is_float))
    )
    is_defined = disjoin(is_row, conjoin(negate(relation.has_row()), result.is_null()))
    scope.semantics.definitions.append(negate(build_exists(scope.variables, negate(is_defined))))
    return replace(result, type_name=column[0].type_name, collation=column[0].collation)
