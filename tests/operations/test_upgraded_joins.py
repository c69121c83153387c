"""Joins that began under an earlier release."""

import signal
import subprocess
from contextlib import suppress

import pytest

from dejima.tools.cluster import stop_cluster
from tests.operations.test_key_history import INCREMENT, SELECT_VALUE, resynchronize_from_nothing
from tests.operations.test_reconfigure import wait_until_serving
from tests.operations.test_upgrade import run_release  # noqa: F401
from tests.support.alliances import create_item_alliance, create_item_schema
from tests.support.clusters import RunningCluster, run_command, wait_until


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


@pytest.mark.xfail(reason="the release has not logged that the joiner lacks earlier digests")
@pytest.mark.parametrize("run_release", ["683fc72"], indirect=True)
def test_member_that_joined_before_the_upgrade_is_not_enough(run_release, request, tmp_path):  # noqa: F811
    directory = tmp_path / "alliance"
    request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
    alliance = create_item_alliance("ab", unreachable_timeout_ms=1000)
    run_release("cluster", "up", alliance.write_directory(directory))
    RunningCluster(directory).commit_when_available("b", INCREMENT, idempotency_key="payment")
    alliance.add_peer("c", create_item_schema(0))
    alliance.document["groups"]["ab"]["members"] = list("abc")
    alliance.peers["c"]["shares"] = [alliance.get_share("a", "ab").copy()]
    run_release("reconfigure", alliance.write_directory(directory))
    run_release("cluster", "down", directory)
    run_command("cluster", "up", directory).check_returncode()
    cluster = RunningCluster(directory)
    cluster.stop_node("a")

    resynchronize_from_nothing(cluster, "b")
    cluster.start_node("b", wait=False)
    wait_until(lambda: cluster.query_database("b", SELECT_VALUE) == [(1,)])
    with suppress(AssertionError):  # Without peer a, it must not become ready.
        wait_until(lambda: cluster.read_log("b")[-1]["event"] == "ready", 10)
    cluster.start_node("a")

    cluster.commit_when_available("b", INCREMENT, idempotency_key="payment")
    assert cluster.query_rows("c", SELECT_VALUE) == [(1,)]
