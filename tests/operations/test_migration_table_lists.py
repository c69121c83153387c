"""A peer starts with a new migration.sql, and with table lists that describe the schema after it."""

import psycopg
import pytest

from dejima.errors import DejimaError
from tests.operations.test_deleted_files import get_script_file, wait_for_installation
from tests.operations.test_reconfigure import INCREMENT, crash_node
from tests.support.alliances import create_note_alliance


@pytest.mark.xfail(strict=True, raises=DejimaError, reason="the start checks the list before the script")
@pytest.mark.parametrize("key", ["exempt_tables", "managed_tables"])
def test_start_runs_a_script_that_creates_a_listed_table(start_alliance, key):
    cluster = start_alliance(create_note_alliance("ab"), deployed=True)
    cluster.stop_node("a")
    cluster.alliance.peers["a"][key] = ["scratch"]
    cluster.write_configuration("a")
    get_script_file(cluster).write_text("CREATE TABLE scratch (id INTEGER PRIMARY KEY)")

    cluster.start_node("a")

    assert wait_for_installation(cluster) == ""
    cluster.commit_when_available("a", INCREMENT)


@pytest.mark.parametrize(
    "edits",
    [
        pytest.param({"managed_tables": "shared"}, id="managed_tables"),
        pytest.param({"managed_tables": "all", "exempt_tables": ["note"]}, id="exempt_tables"),
    ],
)
def test_start_with_a_refused_script_releases_no_table(start_alliance, edits):
    cluster = start_alliance(create_note_alliance("ab", managed_tables=["note"]), deployed=True)
    cluster.alliance.peers["a"].update(edits)
    cluster.write_configuration("a")
    get_script_file(cluster).write_text("DROP TABLE typo")

    crash_node(cluster, "a")

    assert "typo" in wait_for_installation(cluster)
    assert cluster.submit_transaction("a", "INSERT INTO note VALUES (1, 'x')")["status"] == "committed"


@pytest.mark.parametrize("script", ["DROP TABLE note", "CREATE INDEX note_body ON note (body)"])
@pytest.mark.parametrize("is_postgresql", [False, True])
def test_start_with_a_valid_script_releases_the_table(
    start_alliance, create_postgresql_database, is_postgresql, script
):
    keys = {"database": create_postgresql_database()} if is_postgresql else {}
    cluster = start_alliance(create_note_alliance("ab", managed_tables=["note"], **keys), deployed=True)
    cluster.alliance.peers["a"]["managed_tables"] = "shared"
    cluster.write_configuration("a")
    get_script_file(cluster).write_text(script)

    crash_node(cluster, "a")

    assert wait_for_installation(cluster) == ""
    cluster.commit_when_available("a", INCREMENT)
    assert cluster.submit_transaction("a", "INSERT INTO note VALUES (1, 'x')")["status"] == "invalid"


@pytest.mark.parametrize("script", ["", "CREATE INDEX note_body ON note (body)"])
@pytest.mark.parametrize("is_postgresql", [False, True])
def test_start_releases_a_table_that_becomes_exempt(
    start_alliance, create_postgresql_database, is_postgresql, script
):
    keys = {"database": create_postgresql_database()} if is_postgresql else {}
    cluster = start_alliance(create_note_alliance("ab", **keys), deployed=True)
    cluster.alliance.peers["a"]["exempt_tables"] = ["note"]
    cluster.write_configuration("a")
    if script:
        get_script_file(cluster).write_text(script)

    crash_node(cluster, "a")

    assert wait_for_installation(cluster) == ""
    cluster.commit_when_available("a", INCREMENT)
    assert cluster.submit_transaction("a", "INSERT INTO note VALUES (1, 'x')")["status"] == "invalid"


def test_start_exempts_a_guarded_table_that_cannot_be_managed(start_alliance, create_postgresql_database):
    url = create_postgresql_database()
    cluster = start_alliance(create_note_alliance("ab", database=url), deployed=True)
    cluster.stop_node("a")
    with psycopg.connect(url) as connection:
        connection.execute(
            """CREATE TRIGGER skip BEFORE UPDATE ON note
                FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
            ALTER TABLE note ENABLE ALWAYS TRIGGER skip"""
        )
    cluster.alliance.peers["a"]["exempt_tables"] = ["note"]
    cluster.write_configuration("a")

    cluster.start_node("a")

    cluster.commit_when_available("a", INCREMENT)
    assert cluster.submit_transaction("a", "INSERT INTO note VALUES (1, 'x')")["status"] == "invalid"
