"""What a member does while a change of its files is refused, or waits for the other members."""

from contextlib import suppress
from itertools import islice

import httpx
import psycopg
import pytest

from dejima.client import Client
from dejima.errors import DejimaError
from tests.operations.test_reconfigure import (
    INCREMENT,
    add_member,
    crash_node,
    install_files,
    wait_until_in_effect,
    wait_until_serving,
)
from tests.support.alliances import ITEM_VIEW, create_item_alliance, create_note_alliance
from tests.support.clusters import run_command, wait_until


def evict_c_with_a_mistake(alliance):
    del alliance.document["peers"]["c"], alliance.peers["c"], alliance.document["groups"]["ac"]
    alliance.peers["a"]["shares"] = [
        alliance.get_share("a", "ab") | {"view": "SELECT id, typo AS value FROM item"}
    ]


def test_refused_files_change_neither_nodes_nor_tokens(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", "ac"), deployed=True)
    evict_c_with_a_mistake(cluster.alliance)
    (cluster.get_private_directory("a") / "write_tokens").write_text("another-token-of-a")
    cluster.write_configuration("a")

    process = run_command("reconfigure", cluster.directory / "a")

    assert (process.returncode, "typo" in process.stderr) == (1, True)
    cluster.commit_transaction("a", INCREMENT)
    assert cluster.query_rows("c", "SELECT sum(value) FROM item") == [(1,)]


def test_refusal_of_one_peer_changes_no_node_of_a_cluster(start_alliance):
    cluster = start_alliance(alliance := create_item_alliance("ab", "ac"))
    evict_c_with_a_mistake(alliance)

    process = run_command("reconfigure", alliance.write_directory(cluster.directory))

    assert (process.returncode, "typo" in process.stderr) == (1, True)
    cluster.commit_transaction("c", INCREMENT)


def test_member_stops_sending_what_its_files_withdraw(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", "ac", "abc"), deployed=True)
    alliance = cluster.alliance

    def get_code(origin, sql):
        outcome = cluster.submit_transaction(origin, sql)
        return outcome["error"]["code"] if "error" in outcome else outcome["status"]

    alliance.get_share("a", "ab")["view"] = f"{ITEM_VIEW} WHERE id < 5"
    install_files(cluster, "a")
    with pytest.raises(DejimaError, match="would differ"):
        wait_until_in_effect(cluster, "a")
    assert get_code("a", INCREMENT) == get_code("a", "DELETE FROM item WHERE id = 9") == "committed"
    assert get_code("a", "UPDATE item SET value = 7 WHERE id = 8") == "share_withdrawn"
    numbers = "WITH RECURSIVE n(i) AS (SELECT 20 UNION SELECT i + 1 FROM n WHERE i < 5000)"
    assert get_code("a", f"{numbers} INSERT INTO item SELECT i, 7 FROM n") == "share_withdrawn"

    alliance.get_share("a", "ab")["view"] = "SELECT id FROM item"
    del alliance.document["groups"]["ab"]["tables"]["item"]["columns"]["value"]
    install_files(cluster, "a")
    assert get_code("a", "INSERT INTO item (id) VALUES (11)") == "committed"
    assert get_code("a", "INSERT INTO item VALUES (12, 7)") == "share_withdrawn"

    del alliance.document["groups"]["ab"], alliance.peers["a"]["shares"][0]
    cluster.write_configuration("a")
    crash_node(cluster, "a")
    wait_until(lambda: get_code("a", "INSERT INTO item (id) VALUES (13)") == "share_withdrawn")
    assert get_code("a", "INSERT INTO note VALUES (1, 'private')") == "committed"
    assert cluster.query_rows("b", "SELECT max(id), sum(value) FROM item") == [(11, 1)]


def test_large_write_that_both_views_share_commits_while_a_change_is_not_in_effect(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    cluster.alliance.get_share("a", "ab")["view"] = f"{ITEM_VIEW} WHERE id <> 5"
    install_files(cluster, "a")
    with pytest.raises(DejimaError, match="would differ"):
        wait_until_in_effect(cluster, "a")

    numbers = "WITH RECURSIVE n(i) AS (SELECT 20 UNION SELECT i + 1 FROM n WHERE i < 5000)"
    cluster.commit_transaction("a", f"{numbers} INSERT INTO item SELECT i, 7 FROM n")


def test_start_with_a_new_migration_sends_no_withdrawn_row(start_alliance):
    cluster = start_alliance(create_note_alliance("ab"), deployed=True)
    cluster.kill_node("a")
    cluster.alliance.get_share("a", "ab")["view"] = f"{ITEM_VIEW} WHERE id < 5"
    cluster.write_configuration("a")
    (cluster.directory / "a/peers/a/migration.sql").write_text("ALTER TABLE note ADD COLUMN size INT")
    cluster.start_node("a", wait=False)

    def is_withdrawn_and_migrated():
        with suppress(httpx.TransportError):
            outcome = cluster.submit_transaction("a", "UPDATE item SET value = value + 1 WHERE id = 8")
            is_withdrawn = outcome.get("error", {}).get("code") == "share_withdrawn"
            return is_withdrawn and "error" not in cluster.submit_transaction("a", "SELECT size FROM note")

    wait_until(is_withdrawn_and_migrated)

    assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 8") == [(0,)]
    cluster.commit_when_available("a", INCREMENT)


def test_start_with_a_refused_migration_sends_no_withdrawn_row(start_alliance):
    cluster = start_alliance(create_note_alliance("ab"), deployed=True)
    cluster.alliance.get_share("a", "ab")["view"] = f"{ITEM_VIEW} WHERE id < 5"
    install_files(cluster, "a")
    with pytest.raises(DejimaError, match="would differ"):
        wait_until_in_effect(cluster, "a")
    (cluster.directory / "a/peers/a/migration.sql").write_text("CREATE INDEX note_index ON note (typo)")
    crash_node(cluster, "a")
    with pytest.raises(DejimaError, match="typo"):
        wait_until_in_effect(cluster, "a")
    cluster.commit_when_available("b", INCREMENT)

    cluster.submit_transaction("a", "UPDATE item SET value = 7 WHERE id = 8")

    assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 8") == [(0,)]


@pytest.mark.parametrize("restores_view", [False, True])
def test_withdrawal_of_a_refused_start_lasts_until_a_reload_succeeds(
    start_alliance, postgresql_url, restores_view
):
    cluster = start_alliance(create_note_alliance("ab", database=postgresql_url), deployed=True)
    share, script_file = cluster.alliance.get_share("a", "ab"), cluster.directory / "a/peers/a/migration.sql"
    share["view"] = f"{ITEM_VIEW} WHERE id < 5"
    cluster.write_configuration("a")
    script_file.write_text("CREATE INDEX note_index ON note (typo)")
    crash_node(cluster, "a")
    with pytest.raises(DejimaError, match="typo"):
        wait_until_in_effect(cluster, "a")
    cluster.commit_when_available("b", INCREMENT)

    def get_code():
        outcome = cluster.submit_transaction("a", "UPDATE item SET value = 7 WHERE id = 8")
        return outcome["error"]["code"] if "error" in outcome else outcome["status"]

    assert cluster.reload_node("a") == "reload_failed"
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        connection.execute("ALTER TABLE note ADD COLUMN size INT")
    assert get_code() == "share_withdrawn"

    script_file.unlink()
    if restores_view:
        share["view"] = ITEM_VIEW
    install_files(cluster, "a")

    cluster.commit_when_available("a", INCREMENT)
    assert get_code() == ("committed" if restores_view else "share_withdrawn")


@pytest.mark.parametrize("is_postgresql", [False, True])
def test_partial_copy_is_never_read(start_alliance, create_postgresql_database, is_postgresql):
    cluster = start_alliance(create_item_alliance("ab"), deployed=True)
    add_member(cluster.alliance, "c", "ab")
    cluster.alliance.schemas[
        "c"
    ] = """CREATE TABLE item (id INTEGER PRIMARY KEY CHECK (id <> 7), value BIGINT);
        CREATE VIEW total AS SELECT count(*) AS row_count FROM item;
        CREATE TABLE note (id INTEGER PRIMARY KEY)"""
    if is_postgresql:
        cluster.alliance.peers["c"]["database"] = create_postgresql_database()
    cluster.provision_node("c")
    install_files(cluster, *cluster.manifest.witnesses, "a", "b")
    cluster.start_node("c", wait=False)
    wait_until_serving(cluster, "c")
    with pytest.raises(DejimaError, match="cannot be copied"):
        wait_until_in_effect(cluster, "c")

    for _ in range(2):
        for sql in ("SELECT * FROM ab_item", 'SELECT * FROM "item"', "SELECT * FROM Total"):
            response = cluster.send_request("c", "POST", "/v1/query", json={"sql": sql})
            assert response.json()["error"]["code"] == "copy_incomplete"
            assert cluster.submit_transaction("c", sql)["error"]["code"] == "copy_incomplete"
            with (
                psycopg.connect(cluster.manifest.peers["c"].sql_url) as connection,
                pytest.raises(psycopg.Error, match="only part"),
            ):
                connection.execute(sql)
        assert cluster.query_rows("c", "SELECT count(*) FROM note") == [(0,)]
        crash_node(cluster, "c")

    with pytest.raises(DejimaError, match="cannot be copied"):  # Else the join could precede the block.
        wait_until_in_effect(cluster, "c")
    cluster.commit_when_available("a", "DELETE FROM item WHERE id = 7")
    with psycopg.connect(cluster.manifest.peers["c"].sql_url, autocommit=True) as connection:
        connection.execute("BEGIN READ ONLY; SELECT count(*) FROM note")
        install_files(cluster, "c")
        wait_until_in_effect(cluster, "c")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("SELECT * FROM total")
    assert cluster.query_rows("c", "SELECT * FROM total") == [(9,)]


@pytest.mark.parametrize("postgresql_peers", [(), ("a",)], indirect=True, ids=["sqlite", "postgresql"])
def test_feed_events_keep_the_columns_of_their_time(start_alliance, postgresql_peers):
    cluster = start_alliance(create_note_alliance("ab"))
    entry, position = cluster.manifest.peers["a"], cluster.get_status("a")["position"]
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'text')")
    script = "ALTER TABLE note DROP COLUMN body; ALTER TABLE note ADD COLUMN size INT"
    (cluster.directory / "peers/a/migration.sql").write_text(script)
    assert run_command("reconfigure", cluster.directory).returncode == 0
    cluster.commit_transaction("a", "INSERT INTO note VALUES (2, 5)")

    with Client(entry.http_url, entry.token) as client:
        rows = [commit.changes[0].new for commit in islice(client.stream_changes(position), 2)]
    assert rows == [{"id": 1, "body": "text"}, {"id": 2, "size": 5}]
