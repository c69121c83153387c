"""The global commit order: Skeen's timestamp agreement, with floors and leads.

Safety needs that a proposal exceeds every timestamp that its peer has released for apply, and those of its
pipelined predecessors, and is not below that of an earlier revision. The rest makes timestamps predict the
order in which decisions arrive, so that few commits wait (journal/ordering-waits.md, journal/leads.md).
"""

import heapq
import math
from dejima.v import V

from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import Floor, FloorRequest
from dejima.protocol.outbox import Outbox

_LEAD_FACTOR = 1.1
_MAX_LEAD_SECONDS = 1.5
_SLOW_FACTOR = 1.25
_SLOW_MARGIN_SECONDS = 0.002
_FLOOR_RETRY_SECONDS = 0.1
_MAX_FLOOR_LEAD_SECONDS = 0.1
"""A floor lies as far in the future as its attempt is late, so that it is not requested for every commit."""
_MIN_CLOCK_OFFSET_SECONDS = 5
"""Leads and small clock errors cause a lower offset. Correcting that would only disorder commit times."""
_MAX_LOCAL_LAG_SECONDS = 5
"""An attempt that stays undecided for longer no longer keeps the times of local commits before its own."""


class TimestampOrder:
    """Releases decided attempts in (timestamp, attempt id) order, once no undecided one can precede them."""

    def __init__(self, roster: Roster, clock: Clock, outbox: Outbox, last_timestamp: int) -> None:
        self._roster = roster
        self._clock = clock
        self._outbox = outbox
        self.released_timestamp = 0
        """Every later proposal is above it."""
        self._last_created = 0
        self._last_local = 0
        self._skew = 0
        """How far the fastest clock that this peer has heard of is ahead of its own."""
        self._lower_bounds: dict[AttemptId, int] = {}
        self._decided: list[tuple[int, AttemptId]] = []
        self._vote_times: dict[AttemptId, float] = {}
        self._floor_times = {}
        self._leading: set[AttemptId] = set()
        self._floor_requests: dict[AttemptId, tuple[float, int]] = {}
        """The time and the floor of each request that has not been granted."""
        self.blocking_ticks: dict[AttemptId, int] = {}
        """The tick of the first of those requests."""
        self._has_new_blockers = False
        self.unanswered = {}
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
        timestamp = min(self.read_clock(-self._clock.typical_seconds / 2), self._find_lowest_timestamp())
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

    def create_proposal(self, start_timestamp: int, lead_seconds: float) -> int:
        """Propose the attempt's start, as its other participants do, unless it has arrived late.

        An attempt whose decision will take `lead_seconds` gets that time, so that later attempts precede it.
        """
        self.observe_clock(start_timestamp)
        offset_seconds = (
            min(_LEAD_FACTOR * lead_seconds, _MAX_LEAD_SECONDS) or -self._clock.typical_seconds / 2
        )
        return max(
            self.released_timestamp + 1, self._last_local, start_timestamp, self.read_clock(offset_seconds)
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
        self.unanswered.pop(attempt_id, None)

    def skip_commits(self, timestamp: int) -> None:
        """Make later proposals exceed `timestamp`, without making their commits wait for that time."""
        self.released_timestamp = max(self.released_timestamp, timestamp)
        self.observe_clock(timestamp)

    def add_decision(self, attempt_id: AttemptId, timestamp: int) -> None:
        if attempt_id not in self._leading:
            self._clock.record_decision_time(self._clock.now - self._vote_times[attempt_id])
        self.remove_proposal(attempt_id)
        self.observe_clock(timestamp - int(_MAX_LEAD_SECONDS * 1e6))
        heapq.heappush(self._decided, (timestamp, attempt_id))
        self._has_new_blockers = True

    def raise_bound(self, attempt_id: AttemptId, timestamp: int) -> None:
        """The attempt commits, if at all, at `timestamp` or later."""
        if timestamp > self._lower_bounds.get(attempt_id, math.inf):
            self._lower_bounds[attempt_id] = timestamp

    def handle_floor(self, sender: str, floor: Floor) -> None:
        attempt_id = (sender, floor.number)
        if self.unanswered.pop(attempt_id, None) is None and V.get("push") and floor.timestamp > self._lower_bounds.get(attempt_id, math.inf):
            self._floor_times[attempt_id] = self._clock.now
        self.raise_bound(attempt_id, floor.timestamp)
        if floor.is_lead and attempt_id in self._lower_bounds:
            self._leading.add(attempt_id)
        if attempt_id in self._floor_requests and floor.timestamp >= self._floor_requests[attempt_id][1]:
            del self._floor_requests[attempt_id], self.blocking_ticks[attempt_id]
            self._has_new_blockers = True

    def has_attempt_below_barrier(self) -> bool:
        return self._find_lowest_timestamp() < self.barrier

    def _find_lowest_timestamp(self) -> float:
        """Return the lowest timestamp at which an attempt that is not yet released can commit."""
        return min((self._decided[0][0] if self._decided else math.inf, *self._lower_bounds.values()))

    def take_ready(self) -> list[tuple[int, AttemptId]]:
        """Remove and return the (timestamp, attempt id) pairs to apply, and ask for floors that are due."""
        ready: list[tuple[int, AttemptId]] = []
        decided = self._decided
        if not decided:
            return ready
        # An earlier release would pass the lead on to every later proposal.
        due_timestamp = self.read_clock(self._clock.typical_seconds)
        lowest_bound = min((self.barrier, due_timestamp + 1, *(() if V.get("noorder") else self._lower_bounds.values())))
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
        """Ask only about slow blockers. The others are decided sooner than a request would be answered."""
        now, slow_seconds = self._clock.now, V.get("slow", _SLOW_FACTOR) * self._clock.typical_seconds + _SLOW_MARGIN_SECONDS
        for attempt_id, lower_bound in self._lower_bounds.items():
            if lower_bound > blocked_timestamp:
                continue
            coordinator, slow_time = attempt_id[0], self._vote_times[attempt_id] + slow_seconds
            if attempt_id in self._floor_times:
                slow_time = max(slow_time, self._floor_times[attempt_id] + V.get("refl", 0.75) * self._clock.typical_seconds)
            if attempt_id in self._floor_requests:
                due_time = self._floor_requests[attempt_id][0] + _FLOOR_RETRY_SECONDS + slow_seconds
            else:
                due_time = now if coordinator == self._roster.name else slow_time
            if now < due_time:
                self._alarm.time = min(self._alarm.time, due_time)
                continue
            lead_seconds = min(now - slow_time - slow_seconds / 2, _MAX_FLOOR_LEAD_SECONDS)
            floor = max(blocked_timestamp + 1, self.read_clock(lead_seconds))
            self._floor_requests[attempt_id] = now, floor
            self.blocking_ticks.setdefault(attempt_id, self._clock.tick)
            self._outbox.send(coordinator, FloorRequest(attempt_id[1], floor))
            if coordinator != self._roster.name:
                self._outbox.counters["floor_requests"] += 1
                self.unanswered.setdefault(attempt_id, now)
