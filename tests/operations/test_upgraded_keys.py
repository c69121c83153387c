"""An idempotency key that the SQL port of release 0.1.0 committed."""

import signal
from contextlib import nullcontext

import psycopg
import pytest

from dejima.tools.cluster import stop_cluster
from tests.operations.test_upgrade import run_release  # noqa: F401
from tests.support.alliances import create_item_alliance
from tests.support.clusters import RunningCluster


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
