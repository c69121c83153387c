"""Known bugs in the meaning of SQL values. Peer a uses SQLite, and peer b PostgreSQL."""

from contextlib import suppress
from datetime import time
from time import monotonic
from urllib.parse import urlsplit
from uuid import UUID, uuid4

import psycopg
import pytest

from dejima.client import Client, InvalidError, Statement
from dejima.tools import postgresql
from tests.support.alliances import create_item_alliance

KEY = UUID("aaaaaaaa-0000-4000-8000-000000000001")
HOUR = "strftime('%s', at) / 3600"
SHARED_SCHEMA = "CREATE TABLE car (id UUID PRIMARY KEY, seats BIGINT);"
SQLITE_SCHEMA = f"""CREATE TABLE log (id INTEGER PRIMARY KEY, device UUID);
INSERT INTO log VALUES (1, '{str(KEY).upper()}');
CREATE TABLE queue (device UUID PRIMARY KEY);
CREATE TABLE lease (owner TEXT PRIMARY KEY);
CREATE TABLE slot (room INTEGER, starts_at TIME, PRIMARY KEY (room, starts_at));
CREATE TABLE booking (id INTEGER PRIMARY KEY, room INTEGER, starts_at TIME);
CREATE TABLE ride (id INTEGER PRIMARY KEY, at TIMESTAMP, cents INTEGER);
INSERT INTO ride VALUES (1, '2026-01-01 10:05:00', 100), (2, '2026-01-01 10:35:00', 200);
CREATE TABLE hourly (id INTEGER PRIMARY KEY, at TIMESTAMP);
CREATE UNIQUE INDEX hourly_hour ON hourly ({HOUR});"""
POSTGRESQL_SCHEMA = """CREATE TABLE driver (id int PRIMARY KEY); INSERT INTO driver VALUES (1), (2);
CREATE DOMAIN query_text AS text; CREATE DOMAIN checked_query AS query_text;
CREATE TYPE pair AS (name text, value text);
CREATE FUNCTION run_query(query_text) RETURNS SETOF pair IMMUTABLE LANGUAGE c AS 'tablefunc', 'crosstab';
ALTER EXTENSION plpgsql ADD FUNCTION run_query;
CREATE OPERATOR @@@ (FUNCTION = run_query, RIGHTARG = query_text);
CREATE TABLE report (id int PRIMARY KEY, source checked_query);
INSERT INTO report VALUES (1, 'SELECT id::text, ''a'', ''b'' FROM driver');"""


@pytest.fixture(scope="module")
def cluster(start_module_alliance, create_postgresql_database):
    alliance = create_item_alliance("ab")
    alliance.peers["b"].update(database=create_postgresql_database(), managed_tables="all")
    alliance.peers["a"]["managed_tables"] = "all"
    alliance.schemas["a"] += SHARED_SCHEMA + SQLITE_SCHEMA
    alliance.schemas["b"] += SHARED_SCHEMA + POSTGRESQL_SCHEMA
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


@pytest.mark.xfail(strict=True, raises=InvalidError, reason="binding precedes the lookup of the key")
def test_retry_of_a_committed_key_ignores_later_spellings(cluster, connection):
    sql = "INSERT INTO log (device) VALUES (:device)"
    with create_client(cluster) as client:
        client.execute_statement(sql, {"device": KEY}, idempotency_key="first")
        cluster.commit_transaction("b", f"INSERT INTO car VALUES ('{KEY}', 4)")
        client.execute_statement(sql, {"device": KEY}, idempotency_key="first")
    assert connection.execute("SELECT id FROM log").rowcount == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes the spelling of an unrelated table")
def test_uuid_in_a_text_expression_is_canonical(connection):
    connection.execute(f"INSERT INTO lease VALUES ('driver:{KEY}')")
    assert connection.execute("DELETE FROM lease WHERE owner <> 'driver:' || %s", [KEY]).rowcount == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the key takes another row's spelling")
def test_time_has_one_spelling_in_parent_and_child(connection):
    connection.execute("INSERT INTO slot VALUES (1, '09:30')")
    connection.execute("INSERT INTO slot VALUES (2, %s)", [time(9, 30)])
    connection.execute("INSERT INTO booking VALUES (1, 2, %s)", [time(9, 30)])
    assert connection.execute("SELECT id FROM booking JOIN slot USING (room, starts_at)").rowcount == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="unixepoch counts as a decimal operand")
def test_numeric_cast_keeps_another_integer_division(connection):
    sql = "SELECT CAST(sum(cents) AS NUMERIC) FROM ride GROUP BY unixepoch(at) / 3600"
    assert connection.execute(sql).fetchall() == [(300,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="uncommitted copies are not tracked")
def test_copied_uuid_is_compared_by_value(connection):
    with connection.transaction(force_rollback=True):
        connection.execute("INSERT INTO queue SELECT device FROM log")
        assert connection.execute("DELETE FROM queue WHERE device <> %s", [KEY]).rowcount == 0
        assert connection.execute("DELETE FROM queue WHERE device = %s", [KEY]).rowcount == 1


@pytest.mark.xfail(
    strict=True,
    raises=(psycopg.IntegrityError, psycopg.NotSupportedError),
    reason="an unrelated table selects the key's spelling",
)
@pytest.mark.parametrize("has_row", [False, True])
def test_private_spelling_does_not_block_a_shared_key(cluster, connection, has_row):
    if has_row:
        cluster.commit_transaction("b", f"INSERT INTO car VALUES ('{KEY}', 4)")
    connection.execute("INSERT INTO car VALUES (%s, 5) ON CONFLICT (id) DO UPDATE SET seats = 5", [KEY])
    assert connection.execute("SELECT id, seats FROM car").fetchall() == [(KEY, 5)]


@pytest.mark.xfail(raises=AssertionError, reason="each statement scans every non-canonical column")
def test_new_uuids_do_not_scan_an_unrelated_table(start_alliance):
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["managed_tables"] = "all"
    alliance.schemas["a"] += f"""{SQLITE_SCHEMA}
        WITH RECURSIVE numbers (n) AS (SELECT 2 UNION ALL SELECT n + 1 FROM numbers WHERE n < 100000)
        INSERT INTO log SELECT n, printf('abcdef00-0000-4000-8000-%012d', n) FROM numbers;"""
    sql, durations = "INSERT INTO queue VALUES (:device)", []
    with create_client(start_alliance(alliance)) as client:
        client.execute_statement(sql, {"device": uuid4()})  # The first use may scan each column.
        for values in ([str(uuid4()) for _ in range(100)], [uuid4() for _ in range(100)]):
            start_time = monotonic()
            client.execute_transaction([Statement(sql, {"device": value}) for value in values])
            durations.append(monotonic() - start_time)
    text_seconds, uuid_seconds = durations
    assert uuid_seconds < 10 * text_seconds + 0.3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="SQLite's cast to UUID yields a number")
def test_cast_to_uuid_keeps_the_value_or_is_refused(connection):
    value = uuid4()
    with suppress(psycopg.NotSupportedError):
        connection.execute("INSERT INTO queue VALUES (CAST(%s AS UUID))", [value])
        assert connection.execute("SELECT CAST(device AS TEXT) FROM queue").fetchall() == [(str(value),)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the first branch selects the spellings")
def test_uuid_in_a_union_is_compared_by_value(connection):
    sql = "SELECT 1 FROM (SELECT device FROM queue UNION ALL SELECT device FROM log) WHERE device = %s"
    assert connection.execute(sql, [KEY]).rowcount == 1


@pytest.mark.xfail(strict=True, raises=psycopg.ProgrammingError, reason="the conflict target is rewritten")
def test_conflict_target_matches_an_expression_index(connection):
    sql = f"INSERT INTO hourly VALUES (1, '2026-01-01 10:05:00') ON CONFLICT ({HOUR}) DO NOTHING"
    assert connection.execute(sql).rowcount == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the name is the rewritten text")
def test_arithmetic_keeps_the_column_name(connection):
    assert connection.execute(f"SELECT {HOUR} FROM ride").description[0].name == HOUR


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the audit does not follow domains")
def test_operator_on_a_domain_column_locks_what_it_reads(cluster):
    url = cluster.manifest.peers["b"].sql_url
    with psycopg.connect(url) as first, psycopg.connect(url) as second:
        for session in (first, second):
            session.execute("SET LOCAL lock_timeout = 500")
            session.execute("SELECT (@@@ source)::text FROM report WHERE id = 1")
        for driver_id, session in enumerate((first, second), 1):
            with suppress(psycopg.errors.SerializationFailure, psycopg.errors.LockNotAvailable):
                session.execute("DELETE FROM driver WHERE id = %s", [driver_id])
                session.commit()
            session.rollback()
        assert first.execute("SELECT id FROM driver").rowcount >= 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the peer's level counts as the client's")
def test_block_chained_to_a_failed_one_has_one_snapshot(cluster, connection):
    with psycopg.connect(cluster.manifest.peers["b"].sql_url, autocommit=True) as reader:
        for sql in ("SET default_transaction_read_only = on", "BEGIN", "SELECT 1 / 0", "ROLLBACK AND CHAIN"):
            with suppress(psycopg.errors.DivisionByZero):
                reader.execute(sql)
        [(total,)] = reader.execute("SELECT value FROM item WHERE id = 1")
        connection.execute("UPDATE item SET value = CASE id WHEN 1 THEN -10 ELSE 10 END WHERE id < 3")
        with suppress(psycopg.errors.SerializationFailure):
            total += reader.execute("SELECT value FROM item WHERE id = 2").fetchone()[0]
            reader.execute("COMMIT")
            assert total == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="recorded rows lack the encoding check")
def test_migration_keeps_or_refuses_euc_jp_text(start_alliance, create_postgresql_database):
    url, alliance = create_postgresql_database(), create_item_alliance("ab")
    name = url.rpartition("/")[2]
    postgresql.run_script(url, f"CREATE DATABASE {name}_euc TEMPLATE template0 ENCODING 'EUC_JP' LOCALE 'C'")
    alliance.peers["b"].update(database=f"{url}_euc", managed_tables="all")
    port_url = start_alliance(alliance).manifest.peers["b"].sql_url
    with suppress(psycopg.errors.UntranslatableCharacter), psycopg.connect(port_url) as connection:
        connection.execute("CREATE TABLE place (name text PRIMARY KEY)")
        connection.execute("INSERT INTO place VALUES (%s)", ["\u2116"])
        connection.commit()
        assert connection.execute("SELECT 1 FROM place WHERE name = %s", ["\u2116"]).rowcount == 1
