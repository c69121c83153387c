"""Decides at the origin which shared writes may start while some member is overloaded.

A write's *route* is the set of this peer's groups that it changes, or the host of its contention queue.
Each route has a `ConcurrencyLimit`, and so have the writes that wait for their first trial here. Only that
trial shows the route, so a refusal before it relies on the recent routes of the write's template.
"""

import math
from collections.abc import Iterable

from dejima.engine.interface import StepResult
from dejima.model.changes import WRITE, LockSet
from dejima.model.transactions import Refusal, Status
from dejima.protocol.clock import Clock
from dejima.protocol.membership.roster import Roster
from dejima.protocol.recent import RecentMap
from dejima.protocol.transactions.concurrency_limit import ConcurrencyLimit
from dejima.protocol.transactions.transaction import Transaction

Route = tuple[str, ...] | str
_LOCAL_ROUTE: Route = ()

_BACKLOG_FACTOR = 2.0
_ROUTE_DELAY_FACTOR = 0.25
_TRIAL_DELAY_FACTOR = 0.1
"""These three multiply `max_queue_delay_ms`."""
_EARLY_FRACTION = 0.8
"""Of a route's limit. Writes beyond it get no trial, so that few are refused after theirs."""
_ROUTE_MEMORY_SECONDS = 30.0
_PROBES_PER_SECOND = 20
_MAX_PROBE_COUNT = 16
"""A probe is the trial of a write that will probably be refused. It finds the new routes of a template."""


def compute_session_template(locks: LockSet) -> int | None:
    """Return the template of an interactive transaction whose first write needs `locks`, if they write."""
    names = frozenset([key[0] for key, mode in locks.items() if mode & WRITE])
    return hash(names) if names else None


class Admission:
    def __init__(self, roster: Roster, clock: Clock) -> None:
        self._roster = roster
        self._clock = clock
        self._trials = self._create_limit(_TRIAL_DELAY_FACTOR)
        self._routes: dict[Route, ConcurrencyLimit] = {}
        self._route_times: RecentMap[int, dict[Route, float]] = RecentMap(512)
        """By template, when a write last took each route."""
        self._expiry_time = clock.now
        self._overload_time = -math.inf
        """When a write last found that its route has a limit."""
        self._awaited_routes: dict[Transaction, list[ConcurrencyLimit]] = {}
        """The writes without a trial whose possible routes all have a limit."""
        self._probe_time = -math.inf

    def list_routes(self, template: int) -> list[Route]:
        """Return the recent routes of `template`, or nothing unless its writes were all shared."""
        min_time = self._clock.now - _ROUTE_MEMORY_SECONDS
        routes = [route for route, time in (self._route_times.get(template) or {}).items() if time > min_time]
        return [] if _LOCAL_ROUTE in routes else routes

    def check_session(self, template: int) -> Refusal | None:
        """Return the refusal of an interactive transaction that is about to lock its first written row."""
        return self._check_early(self._list_limits(template))

    def admit_to_trial(self, transaction: Transaction) -> Refusal | None:
        """Count a new write, or return its refusal. An interactive one has passed `check_session`."""
        if transaction.session is None and (limits := self._list_limits(transaction.get_template())):
            if refusal := self._check_early(limits):
                return refusal
            if all(limit.limit < math.inf for limit in limits):
                self._awaited_routes[transaction] = limits
        transaction.limit, transaction.admission_time = self._trials, self._clock.now
        self._trials.add_write(self._clock.now)
        return None

    def is_admitted(self, transaction: Transaction) -> bool:
        """Return whether `admit_to_route` will not refuse `transaction`."""
        return transaction.limit is not self._trials

    def admit_step(self, transaction: Transaction, result: StepResult) -> Refusal | None:
        """Like `admit_to_route`, for the `result` of a write's trial. One without an effect has no route."""
        if result.changes or result.operations or result.chunks:
            return self.admit_to_route(transaction, tuple(sorted(result.changes)))
        return None

    def admit_to_route(self, transaction: Transaction, route: Route) -> Refusal | None:
        """Move a write from the limit of the trials to that of `route`, or return its refusal."""
        if transaction.limit is not self._trials:
            return None
        now = self._clock.now
        self._trials.complete_write(now, transaction.admission_time)
        self._awaited_routes.pop(transaction, None)
        transaction.limit = None
        self._record_route(transaction, route)
        if route == _LOCAL_ROUTE:
            return None
        if (limit := self._routes.get(route)) is None:
            limit = self._routes[route] = self._create_limit(_ROUTE_DELAY_FACTOR)
        if limit.limit < math.inf:
            self._overload_time = now
            if limit.compute_free_count(now) < 1 and now >= self._clock.get_backlog_end_time():
                limit.record_refusal(now)
                return self._create_refusal([limit])
        transaction.limit, transaction.admission_time = limit, now
        limit.add_write(now)
        return None

    def release_write(self, transaction: Transaction) -> None:
        """`transaction` has its outcome."""
        limit, outcome, now = transaction.limit, transaction.outcome, self._clock.now
        if limit is None or outcome is None:
            return
        if self._awaited_routes:
            self._awaited_routes.pop(transaction, None)
        start_time = max(transaction.admission_time, min(self._clock.get_backlog_end_time(), now))
        if outcome.error is None or outcome.status in (Status.REJECTED, Status.INVALID):
            limit.complete_write(now, None if transaction.transferred_result else start_time)
        elif outcome.error.code == "timeout":
            limit.time_out_write(now, start_time)
        else:
            limit.remove_write()

    def _list_limits(self, template: int) -> list[ConcurrencyLimit]:
        """Return the limits of which a write needs one. It is cheap, and empty, without an overload."""
        now = self._clock.now
        if self._trials.limit == math.inf and now > self._overload_time + _ROUTE_MEMORY_SECONDS:
            return []
        return [self._routes[route] for route in self.list_routes(template)]

    def _check_early(self, limits: list[ConcurrencyLimit]) -> Refusal | None:
        now = self._clock.now
        if not limits or now < self._clock.get_backlog_end_time():
            return None
        if self._trials.compute_free_count(now) < 1:
            limits = [self._trials]
        else:
            free_count = sum([limit.compute_free_count(now, _EARLY_FRACTION) for limit in limits])
            if free_count == math.inf or free_count > self._count_awaiting(limits):
                return None
        if self._take_probe():
            return None
        for limit in limits:
            limit.record_refusal(now, 1 / len(limits))
        return self._create_refusal(limits)

    def _count_awaiting(self, limits: list[ConcurrencyLimit]) -> int:
        return sum([limits[0] in awaited for awaited in self._awaited_routes.values()])

    def _take_probe(self) -> bool:
        now = self._clock.now
        probe_time = max(self._probe_time, now - _MAX_PROBE_COUNT / _PROBES_PER_SECOND)
        if probe_time + 1 / _PROBES_PER_SECOND > now:
            return False
        self._probe_time = probe_time + 1 / _PROBES_PER_SECOND
        return True

    def _record_route(self, transaction: Transaction, route: Route) -> None:
        now = self._clock.now
        if now > self._expiry_time:
            self._expiry_time = now + _ROUTE_MEMORY_SECONDS
            self._routes = {
                route: limit
                for route, limit in self._routes.items()
                if limit.open_count or limit.arrival_time > now - 2 * _ROUTE_MEMORY_SECONDS
            }
        for template in (transaction.get_template(), transaction.session_template):
            if template is not None:
                route_times = self._route_times.get(template) or {}
                route_times[route] = now
                self._route_times.put(template, route_times)

    def _create_limit(self, delay_factor: float) -> ConcurrencyLimit:
        seconds = self._roster.alliance.settings.max_queue_delay_ms / 1000
        return ConcurrencyLimit(_BACKLOG_FACTOR * seconds, delay_factor * seconds, self._clock.now)

    def _create_refusal(self, limits: Iterable[ConcurrencyLimit]) -> Refusal:
        count = int(sum(limit.limit for limit in limits))
        message = (
            f"writes arrive faster than they commit, so this peer limits those of this kind to {count}"
        )
        return Refusal(Status.OVERLOADED, "queue_full", message, self._roster.name)
