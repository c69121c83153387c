"""Chooses the number of workers and their work, from the load and the idle cores."""

import asyncio
from collections.abc import Callable, Sequence
from time import monotonic, thread_time

SAMPLE_INTERVAL_SECONDS = 1.0
MIN_BUSY_UTILIZATION = 0.6
MIN_COMMITS_PER_SAMPLE = 100
"""With fewer, something other than small writes keeps the process busy, and a worker would not take that."""
BUSY_SAMPLE_COUNT = 2
MIN_IDLE_CORES = 1.5
"""One for the worker, and some for its database connections."""
MAX_QUIET_UTILIZATION = 0.25
QUIET_SAMPLE_COUNT = 120
MIN_DELEGATING_UTILIZATION = 0.7
"""An attempt takes more CPU time in a worker, so it should leave only a main thread that is nearly full."""
MIN_INCOMING_FRACTION = 0.75
"""Of the trial jobs. A peer's own writes stay in its main process, and would conflict with the others."""
MAX_UNDELEGATING_UTILIZATION = 0.35
MIN_QUERIES_PER_SAMPLE = 200
PORT_SAMPLE_COUNT = 4
"""Trial workers start first, because they also take the work of open SQL connections."""


class UtilizationMeter:
    def __init__(self) -> None:
        self._start_time, self._start_cpu_seconds = monotonic(), thread_time()

    def measure_utilization(self) -> float:
        """Return the share of one core that this thread has used since the meter's creation."""
        elapsed_seconds = max(monotonic() - self._start_time, SAMPLE_INTERVAL_SECONDS)
        return (thread_time() - self._start_cpu_seconds) / elapsed_seconds


class WorkerScaler:
    def __init__(self, min_count: int, max_count: int, measure_idle_cores: Callable[[], float]) -> None:
        """`measure_idle_cores` returns the average since its previous call."""
        self.worker_count = self._min_count = min_count
        self._max_count = max_count
        self._measure_idle_cores = measure_idle_cores
        self._busy_sample_count = self._quiet_sample_count = 0

    def add_sample(self, commit_count: int, main_utilization: float, utilizations: Sequence[float]) -> None:
        """Update `worker_count`. `utilizations` omits the workers that are starting."""
        is_settled = len(utilizations) == self.worker_count
        total = sum(utilizations)
        is_busy = (
            is_settled
            and self.worker_count < self._max_count
            and commit_count >= MIN_COMMITS_PER_SAMPLE
            and (total / len(utilizations) if utilizations else main_utilization) >= MIN_BUSY_UTILIZATION
        )
        remaining_utilization = (
            total / (len(utilizations) - 1) if utilizations[1:] else total + main_utilization
        )
        is_quiet = self.worker_count > self._min_count and remaining_utilization <= MAX_QUIET_UTILIZATION
        self._busy_sample_count = self._busy_sample_count + 1 if is_busy else 0
        self._quiet_sample_count = self._quiet_sample_count + 1 if is_quiet else 0
        idle_cores = self._measure_idle_cores() if is_busy else 0.0
        if self._busy_sample_count >= BUSY_SAMPLE_COUNT and idle_cores >= MIN_IDLE_CORES:
            self.worker_count, self._busy_sample_count = self.worker_count + 1, 0
        elif self._quiet_sample_count >= QUIET_SAMPLE_COUNT:
            self.worker_count, self._quiet_sample_count = self.worker_count - 1, 0


class DelegationSwitch:
    """Decides whether the trial workers also evaluate attempts."""

    def __init__(self, measure_idle_cores: Callable[[], float]) -> None:
        self.is_on = False
        self._measure_idle_cores = measure_idle_cores
        self._sample_count = 0
        """Of the consecutive samples that call for the other state."""

    def add_sample(self, commit_count: int, main_utilization: float, incoming_fraction: float) -> None:
        if self.is_on:
            needs_change = main_utilization <= MAX_UNDELEGATING_UTILIZATION
        else:
            needs_change = (
                commit_count >= MIN_COMMITS_PER_SAMPLE
                and main_utilization >= MIN_DELEGATING_UTILIZATION
                and incoming_fraction >= MIN_INCOMING_FRACTION
            )
        self._sample_count = self._sample_count + 1 if needs_change else 0
        if not needs_change or (not self.is_on and self._measure_idle_cores() < MIN_IDLE_CORES):
            return
        if self._sample_count >= (QUIET_SAMPLE_COUNT if self.is_on else BUSY_SAMPLE_COUNT):
            self.is_on, self._sample_count = not self.is_on, 0


async def wait_for_busy_ports(
    get_query_count: Callable[[], int], measure_idle_cores: Callable[[], float]
) -> None:
    """Return once the main process, which serves the client ports, should leave them to a worker."""
    sample_count = 0
    while True:
        query_count, meter = get_query_count(), UtilizationMeter()
        await asyncio.sleep(SAMPLE_INTERVAL_SECONDS)
        is_busy = (
            meter.measure_utilization() >= MIN_DELEGATING_UTILIZATION
            and get_query_count() - query_count >= MIN_QUERIES_PER_SAMPLE
        )
        sample_count = sample_count + 1 if is_busy else 0
        if is_busy and measure_idle_cores() >= MIN_IDLE_CORES and sample_count >= PORT_SAMPLE_COUNT:
            return
