"""Common statements lock rows, not tables."""

import msgspec
import pytest

from dejima.model.changes import READ
from dejima.sql.errors import StatementError
from tests.rules.lock_support import LockedDatabase, has_conflict

SCHEMA = """
CREATE TABLE driver (id INTEGER PRIMARY KEY, name TEXT UNIQUE COLLATE NOCASE, rating REAL);
CREATE TABLE ride (id INTEGER PRIMARY KEY, driver_id INTEGER REFERENCES driver, zone INTEGER, fare INTEGER);
CREATE INDEX ride_zone ON ride (zone, fare);
CREATE TABLE archive (id INTEGER PRIMARY KEY, name TEXT);
CREATE VIEW every_ride AS
    SELECT ride.id AS ride_id, name FROM ride JOIN driver ON driver.id = ride.driver_id
    UNION ALL SELECT id, name FROM archive;
CREATE TRIGGER archive_ride AFTER DELETE ON ride WHEN old.fare > 0 BEGIN
    INSERT INTO archive SELECT old.id, name FROM driver WHERE id = old.driver_id;
END;
INSERT INTO driver VALUES (1, 'ann', 5), (2, 'bo', 4), (3, 'cy', 3);
INSERT INTO ride VALUES (7, 1, 30, 10), (8, 2, 31, 10);
"""


@pytest.fixture(scope="module")
def database():
    return LockedDatabase(SCHEMA)


@pytest.mark.parametrize(
    ("sql", "parameters", "expected_keys"),
    [
        ("SELECT * FROM ride WHERE id = :k", {"k": "7"}, [("ride(id)", 7)]),
        ("SELECT * FROM ride WHERE rowid IN (?2, ?1, NULL)", (7, 8.0), [("ride(id)", 7), ("ride(id)", 8)]),
        ("SELECT * FROM ride WHERE zone = 30 AND fare <> 1", (), [("ride(zone)", 30)]),
        ("SELECT * FROM ride WHERE fare = 10", (), [("ride",)]),
        ("SELECT * FROM driver WHERE name = 'ANN'", (), [("driver(name)", "ann")]),
        (
            "SELECT * FROM every_ride WHERE ride_id = :k",
            {"k": 7},
            [("ride(id)", 7), ("driver(id)", 1), ("archive(id)", 7)],
        ),
        (
            "SELECT (SELECT name FROM driver WHERE driver.id = driver_id) FROM ride WHERE id = 8",
            (),
            [("ride(id)", 8), ("driver(id)", 2)],
        ),
        (
            "SELECT * FROM (SELECT zone, sum(fare) FROM ride GROUP BY zone) WHERE zone = 30",
            (),
            [("ride(zone)", 30)],
        ),
        ("INSERT OR IGNORE INTO driver (name) VALUES ('Bo')", (), [("driver(name)", "bo")]),
        ("INSERT INTO ride VALUES (9, 99, 0, 0)", (), [("ride(id)", 9), ("driver(id)", 99)]),
    ],
)
def test_read_locks_name_the_rows_that_a_statement_depends_on(database, sql, parameters, expected_keys):
    assert database.run_trial(sql, parameters)[1] == dict.fromkeys(expected_keys, READ)


@pytest.mark.parametrize(
    ("first", "second", "expected_conflict"),
    [
        ("INSERT INTO ride VALUES (9, 3, 30, 10)", "UPDATE driver SET rating = 1 WHERE id = 3", False),
        ("INSERT INTO ride VALUES (9, 3, 30, 10)", "INSERT INTO ride VALUES (10, 3, 30, 10)", False),
        ("INSERT INTO ride VALUES (9, 3, 30, 10)", "DELETE FROM driver WHERE id = 3", True),
        ("INSERT INTO driver VALUES (4, 'di', 0)", "UPDATE driver SET name = 'DI' WHERE id = 3", True),
        ("DELETE FROM ride WHERE id = 7", "DELETE FROM ride WHERE id = 8", False),
        ("DELETE FROM ride WHERE id = 7", "UPDATE driver SET name = 'x' WHERE id = 1", True),
        ("DELETE FROM ride WHERE id = 7", "UPDATE driver SET name = 'x' WHERE id = 2", False),
        (
            "UPDATE ride SET fare = (SELECT rating FROM driver WHERE id = driver_id) WHERE id = 7",
            "UPDATE driver SET rating = 1 WHERE id = (SELECT driver_id FROM ride WHERE id = 8)",
            False,
        ),
    ],
)
def test_writes_conflict_only_if_they_interact(database, first, second, expected_conflict):
    assert has_conflict(database.run_trial(first)[1], database.run_trial(second)[1]) == expected_conflict


def test_lock_keys_survive_serialization(database):
    _, locks = database.run_trial("INSERT INTO driver VALUES (4, '99999999999999999999', 0), (5, x'00', 0)")
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(locks)) == locks


def test_plan_lists_the_tables_of_triggers(database):
    assert database.planner.compile_statement("DELETE FROM ride").tables == {"ride", "driver", "archive"}


def test_table_outside_the_catalog_is_refused(database):
    with pytest.raises(StatementError, match="sqlite_schema"):
        database.planner.compile_statement("SELECT * FROM sqlite_schema")


def test_exponential_expansion_is_refused(database):
    tables = ", ".join(f"t{index + 1} AS (SELECT 1 FROM t{index} a, t{index} b)" for index in range(40))
    with pytest.raises(StatementError, match="max_relation_count"):
        database.planner.compile_statement(f"WITH t0 AS (SELECT * FROM ride), {tables} SELECT * FROM t40")


def test_reported_table_without_a_planned_lock_is_locked(database):
    locks = {}
    plan = database.planner.compile_statement("SELECT * FROM ride WHERE id = 7", ["ride", "driver"])
    plan.add_read_locks((), locks)
    assert locks == {("ride(id)", 7): READ, ("driver",): READ}
