"""Evaluates predicates on the stored rows, top-down and on demand."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache
from statistics import fmean
from typing import Any

from dejima.model.changes import Row
from dejima.rules.datalog.implication import detects_requested_change
from dejima.rules.datalog.joins import GetLookup, JoinPlan
from dejima.rules.datalog.lookups import (
    Context,
    Lookup,
    compile_table_lookup,
    has_rows,
)
from dejima.rules.datalog.program import Atom, Expression, Program, Rule
from dejima.rules.datalog.sources import Indexes, SourceTable
from dejima.rules.putbacks.form import create_rejection
from dejima.rules.rows import build_index_getter

_AGGREGATES: dict[str, Callable[[list[Any]], Any]] = {"MAX": max, "MIN": min, "SUM": sum, "AVG": fmean}


def _compute_aggregate(function: str, column: Iterable[Any], rejects_overflow: bool) -> Any:
    values = [value for value in column if value is not None]
    try:
        result = len(values) if function == "COUNT" else _AGGREGATES[function](values) if values else None
    except OverflowError:
        result = math.inf
    if rejects_overflow and values and function in ("SUM", "AVG") and _is_overflow(result):
        raise create_rejection("invalid_value", f"{function} in a Datalog rule overflows 64 bits")
    return result


def _is_overflow(number: Any) -> bool:
    return not (-(2**63) <= number < 2**63 if isinstance(number, int) else math.isfinite(number))


class State:
    """The sources have their stored rows, and the view is get of them."""

    _rejects_overflow = True

    def __init__(self, program: Program, sources: dict[str, SourceTable]) -> None:
        self.program = program
        self.sources = sources
        self.get_lookup: GetLookup = cache(self._compile_lookup)
        self._view_dependents = program.find_dependents([program.view.name])

    def compile_join(
        self, rule: Rule, inputs: Sequence[Expression], outputs: Indexes, satisfied_atom: Atom | None = None
    ) -> JoinPlan:
        nodes = build_index_getter(outputs)(rule.head.arguments)
        null_matching = self._view_dependents if self._matches_null(rule) else set()
        return JoinPlan(rule.body, inputs, nodes, self.get_lookup, null_matching, satisfied_atom)

    def _matches_null(self, _rule: Rule, /) -> bool:
        """Return whether `not view(...)` finds a row with NULL, which would otherwise count as deleted."""
        return True

    def list_other_columns(self, predicate: str, columns: Indexes = ()) -> Indexes:
        return tuple(index for index in range(len(self.program.types[predicate])) if index not in columns)

    def _compile_lookup(self, predicate: str, bound: Indexes, outputs: Indexes) -> Lookup:
        if predicate in self.sources:
            return compile_table_lookup(self.sources[predicate], bound, outputs)
        if predicate in self.program.aggregations:
            return self._compile_aggregation(predicate, bound, outputs)
        plans = [
            self.compile_join(rule, build_index_getter(bound)(rule.head.arguments), outputs)
            for rule in self.program.rules[predicate]
        ]

        def find_rows(context: Context, values: Row) -> Iterator[Row]:
            seen = set()
            for plan in plans:
                for row in plan.run_plan(context, (values,)):
                    if row not in seen:
                        seen.add(row)
                        yield row

        def test_existence(context: Context, values: Row) -> Iterable[Row]:
            rows: list[Row] | None = context.cache.get((find_rows, values))
            if rows is None:
                rows = context.cache[find_rows, values] = [()] if has_rows(find_rows(context, values)) else []
            return rows

        return Lookup(
            find_rows if outputs else test_existence,
            sum(plan.cost for plan in plans),
            sum(plan.row_count for plan in plans),
            frozenset().union(*(plan.reads for plan in plans)),
        )

    def _compile_aggregation(self, predicate: str, bound: Indexes, outputs: Indexes) -> Lookup:
        aggregation = self.program.aggregations[predicate]
        width, member = aggregation.group_width, aggregation.predicate
        group_columns = tuple(index for index in bound if index < width)
        members = self.get_lookup(member, group_columns, self.list_other_columns(member))
        get_group_values = build_index_getter(list(map(bound.index, group_columns)))
        get_bound, get_outputs = build_index_getter(bound), build_index_getter(outputs)

        def find_rows(context: Context, values: Row) -> Iterable[Row]:
            groups: dict[Row, list[Row]] = {}
            for row in members.find_rows(context, get_group_values(values)):
                groups.setdefault(row[:width], []).append(row)
            results = (
                (
                    *group,
                    *(
                        _compute_aggregate(name, (row[i] for row in rows), self._rejects_overflow)
                        for name, i in aggregation.functions
                    ),
                )
                for group, rows in groups.items()
            )
            return dict.fromkeys(get_outputs(row) for row in results if get_bound(row) == values)

        return members._replace(find_rows=find_rows)


class ResultState(State):
    """The stored rows after a transaction, as constraints read them."""

    def _matches_null(self, rule: Rule, /) -> bool:
        """NULL joins nothing, except in a rule that detects a requested change."""
        return any(atom.is_negated and atom.predicate in self._view_dependents for atom in rule.atoms) and (
            rule.head.predicate[0] in "+-" or detects_requested_change(rule.body, self.program)
        )
