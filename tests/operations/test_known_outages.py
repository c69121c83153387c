"""Known bugs that show on real processes while a node is down, or after it was."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result, pause_witnesses
from tests.support.alliances import create_item_alliance, create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import allocate_address

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the comparison runs beside the writes")
def test_group_commits_nothing_on_copies_that_differ_after_a_write_with_disabled_triggers(start_alliance):
    for _ in range(5):  # A comparison that happens to precede one write must not pass the test.
        cluster = start_alliance(create_item_alliance("ab"))

        cluster.corrupt_database("b", "DELETE FROM item WHERE id = 7")

        assert cluster.submit_transaction("a", INCREMENT)["status"] != "committed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the comparison starts 60 s after the restart")
def test_group_commits_nothing_on_copies_that_differ_after_a_write_at_a_killed_peer(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.kill_node("b")

    cluster.corrupt_database("b", "DELETE FROM item WHERE id = 7")
    cluster.start_node("b")

    def has_detected_difference():
        assert cluster.submit_transaction("a", INCREMENT)["status"] != "committed"
        return any(entry["event"] == "copies_differ" for entry in cluster.read_log("b"))

    wait_until(has_detected_difference)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every write needs the mirror")
def test_local_write_commits_while_the_mirror_process_is_down(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", mirror=allocate_address()))

    cluster.kill_node("a.mirror")

    outcome = cluster.submit_transaction("a", "INSERT INTO note VALUES (1, '')", timeout_ms=2000)
    assert outcome["status"] == "committed"


@pytest.mark.xfail(
    strict=True, raises=psycopg.errors.LockNotAvailable, reason="only the peer resolves its prepared commits"
)
def test_decided_mixed_transaction_keeps_no_row_lock_while_its_peer_is_down(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["a"].update(database="postgresql", exempt_tables=["cache"])
    alliance.schemas["a"] += "CREATE TABLE cache (hit_count int); INSERT INTO cache VALUES (0);"
    cluster = start_alliance(alliance)
    connection = psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True)
    with connection, ThreadPoolExecutor() as pool, pause_witnesses(cluster):
        pool.submit(get_result, connection, f"UPDATE cache SET hit_count = 1; {INCREMENT}")
        wait_until(lambda: cluster.query_database("a", "TABLE pg_prepared_xacts"))
        cluster.kill_node("a")
    wait_until(lambda: not cluster.get_status("b")["undecided_attempts"])
    expected_rows = cluster.query_rows("b", "SELECT value FROM item WHERE id = 1")

    with cluster.connect_database("a") as direct:
        direct.execute("SET lock_timeout = '1s'")
        assert direct.execute("SELECT hit_count FROM cache FOR UPDATE").fetchall() == expected_rows
