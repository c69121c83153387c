"""Keeps an origin's open writes within the limits that overloaded members have sent it.

A write's *route* is the set of this peer's groups that it changes. It counts for each member of those, and
so for this peer too. Only a trial shows the route, so a refusal before it relies on the recent routes of the
write's template.
"""

import math
from collections import Counter

from dejima.engine.interface import StepResult
from dejima.model.changes import WRITE, LockSet
from dejima.model.transactions import Refusal
from dejima.protocol.backlog import LIMIT_LIFETIME_SECONDS
from dejima.protocol.clock import Clock
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import AdmissionLimit
from dejima.protocol.recent import RecentMap
from dejima.protocol.refusals import create_overload_refusal
from dejima.protocol.transactions.transaction import Transaction

Route = tuple[str, ...]
"""Empty for a local write."""

_EARLY_FRACTION = 0.8
"""Of a limit. Writes beyond it get no trial, so that few are refused after theirs."""
_SESSION_FRACTION = 0.3
"""For interactive transactions. Each holds a client's pooled connection, which its reads may need."""
_MAX_SESSION_TEMPLATE_COUNT = 3
_ROUTE_MEMORY_SECONDS = 30.0
_PROBES_PER_SECOND = 20
_MAX_PROBE_COUNT = 16
"""A probe is the trial of a write that will probably be refused. It finds the new routes of a template."""
_OWN_PROBE_COST = 10
"""A probe counts this often while this peer itself is overloaded: it delays the admitted writes."""


def compute_session_template(earlier_templates: tuple[int, ...], locks: LockSet) -> int | None:
    """Return the template of an interactive transaction up to a write with `locks`, or None for a read.

    Many begin with a private row, so each of the first writes has a template.
    """
    if len(earlier_templates) >= _MAX_SESSION_TEMPLATE_COUNT:
        return None
    names = frozenset([key[0] for key, mode in locks.items() if mode & WRITE])
    return hash((earlier_templates, names)) if names else None


class Admission:
    def __init__(self, membership_view: MembershipView, clock: Clock) -> None:
        self._membership_view = membership_view
        self._clock = clock
        self.routes: dict[Transaction, Route] = {}
        """Of the open writes that are admitted for good."""
        self._route_counts: Counter[Route] = Counter()
        self._session_counts: Counter[Route] = Counter()
        self._untried: set[Transaction] = set()
        """The open writes without a route, if each of their likely ones has a limit."""
        self._route_times: RecentMap[int, dict[Route, float]] = RecentMap(512)
        """By template, when a write last took each route."""
        self._received: dict[tuple[str, int], tuple[int, float]] = {}
        """By member and process index, each limit and when it expires."""
        self._limits: dict[str, int] = {}
        """The lowest of each member. It is valid until `_expiry_time`."""
        self._expiry_time = math.inf
        self._probe_time = -math.inf

    def handle_limit(self, sender: str, message: AdmissionLimit) -> None:
        lifetime_seconds = LIMIT_LIFETIME_SECONDS if message.limit else 0.0
        self._received[sender, message.process_index] = message.limit, self._clock.now + lifetime_seconds
        self._update_limits()

    def has_limit(self, member: str) -> bool:
        return self._has_limits() and member in self._limits

    def find_open_writes(self, member: str) -> set[Transaction]:
        """Return the admitted writes that count for the limit of `member`."""
        routes = {route for route in self._route_counts if self._has_member(route, member)}
        return {transaction for transaction, route in self.routes.items() if route in routes}

    def list_routes(self, template: int) -> list[Route]:
        """Return the recent routes of `template`, or nothing unless its writes were all shared."""
        min_time = self._clock.now - _ROUTE_MEMORY_SECONDS
        routes = [route for route, time in (self._route_times.get(template) or {}).items() if time > min_time]
        return routes if all(routes) else []

    def check_session(self, template: int) -> Refusal | None:
        """Return the refusal of an interactive transaction that is about to lock rows for a write."""
        if not self._has_limits():
            return None
        return self._check_free_counts(
            self._compute_free_counts(template, self._session_counts, _EARLY_FRACTION * _SESSION_FRACTION), 0
        ) or self._check_free_counts(
            self._compute_free_counts(template, self._route_counts, _EARLY_FRACTION), len(self._untried)
        )

    def admit_to_trial(self, transaction: Transaction) -> Refusal | None:
        """Return the refusal of a new write. An interactive one has already passed `check_session`."""
        if not self._has_limits() or transaction.session is not None:
            return None
        free_counts = self._compute_free_counts(
            transaction.get_template(), self._route_counts, _EARLY_FRACTION
        )
        refusal = self._check_free_counts(free_counts, len(self._untried))
        if free_counts and refusal is None:
            self._untried.add(transaction)
        return refusal

    def admit_result(self, transaction: Transaction, result: StepResult) -> Refusal | None:
        """Return the refusal of a write whose trial has `result`. One without an effect has no route."""
        if transaction in self.routes or not (result.changes or result.operations or result.chunks):
            return None
        return self._admit_to_route(transaction, tuple(sorted(result.changes)))

    def admit_without_trial(self, transaction: Transaction) -> Refusal | None:
        """Like `admit_result`, for a write that enters a contention queue because of its template."""
        times = self._route_times.get(transaction.get_template())
        if transaction in self.routes or not times:
            return None
        return self._admit_to_route(transaction, max(times, key=times.__getitem__))

    def release_write(self, transaction: Transaction) -> None:
        self._untried.discard(transaction)
        if route := self.routes.pop(transaction, None):
            self._count_write(transaction, route, -1)

    def _admit_to_route(self, transaction: Transaction, route: Route) -> Refusal | None:
        self._untried.discard(transaction)
        for template in (transaction.get_template(), *transaction.session_templates):
            times = self._route_times.get(template) or {}
            times[route] = self._clock.now
            self._route_times.put(template, times)
        if route and self._has_limits():
            entries = [self._find_fullest_member(route, self._route_counts, 1.0)]
            if transaction.session is not None:
                entries.append(self._find_fullest_member(route, self._session_counts, _SESSION_FRACTION))
            for free_count, member in filter(None, entries):
                if free_count <= 0:
                    return create_overload_refusal(member)
        if route:
            self._count_write(transaction, route, 1)
        self.routes[transaction] = route
        return None

    def _count_write(self, transaction: Transaction, route: Route, increment: int) -> None:
        for counts in (self._route_counts, self._session_counts)[: 1 + (transaction.session is not None)]:
            counts[route] += increment
            if not counts[route]:
                del counts[route]

    def _has_limits(self) -> bool:
        if self._clock.now >= self._expiry_time:
            self._update_limits()
        return bool(self._limits)

    def _update_limits(self) -> None:
        self._received = {key: entry for key, entry in self._received.items() if entry[1] > self._clock.now}
        self._expiry_time = min((time for _, time in self._received.values()), default=math.inf)
        self._limits = {}
        for (member, _), (limit, _) in self._received.items():
            self._limits[member] = min(limit, self._limits.get(member, limit))

    def _has_member(self, route: Route, member: str) -> bool:
        groups = self._membership_view.alliance.groups
        return any(name in groups and member in groups[name].members for name in route)

    def _find_fullest_member(
        self, route: Route, counts: Counter[Route], fraction: float
    ) -> tuple[float, str] | None:
        """Return the fewest writes that fit into `fraction` of a limit on `route`, and whose limit it is."""
        entries = [
            (
                fraction * limit
                - sum(count for other, count in counts.items() if self._has_member(other, member)),
                member,
            )
            for member, limit in self._limits.items()
            if self._has_member(route, member)
        ]
        return min(entries, default=None)

    def _compute_free_counts(
        self, template: int, counts: Counter[Route], fraction: float
    ) -> dict[str, float]:
        """Return the fullest member of each route of `template`, or nothing if one has no limit."""
        free_counts = {}
        for route in self.list_routes(template):
            if (entry := self._find_fullest_member(route, counts, fraction)) is None:
                return {}
            free_counts[entry[1]] = max(entry[0], 0.0)
        return free_counts

    def _check_free_counts(self, free_counts: dict[str, float], untried_count: int) -> Refusal | None:
        if not free_counts or sum(free_counts.values()) > untried_count:
            return None
        probe_time = max(self._probe_time, self._clock.now - _MAX_PROBE_COUNT / _PROBES_PER_SECOND)
        probe_time += (
            _OWN_PROBE_COST if self._membership_view.name in self._limits else 1
        ) / _PROBES_PER_SECOND
        if probe_time > self._clock.now:
            return create_overload_refusal(min(free_counts))
        self._probe_time = probe_time
        return None
