"""Runs ordered claims on top of their predecessors without replaying those on the server.

Such a claim depends on its base only through the rows that the base has taken, so it can skip them by key.
The lock sets then show whether the trial depended on anything else (journal/ordered-claims.md).
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

from msgspec import structs

from dejima.database.execution import SqlExecutor
from dejima.database.interface import Step, Trial, TrialRequest
from dejima.database.ordered_claims import DetachedRequest, OrderedClaimRunner, is_valid_on_base
from dejima.database.shares import SharedView
from dejima.transactions import RefusalError

_MAX_INSPECTED_CHANGE_COUNT = 8


class BaseDetacher:
    def __init__(self, views: Mapping[tuple[str, str], SharedView], executor: SqlExecutor) -> None:
        self._views = views
        self._executor = executor

    def detach_base(self, request: TrialRequest) -> TrialRequest:
        """Return a `DetachedRequest` if `request` has a base and an ordered claim, or else `request`."""
        if not (request.base and self._executor.planner.orders and self._has_ordered_claim(request)):
            return request
        fields = structs.asdict(structs.replace(request, base=()))
        return DetachedRequest(**fields, omitted_operations=request.base)

    def is_valid(self, request: TrialRequest, trial: Trial) -> bool:
        """Return whether `trial`, of a result of `detach_base`, is also a trial of the original request."""
        if not isinstance(request, DetachedRequest):
            return True
        if any(step.refusal for step in trial.steps):
            return False
        return is_valid_on_base(self._executor.planner, trial, request.omitted_operations)

    def run_with_returned_rows(
        self, requests: Sequence[TrialRequest], run_requests: Callable[[Sequence[TrialRequest]], list[Trial]]
    ) -> list[Trial]:
        """Run `requests`, and repeat those whose claims ask for a base, which their trials then assume."""
        registry, orders = self._executor.claims, self._executor.planner.orders
        if not orders:
            return run_requests(requests)
        needed: dict[int, list[Any]] = {
            id(each): [] for each in requests if each.may_assume and not each.base
        }
        registry.needed_operations |= needed
        try:
            trials = run_requests(requests)
        finally:
            for request_id in needed:
                del registry.needed_operations[request_id]
        for index, request in enumerate(requests):
            if base := needed.get(id(request)):
                request.base = base  # The registry knows its earlier claims by identity.
                try:
                    [trial] = run_requests([request])
                finally:
                    request.base = ()
                if any(step.refusal for step in trial.steps):  # The replay itself may have failed.
                    [trial] = run_requests([request])
                else:
                    trial.assumed_operations = base
                    row_ids = (order.get_row_id(old) for table, old, _ in base for order in orders[table])
                    registry.assumed_rows.setdefault(id(request), set()).update(row_ids)
                trials[index] = trial
        return trials

    def _has_ordered_claim(self, request: TrialRequest) -> bool:
        runners = iterate_claim_runners(request.steps, self._views, self._executor)
        return any(isinstance(each, OrderedClaimRunner) for each in runners)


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
