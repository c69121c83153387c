"""A SQLite member compares timestamp and decimal parameters by value."""

from datetime import UTC, datetime, timedelta, timezone
from decimal import Decimal

import psycopg
import pytest

from dejima.client import Client
from tests.support.alliances import create_item_alliance

SCHEMA = """CREATE TABLE ride (id INTEGER PRIMARY KEY, pickup TIMESTAMP);
CREATE INDEX ride_pickup ON ride (pickup);
CREATE TABLE event (id INTEGER PRIMARY KEY, created_at TIMESTAMP DEFAULT CURRENT_TIMESTAMP);
CREATE TABLE stop (id INTEGER PRIMARY KEY, at TIMESTAMP);
CREATE TABLE shift (id INTEGER PRIMARY KEY, at TIMESTAMPTZ);
CREATE TABLE bill (id INTEGER PRIMARY KEY, fare NUMERIC(10, 2), tip NUMERIC(10, 2), exact TEXT);
INSERT INTO bill VALUES (1, 5, 1, NULL), (2, 50, 5, NULL);
CREATE VIEW bill_total AS SELECT id, fare + tip AS total FROM bill;"""
INSTANT = datetime(2021, 1, 1, 9, 0, 0, 70_000)
SPELLINGS = ["2021-01-01 09:00:00.070", "2021-01-01 09:00:00.07", "2021-01-01 09:00:00.070000"]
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
    rows = ", ".join(f"('{text}')" for text in [*earlier, *SPELLINGS, "2021-01-01 09:00:01"])
    cluster.commit_transaction("a", f"INSERT INTO ride (pickup) VALUES {rows}, (NULL)")
    return cluster


@pytest.fixture
def connection(cluster):
    url = cluster.manifest.peers["a"].sql_url
    with psycopg.connect(url, autocommit=True, cursor_factory=psycopg.RawCursor) as connection:
        yield connection


@pytest.mark.parametrize(
    ("condition", "expected_count"),
    [
        *((each, len(SPELLINGS)) for each in ("pickup = $1", "$1 = pickup", "pickup IN ($1, NULL)")),
        *((each, len(SPELLINGS)) for each in ("pickup BETWEEN $1 AND $1", "$1 BETWEEN pickup AND pickup")),
        *((each, 1) for each in ("pickup > $1", "$1 < pickup", "(pickup, 0) > ($1, 0)")),
        *((each, len(SPELLINGS) + 1) for each in ("pickup >= $1", "$1 <= pickup")),
        ("pickup < $1", EARLIER_COUNT),
        ("pickup <= $1", EARLIER_COUNT + len(SPELLINGS)),
        ("pickup <> $1", EARLIER_COUNT + 1),
    ],
)
def test_timestamp_is_compared_by_value_with_each_spelling(connection, condition, expected_count):
    sql = f"SELECT count(*) FROM ride WHERE {condition}"
    assert connection.execute(sql, [INSTANT]).fetchone() == (expected_count,)
    with connection.transaction(force_rollback=True):
        cursor = connection.execute(f"DELETE FROM ride WHERE {condition}", [INSTANT])
        assert cursor.rowcount == expected_count


@pytest.mark.parametrize("fractions", [[".123", ".456", ".07", ".1", ""], [".123", ".070", ".000"]])
def test_first_timestamps_of_a_column_are_found(connection, fractions):
    """JDBC omits the trailing zeros of a fraction, and node-postgres sends three digits."""
    texts = [f"2024-03-01 09:00:00{fraction}+00" for fraction in fractions]
    connection.execute("DELETE FROM stop")
    with connection.transaction():
        for text in texts:
            connection.execute("INSERT INTO stop (at) VALUES ($1)", [text])

    sql = "SELECT count(*) FROM stop WHERE at = $1"
    assert [connection.execute(sql, [text]).fetchone() for text in texts] == [(1,)] * len(texts)


def test_parameters_of_one_statement_give_an_empty_column_one_format(connection):
    values = [datetime(2024, 3, 31, hour, tzinfo=timezone(timedelta(hours=hour))) for hour in (1, 2)]
    with connection.transaction(force_rollback=True):
        connection.execute("INSERT INTO shift VALUES (1, $1), (2, $2)", values)
        connection.execute("INSERT INTO shift VALUES (3, $1)", [datetime(2024, 3, 31)])
        assert connection.execute("SELECT count(at), count(DISTINCT at) FROM shift").fetchone() == (3, 1)


def test_timestamp_condition_does_not_collate_the_result_of_a_case(connection):
    sql = "SELECT count(DISTINCT CASE WHEN pickup >= $1 THEN '20240301' || char(64 + id) || '0001' END)"
    assert connection.execute(f"{sql} FROM ride WHERE id < 3", [datetime(2020, 1, 1)]).fetchone() == (2,)


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO event (created_at) SELECT p0::TIMESTAMP WITHOUT TIME ZONE FROM (VALUES "
        "($1::TIMESTAMP WITHOUT TIME ZONE, 0)) AS imp_sen(p0, sen_counter) ORDER BY sen_counter",
        "INSERT INTO event (created_at) SELECT at FROM (SELECT $1 AS at) AS source",
        "UPDATE event SET created_at = source.column2 FROM (VALUES (1, $1)) AS source WHERE id = column1",
        "WITH source (at) AS (VALUES ($1)) UPDATE event SET created_at = at FROM source",
    ],
)
def test_timestamp_of_a_derived_table_is_stored_in_the_format_of_its_column(connection, sql):
    with connection.transaction(force_rollback=True):
        connection.execute("INSERT INTO event (id) VALUES (1)")
        cursor = connection.execute(
            f"{sql} RETURNING created_at || ''", [datetime(2024, 3, 1, 9, tzinfo=UTC)]
        )
        assert cursor.fetchall() == [("2024-03-01 09:00:00",)]


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM bill WHERE fare + tip < {}",
        "SELECT id FROM bill GROUP BY id HAVING NOT sum(fare) > {}",
        "SELECT id FROM bill_total WHERE total BETWEEN 0 AND {}",
        "SELECT id FROM bill WHERE min(fare, {}) = fare",
        "SELECT id FROM bill WHERE id = 1 AND {} < '9'::numeric",
    ],
)
def test_long_decimal_is_compared_as_a_number(cluster, connection, sql):
    assert connection.execute(sql.format("$1"), [LONG_DECIMAL]).fetchall() == [(1,)]
    assert connection.execute(sql.format(f"'{LONG_DECIMAL}'::numeric")).fetchall() == [(1,)]
    node, sql = cluster.manifest.peers["a"], sql.format(":amount").replace("'9'::numeric", ":limit")
    with Client(node.http_url, node.token) as client:
        assert client.execute_query(sql, {"amount": LONG_DECIMAL, "limit": 9}).rows == [(1,)]


def test_timestamp_in_another_format_is_refused_so_that_the_column_sorts_by_value(connection):
    with pytest.raises(psycopg.IntegrityError, match="as '2021-01-01 08:00:00'"):
        connection.execute("INSERT INTO ride (pickup) VALUES ('2021-01-01T10:00:00+02:00')")
    rows = connection.execute("SELECT id FROM ride ORDER BY pickup DESC LIMIT 1").fetchall()
    assert rows == [(EARLIER_COUNT + len(SPELLINGS) + 1,)]


def test_long_decimal_keeps_its_digits_in_a_text_column(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("UPDATE bill SET exact = $1 WHERE id = 1 AND fare + tip < $1", [LONG_DECIMAL])
        rows = connection.execute("SELECT exact FROM bill WHERE exact = $1", [LONG_DECIMAL]).fetchall()
    assert rows == [(str(LONG_DECIMAL),)]


def test_long_decimal_of_a_derived_table_is_not_compared_as_text(connection):
    sql = "UPDATE bill SET exact = amount FROM (SELECT $1 AS amount) AS bound WHERE fare + tip < amount"
    with connection.transaction(force_rollback=True):
        assert connection.execute(sql, [round(LONG_DECIMAL, 9)]).rowcount == 1
    with pytest.raises(psycopg.NotSupportedError, match="more digits than a float"):
        connection.execute(sql, [LONG_DECIMAL])


def test_long_decimal_of_a_derived_table_keeps_its_digits(connection):
    sql = "INSERT INTO bill (id, exact) SELECT * FROM (SELECT 3, $1 AS amount) AS source WHERE amount NOTNULL"
    with connection.transaction(force_rollback=True):
        rows = connection.execute(f"{sql} RETURNING exact", [LONG_DECIMAL]).fetchall()
    assert rows == [(str(LONG_DECIMAL),)]


def test_timestamp_of_a_derived_table_is_stored_in_its_format_through_a_star(connection):
    sql = "INSERT INTO event SELECT * FROM (SELECT 1, $1) AS source RETURNING created_at || ''"
    with connection.transaction(force_rollback=True):
        assert connection.execute(sql, [datetime(2024, 3, 1, 9)]).fetchall() == [("2024-03-01 09:00:00",)]


def test_json_number_equals_a_parameter_after_its_text_cast(connection):
    sql = "SELECT id FROM bill WHERE $1::text IS NULL OR json_array(id) ->> 0 = $1"
    assert connection.execute(sql, ["1"]).fetchall() == [(1,)]
