"""A session fails only for a conflict of its own, and a conflict is SQLSTATE 40001."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from tests.frontends.postgresql_relay.member import get_result, get_values

INSERT_COUNT = 150


def test_locks_of_another_table_abort_no_private_insert(cluster, connect):
    """A direct reader's row lock blocks trials, while the inserts' lock requests are in transit."""
    is_finished = Event()

    def submit_blocked_writes():
        while not is_finished.is_set():
            outcome = cluster.submit_transaction("a", "UPDATE driver SET rating = 1 WHERE id = 1")
            assert outcome["status"] == "unavailable"

    def insert_jobs(first_id):
        connection, results = connect(), set()
        for job_id in range(first_id, first_id + INSERT_COUNT):
            connection.execute("BEGIN")
            results.add(get_result(connection, "INSERT INTO ticket DEFAULT VALUES"))
            results.add(get_result(connection, f"INSERT INTO job VALUES ({job_id}, 0)"))
            results.add(get_result(connection, "COMMIT"))
        return results

    with cluster.connect_database("a") as reader, ThreadPoolExecutor(8) as pool:
        reader.execute("BEGIN; SELECT FROM driver WHERE id = 1 FOR SHARE")
        writers = [pool.submit(submit_blocked_writes) for _ in range(3)]
        try:
            results = set().union(*pool.map(insert_jobs, range(0, 4 * INSERT_COUNT, INSERT_COUNT)))
        finally:
            is_finished.set()
    for writer in writers:
        writer.result()
    assert results == {"INSERT 0 1", "COMMIT"}


def test_shared_table_write_that_meets_a_row_lock_is_a_conflict(cluster, connect):
    """The direct lock stands for that of a trial or a session, which is too brief to schedule."""
    writer = connect()
    writer.execute("BEGIN")
    with cluster.connect_database("a") as reader:
        reader.execute("BEGIN; SELECT FROM item WHERE id = 2 FOR SHARE")
        assert get_result(writer, "UPDATE forward_item SET value = 2 WHERE id = 2") == "40001"
    writer.execute("ROLLBACK")
    assert get_values(cluster, 2) == (0, 0, 0)


@pytest.mark.xfail(strict=True, reason="a session that keeps a write waiting for 200 ms is aborted")
def test_session_survives_a_write_that_matches_no_row(cluster, connect):
    connection = connect()
    connection.execute("BEGIN")
    connection.execute("UPDATE driver SET rating = 1 WHERE id = 1")
    cluster.commit_transaction("a", "DELETE FROM driver WHERE rating < 0")
    assert get_result(connection, "COMMIT") == "COMMIT"
