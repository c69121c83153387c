"""Tells from the incoming changes of steps, without running them, whether their putbacks claim rows."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress

from dejima.engine.claims.ordered import OrderedClaimRunner
from dejima.engine.interface import Step
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor
from dejima.model.transactions import RefusalError

_MAX_INSPECTED_CHANGE_COUNT = 8


def has_ordered_claim(
    steps: Iterable[Step], views: Mapping[tuple[str, str], SharedView], executor: SqlExecutor
) -> bool:
    return bool(executor.planner.orders) and any(
        isinstance(each, OrderedClaimRunner) for each in iterate_claim_runners(steps, views, executor)
    )


def iterate_claim_runners(
    steps: Iterable[Step], views: Mapping[tuple[str, str], SharedView], executor: SqlExecutor
) -> Iterator[object]:
    """Yield the claim runner, or None, of each putback statement for the first changes of `steps`."""
    for group, changes in (each for step in steps for each in step.incoming):
        for table, _, old, new in changes[:_MAX_INSPECTED_CHANGE_COUNT]:
            if old is not new and (view := views.get((group, table))):
                with suppress(RefusalError):
                    for statement in view.prepared_putback.select_statements(old, new):
                        yield executor.get_claim_runner(statement.sql)
