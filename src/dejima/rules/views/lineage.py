"""Relates each base row to the result rows that can depend on it.

For every occurrence of a base table, a query is relaxed to a plain join without negation or aggregation. The
invariant: if a result row differs between two database states, then in one of the states some lineage has a
tuple that contains a changed base row and agrees with the result row on the lineage's known outputs.
Dropping a condition or forgetting an output preserves it.
"""

from collections.abc import Iterable, Iterator

from msgspec import Struct

from dejima.rules.views.query import Block, Query, Source, Subquery
from dejima.rules.views.syntax import is_aggregate
from dejima.sql.tree import exp


class Lineage(Struct):
    table: str
    alias: str
    """The occurrence of `table` that holds the changed row."""
    inner_sources: list[Source]
    left_joins: list[Source]
    conditions: list[exp.Expr]
    outputs: list[exp.Expr | None]
    """None for an output that the join does not determine."""


def trace_query(query: Query) -> Iterator[Lineage]:
    for block in query.blocks:
        for source in block.sources:
            yield from _trace_source(block, source)
        for subquery in block.subqueries:
            yield from _trace_subquery(block, subquery)


def _is_scalar(expression: exp.Expr, excluded_sources: Iterable[Source] = ()) -> bool:
    """Whether `expression` has no subquery, no aggregate and no column of `excluded_sources`."""
    aliases = [source.alias for source in excluded_sources]
    return not any(
        isinstance(node, exp.Query)
        or is_aggregate(node)
        or (isinstance(node, exp.Column) and node.table in aliases)
        for node in expression.walk()
    )


def _join_block(block: Block, inner: Lineage, replaced: Source | None, links: list[exp.Expr]) -> Lineage:
    """Join `inner`, which stands for the source `replaced` or for a subquery, with the rest of `block`."""
    optional = [source for source in block.sources if source.is_optional]
    required = [source for source in block.sources if not source.is_optional and source is not replaced]
    left_joins = optional
    if replaced is not None:
        left_joins = optional[: optional.index(replaced)] if replaced.is_optional else []
    conditions = [condition for condition in block.conditions if _is_scalar(condition, optional)]
    return Lineage(
        inner.table,
        inner.alias,
        inner.inner_sources + required,
        left_joins + inner.left_joins,
        inner.conditions + links + conditions,
        [output if _is_scalar(output, optional) else None for output in block.outputs],
    )


def _trace_source(block: Block, source: Source) -> Iterator[Lineage]:
    if isinstance(source.relation, str):
        inner = Lineage(source.relation, source.alias, [source], [], [], [])
        yield _join_block(block, inner, source, source.join_conditions)
        return
    for inner in trace_query(source.relation):
        lineage = _join_block(block, inner, source, source.join_conditions)
        conditions = [_inline_outputs(condition, source, inner) for condition in lineage.conditions]
        lineage.conditions = [condition for condition in conditions if condition is not None]
        lineage.outputs = [output and _inline_outputs(output, source, inner) for output in lineage.outputs]
        yield lineage


def _inline_outputs(expression: exp.Expr, source: Source, inner: Lineage) -> exp.Expr | None:
    """Replace the columns of the derived table `source`. Return None if one of them is unknown."""
    holder = exp.Paren(this=expression.copy())
    for column in list(holder.find_all(exp.Column)):
        if column.table == source.alias:
            output = inner.outputs[source.columns.index(column.name)]
            if output is None:
                return None
            column.replace(_copy_operand(output))
    inlined: exp.Expr = holder.this
    return inlined


def _copy_operand(expression: exp.Expr) -> exp.Expr:
    return exp.Paren(this=expression.copy())


def _trace_subquery(block: Block, subquery: Subquery) -> Iterator[Lineage]:
    for inner in trace_query(subquery.query):
        pairs = [
            (operand, output)
            for operand, output in zip(subquery.operands, inner.outputs, strict=False)
            if output is not None and _is_scalar(operand)
        ]
        equalities: list[exp.Expr] = [
            exp.EQ(this=_copy_operand(operand), expression=_copy_operand(output)) for operand, output in pairs
        ]
        yield _join_block(block, inner, None, equalities)
        if not subquery.is_conjunct:
            # A NULL on either side turns the result of IN from false to NULL without any equal pair.
            for side in (side for pair in pairs for side in pair):
                is_null = exp.Is(this=_copy_operand(side), expression=exp.Null())
                yield _join_block(block, inner, None, [is_null])
