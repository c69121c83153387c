"""Cancellations, read locks and the idempotency key in the sessions of a SQLite member."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from uuid import uuid4

import psycopg
import pytest

from tests.frontends.postgresql_relay.member import get_result
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until

KEY = "dejima.idempotency_key"
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = {}"


@pytest.fixture(scope="module")
def cluster(start_module_alliance):
    return start_module_alliance(create_item_alliance("ab"))


@pytest.fixture
def connect(cluster):
    cluster.commit_when_available("a", "UPDATE item SET value = 0")
    url = cluster.manifest.peers["a"].sql_url
    with ExitStack() as stack:
        yield lambda: stack.enter_context(closing(psycopg.connect(url, autocommit=True)))


def test_canceled_lock_wait_undoes_only_its_savepoint(connect):
    holder, waiter = connect(), connect()
    holder.execute(f"BEGIN; {INCREMENT.format(2)}")
    waiter.execute(f"BEGIN; {INCREMENT.format(1)}; SAVEPOINT one")
    with ThreadPoolExecutor() as pool:
        result = pool.submit(get_result, waiter, INCREMENT.format(2))
        wait_until(lambda: waiter.cancel() or result.done())
    results = [get_result(waiter, sql) for sql in ("ROLLBACK TO one", INCREMENT.format(3), "COMMIT")]
    assert [result.result(), *results] == ["57014", "ROLLBACK", "UPDATE 1", "COMMIT"]
    holder.execute("COMMIT")
    assert get_result(holder, "SELECT value FROM item WHERE id BETWEEN 1 AND 3") == [(1,)] * 3


@pytest.mark.parametrize(
    "statements",
    [
        [f"SET {KEY} = '{{}}'", "BEGIN", "SELECT 1", "COMMIT"],
        [f"SET {KEY} = '{{}}'", "BEGIN", "SELECT 1", "ROLLBACK"],
        [f"SET {KEY} = '{{}}'", "BEGIN; SELECT 1; COMMIT"],
        [f"SET {KEY} = '{{}}'", "BEGIN", "SAVEPOINT a", f"RESET {KEY}", "ROLLBACK TO a"],
        ["BEGIN", f"SET LOCAL {KEY} = '{{}}'", "SAVEPOINT a", f"SET LOCAL {KEY} = 'b'", "ROLLBACK TO a"],
    ],
)
def test_key_reaches_the_next_write(connect, statements):
    connection, key = connect(), str(uuid4())
    for _ in range(2):
        for sql in [*statements, INCREMENT.format(1), "COMMIT"]:
            connection.execute(sql.format(key))
    assert get_result(connection, f"SELECT dejima_outcome('{key}')") == [("committed",)]
    assert get_result(connection, "SELECT value FROM item WHERE id = 1") == [(1,)]


@pytest.mark.parametrize(("changed_id", "expected"), [(1, "40001"), (2, None)])
def test_write_in_a_pipeline_commits_only_if_its_earlier_read_is_current(
    cluster, connect, changed_id, expected
):
    connection, sqlstate = connect(), None
    try:
        with connection.pipeline():
            [value] = connection.execute("SELECT value FROM item WHERE id = 1").fetchone()
            cluster.commit_transaction("b", f"UPDATE item SET value = 7 WHERE id = {changed_id}")
            connection.execute("UPDATE item SET value = %s WHERE id = 1", [value + 1])
    except psycopg.Error as error:
        sqlstate = error.sqlstate
    assert sqlstate == expected
    assert get_result(connection, "SELECT value FROM item WHERE id = 1") == [(7 if expected else 1,)]


def test_read_in_a_read_only_savepoint_takes_locks(cluster, connect):
    connection = connect()
    for sql in ("BEGIN; SAVEPOINT a; SET TRANSACTION READ ONLY", "SELECT * FROM item", "ROLLBACK TO a"):
        connection.execute(sql)
    cluster.commit_transaction("b", "UPDATE item SET value = 7 WHERE id = 1")
    assert get_result(connection, "UPDATE item SET value = 1 WHERE id = 1; COMMIT") == "40001"


def test_block_that_only_reads_does_not_commit_the_key(connect):
    connection, key = connect(), str(uuid4())
    for sql in ("BEGIN", f"SET {KEY} = '{key}'", "SELECT value FROM item", "COMMIT"):
        connection.execute(sql)
    assert get_result(connection, f"SELECT dejima_outcome('{key}')") == [(None,)]


def test_key_of_the_startup_message_is_used_once(cluster, connect):
    url = cluster.manifest.peers["a"].sql_url
    with psycopg.connect(url, autocommit=True, options=f"-c {KEY}={uuid4()}") as connection:
        for sql in (INCREMENT.format(1), "RESET ALL", INCREMENT.format(1)):
            connection.execute(sql)
    assert get_result(connect(), "SELECT value FROM item WHERE id = 1") == [(2,)]
