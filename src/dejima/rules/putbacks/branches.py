"""Normalizes a view to a union of branches, each a filtered join of base tables minus some exclusions."""

from collections.abc import Iterator

from msgspec import Struct, structs

from dejima.config.model import SharedTable
from dejima.rules.putbacks.policy import NotDerivableError
from dejima.rules.views.query import Block, Query, Source, resolve_query
from dejima.rules.views.syntax import parse_select
from dejima.sql.catalog import Catalog
from dejima.sql.tree import exp


class Exclusion(Struct):
    """An antijoin: a row of `source` that satisfies `conditions` removes a row from the branch."""

    source: Source
    conditions: list[exp.Expr]


class Branch(Struct):
    sources: list[Source]
    conditions: list[exp.Expr]
    outputs: dict[str, exp.Expr]
    exclusions: list[Exclusion]


def list_branches(view_sql: str, shared_table: SharedTable, catalog: Catalog) -> list[Branch]:
    """Return the branches of a valid view, or raise `NotDerivableError`."""
    tree, _ = parse_select(view_sql, catalog.dialect)
    query = resolve_query(tree, catalog)
    if set(query.names) != set(shared_table.columns):
        raise NotDerivableError("the view's column names differ from those of the shared table")
    return _convert_query(tree, iter(query.blocks), query.names)


def get_aliases(expression: exp.Expr) -> set[str]:
    return {column.table for column in expression.find_all(exp.Column)}


def is_null_test(node: exp.Expr) -> bool:
    return isinstance(node, exp.Is) and isinstance(node.expression, exp.Null) and not node.args.get("negate")


def _convert_query(node: exp.Expr, blocks: Iterator[Block], names: list[str]) -> list[Branch]:
    """Convert `node`, whose SELECT blocks are the next items of `blocks`."""
    node = node.unnest()
    if not isinstance(node, exp.SetOperation):
        return _inline_derived_tables(_convert_block(next(blocks), names))
    left, right = _convert_query(node.this, blocks, names), _convert_query(node.expression, blocks, names)
    if isinstance(node, exp.Union):
        return left + right
    if isinstance(node, exp.Intersect):
        raise NotDerivableError("the view is an intersection")
    for subtracted in right:
        if len(subtracted.sources) != 1 or subtracted.exclusions:
            raise NotDerivableError("the right side of EXCEPT reads more than one table")
        for branch in left:
            equalities: list[exp.Expr] = [
                exp.NullSafeEQ(this=exp.paren(subtracted.outputs[name]), expression=exp.paren(output))
                for name, output in branch.outputs.items()
            ]
            branch.exclusions.append(Exclusion(subtracted.sources[0], equalities + subtracted.conditions))
    return left


def _convert_block(block: Block, names: list[str]) -> Branch:
    if block.grouping is not None:
        raise NotDerivableError("a changed aggregate has no unique translation")
    branch = Branch(list(block.sources), [], dict(zip(names, block.outputs, strict=True)), [])
    for condition in block.conditions:
        if exclusion := _match_negated_subquery(condition, block) or _match_unmatched_join(condition, block):
            branch.exclusions.append(exclusion)
            branch.sources = [source for source in branch.sources if source is not exclusion.source]
        else:
            branch.conditions.append(condition)
    return branch


def _match_negated_subquery(condition: exp.Expr, block: Block) -> Exclusion | None:
    """Recognize NOT EXISTS and NOT IN over one base table."""
    if not isinstance(condition, exp.Not) or not isinstance(condition.this.unnest(), exp.Exists | exp.In):
        return None
    aliases = [table.alias for table in condition.find_all(exp.Table)]
    for subquery in block.subqueries:
        inner = subquery.query.blocks[0]
        if (
            len(aliases) == 1
            and [source.alias for source in inner.sources] == aliases
            and inner.grouping is None
        ):
            equalities: list[exp.Expr] = [
                exp.EQ(this=exp.paren(output), expression=exp.paren(operand))
                for output, operand in zip(inner.outputs, subquery.operands, strict=False)
            ]
            return Exclusion(inner.sources[0], equalities + inner.conditions)
    return None


def _match_unmatched_join(condition: exp.Expr, block: Block) -> Exclusion | None:
    """Recognize LEFT JOIN t ON t.k = ... WHERE t.k IS NULL."""
    if not is_null_test(condition):
        return None
    others = [*block.outputs, *(other for other in block.conditions if other is not condition)]
    for source in block.sources:
        equalities = [join for join in source.join_conditions if isinstance(join, exp.EQ)]
        if (
            isinstance(source.relation, str)
            and get_aliases(condition) == {source.alias}
            and any(condition.this in (equality.this, equality.expression) for equality in equalities)
            and not any(source.alias in get_aliases(other) for other in others)
        ):
            return Exclusion(source, source.join_conditions)
    return None


def _inline_derived_tables(branch: Branch) -> list[Branch]:
    for source in branch.sources:
        if isinstance(query := source.relation, Query):
            if source.is_optional:
                raise NotDerivableError("the right side of a left join is not a base table")
            return [
                result
                for inner in _convert_query(source.node.this, iter(query.blocks), query.names)
                for result in _inline_derived_tables(_substitute_source(branch, source, inner))
            ]
    return [branch]


def _substitute_source(branch: Branch, replaced: Source, inner: Branch) -> Branch:
    def replace_column(node: exp.Expr) -> exp.Expr:
        is_replaced = isinstance(node, exp.Column) and node.table == replaced.alias
        return exp.paren(inner.outputs[node.name]) if is_replaced else node

    def rewrite_all(expressions: list[exp.Expr]) -> list[exp.Expr]:
        return [expression.transform(replace_column) for expression in expressions]

    sources = []
    for source in branch.sources:
        rewritten = structs.replace(source, join_conditions=rewrite_all(source.join_conditions))
        sources += inner.sources if source is replaced else [rewritten]
    return Branch(
        sources,
        inner.conditions + rewrite_all(branch.conditions),
        {name: output.transform(replace_column) for name, output in branch.outputs.items()},
        inner.exclusions
        + [Exclusion(item.source, rewrite_all(item.conditions)) for item in branch.exclusions],
    )
