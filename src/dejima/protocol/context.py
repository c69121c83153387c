"""A node's time, and the effects that its components accumulate between two polls."""

import math
from collections import Counter, deque
from collections.abc import Callable
from random import Random
from typing import Any

from dejima.config.model import Alliance
from dejima.protocol.interface import Effects, ReplyCallback
from dejima.protocol.messages import Message
from dejima.protocol.records import Record
from dejima.transactions import Outcome

TICK_SECONDS = 0.02
"""Failure timeouts count ticks. A stalled process misses ticks, so it does not blame others for its stall."""

_ROWS_PER_EXTRA_TICK = 50
_MAX_SLACK_TICKS = 50
_MAX_DEFERRED_TICKS = 5
_MAX_DEFERRAL_SECONDS = 0.5


def get_size_allowance(row_count: int) -> int:
    """Return the ticks by which timeouts grow for an attempt that changes `row_count` rows."""
    return row_count // _ROWS_PER_EXTRA_TICK


class Context:
    def __init__(self, name: str, alliance: Alliance, random: Random, now: float) -> None:
        self.name = name
        self.alliance = alliance
        self.group_labels: dict[str, str] = {}
        """The label under which this peer votes for each key of `Cascade.checksums`."""
        self.listed_peers = alliance.peers.keys()
        """The peers in alliance.toml. All others are evicted, including those that `alliance` remembers."""
        self.random = random
        settings = alliance.settings
        self.max_inline_rows = min(settings.large_transaction_rows, settings.max_changed_rows)
        """A trial within a poll stops at this many rows, and then runs as a large one."""
        self.wall_time = now
        self.now = now
        """Like `wall_time`, but it never decreases."""
        self.tick = 0
        self.typical_seconds = 0.002
        """A moving average of the time from this peer's vote to the decision."""
        self.slack_ticks = 0
        """How much later an attempt counts as slow. Without it, load causes probes, which add load."""
        self.counters: Counter[str] = Counter()
        self.loopback: deque[Message] = deque()
        """Messages from this node to itself."""
        self.is_work_postponed = False
        self.record_count = 0
        self.durable_count = 0
        self._clock_offset = 0.0
        self.next_tick_time = now
        self._next_tick_count = 1
        self._last_tick_time = -math.inf
        self._sync_requested_count = 0
        self._durability_waiters: deque[tuple[int, Callable[..., object], tuple[Any, ...]]] = deque()
        self._effects = Effects()

    def set_time(self, wall_time: float) -> None:
        if wall_time < self.wall_time:
            self._clock_offset += self.wall_time - wall_time
        self.wall_time = wall_time
        self.now = wall_time + self._clock_offset

    def advance_tick(self) -> bool:
        """Count a tick and return True if one is due."""
        if self.now < self.next_tick_time:
            return False
        self.next_tick_time = self.now + TICK_SECONDS
        self.tick += self._next_tick_count
        self._last_tick_time, self._next_tick_count = self.now, 1
        return True

    def defer_tick(self) -> None:
        """For a node that had no work: skip the ticks during which its new work cannot count as slow."""
        if self.now < self._last_tick_time + _MAX_DEFERRAL_SECONDS:
            self._next_tick_count = min(2 + self.slack_ticks, _MAX_DEFERRED_TICKS)
            self.next_tick_time = self.now + self._next_tick_count * TICK_SECONDS

    def record_decision_time(self, seconds: float) -> None:
        """Outliers are clipped, so that one failure does not delay the detection of the next."""
        self.typical_seconds += (min(seconds, 3 * self.typical_seconds + 0.001) - self.typical_seconds) / 16
        self.slack_ticks = min(int(2 * self.typical_seconds / TICK_SECONDS), _MAX_SLACK_TICKS)

    def convert_to_wall_time(self, deadline: float) -> float:
        rounding_margin = 1e-5
        return deadline - self._clock_offset + rounding_margin

    def send(self, destination: str, message: Message) -> None:
        if destination == self.name:
            self.loopback.append(message)
        else:
            self._effects.messages.setdefault(destination, []).append(message)

    def reply(self, callback: ReplyCallback, outcome: Outcome) -> None:
        self._effects.replies.append((callback, outcome))

    def start_task(self, call: Callable[[], Any], on_result: Callable[[Any], None]) -> None:
        """Have the driver run `call` after this poll, and `on_result` before the next one."""
        self._effects.tasks += ((call, on_result),)

    def log(self, record: Record) -> None:
        """Append `record`. It becomes durable with the next sync."""
        self._effects.records.append(record)
        self.record_count += 1

    def call_when_durable(self, function: Callable[..., object], *arguments: Any) -> None:
        """Call `function` once every record logged so far is durable."""
        if self.durable_count == self.record_count:
            function(*arguments)
            return
        self._durability_waiters.append((self.request_sync(), function, arguments))

    def request_sync(self) -> int:
        """Have every record logged so far made durable, and return the `durable_count` that shows it."""
        if self._sync_requested_count < self.record_count:
            self._sync_requested_count = self.record_count
            self._effects.needs_sync = True
        return self.record_count

    def handle_durable(self, record_count: int) -> None:
        self.durable_count = max(self.durable_count, record_count)
        waiters = self._durability_waiters
        while waiters and waiters[0][0] <= record_count:
            _, function, arguments = waiters.popleft()
            function(*arguments)

    def postpone_work(self) -> bool:
        """Return whether to emit the effects so far before slow work. Never twice in a row."""
        effects = self._effects
        if not self.is_work_postponed and (effects.messages or effects.replies or effects.needs_sync):
            effects.is_partial = True
        return effects.is_partial

    def take_effects(self) -> Effects:
        effects, self._effects = self._effects, Effects()
        self.is_work_postponed = effects.is_partial
        return effects
