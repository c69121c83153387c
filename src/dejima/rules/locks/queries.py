"""Translates queries into table accesses and the constraints between their columns."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

from dejima.rules.locks.conditions import ConditionAnalyzer
from dejima.rules.locks.constraints import ConstraintGraph, Term, Variable
from dejima.rules.locks.schema import Schema
from dejima.rules.locks.scopes import Relation, Scope
from dejima.sql.errors import StatementError
from dejima.sql.functions import may_be_aggregate
from dejima.sql.parsing import QUERY_TYPES, get_table_name, parse_statement
from dejima.sql.tree import exp

_parse_view = lru_cache(1024)(parse_statement)


@dataclass(slots=True)
class CommonTable:
    definition: exp.CTE
    visible_tables: CommonTables
    is_expanding: bool = False
    is_recursive: bool = False


CommonTables = dict[str, CommonTable]


class _Output(NamedTuple):
    """One result column of one branch of a query."""

    name: str
    term: Term
    is_filterable: bool
    """A filter on the result column is equivalent to the same filter on `term`."""


class QueryAnalyzer:
    """Adds an access to `graph` for every table reference. Unknown syntax adds no constraint."""

    def __init__(self, schema: Schema) -> None:
        self.graph = ConstraintGraph(schema.dialect)
        self.conditions = ConditionAnalyzer(self.graph, schema.dialect)
        self.function_tables: list[str] = []
        """The tables of the user-defined functions called so far."""
        self._schema = schema
        self._expanding_views: set[str] = set()

    def analyze_query(self, query: exp.Expr, outer: Scope | None, common: CommonTables) -> Relation:
        branches = self._analyze_branches(query, outer, common)
        if len({len(branch) for branch in branches}) != 1:
            return Relation()
        columns: list[tuple[str, Term]] = []
        for outputs in zip(*branches, strict=True):
            variable = self.graph.create_union([output.term for output in outputs])
            for output in outputs:
                if output.is_filterable and isinstance(output.term, Variable):
                    self.graph.add_constraint(output.term, [variable])
            columns.append((outputs[0].name, variable))
        return Relation(columns)

    def analyze_expressions(
        self, roots: Iterable[exp.Expr], scope: Scope | None, common: CommonTables
    ) -> None:
        """Analyze each subquery, table reference and function call in `roots`."""
        pending = list(roots)
        while pending:
            node = pending.pop()
            if isinstance(node, QUERY_TYPES):
                self.conditions.subqueries[id(node)] = self.analyze_query(node, scope, common)
                continue
            if isinstance(node, exp.Table):
                self._open_table(node, common)
            elif isinstance(node, exp.In) and isinstance(table := node.args.get("field"), exp.Expr):
                is_qualified = isinstance(table, exp.Column) and table.table
                self.open_relation(table.name, {} if is_qualified else common)
            elif isinstance(node, exp.Func) and self._schema.catalog.function_tables:
                for name in [node.name] if isinstance(node, exp.Anonymous) else node.sql_names():
                    self.function_tables += self._schema.catalog.function_tables.get(name.lower(), ())
            pending += node.iter_expressions()

    def declare_common_tables(self, statement: exp.Expr, common: CommonTables) -> CommonTables:
        clause = statement.args.get("with_")
        if not clause:
            return common
        common = dict(common)
        is_recursive = clause.recursive or self._schema.dialect == "sqlite"
        for definition in clause.expressions:
            common[definition.alias] = CommonTable(definition, common if is_recursive else dict(common))
        return common

    def open_relation(self, name: str, common: CommonTables) -> Relation:
        """Return a new occurrence of a common table expression, a table or a view."""
        self.graph.count_relation()
        if name in common:
            return self._expand_common_table(common[name])
        if table := self._schema.tables.get(name):
            return Relation(list(self.graph.add_access(table).variables.items()), table)
        is_system_name = self._schema.dialect == "postgres" and name.startswith(
            ("pg_", "information_schema.")
        )
        if is_system_name and name not in self._schema.catalog.views:
            return Relation()  # Drivers read the system catalogs, which no transaction writes.
        if name not in self._schema.catalog.views or name in self._expanding_views:
            raise StatementError("unknown_table", f"no such table, or not usable in a transaction: {name}")
        self._expanding_views.add(name)
        view = _parse_view(self._schema.catalog.views[name], self._schema.dialect)
        relation = self.analyze_query(view, None, {})
        self._expanding_views.remove(name)
        return relation

    def add_sources(
        self, items: Sequence[exp.Expr], scope: Scope, common: CommonTables
    ) -> list[tuple[exp.Join, int]]:
        """Add FROM items and joins to `scope`. Return each join with the index of its right relation."""
        joins = []
        for item in items:
            source = item.this if isinstance(item, exp.From | exp.Join) else item
            nested_joins = source.args.get("joins") or []
            if isinstance(item, exp.Join):
                joins.append((item, len(scope.relations)))
                # A nested join can be the right operand of an outer join, or follow it.
                scope.has_complex_join |= item.side in ("RIGHT", "FULL") or bool(nested_joins)
            relation = self._open_source(source, scope, common)
            is_named = source.alias or (isinstance(source, exp.Table) and relation.columns)
            scope.relations.append((source.alias_or_name if is_named else "", relation))
            joins += self.add_sources(nested_joins, scope, common)
        return joins

    def analyze_filters(
        self, statement: exp.Expr, joins: list[tuple[exp.Join, int]], scope: Scope, common: CommonTables
    ) -> None:
        """Analyze the join conditions and the WHERE clause of `statement`."""
        for join, index in joins:
            self.analyze_expressions(list_children(join, "this"), scope, common)
            self.conditions.constrain_join(join, index, scope)
        if where := statement.args.get("where"):
            self.analyze_expressions([where], scope, common)
            self.conditions.constrain_relations(where.this, scope, [each for _, each in scope.relations])

    def _open_source(self, source: exp.Expr, scope: Scope, common: CommonTables) -> Relation:
        if isinstance(source, exp.Table):
            self.analyze_expressions(list_children(source, "joins"), None, common)
            relation = self._open_table(source, common)
        elif isinstance(source, exp.Subquery) and not list_children(source, "this", "alias", "joins"):
            relation = self.analyze_query(source.this, scope.parent, common)
        elif isinstance(source, exp.Values):
            relation = self.analyze_query(source, scope.parent, common)
        else:
            self.analyze_expressions([source], None, common)
            relation = Relation()
        return relation.rename_columns(source.alias_column_names)

    def _open_table(self, table: exp.Table, common: CommonTables) -> Relation:
        if isinstance(table.this, exp.Func):
            name = table.this.name.lower() if isinstance(table.this, exp.Anonymous) else ""
            is_pure = name.startswith(("json", "generate_series")) or not name
            if self._schema.dialect == "sqlite" and not is_pure:
                self.open_relation(name, {})  # A virtual table with arguments.
            return Relation()
        if not table.db and table.name in common:
            return self.open_relation(table.name, common)
        return self.open_relation(get_table_name(table, self._schema.catalog), {})

    def _expand_common_table(self, table: CommonTable) -> Relation:
        if table.is_expanding:
            table.is_recursive = True
            return Relation()
        table.is_expanding = True
        relation = self.analyze_query(table.definition.this, None, table.visible_tables)
        table.is_expanding = False
        return (
            Relation() if table.is_recursive else relation.rename_columns(table.definition.alias_column_names)
        )

    def _analyze_branches(
        self, query: exp.Expr, outer: Scope | None, common: CommonTables
    ) -> list[list[_Output]]:
        """Return the result columns of each SELECT or VALUES row. An empty list means unknown columns."""
        common = self.declare_common_tables(query, common)
        if isinstance(query, exp.Select):
            branches = [self._analyze_select(query, outer, common)]
        elif isinstance(query, exp.Values):
            self.analyze_expressions(query.iter_expressions(), outer, common)
            branches = [
                [_Output("", self.conditions.resolve_term(value, outer), False) for value in row.expressions]
                for row in query.expressions
            ]
        elif isinstance(query, exp.SetOperation | exp.Subquery):
            operands = filter(None, (query.this, query.expression))
            branches = [branch for each in operands for branch in self._analyze_branches(each, outer, common)]
            self.analyze_expressions(list_children(query, "this", "expression", "with_"), None, common)
            if query.args.get("joins"):
                return [[]]
        else:
            self.analyze_expressions([query], None, common)
            return [[]]
        if query.args.get("limit") or query.args.get("offset"):
            return [[output._replace(is_filterable=False) for output in branch] for branch in branches]
        return branches

    def _analyze_select(self, select: exp.Select, outer: Scope | None, common: CommonTables) -> list[_Output]:
        scope = Scope(outer, result_aliases=frozenset(item.alias for item in select.expressions))
        sources = filter(None, [select.args.get("from_"), *(select.args.get("joins") or ())])
        joins = self.add_sources(list(sources), scope, common)
        self.analyze_filters(select, joins, scope, common)
        self.analyze_expressions(list_children(select, "from_", "joins", "where", "with_"), scope, common)
        has_merged_columns = any(join.args.get("using") or join.method for join, _ in joins)
        columns: list[tuple[str, Term]] = []
        for item in select.expressions:
            if isinstance(item, exp.Subquery) or not item.is_star:
                name = item.alias or (item.name if isinstance(item, exp.Column) else "")
                columns.append((name, self.conditions.resolve_term(item.unalias(), scope)))
                continue
            relations = [each for alias, each in scope.relations if item.text("table") in ("", alias)]
            is_known = relations and all(relation.columns for relation in relations)
            if has_merged_columns or not is_known or not isinstance(item, exp.Star | exp.Column):
                return []
            columns += [column for relation in relations for column in relation.list_visible_columns()]
        filterable = self._list_filterable_terms(select, scope)
        return [_Output(name, term, term in filterable) for name, term in columns]

    def _list_filterable_terms(self, select: exp.Select, scope: Scope) -> list[Term]:
        """Return the source columns for which filtering before and after `select` are equivalent."""
        clauses = list_children(select, "from_", "joins", "where", "with_")
        nodes = [node for clause in clauses for node in clause.walk()]
        distinct, group = select.args.get("distinct"), select.args.get("group")
        if any(isinstance(node, exp.Window) for node in nodes) or (distinct and distinct.args.get("on")):
            return []
        terms = [term for _, relation in scope.relations for _, term in relation.columns]
        if group:
            keys = [self.conditions.resolve_term(key, scope) for key in group.expressions]
            return [term for term in terms if term in keys]
        dialect = self._schema.dialect
        return [] if any(_is_aggregate_of(node, select, scope, dialect) for node in nodes) else terms


def list_children(node: exp.Expr, *excluded_keys: str) -> list[exp.Expr]:
    return [child for child in node.iter_expressions() if child.arg_key not in excluded_keys]


def _is_aggregate_of(node: exp.Expr, select: exp.Select, scope: Scope, dialect: str) -> bool:
    """An aggregate inside a subquery belongs to `select` if its arguments are columns of `select`."""
    is_aggregate = may_be_aggregate(node, dialect)
    if not is_aggregate or node.parent_select is select:
        return is_aggregate
    call = node.parent if isinstance(node.parent, exp.Filter) else node
    return any(
        column.table in ("", alias) and (relation.find_column(column.name) or relation.has_unknown_names())
        for column in call.find_all(exp.Column)
        for alias, relation in scope.relations
    )
