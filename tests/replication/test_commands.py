"""Operator commands on a cluster whose primary is no longer the first replica."""

from tests.support.clusters import run_command
from tests.support.replicas import (
    INCREMENT,
    create_replicated_alliance,
    find_primary,
    open_client,
    wait_until_in_sync,
)


def test_commands_read_the_latest_replica(start_alliance, tmp_path):
    cluster = start_alliance(create_replicated_alliance())
    wait_until_in_sync(cluster)
    cluster.kill_node("a")
    with open_client(cluster) as client:
        client.execute_statement(INCREMENT.format(1))
    position = cluster.get_status(find_primary(cluster))["position"]

    cluster.assert_copies_equal()
    diff = run_command("diff", cluster.directory, "b")
    assert diff.returncode == 0, diff.stdout + diff.stderr
    explanation = run_command("explain", cluster.directory, "a", "--statement", INCREMENT.format(1))
    assert "value=2" in explanation.stdout, explanation.stderr
    if cluster.manifest.peers["a"].database_url.startswith("sqlite"):
        backup = run_command("peer", "backup", cluster.directory, "a", tmp_path / "backup")
        assert f"up to position {position}." in backup.stdout

    cluster.stop_node("b")
    cluster.assert_copies_equal()
    cluster.stop_all_nodes()
    cluster.assert_copies_equal()
