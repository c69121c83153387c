"""A SQLite restore repeats the creation and removal of views by other connections."""

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.replicas import create_replicated_alliance, find_primary, wait_until_in_sync
from tests.support.storage import list_storage_parts

CREATE_SQL = """CREATE VIEW "New Inbox" AS SELECT body FROM note;
CREATE TRIGGER add_note INSTEAD OF INSERT ON "New Inbox" BEGIN INSERT INTO note VALUES (9, new.body); END"""
VIEWS_QUERY = "SELECT name FROM sqlite_schema WHERE tbl_name LIKE '%inbox' ORDER BY name"
EXPECTED_NAMES = [("New Inbox",), ("add_note",)]
RECORD_QUERY = "SELECT value FROM dejima_metadata WHERE name = 'definitions'"


@pytest.fixture
def member(request, start_alliance, tmp_path):
    """The cluster, and a function that restores the first backup of peer a, which has no mirror."""
    alliance = create_note_alliance("ab", mirror="none", **getattr(request, "param", {}))
    alliance.schemas["a"] += "CREATE VIEW old_inbox AS SELECT body FROM note; CREATE TABLE visit (id);"
    cluster = start_alliance(alliance)
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    backup = database.save_copy(tmp_path / "backup")
    cluster.start_node("a")

    def restore_backup():
        cluster.commit_when_available("a", "INSERT INTO note VALUES (1, 'kept')")
        cluster.kill_node("a")
        database.restore_copy(backup)

    return cluster, restore_backup


def create_view_online(cluster, name):
    record = cluster.query_database(name, RECORD_QUERY)
    cluster.query_database(name, f"BEGIN IMMEDIATE; {CREATE_SQL}; COMMIT")
    wait_until(lambda: cluster.query_database(name, RECORD_QUERY) != record)


def run_offline(cluster, sql):
    cluster.stop_node("a")
    cluster.query_database("a", sql)
    cluster.start_node("a")


def test_restore_repeats_offline_changes(member):
    cluster, restore_backup = member
    run_offline(cluster, f"DROP VIEW old_inbox; {CREATE_SQL}")
    restore_backup()
    cluster.start_node("a")

    assert cluster.query_database("a", VIEWS_QUERY) == EXPECTED_NAMES
    assert cluster.query_rows("a", 'SELECT * FROM "New Inbox"') == [("kept",)]


def test_restore_repeats_an_online_creation(member):
    cluster, restore_backup = member
    create_view_online(cluster, "a")
    restore_backup()
    cluster.start_node("a")

    assert cluster.query_database("a", VIEWS_QUERY) == [*EXPECTED_NAMES, ("old_inbox",)]


def test_restore_repeats_the_removal_of_a_migrated_view(member):
    cluster, restore_backup = member
    (cluster.directory / "peers/a/migration.sql").write_text(CREATE_SQL)
    run_command("reconfigure", cluster.directory).check_returncode()
    run_offline(cluster, 'DROP VIEW "New Inbox"')
    assert cluster.query_database("a", VIEWS_QUERY) == [("old_inbox",)]
    restore_backup()
    cluster.start_node("a")

    assert cluster.query_database("a", VIEWS_QUERY) == [("old_inbox",)]


def test_replay_stops_while_a_table_has_the_name_of_a_new_view(member):
    cluster, restore_backup = member
    run_offline(cluster, f"DROP VIEW old_inbox; {CREATE_SQL}")
    restore_backup()
    cluster.query_database("a", 'CREATE TABLE "new inbox" (id INTEGER PRIMARY KEY)')
    with pytest.raises(DejimaError, match="already exists"):
        cluster.start_node("a")

    cluster.query_database("a", 'DROP TABLE "new inbox"')
    cluster.start_node("a")

    assert cluster.query_database("a", VIEWS_QUERY) == EXPECTED_NAMES


@pytest.mark.parametrize("member", [{"managed_tables": ["note"]}], indirect=True)
@pytest.mark.parametrize("view_name", ["visit", "visit_ids"])
def test_restore_omits_a_view_that_needs_a_later_unmanaged_table(member, view_name):
    cluster, restore_backup = member
    view_sql = f"ALTER TABLE visit RENAME TO visit_2; CREATE VIEW {view_name} AS SELECT id FROM visit_2"
    run_offline(cluster, f"{view_sql}; DROP VIEW old_inbox; {CREATE_SQL}")
    restore_backup()
    cluster.start_node("a")

    (cluster.directory / "peers/a/migration.sql").write_text("ALTER TABLE note RENAME id TO note_id")
    assert run_command("reconfigure", cluster.directory).returncode == 0
    assert cluster.query_database("a", VIEWS_QUERY) == EXPECTED_NAMES


def test_standbys_follow_a_logged_view(start_alliance):
    cluster = start_alliance(create_replicated_alliance())
    primary = wait_until_in_sync(cluster)
    create_view_online(cluster, primary)
    cluster.commit_when_available(primary, "INSERT INTO note VALUES (1, 'kept')")

    cluster.kill_node(primary)

    assert cluster.query_database(find_primary(cluster), 'SELECT * FROM "New Inbox"') == [("kept",)]
    assert not any(cluster.directory.rglob("*.replaced*"))
