"""Limits an origin's open writes, and the size of its batches, so that no standing queue forms."""

import math
from collections import deque

from dejima.config.model import Settings

_WINDOW_SECONDS = 0.1
_MAX_WINDOW_SECONDS = 0.5
_MIN_SAMPLE_COUNT = 16
"""A window with fewer commits is extended, because a few writes may all need one slow member."""
_DRAINING_FACTOR = 0.95
"""A latency that falls faster from window to window is the backlog of a stall, which ends by itself."""
_IDLE_SECONDS = 1.0
MAX_BATCH_SECONDS = 0.6
_MIN_STEP_COUNT = 32
_MIN_LIMIT = 8
_DECREASE_FACTOR = 0.85
_INCREASE_FACTOR = 1.1
_BASE_DRIFT_SECONDS = 0.0002
"""Per window. It lets the base latency follow a network that has become slower."""
_DRAIN_SECONDS = 2.0
"""A delay that outlasts this time at `_MIN_LIMIT` is external: this peer's writes do not cause it."""
_JITTER_FACTOR = 1.5
_MAX_EXTERNAL_DELAY_SECONDS = 1.5
"""The delay may be the queue of other origins, which would otherwise raise each other's targets for ever."""
_EXTERNAL_DELAY_MEMORY_SECONDS = 5.0
_MAX_GROWTH_PAUSE_SECONDS = 5.0


class AdmissionLimit:
    """The queue may be at any member, so the signal is latency.

    A fault delays some writes, but overload delays all. So the limit shrinks only while the fastest commit
    of consecutive windows has waited for half of `max_queue_delay_ms`, or while writes time out instead.
    """

    def __init__(self, settings: Settings) -> None:
        self._max_limit = settings.max_queued_transactions
        self._target_delay_seconds = settings.max_queue_delay_ms / 2000
        self._limit = float(self._max_limit)
        self._base_seconds = math.inf
        self._fastest_seconds = math.inf
        self._window_start = self._arrival_time = -math.inf
        self._sample_count = self._queued_commit_count = 0
        self._previous_seconds = 0.0
        self._external_delay_seconds = self._min_limit_seconds = 0.0
        self._delayed_window_time = self._timely_window_time = -math.inf
        self._growth_time = -math.inf
        """From then on, windows without a commit raise the limit, which pending writes may occupy."""

    def record_commit(self, latency_seconds: float) -> None:
        self._sample_count += 1
        if latency_seconds < self._fastest_seconds:
            self._fastest_seconds = latency_seconds

    def record_queued_commit(self) -> None:
        """The latency of a contention queue is no sample, but its timeouts can lower the limit."""
        self._queued_commit_count += 1

    def record_timeout(self, start_time: float, now: float, open_count: int) -> None:
        """Admit no write in place of this one, unless another has committed in time since `start_time`."""
        if self._is_late(now - start_time) and self._timely_window_time < start_time:
            self._growth_time = now + min(now - start_time, _MAX_GROWTH_PAUSE_SECONDS)
            if open_count > _MIN_LIMIT:
                self._limit = min(self._limit, open_count - 1)

    def record_slow_link(self) -> None:
        """A write has committed over a slow link, which keeps more writes open without any queue."""
        self._limit = min(self._limit + 1, self._max_limit)

    def compute_limit(self, now: float, open_count: int) -> int:
        if now - self._arrival_time > _IDLE_SECONDS:
            self._limit, self._previous_seconds = self._max_limit, 0.0
        self._arrival_time = now
        is_uncertain = 0 < self._sample_count < _MIN_SAMPLE_COUNT and self._is_late(self._fastest_seconds)
        if now - self._window_start >= (_MAX_WINDOW_SECONDS if is_uncertain else _WINDOW_SECONDS):
            self._close_window(now, open_count)
        return int(self._limit)

    def _is_late(self, latency_seconds: float) -> bool:
        return (
            latency_seconds > self._base_seconds + self._external_delay_seconds + self._target_delay_seconds
        )

    def _close_window(self, now: float, open_count: int) -> None:
        fastest_seconds, self._fastest_seconds = self._fastest_seconds, math.inf
        window_seconds = min(now - self._window_start, _MAX_WINDOW_SECONDS)
        self._window_start, self._sample_count = now, 0
        queued_count, self._queued_commit_count = self._queued_commit_count, 0
        if fastest_seconds == math.inf:
            if now >= self._growth_time:
                self._limit = min(self._limit + 1 + queued_count, self._max_limit)
            return
        self._base_seconds = min(self._base_seconds + _BASE_DRIFT_SECONDS, fastest_seconds)
        self._update_external_delay(now, window_seconds, fastest_seconds)
        is_draining = fastest_seconds < _DRAINING_FACTOR * self._previous_seconds
        if not self._is_late(fastest_seconds):
            self._limit = self._limit * _INCREASE_FACTOR + 1
            self._timely_window_time = now
        elif self._is_late(self._previous_seconds) and not is_draining:
            self._limit = max(min(self._limit, open_count) * _DECREASE_FACTOR, _MIN_LIMIT)
        self._limit, self._previous_seconds = min(self._limit, self._max_limit), fastest_seconds

    def _update_external_delay(self, now: float, window_seconds: float, fastest_seconds: float) -> None:
        """A slow disk or a saturated machine delays each write at any load, so refusals gain nothing."""
        if now > self._delayed_window_time + _EXTERNAL_DELAY_MEMORY_SECONDS:
            self._external_delay_seconds = self._min_limit_seconds = 0.0
        if (delay_seconds := fastest_seconds - self._base_seconds) > self._target_delay_seconds:
            self._delayed_window_time = now
        if self._limit >= 4 * _MIN_LIMIT:
            self._min_limit_seconds = 0.0
        # Each window without a commit has raised the limit by one.
        elif self._limit < 2 * _MIN_LIMIT and self._is_late(fastest_seconds):
            self._min_limit_seconds += window_seconds
            if self._min_limit_seconds >= _DRAIN_SECONDS:
                self._external_delay_seconds = min(
                    _JITTER_FACTOR * delay_seconds, _MAX_EXTERNAL_DELAY_SECONDS
                )
                self._min_limit_seconds = 0.0


class BatchSizeLimit:
    """Keeps a batch below `MAX_BATCH_SECONDS`, and within twice a size that has been measured."""

    def __init__(self, max_step_count: int) -> None:
        self.step_count = _MIN_STEP_COUNT
        self._max_step_count = max_step_count
        self._samples = deque([max_step_count], maxlen=2)
        """One slow batch may be a stall, so the better of the last two counts."""

    def record_batch(self, step_count: int, seconds: float) -> None:
        is_slow = seconds > MAX_BATCH_SECONDS
        self._samples.append(
            int(step_count * MAX_BATCH_SECONDS / seconds) if is_slow else self._max_step_count
        )
        self.step_count = min(self.compute_capacity(), max(self.step_count, 2 * step_count))

    def compute_capacity(self) -> int:
        """Return how many steps are expected to fit into a batch."""
        return max(*self._samples, _MIN_STEP_COUNT)
