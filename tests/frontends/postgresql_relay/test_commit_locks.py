"""A transaction that commits in its own backend keeps its session effects, or commits nothing."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.frontends.postgresql_relay.member import get_result, get_values, pause_witnesses, wait_until_locked
from tests.support.clusters import wait_until

BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE; SET LOCAL random_page_cost = 1e4"
"""With table scans, the server finds a conflict between transactions on different rows."""


def test_serializable_transaction_that_the_server_would_fail_commits_nothing(connect):
    connections = {1: connect(), 2: connect()}
    for item_id, connection in connections.items():
        connection.execute(f"{BEGIN}; UPDATE archive.item SET value = 1 WHERE id = {item_id}; NOTIFY events")
    assert [get_result(each, "COMMIT") for each in connections.values()] == ["COMMIT", "40001"]
    assert get_result(connect(), "SELECT value FROM archive.item ORDER BY id") == [(1,), (0,)]


def test_concurrent_serializable_commits_keep_all_session_effects(connect):
    def commit_increments(item_id):
        connection, commit_count = connect(), 0
        connection.execute("CREATE TEMP TABLE staging ()")
        while commit_count < 5:
            connection.execute(
                f"{BEGIN}; UPDATE item SET value = value + 1 WHERE id = {item_id}; NOTIFY events"
            )
            connection.execute(f"SET app.count = {commit_count + 1}; INSERT INTO staging SELECT")
            result = get_result(connection, "COMMIT")
            assert result in ("COMMIT", "40001")
            commit_count += result == "COMMIT"
        outputs = "value, current_setting('app.count'), (SELECT count(*) FROM staging)"
        return get_result(connection, f"SELECT {outputs} FROM item WHERE id = {item_id}")

    listener = connect()
    listener.execute("LISTEN events")
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(commit_increments, range(1, 5))) == [[(5, "5", 5)]] * 4
    assert len(list(listener.notifies(timeout=30, stop_after=20))) == 20


@pytest.mark.parametrize(
    ("sql", "other_write"),
    [
        ("LOCK driver IN SHARE MODE", "UPDATE driver SET rating = 1 WHERE id = 2"),
        ("INSERT INTO shift VALUES (2, 1)", "UPDATE driver SET license = 3 WHERE id = 1"),
        ("UPDATE shift SET hours = 1 WHERE id = 1;" * 2, "UPDATE driver SET license = 3 WHERE id = 1"),
    ],
)
def test_session_whose_server_lock_blocks_an_earlier_commit_keeps_its_setting(
    cluster, connect, sql, other_write
):
    connection = connect()
    with ThreadPoolExecutor() as pool, pause_witnesses(cluster):
        other = pool.submit(cluster.commit_transaction, "a", other_write, "INSERT INTO task VALUES (1, 1)")
        wait_until_locked(connect, "task")
        script = f"{sql}; UPDATE item SET value = 1 WHERE id = 1; SET app.level = 2"
        wait([result := pool.submit(connection.execute, script)], timeout=0.1)
    other.result()
    result.result()
    assert (get_result(connection, "SHOW app.level"), get_values(cluster)) == ([("2",)], (1, 1, 1))


@pytest.mark.parametrize(("job_id", "expected"), [(1, ("40001", [("",)])), (3, ("COMMIT", [("2",)]))])
def test_claim_that_locks_a_rechecked_row_commits_everything_or_nothing(cluster, connect, job_id, expected):
    """The claim locks job 1 without returning it."""
    claimer, writer = connect(), connect()
    writer.execute("INSERT INTO job VALUES (1), (2), (3)")
    writer.execute("SELECT pg_advisory_lock(7)")
    claim = """BEGIN; SELECT id FROM job WHERE worker IS NULL AND pg_advisory_xact_lock_shared(7)::text = ''
        ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"""
    with ThreadPoolExecutor() as pool:
        claimed = pool.submit(claimer.execute, claim)
        wait_until(
            lambda: cluster.query_database("a", "SELECT 1 FROM pg_locks WHERE objid = 7 AND NOT granted")
        )
        cluster.commit_transaction("a", "UPDATE job SET worker = 1 WHERE id = 1")
        with pause_witnesses(cluster):
            statements = f"DELETE FROM job WHERE id = {job_id}", "INSERT INTO task VALUES (1, 1)"
            other = pool.submit(cluster.commit_transaction, "a", *statements)
            wait_until_locked(connect, "task")
            writer.execute("SELECT pg_advisory_unlock(7)")
            claimed.result()
            claimer.execute("UPDATE item SET value = 1 WHERE id = 1; SET app.level = 2")
            wait([result := pool.submit(get_result, claimer, "COMMIT")], timeout=0.1)
    other.result()
    assert (result.result(), get_result(claimer, "SHOW app.level")) == expected
    assert get_values(cluster) == (int(expected[0] == "COMMIT"),) * 3
