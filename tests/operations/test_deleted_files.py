"""A peer keeps loaded files in memory. It must not install those that the operator has since taken back."""

import pytest

from tests.operations.test_reconfigure import INCREMENT, crash_node, install_files
from tests.replication.test_failed_rotation import demote_primary
from tests.support.alliances import ITEM_VIEW, create_item_schema, create_note_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command
from tests.support.replicas import REPLICAS, find_primary, wait_until_in_sync

SCRIPT = "DELETE FROM note WHERE id = 3; CREATE UNIQUE INDEX note_body ON note (body)"
"""Refused until `DELETE_DUPLICATE` has run."""
DELETE_DUPLICATE = "DELETE FROM note WHERE id = 2"


def get_script_file(cluster, node="a"):
    return cluster.directory / node / "peers/a/migration.sql"


def start_with_notes(start_alliance):
    cluster = start_alliance(create_note_alliance("ab"), deployed=True)
    cluster.commit_when_available("a", "INSERT INTO note VALUES (1, 'x'), (2, 'x'), (3, 'y')")
    return cluster


def wait_for_installation(cluster, node="a"):
    """Return why `node` has refused its files, or ""."""

    def read_finished_status():
        status = cluster.get_status(node)
        return status["changes"].get("peer.toml") not in ("installing", "migrating") and status

    return wait_until(read_finished_status)["changes"].get("peer.toml", "")


def publish_new_peer(cluster):
    """Return once peer a has finished the installation that the publication causes."""

    def count_reloads():
        return sum(
            each["event"] in ("credentials_reloaded", "reload_failed") for each in cluster.read_log("a")
        )

    reload_count = count_reloads()
    cluster.alliance.add_peer("new", create_item_schema(0))
    cluster.provision_node("new")
    invoke_command(
        "alliance", "publish", cluster.authority_directory, "--key-file", cluster.authority_key_file
    )
    wait_until(lambda: count_reloads() > reload_count)


def list_note_ids(cluster, node="a"):
    return [note_id for (note_id,) in cluster.query_rows(node, "SELECT id FROM note ORDER BY id")]


@pytest.mark.parametrize(
    ("later_script", "expected_ids"),
    [
        pytest.param(None, [1, 3], id="deleted"),
        pytest.param("SELECT 1", [1, 3], id="replaced"),
        pytest.param(SCRIPT, [1], id="unchanged"),
    ],
)
def test_publication_runs_a_refused_script_only_if_its_file_has_it(
    start_alliance, later_script, expected_ids
):
    cluster = start_with_notes(start_alliance)
    get_script_file(cluster).write_text(SCRIPT)
    crash_node(cluster, "a")
    assert "UNIQUE" in wait_for_installation(cluster)
    get_script_file(cluster).unlink()
    if later_script:
        get_script_file(cluster).write_text(later_script)
    cluster.commit_when_available("a", DELETE_DUPLICATE)

    publish_new_peer(cluster)

    assert list_note_ids(cluster) == expected_ids
    assert cluster.reload_node("a") == "credentials_reloaded"
    assert wait_for_installation(cluster) == ""


def start_replicas_with_refused_script(start_alliance):
    cluster = start_with_notes(start_alliance)
    get_script_file(cluster).write_text(SCRIPT)
    cluster.alliance.peers["a"]["min_log_copies"] = 1
    cluster.add_standbys("a", 1)
    assert wait_until_in_sync(cluster, REPLICAS[:2]) == "a"
    assert "UNIQUE" in wait_for_installation(cluster)
    return cluster


@pytest.mark.parametrize(
    ("is_deleted", "expected_ids"),
    [(True, [1, 3]), (False, [1])],
)
def test_takeover_runs_a_refused_script_only_if_its_file_has_it(start_alliance, is_deleted, expected_ids):
    cluster, standby = start_replicas_with_refused_script(start_alliance), REPLICAS[1]
    for node in REPLICAS[:2] if is_deleted else ():
        get_script_file(cluster, node).unlink()
    cluster.commit_when_available("a", DELETE_DUPLICATE)

    cluster.kill_node("a")

    wait_for_installation(cluster, find_primary(cluster, [standby]))
    cluster.commit_when_available(standby, INCREMENT)
    assert list_note_ids(cluster, standby) == expected_ids


def test_self_restart_runs_no_deleted_script(start_alliance):
    cluster, standby = start_replicas_with_refused_script(start_alliance), REPLICAS[1]
    assert cluster.reload_node("a") == "reload_failed"
    get_script_file(cluster).unlink()
    demote_primary(cluster)
    wait_for_installation(cluster, standby)
    cluster.commit_when_available(standby, DELETE_DUPLICATE)

    cluster.kill_node(standby)

    wait_for_installation(cluster, find_primary(cluster, ["a"]))
    cluster.commit_when_available("a", INCREMENT)
    assert list_note_ids(cluster) == [1, 3]


def test_publication_installs_no_share_of_a_replaced_reload(start_alliance):
    cluster = start_with_notes(start_alliance)
    share, paused_witnesses = cluster.alliance.get_share("a", "ab"), list(cluster.manifest.witnesses)[:2]
    cluster.commit_when_available("a", INCREMENT)
    for name in paused_witnesses:
        cluster.pause_node(name)
    assert cluster.submit_transaction("a", INCREMENT, timeout_ms=1000)["status"] == "pending"
    share["view"] = f"{ITEM_VIEW} WHERE id < 5"
    install_files(cluster, "a")
    share["view"] = "SELECT id, typo AS value FROM item"
    install_files(cluster, "a")
    for name in paused_witnesses:
        cluster.resume_node(name)
    assert "typo" in wait_for_installation(cluster)
    share["view"] = ITEM_VIEW
    cluster.write_configuration("a")

    publish_new_peer(cluster)

    assert cluster.get_status("a")["changes"] == {}
    cluster.commit_when_available("a", "UPDATE item SET value = 7 WHERE id = 8")


@pytest.mark.parametrize(
    ("view", "expected_code"),
    [
        pytest.param(ITEM_VIEW, "committed", id="restored"),
        pytest.param(f"{ITEM_VIEW} WHERE id < 5", "share_withdrawn", id="edited"),
        pytest.param(None, "share_withdrawn", id="unreadable"),
    ],
)
def test_takeover_after_a_deleted_script_withdraws_unless_the_view_is_restored(
    start_alliance, view, expected_code
):
    cluster, standby = start_with_notes(start_alliance), REPLICAS[1]
    cluster.alliance.peers["a"]["min_log_copies"] = 1
    cluster.add_standbys("a", 1)
    assert wait_until_in_sync(cluster, REPLICAS[:2]) == "a"
    peer_file = get_script_file(cluster, standby).with_name("peer.toml")
    original_text = peer_file.read_text()
    peer_file.write_text(original_text.replace(ITEM_VIEW, f"{ITEM_VIEW} WHERE id < 5"))
    get_script_file(cluster, standby).write_text(SCRIPT)
    assert cluster.reload_node(standby) == "credentials_reloaded"
    get_script_file(cluster, standby).unlink()
    peer_file.write_text(original_text.replace(ITEM_VIEW, view) if view else "[")
    cluster.commit_when_available("a", DELETE_DUPLICATE)
    assert wait_until_in_sync(cluster, REPLICAS[:2]) == "a"

    cluster.kill_node("a")

    wait_for_installation(cluster, find_primary(cluster, [standby]))
    cluster.commit_when_available("b", INCREMENT)
    outcome = cluster.submit_transaction(standby, "UPDATE item SET value = 7 WHERE id = 8")
    assert (outcome["error"]["code"] if "error" in outcome else outcome["status"]) == expected_code
    assert list_note_ids(cluster, standby) == [1, 3]


def test_takeover_ignores_the_table_lists_of_an_unloaded_script(start_alliance):
    cluster, standby = start_with_notes(start_alliance), REPLICAS[1]
    cluster.alliance.peers["a"]["min_log_copies"] = 1
    cluster.add_standbys("a", 1)
    assert wait_until_in_sync(cluster, REPLICAS[:2]) == "a"
    script_file = get_script_file(cluster, standby)
    script_file.write_text(SCRIPT)
    assert cluster.reload_node(standby) == "credentials_reloaded"
    script_file.write_text("CREATE TABLE scratch (id INTEGER PRIMARY KEY)")
    peer_file = script_file.with_name("peer.toml")
    peer_file.write_text(f'exempt_tables = ["scratch"]\n{peer_file.read_text()}')

    cluster.kill_node("a")

    wait_for_installation(cluster, find_primary(cluster, [standby]))
    cluster.commit_when_available("b", INCREMENT)
    assert list_note_ids(cluster, standby) == [1, 2, 3]
