"""What `reconfigure` and `status` report is true, and a reload has no effect beyond its files."""

import os
import signal
from pathlib import Path

import pytest

from dejima.tools.cluster import start_nodes, stop_cluster
from tests.operations.test_reconfigure import INCREMENT, wait_until_serving
from tests.support.alliances import ON_MIXED_DATABASES, create_item_alliance, create_note_alliance
from tests.support.clusters import RunningCluster, run_command, wait_until

NOTE_COLUMNS = {"id": "integer", "body": "text"}


def test_new_column_order_takes_effect_in_a_switch(start_alliance):
    cluster = start_alliance(alliance := create_item_alliance("ab"))
    cluster.commit_transaction("a", "UPDATE item SET value = 5")
    alliance.document["groups"]["ab"]["tables"]["item"]["columns"] = {"value": "integer", "id": "integer"}

    assert run_command("reconfigure", alliance.write_directory(cluster.directory)).returncode == 0

    assert cluster.query_rows("b", "SELECT * FROM ab_item WHERE id = 1") == [(5, 1)]


def test_status_names_a_group_that_another_member_has_stopped(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", verify_interval_seconds=1))
    cluster.stop_node("a")
    cluster.corrupt_database("a", INCREMENT)
    cluster.start_node("a", wait=False)
    wait_until(lambda: any(entry["event"] == "copies_differ" for entry in cluster.read_log("a")))

    wait_until(lambda: all(cluster.get_status(name)["groups"]["ab"] for name in "ab"), 20)


def test_refusal_of_a_signal_does_not_keep_the_rows_that_it_quotes(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    cluster.commit_transaction("a", "UPDATE item SET value = 987654")
    (cluster.get_private_directory("a") / "migration.sql").write_text("UPDATE item SET value = 0")
    report_file = Path(cluster.manifest.peers["a"].data_directory, "reloaded")

    assert cluster.reload_node("a") == "reload_failed"

    wait_until(lambda: report_file.exists() and "987654" not in report_file.read_text(), 20)


@pytest.fixture
def mismatched_cluster(tmp_path, request):
    """Peers a and b have started for the first time, with differing copies."""
    alliance = create_item_alliance("ab")
    alliance.schemas["b"] += f"{INCREMENT};"
    request.addfinalizer(lambda: stop_cluster(tmp_path))
    start_nodes(alliance.write_directory(tmp_path), None)
    cluster = RunningCluster(tmp_path)
    for name in "ab":
        wait_until_serving(cluster, name)
        wait_until(lambda name=name: cluster.get_status(name)["mismatched_groups"])
    return cluster


def test_signal_does_not_open_a_group_with_differing_copies_for_writes(mismatched_cluster):
    os.kill(mismatched_cluster.manifest.peers["a"].pid, signal.SIGHUP)
    wait_until(Path(mismatched_cluster.manifest.peers["a"].data_directory, "reloaded").exists)

    assert mismatched_cluster.submit_transaction("a", INCREMENT)["status"] == "unavailable"


def test_new_token_does_not_open_a_group_with_differing_copies_for_writes(mismatched_cluster):
    run_command("token", "create", mismatched_cluster.directory, "b")

    run_command("reconfigure", mismatched_cluster.directory)

    for name in "ab":
        assert mismatched_cluster.submit_transaction(name, INCREMENT)["status"] == "unavailable"


@ON_MIXED_DATABASES
def test_open_write_of_a_direct_connection_does_not_stop_a_reconfigured_peer(
    start_alliance, postgresql_peers
):
    alliance = create_note_alliance("ab", managed_tables="shared")
    alliance.schemas["a"] += "CREATE TABLE cache (id INTEGER PRIMARY KEY);"
    alliance.schemas["b"] += "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);"
    cluster = start_alliance(alliance)
    alliance.add_group("notes", dict.fromkeys("ab", "SELECT id, body FROM note"), columns=NOTE_COLUMNS)

    def reconfigure_during_write(sql):
        with cluster.connect_database("a") as connection:
            connection.execute("BEGIN")
            connection.execute(sql).fetchall()
            process = run_command("reconfigure", alliance.write_directory(cluster.directory), "--timeout", 60)
            assert (process.returncode, "open transaction" in process.stderr) == (1, True), process
            assert cluster.get_status("a")["state"] == "ready"
            connection.execute("ROLLBACK")
        cluster.commit_when_available("b", INCREMENT)
        assert run_command("reconfigure", cluster.directory).returncode == 0

    reconfigure_during_write("INSERT INTO note VALUES (1, 'direct') RETURNING id")
    cluster.commit_when_available("a", "INSERT INTO note VALUES (1, 'text')")
    assert cluster.query_rows("b", "SELECT body FROM note") == [("text",)]
    if not postgresql_peers:
        return  # On SQLite, the commit of a switch waits for the write lock like any other.

    del (
        alliance.document["groups"]["notes"],
        alliance.peers["a"]["shares"][1],
        alliance.peers["b"]["shares"][1],
    )
    reconfigure_during_write("INSERT INTO cache SELECT id FROM note RETURNING id")
    assert cluster.query_database("a", "DELETE FROM note RETURNING id") == [(1,)]
