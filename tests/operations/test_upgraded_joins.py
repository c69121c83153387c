"""A join that an earlier release has left unfinished."""

import signal
import subprocess

import pytest

from dejima.tools.cluster import stop_cluster
from tests.operations.test_reconfigure import wait_until_serving
from tests.operations.test_upgrade import run_release  # noqa: F401
from tests.support.alliances import create_item_alliance
from tests.support.clusters import RunningCluster, run_command


def test_partial_copy_of_the_first_release_is_not_served(run_release, request, tmp_path):  # noqa: F811
    alliance, directory = create_item_alliance("abc"), tmp_path / "alliance"
    table_sql = "CREATE TABLE zone (id INTEGER PRIMARY KEY {}, value BIGINT);"
    for peer in "ab":
        alliance.schemas[peer] += table_sql.format("") + "INSERT INTO zone VALUES (1, 0), (2, 0);"
    alliance.schemas["c"] += table_sql.format("CHECK (id <> 2)")
    alliance.add_group("zones", dict.fromkeys("ab", "SELECT id, value FROM zone"))
    request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
    run_release("cluster", "up", alliance.write_directory(directory))
    alliance.document["groups"]["zones"]["members"] = list("abc")
    alliance.peers["c"]["shares"].append(alliance.get_share("a", "zones").copy())
    with pytest.raises(subprocess.CalledProcessError):
        run_release("reconfigure", alliance.write_directory(directory))
    run_release("cluster", "down", directory)

    run_command("cluster", "up", directory)  # It stops the nodes again, because the join cannot finish.
    cluster = RunningCluster(directory)
    for name in cluster.manifest.nodes:
        cluster.start_node(name, wait=False)
    for name in cluster.manifest.nodes:
        wait_until_serving(cluster, name)

    response = cluster.send_request("c", "POST", "/v1/query", json={"sql": "SELECT id FROM zone"}).json()
    assert response.get("error", {}).get("code") == "copy_incomplete", response
    assert cluster.query_rows("c", "SELECT count(*) FROM item") == [(10,)]
    cluster.commit_when_available("a", "DELETE FROM zone WHERE id = 2")
    assert run_command("reconfigure", directory).returncode == 0
    assert cluster.query_rows("c", "SELECT id FROM zone") == [(1,)]
