"""Transactions at a PostgreSQL member are isolated. Peer a uses SQLite, and peer b PostgreSQL."""

from contextlib import suppress

import psycopg
import pytest

from tests.support.alliances import create_item_alliance

POSTGRESQL_SCHEMA = """CREATE TABLE driver (id int PRIMARY KEY); INSERT INTO driver VALUES (1), (2);
CREATE DOMAIN query_text AS text; CREATE DOMAIN checked_query AS query_text;
CREATE TYPE pair AS (name text, value text);
CREATE FUNCTION run_query(query_text) RETURNS SETOF pair IMMUTABLE LANGUAGE c AS 'tablefunc', 'crosstab';
ALTER EXTENSION plpgsql ADD FUNCTION run_query;
CREATE OPERATOR @@@ (FUNCTION = run_query, RIGHTARG = query_text);
CREATE TABLE report (id int PRIMARY KEY, source checked_query);
INSERT INTO report VALUES (1, 'SELECT id::text, ''a'', ''b'' FROM driver');"""


@pytest.fixture(scope="module")
def cluster(start_module_alliance, create_postgresql_database):
    alliance = create_item_alliance("ab")
    alliance.peers["b"].update(database=create_postgresql_database(), managed_tables="all")
    alliance.peers["a"]["managed_tables"] = "all"
    alliance.schemas["b"] += POSTGRESQL_SCHEMA
    return start_module_alliance(alliance)


@pytest.fixture
def connection(cluster):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        yield connection


def test_operator_on_a_domain_column_locks_what_it_reads(cluster):
    url = cluster.manifest.peers["b"].sql_url
    with psycopg.connect(url) as first, psycopg.connect(url) as second:
        for session in (first, second):
            session.execute("SET LOCAL lock_timeout = 500")
            session.execute("SELECT (@@@ source)::text FROM report WHERE id = 1")
        for driver_id, session in enumerate((first, second), 1):
            with suppress(psycopg.errors.SerializationFailure, psycopg.errors.LockNotAvailable):
                session.execute("DELETE FROM driver WHERE id = %s", [driver_id])
                session.commit()
            session.rollback()
        assert first.execute("SELECT id FROM driver").rowcount >= 1


def test_block_chained_to_a_failed_one_has_one_snapshot(cluster, connection):
    with psycopg.connect(cluster.manifest.peers["b"].sql_url, autocommit=True) as reader:
        for sql in ("SET default_transaction_read_only = on", "BEGIN", "SELECT 1 / 0", "ROLLBACK AND CHAIN"):
            with suppress(psycopg.errors.DivisionByZero):
                reader.execute(sql)
        [(total,)] = reader.execute("SELECT value FROM item WHERE id = 1")
        connection.execute("UPDATE item SET value = CASE id WHEN 1 THEN -10 ELSE 10 END WHERE id < 3")
        with suppress(psycopg.errors.SerializationFailure):
            total += reader.execute("SELECT value FROM item WHERE id = 2").fetchone()[0]
            reader.execute("COMMIT")
            assert total == 0
