"""A view that 683fc72 has put into effect and that this release refuses."""

import signal

import pytest

from dejima.errors import DejimaError
from dejima.tools.cluster import stop_cluster
from tests.operations.test_upgrade import run_release  # noqa: F401
from tests.support.alliances import create_item_alliance
from tests.support.clusters import RunningCluster
from tests.support.deployments import invoke_command

VIEW = "SELECT id, value FROM item WHERE {}"
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"


@pytest.mark.parametrize("run_release", ["683fc72"], indirect=True)
def test_start_with_a_migration_names_the_steps(run_release, request, tmp_path, postgresql_url):  # noqa: F811
    alliance, directory = create_item_alliance("ab"), tmp_path / "alliance"
    script_file = directory / "peers/a/migration.sql"

    def write_filter(condition):
        alliance.get_share("a", "ab")["view"] = VIEW.format(condition)
        alliance.write_directory(directory)

    def write_migration():
        write_filter("is_current")
        script_file.write_text("ALTER TABLE item ADD is_current boolean NOT NULL DEFAULT true")

    alliance.peers["a"]["database"] = postgresql_url
    alliance.schemas["a"] += "ALTER TABLE item ADD since date NOT NULL DEFAULT '2020-01-01';"
    write_filter("since < 'tomorrow'")
    request.addfinalizer(lambda: stop_cluster(directory, signal.SIGKILL))
    run_release("cluster", "up", directory)
    cluster = RunningCluster(directory)
    cluster.commit_transaction("a", INCREMENT)
    cluster.stop_all_nodes()
    write_migration()

    with pytest.raises(DejimaError, match=r"(?s)migration.sql: .*in effect.*'tomorrow'.*move the file away"):
        cluster.start_all_nodes()

    script_file.unlink()
    write_filter("since < '2021-01-01'")
    cluster.start_all_nodes()
    cluster.commit_when_available("a", INCREMENT)
    write_migration()
    invoke_command("reconfigure", directory)
    cluster.commit_when_available("a", "UPDATE item SET is_current = false WHERE id = 2")
    assert cluster.query_rows("b", "SELECT id, value FROM item WHERE id <= 2") == [(1, 2)]
