"""A change of shared rows that no guard can refuse is found without an operator, and stops its group."""

import time
from contextlib import suppress
from pathlib import Path

import httpx
import pytest

from dejima.server.verification.responder import SILENCE_TIMEOUT_SECONDS
from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command, wait_until

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
PARTITIONED_SCHEMA = """CREATE TABLE item (id int PRIMARY KEY, value bigint) PARTITION BY LIST (id);
CREATE TABLE item_7 PARTITION OF item FOR VALUES IN (7); CREATE TABLE others PARTITION OF item DEFAULT;
INSERT INTO item SELECT generate_series(1, 10), 0; CREATE TABLE note (id int)"""


def wait_until_stopped(cluster, peer):
    wait_until(lambda: any(entry["event"] == "copies_differ" for entry in cluster.read_log(peer)))
    wait_until(lambda: "(id=7)" in cluster.get_status(peer)["groups"]["ab"])
    for origin in "ab":
        assert cluster.submit_transaction(origin, INCREMENT)["error"]["code"] == "group_not_started"


def test_write_without_triggers_stops_the_group_until_it_is_undone(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.corrupt_database("b", "UPDATE item SET value = 5 WHERE id = 7")
    wait_until_stopped(cluster, "b")

    cluster.corrupt_database("b", "UPDATE item SET value = 0 WHERE id = 7")
    assert run_command("reconfigure", cluster.directory).returncode == 0
    cluster.commit_when_available("a", INCREMENT)


def test_own_migration_starts_no_comparison(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    version_file = Path(cluster.manifest.peers["a"].data_directory, "verified")
    version, verified_time = version_file.read_text(), version_file.stat().st_mtime
    (cluster.directory / "peers/a/migration.sql").write_text("ALTER TABLE item ADD note")
    assert run_command("reconfigure", cluster.directory).returncode == 0
    wait_until(lambda: version_file.read_text() != version)
    cluster.commit_transaction("a", INCREMENT)
    assert version_file.stat().st_mtime == pytest.approx(verified_time, abs=0.01)


def test_group_commits_nothing_on_copies_that_differ_after_a_write_to_a_stopped_peers_file(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.stop_node("a")
    cluster.corrupt_database("a", "DELETE FROM item WHERE id = 7")
    cluster.start_node("a", wait=False)

    def is_difference_reported():
        with suppress(httpx.TransportError):
            assert all(
                cluster.submit_transaction(origin, INCREMENT)["status"] != "committed" for origin in "ba"
            )
            return "(id=7)" in cluster.get_status("a")["groups"]["ab"]

    wait_until(is_difference_reported)

    assert cluster.query_all_peers("SELECT value FROM item WHERE id = 1") == {"a": [(0,)], "b": [(0,)]}


def test_restart_awaits_a_comparison_only_if_the_file_has_changed(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.commit_transaction("a", INCREMENT)
    cluster.stop_node("b")
    cluster.stop_node("a")
    cluster.start_node("a")
    cluster.stop_node("a")
    cluster.corrupt_database("a", "VACUUM")

    cluster.start_node("a", wait=False)
    wait_until(Path(cluster.manifest.peers["a"].data_directory, "ready").exists)
    assert "comparing the copies" in cluster.get_status("a")["groups"]["ab"]
    cluster.start_node("b")

    cluster.commit_when_available("b", INCREMENT)


def test_restart_finds_a_write_to_the_file_of_a_killed_peer(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", verify_interval_seconds=3))
    cluster.kill_node("b")
    cluster.corrupt_database("b", "DELETE FROM item WHERE id = 7")
    cluster.start_node("b", wait=False)
    wait_until_stopped(cluster, "b")


def test_periodic_comparison_finds_a_change_without_a_commit(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", verify_interval_seconds=3))
    cluster.commit_transaction("a", f"UPDATE item SET value = {int.from_bytes(b'original')} WHERE id = 7")
    cluster.stop_node("a")  # This checkpoints the row.
    directory = Path(cluster.manifest.peers["a"].data_directory)
    verified_time = (directory / "verified").stat().st_mtime
    cluster.start_node("a")
    wait_until(lambda: (directory / "verified").stat().st_mtime > verified_time)

    with (directory / "database.db").open("r+b") as file:
        contents = file.read().replace(b"original", b"replaced")
        file.seek(0)
        file.write(contents)

    wait_until_stopped(cluster, "a")


def test_partition_dropped_at_a_stopped_peer_stops_the_group_until_it_is_resynchronized(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["database"], alliance.schemas["b"] = "postgresql", PARTITIONED_SCHEMA
    cluster = start_alliance(alliance)
    cluster.stop_node("b")
    with cluster.connect_database("b") as connection:
        connection.execute("DROP TABLE item_7")
    cluster.start_node("b", wait=False)
    wait_until_stopped(cluster, "b")
    cluster.commit_transaction("b", "INSERT INTO note VALUES (1)")

    cluster.stop_node("b")
    assert run_command("peer", "resynchronize", cluster.directory, "b").stdout.startswith("Start b")
    cluster.start_node("b")
    cluster.commit_when_available("a", INCREMENT)
    assert cluster.query_rows("b", "SELECT count(*) FROM item, note") == [(10,)]


def test_killed_postgresql_peer_awaits_a_comparison_only_after_direct_ddl(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["database"], alliance.schemas["b"] = "postgresql", PARTITIONED_SCHEMA
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", INCREMENT)
    cluster.stop_node("a")  # No comparison can end without it.
    cluster.kill_node("b")
    cluster.start_node("b")
    assert "comparing the copies" not in cluster.get_status("b")["groups"]["ab"]
    cluster.kill_node("b")
    with cluster.connect_database("b") as connection:
        connection.execute("DROP TABLE item_7")

    cluster.start_node("b", wait=False)

    def is_comparison_required():
        with suppress(httpx.TransportError):
            return "comparing the copies" in cluster.get_status("b")["groups"]["ab"]

    wait_until(is_comparison_required)
    cluster.start_node("a", wait=False)
    wait_until_stopped(cluster, "b")


def test_group_resumes_after_its_required_comparison_has_timed_out(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.stop_node("b")
    cluster.stop_node("a")
    cluster.corrupt_database("a", "VACUUM")
    cluster.start_node("a", wait=False)
    wait_until(Path(cluster.manifest.peers["a"].data_directory, "ready").exists)
    time.sleep(SILENCE_TIMEOUT_SECONDS + 3)
    assert "comparing the copies" in cluster.get_status("a")["groups"]["ab"]

    cluster.start_node("b")

    cluster.commit_when_available("b", INCREMENT)


@pytest.mark.parametrize(
    "sql",
    [
        "CREATE OR REPLACE VIEW inner_item AS SELECT id, value FROM item WHERE id <> 7",
        "ALTER TABLE item RENAME value TO old_value; ALTER TABLE item RENAME other TO value;"
        "ALTER TABLE item RENAME old_value TO other",
    ],
    ids=["replaced_view", "exchanged_columns"],
)
def test_offline_change_of_what_a_share_reads_stops_the_group(start_alliance, sql):
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["database"] = "postgresql"
    alliance.schemas["b"] = """CREATE TABLE item (id int PRIMARY KEY, value bigint, other bigint);
        INSERT INTO item SELECT id, 0, (id = 7)::int FROM generate_series(1, 10) AS id;
        CREATE VIEW inner_item AS SELECT id, value FROM item; CREATE VIEW outer_item AS TABLE inner_item"""
    if "VIEW" in sql:
        alliance.get_share("b", "ab")["view"] = "SELECT id, value FROM outer_item"
    cluster = start_alliance(alliance)
    cluster.stop_node("b")
    with cluster.connect_database("b") as connection:
        connection.execute(sql)

    cluster.start_node("b", wait=False)

    wait_until_stopped(cluster, "b")
