"""Values and portals behave at a SQLite member as at a PostgreSQL member, which runs the same tests."""

import math
from contextlib import suppress
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from itertools import product
from urllib.parse import urlsplit
from uuid import UUID

import psycopg
import pytest

from dejima.client import Client, Statement
from tests.frontends.test_typed_values import DIRECTORY, run_program
from tests.support.alliances import create_item_alliance

KEY = UUID("e621e1f8-c36c-495a-93fc-0c247a3e6e5f")
OTHER_KEY = UUID("f621e1f8-c36c-495a-93fc-0c247a3e6e5f")
SCHEMA = """CREATE TABLE entry (id INTEGER PRIMARY KEY, quantity INTEGER, price DECIMAL(10, 2),
    weight DOUBLE PRECISION, created_at TIMESTAMPTZ, local_at TIMESTAMP, starts_at TIME, device UUID UNIQUE,
    cents BIGINT);
CREATE VIEW summary AS SELECT sum(cents) AS cents, sum(quantity) AS quantity, count(*) > 1 AS has_many
    FROM entry;
CREATE VIEW doubled AS SELECT id, 2 * quantity + 1 AS total FROM entry;
CREATE TABLE driver (id UUID PRIMARY KEY, count INTEGER);
CREATE TABLE license (id INTEGER PRIMARY KEY, driver_id UUID REFERENCES driver);
CREATE TABLE slot (room INTEGER, starts_at TIME, count INTEGER, PRIMARY KEY (room, starts_at));
CREATE TABLE booking (id INTEGER PRIMARY KEY, room INTEGER, starts_at TIME,
    FOREIGN KEY (room, starts_at) REFERENCES slot);
CREATE TABLE visit (id INTEGER PRIMARY KEY, driver_id UUID);
CREATE TABLE holiday (id INTEGER PRIMARY KEY, day DATE);
CREATE TABLE tag (tenant INTEGER DEFAULT 1, driver_id UUID, name TEXT, PRIMARY KEY (tenant, driver_id, name));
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
        for table in ("entry", "license", "driver", "booking", "slot", "holiday"):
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


@pytest.mark.parametrize("value", [time(9, 30), "09:30", "09:30:00.000"])
def test_time_compares_by_value(connection, value):
    for row in enumerate(["09:29:59.5", "09:30", "09:30:00", "09:30:00.000000", "09:30:00.5"]):
        connection.execute("INSERT INTO entry (id, starts_at) VALUES (%s, %s)", row)
    assert select_ids(connection, "starts_at = %s", value) == [1, 2, 3]
    assert select_ids(connection, "starts_at NOT IN (%s, %s)", value, value) == [0, 4]
    assert select_ids(connection, "starts_at BETWEEN %s AND '24:00'::time", value) == [1, 2, 3, 4]
    assert connection.execute("DELETE FROM entry WHERE starts_at < %s", [value]).rowcount == 1


@pytest.mark.parametrize("other_text", [str(OTHER_KEY), str(OTHER_KEY).upper()])
@pytest.mark.parametrize("text", [str(KEY), str(KEY).upper(), KEY.hex, f"{{{KEY}}}"])
def test_uuid_compares_by_value(connection, text, other_text):
    connection.execute(f"INSERT INTO entry (id, device) VALUES (1, '{text}'), (2, '{other_text}')")
    for value in (text, KEY):
        assert select_ids(connection, "device = %s", value) == [1]
        assert select_ids(connection, "device IN (%s, %s)", value, OTHER_KEY) == [1, 2]
        assert select_ids(connection, "device > %s", value) == [2]
    assert connection.execute("DELETE FROM entry WHERE device <> %s RETURNING id", [text]).fetchall() == [
        (2,)
    ]
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO entry (id, device) VALUES (3, %s)", [KEY])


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


def test_copy_stores_a_uuid_in_the_format_of_its_column(connection):
    connection.execute(f"INSERT INTO entry (id, device) VALUES (1, '{KEY.hex.upper()}')")
    with connection.cursor().copy("COPY entry (id, device) FROM STDIN") as copy:
        copy.write_row((2, OTHER_KEY))
        copy.write_row((3, UUID(int=1)))
    assert select_ids(connection, "device IN (%s, %s)", OTHER_KEY, UUID(int=1)) == [2, 3]


def insert_late_upper_case_key(connection):
    rows = ", ".join(f"({index}, '{UUID(int=index + 10)}')" for index in range(100))
    connection.execute(f"INSERT INTO entry (id, device) VALUES {rows}, (100, '{str(KEY).upper()}')")


def test_negated_comparison_excludes_a_uuid_beyond_the_sample(connection):
    insert_late_upper_case_key(connection)
    for condition in (
        "device <> %s",
        "device NOT IN (%s)",
        "NOT (device = %s)",
        "device IS DISTINCT FROM %s",
    ):
        assert select_ids(connection, condition, KEY) == list(range(100))
    assert select_ids(connection, "device NOT IN (%s, %s)", KEY, OTHER_KEY) == list(range(100))
    assert select_ids(connection, "CASE WHEN device <> %s THEN 'A' END = 'a'", KEY) == []


def test_equality_finds_a_uuid_beyond_the_sample(connection):
    insert_late_upper_case_key(connection)
    assert select_ids(connection, "device = %s", KEY) == [100]
    assert select_ids(connection, "device=%s OR device IN (%s, %s)", None, str(KEY), UUID(int=10)) == [0, 100]
    assert (
        connection.execute("UPDATE entry SET device = %s WHERE device = %s", [OTHER_KEY, KEY]).rowcount == 1
    )
    assert select_ids(connection, f"device = '{OTHER_KEY}'::uuid") == [100]


@pytest.mark.parametrize("url", ["a"], indirect=True)
@pytest.mark.parametrize("condition", ["device >= %s", "%s = device"])
def test_other_comparison_finds_a_uuid_beyond_the_sample(connection, condition):
    insert_late_upper_case_key(connection)
    assert select_ids(connection, condition, KEY) == [100]


@pytest.mark.parametrize(("column", "value"), [("device", KEY), ("starts_at", time(9, 30))])
def test_comparison_by_value_locks_the_rows_that_it_reads(url, connection, column, value):
    connection.execute(
        "INSERT INTO entry (id, device, starts_at) "
        f"VALUES (1, '{str(KEY).upper()}', '09:30'), (2, '{OTHER_KEY}', NULL)"
    )
    with psycopg.connect(url) as holder:
        assert holder.execute(f"SELECT id FROM entry WHERE {column} = %s FOR UPDATE", [value]).rowcount == 1
        with pytest.raises(psycopg.errors.LockNotAvailable):
            connection.execute("SELECT id FROM entry WHERE id = 1 FOR UPDATE NOWAIT")


@pytest.mark.parametrize(("table", "column"), [("license", "driver_id"), ("entry", "device")])
def test_uuid_has_one_spelling_in_parent_and_child(request, cluster, url, connection, table, column):
    if table == "entry" and url == cluster.manifest.peers["a"].sql_url:
        reason = "without a foreign key, the child is canonical"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    connection.execute(f"INSERT INTO driver (id) VALUES ('{str(KEY).upper()}')")
    connection.execute("INSERT INTO driver (id) VALUES (%s)", [OTHER_KEY])
    for row in enumerate([KEY, OTHER_KEY]):
        connection.execute(f"INSERT INTO {table} (id, {column}) VALUES (%s, %s)", row)
    sql = f"SELECT id FROM {table} WHERE {column} IN (SELECT id FROM driver) ORDER BY id"
    assert connection.execute(sql).fetchall() == [(0,), (1,)]


@pytest.mark.parametrize("url", ["a"], indirect=True)
@pytest.mark.parametrize("rows", ["(0 + 1, %s, 0), (2, '09:30', 0)", "(2, %s, 0), (2, '09:30'::time, 0)"])
def test_upsert_of_a_computed_or_repeated_time_key_is_refused(connection, rows):
    connection.execute("INSERT INTO slot VALUES (1, '09:30', 0)")
    with pytest.raises(psycopg.NotSupportedError, match="'09:30' and '09:30:00'"):
        connection.execute(f"INSERT INTO slot VALUES {rows} ON CONFLICT DO NOTHING", [time(9, 30)])
    assert connection.execute("SELECT * FROM slot").rowcount == 1


@pytest.mark.parametrize("url", ["a"], indirect=True)
@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO slot VALUES (0 + 1, %s, 0)",
        "INSERT INTO slot SELECT room, %s, 0 FROM slot LIMIT 1",
        "INSERT INTO slot VALUES (2, %s, 0), (2, '09:30'::time, 0)",
        "UPDATE slot SET starts_at = %s WHERE count = 1",
    ],
)
def test_write_does_not_duplicate_a_computed_or_repeated_time_key(connection, sql):
    connection.execute("INSERT INTO slot VALUES (1, '09:30', 0), (1, '11:00', 1)")
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute(sql, [time(9, 30)])


@pytest.mark.parametrize("other_text", ["09:30", "09:30:00"])
def test_new_key_may_have_the_time_of_other_rows(connection, other_text):
    connection.execute(f"INSERT INTO slot VALUES (1, '09:30', 0), (2, '{other_text}', 0), (3, '11:00', 0)")
    connection.execute("UPDATE slot SET starts_at = %s WHERE room = 3", [time(9, 30)])
    connection.execute("INSERT INTO slot VALUES (%s::integer, %s::time, 0)", [4, time(9, 30)])
    connection.execute("INSERT INTO slot SELECT max(room) + 1, %s, 0 FROM slot", [time(9, 30)])
    assert connection.execute("SELECT * FROM slot WHERE starts_at = %s", [time(9, 30)]).rowcount == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the computed key may have either spelling")
@pytest.mark.parametrize("url", ["a"], indirect=True)
def test_insert_does_not_duplicate_a_computed_key_among_two_spellings(connection):
    connection.execute("INSERT INTO slot VALUES (1, '09:30', 0), (2, '09:30:00', 0)")
    with suppress(psycopg.NotSupportedError, psycopg.IntegrityError):
        connection.execute("INSERT INTO slot VALUES (0 + 1, %s, 0)", [time(9, 30)])
    assert connection.execute("SELECT * FROM slot").rowcount == 2


def test_upsert_finds_a_computed_key_with_one_spelling(connection):
    connection.execute("INSERT INTO slot VALUES (1, '08:30', 0)")
    sql = "INSERT INTO slot SELECT room, %s, 0 FROM slot WHERE true ON CONFLICT DO NOTHING"
    assert [connection.execute(sql, [time(9, 30)]).rowcount for _ in range(2)] == [1, 0]


@pytest.mark.parametrize("source", [f"('{KEY.hex}')", f"(CAST(upper('{KEY}') AS {{}})) RETURNING id"])
def test_uuid_has_the_spelling_of_an_uncommitted_parent(cluster, url, connection, source):
    type_name = "TEXT" if url == cluster.manifest.peers["a"].sql_url else "UUID"
    with connection.transaction():
        connection.execute(f"INSERT INTO driver (id) VALUES {source.format(type_name)}")
        connection.execute("INSERT INTO license VALUES (1, %s)", [KEY])
        assert connection.execute("UPDATE driver SET count = 1 WHERE %s = id", [KEY]).rowcount == 1


@pytest.mark.parametrize("text", [str(KEY).upper(), str(KEY).capitalize(), f"{{{KEY.hex}}}"])
def test_upsert_finds_a_uuid_key(connection, text):
    connection.execute(f"INSERT INTO driver VALUES ('{text}', 0), ('{OTHER_KEY}', 0)")
    sql = "INSERT INTO driver VALUES (%s, 0), (%s, 0) ON CONFLICT (id) DO UPDATE SET count = 1"
    connection.execute(sql, [KEY, OTHER_KEY])
    assert sorted(connection.execute("SELECT * FROM driver")) == [(KEY, 1), (OTHER_KEY, 1)]
    assert connection.execute("DELETE FROM driver WHERE id = %s", [KEY]).rowcount == 1


@pytest.mark.parametrize("begin_sql", ["SELECT 1", "BEGIN"])
@pytest.mark.parametrize("values", [("09:30", time(9, 30)), (time(9, 30), "09:30:00.000")])
def test_upsert_finds_a_time_key(connection, values, begin_sql):
    connection.execute(begin_sql)
    for value in values:
        sql = "INSERT INTO slot VALUES (1, %s, 0) ON CONFLICT (room, starts_at) DO UPDATE SET count = 1"
        connection.execute(sql, [value])
    connection.execute("INSERT INTO booking VALUES (1, 1, %s)", [values[1]])
    assert connection.execute("SELECT count FROM slot").fetchall() == [(1,)]


@pytest.mark.parametrize("url", ["a"], indirect=True)
def test_uuid_with_two_stored_spellings_is_not_stored_again(connection):
    connection.execute(f"INSERT INTO driver (id) VALUES ('{KEY}'), ('{KEY.hex}')")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="one spelling"):
        connection.execute("INSERT INTO license VALUES (1, %s)", [KEY])
    connection.execute("INSERT INTO entry (id, device) VALUES (1, %s::text)", [KEY.hex])
    assert connection.execute("DELETE FROM driver WHERE id = %s", [KEY]).rowcount == 2


@pytest.mark.parametrize("url", ["a"], indirect=True)
def test_ordered_uuid_range_needs_canonical_values(connection):
    insert_late_upper_case_key(connection)
    sql = "SELECT id FROM entry WHERE device >= %s ORDER BY device"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"entry\.device"):
        connection.execute(sql, [KEY])
    connection.execute("UPDATE entry SET device = lower(device)")
    assert connection.execute(sql, [KEY]).fetchall() == [(100,)]


@pytest.mark.parametrize("url", ["a"], indirect=True)
def test_python_client_binds_a_uuid_by_value(cluster, url, connection):
    connection.execute(f"INSERT INTO driver (id) VALUES ('{KEY.hex}')")
    with Client(cluster.manifest.peers["a"].http_url, token=urlsplit(url).password) as client:
        client.execute_transaction([Statement("INSERT INTO license VALUES (1, :id)", {"id": KEY})])
        client.execute_transaction(
            [Statement("DELETE FROM license WHERE driver_id NOT IN (:ids)", {"ids": [KEY]})]
        )
    assert connection.execute("SELECT driver_id FROM license").fetchall() == [(KEY,)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a time is spelled before its transaction has locks"
)
@pytest.mark.parametrize("url", ["a"], indirect=True)
def test_concurrent_upserts_store_a_new_time_key_once(url, connection):
    sql = "INSERT INTO slot VALUES (1, %s, 0) ON CONFLICT DO NOTHING"
    with psycopg.connect(url) as other:
        other.execute(sql, ["09:30"])
        connection.execute(sql, [time(9, 30)])
    assert connection.execute("SELECT count(*) FROM slot").fetchone() == (1,)


def test_spelling_of_a_key_does_not_hide_a_uuid_in_another_table(connection):
    connection.execute(f"INSERT INTO driver (id) VALUES ('{KEY.hex}')")
    connection.execute(f"INSERT INTO visit VALUES (1, '{KEY}')")
    sql = "WITH input AS (SELECT %s AS driver_id) SELECT id FROM visit JOIN input USING (driver_id)"
    assert connection.execute(sql, [KEY]).fetchall() == [(1,)]
    sql = "INSERT INTO license SELECT id, %(key)s FROM visit WHERE %(key)s = driver_id"
    assert connection.execute(sql, {"key": KEY}).rowcount == 1


def test_uuid_in_a_common_table_expression_finds_its_row(connection):
    insert_late_upper_case_key(connection)
    sql = "WITH input AS (SELECT %s AS device) SELECT id FROM entry JOIN input USING (device)"
    assert connection.execute(sql, [KEY]).fetchall() == [(100,)]


@pytest.mark.parametrize(("column", "value"), [("device", KEY), ("starts_at", time(9, 30))])
@pytest.mark.parametrize(
    "condition",
    [
        "CASE {} WHEN %(value)s THEN true END",
        "CASE %(value)s WHEN {} THEN true END",
        "nullif({}, %(value)s) IS NULL",
        "(id, {}) IN (VALUES (100, %(value)s))",
        "(id, {}) IN (VALUES (100, %(value)s), (101, %(value)s), (102, NULL))",
        "(id, {}) IN ((100, %(value)s), (101, %(value)s))",
        "{} IN (VALUES (%(value)s))",
    ],
)
def test_indirect_comparison_is_by_value(connection, condition, column, value):
    insert_late_upper_case_key(connection)
    connection.execute(
        "UPDATE entry SET starts_at = '08:00'; UPDATE entry SET starts_at = '09:30' WHERE id = 100"
    )
    sql = f"SELECT id FROM entry WHERE {condition.format(column)}"
    assert connection.execute(sql, {"value": value}).fetchall() == [(100,)]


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
    connection.execute("INSERT INTO entry (id, local_at, created_at) VALUES (1, 1000, '1970-01-01 00:01:00')")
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


def test_equality_finds_a_mixed_case_uuid_in_an_unmanaged_table(start_alliance):
    texts = [str(KEY).upper(), str(KEY).capitalize(), f"{KEY.hex[:-1]}F", f"{{{str(KEY).title()}}}", KEY]
    rows = ", ".join(f"({index}, '{text}')" for index, text in enumerate([*texts, str(OTHER_KEY).title()]))
    options = {"entry": "", "indexed_entry": "UNIQUE", "nocase_entry": "COLLATE NOCASE"}
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["exempt_tables"] = list(options)
    for table, option in options.items():
        alliance.schemas["a"] += f"""CREATE TABLE {table} (id INTEGER PRIMARY KEY, device UUID {option});
            INSERT INTO {table} VALUES {rows}; CREATE VIEW {table}_view AS SELECT * FROM {table};"""
    alliance.schemas["a"] += "CREATE INDEX nocase_device ON nocase_entry (device);"
    with psycopg.connect(start_alliance(alliance).manifest.peers["a"].sql_url, autocommit=True) as connection:
        for table, suffix, condition in product(options, ("", "_view"), ("= %s", "IN (NULL, %s)")):
            sql = f"SELECT id FROM {table}{suffix} WHERE device {condition} ORDER BY id"
            assert [key for (key,) in connection.execute(sql, [KEY])] == [0, 1, 2, 3, 4], sql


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


@pytest.mark.parametrize("url", ["a"], indirect=True)
@pytest.mark.parametrize(
    "source",
    [
        "VALUES (%s, 'new')",
        pytest.param(
            "SELECT %s, 'new'",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no key value is known"),
        ),
    ],
)
def test_insert_ignores_the_uuid_spelling_of_another_key(connection, source):
    connection.execute(f"DELETE FROM tag; INSERT INTO tag VALUES (1, '{str(KEY).upper()}', 'old')")
    connection.execute(f"INSERT INTO driver VALUES ('{KEY}', 0)")
    connection.execute(f"INSERT INTO tag (driver_id, name) {source}", [KEY])
    with pytest.raises(psycopg.errors.UniqueViolation):
        connection.execute("INSERT INTO tag (driver_id, name) VALUES (%s, 'old')", [KEY])
    sql = "SELECT name FROM tag JOIN driver ON id = driver_id WHERE name = 'new'"
    assert connection.execute(sql).fetchall() == [("new",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a time takes its column's only spelling")
@pytest.mark.parametrize("url", ["a"], indirect=True)
def test_update_ignores_the_time_spelling_of_another_key(connection):
    connection.execute("INSERT INTO slot VALUES (1, '09:30', 0), (2, '11:00', 1)")
    connection.execute("INSERT INTO entry (id, starts_at) VALUES (2, %s)", [time(9, 30)])
    connection.execute("UPDATE slot SET starts_at = %s WHERE count = 1", [time(9, 30)])
    assert connection.execute("SELECT * FROM slot JOIN entry USING (starts_at) WHERE room = 2").rowcount == 1


def test_update_with_an_unchanged_uuid_keeps_its_spelling(connection):
    text = str(KEY).upper()
    connection.execute(f"DELETE FROM tag; INSERT INTO tag VALUES (1, '{text}', 'old'), (2, '{text}', 'old')")
    connection.execute("UPDATE tag SET driver_id = %s, name = 'new' WHERE tenant = 1", [KEY])
    assert connection.execute("SELECT count(DISTINCT driver_id) FROM tag").fetchall() == [(1,)]
