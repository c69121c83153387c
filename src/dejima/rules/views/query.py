"""Resolves the names of a view and describes it as SELECT blocks.

Common table expressions and the member's own SQL views are inlined. Every source gets an alias that is unique
in the whole query, and every column is qualified, so an expression keeps its meaning when it is moved.
"""

from collections.abc import Iterator
from itertools import count

from msgspec import Struct

from dejima.rules.views.syntax import UnsupportedViewError, is_aggregate, parse_select, split_conjuncts
from dejima.sql.catalog import Catalog
from dejima.sql.names import get_table_name
from dejima.sql.tree import exp


class Source(Struct):
    """One item of a FROM clause: a base table or a derived table."""

    alias: str
    visible_name: str
    columns: list[str]
    node: exp.Expr
    relation: "str | Query"
    is_optional: bool = False
    """The right side of a left join."""
    join_conditions: list[exp.Expr] = []
    """The ON conjuncts of an optional source."""
    merged_columns: list[str] = []
    """The columns of its USING clause."""


class Subquery(Struct):
    """A query inside an expression."""

    query: "Query"
    operands: list[exp.Expr]
    """The left side of IN, else empty."""
    is_conjunct: bool
    """The IN predicate is a conjunct of WHERE, so NULL and false have the same effect."""


class Block(Struct):
    sources: list[Source] = []
    conditions: list[exp.Expr] = []
    """The conjuncts of WHERE and of inner joins."""
    names: list[str] = []
    outputs: list[exp.Expr] = []
    grouping: list[exp.Expr] | None = None
    """None unless the block aggregates."""
    subqueries: list[Subquery] = []


class Query(Struct):
    names: list[str]
    blocks: list[Block]
    is_concatenation: bool
    """The result is all rows of all blocks: there is no DISTINCT and no set operation but UNION ALL."""


class _Scope(Struct):
    block: Block
    parent: "_Scope | None"


_Definitions = dict[str, tuple[exp.CTE, "_Definitions"]]


def resolve_query(tree: exp.Expr, catalog: Catalog) -> Query:
    """Describe `tree`, which is rewritten in place."""
    try:
        return _Resolver(catalog).resolve_query(tree, None, {})
    except RecursionError:
        raise UnsupportedViewError("the view is recursive or nested too deeply", "simplify it") from None


def _build_column(source: Source, name: str) -> exp.Column:
    column = exp.Column(this=exp.Identifier(this=name, quoted=True), table=exp.Identifier(this=source.alias))
    column.meta["is_resolved"] = True
    return column


def _walk_block(expression: exp.Expr) -> Iterator[exp.Expr]:
    return expression.walk(prune=lambda node: isinstance(node, exp.Query | exp.Column))


def _find_source(sources: list[Source], table: str, name: str) -> Source | None:
    matches = [
        source
        for source in sources
        if name in source.columns
        and (source.visible_name == table if table else name not in source.merged_columns)
    ]
    if len(matches) > 1:
        raise UnsupportedViewError(f"column {name} is ambiguous", "qualify it with its table")
    return matches[0] if matches else None


def _resolve_column(column: exp.Column, scope: _Scope | None, allows_alias: bool) -> exp.Expr:
    while scope is not None:
        block = scope.block
        if source := _find_source(block.sources, column.table, column.name):
            return _build_column(source, column.name)
        if allows_alias and not column.table and column.name in block.names:
            return exp.Paren(this=block.outputs[block.names.index(column.name)].copy())
        scope, allows_alias = scope.parent, False
    raise UnsupportedViewError(f"no such column: {column.sql()}", "name a declared column of a table in FROM")


def is_group_invariant(expression: exp.Expr, block: Block) -> bool:
    """Whether `expression` has the same value for all rows of one group of `block`."""
    if block.grouping is None or expression in block.grouping or is_aggregate(expression):
        return True
    if isinstance(expression, exp.Column):
        return all(source.alias != expression.table for source in block.sources)
    return isinstance(expression, exp.Filter) or all(
        is_group_invariant(child, block) for child in expression.iter_expressions()
    )


class _Resolver:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._alias_numbers = count()

    def resolve_query(self, node: exp.Expr, parent: _Scope | None, definitions: _Definitions) -> Query:
        if with_clause := node.args.get("with_"):
            definitions = _add_definitions(with_clause.pop(), definitions)
        if isinstance(node, exp.Subquery):
            return self.resolve_query(node.this, parent, definitions)
        if isinstance(node, exp.SetOperation):
            left = self.resolve_query(node.this, parent, definitions)
            right = self.resolve_query(node.expression, parent, definitions)
            is_union_all = isinstance(node, exp.Union) and not node.args.get("distinct")
            is_concatenation = is_union_all and left.is_concatenation and right.is_concatenation
            return Query(left.names, left.blocks + right.blocks, is_concatenation)
        if not isinstance(node, exp.Select):
            raise UnsupportedViewError("a join in parentheses is not supported", "remove the parentheses")
        block = self._resolve_block(node, _Scope(Block(), parent), definitions)
        return Query(block.names, [block], not node.args.get("distinct"))

    def _resolve_block(self, select: exp.Select, scope: _Scope, definitions: _Definitions) -> Block:
        block = scope.block
        joins: list[exp.Join] = select.args.get("joins") or []
        if joins and not select.args.get("from_"):
            raise UnsupportedViewError("JOIN has no FROM clause", "write FROM TABLE before JOIN")
        for clause in filter(None, [select.args.get("from_"), *joins]):
            block.sources.append(self._resolve_source(clause.this, definitions))
        for index, join in enumerate(joins, 1):
            _expand_using(join, block.sources[:index], block.sources[index])
        self._resolve_outputs(select, scope, definitions)
        for source, join in zip(block.sources[1:], joins, strict=True):
            source.is_optional = join.side == "LEFT"
            if condition := join.args.get("on"):
                self._resolve_expression(condition, scope, definitions)
            conditions = source.join_conditions if source.is_optional else block.conditions
            conditions += split_conjuncts(join.args.get("on"))
            if any(condition.find(exp.Query) for condition in source.join_conditions):
                raise UnsupportedViewError(
                    "a subquery in the ON clause of a left join is not supported", "join a derived table"
                )
        for name in ("where", "group", "having"):
            if clause := select.args.get(name):
                self._resolve_expression(clause, scope, definitions)
        block.conditions += split_conjuncts(select.args.get("where"))
        self._resolve_grouping(select, block)
        return block

    def _resolve_source(self, node: exp.Expr, definitions: _Definitions) -> Source:
        visible_name, column_aliases = node.alias_or_name, node.alias_column_names
        name = get_table_name(node, self._catalog) if isinstance(node, exp.Table) else node.name
        relation: str | Query
        if isinstance(node, exp.Subquery):
            relation = self.resolve_query(node.this, None, definitions)
        elif node.name in definitions and not node.text("db"):
            definition, visible_definitions = definitions[node.name]
            column_aliases = column_aliases or definition.alias_column_names
            node = node.replace(exp.Subquery(this=definition.this.copy()))
            relation = self.resolve_query(node.this, None, visible_definitions)
        elif name in self._catalog.views:
            body, _ = parse_select(self._catalog.views[name], self._catalog.dialect)
            node = node.replace(exp.Subquery(this=body))
            relation = self.resolve_query(body, None, {})
        elif name in self._catalog.tables and not column_aliases:
            relation = name
        else:
            raise UnsupportedViewError(f"no such table: {name}", "name an existing table that is not exempt")
        if isinstance(relation, str):
            columns = [column.name for column in self._catalog.tables[relation].columns]
        else:
            for index, name in enumerate(column_aliases[: len(relation.names)]):
                relation.names[index] = name
                node.this.selects[index].set("alias", exp.to_identifier(name, quoted=True))
            columns = relation.names
        alias = f"t{next(self._alias_numbers)}"
        node.set("alias", exp.TableAlias(this=exp.Identifier(this=alias)))
        return Source(alias, visible_name, columns, node, relation)

    def _resolve_outputs(self, select: exp.Select, scope: _Scope, definitions: _Definitions) -> None:
        outputs: list[tuple[str, exp.Expr]] = []
        for item in select.expressions:
            if isinstance(item, exp.Star | exp.Column) and item.is_star:
                table = item.text("table")
                outputs += [
                    (name, _build_column(source, name))
                    for source in scope.block.sources
                    for name in source.columns
                    if (source.visible_name == table if table else name not in source.merged_columns)
                ]
            else:
                name = item.alias_or_name if isinstance(item, exp.Alias | exp.Column) else item.sql()
                holder = exp.Paren(this=item.unalias())
                self._resolve_expression(holder, scope, definitions)
                outputs.append((name, holder.this))
        scope.block.names += [name for name, _ in outputs]
        scope.block.outputs += [output for _, output in outputs]
        aliases = [exp.Alias(this=node, alias=exp.to_identifier(name, quoted=True)) for name, node in outputs]
        select.set("expressions", aliases)

    def _resolve_expression(self, expression: exp.Expr, scope: _Scope, definitions: _Definitions) -> None:
        nodes = list(_walk_block(expression))
        for node in nodes:
            if isinstance(node, exp.In) and node.args.get("field"):
                raise UnsupportedViewError("IN with a table name is not supported", "write IN (SELECT ...)")
            if isinstance(node, exp.Column) and not node.meta.get("is_resolved"):
                node.replace(_resolve_column(node, scope, allows_alias=True))
        for node in nodes:
            if isinstance(node, exp.Query):
                query = self.resolve_query(node, scope, definitions)
                scope.block.subqueries.append(_describe_subquery(node, query))

    def _resolve_grouping(self, select: exp.Select, block: Block) -> None:
        results = [*block.outputs, *filter(None, [select.args.get("having")])]
        group = select.args.get("group")
        if not group and not any(is_aggregate(node) for result in results for node in _walk_block(result)):
            return
        grouping = block.grouping = []
        for item in group.expressions if group else []:
            is_ordinal = item.is_int and 1 <= item.to_py() <= len(block.outputs)
            grouping.append((block.outputs[item.to_py() - 1] if is_ordinal else item).unnest())
        for source in block.sources:
            key = (
                self._catalog.tables[source.relation].primary_key if isinstance(source.relation, str) else ()
            )
            if key and all(_build_column(source, name) in grouping for name in key):
                grouping += [_build_column(source, name) for name in source.columns]
        for name, result in zip([*block.names, "HAVING"], results, strict=False):
            if not is_group_invariant(result, block):
                raise UnsupportedViewError(
                    f"{name} uses a column that is neither grouped nor aggregated", "add it to GROUP BY"
                )


def _add_definitions(with_clause: exp.With, definitions: _Definitions) -> _Definitions:
    for index, definition in enumerate(with_clause.expressions):
        later_names = [later.alias for later in with_clause.expressions[index:]]
        if any(table.name in later_names and not table.db for table in definition.find_all(exp.Table)):
            raise UnsupportedViewError(
                f"WITH {definition.alias} is recursive or names a later definition",
                "refer only to tables and to earlier definitions",
            )
        definitions = {**definitions, definition.alias: (definition, definitions)}
    return definitions


def _expand_using(join: exp.Join, left_sources: list[Source], source: Source) -> None:
    """Rewrite a NATURAL, USING or CROSS join with ON. SQLite never reorders a CROSS JOIN."""
    names = [identifier.name for identifier in join.args.get("using") or []]
    if join.method == "NATURAL":
        names = [name for name in source.columns if _find_source(left_sources, "", name)]
    equalities = []
    for name in names:
        left = _find_source(left_sources, "", name)
        if left is None or name not in source.columns:
            raise UnsupportedViewError(f"USING column {name} is missing on one side", "join with ON")
        equalities.append(exp.EQ(this=_build_column(left, name), expression=_build_column(source, name)))
    source.merged_columns = names
    for argument in ("using", "method", "kind"):
        join.set(argument, None)
    join.set("on", exp.and_(*equalities) if equalities else join.args.get("on") or exp.true())


def _describe_subquery(node: exp.Expr, query: Query) -> Subquery:
    predicate = node.parent
    if not isinstance(predicate, exp.In) or node.arg_key != "query":
        return Subquery(query, [], False)
    operands = predicate.this.expressions if isinstance(predicate.this, exp.Tuple) else [predicate.this]
    ancestor = predicate.parent
    while isinstance(ancestor, exp.And | exp.Paren):
        ancestor = ancestor.parent
    return Subquery(query, operands, isinstance(ancestor, exp.Where))
