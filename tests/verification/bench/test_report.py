"""The definitions behind the reported figures."""

import math

import msgspec
import pytest

from dejima.model.transactions import Status
from dejima.verification.bench.fault_impact import summarize_impact
from dejima.verification.bench.history import (
    Sample,
    ShardSummary,
    open_sample_writer,
    read_history,
    write_summary,
)
from dejima.verification.bench.parameters import BenchmarkError, FaultWindow, Load
from dejima.verification.bench.pauses import schedule_pauses, summarize_pauses
from dejima.verification.bench.report import compute_percentiles, summarize_history
from dejima.verification.bench.resource_report import add_usage
from dejima.verification.bench.resources import HostUsage, ProcessUsage
from dejima.verification.bench.sweep import draw_plot, sweep_rates
from dejima.verification.bench.workload import LatencyClass, Shard

ROUTES = [("app", "fleet"), ("fleet", "app"), ("app", "hub", "other")]


def create_sample(scheduled_time, latency, status=Status.COMMITTED, is_expected=True, route_index=0):
    times = (scheduled_time, scheduled_time + latency / 2, scheduled_time + latency)
    origin, error = ROUTES[route_index][0], "" if status is Status.COMMITTED else "refused"
    return Sample(
        "book", LatencyClass.STANDARD, origin, 0, route_index, {}, *times, status, error, is_expected
    )


def write_shard(directory, shard, samples):
    write_summary(
        directory, ShardSummary(shard, Load(duration_seconds=2, timeout_seconds=5), 0.0, ROUTES, 0.0)
    )
    with open_sample_writer(directory, shard.index) as write_sample:
        for sample in samples:
            write_sample(sample)


def test_percentiles_are_nearest_rank():
    latencies = [index / 1000 for index in range(1000, 0, -1)]
    assert compute_percentiles(latencies) == {"p50_ms": 500, "p99_ms": 990, "p999_ms": 999, "max_ms": 1000}


@pytest.mark.parametrize(
    ("sample", "expected_ms"),
    [
        (create_sample(0.5, 0.25), 250),
        (create_sample(0.5, 0.25, Status.REJECTED), 250),
        (create_sample(0.5, 0.25, Status.REJECTED, is_expected=False), math.inf),
        (create_sample(0.5, 0.25, Status.OVERLOADED, is_expected=False), math.inf),
        (create_sample(0.5, 5.5), math.inf),
    ],
)
def test_latency_runs_from_the_scheduled_arrival_or_is_infinite(tmp_path, sample, expected_ms):
    write_shard(tmp_path, Shard(0, 1), [sample])
    assert summarize_history(read_history(tmp_path))["classes"]["standard"]["p99_ms"] == expected_ms


def test_shards_merge_without_their_warmup_and_cleanup(tmp_path):
    write_shard(tmp_path, Shard(0, 2), [create_sample(-0.5, 0.1), create_sample(0.5, 0.1)])
    with pytest.raises(BenchmarkError, match="each shard"):
        read_history(tmp_path)
    samples = [
        create_sample(1.5, 0.2, route_index=1),
        create_sample(1.5, 0.3, route_index=2),
        create_sample(2.5, 0.1),
    ]
    write_shard(tmp_path, Shard(1, 2), samples)

    report = summarize_history(read_history(tmp_path), split_peer="fleet")

    assert report["committed_per_second"] == 1.5
    assert report["types"]["book"]["mean_participants"] == 2.33
    first, second = report["timeline"]
    entries = (first["touching_peer"], second["from_peer"], second["avoiding_peer"])
    assert [entry["max_ms"] for entry in entries] == [100, 200, 300]


def test_sweep_brackets_the_highest_rate_and_draws_it(tmp_path):
    def measure_rate(rate):
        entry = {"count": 1, "p50_ms": 5.0, "p99_ms": 20.0}
        return {
            "classes": {"standard": entry, "hot": entry if rate <= 1234 else entry | {"p99_ms": math.inf}}
        }

    sweep = sweep_rates(measure_rate, 200, limit_ms=100)
    draw_plot(sweep, tmp_path / "plot.svg")

    assert 1234 / 1.1 <= sweep["highest_rate"] <= 1234
    assert "hot p99" in (tmp_path / "plot.svg").read_text()


def test_fault_impact_separates_phases_and_counts_a_write_that_was_in_flight(tmp_path):
    samples = [
        create_sample(0.1, 0.01, route_index=2),
        create_sample(0.49, 0.2, route_index=2),
        create_sample(0.8, 0.02, route_index=2),
        create_sample(0.6, 0.7, Status.UNAVAILABLE, is_expected=False),
        create_sample(1.6, 0.005, Status.UNAVAILABLE, is_expected=False),
        msgspec.structs.replace(create_sample(1.0, 1.25, route_index=1), latency_class=LatencyClass.LOCAL),
    ]
    write_shard(tmp_path, Shard(0, 1), samples)

    impact = summarize_impact(read_history(tmp_path), FaultWindow("fleet", 0.5, 1.25), 0.0, 2.0)

    avoiding, touching = impact["phases"]["avoiding_peer"], impact["phases"]["touching_peer"]
    assert [avoiding[phase]["p99_ms"] for phase in ("before", "fault", "fault_from_250ms")] == [10, 200, 20]
    assert [touching[phase]["unwarranted_refusals"]["max_ms"] for phase in ("fault", "fault_from_1s")] == [
        700,
        5,
    ]
    assert (impact["longest_stall_ms"], impact["first_service_seconds"]) == (200, 0.5)


def test_trend_shows_rising_latency_and_the_peer_whose_memory_grows(tmp_path):
    write_shard(
        tmp_path, Shard(0, 1), [create_sample(0.1 + 0.2 * index, 0.01 * index) for index in range(10)]
    )
    recordings = [
        [
            HostUsage(name, index / 10 - 0.99, 2, 0.15 * index, 0.02 * index, {name: create_usage(index)})
            for index in range(40)
        ]
        for name, create_usage in (
            ("app_1", lambda index: ProcessUsage(7, 0.05 * index, 50_000_000, 8_000_000)),
            ("fleet_1", lambda index: ProcessUsage(7, 0.0, index // 2 * 1_000_000, 8_000_000)),
        )
    ]

    report = summarize_history(read_history(tmp_path))
    report["start_time"] = 0.0
    add_usage(report, recordings)

    trend = report["trend"]
    assert trend["p99_ms"]["standard"] == list(range(0, 100, 10))
    assert trend["resident_mb"] == {"app_1": [50] * 10, "fleet_1": list(range(5, 15))}
    assert trend["max_growth"]["resident_mb"] == {"process": "fleet_1", "mb": 5}
    assert trend["max_growth"]["log_mb"]["mb"] == 0
    assert report["roles"]["app"]["cpu_seconds"] == 1
    assert report["machine"] == {
        "core_count": 4,
        "cpu_percent": 25,
        "steal_percent": 10,
        "shared_postgresql_seconds": 0,
    }
    assert report["unsampled_seconds"] == 0

    add_usage(report, [recordings[0], recordings[1][:16]])

    assert report["unsampled_seconds"] == 1.5


def test_cpu_time_per_write_is_divided_among_threads_workers_and_postgresql(tmp_path):
    write_shard(tmp_path, Shard(0, 1), [create_sample(0.1 + 0.1 * index, 0.01) for index in range(10)])
    samples = [
        HostUsage(
            "host",
            second,
            4,
            0.0,
            0.0,
            {"app_1": ProcessUsage(7, 9 + 0.8 * second, 0, 0, 0, 3 + 0.5 * second, 2 + 0.2 * second)},
            {"app_1": 5 + 0.4 * second, "": 6 + 0.05 * second},
        )
        for second in range(-1, 4)
    ]

    report = summarize_history(read_history(tmp_path)) | {"start_time": 0.0}
    add_usage(report, [samples])

    expected = {"main_thread": 100, "other_threads": 20, "workers": 40, "postgresql": 80}
    assert report["cpu_ms_per_write"]["app"] == expected
    assert report["cpu_ms_per_write"]["all"] == expected | {"postgresql": 90}
    assert report["main_thread_percent"] == {"p50": 50, "p90": 50, "max": 50, "busiest_node": "app_1"}


def test_pause_report_separates_writes_by_arrival_and_route(tmp_path):
    pauses = [FaultWindow("hub", 1.0, 0.4)]
    samples = [
        create_sample(0.1, 0.01, route_index=2),
        create_sample(0.8, 0.02),
        create_sample(1.2, 0.03),
        create_sample(0.9, 0.6, route_index=2),
    ]
    write_shard(tmp_path, Shard(0, 1), samples)

    relations = summarize_pauses(read_history(tmp_path), pauses)["classes"]["standard"]

    assert {name: (entry["count"], entry["max_ms"]) for name, entry in relations.items()} == {
        "baseline": (1, 10),
        "avoiding": (2, 30),
        "avoiding_during_pause": (1, 30),
        "needing": (1, 600),
    }


def test_pauses_fall_into_every_second_interval():
    pauses = list(schedule_pauses(["app", "hub"], 16, seed=1))

    assert [int(pause.at_seconds) for pause in pauses] == [4, 5, 6, 7, 12, 13, 14, 15]
    assert all(int(pause.end_seconds) == int(pause.at_seconds) for pause in pauses)
    assert all(0.05 <= pause.duration_seconds <= 0.5 for pause in pauses)
