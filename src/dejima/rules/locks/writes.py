"""Translates writes into table accesses, including those that change no row.

Captured row operations determine the locks of constraint checks and triggers. A row that is skipped or that
fails leaves no operation, so its checks and triggers are executed symbolically here.
"""

from collections.abc import Callable, Collection, Iterable
from typing import NamedTuple

from dejima.rules.locks.constraints import NULL, Access, Bound, Constant, Term, create_row_variables
from dejima.rules.locks.queries import QueryAnalyzer
from dejima.rules.locks.schema import PASSIVE_ACTIONS, Schema, TableSchema, has_action
from dejima.rules.locks.scopes import Relation, Scope
from dejima.sql.definitions import Column, Index
from dejima.sql.dialect import ParsedTrigger
from dejima.sql.names import get_table_name
from dejima.sql.parsing import parse_view
from dejima.sql.tree import WRITE_TYPES, exp, get_target, list_children, list_writes

_MAX_EXPANSION_COUNT = 4
"""After this many symbolic writes of one kind to one table, one write of unknown rows covers the rest."""

_EVENTS = ("insert", "update", "delete")
_UNASSIGNED_ROWID = Bound((Constant(-1),))


class _Write(NamedTuple):
    target: str
    event: str
    old: Relation
    new: Relation
    assigned_columns: Collection[str] | None = None
    """None stands for all."""
    policies: frozenset[str] = frozenset()
    """The conflict resolutions that may apply."""

    def assigns_any(self, columns: Iterable[str]) -> bool:
        return self.assigned_columns is None or any(name in self.assigned_columns for name in columns)


class StatementAnalyzer:
    def __init__(self, schema: Schema, *, covers_failure: bool, ignores_unknown_tables: bool = False) -> None:
        """With `covers_failure`, the accesses include everything that can make a statement fail."""
        self._schema = schema
        self._covers_failure = covers_failure
        self._queries = QueryAnalyzer(schema, ignores_unknown_tables=ignores_unknown_tables)
        self._expansion_counts: dict[tuple[str, str], int] = {}
        self.procedural_tables: set[str] = set()
        """The tables that code which is not analyzed may read or write."""
        self.written_tables: set[str] = set()
        self.writes_unique_value = False
        """Whether a write can add an entry to a unique index."""
        self._stable_target: exp.Table | None = None
        self.graph = self._queries.graph
        self.has_unknown_tables: Callable[[], bool] = lambda: self._queries.has_unknown_tables

    def is_stable(self, access: Access) -> bool:
        """Return whether the statement reads the rows of `access` as they were before it started."""
        is_target = access.source is not None and access.source is self._stable_target
        return (is_target or access.table.name not in self.written_tables) and not self.procedural_tables

    def analyze_statement(
        self, statement: exp.Expr, outer: Scope | None = None, policies: frozenset[str] = frozenset()
    ) -> None:
        """`outer` has the OLD and NEW rows for a statement of a trigger."""
        writes = list_writes(statement)
        for node in writes:
            name = get_table_name(get_target(node), self._schema.catalog)
            self.written_tables |= {name, *self._schema.find_side_effect_tables(name)}
            if name not in self._schema.tables and name not in self._schema.catalog.views:
                self._queries.has_unknown_tables = True  # An INSERT does not open its target.
            policies |= {str(node.args.get("alternative") or "ABORT").upper()}
            write = _Write(name, node.key, Relation(), Relation(), None, policies)
            if isinstance(node, exp.Insert):
                self._analyze_insert(node, write, outer or {})
            elif isinstance(node, exp.Merge):
                self._analyze_merge(node, write)
            elif self._analyze_change(node, write, outer or {}) and outer is None and len(writes) == 1:
                self._stable_target = get_target(node)
        if not isinstance(statement, WRITE_TYPES):
            self._queries.analyze_query(statement, outer or {})
        self.analyze_opaque_accesses(())

    def analyze_opaque_accesses(self, relations: Iterable[str]) -> None:
        """Cover any reads and writes of `relations`, and of the tables of the functions called so far."""
        self._queries.function_tables += relations
        while self._queries.function_tables:
            self._add_procedural_access(self._queries.function_tables.pop())

    def analyze_trigger(
        self, trigger: ParsedTrigger, old: Relation, new: Relation, policies: frozenset[str]
    ) -> None:
        """`policies` are those of the firing statement, which override those of the trigger's statements."""
        if new.table and not trigger.is_after:
            # The row is not final: SQLite has yet to assign the rowid and to replace NULL with a default.
            rowid_column = new.table.rowid_column if trigger.event == "insert" else None
            columns: list[tuple[str, Term]] = [
                (name, self.graph.create_union([term, _UNASSIGNED_ROWID] if name == rowid_column else [term]))
                for name, term in new.columns
            ]
            new = _forget_assigned_columns(_Write("", trigger.event, old, Relation(columns, new.table))).new
        scope: Scope = {"old": old, "new": new}
        for statement in trigger.statements:
            self.analyze_statement(statement, scope, policies)

    def _analyze_change(self, statement: exp.Expr, write: _Write, outer: Scope) -> bool:
        """Analyze an UPDATE or a DELETE. Return whether it writes each row as it was when it was selected."""
        target = get_target(statement)
        old = self._queries.open_relation(write.target, target)
        scope = outer | {id(target): old}
        self._queries.analyze_sources(statement, scope)
        assignments = _list_assignments(statement, old.table)
        # A row can change between its selection and its update: by a side effect, or by being replaced.
        is_stable = not self._has_feedback(write.target) and not (
            old.table and old.table.rowid_column in assignments
        )
        scope = scope if is_stable else outer
        self._queries.analyze_expressions(statement.expressions, scope)
        other_clauses = list_children(statement, "this", "expressions", "from_", "using", "where", "with_")
        self._queries.analyze_expressions(other_clauses, {})
        if write.event == "update":
            self._expand_update(write._replace(old=old), assignments, scope)
        else:
            self._expand_write(write._replace(old=old))
        return is_stable

    def _analyze_merge(self, statement: exp.Merge, write: _Write) -> None:
        """MERGE is a left join of its source with its target, unless it handles unmatched target rows."""
        target = get_target(statement)
        old = self._queries.open_relation(write.target, target)
        scope: Scope = {id(target): old}
        self._queries.analyze_sources(statement, scope)
        self._queries.analyze_expressions(list_children(statement, "this", "using", "on", "with_"), {})
        if condition := statement.args.get("on"):
            self._queries.analyze_expressions([condition], scope)
            if not any(action.args.get("source") for action in statement.find_all(exp.When)):
                self._queries.conditions.constrain_relations(condition, scope, [old])
        for event in _EVENTS:
            self._expand_write(write._replace(event=event))

    def _analyze_insert(self, statement: exp.Expr, write: _Write, outer: Scope) -> None:
        table = self._schema.tables.get(write.target)
        source = statement.expression
        row = self._queries.analyze_query(source, outer) if source else Relation()
        self._queries.analyze_expressions(list_children(statement, "this", "expression", "with_"), {})
        names = [column.name for column in statement.this.expressions] or statement.this.alias_column_names
        if source and table and not names:
            names = [column.name for column in table.definition.columns]
        terms = [term for _, term in row.columns] if len(row.columns) == len(names) else [None] * len(names)
        if table is None:
            self._expand_write(write._replace(new=Relation(list(zip(names, terms, strict=True)))))
            return
        values = dict(zip(map(table.resolve_column, names), terms, strict=True))
        if len(values) < len(names):
            values = dict.fromkeys(values)
        defaults = {
            name: self._get_default(column) for name, column in table.columns.items() if name not in values
        }
        write = write._replace(new=self._build_row(table, defaults | values))
        conflict = statement.args.get("conflict")
        self._expand_write(write, can_skip_row=bool(conflict))
        if conflict:
            self._analyze_upsert(conflict, _forget_assigned_columns(write), table)

    def _analyze_upsert(self, conflict: exp.Expr, write: _Write, table: TableSchema) -> None:
        keys = [
            key.this if isinstance(key, exp.Ordered) else key
            for key in conflict.args.get("conflict_keys") or ()
        ]
        names = {key.name if isinstance(key, exp.Column | exp.Identifier) else "" for key in keys}
        index_names = {index.name for index in table.unique_indexes if set(index.columns) == names}
        # A constraint under which unequal rows conflict has a second, coarser index of the same name.
        indexes = [
            index
            for index in table.unique_indexes
            if index.name in index_names and (set(index.columns) == names or None in index.columns)
        ]
        self._add_unique_checks(table, indexes or table.unique_indexes, write.new)
        if conflict.expressions:
            scope: Scope = {id(conflict): write.new}
            self._expand_update(write._replace(event="update"), _list_assignments(conflict, table), scope)

    def _expand_update(self, write: _Write, assignments: dict[str, exp.Expr | None], scope: Scope) -> None:
        table = self._schema.tables.get(write.target)
        values = {} if self._has_feedback(write.target) else dict(write.old.columns)
        for name, value in assignments.items():
            values[name] = self._queries.conditions.resolve_term(value, scope) if value else None
        new = self._build_row(table, values) if table else Relation(list(values.items()))
        generated = [name for name, column in table.columns.items() if column.is_generated] if table else []
        self._expand_write(write._replace(new=new, assigned_columns=[*assignments, *generated]))

    def _has_feedback(self, name: str) -> bool:
        """Return whether a write to table `name` can change its rows before the statement reaches them."""
        return name in self._schema.find_side_effect_tables(name)

    def _get_default(self, column: Column) -> Term:
        if column.default_sql is None:
            return NULL
        select = parse_view(f"SELECT {column.default_sql}", self._schema.dialect)
        self._queries.analyze_expressions(select.expressions, {})
        return self._queries.conditions.resolve_term(select.expressions[0], {})

    def _build_row(self, table: TableSchema, values: dict[str, Term]) -> Relation:
        variables = create_row_variables(table)
        for name, column in table.columns.items():
            if not column.is_generated:
                can_replace_null = self._schema.dialect.may_replace_null and not column.is_nullable
                default = [self._get_default(column)] if can_replace_null and column.default_sql else []
                self.graph.add_constraint(variables[name], [values.get(name), *default])
        return Relation(list(variables.items()), table)

    def _expand_write(self, write: _Write, can_skip_row: bool = False) -> None:
        """Add the accesses of the checks and triggers of `write` that may leave no row operation."""
        kind = (write.target, write.event)
        count = self._expansion_counts[kind] = self._expansion_counts.get(kind, 0) + 1
        if count > _MAX_EXPANSION_COUNT + 1:
            return
        table = self._schema.tables.get(write.target)
        if count > _MAX_EXPANSION_COUNT:
            write = _Write(*kind, Relation(), Relation())
        if count > _MAX_EXPANSION_COUNT or (table and table.definition.has_conflict_clause):
            write = write._replace(policies=frozenset(["IGNORE", "REPLACE"]))
        if self._has_feedback(write.target):
            write = write._replace(old=Relation())
        write = _forget_assigned_columns(write)
        indexes = _list_written_unique_indexes(table, write) if table else []
        self.writes_unique_value |= bool(indexes)
        if table and indexes and (self._covers_failure or "IGNORE" in write.policies):
            self._add_unique_checks(table, indexes, write.new)
            if "REPLACE" in write.policies:
                self._expand_write(_Write(table.name, "delete", Relation(), Relation(), None, write.policies))
        if table and (self._covers_failure or self._can_skip_cascade(table)):
            self._add_foreign_key_checks(table, write)
        self._expand_triggers(write, can_skip_row or table is None or "IGNORE" in write.policies)

    def _can_skip_cascade(self, table: TableSchema) -> bool:
        """Return whether a trigger may skip a row of a foreign-key action that starts at `table`."""
        return any(
            self._schema.list_procedural_tables(name)
            or any(not trigger.is_after for trigger in self._schema.list_triggers(name))
            for child, key in self._schema.children[table.name]
            if has_action(key)
            for name in (child.name, *self._schema.find_side_effect_tables(child.name))
        )

    def _expand_triggers(self, write: _Write, can_skip_row: bool) -> None:
        triggers = [each for each in self._schema.list_triggers(write.target) if each.event == write.event]
        # A BEFORE trigger also skips its row by deleting it.
        can_skip_row |= any(each.can_skip_row for each in triggers) or self._has_feedback(write.target)
        new = write.new
        if new.table and write.event == "insert":
            generated_key = new.table.rowid_column
            new = Relation(
                [(name, None if name == generated_key else term) for name, term in new.columns], new.table
            )
        for trigger in triggers:
            if self._covers_failure or (can_skip_row and not trigger.is_after):
                self.analyze_trigger(trigger, write.old, new, write.policies)
        for name in self._schema.list_procedural_tables(write.target, write.event):
            self._add_procedural_access(name)

    def _add_procedural_access(self, name: str) -> None:
        """Cover arbitrary reads and writes of table `name` by code that is not analyzed."""
        if name not in self.procedural_tables:
            self.procedural_tables.add(name)
            self._queries.open_relation(name)
            for event in _EVENTS:
                self._expand_write(_Write(name, event, Relation(), Relation()))
            for trigger in self._schema.list_triggers(name):  # The code may undo the operations that fire it.
                self.analyze_trigger(trigger, Relation(), Relation(), frozenset())

    def _add_unique_checks(self, table: TableSchema, indexes: list[Index], new: Relation) -> None:
        for columns in dict.fromkeys(index.columns for index in indexes):
            names = [name for name in columns if name]
            self._add_matching_rows(table, names, new, names)

    def _add_foreign_key_checks(self, table: TableSchema, write: _Write) -> None:
        for parent, key in self._schema.list_parents(table):
            if self._covers_failure and write.event != "delete" and write.assigns_any(key.columns):
                self._add_matching_rows(parent, key.parent_columns, write.new, key.columns)
        for child, key in self._schema.children[table.name]:
            if write.event != "insert" and write.assigns_any(key.parent_columns):
                rows = self._add_matching_rows(child, key.columns, write.old, key.parent_columns)
                action = key.on_delete if write.event == "delete" else key.on_update
                if action == "CASCADE" and write.event == "delete":
                    self._expand_write(_Write(child.name, "delete", rows, Relation()))
                elif action not in PASSIVE_ACTIONS:
                    value = exp.Null() if action == "SET NULL" else None
                    update = _Write(child.name, "update", rows, Relation())
                    self._expand_update(update, dict.fromkeys(key.columns, value), {})

    def _add_matching_rows(
        self, table: TableSchema, columns: Iterable[str], row: Relation, row_columns: Iterable[str]
    ) -> Relation:
        """Add an access to the rows of `table` whose `columns` equal the `row_columns` of `row`."""
        variables = self.graph.add_access(table).variables
        for name, row_column in zip(columns, row_columns, strict=True):
            self.graph.add_constraint(variables[name], [row.get_term(row_column)])
        return Relation(list(variables.items()), table)


def _list_written_unique_indexes(table: TableSchema, write: _Write) -> list[Index]:
    indexes = () if write.event == "delete" else table.unique_indexes
    return [index for index in indexes if write.assigns_any(table.list_index_inputs(index))]


def _forget_assigned_columns(write: _Write) -> _Write:
    """Return `write` with unknown assigned values for the columns that a procedural trigger may replace."""
    table, columns, all_assigned = write.new.table, write.new.columns, write.assigned_columns
    for trigger in table.definition.triggers if table else ():
        if trigger.tables is not None and write.event in trigger.events:
            assigned = trigger.assigned_columns
            columns = [
                (name, None if assigned is None or name in assigned else term) for name, term in columns
            ]
            all_assigned = None if assigned is None or all_assigned is None else [*all_assigned, *assigned]
    return write._replace(new=Relation(columns, table), assigned_columns=all_assigned)


def _list_assignments(clause: exp.Expr, table: TableSchema | None) -> dict[str, exp.Expr | None]:
    """Return the value of each column that a SET clause assigns, or None if it is part of a row value."""
    assignments: dict[str, exp.Expr | None] = {}
    for item in clause.expressions:
        is_simple = isinstance(item, exp.EQ) and isinstance(item.this, exp.Column) and not item.this.table
        target = item.this if isinstance(item, exp.EQ) else item
        for identifier in target.find_all(exp.Identifier, exp.Literal):
            name = identifier.name.lower() if identifier.is_string else identifier.name
            assignments[table.resolve_column(name) if table else name] = (
                item.expression if is_simple else None
            )
    return assignments
