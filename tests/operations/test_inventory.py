"""A cluster that an inventory places on two hosts, each with its own copy of the directory."""

import math
import shutil
import signal
import time
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from dejima.tools import readiness
from dejima.tools.cluster import start_cluster, start_nodes, stop_cluster
from dejima.tools.manifest import ClusterError
from dejima.tools.ports import allocate_ports
from tests.support.alliances import create_item_alliance
from tests.support.clusters import RunningCluster, wait_until
from tests.support.deployments import invoke_command

PORT_COUNT = 11
INVENTORY = """
base_port = {base_port}
remote_mirrors = true
[hosts.alpha]
address = "127.0.0.1"
nodes = ["a", "witness_[12]"]
data_directory = "storage"
[hosts.beta]
address = "127.0.0.1"
"""


def allocate_consecutive_ports():
    ports = allocate_ports(PORT_COUNT)
    return ports[-1] - ports[0] == PORT_COUNT - 1 and ports[0]


@pytest.fixture
def directories(tmp_path):
    """Each host's copy of the placed alliance."""
    directory, inventory_file = (
        create_item_alliance("ab").write_directory(tmp_path / "alpha"),
        tmp_path / "hosts",
    )
    inventory_file.write_text(INVENTORY.format(base_port=wait_until(allocate_consecutive_ports)))
    invoke_command("cluster", "place", directory, inventory_file)
    copies = {"alpha": directory, "beta": shutil.copytree(directory, tmp_path / "beta")}
    with ExitStack() as cleanup:
        for copy in copies.values():
            cleanup.callback(stop_cluster, copy, signal.SIGKILL)
        yield copies


def test_each_host_runs_its_own_nodes_and_the_other_hosts_mirror(directories):
    for option in ("--no-wait", "--wait"):
        for host, directory in directories.items():
            invoke_command("cluster", "up", directory, "--host", host, option)
    cluster = RunningCluster(directories["alpha"])
    cluster.commit_when_available("b", "UPDATE item SET value = 1")

    assert cluster.query_rows("a", "SELECT sum(value) FROM item") == [(10,)]
    cluster.assert_copies_equal()
    expected_names = {"a", "b.mirror", "witness_1", "witness_2"}
    assert {path.name for path in (directories["alpha"] / "storage/data").iterdir()} == expected_names


def test_host_waits_past_its_timeout_for_a_silent_neighbor(directories, monkeypatch):
    skipped_seconds = []

    def skip_time_then_start_neighbor(seconds):
        if sum(skipped_seconds) < 5 * readiness.READY_TIMEOUT_SECONDS:
            skipped_seconds.append(readiness.READY_TIMEOUT_SECONDS)
        else:
            start_nodes(directories["beta"], "beta")
            time.sleep(seconds)

    clock = SimpleNamespace(
        monotonic=lambda: time.monotonic() + sum(skipped_seconds), sleep=skip_time_then_start_neighbor
    )
    monkeypatch.setattr(readiness, "time", clock)
    monkeypatch.setattr(readiness, "MIN_LOADING_CPU_FRACTION", math.inf)

    start_cluster(directories["alpha"], "alpha")

    assert sum(skipped_seconds) == 5 * readiness.READY_TIMEOUT_SECONDS
    RunningCluster(directories["alpha"]).assert_copies_equal()


def test_timeout_names_the_silent_neighbor_and_leaves_the_nodes_running(directories):
    with pytest.raises(ClusterError, match="b: no status from host beta"):
        start_cluster(directories["alpha"], "alpha", timeout_seconds=1, remote_timeout_seconds=0)

    assert start_nodes(directories["alpha"], "alpha") == []
