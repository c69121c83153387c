"""Losses that remain, because no surviving file has the rows. See journal/bugs/losses-without-a-copy.md."""

import psycopg
import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.replicas import create_replicated_alliance, find_primary, wait_until_in_sync
from tests.support.storage import list_storage_parts

INSERT_NOTE = "INSERT INTO note VALUES (1, 'acknowledged')"


def try_start(cluster):
    """Return why peer a does not start, or ""."""
    try:
        cluster.start_node("a")
    except DejimaError as error:
        return str(error)
    return ""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the log has no unmanaged rows")
def test_restore_replays_both_halves_of_a_mixed_transaction(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", database="postgresql", exempt_tables=["note"]))
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    with psycopg.connect(cluster.manifest.peers["a"].sql_url) as connection:
        connection.execute("UPDATE item SET value = 1 WHERE id = 1")
        connection.execute(INSERT_NOTE)
    cluster.stop_node("a")

    database.restore_copy(dump)
    try_start(cluster)

    query = "SELECT value, (SELECT count(*) FROM note) FROM item WHERE id = 1"
    assert cluster.query_database("a", query) == [(1, 1)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="direct commits are copied asynchronously")
def test_failover_keeps_a_direct_commit_that_was_not_copied(start_alliance):
    cluster = start_alliance(create_replicated_alliance(exempt_tables=["note"]))
    primary = wait_until_in_sync(cluster)

    cluster.kill_node(primary)
    cluster.query_database(primary, INSERT_NOTE)

    assert cluster.query_database(find_primary(cluster), "SELECT id FROM note") == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other node has heard of the write")
def test_peer_notices_a_rollback_of_all_its_copies_by_one_private_write(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab"))
    parts, others = list_storage_parts(cluster, "a"), ["b", *cluster.manifest.witnesses]
    cluster.commit_transaction("a", "UPDATE item SET value = 1")
    for name in others:
        cluster.kill_node(name)
    cluster.pause_node("a")
    copies = {name: part.save_copy(tmp_path / name) for name, part in parts.items()}
    cluster.resume_node("a")
    cluster.commit_transaction("a", INSERT_NOTE)
    cluster.kill_node("a")

    for name, part in parts.items():
        part.restore_copy(copies[name])
    for name in others:
        cluster.start_node(name, wait=False)
    start_error = try_start(cluster)

    assert "fenced" in start_error or cluster.query_rows("a", "SELECT id FROM note") == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="direct DDL is copied asynchronously")
def test_mirror_has_direct_ddl_from_just_before_a_disk_loss(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", mirror="directory"))
    cluster.commit_transaction("a", INSERT_NOTE)
    cluster.kill_node("a")  # The copy that would follow the DDL never ends.
    with cluster.connect_database("a") as connection:
        connection.execute("CREATE VIEW inbox AS SELECT body FROM note")

    list_storage_parts(cluster, "a")["database"].restore_copy(None)
    cluster.start_node("a")

    query = "SELECT body, (SELECT count(*) FROM sqlite_schema WHERE name = 'inbox') FROM note"
    assert cluster.query_database("a", query) == [("acknowledged", 1)]
