"""A PostgreSQL peer whose workers evaluate the attempts of other members, on their own connections."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from threading import Event

import psutil
import pytest

from dejima.runtime.sockets import parse_address
from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import (
    INCREMENT,
    create_replicated_alliance,
    wait_until_in_sync,
    write_continuously,
)

WRITER_COUNT = 4
SITE_CUSTOMIZATION = """
import json, pathlib
from dejima.config import cores
cores.count_usable_cores = lambda: 4
from dejima.runtime import direct_connections
from dejima.server.workers import scaling

def read_decision():
    return json.loads(pathlib.Path({file!r}).read_text())

direct_connections.MIN_RELAYED_FRAME_COUNT = 1
scaling.SAMPLE_INTERVAL_SECONDS = 0.05
scaling.WorkerScaler.add_sample = lambda self, *_: setattr(self, "worker_count", read_decision()[0])
scaling.DelegationSwitch.add_sample = lambda self, *_: setattr(self, "is_on", read_decision()[1])
"""
"""Replaces the measurement of the load with a file."""


@pytest.fixture(scope="module")
def set_workers(tmp_path_factory):
    """A function that sets the worker count of the peers that follow the load, and their delegation."""
    directory = tmp_path_factory.mktemp("decisions")

    def write_decision(worker_count, is_delegating):
        (directory / "next").write_text(json.dumps([worker_count, is_delegating]))
        (directory / "next").replace(directory / "decision")

    write_decision(2, True)
    (directory / "sitecustomize.py").write_text(SITE_CUSTOMIZATION.format(file=str(directory / "decision")))
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("PYTHONPATH", str(directory), prepend=os.pathsep)
        yield write_decision


@pytest.fixture(scope="module")
def module_cluster(set_workers, start_module_alliance, create_postgresql_database, tmp_path_factory):
    alliance = create_item_alliance("ab")
    alliance.peers["a"].update(
        database=create_postgresql_database(), http_workers=0, attempt_placement="auto"
    )
    return start_module_alliance(alliance.write_directory(tmp_path_factory.mktemp("alliance")))


@pytest.fixture
def cluster(module_cluster, set_workers):
    set_workers(2, True)
    return module_cluster


def list_workers(cluster, name="a"):
    with suppress(psutil.NoSuchProcess):
        children = psutil.Process(cluster.manifest.nodes[name].pid).children()
        return [child for child in children if "dejima.server.workers" in child.cmdline()]
    return []


def get_counter(cluster, counter, name="a"):
    return cluster.get_status(name)["counters"].get(counter, 0)


def wait_for_worker_attempts(cluster, name="a"):
    initial_count = get_counter(cluster, "worker_attempts", name)
    wait_until(lambda: get_counter(cluster, "worker_attempts", name) > initial_count + 10)


def wait_for_direct_connections(cluster, name="a"):
    """Return the two workers of `name`, once both are connected to b."""
    launch = json.loads((cluster.directory / ".run/launch/b.json").read_text())
    port = parse_address(launch["listen_address"])[1]

    def is_connected(worker):
        with suppress(psutil.NoSuchProcess):
            return any(each.raddr and each.raddr.port == port for each in worker.net_connections("tcp"))

    return wait_until(
        lambda: len(found := list(filter(is_connected, list_workers(cluster, name)))) == 2 and found
    )


@contextmanager
def write_at_neighbor(cluster):
    """Every write must commit, and be applied once at both peers."""
    select_values, stop_event = f"SELECT value FROM item WHERE id <= {WRITER_COUNT} ORDER BY id", Event()
    initial_values = cluster.query_rows("b", select_values)

    def repeat_write(index):
        [value] = initial_values[index]
        while not stop_event.wait(0.002):
            cluster.commit_transaction("b", INCREMENT.format(index + 1))
            value += 1
        return (value,)

    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        writers = [pool.submit(repeat_write, index) for index in range(WRITER_COUNT)]
        try:
            yield
        finally:
            stop_event.set()
    expected_values = [writer.result() for writer in writers]
    assert cluster.query_all_peers(select_values) == {"a": expected_values, "b": expected_values}


@pytest.mark.parametrize("fault", ["kill", "suspend"])
def test_lost_worker_fails_no_write(cluster, fault):
    with write_at_neighbor(cluster):
        worker, _ = wait_for_direct_connections(cluster)
        wait_for_worker_attempts(cluster)

        getattr(worker, fault)()

        wait_until(lambda: worker not in list_workers(cluster) and not worker.is_running())
        wait_for_direct_connections(cluster)
        wait_for_worker_attempts(cluster)


def test_workers_leave_and_return_under_load(cluster, set_workers):
    with write_at_neighbor(cluster):
        wait_for_direct_connections(cluster)
        for worker_count, is_delegating in ((1, True), (1, False), (0, False), (2, True)):
            set_workers(worker_count, is_delegating)
            wait_until(lambda expected_count=worker_count: len(list_workers(cluster)) == expected_count)
            if is_delegating:
                wait_for_worker_attempts(cluster)
            else:
                wait_until(lambda: not is_write_delegated(cluster))


def is_write_delegated(cluster):
    initial_count = get_counter(cluster, "worker_attempts")
    cluster.commit_transaction("b", INCREMENT.format(WRITER_COUNT + 1))
    return get_counter(cluster, "worker_attempts") > initial_count


def test_workers_follow_a_migration_under_load(cluster):
    with write_at_neighbor(cluster):
        wait_for_direct_connections(cluster)

        (cluster.directory / "peers/a/migration.sql").write_text("CREATE TABLE note (id int PRIMARY KEY)")
        run_command("reconfigure", cluster.directory)

        wait_for_worker_attempts(cluster)


def test_standby_replaces_a_primary_whose_workers_have_connections(
    set_workers, start_alliance, create_postgresql_database
):
    alliance = create_replicated_alliance(
        database=create_postgresql_database(), trial_workers=2, attempt_placement="workers"
    )
    cluster = start_alliance(alliance)
    with write_continuously(cluster, allows_refusals=True) as wait_for_writes:
        primary = wait_until_in_sync(cluster)
        wait_for_direct_connections(cluster, primary)

        cluster.kill_node(primary)

        wait_for_writes()
        cluster.start_node(primary, wait=False)
        wait_for_worker_attempts(cluster, wait_until_in_sync(cluster))
