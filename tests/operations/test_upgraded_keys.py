"""Idempotency keys that the SQL port of an earlier release committed, and the timestamps that it stored."""

import signal
from contextlib import nullcontext
from datetime import datetime

import psycopg
import pytest

from dejima.tools.cluster import stop_cluster
from tests.operations.test_upgrade import run_release  # noqa: F401
from tests.support.alliances import create_item_alliance
from tests.support.clusters import RunningCluster, run_command


def commit_keyed_update(cluster, key, item_id, *, is_interactive):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        connection.execute(f"SET dejima.idempotency_key = '{key}'")
        with connection.transaction() if is_interactive else nullcontext():
            connection.execute("SELECT 1")
            return connection.execute(
                "UPDATE item SET value = value + %s WHERE id = %s", (1, item_id)
            ).rowcount


@pytest.fixture(scope="module")
def cluster(run_release, request, tmp_path_factory):  # noqa: F811
    directory = create_item_alliance("ab").write_directory(tmp_path_factory.mktemp("keys"))
    request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
    run_release("cluster", "up", directory)
    cluster = RunningCluster(directory)
    commit_keyed_update(cluster, "booking", 1, is_interactive=True)
    commit_keyed_update(cluster, "one_shot", 2, is_interactive=False)
    assert commit_keyed_update(cluster, "no_row", 10**6, is_interactive=True) == 0
    cluster.stop_all_nodes()
    cluster.start_all_nodes()
    return cluster


@pytest.mark.xfail(
    strict=True, raises=psycopg.Error, reason="0.1.0 stored no results for a transaction block"
)
def test_repeated_key_succeeds_after_the_upgrade(cluster):
    try:
        commit_keyed_update(cluster, "booking", 1, is_interactive=True)
    finally:
        assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 1") == [(1,)]


def test_repeated_one_shot_transaction_gets_its_results(cluster):
    assert commit_keyed_update(cluster, "one_shot", 2, is_interactive=False) == 1
    assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 2") == [(1,)]


def test_repeated_block_with_another_row_count_is_not_confirmed(cluster):
    cluster.commit_transaction("a", "INSERT INTO item (id, value) VALUES (1000000, 0)")
    with pytest.raises(psycopg.Error, match="idempotency_key_reused"):
        commit_keyed_update(cluster, "no_row", 10**6, is_interactive=True)


def commit_keyed_ride(cluster, ride_id):
    """The ride with an even id is an interactive transaction."""
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        connection.execute(f"SET dejima.idempotency_key = 'ride-{ride_id}'")
        with nullcontext() if ride_id % 2 else connection.transaction():
            sql = """INSERT INTO ride VALUES (%s, %s, 0)
                ON CONFLICT (id) DO UPDATE SET repeat_count = 1 RETURNING id, at"""
            return connection.execute(sql, (ride_id, datetime(2027, 1, 8, ride_id))).fetchall()


@pytest.mark.parametrize("run_release", ["683fc72", "b4dd146"], indirect=True)
@pytest.mark.parametrize("database", ["sqlite", "postgresql"])
def test_keys_and_mixed_timestamps_of_the_release_open_after_a_kill(run_release, request, tmp_path, database):  # noqa: F811
    alliance = create_item_alliance("ab")
    alliance.peers["a"]["managed_tables"] = "all"
    alliance.schemas["a"] += """CREATE TABLE ride (id INTEGER PRIMARY KEY, at TIMESTAMP, repeat_count INT);
        INSERT INTO ride VALUES (8, '2027-01-08T08:00:00', 0), (9, '2027-01-08 09:00:00', 0);"""
    if database == "postgresql":
        alliance.peers["a"]["database"] = request.getfixturevalue("postgresql_url")
    directory = alliance.write_directory(tmp_path / "alliance")
    request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
    run_release("cluster", "up", directory)
    cluster = RunningCluster(directory)
    results = [commit_keyed_ride(cluster, ride_id) for ride_id in (1, 2)]
    cluster.stop_all_nodes(signal.SIGKILL)
    assert (process := run_command("cluster", "up", directory)).returncode == 0, process.stderr
    cluster = RunningCluster(directory)
    cluster.commit_when_available("a", "INSERT INTO ride VALUES (7, '2027-01-08 07:00:00', 0)")

    assert [commit_keyed_ride(cluster, ride_id) for ride_id in (1, 2)] == results
    assert cluster.query_rows("a", "SELECT max(repeat_count) FROM ride") == [(0,)]
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        rows = connection.execute("SELECT id FROM ride WHERE at < %s ORDER BY id", [datetime(2027, 1, 8, 9)])
        assert rows.fetchall() == [(1,), (2,), (7,), (8,)]
    if database == "sqlite":
        [entry] = [each for each in cluster.read_log("a") if each["event"] == "mixed_column_formats"]
        (directory / "peers/a/migration.sql").write_text(entry["fix"].partition("reconfigure`: ")[2])
        assert (process := run_command("reconfigure", directory)).returncode == 0, process.stderr
        assert cluster.query_rows("a", "SELECT id FROM ride ORDER BY at") == [(1,), (2,), (7,), (8,), (9,)]
