"""Connections that hang or hold the writer's lock do not stop a peer with standbys."""

import os
from collections import Counter
from contextlib import ExitStack, closing, suppress

import psutil
import pytest

from dejima.backends.postgresql.connection import Connection
from dejima.backends.postgresql.schema.installation import lock_database
from dejima.backends.postgresql.takeover import end_other_writers
from dejima.errors import DatabaseUnavailableError
from dejima.replication.epochs import read_primary_epoch, store_primary_epoch
from dejima.tools.endpoints import find_peer_launch
from tests.support.clusters import wait_until
from tests.support.replicas import (
    INCREMENT,
    REPLICAS,
    create_replicated_alliance,
    find_primary,
    wait_until_in_sync,
)

STANDBY_BACKEND_QUERY = (
    "SELECT pid, query_start::text FROM pg_stat_activity WHERE state = 'idle' AND query ~ '^.WITH namespaces'"
)
SUSPENDING_MODULE = """
import os, pathlib, signal
from dejima.backends.postgresql import database

def read_schema(connection, config, original=database._read_schema):
    pid_file = pathlib.Path(__file__).with_name("backend_pid")
    if pid_file.exists() and not pid_file.read_text():
        [(pid,)] = connection.fetch_rows("SELECT pg_backend_pid()")
        os.kill(pid, signal.SIGSTOP)
        pid_file.write_text(str(pid))
    return original(connection, config)

database._read_schema = read_schema
"""
"""Suspends the backend of the first compilation after the test has created the empty file `backend_pid`."""


@pytest.fixture
def cluster(start_alliance):
    return start_alliance(create_replicated_alliance(1, database="postgresql", min_log_copies=1))


def find_standby_backend(connection):
    """Return the pid of the backend on which the standby has finished compiling its rules.

    A compilation begins with the query of the periodic check, and a failed check closes the backend.
    """
    checks = set()

    def find_pid():
        checks.update(map(tuple, connection.fetch_rows(STANDBY_BACKEND_QUERY)))
        return next((pid for pid, count in Counter(pid for pid, _ in checks).items() if count >= 3), None)

    return wait_until(find_pid)


def test_standby_takes_over_although_its_backend_hangs(cluster):
    primary = wait_until_in_sync(cluster, REPLICAS[:2])
    [standby] = set(REPLICAS[:2]) - {primary}
    with closing(Connection(find_peer_launch(cluster.directory, "a").database_url)) as connection:
        pid = find_standby_backend(connection)

    with ExitStack() as cleanup:
        (backend := psutil.Process(pid)).suspend()
        cleanup.callback(backend.resume)
        cluster.kill_node(primary)

        cluster.commit_when_available(find_primary(cluster, [standby]), INCREMENT.format(1))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the queries of a compilation have no timeout")
def test_standby_takes_over_although_its_compilation_hangs(request, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SUSPENDING_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster = request.getfixturevalue("cluster")
    primary = wait_until_in_sync(cluster, REPLICAS[:2])
    [standby] = set(REPLICAS[:2]) - {primary}
    (pid_file := tmp_path / "backend_pid").touch()
    with cluster.connect_database("a") as connection:
        connection.execute("CREATE VIEW constant AS SELECT 1")  # The standby compiles its rules again.

    with ExitStack() as cleanup:
        cleanup.callback(psutil.Process(int(wait_until(pid_file.read_text))).resume)
        cluster.kill_node(primary)

        assert find_primary(cluster, [standby], timeout_seconds=15) == standby


def test_primary_takes_the_writer_lock_back(cluster):
    """The test acts as a replaced replica that resumes its takeover, and cannot learn of its successor."""
    primary = wait_until_in_sync(cluster, REPLICAS[:2])

    def take_lock():
        with suppress(DatabaseUnavailableError):
            end_other_writers(connection)
            lock_database(connection)
            return True

    with closing(Connection(find_peer_launch(cluster.directory, "a").database_url)) as connection:
        wait_until(take_lock)

        wait_until(lambda: "database_reconnected" in str(cluster.read_log(primary)), 30)
        cluster.commit_when_available(primary, INCREMENT.format(1))


def test_primary_epoch_is_durable(tmp_path, monkeypatch):
    synced_inodes = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced_inodes.append(os.fstat(descriptor).st_ino))

    store_primary_epoch(tmp_path, 7)

    [file] = tmp_path.iterdir()
    assert synced_inodes == [file.stat().st_ino, tmp_path.stat().st_ino]
    assert read_primary_epoch(tmp_path) == 7
