"""Placing, verifying and checking an alliance region by region."""

import math
from random import Random

import pytest

from dejima.client import Client
from dejima.model.transactions import Statement
from dejima.tools.cluster import start_cluster, stop_cluster
from dejima.tools.manifest import read_manifest
from dejima.verification.bench.benchmarks import generate_directory
from dejima.verification.bench.display import save_report
from dejima.verification.bench.gimlet.inventory import create_inventory
from dejima.verification.bench.load import run_shards
from dejima.verification.bench.merging import merge_reports, merge_verdicts, read_region_reports
from dejima.verification.bench.parameters import BenchmarkError, GimletParameters, Load
from dejima.verification.bench.promises import check_histories
from dejima.verification.bench.report import (
    compute_histogram_percentiles,
    compute_percentiles,
    create_histogram,
)
from dejima.verification.bench.runs import create_report
from dejima.verification.bench.workload import Shard

SMALL_GIMLET = GimletParameters(scale=0.0003, region_count=2, app_count=1, dispatcher_count=2, fleet_count=1)


@pytest.fixture
def loaded_directory(tmp_path):
    directory = tmp_path / "gimlet"
    generate_directory(SMALL_GIMLET, directory)
    load = Load(rate=80, duration_seconds=4, warmup_seconds=0, is_audited=True)
    try:
        start_cluster(directory)
        with run_shards(directory, directory / "history", load, [Shard(0, 2), Shard(1, 2)]):
            pass
        yield directory
    finally:
        stop_cluster(directory)


def save_region_reports(directory, create_region_report):
    files = [directory / f"region-{index}.json" for index in range(2)]
    for index, file in enumerate(files):
        save_report(create_region_report(directory, [directory / "history"], region_index=index), file)
    return files


def merge_regions(directory):
    report = merge_reports(read_region_reports(save_region_reports(directory, create_report), "classes"))
    verdicts = read_region_reports(save_region_reports(directory, check_histories), "boundary_order")
    return report, merge_verdicts(verdicts)


def test_merged_regions_equal_the_whole_and_detect_an_unrecorded_write(loaded_directory):
    report, verdict = merge_regions(loaded_directory)
    assert (report["violations"], verdict["violations"]) == ([], [])
    expected = create_report(loaded_directory, [loaded_directory / "history"])
    for name, entry in expected["classes"].items():
        assert report["classes"][name]["outcomes"] == entry["outcomes"]
        assert report["classes"][name]["p99_ms"] == pytest.approx(entry["p99_ms"], rel=0.006)
    with pytest.raises(BenchmarkError, match="each of 2 regions"):
        read_region_reports([loaded_directory / "region-0.json"], "boundary_order")

    entry = read_manifest(loaded_directory).peers["app_2"]
    with Client(entry.http_url, entry.token) as client:
        client.execute_transaction([Statement("UPDATE rider SET points = points + 1 WHERE rider_id = 1")])
    for result in merge_regions(loaded_directory):
        assert not result["verified"]
        assert "app_2" in result["violations"][0]


def test_histogram_percentiles_are_within_half_a_percent():
    random = Random(1)
    latencies = [random.lognormvariate(-4, 2) for _ in range(5000)] + [math.inf]
    histogram = create_histogram(latencies[:100]) + create_histogram(latencies[100:])
    assert compute_histogram_percentiles(histogram) == pytest.approx(
        compute_percentiles(latencies), rel=0.005
    )


def test_inventory_places_each_node_once_and_separates_the_witnesses():
    parameters, hosts = GimletParameters(scale=0.01, region_count=2), [f"host{index}" for index in range(7)]
    assignments = [table["nodes"] for table in create_inventory(parameters, hosts, None)["hosts"].values()]

    names = [name for nodes in assignments for name in nodes]
    assert len(names) == len(set(names)) == 2 * 76
    assert max(sum(name.startswith("witness") for name in nodes) for nodes in assignments) == 1
    with pytest.raises(BenchmarkError, match="at least 6 hosts"):
        create_inventory(parameters, hosts[:5], None)


def test_inventory_gives_the_busiest_nodes_to_fast_hosts():
    hosts = ["slow=0.1", "default", "other", "fast=2"]
    tables = create_inventory(GimletParameters(scale=0.01), hosts, None)["hosts"]

    assert list(tables) == ["slow", "default", "other", "fast"]
    assert "fleet_1" in tables["fast"]["nodes"]
    assert not any(name.startswith(("app", "dispatcher", "witness")) for name in tables["slow"]["nodes"])


@pytest.mark.parametrize("host", ["c=", "c=0", "c=-1", "c=nan", "c=fast"])
def test_inventory_refuses_an_invalid_speed(host):
    with pytest.raises(BenchmarkError, match="must be a positive number"):
        create_inventory(GimletParameters(scale=0.01), ["a", "b", host], None)
