"""Values and portals behave at a SQLite member as at a PostgreSQL member, which runs the same tests."""

import math
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from urllib.parse import urlsplit

import psycopg
import pytest

from tests.frontends.test_typed_values import DIRECTORY, run_program
from tests.support.alliances import create_item_alliance

SCHEMA = """CREATE TABLE entry (id INTEGER PRIMARY KEY, quantity INTEGER, price DECIMAL(10, 2),
    weight DOUBLE PRECISION, created_at TIMESTAMPTZ, local_at TIMESTAMP, starts_at TIME, cents BIGINT);
CREATE VIEW summary AS SELECT sum(cents) AS cents, sum(quantity) AS quantity, count(*) > 1 AS has_many
    FROM entry;
CREATE VIEW doubled AS SELECT id, 2 * quantity + 1 AS total FROM entry;
CREATE TABLE holiday (id INTEGER PRIMARY KEY, day DATE);
CREATE TABLE receipt (id {} PRIMARY KEY, amount INTEGER);"""


@pytest.fixture(scope="module")
def cluster(start_module_alliance, create_postgresql_database):
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["database"] = create_postgresql_database()
    for peer, key_type in (("a", "INTEGER"), ("b", "SERIAL")):
        alliance.schemas[peer] += SCHEMA.format(key_type)
        alliance.peers[peer]["managed_tables"] = "all"
    return start_module_alliance(alliance)


@pytest.fixture(params=["a", "b"], ids=["sqlite", "postgresql"])
def url(request, cluster):
    return cluster.manifest.peers[request.param].sql_url


@pytest.fixture
def connection(url):
    with psycopg.connect(url, autocommit=True) as connection:
        for table in ("entry", "holiday"):
            connection.execute(f"DELETE FROM {table}")
        yield connection


def run_jdbc_scenario(url, name):
    parts = urlsplit(url)
    arguments = f"jdbc:postgresql://{parts.hostname}:{parts.port}{parts.path}", parts.username, parts.password
    return run_program("java", DIRECTORY / "jdbc/RunScenario.java", *arguments, name, lines="")


def select_ids(connection, condition, *parameters):
    sql = f"SELECT id FROM entry WHERE {condition} ORDER BY id"
    return [row[0] for row in connection.execute(sql, parameters)]


def test_jdbc_date_is_midnight_in_its_zone(url, connection):
    connection.execute(
        "INSERT INTO entry (id, created_at) "
        "VALUES (1, '2027-01-08T14:59:59+00:00'), (2, '2027-01-08T15:00:00+00:00')"
    )
    run_jdbc_scenario(url, "date")
    assert select_ids(connection, "true") == [2]


@pytest.mark.parametrize(
    ("text", "day", "hour"),
    [
        ("2027-01-09 +09", 8, 15),
        ("2027-01-09+09:00", 8, 15),
        ("2027-01-09 -05", 9, 5),
        ("2027-01-09 Z", 9, 0),
    ],
)
def test_offset_of_a_date_is_not_a_time(connection, text, day, hour):
    sql = "INSERT INTO entry (id, created_at, local_at) VALUES (1, %s, %s) RETURNING created_at, local_at"
    expected_row = datetime(2027, 1, day, hour, tzinfo=UTC), datetime(2027, 1, 9)
    assert connection.execute(sql, [text, text]).fetchone() == expected_row


@pytest.mark.parametrize(
    ("expression", "parameters", "expected_value"),
    [
        ("quantity / %s", ["2"], 2),
        ("%s / quantity", ["12"], 2),
        ("quantity / (%s + 1)", ["1"], 2),
        ("quantity / %s + %s", ["2", "1"], 3),
        ("(SELECT total / %s FROM doubled)", ["2"], 5),
        ("weight / %s", ["2"], 2.5),
        ("price / %s", ["2"], 2.5),
        ("quantity / %s", [Decimal(2)], 2.5),
        ("quantity / %s + %s", [2.0, "0.25"], 2.75),
        ("quantity / %s::float8 + %s", ["2", "0.25"], 2.75),
    ],
)
def test_division_has_the_type_of_its_operands(connection, expression, parameters, expected_value):
    connection.execute("INSERT INTO entry (id, quantity, price, weight) VALUES (1, 5, 5, 5)")
    assert select_ids(connection, f"{expression} = {expected_value}", *parameters) == [1]
    sql = f"UPDATE entry SET weight = {expression} RETURNING weight"
    assert connection.execute(sql, parameters).fetchone() == (expected_value,)


@pytest.mark.parametrize("divisor", ["2", 2])
@pytest.mark.parametrize(
    ("query", "expected_value"),
    [
        ("sum(cents) / %s FROM entry", 2.5),
        ("sum(quantity) / %s FROM entry", 2),
        ("sum(quantity * 3) / %s FROM entry", 7),
        ("sum(DISTINCT quantity * cents) / %s FROM entry", 12.5),
        ("sum(CASE WHEN id > 0 THEN 1 ELSE 0 END) / %s FROM entry", 0),
        ("coalesce(sum(cents) FILTER (WHERE id > 0), 0) / nullif(%s, 0) FROM entry", 2.5),
        ("sum(cents) OVER () / %s FROM entry", 2.5),
        ("%s / sum(cents) FROM entry", 0.4),
        ("max(cents) / %s FROM entry", 2),
        ("count(*) / %s FROM entry", 0),
        ("sum(price) / %s FROM entry", 2.5),
        ("total / %s FROM (SELECT sum(cents) AS total FROM entry) AS totals", 2.5),
        ("cents / %s FROM summary", 2.5),
        ("quantity / %s FROM summary", 2),
    ],
)
def test_only_a_sum_of_narrow_integers_divides_as_an_integer(connection, query, expected_value, divisor):
    connection.execute("INSERT INTO entry (id, quantity, price, cents) VALUES (1, 5, 5, 5)")
    assert float(connection.execute(f"SELECT {query}", [divisor]).fetchone()[0]) == expected_value


@pytest.mark.parametrize("url", ["a"], indirect=True)
def test_division_of_an_unknown_type_needs_a_cast(connection):
    sql = "SELECT value / %s{} FROM json_each('[5]')"
    with pytest.raises(psycopg.errors.IndeterminateDatatype, match=r"\$1::bigint or \$1::float8"):
        connection.execute(sql.format(""), ["2"])
    with pytest.raises(psycopg.errors.IndeterminateDatatype):
        connection.execute("SELECT json_extract('[5]', '$[0]') / %s", ["2"])
    for cast, text, expected_value in [("::bigint", "2", 2), ("::numeric", "2", 2.5), ("", "2.0", 2.5)]:
        assert connection.execute(sql.format(cast), [text]).fetchone() == (expected_value,)


def test_keyed_jdbc_batch_with_generated_keys_applies_once(url, connection):
    run_jdbc_scenario(url, "batch")
    assert connection.execute("SELECT amount FROM receipt ORDER BY id").fetchall() == [(1,), (2,), (3,)]


def test_portal_survives_rollback_to_a_later_savepoint(url, connection):
    connection.execute("INSERT INTO entry (id) VALUES (1), (2), (3)")
    assert run_jdbc_scenario(url, "cursor") == [[key, "23505"] for key in "123"]


@pytest.mark.parametrize(
    ("sql", "expected_row"),
    [
        ("SELECT EXISTS (SELECT 1 FROM entry WHERE id = 2)", (False,)),
        ("SELECT count(*) > 0 AS found, count(*) FROM entry", (True, 1)),
        (
            "WITH one AS (SELECT 1 AS id) SELECT (id IS NULL), NOT id IN (2), true FROM one",
            (False, True, True),
        ),
        ("SELECT (SELECT id > 1 FROM entry), (SELECT id FROM entry WHERE id > 0)", (False, 1)),
        ("SELECT id = 1, *, id = 2 FROM (SELECT id, id + 1 AS next FROM entry) AS pair", (True, 1, 2, False)),
        ("SELECT CASE WHEN id = 1 THEN 1 ELSE 0 END FROM entry", (1,)),
        ("UPDATE entry SET quantity = 0 RETURNING id, quantity > 0 OR id = 2", (1, False)),
    ],
)
def test_condition_is_a_boolean_column(connection, sql, expected_row):
    connection.execute("INSERT INTO entry (id) VALUES (1)")
    assert repr(connection.execute(sql).fetchone()) == repr(expected_row)


@pytest.mark.parametrize(
    ("sql", "expected_row"),
    [
        ("SELECT found FROM (SELECT 1 > 2 AS found) AS result", (False,)),
        ("WITH result AS (SELECT id, id = 1 AS found FROM entry) SELECT * FROM result", (1, True)),
        ("SELECT has_many, quantity FROM summary", (False, 1)),
        ("SELECT coalesce(price > 0, false), CASE WHEN id = 1 THEN id > 0 END FROM entry", (False, True)),
        ("SELECT coalesce(sum(CASE WHEN id = 1 THEN 1 ELSE 0 END), 0) FROM entry", (1,)),
        ("SELECT CAST(has_many AS INTEGER) FROM summary", (0,)),
    ],
)
def test_nested_condition_is_a_boolean_column(connection, sql, expected_row):
    connection.execute("INSERT INTO entry (id, quantity) VALUES (1, 1)")
    assert repr(connection.execute(sql).fetchone()) == repr(expected_row)


@pytest.mark.parametrize("value", ["NaN", math.nan])
def test_nan_is_not_stored_as_null(connection, value):
    try:
        connection.execute("INSERT INTO entry (id, weight) VALUES (1, %s)", [value])
    except psycopg.errors.FeatureNotSupported as error:
        assert "NaN" in str(error)
    assert select_ids(connection, "weight IS NULL") == []


@pytest.mark.parametrize("url", ["a"], indirect=True)
@pytest.mark.parametrize(
    ("condition", "parameters"),
    [
        ("day + %t < %s", [timedelta(days=30), date(2027, 1, 10)]),
        ("date(day, %b) IS NULL", [timedelta(days=30)]),
        ("day + %s < %s", [30, date(2027, 1, 10)]),
        ("day + 30 < '2027-01-10'", []),
        ("%s - day < 1", [date(2027, 2, 1)]),
        ("day > %s - 1", [date(2027, 2, 1)]),
        ("day > '2027-02-01'::date - 1", []),
        ("day > CURRENT_DATE + 100000", []),
        ("day > date('2027-02-01') - 1", []),
        ("(SELECT max(day) FROM holiday) + 30 < day", []),
    ],
)
def test_arithmetic_on_date_text_is_refused(connection, condition, parameters):
    connection.execute("INSERT INTO holiday VALUES (1, '2027-01-09')")
    for verb in ("SELECT id", "DELETE"):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"datetime\("):
            connection.execute(f"{verb} FROM holiday WHERE {condition}", parameters)
    assert connection.execute("SELECT id FROM holiday").fetchall() == [(1,)]


@pytest.mark.parametrize("url", ["a"], indirect=True)
def test_arithmetic_on_numeric_timestamps_is_accepted(connection):
    connection.execute(
        "INSERT INTO entry (id, local_at, created_at) VALUES (1, 1000, '1970-01-01T00:01:00+00:00')"
    )
    with connection.transaction():
        connection.execute("UPDATE entry SET local_at = local_at + %s WHERE local_at - 1 = 999", [60])
    assert select_ids(connection, "local_at - unixepoch(created_at) = 1000") == [1]
    assert select_ids(connection, "strftime('%%Y', created_at) - 1 = %s", 1969) == [1]


@pytest.mark.parametrize(
    ("expression", "parameters"),
    [
        ("cents / CAST(%s::INTEGER AS NUMERIC)", [100]),
        ("cents / CAST(quantity AS NUMERIC)", []),
        ("CAST(cents AS DECIMAL(10, 2))/100", []),
        ("2 * CAST(cents AS NUMERIC) / (quantity + 100) + quantity / 101", []),
        ("cents / nullif(CAST(quantity AS NUMERIC), 0)", []),
        ("(SELECT total / 100 FROM (SELECT sum(CAST(cents AS NUMERIC)) AS total FROM entry) AS totals)", []),
    ],
)
def test_division_with_a_numeric_cast_keeps_its_fraction(connection, expression, parameters):
    connection.execute("INSERT INTO entry (id, quantity, cents) VALUES (1, 100, 1250)")
    sql = f"UPDATE entry SET weight = {expression} RETURNING weight"
    assert connection.execute(sql, parameters).fetchone() == (12.5,)


@pytest.mark.parametrize("url", ["a"], indirect=True)
def test_unixepoch_divides_as_an_integer(connection):
    connection.execute("INSERT INTO entry (id, local_at) VALUES (1, '1970-01-01 01:30:00')")
    sql = "SELECT unixepoch(local_at) / %s, unixepoch(local_at, 'subsec') / %s FROM entry"
    assert connection.execute(sql, ["3600", "3600"]).fetchone() == (1, 1.5)
    assert select_ids(connection, "unixepoch(local_at) < %s", "5400.5") == [1]


def test_block_becomes_read_only_after_a_statement(connection):
    connection.execute("BEGIN; INSERT INTO entry (id) VALUES (1)")
    connection.execute("SET TRANSACTION READ ONLY; SAVEPOINT start")
    assert select_ids(connection, "true") == [1]
    with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
        connection.execute("DELETE FROM entry")
    with pytest.raises(psycopg.errors.ActiveSqlTransaction):
        connection.execute("ROLLBACK TO start; SET TRANSACTION READ WRITE")
    connection.execute("ROLLBACK TO start; COMMIT")
    assert select_ids(connection, "true") == [1]


@pytest.mark.parametrize(
    ("column", "cast", "expected"),
    [
        ("starts_at", "CAST(%(start)s AS TIME)", time(15, 4, 5)),
        ("created_at", "CAST(%(start)s AS DATE)", datetime(2026, 1, 2, tzinfo=UTC)),
        ("created_at", "%(start)s::date", datetime(2026, 1, 2, tzinfo=UTC)),
    ],
)
def test_cast_does_not_truncate_other_uses_of_a_parameter(connection, column, cast, expected):
    start = datetime(2026, 1, 2, 15, 4, 5)
    sql = f"INSERT INTO entry (id, local_at, {column}) VALUES (1, %(start)s, {cast})"
    connection.execute(sql, {"start": start})
    assert connection.execute(f"SELECT local_at, {column} FROM entry").fetchall() == [(start, expected)]
    sql = f"SELECT id FROM entry WHERE {cast} IS NULL OR local_at > %(start)s"
    assert connection.execute(sql, {"start": start}).fetchall() == []
    sql = f"SELECT id FROM entry WHERE local_at = %(start)s AND {column} = {cast}"
    for value in (start, str(start)):
        assert connection.execute(sql, {"start": value}).fetchall() == [(1,)]


@pytest.mark.parametrize("value", [1.25, Decimal("1.25"), "1.25"])
def test_cast_does_not_round_other_uses_of_a_parameter(connection, value):
    sql = "INSERT INTO entry (id, price, weight) VALUES (1, %(value)s::numeric(5, 1), %(value)s)"
    connection.execute(sql, {"value": value})
    assert connection.execute("SELECT price, weight FROM entry").fetchall() == [(Decimal("1.3"), 1.25)]
