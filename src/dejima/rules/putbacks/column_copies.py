"""Recognizes a putback that copies shared values into one row, with no side effect or constraint."""

from collections.abc import Callable, Iterable, Sequence

from msgspec import Struct

from dejima.config.model import SharedTable
from dejima.model.changes import Row
from dejima.model.values import ALWAYS_CANONICAL_TYPES
from dejima.rules.codegen import build_function, format_tuple
from dejima.rules.putbacks.form import Parameter, Putback
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table
from dejima.sql.dialect import Dialect
from dejima.sql.parsing import parse_statement
from dejima.sql.tree import exp


class ColumnCopy(Struct, frozen=True):
    """`UPDATE table SET column = parameter, ... WHERE primary_key_column = parameter AND ...`"""

    table: Table
    assignments: dict[str, Parameter]
    key: list[Parameter]
    """In the order of the primary key."""
    dialect: Dialect

    def compile_function(self, image_columns: Sequence[str]) -> Callable[[Row, Row], Row | None]:
        """Return a function from (old image, new shared row) to the new image, or None if SQL must decide."""
        values = {name: f"c{index}" for index, name in enumerate(image_columns)}
        lines, tests = [f"{format_tuple(values.values())} = image"], []
        for column in self.table.columns:
            if parameter := self.assignments.get(column.name):
                value = values[column.name]
                lines.append(f"{value} = row[{parameter.column_index}]")
                test = self.dialect.get_storage_test(column.declared_type).format(value)
                tests.append(f"({test} or {value} is None)" if column.is_nullable else test)
        lines.append(f"return {format_tuple(values.values())} if {' and '.join(tests)} else None")
        return build_function("image, row", lines, {})


def find_column_copy(putback: Putback, shared_table: SharedTable, catalog: Catalog) -> ColumnCopy | None:
    """Return the whole effect of `putback.on_update`, if it is a column copy."""
    if putback.program or putback.agreement_checks or not putback.on_update or len(putback.on_update) > 1:
        return None
    [statement] = putback.on_update
    tree = parse_statement(statement.sql, catalog.dialect)
    if catalog.dialect.has_typed_casts:
        tree = tree.transform(_remove_parameter_cast)
    clauses = {name for name, value in tree.args.items() if value}
    if not isinstance(tree, exp.Update) or clauses != {"this", "expressions", "where"}:
        return None
    table = catalog.tables.get(tree.this.name)
    parameters = {parameter.name: parameter for parameter in statement.parameters}
    condition = tree.args["where"].this.unnest()
    conditions = condition.flatten() if isinstance(condition, exp.And) else [condition]
    key = _match_equalities(conditions, parameters, is_new=False)
    assignments = _match_equalities(tree.expressions, parameters, is_new=True)
    if not (table and key and assignments) or key.keys() != set(table.primary_key):
        return None
    types = list(shared_table.columns.values())
    if any(types[each.column_index] not in ALWAYS_CANONICAL_TYPES for each in assignments.values()):
        return None  # An unchanged column must keep the spelling of its stored value.
    if not assignments.keys() <= _list_unconstrained_columns(table, catalog):
        return None
    return ColumnCopy(table, assignments, [key[name] for name in table.primary_key], catalog.dialect)


def _remove_parameter_cast(node: exp.Expr) -> exp.Expr:
    """The innermost cast of a parameter states its shared type."""
    is_parameter = isinstance(node, exp.Cast) and isinstance(node.this, exp.Placeholder)
    return node.this if is_parameter and node.is_type("bigint", "text") else node


def _match_equalities(
    nodes: Iterable[exp.Expr], parameters: dict[str, Parameter], *, is_new: bool
) -> dict[str, Parameter] | None:
    """Return the parameter of each column, if all `nodes` are `column = parameter` for distinct columns."""
    matches = {}
    for node in nodes:
        match node:
            case exp.EQ(this=exp.Column(name=column), expression=exp.Placeholder(name=name)) if (
                column not in matches and parameters[name].is_new == is_new
            ):
                matches[column] = parameters[name]
            case _:
                return None
    return matches


def _list_unconstrained_columns(table: Table, catalog: Catalog) -> set[str]:
    """Return the columns whose update can change nothing else, and can violate only NOT NULL."""
    if (
        table.triggers
        or any(column.is_generated for column in table.columns)
        or any(index.where_sql or None in index.columns for index in table.indexes)
    ):
        return set()
    constrained = {name for index in table.indexes if index.is_unique for name in index.columns}
    constrained.update(name for key in table.foreign_keys for name in key.columns)
    for child in catalog.tables.values():
        for key in child.foreign_keys:
            if key.parent_table == table.name:
                constrained.update(key.parent_columns)
    # A name that needs escaping is not a substring of a check that names it.
    checks = " ".join(table.checks).lower()
    return {
        column.name
        for column in table.columns
        if catalog.dialect.get_storage_test(column.declared_type)
        and column.name not in constrained
        and column.name.isidentifier()
        and column.name.lower() not in checks
    }
