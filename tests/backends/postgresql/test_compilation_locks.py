"""Another connection's lock delays the compilation of a share, and does not make it a configuration error."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from dejima.backends.postgresql.trials import pool
from dejima.engine import shares
from tests.support.clusters import wait_until
from tests.support.members import Member, define_share

SCHEMA = "CREATE TABLE ride (id int PRIMARY KEY, fare int)"
SHARE = define_share("city.ride", "id, fare", "SELECT id, fare FROM ride")
LONG_WAIT_SQL = """SELECT FROM pg_locks WHERE relation = 'ride'::regclass AND NOT granted
AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
AND waitstart < now() - interval '1.1 s'"""
"""It exceeds each lock timeout that a trial connection has after the compilation."""


@pytest.mark.parametrize(
    ("module", "function_name"),
    [(shares, "compile_view"), (pool, "create_shared_view"), (shares, "compile_putback")],
    ids=["view", "temporary_view", "putback"],
)
def test_compilation_waits_for_a_lock(postgresql_url, connect_directly, monkeypatch, module, function_name):
    holder, observer = connect_directly(), connect_directly()
    function, lock_results = getattr(module, function_name), []

    def lock_and_call(*arguments, **options):
        lock_results.append(holder.execute("BEGIN; LOCK ride"))
        return function(*arguments, **options)

    monkeypatch.setattr(module, function_name, lock_and_call)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(Member, postgresql_url, SCHEMA, SHARE)
        try:
            wait_until(lambda: future.done() or (lock_results and observer.execute(LONG_WAIT_SQL).rowcount))
            has_waited = not future.done()
        finally:
            holder.execute("ROLLBACK")
    monkeypatch.undo()
    with closing(future.result()) as member:
        assert has_waited
        member.commit_statements("INSERT INTO city_ride VALUES (1, 50)")
        timeouts_sql = "SELECT current_setting('lock_timeout'), current_setting('statement_timeout')"
        assert member.database.trial_connection.fetch_rows(timeouts_sql) == [("3ms", "5s")]


@pytest.mark.parametrize("member_shares", [(), (SHARE,)])
def test_opening_runs_no_statement_with_the_lock_timeout_of_a_trial(
    postgresql_url, monkeypatch, member_shares
):
    """Autovacuum can lock a catalog for longer, and a failure to reopen the database stops the peer."""
    acquire_runner, timeouts = pool.RunnerPool.acquire_runner, set()

    def acquire_and_record(*arguments, **options):
        runner = acquire_runner(*arguments, **options)
        timeouts.update(runner.connection.fetch_rows("SELECT current_setting('lock_timeout')"))
        return runner

    monkeypatch.setattr(pool.RunnerPool, "acquire_runner", acquire_and_record)
    Member(postgresql_url, SCHEMA, *member_shares).close()

    assert timeouts == {("0",)}
