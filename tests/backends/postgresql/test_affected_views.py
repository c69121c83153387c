"""The check of a migration scans each view whose rows may change, and no view of an unrelated table."""

from contextlib import closing

import psycopg
import pytest

from dejima.backends.connect import connect_snapshot
from dejima.backends.postgresql.catalog.queries import CREATE_VIEW_ANCHOR, OWN_SCHEMA
from dejima.backends.postgresql.schema.affected_views import CatalogState, build_view_test
from dejima.engine.copies.read_snapshots import ReadSnapshot

SCHEMA = f"""CREATE SCHEMA {OWN_SCHEMA}; {CREATE_VIEW_ANCHOR};
CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int);
CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 1);
CREATE TABLE ride (id int PRIMARY KEY, fare int, tip int, mood mood, pair pair);
INSERT INTO ride VALUES (1, 2, 3, 'calm', ROW(1));
CREATE TABLE trip (id int) PARTITION BY RANGE (id); CREATE TABLE trip_1 PARTITION OF trip DEFAULT;
CREATE TABLE spare (id int); CREATE VIEW trips AS SELECT id FROM trip;
CREATE TABLE rate (value int);
CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT value FROM rate'"""
VIEWS = {
    "ride": "SELECT id, fare, mood, pair FROM ride",
    "star": "SELECT id, fare * 2 AS note FROM ride",
    "trip": "SELECT id FROM trips",
}
RIDES = "ride star"
ALL = "ride star trip"


@pytest.fixture(scope="module")
def url(create_postgresql_database):
    url = create_postgresql_database()
    with psycopg.connect(url) as connection:
        connection.execute(SCHEMA)
    return url


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("SELECT set_config('TimeZone', 'UTC', true); ALTER TABLE account ADD note text DEFAULT 'x'", ""),
        ("DO 'BEGIN UPDATE account SET balance = 2; END'; ALTER TABLE account ALTER balance TYPE text", ""),
        ("ALTER TABLE account ADD ride_id int REFERENCES ride; CREATE INDEX ON ride (fare)", ""),
        ("CREATE TYPE size AS ENUM ('s'); ALTER TABLE account ADD size size; DROP TABLE spare", ""),
        (
            "ALTER TABLE ride ADD extra int DEFAULT 1 NOT NULL; ALTER TABLE ride ALTER extra DROP DEFAULT",
            "star",
        ),
        ("DO 'BEGIN UPDATE ride SET fare = 5; END'", RIDES),
        ("TRUNCATE ride", RIDES),
        ("ALTER TABLE ride ALTER fare TYPE int USING fare + 1", RIDES),
        ("ALTER TABLE ride RENAME fare TO old; ALTER TABLE ride RENAME tip TO fare", RIDES),
        ("ALTER TABLE ride DROP fare; ALTER TABLE ride ADD fare int", RIDES),
        ("ALTER TABLE ride RENAME TO old; ALTER TABLE account RENAME TO ride", RIDES),
        ("CREATE SCHEMA dejima; CREATE TABLE dejima.ride (id int)", RIDES),
        ("ALTER TABLE ride ENABLE ROW LEVEL SECURITY", RIDES),
        ("INSERT INTO trip_1 VALUES (1)", "trip"),
        ("ALTER TABLE trip ATTACH PARTITION spare FOR VALUES FROM (1) TO (2)", "trip"),
        ("ALTER TABLE trip DETACH PARTITION trip_1", "trip"),
        ("CREATE OR REPLACE VIEW trips AS SELECT id FROM account", "trip"),
        ("ALTER TYPE mood RENAME VALUE 'calm' TO 'quiet'", ALL),
        ("ALTER TYPE pair ADD ATTRIBUTE b int", ALL),
        ("CREATE OPERATOR * (LEFTARG = int, RIGHTARG = int, FUNCTION = int4pl)", ALL),
        ("CREATE OR REPLACE FUNCTION get_rate() RETURNS int IMMUTABLE RETURN 2", ALL),
        ("INSERT INTO rate VALUES (2)", ALL),
    ],
)
def test_views_that_need_a_scan(url, script, expected):
    with closing(ReadSnapshot(connect_snapshot(url), {})) as snapshot:
        old = CatalogState(snapshot.stream_rows)
    with closing(ReadSnapshot(connect_snapshot(url, script), {})) as snapshot:
        is_affected = build_view_test(old, snapshot.stream_rows)

    assert [name for name, sql in VIEWS.items() if is_affected(sql)] == expected.split()
