"""A write outwaits a row lock of the peer's own work. Only a direct client's lock makes it `unavailable`."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.frontends.postgresql_relay.member import get_result
from tests.support.clusters import wait_until

UPSERT = "INSERT INTO job VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET worker = job.worker + 1"
SLOW_WRITE = "WITH new AS (INSERT INTO job VALUES (1, 1) RETURNING 1) SELECT pg_sleep(0.6)::text FROM new"
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
FIND_SLEEP = "SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND datname = current_database()"


def test_write_outwaits_a_slow_statement_on_its_row(cluster, connect):
    with ThreadPoolExecutor() as pool:
        first = pool.submit(lambda: get_result(connect(), SLOW_WRITE) == [("",)])
        wait_until(lambda: cluster.query_database("a", FIND_SLEEP) or (first.done() and first.result()))
        cluster.commit_transaction("a", UPSERT)
    assert cluster.query_rows("a", "SELECT worker FROM job") == [(1 + first.result(),)]


@pytest.mark.parametrize("lock", [INCREMENT, "SELECT FROM item WHERE id = 1 FOR SHARE", "LOCK item"])
def test_write_outwaits_a_session_that_awaits_its_vote(cluster, connect, lock):
    connection = connect()
    connection.execute(f"BEGIN; {lock}; UPDATE item SET value = 5 WHERE id = 2; NOTIFY events")
    cluster.pause_node("b")
    with ThreadPoolExecutor() as pool:
        first = pool.submit(get_result, connection, "COMMIT")
        wait_until(lambda: cluster.get_status("a")["undecided_attempts"])
        second = pool.submit(cluster.submit_transaction, "a", INCREMENT)
        time.sleep(0.6)
        cluster.resume_node("b")
    assert (first.result(), second.result().get("error")) == ("COMMIT", None)
