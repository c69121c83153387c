"""Runs a putback on a real database and decides whether it has violated a law."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace
from typing import Any

from msgspec import Struct, structs

from dejima.engine.interface import PUTBACK_MISMATCH
from dejima.engine.refusals import StepError
from dejima.engine.shares import SharedView
from dejima.model.changes import Row
from dejima.model.transactions import RefusalError
from dejima.proofs.obligations import GET_PUT, PUT_GET, DatalogObligation, Obligation, SqlObligation
from dejima.proofs.sandbox import Sandbox
from dejima.proofs.scenarios import Scenario, Tables
from dejima.rules.datalog.program import FALSE_PREDICATE, Atom, Constant, Rule
from dejima.rules.datalog.putback import DatalogPutback
from dejima.rules.datalog.sources import SourceTable
from dejima.rules.datalog.view_sql import ViewRenderer
from dejima.rules.putbacks.form import Change

ViewRows = dict[Row, Row]
"""Canonical rows by key."""


class Counterexample(Struct):
    """What a real database held and returned."""

    law: str
    cause: str
    tables_before: dict[str, list[Row]]
    view_before: list[Row]
    requested_view: list[Row]
    tables_after: dict[str, list[Row]] = {}
    view_after: list[Row] | None = None
    needs_witness: bool = False
    """It counts only if some database's view can show the requested row."""


def _is_rounded(actual: Any, expected: Any) -> bool:
    return (
        type(actual) is float
        and type(expected) in (int, float)
        and math.isclose(actual, expected, rel_tol=1e-6)
    )


def _is_approximation(actual: Row, expected: Row) -> bool:
    """Return whether the rows differ, but only by floating-point rounding or by overflow."""
    differences = [pair for pair in zip(actual, expected, strict=True) if pair[0] != pair[1]]
    return bool(differences) and all(
        _is_rounded(value, other) or (type(value) is float and abs(value) >= 2**53)
        for value, other in differences
    )


class Replayer:
    def __init__(self, sandbox: Sandbox, view: SharedView, obligation: Obligation) -> None:
        self._sandbox = sandbox
        self._view = view
        self._obligation = obligation
        self._predicate_queries = (
            _render_predicates(obligation) if isinstance(obligation, DatalogObligation) else {}
        )

    @contextmanager
    def open_database(self, tables: Tables) -> Iterator[ViewRows]:
        """Load `tables` and yield the view. Raise `StepError` if a peer could not be in that state."""
        with self._sandbox.load_tables(tables):
            raw_rows = self._sandbox.execute_sql(self._view.plan.scan_sql)
            rows = dict(map(self._view.convert_row, raw_rows))
            if len(rows) < len(raw_rows) or self._evaluate_predicate(FALSE_PREDICATE):
                raise StepError("constraint_violation", "the database violates a constraint of the share")
            yield rows

    def read_view(self, tables: Tables) -> ViewRows | None:
        """Return None if a peer could not be in the state `tables`."""
        with suppress(StepError), self.open_database(tables) as rows:
            return rows
        return None

    def _evaluate_predicate(self, name: str) -> set[Row]:
        sql = self._predicate_queries.get(name)
        return set(self._sandbox.execute_sql(sql)) if sql else set()

    def run_putback(self, before: ViewRows, requested: ViewRows) -> Counterexample | None:
        """Request a view in the open database, then undo it. A rejection raises `StepError`."""
        tables = self._sandbox.read_tables()
        result = Counterexample(PUT_GET, "", tables, list(before.values()), list(requested.values()))
        if self._obligation.rule == GET_PUT:
            result.law, result.cause = GET_PUT, self._find_spurious_write()
            return result if result.cause else None
        keys = [key for key in before | requested if before.get(key) != requested.get(key)]
        with self._sandbox.undo_writes():
            try:
                self._apply_changes([(before.get(key), requested.get(key)) for key in keys])
            except RefusalError as error:
                raise StepError(error.refusal.code, error.refusal.message) from None
            result.view_after = list(
                map(self._convert_row, self._sandbox.execute_sql(self._view.plan.scan_sql))
            )
            self._compare_views(result, keys)
            if result.cause:
                result.tables_after = self._sandbox.read_tables()
        return result if result.cause else None

    def _apply_changes(self, changes: Sequence[Change]) -> None:
        self._view.putback.check_reject_rules(changes, self._sandbox.execute_sql, are_preconditions=True)
        if isinstance(program := self._view.putback.program, DatalogPutback):
            program.apply_changes(changes, self._sandbox.execute_sql, checks_view=False)
        else:
            self._view.putback.apply_changes(changes, self._sandbox.execute_sql)
        self._sandbox.check_deferred_constraints()
        self._view.putback.check_reject_rules(changes, self._sandbox.execute_sql, are_preconditions=False)
        if self._evaluate_predicate(FALSE_PREDICATE):
            raise StepError("constraint_violation", "the result violates a constraint of the share")

    def _convert_row(self, raw_row: Row) -> Row:
        """Return the canonical row, or `raw_row` if it has none."""
        with suppress(StepError):
            return self._view.convert_row(raw_row)[1]
        return raw_row

    def _compare_views(self, result: Counterexample, keys: Sequence[Row]) -> None:
        """Set the cause of `result`, unless the view is as requested or a run-time check may reject it."""
        actual, expected = (
            Counter(
                self._clear_amended_columns(row) if self._view.get_key(row) in keys else row for row in rows
            )
            for rows in (result.view_after or (), result.requested_view)
        )
        extra, missing = actual - expected, expected - actual
        wrong_keys = set(map(self._view.get_key, extra + missing))
        if any(_is_approximation(row, other) for row in extra for other in missing):
            raise StepError(PUTBACK_MISMATCH, "a number does not survive the conversion")
        rule = self._obligation if isinstance(self._obligation, SqlObligation) else None
        if wrong_keys.intersection(keys):
            if rule and rule.is_derived:
                raise StepError(PUTBACK_MISMATCH, "a derived rule rejects what it cannot translate")
            result.cause = "the putback accepts the change, but the view does not show it"
            result.needs_witness = rule is not None
        elif wrong_keys and not (rule and rule.derives_rows):
            result.cause = "the putback also changes another shared row"

    def _clear_amended_columns(self, row: Row) -> Row:
        indexes = self._view.putback.amended_columns
        return tuple(None if index in indexes else value for index, value in enumerate(row))

    def _find_spurious_write(self) -> str:
        for name in self._obligation.catalog.tables:
            stored, inserted, deleted = (self._evaluate_predicate(sign + name) for sign in ("", "+", "-"))
            for action, rows in (("insert", inserted - stored), ("delete", deleted & stored - inserted)):
                if rows:
                    return f"the view is unchanged, but the rules {action} the row {min(rows)} of {name}"
        return ""

    def replay_scenario(self, scenario: Scenario) -> Counterexample | None:
        try:
            with self.open_database(scenario.tables) as before:
                deleted_keys = before if scenario.deleted_keys is None else scenario.deleted_keys
                kept = {key: row for key, row in before.items() if key not in deleted_keys}
                requested = kept | dict(map(self._view.convert_row, scenario.new_rows))
                result = self.run_putback(before, requested) if self.is_covered(before, requested) else None
        except StepError:
            return None
        if result and result.needs_witness and scenario.new_rows:
            witness_rows = self.read_view(scenario.witness or {}) or {}
            return result if set(scenario.new_rows) <= set(witness_rows.values()) else None
        return result

    def is_covered(self, before: ViewRows, requested: ViewRows) -> bool:
        """Return whether the rule handles a request, which for a SQL rule changes at most one row."""
        size_change = {"on_insert": 1, "on_update": 0, "on_delete": -1}.get(self._obligation.rule)
        return size_change is None or (before != requested and len(requested) - len(before) == size_change)

    def minimize_counterexample(self, scenario: Scenario) -> Counterexample | None:
        """Replay `scenario`, then remove each base row that the violation does not need."""
        result = self.replay_scenario(scenario)
        for name in [*scenario.tables] * 2 if result else ():
            for index in reversed(range(len(scenario.tables[name]))):
                rows = scenario.tables[name][:index] + scenario.tables[name][index + 1 :]
                smaller = structs.replace(scenario, tables=scenario.tables | {name: rows})
                if smaller_result := self.replay_scenario(smaller):
                    scenario, result = smaller, smaller_result
        return result


def _render_predicates(obligation: DatalogObligation) -> dict[str, str]:
    """Return whole-state queries for the sources, the constraints and, under GetPut, the deltas."""
    program, catalog = obligation.program, obligation.catalog
    constraints = [Rule(Atom(FALSE_PREDICATE, (Constant(1),)), rule.body) for rule in program.constraints]
    sources = {name: SourceTable(source, catalog) for name, source in program.sources.items()}
    extended_program = replace(program, rules=program.rules | {FALSE_PREDICATE: constraints})
    renderer = ViewRenderer(extended_program, sources, catalog.dialect)
    queries = {FALSE_PREDICATE: renderer.render_predicate(FALSE_PREDICATE, ["is_violated"])}
    for name, source in sources.items() if obligation.rule == GET_PUT else ():
        queries[name] = source.build_select((), ())
        queries |= {sign + name: renderer.render_predicate(sign + name, source.columns) for sign in "+-"}
    return queries
