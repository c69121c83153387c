"""Checks a request after the putback of another share has written some of its changes."""

from collections.abc import Iterator, Mapping

from dejima.changes import Row
from dejima.rules.datalog.lookups import Context
from dejima.rules.datalog.overlays import Overlay, PreviousState, RowCounts, create_previous_context
from dejima.rules.datalog.program import Program, Rule
from dejima.rules.datalog.sources import Indexes
from dejima.rules.putbacks.form import Execute


def list_request_constraints(program: Program) -> list[Rule]:
    """Return the constraints that compare the view with a source. The result check implies all others."""
    view, source_readers = program.view.name, set(program.sources)
    for predicate in program.types:
        if predicate != view and not source_readers.isdisjoint(program.list_inputs(predicate)):
            source_readers.add(predicate)
    sides = source_readers, program.find_dependents([view])
    return [
        rule
        for rule in program.constraints
        if all(any(atom.predicate in side for atom in rule.atoms) for side in sides)
    ]


class RequestChecker:
    def __init__(
        self, rules: list[Rule], previous: PreviousState, view_key: Indexes, empty_predicates: set[str]
    ) -> None:
        self.accepted_request: tuple[set[Row], set[Row]] | None = None
        """The removed and the added rows of the last request that the putback has checked in this step."""
        program = previous.program
        self._view = view = program.view.name
        requested, columns = Overlay(previous, [view], empty_predicates), previous.list_other_columns(view)
        self._checks = [(rule, requested.compile_rule_difference([rule], True)) for rule in rules]
        self._find_by_key = previous.get_lookup(view, view_key, columns).find_rows
        self._view_sources = {name for name in program.sources if view in program.find_dependents([name])}

    def find_violation(
        self, rows_by_key: Mapping[Row, Row | None], row_counts: RowCounts, execute: Execute
    ) -> Rule | None:
        """Return a constraint that the requested `rows_by_key` violate on the state before `row_counts`.

        The request may rely on the new rows of a source if those leave its own rows unchanged.
        """
        context = create_previous_context(row_counts, execute)
        old_rows, new_rows = self._read_rows(rows_by_key, context), set(filter(None, rows_by_key.values()))
        request = old_rows - new_rows, new_rows - old_rows
        if request == self.accepted_request or not (rule := self._run_checks(request, context)):
            return None
        for names in self._iterate_reverted_sources(row_counts):
            context = create_previous_context({name: row_counts[name] for name in names}, execute)
            if self._read_rows(rows_by_key, context) == old_rows and not self._run_checks(request, context):
                return None
        return rule

    def _iterate_reverted_sources(self, row_counts: RowCounts) -> Iterator[list[str]]:
        yield (names := [name for name in row_counts if name in self._view_sources])
        yield from ([name] for name in names if len(names) > 1)

    def _read_rows(self, rows_by_key: Mapping[Row, Row | None], context: Context) -> set[Row]:
        return {row for key in rows_by_key for row in self._find_by_key(context, key)}

    def _run_checks(self, request: tuple[set[Row], set[Row]], context: Context) -> Rule | None:
        context.patches[self._view, False], context.patches[self._view, True] = request
        return next((rule for rule, violations in self._checks if violations.get_rows(context)), None)
