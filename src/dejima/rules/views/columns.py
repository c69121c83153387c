"""Relates the shared columns and the keys of a view to base columns, so that views can be compared."""

from collections.abc import Sequence

from dejima.config.model import SharedTable
from dejima.rules.views.column_sources import ColumnSources, trace_column_sources
from dejima.rules.views.lineage import trace_query
from dejima.rules.views.plan import ViewPlan, find_output_indexes
from dejima.rules.views.query import resolve_query
from dejima.rules.views.syntax import parse_select
from dejima.sql.catalog import Catalog
from dejima.sql.tree import exp


def find_column_sources(sql: str, shared_table: SharedTable, catalog: Catalog) -> ColumnSources:
    """Analyze the view `sql`, which `compile_view` has accepted."""
    query = resolve_query(parse_select(sql, catalog.dialect)[0], catalog)
    indexes = find_output_indexes(query, shared_table)
    return trace_column_sources(query, indexes, shared_table.key, catalog.dialect)


def find_key_columns(plan: ViewPlan, key: Sequence[str], table: str, catalog: Catalog) -> dict[str, str]:
    """Map each column of `key` to the column of `table` that it copies. It is {} for a complex view."""
    query = resolve_query(parse_select(plan.scan_sql, catalog.dialect)[0], catalog)
    for lineage in trace_query(query) if plan.branches and table in plan.row_tables else ():
        outputs = {name: (lineage.outputs[plan.columns.index(name)] or exp.Null()).unnest() for name in key}
        columns = {
            name: output.name
            for name, output in outputs.items()
            if isinstance(output, exp.Column) and output.table == lineage.alias
        }
        if lineage.table == table and len(columns) == len(key):
            return columns
    return {}
