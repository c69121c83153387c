"""A standby moves to another address while its primary runs."""

import sys

from dejima.tools.manifest import RunDirectory
from dejima.tools.processes import start_process
from tests.support.alliances import create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import allocate_address
from tests.support.replicas import REPLICAS, wait_until_in_sync


def start_replicated_cluster(start_alliance):
    alliance = create_note_alliance("ab")
    alliance.document["settings"]["unreachable_timeout_ms"] = 2000
    cluster = start_alliance(alliance, deployed=True)
    cluster.add_standbys("a", 2)
    return cluster


def test_primary_connects_to_the_reloaded_address_of_a_standby(start_alliance):
    cluster = start_replicated_cluster(start_alliance)
    primary = wait_until_in_sync(cluster)
    index = 1 if primary == REPLICAS[2] else 2
    standby, new_address = REPLICAS[index], allocate_address()
    old_address = cluster.alliance.document["peers"]["a"]["standby_addresses"][index - 1]
    cluster.kill_node(standby)

    for name in REPLICAS:
        file = cluster.directory / name / "alliance.toml"
        file.write_text(file.read_text().replace(old_address, new_address))
        assert name == standby or cluster.reload_node(name) == "credentials_reloaded"
    run_directory = RunDirectory(cluster.directory)
    arguments = ["peer", "run", str(cluster.directory / standby), "a", f"--standby={index}"]
    cluster.manifest.nodes[standby].pid = start_process(
        [sys.executable, "-m", "dejima", *arguments],
        run_directory.get_pid_file(standby),
        run_directory.get_log_file(standby),
    )

    wait_until_in_sync(cluster)


def test_primary_does_not_connect_twice_to_one_standby_after_their_addresses_are_exchanged(start_alliance):
    cluster = start_replicated_cluster(start_alliance)
    primary = wait_until_in_sync(cluster)
    first, second = cluster.alliance.document["peers"]["a"]["standby_addresses"]
    file = cluster.directory / primary / "alliance.toml"
    file.write_text(second.join(part.replace(second, first) for part in file.read_text().split(first)))
    cluster.reload_node(primary)

    def list_failures():
        return [each["cause"] for each in cluster.read_log(primary) if each["event"] == "standby_unavailable"]

    initial_count = len(list_failures())
    standby, address = (REPLICAS[1], first) if primary == REPLICAS[2] else (REPLICAS[2], second)
    cluster.kill_node(standby)
    wait_until(lambda: len(list_failures()) >= initial_count + 2)  # The second follows a reconnection.

    assert all(address in cause for cause in list_failures()[initial_count:][:2])
