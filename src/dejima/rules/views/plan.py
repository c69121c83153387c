"""Compiles a view into the plan that maintains it incrementally.

A view that concatenates selections and projections of key joins is computed from row images. Any other is
maintained by finding the keys that a changed row can affect and evaluating the view for those keys.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Sequence
from functools import partial

from msgspec import Struct

from dejima.config.model import ColumnType, SharedTable
from dejima.errors import ConfigurationError
from dejima.rules.views.aggregates import Aggregation, plan_aggregation
from dejima.rules.views.clock import find_time_inputs
from dejima.rules.views.column_sources import ColumnSources, trace_column_sources
from dejima.rules.views.comparisons import Comparisons
from dejima.rules.views.determinism import check_determinism
from dejima.rules.views.differences import filter_operands
from dejima.rules.views.images import Branch, Guard, find_guards, includes_unique_key, plan_branch
from dejima.rules.views.inspection import ViewInspector
from dejima.rules.views.lineage import Lineage, trace_query
from dejima.rules.views.memberships import rewrite_memberships
from dejima.rules.views.private_data import (
    find_equal_columns,
    has_private_data,
    is_joined_on_key,
    is_unique_key,
)
from dejima.rules.views.query import Block, Query, resolve_query
from dejima.rules.views.syntax import UnsupportedViewError, parse_select
from dejima.sql.catalog import Catalog
from dejima.sql.dialect import Dialect
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.text import quote_name, quote_names
from dejima.sql.tree import exp


class Dependency(Struct):
    """How to get from a changed row of `table` to the affected values of the view's `key_columns`."""

    table: str
    guards: list[Guard]
    used_columns: list[str]
    """An update of other columns does not affect the view."""
    key_columns: tuple[str, ...]
    """The whole key, or the part of it that the row determines."""
    row_columns: list[str] | None
    """The base column that holds each of `key_columns`. None if `key_query` is needed."""
    join_columns: list[str]
    """Those of `row_columns` that must not be NULL for the row to have an effect."""
    key_query: str
    """Selects `key_columns` for all rows of `table`, and ends in a WHERE clause."""
    alias: str
    """The name of `table` in `key_query`."""
    identifying_columns: list[str]
    """An update of one of these columns is an update of the key of the row's view rows."""
    copied_columns: dict[int, str] = {}
    """By view column index, the columns whose only effect is a copy in the view rows of their own row."""


class ViewPlan(Struct):
    dialect: Dialect
    sql: str
    """The view as written."""
    columns: tuple[str, ...]
    scan_sql: str
    """Selects the shared columns in declared order."""
    branches: list[Branch]
    dependencies: list[Dependency]
    """Empty if there are `branches`."""
    column_sources: ColumnSources
    row_tables: frozenset[str] = frozenset()
    """The tables whose rows the view's key identifies."""
    output_columns: frozenset[tuple[str, str]] = frozenset()
    """The (table, column) pairs of which some shared column is a function."""
    identifying_columns: frozenset[tuple[str, str]] = frozenset()
    """The (table, column) pairs whose update is an update of the key."""
    keyed_tables: frozenset[str] = frozenset()
    """`row_tables`, and the tables that are joined on the key."""
    has_private_data: bool = False
    """See `dejima.rules.views.private_data`."""
    numeric_columns: frozenset[str] = frozenset()
    """The decimal columns that are certainly not stored as text."""
    has_unique_key: bool = False
    """A unique index of the base table rules out duplicate keys."""
    aggregation: tuple[Aggregation, Branch] | None = None
    """The branch computes the group key and the aggregate arguments of a row."""
    rewrite_view: Callable[[dict[str, str]], str] | None = None
    """Returns a form of `sql` that is cheaper to evaluate under the given test of each column."""
    distinct_key: tuple[str, ...] | None = None
    """The key, if DISTINCT leaves one row for each. A lookup then stops at the first of its base rows."""
    time_inputs: frozenset[tuple[str, str]] = frozenset()
    """The (table, column) pairs whose text the view converts to a date or a time."""
    key_types: dict[str, str] = {}
    """See `ViewInspector.fetch_key_types`."""
    copies_rows: bool = False
    """Although the view has `dependencies`, each of its rows only repeats columns of one base row."""

    def list_tables(self) -> list[str]:
        joined_tables = (joined for branch in self.branches for joined in branch.join)
        return [*(each.table for each in joined_tables), *(each.table for each in self.dependencies)]

    def build_lookup_sql(self, columns: Sequence[str], null_indexes: Sequence[int]) -> str:
        """Select the rows whose `columns` are NULL or equal the parameters `:k0`, `:k1` and so on."""
        if not columns:
            return self.scan_sql
        tests = {
            name: "IS NULL"
            if index in null_indexes
            else f"= {self.dialect.format_key_value(f':k{index}', self.key_types.get(name, ''))}"
            for index, name in enumerate(columns)
        }
        source = (
            _select_columns(self.rewrite_view(tests), self.columns) if self.rewrite_view else self.scan_sql
        )
        condition = " AND ".join(f"{quote_name(name)} {test}" for name, test in tests.items())
        return f"{source} WHERE {condition}{' LIMIT 1' if tuple(columns) == self.distinct_key else ''}"


def compile_view(
    sql: str, shared_table: SharedTable, inspector: ViewInspector, file: str, key: str
) -> ViewPlan:
    """Validate `sql` as a definition of `shared_table`. `file` and `key` locate a `ConfigurationError`."""
    catalog = inspector.catalog
    try:
        tree, text = parse_select(sql, catalog.dialect)
        query = resolve_query(tree, catalog)
        _check_columns(query, shared_table)
        check_determinism(tree, query, inspector)
        inspector.check_view(text, tree, query)
    except UnsupportedViewError as error:
        raise ConfigurationError(file, key, error.cause, error.fix) from None
    indexes = find_output_indexes(query, shared_table)
    column_sources = trace_column_sources(query, indexes, shared_table.key, catalog.dialect)
    inspector.coerce_outputs(query)
    columns = tuple(shared_table.columns)
    scan_sql = _select_columns(text, columns)
    branches = _plan_branches(query, list(indexes.values()), catalog)
    plan = ViewPlan(catalog.dialect, text, columns, scan_sql, branches, [], column_sources)
    if plan.branches:
        plan.has_unique_key = _has_unique_key(plan.branches, shared_table, catalog)
        plan.row_tables = frozenset(branch.join[0].table for branch in plan.branches)
    else:
        _plan_queries(plan, tree, query, indexes, shared_table, inspector)
        plan.row_tables = frozenset(each.table for each in plan.dependencies if each.identifying_columns)
    plan.time_inputs = find_time_inputs(query, inspector)
    plan.key_types = inspector.fetch_key_types(scan_sql, shared_table)
    plan.numeric_columns = frozenset(
        name
        for name, index in indexes.items()
        if shared_table.columns[name] is ColumnType.DECIMAL
        and all(Comparisons(each.sources, catalog).is_number(each.outputs[index]) for each in query.blocks)
    )
    lineages = list(trace_query(query))
    plan.output_columns = frozenset(
        (lineage.table, name) for lineage in lineages for name in _list_output_columns(lineage)
    )
    key_indexes = [indexes[name] for name in shared_table.key]
    plan.identifying_columns = frozenset(
        (lineage.table, name)
        for lineage in lineages
        for name in _list_identifying_columns(
            lineage, key_indexes, catalog, query if _merges_rows(query, tree) else None
        )
    )
    keyed = [
        lineage
        for lineage in lineages
        if lineage.table in plan.row_tables or is_joined_on_key(lineage, query, key_indexes, catalog)
    ]
    plan.keyed_tables = frozenset(lineage.table for lineage in keyed)
    keyed += (lineage for lineage in lineages if _list_key_inputs(lineage, key_indexes))
    plan.has_private_data = any(has_private_data(lineage, query, catalog) for lineage in keyed)
    return plan


def find_output_indexes(query: Query, shared_table: SharedTable) -> dict[str, int]:
    return {name: query.names.index(_get_output_name(name, query)) for name in shared_table.columns}


def _list_output_columns(lineage: Lineage) -> list[str]:
    inputs = (_find_columns(output, lineage.alias) for output in lineage.outputs if output)
    return [names[0] for names in inputs if len(names) == 1]


def _list_key_inputs(lineage: Lineage, key_indexes: Iterable[int]) -> list[str]:
    outputs = (output for index in key_indexes if (output := lineage.outputs[index]))
    return [name for output in outputs for name in _find_columns(output, lineage.alias)]


def _list_identifying_columns(
    lineage: Lineage, key_indexes: Collection[int], catalog: Catalog, merging_query: Query | None
) -> list[str]:
    """A query that merges rows identifies one only if the key determines a unique key of its table."""
    own_columns = _list_key_inputs(lineage, key_indexes)
    if merging_query is None:
        return own_columns
    outputs = [output for index in key_indexes if (output := lineage.outputs[index])]
    columns = find_equal_columns(lineage, outputs, catalog)
    is_joined = any(each.alias == lineage.alias for block in merging_query.blocks for each in block.sources)
    return sorted(columns) if (own_columns or is_joined) and is_unique_key(columns, lineage, catalog) else []


def _plan_queries(
    plan: ViewPlan,
    tree: exp.Expr,
    query: Query,
    indexes: dict[str, int],
    shared_table: SharedTable,
    inspector: ViewInspector,
) -> None:
    """Complete the `plan` of a view that cannot be computed from row images."""
    catalog = inspector.catalog
    key_indexes = {name: indexes[name] for name in shared_table.key}
    plan.dependencies = dependencies = [
        _plan_dependency(lineage, tree, key_indexes, inspector, query if _merges_rows(query, tree) else None)
        for lineage in trace_query(query)
    ]
    for dependency in dependencies:
        dependency.copied_columns = _find_copied_columns(dependency, query, tree, indexes, catalog)
    plan.aggregation = _plan_totals(tree, query, indexes, key_indexes, catalog)
    if _is_distinct_by_key(tree, query.blocks[0], key_indexes):
        plan.distinct_key = shared_table.key
    plan.copies_rows = _copies_rows(query)
    rewritten = rewrite_memberships(tree, catalog)
    if inspector.needs_filtered_differences and len(query.blocks) > 1 and tree.find(exp.Except):
        plan.rewrite_view = partial(filter_operands, rewritten or tree, query, indexes, catalog)
    elif rewritten:
        plan.rewrite_view = lambda _: render_sql(rewritten, catalog.dialect)


def _copies_rows(query: Query) -> bool:
    match query.blocks:
        case [Block(sources=[source], grouping=None, outputs=outputs)]:
            return isinstance(source.relation, str) and all(isinstance(each, exp.Column) for each in outputs)
    return False


def _select_columns(sql: str, columns: Sequence[str]) -> str:
    return f"SELECT {quote_names(columns)} FROM ({sql}) AS shared"


def _is_distinct_by_key(tree: exp.Expr, block: Block, key_indexes: dict[str, int]) -> bool:
    others = (output for index, output in enumerate(block.outputs) if index not in key_indexes.values())
    is_distinct = isinstance(tree, exp.Select) and bool(tree.args.get("distinct"))
    return is_distinct and all(isinstance(output, exp.Literal) for output in others)


def _plan_totals(
    tree: exp.Expr, query: Query, indexes: dict[str, int], key_indexes: dict[str, int], catalog: Catalog
) -> tuple[Aggregation, Branch] | None:
    block = query.blocks[0]
    key = [block.outputs[index].unnest() for index in key_indexes.values()] if block.grouping else []
    planned = plan_aggregation(
        tree, block, [block.outputs[index] for index in indexes.values()], key, catalog
    )
    if planned is None:
        return None
    branch = plan_branch(Block(block.sources, block.conditions), key + planned[1], catalog)
    return (planned[0], branch) if branch else None


def _get_output_name(shared_column: str, query: Query) -> str:
    return shared_column if shared_column in query.names else shared_column.lower()


def _check_columns(query: Query, shared_table: SharedTable) -> None:
    if any(len(block.outputs) != len(query.names) for block in query.blocks):
        raise UnsupportedViewError("the branches differ in column count", "select the same columns in each")
    if sorted(query.names) != sorted(_get_output_name(name, query) for name in shared_table.columns):
        raise UnsupportedViewError(
            f"the view has the columns ({', '.join(query.names)}), "
            f"but the shared table has ({', '.join(shared_table.columns)})",
            "select exactly the shared table's columns, renaming them with AS",
        )


def _find_columns(expression: exp.Expr, alias: str) -> list[str]:
    return sorted({column.name for column in expression.find_all(exp.Column) if column.table == alias})


def _plan_branches(query: Query, output_indexes: list[int], catalog: Catalog) -> list[Branch]:
    """Return a branch per block, or none if the view cannot be computed from row images."""
    branches = [
        branch
        for block in query.blocks
        if (branch := plan_branch(block, [block.outputs[index] for index in output_indexes], catalog))
    ]
    return branches if query.is_concatenation and len(branches) == len(query.blocks) else []


def _has_unique_key(branches: list[Branch], shared_table: SharedTable, catalog: Catalog) -> bool:
    root, *others = branches[0].join
    outputs = dict(zip(shared_table.columns, branches[0].outputs, strict=True))
    key_outputs = {outputs[name] for name in shared_table.key}
    for index, joined in reversed(list(enumerate(others, 1))):
        for name, referrer_name in zip(joined.columns, joined.referrer_columns, strict=True):
            if (index, name) in key_outputs:
                key_outputs.add((joined.referrer_index, referrer_name))
    table = catalog.tables[root.table]
    key_columns = [column.name for column in table.columns if (0, column.name) in key_outputs]
    return len(branches) == 1 and includes_unique_key(key_columns, table)


def _list_used_columns(lineage: Lineage, tree: exp.Expr, inspector: ViewInspector) -> list[str]:
    columns = _find_columns(tree, lineage.alias)
    if inspector.depends_on_index_order(tree):
        indexes = inspector.catalog.tables[lineage.table].indexes
        columns += [name for index in indexes for name in index.columns if name]
    return sorted(set(columns))


def _merges_rows(query: Query, tree: exp.Expr) -> bool:
    """Whether a row of `query` can stand for several rows of one table."""
    return tree.find(exp.Distinct) is not None or any(
        block.grouping is not None
        or any(
            isinstance(each.relation, Query) and _merges_rows(each.relation, tree) for each in block.sources
        )
        for block in query.blocks
    )


def _find_copied_columns(
    dependency: Dependency, query: Query, tree: exp.Expr, output_indexes: dict[str, int], catalog: Catalog
) -> dict[int, str]:
    block, table = query.blocks[0], catalog.tables[dependency.table]
    key = [c.name for c in table.columns if c.name in (dependency.row_columns or ()) and not c.collation]
    is_plain_join = len(query.blocks) == 1 and query.is_concatenation and block.grouping is None
    is_required = any(source.alias == dependency.alias and not source.is_optional for source in block.sources)
    if not (is_plain_join and is_required and includes_unique_key(key, table)):
        return {}
    outputs = enumerate(block.outputs[index] for index in output_indexes.values())
    copies = {
        n: node.name for n, node in outputs if isinstance(node, exp.Column) and node.table == dependency.alias
    }
    uses = Counter(node.name for node in tree.find_all(exp.Column) if node.table == dependency.alias)
    other_uses = uses - Counter(copies.values())
    return {
        index: name
        for index, name in copies.items()
        if name not in (*other_uses, *(dependency.row_columns or ()))
    }


def _plan_dependency(
    lineage: Lineage,
    tree: exp.Expr,
    key_indexes: dict[str, int],
    inspector: ViewInspector,
    merging_query: Query | None,
) -> Dependency:
    catalog = inspector.catalog
    comparisons = Comparisons(lineage.inner_sources, catalog)
    outputs = {
        name: output.unnest()
        for name, index in key_indexes.items()
        if (output := lineage.outputs[index]) is not None and output.find(exp.Column)
    }
    equal_columns = comparisons.find_equal_columns(lineage.conditions, lineage.alias)
    columns = [(node.table, node.name) for node in outputs.values() if isinstance(node, exp.Column)]
    columns = [column for column in columns if column in equal_columns]
    is_direct = len(columns) == len(outputs)
    return Dependency(
        table=lineage.table,
        guards=find_guards(lineage.conditions, [lineage.alias], comparisons),
        used_columns=_list_used_columns(lineage, tree, inspector),
        key_columns=tuple(outputs),
        row_columns=[equal_columns[column] for column in columns] if is_direct else None,
        join_columns=[equal_columns[column] for column in columns if column[0] != lineage.alias],
        key_query="" if is_direct else _build_key_query(lineage, list(outputs.values()), catalog),
        alias=lineage.alias,
        identifying_columns=_list_identifying_columns(lineage, key_indexes.values(), catalog, merging_query),
    )


def _build_key_query(lineage: Lineage, outputs: list[exp.Expr], catalog: Catalog) -> str:
    def render_conjunction(conditions: list[exp.Expr]) -> str:
        return (
            " AND ".join(f"({render_sql(condition, catalog.dialect)})" for condition in conditions) or "TRUE"
        )

    first, *others = (render_sql(source.node, catalog.dialect) for source in lineage.inner_sources)
    joins = [f"JOIN {source} ON TRUE" for source in others] + [
        f"LEFT JOIN {render_sql(source.node, catalog.dialect)} "
        f"ON {render_conjunction(source.join_conditions)}"
        for source in lineage.left_joins
    ]
    return (
        f"SELECT {', '.join(render_sql(output, catalog.dialect) for output in outputs)} "
        f"FROM {' '.join([first, *joins])} WHERE {render_conjunction(lineage.conditions)}"
    )
