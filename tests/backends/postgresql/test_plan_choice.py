"""A repeated statement keeps the plan that its literals would get, and locks only its partition."""

from contextlib import closing

import psycopg
import pytest

from dejima.backends.postgresql.dialect import POSTGRESQL_DIALECT
from dejima.backends.postgresql.plan_choice import PlanChooser
from dejima.model.transactions import Statement
from dejima.sql.literals import lift_literals
from tests.support.members import Member, define_share

SCHEMA = """CREATE TABLE job (id int PRIMARY KEY, status text, owner_id int);
INSERT INTO job SELECT n, CASE WHEN n > 19990 THEN 'failed' WHEN n % 2 = 0 THEN 'done' ELSE 'sent' END
FROM generate_series(1, 20000) AS n;
CREATE INDEX ON job (status);
CREATE TABLE trip (day int PRIMARY KEY, fare int) PARTITION BY LIST (day);
CREATE TABLE trip_1 PARTITION OF trip FOR VALUES IN (1); CREATE TABLE trip_2 PARTITION OF trip DEFAULT;
INSERT INTO trip VALUES (1, 0);
CREATE TABLE cache (id int, body text)"""
SHARE = define_share("pool.trip", "id, fare", "SELECT day AS id, fare FROM trip")
FIRST_FAILED = "SELECT id FROM job WHERE status = 'failed' ORDER BY id LIMIT 1"
GENERIC_COUNT_SQL = (
    "SELECT sum(generic_plans)::bigint FROM pg_prepared_statements WHERE statement ~ 'statu[s] ='"
)


@pytest.fixture(scope="module")
def member(create_postgresql_database):
    with closing(Member(create_postgresql_database(), SCHEMA, SHARE, exempt_tables=("cache",))) as member:
        yield member


def test_repeated_rare_literal_gets_no_generic_plan(member):
    for _ in range(8):
        assert member.select_rows(FIRST_FAILED) == [(19_991,)]
        member.commit_statements(f"UPDATE job SET owner_id = 1 WHERE id = ({FIRST_FAILED})")
    for connection in member.reader.connection, member.database.trial_connection:
        assert connection.fetch_rows(GENERIC_COUNT_SQL) == [(0,)]


def test_repeated_write_ignores_the_lock_of_another_partition(member):
    with psycopg.connect(member.url) as holder:
        holder.execute("LOCK trip_2")
        for fare in range(8):
            member.commit_statements(
                Statement("UPDATE trip SET fare = :fare WHERE day = :day", {"fare": fare + 1, "day": 1})
            )
            trial = member.run_incoming(("pool", [("trip", (1,), (1, fare + 1), (1, 0))]))
            assert trial.steps[0].refusal is None
    assert member.select_rows("SELECT fare FROM trip") == [(8,)]


def test_planned_query_follows_a_change_of_its_columns(member):
    sql = "SELECT * FROM cache WHERE id = 1"
    with psycopg.connect(member.url, autocommit=True) as connection:
        connection.execute("INSERT INTO cache VALUES (1, '5')")
        assert member.select_rows(sql) == [(1, "5")]
        connection.execute("ALTER TABLE cache ALTER body TYPE int USING body::int, ADD size int")
    assert member.select_rows(sql) == [(1, 5, None)]


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        ("UPDATE job SET status = 'done' WHERE id = :id AND status = 'sent'", False),
        ("SELECT * FROM job AS a JOIN job AS b ON b.id = a.owner_id WHERE a.id IN (1, 2)", False),
        ("UPDATE job SET status = 'done' WHERE owner_id = :id", False),
        ("INSERT INTO job VALUES (1, 'sent')", False),
        ("SELECT * FROM job WHERE id > 5", True),
        ("SELECT * FROM job WHERE id = owner_id AND status = 'failed'", True),
        ("SELECT * FROM job WHERE id = 1 OR status = 'failed'", True),
        ("DELETE FROM job WHERE id = 1 AND EXISTS (SELECT FROM job WHERE status = 'failed')", True),
        ("SELECT * FROM pool_trip WHERE id = :id", True),
    ],
)
def test_statement_by_key_keeps_its_prepared_plan(member, sql, expected):
    text, _ = lift_literals(sql, POSTGRESQL_DIALECT)
    assert PlanChooser(member.database.get_catalog()).needs_custom_plan(text) is expected
