"""Backup, restore and resynchronization of a peer that has lost data."""

import json
import re
import shutil
import time
from datetime import datetime
from pathlib import Path

import pytest

from dejima.backends.postgresql.catalog.queries import RESULTS_TABLE
from dejima.errors import DejimaError
from tests.support.alliances import AllianceBuilder, create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command
from tests.support.load import submit_continuously
from tests.support.storage import list_storage_parts

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_NOTES = "SELECT body FROM note ORDER BY id"


def delete_storage(cluster):
    cluster.kill_node("a")
    entry = cluster.manifest.peers["a"]
    for directory in {entry.data_directory, entry.mirror} - {"none"}:
        shutil.rmtree(directory)


def test_online_backup_and_the_log_restore_every_acknowledged_write(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", mirror="none"), deployed=True)
    arguments = [cluster.directory / "a", "a", tmp_path]
    with submit_continuously(cluster, "ab", INCREMENT) as statuses:
        invoke_command("peer", "backup", *arguments)
    outcome = cluster.commit_transaction("a", "INSERT INTO note (body) VALUES ('late')", idempotency_key="k")
    with pytest.raises(DejimaError, match="in use by another process"):
        invoke_command("peer", "restore", *arguments)
    cluster.kill_node("a")
    for file in Path(cluster.manifest.peers["a"].data_directory).glob("database.db*"):
        file.unlink()
    with pytest.raises(DejimaError, match="restore a newer backup"):
        cluster.start_node("a")

    invoke_command("peer", "restore", *arguments)
    cluster.start_node("a")

    assert set(statuses) == {"committed"}
    assert cluster.query_rows("a", "SELECT value FROM item WHERE id = 1") == [(len(statuses),)]
    assert cluster.query_rows("a", SELECT_NOTES) == [("late",)]
    assert cluster.send_request("a", "GET", "/v1/transactions/k").json() == outcome


@pytest.mark.parametrize(
    "peer_keys",
    [{}, {"mirror": "none"}, {"http_workers": 1}],
    ids=["lost mirror", "no mirror", "HTTP worker"],
)
def test_peer_with_only_a_backup_resynchronizes_its_shared_tables(start_alliance, tmp_path, peer_keys):
    cluster = start_alliance(create_note_alliance("ab", "ac", "bc", **peer_keys))
    cluster.commit_transaction("a", INCREMENT, "INSERT INTO note (body) VALUES ('kept')")
    invoke_command("peer", "backup", cluster.directory, "a", tmp_path)
    cluster.commit_transaction("a", INCREMENT, "INSERT INTO note (body) VALUES ('lost')")
    cluster.commit_transaction("b", "DELETE FROM item WHERE id > 2", "INSERT INTO item VALUES (20, 7)")
    delete_storage(cluster)
    invoke_command("peer", "restore", cluster.directory, "a", tmp_path)
    with pytest.raises(DejimaError, match="a is fenced"):
        cluster.start_node("a")
    assert cluster.send_request("a", "POST", "/v1/query", json={"sql": SELECT_NOTES}).status_code == 503
    wait_until(lambda: "fenced" in [entry["event"] for entry in cluster.read_log("a")])
    cluster.stop_node("a")

    output = invoke_command("peer", "resynchronize", cluster.directory, "a")
    cluster.start_node("a")

    assert "private writes of a from position 1 (20" in output
    assert cluster.query_rows("a", "SELECT * FROM item ORDER BY id") == [(1, 2), (2, 0), (20, 7)]
    assert cluster.query_rows("a", SELECT_NOTES) == [("kept",)]
    assert cluster.send_request("a", "GET", "/v1/changes?cursor=2").status_code == 410
    cluster.kill_node("a")
    cluster.start_node("a")
    for peer in "abc":
        cluster.commit_when_available(peer, INCREMENT)
    cluster.assert_copies_equal()


def test_peer_with_an_empty_disk_resynchronizes_only_once_it_is_fenced(start_alliance):
    alliance = create_note_alliance("ab")
    alliance.get_share("a", "ab")["reject"] = [{"when": "new.value < 0", "message": "negative value"}]
    cluster = start_alliance(alliance, deployed=True)
    cluster.commit_transaction("a", "UPDATE item SET value = -1 WHERE id = 2")  # The copy must restore it.
    cluster.commit_transaction(
        "b", "INSERT INTO item SELECT 10000 * a.id + 100 * b.id + c.id, 5 FROM item a, item b, item c"
    )
    cluster.stop_node("a")
    assert "a is not fenced" in cluster.run_peer_command("resynchronize", "a").stderr
    delete_storage(cluster)
    with pytest.raises(DejimaError, match="a is fenced"):
        cluster.start_node("a")
    cluster.stop_node("a")

    assert "from its first start" in cluster.run_peer_command("resynchronize", "a").stdout
    cluster.start_node("a")

    cluster.commit_when_available("a", INCREMENT)
    cluster.kill_node("a")
    shutil.rmtree(cluster.manifest.peers["a"].data_directory)
    cluster.start_node("a")  # From the rebuilt mirror.
    assert cluster.query_rows("a", "SELECT count(*), sum(value) FROM item") == [(1010, 5000)]


@pytest.fixture(scope="module")
def stopped_cluster(start_module_alliance):
    cluster = start_module_alliance(create_note_alliance("ab"))
    cluster.stop_all_nodes()
    return cluster


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"owner": "test/b"}, "belongs to 'test/b', not to 'test/a'"),
        ({"sha256": "0"}, "does not match the sha256"),
        ({"format_version": 2, "owner": 1}, "unsupported format_version=2; this release reads 1"),
        ({"position": None}, "not a complete backup"),
    ],
)
def test_unusable_backup_replaces_nothing(stopped_cluster, tmp_path, changes, expected_message):
    arguments, manifest_file = [stopped_cluster.directory, "a", tmp_path], tmp_path / "backup.json"
    invoke_command("peer", "backup", *arguments)
    manifest_file.write_text(json.dumps(json.loads(manifest_file.read_text()) | changes))

    with pytest.raises(DejimaError, match=expected_message):
        invoke_command("peer", "restore", *arguments)
    with pytest.raises(DejimaError, match="is not empty"):
        invoke_command("peer", "backup", *arguments)
    assert list(stopped_cluster.directory.rglob("*.replaced")) == []


def test_database_of_an_unknown_format_version_is_refused(stopped_cluster):
    stopped_cluster.corrupt_database("b", "UPDATE dejima_format SET version = 99")
    with pytest.raises(DejimaError, match=r"database\.db: unsupported format_version=99"):
        stopped_cluster.start_node("b")


def test_postgresql_peer_without_its_log_resynchronizes(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql", mirror="none"))
    cluster.commit_transaction("a", INCREMENT, "INSERT INTO note VALUES (1, 'kept')")
    delete_storage(cluster)

    assert "from position 1 (20" in invoke_command("peer", "resynchronize", cluster.directory, "a")
    cluster.start_node("a")

    cluster.commit_when_available("b", INCREMENT)
    assert cluster.query_rows("a", "SELECT value, body FROM item JOIN note USING (id)") == [(2, "kept")]
    cluster.assert_copies_equal()


def restore_labeled_items(start_alliance, tmp_path, writes, alliance=None):
    """Stop peer a, fenced and with a backup that precedes the (origin, SQL) pairs of `writes`."""
    alliance = alliance or create_note_alliance("ab", mirror="none")
    alliance.schemas["a"] += """ALTER TABLE item ADD label TEXT; UPDATE item SET label = 'of ' || id;
        CREATE TABLE payment (item_id INTEGER PRIMARY KEY
            REFERENCES item ON UPDATE CASCADE ON DELETE CASCADE);
        INSERT INTO payment SELECT id FROM item;"""
    cluster = start_alliance(alliance)
    parts = list_storage_parts(cluster, "a")
    cluster.stop_node("a")
    backup = parts["database"].save_copy(tmp_path / "backup")
    cluster.start_node("a")
    for origin, sql in writes:
        cluster.commit_when_available(origin, sql)
    cluster.kill_node("a")
    parts["database"].restore_copy(backup)
    parts["log"].restore_copy(None)
    with pytest.raises(DejimaError, match="a is fenced"):
        cluster.start_node("a")
    cluster.stop_node("a")
    return cluster


@pytest.mark.parametrize("postgresql_peers", [(), ("a", "b")], indirect=True)
def test_resynchronization_keeps_the_private_data_of_a_row_whose_key_changed(start_alliance, tmp_path):
    writes = [
        ("b", "UPDATE item SET id = 21, value = 5 WHERE id = 1"),
        ("a", "UPDATE item SET id = 22 WHERE id = 2"),
        ("b", "INSERT INTO item VALUES (30, 0)"),
        ("b", "UPDATE item SET id = 31 WHERE id = 30"),
    ]
    cluster = restore_labeled_items(start_alliance, tmp_path, writes)

    invoke_command("peer", "resynchronize", cluster.directory, "a")
    cluster.start_node("a")

    query = "SELECT id, value, label FROM item JOIN payment ON item_id = id WHERE id < 3 OR id > 10"
    assert sorted(cluster.query_rows("a", query)) == [(21, 5, "of 1"), (22, 0, "of 2")]


@pytest.mark.parametrize("postgresql_peers", [(), ("a", "b")], indirect=True)
def test_resynchronization_keeps_or_saves_all_private_data(start_alliance, tmp_path):
    writes = [
        ("b", "UPDATE item SET id = 21, value = 5 WHERE id = 1"),
        ("a", "UPDATE item SET id = 22 WHERE id = 2"),
        ("b", "DELETE FROM item WHERE id IN (3, 4)"),
        ("b", "INSERT INTO item VALUES (4, 9)"),
    ]
    cluster = restore_labeled_items(start_alliance, tmp_path, writes)
    invoke_command("peer", "resynchronize", cluster.directory, "a")
    with pytest.raises(DejimaError, match=r"key \[4\] here.*--match-keys"):
        cluster.start_node("a")
    cluster.stop_node("a")

    output = invoke_command("peer", "resynchronize", cluster.directory, "a", "--match-keys")
    cluster.start_node("a")

    query = "SELECT id, value, label FROM item WHERE id < 5 OR id > 10 ORDER BY id"
    assert cluster.query_rows("a", query) == [(4, 9, "of 4"), (21, 5, "of 1"), (22, 0, "of 2")]
    path = Path(cluster.manifest.peers["a"].data_directory, "replaced-rows.jsonl")
    assert str(path) in output
    entries = map(json.loads, path.read_text().splitlines())
    assert {entry["table"]: entry["old"] for entry in entries if entry["new"] is None} == {
        "item": {"id": 3, "value": 0, "label": "of 3"},
        "payment": {"item_id": 3},
    }


def wait_until_results_expired(cluster, postgresql_peers=()):
    table = RESULTS_TABLE if "b" in postgresql_peers else "dejima_results"
    wait_until(lambda: cluster.query_database("b", "SELECT id FROM item WHERE id = 21"))
    if "b" not in postgresql_peers:  # SQLite moves the latest results to `table` at the next check.
        sql = "SELECT max(indexed_position) = max(position) FROM dejima_commits"
        wait_until(lambda: cluster.query_database("b", sql) == [(1,)])
    wait_until(lambda: not cluster.query_database("b", f"SELECT 1 FROM {table}"))


@pytest.mark.parametrize("postgresql_peers", [(), ("a",)], indirect=True)
def test_backup_that_is_older_than_the_key_history_needs_match_keys(start_alliance, tmp_path):
    alliance = create_note_alliance("ab", mirror="none")
    alliance.document["settings"]["idempotency_retention_seconds"] = 1
    writes = [("b", "UPDATE item SET id = 21 WHERE id = 1")]
    cluster = restore_labeled_items(start_alliance, tmp_path, writes, alliance)
    wait_until_results_expired(cluster)

    for _ in range(2):
        invoke_command("peer", "resynchronize", cluster.directory, "a")
        with pytest.raises(DejimaError, match=r"no member remembers.*--match-keys"):
            cluster.start_node("a")
        cluster.stop_node("a")
    invoke_command("peer", "resynchronize", cluster.directory, "a", "--match-keys")
    cluster.start_node("a")

    cluster.assert_copies_equal()


@pytest.mark.parametrize("postgresql_peers", [(), ("b",)], indirect=True)
def test_new_database_needs_match_keys_after_a_key_update_has_expired(start_alliance, postgresql_peers):
    alliance = create_note_alliance("ab", mirror="none")
    alliance.document["settings"]["idempotency_retention_seconds"] = 1
    alliance.schemas["a"] += "ALTER TABLE item ADD label TEXT; UPDATE item SET label = 'of ' || id;"
    cluster = start_alliance(alliance)
    cluster.commit_when_available("b", "UPDATE item SET id = 21 WHERE id = 1")
    wait_until_results_expired(cluster, postgresql_peers)
    cluster.kill_node("a")
    for name in "database", "log":
        list_storage_parts(cluster, "a")[name].restore_copy(None)
    with pytest.raises(DejimaError, match="a is fenced"):
        cluster.start_node("a")
    cluster.stop_node("a")

    invoke_command("peer", "resynchronize", cluster.directory, "a")

    with pytest.raises(DejimaError, match=r"no member remembers.*--match-keys"):
        cluster.start_node("a")
    assert cluster.query_database("a", "SELECT id, label FROM item WHERE id IN (1, 21)") == [(1, "of 1")]


def test_time_of_the_last_commit_does_not_advance_while_the_peer_is_fenced(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", mirror="none"))
    start_time = time.time()
    cluster.commit_when_available("a", INCREMENT)
    cluster.stop_node("a")
    end_time = time.time()
    parts = list_storage_parts(cluster, "a")
    backups = {name: parts[name].save_copy(tmp_path / name) for name in ("database", "log")}
    cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT)
    cluster.kill_node("a")
    time.sleep(2)
    for name, backup in backups.items():
        parts[name].restore_copy(backup)
    with pytest.raises(DejimaError, match="a is fenced"):
        cluster.start_node("a")
    cluster.stop_node("a")

    output = invoke_command("peer", "resynchronize", cluster.directory, "a")

    reported_time = datetime.fromisoformat(re.search(r"position \d+ \((.*?)\)", output)[1]).timestamp()
    assert start_time - 1 <= reported_time <= end_time


@pytest.mark.parametrize("postgresql_peers", [(), ("a",)], indirect=True)
def test_resynchronization_repeats_an_update_of_a_private_filter_column(start_alliance, tmp_path):
    schema = "CREATE TABLE item (id INTEGER PRIMARY KEY, value BIGINT, partner TEXT);"
    rows = "INSERT INTO item VALUES (1, 0, 'b'), (2, 0, 'c');"
    alliance = AllianceBuilder().add_peer("a", schema + rows, mirror="none")
    for name in "bc":
        alliance.add_peer(name, f"{schema} {rows} DELETE FROM item WHERE partner <> '{name}';")
        share = {
            "view": f"SELECT id, value FROM item WHERE partner = '{name}'",
            "policy": {"delete": "remove"},
        }
        alliance.add_group(f"a{name}", {"a": share, name: "SELECT id, value FROM item"})
    update = "UPDATE item SET value = 5, partner = CASE partner WHEN 'b' THEN 'c' ELSE 'b' END"
    cluster = restore_labeled_items(start_alliance, tmp_path, [("a", update)], alliance)

    invoke_command("peer", "resynchronize", cluster.directory, "a")
    cluster.start_node("a")

    query = "SELECT id, value, partner, label FROM item JOIN payment ON item_id = id ORDER BY id"
    assert cluster.query_rows("a", query) == [(1, 5, "c", "of 1"), (2, 5, "b", "of 2")]


def test_hazard_38_keys_outlive_the_disk_and_a_key_rotation_but_not_the_secret(start_alliance):
    alliance = create_note_alliance("ab")
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", INCREMENT, idempotency_key="payment")

    def resynchronize_from_nothing(*options):
        delete_storage(cluster)
        with pytest.raises(DejimaError, match="a is fenced"):
            cluster.start_node("a")
        cluster.stop_node("a")
        invoke_command("peer", "resynchronize", cluster.directory, "a", *options)
        cluster.start_node("a")

    cluster.stop_all_nodes()
    alliance.document["peers"]["a"]["generation"] = 2
    alliance.write_directory(cluster.directory)
    cluster.start_all_nodes()
    resynchronize_from_nothing()
    assert cluster.send_request("a", "GET", "/v1/transactions/payment").json()["status"] == "committed"
    assert cluster.commit_when_available("a", INCREMENT, idempotency_key="payment")["results"] == []
    other_write = cluster.submit_transaction("a", "DELETE FROM item", idempotency_key="payment")
    assert other_write["error"]["code"] == "idempotency_key_reused"
    assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 1") == [(1,)]

    [secret_file] = cluster.directory.rglob("*.secret")
    secret_file.unlink()
    with pytest.raises(DejimaError, match="under another secret"):
        resynchronize_from_nothing()
    resynchronize_from_nothing("--lost-secret")
    assert cluster.send_request("a", "GET", "/v1/transactions/payment").status_code == 404
