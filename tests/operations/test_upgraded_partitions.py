"""Commits of b4dd146 to partitioned tables, which this release replays with other statements."""

import signal

import pytest

from dejima.tools.cluster import stop_cluster
from tests.operations.test_upgrade import INCREMENT, kill_with_unfinished_attempts, run_release  # noqa: F401
from tests.support.alliances import create_item_alliance
from tests.support.clusters import RunningCluster
from tests.support.storage import PostgresqlPart

SCHEMA = """CREATE TABLE item (id integer PRIMARY KEY, value bigint) PARTITION BY RANGE (id);
CREATE TABLE item_low PARTITION OF item FOR VALUES FROM (1) TO (3);
CREATE TABLE item_high PARTITION OF item DEFAULT;
INSERT INTO item SELECT generate_series(1, 10), 0"""


@pytest.mark.parametrize("run_release", ["b4dd146"], indirect=True)
def test_first_start_replays_the_log_into_a_backup(run_release, request, tmp_path, postgresql_url):  # noqa: F811
    alliance, database = create_item_alliance("ab"), PostgresqlPart(postgresql_url)
    alliance.peers["a"]["database"], alliance.schemas["a"] = postgresql_url, SCHEMA
    directory = alliance.write_directory(tmp_path / "alliance")
    request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
    run_release("cluster", "up", directory)
    cluster = RunningCluster(directory)
    cluster.commit_transaction("a", INCREMENT.format(1))
    database.save_copy(tmp_path / "backup")
    cluster.commit_transaction("a", "UPDATE item SET value = value + 1", "DELETE FROM item WHERE id > 4")
    kill_with_unfinished_attempts(cluster)
    database.restore_copy(tmp_path / "backup")

    cluster.start_all_nodes()

    for origin, item_id in (("b", 2), ("a", 3)):
        cluster.commit_when_available(origin, INCREMENT.format(item_id), idempotency_key=f"item-{item_id}")
    rows = [(1, 2), (2, 2), (3, 2), (4, 1)]
    assert cluster.query_all_peers("SELECT id, value FROM item ORDER BY id") == {"a": rows, "b": rows}
