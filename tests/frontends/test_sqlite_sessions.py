"""The sessions that the SQL port emulates on a SQLite member."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import datetime, time
from decimal import Decimal

import asyncpg
import psycopg
import pytest
from psycopg import errors

from dejima.frontends.limits import QUERY_THREAD_COUNT
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until

TRIP_SCHEMA = """CREATE TABLE trip (id int PRIMARY KEY, seats smallint, meters bigint, plate varchar(9),
    pickup_at timestamp, paid_at timestamp with time zone, opens_at time, details jsonb, fare numeric);
INSERT INTO trip VALUES (1, 4, 900, 'a', '2027-07-01 09:00', '2027-07-01 09:00+02:00', '08:30', '{}', 2.5);"""
PRIVATE_SCHEMA = """CREATE TABLE ticket (id INTEGER PRIMARY KEY, seat INT, twice AS (2 * seat), price TEXT);
CREATE TABLE audit (id INTEGER PRIMARY KEY); INSERT INTO audit VALUES (1000);
CREATE TRIGGER log_ticket AFTER INSERT ON ticket BEGIN INSERT INTO audit VALUES (NULL); END;"""
INSERT = "INSERT INTO ticket (seat) VALUES (1) RETURNING id"
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = "
ENDLESS_QUERY = """WITH RECURSIVE n(i) AS (SELECT value FROM item WHERE id = 1 UNION ALL SELECT i FROM n)
SELECT count(*) FROM n"""


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    alliance = create_item_alliance("ab")
    alliance.schemas["a"] += TRIP_SCHEMA + PRIVATE_SCHEMA
    return start_module_alliance(alliance)


@pytest.fixture
def connect(cluster):
    url = cluster.manifest.peers["a"].sql_url
    with ExitStack() as stack:
        yield lambda **options: stack.enter_context(psycopg.connect(url, autocommit=True, **options))


def query_value(connection, sql, *parameters):
    return connection.execute(sql, parameters or None).fetchone()[0]


@pytest.mark.parametrize("is_binary", [False, True])
def test_types_and_values_equal_those_of_postgresql(connect, postgresql_url, is_binary):
    def describe_rows(connection):
        cursor = connection.execute("SELECT * FROM trip", binary=is_binary)
        return [column.type_code for column in cursor.description], cursor.fetchall()

    with psycopg.connect(postgresql_url) as reference:
        reference.execute(TRIP_SCHEMA)
        for connection in (reference, connect()):
            connection.execute("UPDATE trip SET pickup_at = %s", ["2027-07-01T10:00:00.000+02:00"])
        assert describe_rows(connect()) == describe_rows(reference)


def test_prepared_statement_has_the_declared_types(cluster):
    async def fetch_row():
        connection = await asyncpg.connect(cluster.manifest.peers["a"].sql_url)
        sql = "UPDATE trip SET pickup_at = $1, opens_at = $2 RETURNING pickup_at, opens_at, seats, details"
        row = await connection.fetchrow(sql, *times)
        assert await connection.fetchval("INSERT INTO audit VALUES ($1) RETURNING id", 2**50) == 2**50
        await connection.close()
        return tuple(row)

    times = datetime(2027, 7, 1, 9), time(8, 30)
    assert asyncio.run(fetch_row()) == (*times, 4, "{}")


@pytest.mark.parametrize("is_binary", [False, True])
@pytest.mark.parametrize("seat", [2**31, 2**60 + 1])
def test_integer_column_holds_64_bits(connect, is_binary, seat):
    sql = "INSERT INTO ticket (seat) VALUES (%s) RETURNING seat"
    assert connect().execute(sql, [seat], binary=is_binary).fetchone() == (seat,)


def test_decimal_is_a_number_and_a_cast_applies_its_modifiers(connect):
    connection = connect()
    assert query_value(connection, "SELECT count(*) FROM trip WHERE fare * 2 > %s", Decimal("4.5")) == 1
    assert (
        query_value(connection, "INSERT INTO ticket (price) VALUES (%s) RETURNING price", Decimal("1.50"))
        == "1.50"
    )
    cursor = connection.execute("SELECT %s::numeric(3, 1), 'abc'::varchar(2)", [Decimal("1.25")])
    assert cursor.fetchone() == (1.3, "ab")
    with pytest.raises(psycopg.DataError):
        connection.execute("SELECT '100'::numeric(3, 1)")


@pytest.mark.parametrize("clauses", ["WHERE id = 1 FOR UPDATE", "ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"])
def test_locking_clauses_exclude_other_sessions(connect, clauses):
    first, second, sql = connect(), connect(), "SELECT id FROM item ORDER BY id LIMIT 1 FOR UPDATE"
    with first.transaction():
        assert first.execute(f"SELECT id FROM item {clauses}").statusmessage == "SELECT 1"
        with second.transaction():
            assert query_value(second, f"{sql} SKIP LOCKED") == 2
        with pytest.raises(errors.LockNotAvailable), second.transaction():
            second.execute(f"{sql} OF item NOWAIT")
        with pytest.raises(errors.LockNotAvailable):
            second.execute(f"{sql} NOWAIT")
        second.execute("SET lock_timeout = '50ms'")
        with pytest.raises(errors.LockNotAvailable):
            second.execute(INCREMENT + "1")


@pytest.mark.parametrize(
    ("script", "expected_error"),
    [
        ("SET lock_timeout = 20; {}; RESET lock_timeout", errors.LockNotAvailable),
        ("BEGIN; SET lock_timeout = 20; {}; SET lock_timeout = 0", errors.LockNotAvailable),
        ("BEGIN; SET statement_timeout = 20; {}; SET statement_timeout = 0", errors.QueryCanceled),
        ("BEGIN; SET statement_timeout = 300; {}; SET lock_timeout = 1", errors.QueryCanceled),
    ],
)
def test_later_set_does_not_change_the_timeouts_of_a_statement(connect, script, expected_error):
    holder = connect()
    with holder.transaction(force_rollback=True):
        holder.execute(INCREMENT + "1")
        with pytest.raises(expected_error):
            connect().execute(script.format(INCREMENT + "1"))


def test_slow_query_keeps_its_locks_but_not_the_writer(cluster, connect):
    connection = connect()
    connection.execute("BEGIN")
    with ThreadPoolExecutor() as pool:
        query = pool.submit(connection.execute, ENDLESS_QUERY)
        wait_until(lambda: "dejima_queued_queries 1" in cluster.send_request("a", "GET", "/metrics").text)
        cluster.commit_transaction("b", INCREMENT + "2")
        with pytest.raises(errors.LockNotAvailable):
            connect().execute("SELECT * FROM item WHERE id = 1 FOR UPDATE NOWAIT")
        connection.cancel()
    assert isinstance(query.exception(), errors.QueryCanceled)


def test_read_only_block_reports_its_actual_isolation(connect):
    connection = connect()
    connection.execute("BEGIN READ ONLY")
    assert query_value(connection, "SHOW transaction_isolation") == "repeatable read"
    with pytest.raises(errors.ReadOnlySqlTransaction):
        connection.execute(f"WITH t AS (SELECT 1) {INSERT}")
    connection.execute("ROLLBACK; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    connection.execute("BEGIN READ ONLY; SELECT value FROM item WHERE id = 1")
    assert query_value(connection, "SHOW transaction_isolation") == "serializable"
    with pytest.raises(errors.LockNotAvailable):
        connect().execute("SELECT * FROM item WHERE id = 1 FOR UPDATE NOWAIT")


@pytest.mark.parametrize(
    ("initial_level", "change"),
    [
        ("serializable", "SET default_transaction_isolation = 'read committed'"),
        ("serializable", "RESET ALL"),
        (
            "read committed",
            "SELECT 1; SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE",
        ),
    ],
)
def test_block_keeps_its_isolation_level_as_in_postgresql(connect, postgresql_url, initial_level, change):
    with psycopg.connect(postgresql_url, autocommit=True) as reference:
        for connection in (reference, connect()):
            connection.execute(f"SET default_transaction_isolation = '{initial_level}'")
            level = "ISOLATION LEVEL READ COMMITTED" if initial_level == "read committed" else ""
            connection.execute(f"BEGIN READ ONLY {level}")
            connection.execute(change)
            assert query_value(connection, "SHOW transaction_isolation") == initial_level
            with pytest.raises(errors.ActiveSqlTransaction):
                connection.execute(
                    "ROLLBACK; BEGIN; SAVEPOINT s; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"
                )


def test_query_before_begin_in_one_string_takes_locks(connect):
    connect().execute("SELECT value FROM item WHERE id = 1; BEGIN")
    with pytest.raises(errors.LockNotAvailable):
        connect().execute("SELECT * FROM item WHERE id = 1 FOR UPDATE NOWAIT")


def test_slow_query_fails_if_its_session_lost_its_locks(cluster, connect):
    def wait_for_queries(count):
        wait_until(
            lambda: f"dejima_queued_queries {count}" in cluster.send_request("a", "GET", "/metrics").text
        )

    slow_query = """WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000000)
    SELECT (SELECT value FROM item WHERE id = 2), count(*) FROM n"""
    connection, blockers = connect(), [connect() for _ in range(QUERY_THREAD_COUNT)]
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    assert query_value(connection, slow_query) == query_value(
        connection, "SELECT value FROM item WHERE id = 2"
    )
    with ThreadPoolExecutor(QUERY_THREAD_COUNT + 1) as pool, ExitStack() as cancellations:
        for blocker in blockers:
            pool.submit(blocker.execute, ENDLESS_QUERY)
            cancellations.callback(blocker.cancel)
        wait_for_queries(QUERY_THREAD_COUNT)
        query = pool.submit(query_value, connection, slow_query)
        wait_for_queries(QUERY_THREAD_COUNT + 1)
        cluster.commit_transaction("b", INCREMENT + "2")
    assert isinstance(query.exception(), errors.SerializationFailure)


def test_settings_follow_transactions_as_in_postgresql(connect, postgresql_url):
    script = """SET NAMES 'utf8'; SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE; SET application_name = a;
        BEGIN; SET application_name = b; ROLLBACK; START TRANSACTION; SET LOCAL application_name = c;
        SAVEPOINT s; SET application_name = d; ROLLBACK TO s; COMMIT; SET search_path = "$user", public;
        BEGIN; SET application_name = e; SET LOCAL application_name TO DEFAULT; COMMIT; RESET ALL"""

    def list_responses(connection):
        return [
            (connection.execute(sql).statusmessage, connection.info.parameter_status("application_name"))
            for sql in script.split(";")
        ]

    options = "-c default_transaction_isolation=serializable -c search_path=public -c lock_timeout=0"
    with psycopg.connect(postgresql_url, autocommit=True, options=options) as reference:
        assert list_responses(connect(options=options)) == list_responses(reference)


def test_upsert_after_with_has_the_tag_of_an_insert(connect):
    sql = "WITH s AS (SELECT 1) INSERT INTO audit SELECT * FROM s WHERE 1 ON CONFLICT DO UPDATE SET id = 1"
    assert connect().execute(sql).statusmessage == "INSERT 0 1"


def test_binary_copy_omits_generated_columns_and_takes_any_integer_width(connect):
    connection = connect()
    with connection.cursor().copy("COPY ticket FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int8", "int4", "text"])
        copy.write_row([-1, 5, "free"])
    assert connection.execute("SELECT * FROM ticket WHERE id < 0").fetchall() == [(-1, 5, 10, "free")]


def test_last_rowid_and_change_count_belong_to_the_connection(connect):
    connection, other, query = connect(), connect(), "SELECT last_insert_rowid(), changes()"
    ticket_id = query_value(connection, INSERT)
    other.execute(INSERT)
    assert connection.execute(query).fetchone() == (ticket_id, 1)
    with connection.transaction():
        ticket_id = query_value(connection, INSERT)
        other.execute(INSERT)
        connection.execute("DELETE FROM item WHERE id = 99")
        assert connection.execute(query).fetchone() == (ticket_id, 0)


def test_repeated_key_never_acknowledges_another_row(connect):
    connection = connect()

    def commit_with_key(key, sql):
        with connection.transaction():
            connection.execute(f"SET dejima.idempotency_key = '{key}'")
            return connection.execute(sql)

    [(ticket_id,)] = commit_with_key("returning", INSERT)
    with pytest.raises(psycopg.ProgrammingError, match="idempotency key 'returning' has already committed"):
        commit_with_key("returning", INSERT)
    assert query_value(connection, "SELECT max(id) FROM ticket") == ticket_id
    script = f"{INSERT}; UPDATE item SET value = value + (last_insert_rowid() > 0) WHERE id = 6"
    for _ in range(2):
        commit_with_key("interactive", INCREMENT + "5")
        connection.execute(f"SET dejima.idempotency_key = 'one-shot'; {script}")
    assert connection.execute("SELECT value FROM item WHERE id IN (5, 6)").fetchall() == [(1,), (1,)]


@pytest.mark.parametrize("ending", ["ROLLBACK", "COMMIT"])
def test_key_ends_with_a_transaction_that_only_read(connect, ending):
    connection = connect()
    connection.execute(f"BEGIN; SET dejima.idempotency_key = '{ending}'; SELECT * FROM item")
    connection.execute(ending)
    assert query_value(connection, "SHOW dejima.idempotency_key") == ""


@pytest.mark.parametrize("sql", ["ROLLBACK", "BEGIN READ ONLY; SELECT * FROM item; ROLLBACK"])
def test_key_outlasts_a_rollback_without_locks(connect, sql):
    connection = connect()
    initial_value = query_value(connection, "SELECT value FROM item WHERE id = 1")
    for _ in range(2):
        connection.execute(f"SET dejima.idempotency_key = 'before {sql}'")
        connection.execute(sql)
        connection.execute(INCREMENT + "1")
    assert query_value(connection, "SELECT value FROM item WHERE id = 1") == initial_value + 1
