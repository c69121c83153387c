"""Prepares the rules over a shared row's `old` and `new` for execution on every incoming change."""

from collections.abc import Callable
from functools import lru_cache
from typing import Any, NamedTuple

from msgspec import structs

from dejima.changes import Row
from dejima.config.model import ColumnType, SharedTable
from dejima.rules.codegen import build_function
from dejima.rules.putbacks.form import Parameter, Putback, RuleStatement
from dejima.rules.rows import RowGetter, build_getter
from dejima.rules.views.python import Input, translate_refutation
from dejima.sql.parsing import parse_statement
from dejima.sql.tokens import replace_parameters
from dejima.sql.tree import exp

_PYTHON_TYPES = {ColumnType.INTEGER: int, ColumnType.TEXT: str}
_POSTGRES_TYPES = {int: "bigint", str: "text"}


class _PositionalStatement(RuleStatement, frozen=True, kw_only=True):
    """Has SQLite's `?N` parameters, which need no dictionary."""

    get_values: RowGetter
    absent_row: Row

    def bind_parameters(self, old: Row | None, new: Row | None) -> Any:
        return self.get_values((old or self.absent_row) + (new or self.absent_row))


class RejectCheck(NamedTuple):
    is_refuted: Callable[[Row | None, Row | None], bool]
    """Whether (old, new) alone show that the rule does not hold. It then needs no statement and no lock."""
    statement: RuleStatement
    message: str


def _convert_statement(statement: RuleStatement, column_count: int) -> RuleStatement:
    names = [parameter.name for parameter in statement.parameters]
    indexes = (each.column_index + column_count * each.is_new for each in statement.parameters)
    return _PositionalStatement(
        replace_parameters(statement.sql, "sqlite", lambda name: f"?{names.index(name) + 1}"),
        statement.key,
        statement.parameters,
        get_values=build_getter(range(2 * column_count), indexes),
        absent_row=(None,) * column_count,
    )


def prepare_putback(putback: Putback, table: SharedTable, dialect: str) -> Putback:
    """Return an equivalent putback whose parameters are cheapest to bind."""
    if dialect != "sqlite":
        return putback
    column_count = len(table.columns)
    operations = {
        name: tuple(_convert_statement(statement, column_count) for statement in statements)
        for name in ("on_insert", "on_update", "on_delete")
        if (statements := getattr(putback, name))
    }
    reject_rules = tuple(
        structs.replace(rule, statement=_convert_statement(rule.statement, column_count))
        for rule in putback.reject_rules
    )
    return structs.replace(putback, reject_rules=reject_rules, **operations)


def compile_reject_checks(putback: Putback, table: SharedTable, dialect: str) -> tuple[RejectCheck, ...]:
    types = tuple(table.columns.values())
    return tuple(
        RejectCheck(
            _compile_refutation(rule.statement.sql, rule.statement.parameters, types, dialect),
            rule.statement,
            rule.message,
        )
        for rule in putback.reject_rules
    )


@lru_cache(256)
def _compile_refutation(
    sql: str, parameters: tuple[Parameter, ...], types: tuple[ColumnType, ...], dialect: str
) -> Callable[..., bool]:
    inputs: dict[str, Input] = {}
    for number, parameter in enumerate(parameters, 1):
        if kind := _PYTHON_TYPES.get(types[parameter.column_index]):
            source = f"{'new' if parameter.is_new else 'old'}[{parameter.column_index}]"
            inputs[parameter.name] = inputs[f"?{number}"] = (source, kind)

    def resolve_input(node: exp.Expr) -> Input | None:
        if dialect == "postgres" and isinstance(node, exp.Cast) and (found := resolve_input(node.this)):
            return found if node.to.sql(dialect).lower() == _POSTGRES_TYPES[found[1]] else None
        return inputs.get(node.name) if isinstance(node, exp.Placeholder) else None

    refutation = translate_refutation(
        parse_statement(sql, dialect).args["where"].this, resolve_input, dialect
    )
    lines = ["old, new = old or absent_row, new or absent_row", f"return {refutation}"]
    return build_function("old, new", lines, {"absent_row": (None,) * len(types)})
