"""Translates queries into table accesses and the constraints between their columns."""

from collections.abc import Iterable
from typing import NamedTuple

from dejima.model.changes import EXCLUSIVE, READ
from dejima.rules.locks.conditions import ConditionAnalyzer
from dejima.rules.locks.constraints import ConstraintGraph, Term, Variable
from dejima.rules.locks.schema import Schema
from dejima.rules.locks.scopes import Relation, Scope, get_referenced_term
from dejima.sql.errors import StatementError
from dejima.sql.names import NameResolver, Reference
from dejima.sql.parsing import parse_view
from dejima.sql.tree import (
    QUERY_TYPES,
    WRITE_TYPES,
    FromItem,
    exp,
    is_nested_join,
    list_children,
    may_be_aggregate,
)


class _Output(NamedTuple):
    """One result column of one branch of a query."""

    name: str
    term: Term
    is_filterable: bool
    """A filter on the result column is equivalent to the same filter on `term`."""


class QueryAnalyzer:
    """Adds an access to `graph` for every table reference. Unknown syntax adds no constraint."""

    def __init__(self, schema: Schema, *, ignores_unknown_tables: bool) -> None:
        self.graph = ConstraintGraph(schema.dialect)
        self.names = NameResolver(schema.catalog)
        self.conditions = ConditionAnalyzer(self.graph, self.names, schema.dialect)
        self.function_tables: list[str] = []
        """The tables of the user-defined functions called so far."""
        self.has_unknown_tables = False
        """It has ignored a relation other than a system catalog."""
        self._schema = schema
        self._ignores_unknown_tables = ignores_unknown_tables
        self._expanding_views: set[str] = set()
        self._expanding_definitions: dict[int, bool] = {}
        """By the `id` of each common table expression, whether it has referred to itself."""

    def analyze_query(self, query: exp.Expr, outer: Scope) -> Relation:
        branches = self._analyze_branches(query, outer)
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

    def analyze_expressions(self, roots: Iterable[exp.Expr], scope: Scope) -> None:
        """Analyze each subquery, table reference and function call in `roots`."""
        pending = list(roots)
        while pending:
            node = pending.pop()
            if isinstance(node, QUERY_TYPES):
                self.conditions.subqueries[id(node)] = self.analyze_query(node, scope)
                continue
            if isinstance(node, exp.Lock):
                continue  # Its OF clause names sources, not tables.
            if isinstance(node, exp.Table):
                self._open_table(node)
            elif isinstance(node, exp.In) and isinstance(table := node.args.get("field"), exp.Expr):
                self._open_table(table if isinstance(table, exp.Column) else exp.Table(this=table.copy()))
            elif isinstance(node, exp.Func):
                for name in [node.name] if isinstance(node, exp.Anonymous) else node.sql_names():
                    self.function_tables += self._schema.catalog.function_tables.get(name.lower(), ())
            pending += node.iter_expressions()

    def open_relation(self, name: str, source: exp.Expr | None = None) -> Relation:
        """Return a new occurrence of the table or view `name`, which the node `source` refers to."""
        self.graph.count_relation()
        if table := self._schema.tables.get(name):
            return Relation(list(self.graph.add_access(table, source).variables.items()), table)
        if name in self._schema.catalog.virtual_tables:
            return Relation()
        if name not in self._schema.catalog.views or name in self._expanding_views:
            # Drivers read the system catalogs, which no transaction writes.
            is_system = self._schema.dialect.is_system_table(name)
            if self._ignores_unknown_tables or (
                is_system and not self._schema.dialect.is_temporary_table(name)
            ):
                self.has_unknown_tables |= not is_system
                self.function_tables += self._schema.list_named_relations([name.rpartition(".")[2]])
                return Relation()
            raise StatementError("unknown_table", f"no such table, or not usable in a transaction: {name}")
        self._expanding_views.add(name)
        relation = self.analyze_query(parse_view(self._schema.catalog.views[name], self._schema.dialect), {})
        self._expanding_views.remove(name)
        return relation

    def analyze_sources(self, statement: exp.Expr, scope: Scope) -> list[Relation]:
        """Add the sources of `statement` to `scope`, which has any target, and analyze their conditions."""
        items = self.names.list_items(statement)
        for item in items[1:] if isinstance(statement, WRITE_TYPES) else items:
            start = len(self.graph.accesses)
            scope[id(item.source)] = self._open_source(item, scope)
            self._apply_locking_clauses(statement, item.source.alias_or_name, start)
        relations = [scope[id(item.source)] for item in items]
        for index, item in enumerate(items):
            if item.join:
                self.analyze_expressions(list_children(item.join, "this"), scope)
                self.conditions.constrain_join(items, index, scope)
        if where := statement.args.get("where"):
            self.analyze_expressions([where], scope)
            self.conditions.constrain_relations(where.this, scope, relations)
        return relations

    def _apply_locking_clauses(self, query: exp.Expr, source_name: str | None, start: int) -> None:
        """Mark the accesses from index `start`, which belong to the source `source_name` or to all."""
        for clause in query.args.get("locks") or ():
            names = [table.name for table in clause.expressions]
            if not names or source_name in (None, *names):
                for access in self.graph.accesses[start:]:
                    access.has_locking_clause = True
                    access.mode |= EXCLUSIVE if clause.args.get("update") else READ

    def _open_source(self, item: FromItem, scope: Scope) -> Relation:
        source = item.source
        children = list_children(source, *([] if item.join else ["joins"]))
        if is_nested_join(item):
            self.analyze_expressions([source] if item.join else children, {})
        elif isinstance(source, exp.Table):
            self.analyze_expressions(children, {})
            return self._open_table(source)
        elif isinstance(source, exp.Subquery) and not list_children(source, "this", "alias", "joins"):
            return self.analyze_query(source.this, scope)
        elif isinstance(source, exp.Values):
            return self.analyze_query(source, scope)
        else:
            self.analyze_expressions([source], {})
        return Relation()

    def _open_table(self, table: exp.Table | exp.Column) -> Relation:
        if isinstance(table.this, exp.Func) or not table.name:
            name = table.this.name.lower() if isinstance(table.this, exp.Anonymous) else ""
            is_pure = name.startswith(("json", "generate_series")) or not name
            if self._schema.dialect.calls_virtual_tables and not is_pure:
                self.open_relation(name)
            return Relation()
        definition = self.names.resolve_table(table)
        if isinstance(definition, str):
            return self.open_relation(definition, table)
        self.graph.count_relation()
        if isinstance(definition.this, WRITE_TYPES):
            return Relation()  # It runs once, however often it is named, and is analyzed as a statement.
        if id(definition) in self._expanding_definitions:
            self._expanding_definitions[id(definition)] = True
            return Relation()
        self._expanding_definitions[id(definition)] = False
        relation = self.analyze_query(definition.this, {})
        return Relation() if self._expanding_definitions.pop(id(definition)) else relation

    def _analyze_branches(self, query: exp.Expr, outer: Scope) -> list[list[_Output]]:
        """Return the result columns of each SELECT or VALUES row. An empty list means unknown columns."""
        if isinstance(query, exp.Select):
            branches = [self._analyze_select(query, outer)]
        elif isinstance(query, exp.Values):
            self.analyze_expressions(query.iter_expressions(), outer)
            if self.names.list_columns(query) is None:
                return [[]]
            branches = [
                [_Output("", self.conditions.resolve_term(value, outer), False) for value in row.expressions]
                for row in query.expressions
            ]
        elif isinstance(query, exp.SetOperation | exp.Subquery):
            start = len(self.graph.accesses)
            operands = filter(None, (query.this, query.expression))
            branches = [branch for operand in operands for branch in self._analyze_branches(operand, outer)]
            self._apply_locking_clauses(query, None, start)
            self.analyze_expressions(list_children(query, "this", "expression", "with_"), {})
            if query.args.get("joins"):
                return [[]]
        else:
            self.analyze_expressions([query], {})
            return [[]]
        if query.args.get("limit") or query.args.get("offset"):
            return [[output._replace(is_filterable=False) for output in branch] for branch in branches]
        return branches

    def _analyze_select(self, select: exp.Select, outer: Scope) -> list[_Output]:
        scope = dict(outer)
        relations = self.analyze_sources(select, scope)
        clauses = list_children(select, "from_", "joins", "where", "with_")
        self.analyze_expressions(clauses, scope)
        terms = [term for relation in relations for _, term in relation.columns]
        filterable = self._select_filterable_terms(select, clauses, terms, scope)
        outputs = []
        for name, value in self.names.list_outputs(select) or ():
            if isinstance(value, Reference):
                term = get_referenced_term(value, scope)
            else:
                term = self.conditions.resolve_term(value, scope)
            outputs.append(_Output(name or "", term, term in filterable))
        return outputs

    def _select_filterable_terms(
        self, select: exp.Select, clauses: list[exp.Expr], terms: list[Term], scope: Scope
    ) -> list[Term]:
        """Return the source columns among `terms` for which filtering before and after `select` is equal."""
        nodes = [node for clause in clauses for node in clause.walk()]
        distinct, group = select.args.get("distinct"), select.args.get("group")
        if any(isinstance(node, exp.Window) for node in nodes) or (distinct and distinct.args.get("on")):
            return []
        if group:
            keys = [self.conditions.resolve_term(key, scope) for key in group.expressions]
            return [term for term in terms if term in keys]
        return [] if any(self._is_aggregate_of(node, select) for node in nodes) else terms

    def _is_aggregate_of(self, node: exp.Expr, select: exp.Select) -> bool:
        """An aggregate inside a subquery belongs to `select` if its arguments are columns of `select`."""
        is_aggregate = may_be_aggregate(node, self._schema.dialect)
        if not is_aggregate or node.parent_select is select:
            return is_aggregate
        call = node.parent if isinstance(node.parent, exp.Filter | exp.WithinGroup) else node
        sources = {id(select), *(id(item.source) for item in self.names.list_items(select))}
        references = map(self.names.resolve_column, call.find_all(exp.Column))
        return any(reference is None or id(reference.source) in sources for reference in references)
