"""Migrations whose rows or tables have another identity at the apply, or on a copy, than at the check."""

from contextlib import closing
from functools import partial

import pytest
from msgspec.structs import replace

from dejima.backends.connect import check_migration, open_database
from dejima.engine import jobs
from dejima.engine.copies.table_images import list_image_tables
from dejima.engine.migrations.steps import NewMigration
from dejima.engine.reconfigurable_database import ManagedDatabase
from tests.engine.test_migration_replay import ALLIANCE, SCHEMA, STAGING, Member, migrate_members, read_feed

COPY_SQL = "INSERT INTO driver (name) SELECT name FROM staging"
PARTITIONED_SCHEMA = """CREATE TYPE state AS ENUM ('open', 'done');
CREATE TABLE trip (id INT, state state) PARTITION BY RANGE (id);
CREATE TABLE trip_0 PARTITION OF trip FOR VALUES FROM (0) TO (10);
CREATE TABLE trip_1 PARTITION OF trip FOR VALUES FROM (10) TO (20);
CREATE TABLE staging (LIKE trip);
INSERT INTO trip VALUES (1, 'done'), (11, NULL); INSERT INTO staging VALUES (21, 'open')"""
ATTACH_SQL = "ALTER TABLE trip ATTACH PARTITION staging FOR VALUES FROM (20) TO (30)"


@pytest.fixture(params=["sqlite", "postgres"])
def url(request, tmp_path):
    is_sqlite = request.param == "sqlite"
    return f"sqlite:///{tmp_path}/a.db" if is_sqlite else request.getfixturevalue("postgresql_url")


@pytest.mark.parametrize(
    "script",
    [
        f"{COPY_SQL}; DELETE FROM staging",
        f"{COPY_SQL}; UPDATE staging SET rank = 0",
        f"{COPY_SQL}; ALTER TABLE staging DROP COLUMN name",
        f"{COPY_SQL} WHERE rank = 0; DROP TABLE staging",
        """CREATE TEMP TABLE saved AS SELECT name FROM staging; DELETE FROM staging;
        INSERT INTO driver (name) SELECT name FROM saved; DROP TABLE saved""",
    ],
)
@pytest.mark.parametrize("exempt_tables", [(), ("staging",)])
def test_script_cannot_move_rows_out_of_an_unmanaged_table(url, script, exempt_tables):
    member = Member(url, SCHEMA + STAGING)
    member.config = replace(member.config, exempt_tables=exempt_tables)
    drops_exempt_table = exempt_tables and script.endswith("DROP TABLE staging")
    cause = "no such table: staging" if drops_exempt_table else "copies rows of the unmanaged table staging"
    assert cause in member.check_script(script).refusal


def test_script_may_change_an_unmanaged_table_that_it_does_not_copy_afterwards(url):
    member = Member(url, SCHEMA + STAGING)
    for script in (
        f"DELETE FROM staging WHERE rank = 7; {COPY_SQL}",
        "DELETE FROM staging WHERE rank = 0; UPDATE driver SET rank = 0; DELETE FROM staging",
        "UPDATE driver SET rank = 0; DROP TABLE IF EXISTS missing; DELETE FROM staging",
    ):
        assert member.check_script(script).refusal == ""


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
@pytest.mark.parametrize(
    "script",
    [
        "DELETE FROM cab WHERE seats = 3",
        "UPDATE cab SET plate = plate || '2', seats = seats + 1 WHERE seats < 4",
        "INSERT INTO cab VALUES ('x', 7), ('y', 8), ('z', 9)",
        "DELETE FROM cab WHERE rowid = 6",
        "INSERT OR REPLACE INTO cab VALUES ('c', 0), ('c', 1)",
    ],
)
def test_replay_does_not_depend_on_hidden_rowids(tmp_path, key, script):
    schema = f"""CREATE TABLE staging (id); CREATE TABLE cab (plate TEXT {key}, seats, double AS (seats * 2));
    INSERT INTO cab (rowid, plate, seats) SELECT column1 + {{}}, column2, column3
    FROM (VALUES (2, 'b', 2), (3, 'c', 3), (4, 'd', 4), (5, NULL, 5), (6, NULL, 5), (7, NULL, 5.0))"""
    member, *copies = (Member(f"sqlite:///{tmp_path}/{n}.db", schema.format(n)) for n in (0, -1, 2))
    reference = Member(f"sqlite:///{tmp_path}/reference.db", schema.format(0))
    reference.apply_script(NewMigration, script)
    logged_sql = migrate_members(member, copies[0], script)
    copies[1].apply_script(NewMigration, logged_sql)
    assert member.query_rows("SELECT rowid, * FROM cab") == reference.query_rows("SELECT rowid, * FROM cab")
    query = "SELECT plate, quote(seats) FROM cab ORDER BY 1, 2"
    assert [copy.query_rows(query) for copy in copies] == [reference.query_rows(query)] * 2


def list_imaged_tables(member, script):
    """Apply `script` with a configuration that exempts no table, and return the tables of the next image."""
    config = replace(member.config, exempt_tables=())
    [verdict] = check_migration(member.url, ALLIANCE, replace(config, migration_sql=script), [])
    assert verdict.refusal == ""
    database = ManagedDatabase(partial(open_database, database_url=member.url), ALLIANCE, member.config)
    database.url = member.url
    with closing(database.open_handle()):
        database.mark_logged(database.adapter.get_catalog().management_reasons)
        database.run_job(jobs.Apply([NewMigration("migration", [], [], b"", verdict.logged_sql)], 1, 0))
        commit = database.run_job(jobs.InstallShares(ALLIANCE, config))
    return list_image_tables(commit.table_image) if commit else []


@pytest.mark.parametrize("suffix", ["", "CREATE TABLE staging (name TEXT)"])
def test_table_that_replaces_a_managed_one_is_logged(url, suffix):
    script = f"DROP TABLE driver; ALTER TABLE staging RENAME TO driver; {suffix}"
    assert "driver" in list_imaged_tables(Member(url, SCHEMA + STAGING), script)


def test_attached_partition_is_logged(postgresql_url):
    assert list_imaged_tables(Member(postgresql_url, PARTITIONED_SCHEMA), ATTACH_SQL) == ["trip"]


@pytest.mark.parametrize(
    ("script", "expected_row"),
    [
        ("DROP TABLE trip_0", None),
        ("ALTER TABLE trip DETACH PARTITION trip_0", None),
        ("ALTER TYPE state RENAME VALUE 'done' TO 'closed'", {"id": 1, "state": "closed"}),
        ("ALTER TABLE trip DROP state; ALTER TABLE trip ADD state text", {"id": 1, "state": None}),
    ],
)
def test_feed_has_the_rows_that_ddl_changes(postgresql_url, script, expected_row):
    member = Member(postgresql_url, PARTITIONED_SCHEMA)
    changes = read_feed(member, member.check_script(script))
    assert [old for _, old, _ in changes if old] == [{"id": 1, "state": "done"}]
    assert [new for *_, new in changes if new] == [expected_row] * bool(expected_row)
