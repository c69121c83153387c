"""A restore keeps a SQLite view or table that replaced another of its name while the peer was stopped."""

import pytest

from tests.support.alliances import create_note_alliance
from tests.support.storage import list_storage_parts

VIEW_SQL = "CREATE VIEW visible AS SELECT id, value FROM item"
FILTER_SQL = f"DROP VIEW visible; {VIEW_SQL} WHERE id < 99"


def restore_older_backup(start_alliance, tmp_path, mirror, offline_sql):
    """Return the cluster, in which a is stopped with a backup that precedes `offline_sql` and note 9."""
    alliance = create_note_alliance("ab", mirror=mirror)
    alliance.schemas["a"] += f"{VIEW_SQL} WHERE id < 999"
    alliance.get_share("a", "ab")["view"] = "SELECT id, value FROM visible"
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", "INSERT INTO note VALUES (1, 'old')")
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    backup = database.save_copy(tmp_path / "backup")
    cluster.query_database("a", offline_sql)
    cluster.start_node("a")
    cluster.commit_when_available("a", "INSERT INTO note VALUES (9, 'later')")
    cluster.stop_node("a")
    database.restore_copy(backup)
    return cluster


@pytest.mark.parametrize("mirror", ["directory", "none"])
def test_restore_keeps_the_new_filter_of_a_view(start_alliance, tmp_path, mirror):
    cluster = restore_older_backup(start_alliance, tmp_path, mirror, FILTER_SQL)

    cluster.start_node("a")
    cluster.commit_when_available("a", "INSERT INTO item VALUES (98, 0), (100, 0)")

    assert cluster.query_rows("b", "SELECT id FROM item WHERE id >= 98") == [(98,)]
    assert cluster.query_rows("a", "SELECT id FROM note ORDER BY id") == [(1,), (9,)]


@pytest.mark.parametrize("mirror", ["directory", "none"])
def test_restore_keeps_a_renamed_table_and_its_successor(start_alliance, tmp_path, mirror):
    sql = """ALTER TABLE note RENAME TO old_note; CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);
    INSERT INTO note VALUES (2, 'new')"""
    cluster = restore_older_backup(start_alliance, tmp_path, mirror, sql)

    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT id FROM note ORDER BY id") == [(2,), (9,)]
    assert cluster.query_rows("a", "SELECT id FROM old_note") == [(1,)]
