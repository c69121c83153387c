"""The replay onto a PostgreSQL dump stops at direct DDL that changed values, but no column's name or type."""

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command
from tests.support.storage import list_storage_parts

SCHEMA = """CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TYPE zone AS ENUM ('east', 'west');
CREATE DOMAIN route AS zone[]; CREATE TABLE ride (id int PRIMARY KEY, state state, route route, remark text);
INSERT INTO ride VALUES (1, 'closed', '{east}', 'erased');"""
RENAME = "ALTER TYPE state RENAME VALUE 'closed' TO 'canceled'"
EXCHANGE = """ALTER TYPE zone RENAME VALUE 'east' TO 'other'; ALTER TYPE zone RENAME VALUE 'west' TO 'east';
ALTER TYPE zone RENAME VALUE 'other' TO 'west'"""
INSERT = "INSERT INTO ride (id) VALUES (2)"
QUERY = "SELECT ride::text FROM ride ORDER BY id"


@pytest.fixture
def cluster(start_alliance):
    alliance = create_note_alliance("ab", database="postgresql", managed_tables="all")
    alliance.schemas["a"] += SCHEMA
    return start_alliance(alliance)


@pytest.mark.parametrize(
    "sql",
    [
        pytest.param(RENAME, id="renamed_label"),
        pytest.param(EXCHANGE, id="exchanged_labels"),
        pytest.param(
            "ALTER TABLE ride DROP remark; ALTER TABLE ride ADD remark text",
            id="replaced_column",
            marks=pytest.mark.xfail(strict=True, reason="the log identifies a column by its name and type"),
        ),
    ],
)
def test_replay_stops_until_offline_ddl_is_repeated(cluster, tmp_path, sql):
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    cluster.stop_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute(sql)
    cluster.start_node("a")
    cluster.commit_when_available("a", INSERT)
    cluster.stop_node("a")
    expected_rows = cluster.query_database("a", QUERY)

    database.restore_copy(dump)
    with pytest.raises(DejimaError, match=r"type public\.(state|zone)|table ride"):
        cluster.start_node("a")
    with cluster.connect_database("a") as direct:
        direct.execute(sql)
    cluster.start_node("a")

    assert cluster.query_database("a", QUERY) == expected_rows


def test_new_labels_and_a_migrated_rename_need_no_operator(cluster, tmp_path):
    database = list_storage_parts(cluster, "a")["database"]
    dumps = [database.save_copy(tmp_path / "before")]
    with cluster.connect_database("a") as direct:
        direct.execute("ALTER TYPE state ADD VALUE 'paid' BEFORE 'closed'")
        direct.execute("ALTER TYPE zone ADD VALUE 'north' BEFORE 'west'")
    (cluster.directory / "peers/a/migration.sql").write_text(RENAME)
    run_command("reconfigure", cluster.directory).check_returncode()
    dumps.append(database.save_copy(tmp_path / "after"))
    cluster.commit_when_available("a", INSERT)

    for dump in dumps:
        cluster.stop_node("a")
        database.restore_copy(dump)
        cluster.start_node("a")
        assert cluster.query_rows("a", "SELECT state FROM ride ORDER BY id") == [("canceled",), (None,)]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the replay does not notice the change")
@pytest.mark.parametrize("sql", [RENAME, "ALTER TABLE ride DISABLE TRIGGER skip"], ids=["label", "trigger"])
def test_replay_stops_at_offline_ddl_after_a_new_label(cluster, tmp_path, sql):
    def execute_offline(statement):
        cluster.stop_node("a")
        with cluster.connect_database("a") as direct:
            direct.execute(statement)
        cluster.start_node("a")
        cluster.commit_when_available("a", "UPDATE item SET value = value + 1")

    execute_offline(
        "CREATE TRIGGER skip BEFORE UPDATE ON ride "
        "FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()"
    )
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "dump")
    execute_offline("ALTER TYPE state ADD VALUE 'paid'")
    execute_offline(sql)
    cluster.stop_node("a")

    database.restore_copy(dump)

    with pytest.raises(DejimaError):
        cluster.start_node("a")
