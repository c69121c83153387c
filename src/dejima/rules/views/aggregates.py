"""Rewrites a grouped view of one table so that its row follows from running counts and sums.

MIN and MAX become subqueries, which an index on the grouping columns and the argument answers at once.
"""

from msgspec import Struct

from dejima.config.model import ColumnType
from dejima.rules.views.comparisons import Comparisons
from dejima.rules.views.query import Block
from dejima.rules.views.syntax import is_aggregate
from dejima.sql.catalog import Catalog
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.tree import exp


class Aggregation(Struct):
    """The totals of a group are its row count, then the count and the sum of each argument."""

    key_types: tuple[type | None, ...]
    are_summed: list[bool]
    """For each argument. The sum of any other is 0."""
    totals_sql: str
    """Selects the totals of the group with the key `:k0`, `:k1` and so on."""
    row_sql: str
    """Selects that group's view row, given its totals as `:t0`, `:t1` and so on."""


def plan_aggregation(
    select: exp.Expr, block: Block, outputs: list[exp.Expr], key: list[exp.Expr], catalog: Catalog
) -> tuple[Aggregation, list[exp.Expr]] | None:
    """Return the plan and its arguments, or None if `select` has another form."""
    if not isinstance(select, exp.Select) or len(block.sources) != 1 or block.subqueries:
        return None
    if block.grouping is None or not isinstance(block.sources[0].relation, str):
        return None
    comparisons = Comparisons(block.sources, catalog)
    key_types = tuple(
        comparisons.get_python_type(node) if isinstance(node, exp.Column) else None for node in key
    )
    if None in key_types or set(key) != set(block.grouping) or select.find(exp.Distinct, exp.Filter):
        return None
    builder = _QueryBuilder(block, key, catalog)
    if not all(builder.is_supported(node) for node in select.walk() if is_aggregate(node)):
        return None
    having = select.args.get("having")
    row_sql = builder.build_row_query(outputs, having.this if having else exp.true())
    aggregation = Aggregation(
        key_types, list(builder.arguments.values()), builder.build_totals_query(), row_sql
    )
    return aggregation, list(builder.arguments)


class _QueryBuilder:
    def __init__(self, block: Block, key: list[exp.Expr], catalog: Catalog) -> None:
        self.arguments: dict[exp.Expr, bool] = {}
        """Whether each is summed."""
        source = block.sources[0]
        self._dialect = dialect = catalog.dialect
        self._alias = source.alias
        self._types = {c.name: c.declared_type.lower() for c in catalog.tables[str(source.relation)].columns}
        self._key = [render_sql(node, dialect) for node in key]
        equalities = "".join(f" AND {column} = :k{index}" for index, column in enumerate(self._key))
        self._all_rows = f"FROM {render_sql(source.node, dialect)} WHERE TRUE{equalities}"
        conditions = "".join(f" AND ({render_sql(node, dialect)})" for node in block.conditions)
        self._selected_rows = self._all_rows + conditions

    def is_supported(self, call: exp.Expr) -> bool:
        if call.name.lower() not in ("sum", "avg"):
            return call.name.lower() in ("count", "min", "max")
        argument = next(iter(call.expressions), None)
        declared_type = self._types.get(argument.name) if isinstance(argument, exp.Column) else None
        return argument is not None and self._dialect.can_maintain_sum(declared_type)

    def build_row_query(self, outputs: list[exp.Expr], having: exp.Expr) -> str:
        *items, condition = (
            render_sql(node.transform(self._replace_call), self._dialect) for node in (*outputs, having)
        )
        source = f" FROM (SELECT {', '.join(self._key)} {self._all_rows} LIMIT 1) AS {self._alias}"
        exists = f"{source} WHERE {self._format_total(0)} > 0 AND" if self._key else " WHERE"
        return f"SELECT {', '.join(items)}{exists} ({condition})"

    def build_totals_query(self) -> str:
        totals = ["count(*)"]
        for argument, is_summed in self.arguments.items():
            sql = render_sql(argument, self._dialect)
            totals += [f"count({sql})", f"coalesce(sum({sql}), 0)" if is_summed else "0"]
        return f"SELECT {', '.join(totals)} {self._selected_rows}"

    def _replace_call(self, node: exp.Expr) -> exp.Expr:
        return exp.Var(this=f"({self._format_call(node)})") if is_aggregate(node) else node

    def _format_call(self, call: exp.Expr) -> str:
        name = call.name.lower()
        if name in ("min", "max"):
            return f"SELECT {render_sql(call, self._dialect)} {self._selected_rows}"
        if not call.expressions or call.expressions[0].is_star:
            return self._format_total(0)
        argument = call.expressions[0].unnest()
        self.arguments[argument] = self.arguments.get(argument, False) or name != "count"
        index = 1 + 2 * list(self.arguments).index(argument)
        if name == "count":
            return self._format_total(index)
        if name == "sum":
            is_wide = self._types.get(argument.name) == "bigint"
            return self._format_total(index + 1, ColumnType.DECIMAL if is_wide else ColumnType.INTEGER)
        dividend = self._format_total(index + 1, ColumnType.DECIMAL) + (
            "" if self._dialect.has_decimal_type else " * 1.0"
        )
        return f"{dividend} / {self._format_total(index)}"

    def _format_total(self, index: int, total_type: ColumnType = ColumnType.INTEGER) -> str:
        return self._dialect.format_shared_value(f":t{index}", total_type)
