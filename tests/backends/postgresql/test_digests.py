"""The server's digests equal those that Python computes from the same rows of either kind of database."""

import sqlite3
from contextlib import closing

import psycopg
import pytest

from dejima.backends.connect import connect_snapshot
from dejima.backends.postgresql import digests
from dejima.backends.postgresql.sibling_views import parse_filtered_view
from dejima.config.model import ColumnType, SharedTable
from dejima.engine.copies.range_digests import KeyRanges, summarize_rows
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.copies.scans import ScanPriority, ViewScan
from dejima.tools.postgresql import create_database

TEXTS = [
    "",
    "null",
    'a","b',
    "\\",
    "'",
    " x ",
    "\b\f\n\r\t\x01\x1f\x7f",
    "/<>&",
    "é\u2028\ufeff",
    "駅🚕",
    "x" * 9000,
]
DOCUMENTS = [
    "null",
    '"null"',
    "[]",
    "{}",
    "[1.0, 1, -0, -0.0, 1e3, 1.50e-3, 123456789012345678901234567890, true, false, null]",
    '{"bb": 1, "c": {"é": [], "zz": 0, "z": "\\u00e9\\n\\u0001\\"\\\\/"}, "aaa": "🚕", "": 0, "駅": 1}',
    '{"long": "%s"}' % ("x" * 2000),
]
INSTANTS = [
    "0001-02-01 00:00:00+00:00",
    "1883-11-18 12:00:10+00:00",
    "1969-12-31 23:59:59.999999+00:00",
    "2020-02-29 10:20:00.100000+05:30",
    "2020-10-10 10:10:10.000010-08:00",
    "9999-11-30 23:59:59.999999+00:00",
]
CASES = [
    ("integer", "bigint", [0, -1, 2**32, 4294967291, 2**63 - 1, -(2**63)]),
    ("integer", "smallint", [0, -32768]),
    ("integer", "numeric(20, 2)", [0, -100, 10**17]),
    ("float", "float8", [-0.0, 0.1, 1e16, 1e-5, 5e-324, 1.7976931348623157e308, float("inf"), -float("inf")]),
    ("float", "real", [0.1, -0.0, 1e10, 16777216.0]),
    ("decimal", "numeric", ["0.000", "-0.10", "100", "1e30", "1e-30", "12345678901234567890.1234567890"]),
    ("decimal", "integer", [0, -70]),
    ("text", "text", TEXTS),
    ("text", 'varchar COLLATE "POSIX"', TEXTS),
    ("text", "char(3)", ["a  ", "abc"]),
    ("text", "inet", ["10.0.0.1", "10.0.0.0/8"]),
    ("text", "int[]", ["{1,NULL}", "{}"]),
    ("boolean", "boolean", [True, False]),
    ("boolean", "integer", [1, 0]),
    ("bytes", "bytea", [b"", b"\0", b"\xff\xfe", bytes(range(256))]),
    ("date", "date", ["0001-02-01", "2024-02-29", "9999-11-30"]),
    ("timestamp", "timestamptz", INSTANTS),
    ("timestamp", "timestamp", [each[:-6] for each in INSTANTS]),
    ("uuid", "uuid", ["00000000-0000-0000-0000-000000000000", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"]),
    ("json", "jsonb", DOCUMENTS),
]


@pytest.fixture(scope="module")
def url(create_postgresql_database):
    url = create_postgresql_database()
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(f"ALTER DATABASE {connection.info.dbname} SET TimeZone = 'America/New_York'")
    return url


def store_values(url, type_name, values):
    with psycopg.connect(url, autocommit=True, client_encoding="UTF8") as connection:
        connection.execute(f"DROP TABLE IF EXISTS item; CREATE TABLE item (id int, value {type_name})")
        connection.cursor().executemany("INSERT INTO item VALUES (%s, %s)", list(enumerate(values)))


def define_scan(shared_type, key=("id",), condition="true"):
    table = SharedTable(key, {"id": ColumnType.INTEGER, "value": ColumnType(shared_type)})
    return ViewScan(f"SELECT id, value FROM (SELECT * FROM item WHERE {condition}) AS shared", table)


def summarize(url, scans, *, may_read_rows=True):
    with closing(ReadSnapshot(connect_snapshot(url), {})) as snapshot:
        snapshot.priority = ScanPriority.HIGH
        if not may_read_rows:
            snapshot.read_rows = None
        summaries = dict(snapshot.summarize_views(scans))
    return [summaries[index] for index in range(len(scans))]


def summarize_in_python(url, scans):
    with closing(ReadSnapshot(connect_snapshot(url), {})) as snapshot:
        return [summarize_rows(snapshot.read_rows(sql, table), table, ranges) for sql, table, ranges in scans]


def test_every_shared_type_has_a_case():
    assert {ColumnType(case[0]) for case in CASES} == set(ColumnType)


@pytest.mark.parametrize(("shared_type", "type_name", "values"), CASES, ids=[f"{a}-{b}" for a, b, _ in CASES])
def test_server_agrees_with_sqlite_without_sending_rows(url, tmp_path, shared_type, type_name, values):
    store_values(url, type_name, [*values, None])
    with closing(sqlite3.connect(tmp_path / "copy.db")) as connection, connection:
        connection.execute("CREATE TABLE item (id, value)")
        connection.executemany("INSERT INTO item VALUES (?, ?)", list(enumerate([*values, None])))
    keys = [("value",), ("value", "id")]
    scans = [define_scan(shared_type), *(define_scan(shared_type, key, "value IS NOT NULL") for key in keys)]

    summaries = summarize(url, scans, may_read_rows=False)

    assert summaries[0].row_count == len(values) + 1
    assert (
        summaries == summarize(f"sqlite:///{tmp_path / 'copy.db'}", scans) == summarize_in_python(url, scans)
    )


@pytest.mark.parametrize(
    ("shared_type", "type_name", "value", "is_valid"),
    [
        ("integer", "numeric", "1.5", False),
        ("integer", "numeric", "1e19", False),
        ("integer", "numeric", "NaN", False),
        ("integer", "numeric", str(2**63 - 1), True),
        ("integer", "float8", "3", True),
        ("float", "float8", "NaN", False),
        ("decimal", "numeric", "NaN", False),
        ("decimal", "numeric", "-Infinity", False),
        ("decimal", "numeric", "1e1001", False),
        ("decimal", "numeric", "1e-1001", False),
        ("boolean", "int", "2", False),
        ("date", "date", "9999-12-31", True),
        ("date", "date", "infinity", False),
        ("date", "date", "0001-12-31 BC", False),
        ("timestamp", "timestamp", "10000-01-01", False),
        ("timestamp", "timestamptz", "0001-01-01 00:00+01", False),
        ("json", "jsonb", "1e5000", False),
        ("json", "jsonb", "[" * 2000 + "]" * 2000, False),
        ("json", "jsonb", "[" * 210 + "]" * 210, True),
        ("json", "json", '{"a": 1, "a": 2}', False),
        ("json", "json", '{"b":1, "a": "\\u0000"}', True),
    ],
    ids=lambda value: str(value)[:12],
)
def test_python_decides_on_a_value_that_the_server_cannot_encode(
    url, shared_type, type_name, value, is_valid
):
    store_values(url, type_name, [value])
    keys = [("id",)] if type_name == "json" else [("id",), ("value",)]  # That type has no equality.
    for scan in (define_scan(shared_type, key) for key in keys):
        with closing(
            ReadSnapshot(connect_snapshot(url), {("g", "t"): scan[:2]}, unique_views={("g", "t")})
        ) as snapshot:
            [result] = snapshot.summarize_shared_tables([("g", "t")])

        assert [result.summary] == summarize_in_python(url, [scan])
        assert ("column value has type" not in result.invalid_row_cause) == is_valid


@pytest.mark.parametrize(
    ("values", "unique_views", "cause"),
    [
        ([1, None], {("g", "t")}, "key column value is NULL"),
        ([1, 1], (), "more than one row has the key [1]"),
    ],
)
def test_invalid_key_is_reported(url, values, unique_views, cause):
    store_values(url, "int", values)
    views = {("g", "t"): define_scan("integer", ("value",))[:2]}
    with closing(ReadSnapshot(connect_snapshot(url), views, unique_views=unique_views)) as snapshot:
        [result] = snapshot.summarize_shared_tables([("g", "t")])
    assert result.invalid_row_cause == f"g.t: {cause}"


@pytest.mark.parametrize(("shared_type", "type_name"), [("text", "text"), ("json", "jsonb")])
def test_server_encoding_does_not_change_a_digest(url, postgresql_directory, shared_type, type_name):
    options = "TEMPLATE template0 ENCODING 'LATIN1'"
    latin_url = create_database(postgresql_directory, "latin_digests", durable=False, options_sql=options)
    for each in (url, latin_url):
        store_values(each, type_name, ['{"é": 1, "ab": 2}'])
    assert summarize(latin_url, [define_scan(shared_type)]) == summarize(url, [define_scan(shared_type)])


@pytest.fixture(scope="module")
def rides_url(url):
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute(
            """CREATE TABLE car AS SELECT n AS car_id, n % 5 AS fleet FROM generate_series(0, 49) AS n;
            CREATE TABLE ride AS SELECT n AS id, n % 50 AS car_id, nullif(n % 7, 6) AS "Seller",
                md5(n::text) AS note
            FROM generate_series(1, 20000) AS n; ANALYZE car, ride"""
        )
    return url


def define_ride_scan(condition, ranges=KeyRanges()):  # noqa: B008
    view = f"SELECT id, note AS value FROM ride JOIN car USING (car_id) WHERE {condition} -- note\n"
    return ViewScan(f"SELECT id, value FROM ({view}) AS shared", define_scan("text").table, ranges)


def test_sibling_views_share_their_scans(rides_url, monkeypatch):
    fetch_summaries, view_counts = digests.DigestQueries._fetch_summaries, []

    def count_views(queries, sql, view_count):
        view_counts.append(view_count)
        return fetch_summaries(queries, sql, view_count)

    monkeypatch.setattr(digests.DigestQueries, "_fetch_summaries", count_views)
    monkeypatch.setattr(digests, "MAX_SIBLING_COUNT", 5)
    conditions = [f'car.fleet = {number} OR "Seller" = {number}' for number in (0, 1, 2, 5, -9)]
    conditions += ["(\"Seller\" IN (1, 2) OR car.fleet = '3') AND car.fleet IN (3, 4)", "id < 100"]
    scans = list(map(define_ride_scan, conditions))

    assert summarize(rides_url, scans, may_read_rows=False) == summarize_in_python(rides_url, scans)
    assert view_counts == [5, 1, 1]


def test_server_selects_the_rows_of_key_ranges(rides_url):
    scans = [define_ride_scan("true", KeyRanges(1024, frozenset([0, 7, 1023])))]
    [summary] = summarize(rides_url, scans)
    [expected] = summarize_in_python(rides_url, scans)
    assert (summary.digests, sorted(summary.sample)) == (expected.digests, sorted(expected.sample))
    assert 20 < summary.row_count < 120


@pytest.mark.parametrize(
    "view",
    [
        "SELECT DISTINCT id FROM t WHERE a = 1",
        "SELECT count(*) AS id FROM t WHERE a = 1",
        "SELECT id FROM t WHERE a = 1 GROUP BY id",
        "SELECT id FROM t WHERE a = 1 UNION SELECT 2",
        "SELECT 2 AS id EXCEPT SELECT id FROM t WHERE a = 1",
        "SELECT id FROM t WHERE a = b",
        "SELECT id FROM t WHERE NOT a = 1",
        "SELECT id FROM t WHERE a::text = '1.0'",
        "SELECT id FROM t WHERE a IN (SELECT 1)",
        "WITH u AS (SELECT * FROM t) SELECT id FROM u WHERE a = 1",
        "SELECT id FROM t",
    ],
)
def test_view_with_more_than_an_equality_filter_has_no_siblings(view):
    assert parse_filtered_view(f"SELECT id FROM ({view}) AS shared") is None
