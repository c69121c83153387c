"""A PostgreSQL restore after an offline replacement of a table or a partition."""

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.clusters import run_command
from tests.support.storage import list_storage_parts

SCHEMA = """CREATE TABLE ride (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE ride_current PARTITION OF ride (CHECK (id < 10)) FOR VALUES FROM (0) TO (10);
CREATE TABLE draft (LIKE note INCLUDING ALL); INSERT INTO draft VALUES (1);
CREATE VIEW drafts AS TABLE draft;
CREATE TABLE event (id serial); CREATE TABLE new_event (id serial);
CREATE TABLE tag (id int); CREATE TABLE new_tag (id int); CREATE VIEW tags AS TABLE tag;"""
EXCHANGE_SQL = "ALTER TABLE {0} RENAME TO t; ALTER TABLE {1} RENAME TO {0}; ALTER TABLE t RENAME TO {1};"


@pytest.fixture
def restore_after(start_alliance, tmp_path):
    """A function that runs SQL at the stopped peer a, restores an earlier dump and returns the cluster."""

    def restore_dump(sql):
        alliance = create_note_alliance("ab", database="postgresql", managed_tables="all")
        alliance.schemas["a"] += SCHEMA
        cluster = start_alliance(alliance)
        database = list_storage_parts(cluster, "a")["database"]
        dump = database.save_copy(tmp_path / "dump")
        cluster.stop_node("a")
        with cluster.connect_database("a") as direct:
            direct.execute(sql)
        cluster.start_node("a")
        cluster.commit_when_available("a", "UPDATE item SET value = 7")
        cluster.stop_node("a")
        database.restore_copy(dump)
        return cluster

    return restore_dump


def test_new_partition_with_a_former_name_needs_no_operator(restore_after):
    cluster = restore_after("""ALTER TABLE ride_current RENAME TO ride_old;
        CREATE TABLE ride_current PARTITION OF ride (CHECK (id >= 10)) FOR VALUES FROM (10) TO (20)""")

    cluster.start_node("a")

    cluster.commit_when_available("a", "INSERT INTO ride VALUES (1), (11)")
    assert cluster.query_database("a", "TABLE ride_current") == [(11,)]


def test_view_follows_its_table_after_an_exchange_of_names(restore_after):
    pairs = [("note", "draft"), ("event", "new_event"), ("tag", "new_tag")]
    cluster = restore_after("".join(EXCHANGE_SQL.format(*pair) for pair in pairs))

    for pair in pairs:
        with pytest.raises(DejimaError, match="rename table {} to {}".format(*pair)):
            cluster.start_node("a")
        with cluster.connect_database("a") as direct:
            direct.execute(EXCHANGE_SQL.format(*pair))
    cluster.start_node("a")

    assert cluster.query_database("a", "SELECT id FROM drafts") == [(1,)]
    assert cluster.query_rows("a", "SELECT id FROM note") == [(1,)]


def test_migration_that_exchanges_names_needs_no_operator(restore_after, tmp_path):
    cluster = restore_after("CREATE OR REPLACE VIEW tags AS TABLE new_tag; CREATE INDEX ON note (body)")
    database = list_storage_parts(cluster, "a")["database"]
    dump = database.save_copy(tmp_path / "second_dump")
    cluster.start_node("a")
    (cluster.directory / "peers/a/migration.sql").write_text(EXCHANGE_SQL.format("note", "draft"))
    run_command("reconfigure", cluster.directory).check_returncode()
    cluster.commit_when_available("a", "INSERT INTO draft VALUES (2)")
    cluster.stop_node("a")

    database.restore_copy(dump)
    cluster.start_node("a")

    assert cluster.query_database("a", "SELECT id FROM drafts") == [(1,)]
    assert cluster.query_rows("a", "SELECT id FROM draft") == [(2,)]


@pytest.mark.parametrize(
    "repeats_view_change",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, raises=DejimaError, reason="it looks renamed")
        ),
    ],
)
def test_migration_exchanges_names_after_a_direct_view_change(restore_after, tmp_path, repeats_view_change):
    cluster, view_sql = restore_after("SELECT"), "CREATE OR REPLACE VIEW tags AS TABLE new_tag"
    with cluster.connect_database("a") as direct:
        direct.execute(view_sql)
    cluster.start_node("a")
    (cluster.directory / "peers/a/migration.sql").write_text(EXCHANGE_SQL.format("tag", "new_tag"))
    run_command("reconfigure", cluster.directory).check_returncode()
    cluster.commit_when_available("a", "INSERT INTO tag VALUES (2)")
    cluster.stop_node("a")

    list_storage_parts(cluster, "a")["database"].restore_copy(tmp_path / "dump")
    if repeats_view_change:
        with cluster.connect_database("a") as direct:
            direct.execute(view_sql)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT id FROM tag") == [(2,)]
