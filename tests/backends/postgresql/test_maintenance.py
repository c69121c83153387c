"""What an administrator does directly at a running member: upgrades, rewrites and VACUUM."""

from contextlib import closing

import pytest

from dejima.backends.postgresql.apply import blockers
from dejima.backends.postgresql.catalog import prerequisites
from dejima.errors import ConfigurationError
from tests.support.clusters import wait_until
from tests.support.members import Member

SCHEMA = """CREATE TABLE ride (id int PRIMARY KEY, fare int); INSERT INTO ride VALUES (1, 50);
CREATE TABLE trip (id int, fare int) PARTITION BY RANGE (id);
CREATE TABLE trip_0 PARTITION OF trip DEFAULT;
ALTER TABLE ride ADD tip int DEFAULT 1; ALTER TABLE trip ADD tip int DEFAULT 1;"""
"""The default of `tip` is in `pg_attribute` until the first rewrite of its table."""
UPDATE = "UPDATE ride SET fare = fare + 1"


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA)) as member:
        yield member


def test_server_after_the_last_known_version_is_refused(postgresql_url, connect_directly, monkeypatch):
    version = connect_directly().info.server_version // 10_000
    monkeypatch.setattr(prerequisites, "MAX_MAJOR_VERSION", version - 1)
    with pytest.raises(ConfigurationError, match=f"the server has version {version}"):
        Member(postgresql_url, SCHEMA)


def test_table_with_another_access_method_is_refused(postgresql_url, connect_directly):
    connect_directly().execute(
        """CREATE FUNCTION handle_columns(internal) RETURNS table_am_handler
            LANGUAGE internal AS 'heap_tableam_handler';
        CREATE ACCESS METHOD columnar TYPE TABLE HANDLER handle_columns"""
    )
    with pytest.raises(ConfigurationError, match="table ride has another access method than heap"):
        Member(postgresql_url, "CREATE TABLE ride (id int) USING columnar")


@pytest.mark.parametrize("table", ["ride", "trip"])
@pytest.mark.parametrize(
    "sql",
    [
        "ALTER TABLE {0} ALTER fare TYPE int USING fare * 2",
        "ALTER TABLE {0} ALTER tip TYPE int USING tip * 2",
        "ALTER TABLE {0} ALTER fare TYPE int USING fare * 2; ALTER TABLE {0} ALTER fare SET STATISTICS 5",
    ],
)
def test_direct_rewrite_of_values_stops_writes_until_a_restart(member, connect_directly, table, sql):
    connect_directly().execute(sql.format(table))
    assert member.get_refusal(UPDATE).code == "schema_changed"
    assert member.database.get_problem().endswith(f"the values of table {table}: restart the peer")
    member.restart()
    member.commit_statements(UPDATE)


def test_rewrite_that_keeps_the_values_needs_no_restart(member, connect_directly):
    connection = connect_directly()
    for sql in (
        "VACUUM FULL",
        "ALTER TABLE ride ALTER fare SET STATISTICS 5",
        "CLUSTER ride USING ride_pkey",
    ):
        connection.execute(sql)
        member.commit_statements(UPDATE)
    assert member.select_rows("SELECT fare FROM ride") == [(53,)]


def test_write_waits_for_the_lock_of_a_vacuum(member, connect_directly, monkeypatch):
    """A real truncation cannot be paused, so a session with its lock stands in for the progress view."""
    holder = connect_directly()
    holder.execute("BEGIN; LOCK ride")
    assert member.get_refusal(UPDATE).code == "database_busy"
    progress = f"(SELECT {holder.info.backend_pid} AS pid, current_database() AS datname) AS progress"
    sql = blockers._AWAIT_VACUUM_SQL.replace("pg_stat_progress_vacuum", progress)
    monkeypatch.setattr(blockers, "_AWAIT_VACUUM_SQL", sql)
    wait_until(lambda: member.get_refusal(UPDATE).code == "database_contended")
