"""A peer with standbys recovers from tolerated faults without an operator."""

import shutil
from contextlib import closing
from types import SimpleNamespace

import apsw
import psycopg
import pytest

from dejima.model.transactions import Status
from dejima.runtime.mirror_client import RemoteMirror
from dejima.storage.interface import MirrorUnavailableError
from dejima.verification.simulation.standbys.run import StandbyRun
from tests.replication.test_schedules import Scenario, run_schedule
from tests.support.clusters import wait_until
from tests.support.replicas import (
    INCREMENT,
    REPLICAS,
    create_replicated_alliance,
    find_primary,
    wait_until_in_sync,
)

BLOCKED_COUNT_SQL = """SELECT count(*) FROM pg_stat_activity
WHERE datname = current_database() AND wait_event_type = 'Lock'"""


def stop_witnesses(scenario):
    for witness in scenario.cluster.witnesses.values():
        witness.crash()


def test_paused_standby_resumes_without_witnesses():
    def inject_faults(scenario):
        stop_witnesses(scenario)
        for _ in range(2):
            scenario.other.pause()
            scenario.run_for(3.0)
            scenario.other.resume()
            scenario.run_for(3.0)
            assert scenario.submit_write().status is Status.COMMITTED

    run_schedule(inject_faults)


def test_restarted_standby_does_not_follow_without_witnesses():
    """It no longer knows whether it has followed a later primary."""
    with closing(Scenario()) as scenario:
        stop_witnesses(scenario)
        scenario.other.crash()
        scenario.other.start()
        scenario.run_for(3.0)
        assert not scenario.other.server.is_verified


def test_first_primary_that_loses_its_disk_overwrites_an_unused_log():
    with closing(StandbyRun(1, None, (1, 2))) as run:
        scheduler, (primary, standby) = run.cluster.scheduler, run.replica_sets[0].replicas
        run.cluster.start_processes()
        standby.crash()
        for _ in range(3):
            scheduler.run_for(1.0)
            primary.crash()
            primary.start()
        scheduler.run_for(1.0)
        primary.crash()
        assert primary.frames.next_sequence > 1
        standby.frames.segments, primary.frames.segments = primary.frames.segments, {}
        run.cluster.start_processes()

        run.wait_until_healthy()

        assert primary.has_state("ready")


def test_snapshot_that_would_fill_the_disk_is_refused(tmp_path, monkeypatch):
    path, upload_path = tmp_path / "database.db", tmp_path / "snapshot.upload"
    with closing(apsw.Connection(str(path))) as connection:
        connection.execute("CREATE TABLE item AS SELECT zeroblob(1000000) AS body")
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=path.stat().st_size))

    with pytest.raises(MirrorUnavailableError, match="free space"):
        RemoteMirror("", None, upload_path).store_snapshot(path)

    assert not upload_path.exists()


def test_failed_temporary_copy_is_a_failure_of_the_link(tmp_path):
    """Any other error stops the primary."""
    path, upload_path = tmp_path / "database.db", tmp_path / "snapshot.upload"
    with closing(apsw.Connection(str(path))) as connection:
        connection.execute("CREATE TABLE item (id)")
    upload_path.symlink_to(tmp_path / "missing" / "file")

    with pytest.raises(MirrorUnavailableError, match="copying"):
        RemoteMirror("", None, upload_path).store_snapshot(path)


def test_standby_whose_compilation_waits_for_a_lock_takes_over(start_alliance, postgresql_url):
    cluster = start_alliance(create_replicated_alliance(database=postgresql_url))
    former = wait_until_in_sync(cluster)
    standbys = [name for name in REPLICAS if name != former]
    with (
        closing(psycopg.connect(postgresql_url)) as session,
        psycopg.connect(postgresql_url, autocommit=True) as observer,
    ):
        cluster.pause_node(former)
        for name in standbys:
            cluster.pause_node(name)
        for name in cluster.manifest.witnesses:
            cluster.pause_node(name)
        observer.execute("CREATE INDEX ON note (body)")
        session.execute("LOCK item IN ACCESS EXCLUSIVE MODE")  # Like an open DDL transaction of `former`.
        for name in standbys:
            cluster.resume_node(name)
        wait_until(lambda: observer.execute(BLOCKED_COUNT_SQL).fetchone()[0] >= len(standbys))
        for name in cluster.manifest.witnesses:
            cluster.resume_node(name)

        cluster.commit_when_available(find_primary(cluster, standbys), INCREMENT.format(1))
    cluster.kill_node(former)
