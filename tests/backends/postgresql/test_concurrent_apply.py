"""Trials, lookups and the change feed while the server applies a commit, or fails to."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from dejima.backends.postgresql.connection import Connection, build_call
from dejima.backends.postgresql.errors import ServerError, translate_error
from dejima.backends.postgresql.lock_timeouts import execute_with_lock_timeout, is_lock_timeout
from dejima.engine import refusals
from dejima.engine.interface import Commit, Step
from dejima.errors import DatabaseUnavailableError
from dejima.model.transactions import RefusalError, Statement
from tests.support.clusters import wait_until
from tests.support.members import Member

SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY, fare int); CREATE TABLE note (id serial PRIMARY KEY);
INSERT INTO cab VALUES (1, 10), (2, 20), (3, 30);"""
INCREMENT = "UPDATE cab SET fare = fare + 1 WHERE id = {} RETURNING fare"
SLOW_QUERY = "SELECT count(*) FROM generate_series(1, 99999) AS a, generate_series(1, 99999) AS b"
TERMINATE_PEER = """SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
WHERE datname = current_database() AND application_name = 'dejima'"""


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA)) as member:
        member.database.check_server()
        yield member


@pytest.fixture
def executor(member):
    with ThreadPoolExecutor() as executor:
        yield executor


@pytest.fixture
def connection(postgresql_url, executor):
    with closing(psycopg.connect(postgresql_url, autocommit=True)) as connection:
        yield connection


def start_apply(executor, member, trial):
    commits = [Commit("transaction", trial.operations, [("key", b"result")])]
    return executor.submit(member.database.apply_commits, commits, 1, 1000.0)


def get_first_value(trial):
    return trial.steps[0].results[0].rows[0][0]


def wait_for_activity(connection, condition):
    sql = f"SELECT FROM pg_stat_activity WHERE datname = current_database() AND {condition}"
    wait_until(
        lambda: connection.execute("SELECT pg_stat_clear_snapshot()") and connection.execute(sql).rowcount
    )


def test_blocked_apply_lets_trials_run_and_terminates_its_blocker(member, connection, executor):
    trial = member.run_statements(INCREMENT.format(1))
    connection.execute("BEGIN; SELECT FROM cab WHERE id = 1 FOR SHARE")
    apply = start_apply(executor, member, trial)
    assert get_first_value(member.run_statements(INCREMENT.format(2))) == 21
    apply.result()
    assert member.select_rows("SELECT fare FROM cab ORDER BY id") == [(11,), (20,), (30,)]
    assert member.database.get_results(["other", "key"]) == [None, b"result"]


def test_hazard_61_apply_cancels_the_trial_that_blocks_it(member, connection, executor):
    decided = member.run_statements(INCREMENT.format(1), INCREMENT.format(3))
    trial = executor.submit(member.run_statements, INCREMENT.format(3), SLOW_QUERY, INCREMENT.format(1))
    wait_for_activity(connection, "state = 'active' AND query ~ '^SELECT count'")
    assert get_first_value(member.run_statements(INCREMENT.format(2))) == 21
    start_apply(executor, member, decided).result()
    assert trial.result().steps[0].refusal.code == "database_busy"
    assert get_first_value(member.run_statements(INCREMENT.format(3))) == 32


def test_trial_that_is_canceled_while_it_prepares_a_statement_is_only_busy(member, connection, executor):
    connection.execute("CREATE DOMAIN slow_integer AS int CHECK (pg_sleep(60) IS NOT NULL)")
    sql = "SELECT fare FROM cab WHERE id = ANY ('{1}'::slow_integer[])"  # The parser converts the literal.
    lookup = executor.submit(member.database.backend.fetch_rows, sql, ())
    wait_for_activity(connection, "wait_event = 'PgSleep'")

    connection.execute(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity "
        "WHERE datname = current_database() AND wait_event = 'PgSleep'"
    )

    assert lookup.exception().code == "database_busy"


def test_background_query_that_is_canceled_early_counts_as_a_lock_timeout(postgresql_url):
    """The server reports some lock timeouts so. A write that needs the query must not become `invalid`."""
    call = build_call("SELECT pg_cancel_backend(pg_backend_pid()), pg_sleep(60)")
    with closing(Connection(postgresql_url)) as connection, pytest.raises(ServerError) as raised:
        execute_with_lock_timeout(connection, call)

    assert is_lock_timeout(raised.value)
    assert translate_error(raised.value, is_client_sql=False).code == "database_busy"


def test_batch_whose_base_waits_for_a_lock_is_only_busy(member, connection):
    base = member.run_statements(INCREMENT.format(1)).operations
    steps = [Step(statements=[Statement(INCREMENT.format(cab_id))]) for cab_id in (2, 3)]
    assert [step.refusal for step in member.database.run_trial(steps, base).steps] == [None, None]
    connection.execute("BEGIN; SELECT FROM cab WHERE id = 1 FOR SHARE")

    trial = member.database.run_trial(steps, base)

    assert {step.refusal.code for step in trial.steps if step.refusal} <= {"database_busy"}


def test_failing_apply_names_its_cause_and_is_repeated(member, connection, executor):
    trial = member.run_statements(INCREMENT.format(1))
    connection.execute("ALTER TABLE cab ADD CONSTRAINT round_fare CHECK (fare % 10 = 0)")
    apply = start_apply(executor, member, trial)
    problem = wait_until(member.database.get_problem)
    assert "round_fare" in problem and "11" not in problem
    assert member.get_refusal(INCREMENT.format(2)).code == "storage_failure"
    assert member.reader.read_changes(0, 10) == [] and not apply.done()
    connection.execute("ALTER TABLE cab DROP CONSTRAINT round_fare")
    apply.result()
    assert (member.database.get_problem(), get_first_value(member.run_statements(INCREMENT.format(1)))) == (
        "",
        12,
    )


def test_apply_reopens_lost_connections_and_restores_sequences(member, connection, executor):
    insert = "INSERT INTO note DEFAULT VALUES RETURNING id"
    trial = member.run_statements(insert)
    connection.execute(f"{TERMINATE_PEER}; ALTER SEQUENCE note_id_seq RESTART")
    assert member.get_refusal(insert).code == member.get_refusal(insert).code == "database_busy"
    start_apply(executor, member, trial).result()
    assert get_first_value(member.run_statements(insert)) == 2


def test_commit_whose_reply_is_lost_is_applied_once(member, executor, monkeypatch):
    member.commit_statements(INCREMENT.format(1))
    apply_connection = member.database.apply_connection

    def lose_reply(**_):
        apply_connection.finish_calls()
        apply_connection.close()
        raise DatabaseUnavailableError("lost")

    monkeypatch.setattr(apply_connection, "collect_results", lose_reply)
    member.commit_statements(INCREMENT.format(1))
    assert member.database.apply_connection is not apply_connection
    assert member.select_rows("SELECT fare FROM cab WHERE id = 1") == [(12,)]


def test_server_that_returns_without_a_commit_needs_recovery(member, connection):
    member.commit_statements(INCREMENT.format(1))
    connection.execute(f"{TERMINATE_PEER}; DELETE FROM dejima_internal.commits")
    with pytest.raises(DatabaseUnavailableError, match="another history"):
        member.database.check_server()
    with pytest.raises(RefusalError):
        member.select_rows("SELECT 1")


def test_slow_query_of_a_large_transaction_has_the_usual_time_limit(member, monkeypatch):
    monkeypatch.setattr(refusals, "STATEMENT_TIMEOUT_SECONDS", 0.2)
    statements = [Statement("INSERT INTO note SELECT generate_series(1, 30000)"), Statement(SLOW_QUERY)]
    assert member.database.capture_statements(statements[:1]).steps[0].refusal is None
    assert member.database.capture_statements(statements).steps[0].refusal.code == "statement_timeout"


def test_query_timeout_covers_the_wait_for_a_table_lock(member, connection):
    connection.execute("BEGIN; LOCK cab")
    with pytest.raises(RefusalError, match="timeout_seconds"):
        member.reader.execute_query(Statement("SELECT * FROM cab"), 0.05)
