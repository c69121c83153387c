"""The controller in front of a server that runs one write at a time."""

import math

import pytest

from dejima.protocol.backlog import BacklogController, Sample
from dejima.protocol.clock import TICK_SECONDS

CAPACITY = 1000
ORIGIN_COUNT = 4


class Server:
    """A fluid model. A write stays open for `delay_seconds` after its trial, without any work."""

    def __init__(self):
        self.controller = BacklogController(0.5, lambda: ORIGIN_COUNT, 0.0)
        self.now = self.trial_count = self.finished_count = self.ended_count = self.refused_count = 0.0
        self._end_times = []

    @property
    def open_count(self):
        return self.trial_count + self.finished_count - self.ended_count

    def run_load(self, rate, seconds, capacity=CAPACITY, delay_seconds=0.04, is_paused=False):
        """Return the writes per second that have ended."""
        initial_count = self.ended_count
        for _ in range(round(seconds / TICK_SECONDS)):
            self.now += TICK_SECONDS
            free_count = max(ORIGIN_COUNT * self.controller.limit - self.open_count, 0)
            self.refused_count += max(rate * TICK_SECONDS - free_count, 0)
            self.trial_count += min(rate * TICK_SECONDS, free_count)
            if is_paused:
                continue
            count = min(self.trial_count, capacity * TICK_SECONDS)
            self.trial_count -= count
            self.finished_count += count
            self._end_times.append((self.now + delay_seconds, count))
            self.ended_count += sum(count for time, count in self._end_times if time <= self.now)
            self._end_times = [entry for entry in self._end_times if entry[0] > self.now]
            counts = (self.open_count, self.ended_count, self.trial_count, self.finished_count)
            self.controller.add_sample(Sample(self.now, *map(round, counts)))
        return (self.ended_count - initial_count) / seconds


@pytest.mark.parametrize("factor", [1.3, 3, 10])
def test_overload_keeps_the_capacity_with_a_short_backlog(factor):
    server = Server()
    server.run_load(CAPACITY / 2, 5)
    server.run_load(factor * CAPACITY, 8)

    assert server.run_load(factor * CAPACITY, 10) >= 0.95 * CAPACITY
    assert server.open_count <= 0.3 * CAPACITY


@pytest.mark.parametrize("factor", [3, 10])
def test_surge_is_limited_within_a_third_of_a_second(factor):
    server = Server()
    server.run_load(CAPACITY / 2, 5)

    server.run_load(factor * CAPACITY, 0.32)

    assert server.controller.limit < math.inf


@pytest.mark.parametrize("stall_seconds", [0.3, 0.7, 1.0])
def test_arrivals_that_another_member_has_delayed_are_no_surge(stall_seconds):
    server = Server()
    server.run_load(0.8 * CAPACITY, 10)
    server.run_load(0, stall_seconds)

    server.run_load(0.8 * CAPACITY * (1 + stall_seconds / 0.24), 0.24)
    server.run_load(0.8 * CAPACITY, 10)

    assert server.refused_count == 0


def test_sudden_rise_within_the_capacity_is_no_surge():
    server = Server()
    server.run_load(CAPACITY / 20, 20, delay_seconds=0.2)

    server.run_load(0.9 * CAPACITY, 5, delay_seconds=0.2)

    assert server.refused_count == 0


def test_single_burst_within_the_backlog_limit_is_not_refused():
    server = Server()
    server.run_load(CAPACITY / 2, 5)

    server.run_load(35 * CAPACITY, 0.02)
    server.run_load(CAPACITY / 2, 5)

    assert server.refused_count == 0


def test_standing_backlog_of_fixed_pools_is_an_overload():
    server = Server()
    server.run_load(CAPACITY / 2, 5)
    server.run_load(1.7 * CAPACITY, 1)

    server.run_load(CAPACITY, 5)

    assert server.open_count <= 0.3 * CAPACITY


def test_limit_ends_after_the_overload():
    server = Server()
    server.run_load(CAPACITY / 2, 5)
    server.run_load(10 * CAPACITY, 10)
    server.run_load(0.8 * CAPACITY, 0.5)
    refused_count = server.refused_count

    server.run_load(0.8 * CAPACITY, 4)

    assert server.refused_count == refused_count > 0
    assert server.controller.limit == math.inf


@pytest.mark.parametrize(
    "fault",
    [
        {"seconds": 2.0, "is_paused": True},
        {"seconds": 2.0, "capacity": 0},
        {"seconds": 1.0, "capacity": CAPACITY / 5},
        {"seconds": 10.0, "delay_seconds": 3.0},
    ],
    ids=["paused process", "stalled database", "stolen processor", "slow member"],
)
def test_sustainable_load_is_not_refused(fault):
    server = Server()
    server.run_load(0.9 * CAPACITY, 10)

    server.run_load(0.9 * CAPACITY, **fault)
    server.run_load(0.9 * CAPACITY, 30)

    assert server.refused_count == 0


def test_cold_process_may_fall_behind():
    server = Server()

    server.run_load(0.8 * CAPACITY, 0.8, capacity=CAPACITY / 20)
    server.run_load(0.8 * CAPACITY, 10)

    assert server.refused_count == 0


def test_delay_that_begins_during_an_overload_does_not_prolong_it():
    server = Server()
    server.run_load(CAPACITY / 2, 5)
    server.run_load(3 * CAPACITY, 5)

    server.run_load(CAPACITY / 2, 10, delay_seconds=1.0)

    assert server.run_load(CAPACITY / 2, 2, delay_seconds=1.0) == pytest.approx(CAPACITY / 2, rel=0.02)
