"""Statistics of the transactions that this peer's clients submitted."""

import time
from bisect import bisect_right
from collections import Counter, deque
from collections.abc import Iterable
from itertools import pairwise
from operator import sub

from msgspec import Struct
from msgspec.structs import replace

from dejima.model.timings import round_duration
from dejima.model.transactions import Outcome, Refusal, Status

BUCKET_BOUNDS_SECONDS = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0)
PHASES = ("queue", "decide", "apply", "confirm")
"""The intervals between the times of `Outcome.timeline`."""
RECENT_TRANSACTION_COUNT = 10_000
RECENT_REFUSAL_COUNT = 20
MAX_UNCOUNTED_RECORD_COUNT = 128
MAX_ERROR_LENGTH = 500
"""Database error text can quote a value of any size."""


class Histogram:
    """A latency histogram for one thread. The last bucket has no upper bound."""

    def __init__(self) -> None:
        self.bucket_counts = [0] * (len(BUCKET_BOUNDS_SECONDS) + 1)
        self.sum_seconds = 0.0

    def add_samples(self, durations: Iterable[float]) -> None:
        samples, start = sorted(durations), 0
        self.sum_seconds += sum(samples)
        for index, bound in enumerate(BUCKET_BOUNDS_SECONDS):
            end = bisect_right(samples, bound, start)
            self.bucket_counts[index] += end - start
            start = end
        self.bucket_counts[-1] += len(samples) - start


class TransactionRecord(Struct, gc=False):
    time: float
    transaction_id: str
    status: Status
    seconds: float
    timeline: tuple[float, ...]
    error: Refusal | None


class TransactionMonitor:
    """Counts outcomes in batches, which is cheaper. Call `count_records` before reading an attribute."""

    def __init__(self) -> None:
        self.latencies = {status: Histogram() for status in Status}
        self.phases = {phase: Histogram() for phase in PHASES}
        self.phase_counts: dict[str, Counter[int]] = {phase: Counter() for phase in PHASES}
        """The durations of `phases`, in the finer buckets of `Timings`."""
        self.recent_transactions: deque[TransactionRecord] = deque(maxlen=RECENT_TRANSACTION_COUNT)
        self.recent_refusals: deque[TransactionRecord] = deque(maxlen=RECENT_REFUSAL_COUNT)
        self._uncounted_records: list[TransactionRecord] = []

    def record_outcome(self, outcome: Outcome, start_time: float) -> None:
        """Record a transaction that was submitted at the monotonic time `start_time`."""
        seconds, records, error = time.monotonic() - start_time, self._uncounted_records, outcome.error
        record = TransactionRecord(
            time.time(), outcome.transaction_id, outcome.status, seconds, outcome.timeline, error
        )
        records.append(record)
        if error is not None:
            record.error = replace(
                error, message=error.message[:MAX_ERROR_LENGTH], detail=error.detail[:MAX_ERROR_LENGTH]
            )
            self.recent_refusals.append(record)
        if len(records) >= MAX_UNCOUNTED_RECORD_COUNT:
            self.count_records()

    def find_transaction(self, transaction_id: str) -> TransactionRecord | None:
        """Return the record of the execution, rather than that of a timeout or a repeated key."""
        records = (record for record in self.recent_transactions if record.transaction_id == transaction_id)
        return min(records, key=lambda record: record.status is Status.PENDING, default=None)

    def count_records(self) -> None:
        records, self._uncounted_records = self._uncounted_records, []
        self.recent_transactions += records
        for status in {record.status for record in records}:
            self.latencies[status].add_samples(
                [record.seconds for record in records if record.status is status]
            )
        phase_bounds = pairwise(
            zip(*[record.timeline for record in records if record.timeline], strict=False)
        )
        for phase, (start_times, end_times) in zip(PHASES, phase_bounds, strict=False):
            durations = list(map(sub, end_times, start_times))
            self.phases[phase].add_samples(durations)
            self.phase_counts[phase].update(map(round_duration, durations))
