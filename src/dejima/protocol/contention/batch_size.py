"""Limits the size of the batches of a contention queue by their duration (journal/slow-members.md)."""

from collections import deque

MAX_BATCH_SECONDS = 1.2
"""A write waits for one batch, runs in the next and awaits its apply, within the default timeout of 5 s."""
_SATURATED_SECONDS = 0.9 * MAX_BATCH_SECONDS
_MIN_STEP_COUNT = 32


class BatchSizeLimit:
    """Lets a batch grow until it takes `MAX_BATCH_SECONDS`, by at most twice a size that has been measured.

    A slow member delays each batch whatever its size, so the largest one has the highest throughput.
    """

    def __init__(self, max_step_count: int) -> None:
        self.step_count = _MIN_STEP_COUNT
        self._max_step_count = max_step_count
        self._saturated_counts: deque[int] = deque(maxlen=2)
        """The steps that would have fitted into each of the last slow batches. One may be a stall."""

    def record_batch(self, step_count: int, seconds: float) -> None:
        fitting_count = int(step_count * MAX_BATCH_SECONDS / max(seconds, MAX_BATCH_SECONDS / 2))
        if seconds > _SATURATED_SECONDS:
            self._saturated_counts.append(fitting_count)
        else:
            self._saturated_counts.clear()
        self.step_count = min(self.compute_capacity(), max(self.step_count, fitting_count))

    def compute_capacity(self) -> int:
        """Return how many steps are expected to fit into a batch."""
        if len(self._saturated_counts) < 2:
            return self._max_step_count
        return min(max(*self._saturated_counts, _MIN_STEP_COUNT), self._max_step_count)
