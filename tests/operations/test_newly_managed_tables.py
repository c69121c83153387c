"""Mirrors and backups get the rows that a table had when it became managed."""

import shutil

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.deployments import allocate_address, invoke_command
from tests.support.storage import list_storage_parts

SELECT_NOTES = "SELECT id, body FROM note ORDER BY id"


def execute_directly(cluster, sql):
    with cluster.connect_database("a") as connection:
        connection.execute(sql)


def reconfigure(cluster, alliance, **peer_keys):
    alliance.peers["a"].update(peer_keys)
    alliance.write_directory(cluster.directory)
    invoke_command("reconfigure", cluster.directory)


def lose_disk(cluster):
    cluster.kill_node("a")
    shutil.rmtree(cluster.manifest.peers["a"].data_directory)


@pytest.mark.parametrize("has_mirror_process", [False, True])
def test_mirror_restores_a_table_that_was_exempt_for_a_direct_load(start_alliance, has_mirror_process):
    alliance = create_note_alliance("ab", **({"mirror": allocate_address()} if has_mirror_process else {}))
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'logged'), (2, 'deleted')")
    reconfigure(cluster, alliance, exempt_tables=["note"])
    execute_directly(cluster, "DELETE FROM note WHERE id = 2; INSERT INTO note VALUES (3, 'direct')")
    reconfigure(cluster, alliance, exempt_tables=[])
    cluster.commit_transaction("a", "UPDATE note SET body = body || '!' WHERE id = 3")

    lose_disk(cluster)
    cluster.start_node("a")

    assert cluster.query_rows("a", SELECT_NOTES) == [(1, "logged"), (3, "direct!")]


def test_mirror_restores_a_directly_created_table_with_its_full_text_index(start_alliance):
    alliance = create_note_alliance("ab", managed_tables=["note"])
    cluster = start_alliance(alliance)
    execute_directly(
        cluster,
        """CREATE TABLE post (title TEXT UNIQUE); CREATE VIRTUAL TABLE search USING fts5 (title);
        CREATE TRIGGER add_post AFTER INSERT ON post BEGIN INSERT INTO search VALUES (new.title); END;
        INSERT INTO post (rowid, title) VALUES (7, 'first')""",
    )
    reconfigure(cluster, alliance, managed_tables=["note", "post"])
    cluster.commit_transaction("a", "INSERT INTO post VALUES ('second')")

    lose_disk(cluster)
    cluster.start_node("a")

    assert cluster.query_database("a", "SELECT rowid, title FROM post ORDER BY 1")[0] == (7, "first")
    assert cluster.query_database("a", "SELECT count(*) FROM search('first OR second')") == [(2,)]
    outcome = cluster.submit_transaction("a", "INSERT INTO post VALUES ('first')")
    assert outcome["error"]["code"] == "unique_violation"


def test_mirror_marks_a_table_that_is_no_longer_managed(start_alliance):
    alliance = create_note_alliance("ab")
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'logged')")
    reconfigure(cluster, alliance, managed_tables="shared")
    execute_directly(cluster, "UPDATE note SET body = 'direct'")
    cluster.commit_transaction("a", "UPDATE item SET value = 1")

    lose_disk(cluster)
    with pytest.raises(DejimaError, match="only old rows of the unmanaged tables note"):
        cluster.start_node("a")

    assert cluster.query_database("a", "SELECT body FROM note_dejima_outdated") == [("logged",)]
    execute_directly(
        cluster, "DELETE FROM note_dejima_outdated; ALTER TABLE note_dejima_outdated RENAME TO note"
    )
    cluster.start_node("a")
    assert cluster.query_rows("a", "SELECT sum(value) FROM item") == [(10,)]


@pytest.mark.parametrize("is_offline", [False, True])
@pytest.mark.parametrize("postgresql_peers", [(), ("a",)], ids=["sqlite", "postgresql"], indirect=True)
def test_backup_from_before_the_change_is_replayed_with_the_direct_writes(
    start_alliance, tmp_path, is_offline
):
    alliance = create_note_alliance("ab", exempt_tables=["note"], mirror="none")
    cluster = start_alliance(alliance)
    execute_directly(cluster, "INSERT INTO note (body) VALUES ('old'), ('deleted')")
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    backup = database.save_copy(tmp_path / "backup")
    cluster.start_node("a")
    execute_directly(cluster, "INSERT INTO note (body) VALUES ('tab\t\\'); DELETE FROM note WHERE id = 2")
    if is_offline:
        cluster.stop_node("a")
        alliance.peers["a"]["exempt_tables"] = []
        alliance.write_directory(cluster.directory)
        cluster.start_all_nodes()
    else:
        reconfigure(cluster, alliance, exempt_tables=[])
    cluster.commit_transaction("a", "UPDATE note SET body = 'new' WHERE id = 1")

    cluster.stop_node("a")
    database.restore_copy(backup)
    cluster.start_node("a")

    cluster.commit_transaction("a", "INSERT INTO note (body) VALUES ('last')")
    assert cluster.query_rows("a", "SELECT body FROM note ORDER BY id") == [("new",), ("tab\t\\",), ("last",)]


@pytest.mark.parametrize("peer_keys", [{"exempt_tables": ["note"]}, {"managed_tables": "shared"}])
def test_dump_is_replayed_through_a_period_in_which_a_table_was_managed(
    start_alliance, postgresql_url, tmp_path, peer_keys
):
    alliance = create_note_alliance("ab", database=postgresql_url, **peer_keys)
    alliance.schemas["a"] += "CREATE TABLE without_columns ();"
    cluster = start_alliance(alliance)
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    reconfigure(cluster, alliance, exempt_tables=[], managed_tables="all")
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'logged')")
    reconfigure(cluster, alliance, **peer_keys)
    cluster.commit_transaction("a", "UPDATE item SET value = 1")

    cluster.stop_node("a")
    database.restore_copy(dump)
    cluster.start_node("a")

    execute_directly(cluster, "INSERT INTO note VALUES (2, 'direct')")
    assert cluster.query_rows("a", SELECT_NOTES) == [(1, "logged"), (2, "direct")]
    assert cluster.query_rows("a", "SELECT sum(value) FROM item") == [(10,)]
