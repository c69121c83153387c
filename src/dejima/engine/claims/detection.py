"""Tells from the incoming changes of steps, without running them, whether their putbacks claim rows."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from typing import Any

from dejima.engine.claims.ordered import OrderedClaimRunner
from dejima.engine.claims.runner import ClaimRunner
from dejima.engine.interface import Step
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.model.changes import LockKey, Row
from dejima.model.transactions import RefusalError

_MAX_INSPECTED_CHANGE_COUNT = 8


def find_claimed_range(
    steps: Iterable[Step], views: Mapping[tuple[str, str], SharedView], executor: SqlExecutor
) -> LockKey | None:
    """Implement `Database.find_claimed_range`."""
    for statement, old, new in _iterate_statements(steps, views) if executor.planner.orders else ():
        if isinstance(runner := executor.get_claim_runner(statement.sql), OrderedClaimRunner):
            return runner.predict_range(statement.bind_parameters(old, new))
    return None


def has_skipping_claim(
    steps: Iterable[Step],
    views: Mapping[tuple[str, str], SharedView],
    executor: SqlExecutor,
    *,
    is_ordered: bool,
) -> bool:
    """Guess whether a putback of `steps` has a claim with SKIP LOCKED and, if `is_ordered`, with ORDER BY."""
    runners = (executor.get_claim_runner(each[0].sql) for each in _iterate_statements(steps, views))
    return any(isinstance(each, ClaimRunner) and (each.is_ordered or not is_ordered) for each in runners)


def _iterate_statements(
    steps: Iterable[Step], views: Mapping[tuple[str, str], SharedView]
) -> Iterator[tuple[Any, Row | None, Row | None]]:
    """Yield each putback statement for the first changes of `steps`, with the old and the new row."""
    for group, changes in (each for step in steps for each in step.incoming):
        for table, _, old, new in changes[:_MAX_INSPECTED_CHANGE_COUNT]:
            if old is not new and (view := views.get((group, table))):
                with suppress(RefusalError):
                    for statement in view.prepared_putback.select_statements(old, new):
                        yield statement, old, new
