"""Decides on a real database whether a rule without a proof is refuted or unknown."""

from collections.abc import Sequence
from enum import StrEnum
from typing import Any

from msgspec import Struct

from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.model.changes import Row
from dejima.proofs.obligations import GET_PUT, Obligation, SqlObligation
from dejima.proofs.replay import Counterexample, Replayer
from dejima.proofs.sampling import DatabaseSampler
from dejima.proofs.sandbox import Sandbox
from dejima.proofs.solver import SolverResult
from dejima.proofs.testing import RandomTest
from dejima.sql.text import quote_text


class Outcome(StrEnum):
    PROVED = "proved"
    REFUTED = "refuted"
    UNKNOWN = "unknown"


class Verdict(Struct, frozen=True):
    outcome: Outcome
    explanation: str = ""
    fix: str = ""


def examine_rule(
    executor: SqlExecutor, view: SharedView, obligation: Obligation, result: SolverResult, seed: int
) -> Verdict:
    """Replay the solver's candidate, then test at random. The tables of `executor` must be empty."""
    sandbox = Sandbox(executor, obligation)
    replayer = Replayer(sandbox, view, obligation)
    if result.candidate and (counterexample := replayer.minimize_counterexample(result.candidate)):
        return _build_refutation(counterexample, obligation, "Z3")
    texts = [view.plan.sql, *(statement.sql for statement in view.putback.list_statements())]
    test = RandomTest(
        replayer, DatabaseSampler(obligation, sandbox.column_types, texts, seed), obligation.rule
    )
    if counterexample := test.find_counterexample():
        return _build_refutation(counterexample, obligation, f"randomized testing (seed {seed})")
    return Verdict(
        Outcome.UNKNOWN,
        f"{result.reason}. Randomized testing (seed {seed}) found no counterexample in "
        f"{test.request_count} requests, of which the rule accepted {test.accepted_count}.",
    )


def _build_refutation(example: Counterexample, obligation: Obligation, method: str) -> Verdict:
    lines = [
        f"{example.law} is refuted: {example.cause}.",
        f"This counterexample was found by {method} and replayed on a scratch database.",
    ]
    columns = {
        name: [item.name for item in table.columns] for name, table in obligation.catalog.tables.items()
    }
    shared_columns = list(obligation.shared_table.columns)
    for name, rows in example.tables_before.items():
        lines += _format_table(f"{name}, before", columns[name], rows)
    lines += _format_table("view, before", shared_columns, example.view_before)
    if example.law != GET_PUT:
        lines += _format_table("view, requested", shared_columns, example.requested_view)
    for name, rows in example.tables_after.items():
        if rows != example.tables_before[name]:
            lines += _format_table(f"{name}, after the putback", columns[name], rows)
    if example.view_after is not None:
        lines += _format_table("view, after the putback", shared_columns, example.view_after)
    return Verdict(Outcome.REFUTED, "\n    ".join(lines), _suggest_fix(example, obligation))


def _suggest_fix(example: Counterexample, obligation: Obligation) -> str:
    if not isinstance(obligation, SqlObligation):
        return "correct the delta rules, or add a constraint that excludes this case"
    fix = "write exactly this change, or refuse it with a constraint or a [[shares.reject]] rule"
    if obligation.is_derived:
        fix = (
            f"exclude this database with a key or a foreign key, change the policy, or set {obligation.rule}"
        )
    return (
        fix if example.needs_witness else f"{fix}; if other rows are meant to change, set derives_rows = true"
    )


def _format_value(value: Any) -> str:
    if isinstance(value, bytes):
        return f"x'{value.hex()}'"
    return "NULL" if value is None else quote_text(value) if isinstance(value, str) else str(value).lower()


def _format_table(title: str, columns: Sequence[str], rows: Sequence[Row]) -> list[str]:
    if not rows:
        return [f"{title}: no rows"]
    cells = [list(columns), *sorted(list(map(_format_value, row)) for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    cells.insert(1, ["-" * width for width in widths])
    return [f"{title}:", *(f"  | {' | '.join(map(str.ljust, row, widths))} |" for row in cells)]
