"""Bookings go on while a fleet is stopped or evicted. App a books at d, whose fleets are f and g."""

import shutil
import time
from pathlib import Path

import psycopg
import pytest

from dejima.errors import DejimaError
from dejima.server.service import MAX_PROBE_WAIT_SECONDS, PROBE_INTERVAL_SECONDS
from tests.support.alliances import WITH_MYSQL_PARTNER, AllianceBuilder, create_item_alliance
from tests.support.clusters import run_command, wait_until

RIDES = "CREATE TABLE ride (id INTEGER PRIMARY KEY, value BIGINT);"
ABSENT_MEMBERS = "SELECT name, reason FROM dejima_absent_member"
CLAIM = """UPDATE vehicle SET value = new.id
WHERE id = (SELECT id FROM vehicle WHERE zone = new.value AND value IS NULL {})"""
ANY_VEHICLE = "LIMIT 1 FOR UPDATE SKIP LOCKED"
FIRST_VEHICLE = "ORDER BY id LIMIT 1"
FIRST_PRESENT_VEHICLE = f"AND fleet NOT IN (SELECT name FROM dejima_absent_member) {FIRST_VEHICLE}"
VEHICLE_IDS = {"f": range(1, 201), "g": range(201, 204)}


def create_vehicles(fleets):
    rows = ", ".join(f"({n}, NULL, 0, '{fleet}')" for fleet in fleets for n in VEHICLE_IDS[fleet])
    return f"""CREATE TABLE vehicle (id INTEGER PRIMARY KEY, value BIGINT, zone BIGINT, fleet TEXT);
    CREATE INDEX vehicle_zone ON vehicle (zone, id) WHERE value IS NULL;
    CREATE UNIQUE INDEX vehicle_value ON vehicle (value); INSERT INTO vehicle VALUES {rows};"""


def create_alliance(clause):
    alliance = AllianceBuilder().add_peer("a", RIDES).add_peer("d", RIDES + create_vehicles("fg"))
    insert = "INSERT INTO ride VALUES (new.id, new.value)"
    rides = {"view": "SELECT id, value FROM ride", "on_insert": f"{CLAIM.format(clause)}; {insert}"}
    condition = "old.id IS NULL AND NOT EXISTS (SELECT 1 FROM vehicle WHERE value = new.id)"
    rides["reject"] = [{"when": condition, "message": "no vehicle is free"}]
    alliance.add_group("ad", {"a": rides["view"], "d": rides})
    for fleet in "fg":
        share = {"view": f"SELECT id, value FROM vehicle WHERE fleet = '{fleet}'", "on_insert": "reject"}
        alliance.add_peer(fleet, create_vehicles(fleet))
        alliance.add_group(f"d{fleet}", {"d": share, fleet: share})
    return alliance


def book_ride(cluster, ride_id):
    return cluster.submit_transaction("a", f"INSERT INTO ride VALUES ({ride_id}, 0)")


def list_booked_fleets(cluster):
    rows = cluster.query_rows("d", "SELECT fleet FROM vehicle WHERE value > 0 ORDER BY value")
    return [fleet for (fleet,) in rows]


@WITH_MYSQL_PARTNER
@pytest.mark.parametrize("clause", [ANY_VEHICLE, FIRST_PRESENT_VEHICLE], ids=["skip_locked", "ordered"])
def test_bookings_avoid_a_stopped_fleet(start_alliance, clause):
    cluster = start_alliance(create_alliance(clause))
    assert cluster.query_rows("a", ABSENT_MEMBERS) == []
    cluster.kill_node("f")
    assert book_ride(cluster, 1)["status"] == "committed"
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        connection.execute("INSERT INTO ride VALUES (2, 0)")
    assert book_ride(cluster, 3)["status"] == "committed"
    assert list_booked_fleets(cluster) == ["g"] * 3
    assert book_ride(cluster, 4)["status"] == ("unavailable" if clause == ANY_VEHICLE else "rejected")

    wait_until(lambda: cluster.query_database("d", ABSENT_MEMBERS) == [("f", "unreachable")])
    with psycopg.connect(cluster.manifest.peers["d"].sql_url) as connection:
        assert connection.execute(ABSENT_MEMBERS).fetchall() == [("f", "unreachable")]
        connection.execute(f"DELETE FROM ride WHERE id = (SELECT -count(*) FROM ({ABSENT_MEMBERS}) AS m)")
        connection.commit()
        with pytest.raises(psycopg.Error):
            connection.execute("DELETE FROM dejima_absent_member")
    assert cluster.submit_transaction("d", "DELETE FROM dejima_absent_member")["status"] == "invalid"

    cluster.start_node("f")
    wait_until(lambda: cluster.query_rows("d", ABSENT_MEMBERS) == [])
    assert book_ride(cluster, 5)["status"] == "committed"
    assert list_booked_fleets(cluster)[-1] == "f"
    cluster.assert_copies_equal()


@pytest.mark.parametrize("clause", [ANY_VEHICLE, FIRST_VEHICLE, FIRST_PRESENT_VEHICLE], ids=range(3))
def test_check_names_an_ordered_claim_that_ignores_absent_members(tmp_path, clause):
    result = run_command("check", create_alliance(clause).write_directory(tmp_path))
    assert result.returncode == 0, result.stdout + result.stderr
    assert ("dejima_absent_member" in result.stdout + result.stderr) == (clause == FIRST_VEHICLE)


def test_check_refuses_a_view_of_absent_members(tmp_path):
    alliance = create_alliance(ANY_VEHICLE)
    alliance.get_share("d", "df")["view"] += " AND fleet NOT IN (SELECT name FROM dejima_absent_member)"
    result = run_command("check", alliance.write_directory(tmp_path))
    assert result.returncode == 1
    assert "the view reads dejima_absent_member" in result.stdout + result.stderr


def evict_member(cluster, alliance, name):
    groups = {key for key, group in alliance.document["groups"].items() if name in group["members"]}
    del alliance.document["peers"][name], alliance.peers[name]
    for group in groups:
        del alliance.document["groups"][group]
    for peer in alliance.peers.values():
        peer["shares"] = [share for share in peer["shares"] if share["group"] not in groups]
    result = run_command("reconfigure", alliance.write_directory(cluster.directory))
    assert result.returncode == 0, result.stdout + result.stderr


@WITH_MYSQL_PARTNER
def test_vehicle_of_an_evicted_fleet_is_not_booked_until_it_is_released(start_alliance):
    cluster = start_alliance(alliance := create_alliance(ANY_VEHICLE))
    cluster.kill_node("f")
    evict_member(cluster, alliance, "f")
    assert [book_ride(cluster, ride_id)["status"] for ride_id in (1, 2, 3)] == ["committed"] * 3
    assert book_ride(cluster, 4)["error"]["code"] == "member_evicted"
    assert list_booked_fleets(cluster) == ["g"] * 3
    assert cluster.query_rows("d", ABSENT_MEMBERS) == [("f", "evicted")]
    status = run_command("status", cluster.directory)
    assert (status.returncode, "dejima group release" in status.stdout) == (0, True), status.stdout

    migration_file = cluster.directory / "peers/d/migration.sql"
    migration_file.write_text("DELETE FROM vehicle WHERE fleet = 'f'")
    assert "dejima group release" in run_command("reconfigure", cluster.directory).stderr
    migration_file.unlink()
    assert run_command("reconfigure", cluster.directory).returncode == 0

    assert (
        "the groups that have some are: df"
        in run_command("group", "release", cluster.directory, "d", "dg").stderr
    )
    cluster.commit_transaction("d", "DELETE FROM vehicle WHERE id < 200")
    assert run_command("group", "release", cluster.directory, "d", "df").returncode == 0
    assert book_ride(cluster, 4)["status"] == "committed"
    wait_until(lambda: cluster.query_rows("d", ABSENT_MEMBERS) == [])
    cluster.assert_copies_equal()


def test_first_status_after_a_silence_names_the_member(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.pause_node("b")
    time.sleep(PROBE_INTERVAL_SECONDS)
    deadline = time.monotonic() + MAX_PROBE_WAIT_SECONDS  # A starved peer counts no ticks until then.
    assert "b" in cluster.get_status("a")["silent_nodes"] or time.monotonic() > deadline
    wait_until(lambda: cluster.get_status("a")["silent_nodes"] == ["b"])
    assert 'dejima_node_reachable{node="b"} 0.0' in cluster.send_request("a", "GET", "/metrics").text
    cluster.resume_node("b")
    wait_until(lambda: not cluster.get_status("a")["silent_nodes"])


@pytest.mark.parametrize("remedy", ["resynchronize", "evict"])
def test_status_lists_a_pending_write_until_its_fenced_member_is_dealt_with(start_alliance, remedy):
    alliance = create_item_alliance("ab", "ac")
    alliance.peers["c"]["mirror"] = "none"
    cluster = start_alliance(alliance)
    cluster.commit_transaction("c", "UPDATE item SET value = 1")

    def submit_write(timeout_ms=500):
        sql = "UPDATE item SET value = value + 1 WHERE id = 1"
        return cluster.submit_transaction("a", sql, idempotency_key="key", timeout_ms=timeout_ms)["status"]

    for witness in cluster.manifest.witnesses:
        cluster.pause_node(witness)
    wait_until(lambda: submit_write() == "pending")
    cluster.kill_node("c")
    for witness in cluster.manifest.witnesses:
        cluster.resume_node(witness)
    entry = cluster.manifest.peers["c"]
    shutil.rmtree(entry.data_directory)
    for file in (path := Path(entry.database_url.removeprefix("sqlite:///"))).parent.glob(f"{path.name}*"):
        file.unlink()
    with pytest.raises(DejimaError, match="c is fenced"):
        cluster.start_node("c")

    wait_until(
        lambda: [each["awaited_members"] for each in cluster.get_status("a")["pending_commits"]] == [["c"]]
    )
    assert submit_write() == "pending"
    assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 1") == [(2,)]
    assert "because c has not confirmed them" in run_command("status", cluster.directory).stdout
    assert "dejima_pending_commits 1.0" in cluster.send_request("a", "GET", "/metrics").text

    cluster.stop_node("c")
    if remedy == "evict":
        evict_member(cluster, alliance, "c")
    else:
        assert run_command("peer", "resynchronize", cluster.directory, "c").returncode == 0
        cluster.start_node("c")
    wait_until(lambda: submit_write() == "committed")
    assert cluster.get_status("a")["pending_commits"] == []
    assert cluster.query_rows("a", "SELECT value FROM item WHERE id = 1") == [(2,)]
    cluster.assert_copies_equal()
