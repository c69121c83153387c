"""Connections that hang or hold the writer's lock do not stop a peer with standbys."""

import os
from contextlib import ExitStack, closing, suppress

import psutil
import pytest

from dejima.database.postgresql.connection import Connection
from dejima.database.postgresql.installation import lock_database
from dejima.database.postgresql.takeover import end_other_writers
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
    "SELECT pid FROM pg_stat_activity WHERE state = 'idle' AND query ~ '^.WITH namespaces'"
)


@pytest.fixture
def cluster(start_alliance):
    return start_alliance(create_replicated_alliance(1, database="postgresql", min_log_copies=1))


def test_standby_takes_over_although_its_backend_hangs(cluster):
    primary = wait_until_in_sync(cluster, REPLICAS[:2])
    [standby] = set(REPLICAS[:2]) - {primary}
    with closing(Connection(find_peer_launch(cluster.directory, "a").database_url)) as connection:
        [(pid,)] = wait_until(lambda: connection.fetch_rows(STANDBY_BACKEND_QUERY))

    with ExitStack() as cleanup:
        (backend := psutil.Process(pid)).suspend()
        cleanup.callback(backend.resume)
        cluster.kill_node(primary)

        cluster.commit_when_available(find_primary(cluster, [standby]), INCREMENT.format(1))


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
