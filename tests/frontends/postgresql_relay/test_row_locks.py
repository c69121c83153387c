"""A write returns before the peer has granted the locks of its rows."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.frontends.postgresql_relay.member import get_result, get_values, wait_until_locked
from tests.support.clusters import wait_until

DEADLOCK_CHECK = (
    "SELECT 1 FROM pg_stat_activity WHERE pid = {} AND starts_with(query, 'SELECT FROM pg_locks')"
)


def test_idle_session_sends_its_deferred_locks(connect):
    connect().execute("BEGIN; UPDATE item SET value = 1 WHERE id = 1")
    wait_until_locked(connect, "item")
    assert get_result(connect(options="-c lock_timeout=1ms"), "UPDATE item SET echo = 0") == "55P03"


@pytest.mark.parametrize("write", ["UPDATE item SET value = 1 WHERE id = 1", "INSERT INTO job VALUES (1, 1)"])
@pytest.mark.parametrize("is_canceled", [False, True])
def test_commit_waits_for_a_reader_of_the_table(cluster, connect, write, is_canceled):
    reader, writer = connect(), connect()
    total_query = "SELECT sum(value) + (SELECT count(*) FROM job) FROM item"
    reader.execute(f"BEGIN; {total_query}")
    writer.execute(f"BEGIN; {write}")
    with ThreadPoolExecutor() as pool:
        commit = pool.submit(get_result, writer, "COMMIT")
        wait_until(lambda: cluster.query_database("a", DEADLOCK_CHECK.format(writer.info.backend_pid)))
        repeated_total = get_result(reader, total_query)
        if is_canceled:
            writer.cancel_safe()
            commit.result()
        reader_result = get_result(reader, "COMMIT")

    assert (repeated_total, reader_result) == ([(0,)], "COMMIT")
    expected = ("57014", [(0,)]) if is_canceled else ("COMMIT", [(1,)])
    assert (commit.result(), get_result(writer, total_query)) == expected


def test_refused_nowait_keeps_the_locks_of_an_earlier_write(cluster, connect):
    holder, writer = connect(), connect()
    holder.execute("BEGIN; SELECT FROM item WHERE id = 2")
    script = "BEGIN; UPDATE item SET value = 1 WHERE id = 1; SAVEPOINT one;"
    assert get_result(writer, f"{script} SELECT FROM item WHERE id = 2 FOR UPDATE NOWAIT") == "55P03"
    wait_until_locked(connect, "item")
    writer.execute("ROLLBACK TO one; COMMIT")
    assert get_values(cluster) == (1, 1, 1)
