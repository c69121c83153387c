"""A node's time, and the timers of its components."""

import math
import operator
from collections.abc import Callable

TICK_SECONDS = 0.02
"""Failure timeouts count ticks. A stalled process misses ticks, so it does not blame others for its stall."""

STALL_SECONDS = 0.1
_ROWS_PER_EXTRA_TICK = 50
_MAX_SLACK_TICKS = 50
_MAX_DEFERRED_TICKS = 5
_MAX_DEFERRAL_SECONDS = 0.5


def get_size_allowance(row_count: int) -> int:
    """Return the ticks by which timeouts grow for an attempt that changes `row_count` rows."""
    return row_count // _ROWS_PER_EXTRA_TICK


class Alarm:
    """Makes the driver poll the node once `Clock.now` reaches `time`. Its owner acts in that poll."""

    __slots__ = ("time",)

    def __init__(self) -> None:
        self.time = math.inf


class Clock:
    def __init__(self, now: float) -> None:
        self.wall_time = now
        self.now = now
        """Like `wall_time`, but it never decreases."""
        self.tick = 0
        self.failover_end_time = 0.0
        """Until then, delays count as the backlog of a failover, and not as overload or a slow node."""
        self.standby_wait_time = 0.0
        """When this peer last waited for a silent primary, whose standby may be about to take over."""
        self.stall_end_time = -math.inf
        """When this process last ran again after it had missed a timer by `STALL_SECONDS`."""
        self.typical_seconds = 0.002
        """A moving average of the time from this peer's vote to the decision."""
        self.slack_ticks = 0
        """How much later an attempt counts as slow. Without it, load causes probes, which add load."""
        self._clock_offset = 0.0
        self.next_tick_time = now
        self._next_tick_count = 1
        self._last_tick_time = -math.inf
        self._tick_handlers: list[Callable[[], None]] = []
        self._tick_conditions: list[Callable[[], object]] = []
        self._last_true_condition: Callable[[], object] = bool
        self._alarms: list[Alarm] = []
        self._alarm_handlers: list[tuple[Alarm, Callable[[], None]]] = []
        self._is_ticking = True
        self.due_time = now
        """Until `now` reaches it, no timer is due that the last `compute_deadline` has seen."""

    def add_timer(self, handler: Callable[[], None], needs_ticks: Callable[[], object] | None = None) -> None:
        """Call `handler` at every tick. The clock ticks only while some timer's `needs_ticks` is true."""
        self._tick_handlers.append(handler)
        if needs_ticks is not None:
            self._tick_conditions.append(needs_ticks)

    def keep_ticking(self) -> None:
        """Do not defer the first ticks after an idle period, because the new work needs each of them."""
        self._is_ticking, self.due_time = True, self.now

    def get_backlog_end_time(self) -> float:
        """Return the time until which a write's wait is due to a failover, and does not count as overload."""
        return max(self.failover_end_time, self.standby_wait_time)

    def create_alarm(self, handler: Callable[[], None] | None = None) -> Alarm:
        """`run_timers` calls `handler` while the alarm is due, so that must set a later time."""
        self._alarms.append(alarm := Alarm())
        if handler is not None:
            self._alarm_handlers.append((alarm, handler))
        return alarm

    def set_time(self, wall_time: float) -> None:
        elapsed_seconds, self.wall_time = wall_time - self.wall_time, wall_time
        if elapsed_seconds < 0:
            self._clock_offset -= elapsed_seconds
        self.now = wall_time + self._clock_offset
        if elapsed_seconds > STALL_SECONDS and self.now > self.due_time + STALL_SECONDS:
            self.stall_end_time = self.now

    def run_timers(self) -> bool:
        """Call the handlers of the due alarms, and those of a due tick. Return whether any was due."""
        has_due_alarm = False
        for alarm, handler in self._alarm_handlers:
            if self.now >= alarm.time:
                has_due_alarm = True
                handler()
        if self.now < self.next_tick_time or not self._is_ticking:
            return has_due_alarm
        self.next_tick_time = self.now + TICK_SECONDS
        self.tick += self._next_tick_count
        self._last_tick_time, self._next_tick_count = self.now, 1
        for handler in self._tick_handlers:
            handler()
        return True

    def compute_deadline(self, latest_time: float = math.inf) -> float:
        """Return the wall time of the next tick or alarm, or `latest_time`. Call it after each poll."""
        if not (self._last_true_condition() or self._find_true_condition()):
            self._is_ticking = False
        elif not self._is_ticking:
            self._is_ticking = True
            self._defer_tick()
        is_tick_next = self._is_ticking and self.next_tick_time < latest_time
        deadline = self.next_tick_time if is_tick_next else latest_time
        for alarm in self._alarms:
            if alarm.time < deadline:
                deadline = alarm.time
        self.due_time, rounding_margin = deadline, 1e-5
        return deadline - self._clock_offset + rounding_margin

    def _find_true_condition(self) -> bool:
        for condition in filter(operator.call, self._tick_conditions):
            self._last_true_condition = condition
            return True
        return False

    def _defer_tick(self) -> None:
        """For a node that had no work: skip the ticks during which its new work cannot count as slow."""
        if self.now < self._last_tick_time + _MAX_DEFERRAL_SECONDS:
            self._next_tick_count = min(2 + self.slack_ticks, _MAX_DEFERRED_TICKS)
            self.next_tick_time = self.now + self._next_tick_count * TICK_SECONDS

    def record_decision_time(self, seconds: float) -> None:
        """Outliers are clipped, so that one failure does not delay the detection of the next."""
        typical = self.typical_seconds
        self.set_typical_seconds(typical + (min(seconds, 3 * typical + 0.001) - typical) / 16)

    def set_typical_seconds(self, seconds: float) -> None:
        self.typical_seconds = seconds
        self.slack_ticks = min(int(2 * seconds / TICK_SECONDS), _MAX_SLACK_TICKS)
