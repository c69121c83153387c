"""The number of workers follows the load and the CPU quota."""

import os

import pytest

from dejima.config import cores
from dejima.server.workers.scaling import (
    BUSY_SAMPLE_COUNT,
    QUIET_SAMPLE_COUNT,
    DelegationSwitch,
    WorkerScaler,
)


def run_samples(scaler, sample_count, main_utilization, worker_load, commit_count=1000):
    """`worker_load` is in cores, and spreads evenly over the workers."""
    for _ in range(sample_count):
        utilizations = [worker_load / scaler.worker_count for _ in range(scaler.worker_count)]
        scaler.add_sample(commit_count, main_utilization, utilizations)
    return scaler.worker_count


@pytest.mark.parametrize(
    ("main_utilization", "worker_load", "commit_count", "idle_cores", "expected_count"),
    [
        (0.4, 0.0, 1000, 8, 0),
        (0.9, 0.4, 1000, 8, 1),
        (0.9, 1.0, 1000, 8, 2),
        (0.9, 3.0, 1000, 8, 3),
        (0.9, 3.0, 1000, 1, 0),
        (1.0, 0.0, 5, 8, 0),
    ],
)
def test_workers_are_added_while_the_load_needs_them_and_cores_are_idle(
    main_utilization, worker_load, commit_count, idle_cores, expected_count
):
    scaler = WorkerScaler(0, 3, lambda: idle_cores)

    assert run_samples(scaler, 20, main_utilization, worker_load, commit_count) == expected_count


def test_no_worker_is_added_while_another_is_starting():
    scaler = WorkerScaler(0, 3, lambda: 8)

    for _ in range(10 * BUSY_SAMPLE_COUNT):
        scaler.add_sample(1000, 1.0, [])

    assert scaler.worker_count == 1


@pytest.mark.parametrize("min_count", [0, 1])
def test_workers_stop_only_after_a_long_quiet_period(min_count):
    scaler = WorkerScaler(min_count, 3, lambda: 8)
    run_samples(scaler, 20, 0.9, 3.0)

    assert run_samples(scaler, QUIET_SAMPLE_COUNT - 1, 0.1, 0.1) == 3
    assert run_samples(scaler, 4 * QUIET_SAMPLE_COUNT, 0.1, 0.1) == min_count


@pytest.mark.parametrize(
    ("main_utilization", "incoming_fraction", "idle_cores", "is_expected"),
    [(0.9, 1.0, 8, True), (0.5, 1.0, 8, False), (0.9, 0.4, 8, False), (0.9, 1.0, 1, False)],
)
def test_attempts_leave_only_a_busy_participant(main_utilization, incoming_fraction, idle_cores, is_expected):
    switch = DelegationSwitch(lambda: idle_cores)

    for _ in range(BUSY_SAMPLE_COUNT):
        switch.add_sample(1000, main_utilization, incoming_fraction)
    for _ in range(QUIET_SAMPLE_COUNT - 1):
        switch.add_sample(10, 0.1, 0.0)

    assert switch.is_on == is_expected
    switch.add_sample(10, 0.1, 0.0)
    assert not switch.is_on


@pytest.mark.parametrize(
    ("quotas", "expected_count"),
    [
        ({}, 16),
        ({"pod/peer": "max 100000"}, 16),
        ({"pod/peer": "250000 100000"}, 2),
        ({"pod/peer": "800000 100000", "pod": "400000 100000"}, 4),
        ({"": "50000 100000"}, 1),
    ],
)
def test_usable_cores_respect_the_cpu_quota(tmp_path, monkeypatch, quotas, expected_count):
    (tmp_path / "pod/peer").mkdir(parents=True)
    (tmp_path / "own").write_text("0::/pod/peer\n")
    for directory, quota in quotas.items():
        (tmp_path / directory / "cpu.max").write_text(quota)
    monkeypatch.setattr(cores, "CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(cores, "OWN_CGROUP_FILE", tmp_path / "own")
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(16)))

    assert cores.count_usable_cores() == expected_count
