"""A SQLite member converts assigned values and parameters as plain PostgreSQL does for the same driver."""

import asyncio
from contextlib import closing
from datetime import datetime
from decimal import Decimal
from urllib.parse import urlsplit

import asyncpg
import psycopg
import pytest

from dejima.client import Client
from dejima.frontends.sqlite_sessions.assignments import may_assign_fraction
from tests.support.alliances import create_item_alliance
from tests.support.members import Member

SHARED_SCHEMA = "CREATE TABLE wallet (id INTEGER PRIMARY KEY, cents BIGINT);"
SCHEMA = """CREATE TABLE ride (id INTEGER PRIMARY KEY, cents BIGINT, seats INTEGER, rate NUMERIC,
    weight DOUBLE PRECISION, active BOOLEAN, note TEXT, started TIMESTAMP, billed_on DATE);
INSERT INTO ride VALUES (1, 1001, 3, 0.5, 0.5, true, '5', '2024-03-01T10:00:00', '2024-03-01'),
    (2, 1002, 10, 1.25, 1.25, false, 'b', '2024-03-01T23:00:00', NULL);
CREATE TABLE event (id INTEGER PRIMARY KEY, data JSON, note TEXT);
INSERT INTO event (id, data) VALUES (1, '{"k":"7"}'), (2, '{"k":7}'), (3, '{"k":7.50}'), (4, '{"k":true}'),
    (5, '{"k":1}'), (6, '{"k":"007"}'), (7, '{"k":null}'), (8, '{"j":{"k":7}}');
CREATE TABLE shift (id INTEGER PRIMARY KEY, started TIMESTAMP);
INSERT INTO shift VALUES (1, '2024-03-01 08:00:00');"""
GENERATED_SCHEMA = """CREATE TABLE Line (id INTEGER PRIMARY KEY, quantity INTEGER,
    Doubled INTEGER GENERATED ALWAYS AS (quantity * 2) STORED, price REAL, cents INTEGER);
CREATE TABLE parcel (id INTEGER PRIMARY KEY, Doubled INTEGER AS (id * 2), zip TEXT, is_paid BOOLEAN);"""
NOON = "2024-03-01T12:00:00"


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["managed_tables"] = "all"
    alliance.schemas["a"] += SHARED_SCHEMA + SCHEMA + GENERATED_SCHEMA
    alliance.schemas["b"] += SHARED_SCHEMA
    views = dict.fromkeys("ab", "SELECT id, cents FROM wallet")
    alliance.add_group("ab", views, table="wallet", columns={"id": "integer", "cents": "integer"})
    return start_module_alliance(alliance)


@pytest.fixture(scope="module")
def urls(cluster, create_postgresql_database):
    """Those of the SQLite member and of plain PostgreSQL."""
    reference_url = create_postgresql_database()
    with psycopg.connect(reference_url) as connection:
        connection.execute(SHARED_SCHEMA + SCHEMA)
    return cluster.manifest.peers["a"].sql_url, reference_url


def fetch_rows(url, sql, parameters):
    with (
        psycopg.connect(url, autocommit=True, cursor_factory=psycopg.RawCursor) as connection,
        connection.transaction(force_rollback=True),
    ):
        return sorted(connection.execute(sql, parameters))


def assert_equal_results(urls, sql, parameters):
    actual, expected = (fetch_rows(url, sql, parameters) for url in urls)
    assert actual == expected


@pytest.mark.parametrize(
    ("expression", "parameters"),
    [
        ("(cents * $1::INTEGER) / CAST($2::INTEGER AS NUMERIC)", [110, 100]),
        ("cents / $1", [Decimal(2)]),
        ("-cents / $1", [Decimal(2)]),
        ("cents / $1", [2.0]),
        ("cents+$1", [Decimal("1.5")]),
        ("100 * $1", [Decimal("1.005")]),
        ("(SELECT sum(cents) FROM ride) / $1", [2]),
        ("(SELECT avg(seats) FROM ride)", []),
        ("cents * 0.5", []),
        ("cents * rate", []),
        ("abs(cents * rate)", []),
        ("cents * weight", []),
        ("coalesce(cents / $1, 0)", [Decimal(2)]),
        ("CAST(cents * rate AS NUMERIC)", []),
        ("CAST(cents AS DOUBLE PRECISION) / 2", []),
        ("CASE WHEN weight < 1 THEN cents / $1 END", [Decimal(2)]),
        ("coalesce(cents / $1, 0) + 1", [Decimal(4)]),
    ],
)
def test_update_rounds_for_an_integer_column(urls, expression, parameters):
    sql = (
        f"UPDATE ride SET cents={expression}, rate = {expression} RETURNING id, cents, round(rate, 2) > cents"
    )
    assert_equal_results(urls, sql, parameters)


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO wallet VALUES (1, 5 / $1), (2, 7 / $1), (3, NULL)",
        "INSERT INTO wallet (cents, id) VALUES (5 / $1, 1)",
        "INSERT INTO wallet SELECT id, cents / $1 AS half FROM ride ORDER BY half, id LIMIT 1",
        "INSERT INTO wallet SELECT 5, 1 UNION ALL SELECT id, cents / $1 FROM ride",
        "INSERT INTO wallet SELECT id, cents / $1 FROM ride WHERE id > 0 ON CONFLICT DO NOTHING",
        "INSERT INTO wallet WITH half AS (SELECT id, cents / $1 FROM ride) SELECT * FROM half",
        "WITH half AS (SELECT id, cents / $1 AS cents FROM ride) INSERT INTO wallet SELECT * FROM half",
        "INSERT INTO ride (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET cents = ride.cents / $1",
        'UPDATE Ride AS r SET ("cents", Seats) = (r.cents / $1, seats / $1)',
        "UPDATE ride SET (seats, cents) = (SELECT 1, 5 / $1)",
        "UPDATE ride SET cents = half FROM (SELECT 5 / $1 AS half) AS source",
    ],
)
def test_each_form_of_assignment_rounds(urls, sql):
    assert_equal_results(urls, f"{sql} RETURNING id, cents", [Decimal(2)])


def test_rounded_quotient_reaches_the_other_member(cluster):
    peer = cluster.manifest.peers["a"]
    with (
        psycopg.connect(peer.sql_url, autocommit=True) as connection,
        Client(peer.http_url, token=urlsplit(peer.sql_url).password) as client,
    ):
        connection.execute("INSERT INTO wallet VALUES (100, 1001)")
        connection.execute("UPDATE ab_wallet SET cents = cents / %s", [Decimal(2)])
        client.execute_statement("UPDATE wallet SET cents = cents / :divisor", {"divisor": Decimal(2)})
    assert cluster.query_rows("b", "SELECT cents FROM wallet") == [(251,)]


@pytest.mark.parametrize(
    ("sql", "value"),
    [
        ("UPDATE ride SET billed_on = $1::date WHERE started < $1 RETURNING id, billed_on", NOON),
        ("UPDATE ride SET billed_on = CAST($1 AS DATE) WHERE (started > $1) RETURNING id", NOON),
        ("SELECT $1::date IS NULL, a.id FROM ride a JOIN ride b ON a.id = b.id AND a.started > $1", NOON),
        ("SELECT $1::date IS NULL, id FROM (SELECT id FROM ride WHERE started > $1) AS late", NOON),
        ("SELECT id FROM ride WHERE active = $1 OR $1::text IS NULL", "true"),
        ("SELECT id FROM ride WHERE seats * 2 > $1 OR $1::varchar IS NULL", "7"),
    ],
)
def test_first_analyzed_occurrence_types_a_parameter(urls, sql, value):
    assert_equal_results(urls, sql, [value])


def test_described_parameter_has_the_type_of_its_first_analyzed_occurrence(urls):
    async def fetch_results(url):
        connection = await asyncpg.connect(url)
        try:
            await connection.execute("BEGIN")
            update = "UPDATE ride SET billed_on = $1::date WHERE started < $1 RETURNING id, billed_on"
            query = "SELECT id FROM ride WHERE active = $1 OR $1::text IS NULL"
            calls = (update, datetime.fromisoformat(NOON)), (query, False), (query, None)
            return [sorted(map(tuple, await connection.fetch(*call))) for call in calls]
        finally:
            await connection.close()

    actual, expected = (asyncio.run(fetch_results(url)) for url in urls)
    assert actual == expected


@pytest.mark.parametrize(
    ("expression", "value"),
    [
        ("CAST($1 AS timestamp(3)) IS NULL", None),
        ("CAST($1 AS timestamp(3))", NOON),
        ("CAST($1 AS timestamp(3))", datetime(2024, 12, 31, 23, 59, 59, 999500)),
        ("CAST($1::timestamp AS TIMESTAMP(0))", "1999-03-01 12:00:00.5"),
        ("CAST($1 AS timestamp(3) with time zone)", f"{NOON}.12345+02:00"),
        ("CAST($1 AS timestamp(6) with time zone)", f"{NOON}.12345+02:00"),
        ("$1::timestamp(2) without time zone", f"{NOON}.125"),
        ("CAST($1 AS time(1))", "09:30:59.96"),
    ],
)
def test_cast_rounds_to_its_precision(urls, expression, value):
    assert_equal_results(urls, f"SELECT {expression} IS NULL", [value])
    if value:
        [(actual,)], [(expected,)] = (fetch_rows(url, f"SELECT {expression}", [value]) for url in urls)
        assert type(expected).fromisoformat(str(actual)) == expected


@pytest.mark.parametrize(
    ("sql", "value"),
    [
        ("UPDATE ride SET cents = cents / $1, rate = rate / $1 RETURNING cents, rate", 2),
        ("UPDATE ride SET cents = cents + $1, weight = weight * 0.5 RETURNING cents, weight", 2**62),
        ("UPDATE ride SET cents = cents + $1 RETURNING cents", Decimal(2**62)),
        ("UPDATE ride SET cents = cents * $1::numeric RETURNING id, cents", None),
        ("UPDATE ride SET seats = seats + 1 WHERE cents = 2003 / $1 RETURNING id", Decimal(2)),
        ("UPDATE ride SET note = $1::text WHERE id = $1 RETURNING id, note", "1"),
        ("SELECT id FROM ride WHERE billed_on = $1::date AND started > $1", NOON),
        ("SELECT id, billed_on IS DISTINCT FROM $1::date FROM ride WHERE started > $1", NOON),
        ("SELECT 0 WHERE $1::date IS NULL UNION SELECT id FROM ride JOIN (SELECT 1) b ON started > $1", NOON),
        ("SELECT id FROM ride WHERE note = $1 OR $1::text IS NULL", "5"),
        ("SELECT id FROM ride WHERE lower(note) = $1 OR $1::text IS NULL", "5"),
        ("SELECT id FROM ride WHERE $1 = '' OR note = $1::text", "5"),
        ("SELECT id FROM ride WHERE weight = $1 OR note = $1::text", "5"),
        ("SELECT id FROM ride WHERE weight = $1 OR seats = $1::int", "3"),
        ("SELECT id FROM ride WHERE active = $1 OR $1::text IS NULL", None),
    ],
)
def test_other_statements_keep_their_results(urls, sql, value):
    assert_equal_results(urls, sql, [value])


def test_later_text_cast_does_not_hide_an_unknown_type(urls):
    sql = "SELECT id FROM ride WHERE json_extract(json_array(seats), '$[0]') = $1 OR $1::text IS NULL"
    with pytest.raises(psycopg.errors.IndeterminateDatatype, match=r"write \$1::bigint"):
        fetch_rows(urls[0], sql, ["3"])


@pytest.mark.parametrize("value", [Decimal("2.5"), Decimal("-1.5"), Decimal(7), 2.5, 1.75])
@pytest.mark.parametrize("sql", ["UPDATE ride SET cents = $1", "INSERT INTO ride (id, cents) VALUES (3, $1)"])
def test_fractional_parameter_is_rounded_for_an_integer_column(urls, sql, value):
    assert_equal_results(urls, f"{sql} RETURNING cents", [value])


@pytest.mark.parametrize(
    "expression",
    ["1.5", "-2.5", ".5", "25e-1", "(2.5)", "rate", "weight", "abs(rate)", "CAST(2.5 AS REAL)", "7", "seats"],
)
def test_update_without_arithmetic_rounds(urls, expression):
    assert_equal_results(urls, f"UPDATE ride SET cents = {expression} RETURNING cents", [])


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO wallet VALUES (1, 2), (2, NULL), (3, -2.5)",
        "INSERT INTO ride AS r (rate, Cents, id) VALUES (2.5, 1, 3), (2.5, 2.5, 4)",
        "INSERT INTO wallet SELECT 2, 2.5 UNION ALL VALUES (1, 2)",
        "INSERT INTO wallet SELECT id, rate FROM ride",
        "INSERT INTO wallet SELECT * FROM (SELECT id, weight FROM ride) AS source",
        "INSERT INTO ride (id, rate) VALUES (1, 2.5) ON CONFLICT (id) DO UPDATE SET cents = excluded.rate",
        'UPDATE Ride AS r SET active = rate IS DISTINCT FROM 1, note = NULL, "cents" = r.rate WHERE id > 0',
        "UPDATE ride SET (seats, cents) = (1, 2.5)",
        "UPDATE ride SET cents = half FROM (SELECT 2.5 AS half) AS source",
        "WITH source AS (SELECT 2.5 AS half) UPDATE ride SET cents = (SELECT half FROM source)",
        "INSERT INTO wallet SELECT * FROM (VALUES (1, 2.5), (2, 3)) AS source",
        "INSERT INTO wallet SELECT column1, abs(column2) FROM (VALUES (1, 2), (2, 2.5)) AS source",
        "WITH source (id, half) AS (VALUES (1, 2.5)) INSERT INTO wallet SELECT id, half FROM source",
        "UPDATE ride SET cents = column2 FROM (VALUES (1, 2.5)) AS source WHERE id = column1",
        "UPDATE ride SET cents = (VALUES (2.5))",
        "UPDATE ride SET cents = '25', rate = '2.5'",
    ],
)
def test_each_form_of_assignment_rounds_a_literal_or_a_column(urls, sql):
    assert_equal_results(urls, f"{sql} RETURNING id, cents", [])


@pytest.mark.parametrize(
    "sql",
    [
        "UPDATE ride SET rate = 1.5,",
        "UPDATE ride SET rate",
        "UPDATE 1.5",
        "UPDATE OR SET 1.5",
        "UPDATE 1.5 SET cents = 1",
        "INSERT 1.5 VALUES",
        "INSERT INTO ride (rate) VALUES (1.5",
        "INSERT INTO ride (rate) VALUES (1.5),",
        "INSERT INTO ride () VALUES (), (1.5)",
        "INSERT INTO missing VALUES (1.5)",
    ],
)
def test_invalid_assignment_gets_the_error_of_sqlite(urls, sql):
    with pytest.raises(psycopg.ProgrammingError):
        fetch_rows(urls[0], sql, [])


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO ride (id, cents, rate) VALUES (3, -1, 2.5), (4, NULL, 2.5 * 2) RETURNING id, rate",
        "INSERT INTO line VALUES (1, 2, 2.5, :p1)",
        "UPDATE ride SET rate = 2.5, cents = 3 WHERE weight > 0.5",
    ],
)
def test_fraction_for_another_column_needs_no_parse(sqlite_url, sql):
    with closing(Member(sqlite_url, SCHEMA + GENERATED_SCHEMA)) as member:
        assert not may_assign_fraction(member.reader, sql)


@pytest.mark.parametrize("value", [Decimal("2.5"), 2.5])
@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO wallet SELECT * FROM (VALUES (1, $1)) AS source",
        "UPDATE ride SET cents = column2 FROM (VALUES (1, $1)) AS source WHERE id = column1",
    ],
)
def test_parameter_of_a_values_subquery_is_rounded(urls, sql, value):
    assert_equal_results(urls, f"{sql} RETURNING id, cents", [value])


@pytest.mark.parametrize(
    ("sql", "parameters"),
    [
        ("UPDATE ride SET cents = '2.5'", []),
        ("UPDATE ride SET cents = coalesce(NULL + 1, ' -2.5')", []),
        ("INSERT INTO ride (id, cents) VALUES (3, 1), (4, '25e-1')", []),
        ("INSERT INTO ride (id, cents) SELECT 3, '2.5'", []),
        ("UPDATE ride SET cents = $1", ["2.5"]),
    ],
)
def test_quoted_fraction_for_an_integer_column_is_refused(urls, sql, parameters):
    for url in urls:
        with pytest.raises(psycopg.DatabaseError, match=r"invalid input|not an integer"):
            fetch_rows(url, sql, parameters)


@pytest.mark.parametrize("value", ["7", "007", "7.5", "true", "x", None])
def test_json_value_is_compared_as_text_with_a_text_parameter(urls, value):
    assert_equal_results(urls, "SELECT id FROM event WHERE $1::text IS NULL OR data->>'k' = $1", [value])
    assert_equal_results(urls, "SELECT id FROM event WHERE data->>'k' <> $1::varchar", [value])


@pytest.mark.parametrize("source", ["VALUES ({})", "SELECT {}"])
def test_implicit_column_list_omits_generated_columns(urls, source):
    sql = f"INSERT INTO line {source.format('1, 2, 10 * 1.075, 10 * 1.075')} RETURNING price, cents"
    assert fetch_rows(urls[0], sql, []) == [(10.75, 11)]


@pytest.mark.parametrize("operand", ["CAST($1 AS timestamp(6))", "$1::timestamp(6)"])
def test_default_precision_is_not_a_second_type(urls, operand):
    assert_equal_results(
        urls, f"SELECT id FROM ride WHERE started > {operand} OR $1::timestamp IS NULL", [NOON]
    )


def test_json_text_is_compared_before_a_text_cast(urls):
    sql = "SELECT id FROM ride WHERE json_array(note) ->> 0 = $1 OR $1::text IS NULL"
    assert fetch_rows(urls[0], sql, ["5"]) == [(1,)]


@pytest.mark.parametrize("value", ["7", "007", "7.50", "7.5", "true", "1", "x", None])
@pytest.mark.parametrize(
    "sql",
    [
        "SELECT id FROM event WHERE data->>'k' = $1 OR $1::text IS NULL",
        "SELECT id FROM event WHERE(data->>'k')<>$1 OR $1=data->'j'->>'k' OR $1::varchar IS NULL",
        "UPDATE event SET note = $1::text WHERE data ->> 'k' = $1 RETURNING id, note",
    ],
)
def test_json_value_is_compared_as_text_before_a_text_cast(urls, sql, value):
    assert_equal_results(urls, sql, [value])


def test_several_json_values_are_compared_as_text(urls):
    sql = """SELECT id FROM event WHERE (data->>'k' = $1 OR $1::text IS NULL)
        AND (data->>'k' <> $2 OR $2::text IS NULL) AND id > $3"""
    assert_equal_results(urls, sql, ["7", "1", Decimal("1.5")])


def test_json_number_at_a_parameter_path_is_compared_as_text(urls):
    assert_equal_results(
        urls, "SELECT id FROM event WHERE data->>$1::text = $2 OR $2::text IS NULL", ["k", "7"]
    )


def test_text_function_is_compared_before_a_text_cast(urls):
    assert_equal_results(
        urls, "SELECT id FROM ride WHERE replace(note, '-', '') = $1 OR $1::text IS NULL", ["5"]
    )


@pytest.mark.parametrize(
    ("sql", "parameters"),
    [
        ("SELECT id, seats FROM ride ORDER BY id", []),
        ("SELECT coalesce(nullif(weight, weight), 5) FROM ride", []),
        ("SELECT sum(rate * 4), max(started) FROM ride WHERE seats > $1", [0]),
        ("INSERT INTO ride (id) VALUES (3) RETURNING id", []),
        ("UPDATE ride SET seats = $1::int WHERE id = 1 RETURNING seats", [4]),
    ],
)
def test_asyncpg_without_a_statement_cache_reads_the_described_types(urls, sql, parameters):
    """It describes the unnamed statement, parses it again, and executes it without Describe."""

    async def fetch_results(url):
        connection = await asyncpg.connect(url, statement_cache_size=0)
        try:
            await connection.execute("BEGIN")
            return list(map(tuple, await connection.fetch(sql, *parameters)))
        finally:
            await connection.close()

    actual, expected = (asyncio.run(fetch_results(url)) for url in urls)
    assert actual == expected


@pytest.mark.parametrize(
    "assignments",
    [
        "active = $1, note = $2",
        '"note" = $2, Active = ($1)',
        "(active, note) = ($1, $2)",
    ],
)
def test_update_from_converts_a_parameter_for_its_target_table(urls, assignments):
    sql = f"""UPDATE ride SET {assignments} FROM ride AS other WHERE ride.id = 2 AND other.id = 1
        RETURNING ride.active, ride.note"""
    assert_equal_results(urls, sql, ["true", "007"])


def test_update_from_stores_a_timestamp_in_the_format_of_its_target_column(urls):
    with psycopg.connect(urls[0], autocommit=True) as connection, connection.transaction(force_rollback=True):
        connection.execute(
            "UPDATE Shift AS own SET started = %s FROM ride WHERE ride.id = own.id",
            [datetime.fromisoformat(NOON)],
        )
        rows = connection.execute("SELECT started || '' FROM shift WHERE id = 1").fetchall()
    assert rows == [("2024-03-01 12:00:00",)]


@pytest.mark.parametrize("zip_code", ["01234", "abc"])
@pytest.mark.parametrize("source", ["VALUES (1, $1, $2)", "SELECT 1, $1, $2"])
def test_parameter_after_a_generated_column_gets_the_type_of_its_own(urls, source, zip_code):
    sql = f"INSERT INTO Parcel {source} RETURNING zip, is_paid"
    assert fetch_rows(urls[0], sql, [zip_code, "true"]) == [(zip_code, True)]
