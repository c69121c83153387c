"""Declares a database of any size, and states its constraints.

Constraints are only ever assumed, so omitting one that is not modelled is sound.
"""

from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

from msgspec import structs

from dejima.proofs.symbolic.expressions import translate_condition
from dejima.proofs.symbolic.logic import NotModelledError, Term, conjoin, disjoin, negate
from dejima.proofs.symbolic.relations import Branch, Relation, Values, declare_relation
from dejima.proofs.symbolic.scopes import Scope, State
from dejima.proofs.symbolic.semantics import Semantics
from dejima.proofs.symbolic.syntax import parse_sql
from dejima.proofs.symbolic.values import Kind, Truth, Value, are_identical, build_truth, declare_value
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Column, ForeignKey, Index, Table


def is_rowid(column: Column, table: Table, catalog: Catalog) -> bool:
    """Return whether `column` is a SQLite INTEGER PRIMARY KEY, whose index is named "primary key"."""
    return catalog.dialect.has_row_ids and any(
        index.name == "primary key" and index.columns == (column.name,) for index in table.indexes
    )


def declare_rowid(column: Column, variables: tuple[Term, ...], semantics: Semantics) -> Value:
    return semantics.store_value(
        declare_value(semantics.create_name("rowid"), variables, [Kind.WHOLE]), column
    )


def declare_state(catalog: Catalog, semantics: Semantics) -> State:
    def declare_row(table: Table, identifier: Term) -> Values:
        return tuple(
            declare_rowid(column, (identifier,), semantics)
            if is_rowid(column, table, catalog)
            else semantics.declare_stored_value(column, [identifier], column.is_nullable)
            for column in table.columns
        )

    tables = {
        name: declare_relation(semantics.create_name(name), _list_names(table), partial(declare_row, table))
        for name, table in catalog.tables.items()
    }
    return State(semantics, catalog, tables)


def _list_names(table: Table) -> list[str]:
    return [column.name for column in table.columns]


def _test_row(sql: str, table: Table, scope: Scope, row: Values) -> Truth:
    row_scope = scope.enter_row(_list_names(table), Branch(values=row))
    return translate_condition(parse_sql(sql, scope.state.catalog.dialect), row_scope)


def list_row_violations(table: Table, scope: Scope) -> list[Callable[[Values], Term]]:
    """Return a test for the NOT NULL constraints of `table`, and one for each CHECK constraint."""

    def violates_not_null(row: Values) -> Term:
        pairs = zip(table.columns, row, strict=True)
        return disjoin(*(value.is_null() for column, value in pairs if not column.is_nullable))

    def violates_check(sql: str, row: Values) -> Term:
        return _test_row(sql, table, scope, row).is_false

    return [violates_not_null, *(partial(violates_check, sql) for sql in table.checks)]


def have_same_index_key(table: Table, index: Index, scope: Scope, first: Values, second: Values) -> Term:
    """Return whether two rows conflict in a unique `index`. With a collation, other rows can conflict too."""
    if None in index.columns:
        raise NotModelledError(f"the expression index {index.name}")
    indexes = [_list_names(table).index(name) for name in filter(None, index.columns)]
    first_key, second_key = ([row[index] for index in indexes] for row in (first, second))
    conditions = [build_truth(are_identical(first_key, second_key), *first_key)]
    if index.where_sql:
        conditions += [_test_row(index.where_sql, table, scope, row) for row in (first, second)]
    return conjoin(*(condition.is_true for condition in conditions))


def has_parent(key: ForeignKey, children: Relation, state: State, row: Values) -> Term:
    """Return whether `row` of `children` satisfies the foreign `key`."""
    semantics = state.semantics
    values = [semantics.unify_results([value])[0] for value in children.get_values(row, key.columns)]

    def is_parent(parent_row: Values) -> Term:
        pairs = zip(parent_row, values, strict=True)
        return conjoin(*(semantics.compare_values("=", *pair).is_true for pair in pairs))

    parents = state.get_table(key.parent_table).select_columns(key.parent_columns).rename_variables()
    return disjoin(*(value.is_null() for value in values), parents.has_row(is_parent))


def iterate_constraints(scope: Scope, earlier: State | None = None) -> Iterator[Term]:
    """Yield the constraints of `scope.state`, except for those that are the same in an `earlier` state."""
    state = scope.state

    def has_changed(name: str) -> bool:
        return earlier is None or earlier.tables.get(name) is not state.tables.get(name)

    for name, table in state.catalog.tables.items():
        if isinstance(relation := state.tables[name], str):
            continue
        checks = tuple(sql for sql in table.checks if sql not in table.unvalidated_checks)
        for is_violation in (
            list_row_violations(structs.replace(table, checks=checks), scope) if has_changed(name) else ()
        ):
            with suppress(NotModelledError):
                yield negate(relation.has_row(is_violation))
        for index in table.indexes:
            if index.is_unique and has_changed(name):
                with suppress(NotModelledError):
                    yield negate(relation.has_row_pair(partial(have_same_index_key, table, index, scope)))
        for key in table.foreign_keys:
            if key.is_validated and (has_changed(name) or has_changed(key.parent_table)):
                with suppress(NotModelledError):
                    yield relation.holds_for_all(partial(has_parent, key, relation, state))
