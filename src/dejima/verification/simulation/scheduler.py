"""Virtual time: the event queue and the trace."""

import heapq
import itertools
from collections import Counter
from collections.abc import Callable
from typing import Any

TraceWriter = Callable[[str], None]


class ViolationError(Exception):
    """The simulated system broke a promise. The message starts with the promise's name."""


class Scheduler:
    """Runs callbacks in order of virtual time, and in scheduling order at equal times."""

    def __init__(self, write_trace: TraceWriter | None = None) -> None:
        self.now = 0.0
        self.event_count = 0
        self.coverage: Counter[str] = Counter()
        """How often each fault and each rare situation occurred."""
        self._write_trace = write_trace
        self._events: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._sequence = itertools.count()

    def schedule(self, delay: float, callback: Callable[..., object], *arguments: Any) -> None:
        heapq.heappush(self._events, (self.now + delay, next(self._sequence), callback, arguments))

    def run_until(self, condition: Callable[[], object], timeout: float) -> bool:
        """Run events until `condition` holds or `timeout` seconds pass, and return whether it holds."""
        deadline = self.now + timeout
        while not condition():
            if not self._events or self._events[0][0] > deadline:
                self.now = deadline
                return False
            self.now, _, callback, arguments = heapq.heappop(self._events)
            self.event_count += 1
            callback(*arguments)
        return True

    def run_for(self, duration: float) -> None:
        self.run_until(lambda: False, duration)

    def trace_event(self, subject: str, *details: object) -> None:
        """Write one trace line. `details` are formatted only when tracing is on."""
        if self._write_trace is not None:
            self._write_trace(f"{self.now:10.6f} {subject:>7} {' '.join(map(str, details))}")
