"""Detects that writes arrive faster than they complete, and then limits how many are open.

A stall, a slow disk and a slow link all raise the latency, but only an overload makes the backlog grow while
writes complete. So latency alone never starts a limit (journal/admission.md).
"""

import math
from dataclasses import dataclass
from statistics import median_low

MIN_LIMIT = 4
_WINDOW_SECONDS = 0.1
_MAX_WINDOW_SECONDS = 0.5
_MIN_SAMPLE_COUNT = 8
"""A window with fewer latencies is extended, because a few writes may all need one slow member."""
_RATE_MEMORY_SECONDS = 3.0
_BASE_DRIFT = 0.02
"""Seconds per second by which the base latency follows a higher one."""
_MIN_BACKLOG_COUNT = 8
_GROWTH_FACTOR = 1.2
_GAIN = 0.5
"""The part of the limit's error that one latency of a write corrects."""
_FAIRNESS_COUNT = 2
"""Added to each new limit, so that origins that see the same latency converge to the same limit."""
_REVIEW_SECONDS = 1.0
_MIN_REFUSED_RATIO = 0.2
_MIN_RATE_RATIO = 0.85
_IDLE_SECONDS = 0.3


@dataclass(slots=True)
class _Overload:
    start_time: float
    prior_rate: float
    """Completions per second before `start_time`."""
    review_time: float
    """The counts begin then."""
    admitted_count: int = 0
    refused_count: float = 0.0
    completed_count: int = 0


class ConcurrencyLimit:
    """An overload begins when the open writes exceed the work of `backlog_seconds` and still increase.

    Until it ends, `limit` keeps the median latency `delay_seconds` above the one before the overload.
    """

    def __init__(self, backlog_seconds: float, delay_seconds: float, now: float) -> None:
        self.open_count = 0
        self.limit = math.inf
        self.arrival_time = now
        """Of the last write, admitted or refused."""
        self._backlog_seconds = backlog_seconds
        self._delay_seconds = delay_seconds
        self._overload: _Overload | None = None
        self._overload_count = math.inf
        """The `open_count` at which an overload begins. It is finite only while there is a backlog."""
        self._base_seconds = math.inf
        self._latency_seconds = 0.0
        """The median of the last window."""
        self._mean_rate = self._capacity = 0.0
        """In completions per second. The capacity is the higher of the mean and the last window's rate."""
        self._window_start = now
        self._latencies: list[float] = []
        self._completed_count = self._timeout_count = 0

    def compute_free_count(self, now: float, fraction: float = 1.0) -> float:
        """Return how many more writes fit into `fraction` of the limit."""
        if self._overload is not None:
            self._review_overload(self._overload, now)
        return max(fraction * self.limit - self.open_count, 0.0)

    def add_write(self, now: float) -> None:
        self.open_count += 1
        self.arrival_time = now
        if self._overload is not None:
            self._overload.admitted_count += 1
        elif self.open_count > self._overload_count:
            self._begin_overload(now)

    def record_refusal(self, now: float, weight: float = 1.0) -> None:
        self.arrival_time = now
        if self._overload is not None:
            self._overload.refused_count += weight

    def remove_write(self) -> None:
        """A write has ended in a way that tells nothing about the capacity."""
        self.open_count -= 1

    def complete_write(self, now: float, start_time: float | None) -> None:
        """`start_time` is None if the write has waited in a queue that has its own limit."""
        self._completed_count += 1
        self._end_write(now, start_time)

    def time_out_write(self, now: float, start_time: float) -> None:
        self._timeout_count += 1
        self._end_write(now, start_time)

    def _end_write(self, now: float, start_time: float | None) -> None:
        self.open_count -= 1
        if start_time is not None and (self._overload is None or start_time > self._overload.start_time):
            self._latencies.append(now - start_time)
        seconds = now - self._window_start
        if seconds >= (_WINDOW_SECONDS if len(self._latencies) >= _MIN_SAMPLE_COUNT else _MAX_WINDOW_SECONDS):
            self._close_window(now, seconds)

    def _close_window(self, now: float, seconds: float) -> None:
        rate = self._completed_count / seconds
        self._mean_rate += (rate - self._mean_rate) * -math.expm1(-seconds / _RATE_MEMORY_SECONDS)
        self._capacity = max(rate, self._mean_rate)
        if self._overload is not None:
            self._overload.completed_count += self._completed_count
        if self._latencies:
            self._latency_seconds = max(median_low(self._latencies), 1e-6)
            if self._overload is None:
                self._check_backlog(now, seconds)
            else:
                self._adjust_limit(seconds)
        self._window_start, self._completed_count, self._timeout_count = now, 0, 0
        self._latencies.clear()

    def _check_backlog(self, now: float, window_seconds: float) -> None:
        drift_seconds = _BASE_DRIFT * min(window_seconds, _MAX_WINDOW_SECONDS)
        self._base_seconds = min(self._base_seconds + drift_seconds, self._latency_seconds)
        is_late = self._latency_seconds > self._base_seconds + self._delay_seconds / 2
        if not is_late or self.open_count <= _MIN_BACKLOG_COUNT + self._capacity * self._backlog_seconds:
            self._overload_count = math.inf
        elif self._timeout_count > max(self._completed_count, MIN_LIMIT):
            self._begin_overload(now)
        elif self._overload_count == math.inf:
            # A steady backlog has a Poisson distribution. Allow for three standard deviations.
            self._overload_count = _GROWTH_FACTOR * self.open_count + 3 * math.sqrt(self.open_count)

    def _begin_overload(self, now: float) -> None:
        self._overload = _Overload(now, self._mean_rate, now)
        self.limit = max(self._capacity * (self._base_seconds + self._delay_seconds), MIN_LIMIT)
        self._latencies.clear()

    def _adjust_limit(self, window_seconds: float) -> None:
        """At full capacity, the latency is proportional to the open writes."""
        ratio = min((self._base_seconds + self._delay_seconds) / self._latency_seconds, 2.0)
        gain = _GAIN * min(window_seconds / self._latency_seconds, 1.0)
        self.limit = max(self.limit + gain * (self.limit * (ratio - 1) + _FAIRNESS_COUNT), MIN_LIMIT)

    def _review_overload(self, overload: _Overload, now: float) -> None:
        """End `overload` once the limit refuses few writes, or if it has lowered the rate of completions."""
        if now - self.arrival_time > _IDLE_SECONDS and not self.open_count:
            return self._end_overload()
        if (seconds := now - overload.review_time) < _REVIEW_SECONDS:
            return
        expected_count = overload.prior_rate * seconds
        min_count = _MIN_RATE_RATIO * expected_count - 2 * math.sqrt(expected_count)
        if overload.refused_count < _MIN_REFUSED_RATIO * (overload.admitted_count + overload.refused_count):
            self._end_overload()
        elif self.open_count <= self.limit + 1 and 0 < overload.completed_count < min_count:
            self._base_seconds = self._latency_seconds  # Writes take this long even without a backlog.
            self._end_overload()
        else:
            self._overload = _Overload(overload.start_time, overload.prior_rate, now)

    def _end_overload(self) -> None:
        self._overload, self.limit, self._overload_count = None, math.inf, math.inf
