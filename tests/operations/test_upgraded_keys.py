"""An idempotency key that the SQL port of release 0.1.0 committed."""

import signal

import psycopg
import pytest

from dejima.tools.cluster import stop_cluster
from tests.operations.test_upgrade import run_release  # noqa: F401
from tests.support.alliances import create_item_alliance
from tests.support.clusters import RunningCluster


def commit_keyed_block(cluster):
    with psycopg.connect(cluster.manifest.peers["a"].sql_url, autocommit=True) as connection:
        connection.execute("SET dejima.idempotency_key = 'booking'")
        with connection.transaction():
            connection.execute("SELECT 1")
            connection.execute("UPDATE item SET value = value + %s WHERE id = %s", (1, 1))


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="The ports' fingerprints have changed.")
def test_repeated_key_succeeds_after_the_upgrade(run_release, request, tmp_path):  # noqa: F811
    directory = create_item_alliance("ab").write_directory(tmp_path)
    request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
    run_release("cluster", "up", directory)
    cluster = RunningCluster(directory)
    commit_keyed_block(cluster)
    cluster.stop_all_nodes()
    cluster.start_all_nodes()

    try:
        commit_keyed_block(cluster)
    finally:
        assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 1") == [(1,)]
