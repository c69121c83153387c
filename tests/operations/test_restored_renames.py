"""A PostgreSQL restore after an offline replacement of a table or a partition."""

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_note_alliance
from tests.support.storage import list_storage_parts

SCHEMA = """CREATE TABLE ride (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE ride_current PARTITION OF ride (CHECK (id < 10)) FOR VALUES FROM (0) TO (10);
CREATE TABLE draft (LIKE note INCLUDING ALL); INSERT INTO draft VALUES (1);
CREATE VIEW drafts AS TABLE draft;"""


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the replay exchanges only the tables' rows")
def test_view_follows_its_table_after_an_exchange_of_names(restore_after):
    cluster = restore_after(
        "ALTER TABLE note RENAME TO t; ALTER TABLE draft RENAME TO note; ALTER TABLE t RENAME TO draft"
    )

    try:
        cluster.start_node("a")
    except DejimaError as error:
        assert "draft" in str(error)
    else:
        assert cluster.query_database("a", "SELECT id FROM drafts") == [(1,)]
