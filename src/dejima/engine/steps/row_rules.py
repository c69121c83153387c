"""Prepares the rules over a shared row's `old` and `new` for execution on every incoming change."""

import math
from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any, NamedTuple

from msgspec import structs

from dejima.config.model import ColumnType, SharedTable
from dejima.model.changes import Row
from dejima.rules.putbacks.form import Parameter, Putback, RuleStatement
from dejima.rules.rows import RowGetter, build_getter
from dejima.sql.dialect import Dialect
from dejima.sql.expressions.conversion import OPAQUE, TermConverter, TypedTerm
from dejima.sql.expressions.operators import UndefinedResultError
from dejima.sql.expressions.terms import Term, compile_term, find_columns
from dejima.sql.parsing import parse_statement
from dejima.sql.tree import exp

_VALUE_TYPES = (ColumnType.INTEGER, ColumnType.TEXT, ColumnType.BOOLEAN)
_UPDATE_CACHE_SIZE = 256


class _PreparedStatement(RuleStatement, frozen=True, kw_only=True):
    get_values: RowGetter
    absent_row: Row
    names: tuple[str, ...] | None
    """None if `sql` has positional parameters, which need no dictionary."""

    def bind_parameters(self, old: Row | None, new: Row | None) -> Any:
        values = self.get_values((old or self.absent_row) + (new or self.absent_row))
        return values if self.names is None else dict(zip(self.names, values, strict=True))


class RejectCheck(NamedTuple):
    is_refuted: Callable[[Row | None, Row | None], bool]
    """Whether (old, new) alone show that the rule does not hold. It then needs no statement and no lock."""
    statement: RuleStatement
    message: str


def _prepare_statement(
    statement: RuleStatement, types: tuple[ColumnType, ...], dialect: Dialect
) -> RuleStatement:
    parameter_types = {each.name: types[each.column_index] for each in statement.parameters}
    sql, is_positional = dialect.prepare_rule(statement.sql, parameter_types)
    column_count = len(types)
    indexes = (each.column_index + column_count * each.is_new for each in statement.parameters)
    return _PreparedStatement(
        sql,
        statement.key,
        statement.parameters,
        get_values=build_getter(range(2 * column_count), indexes),
        absent_row=(None,) * column_count,
        names=None if is_positional else tuple(parameter_types),
    )


def prepare_putback(putback: Putback, table: SharedTable, dialect: Dialect) -> Putback:
    """Return an equivalent putback whose statements are cheapest to select and to bind."""
    prepare = partial(_prepare_statement, types=tuple(table.columns.values()), dialect=dialect)
    fields: dict[str, Any] = {
        name: tuple(map(prepare, statements))
        for name in ("on_insert", "on_update", "on_delete")
        if (statements := getattr(putback, name))
    }
    if narrow_update := putback.narrow_update:
        fields["narrow_update"] = lru_cache(_UPDATE_CACHE_SIZE)(
            lambda are_changed: tuple(map(prepare, narrow_update(are_changed)))
        )
    rules = tuple(structs.replace(rule, statement=prepare(rule.statement)) for rule in putback.reject_rules)
    return structs.replace(putback, reject_rules=rules, **fields)


def compile_reject_checks(
    putback: Putback, table: SharedTable, dialect: Dialect, *, are_preconditions: bool
) -> tuple[RejectCheck, ...]:
    types = tuple(table.columns.values())
    return tuple(
        _compile_reject_check(structs.replace(rule.statement, key=""), rule.message, types, dialect)
        for rule in putback.reject_rules
        if rule.is_precondition == are_preconditions
    )


@lru_cache(256)
def _compile_reject_check(
    statement: RuleStatement, message: str, types: tuple[ColumnType, ...], dialect: Dialect
) -> RejectCheck:
    """Equal rules of different shares get one check, so that a step can recognize a repetition."""
    is_refuted = _compile_refutation(statement.sql, statement.parameters, types, dialect)
    return RejectCheck(is_refuted, _prepare_statement(statement, types, dialect), message)


def _compile_refutation(
    sql: str, parameters: tuple[Parameter, ...], types: tuple[ColumnType, ...], dialect: Dialect
) -> Callable[..., bool]:
    inputs: dict[str, TypedTerm] = {}
    for parameter in parameters:
        column_type = types[parameter.column_index]
        term: Term = ("parameter", parameter.column_index + len(types) * parameter.is_new)
        value_type = column_type.value if column_type in _VALUE_TYPES else OPAQUE
        if column_type is ColumnType.DECIMAL and dialect.has_decimal_type:
            term, value_type = ("numeric", term), "numeric"
        inputs[parameter.name] = TypedTerm(term, value_type)

    def resolve_input(node: exp.Expr) -> TypedTerm | None:
        if dialect.has_typed_casts and isinstance(node, exp.Cast):
            node = node.this  # The innermost cast of a parameter states its shared type.
        return inputs[node.name] if isinstance(node, exp.Placeholder) else None

    condition = parse_statement(sql, dialect).args["where"].this
    may_hold = compile_term(_relax_condition(condition, TermConverter(dialect, resolve_input)), {}, math.inf)
    absent_row = (None,) * len(types)

    def is_refuted(old: Row | None, new: Row | None) -> bool:
        try:
            return not may_hold((), (old or absent_row) + (new or absent_row))
        except UndefinedResultError:
            return False

    return is_refuted


def _relax_condition(condition: exp.Expr, converter: TermConverter) -> Term:
    """Return a term that is true whenever `condition` is, whatever the tables hold."""
    if isinstance(condition, exp.Paren):
        return _relax_condition(condition.this, converter)
    if isinstance(condition, exp.And | exp.Or):
        operands = (_relax_condition(operand, converter) for operand in condition.flatten(unnest=False))
        return ("all" if isinstance(condition, exp.And) else "any", *operands)
    term = converter.convert_node(condition)
    return ("constant", True) if find_columns(term) else ("boolean", term)
