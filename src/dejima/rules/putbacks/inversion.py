"""Computes a base column from the shared column that is an expression of it.

An inverse returns a preimage where one exists. Elsewhere its result is arbitrary, and the PutGet check
rejects the change.
"""

import re

from dejima.config.model import ColumnType
from dejima.rules.putbacks.policy import Policy, format_policy_line
from dejima.rules.putbacks.tables import BaseTable
from dejima.rules.views.syntax import UnsupportedViewError, parse_select
from dejima.sql.definitions import Column, is_integer_column
from dejima.sql.dialect import Dialect
from dejima.sql.expressions.source_text import render_sql
from dejima.sql.tree import exp

_IDEMPOTENT_FUNCTIONS = frozenset(
    ("abs", "coalesce", "date", "datetime", "ifnull", "json", "lower", "round", "trim", "upper")
)
"""Each result of these is its own preimage."""


def is_constant(node: exp.Expr) -> bool:
    return node.find(exp.Column, exp.Query) is None


def is_injective(node: exp.Expr) -> bool:
    """Return whether `node` reads one column and each non-NULL result has one preimage."""
    node = node.unnest()
    if isinstance(node, exp.Case):
        results = [branch.args["true"] for branch in node.args["ifs"]]
        is_simple = isinstance(node.this, exp.Column) and all(map(is_constant, node.args["ifs"]))
        return is_simple and not node.args.get("default") and len(set(results)) == len(results)
    if isinstance(node, exp.Add | exp.Sub | exp.Mul | exp.DPipe | exp.Neg):
        operands = [operand for operand in node.iter_expressions() if not is_constant(operand)]
        return len(operands) == 1 and is_injective(operands[0])
    return isinstance(node, exp.Column)


def list_matching_values(condition: exp.Expr) -> list[exp.Expr] | None:
    """Return the constants that satisfy a `condition` on one column, or None if it does not list them."""
    condition = condition.unnest()
    if isinstance(condition, exp.Column):
        return [exp.true()]
    if isinstance(condition, exp.Or):
        left, right = list_matching_values(condition.this), list_matching_values(condition.expression)
        return left + right if left and right else None
    operands = [operand.unnest() for operand in condition.iter_expressions()]
    constants = [operand for operand in operands if not isinstance(operand, exp.Column)]
    if len(constants) != len(operands) - 1 or not all(map(is_constant, constants)):
        return None
    if isinstance(condition, exp.Not):
        return [exp.false()]
    is_boolean_test = isinstance(condition, exp.Is) and not condition.args.get("negate")
    return constants if isinstance(condition, exp.EQ | exp.In) or is_boolean_test else None


def find_domain(table: BaseTable, column: Column, dialect: Dialect) -> list[exp.Expr] | None:
    """Return the values that the type or a CHECK constraint of `column` permits, if they are enumerated."""
    if column.declared_type.lower().startswith("bool"):
        return [exp.false(), exp.true()]
    for check in table.definition.checks:
        try:
            condition = parse_select(f"SELECT {check}", dialect)[0].expressions[0]
        except UnsupportedViewError:
            continue
        names = {node.name for node in condition.find_all(exp.Column)}
        if names == {column.name} and (values := list_matching_values(condition)):
            return values
    return None


def get_label(constant: exp.Expr) -> str:
    """Return `constant` as it is written in a policy."""
    return constant.name if constant.is_string else constant.sql().lower()


def get_truth_value(constant: exp.Expr) -> bool | None:
    return {"true": True, "1": True, "false": False, "0": False}.get(constant.sql().lower())


def _is_same_value(left: exp.Expr, right: exp.Expr) -> bool:
    return left == right or (get_truth_value(left) is get_truth_value(right) is not None)


class Inverter:
    """Inverts the expression that computes shared column `name` from `column` of `table`."""

    def __init__(
        self,
        name: str,
        shared_type: ColumnType,
        table: BaseTable,
        column: Column,
        dialect: Dialect,
        policy: Policy,
    ) -> None:
        self._name = name
        self._shared_type = shared_type
        self._table = table
        self._column = column
        self._dialect = dialect
        self._policy = policy
        self._is_integral = False

    def invert_output(self, output: exp.Expr, row_name: str) -> str | None:
        """Return SQL for the base value that makes `output` equal `row_name`.NAME, or None if unknown."""
        has_fractions = self._shared_type in (ColumnType.FLOAT, ColumnType.DECIMAL) or any(
            literal.is_number and not literal.is_int for literal in output.find_all(exp.Literal)
        )
        self._is_integral = is_integer_column(self._column) and not has_fractions
        sql = self._invert_node(output, f"{row_name}.{self._name}")
        needs_cast = self._dialect.needs_assignment_cast(self._column, self._shared_type)
        if sql is None or (isinstance(output.unnest(), exp.Column) and not needs_cast):
            return sql
        if isinstance(output.unnest(), exp.Column) and self._shared_type is ColumnType.BOOLEAN:
            return f"CAST({sql} AS integer)"
        if is_integer_column(self._column) and has_fractions:
            return f"CAST(round({sql}) AS bigint)"
        return self._dialect.format_typed_value(sql, self._column.declared_type)

    def _render_node(self, node: exp.Expr) -> str:
        return render_sql(node, self._dialect)

    def _invert_node(self, node: exp.Expr, result: str) -> str | None:
        match node:
            case exp.Column():
                return result
            case exp.Paren() | exp.Alias() | exp.Cast() | exp.Collate() | exp.Trim():
                return self._invert_node(node.this, result)
            case exp.Neg():
                return self._invert_node(node.this, f"(- {result})")
            case exp.Not() if isinstance(node.this.unnest(), exp.Column):
                return f"(NOT {result})"
            case exp.Add() | exp.Sub() | exp.Mul() | exp.Div() | exp.DPipe():
                return self._invert_operator(node, result)
            case exp.Anonymous():
                return self._invert_call(node.name.lower(), node.expressions, result)
            case exp.Case():
                return self._invert_case(node, result)
            case exp.Predicate() | exp.Not():
                return self._invert_predicate(node, result)
        return None

    def _invert_operator(self, node: exp.Expr, result: str) -> str | None:
        is_left = is_constant(node.expression)
        if not is_left and not is_constant(node.this):
            return None
        operand, other = (node.this, node.expression) if is_left else (node.expression, node.this)
        constant = self._render_node(other if isinstance(other, exp.Literal) else exp.paren(other))
        divide = "/" if self._is_integral else "* 1.0 /"
        match node:
            case exp.Add():
                inverse = f"{result} - {constant}"
            case exp.Sub():
                inverse = f"{result} + {constant}" if is_left else f"{constant} - {result}"
            case exp.Mul():
                inverse = f"{result} {divide} {constant}"
            case exp.Div():
                inverse = f"{result} * {constant}" if is_left else f"{constant} {divide} {result}"
            case _ if is_left:
                inverse = f"substr({result}, 1, length({result}) - length({constant}))"
            case _:
                inverse = f"substr({result}, length({constant}) + 1)"
        return self._invert_node(operand, f"({inverse})")

    def _invert_call(self, name: str, arguments: list[exp.Expr], result: str) -> str | None:
        if name in ("if", "iif") and len(arguments) == 3:
            return self._invert_case(exp.case().when(arguments[0], arguments[1]).else_(arguments[2]), result)
        if not all(map(is_constant, arguments[1:])):
            return None
        constants = [self._render_node(argument) for argument in arguments[1:]]
        if name in ("date", "datetime") and constants == ["'unixepoch'"]:
            result = f"unixepoch({result})"
        elif name == "to_timestamp" and not constants:
            result = f"EXTRACT(epoch FROM {result})"
        elif name == "nullif":
            result = f"coalesce({result}, {constants[0]})"
        elif name != "cast" and name not in _IDEMPOTENT_FUNCTIONS:
            return None
        return self._invert_node(arguments[0], result)

    def _invert_predicate(self, node: exp.Expr, result: str) -> str | None:
        if isinstance(node, exp.EQ | exp.NEQ) and isinstance(node.this, exp.Column):
            truth_value = get_truth_value(node.expression)
            has_domain = find_domain(self._table, self._column, self._dialect) is not None
            if truth_value is not None and is_integer_column(self._column) and not has_domain:
                true_value = int(truth_value == isinstance(node, exp.EQ))
                return f"CASE {result} WHEN TRUE THEN {true_value} WHEN FALSE THEN {1 - true_value} END"
        return self._invert_case(exp.case().when(node, exp.true()).else_(exp.false()), result)

    def _invert_case(self, node: exp.Case, result: str) -> str | None:
        default = (node.args.get("default") or exp.null()).unnest()
        outputs = [branch.args["true"] for branch in node.args["ifs"]]
        if not all(map(is_constant, outputs)) or not (
            is_constant(default) or isinstance(default, exp.Column)
        ):
            return None
        clauses = [
            f"WHEN {self._render_node(output)} THEN {self._render_node(stored)}"
            for output, candidates in self._list_preimages(node, default).items()
            if is_constant(output) and not isinstance(output, exp.Null)
            if (stored := self._select_representative(output, candidates))
        ]
        otherwise = f" ELSE {result}" if isinstance(default, exp.Column) else ""
        return f"CASE {result} {' '.join(clauses)}{otherwise} END" if clauses else None

    def _list_preimages(self, node: exp.Case, default: exp.Expr) -> dict[exp.Expr, list[exp.Expr]]:
        """Return the stored values that are known to produce each result of `node`."""
        preimages: dict[exp.Expr, list[exp.Expr]] = {}
        remaining = find_domain(self._table, self._column, self._dialect) or []
        for branch in node.args["ifs"]:
            values = list_matching_values(node.this.eq(branch.this) if node.this else branch.this) or []
            preimages.setdefault(branch.args["true"], []).extend(values)
            remaining = [
                item for item in remaining if values and not any(_is_same_value(item, v) for v in values)
            ]
        preimages.setdefault(default, []).extend(remaining)
        return preimages

    def _select_representative(self, output: exp.Expr, candidates: list[exp.Expr]) -> exp.Expr | None:
        name = f"representative.{self._name}.{get_label(output)}"
        subject = f"a change of {self._name} to {self._render_node(output)}"
        if candidates:
            by_label = {get_label(candidate): candidate for candidate in candidates}
            choices = {
                label: f"store {value.sql()} in {self._column.name}" for label, value in by_label.items()
            }
            default = next(iter(choices)) if len(choices) == 1 else None
            return by_label[self._policy.select_choice(name, subject, choices, default)]
        value = self._policy.get_value(name)
        if value is None:
            line = format_policy_line(name, "VALUE")
            self._policy.add_note(
                f"{subject} is rejected. To store a value in {self._column.name}, add:\n    {line}"
            )
            return None
        is_text = re.search("char|clob|text", self._column.declared_type.lower())
        is_number = not is_text and re.fullmatch(r"-?\d+(\.\d+)?", value, re.ASCII)
        return exp.Literal.number(value) if is_number else exp.Literal.string(value)
