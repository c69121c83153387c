"""The `dejima history` commands on real processes."""

import gzip
import json
import shutil
import signal
import time
from contextlib import ExitStack
from pathlib import Path

import msgspec
import pytest

from dejima.model.transactions import Status
from dejima.tools.cluster import start_nodes, stop_cluster, wait_until_ready
from dejima.tools.manifest import read_manifest
from dejima.tools.ports import allocate_ports
from dejima.verification.bench.history import read_history
from dejima.verification.bench.parameters import GimletParameters
from dejima.verification.bench.runs import create_cluster, start_all_nodes
from dejima.verification.bench.workload import LatencyClass
from dejima.verification.history.faults.diagnosis import diagnose_delay, diagnose_failure
from dejima.verification.history.files import read_observations
from dejima.verification.history.markers import format_marker
from dejima.verification.history.records import Fault, HistoryError
from tests.support import clusters
from tests.verification.bench.test_runs import execute_unguarded

HOSTS = ("first", "second")
SMALL_GIMLET = ["--scale=0.0003", "--apps=1", "--dispatchers=2", "--fleets=1"]


def run_command(*arguments, expected_exit_code=0):
    result = clusters.run_command(*arguments)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr


def run_history(tmp_path, *arguments, **options):
    run_command("history", *arguments, "--json", tmp_path / "report.json", **options)
    return json.loads((tmp_path / "report.json").read_text())


def start_hosts(tmp_path):
    for host in HOSTS:
        start_nodes(tmp_path / host, host)
    for host in HOSTS:
        wait_until_ready(tmp_path / host)


@pytest.fixture
def client_directory(tmp_path):
    """A load host's copy of an alliance that runs on two other hosts, each with its own copy."""
    directory, inventory = tmp_path / "client", tmp_path / "inventory.toml"
    run_command("bench", "gimlet", *SMALL_GIMLET, "--generate-only", "--directory", directory)
    [port] = allocate_ports(1)  # It also selects loopback addresses that no concurrent test uses.
    hosts = (
        f'hosts.{host}.address = "127.{port >> 8}.{port & 255}.{index + 1}"\n'
        for index, host in enumerate(HOSTS)
    )
    inventory.write_text(f"base_port = {port}\nremote_mirrors = true\n{''.join(hosts)}")
    run_command("cluster", "place", directory, inventory)
    with ExitStack() as resources:
        for host in HOSTS:
            resources.callback(stop_cluster, shutil.copytree(directory, tmp_path / host), signal.SIGKILL)
        start_hosts(tmp_path)
        yield directory


def test_gimlet_keeps_every_promise_through_random_faults(tmp_path):
    options = ["--faults=12", "--rate=40", "--directory", tmp_path / "gimlet"]
    report = run_history(tmp_path, "run", *options)
    assert sum(report["faults"].values()) == 12
    assert all(report["evidence"].values())
    assert report["evidence"]["members_with_markers"] == 6


def test_members_of_all_database_kinds_keep_every_promise_while_their_servers_are_killed(tmp_path):
    options = ["--database=all", "--kind=kill-database", "--faults=10", "--rate=20", "--seed=2"]
    report = run_history(tmp_path, "run", *options, "--directory", tmp_path / "gimlet")
    assert report["evidence"]["committed_writes"] > 0
    [server_log] = (tmp_path / "gimlet").rglob("mysql/server.log")
    assert server_log.read_text().count("ready for connections") > 1


def test_gimlet_keeps_every_promise_while_http_workers_are_killed(tmp_path):
    template, directory = tmp_path / "template", tmp_path / "gimlet"
    run_command(
        "bench", "gimlet", *SMALL_GIMLET, "--http-workers=1", "--generate-only", "--directory", template
    )
    options = [
        "--faults=6",
        "--kind=kill-worker",
        "--rate=20",
        "--template",
        template,
        "--directory",
        directory,
    ]
    report = run_history(tmp_path, "run", *options)
    assert report["faults"]["kill-worker"] >= 2
    assert report["evidence"]["committed_writes"] > 0
    log_files = [Path(peer.log_file) for peer in read_manifest(directory).peers.values()]
    assert any("http_worker_exited" in file.read_text() for file in log_files)


def test_delay_or_failure_prints_the_state_of_the_cluster(tmp_path, capsys):
    parameters = GimletParameters(
        scale=0.0003, app_count=1, dispatcher_count=2, fleet_count=1, http_worker_count=1
    )
    with create_cluster(parameters, tmp_path / "gimlet") as cluster:
        start_all_nodes(cluster)
        with cluster.kill_worker("app_1"):
            wait_until_ready(cluster.directory)
        with diagnose_delay(cluster, delay_seconds=3600):
            pass
        assert "diagnosis:" not in capsys.readouterr().out
        with diagnose_delay(cluster, delay_seconds=0):
            clusters.wait_until(lambda: "diagnosis:" in capsys.readouterr().out)
        capsys.readouterr()
        with (
            pytest.raises(HistoryError, match="fleet_1 exited"),
            diagnose_failure(cluster),
            cluster.stop_nodes(["fleet_1"]),
        ):
            cluster.get_pid("fleet_1")
    output = capsys.readouterr().out
    assert "diagnosis: fleet_1 gives no status" in output
    assert "http_worker_exited=1" in output


def test_histories_of_several_hosts_merge_and_reveal_tampering(tmp_path, client_directory):
    history, second = tmp_path / "history", tmp_path / "second"
    run_command(
        "bench", "load", client_directory, history, "--audit", "--rate=40", "--duration=2", "--warmup=0"
    )
    start_time = time.time()
    for host in HOSTS:
        stop_cluster(tmp_path / host, signal.SIGKILL)
    shutil.rmtree(second / ".run" / "data")
    start_hosts(tmp_path)
    fault = Fault("kill", "fleet_1", start_time, time.time())
    arguments = ["history", "fault", history, "kill", "fleet_1.mirror", f"--start={start_time}"]
    run_command(*arguments, "--end=1", expected_exit_code=2)
    run_command(*arguments, f"--end={fault.end_time}")
    assert [each for each in read_observations(history) if isinstance(each, Fault)] == [fault]
    for host in HOSTS:
        run_command("history", "observe", tmp_path / host, history / host, "--duration=0.2")
    evidence = run_history(tmp_path, "check", client_directory, history)["evidence"]
    assert evidence["committed_writes"] > 0
    assert evidence["scanned_nodes"] == 8

    execute_unguarded(second, "fleet_1", "UPDATE driver SET wages = wages + 1 WHERE driver_no = 1")
    Path(read_manifest(second).witnesses["witness_2"].log_file).write_text(format_marker("app_1"))
    run_command("history", "observe", second, history, "--duration=0.2")
    execute_unguarded(second, "fleet_1", "UPDATE driver SET wages = wages - 1 WHERE driver_no = 1")
    report = run_history(tmp_path, "check", client_directory, history, expected_exit_code=1)
    assert report["violation_counts"].keys() == {"P2", "P6"}


def append_refused_local_write(history_directory):
    """Add a write that only a storage fault explains. Return its origin and the Unix time of its request."""
    history = read_history(history_directory)
    sample = next(each for each in history.read_samples() if each.latency_class is LatencyClass.LOCAL)
    sample.status, sample.error, sample.is_expected = Status.UNAVAILABLE, "storage_failure", False
    sample.transaction_id, sample.returned = "", ()
    with gzip.open(history.sample_paths[0], "ab") as file:
        file.write(msgspec.json.encode(sample) + b"\n")
    summary = history.summaries[sample.shard_index]
    return sample.origin, summary.start_time + summary.load.warmup_seconds + sample.sent_time


def test_strict_check_accepts_only_refusals_that_a_recorded_fault_explains(tmp_path, client_directory):
    history = tmp_path / "history"
    run_command(
        "bench", "load", client_directory, history, "--audit", "--rate=40", "--duration=1", "--warmup=0.5"
    )
    assert run_history(tmp_path, "check", client_directory, history)["violation_counts"] == {}
    origin, sent_time = append_refused_local_write(history)

    def check_history(expected_counts):
        arguments = ["check", client_directory, history]
        report = run_history(tmp_path, *arguments, expected_exit_code=1 if expected_counts else 0)
        assert report["violation_counts"] == expected_counts

    def record_fault(kind, *nodes, start=sent_time, end=sent_time, **options):
        run_command("history", "fault", history, kind, *nodes, f"--start={start}", f"--end={end}", **options)

    record_fault("full-disk", origin, end="nan", expected_exit_code=2)
    record_fault("unknown-kind", origin, expected_exit_code=2)
    check_history(expected_counts={"P4": 1})

    record_fault("full-disk", "witness_1")
    record_fault("partition", origin)
    record_fault("full-disk", origin, start=sent_time - 9, end=sent_time - 0.3)
    check_history(expected_counts={"P4": 1})

    record_fault("full-disk", "witness_2", f"{origin}.mirror")
    check_history(expected_counts={})

    record_fault("kill", "fleet_99")
    process = clusters.run_command("history", "check", client_directory, history)
    assert (process.returncode, "faults of ['fleet_99']" in process.stderr) == (1, True)
