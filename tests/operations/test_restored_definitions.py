"""A restore from the mirror has the definitions that other connections changed in a SQLite file."""

from pathlib import Path

import pytest

from dejima.backends.sqlite.schema import read_definitions
from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.deployments import allocate_address
from tests.support.storage import SQLITE_PREFIX, DirectoryPart, list_storage_parts

SCHEMA = """ALTER TABLE note ADD title TEXT; CREATE VIEW summary AS SELECT title FROM note;
CREATE VIEW inbox AS SELECT body FROM note;
CREATE TRIGGER add_note INSTEAD OF INSERT ON inbox
BEGIN INSERT INTO note (body) SELECT title FROM note; END;"""
DRIVER_SCHEMA = """CREATE TABLE driver (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE shift (id INTEGER PRIMARY KEY, driver_id INTEGER REFERENCES driver);
CREATE TRIGGER add_shift AFTER INSERT ON driver BEGIN INSERT INTO shift VALUES (NULL, new.id); END;"""
OFFLINE_STATEMENTS = [
    "ALTER TABLE driver RENAME TO employee",
    "CREATE UNIQUE INDEX by_name ON driver (name)",
    "CREATE TRIGGER keep_driver BEFORE DELETE ON driver BEGIN SELECT raise(ABORT, 'kept'); END",
    "DROP TRIGGER add_shift",
    "ALTER TABLE driver DROP name; ALTER TABLE driver ADD name TEXT DEFAULT ''",
]
DEFINITIONS_SQL = """SELECT sql FROM sqlite_schema
WHERE name NOT GLOB 'dejima_*' AND name NOT GLOB 'sqlite_*' AND name <> 'by_body' ORDER BY name"""
DIRECT_SQL = "DROP TRIGGER add_note; DROP VIEW summary; CREATE VIEW summary AS SELECT body FROM note"


@pytest.mark.parametrize("has_process", [False, True])
def test_mirror_has_a_dropped_trigger_and_a_redefined_view(start_alliance, has_process):
    alliance = create_note_alliance("ab", mirror=allocate_address() if has_process else "directory")
    alliance.schemas["a"] += SCHEMA
    cluster = start_alliance(alliance)
    path = Path(cluster.manifest.peers["a"].database_url.removeprefix(SQLITE_PREFIX))
    log_length = len(cluster.read_log("a"))
    with cluster.connect_database("a") as connection:
        for sql in DIRECT_SQL.split(";"):
            connection.execute(sql)
    (cluster.directory / "peers/a/migration.sql").write_text("ALTER TABLE note DROP title")
    assert run_command("reconfigure", cluster.directory).returncode == 0
    cluster.commit_when_available("a", "INSERT INTO note VALUES (1, 'kept')")
    wait_until(lambda: "snapshot_stored" in str(cluster.read_log("a")[log_length:]))
    cluster.kill_node("a")
    expected_definitions = read_definitions(path)

    list_storage_parts(cluster, "a")["database"].restore_copy(None)
    cluster.start_node("a")

    assert read_definitions(path) == expected_definitions
    assert cluster.query_rows("a", "SELECT * FROM summary") == [("kept",)]


def restore_after_offline_change(start_alliance, tmp_path, mirror, sql):
    """Return the cluster, in which a is stopped, and the definitions that a had before the restore."""
    alliance = create_note_alliance("ab", mirror=mirror)
    alliance.schemas["a"] += DRIVER_SCHEMA
    cluster = start_alliance(alliance)
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    backup = database.save_copy(tmp_path / "backup")
    for note_id, offline_sql in enumerate(["CREATE INDEX by_body ON note (body)", sql]):
        cluster.query_database("a", offline_sql)
        cluster.start_node("a")
        cluster.commit_when_available("a", f"INSERT INTO note VALUES ({note_id}, {note_id})")
        cluster.stop_node("a")
    definitions = cluster.query_database("a", DEFINITIONS_SQL)
    database.restore_copy(backup)
    return cluster, definitions


@pytest.mark.parametrize("sql", OFFLINE_STATEMENTS)
def test_restore_takes_an_offline_change_from_the_mirror(start_alliance, tmp_path, sql):
    cluster, expected_definitions = restore_after_offline_change(start_alliance, tmp_path, "directory", sql)

    cluster.start_node("a")

    assert cluster.query_database("a", DEFINITIONS_SQL) == expected_definitions


@pytest.mark.parametrize("sql", OFFLINE_STATEMENTS[:2])
def test_replay_stops_until_an_offline_change_is_repeated(start_alliance, tmp_path, sql):
    cluster, _ = restore_after_offline_change(start_alliance, tmp_path, "none", sql)
    for _ in range(2):
        with pytest.raises(DejimaError, match="table driver"):
            cluster.start_node("a")

    cluster.query_database("a", sql.lower())
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT id FROM note ORDER BY id") == [(0,), (1,)]


@pytest.mark.parametrize("sql", OFFLINE_STATEMENTS[1:3], ids=["index", "trigger"])
def test_restore_keeps_a_direct_change_that_a_reconfiguration_accepted(start_alliance, tmp_path, sql):
    alliance = create_note_alliance("ab", mirror="directory")
    alliance.schemas["a"] += DRIVER_SCHEMA
    cluster = start_alliance(alliance)
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    backup = database.save_copy(tmp_path / "backup")
    cluster.start_node("a")
    log_length = len(cluster.read_log("a"))
    cluster.query_database("a", sql)
    (cluster.directory / "peers/a/migration.sql").write_text("ALTER TABLE note ADD title TEXT")
    run_command("reconfigure", cluster.directory).check_returncode()
    cluster.commit_when_available("a", "INSERT INTO driver VALUES (1, 'kept')")
    wait_until(lambda: "snapshot_stored" in str(cluster.read_log("a")[log_length:]))
    cluster.stop_node("a")
    expected_definitions = cluster.query_database("a", DEFINITIONS_SQL)

    database.restore_copy(backup)
    cluster.start_node("a")

    assert cluster.query_database("a", DEFINITIONS_SQL) == expected_definitions


def test_snapshot_without_accepted_ddl_replaces_only_a_lost_database(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", mirror="directory"))
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    snapshot = DirectoryPart(cluster.manifest.peers["a"].mirror, "snapshot.db*")
    backup, old_snapshot = database.save_copy(tmp_path / "backup"), snapshot.save_copy(tmp_path / "snapshot")
    cluster.start_node("a")
    cluster.query_database("a", "CREATE UNIQUE INDEX by_body ON note (body)")
    (cluster.directory / "peers/a/migration.sql").write_text("ALTER TABLE note ADD title TEXT")
    run_command("reconfigure", cluster.directory).check_returncode()
    cluster.commit_when_available("a", "INSERT INTO note (id) VALUES (1)")
    cluster.kill_node("a")
    snapshot.restore_copy(old_snapshot)  # As if the copy that follows the DDL had not ended.

    database.restore_copy(backup)
    with pytest.raises(DejimaError, match="add to table note: UNIQUE"):
        cluster.start_node("a")
    database.restore_copy(None)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT id FROM note") == [(1,)]


def test_replay_stops_at_the_direct_removal_of_a_migrations_trigger(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", mirror="none"))
    cluster.stop_node("a")
    database = list_storage_parts(cluster, "a")["database"]
    backup = database.save_copy(tmp_path / "backup")
    cluster.start_node("a")
    (cluster.directory / "peers/a/migration.sql").write_text(
        "CREATE TRIGGER keep_note BEFORE DELETE ON note BEGIN SELECT raise(ABORT, 'kept'); END"
    )
    run_command("reconfigure", cluster.directory).check_returncode()
    cluster.stop_node("a")
    cluster.query_database("a", "DROP TRIGGER keep_note")
    cluster.start_node("a")
    cluster.commit_when_available("a", "INSERT INTO note VALUES (1, 'kept')")
    cluster.stop_node("a")

    database.restore_copy(backup)
    with pytest.raises(DejimaError, match="remove from table note: CREATE TRIGGER keep_note"):
        cluster.start_node("a")
    cluster.query_database("a", "DROP TRIGGER keep_note")
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT * FROM note") == [(1, "kept")]
