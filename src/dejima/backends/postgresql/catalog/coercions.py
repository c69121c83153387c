"""Makes the implicit conversions of PostgreSQL's set operations explicit.

A plan evaluates the outputs of one block outside its set operation, so each output needs the type and the
collation that the server resolves for the whole operation. Only `Block.outputs` changes, not the syntax tree.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.model.changes import Row
from dejima.rules.views.query import Query, get_sources, list_queries
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.tree import exp

RunQuery = Callable[[str], Sequence[Row]]

_INTEGER_TYPES = {"smallint", "integer", "bigint"}
_TEXT_TYPES = {"text", "character varying"}


class _OutputType(NamedTuple):
    name: str
    collation: str | None
    """None if the collations of the operands conflict."""


def coerce_outputs(query: Query, run_query: RunQuery) -> None:
    """Convert the outputs of each set operation's blocks in `query`, pairwise as the server does."""
    queries = list(list_queries(query))
    sources = [source.node for source in get_sources(query).values()]

    def coerce_operands(operation: Query, is_nested: bool) -> list[_OutputType]:
        resolved_types = _fetch_output_types(operation, sources, run_query)
        for operand in operation.operands:
            operand_types = coerce_operands(operand, is_nested)
            for block in operand.blocks:
                columns = zip(block.outputs, operand_types, resolved_types, strict=True)
                block.outputs = [_coerce_output(*column, is_nested) for column in columns]
        return resolved_types

    for each in queries:
        if each.operands:
            coerce_operands(each, is_nested=each is not query)


def _fetch_output_types(query: Query, sources: list[exp.Expr], run_query: RunQuery) -> list[_OutputType]:
    """A correlated `query` may refer to any of `sources`. `coalesce` reduces a domain to its base type."""
    names = [f"c{index}" for index in range(len(query.names))]
    items = ", ".join(
        f"format_type(pg_typeof(coalesce({name}, NULL)), -1), pg_collation_for(CAST({name} AS text))"
        for name in names
    )
    tables = [render_sql(source, POSTGRESQL_SYNTAX) for source in sources]
    tables.append(f"LATERAL ({render_sql(query.node, POSTGRESQL_SYNTAX)}) AS operand ({', '.join(names)})")
    [row] = run_query(
        f"SELECT {items} FROM (SELECT 1) AS single_row "
        f"LEFT JOIN (SELECT operand.* FROM {', '.join(tables)} WHERE FALSE) AS no_rows ON FALSE"
    )
    return list(map(_OutputType, row[::2], row[1::2]))


def _coerce_output(output: exp.Expr, actual: _OutputType, resolved: _OutputType, is_nested: bool) -> exp.Expr:
    """Unless `is_nested`, no expression reads `output`, so a conversion that keeps its value is omitted."""
    type_names = {actual.name, resolved.name}
    if not is_nested and (type_names <= _INTEGER_TYPES or isinstance(output, exp.Null)):
        return output
    if len(type_names) > 1 and type_names != _TEXT_TYPES:
        data_type = exp.DataType(this=exp.DataType.Type.USERDEFINED, kind=resolved.name)
        output = exp.Cast(this=output.copy(), to=data_type)
    if is_nested and resolved.collation not in (None, actual.collation):
        # A subquery makes the collation implicit. As an `exp.Query`, it would be omitted from lineages.
        collated = exp.Collate(this=exp.paren(output), expression=exp.Var(this=resolved.collation))
        output = exp.Paren(this=exp.Anonymous(this="SELECT", expressions=[collated]))
    return output
