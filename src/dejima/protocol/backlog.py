"""Detects that this process is overloaded, and then limits the open writes of each neighbor.

A stall, a slow disk, a slow link and another member's overload all raise the latency. But only this process's
own overload makes its backlog grow while it works without a pause (journal/admission.md).
"""

import math
from collections import deque
from collections.abc import Callable, Sized
from dataclasses import dataclass
from itertools import pairwise
from statistics import fmean
from typing import NamedTuple

from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import TICK_SECONDS, Clock
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.messages import AdmissionLimit
from dejima.protocol.outbox import Outbox
from dejima.protocol.trial_runner import TrialRunner

LIMIT_LIFETIME_SECONDS = 1.5
MIN_LIMIT = 2
_RESEND_SECONDS = 0.4
_LEVELS_PER_DOUBLING = 4
"""A sent limit is rounded this coarsely, so it tells no more about the load than the sender's latency."""
_WINDOW_SECONDS = 0.1
_RATE_MEMORY_SECONDS = 3.0
_RECENT_RATE_MEMORY_SECONDS = 0.3
_BACKLOG_FACTOR = 2.0
_TARGET_FACTOR = 0.4
"""These two multiply `max_queue_delay_ms`: the work that is open when an overload begins, and during one."""
_MIN_BACKLOG_COUNT = 16
_GROWTH_FACTOR = 1.2
_STANDING_SECONDS = 3.0
"""Half the backlog for this long is an overload too: it cannot grow if the clients have fixed pools."""
_SURGE_FACTOR = 2.0
_SURGE_WINDOW_COUNT = 2
_SURGE_BACKLOG_FACTOR = 0.25
"""Of the backlog at which an overload without a surge begins."""
_SURGE_MEMORY_SECONDS = 2.0
_PEAK_MEMORY_SECONDS = 600.0
_COLD_TRIAL_COUNT = 500
_COLD_SECONDS = 1.0
"""During its first trials, a process connects and compiles. Its backlog may then grow for this long."""
_BUSY_SECONDS = 0.03
_MIN_BUSY_TRIAL_COUNT = 4
"""A process is busy with this many trials and `_BUSY_SECONDS` of them, or if each tick is that late."""
_DRAINING_FACTOR = 0.9
_DRAINING_SECONDS = 1.0
"""The first limit is not lowered while the backlog shrinks by that factor within this time."""
_SHEDDING_SECONDS = 0.5
"""After the first limit, origins abort their excess attempts. Such ends say nothing about the capacity."""
_MAX_ERROR_RATIO = 3.0
"""With this bound, the limit regulates about the median, so a stall counts no more than idle time."""
_GAIN = 0.15


class Sample(NamedTuple):
    time: float
    open_count: int
    """Of attempts, whoever coordinates them."""
    ended_count: int
    trial_count: int
    """Those that wait for the database or run in it."""
    finished_trial_count: int
    apply_count: int = 0
    """Commits that wait for the database or run in it."""

    @property
    def added_count(self) -> int:
        return self.open_count + self.ended_count


class _Rate:
    """Follows an increase at once, but a decrease only if it outlasts a stall."""

    def __init__(self) -> None:
        self._mean = self._recent_mean = 0.0

    def add_count(self, count: float, seconds: float) -> float:
        """Return the rate per second."""
        rate = count / seconds
        self._mean -= (rate - self._mean) * math.expm1(-seconds / _RATE_MEMORY_SECONDS)
        self._recent_mean -= (rate - self._recent_mean) * math.expm1(-seconds / _RECENT_RATE_MEMORY_SECONDS)
        return max(self._mean, self._recent_mean)


class _SurgeDetector:
    """Finds a rise of the arrivals to a multiple of the peak throughput. No stall or slowdown causes that."""

    def __init__(self, backlog_seconds: float) -> None:
        self._backlog_seconds = backlog_seconds
        self._peak_rate = 0.0
        self._window_count = 0
        """Of the consecutive windows with such arrivals. A single one may be a burst that is already over."""
        self._added_counts: deque[tuple[float, int]] = deque()
        """The time of each recent window's end, and the attempts that had begun by then."""

    def forget_arrivals(self) -> None:
        self._added_counts.clear()

    def add_window(self, first: Sample, last: Sample, capacity: float, is_busy: bool) -> bool:
        """Return whether a surge has caused a backlog."""
        seconds, counts = last.time - first.time, self._added_counts
        self._peak_rate = max(capacity, self._peak_rate * math.exp(-seconds / _PEAK_MEMORY_SECONDS))
        counts.append((last.time, last.added_count))
        while len(counts) > 1 and counts[1][0] <= last.time - 2 * _SURGE_MEMORY_SECONDS:
            counts.popleft()
        finished_count = max(
            self._peak_rate * seconds,
            last.ended_count - first.ended_count,
            last.finished_trial_count - first.finished_trial_count,
        )
        is_surge = last.added_count - first.added_count >= _SURGE_FACTOR * finished_count
        self._window_count = self._window_count + 1 if is_surge and is_busy else 0
        if self._window_count < _SURGE_WINDOW_COUNT or last.finished_trial_count < _COLD_TRIAL_COUNT:
            return False
        return min(last.open_count, self._count_excess()) > (
            _MIN_BACKLOG_COUNT + self._peak_rate * self._backlog_seconds
        )

    def _count_excess(self) -> float:
        """Count the recent arrivals beyond the earlier rate, without those that a stall has delayed."""
        (start_time, start_count), (end_time, end_count) = self._added_counts[0], self._added_counts[-1]
        earlier = [each for each in self._added_counts if each[0] <= end_time - _SURGE_MEMORY_SECONDS]
        if len(earlier) < 2:
            return 0.0
        time, count = earlier[-1]
        return end_count - count - (count - start_count) / (time - start_time) * (end_time - time)


class BacklogController:
    """Computes the open writes per origin that keep a process busy without a long backlog."""

    def __init__(self, max_delay_seconds: float, count_origins: Callable[[], int], now: float) -> None:
        self.limit = math.inf
        self.max_trial_count = math.inf
        """Beyond it, writes that `limit` does not reach must be refused here."""
        self._backlog_seconds = _BACKLOG_FACTOR * max_delay_seconds
        self._target_seconds = _TARGET_FACTOR * max_delay_seconds
        self._count_origins = count_origins
        self._overload_count = math.inf
        """The `open_count` at which an overload begins. It is finite only while there is a backlog."""
        self._backlog_time = 0.0
        """When `_overload_count` became finite."""
        self._standing_start: Sample | None = None
        self._idle_window_count = 0
        """Since `_standing_start`, the windows that were not busy, less those that were."""
        self.surges = _SurgeDetector(_SURGE_BACKLOG_FACTOR * self._backlog_seconds)
        self._end_rate, self._trial_rate = _Rate(), _Rate()
        self._samples = [Sample(now, 0, 0, 0, 0)]
        """The last one of the previous window, and those of the current one."""
        self._draining_count = self._draining_end_time = 0.0
        self._shedding_end_time = self._capacity_before_shedding = 0.0

    def add_sample(self, last: Sample) -> None:
        first = self._samples[0]
        self._samples.append(last)
        seconds, finished_count = (
            last.time - first.time,
            last.finished_trial_count - first.finished_trial_count,
        )
        if seconds < _WINDOW_SECONDS:
            return
        if last.trial_count and not finished_count:  # The database has stalled, or runs a long job.
            del self._samples[1:]
            return
        samples, self._samples = self._samples, [last]
        ended_count: float = last.ended_count - first.ended_count
        if first.time < self._shedding_end_time:
            ended_count = min(ended_count, max(self._capacity_before_shedding * seconds, finished_count))
        capacity = self._end_rate.add_count(ended_count, seconds)
        trial_rate = self._trial_rate.add_count(finished_count, seconds)
        busy_count = max(trial_rate * _BUSY_SECONDS, _MIN_BUSY_TRIAL_COUNT)
        tick_seconds = min(later.time - earlier.time for earlier, later in pairwise(samples))
        load_ratio = max(
            fmean(sample.trial_count for sample in samples[1:]) / busy_count,
            (tick_seconds - TICK_SECONDS) / _BUSY_SECONDS,
        )
        if self.limit < math.inf:
            self._adjust_limit(last, fmean(sample.open_count for sample in samples[1:]), capacity, load_ratio)
        is_busy = load_ratio >= 1 or last.apply_count > last.open_count / 2
        # Attempts end some time after their trials, so only those show the capacity at a sudden increase.
        self._check_growth(last, max(capacity, trial_rate), is_busy)
        self._check_standing(last, capacity, load_ratio >= 1)
        if self.surges.add_window(first, last, max(capacity, trial_rate), is_busy) and self.limit == math.inf:
            self._begin_overload(last, max(capacity, trial_rate))
        self.max_trial_count = math.inf
        if self.limit < math.inf:
            self.max_trial_count = max(trial_rate * self._target_seconds, _MIN_BACKLOG_COUNT)

    def _check_growth(self, sample: Sample, capacity: float, is_busy: bool) -> None:
        open_count, backlog_count = sample.open_count, _MIN_BACKLOG_COUNT + capacity * self._backlog_seconds
        if open_count <= backlog_count / 2:
            self._overload_count = math.inf
        elif open_count <= backlog_count or not is_busy:
            return
        elif open_count > self._overload_count:
            if (
                sample.finished_trial_count < _COLD_TRIAL_COUNT
                and sample.time < self._backlog_time + _COLD_SECONDS
            ):
                return
            self._begin_overload(sample, capacity)
        elif self._overload_count == math.inf:
            # A steady backlog has a Poisson distribution. Allow for three standard deviations.
            self._overload_count = _GROWTH_FACTOR * open_count + 3 * math.sqrt(open_count)
            self._backlog_time = sample.time

    def _check_standing(self, sample: Sample, capacity: float, is_busy: bool) -> None:
        start = self._standing_start
        if sample.open_count <= _MIN_BACKLOG_COUNT + capacity * self._backlog_seconds / 2:
            self._standing_start = None
        elif start is None or sample.time < self._draining_end_time:
            self._standing_start, self._idle_window_count = sample, 0
        elif sample.time < start.time + _STANDING_SECONDS:
            self._idle_window_count += -1 if is_busy else 1
        else:
            self._standing_start = None
            if self._idle_window_count < 0 and sample.open_count > _DRAINING_FACTOR * start.open_count:
                self._begin_overload(sample, capacity)

    def _begin_overload(self, sample: Sample, capacity: float) -> None:
        first_limit = 2 * capacity * self._target_seconds / math.sqrt(self._count_origins())
        if self.limit == math.inf:
            self._shedding_end_time, self._capacity_before_shedding = (
                sample.time + _SHEDDING_SECONDS,
                capacity,
            )
        self.limit = max(min(self.limit, first_limit), MIN_LIMIT)
        self._overload_count = math.inf
        self._continue_draining(sample)

    def _continue_draining(self, sample: Sample) -> None:
        """The trials of a backlog finish long before its attempts end, so both count."""
        self._draining_count = sample.open_count + sample.trial_count
        self._draining_end_time = sample.time + _DRAINING_SECONDS

    def _adjust_limit(self, last: Sample, open_count: float, capacity: float, load_ratio: float) -> None:
        """Lower the limit only while the process is busy, and its attempts take too long."""
        error_ratio = min(open_count / max(capacity * self._target_seconds, 1), load_ratio)
        is_draining = last.time < self._draining_end_time
        if is_draining and last.open_count + last.trial_count < _DRAINING_FACTOR * self._draining_count:
            self._continue_draining(last)
        if error_ratio < 1 or not is_draining:
            error_ratio = min(max(error_ratio, 1 / _MAX_ERROR_RATIO), _MAX_ERROR_RATIO)
            self.limit = max(self.limit / error_ratio**_GAIN, MIN_LIMIT)
        if self.limit > 2 * (_MIN_BACKLOG_COUNT + capacity * self._backlog_seconds):
            self.limit = math.inf


@dataclass(eq=False)
class BacklogMonitor:
    """Samples the process at each tick, and sends its limit to all neighbors and to this peer itself."""

    _membership_view: MembershipView
    _clock: Clock
    _outbox: Outbox
    _runner: TrialRunner
    _attempts: AttemptTable

    def __post_init__(self) -> None:
        self.process_index = 0
        self.unapplied_commits: Sized = ()
        max_delay_seconds = self._membership_view.alliance.settings.max_queue_delay_ms / 1000
        self._controller = BacklogController(
            max_delay_seconds, lambda: len(self._list_origins()), self._clock.now
        )
        self._sent_limit, self._send_time = 0, 0.0
        self._clock.add_timer(self._handle_tick, lambda: self._sent_limit)

    def handle_new_slots(self) -> None:
        """The attempts that another process of this peer has had so far are no surge."""
        self._controller.surges.forget_arrivals()

    def is_full(self) -> bool:
        return self._runner.count_backlog() > self._controller.max_trial_count

    def _handle_tick(self) -> None:
        now, controller, attempt_count = self._clock.now, self._controller, len(self._attempts.participations)
        sample = Sample(
            now,
            attempt_count,
            self._attempts.added_count - attempt_count,
            self._runner.count_backlog(),
            self._runner.completed_count,
            len(self.unapplied_commits),
        )
        controller.add_sample(sample)
        limit = 0
        if controller.limit < math.inf:
            level = round(math.log2(controller.limit) * _LEVELS_PER_DOUBLING)
            limit = round(2 ** (level / _LEVELS_PER_DOUBLING))
        if limit != self._sent_limit or (limit and now > self._send_time + _RESEND_SECONDS):
            self._outbox.counters["overloads"] += not self._sent_limit
            self._sent_limit, self._send_time = limit, now
            for member in self._list_origins():
                self._outbox.send(member, AdmissionLimit(self.process_index, limit))

    def _list_origins(self) -> list[str]:
        """Omit a wide group: a connection to each of its members would cost more than its writes do."""
        name, groups = (
            self._membership_view.name,
            self._membership_view.alliance.get_groups(self._membership_view.name).values(),
        )
        members = {member for group in groups if not group.is_wide for member in group.members}
        return sorted((members & self._membership_view.listed_peers) | {name})
