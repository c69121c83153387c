"""UUID and time parameters act by value in each text format of a SQLite member, as at a PostgreSQL one."""

from contextlib import closing
from datetime import time
from itertools import product
from urllib.parse import urlsplit
from uuid import UUID

import psycopg
import pytest

from dejima.client import Client, InvalidError, Statement
from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command

KEY, OTHER_KEY, NEW_KEY = (UUID(f"{letter}621e1f8-c36c-495a-93fc-0c247a3e6e5f") for letter in "cde")
START = time(9, 30)
FORMATS = {
    "a": (str, "09:30:00"),
    "b": (lambda key: str(key).upper(), "09:30"),
    "c": (lambda key: key.hex, "09:30:00.000"),
    "d": (lambda key: f"{{{key}}}", "09:30:00.000000"),
    "e": (str, "09:30"),
}
"""By peer, how it writes a UUID, and `START`. Peer e uses PostgreSQL."""
SCHEMA = """CREATE TABLE driver (id UUID PRIMARY KEY, count INTEGER);
CREATE TABLE license (id INTEGER PRIMARY KEY, driver_id UUID REFERENCES driver);
CREATE TABLE visit (id INTEGER PRIMARY KEY, driver_id UUID, starts_at TIME);
CREATE TABLE tag (tenant INTEGER DEFAULT 1, driver_id UUID, name TEXT, PRIMARY KEY (tenant, driver_id, name));
CREATE TABLE slot (room INTEGER, starts_at TIME, count INTEGER, PRIMARY KEY (room, starts_at));
CREATE VIEW person AS SELECT id FROM driver UNION ALL SELECT driver_id FROM visit;
INSERT INTO driver VALUES ('{key}', 1), ('{other_key}', 2);
INSERT INTO visit VALUES (1, '{key}', '{start}');
INSERT INTO slot VALUES (1, '{start}', 0), (1, '11{start_suffix}', 1);"""
IRREGULAR_TEXTS = [
    str(KEY).upper(),
    str(KEY).capitalize(),
    f"{KEY.hex[:-1]}F",
    f"{{{str(KEY).title()}}}",
    KEY,
]
UNMANAGED_OPTIONS = {"entry": "", "indexed_entry": "UNIQUE", "nocase_entry": "COLLATE NOCASE"}


@pytest.fixture(scope="module")
def cluster(start_module_alliance, create_postgresql_database):
    alliance = create_item_alliance("".join(FORMATS))
    alliance.peers["e"]["database"] = create_postgresql_database()
    for peer, (format_key, start) in FORMATS.items():
        alliance.peers[peer]["managed_tables"] = "all"
        alliance.schemas[peer] += SCHEMA.format(
            key=format_key(KEY), other_key=format_key(OTHER_KEY), start=start, start_suffix=start[2:]
        )
    alliance.schemas["b"] += "CREATE TABLE badge (id UUID PRIMARY KEY, opens_at TIME);"
    rows = ", ".join(map("({0[0]}, '{0[1]}')".format, enumerate([*IRREGULAR_TEXTS, str(OTHER_KEY).title()])))
    alliance.peers["a"]["exempt_tables"] = list(UNMANAGED_OPTIONS)
    for table, option in UNMANAGED_OPTIONS.items():
        alliance.schemas["a"] += f"""CREATE TABLE {table} (id INTEGER PRIMARY KEY, device UUID {option});
            INSERT INTO {table} VALUES {rows}; CREATE VIEW {table}_view AS SELECT * FROM {table};"""
    alliance.schemas["a"] += "CREATE INDEX nocase_device ON nocase_entry (device);"
    return start_module_alliance(alliance)


@pytest.fixture(params=FORMATS)
def peer(request):
    return request.param


@pytest.fixture
def connection(cluster, peer):
    with psycopg.connect(cluster.manifest.peers[peer].sql_url) as connection:
        yield connection
        connection.rollback()


def create_client(cluster, peer):
    node = cluster.manifest.peers[peer]
    return Client(node.http_url, token=urlsplit(node.sql_url).password, timeout_seconds=120)


def select_values(connection, sql, *parameters):
    return [row[0] for row in connection.execute(sql, parameters)]


def test_uuid_compares_by_value(connection):
    sql = "SELECT count FROM driver WHERE {} ORDER BY id"
    for value in (KEY, KEY.hex.upper()):
        for condition in ("id = %s", "%s = id", "id <= %s", "id IN (NULL, %s)"):
            assert select_values(connection, sql.format(condition), value) == [1], condition
        for condition in ("id <> %s", "id > %s", "id NOT IN (%s)", "NOT (id = %s)", "id IS DISTINCT FROM %s"):
            assert select_values(connection, sql.format(condition), value) == [2], condition
        assert select_values(connection, "SELECT count(*) FROM person WHERE id = %s", value) == [2]
    assert select_values(connection, sql.format(f"id = '{OTHER_KEY}'::uuid")) == [2]
    assert select_values(connection, sql.format("CASE WHEN id <> %s THEN 'A' END = 'a'"), KEY) == []


def test_time_compares_by_value(connection):
    connection.execute("INSERT INTO slot VALUES (1, %s, 2), (1, %s, 3)", ["09:29:59.5", "09:30:00.5"])
    sql = "SELECT count FROM slot WHERE {} ORDER BY starts_at"
    for value in (START, "09:30", "09:30:00.000"):
        assert select_values(connection, sql.format("starts_at = %s"), value) == [0]
        assert select_values(connection, sql.format("starts_at NOT IN (%s)"), value) == [2, 3, 1]
        assert select_values(connection, sql.format("starts_at BETWEEN %s AND '24:00'::time"), value) == [
            0,
            3,
            1,
        ]
        assert select_values(connection, sql.format("starts_at < %s"), value) == [2]
    assert select_values(connection, sql.format("starts_at = %s"), time(9, 30, 0, 500_000)) == [3]
    assert select_values(connection, sql.format("starts_at <= %s"), time(9, 30, 0, 500_000)) == [2, 0, 3]


@pytest.mark.parametrize(("column", "value"), [("driver_id", KEY), ("starts_at", START)])
def test_indirect_comparison_is_by_value(connection, column, value):
    connection.execute("INSERT INTO visit VALUES (2, %s, %s)", [OTHER_KEY, time(8)])
    for clause in (
        "WHERE CASE {0} WHEN %(value)s THEN true END",
        "WHERE CASE %(value)s WHEN {0} THEN true END",
        "WHERE nullif({0}, %(value)s) IS NULL",
        "WHERE coalesce(NULL, {0}) = %(value)s",
        "WHERE (id, {0}) IN (VALUES (1, %(value)s), (2, %(value)s), (3, NULL))",
        "WHERE (id, {0}) IN ((1, %(value)s), (2, %(value)s))",
        "WHERE {0} IN (VALUES (%(value)s))",
        "JOIN (SELECT %(value)s AS {0}) AS input USING ({0})",
    ):
        sql = f"SELECT id FROM visit {clause.format(column)}"
        assert connection.execute(sql, {"value": value}).fetchall() == [(1,)], clause


@pytest.mark.parametrize(("column", "value"), [("driver_id", KEY), ("starts_at", START)])
def test_comparison_by_value_locks_the_rows_that_it_reads(cluster, peer, connection, column, value):
    assert connection.execute(f"SELECT id FROM visit WHERE {column} = %s FOR UPDATE", [value]).rowcount == 1
    with (
        psycopg.connect(cluster.manifest.peers[peer].sql_url) as other,
        pytest.raises(psycopg.errors.LockNotAvailable),
    ):
        other.execute("SELECT id FROM visit WHERE id = 1 FOR UPDATE NOWAIT")


def test_stored_parameter_joins_its_parent(connection):
    connection.execute("INSERT INTO driver VALUES (%s, 3)", [NEW_KEY])
    for key in (KEY, NEW_KEY):
        connection.execute(
            "INSERT INTO license SELECT count, %(key)s FROM driver WHERE id = %(key)s", {"key": key}
        )
        connection.execute("INSERT INTO tag (driver_id, name) SELECT %s, 'new'", [key])
    with connection.cursor().copy("COPY visit FROM STDIN") as copy:
        copy.write_row((2, NEW_KEY, START))
    for table in ("license", "tag", "visit"):
        sql = f"SELECT count FROM {table} JOIN driver ON driver.id = driver_id ORDER BY 1"
        assert select_values(connection, sql) == [1, 3]
    connection.execute("UPDATE slot SET room = 2, starts_at = %s WHERE count = 1", [START])
    assert connection.execute("SELECT * FROM slot JOIN visit USING (starts_at)").rowcount == 4


def test_write_does_not_duplicate_a_key(connection):
    for sql, value in [
        ("INSERT INTO slot VALUES (0 + 1, %s, 0)", START),
        ("INSERT INTO slot SELECT room, %s, 0 FROM slot LIMIT 1", START),
        ("INSERT INTO slot VALUES (2, %s, 0), (2, '09:30'::time, 0)", START),
        ("INSERT INTO slot SELECT 1, t, 0 FROM (SELECT %s AS t) AS source", START),
        ("INSERT INTO slot SELECT * FROM (SELECT 1, %s, 0) AS source", START),
        ("UPDATE slot SET starts_at = %s WHERE count = 1", "09:30:00.0"),
        ("INSERT INTO driver VALUES (%s, 0)", KEY),
    ]:
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute(sql, [value])
        connection.rollback()


def test_upsert_finds_its_key(connection):
    sql = "INSERT INTO driver VALUES (%s, 0), (%s, 0) ON CONFLICT (id) DO UPDATE SET count = 9"
    connection.execute(sql, [KEY, NEW_KEY])
    assert select_values(connection, "SELECT count FROM driver ORDER BY id") == [9, 2, 0]
    sql = "INSERT INTO slot VALUES (0 + 1, %s, 0), (2, '09:30'::time, 0) ON CONFLICT DO NOTHING"
    assert [connection.execute(sql, [START]).rowcount for _ in range(2)] == [1, 0]


@pytest.mark.parametrize("peer", ["b"])
def test_first_value_of_a_column_is_found_before_its_commit(connection):
    connection.execute(f"INSERT INTO badge VALUES (lower('{KEY.hex}'), '09:30:00.000')")
    connection.execute("INSERT INTO badge VALUES (%s, %s)", [OTHER_KEY, time(8)])
    sql = "SELECT id || ' ' || opens_at FROM badge WHERE id {} %s AND opens_at {} %s"
    assert select_values(connection, sql.format("=", "="), KEY, START) == [f"{KEY.hex} 09:30:00.000"]
    assert select_values(connection, sql.format(">", "<"), KEY, START) == [f"{OTHER_KEY.hex} 08:00:00.000"]


@pytest.mark.parametrize("peer", ["b"])
def test_first_value_of_a_slow_statement_locks_its_format(cluster, peer, connection):
    connection.execute("INSERT INTO badge VALUES (hex(randomblob(15)) || 'AB', NULL)")  # It runs in a thread.
    with closing(psycopg.connect(cluster.manifest.peers[peer].sql_url)) as other:
        other.execute("SET lock_timeout = 50")
        with pytest.raises(psycopg.errors.LockNotAvailable):
            other.execute(f"INSERT INTO badge VALUES ('{KEY}', NULL)")


@pytest.mark.parametrize("peer", ["a"])
def test_text_in_another_format_is_refused(connection):
    for values, expected_text in [(f"'C' || '{str(KEY)[1:]}', NULL", KEY), ("NULL, '09:30'", "09:30:00")]:
        with pytest.raises(
            psycopg.Error, match=rf"text format of its column.* visit\..* as '{expected_text}'"
        ):
            connection.execute(f"INSERT INTO visit VALUES (2, {values})")
        connection.rollback()


@pytest.mark.parametrize("peer", ["c"])
def test_python_client_binds_a_uuid_by_value(cluster, peer, connection):
    with create_client(cluster, peer) as client:
        client.execute_transaction([Statement("INSERT INTO license VALUES (1, :id)", {"id": KEY})])
        client.execute_statement("DELETE FROM license WHERE driver_id NOT IN (:ids)", {"ids": [KEY]})
        assert client.execute_query("SELECT driver_id || '' FROM license").rows == [(KEY.hex,)]
        client.execute_statement("DELETE FROM license WHERE driver_id = :id", {"id": KEY})
    assert connection.execute("SELECT id FROM license").rowcount == 0


@pytest.mark.parametrize("peer", ["a"])
def test_equality_finds_a_uuid_in_any_text_of_an_unmanaged_table(connection):
    connection.autocommit = True
    for table, suffix, condition in product(UNMANAGED_OPTIONS, ("", "_view"), ("= %s", "IN (NULL, %s)")):
        sql = f"SELECT id FROM {table}{suffix} WHERE device {condition} ORDER BY id"
        assert select_values(connection, sql, KEY) == [0, 1, 2, 3, 4], sql


def test_sorted_range_of_several_formats_is_refused(cluster):
    with (
        create_client(cluster, "a") as client,
        pytest.raises(InvalidError, match=r"cannot sort entry\.device"),
    ):
        client.execute_query("SELECT id FROM entry WHERE device >= :device ORDER BY device", {"device": KEY})


def test_migration_changes_the_format_for_an_open_session(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["managed_tables"] = "all"
    alliance.schemas["a"] += f"CREATE TABLE badge (id UUID PRIMARY KEY); INSERT INTO badge VALUES ('{KEY}');"
    cluster = start_alliance(alliance)
    with psycopg.connect(
        cluster.manifest.peers["a"].sql_url, autocommit=True, prepare_threshold=0
    ) as session:
        sql = "SELECT id || '' FROM badge WHERE id >= %s ORDER BY id"
        assert select_values(session, sql, KEY) == [str(KEY)]
        (cluster.directory / "peers/a/migration.sql").write_text("UPDATE badge SET id = upper(id)")
        run_command("reconfigure", cluster.directory).check_returncode()
        session.execute("INSERT INTO badge VALUES (%s)", [OTHER_KEY])
        assert select_values(session, sql, KEY) == [str(KEY).upper(), str(OTHER_KEY).upper()]
