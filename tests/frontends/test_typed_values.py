"""A parameter or a result means what it does at a plain PostgreSQL server, or is refused."""

import asyncio
import json
import os
import re
import subprocess
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit
from uuid import UUID

import asyncpg
import psycopg
import pytest

from dejima.client import Client
from tests.support.alliances import create_item_alliance

DIRECTORY = Path(__file__).parent
RUN_COUNT = 10
"""Past the threshold at which each driver prepares a statement, and switches to binary values."""


def parse_instant(text):
    instant = datetime.fromisoformat(text)
    return instant if instant.tzinfo else instant.replace(tzinfo=UTC)


COLUMNS = {
    "integer": ("INTEGER", int, "-4", "4"),
    "bigint": ("BIGINT", int, "4", "5000000000"),
    "float": ("DOUBLE PRECISION", float, "0.1", "12.5"),
    "decimal": ("DECIMAL(10, 2)", Decimal, "7", "12.5"),
    "text": ("TEXT", str, "007", "7"),
    "boolean": ("BOOLEAN", lambda text: text in ("true", "1"), "false", "true"),
    "bytes": ("BYTEA", bytes.fromhex, "01", "ff00"),
    "date": ("DATE", date.fromisoformat, "2027-01-08", "2027-01-09"),
    "timestamp": ("TIMESTAMP", datetime.fromisoformat, "2027-01-08T10:00:00", "2027-01-08T12:00:00"),
    "timestamptz": ("TIMESTAMPTZ", parse_instant, "2027-01-08T12:00:00+02:00", "2027-01-08T07:00:00-05:00"),
    "uuid": ("UUID", UUID, f"{UUID(int=10)}", f"{UUID(int=2**127)}"),
    "json": ("JSONB", lambda text: json.dumps(json.loads(text), separators=",:"), '{"a":1}', '{"a":2}'),
}
"""By type: its declaration, a parser of its text, and two ascending values."""
STATEMENTS = [
    ("UPDATE sample SET {0} = $1 WHERE id = 2 RETURNING {0}", [1], 1),
    ("SELECT {0} FROM sample WHERE {0} = $1", [1], 1),
    ("SELECT {0} FROM sample WHERE {0} NOT IN ($1, $2)", [0, 0], 1),
    ("SELECT {0} FROM sample WHERE {0} < $1", [1], 0),
    ("SELECT {0} FROM sample WHERE $1 < coalesce({0}, {0})", [0], 1),
]
"""Each with the indexes of its parameters and of its result among the two values."""
CASES = [
    (name, sql.format(f"a_{name}"), [texts[index] for index in indexes], texts[result_index])
    for name, (_, _, *texts) in COLUMNS.items()
    for sql, indexes, result_index in STATEMENTS
]
ARRAY_CONDITION = "<> ALL ($1)"
"""The values of a statement with this condition are one array parameter."""
ARRAY_CASES = [
    (name, f"SELECT a_{name} FROM sample WHERE a_{name} {ARRAY_CONDITION}", [first, first], second)
    for name, (_, _, first, second) in COLUMNS.items()
]


def format_lines(cases):
    return "\n".join("\t".join([name, sql, *texts]) for name, sql, texts, _ in cases)


def format_literal(name, text, is_sqlite):
    if name == "bytes":
        return f"x'{text}'" if is_sqlite else f"'\\x{text}'"
    if name.startswith("timestamp"):  # The format of CURRENT_TIMESTAMP.
        return f"'{parse_instant(text).astimezone(UTC):%F %T}'"
    return text if name == "boolean" else f"'{text}'"


@pytest.fixture(scope="module")
def cluster(start_module_alliance, create_postgresql_database):
    alliance = create_item_alliance("ab")
    alliance.peers["b"]["database"] = create_postgresql_database()
    for peer in "ab":
        columns = ", ".join(f"a_{name} {column[0]}" for name, column in COLUMNS.items())
        alliance.schemas[peer] += f"CREATE TABLE sample (id INTEGER PRIMARY KEY, {columns});"
        for key in (1, 2):
            literals = (
                format_literal(name, column[1 + key], peer == "a") for name, column in COLUMNS.items()
            )
            alliance.schemas[peer] += f"INSERT INTO sample VALUES ({key}, {', '.join(literals)});"
        alliance.peers[peer]["managed_tables"] = "all"
    alliance.schemas["a"] += """CREATE TABLE event (id INTEGER PRIMARY KEY, wide INTEGER, price TEXT,
        created_at DATETIME DEFAULT CURRENT_TIMESTAMP, seen_at DATETIME);
        CREATE VIEW doubled AS SELECT id, 2 * id AS total, a_json ->> 'a' AS field FROM sample;
        CREATE TABLE trip (day DATE, at TIMESTAMP, amount DECIMAL(10, 2), label TEXT);
        CREATE TABLE ping (at TIMESTAMP);
        INSERT INTO ping VALUES ('2027-01-08T11:00:00.123456Z'), ('2027-01-08T10:00:00Z');
        CREATE TABLE visit (at DATETIME); INSERT INTO visit VALUES ('2027-01-08T12:00:00.000+02:00');"""
    return start_module_alliance(alliance)


def parse_values(name, texts):
    return [COLUMNS[name][1](text) for text in texts]


def list_parameters(name, sql, texts):
    values = parse_values(name, texts)
    return [values] if ARRAY_CONDITION in sql else values


def format_result(name, value):
    if isinstance(value, bytes | dict):
        return value.hex() if name == "bytes" else json.dumps(value)
    return str(value).lower() if name == "boolean" else str(value)


def run_python_client(node, cases):
    with Client(node.http_url, node.token) as client:
        for name, sql, texts, _ in cases:
            values = parse_values(name, texts)
            sql, parameters = sql.replace("$1, $2", "$1").replace("$1", ":p"), {"p": values[0]}
            if len(values) > 1:
                parameters["p"] = values
            for _ in range(RUN_COUNT):
                if sql.startswith("SELECT"):
                    rows = client.execute_query(sql, parameters).rows
                else:
                    rows = client.execute_statement(sql, parameters).results[0].rows
                yield [format_result(name, value) for (value,) in rows]


def run_psycopg(node, cases, placeholder, is_binary=False, **options):
    with psycopg.connect(node.sql_url, autocommit=True, **options) as connection:
        for name, sql, texts, _ in cases:
            parameters = list_parameters(name, sql, texts)
            sql = re.sub(r"\$\d", "%s" if name == "json" else placeholder, sql)
            for _ in range(RUN_COUNT):
                rows = connection.execute(sql, parameters, binary=is_binary).fetchall()
                yield [format_result(name, value) for (value,) in rows]


def run_asyncpg(node, cases):
    async def run_cases():
        connection = await asyncpg.connect(node.sql_url)
        results = [
            [
                format_result(name, value)
                for (value,) in await connection.fetch(sql, *list_parameters(name, sql, texts))
            ]
            for name, sql, texts, _ in cases
            for _ in range(RUN_COUNT)
        ]
        await connection.close()
        return results

    return asyncio.run(run_cases())


def run_program(*command, lines):
    environment = os.environ | {"TZ": "UTC", "CLASSPATH": "/usr/share/java/postgresql.jar"}
    process = subprocess.run(command, input=lines, env=environment, text=True, capture_output=True)
    assert process.returncode == 0, process.stderr
    return [line.split("\t") if line else [] for line in process.stdout.splitlines()]


def run_jdbc(node, lines):
    url = urlsplit(node.sql_url)
    arguments = f"jdbc:postgresql://{url.hostname}:{url.port}{url.path}", url.username, url.password
    return run_program("java", DIRECTORY / "jdbc/RunTypedCases.java", *arguments, lines=lines)


DRIVERS = {
    "client": run_python_client,
    "psycopg_text": lambda node, cases: run_psycopg(node, cases, "%t"),
    "psycopg_binary": lambda node, cases: run_psycopg(node, cases, "%b", is_binary=True),
    "psycopg_literals": lambda node, cases: run_psycopg(
        node, cases, "%s", cursor_factory=psycopg.ClientCursor
    ),
    "asyncpg": run_asyncpg,
    "node": lambda node, cases: run_program(
        "node", DIRECTORY / "node/run-typed-cases.js", node.sql_url, lines=format_lines(cases)
    ),
    "jdbc": lambda node, cases: run_jdbc(node, format_lines(cases)),
}


def find_differences(results, cases):
    runs = [case for case in cases for _ in range(RUN_COUNT)]
    return {
        (sql, *texts)
        for (name, sql, _, expected), texts in zip(runs, results, strict=True)
        if parse_values(name, texts) != parse_values(name, [expected])
    }


@pytest.mark.parametrize("driver", DRIVERS)
@pytest.mark.parametrize("peer", "ab", ids=["sqlite", "postgresql"])
def test_each_type_keeps_its_meaning(cluster, peer, driver):
    stored_rows = cluster.query_rows(peer, "SELECT * FROM sample ORDER BY id")
    assert find_differences(DRIVERS[driver](cluster.manifest.peers[peer], CASES), CASES) == set()
    assert cluster.query_rows(peer, "SELECT * FROM sample ORDER BY id") == stored_rows


@pytest.mark.parametrize("driver", DRIVERS)
def test_each_type_keeps_its_meaning_in_an_array(cluster, driver):
    """A SQLite member has no arrays."""
    assert find_differences(DRIVERS[driver](cluster.manifest.peers["b"], ARRAY_CASES), ARRAY_CASES) == set()


@pytest.fixture
def connection(cluster):
    cluster.commit_transaction("a", "DELETE FROM event")
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        yield connection


def test_jdbc_reads_rows_in_the_types_of_its_first_description(cluster, connection):
    connection.execute("INSERT INTO event (id, wide) VALUES (1, 5000000000)")
    lines = [
        "decimal\tSELECT a_integer FROM sample WHERE a_decimal = $1\t12.5",
        "bigint\tSELECT wide FROM event WHERE id = $1\t1",
    ]
    results = run_jdbc(cluster.manifest.peers["a"], lines="\n".join(lines))
    assert results == [["4"]] * RUN_COUNT + [["5000000000"]] * RUN_COUNT


@pytest.mark.parametrize(
    ("sql", "parameters", "expected_rows"),
    [
        ("SELECT CASE WHEN %s THEN 1 ELSE 0 END", ["true"], [(1,)]),
        ("SELECT id FROM sample WHERE CASE a_boolean WHEN %s THEN 1 END", ["true"], [(2,)]),
        ("SELECT id FROM sample WHERE (%s, %s) < (id + 1, id)", ["2", "1"], [(2,)]),
        ("SELECT count(*) FROM sample HAVING %s", ["true"], [(2,)]),
        ("SELECT id FROM sample WHERE unixepoch(a_timestamp) < %s", ["1799406000"], [(1,)]),
        ("SELECT count(*) FROM sample HAVING total(id) < %s", ["2"], []),
        ("SELECT id FROM sample WHERE a_integer > %s::numeric", [3], [(2,)]),
        ("SELECT id FROM sample WHERE a_date >= %s", [datetime(2027, 1, 9)], [(2,)]),
        ("SELECT count(*) FROM sample WHERE datetime(a_timestamp) < %s", [datetime(2027, 1, 8, 11)], [(1,)]),
        ("SELECT count(*) FROM visit WHERE at = %s", [datetime(2027, 1, 8, 10, tzinfo=UTC)], [(1,)]),
        (
            "SELECT id FROM sample, visit WHERE %s IN (at, a_timestamp)",
            [datetime(2027, 1, 8, 10)],
            [(1,), (2,)],
        ),
        ("SELECT id FROM sample WHERE a_timestamp = %s", ["2027-01-08T09:59:59.999999999Z"], [(1,)]),
        ("SELECT id FROM sample WHERE a_date < CASE WHEN id THEN %s END", [datetime(2027, 1, 8, 11)], [(1,)]),
        ("SELECT id FROM sample WHERE a_date < (SELECT %s)", [datetime(2027, 1, 8, 11)], [(1,)]),
        ("SELECT count(*) FROM ping WHERE at < %s", [datetime(2027, 1, 8, 11)], [(1,)]),
        (
            "WITH bounds AS (SELECT %s AS since) SELECT id FROM sample, bounds WHERE a_timestamp > since",
            [datetime(2027, 1, 8, 11)],
            [(2,)],
        ),
        ("SELECT id FROM sample WHERE printf('%%.2f', a_decimal) = %s", [Decimal("12.50")], [(2,)]),
        ("SELECT id FROM sample WHERE a_json ->> 'a' = %s::bigint", ["2"], [(2,)]),
        ("SELECT id FROM doubled WHERE total = %s", ["4"], [(2,)]),
    ],
)
def test_parameter_takes_the_type_of_its_context(connection, sql, parameters, expected_rows):
    assert connection.execute(sql, parameters).fetchall() == expected_rows


@pytest.mark.parametrize(
    ("sql", "value", "message"),
    [
        ("SELECT id FROM sample WHERE a_json ->> 'a' = %(p)s", "2", r"\$1::bigint"),
        ("SELECT id FROM sample WHERE a_date = %(p)s", "January 9", "invalid input for type date"),
        ("SELECT id FROM doubled WHERE field > %(p)s", "3", r"\$1::bigint"),
    ],
)
def test_parameter_of_unknown_meaning_is_refused(connection, sql, value, message):
    with pytest.raises(psycopg.Error, match=message):
        connection.execute(sql, {"p": value})


def test_timestamp_is_stored_in_the_format_of_its_column(cluster, connection):
    instant = datetime(2027, 1, 8, 12, tzinfo=UTC)
    connection.execute("INSERT INTO event (id, created_at) SELECT 1, %s UNION SELECT 2, %s", [instant] * 2)
    with connection.cursor().copy("COPY event (id, created_at) FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int4", "timestamp"])
        copy.write_row((3, instant.replace(tzinfo=None)))
    connection.execute("INSERT INTO event (id, created_at) VALUES (4, %s)", [instant.date()])
    stored_rows = cluster.query_rows("a", "SELECT created_at FROM event ORDER BY id")
    assert stored_rows == [("2027-01-08 12:00:00",)] * 3 + [("2027-01-08 00:00:00",)]


@pytest.mark.parametrize("peer", "ab", ids=["sqlite", "postgresql"])
def test_client_compares_decimals_as_numbers(cluster, peer):
    node = cluster.manifest.peers[peer]
    parameters = {"amount": Decimal("90.00"), "limit": Decimal("100.00")}
    with Client(node.http_url, node.token) as client:
        sql = "SELECT id FROM sample WHERE a_decimal + :amount <= :limit AND :amount < :limit"
        assert client.execute_query(sql, parameters).rows == [(1,)]


def test_client_keeps_the_scale_of_a_decimal_in_a_text_column(cluster, connection):
    node = cluster.manifest.peers["a"]
    with Client(node.http_url, node.token) as client:
        client.execute_statement("INSERT INTO event (price) VALUES (:price)", {"price": Decimal("1.50")})
    assert cluster.query_rows("a", "SELECT price FROM event") == [("1.50",)]


@pytest.mark.parametrize(
    ("column", "element"), [("a_bytes", {"$bytes": "AQ=="}), ("a_bigint", {"$integer": "4"})]
)
def test_tagged_element_of_a_postgresql_array_is_decoded(cluster, column, element):
    assert cluster.query_rows("b", f"SELECT id FROM sample WHERE {column} <> ALL (:p)", p=[element]) == [(2,)]


def test_each_use_of_a_parameter_has_its_own_form(cluster):
    node, parameters = (
        cluster.manifest.peers["a"],
        {"at": datetime(2027, 1, 9, 11, 30), "fare": Decimal("12.50")},
    )
    with Client(node.http_url, node.token) as client:
        sql = "INSERT INTO trip VALUES (:at, :at, :fare, :fare) RETURNING *, 'paid ' || :fare"
        rows = client.execute_statement(sql, parameters).results[0].rows
    assert rows == [("2027-01-09", "2027-01-09T11:30:00", 12.5, "12.50", "paid 12.50")]


@pytest.mark.parametrize("port", ["http", "sql"])
def test_key_is_recognized_after_the_format_of_a_column_has_changed(cluster, connection, port):
    node, sql = cluster.manifest.peers["a"], "DELETE FROM event WHERE seen_at < {} RETURNING id"
    connection.execute("INSERT INTO event (id, seen_at) VALUES (1, '2027-01-08 10:00:00')")
    with Client(node.http_url, node.token) as client:
        for _ in range(2):
            if port == "http":
                parameters = {"at": datetime(2027, 1, 8, 11)}
                rows = (
                    client.execute_statement(sql.format(":at"), parameters, idempotency_key=port)
                    .results[0]
                    .rows
                )
            else:
                connection.execute(f"SET dejima.idempotency_key = '{port}'")
                rows = connection.execute(sql.format("%s"), [datetime(2027, 1, 8, 11)]).fetchall()
            assert rows == [(1,)]
