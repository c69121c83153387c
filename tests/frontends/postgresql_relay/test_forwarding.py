"""A block of unmanaged statements is only forwarded, and becomes a full transaction at any other event."""

import os
import signal
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
import tomli_w
from psycopg.pq import DiagnosticField

from dejima.frontends.postgresql_relay.forwarding import MAX_BLOCK_STATEMENT_COUNT
from tests.frontends.postgresql_relay.member import REJECTED_VALUE, get_result, get_values
from tests.support.clusters import run_command, wait_until

INSERT_SQL, COUNT_SQL = "INSERT INTO cache VALUES ({})", "SELECT count(*) FROM cache"
SERIES_SQL = "SELECT id FROM cache, generate_series(1, {})"


@pytest.fixture(params=[None, 0], ids=["simple", "prepared"])
def open_block(request, connect):
    """A function that returns a connection in a forwarded block, which has inserted the only row of `cache`.

    Earlier blocks make the peer know the statements, and that no key is set.
    """

    def open_connection(**options):
        connection = connect(prepare_threshold=request.param, **options)
        for _ in range(2):
            statements = [INSERT_SQL.format(1), COUNT_SQL, SERIES_SQL.format(1), "DELETE FROM cache"]
            for sql in ("BEGIN", "DELETE FROM cache", *statements, "COMMIT"):
                connection.execute(sql)
        connection.execute("BEGIN")
        connection.execute(INSERT_SQL.format(1))
        return connection

    return open_connection


@pytest.mark.parametrize(("value", "expected_result"), [(5, "COMMIT"), (REJECTED_VALUE, "23000")])
def test_later_shared_write_commits_together_with_the_block(cluster, open_block, value, expected_result):
    connection = open_block()
    connection.execute(f"UPDATE item SET value = {value} WHERE id = 1")
    assert get_result(connection, "COMMIT") == expected_result
    row_count = int(expected_result == "COMMIT")
    assert (get_result(connection, COUNT_SQL), get_values(cluster)[1]) == ([(row_count,)], value * row_count)


def test_later_key_covers_the_forwarded_statements(open_block, request):
    results = []
    for extra_sql in (COUNT_SQL, COUNT_SQL, "DELETE FROM cache"):
        connection = open_block()
        connection.execute(extra_sql)
        connection.execute(f"SET LOCAL dejima.idempotency_key = '{request.node.name}'")
        results.append((get_result(connection, "COMMIT"), get_result(connection, COUNT_SQL)))
    assert results == [("COMMIT", [(1,)]), ("COMMIT", [(0,)]), ("42000", [(0,)])]


def test_later_shared_read_is_validated_against_the_snapshot_of_the_block(cluster, open_block):
    connection = open_block(options=r"-c default_transaction_isolation=repeatable\ read")
    cluster.commit_when_available("a", "UPDATE item SET value = 1 WHERE id = 1")
    assert get_result(connection, "SELECT value FROM item WHERE id = 1") == "40001"


def test_error_fails_the_block(open_block):
    connection = open_block()
    results = [get_result(connection, sql) for sql in (INSERT_SQL.format(1), COUNT_SQL, "COMMIT", COUNT_SQL)]
    assert results == ["23505", "25P02", "ROLLBACK", [(0,)]]


def test_long_block_and_long_results_arrive_whole(open_block):
    connection = open_block()
    assert get_result(connection, SERIES_SQL.format(100_000)) == [(1,)] * 100_000
    connection.execute("COMMIT")
    assert get_result(connection, SERIES_SQL.format(100_000)) == [(1,)] * 100_000
    connection = open_block()
    for key in range(2, 2 * MAX_BLOCK_STATEMENT_COUNT + 1):
        connection.execute(INSERT_SQL.format(key))
    connection.execute("COMMIT")
    assert get_result(connection, COUNT_SQL) == [(2 * MAX_BLOCK_STATEMENT_COUNT,)]


def test_waiting_statement_can_be_canceled(cluster, open_block, connect):
    connection, holder = open_block(), connect()
    holder.execute(f"BEGIN; {INSERT_SQL.format(2)}")
    with ThreadPoolExecutor() as pool:
        result = pool.submit(get_result, connection, INSERT_SQL.format(2))
        wait_until(lambda: cluster.query_database("a", "SELECT 1 FROM pg_locks WHERE NOT granted"))
        connection.cancel_safe()
        assert result.result() == "57014"
    assert get_result(connection, "COMMIT") == "ROLLBACK"


def test_migration_aborts_the_block(open_block, connect):
    connection = open_block()
    connect().execute("CREATE TABLE forwarded (item_id int REFERENCES item)")
    connect().execute("DROP TABLE forwarded")
    assert [get_result(connection, sql) for sql in ("COMMIT", COUNT_SQL)] == ["40001", [(0,)]]


def run_during_rule_change(cluster, connection, sql):
    """Return the result of `sql`, which the backend receives before the change and runs after it."""
    path, backend_pid = cluster.directory / "peers/a/peer.toml", connection.info.backend_pid
    document = tomllib.loads(path.read_text())
    document["shares"][-1]["reject"] = [{"when": f"new.value = -{backend_pid}", "message": "unused"}]
    path.write_text(tomli_w.dumps(document))
    with ThreadPoolExecutor() as pool:
        os.kill(backend_pid, signal.SIGSTOP)
        try:
            result = pool.submit(get_result, connection, sql)
            run_command("reconfigure", cluster.directory)
        finally:
            os.kill(backend_pid, signal.SIGCONT)
    return result.result()


@pytest.mark.parametrize("open_block", [None], indirect=True)
def test_commit_reports_its_own_outcome_if_the_rules_change_while_it_runs(cluster, open_block):
    result = run_during_rule_change(cluster, connection := open_block(), "COMMIT")
    assert (result, get_result(connection, COUNT_SQL)) in [("COMMIT", [(1,)]), ("40001", [(0,)])]


def test_client_gets_no_response_to_a_rollback_during_its_deferred_begin(cluster, connect):
    connection = connect()
    assert run_during_rule_change(cluster, connection, "BEGIN") == "BEGIN"
    connection.pgconn.send_query(b"SELECT 1")
    results = iter(connection.pgconn.get_result, None)
    assert [each.error_field(DiagnosticField.SQLSTATE) for each in results] == [b"40001"]
    assert [get_result(connection, sql) for sql in ("ROLLBACK", "SELECT 2")] == ["ROLLBACK", [(2,)]]
