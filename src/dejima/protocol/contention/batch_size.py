"""Limits the size of the batches of a contention queue by their duration."""

from collections import deque

MAX_BATCH_SECONDS = 0.6
_MIN_STEP_COUNT = 32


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
