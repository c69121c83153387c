"""Runs a rule that writes the first rows of a range (see `dejima.rules.locks.orders`).

Claims of one range follow each other, so a claim usually has the earlier ones as its base. Without a replay
of that base, it skips their rows by key (journal/ordered-claims.md).
"""

from collections.abc import Sequence, Set
from functools import cached_property
from typing import Any

from dejima.engine.backend import Backend
from dejima.engine.claims.runner import ClaimRegistry, add_named_parameters, bind_filter, current_request
from dejima.engine.interface import TrialRequest
from dejima.engine.refusals import StepError
from dejima.model.changes import EXCLUSIVE, READ, LockKey, LockSet, Row
from dejima.model.spans import HAS_SPANS
from dejima.rules.locks.reads import NO_LOOKUPS, RowSource
from dejima.rules.locks.statements import OrderedClaimPlan

_MAX_RANGE_COUNT = 10_000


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
        self._last_filter: tuple[Sequence[Any], dict[str, Any]] = (), {}
        """A `skipped_base` and the parameters that skip its rows, which the claims of a batch share."""
        self._ranked_ranges: set[LockKey] = set()
        """Those without a writer from before `plan` existed. Such a writer has not locked its ranks."""

    def predict_range(self, parameters: Any) -> LockKey | None:
        """Return the order's key for the searched range, unless that depends on rows."""
        range_key = self._find_range(parameters, NO_LOOKUPS)
        return range_key and (self._plan.order.name, *range_key[1:])

    def run_claim(self, parameters: Any, locks: LockSet, *, accepts_fewer: bool) -> list[Row] | None:
        """Like `ClaimRunner.run_claim`."""
        request, plan, order = current_request.get(), self._plan, self._plan.order
        # The chunks of a large transaction get no view of the lock table, and are compared without spans.
        if request is None or not isinstance(request.excluded_keys, Set):
            return None
        range_key = self._find_range(parameters, None)
        if range_key is None or not self._is_ranked(request, range_key):
            return None
        plan.other_reads.add_locks(parameters, locks)
        order_key = order.name, *range_key[1:]
        previous_mode, claimed_rows = locks.get(order_key, 0), []
        locks[order_key] = EXCLUSIVE  # Interleaved steps of one trial then claim one after another.
        try:
            start = len(self._backend.operations)
            rows = self._run_statement(request, parameters)
            operations = self._backend.operations[start:]
            claimed_rows = [old for name, old, _ in operations if old and name == order.table.name]
        except StepError:
            locks[HAS_SPANS] = 0  # The protocol repeats a claim that a server lock has stopped.
            raise
        finally:
            if not claimed_rows:
                locks[order_key] = previous_mode | READ
            if claimed_rows and len(claimed_rows) == plan.claim.evaluate_limit(parameters):
                order.add_claim_locks(range_key[1:], claimed_rows, locks, is_descending=plan.is_descending)
            else:
                locks[range_key] = locks.get(range_key, 0) | READ
        for row in filter(order.has_exact_key, claimed_rows):
            self._registry.claimants[plan.claim.encode_key(order.get_row_id(row)[1:])] = request
        return rows

    def _find_range(self, parameters: Any, source: RowSource | None) -> LockKey | None:
        """Return the lock key of the searched range, or None if it has several or is a whole table."""
        range_locks: LockSet = {}
        self._plan.range_reads.add_locks(parameters, range_locks, source)
        key = next(iter(range_locks), ())
        return key if len(range_locks) == 1 and len(key) > len(self._plan.order.range_columns) else None

    def _is_ranked(self, request: TrialRequest, range_key: LockKey) -> bool:
        if range_key not in self._ranked_ranges:
            is_known = request.ranked_range == (self._plan.order.name, *range_key[1:])
            if not is_known and range_key in request.excluded_keys:
                return False
            if len(self._ranked_ranges) >= _MAX_RANGE_COUNT:
                self._ranked_ranges.pop()
            self._ranked_ranges.add(range_key)
        return True

    def _run_statement(self, request: TrialRequest, parameters: Any) -> list[Row]:
        if not (base := request.skipped_base):
            return self._backend.fetch_rows(self._prepared, parameters)
        if self._last_filter[0] is not base:
            order = self._plan.order
            rows = (old for name, old, _ in base if old and name == order.table.name)
            self._last_filter = base, bind_filter(list(map(order.get_row_id, rows)), False)
        parameters = add_named_parameters(parameters) | self._last_filter[1]
        return self._backend.fetch_rows(self._filtered_statement, parameters)

    @cached_property
    def _filtered_statement(self) -> Any:
        dialect = self._backend.catalog.dialect
        return self._backend.prepare_rule(self._plan.claim.build_statement(self._sql, dialect, None))
