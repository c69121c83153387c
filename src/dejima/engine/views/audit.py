"""Checks the view deltas of a trial by evaluating every whole view before and after each step."""

from collections.abc import Iterable, Sequence
from typing import Any

from dejima.engine.backend import Backend
from dejima.engine.interface import Accepted, Step, Trial
from dejima.engine.shares import SharedView
from dejima.model.changes import Row

_Contents = dict[tuple[SharedView, Row], Row]


class DeltaAuditError(AssertionError):
    """Incremental maintenance disagrees with the database."""


def audit_trial(
    backend: Backend, views: Iterable[SharedView], steps: Sequence[Step], base: Sequence[Any], trial: Trial
) -> None:
    """Raise `DeltaAuditError` for a wrong delta. The committed state must be the one that `trial` ran on."""
    pairs = zip(steps, trial.steps, strict=True)
    accepted = [
        (step, result) for step, result in pairs if isinstance(result, Accepted) and result.operations
    ]
    # Replayed operations may come from another state, in which case the protocol discards the trial.
    if not accepted or any(step.is_partial or step.replay for step, _ in accepted):
        return
    try:
        backend.begin_trial(base)
        before = _read_views(backend, views)
        for _, result in accepted:
            backend.replay_operations(result.operations)
            after = _read_views(backend, views)
            _compare_changes(result, before, after)
            before = after
    finally:
        backend.end_trial()


def _read_views(backend: Backend, views: Iterable[SharedView]) -> _Contents:
    contents: _Contents = {}
    for view in views:
        for key, row in map(view.convert_row, backend.fetch_rows(view.plan.scan_sql, ())):
            if contents.setdefault((view, key), row) is not row:
                raise DeltaAuditError(f"{view.label} has two rows with {key=}")
    return contents


def _compare_changes(result: Accepted, before: _Contents, after: _Contents) -> None:
    expected = {
        (view.group, view.table, key, before.get((view, key)), after.get((view, key)))
        for (view, key), _ in before.items() ^ after.items()
    }
    actual = [
        (group, *change)
        for group, changes in result.get_net_changes().items()
        for change in changes
        if change[2] != change[3]
    ]
    if len(actual) != len(expected) or expected.difference(actual):
        raise DeltaAuditError(
            f"the computed changes are {actual!r:.2000}, but the views show {expected!r:.2000}"
        )
