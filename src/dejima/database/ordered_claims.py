"""Runs a rule that writes the first rows of a range (see `dejima.rules.locks.orders`).

Claims of one range follow each other. A claim therefore skips the rows that uncommitted claims have taken,
and the trial names them in `assumed_rows`. It is valid only on top of those (journal/ordered-claims.md).
"""

from collections.abc import Collection, Sequence, Set
from dataclasses import replace
from functools import cached_property
from typing import Any

from dejima.changes import EXCLUSIVE, READ, LockKey, LockSet, Row
from dejima.database.backend import Backend
from dejima.database.claims import ClaimRegistry, add_named_parameters, bind_filter, current_request
from dejima.database.interface import Trial, TrialRequest
from dejima.rules.locks.planner import LockPlanner
from dejima.rules.locks.statements import OrderedClaimPlan
from dejima.spans import have_conflict

_MAX_RANGE_COUNT = 10_000


class DetachedRequest(TrialRequest):
    """It runs without its base. Its ordered claims skip the rows that the base has changed."""

    omitted_operations: Sequence[Any] = ()


def is_valid_on_base(planner: LockPlanner, trial: Trial, base: Sequence[Any]) -> bool:
    """Implement `Database.is_valid_on_base`."""
    changed_rows = {
        order.get_row_id(old) for table, old, _ in base if old for order in planner.orders.get(table, ())
    }
    return changed_rows.issuperset(trial.assumed_rows) and not have_conflict(
        trial.locks, planner.lock_skipped_rows(base)
    )


class OrderedClaimRunner:
    def __init__(
        self, sql: str, plan: OrderedClaimPlan, backend: Backend, registry: ClaimRegistry, prepared: Any
    ) -> None:
        registry.key_names.update(
            (each.prefix or plan.order.table).name for each in plan.range_reads.accesses
        )
        registry.key_names.add(plan.claim.identity.name)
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
        locks[order_key] = EXCLUSIVE  # Interleaved steps of one trial then claim one after another.
        taken_rows, claimed_rows = self._list_taken_rows(request, order_key), []
        try:
            start = len(self._backend.operations)
            rows = self._run_statement(request, parameters, taken_rows)
            operations = self._backend.operations[start:]
            claimed_rows = [old for name, old, _ in operations if old and name == order.table.name]
        finally:
            taken_rows += self._list_taken_rows(request, order_key)  # It may share a transaction with others.
            if claimed_rows and len(claimed_rows) == plan.claim.evaluate_limit(parameters):
                ranks = order.add_claim_locks(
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
        """Return the rows of the range that other uncommitted transactions have claimed."""
        if not request.may_assume:
            return []
        recent_rows, running_claims = (
            self._registry.claimed_rows.get(order_key, {}),
            self._registry.running_claims,
        )
        rows = [
            row
            for key, row in recent_rows.items()
            if key in request.excluded_keys and key not in request.held_locks
        ]
        return rows + [row for other, key, row in running_claims if key == order_key and other is not request]

    def _record_claim(self, request: TrialRequest, order_key: LockKey, claimed_rows: Sequence[Row]) -> None:
        """Omit a row whose key JSON may not hold exactly."""
        registry = self._registry
        rows = registry.claimed_rows[order_key] = {
            key: row
            for key, row in registry.claimed_rows.pop(order_key, {}).items()
            if key in registry.claimants or key in request.excluded_keys
        }
        for row in claimed_rows:
            if all(type(value) in (int, str) for value in self._plan.order.get_row_id(row)):
                key = self._plan.claim.encode_key(self._plan.order.get_row_id(row)[1:])
                rows[key], registry.claimants[key] = row, request
                registry.running_claims.append((request, order_key, row))
        if len(registry.claimed_rows) > _MAX_RANGE_COUNT:
            del registry.claimed_rows[next(iter(registry.claimed_rows))]

    @cached_property
    def _filtered_statement(self) -> Any:
        """It skips a row only at the rank of its image, which decides whether the trial has assumed it."""
        claim = replace(self._plan.claim, filtered_columns=(self._plan.order.column,))
        return self._backend.prepare_rule(
            claim.build_statement(self._sql, self._backend.catalog.dialect, None)
        )
