"""A peer's side of the single log: it applies its own subsequence without gaps."""

import heapq
import math

from dejima.protocol.context import Context
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.messages import AttemptId, GapRequest
from dejima.protocol.ordering import TimestampOrder
from dejima.protocol.single_log.sequencer import get_replicas

_MIN_GAP_SECONDS = 0.002
_MAX_BACKOFF_SECONDS = 0.1


class LogOrder(TimestampOrder):
    """Timestamps are the leader's numbers. An attempt that has no number yet delays no other one."""

    def __init__(self, context: Context, detector: FailureDetector, last_timestamp: int) -> None:
        super().__init__(context, detector, last_timestamp)
        self._released_timestamp = last_timestamp
        self._predecessors: dict[int, int] = {}
        self._gap_start_time = 0.0

    def create_proposal(self, start_timestamp: int) -> int:
        """Return a bound that the leader's next number meets anyway, unless there was a snapshot barrier."""
        return self.clock + 1

    def add_decision(self, attempt_id: AttemptId, timestamp: int, predecessor: int) -> None:
        super().add_decision(attempt_id, timestamp, predecessor)
        self._predecessors[timestamp] = predecessor

    def get_checkpoint_timestamp(self) -> int:
        return self._released_timestamp

    def skip_commits(self, timestamp: int) -> None:
        super().skip_commits(timestamp)
        self._released_timestamp = self.clock

    def take_ready(self) -> list[tuple[int, AttemptId]]:
        ready: list[tuple[int, AttemptId]] = []
        decided, predecessors = self._decided, self._predecessors
        while decided and decided[0][0] < self.barrier:
            if predecessors[decided[0][0]] > self._released_timestamp:
                break
            self._released_timestamp = decided[0][0]
            del predecessors[self._released_timestamp]
            ready.append(heapq.heappop(decided))
            self.floor_deadline = math.inf
        if decided and decided[0][0] < self.barrier:
            self._request_missing_records()
        elif decided and not self._context.now < self.floor_deadline < math.inf:
            # The barrier waits for undecided attempts, which may wait for the locks of a commit above it.
            self._request_floors(max(decided)[0])
        return ready

    def _request_missing_records(self) -> None:
        """Ask the leader, with exponential backoff, once a gap is older than reordering explains."""
        context = self._context
        if self.floor_deadline == math.inf:
            self._gap_start_time = context.now
        elif context.now < self.floor_deadline:
            return
        elif attempt_ids := [entry for entry in self._lower_bounds if entry[0] != context.name]:
            context.counters["gap_requests"] += 1
            context.send(get_replicas(context.alliance)[0], GapRequest(attempt_ids))
        backoff_seconds = min(context.now - self._gap_start_time, _MAX_BACKOFF_SECONDS)
        self.floor_deadline = context.now + _MIN_GAP_SECONDS + context.typical_seconds / 4 + backoff_seconds
