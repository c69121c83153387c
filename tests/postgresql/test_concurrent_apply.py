"""Trials, lookups and the change feed while the server applies a commit."""

import asyncio
import multiprocessing
import os
import select
import socket
import threading
from contextlib import closing
from types import SimpleNamespace

import psycopg
import pytest
import uvloop
from dejima.server.apply_watcher import ApplyWatcher

from dejima.database.interface import Commit
from dejima.errors import DatabaseUnavailableError, StorageError
from tests.database.members import Member, build_step
from tests.database.test_postgresql import BYPASS_GUARDS

SCHEMA = """CREATE TABLE cab (id int PRIMARY KEY, fare int);
INSERT INTO cab VALUES (1, 10), (2, 20), (3, 30);"""
INCREMENT = "UPDATE cab SET fare = fare + 1 WHERE id = {} RETURNING fare"


@pytest.fixture
def member(postgresql_url):
    with closing(Member(postgresql_url, SCHEMA)) as member:
        yield member


@pytest.fixture
def connection(postgresql_url):
    with closing(psycopg.connect(postgresql_url, autocommit=True)) as connection:
        yield connection


def build_commits(member, *statements):
    return [Commit("transaction", member.run_statements(*statements).operations, [("key", b"result")])]


def get_fares(trial):
    return [result.rows[0][0] for result in trial.steps[0].results]


def wait_for_apply(database):
    while database.is_apply_running():
        select.select([database.get_apply_socket()], [], [], 0.02)


def test_blocked_apply_lets_other_trials_run_and_terminates_its_blocker(member, connection):
    database, commits = member.database, build_commits(member, INCREMENT.format(1))
    connection.execute("BEGIN; SELECT FROM cab WHERE id = 1 FOR SHARE")
    assert database.start_apply(commits, 1, 1000.0)
    assert get_fares(member.run_statements(INCREMENT.format(2))) == [21]
    assert database.is_apply_running()
    wait_for_apply(database)
    database.apply_commits(commits, 1, 1000.0)
    assert member.select_rows("SELECT fare FROM cab ORDER BY id") == [(11,), (20,), (30,)]


def test_trial_that_deadlocks_with_apply_runs_after_it(member, connection, monkeypatch):
    monkeypatch.setattr("dejima.database.postgresql.database.MAX_APPLY_DELAY_SECONDS", 60)
    commits = build_commits(member, *map(INCREMENT.format, (1, 2, 3)))
    connection.execute("BEGIN; SELECT FROM cab WHERE id = 2 FOR SHARE")
    member.database.start_apply(commits, 1, 1000.0)
    while not connection.execute(
        "SELECT FROM pg_locks WHERE pid = %s AND NOT granted",
        [member.database.apply_connection.libpq.backend_pid],
    ).rowcount:
        pass
    timer = threading.Timer(0.2, connection.execute, ["ROLLBACK"])
    timer.start()
    assert get_fares(member.run_statements(*map(INCREMENT.format, (3, 1)))) == [32, 12]
    timer.join()


def test_base_operations_of_a_running_apply_take_effect_once(member):
    database, commits = member.database, build_commits(member, "INSERT INTO cab VALUES (4, 40)")
    step, base = build_step(INCREMENT.format(4)), commits[0].operations
    base = base + database.run_trial([step], base).operations
    database.start_apply(commits, 1, 1000.0)
    assert get_fares(database.run_trial([step], base)) == [42]


def test_change_feed_omits_a_commit_until_the_peer_has_its_position(member):
    database, commits = member.database, build_commits(member, INCREMENT.format(1))
    database.start_apply(commits, 1, 1000.0)
    assert database.get_result("key") == b"result"
    assert member.reader.read_changes(0, 10) == []
    database.apply_commits(commits, 1, 1000.0)
    assert [commit.position for commit in member.reader.read_changes(0, 10)] == [1]


@pytest.mark.parametrize(
    ("sql", "error_type"),
    [
        (f"{BYPASS_GUARDS}; DELETE FROM cab; COMMIT", StorageError),
        ("SELECT pg_terminate_backend({pid})", DatabaseUnavailableError),
    ],
)
def test_failed_apply_is_never_reported_as_applied(member, connection, sql, error_type):
    database, commits = member.database, build_commits(member, INCREMENT.format(1))
    connection.execute("BEGIN; SELECT FROM cab FOR UPDATE")
    database.start_apply(commits, 1, 1000.0)
    connection.execute(sql.format(pid=database.apply_connection.libpq.backend_pid))
    with pytest.raises(error_type):
        wait_for_apply(database)
    with pytest.raises(error_type):
        database.apply_commits(commits, 1, 1000.0)


def close_watched_socket():
    async def run_loop():
        descriptor = socket.socket().detach()
        database = SimpleNamespace(get_apply_socket=lambda: descriptor, is_apply_running=lambda: True)
        is_polled = asyncio.Event()
        driver = SimpleNamespace(poll_listeners=[], schedule_poll=is_polled.set)
        with closing(ApplyWatcher(database, driver)):
            driver.poll_listeners[0]()
            os.close(descriptor)
            await asyncio.wait_for(is_polled.wait(), 60)

    uvloop.run(run_loop())


def test_event_loop_survives_when_libpq_closes_the_watched_socket():
    process = multiprocessing.get_context("spawn").Process(target=close_watched_socket)
    process.start()
    process.join()
    assert process.exitcode == 0
