"""The global commit order: Skeen's timestamp agreement, with floors and leads.

Safety needs that a proposal exceeds every timestamp that its peer has released for apply, and those of its
pipelined predecessors, and is not below that of an earlier revision. The rest makes timestamps predict the
order in which decisions arrive, so that few commits wait (journal/pushed-floors.md, journal/leads.md).
"""

import heapq
import math
from collections.abc import Callable
from dataclasses import dataclass

from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import Floor, FloorRequest
from dejima.protocol.outbox import Outbox

_LEAD_FACTOR = 1.1
_MAX_LEAD_SECONDS = 1.5
_OVERDUE_FACTOR = 2
"""A blocker is overdue, and a request unanswered, after this many times the usual lag of a decision."""
_OVERDUE_MARGIN_SECONDS = 0.002
_EARLY_SEAL_FRACTION = 1 / 12
"""Of `seal_timeout_ms`, the least time for which a coordinator may leave a request for a floor unanswered."""
_FLOOR_RETRY_SECONDS = 0.1
MAX_FLOOR_LEAD_SECONDS = 0.1
"""A floor lies half as far in the future as its attempt is late, so that a stalled attempt needs few."""
_MIN_CLOCK_OFFSET_SECONDS = 5
"""Leads and small clock errors cause a lower offset. Correcting that would only disorder commit times."""
_MAX_LOCAL_LAG_SECONDS = 5
"""An attempt that stays undecided for longer no longer keeps the times of local commits before its own."""


@dataclass(slots=True)
class _FloorRequest:
    floor: int
    retry_time: float
    answer_deadline: float
    """Infinite once the coordinator has answered, or `on_unanswered_request` has been called."""


class TimestampOrder:
    """Releases decided attempts in (timestamp, attempt id) order, once no undecided one can precede them."""

    def __init__(
        self, membership_view: MembershipView, clock: Clock, outbox: Outbox, last_timestamp: int
    ) -> None:
        self._membership_view = membership_view
        self._clock = clock
        self._outbox = outbox
        self.released_timestamp = 0
        """Every later proposal is above it."""
        self._last_created = 0
        self._last_local = 0
        self._skew = 0
        """How far the fastest clock that this peer has heard of is ahead of its own."""
        self._lower_bounds: dict[AttemptId, int] = {}
        self.decided: list[tuple[int, AttemptId]] = []
        self._vote_times: dict[AttemptId, float] = {}
        self._leading: set[AttemptId] = set()
        self._floor_requests: dict[AttemptId, _FloorRequest] = {}
        """The requests that have not been granted."""
        self.on_unanswered_request: Callable[[AttemptId], None] = lambda _: None
        self._lag_seconds = 0.0
        """A moving average of how long after its timestamp a decision arrives, or 0.0 without a sample."""
        self.blocking_ticks: dict[AttemptId, int] = {}
        """The tick of the first of those requests."""
        self._has_new_blockers = False
        self._alarm = clock.create_alarm()
        self.barrier: float = math.inf
        """No attempt at or above this timestamp is released."""
        self.skip_commits(last_timestamp)

    def read_clock(self, offset_seconds: float = 0.0) -> int:
        """Return the alliance's time in microseconds."""
        return int((self._clock.now + offset_seconds) * 1e6) + self._skew

    def create_timestamp(self) -> int:
        """Like `read_clock`, but above any earlier result."""
        self._last_created = max(self._last_created + 1, self.read_clock())
        return self._last_created

    def create_local_timestamp(self) -> int:
        """Return the time of a commit without other peers, between those of the shared ones around it."""
        timestamp = min(self.read_clock(), self._find_lowest_timestamp())
        self._last_local = max(
            int(timestamp),
            self._last_local,
            self.released_timestamp,
            self.read_clock(-_MAX_LOCAL_LAG_SECONDS),
        )
        return self._last_local

    def compute_clock_offset(self) -> int:
        """Return the seconds by which `read_clock` is ahead of the wall clock, as after a jump."""
        offset_seconds = round(self.read_clock() / 1e6 - self._clock.wall_time)
        return offset_seconds if offset_seconds >= _MIN_CLOCK_OFFSET_SECONDS else 0

    def observe_clock(self, timestamp: int) -> None:
        """Catch up with a result of another peer's `read_clock`."""
        if (skew := timestamp - int(self._clock.now * 1e6)) > self._skew:
            self._skew, self._has_new_blockers = skew, True

    def create_proposal(self, start_timestamp: int, expected_timestamp: int, lead_seconds: float) -> int:
        """Propose the present or, if other attempts are undecided, the coordinator's `expected_timestamp`.

        An attempt whose decision will take `lead_seconds` gets that time, so that later attempts precede it.
        """
        self.observe_clock(start_timestamp)
        return max(
            self.released_timestamp + 1,
            self._last_local,
            expected_timestamp if self._lower_bounds else 0,
            self.read_clock(min(_LEAD_FACTOR * lead_seconds, _MAX_LEAD_SECONDS)),
        )

    def add_proposal(self, attempt_id: AttemptId, proposal: int, has_lead: bool = False) -> None:
        """Record a vote. The first revision's proposal stays the bound, since any revision may commit."""
        if attempt_id not in self._lower_bounds:
            self._lower_bounds[attempt_id] = proposal
            self._vote_times[attempt_id] = self._clock.now
        if has_lead:
            self._leading.add(attempt_id)
            self._outbox.counters["leads"] += 1

    def remove_proposal(self, attempt_id: AttemptId) -> None:
        del self._lower_bounds[attempt_id], self._vote_times[attempt_id]
        if self._floor_requests.pop(attempt_id, None):
            del self.blocking_ticks[attempt_id]
        self._leading.discard(attempt_id)

    def skip_commits(self, timestamp: int) -> None:
        """Make later proposals exceed `timestamp`, without making their commits wait for that time."""
        self.released_timestamp = max(self.released_timestamp, timestamp)
        self.observe_clock(timestamp)

    def add_decision(self, attempt_id: AttemptId, timestamp: int) -> None:
        if attempt_id not in self._leading:
            self._clock.record_decision_time(self._clock.now - self._vote_times[attempt_id])
            if (lag_seconds := (self.read_clock() - timestamp) / 1e6) >= 0:
                self._record_lag(lag_seconds)
        self.remove_proposal(attempt_id)
        self.observe_clock(timestamp - int(_MAX_LEAD_SECONDS * 1e6))
        heapq.heappush(self.decided, (timestamp, attempt_id))
        self._has_new_blockers = True

    def raise_bound(self, attempt_id: AttemptId, timestamp: int) -> None:
        """The attempt commits, if at all, at `timestamp` or later."""
        if timestamp > self._lower_bounds.get(attempt_id, math.inf):
            self._lower_bounds[attempt_id] = timestamp

    def handle_floor(self, sender: str, floor: Floor) -> None:
        attempt_id = (sender, floor.number)
        self.raise_bound(attempt_id, floor.timestamp)
        if floor.is_lead and attempt_id in self._lower_bounds:
            self._leading.add(attempt_id)
        if (request := self._floor_requests.get(attempt_id)) is not None:
            request.answer_deadline = math.inf
            if floor.timestamp >= request.floor:
                del self._floor_requests[attempt_id], self.blocking_ticks[attempt_id]
                self._has_new_blockers = True

    def has_attempt_below_barrier(self) -> bool:
        return self._find_lowest_timestamp() < self.barrier

    def _find_lowest_timestamp(self) -> float:
        """Return the lowest timestamp at which an attempt that is not yet released can commit."""
        return min((self.decided[0][0] if self.decided else math.inf, *self._lower_bounds.values()))

    def take_ready(self) -> list[tuple[int, AttemptId]]:
        """Remove and return the (timestamp, attempt id) pairs to apply, and ask for floors that are due."""
        ready: list[tuple[int, AttemptId]] = []
        decided = self.decided
        # An earlier release would pass the lead on to every later proposal.
        due_timestamp = self.read_clock(self._get_overdue_seconds())
        lowest_bound = min((self.barrier, due_timestamp + 1, *self._lower_bounds.values()))
        while decided and decided[0][0] < lowest_bound:
            ready.append(heapq.heappop(decided))
        if ready:
            self.released_timestamp = max(self.released_timestamp, ready[-1][0])
        if not decided:
            self._alarm.time = math.inf
        elif self._has_new_blockers or self._clock.now >= self._alarm.time:
            next_timestamp = min(
                (entry[0] for entry in decided if entry[0] > due_timestamp), default=math.inf
            )
            self._alarm.time = self._clock.now + (next_timestamp - due_timestamp) / 1e6
            self._has_new_blockers = False
            if decided[0][0] <= due_timestamp:
                self._request_floors(max(entry[0] for entry in decided if entry[0] <= due_timestamp))
        return ready

    def _request_floors(self, blocked_timestamp: int) -> None:
        """Ask only about overdue blockers. The others get a decision or a floor sooner than an answer."""
        now, timestamp = self._clock.now, self.read_clock()
        overdue_seconds = self._get_overdue_seconds()
        blockers = [each for each in self._lower_bounds.items() if each[1] <= blocked_timestamp]
        for attempt_id, lower_bound in blockers:
            is_own = attempt_id[0] == self._membership_view.name
            if (request := self._floor_requests.get(attempt_id)) is not None:
                self._check_answer(attempt_id, request)
                due_time = request.retry_time
            else:
                due_time = now if is_own else now + (lower_bound - timestamp) / 1e6 + overdue_seconds
            if now < due_time:
                self._alarm.time = min(self._alarm.time, due_time)
                continue
            late_seconds = now - self._vote_times[attempt_id] - self._clock.typical_seconds
            floor = max(blocked_timestamp + 1, self.read_clock(min(late_seconds / 2, MAX_FLOOR_LEAD_SECONDS)))
            deadline = now + self._get_answer_timeout() if self._lag_seconds and not is_own else math.inf
            retry_time = now + _FLOOR_RETRY_SECONDS + overdue_seconds
            self._floor_requests[attempt_id] = _FloorRequest(floor, retry_time, deadline)
            self._alarm.time = min(self._alarm.time, deadline, retry_time)
            self.blocking_ticks.setdefault(attempt_id, self._clock.tick)
            self._outbox.send(attempt_id[0], FloorRequest(attempt_id[1], floor))
            self._outbox.counters["floor_requests"] += not is_own

    def _record_lag(self, seconds: float) -> None:
        """Outliers are clipped, so that one stall does not delay the detection of the next."""
        if not self._lag_seconds:
            self._lag_seconds = min(seconds, MAX_FLOOR_LEAD_SECONDS)
        else:
            self._lag_seconds += (min(seconds, 3 * self._lag_seconds + 0.001) - self._lag_seconds) / 16

    def _get_overdue_seconds(self) -> float:
        return _OVERDUE_FACTOR * self._lag_seconds + _OVERDUE_MARGIN_SECONDS

    def _get_answer_timeout(self) -> float:
        seal_seconds = self._membership_view.alliance.settings.seal_timeout_ms / 1000
        return max(_OVERDUE_FACTOR * self._lag_seconds, _EARLY_SEAL_FRACTION * seal_seconds)

    def _check_answer(self, attempt_id: AttemptId, request: _FloorRequest) -> None:
        now, margin_seconds = self._clock.now, self._get_answer_timeout() / 2
        if now > request.answer_deadline + margin_seconds:  # This peer has stalled, and may not have read it.
            request.answer_deadline = now + margin_seconds
        elif now >= request.answer_deadline:
            request.answer_deadline = math.inf
            if attempt_id not in self._leading:
                self.on_unanswered_request(attempt_id)
        self._alarm.time = min(self._alarm.time, request.answer_deadline)
