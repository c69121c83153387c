"""Checks a request after the putback of another share has written some of its changes."""

from collections.abc import Iterable, Iterator, Mapping
from contextvars import ContextVar
from itertools import product

from dejima.model.changes import Row
from dejima.rules.datalog.lookups import Context
from dejima.rules.datalog.overlays import Overlay, PreviousState, RowCounts, create_previous_context
from dejima.rules.datalog.private_columns import Column, iterate_read_columns, project_row_counts
from dejima.rules.datalog.program import Program, Rule
from dejima.rules.datalog.sources import Indexes
from dejima.rules.putbacks.form import Execute

_Request = tuple[set[Row], set[Row]]
"""The removed and the added rows."""
_accepted_requests: ContextVar[Mapping["RequestChecker", _Request | None]] = ContextVar("accepted_requests")
"""The last request that each putback has checked in the current step. Concurrent trials have their own."""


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
        program = previous.program
        self._view = view = program.view.name
        requested, columns = Overlay(previous, [view], empty_predicates), previous.list_other_columns(view)
        self._checks = {rule: requested.compile_rule_difference([rule], True) for rule in rules}
        self._find_by_key = previous.get_lookup(view, view_key, columns).find_rows
        self._view_sources = {name for name in program.sources if view in program.find_dependents([name])}
        self._sources = previous.sources
        self._read_columns = set(iterate_read_columns(program, program.rules[view]))
        self._shown_columns = set(iterate_read_columns(program, program.rules[view], has_filters=False))
        self._private_column_rules = {
            rule
            for rule in rules
            for column in iterate_read_columns(program, [rule])
            if column[0] in self._view_sources and column not in self._read_columns
        }

    def record_request(self, request: _Request | None) -> None:
        _accepted_requests.set({**_accepted_requests.get({}), self: request})

    def find_violation(
        self,
        rows_by_key: Mapping[Row, Row | None],
        row_counts: RowCounts,
        shared_columns: set[tuple[str, str]],
        shared_tables: set[str],
        execute: Execute,
    ) -> Rule | None:
        """Return a constraint that the requested `rows_by_key` violate on the state before `row_counts`.

        The request may rely on the new rows of the `shared_tables`, or on the new values of the
        `shared_columns` that the view omits, if those leave its own rows unchanged.
        """
        context = create_previous_context(row_counts, execute)
        old_rows, new_rows = self._read_rows(rows_by_key, context), set(filter(None, rows_by_key.values()))
        if (old_rows - new_rows, new_rows - old_rows) == _accepted_requests.get({}).get(self):
            return None
        if not (violated_rules := self._list_violations(self._checks, old_rows, new_rows, context)):
            return None
        unshared_columns = {
            (name, index)
            for name, source in self._sources.items()
            for index, column in enumerate(source.columns)
            if (name.lower(), column.lower()) not in shared_columns
        }
        column_sets = None, self._read_columns | unshared_columns, self._shown_columns | unshared_columns
        unshared_counts = {name: row_counts[name] for name in row_counts if name.lower() not in shared_tables}
        for columns, names in product(column_sets, self._iterate_reverted_sources(row_counts)):
            counts = {name: row_counts[name] for name in names} | unshared_counts
            context = create_previous_context(
                self._project_counts(counts, columns) if columns else counts, execute
            )
            if self._read_rows(rows_by_key, context) != old_rows:
                continue
            rules = self._list_violations(self._checks, old_rows, new_rows, context)
            if rules and columns and self._private_column_rules.issuperset(rules):
                counts = self._project_counts(counts, columns, keeps_insertions=True)
                context = create_previous_context(counts, execute)
                rules = self._list_violations(rules, self._read_rows(rows_by_key, context), new_rows, context)
            if not rules:
                return None
        return violated_rules[0]

    def _project_counts(
        self, row_counts: RowCounts, columns: set[Column], *, keeps_insertions: bool = False
    ) -> RowCounts:
        return {
            name: project_row_counts(self._sources[name], counts, columns, keeps_insertions=keeps_insertions)
            for name, counts in row_counts.items()
        }

    def _iterate_reverted_sources(self, row_counts: RowCounts) -> Iterator[list[str]]:
        yield (names := [name for name in row_counts if name in self._view_sources])
        yield from ([name] for name in names if len(names) > 1)

    def _read_rows(self, rows_by_key: Mapping[Row, Row | None], context: Context) -> set[Row]:
        return {row for key in rows_by_key for row in self._find_by_key(context, key)}

    def _list_violations(
        self, rules: Iterable[Rule], old_rows: set[Row], new_rows: set[Row], context: Context
    ) -> list[Rule]:
        context.patches[self._view, False] = old_rows - new_rows
        context.patches[self._view, True] = new_rows - old_rows
        return [rule for rule in rules if self._checks[rule].get_rows(context)]
