"""Finds the texts, such as 'now', that a view would convert to the current time."""

from collections.abc import Iterator

from dejima.rules.views.inspection import ViewInspector
from dejima.rules.views.query import Query, Source, get_sources
from dejima.sql.dialect import Dialect
from dejima.sql.tree import exp


def is_clock_text(value: object, dialect: Dialect) -> bool:
    """Return whether the stored `value`, or a JSON string in it, stands for the current time."""
    text = value.decode(errors="replace") if isinstance(value, bytes) else value
    return isinstance(text, str) and dialect.clock_text_pattern.search(text) is not None


def find_time_inputs(query: Query, inspector: ViewInspector) -> frozenset[tuple[str, str]]:
    """Return the (table, column) pairs whose text `query` converts to a date or a time."""
    return frozenset(
        (table, column.name)
        for node, table in list_time_inputs(query, inspector)
        for column in (inspector.catalog.tables[table].columns if table else ())
        if column.name == node.name and inspector.may_hold_text(column)
    )


def list_time_inputs(query: Query, inspector: ViewInspector) -> Iterator[tuple[exp.Expr, str]]:
    """Yield each literal, and each base column with its table, whose value can reach such a conversion."""
    sources = get_sources(query)
    for node in query.node.walk():
        for operand in inspector.list_time_operands(node):
            yield from _trace_value(operand, sources)


def _trace_value(node: exp.Expr, sources: dict[str, Source]) -> Iterator[tuple[exp.Expr, str]]:
    if isinstance(node, exp.Literal):
        yield node, ""
    elif isinstance(node, exp.Column) and (source := sources.get(node.table)):
        if isinstance(source.relation, str):
            yield node, source.relation
        else:
            for block in source.relation.blocks:
                yield from _trace_value(block.outputs[source.columns.index(node.name)], sources)
    elif not isinstance(node, exp.Predicate | exp.Where):
        for child in node.iter_expressions():
            if not (isinstance(node, exp.Case | exp.If) and child.arg_key == "this"):
                yield from _trace_value(child, sources)
