"""Describes a view as SELECT blocks.

Common table expressions and the member's own SQL views are inlined. Every source gets an alias that is unique
in the whole query, and every column is qualified, so an expression keeps its meaning when it is moved.
"""

from collections.abc import Iterator
from itertools import count

from msgspec import Struct

from dejima.rules.views.syntax import UnsupportedViewError, is_aggregate, parse_select, split_conjuncts
from dejima.sql.catalog import Catalog
from dejima.sql.names import NameResolver, Reference, get_table_name
from dejima.sql.tree import exp, is_parenthesized_join


class Source(Struct):
    """One item of a FROM clause: a base table or a derived table."""

    alias: str
    columns: list[str]
    node: exp.Expr
    relation: "str | Query"
    is_optional: bool = False
    """The right side of a left join."""
    join_conditions: list[exp.Expr] = []
    """The ON conjuncts of an optional source."""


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
    node: exp.Expr
    operands: "tuple[Query, ...]" = ()
    """The two sides of a set operation, else empty."""


_Scope = dict[int, Source | Block]
"""What each visible `Reference.source` stands for, by its `id`."""


def resolve_query(tree: exp.Expr, catalog: Catalog) -> Query:
    """Describe `tree`, which is rewritten in place."""
    try:
        _inline_definitions(tree, catalog)
        return _Describer(tree, catalog).describe_query(tree, {})
    except RecursionError:
        raise UnsupportedViewError("the view is recursive or nested too deeply", "simplify it") from None


def list_queries(query: Query) -> Iterator[Query]:
    yield query
    for block in query.blocks:
        for inner in (*(each.relation for each in block.sources), *(each.query for each in block.subqueries)):
            if isinstance(inner, Query):
                yield from list_queries(inner)


def _inline_definitions(tree: exp.Expr, catalog: Catalog) -> None:
    """Replace each reference to a common table expression or to a view with a derived table."""
    names = NameResolver(catalog)
    pending = {id(table): (table, names.resolve_table(table)) for table in tree.find_all(exp.Table)}

    def inline_tables(root: exp.Expr) -> exp.Expr:
        for table, definition in [
            pending[id(node)] for node in root.find_all(exp.Table) if id(node) in pending
        ]:
            column_names = table.alias_column_names
            if table.parent is None:
                continue
            if isinstance(definition, exp.CTE):
                body = inline_tables(definition.this).copy()
                column_names += definition.alias_column_names[len(column_names) :]
            elif definition in catalog.views:
                body, _ = parse_select(catalog.views[definition], catalog.dialect)
                _inline_definitions(body, catalog)
            elif definition in catalog.tables and not column_names:
                continue
            else:
                cause = f"no such table: {definition}"
                raise UnsupportedViewError(cause, "name an existing table that is not exempt")
            name, *columns = (exp.Identifier(this=each) for each in (table.alias_or_name, *column_names))
            table.replace(exp.Subquery(this=body, alias=exp.TableAlias(this=name, columns=columns)))
        return root

    for clause in list(inline_tables(tree).find_all(exp.With)):
        clause.pop()


def _build_column(source: Source, name: str) -> exp.Column:
    return exp.Column(this=exp.Identifier(this=name, quoted=True), table=exp.Identifier(this=source.alias))


def _walk_block(expression: exp.Expr) -> Iterator[exp.Expr]:
    return expression.walk(prune=lambda node: isinstance(node, exp.Query | exp.Column))


def is_group_invariant(expression: exp.Expr, block: Block) -> bool:
    """Whether `expression` has the same value for all rows of one group of `block`."""
    if block.grouping is None or expression in block.grouping or is_aggregate(expression):
        return True
    if isinstance(expression, exp.Column):
        return all(source.alias != expression.table for source in block.sources)
    return isinstance(expression, exp.Filter) or all(
        is_group_invariant(child, block) for child in expression.iter_expressions()
    )


class _Describer:
    def __init__(self, tree: exp.Expr, catalog: Catalog) -> None:
        """Resolve all names of `tree` before it changes."""
        self._catalog = catalog
        self._alias_numbers = count()
        self._nodes = list(tree.walk())
        """Keeps each `id` unique."""
        names = NameResolver(catalog)
        selects = list(tree.find_all(exp.Select))
        self._references = {id(column): names.resolve_column(column) for column in tree.find_all(exp.Column)}
        self._outputs = {id(select): names.list_outputs(select) for select in selects}
        self._join_pairs = {
            id(item.join): names.list_join_pairs(items, index)
            for items in map(names.list_items, selects)
            for index, item in enumerate(items)
        }

    def describe_query(self, node: exp.Expr, outer: _Scope) -> Query:
        if isinstance(node, exp.Subquery):
            return self.describe_query(node.this, outer)
        if isinstance(node, exp.SetOperation):
            left, right = self.describe_query(node.this, outer), self.describe_query(node.expression, outer)
            is_union_all = isinstance(node, exp.Union) and not node.args.get("distinct")
            is_concatenation = is_union_all and left.is_concatenation and right.is_concatenation
            return Query(left.names, left.blocks + right.blocks, is_concatenation, node, (left, right))
        if not isinstance(node, exp.Select):
            raise UnsupportedViewError("a join in parentheses is not supported", "remove the parentheses")
        block = self._describe_block(node, outer)
        return Query(block.names, [block], not node.args.get("distinct"), node)

    def _describe_block(self, select: exp.Select, outer: _Scope) -> Block:
        block = Block()
        scope = outer | {id(select): block}
        joins: list[exp.Join] = select.args.get("joins") or []
        if joins and not select.args.get("from_"):
            raise UnsupportedViewError("JOIN has no FROM clause", "write FROM TABLE before JOIN")
        for clause in filter(None, [select.args.get("from_"), *joins]):
            block.sources.append(self._describe_source(clause.this))
            scope[id(clause.this)] = block.sources[-1]
        self._qualify_outputs(select, block, scope)
        for source, join in zip(block.sources[1:], joins, strict=True):
            source.is_optional = join.side == "LEFT"
            self._expand_using(join, scope)
            self._qualify_columns(join.args["on"], block, scope)
            conditions = source.join_conditions if source.is_optional else block.conditions
            conditions += split_conjuncts(join.args["on"])
            if any(condition.find(exp.Query) for condition in source.join_conditions):
                raise UnsupportedViewError(
                    "a subquery in the ON clause of a left join is not supported", "join a derived table"
                )
        for name in ("where", "group", "having"):
            if clause := select.args.get(name):
                self._qualify_columns(clause, block, scope)
        block.conditions += split_conjuncts(select.args.get("where"))
        self._describe_grouping(select, block)
        return block

    def _describe_source(self, node: exp.Expr) -> Source:
        relation: str | Query
        if node.args.get("joins") or is_parenthesized_join(node):
            raise UnsupportedViewError("a nested join is not supported", "join one table after another")
        if isinstance(node, exp.Table):
            relation = get_table_name(node, self._catalog)
            columns = [column.name for column in self._catalog.tables[relation].columns]
        else:
            relation = self.describe_query(node.this, {})
            columns, aliases = relation.names, node.alias_column_names
            for index, output in enumerate(node.this.selects):
                name = aliases[index] if index < len(aliases) else columns[index]
                columns[index] = f"{name}:{index}" if name in columns[:index] else name
                output.set("alias", exp.to_identifier(columns[index], quoted=True))
        alias = f"t{next(self._alias_numbers)}"
        node.set("alias", exp.TableAlias(this=exp.Identifier(this=alias)))
        return Source(alias, columns, node, relation)

    def _expand_using(self, join: exp.Join, scope: _Scope) -> None:
        """Rewrite a NATURAL, USING or CROSS join with ON. SQLite never reorders a CROSS JOIN."""
        if (pairs := self._join_pairs.get(id(join), [])) is None:
            raise UnsupportedViewError("a USING column is ambiguous or missing on one side", "join with ON")
        equalities = [
            _build_reference(left, scope).eq(_build_reference(right, scope)) for left, right in pairs
        ]
        for argument in ("using", "method", "kind"):
            join.set(argument, None)
        join.set("on", exp.and_(*equalities) if equalities else join.args.get("on") or exp.true())

    def _qualify_outputs(self, select: exp.Select, block: Block, scope: _Scope) -> None:
        if (outputs := self._outputs[id(select)]) is None:
            raise UnsupportedViewError("the columns of * cannot be determined", "list the columns")
        for name, value in outputs:
            holder = exp.Paren(this=_build_reference(value, scope) if isinstance(value, Reference) else value)
            block.names.append(name or holder.this.sql())
            self._qualify_columns(holder, block, scope)
            block.outputs.append(holder.this)
        pairs = zip(block.names, block.outputs, strict=True)
        aliases = [exp.Alias(this=node, alias=exp.to_identifier(name, quoted=True)) for name, node in pairs]
        select.set("expressions", aliases)

    def _qualify_columns(self, expression: exp.Expr, block: Block, scope: _Scope) -> None:
        nodes = list(_walk_block(expression))
        for node in nodes:
            if isinstance(node, exp.In) and node.args.get("field"):
                raise UnsupportedViewError("IN with a table name is not supported", "write IN (SELECT ...)")
            if id(node) not in self._references:
                continue
            if (reference := self._references[id(node)]) is None and not node.text("table"):
                raise UnsupportedViewError(f"column {node.name} is ambiguous", "qualify it with its table")
            if reference is None or reference.column_index is None or id(reference.source) not in scope:
                fix = "name a declared column of a table in FROM"
                raise UnsupportedViewError(f"no such column: {node.sql()}", fix)
            node.replace(_build_reference(reference, scope))
        for node in nodes:
            if isinstance(node, exp.Query):
                block.subqueries.append(_describe_subquery(node, self.describe_query(node, scope)))

    def _describe_grouping(self, select: exp.Select, block: Block) -> None:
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


def _build_reference(reference: Reference, scope: _Scope) -> exp.Expr:
    assert reference.column_index is not None
    if isinstance(owner := scope[id(reference.source)], Block):
        return exp.Paren(this=owner.outputs[reference.column_index].copy())
    return _build_column(owner, owner.columns[reference.column_index])


def _describe_subquery(node: exp.Expr, query: Query) -> Subquery:
    predicate = node.parent
    if not isinstance(predicate, exp.In) or node.arg_key != "query":
        return Subquery(query, [], False)
    operands = predicate.this.expressions if isinstance(predicate.this, exp.Tuple) else [predicate.this]
    ancestor = predicate.parent
    while isinstance(ancestor, exp.And | exp.Paren):
        ancestor = ancestor.parent
    return Subquery(query, operands, isinstance(ancestor, exp.Where))


def get_sources(query: Query) -> dict[str, Source]:
    """Return the sources of `query` and of its subqueries, each of which has its own alias."""
    return {
        source.alias: source
        for each in list_queries(query)
        for block in each.blocks
        for source in block.sources
    }
