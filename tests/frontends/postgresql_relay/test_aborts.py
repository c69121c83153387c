"""What a client sees when the peer aborts its transaction, or when one of its statements fails."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.frontends.postgresql_relay.member import get_result, get_values, wait_until_locked
from tests.support.clusters import wait_until

INCREMENT = "UPDATE item SET value = value + 100 WHERE id = {}"


def abort_writer(cluster):
    """Return once the peer has aborted the transaction that holds item 1."""
    cluster.commit_transaction("b", "UPDATE item SET value = 7 WHERE id = 1")


@pytest.mark.parametrize("prepare", [False, True])
@pytest.mark.parametrize(
    ("sql", "tag"),
    [
        ("CLOSE items", "CLOSE CURSOR"),
        ("CLOSE ALL", "CLOSE CURSOR ALL"),
        ("DEALLOCATE query", "DEALLOCATE"),
        ("RELEASE one", "RELEASE"),
        ("ROLLBACK TO one", "ROLLBACK"),
    ],
)
def test_abort_is_reported_at_commit_instead_of_a_cleanup_command(cluster, connect, sql, tag, prepare):
    connection = connect()
    connection.execute("PREPARE query AS SELECT 1")
    connection.execute(f"BEGIN; {INCREMENT.format(1)}; DECLARE items CURSOR FOR SELECT 1; SAVEPOINT one")
    abort_writer(cluster)
    assert connection.execute(sql, prepare=prepare).statusmessage == tag
    assert connection.info.transaction_status.name == "INTRANS"
    assert (get_result(connection, "COMMIT"), get_values(cluster)) == ("40001", (7, 7, 7))
    assert get_result(connection, INCREMENT.format(1)) == "UPDATE 1"


def test_aborted_transaction_fails_again_after_each_rollback_to_a_savepoint(cluster, connect):
    connection = connect()
    connection.execute(f"BEGIN; {INCREMENT.format(1)}; SAVEPOINT one")
    abort_writer(cluster)
    statements = ["SELECT 1", "SELECT 1", "ROLLBACK TO one", "RELEASE one", INCREMENT.format(2), "COMMIT"]
    results = [get_result(connection, sql) for sql in statements]
    assert results == ["40001", "25P02", "ROLLBACK", "RELEASE", "40001", "40001"]
    assert get_values(cluster, 2) == (0, 0, 0)


def test_held_cursor_is_closed_in_an_aborted_transaction(cluster, connect):
    connection = connect()
    connection.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 1")
    connection.execute(f"BEGIN; {INCREMENT.format(1)}")
    abort_writer(cluster)
    connection.execute("CLOSE held; ROLLBACK")
    assert get_result(connection, "SELECT name FROM pg_cursors WHERE name = 'held'") == []


def test_canceled_lock_wait_undoes_only_its_savepoint(cluster, connect):
    holder, waiter = connect(), connect()
    holder.execute(f"BEGIN; {INCREMENT.format(2)}")
    waiter.execute(f"BEGIN; {INCREMENT.format(1)}; SAVEPOINT one")
    with ThreadPoolExecutor() as pool:
        result = pool.submit(get_result, waiter, INCREMENT.format(2))
        wait_until(lambda: waiter.cancel() or result.done())
    statements = ["ROLLBACK TO one", INCREMENT.format(3), "COMMIT"]
    assert [result.result(), *(get_result(waiter, sql) for sql in statements)] == [
        *("57014", "ROLLBACK", "UPDATE 1", "COMMIT")
    ]
    assert get_result(holder, "COMMIT") == "COMMIT"
    assert [get_values(cluster, item_id) for item_id in (1, 2, 3)] == [(100, 100, 100)] * 3


def test_nowait_in_a_savepoint_fails_without_waiting(cluster, connect):
    holder, waiter, query = connect(), connect(), "SELECT value FROM item WHERE id = 2 FOR UPDATE"
    holder.execute(f"BEGIN; {query}")
    waiter.execute("BEGIN; SAVEPOINT one")
    assert get_result(waiter, f"{query} NOWAIT") == "55P03"
    waiter.execute(f"ROLLBACK TO one; {INCREMENT.format(1)}; COMMIT")
    assert get_values(cluster) == (100, 100, 100)


def test_deadlock_during_the_lock_wait_of_a_failed_statement_is_a_conflict(connect):
    first, second = connect(), connect()
    first.execute("BEGIN; SELECT pg_advisory_xact_lock(1); SAVEPOINT one")
    second.execute(f"BEGIN; {INCREMENT.format(2)}")
    wait_until_locked(connect, "item")
    failing_sql = "DO 'BEGIN PERFORM value FROM item; RAISE division_by_zero; END'"
    with ThreadPoolExecutor() as pool:
        results = pool.map(get_result, (first, second), (failing_sql, "SELECT pg_advisory_xact_lock(1)"))
        try:
            assert next(results) == "40001"
        finally:
            first.close()
        assert next(results) == [("",)]


@pytest.mark.parametrize("setting", ["TRANSACTION READ ONLY", "LOCAL transaction_read_only = on"])
@pytest.mark.parametrize("ending", ["RELEASE one", "ROLLBACK TO one"])
def test_write_commits_after_a_read_only_savepoint(cluster, connect, setting, ending):
    connection = connect()
    for sql in ("BEGIN", "SAVEPOINT one", f"SET {setting}", "TABLE job", ending, INCREMENT.format(1), "END"):
        connection.execute(sql)
    assert get_values(cluster) == (100, 100, 100)


def test_chained_transaction_does_not_determine_the_modes_of_later_ones(cluster, connect):
    connection = connect()
    connection.execute("BEGIN; SET default_transaction_isolation = 'repeatable read'")
    for sql in ("COMMIT AND CHAIN", "TABLE job", "COMMIT", "BEGIN", "TABLE job"):
        connection.execute(sql)
    cluster.commit_transaction("b", "UPDATE item SET value = 7 WHERE id = 1")
    assert get_result(connection, "SELECT value FROM item WHERE id = 1") == "40001"


def test_chained_read_only_transaction_leaves_later_ones_writable(cluster, connect):
    connection = connect()
    for sql in ("BEGIN", "SET transaction_read_only = on", "COMMIT AND CHAIN", "TABLE job"):
        connection.execute(sql)
    assert get_result(connection, "SHOW transaction_read_only") == [("on",)]
    connection.execute("COMMIT")
    assert get_result(connection, INCREMENT.format(1)) == "UPDATE 1"


def test_commit_rolls_back_after_a_statement_has_reported_the_abort(cluster, connect):
    connection = connect()
    connection.execute(f"BEGIN; {INCREMENT.format(1)}")
    abort_writer(cluster)
    results = [get_result(connection, sql) for sql in ("SELECT 1", "COMMIT", INCREMENT.format(2))]
    assert (results, get_values(cluster)) == (["40001", "ROLLBACK", "UPDATE 1"], (7, 7, 7))
