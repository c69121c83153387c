"""The commands and the outages of a MySQL member, on real processes."""

import signal

import pytest

from dejima.backends.mysql.installation import run_script
from dejima.config.alliance import load_alliance
from dejima.config.peer import load_peer
from dejima.errors import ConfigurationError
from dejima.tools import mysql
from dejima.tools.cluster import get_mysql_directory
from tests.support.alliances import create_item_alliance, create_note_alliance
from tests.support.clusters import run_command, wait_until
from tests.support.storage import list_storage_parts

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"


def run_tool(*arguments):
    process = run_command(*arguments)
    assert process.returncode == 0, process.stdout + process.stderr
    return process.stdout


def test_managed_server_survives_a_crash_a_restore_and_a_schema_change(start_alliance, tmp_path):
    cluster = start_alliance(create_note_alliance("ab", database="mysql"))
    database, directory = list_storage_parts(cluster, "a")["database"], cluster.directory
    server_directory = get_mysql_directory(cluster.manifest.peers["a"])
    backup = database.save_copy(tmp_path / "backup")
    outcome = cluster.commit_transaction("a", INCREMENT, idempotency_key="first")

    mysql.stop_server(server_directory, signal.SIGKILL)
    assert cluster.submit_transaction("b", INCREMENT)["status"] == "unavailable"
    mysql.ensure_server(server_directory)
    cluster.commit_when_available("b", INCREMENT)

    cluster.stop_node("a")
    database.restore_copy(backup)
    cluster.start_node("a")
    assert cluster.commit_when_available("a", INCREMENT, idempotency_key="first") == outcome

    (directory / "peers/a/migration.sql").write_text("ALTER TABLE item ADD COLUMN cost INT")
    process = run_command("reconfigure", directory)
    assert process.returncode == 1
    assert "docs/mysql.md" in process.stdout + process.stderr
    (directory / "peers/a/migration.sql").unlink()
    cluster.stop_node("a")
    cluster.query_database("a", "ALTER TABLE item ADD COLUMN cost INT")
    cluster.start_node("a")
    cluster.commit_when_available("a", "UPDATE item SET value = value + 1, cost = 5 WHERE id = 1")
    assert cluster.query_all_peers(SELECT_VALUE) == {"a": [(3,)], "b": [(3,)]}
    cluster.assert_copies_equal()

    cluster.stop_all_nodes()
    run_tool("verify", directory)
    wait_until(lambda: mysql.find_server_process(server_directory) is None)


def test_existing_database_is_checked_compared_and_uninstalled(start_alliance, mysql_url, tmp_path):
    alliance = create_item_alliance("ab")
    script = """CREATE TABLE ban (id INT PRIMARY KEY, value BIGINT);
        CREATE VIEW allowed AS SELECT * FROM item WHERE id > 0;"""
    run_script(mysql_url, alliance.schemas["a"] + script + "UPDATE item SET value = 7 WHERE id = 2")
    alliance.schemas["a"], alliance.peers["a"]["database"] = "", mysql_url
    rule = {"when": "EXISTS (SELECT 1 FROM ban WHERE value = new.value)", "message": "banned"}
    alliance.get_share("a", "ab").update(view="SELECT id, value FROM allowed", reject=[rule])
    directory = alliance.write_directory(tmp_path / "alliance")
    assert 'CREATE INDEX "ban_by_value"' in run_tool("check", directory)
    process = run_command("diff", directory, "a")
    assert (process.returncode, '"key":{"id":2}' in process.stdout) == (1, True), (
        process.stdout + process.stderr
    )

    alliance.get_share("a", "ab")["on_update"] = "UPDATE item SET value = new.value + 1 WHERE id = old.id"
    process = run_command("check", alliance.write_directory(tmp_path / "wrong"))
    assert "is refuted" in process.stdout + process.stderr

    run_script(mysql_url, "UPDATE item SET value = 0")
    cluster = start_alliance(directory)
    cluster.commit_transaction("b", INCREMENT)
    run_tool("verify", directory)
    cluster.stop_all_nodes()
    run_tool("peer", "uninstall", directory, "a")
    assert mysql.run_sql(mysql_url, f"{INCREMENT}; {SELECT_VALUE}") == [(2,)]


@pytest.mark.parametrize(
    "url",
    [
        "mysql://host/name",
        "mysql://u:secret@host",
        "mysql://u:sec/ret@host/name",
        "mysql://u@host/name?ssl=0",
    ],
)
def test_malformed_url_is_refused_without_its_password(tmp_path, url):
    directory = create_note_alliance("ab", database=url).write_directory(tmp_path)
    with pytest.raises(ConfigurationError, match="MySQL URL is malformed") as raised:
        load_peer(directory, load_alliance(directory), "a")
    assert "sec" not in str(raised.value)


def test_truncation_stops_the_group(start_alliance):
    cluster = start_alliance(create_note_alliance("ab", database="mysql"))
    cluster.commit_transaction("a", INCREMENT)
    cluster.query_database("a", "TRUNCATE item")
    wait_until(lambda: any(entry["event"] == "copies_differ" for entry in cluster.read_log("a")))
    wait_until(lambda: cluster.submit_transaction("b", INCREMENT)["error"]["code"] == "group_not_started")
