"""Runs a rule that writes the first rows of a range (see `dejima.rules.locks.orders`).

Claims of one range follow each other. A claim therefore skips the rows that uncommitted claims have taken,
and the trial names them in `assumed_rows`. It is valid only on top of those (journal/ordered-claims.md).
"""

from collections.abc import Collection, Sequence, Set
from dataclasses import replace
from functools import cached_property
from typing import Any

from dejima.engine.backend import Backend
from dejima.engine.claims.range_changes import RangeChanges
from dejima.engine.claims.runner import (
    ClaimRegistry,
    RunningClaim,
    add_named_parameters,
    bind_filter,
    current_request,
)
from dejima.engine.interface import Trial, TrialRequest
from dejima.engine.refusals import StepError
from dejima.model.changes import EXCLUSIVE, READ, LockKey, LockSet, Row
from dejima.model.spans import HAS_SPANS, have_conflict
from dejima.model.transactions import Status
from dejima.rules.locks.planner import LockPlanner
from dejima.rules.locks.statements import OrderedClaimPlan

_MAX_RANGE_COUNT = 10_000


class DetachedRequest(TrialRequest):
    """It runs without its base. Its ordered claims skip the rows that the base has changed."""

    omitted_operations: Sequence[Any] = ()


def is_valid_on_base(planner: LockPlanner, trial: Trial, base: Sequence[Any]) -> bool:
    """Implement `Database.is_valid_on_base`."""
    changed_rows = {
        order.get_row_id(old) for table, old, _ in base if old for order in planner.orders.get(table, ())
    }
    unseen = [each for each in base if each not in trial.assumed_operations]
    return (
        changed_rows.issuperset(trial.assumed_rows)
        and all(base.count(each) == 1 for each in trial.assumed_operations)
        and not have_conflict(trial.locks, planner.lock_skipped_rows(unseen))
    )


class OrderedClaimRunner:
    def __init__(
        self, sql: str, plan: OrderedClaimPlan, backend: Backend, registry: ClaimRegistry, prepared: Any
    ) -> None:
        registry.key_names.update(
            (each.prefix or plan.order.table).name for each in plan.range_reads.accesses
        )
        registry.key_names.add(plan.claim.identity.name)
        registry.ranges.add_order(plan.order, plan.claim)
        self._plan = plan
        self._backend = backend
        self._registry = registry
        self._sql, self._prepared = sql, prepared
        self._ranked_ranges: set[LockKey] = set()
        """Those without a writer from before `plan` existed. Such a writer has not locked its ranks."""

    def run_claim(self, parameters: Any, locks: LockSet, *, accepts_fewer: bool) -> list[Row] | None:
        """Like `ClaimRunner.run_claim`."""
        request, plan, order = current_request.get(), self._plan, self._plan.order
        if request is None or (range_key := self._find_range(request, parameters)) is None:
            return None
        plan.other_reads.add_locks(parameters, locks)
        order_key = order.name, *range_key[1:]
        changes = self._registry.ranges.use_range(order_key)
        changes.drop_unlocked_rows(request.excluded_keys)
        self._ask_for_returned_row(request, changes)
        locks[order_key] = EXCLUSIVE  # Interleaved steps of one trial then claim one after another.
        taken_rows, claimed_rows = self._list_taken_rows(request, order_key), []
        try:
            start = len(self._backend.operations)
            rows = self._run_statement(request, parameters, taken_rows)
            operations = self._backend.operations[start:]
            claimed_rows = [old for name, old, _ in operations if old and name == order.table.name]
        except StepError:
            locks[HAS_SPANS] = 0  # The protocol repeats a claim that a server lock has stopped.
            raise
        finally:
            taken_rows += self._list_taken_rows(request, order_key)  # It may share a transaction with others.
            if claimed_rows and len(claimed_rows) == plan.claim.evaluate_limit(parameters):
                changes.claimed_ranks = ranks = order.add_claim_locks(
                    range_key[1:], claimed_rows, locks, is_descending=plan.is_descending
                )
                taken_rows = [row for row in taken_rows if order.may_have_rank(row, *ranks)]
            else:
                locks[range_key] = locks.get(range_key, 0) | READ
            if taken_rows:
                self._registry.assumed_rows.setdefault(id(request), set()).update(
                    map(order.get_row_id, taken_rows)
                )
        self._record_claim(request, order_key, claimed_rows)
        return rows

    def _find_range(self, request: TrialRequest, parameters: Any) -> LockKey | None:
        """Return the lock key of the searched range, or None if the claim must lock all of it."""
        # The chunks of a large transaction get no view of the lock table, and are compared without spans.
        if not isinstance(request.excluded_keys, Set):
            return None
        range_locks: LockSet = {}
        self._plan.range_reads.add_locks(parameters, range_locks)
        if len(range_locks) != 1 or len(key := next(iter(range_locks))) <= len(
            self._plan.order.range_columns
        ):
            return None
        if key not in self._ranked_ranges:
            if key in request.excluded_keys:
                return None
            if len(self._ranked_ranges) >= _MAX_RANGE_COUNT:
                self._ranked_ranges.pop()
            self._ranked_ranges.add(key)
        return key

    def _run_statement(
        self, request: TrialRequest, parameters: Any, skipped_rows: Collection[Row]
    ) -> list[Row]:
        order = self._plan.order
        if isinstance(request, DetachedRequest):
            skipped_rows = [
                old for name, old, _ in request.omitted_operations if old and name == order.table.name
            ]
        if not skipped_rows:
            return self._backend.fetch_rows(self._prepared, parameters)
        index = order.table.image_indexes[order.column]
        row_filter = bind_filter([(*order.get_row_id(row), row[index]) for row in skipped_rows], False)
        return self._backend.fetch_rows(
            self._filtered_statement, add_named_parameters(parameters) | row_filter
        )

    def _list_taken_rows(self, request: TrialRequest, order_key: LockKey) -> list[Row]:
        """Return the rows of the range that other uncommitted transactions have changed."""
        if not request.may_assume:
            return []
        rows = self._registry.ranges.use_range(order_key).list_removed_rows(request)
        return rows + self._registry.list_running_claims(request, order_key)

    def _ask_for_returned_row(self, request: TrialRequest, changes: RangeChanges) -> None:
        """Raise `StepError` if the trial should run again on an operation that returns a row to the range."""
        needed = self._registry.needed_operations.get(id(request))
        if needed is not None and (operation := changes.take_returning_operation(request)):
            needed.append(operation)
        if needed:
            raise StepError("conflict", "an uncommitted write precedes the claim", status=Status.OVERLOADED)

    def _record_claim(self, request: TrialRequest, order_key: LockKey, claimed_rows: Sequence[Row]) -> None:
        for row in filter(self._plan.order.has_exact_key, claimed_rows):
            row_id = self._plan.order.get_row_id(row)
            self._registry.claimants[self._plan.claim.encode_key(row_id[1:])] = request
            self._registry.running_claims.append(RunningClaim(request, order_key, row, row_id))

    @cached_property
    def _filtered_statement(self) -> Any:
        """It skips a row only at the rank of its image, which decides whether the trial has assumed it."""
        claim = replace(self._plan.claim, filtered_columns=(self._plan.order.column,))
        return self._backend.prepare_rule(
            claim.build_statement(self._sql, self._backend.catalog.dialect, None)
        )
