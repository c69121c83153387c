"""A repeated transaction whose idempotency key has committed."""

import asyncio
from uuid import uuid4

import asyncpg
import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result, get_values, make_contended

INCREMENT = "UPDATE item SET value = value + 100 WHERE id = 1"


@pytest.fixture
def set_key():
    return f"SET dejima.idempotency_key = '{uuid4()}'"


def test_retry_of_a_contended_write_on_a_session_with_settings(connect, set_key):
    first, second, sql = connect(), connect(options="-c lock_timeout=9s"), f"{INCREMENT} RETURNING value"
    make_contended(connect, first, sql)
    for connection in (first, second):
        connection.execute(set_key)
        assert get_result(connection, sql) == [(300,)]


def test_retry_with_other_savepoint_names(cluster, connect, set_key):
    def run_transaction(first, second, target):
        connection.execute(f"BEGIN; {set_key}; SAVEPOINT {first}; {INCREMENT}; SAVEPOINT {second}")
        connection.execute(f"{INCREMENT}; ROLLBACK TO {target}")
        return get_result(connection, "COMMIT")

    connection = connect()
    assert [run_transaction(*names) for names in ("abb", "cdd", "baa", "bab")] == ["COMMIT"] * 3 + ["42000"]
    assert get_values(cluster) == (100, 100, 100)


@pytest.mark.parametrize("setting", ["SET app.level = 2", "SELECT set_config('app.level', '2', false)"])
def test_one_shot_retry_changes_settings_and_sends_no_notification(cluster, connect, set_key, setting):
    listener = connect()
    listener.execute("LISTEN events")
    for connection in (connect(), connect()):
        connection.execute(f"{set_key}; {setting}; {INCREMENT}; NOTIFY events, 'write'")
        assert get_result(connection, "SHOW app.level") == [("2",)]
    connection.execute("NOTIFY events, 'end'")
    assert [each.payload for each in listener.notifies(timeout=30, stop_after=2)] == ["write", "end"]
    assert get_values(cluster) == (100, 100, 100)


@pytest.mark.parametrize(
    ("effect", "expected"),
    [
        ("SET app.level = 2", "08007"),
        ("LISTEN events", "08007"),
        ("CREATE TEMP TABLE staging (id int)", "08007"),
        ("CREATE TEMP TABLE staging (id int) ON COMMIT DROP", "COMMIT"),
        ("SET LOCAL app.level = 2", "COMMIT"),
        ("NOTIFY events", "COMMIT"),
    ],
)
def test_interactive_retry_reports_a_lost_session_effect(cluster, connect, set_key, effect, expected):
    for result in ("COMMIT", expected):
        connection = connect()
        connection.execute(f"BEGIN; {set_key}; {effect}; {INCREMENT}")
        assert get_result(connection, "COMMIT") == result
    assert get_values(cluster) == (100, 100, 100)


@pytest.mark.parametrize("is_first_binary", [False, True])
@pytest.mark.parametrize("sql", [f"{INCREMENT} + 0 * %s", "INSERT INTO note VALUES (%s)"])
def test_retry_gets_its_first_rows_in_another_result_format(connect, set_key, sql, is_first_binary):
    def run_write(value, is_binary):
        connection = connect()
        connection.execute(set_key)
        return connection.execute(
            f"{sql} RETURNING id, random(), now(), NULL", [value], binary=is_binary
        ).fetchall()

    assert run_write(1, is_first_binary) == run_write(1, not is_first_binary)
    with pytest.raises(psycopg.Error, match="idempotency key"):
        run_write(2, not is_first_binary)


@pytest.mark.parametrize(
    ("argument", "expected"), [("(SELECT count(*)::int FROM note)", "42000"), ("1", "COMMIT")]
)
def test_retry_compares_the_rows_of_a_cursor_that_writes(connect, set_key, argument, expected):
    for result in ("COMMIT", expected):
        connection = connect()
        connection.execute(f"BEGIN; {set_key}; WITH d AS (DELETE FROM note WHERE id = 1) SELECT")
        connection.execute(f"DECLARE c CURSOR FOR SELECT add_note({argument})")
        connection.execute("FETCH ALL c")
        assert get_result(connection, "COMMIT") == result
    assert get_result(connection, "SELECT count(*) FROM note") == [(1,)]


def test_retry_of_a_copy_gets_its_first_result(connect, set_key):
    def copy_rows(data):
        connection.execute(set_key)
        with connection.cursor() as cursor:
            with cursor.copy("COPY note (id) FROM STDIN") as copy:
                copy.write(data)
            return cursor.rowcount

    connection = connect()
    assert [copy_rows("1\n2\n"), copy_rows("1\n2\n")] == [2, 2]
    with pytest.raises(psycopg.Error, match="idempotency key has already committed"):
        copy_rows("3\n4\n")
    assert get_result(connection, "SELECT id FROM note ORDER BY 1") == [(1,), (2,)]


def test_retry_of_a_pipeline_with_flushes_gets_its_first_rows(connect, set_key):
    connection, results = connect(), []
    for _ in range(2):
        connection.execute(set_key)
        cursor = connection.cursor()
        cursor.executemany("INSERT INTO note VALUES (%s) RETURNING random()", zip(range(5)), returning=True)
        results.append([cursor.fetchone() for _ in range(5) if not _ or cursor.nextset()])
    assert results[0] == results[1]


def test_retry_of_a_long_pipeline_succeeds(cluster, set_key):
    async def insert_rows():
        connection = await asyncpg.connect(cluster.manifest.peers["a"].sql_url)
        await connection.execute(set_key)
        await connection.executemany(
            "INSERT INTO note VALUES ($1, $2)", [(id, "x" * 30_000) for id in range(50)]
        )
        await connection.close()

    for _ in range(2):
        asyncio.run(insert_rows())
    assert cluster.query_rows("a", "SELECT count(*) FROM note") == [(50,)]
