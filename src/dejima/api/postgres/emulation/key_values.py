"""Finds the keys that a column is part of or references, and the values that a write gives them."""

from contextlib import suppress
from functools import lru_cache
from typing import Any, NamedTuple

from dejima.sql.catalog import Catalog, Table
from dejima.sql.errors import StatementError
from dejima.sql.parsing import parse_sql
from dejima.sql.tokens import fold_name
from dejima.sql.tree import exp
from dejima.transactions import Statement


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
        _get_known_values(statement, dict(zip(columns, row, strict=False)))
        for row in rows.get(parameter_name, [[]])
    ]


def list_written_rows(statement: Statement, parameter_name: str, table: Table) -> list[dict[str, Any]]:
    """Like `list_inserted_rows`, with constant defaults, and also for INSERT ... SELECT and UPDATE."""
    tree = _parse_statement(statement.sql)
    if isinstance(tree, exp.Update):
        return [_get_known_values(statement, _find_updated_row(tree))]
    if not isinstance(tree, exp.Insert):
        return [{}]
    columns = _list_insert_columns(tree) or [each.name for each in table.columns if not each.is_generated]
    defaults = {
        each.name: query.expressions[0]
        for each in table.columns
        if each.default_sql and (query := _parse_statement(f"SELECT {each.default_sql}"))
    }
    rows = _parse_inserted_rows(statement.sql)[1].get(parameter_name, [])
    if isinstance(select := tree.expression, exp.Select) and not select.is_star:
        rows = [[each.unalias() for each in select.expressions]]
    nodes = (defaults | dict(zip(columns, row, strict=False)) for row in rows)
    return [_get_known_values(statement, each) for each in nodes] or [{}]


def _find_updated_row(update: exp.Update) -> dict[str, exp.Expr]:
    """Return the expression that SET assigns to each column, or that WHERE requires it to equal."""
    if not all(isinstance(each.this, exp.Column) for each in update.expressions):
        return {}
    terms = []
    if (where := update.args.get("where")) and not any(
        isinstance(each, exp.From) for each in update.iter_expressions()
    ):
        condition = where.this.unnest()
        terms = list(condition.flatten()) if isinstance(condition, exp.And) else [condition]
    return {
        fold_name(each.this.name): each.expression
        for each in (*terms, *update.expressions)
        if isinstance(each, exp.EQ) and isinstance(each.this, exp.Column)
    }


def _get_known_values(statement: Statement, nodes: dict[str, exp.Expr]) -> dict[str, Any]:
    return {
        column: statement.parameters.get(node.name) if isinstance(node, exp.Placeholder) else node.to_py()
        for column, node in nodes.items()
        if isinstance(node, exp.Placeholder | exp.Boolean) or node.is_string or node.is_int
    }


def _list_insert_columns(insert: exp.Insert) -> list[str]:
    alias = insert.this.args.get("alias")
    return [fold_name(each.name) for each in (alias.columns if alias else insert.this.expressions)]


@lru_cache(64)
def _parse_statement(sql: str) -> exp.Expr | None:
    with suppress(StatementError, RecursionError):
        return parse_sql(sql, "sqlite")
    return None


@lru_cache(16)
def _parse_inserted_rows(sql: str) -> tuple[list[str], dict[str, list[list[exp.Expr]]]]:
    """Return the column list of an INSERT with VALUES, and the rows of each parameter."""
    with suppress(StatementError, RecursionError):
        tree = parse_sql(sql, "sqlite")
        if isinstance(tree, exp.Insert) and isinstance(tree.expression, exp.Values):
            rows: dict[str, list[list[exp.Expr]]] = {}
            for row in tree.expression.expressions:
                for placeholder in row.find_all(exp.Placeholder):
                    rows.setdefault(placeholder.name, []).append(row.expressions)
            return _list_insert_columns(tree), rows
    return [], {}
