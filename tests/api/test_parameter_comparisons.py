"""A SQLite member compares timestamp and decimal parameters by value."""

from datetime import UTC, datetime, timedelta
from decimal import Decimal

import psycopg
import pytest

from dejima.client import Client
from tests.support.alliances import create_item_alliance

SCHEMA = """CREATE TABLE ride (id INTEGER PRIMARY KEY, pickup TIMESTAMP);
CREATE INDEX ride_pickup ON ride (pickup);
CREATE TABLE event (id INTEGER PRIMARY KEY, created_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP);
CREATE TABLE bill (id INTEGER PRIMARY KEY, fare NUMERIC(10, 2), tip NUMERIC(10, 2), exact TEXT);
INSERT INTO bill VALUES (1, 5, 1, NULL), (2, 50, 5, NULL);
CREATE VIEW bill_total AS SELECT id, fare + tip AS total FROM bill;"""
INSTANT = datetime(2021, 1, 1, 9, 0, 0, 70_000)
SPELLINGS = [
    "2021-01-01 09:00:00.070",
    "2021-01-01 09:00:00.07",
    "2021-01-01T09:00:00.070000Z",
    "2020-12-31T23:00:00.07-10:00",
    "2021-01-02 00:00:00.07+15",
    "20210101T090000.07",
    "2020-W53-5T09:00:00.07",
]
"""Of `INSTANT`."""
EARLIER_COUNT = 40
"""Exceeds the number of values from which a column's format is sampled."""
LONG_DECIMAL = Decimal(25) / 3


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    alliance = create_item_alliance("ab")
    alliance.schemas["a"] += SCHEMA
    alliance.peers["a"]["managed_tables"] = "all"
    cluster = start_module_alliance(alliance)
    earlier = [str(datetime(2020, 12, 31) + timedelta(minutes=index)) for index in range(EARLIER_COUNT)]
    rows = ", ".join(f"('{text}')" for text in [*earlier, *SPELLINGS, "2021-01-01T09:00:01"])
    cluster.commit_transaction("a", f"INSERT INTO ride (pickup) VALUES {rows}, (NULL)")
    return cluster


@pytest.fixture
def connection(cluster):
    url = cluster.manifest.peers["a"].sql_url
    with psycopg.connect(url, autocommit=True, cursor_factory=psycopg.RawCursor) as connection:
        yield connection


@pytest.mark.xfail(strict=True, reason="The parameter is compared as text")
@pytest.mark.parametrize(
    ("condition", "expected_count"),
    [
        ("pickup = $1", len(SPELLINGS)),
        ("pickup IN ($1, $1)", len(SPELLINGS)),
        ("pickup BETWEEN $1 AND $1", len(SPELLINGS)),
        ("pickup >= $1 AND $1 >= pickup", len(SPELLINGS)),
        ("pickup > $1", 1),
        ("$1 < ride.pickup", 1),
        ("pickup <= $1", EARLIER_COUNT + len(SPELLINGS)),
        ("id = 1 OR pickup = $1 OR id = 2", len(SPELLINGS) + 2),
        ("(pickup, id) > ($1, 0)", len(SPELLINGS) + 1),
        ("pickup <> $1", EARLIER_COUNT + 1),
        ("pickup NOT IN ($1)", EARLIER_COUNT + 1),
        ("pickup NOT BETWEEN $1 AND $1", EARLIER_COUNT + 1),
    ],
)
def test_timestamp_is_compared_by_value_with_each_spelling(connection, condition, expected_count):
    sql = f"SELECT count(*) FROM ride WHERE {condition}"
    assert connection.execute(sql, [INSTANT]).fetchone() == (expected_count,)
    with connection.transaction(force_rollback=True):
        cursor = connection.execute(f"DELETE FROM ride WHERE {condition}", [INSTANT])
        assert cursor.rowcount == expected_count


@pytest.mark.parametrize(
    ("bounds", "expected_count"),
    [((datetime.min, datetime.max), EARLIER_COUNT + len(SPELLINGS) + 1), ((None, INSTANT), 0)],
)
def test_timestamp_range_accepts_extreme_and_null_bounds(connection, bounds, expected_count):
    sql = "SELECT count(*) FROM ride WHERE pickup BETWEEN $1 AND $2"
    assert connection.execute(sql, bounds).fetchone() == (expected_count,)


@pytest.mark.xfail(strict=True, reason="The parameter gets no format")
@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO event (created_at) SELECT p0::TIMESTAMP WITHOUT TIME ZONE FROM (VALUES "
        "($1::TIMESTAMP WITHOUT TIME ZONE, 0)) AS imp_sen(p0, sen_counter) ORDER BY sen_counter",
        "INSERT INTO event (created_at) SELECT at FROM (SELECT $1 AS at) AS source",
        "UPDATE event SET created_at = source.column2 FROM (VALUES (1, $1)) AS source WHERE id = column1",
        "WITH source (key, at) AS (VALUES (1, $1)) UPDATE event SET created_at = at FROM source WHERE id = key",
    ],
)
def test_timestamp_of_a_derived_table_is_stored_in_the_format_of_its_column(connection, sql):
    with connection.transaction(force_rollback=True):
        connection.execute("INSERT INTO event (id) VALUES (1)")
        cursor = connection.execute(
            f"{sql} RETURNING created_at || ''", [datetime(2024, 3, 1, 9, tzinfo=UTC)]
        )
        assert cursor.fetchall() == [("2024-03-01 09:00:00",)]


@pytest.mark.xfail(strict=True, reason="The parameter is compared as text")
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM bill WHERE fare + tip < {}",
        "SELECT id FROM bill GROUP BY id HAVING NOT sum(fare) > {}",
        "SELECT id FROM bill_total WHERE total BETWEEN 0 AND {}",
        "SELECT id FROM bill WHERE min(fare, {}) = fare",
        "WITH bound AS (SELECT {} AS amount) SELECT id FROM bill, bound WHERE fare + tip < amount",
    ],
)
def test_long_decimal_is_compared_as_a_number(cluster, connection, sql):
    assert connection.execute(sql.format("$1"), [LONG_DECIMAL]).fetchall() == [(1,)]
    assert connection.execute(sql.format(f"'{LONG_DECIMAL}'::numeric")).fetchall() == [(1,)]
    node = cluster.manifest.peers["a"]
    with Client(node.http_url, node.token) as client:
        assert client.execute_query(sql.format(":amount"), {"amount": LONG_DECIMAL}).rows == [(1,)]


def test_long_decimal_keeps_its_digits_in_a_text_column(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("UPDATE bill SET exact = $1 WHERE id = 1 AND fare + tip < $1", [LONG_DECIMAL])
        rows = connection.execute("SELECT exact FROM bill WHERE exact = $1", [LONG_DECIMAL]).fetchall()
    assert rows == [(str(LONG_DECIMAL),)]
