"""Statistics of the transactions that this peer's clients submitted."""

import logging
import time
from bisect import bisect_right
from collections import Counter, deque
from collections.abc import Callable, Iterable
from itertools import chain, pairwise
from operator import sub

from msgspec import to_builtins
from msgspec.structs import replace

from dejima.config.model import Group
from dejima.frontends.timelines import PHASES, TimelineBody, TransactionRecord, describe_timeline
from dejima.model.timings import round_duration
from dejima.model.transactions import Outcome, Refusal, Status

BUCKET_BOUNDS_SECONDS = (0.0005, 0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.0, 5.0, 10.0)
RECENT_TRANSACTION_COUNT = 10_000
RECENT_REFUSAL_COUNT = 20
SLOW_TRANSACTION_COUNT = 1000
MAX_LOGGED_COUNT = 20
LOG_INTERVAL_SECONDS = 10.0
"""At most `MAX_LOGGED_COUNT` slow writes are logged in this time, because in overload all are slow."""
MAX_UNCOUNTED_RECORD_COUNT = 128
MAX_ERROR_LENGTH = 500
"""Database error text can quote a value of any size."""

logger = logging.getLogger(__name__)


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


class TransactionMonitor:
    """Counts outcomes in batches, which is cheaper. Call `count_records` before reading an attribute."""

    def __init__(self, get_groups: Callable[[], Iterable[Group]], slow_write_ms: int) -> None:
        self.latencies = {status: Histogram() for status in Status}
        self.phases = {phase: Histogram() for phase in PHASES}
        self.phase_counts: dict[str, Counter[int]] = {phase: Counter() for phase in PHASES}
        """The durations of `phases`, in the finer buckets of `Timings`."""
        self.recent_transactions: deque[TransactionRecord] = deque(maxlen=RECENT_TRANSACTION_COUNT)
        self.recent_refusals: deque[TransactionRecord] = deque(maxlen=RECENT_REFUSAL_COUNT)
        self.slow_transactions: deque[TransactionRecord] = deque(maxlen=SLOW_TRANSACTION_COUNT)
        """They stay here long after a busy peer has dropped them from `recent_transactions`."""
        self.slow_write_seconds = slow_write_ms / 1000
        self._get_groups = get_groups
        self._uncounted_records: list[TransactionRecord] = []
        self._pending_records: dict[str, tuple[TransactionRecord, float]] = {}
        """By id, the first `pending` response to each write without an outcome, and its start time."""
        self._log_times: deque[float] = deque(maxlen=MAX_LOGGED_COUNT)
        self._omitted_count = 0

    def record_outcome(self, outcome: Outcome, start_time: float) -> None:
        """Record a transaction that was submitted at the monotonic time `start_time`."""
        seconds, records = time.monotonic() - start_time, self._uncounted_records
        record = TransactionRecord(
            time.time(),
            outcome.transaction_id,
            outcome.status,
            seconds,
            outcome.timeline,
            outcome.error and _shorten_error(outcome.error),
            outcome.replies,
        )
        if outcome.pending_id or outcome.transaction_id in self._pending_records:
            return self.latencies[outcome.status].add_samples([seconds])  # Its first response has the record.
        records.append(record)
        if record.error is not None:
            self.recent_refusals.append(record)
        if outcome.status is Status.PENDING and outcome.transaction_id:
            self._add_pending_record(record, start_time)
        elif seconds >= self.slow_write_seconds:
            self._add_slow_record(record)
        if len(records) >= MAX_UNCOUNTED_RECORD_COUNT:
            self.count_records()

    def record_late_outcome(self, outcome: Outcome) -> None:
        """Give its outcome to the record of a write that was answered `pending`. It counts no response."""
        if outcome.pending_id in self._pending_records:
            self.count_records()
            record, start_time = self._pending_records.pop(outcome.pending_id)
            error = outcome.error and _shorten_error(outcome.error)
            record.set_outcome(outcome, error, time.monotonic() - start_time)
            if error is not None:
                self.recent_refusals.append(record)
            self._log_record(record)

    def _add_pending_record(self, record: TransactionRecord, start_time: float) -> None:
        self._pending_records[record.transaction_id] = record, start_time
        self._add_slow_record(record)
        if len(self._pending_records) > RECENT_TRANSACTION_COUNT:
            del self._pending_records[next(iter(self._pending_records))]

    def _add_slow_record(self, record: TransactionRecord) -> None:
        self.slow_transactions.append(record)
        self._log_record(record)

    def _log_record(self, record: TransactionRecord) -> None:
        """The entry has no SQL and no error message, which may quote values."""
        now, log_times = time.monotonic(), self._log_times
        if len(log_times) == MAX_LOGGED_COUNT and now - log_times[0] < LOG_INTERVAL_SECONDS:
            self._omitted_count += 1
            return
        log_times.append(now)
        fields = to_builtins(self.describe_record(record))
        del fields["time"], fields["error"]
        fields["code"], fields["omitted_count"] = record.error and record.error.code, self._omitted_count
        self._omitted_count = 0
        logger.info("slow_write", extra=fields)

    def describe_record(self, record: TransactionRecord) -> TimelineBody:
        return describe_timeline(record, self._get_groups())

    def find_transaction(self, transaction_id: str) -> TransactionRecord | None:
        """Return the record of the execution, rather than that of a repeated key."""
        self.count_records()
        pending_records = (record for record, _ in self._pending_records.values())
        records = chain(self.slow_transactions, self.recent_transactions, pending_records)
        matches = [each for each in records if transaction_id in (each.transaction_id, each.pending_id)]
        return max(matches, key=lambda record: (bool(record.pending_id), len(record.timeline)), default=None)

    def count_records(self) -> None:
        records, self._uncounted_records = self._uncounted_records, []
        self.recent_transactions += records
        for status in {record.status for record in records}:
            self.latencies[status].add_samples(
                [record.seconds for record in records if record.status is status]
            )
        timelines = [record.timeline for record in records if len(record.timeline) > len(PHASES)]
        phase_bounds = pairwise(zip(*timelines, strict=False))
        for phase, (start_times, end_times) in zip(PHASES, phase_bounds, strict=False):
            durations = list(map(sub, end_times, start_times))
            self.phases[phase].add_samples(durations)
            self.phase_counts[phase].update(map(round_duration, durations))


def _shorten_error(error: Refusal) -> Refusal:
    return replace(error, message=error.message[:MAX_ERROR_LENGTH], detail=error.detail[:MAX_ERROR_LENGTH])
