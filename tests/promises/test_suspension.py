"""Real processes of the chain a - d - e, in which e is suspendable from the items and a is the controller."""

import psycopg
import pytest

from tests.support.alliances import WITH_MYSQL_PARTNER, AllianceBuilder, create_item_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import REPLICAS, find_primary, wait_until_in_sync
from tests.verification.history.item_history import ItemHistory

ABSENT_MEMBERS = "SELECT name, reason FROM dejima_absent_member"
TOTAL = "SELECT sum(value) FROM item"
FARE_SCHEMA = """CREATE TABLE zone (id INTEGER PRIMARY KEY, value BIGINT UNIQUE);
CREATE TABLE fare (id INTEGER PRIMARY KEY, value BIGINT REFERENCES zone (id));
INSERT INTO zone VALUES (1, 1), (2, 2), (3, 3); INSERT INTO fare SELECT id, id FROM zone;"""


def create_alliance(**settings):
    alliance = create_item_alliance("ad", "de", **settings)
    for name in "de":
        alliance.schemas[name] += "CREATE TABLE ride (id INTEGER PRIMARY KEY, value BIGINT);"
    alliance.schemas["e"] += "CREATE TABLE note (id INTEGER PRIMARY KEY);"
    alliance.add_group("de", dict.fromkeys("de", "SELECT id, value FROM ride"), table="ride")
    alliance.document["groups"]["de"]["tables"]["item"]["suspendable"] = ["e"]
    alliance.document["suspension"] = {"controller": "a", "timeout_seconds": 1}
    return alliance


def wait_until_active(cluster):
    """The member has then also registered its neighbors, which its suspension requires."""
    result = run_command("member", "resume", cluster.directory, "e")
    assert result.returncode == 0, result.stderr
    wait_until(lambda: not cluster.get_status("d")["suspended_members"])


def wait_until_suspended(cluster):
    wait_until(lambda: cluster.query_rows("d", ABSENT_MEMBERS) == [("e", "suspended")])


def suspend_member(cluster):
    result = run_command("member", "suspend", cluster.directory, "e")
    assert (result.returncode, result.stdout) == (0, "e is suspended.\n"), result.stderr
    wait_until_suspended(cluster)


@WITH_MYSQL_PARTNER
def test_member_in_maintenance_serves_its_last_state_and_then_catches_up(start_alliance):
    cluster = start_alliance(create_alliance())
    suspend_member(cluster)
    cluster.commit_when_available("a", "UPDATE item SET value = 5", "DELETE FROM item WHERE id = 1")
    with psycopg.connect(cluster.manifest.peers["d"].sql_url) as connection:
        connection.execute("INSERT INTO item VALUES (11, 1)")
    for origin, sql in (("d", "INSERT INTO ride VALUES (1, 0)"), ("e", "UPDATE item SET value = 1")):
        assert cluster.submit_transaction(origin, sql)["error"]["code"] == "member_suspended"

    cluster.stop_node("e")
    cluster.start_node("e")
    cluster.commit_when_available("e", "INSERT INTO note VALUES (1)")
    assert cluster.query_rows("e", TOTAL) == [(0,)]
    assert cluster.send_request("e", "GET", "/health").is_success
    for name in "de":
        assert 'dejima_member_suspended{member="e"} 1.0' in cluster.send_request(name, "GET", "/metrics").text
    assert "maintenance" in run_command("status", cluster.directory).stdout
    assert "de_item is not verified at the suspended e" in run_command("verify", cluster.directory).stdout

    wait_until_active(cluster)
    assert cluster.query_rows("e", TOTAL) == [(46,)]
    assert 'dejima_member_suspended{member="e"} 0.0' in cluster.send_request("d", "GET", "/metrics").text
    cluster.commit_when_available("d", "INSERT INTO ride VALUES (1, 0)")
    cluster.assert_copies_equal()


@WITH_MYSQL_PARTNER
def test_history_across_a_kill_and_a_rejected_catch_up(start_alliance):
    alliance = create_alliance()
    rule = {"when": "new.id = 99", "message": "99 is reserved"}
    alliance.get_share("e", "de")["reject"] = [rule]
    cluster = start_alliance(alliance)
    suspend_member(cluster)
    wait_until_active(cluster)
    history = ItemHistory(cluster, suspendable_members="e")

    def commit_when_available(sql):
        wait_until(lambda: history.submit_transaction("a", sql) == "committed")

    with history.run_load("ad", "ade"):
        cluster.kill_node("e")
        wait_until_suspended(cluster)
        commit_when_available("INSERT INTO item VALUES (99, 0)")
        cluster.start_node("e")
        result = wait_until(
            lambda: "99 is reserved" in (text := cluster.get_status("e")["suspension"]) and text
        )
        assert "key [99]" in result
        assert run_command("member", "resume", cluster.directory, "e", "--timeout", "0").returncode == 3
        commit_when_available("DELETE FROM item WHERE id = 99")
        wait_until_active(cluster)
    assert history.evidence_counts["missed_writes"] > 0
    cluster.assert_copies_equal()


def test_standby_of_the_controller_resumes_the_member(start_alliance):
    alliance = create_alliance(unreachable_timeout_ms=2000, seal_timeout_ms=500)
    alliance.document["peers"]["a"]["standby_count"] = 2
    cluster = start_alliance(alliance)
    suspend_member(cluster)
    cluster.commit_when_available("d", "UPDATE item SET value = 1")

    cluster.kill_node(primary := wait_until_in_sync(cluster))
    find_primary(cluster, [name for name in REPLICAS if name != primary])
    wait_until_active(cluster)
    assert cluster.query_rows("e", TOTAL) == [(10,)]

    cluster.kill_node("e")
    wait_until_suspended(cluster)
    cluster.commit_when_available("d", "UPDATE item SET value = 2")


@pytest.mark.parametrize("postgresql_peers", [(), ("d", "e")], ids=["sqlite", "postgresql"], indirect=True)
def test_net_changes_satisfy_foreign_keys_and_unique_constraints(start_alliance):
    alliance = AllianceBuilder().add_peer("d", FARE_SCHEMA).add_peer("e", FARE_SCHEMA)
    for table in ("fare", "zone"):
        alliance.add_group("de", dict.fromkeys("de", f"SELECT id, value FROM {table}"), table=table)
        alliance.document["groups"]["de"]["tables"][table]["suspendable"] = ["e"]
    alliance.document["suspension"] = {"controller": "d"}
    cluster = start_alliance(alliance)
    for name, message in ("d", "no table in effect lists d as suspendable"), ("x", "has no peer 'x'"):
        result = run_command("member", "suspend", cluster.directory, name)
        assert (result.returncode, message in result.stderr) == (1, True), result.stderr

    suspend_member(cluster)
    for sql in (
        "INSERT INTO zone VALUES (4, 4)",
        "UPDATE fare SET value = 4 WHERE id = 3",
        "DELETE FROM zone WHERE id = 3",
        *(f"UPDATE zone SET value = {value} WHERE id = {key}" for key, value in ((1, 9), (2, 1), (1, 2))),
    ):
        cluster.commit_when_available("d", sql)
    wait_until_active(cluster)
    assert cluster.query_rows("e", "SELECT * FROM zone ORDER BY id") == [(1, 2), (2, 1), (4, 4)]
    cluster.assert_copies_equal()


def test_source_that_has_stopped_its_group_supplies_the_catch_up_after_its_repair(start_alliance):
    """The switch that starts the group again waits for the resumption."""
    alliance = create_item_alliance("def")
    alliance.document["groups"]["def"]["tables"]["item"]["suspendable"] = ["e", "f"]
    alliance.document["suspension"] = {"controller": "d", "timeout_seconds": 60}
    cluster = start_alliance(alliance)
    suspend_member(cluster)
    cluster.commit_when_available("d", "UPDATE item SET value = 1")
    cluster.corrupt_database("d", "UPDATE item SET value = 5 WHERE id = 7")
    wait_until(lambda: any(entry["event"] == "copies_differ" for entry in cluster.read_log("d")))

    assert run_command("member", "resume", cluster.directory, "e", "--timeout", "1").returncode == 3
    cluster.corrupt_database("d", "UPDATE item SET value = 1 WHERE id = 7")
    result = run_command("reconfigure", cluster.directory, "--timeout", "60")
    assert result.returncode == 0, result.stdout + result.stderr

    assert cluster.query_rows("e", TOTAL) == [(10,)]
    cluster.commit_when_available("e", "UPDATE item SET value = 2")
    cluster.assert_copies_equal()
