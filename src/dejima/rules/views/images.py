"""Plans the SELECT blocks whose rows follow from row images: filters and expressions over a key join.

In a key join, a row of the root table reaches at most one row of each other table, through a unique key. One
table alone is the simplest case.
"""

from collections.abc import Iterator, Sequence

from msgspec import Struct

from dejima.rules.views.comparisons import Comparisons
from dejima.rules.views.query import Block, Source
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table
from dejima.sql.expressions.conversion import TermConverter, TypedTerm, read_column
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.expressions.terms import Term
from dejima.sql.text import quote_name
from dejima.sql.tree import exp

ImageColumn = tuple[int, str]
"""The index of a table in its join, and one of its columns."""

Guard = list[tuple[ImageColumn, int | str]]
"""(column, constant) pairs. A row that matches none of them cannot affect the view."""


class RowExpression(Struct, frozen=True):
    """A deterministic function of `inputs`."""

    inputs: tuple[ImageColumn, ...]
    sql: str
    """Selects the value, given the inputs as `:p0`, `:p1` and so on."""
    term: Term
    """The same function of the columns "p0", "p1" and so on, wherever it is defined."""


class JoinedTable(Struct, frozen=True):
    """`table`, whose `columns` equal the `referrer_columns` of an earlier table of the join."""

    table: str
    columns: tuple[str, ...] = ()
    referrer_index: int = 0
    referrer_columns: tuple[str, ...] = ()
    is_optional: bool = False


class Branch(Struct):
    """A selection and projection of a key join."""

    join: tuple[JoinedTable, ...]
    """The root comes first."""
    guards: list[Guard]
    conditions: list[RowExpression]
    """Empty if `guards`, of which there is then at most one, are the whole condition."""
    outputs: list[ImageColumn | RowExpression]
    table_filters: list[tuple[int, str]]
    """The index and the SQL, with unqualified columns, of each conjunct over one required table."""

    def list_columns(self) -> Iterator[ImageColumn]:
        yield from (column for guard in self.guards for column, _ in guard)
        for item in (*self.conditions, *self.outputs):
            yield from item.inputs if isinstance(item, RowExpression) else [item]


def includes_unique_key(columns: Sequence[object], table: Table) -> bool:
    return any(
        index.is_unique and index.where_sql is None and all(name in columns for name in index.columns)
        for index in table.indexes
    )


def find_guards(conditions: list[exp.Expr], aliases: list[str], comparisons: Comparisons) -> list[Guard]:
    guards = filter(None, (comparisons.find_guard(condition, aliases) for condition in conditions))
    return [[((aliases.index(alias), name), value) for alias, name, value in guard] for guard in guards]


def plan_branch(block: Block, outputs: list[exp.Expr], catalog: Catalog) -> Branch | None:
    """Return the plan of `outputs` over the rows of `block`, or None if only a query can compute them."""
    sources, conditions = _inline_semijoins(block)
    if len(sources) - len(block.sources) < len(block.subqueries) or block.grouping is not None:
        return None
    if not all(isinstance(source.relation, str) for source in sources):
        return None
    if len(sources) > 1 and not all(_has_identity(catalog, str(source.relation)) for source in sources):
        return None
    for root in (source for source in block.sources if not source.is_optional):
        planner = _BranchPlanner(root, sources, conditions, catalog)
        if planner.join_sources():
            return planner.build_branch([output.unnest() for output in outputs])
    return None


def _has_identity(catalog: Catalog, name: str) -> bool:
    return catalog.dialect.has_row_ids or bool(catalog.tables[name].primary_key)


def _inline_semijoins(block: Block) -> tuple[list[Source], list[exp.Expr]]:
    """Treat each IN or EXISTS conjunct over one table as a join, which it equals if that is a key join."""
    sources, conditions = list(block.sources), list[exp.Expr]()
    subqueries = {
        inner.sources[0].alias: (inner, subquery.operands)
        for subquery in block.subqueries
        for inner in subquery.query.blocks
        if len(subquery.query.blocks) == len(inner.sources) == 1
        and inner.grouping is None
        and not inner.subqueries
    }
    for condition in block.conditions:
        aliases = [table.alias for table in condition.find_all(exp.Table)]
        is_semijoin = isinstance(condition, exp.Exists) or condition.args.get("query")
        if is_semijoin and len(aliases) == 1 and aliases[0] in subqueries:
            inner, operands = subqueries[aliases[0]]
            sources += inner.sources
            conditions += inner.conditions
            for operand, output in zip(operands, inner.outputs, strict=False):
                conditions.append(exp.EQ(this=exp.paren(operand), expression=exp.paren(output)))
        else:
            conditions.append(condition)
    return sources, conditions


class _BranchPlanner:
    def __init__(
        self, root: Source, sources: list[Source], conditions: list[exp.Expr], catalog: Catalog
    ) -> None:
        self._sources = sources
        self._conditions = conditions
        """Those that are not part of `_join`."""
        self._catalog = catalog
        self._comparisons = Comparisons(sources, catalog)
        self._aliases = [root.alias]
        self._join = [JoinedTable(str(root.relation))]

    def join_sources(self) -> bool:
        """Return whether the root reaches every source through unique keys."""
        for index, alias in enumerate(self._aliases):  # The loop appends to the list.
            for source in self._sources:
                if source.alias not in self._aliases:
                    self._join_source(source, index, alias)
        return len(self._aliases) == len(self._sources)

    def _join_source(self, source: Source, referrer_index: int, referrer_alias: str) -> None:
        links: dict[str, str] = {}
        remaining = []
        for condition in source.join_conditions if source.is_optional else self._conditions:
            names = dict(self._comparisons.match_equality(condition))
            if names.keys() == {source.alias, referrer_alias} and names[source.alias] not in links:
                links[names[source.alias]] = names[referrer_alias]
            else:
                remaining.append(condition)
        if not links or (source.is_optional and remaining) or not self._is_key(source, links, remaining):
            return
        if not source.is_optional:
            self._conditions = remaining
        columns, referrer_columns = zip(*sorted(links.items()), strict=True)
        self._aliases.append(source.alias)
        self._join.append(
            JoinedTable(str(source.relation), columns, referrer_index, referrer_columns, source.is_optional)
        )

    def _is_key(self, source: Source, links: dict[str, str], conditions: list[exp.Expr]) -> bool:
        """Constants may complete the key, if an index finds the rows without them."""
        table = self._catalog.tables[str(source.relation)]
        guards = find_guards(conditions, [source.alias], self._comparisons)
        is_indexed = any(set(index.columns[: len(links)]) == links.keys() for index in table.indexes)
        constant_columns = [guard[0][0][1] for guard in guards if len(guard) == 1 and is_indexed]
        return includes_unique_key([*links, *constant_columns], table)

    def build_branch(self, outputs: list[exp.Expr]) -> Branch | None:
        conditions = self._conditions
        computed = [output for output in outputs if not isinstance(output, exp.Column)]
        if not all(map(self._comparisons.is_portable, computed + conditions)):
            return None
        guards = find_guards(conditions, self._aliases, self._comparisons)
        is_guard_exact = guards and len(conditions) == 1 and not conditions[0].find(exp.And)
        return Branch(
            tuple(self._join),
            guards,
            [] if is_guard_exact else [self._describe_value(node, is_condition=True) for node in conditions],
            [
                self._locate_column(node) if isinstance(node, exp.Column) else self._describe_value(node)
                for node in outputs
            ],
            list(self._list_table_filters()) if len(self._join) > 1 else [],
        )

    def _locate_column(self, column: exp.Column) -> ImageColumn:
        return self._aliases.index(column.table), column.name

    def _list_table_filters(self) -> Iterator[tuple[int, str]]:
        for condition in self._conditions:
            indexes = {self._locate_column(column)[0] for column in condition.find_all(exp.Column)}
            if len(indexes) == 1 and not self._join[index := indexes.pop()].is_optional:
                unqualified = condition.copy()
                for column in unqualified.find_all(exp.Column):
                    column.set("table", None)
                yield index, render_sql(unqualified, self._catalog.dialect)

    def _describe_value(self, node: exp.Expr, *, is_condition: bool = False) -> RowExpression:
        dialect, comparisons = self._catalog.dialect, self._comparisons
        columns = {self._locate_column(column): column for column in node.find_all(exp.Column)}
        names = {location: f"p{index}" for index, location in enumerate(columns)}

        def resolve_input(each: exp.Expr) -> TypedTerm | None:
            if not isinstance(each, exp.Column):
                return None
            return read_column(names[self._locate_column(each)], comparisons.get_value_type(each))

        items: dict[str, list[str]] = {}
        for location, column in columns.items():
            value = dialect.format_image_value(f":{names[location]}", comparisons.get_column(column))
            items.setdefault(column.table, []).append(f"{value} AS {quote_name(column.name)}")
        sources = ", ".join(f"(SELECT {', '.join(values)}) AS {alias}" for alias, values in items.items())
        sql, converter = render_sql(node, dialect), TermConverter(dialect, resolve_input)
        if is_condition:
            sql, term = f"CASE WHEN {sql} THEN 1 ELSE 0 END", ("boolean", converter.convert_node(node))
        else:
            term = converter.convert_output(node)
        return RowExpression(tuple(columns), f"SELECT {sql}{sources and ' FROM '}{sources}", term)
