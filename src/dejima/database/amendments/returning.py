"""Evaluates a client's RETURNING clause again for the rows that another member has amended."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from msgspec import structs

from dejima.changes import Row
from dejima.database.amendments.rounds import RoundRunner
from dejima.database.backend import Operation
from dejima.database.execution import SqlExecutor
from dejima.database.interface import Accepted, ReturningWrite
from dejima.database.shares import SharedView
from dejima.database.waiting import yield_if_due
from dejima.rules.rows import build_getter
from dejima.sql.catalog import format_parameter
from dejima.sql.repeatability import has_constant_result
from dejima.sql.templates import Template
from dejima.sql.text import quote_name, quote_table
from dejima.sql.tokens import Tokens
from dejima.sql.tree import exp, get_target
from dejima.transactions import Statement, StatementResult


class _Target(NamedTuple):
    """The base table or the shared table that a statement writes."""

    types: dict[str, str]
    """By the name of each column that `*` stands for."""
    image_columns: Sequence[str]
    key_columns: Sequence[str]
    amended_rows: dict[Row, tuple[Row, Row]]
    """By key, the image after the client's statements and the final one."""


class _Item(NamedTuple):
    sql: str
    columns: frozenset[str]
    """Empty unless its value follows from these columns of the target alone."""


def amend_result(
    write: ReturningWrite,
    result: Accepted,
    rounds: RoundRunner,
    views: dict[str, SharedView],
    executor: SqlExecutor,
) -> StatementResult:
    """Return `write.result` with the amended values of the step with `result`. `views` is by SQL name."""
    template, parameters = executor.compile_client_statement(write.statement)
    name, dialect = template.target or "", executor.backend.catalog.dialect
    target = _describe_view(views[name], rounds) if name in views else _describe_table(name, result, executor)
    items = list(_iterate_items(template, target, dialect)) if target.amended_rows else []
    if len(items) != len(write.result.columns):
        return write.result
    source = f"{quote_table(name, dialect)} AS {quote_name(get_target(template.expression).alias_or_name)}"
    parameter_names = [f"dejima_key_{index}" for index in range(len(target.key_columns))]
    condition = " AND ".join(
        f"{quote_name(column)} = {format_parameter(f':{parameter}', target.types.get(column, ''), dialect)}"
        for column, parameter in zip(target.key_columns, parameter_names, strict=True)
    )
    get_key, rows = build_getter(target.image_columns, target.key_columns), write.result.rows.copy()
    operations = result.client_operations[slice(*write.operation_range)]
    images = write.view_rows or [new for table, _, new in operations if table == name and new]
    for row_index, image in _match_rows(rows, {get_key(each): each for each in images}, items, target):
        yield_if_due()
        client_image, final_image = target.amended_rows.get(get_key(image), (image, image))
        amended_columns = _find_changed_columns(target, client_image, final_image)
        rewritten_columns = _find_changed_columns(target, image, client_image)  # By a later statement.
        expressions = {
            index: item.sql
            for index, item in enumerate(items)
            if item.columns & amended_columns and not item.columns & rewritten_columns
        }
        if expressions:
            sql = f"SELECT {', '.join(expressions.values())} FROM {source} WHERE {condition}"
            key = dict(zip(parameter_names, get_key(final_image), strict=True))
            for values in executor.execute_statement(Statement(sql, parameters | key))[0].rows:
                replacements = dict(zip(expressions, values, strict=True))
                rows[row_index] = tuple(replacements.get(*each) for each in enumerate(rows[row_index]))
    return structs.replace(write.result, rows=rows)


def _find_changed_columns(target: _Target, old: Row, new: Row) -> set[str]:
    return {name for name, left, right in zip(target.image_columns, old, new, strict=True) if left != right}


def _describe_view(view: SharedView, rounds: RoundRunner) -> _Target:
    amended_rows = {}
    for row in rounds.iterate_rows():
        if row.view is view and row.current and row.authors:
            client_image = tuple(row.replaced_values.get(*each) for each in enumerate(row.current))
            amended_rows[row.key] = client_image, row.current
    return _Target(
        dict.fromkeys(view.plan.columns, ""), view.plan.columns, view.shared_table.key, amended_rows
    )


def _describe_table(name: str, result: Accepted, executor: SqlExecutor) -> _Target:
    layout = executor.backend.layouts[name]
    get_key = build_getter(layout.columns, layout.identity)
    amended_rows: dict[Row, tuple[Row, Row]] = {}
    operations: list[Operation] = result.operations[len(result.client_operations) :]
    for table, old, new in operations if layout.identity else ():
        if table == name and old and new:
            amended_rows[get_key(old)] = amended_rows.get(get_key(old), (old,))[0], new
    types = {column.name: column.declared_type for column in executor.backend.catalog.tables[name].columns}
    return _Target(types, layout.columns, layout.identity, amended_rows)


def _iterate_items(template: Template, target: _Target, dialect: str) -> Iterator[_Item]:
    """Yield an item for each result column, unless a `*` also covers another table."""
    if (clause := template.expression.args.get("returning")) is None:
        return
    tokens, alias = Tokens(template.sql, dialect), get_target(template.expression).alias_or_name
    separators = [tokens.find_token(0, "returning")]
    for _ in clause.expressions:
        separators.append(tokens.find_token(separators[-1] + 1, ","))
    if tokens[separators[-1]] == ",":  # An array constructor has commas outside parentheses.
        return
    for node, (start, stop) in zip(clause.expressions, pairwise(separators), strict=True):
        references, sql = list(node.find_all(exp.Column)), tokens.get_text(start + 1, stop)
        if node.find(exp.Query) or any(each.table not in ("", alias) for each in references):
            yield _Item(sql, frozenset())
        elif node.is_star:
            yield from (_Item(quote_name(name), frozenset([name])) for name in target.types)
        elif isinstance(column := node.unalias(), exp.Column):
            yield _Item(quote_name(column.name), frozenset([column.name]))
        else:
            names = frozenset(each.name for each in references)
            is_repeatable = names <= target.types.keys() and has_constant_result(Tokens(sql, dialect))
            yield _Item(sql, names if is_repeatable else frozenset())


def _match_rows(
    rows: list[Row], images: dict[Row, Row], items: list[_Item], target: _Target
) -> list[tuple[int, Row]]:
    """Pair the index of each result row with its image, by a returned key or else by the order of writing."""
    expressions, key_expressions = [item.sql for item in items], list(map(quote_name, target.key_columns))
    if set(key_expressions) <= set(expressions):
        keys = map(build_getter(expressions, key_expressions), rows)
        if pairs := [(index, images[key]) for index, key in enumerate(keys) if key in images]:
            return pairs
    return list(enumerate(images.values())) if len(images) == len(rows) else []
