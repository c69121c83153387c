"""Rewritten parameters and arithmetic keep their meaning. Peer a uses SQLite, and peer b PostgreSQL."""

import asyncio
from contextlib import suppress
from datetime import date, time
from decimal import Decimal
from urllib.parse import urlsplit
from uuid import UUID, uuid4

import asyncpg
import psycopg
import pytest

from dejima.client import Client, InvalidError, Statement
from tests.support.alliances import create_item_alliance

KEY = UUID("aaaaaaaa-0000-4000-8000-000000000001")
HOUR = "strftime('%s', at) / 3600"
SHARED_SCHEMA = "CREATE TABLE car (id UUID PRIMARY KEY, seats BIGINT);"
SQLITE_SCHEMA = f"""CREATE TABLE log (id INTEGER PRIMARY KEY, device UUID);
INSERT INTO log VALUES (1, '{str(KEY).upper()}');
CREATE TABLE queue (device UUID PRIMARY KEY);
CREATE TABLE badge (id UUID PRIMARY KEY);
CREATE TABLE sensor (device UUID);
CREATE VIEW devices AS SELECT device FROM log UNION ALL SELECT device FROM sensor;
CREATE TABLE lease (owner TEXT PRIMARY KEY);
CREATE TABLE slot (room INTEGER, starts_at TIME, PRIMARY KEY (room, starts_at));
CREATE TABLE booking (id INTEGER PRIMARY KEY, room INTEGER, starts_at TIME);
CREATE TABLE ride (id INTEGER PRIMARY KEY, at TIMESTAMP, cents INTEGER);
INSERT INTO ride VALUES (1, '2026-01-01 10:05:00', 100), (2, '2026-01-01 10:35:00', 200);
CREATE TABLE hourly (id INTEGER PRIMARY KEY, at TIMESTAMP);
CREATE UNIQUE INDEX hourly_hour ON hourly ({HOUR});"""


@pytest.fixture(scope="module")
def cluster(start_module_alliance, create_postgresql_database):
    alliance = create_item_alliance("ab")
    alliance.peers["b"].update(database=create_postgresql_database(), managed_tables="all")
    alliance.peers["a"]["managed_tables"] = "all"
    alliance.schemas["a"] += SHARED_SCHEMA + SQLITE_SCHEMA
    alliance.schemas["b"] += SHARED_SCHEMA
    views = dict.fromkeys("ab", "SELECT id, seats FROM car")
    alliance.add_group("ab", views, table="car", columns={"id": "uuid", "seats": "integer"})
    return start_module_alliance(alliance)


@pytest.fixture
def connection(cluster):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        connection.execute("DELETE FROM car; DELETE FROM queue; DELETE FROM log WHERE id > 1")
        yield connection


def create_client(cluster):
    peer = cluster.manifest.peers["a"]
    return Client(peer.http_url, token=urlsplit(peer.sql_url).password, timeout_seconds=120)


def test_retry_of_a_committed_key_ignores_later_spellings(cluster, connection):
    sql = "INSERT INTO log (device) VALUES (:device)"
    with create_client(cluster) as client:
        client.execute_statement(sql, {"device": KEY}, idempotency_key="first")
        cluster.commit_transaction("b", f"INSERT INTO car VALUES ('{KEY}', 4)")
        client.execute_statement(sql, {"device": KEY}, idempotency_key="first")
    assert connection.execute("SELECT id FROM log").rowcount == 2


def test_uuid_in_a_text_expression_is_canonical(connection):
    connection.execute(f"INSERT INTO lease VALUES ('driver:{KEY}')")
    assert connection.execute("DELETE FROM lease WHERE owner <> 'driver:' || %s", [KEY]).rowcount == 0


def test_time_has_one_spelling_in_parent_and_child(connection):
    connection.execute("INSERT INTO slot VALUES (1, '09:30')")
    connection.execute("INSERT INTO slot VALUES (2, %s)", [time(9, 30)])
    connection.execute("INSERT INTO booking VALUES (1, 2, %s)", [time(9, 30)])
    assert connection.execute("SELECT id FROM booking JOIN slot USING (room, starts_at)").rowcount == 1


def test_numeric_cast_keeps_another_integer_division(connection):
    sql = "SELECT CAST(sum(cents) AS NUMERIC) FROM ride GROUP BY unixepoch(at) / 3600"
    assert connection.execute(sql).fetchall() == [(300,)]


def test_copied_uuid_is_compared_by_value(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("INSERT INTO badge SELECT device FROM log")
        assert connection.execute("DELETE FROM badge WHERE id <> %s", [KEY]).rowcount == 0
        assert connection.execute("DELETE FROM badge WHERE id = %s", [KEY]).rowcount == 1


@pytest.mark.parametrize("has_row", [False, True])
def test_private_spelling_does_not_block_a_shared_key(cluster, connection, has_row):
    if has_row:
        cluster.commit_transaction("b", f"INSERT INTO car VALUES ('{KEY}', 4)")
    connection.execute("INSERT INTO car VALUES (%s, 5) ON CONFLICT (id) DO UPDATE SET seats = 5", [KEY])
    assert connection.execute("SELECT id, seats FROM car").fetchall() == [(KEY, 5)]


@pytest.mark.parametrize("expression", ["CAST(%s AS UUID)", "cast( %s::uuid as uuid )"])
def test_cast_to_uuid_keeps_the_value(connection, expression):
    value = uuid4()
    connection.execute(f"INSERT INTO queue VALUES ({expression})", [value])
    sql = f"SELECT CAST(device AS TEXT) FROM queue WHERE device = CAST('{value}' AS UUID)"
    sql += f"AND device = {expression}"
    assert connection.execute(sql, [str(value)]).fetchall() == [(str(value),)]


def test_cast_of_a_column_to_uuid_keeps_the_value_or_is_refused(connection):
    with suppress(psycopg.NotSupportedError):
        connection.execute("INSERT INTO queue SELECT CAST(device AS UUID) FROM log")
        assert connection.execute("SELECT lower(device) FROM queue").fetchall() == [(str(KEY),)]


def test_refusal_of_a_sorted_range_follows_the_lookup_of_the_key(cluster, connection):
    sql = "INSERT INTO log (device) SELECT device FROM devices WHERE device >= :device ORDER BY device"
    with create_client(cluster) as client:
        client.execute_statement(sql, {"device": KEY}, idempotency_key="range")
        connection.execute(f"INSERT INTO sensor VALUES ('{KEY}')")
        client.execute_statement(sql, {"device": KEY}, idempotency_key="range")
        with pytest.raises(InvalidError, match=r"cannot sort log\.device, sensor\.device"):
            client.execute_statement(sql, {"device": KEY})
    assert connection.execute("SELECT id FROM log").rowcount == 2


def test_uuid_in_a_union_is_compared_by_value(connection):
    sql = "SELECT 1 FROM (SELECT device FROM queue UNION ALL SELECT device FROM log) WHERE device = %s"
    assert connection.execute(sql, [KEY]).rowcount == 1


def test_conflict_target_matches_an_expression_index(connection):
    sql = f"INSERT INTO hourly VALUES (1, '2026-01-01 10:05:00') ON CONFLICT ({HOUR}) DO NOTHING"
    assert connection.execute(sql).rowcount == 1


@pytest.mark.parametrize(
    "template",
    [
        "{}",
        "1 + {}",
        "({})",
        "id AND {} > 0",
        "NOT {}",
        "{} IS NOT NULL",
        "{} NOT IN (1)",
        "{} COLLATE BINARY",
        "CASE WHEN id THEN {} END",
        "(SELECT {})",
        "sum({}) OVER ()",
        "sum({}) FILTER (WHERE id)",
        "{} || 'h'",
        "{} NOT LIKE 'a' ESCAPE 'b'",
        "{} BETWEEN 1 AND 2",
        "-{}",
        "{} NOTNULL",
    ],
)
def test_arithmetic_keeps_the_column_name(connection, template):
    expression = template.format(HOUR)
    for sql in (f"SELECT {expression} FROM ride", f"SELECT * FROM (SELECT DISTINCT {expression} FROM ride)"):
        assert connection.execute(sql).description[0].name == expression


def test_uuid_in_a_text_function_of_a_join_is_canonical(connection):
    sql = f"SELECT 1 FROM log JOIN ride ON instr('{KEY}', %s) > 0"
    assert connection.execute(sql, [KEY]).rowcount == 2


def test_uuid_read_from_a_private_table_does_not_block_a_shared_key(connection):
    with connection.transaction():
        connection.execute("UPDATE log SET id = id RETURNING device")
        connection.execute("INSERT INTO car VALUES (%s, 5)", [KEY])
    assert connection.execute("SELECT id FROM car").fetchall() == [(KEY,)]


def test_computed_uuid_is_compared_by_value(connection):
    with connection.transaction(force_rollback=True):
        connection.execute(f"INSERT INTO badge VALUES (upper('{KEY}'))")
        assert connection.execute("DELETE FROM badge WHERE id = %s", [KEY]).rowcount == 1


@pytest.mark.parametrize(
    "type_name", ["UUID", "date", '"Time"', "TIMESTAMP(3)", "TIMESTAMP WITH TIME ZONE", "JSONB"]
)
def test_cast_that_would_yield_a_number_is_refused(cluster, connection, type_name):
    cast = f"CAST((SELECT at AS value) AS {type_name})"
    for sql in (f"SELECT {cast} - 1 FROM ride", f"UPDATE ride SET at = {cast} WHERE id = 0"):
        with pytest.raises(psycopg.NotSupportedError, match="yields a number"):
            connection.execute(sql)
        with create_client(cluster) as client, pytest.raises(InvalidError, match="yields a number"):
            client.execute_statement(sql)


def test_other_casts_and_aliases_are_accepted(connection):
    sql = """SELECT CAST(NULL AS UUID), CAST(%s AS TEXT), CAST(id AS BOOLEAN), 'CAST(at AS DATE)',
        CAST((SELECT date(at) AS date) AS TEXT) FROM ride WHERE id = 1"""
    assert connection.execute(sql, ["a"]).fetchall() == [(None, "a", 1, "CAST(at AS DATE)", "2026-01-01")]


@pytest.mark.parametrize("divisor", ["'[8]' ->> 0", "(0 + 0) || 8", "8 COLLATE BINARY"])
def test_numeric_cast_keeps_its_fraction_with_a_compound_divisor(connection, divisor):
    sql = f"SELECT CAST(cents AS NUMERIC) / {divisor} FROM ride WHERE id = 1"
    assert connection.execute(sql).fetchall() == [(12.5,)]


@pytest.mark.parametrize(
    "expression", ["coalesce(car.id, device)", "CASE WHEN seats THEN car.id ELSE device END"]
)
def test_uuid_from_one_of_two_columns_is_compared_by_value(connection, expression):
    sql = f"SELECT 1 FROM log LEFT JOIN car ON false WHERE {expression}"
    assert connection.execute(f"{sql} = %s", [KEY]).rowcount == 1
    assert connection.execute(f"{sql} <> %s", [KEY]).rowcount == 0


@pytest.mark.parametrize(
    "template", ["SELECT {} FROM ride WHERE id = 1", "UPDATE ride SET cents = 100 WHERE id = 1 RETURNING {}"]
)
def test_columns_after_a_star_keep_their_types(cluster, connection, template):
    sql = template.format("*, cents > 0, id + 0, id - 1, coalesce(id > 0, false)")

    async def fetch_described_row():
        other = await asyncpg.connect(cluster.manifest.peers["a"].sql_url)
        try:
            return await other.fetchrow(sql)
        finally:
            await other.close()

    for row in (connection.execute(sql).fetchone(), asyncio.run(fetch_described_row())):
        assert repr(tuple(row)[3:]) == "(True, 1, 0, True)"


@pytest.mark.parametrize(
    ("expression", "divisor"),
    [
        ("sum(seats) / %s", 2),
        ("sum(seats) / %s", "2"),
        ("-seats / %s * -1", Decimal(2)),
        ("seats / CAST(%s AS NUMERIC)", 2),
        ("json_array(seats) ->> 0 / %s", Decimal(2)),
    ],
)
def test_decimal_quotient_above_53_bits_is_refused(connection, expression, divisor):
    sql = f"SELECT {expression} FROM car"
    connection.execute("INSERT INTO car VALUES (%s, %s)", [KEY, 2**54 - 2])
    assert connection.execute(sql, [divisor]).fetchall() == [(2**53 - 1,)]
    connection.execute("UPDATE car SET seats = seats + 4")
    with pytest.raises(psycopg.NotSupportedError, match="decimal quotient"):
        connection.execute(sql, [divisor])


def test_division_of_a_json_value_and_a_decimal_keeps_its_fraction(connection):
    sql = "SELECT '[5]' ->> 0 / %s, %s / json_extract('[5]', '$[0]'), '[5]' ->> 0 / %s"
    row = connection.execute(sql, [Decimal(4), Decimal(4), 4]).fetchone()
    assert list(map(float, row)) == [1.25, 0.8, 1]


def test_rounded_decimal_quotient_is_not_stored_over_http(cluster, connection):
    connection.execute("INSERT INTO car VALUES (%s, %s)", [KEY, 2**54 + 2])
    statement = Statement("UPDATE car SET seats = seats / :divisor", {"divisor": Decimal(2)})
    with create_client(cluster) as client, pytest.raises(InvalidError, match="decimal quotient"):
        client.execute_transaction([statement])
    assert connection.execute("SELECT seats FROM car").fetchall() == [(2**54 + 2,)]


def test_integer_and_float_quotients_may_exceed_53_bits(connection):
    connection.execute("INSERT INTO car VALUES (%s, %s)", [KEY, 2**54 + 2])
    sql = "SELECT CAST(sum(seats) AS BIGINT) / %s, CAST(sum(seats) AS REAL) / %s, sum(seats) / %s FROM car"
    assert connection.execute(sql, [2, Decimal(2), 2**50]).fetchall() == [(2**53 + 1, 2.0**53, 16)]


@pytest.mark.parametrize(
    ("type_name", "text"),
    [
        ("DATE", "2026-01-02"),
        ("time", "09:30:00"),
        ("TIMESTAMP(6)", "2026-01-02 03:04:05"),
        ("TIMESTAMP WITH TIME ZONE", "2026-01-02 03:04:05+00:00"),
        ("JSONB", "[1]"),
    ],
)
def test_cast_of_a_parameter_or_a_literal_equals_the_cast_operator(connection, type_name, text):
    for operand, value in [("%s", text), ("%s", None), (f"'{text}'", None)]:
        parameters = [value] * operand.count("%s")
        expected = connection.execute(f"SELECT {operand}::{type_name}", parameters).fetchone()
        assert str(expected[0]).startswith(text[:8] if value or not parameters else "None")
        for argument in (operand, f"{operand}::{type_name}"):
            sql = f"SELECT CAST({argument} AS {type_name})"
            assert connection.execute(sql, parameters).fetchone() == expected


@pytest.mark.parametrize("prefix", ["", "*,"])
@pytest.mark.parametrize(
    ("expression", "expected"),
    [("ok + ok", 2), ("-ok", -1), ("max(ok + ok)", 2), ("(id > 0) + (id < 2)", 2), ("ok + ok > 1", True)],
)
def test_arithmetic_on_booleans_yields_an_integer(cluster, connection, prefix, expression, expected):
    sql = f"SELECT {prefix} {expression} FROM (SELECT id, CAST(id AS BOOLEAN) AS ok FROM ride WHERE id = 1)"

    async def fetch_row():
        driver_connection = await asyncpg.connect(cluster.manifest.peers["a"].sql_url)
        try:
            return await driver_connection.fetchrow(sql)
        finally:
            await driver_connection.close()

    actual = asyncio.run(fetch_row())[-1]
    assert (type(actual), actual) == (type(expected), expected)


def test_cast_types_a_parameter_whose_first_use_implies_no_type(cluster, connection):
    async def count_rows():
        driver = await asyncpg.connect(cluster.manifest.peers["a"].sql_url)
        sql = "SELECT count(*) FROM ride WHERE id = 1 AND ($1 IS NULL OR at >= $1::date)"
        try:
            return [await driver.fetchval(sql, day) for day in (None, date(2026, 1, 1), date(2026, 1, 2))]
        finally:
            await driver.close()

    assert asyncio.run(count_rows()) == [1, 1, 0]
