"""The replay of a PostgreSQL statement that rewrites or fills a table."""

import pytest

from dejima.database import migration_steps
from tests.database.test_migration_replay import DRIVERS, SCHEMA, Member, create_members, migrate_members

__all__ = ["create_members"]

CHECKS_QUERY = """SELECT conrelid::regclass::text, pg_get_constraintdef(oid), coninhcount,
obj_description(oid) FROM pg_constraint WHERE conname = 'is_high' ORDER BY 1"""


@pytest.mark.parametrize("action", ["ALTER rank TYPE int", "ADD id serial"])
def test_rewrite_keeps_rows_that_violate_an_unvalidated_check(create_postgresql_database, action):
    schema = f"""{SCHEMA}{DRIVERS}
    CREATE TABLE fare (name text PRIMARY KEY, rank bigint) PARTITION BY LIST (name);
    CREATE TABLE other_fare PARTITION OF fare DEFAULT; INSERT INTO fare SELECT name, rank FROM driver;
    ALTER TABLE fare ADD CONSTRAINT is_high CHECK (name > 'x') NOT VALID;
    COMMENT ON CONSTRAINT is_high ON fare IS 'For new rows'"""
    member, copy = (Member(create_postgresql_database(), schema) for _ in range(2))
    copy.execute_directly("CLUSTER other_fare USING other_fare_pkey")
    expected_checks = member.query_rows(CHECKS_QUERY)
    migrate_members(member, copy, f"ALTER TABLE fare {action}")
    rows = member.query_rows("TABLE fare ORDER BY name")
    assert [row[:2] for row in rows] == [("a", 2), ("b", 1), ("c", 3)]
    assert copy.query_rows("TABLE fare ORDER BY name") == rows
    assert member.query_rows(CHECKS_QUERY) == copy.query_rows(CHECKS_QUERY) == expected_checks


@pytest.mark.parametrize(
    "script",
    [
        "SELECT name INTO line FROM driver",
        """CREATE TABLE line AS SELECT name, timestamp '2020-01-01' AS start FROM driver;
        ALTER TABLE line ALTER start TYPE timestamptz USING start AT TIME ZONE 'UTC'""",
    ],
)
def test_repeatable_statement_has_no_row_limit(create_members, monkeypatch, script):
    monkeypatch.setattr(migration_steps, "MAX_REPEATABLE_ROWS_LENGTH", 0)
    monkeypatch.setattr(migration_steps, "MAX_ROWS_LENGTH", 0)
    member, copy = create_members("postgres")
    migrate_members(member, copy, script)
    rows = member.query_rows("TABLE line ORDER BY name")
    assert [row[0] for row in rows] == ["a", "b", "c"]
    assert copy.query_rows("TABLE line ORDER BY name") == rows
