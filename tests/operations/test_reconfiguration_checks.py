"""`dejima reconfigure` checks all files and existing rows before anything takes effect."""

import copy
import shutil
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from tests.operations.test_reconfigure import add_member
from tests.support.alliances import ITEM_VIEW, ON_MIXED_DATABASES, create_item_alliance, create_note_alliance
from tests.support.clusters import run_command, wait_until

INVALID_VIEW = "SELECT id, typo AS value FROM item"


@pytest.fixture(scope="module")
def running_alliance(start_module_alliance):
    alliance = create_note_alliance("ab", "bc")
    for name in "bc":
        alliance.schemas[name] += "CREATE TABLE note (id INTEGER PRIMARY KEY, body TEXT);"
    return alliance, start_module_alliance(alliance)


@pytest.fixture
def editable_alliance(running_alliance):
    """A copy of the files and their cluster, which returns to the original files after the test."""
    alliance, cluster = running_alliance
    yield copy.deepcopy(alliance), cluster
    shutil.rmtree(cluster.directory / "peers")
    assert run_command("reconfigure", alliance.write_directory(cluster.directory)).returncode == 0


def break_view(alliance, cluster):
    alliance.get_share("c", "bc")["view"] = INVALID_VIEW


def break_migration(alliance, cluster):
    (cluster.directory / "peers/c/migration.sql").write_text("UPDATE item SET value = value + 1")


def break_unedited_peers(alliance, cluster):
    alliance.document["groups"]["bc"]["tables"]["item"]["columns"]["color"] = "text"


def break_new_peer(alliance, cluster):
    add_member(alliance, "d", "bc")
    alliance.get_share("d", "bc")["view"] = INVALID_VIEW


def break_stopped_peer(alliance, cluster):
    cluster.stop_node("c")
    break_view(alliance, cluster)


@ON_MIXED_DATABASES
@pytest.mark.parametrize(
    "break_files", [break_view, break_migration, break_unedited_peers, break_new_peer, break_stopped_peer]
)
def test_invalid_file_of_one_peer_prevents_the_migration_of_another(editable_alliance, break_files):
    alliance, cluster = editable_alliance
    (cluster.directory / "peers/a/migration.sql").write_text("DROP TABLE note")
    break_files(alliance, cluster)

    process = run_command("reconfigure", alliance.write_directory(cluster.directory), "--timeout", 60)

    assert process.returncode == 1, process
    assert cluster.query_rows("a", "SELECT count(*) FROM note") == [(0,)]
    assert cluster.get_status("a")["changes"] == cluster.get_status("b")["changes"] == {}


@ON_MIXED_DATABASES
@pytest.mark.parametrize(
    ("key_sql", "cause"), [("value", "more than one row has the key"), ("nullif(id, 1)", "is NULL")]
)
def test_key_that_existing_rows_violate_is_refused(editable_alliance, key_sql, cause):
    alliance, cluster = editable_alliance
    rules = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject")
    share = {"view": f"SELECT {key_sql} AS code FROM item", **rules}
    alliance.add_group("codes", dict.fromkeys("ab", share), key=["code"], columns={"code": "integer"})

    process = run_command("reconfigure", alliance.write_directory(cluster.directory))

    assert (process.returncode, "violate the key" in process.stderr) == (1, True), process
    wait_until(lambda: cause in cluster.get_status("a")["changes"]["codes"])


def test_write_that_arrives_during_a_start_cannot_read_a_partial_copy(start_alliance):
    alliance = create_item_alliance("ab").add_peer(
        "c", "CREATE TABLE item (id INTEGER PRIMARY KEY CHECK (id <> 7), value BIGINT);"
    )
    cluster = start_alliance(alliance)
    alliance.document["groups"]["ab"]["members"].append("c")
    alliance.peers["c"]["shares"].append({"group": "ab", "table": "item", "view": ITEM_VIEW})
    assert run_command("reconfigure", alliance.write_directory(cluster.directory)).returncode == 1
    cluster.kill_node("c")
    other_nodes = ["a", "b", *cluster.manifest.witnesses]

    def is_starting():
        try:
            return cluster.get_status("c")["state"] == "starting"
        except httpx.TransportError:
            return False

    for name in other_nodes:
        cluster.pause_node(name)
    cluster.start_node("c", wait=False)
    wait_until(is_starting)
    with ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(cluster.submit_transaction, "c", "SELECT count(*) FROM item")
        assert is_starting()
        for name in other_nodes:
            cluster.resume_node(name)

    assert outcome.result()["status"] == "unavailable"
