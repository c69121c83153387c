"""Runs claims, whose locks depend on the rows that they find.

A rolled-back trial holds no row lock in the database. SKIP LOCKED therefore filters out the keys that other
transactions hold at the peer, and those that other trials have claimed but not yet locked. In a putback, it
also filters out the rows of absent members, for as long as it finds enough others.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import replace
from functools import lru_cache
from time import monotonic
from typing import Any, Generic, TypeVar

from msgspec import json

from dejima.engine import waiting
from dejima.engine.backend import Backend, SupportsStripes
from dejima.engine.claims.stripes import StripeOwner, build_stripe_condition
from dejima.engine.interface import Trial, TrialRequest
from dejima.model.changes import LockKey, LockSet, Row
from dejima.model.spans import HAS_SPANS, have_conflict, remove_nested_spans
from dejima.rules.locks.claims import IS_INCLUDED_PARAMETER, KEYS_PARAMETER, Claim
from dejima.rules.locks.constraints import get_parameter_key
from dejima.rules.locks.planner import LockPlanner
from dejima.rules.locks.statements import StatementPlan, format_key_parameter
from dejima.rules.views.columns import find_key_columns
from dejima.rules.views.plan import ViewPlan
from dejima.sql.tree import exp

T = TypeVar("T")

_MAX_OFFSET = 16
_MAX_UNFILTERED_KEY_COUNT, _MAX_REMEMBERED_KEY_COUNT = 32, 4096
_OVERLAP_SECONDS = 60.0
_NO_GROUPS: frozenset[str] = frozenset()
_PENDING_CHECK_SECONDS, _MAX_PENDING_SECONDS = 0.001, 0.05

current_request: ContextVar[TrialRequest | None] = ContextVar("current_request", default=None)
"""The request of the trial that runs in this greenlet."""


def _wait_briefly_while(is_blocked: Callable[[], bool]) -> None:
    deadline = monotonic() + _MAX_PENDING_SECONDS
    while is_blocked() and monotonic() < deadline:
        waiting.sleep(_PENDING_CHECK_SECONDS)


class ClaimRegistry:
    """What the trials of the running `run_trials` calls have claimed. The protocol locks it afterwards."""

    def __init__(self, planner: LockPlanner) -> None:
        self._planner = planner
        self.claimants: dict[LockKey, TrialRequest] = {}
        self.skippable_keys: dict[int, list[LockKey]] = {}
        """`Trial.skippable_keys` by the `id` of a running request."""
        self.view_plans: list[tuple[str, Sequence[str], ViewPlan]] = []
        """The group, the key and the view of each shared table."""
        self.stripe_owner = StripeOwner()
        """A worker process sets it, and may change it between any two trials."""
        self.pending_count = 0
        """The number of claims that wait for the database, and whose rows are thus unknown."""
        self.key_names: set[str] = set()
        """The first component of each key that a compiled claim looks up in a request."""
        self._excluded_keys: dict[tuple[int, str], list[LockKey]] = {}
        """By the `id` of a request's `excluded_keys` and a name. It lasts until a batch begins or ends."""

    def select_keys(self, keys: Iterable[LockKey]) -> set[LockKey]:
        """Return those of `keys` that have one of `key_names`."""
        names = self.key_names
        return {key for key in keys if key[0] in names} if names else set()

    def wait_for_pending_claims(self) -> None:
        """Wait briefly for the claims on other connections, which a new one could otherwise repeat."""
        _wait_briefly_while(lambda: self.pending_count > 0)

    def run_batch(
        self, requests: Sequence[TrialRequest], run_requests: Callable[[Sequence[TrialRequest]], list[Trial]]
    ) -> list[Trial]:
        """Return the trials of `run_requests`, which must set `current_request` for each."""
        self._excluded_keys.clear()
        token = current_request.set(None)
        try:
            trials = run_requests(requests)
            for request, trial in zip(requests, trials, strict=True) if self.claimants else ():
                trial.claimed_keys = [key for key, each in self.claimants.items() if each is request]
                trial.skippable_keys = self.skippable_keys.get(id(request), ())
            for request, trial in zip(requests, trials, strict=True):
                if len(request.steps) > 1 and HAS_SPANS in trial.locks:
                    remove_nested_spans(trial.locks)
                if request.skipped_base:
                    skipped_locks = self._planner.lock_skipped_rows(request.skipped_base)
                    trial.needs_base = have_conflict(trial.locks, skipped_locks)
            return trials
        finally:
            current_request.reset(token)
            self._excluded_keys.clear()
            for request in requests if self.skippable_keys else ():
                self.skippable_keys.pop(id(request), None)
            if self.claimants:
                finished = set(map(id, requests))
                self.claimants = {
                    key: each for key, each in self.claimants.items() if id(each) not in finished
                }

    def list_excluded_keys(self, request: TrialRequest, name: str) -> list[LockKey]:
        """Return the keys of the prefix `name` that `is_excluded` probably holds for."""
        if (cache_key := (id(request.excluded_keys), name)) not in self._excluded_keys:
            self._excluded_keys[cache_key] = [key for key in request.excluded_keys if key[0] == name]
        keys = self._excluded_keys[cache_key]
        if request.held_locks:
            keys = [key for key in keys if key not in request.held_locks]
        return keys + [key for key, each in self.claimants.items() if key[0] == name and each is not request]

    def is_excluded(self, request: TrialRequest, key: LockKey) -> bool:
        is_held_by_other = key in request.excluded_keys and key not in request.held_locks
        return is_held_by_other or self.claimants.get(key, request) is not request


class _ClaimedRanges:
    """Remembers the range in which a row was claimed, so that other ranges' filters can omit its key."""

    def __init__(self) -> None:
        self._scopes: dict[LockKey, Row] = {}
        self._overlap_time = -math.inf

    def select_keys(self, keys: list[LockKey], scope: Row) -> list[LockKey]:
        if len(keys) <= _MAX_UNFILTERED_KEY_COUNT or monotonic() < self._overlap_time + _OVERLAP_SECONDS:
            return keys
        return [key for key in keys if self._scopes.get(key, scope) == scope]

    def record_keys(self, keys: list[LockKey], scope: Row, *, is_accepted: bool) -> None:
        """A claim that is not accepted may have found the row of another range."""
        if not is_accepted and any(self._scopes.get(key, scope) != scope for key in keys):
            self._overlap_time = monotonic()
        self._scopes.update(dict.fromkeys(keys, scope))
        if len(self._scopes) > _MAX_REMEMBERED_KEY_COUNT:
            self._scopes = dict(list(self._scopes.items())[-_MAX_REMEMBERED_KEY_COUNT // 2 :])


class ClaimRunner(Generic[T]):
    """Runs one statement. `prepare_sql` and `run_statement` are the backend's methods for its kind of SQL."""

    def __init__(
        self,
        plan: StatementPlan,
        backend: Backend,
        registry: ClaimRegistry,
        prepare_sql: Callable[[str], Any],
        run_statement: Callable[[Any, Any], T],
    ) -> None:
        assert plan.claim
        self._claim = claim = plan.claim
        self._plan = plan
        self._backend = backend
        self._registry = registry
        registry.key_names.add(claim.identity.name)
        self._run_statement = run_statement
        dialect = backend.catalog.dialect
        self.avoids_absent_members = False
        """Set for a rule. A client's own statement ignores `TrialRequest.skipped_rows`."""
        self._get_statement = lru_cache(
            lambda offset, groups, is_striped: prepare_sql(
                self._restrict_claim(groups, is_striped).build_statement(plan.sql, dialect, offset)
            )
        )
        self._get_key_query = lru_cache(
            lambda offset, groups, is_striped: backend.prepare_rule(
                self._restrict_claim(groups, is_striped).build_key_query(plan.sql, dialect, offset)
            )
        )
        self._stripe_condition = ""
        """Empty unless the claim may choose among the free rows."""
        if claim.limit and not claim.is_ordered and isinstance(backend, SupportsStripes):
            self._stripe_condition = build_stripe_condition(backend.build_hash_sql(claim.list_key_columns()))
        has_joined_rows = plan.unclaimed_plan.count_table_locks() > plan.claimed_plan.count_table_locks()
        self._empty_claim_plan = plan.claimed_plan if has_joined_rows else plan.unclaimed_plan
        """`claimed_plan` locks a key that the condition names, even if the claim has skipped that row."""
        self._needs_key_query = has_joined_rows or not claim.is_written
        """Otherwise the statement's row operations reveal the claimed keys."""
        self._range_parameters = [get_parameter_key(node) for node in claim.select.find_all(exp.Placeholder)]
        self._ranges = _ClaimedRanges()
        self._running_counts: dict[Row, Counter[int]] = {}
        """By the values of `_range_parameters` and the `id` of a request, the rows that are being claimed."""

    @property
    def is_ordered(self) -> bool:
        return self._claim.is_ordered

    def run_claim(self, parameters: Any, locks: LockSet, *, accepts_fewer: bool) -> T | None:
        """Run and lock the statement. Return None, with no effect, if it must lock its range instead.

        That is so if it finds fewer rows than its LIMIT, unless `accepts_fewer`.
        """
        request, limit = current_request.get(), self._claim.evaluate_limit(parameters)
        if request is None or limit is None or (limit == math.inf and not accepts_fewer):
            return None
        parameters = add_named_parameters(parameters)
        name = self._claim.identity.name
        # A repeated trial must claim the same rows, because their changes have already been sent.
        preferred_keys = request.claimed_keys if self._claim.is_ordered else request.held_locks
        may_skip = self.avoids_absent_members and limit < math.inf
        skipped = request.skipped_rows if may_skip else None
        skipped_keys, groups = (skipped.keys, skipped.groups) if skipped else ((), _NO_GROUPS)
        result = None
        if keys := [key for key in preferred_keys if key[0] == name]:
            result, keys = self._try_claim(request, parameters | bind_filter(keys, True), locks, None, limit)
        if result is None:
            arguments = request, parameters, locks, limit, accepts_fewer
            result, keys = self._claim_free_rows(*arguments, skipped_keys, groups)
            if result is None and skipped_keys:  # Such a row may need its member only for some writes.
                result, keys = self._claim_free_rows(*arguments, (), groups)
        if may_skip and result is not None and (keys := [key for key in keys if key not in skipped_keys]):
            self._registry.skippable_keys.setdefault(id(request), []).extend(keys)
        return result

    def _restrict_claim(self, groups: Collection[str], is_striped: bool) -> Claim:
        """Return the claim without the rows that a view of `groups` shows under their own key."""
        claim, catalog = self._claim, self._backend.catalog
        conditions = (
            claim.build_view_exclusion(plan.scan_sql, columns)
            for group, key, plan in self._registry.view_plans
            if group in groups and (columns := find_key_columns(plan, key, claim.table.name, catalog))
        )
        return replace(
            claim, conditions=tuple(conditions), preference=self._stripe_condition if is_striped else ""
        )

    def _claim_free_rows(
        self,
        request: TrialRequest,
        parameters: dict[Any, Any],
        locks: LockSet,
        limit: float,
        accepts_fewer: bool,
        skipped_keys: Collection[LockKey],
        skipped_groups: frozenset[str],
    ) -> tuple[T | None, list[LockKey]]:
        """Like `_try_claim`, for the rows that are neither skipped nor held by another transaction."""
        name = self._claim.identity.name
        scope = tuple(parameters[name] for name in self._range_parameters)
        rejected_keys = [key for key in skipped_keys if key[0] == name]
        uses_offset = self._needs_key_query and limit < math.inf  # A write sees those of its transaction.
        while True:
            keys = (
                self._ranges.select_keys(self._registry.list_excluded_keys(request, name), scope)
                + rejected_keys
            )
            with self._reserve_rows(scope, request, int(limit) if uses_offset else 0) as offset:
                result, claimed_keys = self._try_claim(
                    request,
                    parameters | bind_filter(keys, False),
                    locks,
                    offset,
                    limit if offset or not accepts_fewer else 0,
                    skipped_groups,
                )
            self._ranges.record_keys(claimed_keys, scope, is_accepted=result is not None)
            if result is not None:
                return result, claimed_keys
            new_keys = {key for key in claimed_keys if self._registry.is_excluded(request, key)}.difference(
                keys
            )
            if not (new_keys or offset):
                return None, []
            rejected_keys += new_keys
            uses_offset &= bool(new_keys)

    @contextmanager
    def _reserve_rows(self, scope: Row, request: TrialRequest, row_count: int) -> Iterator[int]:
        """Yield how many rows to leave to the unfinished claims of other trials in the same range."""
        counts = self._running_counts.setdefault(scope, Counter())
        offset = counts.total() - counts[id(request)]
        counts[id(request)] += row_count
        try:
            yield min(offset, _MAX_OFFSET) if row_count else 0
        finally:
            counts[id(request)] -= row_count
            if not counts.total():
                self._running_counts.pop(scope, None)

    def _try_claim(
        self,
        request: TrialRequest,
        parameters: dict[str, Any],
        locks: LockSet,
        offset: int | None,
        min_count: float,
        skipped_groups: frozenset[str] = _NO_GROUPS,
    ) -> tuple[T | None, list[LockKey]]:
        """Return the result and the claimed keys. The result is None for too few keys or an excluded one."""
        backend, table, columns = self._backend, self._claim.table, self._claim.identity.columns
        owner = self._registry.stripe_owner
        if is_striped := bool(owner.worker_count > 1 and self._stripe_condition and offset is not None):
            parameters |= owner.bind_stripe(monotonic())
        if self._needs_key_query:
            query = self._get_key_query(offset, skipped_groups, is_striped)
            rows = [row[-len(columns) :] for row in backend.fetch_rows(query, parameters)]
            keys = list(map(self._claim.encode_key, rows))
            has_blob = any(type(value) is bytes for row in rows for value in row)  # JSON cannot hold it.
            if has_blob or len(keys) < min_count or not self._register_keys(request, keys):
                return None, keys
            values = {
                format_key_parameter(name): [row[index] for row in rows] for index, name in enumerate(columns)
            }
            read_plan = self._plan.claimed_plan if keys else self._empty_claim_plan
            read_plan.add_locks(parameters | values, locks)
            parameters |= bind_filter([("", *row) for row in rows], True)
            return self._run_statement(self._get_statement(None, _NO_GROUPS, False), parameters), keys
        start = len(backend.operations)
        self._plan.unclaimed_plan.add_locks(parameters, locks)
        backend.push_savepoint()
        try:
            result = self._run_statement(self._get_statement(offset, skipped_groups, is_striped), parameters)
            images = (old for name, old, _ in backend.operations[start:] if old and name == table.name)
            keys = [
                self._claim.encode_key(tuple(old[table.image_indexes[name]] for name in columns))
                for old in images
            ]
            if len(keys) >= min_count and self._register_keys(request, keys):
                return result, keys
            backend.rollback_to_savepoint()
            return None, keys
        finally:
            backend.pop_savepoint()

    def _register_keys(self, request: TrialRequest, keys: list[LockKey]) -> bool:
        if any(self._registry.is_excluded(request, key) for key in keys):
            return False
        self._registry.claimants.update(dict.fromkeys(keys, request))
        return True


def add_named_parameters(parameters: Any) -> dict[Any, Any]:
    """For `?N`, a lock plan has the key N - 1 and SQLite the name N."""
    if isinstance(parameters, dict):
        return parameters
    return {key: value for index, value in enumerate(parameters) for key in (index, str(index + 1))}


def bind_filter(keys: list[LockKey], is_included: bool) -> dict[str, Any]:
    """Return the parameters with which a claim returns only, or never, the rows of `keys`."""
    values = [key[1] if len(key) == 2 else key[1:] for key in keys]
    return {KEYS_PARAMETER: json.encode(values).decode(), IS_INCLUDED_PARAMETER: is_included}
