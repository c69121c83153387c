"""`peer uninstall` in a deployment, where it sees the files of only one replica."""

import sqlite3
from contextlib import closing

from tests.replication.test_standby_addresses import start_replicated_cluster
from tests.support.clusters import run_command
from tests.support.replicas import REPLICAS, find_primary, wait_until_in_sync

INSERT_NOTE = "INSERT INTO note VALUES (1, 'acknowledged')"


def run_uninstall(cluster, replica, *options):
    return run_command("peer", "uninstall", cluster.directory / replica, "a", *options)


def stop_replicas(cluster, primary):
    for name in sorted(REPLICAS, key=primary.__eq__):
        if cluster.is_running(name):
            cluster.stop_node(name)


def test_uninstall_is_refused_at_a_replaced_primary(start_alliance):
    cluster = start_replicated_cluster(start_alliance)
    former_primary = wait_until_in_sync(cluster)
    cluster.stop_node(former_primary)
    primary = find_primary(cluster, [name for name in REPLICAS if name != former_primary])
    cluster.commit_when_available(primary, INSERT_NOTE)
    stop_replicas(cluster, primary)

    result = run_uninstall(cluster, former_primary)

    assert result.returncode == 1
    assert "was not the last primary" in result.stderr
    result = run_uninstall(cluster, primary)
    assert "Delete the data directory" in result.stdout, result.stderr
    path = cluster.directory / primary / "peers/a/data/database.db"
    with closing(sqlite3.connect(path)) as connection:
        assert connection.execute("DELETE FROM note RETURNING id").fetchall() == [(1,)]


def test_uninstall_without_witnesses_needs_discard_log(start_alliance):
    cluster = start_replicated_cluster(start_alliance)
    primary = wait_until_in_sync(cluster)
    stop_replicas(cluster, primary)
    cluster.stop_all_nodes()

    result = run_uninstall(cluster, primary)

    assert result.returncode == 1
    assert "no majority of recovered witnesses" in result.stderr
    assert "are erased" in run_uninstall(cluster, primary, "--discard-log").stdout
