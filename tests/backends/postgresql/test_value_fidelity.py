"""Values between SQLite and PostgreSQL, in both directions and through both client protocols."""

import json
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from uuid import UUID

import psycopg
import pytest
from hypothesis import HealthCheck, example, given, settings
from hypothesis import strategies as st

from dejima.client import Client
from tests.support.alliances import AllianceBuilder

texts = st.text(st.characters(codec="utf-8", exclude_characters="\0"))
documents = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats(allow_nan=False, allow_infinity=False) | texts,
    lambda children: st.lists(children) | st.dictionaries(texts, children),
    max_leaves=6,
)
zones = st.integers(-14 * 60, 14 * 60).map(lambda minutes: timezone(timedelta(minutes=minutes)))
TYPES = {
    # Shared type: SQLite type, PostgreSQL type, values, and the parser of a value that is read as text.
    "integer": ("INTEGER", "bigint", st.integers(-(2**63), 2**63 - 1), int),
    "float": ("REAL", "float8", st.floats(allow_nan=False), float),
    "decimal": ("TEXT", "numeric", st.decimals(allow_nan=False, allow_infinity=False), Decimal),
    "text": ("TEXT", "text", texts, str),
    "boolean": ("BOOLEAN", "boolean", st.booleans(), None),
    "bytes": ("BLOB", "bytea", st.binary(), None),
    "date": ("DATE", "date", st.dates(), date.fromisoformat),
    "timestamp": (
        "TIMESTAMPTZ",
        "timestamptz",
        st.datetimes(datetime(1, 1, 3), datetime(9999, 12, 29), timezones=zones),
        datetime.fromisoformat,
    ),
    "uuid": ("UUID", "uuid", st.uuids(), UUID),
    "json": ("TEXT", "jsonb", documents.map(json.dumps), lambda text: json.loads(text, parse_float=Decimal)),
}
EXTREME_ROW = (
    *(2**53 + 1, 5e-324, Decimal("-0." + "9" * 70), "", False, b"", date.min),
    *(datetime(2030, 10, 27, 0, 30, 0, 1, UTC), UUID(int=0), '{"\\ud83d\\ude95": [1.10, 1e-30, ""]}'),
)
NARROW_COLUMNS = {
    "small": ("integer", "INTEGER", "smallint"),
    "single": ("float", "REAL", "real"),
    "price": ("decimal", "NUMERIC", "numeric(30, 2)"),
    "code": ("text", "TEXT COLLATE NOCASE UNIQUE", "varchar(3)"),
    "document": ("json", "TEXT", "jsonb"),
    "instant": ("timestamp", "TEXT", "timestamptz"),
}


@pytest.fixture(scope="module")
def cluster(start_module_alliance, create_postgresql_database):
    tables = {"sample": {f"a_{name}": (name, *types[:2]) for name, types in TYPES.items()}}
    tables["narrow"] = NARROW_COLUMNS
    alliance = AllianceBuilder().add_peer("lite", "")
    alliance.add_peer(
        "server", "", database=f"{create_postgresql_database()}?options=-cTimeZone%3DEurope/Berlin"
    )
    for table, columns in tables.items():
        for index, peer in enumerate(alliance.peers, 1):
            definitions = ", ".join(f"{name} {types[index]}" for name, types in columns.items())
            alliance.schemas[peer] += f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, {definitions});"
        shared_columns = {"id": "integer"} | {name: types[0] for name, types in columns.items()}
        views = dict.fromkeys(alliance.peers, f"SELECT * FROM {table}")
        alliance.add_group("g", views, table=table, columns=shared_columns)
    return start_module_alliance(alliance)


def parse_row(row):
    parsers = (types[3] for types in TYPES.values())
    row = [parse(value) if type(value) is str else value for parse, value in zip(parsers, row, strict=True)]
    # In Python, a time in a repeated hour equals no time of another zone.
    return [value - datetime(2000, 1, 1, tzinfo=UTC) if type(value) is datetime else value for value in row]


@pytest.fixture
def executors(cluster, request):
    """A function from (SQL with {} for the values, values) to rows, by peer and protocol."""
    found = {}
    for peer, entry in cluster.manifest.peers.items():
        client, connection = (
            Client(entry.http_url, entry.token),
            psycopg.connect(entry.sql_url, autocommit=True),
        )
        request.addfinalizer(client.close)
        request.addfinalizer(connection.close)
        psycopg.types.json.set_json_loads(lambda data: bytes(data).decode(), connection)

        def execute_over_http(sql, values, client=client):
            parameters = {f"p{index}": value for index, value in enumerate(values)}
            text = sql.format(", ".join(f":{name}" for name in parameters))
            return client.execute_statement(text, parameters).results[0].rows

        found[peer, "http"] = execute_over_http
        for protocol in ("text", "binary"):

            def execute_over_sql_port(sql, values, connection=connection, protocol=protocol):
                cast = "::jsonb" if protocol == "binary" else ""  # psycopg declares a binary str as text.
                text = sql.format(", ".join([f"%{protocol[0]}"] * len(values)) + cast)
                return connection.execute(text, values, binary=protocol == "binary").fetchall()

            found[peer, protocol] = execute_over_sql_port
    return found


@pytest.mark.parametrize("protocol", ["http", "text", "binary"])
@pytest.mark.parametrize("origin", ["lite", "server"])
def test_every_type_arrives_unchanged(cluster, executors, origin, protocol):
    columns = ", ".join(f"a_{name}" for name in TYPES)
    assignments = ", ".join(f"a_{name} = excluded.a_{name}" for name in TYPES)
    upsert = f"INSERT INTO sample VALUES (1, {{}}) ON CONFLICT (id) DO UPDATE SET {assignments} RETURNING id"

    @settings(max_examples=25, deadline=None, database=None, suppress_health_check=list(HealthCheck))
    @given(st.tuples(*(types[2] for types in TYPES.values())))
    @example(EXTREME_ROW)
    @example((None,) * len(TYPES))
    def check_row(row):
        executors[origin, protocol](upsert, row)
        for reader, execute in executors.items():
            [stored_row] = execute(f"SELECT {columns} FROM sample", ())
            assert parse_row(stored_row) == parse_row(row), reader

    check_row()
    cluster.assert_copies_equal()


@pytest.mark.parametrize(
    ("origin", "column", "value", "cause"),
    [
        ("lite", "small", "40000", "out of range"),
        ("lite", "single", "0.123456789", "another value"),
        ("lite", "single", "1e300", "out of range"),
        ("lite", "price", "1.005", "another value"),
        ("lite", "price", "1e29", "out of range"),
        ("lite", "code", "'abcd'", "too long"),
        ("lite", "code", "'abc '", "another value"),
        ("lite", "code", "'a' || char(0)", "NUL"),
        ("lite", "document", """'"\\u0000"'""", "character"),
        ("lite", "instant", "'2030-01-01 00:00:00.0000001'", "microsecond"),
        ("server", "price", "1234567890123456789.01", "another value"),
        ("server", "price", "'NaN'", "not a decimal"),
        ("server", "single", "'NaN'", "NaN"),
        ("server", "instant", "'infinity'", "out of range"),
    ],
)
def test_value_that_would_change_is_rejected_with_its_column_and_cause(cluster, origin, column, value, cause):
    values = {"small": "1", "code": "'a'", column: value}
    sql = f"INSERT INTO narrow (id, {', '.join(values)}) VALUES (1, {', '.join(values.values())})"
    outcome = cluster.submit_transaction(origin, sql)
    assert outcome["status"] == "rejected"
    assert f"column {column}" in outcome["error"]["message"] and cause in outcome["error"]["message"]


def test_values_that_only_one_collation_distinguishes_are_rejected(cluster):
    outcome = cluster.submit_transaction("server", "INSERT INTO narrow (id, code) VALUES (1, 'a'), (2, 'A')")
    assert (outcome["error"]["code"], outcome["error"]["peer"]) == ("unique_violation", "lite")
