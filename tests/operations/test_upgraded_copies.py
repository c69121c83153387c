"""Mirrors and standbys that 683fc72 has left without some rows of the peer's SQLite file."""

import shutil
import signal
from pathlib import Path

import pytest

from dejima.config.peer import SQLITE_PREFIX
from dejima.tools.cluster import stop_cluster
from tests.operations.test_newly_managed_tables import execute_directly, lose_disk
from tests.operations.test_upgrade import run_release  # noqa: F401
from tests.support.alliances import create_note_alliance
from tests.support.clusters import RunningCluster
from tests.support.deployments import allocate_address
from tests.support.replicas import REPLICAS, create_replicated_alliance, find_primary, wait_until_in_sync

pytestmark = pytest.mark.parametrize("run_release", ["683fc72"], indirect=True)


@pytest.fixture
def start_release(run_release, request, tmp_path):  # noqa: F811
    def start_cluster(alliance):
        directory = alliance.write_directory(tmp_path / "alliance")
        request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
        run_release("cluster", "up", directory)
        return RunningCluster(directory)

    return start_cluster


@pytest.mark.parametrize("has_mirror_process", [False, True])
def test_upgrade_replaces_an_incomplete_snapshot(run_release, start_release, has_mirror_process):  # noqa: F811
    alliance = create_note_alliance("ab", **({"mirror": allocate_address()} if has_mirror_process else {}))
    cluster = start_release(alliance)

    def set_exempt_tables(*names):
        alliance.peers["a"]["exempt_tables"] = list(names)
        run_release("reconfigure", alliance.write_directory(cluster.directory))

    def count_snapshots():
        return [entry["event"] for entry in cluster.read_log("a")].count("snapshot_stored")

    set_exempt_tables("note")
    execute_directly(cluster, "INSERT INTO note VALUES (1, 'direct')")
    set_exempt_tables()
    cluster.commit_transaction("a", "INSERT INTO note VALUES (2, 'logged')")
    cluster.stop_all_nodes()

    cluster.start_all_nodes()
    cluster.stop_node("a")
    snapshot_count = count_snapshots()
    cluster.start_node("a")
    assert count_snapshots() == snapshot_count
    lose_disk(cluster)
    cluster.start_node("a")

    assert cluster.query_rows("a", "SELECT id FROM note ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize(
    "moves_standby_files",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no replica knows whose file is complete"
            ),
        ),
    ],
)
def test_upgrade_replaces_an_incomplete_standby(run_release, start_release, tmp_path, moves_standby_files):  # noqa: F811
    alliance = create_replicated_alliance(exempt_tables=["note"])
    alliance.schemas["a"] += "CREATE TABLE memo (id INTEGER PRIMARY KEY);"
    cluster = start_release(alliance)
    primary = wait_until_in_sync(cluster)
    standbys = [name for name in REPLICAS if name != primary]
    cluster.stop_node(standbys[0])
    with cluster.connect_database(primary) as connection:
        connection.execute("INSERT INTO note VALUES (1, 'direct')")
    (cluster.directory / "peers/a/migration.sql").write_text("INSERT INTO memo SELECT id FROM note")
    run_release("reconfigure", cluster.directory)
    cluster.commit_when_available(primary, "INSERT INTO memo VALUES (2)")
    run_release("cluster", "up", cluster.directory)
    wait_until_in_sync(cluster)
    for name in (*standbys, primary):
        cluster.stop_node(name)
    cluster.stop_all_nodes()

    for name in standbys if moves_standby_files else ():  # The changelog's step.
        path = Path(cluster.manifest.nodes[name].database_url.removeprefix(SQLITE_PREFIX))
        for file in filter(Path.exists, (Path(f"{path}{suffix}") for suffix in ("", "-wal", "-shm"))):
            shutil.move(file, tmp_path / f"{name}.{file.name}")
    cluster.start_all_nodes()
    primary = wait_until_in_sync(cluster)

    for name in REPLICAS:
        assert cluster.query_database(name, "SELECT id FROM memo WHERE id = 1") == [(1,)]
    cluster.kill_node(primary)
    primary = find_primary(cluster, [name for name in REPLICAS if name != primary])
    assert cluster.query_rows(primary, "SELECT id FROM memo ORDER BY id") == [(1,), (2,)]
