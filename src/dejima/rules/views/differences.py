"""Filters the operands of EXCEPT, into which PostgreSQL pushes no condition itself."""

from dejima.rules.views.comparisons import Comparisons
from dejima.rules.views.query import Query
from dejima.sql.catalog import Catalog
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.tree import exp


def filter_operands(
    tree: exp.Expr, query: Query, output_indexes: dict[str, int], catalog: Catalog, tests: dict[str, str]
) -> str:
    """Return the SQL of `tree` without rows that fail `tests`, such as {"id": "= :k0"}. Some may remain."""
    copy = tree.copy()
    for select, block in zip(_list_operands(copy), query.blocks, strict=True):
        comparisons = Comparisons(block.sources, catalog)
        for name, test in tests.items():
            output = block.outputs[output_indexes[name]]
            if isinstance(output, exp.Column) and comparisons.get_python_type(output):
                select.where(exp.Var(this=f"{render_sql(output, catalog.dialect)} {test}"), copy=False)
    return render_sql(copy, catalog.dialect)


def _list_operands(node: exp.Expr) -> list[exp.Select]:
    if isinstance(node, exp.Select):
        return [node]
    return [select for child in (node.this, node.expression) if child for select in _list_operands(child)]
