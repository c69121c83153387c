"""A naive whole-state evaluator of the rules as they are written. It shares no code with the engine's."""

import operator
from fractions import Fraction
from statistics import fmean
from typing import Any

from dejima.model.changes import Row
from dejima.rules.datalog.loading import load_program, parse_program
from dejima.rules.datalog.program import (
    Atom,
    Comparison,
    Constant,
    Expression,
    Operation,
    Rule,
    Variable,
    iterate_assignments,
)

Tables = dict[str, set[Row]]
_Bindings = dict[Expression, Any]

_AGGREGATES = {"MAX": max, "MIN": min, "SUM": sum, "AVG": fmean, "COUNT": len}
_OPERATORS = {
    "+": operator.add,
    "-": operator.sub,
    "*": operator.mul,
    "^": lambda left, right: f"{left}{right}",
    "/": lambda left, right: type(left * right)(Fraction(left) / Fraction(right)) if right else None,
    "=": operator.eq,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}


def _evaluate_expression(node: Expression | Comparison, bindings: _Bindings) -> Any:
    if isinstance(node, Operation | Comparison):
        operands = [_evaluate_expression(side, bindings) for side in (node.left, node.right)]
        return None if None in operands else _OPERATORS[node.operator](*operands)
    return node.value if isinstance(node, Constant) else bindings[node]


def _match_rows(atom: Atom, rows: set[Row], bindings: _Bindings) -> list[_Bindings]:
    matches = []
    for row in rows:
        extended = dict(bindings)
        if all(
            value == (extended.setdefault(node, value) if isinstance(node, Variable) else node.value)
            for node, value in zip(atom.arguments, row, strict=True)
            if node
        ):
            matches.append(extended)
    return matches


class Reference:
    """`tables` holds the sources and, if given, the requested view. Other predicates are added on demand."""

    def __init__(self, text: str) -> None:
        self.program = program = parse_program(text)
        self.view = program.view.name
        program.rules.setdefault(self.view, load_program(text).rules[self.view])

    def _evaluate_predicate(self, name: str, tables: Tables) -> set[Row]:
        if name in tables:
            return tables[name]
        if aggregation := self.program.aggregations.get(name):
            groups: dict[Row, list[Row]] = {}
            for row in self._evaluate_predicate(aggregation.predicate, tables):
                groups.setdefault(row[: aggregation.group_width], []).append(row)
            tables[name] = {
                (
                    *group,
                    *(
                        _AGGREGATES[function]([row[i] for row in rows])
                        for function, i in aggregation.functions
                    ),
                )
                for group, rows in groups.items()
            }
        else:
            tables[name] = {
                row for rule in self.program.rules[name] for row in self._evaluate_rule(rule, tables)
            }
        return tables[name]

    def _evaluate_rule(self, rule: Rule, tables: Tables) -> list[Row]:
        solutions: list[_Bindings] = [{}]
        for atom in (atom for atom in rule.atoms if not atom.is_negated):
            rows = self._evaluate_predicate(atom.predicate, tables)
            solutions = [match for bindings in solutions for match in _match_rows(atom, rows, bindings)]
        for bindings in solutions:
            for variable, value in iterate_assignments(rule.body, bindings):
                bindings[variable] = _evaluate_expression(value, bindings)
        for literal in rule.body:
            if isinstance(literal, Comparison):
                solutions = [bindings for bindings in solutions if _evaluate_expression(literal, bindings)]
            elif literal.is_negated:
                rows = self._evaluate_predicate(literal.predicate, tables)
                solutions = [bindings for bindings in solutions if not _match_rows(literal, rows, bindings)]
        return [
            tuple(_evaluate_expression(node, bindings) for node in rule.head.arguments)
            for bindings in solutions
        ]

    def compute_view(self, sources: Tables) -> set[Row]:
        return self._evaluate_predicate(self.view, dict(sources))

    def count_violations(self, tables: Tables) -> int:
        tables = dict(tables)
        return sum(len(self._evaluate_rule(rule, tables)) for rule in self.program.constraints)

    def put_view(self, sources: Tables, view: set[Row]) -> Tables | None:
        """Return the new sources, or None if the request or its result violates a constraint."""
        tables = sources | {self.view: view}
        if self.count_violations(tables):
            return None
        result = {
            name: rows - self._evaluate_predicate(f"-{name}", tables)
            | self._evaluate_predicate(f"+{name}", tables)
            for name, rows in sources.items()
        }
        return None if self.count_violations(result) else result
