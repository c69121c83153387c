"""Executes INSERT, UPDATE and DELETE on a symbolic database, assuming that the statement succeeds."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial

from dejima.proofs.symbolic.constraints import (
    declare_rowid,
    has_parent,
    have_same_index_key,
    is_rowid,
    list_row_violations,
)
from dejima.proofs.symbolic.effects import find_affected_tables, list_plain_cascades
from dejima.proofs.symbolic.expressions import translate_filter, translate_subquery, translate_value
from dejima.proofs.symbolic.logic import TRUE, NotModelledError, Term, conjoin, disjoin, negate
from dejima.proofs.symbolic.relations import Branch, Multiplicity, Relation, Values
from dejima.proofs.symbolic.scopes import Scope, State, list_column_keys
from dejima.proofs.symbolic.syntax import check_clauses, parse_sql, refuse_node
from dejima.proofs.symbolic.values import NULL, Value, select_value
from dejima.sql.definitions import Column, Index
from dejima.sql.names import get_table_name
from dejima.sql.tree import exp, get_target, list_writes


def execute_statement(sql: str, scope: Scope) -> State:
    """Return the state after `sql`."""
    state, catalog = scope.state, scope.state.catalog
    node = parse_sql(sql, catalog.dialect)
    for call in node.find_all(exp.Anonymous):
        if call.name.lower() in catalog.function_tables:
            raise NotModelledError(f"the function {call.name}")
    if isinstance(node, exp.Query) and not list_writes(node):
        return state
    if not isinstance(node, exp.Insert | exp.Update | exp.Delete):
        refuse_node(node)
    result = _Write(node, scope).execute_write()
    if isinstance(node, exp.Delete):
        return _cascade_deletions(get_table_name(get_target(node), catalog), state, result)
    return result


def _cascade_deletions(parent: str, before: State, after: State) -> State:
    """Give exact contents to each table that only one ON DELETE CASCADE from `parent` has changed."""
    for name, key in list_plain_cascades(before.catalog, parent):
        with suppress(NotModelledError):
            children = before.get_table(name)
            if _list_types(children, key.columns) != _list_types(
                before.get_table(parent), key.parent_columns
            ):
                continue  # SQLite's action then converts values differently from its constraint.
            had_parent, keeps_parent = (
                partial(has_parent, key, children, state) for state in (before, after)
            )
            branches = [
                row.add_condition(disjoin(keeps_parent(row.values), negate(had_parent(row.values))))
                for row in children.branches
            ]
            after = after.replace_tables({name: replace(children, branches=branches)})
    return after


def _list_types(table: Relation, names: Sequence[str]) -> list[tuple[str, str]]:
    return [(value.type_name, value.collation) for value in table.get_values(table.branches[0].values, names)]


def _read_assignments(node: exp.Expr) -> dict[str, exp.Expr]:
    assignments = {}
    for item in node.expressions:
        if not isinstance(item, exp.EQ) or not isinstance(item.this, exp.Column) or item.this.table:
            refuse_node(item)
        assignments[item.this.name] = item.expression
    return assignments


class _Write:
    def __init__(self, node: exp.Expr, scope: Scope) -> None:
        target = get_target(node)
        check_clauses(target, "this", "db", "alias")
        self._node = node
        self._catalog = scope.state.catalog
        self._semantics = scope.semantics
        name = get_table_name(target, self._catalog)
        self._relation = scope.state.get_table(name).rename_variables()
        self._table = self._catalog.tables[name]
        self._column_keys = list_column_keys(target, self._relation)
        # A trigger of one row runs before the statement evaluates the next, so it cannot read these either.
        self._scope = replace(scope, state=scope.state.replace_tables(self._find_affected_tables()))
        if self._table.has_conflict_clause:
            raise NotModelledError(f"the ON CONFLICT clause of table {name}")

    def _find_affected_tables(self) -> dict[str, str]:
        node = self._node
        events = {node.key, "delete"} if node.text("alternative").upper() == "REPLACE" else {node.key}
        columns = [column.name for column in self._table.columns if column.is_generated]
        if update := node if isinstance(node, exp.Update) else node.args.get("conflict"):
            events.add("update")
            columns += _read_assignments(update)
        return find_affected_tables(self._catalog, self._table.name, events, columns)

    def execute_write(self) -> State:
        node, state = self._node, self._scope.state
        if isinstance(state.tables[self._table.name], str):
            return state
        if isinstance(node, exp.Insert):
            branches = self._insert_rows()
        elif isinstance(node, exp.Update):
            check_clauses(node, "this", "expressions", "where")
            branches = [self._update_row(node, row, self._enter_row(row)) for row in self._relation.branches]
        else:
            check_clauses(node, "this", "where")
            branches = [
                row.add_condition(negate(translate_filter(node.args.get("where"), self._enter_row(row))))
                for row in self._relation.branches
            ]
        return state.replace_tables({self._table.name: replace(self._relation, branches=branches)})

    def _enter_row(self, row: Branch) -> Scope:
        return self._scope.enter_row(self._column_keys, row)

    def _check_columns(self, names: Sequence[str]) -> None:
        if len(set(names) & set(self._relation.names)) != len(names):
            raise NotModelledError(f"the column list ({', '.join(names)})")

    def _evaluate_assignment(self, source: exp.Expr | str, column: Column, scope: Scope) -> Value:
        """Return the value to store. It is arbitrary if `source` is not modelled, as a clock is not."""
        try:
            node = parse_sql(source, self._catalog.dialect) if isinstance(source, str) else source
            return self._semantics.store_value(translate_value(node, scope), column)
        except NotModelledError as error:
            self._semantics.approximations.append(str(error))
            return self._semantics.declare_stored_value(column, scope.variables, is_nullable=True)

    def _update_row(self, node: exp.Expr, row: Branch, scope: Scope, is_candidate: Term = TRUE) -> Branch:
        assignments = _read_assignments(node)
        self._check_columns(list(assignments))
        is_updated = conjoin(is_candidate, translate_filter(node.args.get("where"), scope))
        if scope.semantics.updates_rows_in_place:
            cause = f"a subquery in SET that can read rows of {self._table.name} that are already updated"
            scope = replace(scope, state=scope.state.replace_tables({self._table.name: cause}))
        values = []
        for column, value in zip(self._table.columns, row.values, strict=True):
            new_value = value
            if column.is_generated:
                new_value = self._declare_generated_value(column, row)
            elif column.name in assignments:
                new_value = self._evaluate_assignment(assignments[column.name], column, scope)
            values.append(select_value(is_updated, new_value, value))
        return replace(row, values=tuple(values))

    def _declare_generated_value(self, column: Column, row: Branch) -> Value:
        self._semantics.approximations.append(f"the generated column {column.name}")
        return self._semantics.declare_stored_value(column, row.variables, is_nullable=True)

    def _list_new_rows(self) -> list[Branch]:
        node, source = self._node, self._node.expression
        columns = {column.name: column for column in self._table.columns}
        names = [item.name for item in node.this.expressions] or get_target(node).alias_column_names
        names = names or [name for name, column in columns.items() if not column.is_generated]
        self._check_columns(names)
        if isinstance(source, exp.Values):
            check_clauses(source, "expressions")
            rows = []
            for item in source.expressions:
                pairs = zip(item.expressions, map(columns.__getitem__, names), strict=False)
                rows.append(
                    Branch(values=tuple(self._evaluate_assignment(*pair, self._scope) for pair in pairs))
                )
        else:
            relation = translate_subquery(source, self._scope)
            if relation.multiplicity is not Multiplicity.PER_ASSIGNMENT:
                raise NotModelledError("an INSERT from a query that removes duplicates")
            rows = list(relation.branches)
        return [self._complete_row(row, dict(zip(names, row.values, strict=False))) for row in rows]

    def _complete_row(self, row: Branch, given: Mapping[str, Value]) -> Branch:
        scope = replace(self._scope, variables=row.variables)
        values = []
        for column in self._table.columns:
            if is_rowid(column, self._table, self._catalog):
                value = self._semantics.store_value(given.get(column.name, NULL), column)
                value = select_value(
                    value.is_null(), declare_rowid(column, row.variables, self._semantics), value
                )
            elif column.is_generated:
                value = self._declare_generated_value(column, row)
            elif column.name in given:
                value = self._semantics.store_value(given[column.name], column)
            elif column.default_sql:
                value = self._evaluate_assignment(column.default_sql, column, scope)
            else:
                value = self._semantics.get_type_default(column, row.variables)
            values.append(value)
        return replace(row, values=tuple(values))

    def _insert_rows(self) -> list[Branch]:
        node = self._node
        check_clauses(node, "this", "expression", "conflict", "alternative")
        rows, existing = self._list_new_rows(), list(self._relation.branches)
        upsert, alternative = node.args.get("conflict"), node.text("alternative").upper()
        if not upsert and not alternative:
            return existing + rows
        if len(rows) != 1 or rows[0].variables or (upsert and alternative):
            raise NotModelledError("conflict resolution for several rows or with several clauses")
        [row] = rows
        conflicts_with = partial(self._have_conflict, self._list_conflict_indexes(upsert), row.values)
        is_skipped = self._relation.has_row(conflicts_with)
        if upsert:
            scope = self._scope.enter_row(list_column_keys(upsert, self._relation), row)
            existing = [
                self._update_row(
                    upsert, old, scope.enter_row(self._column_keys, old), conflicts_with(old.values)
                )
                for old in existing
            ]
        elif alternative == "IGNORE":
            tests = list_row_violations(self._table, self._scope)
            is_skipped = disjoin(is_skipped, *(is_violation(row.values) for is_violation in tests))
        elif alternative == "REPLACE":
            remaining = self._relation.filter_rows(lambda old: negate(conflicts_with(old)))
            return [*remaining.branches, self._replace_nulls(row)]
        else:
            return [*existing, row]
        return [*existing, row.add_condition(negate(is_skipped))]

    def _replace_nulls(self, row: Branch) -> Branch:
        """OR REPLACE stores the default of a NOT NULL column instead of NULL."""
        indexed_names = {name for index in self._list_conflict_indexes(None) for name in index.columns}
        has_partial_index = any(index.where_sql for index in self._list_conflict_indexes(None))
        values = list(row.values)
        for index, column in enumerate(self._table.columns):
            if not column.is_nullable and column.default_sql:
                if has_partial_index or column.name in indexed_names:
                    raise NotModelledError(f"OR REPLACE with the default of {column.name}")
                default = self._evaluate_assignment(column.default_sql, column, self._scope)
                values[index] = select_value(values[index].is_null(), default, values[index])
        return replace(row, values=tuple(values))

    def _list_conflict_indexes(self, upsert: exp.Expr | None) -> list[Index]:
        indexes = [index for index in self._table.indexes if index.is_unique]
        if upsert is None:
            return indexes
        check_clauses(upsert, "action", "conflict_keys", "expressions", "where")
        keys = [
            key.this if isinstance(key, exp.Ordered) else key
            for key in upsert.args.get("conflict_keys") or []
        ]
        if not keys and (len(indexes) == 1 or not upsert.expressions):
            return indexes
        names = {key.name for key in keys}
        indexes = [index for index in indexes if set(index.columns) == names and not index.where_sql]
        if not indexes or not all(isinstance(key, exp.Column | exp.Identifier) for key in keys):
            refuse_node(upsert)
        return indexes

    def _have_conflict(self, indexes: Sequence[Index], new: Values, old: Values) -> Term:
        for index in indexes:
            key = self._relation.get_values(old, list(filter(None, index.columns)))
            if (
                any(index.collations)
                or any(value.collation for value in key)
                or "NULLS NOT" in (index.sql or "")
            ):
                raise NotModelledError(f"a conflict in index {index.name}")
        return disjoin(*(have_same_index_key(self._table, index, self._scope, new, old) for index in indexes))
