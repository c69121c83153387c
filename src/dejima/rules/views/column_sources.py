"""The base columns from which a view computes its shared columns and its key."""

from collections.abc import Sequence

from msgspec import Struct

from dejima.rules.views.lineage import trace_query
from dejima.rules.views.query import Query
from dejima.sql.dialect import Dialect
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.text import quote_name
from dejima.sql.tree import exp


class ColumnSources(Struct, frozen=True):
    base_columns: tuple[frozenset[tuple[str, str]], ...]
    """For each shared column, the (table, column) pairs that its expression reads."""
    key_signature: frozenset[tuple[str, ...]]
    """Two views with the same signature give a base row the same key. It is empty if that is unknown."""
    row_clauses: tuple[tuple[str, str], ...]
    """A table, and the FROM and WHERE clauses that select its row for the key `:k0`, `:k1` and so on."""
    has_filter: bool
    """A condition or a join selects the rows of the view."""


def trace_column_sources(
    query: Query, indexes: dict[str, int], key: Sequence[str], dialect: Dialect
) -> ColumnSources:
    """`indexes` has the output of `query` for each shared column, in their declared order."""
    lineages = list(trace_query(query))
    signature, row_clauses = set(), []
    for lineage in lineages:
        outputs = [output for name in key if (output := lineage.outputs[indexes[name]])]
        aliases = {column.table for output in outputs for column in output.find_all(exp.Column)}
        if len(outputs) == len(key) and aliases == {lineage.alias}:
            signature.add((lineage.table, *(output.transform(_remove_qualifier).sql() for output in outputs)))
            tests = (f"({render_sql(output, dialect)}) = :k{index}" for index, output in enumerate(outputs))
            source = f"{dialect.quote_table(lineage.table)} AS {quote_name(lineage.alias)}"
            row_clauses.append((lineage.table, f"FROM {source} WHERE {' AND '.join(tests)}"))
    base_columns = tuple(
        frozenset(
            (lineage.table, column.name)
            for lineage in lineages
            for column in (lineage.outputs[index] or exp.Null()).find_all(exp.Column)
            if column.table == lineage.alias
        )
        for index in indexes.values()
    )
    has_filter = any(lineage.conditions or len(lineage.inner_sources) > 1 for lineage in lineages)
    return ColumnSources(base_columns, frozenset(signature), tuple(row_clauses), has_filter)


def _remove_qualifier(node: exp.Expr) -> exp.Expr:
    return exp.column(node.name) if isinstance(node, exp.Column) else node
