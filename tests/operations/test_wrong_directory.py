"""Commands whose data directory is not the peer's change nothing, and say what they have read."""

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_item_alliance
from tests.support.clusters import run_command
from tests.support.deployments import invoke_command

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"


@pytest.fixture(scope="module")
def cluster(start_module_alliance, tmp_path_factory):
    alliance, path = create_item_alliance("ab"), tmp_path_factory.mktemp("member") / "a.db"
    alliance.peers["a"] |= {"database": f"sqlite:///{path}", "mirror": "none"}
    return start_module_alliance(alliance, deployed=True)


def run_peer_command(cluster, verb, *arguments):
    return invoke_command("peer", verb, cluster.directory / "a", "a", *arguments)


@pytest.mark.parametrize("verb", ["restore", "resynchronize", "uninstall"])
def test_command_refuses_the_database_of_a_running_peer(cluster, tmp_path, verb):
    run_peer_command(cluster, "backup", tmp_path / "backup")
    cluster.commit_when_available("a", INCREMENT)
    arguments = [tmp_path / "backup"] if verb == "restore" else ["--discard-log"]

    with pytest.raises(DejimaError, match=r"a\.db is in use"):
        run_peer_command(cluster, verb, *arguments, "--data-directory", tmp_path / "other")

    cluster.commit_when_available("b", INCREMENT)
    cluster.assert_copies_equal()


def test_uninstall_refuses_a_directory_without_a_log(cluster, tmp_path):
    cluster.stop_node("a")

    with pytest.raises(DejimaError, match="has no log"):
        run_peer_command(cluster, "uninstall", "--data-directory", tmp_path / "other")

    cluster.start_node("a")
    cluster.commit_when_available("a", INCREMENT)


def test_diff_says_that_it_reads_the_schema_file(cluster, tmp_path):
    arguments = "diff", cluster.directory / "b", "b", "--export", tmp_path

    assert "schema.sql" not in run_command(*arguments).stderr
    assert "schema.sql" in run_command(*arguments, "--data-directory", tmp_path / "other").stderr
