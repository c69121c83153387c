"""Runs ordered claims on top of their predecessors without replaying those on the server.

Such a claim depends on its base only through the rows that the base has taken, so it can skip them by key.
The lock sets then show whether the trial depended on anything else (journal/ordered-claims.md).
"""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

from msgspec import structs

from dejima.engine.claims.detection import has_ordered_claim
from dejima.engine.claims.ordered import DetachedRequest, is_valid_on_base
from dejima.engine.interface import Trial, TrialRequest
from dejima.engine.shares import SharedView
from dejima.engine.steps.execution import SqlExecutor


class BaseDetacher:
    def __init__(self, views: Mapping[tuple[str, str], SharedView], executor: SqlExecutor) -> None:
        self._views = views
        self._executor = executor

    def detach_base(self, request: TrialRequest) -> TrialRequest:
        """Return a `DetachedRequest` if `request` has a base and an ordered claim, or else `request`."""
        if not (request.base and has_ordered_claim(request.steps, self._views, self._executor)):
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
