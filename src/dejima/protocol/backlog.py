"""Detects that a queue of database work is overloaded, and then limits the open writes of each neighbor.

A stall, a slow disk and a slow link all raise the latency, but only an overload makes a backlog grow while
its work completes. So no latency starts a limit (journal/admission.md).
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from dejima.protocol.clock import Clock
from dejima.protocol.membership.roster import Roster
from dejima.protocol.messages import AdmissionLimit
from dejima.protocol.outbox import Outbox

LIMIT_LIFETIME_SECONDS = 1.5
MIN_LIMIT = 2
DEBUG = __import__('os').environ.get('ADM')  # DEBUG
_RESEND_SECONDS = 0.4
_LEVELS_PER_DOUBLING = 4
"""A sent limit is rounded this coarsely, so it tells no more about the load than the sender's latency."""
_WINDOW_SECONDS = 0.1
_RATE_MEMORY_SECONDS = 3.0
_RECENT_RATE_MEMORY_SECONDS = 0.3
_BACKLOG_FACTOR = 1.2
_TARGET_FACTOR = 0.06
"""These two multiply `max_queue_delay_ms`: the work at which an overload begins, and that during one."""
_MIN_LENGTH = 8
_MIN_TARGET_LENGTH = 5
_GROWTH_FACTOR = 1.2
_DRAINING_FACTOR = 0.95
_MAX_ERROR_RATIO = 3.0
"""With this bound, the limit regulates about the median length, so a stall counts no more than idle time."""
_GAIN = 0.15


class BacklogController:
    """Computes the open writes per origin that keep one queue short, but not empty."""

    def __init__(self, max_delay_seconds: float, count_origins: Callable[[], int], now: float) -> None:
        self.limit = math.inf
        self._count_origins = count_origins
        self._backlog_seconds = _BACKLOG_FACTOR * max_delay_seconds
        self._target_seconds = _TARGET_FACTOR * max_delay_seconds
        self._overload_length = math.inf
        """The length at which an overload begins. It is finite only while there is a backlog."""
        self._mean_rate = self._recent_rate = self._capacity = 0.0
        """In items per second. The capacity is the higher one, because a stall lowers the recent rate."""
        self._window_start, self._completed_count = now, 0
        self._lengths: list[int] = []
        self._previous_length = 0.0

    def is_backlogged(self, length: int) -> bool:
        """Return whether `length` shows that the limit does not reach the cause of an overload."""
        return self.limit < math.inf and length > _MIN_LENGTH + self._capacity * self._backlog_seconds / 2

    def add_sample(self, now: float, length: int, completed_count: int) -> None:
        """`length` items wait or run, and `completed_count` have ever completed."""
        self._lengths.append(length)
        seconds, count = now - self._window_start, completed_count - self._completed_count
        if seconds < _WINDOW_SECONDS or (length and not count):
            return
        self._mean_rate += (count / seconds - self._mean_rate) * -math.expm1(-seconds / _RATE_MEMORY_SECONDS)
        self._recent_rate += (count / seconds - self._recent_rate) * -math.expm1(-seconds / _RECENT_RATE_MEMORY_SECONDS)
        self._capacity = max(self._recent_rate, self._mean_rate)
        if self.limit < math.inf:
            self._adjust_limit(sum(self._lengths) / len(self._lengths))
        self._check_growth(length)
        if DEBUG and (self.limit < math.inf or length > 20): open(DEBUG + "/" + self.name, "a").write(f"{now % 1000:.1f} len {length} rate {count / seconds:.0f} cap {self._capacity:.0f} K {self.limit:.1f}\n")  # DEBUG
        self._window_start, self._completed_count = now, completed_count
        self._lengths.clear()

    def _check_growth(self, length: int) -> None:
        max_length = _MIN_LENGTH + self._capacity * self._backlog_seconds
        if length <= max_length:
            if length <= max_length / 2:
                self._overload_length = math.inf
        elif length > self._overload_length:
            first_limit = self._capacity * self._backlog_seconds / 2 / math.sqrt(self._count_origins())
            self.limit = max(min(self.limit, first_limit), MIN_LIMIT)
            self._previous_length = self._overload_length = math.inf
        elif self._overload_length == math.inf:
            # A steady backlog has a Poisson distribution. Allow for three standard deviations.
            self._overload_length = _GROWTH_FACTOR * length + 3 * math.sqrt(length)

    def _adjust_limit(self, length: float) -> None:
        ratio = max(self._capacity * self._target_seconds, _MIN_TARGET_LENGTH) / max(length, 1)
        if ratio > 1 or length > _DRAINING_FACTOR * self._previous_length:
            ratio = min(max(ratio, 1 / _MAX_ERROR_RATIO), _MAX_ERROR_RATIO)
            self.limit = max(self.limit * ratio**_GAIN, MIN_LIMIT)
        self._previous_length = length
        if self.limit > 8 * _MIN_LENGTH + 2 * self._capacity * self._backlog_seconds:
            self.limit = math.inf


@dataclass(eq=False)
class BacklogMonitor:
    """Samples one queue at each tick, and sends its limit to all neighbors and to this peer itself."""

    _roster: Roster
    _clock: Clock
    _outbox: Outbox
    _queue_id: int
    _get_length: Callable[[], int]
    _get_completed_count: Callable[[], int]

    def __post_init__(self) -> None:
        max_delay_seconds = self._roster.alliance.settings.max_queue_delay_ms / 1000
        self._controller = BacklogController(max_delay_seconds, lambda: len(self._list_origins()), self._clock.now)
        self._sent_limit, self._send_time = 0, 0.0
        self._controller.name = f'{self._roster.name}.{self._queue_id}'  # DEBUG
        self._clock.add_timer(self._handle_tick, lambda: self._sent_limit)

    def is_backlogged(self) -> bool:
        return bool(self._sent_limit) and self._controller.is_backlogged(self._get_length())

    def _handle_tick(self) -> None:
        now, controller = self._clock.now, self._controller
        controller.add_sample(now, self._get_length(), self._get_completed_count())
        limit = 0
        if controller.limit < math.inf:
            level = round(math.log2(controller.limit) * _LEVELS_PER_DOUBLING)
            limit = round(2 ** (level / _LEVELS_PER_DOUBLING))
        if limit != self._sent_limit or (limit and now > self._send_time + _RESEND_SECONDS):
            self._outbox.counters["overloads"] += not self._sent_limit
            self._sent_limit, self._send_time = limit, now
            for member in self._list_origins():
                self._outbox.send(member, AdmissionLimit(self._queue_id, limit))

    def _list_origins(self) -> list[str]:
        name, groups = self._roster.name, self._roster.alliance.groups.values()
        members = {member for group in groups if name in group.members for member in group.members}
        return sorted((members & self._roster.listed_peers) | {name})
