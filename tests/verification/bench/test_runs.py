"""The benchmark commands on real clusters."""

import json
import math
import subprocess
import sys
from contextlib import closing

import apsw
import pytest

from dejima.tools.cluster import start_cluster, stop_cluster
from dejima.tools.manifest import read_manifest

SMALL_GIMLET = ["gimlet", "--scale=0.0003", "--apps=2", "--dispatchers=2", "--fleets=4"]


def run_bench(*arguments):
    command = [sys.executable, "-m", "dejima", "bench", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def run_verified(tmp_path, *arguments):
    result = run_bench(*arguments, "--json", tmp_path / "report.json")
    assert result.returncode == 0, result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["verified"] is True
    return report


def execute_unguarded(directory, peer, sql):
    """Write to a member's database behind its peer, with the guard triggers off."""
    path = read_manifest(directory).peers[peer].database_url.removeprefix("sqlite:///")
    with closing(apsw.Connection(path)) as connection:
        connection.set_busy_timeout(30_000)
        connection.config(apsw.SQLITE_DBCONFIG_ENABLE_TRIGGER, 0)
        connection.execute(sql)


@pytest.fixture
def loaded_directory(tmp_path):
    """A running Gimlet cluster that has taken two loads, the second in two shards."""
    directory = tmp_path / "gimlet"
    assert run_bench(*SMALL_GIMLET, "--generate-only", "--directory", directory).returncode == 0
    try:
        start_cluster(directory)
        for name, process_count in (("first", 1), ("second", 2)):
            options = ["--rate=80", "--duration=1", "--warmup=0", f"--processes={process_count}"]
            result = run_bench("load", directory, tmp_path / name, *options)
            assert result.returncode == 0, result.stderr
        yield directory
    finally:
        stop_cluster(directory)


def test_verifier_fails_on_unacknowledged_writes_and_on_a_corrupt_copy(tmp_path, loaded_directory):
    arguments = ["report", loaded_directory, tmp_path / "first", tmp_path / "second"]
    assert run_verified(tmp_path, *arguments)["generator"]["process_count"] == 2

    result = run_bench(*arguments[:-1])
    assert result.returncode == 1
    assert "expected None" in result.stderr

    execute_unguarded(loaded_directory, "fleet_1", "UPDATE cab SET state = 2 WHERE cab_no = 2")
    result = run_bench(*arguments)
    assert result.returncode == 1
    assert "fleet_1_dispatcher_1" in result.stderr


def test_gimlet_runs_and_verifies_across_two_regions(tmp_path):
    report = run_verified(tmp_path, *SMALL_GIMLET, "--regions=2", "--rate=80", "--duration=2", "--warmup=0")

    for name in ("standard", "hot"):
        assert report["classes"][name].keys() >= {"p50_ms", "p99_ms", "p999_ms"}
        assert report["classes"][name]["outcomes"]["committed"] > 0
    assert [entry["outcomes"]["invalid"] for entry in report["classes"].values()] == [0, 0, 0, 0]
    assert report["roles"]["witness"]["node_count"] == 6


def test_production_profile_verifies_with_a_delayed_fleet(tmp_path):
    options = ["--profile=production", "--rides-per-vehicle=2", "--rate=30", "--duration=4", "--warmup=0"]
    report = run_verified(tmp_path, *SMALL_GIMLET, *options, "--fault=delay:fleet_1:2:2", "--delay-ms=50")

    assert 3 <= report["types"]["book"]["mean_participants"] <= 5
    assert report["types"]["hot"]["mean_participants"] == 9
    assert all(report["sql_port"][name]["outcomes"]["committed"] for name in ("standard", "local", "read"))
    assert [entry["outcomes"]["invalid"] for entry in report["classes"].values()] == [0, 0, 0, 0]
    assert all(report["cpu_ms_per_write"]["dispatcher"][part] > 0 for part in ("main_thread", "postgresql"))
    assert report["phases"]["app"]["origin"].keys() == {"queue", "decide", "apply", "confirm"}
    assert report["phases"]["dispatcher"]["participant"]["trial"]["mean_ms"] > 0
    delayed_p50_ms = report["fault"]["phases"]["from_peer"]["fault"]["p50_ms"]
    assert delayed_p50_ms is None or delayed_p50_ms > 50


def test_hot_zone_load_fails_verification_if_the_dispatcher_skips_a_vehicle(tmp_path):
    directory = tmp_path / "gimlet"
    options = ["--profile=production", "--rides-per-vehicle=1", "--scale=0.002", "--generate-only"]
    assert run_bench(*SMALL_GIMLET, *options, "--directory", directory).returncode == 0
    peer_file = directory / "peers/dispatcher_1/peer.toml"
    peer_file.write_text(peer_file.read_text().replace("ORDER BY free_since,", "ORDER BY"))
    try:
        start_cluster(directory)
        options = ["--rate=1", "--hot-zone-rate=10", "--duration=2", "--warmup=0"]
        assert run_bench("load", directory, tmp_path / "history", *options).returncode == 0
        result = run_bench("report", directory, tmp_path / "history", "--json", tmp_path / "report.json")
    finally:
        stop_cluster(directory)

    report = json.loads((tmp_path / "report.json").read_text())
    assert result.returncode == 1
    assert report["types"]["book_hot_zone"]["outcomes"]["committed"] > 0
    assert all("had waited longer" in violation for violation in report["violations"])


def test_chain_verifies_with_rejections_and_a_killed_origin(tmp_path):
    options = [
        "--keys=one-row",
        "--rows=10",
        "--rate=50",
        "--rejected-percent=50",
        "--duration=3",
        "--warmup=0",
    ]
    report = run_verified(tmp_path, "chain", *options, "--fault=kill:origin_1:2:0.2")

    outcomes = report["classes"]["hot"]["outcomes"]
    assert outcomes["committed"] > 0
    assert outcomes["rejected"] > 0
    assert report["fault"]["node"] == "origin_1"


def test_round_trip_delays_every_hop_of_the_chain(tmp_path):
    options = ["--rows=10", "--clients=1", "--duration=1", "--warmup=0", "--round-trip-ms=20"]
    report = run_verified(tmp_path, "chain", *options)

    assert (report["classes"]["standard"]["p50_ms"] or math.inf) > 5 * 10
    assert report["proxy"]["round_trip_ms"] == 20
    assert report["proxy"]["chunk_count"] > 0
    assert not any(name.startswith("proxy") for name in report["processes"])


@pytest.mark.parametrize(
    ("option", "expected_text"),
    [
        ("--setting=no_such_setting=1", "no_such_setting"),
        ("--fault=kill:hub", "KIND:NODE:AT:SECONDS"),
        ("--fault=pause:nobody:1:1", "'nobody' is not one of"),
    ],
)
def test_wrong_option_is_explained_without_a_traceback(option, expected_text):
    result = run_bench("chain", option)
    assert result.returncode == 1
    assert expected_text in result.stderr
    assert "Traceback" not in result.stderr
