"""A transaction with DDL commits all that its session saw, or nothing."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.frontends.postgresql_relay.member import get_result
from tests.support.clusters import wait_until


@pytest.mark.parametrize(
    ("statements", "query"),
    [
        (
            """CREATE TABLE city (name text);
            INSERT INTO city SELECT md5(number::text) FROM generate_series(1, 20) AS number;
            UPDATE city SET name = upper(name) WHERE name < '8';
            ALTER TABLE city ADD id serial PRIMARY KEY;
            DELETE FROM city WHERE id = 3""",
            "TABLE city ORDER BY id",
        ),
        (
            """CREATE TABLE scan (content bytea); INSERT INTO scan VALUES ('text');
            SET LOCAL bytea_output = escape; SET LOCAL application_name = 'tool';
            ALTER TABLE scan ALTER content TYPE text;
            ALTER TABLE scan ADD author text DEFAULT current_setting('application_name')""",
            "TABLE scan",
        ),
        (
            "CREATE SEQUENCE number; SELECT setval('number', 9); SELECT setval('number', 4, false)",
            "SELECT last_value, is_called FROM number",
        ),
    ],
)
def test_commit_has_the_values_that_the_session_read(connect, statements, query):
    connection = connect()
    with connection.transaction():
        connection.execute(statements)
        expected = connection.execute(query).fetchall()
    assert get_result(connect(), query) == expected


@pytest.mark.parametrize(
    "statements",
    [
        """CREATE FUNCTION save() RETURNS void LANGUAGE plpgsql
            AS 'BEGIN CREATE TABLE saved AS TABLE job; END';
        SELECT save()""",
        "CREATE TEMPORARY TABLE saved AS TABLE job",
        """CREATE TRIGGER announce AFTER INSERT ON refused FOR EACH ROW EXECUTE FUNCTION announce_event();
        INSERT INTO refused VALUES (1)""",
    ],
)
def test_effect_that_the_migration_would_lose_is_refused(connect, statements):
    connection = connect()
    assert get_result(connection, f"CREATE TABLE refused (id int); {statements}") == "0A000"
    assert get_result(connection, "TABLE refused") == "42P01"


def test_migration_does_not_overwrite_a_later_write_to_an_unmanaged_row(cluster, connect):
    connection = connect()
    connection.execute("DELETE FROM cache")
    connection.execute("INSERT INTO cache VALUES (0)")
    connection.execute("BEGIN; CREATE TABLE counted (id int); UPDATE cache SET id = id + 1")
    with ThreadPoolExecutor() as pool:
        write = pool.submit(cluster.query_database, "a", "UPDATE cache SET id = id + 100 RETURNING id")
        wait_until(lambda: cluster.query_database("a", "SELECT 1 FROM pg_locks WHERE NOT granted"))
        assert get_result(connection, "COMMIT") == "40001"
        write.result()
    assert (get_result(connection, "TABLE cache"), get_result(connection, "TABLE counted")) == (
        [(100,)],
        "42P01",
    )


def test_migration_drops_a_table_that_was_created_directly(cluster, connect):
    with cluster.connect_database("a") as direct:
        direct.execute("CREATE TABLE scratch (id int)")
    connection = connect()
    connection.execute("DROP TABLE scratch")
    assert get_result(connection, "TABLE scratch") == "42P01"


def test_lastval_is_the_last_key_of_the_session(connect):
    connection = connect()
    connection.execute(
        """CREATE TABLE team (id serial); CREATE TABLE player (team_id int);
        INSERT INTO team VALUES (DEFAULT), (DEFAULT); INSERT INTO player VALUES (lastval());
        ALTER TABLE player ADD name text; UPDATE player SET name = lastval()"""
    )
    assert get_result(connection, "TABLE player") == [(2, "2")]
