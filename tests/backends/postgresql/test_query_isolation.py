"""A query sees one snapshot and the current schema, and leaves nothing on its connection."""

import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from dejima.backends.postgresql import query_pipeline
from dejima.model.transactions import Statement
from tests.backends.postgresql.test_query_pipeline import Client
from tests.support.clusters import wait_until
from tests.support.members import Member

SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY, fare int); INSERT INTO cab VALUES (1, 10);
CREATE FUNCTION read_fare_twice() RETURNS int[] LANGUAGE plpgsql AS $$
    DECLARE first int := (SELECT fare FROM cab);
    BEGIN PERFORM pg_advisory_xact_lock(1); RETURN ARRAY[first, (SELECT fare FROM cab)]; END $$;
CREATE FUNCTION swap_tenant(name text) RETURNS text LANGUAGE plpgsql AS $$
    DECLARE previous text := coalesce(current_setting('app.tenant', true), '');
    BEGIN PERFORM set_config('app.tenant', name, false), pg_advisory_lock(2); RETURN previous; END $$;"""
LOCK_COUNT_SQL = """SELECT count(*) FROM pg_locks JOIN pg_database ON oid = database
WHERE datname = current_database() AND locktype = 'advisory' AND classid = 0 AND objid = %s"""
SWAP_SQL = "SELECT swap_tenant(:value)"
TARIFFS = "CREATE TABLE tariff (discount integer, price integer); INSERT INTO tariff VALUES (5, 900);"
REPLACE_COLUMN = (
    "ALTER TABLE tariff DROP COLUMN discount; ALTER TABLE tariff ADD COLUMN tax integer DEFAULT 19"
)


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA + TARIFFS, exempt_tables=("tariff",))) as member:
        yield member


@pytest.fixture
def connection(postgresql_url):
    with psycopg.connect(postgresql_url, autocommit=True) as connection:
        yield connection


def count_locks(connection, key):
    return connection.execute(LOCK_COUNT_SQL, [key]).fetchone()[0]


def test_volatile_function_sees_no_commit_during_its_query(member, connection):
    connection.execute("SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor(1) as executor:
        rows = executor.submit(member.select_rows, "SELECT unnest(read_fare_twice())")
        wait_until(lambda: count_locks(connection, 1) == 2)
        member.commit_statements("UPDATE cab SET fare = 20")
        connection.execute("SELECT pg_advisory_unlock(1)")
        assert rows.result() == [(10,), (10,)]


def test_settings_and_locks_of_a_function_end_with_its_query(member, connection):
    for name in "ab":
        assert member.reader.execute_query(Statement(SWAP_SQL, {"value": name}), 60).rows == [("",)]
    wait_until(lambda: count_locks(connection, 2) == 0)


def test_settings_of_a_function_do_not_reach_the_next_query_of_a_batch(member, monkeypatch):
    monkeypatch.setattr(query_pipeline, "STATEMENT_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(query_pipeline, "BATCH_TIMEOUT_SECONDS", 60)
    with closing(Client(member)) as client:
        client.repeat_until_pipelined(SWAP_SQL, "a")
        inline_count = client.executor.counts.inline_count
        assert client.run_queries(SWAP_SQL, "b", "c") == [[("",)], [("",)]]
        assert client.executor.counts.inline_count == inline_count + 2


def select_tariff(member):
    result = member.reader.execute_query(Statement("SELECT * FROM tariff"), 60)
    return dict(zip(result.columns, result.rows[0], strict=True))


def test_postgresql_query_has_the_columns_after_direct_ddl(member, connection):
    assert select_tariff(member) == {"discount": 5, "price": 900}
    connection.execute(REPLACE_COLUMN)
    assert select_tariff(member) == {"price": 900, "tax": 19}


@pytest.mark.parametrize("is_cached", [False, True])
def test_sqlite_query_has_the_columns_after_direct_ddl(tmp_path, is_cached):
    path = tmp_path / "member.db"
    with closing(Member(f"sqlite:///{path}", TARIFFS, exempt_tables=("tariff",))) as member:
        member.select_rows("SELECT * FROM tariff" if is_cached else "SELECT price FROM tariff")
        with closing(sqlite3.connect(path)) as connection:
            connection.executescript(REPLACE_COLUMN)
        member.select_rows("SELECT 1")
        assert select_tariff(member) == {"price": 900, "tax": 19}
        assert member.reader.describe_statement("SELECT * FROM tariff").columns == ["price", "tax"]


def test_parameter_has_the_type_of_its_column_after_direct_ddl(member, connection):
    sql = "SELECT count(*) FROM holiday WHERE starts_at = :value"
    connection.execute("CREATE TABLE holiday (starts_at date); INSERT INTO holiday VALUES ('2027-01-01')")
    with closing(Client(member)) as client:
        for _ in range(20):
            assert client.run_queries(sql, "2027-01-01 10:00") == [[(1,)]]
        connection.execute(
            "ALTER TABLE holiday ALTER starts_at TYPE timestamp USING starts_at + time '10:00'"
        )
        for _ in range(20):
            assert client.run_queries(sql, "2027-01-01 10:00") == [[(1,)]]


def test_text_parameter_of_a_managed_table_keeps_its_prepared_statement(member, monkeypatch):
    monkeypatch.setattr(query_pipeline, "STATEMENT_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(query_pipeline, "BATCH_TIMEOUT_SECONDS", 60)
    sql = "WITH own AS (SELECT * FROM cab) SELECT fare FROM own, generate_series(1, 1) WHERE id = :value"
    with closing(Client(member)) as client:
        assert client.repeat_until_pipelined(sql, "1") == [(10,)]
