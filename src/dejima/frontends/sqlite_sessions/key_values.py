"""Finds the keys that a column is part of or references, and the values that an INSERT gives them."""

from contextlib import suppress
from functools import lru_cache
from typing import Any, NamedTuple

from dejima.backends.sqlite.syntax import SQLITE_SYNTAX
from dejima.model.transactions import Statement
from dejima.sql.catalog import Catalog
from dejima.sql.definitions import Table
from dejima.sql.errors import StatementError
from dejima.sql.parsing import parse_sql
from dejima.sql.tokens import fold_name
from dejima.sql.tree import exp


class Key(NamedTuple):
    """A unique index that contains a target column, or the column that it references."""

    column: tuple[str, str]
    """The table and the name of that column of the index."""
    other_columns: dict[str, str]
    """By each other column of the index, the corresponding column of the target table."""
    is_referenced: bool


def list_keys(catalog: Catalog, table_name: str, column_name: str) -> list[Key]:
    """Return the keys that the column references, and then its own."""
    keys = []
    if table := catalog.tables.get(table_name):
        for key in table.foreign_keys:
            parents = dict(zip(key.columns, key.parent_columns, strict=False))
            if parent := parents.pop(column_name, None):
                others = {each: child for child, each in parents.items()}
                keys.append(Key((key.parent_table, parent), others, True))
        for index in table.indexes:
            if index.is_unique and column_name in index.columns:
                others = {each: each for each in index.columns if each and each != column_name}
                keys.append(Key((table_name, column_name), others, False))
    return keys


def list_inserted_rows(statement: Statement, parameter_name: str, table: Table) -> list[dict[str, Any]]:
    """Return each row with `parameter_name`, by column of `table`. Computed values are omitted."""
    columns, rows = _parse_inserted_rows(statement.sql)
    columns = columns or [each.name for each in table.columns if not each.is_generated]
    return [
        {
            column: statement.parameters.get(node.name) if isinstance(node, exp.Placeholder) else node.to_py()
            for column, node in zip(columns, row, strict=False)
            if isinstance(node, exp.Placeholder | exp.Boolean) or node.is_string or node.is_int
        }
        for row in rows.get(parameter_name, [[]])
    ]


@lru_cache(16)
def _parse_inserted_rows(sql: str) -> tuple[list[str], dict[str, list[list[exp.Expr]]]]:
    """Return the column list of an INSERT with VALUES, and the rows of each parameter."""
    with suppress(StatementError, RecursionError):
        tree = parse_sql(sql, SQLITE_SYNTAX)
        if isinstance(tree, exp.Insert) and isinstance(tree.expression, exp.Values):
            alias = tree.this.args.get("alias")
            columns = alias.columns if alias else tree.this.expressions
            rows: dict[str, list[list[exp.Expr]]] = {}
            for row in tree.expression.expressions:
                for placeholder in row.find_all(exp.Placeholder):
                    rows.setdefault(placeholder.name, []).append(row.expressions)
            return [fold_name(each.name) for each in columns], rows
    return [], {}
