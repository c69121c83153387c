"""Keeps the connection pools of SQL clients from filling up while this peer lacks CPU time.

A pool has a fixed size, so its backlog forms in the client, and `BacklogMonitor` never sees it. Once that
queue is as long as the client's timeout, every transaction and query of the pool runs, but too late
(journal/slow-members.md).
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from dejima.protocol.clock import Clock
from dejima.protocol.membership.view import MembershipView
from dejima.protocol.outbox import Outbox
from dejima.protocol.trial_runner import TrialRunner

_WINDOW_SECONDS = 1.0
_ONSET_WINDOW_COUNT = 5
_MIN_CONNECTION_COUNT = 12
_MIN_SESSION_COUNT = 4
_SPARE_FRACTION, _LIMIT_FRACTION, _FULL_FRACTION = 0.4, 0.6, 0.8
"""Of the connections, those with a session. Others run queries, or a block before its first lock."""
_SLOW_COMMIT_FACTOR, _VERY_SLOW_COMMIT_FACTOR = 0.3, 0.6
"""Of `max_queue_delay_ms`. Beyond the second, the limit falls, because refusals occupy connections too."""
_SLOW_TRIAL_SECONDS = 0.01
_MIN_REFUSED_RATIO = 0.1
"""Refusals per commit. A pool that needs fewer has no backlog, or one that grows slowly."""
_MIN_SPARE_COMMIT_COUNT = 500
_SPARE_MEMORY_SECONDS = 600.0


@dataclass(slots=True)
class _Window:
    start_time: float
    first_trial_count: int
    tick_count: int = 0
    session_sum: int = 0
    trial_sum: int = 0
    """These two add up the open sessions and the unfinished trials of each tick."""
    commit_count: int = 0
    commit_seconds: float = 0.0
    refused_count: int = 0


class PoolLimiter:
    """A closed loop of clients always fills its connections, and has no backlog. So only pools that have
    had spare connections under load are limited."""

    def __init__(
        self, membership_view: MembershipView, clock: Clock, outbox: Outbox, runner: TrialRunner
    ) -> None:
        self._membership_view = membership_view
        self._clock = clock
        self._outbox = outbox
        self._runner = runner
        self.count_connections: Callable[[], int] = lambda: 0
        self.session_count = 0
        """From each one's first lock request until its outcome."""
        self.max_session_count = math.inf
        self._window = _Window(clock.now, 0)
        self._full_window_count = 0
        self._spare_commit_count = 0
        """The commits of recent windows with spare connections."""
        self._spare_expiry_time = 0.0
        clock.add_timer(self._handle_tick, lambda: self.max_session_count < math.inf)

    def record_commit(self, seconds: float) -> None:
        """A session took `seconds` from its COMMIT to the outcome."""
        self._window.commit_count += 1
        self._window.commit_seconds += seconds

    def record_refusal(self) -> None:
        self._window.refused_count += 1

    def _handle_tick(self) -> None:
        window, now = self._window, self._clock.now
        window.tick_count += 1
        window.session_sum += self.session_count
        window.trial_sum += self._runner.count_backlog()
        if now >= window.start_time + _WINDOW_SECONDS:
            self._window = _Window(now, self._runner.completed_count)
            self._end_window(window, self.count_connections())

    def _end_window(self, window: _Window, connection_count: int) -> None:
        now, is_limiting = self._clock.now, self.max_session_count < math.inf
        used_fraction = window.session_sum / window.tick_count / max(connection_count, 1)
        if connection_count < _MIN_CONNECTION_COUNT or now > self._spare_expiry_time:
            self._spare_commit_count = 0
        if is_limiting or (window.commit_count and used_fraction < _SPARE_FRACTION):
            self._spare_commit_count += window.commit_count
            self._spare_expiry_time = now + _SPARE_MEMORY_SECONDS
        max_delay_seconds = self._membership_view.alliance.settings.max_queue_delay_ms / 1000
        commit_factor = window.commit_seconds / max(window.commit_count, 1) / max_delay_seconds
        is_full = (
            self._spare_commit_count >= _MIN_SPARE_COMMIT_COUNT
            and (
                used_fraction > _FULL_FRACTION
                or window.refused_count > _MIN_REFUSED_RATIO * window.commit_count
            )
            and commit_factor > _SLOW_COMMIT_FACTOR
            and self._has_slow_trials(window)
        )
        count = self._full_window_count + (1 if is_full else -1)
        self._full_window_count = min(max(count, 0), _ONSET_WINDOW_COUNT)
        if count >= _ONSET_WINDOW_COUNT or (is_limiting and count > 0):
            self._outbox.counters["pool_overloads"] += not is_limiting
            fraction = _LIMIT_FRACTION / max(commit_factor / _VERY_SLOW_COMMIT_FACTOR, 1)
            self.max_session_count = max(fraction * connection_count, _MIN_SESSION_COUNT)
        else:
            self.max_session_count = math.inf

    def _has_slow_trials(self, window: _Window) -> bool:
        """Another member, a link or a disk can delay commits, but none of them delays this peer's trials."""
        trial_seconds = window.trial_sum / window.tick_count * (self._clock.now - window.start_time)
        return trial_seconds > _SLOW_TRIAL_SECONDS * (self._runner.completed_count - window.first_trial_count)
