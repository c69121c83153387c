"""A restore from the mirror has the definitions that other connections changed in a SQLite file."""

from pathlib import Path

import pytest

from dejima.storage.mirror import read_definitions
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.deployments import allocate_address
from tests.support.storage import SQLITE_PREFIX, list_storage_parts

SCHEMA = """ALTER TABLE note ADD title TEXT; CREATE VIEW summary AS SELECT title FROM note;
CREATE VIEW inbox AS SELECT body FROM note;
CREATE TRIGGER add_note INSTEAD OF INSERT ON inbox
BEGIN INSERT INTO note (body) SELECT title FROM note; END;"""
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
