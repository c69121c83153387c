"""Each kind of change, under load and with a crash, among members that have separate directories."""

import shutil
from contextlib import suppress
from pathlib import Path

import pytest

from dejima.errors import DejimaError
from dejima.tools.manifest import read_manifest
from dejima.tools.reconfigure import reload_nodes, wait_for_changes
from tests.support.alliances import ITEM_VIEW, create_item_alliance, create_item_schema
from tests.support.clusters import TIMEOUT_SECONDS, run_command, wait_until
from tests.support.deployments import allocate_address, invoke_command
from tests.verification.history.item_history import ItemHistory

ROW_COUNT = 3000
INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"


def install_files(cluster, *names):
    """Consent to `cluster.alliance` at `names`, without waiting for the other members."""
    for name in names:
        cluster.write_configuration(name)
        reload_nodes(cluster.directory / name)


def wait_until_in_effect(cluster, *names):
    for name in names:
        assert wait_for_changes(cluster.directory / name, [name], TIMEOUT_SECONDS) == []


def crash_node(cluster, name):
    cluster.kill_node(name)
    cluster.start_node(name, wait=False)
    wait_until_serving(cluster, name)


def wait_until_serving(cluster, name):
    entry = cluster.manifest.nodes[name]

    def has_ready_file():
        with suppress(FileNotFoundError):
            return Path(entry.data_directory, "ready").read_text() == str(entry.pid)

    wait_until(has_ready_file)


def add_member(alliance, name, group, row_count=0):
    alliance.add_peer(name, create_item_schema(row_count))
    alliance.document["groups"][group]["members"].append(name)
    alliance.peers[name]["shares"].append({"group": group, "table": "item", "view": ITEM_VIEW})


def has_logged(cluster, name, text):
    return any(text in entry.get("cause", "") for entry in cluster.read_log(name))


def test_member_joins_only_with_every_consent_and_later_leaves(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", row_count=ROW_COUNT), deployed=True)
    alliance, history = cluster.alliance, ItemHistory(cluster)
    add_member(alliance, "c", "ab")
    cluster.provision_node("c")
    with history.run_load("ab", "ab", may_refuse=False):
        install_files(cluster, *cluster.manifest.witnesses, "a")
        cluster.start_node("c", wait=False)
        wait_until_serving(cluster, "c")
        wait_until(
            lambda: (
                cluster.get_status("c")["changes"] == {"ab": "waiting for b to install the same definition"}
            )
        )
        process = run_command("reconfigure", cluster.directory / "a", "--timeout", 0)
    assert (process.returncode, "Not in effect yet" in process.stdout) == (3, True)
    assert cluster.query_rows("c", "SELECT count(*) FROM item") == [(0,)]

    with history.run_load("ab", "abc", joiners="c"):
        install_files(cluster, "b")
        wait_until(lambda: cluster.query_database("c", "SELECT count(*) FROM item") != [(0,)])
        cluster.kill_node("c")
        crash_node(cluster, "a")
        cluster.start_node("c")
        wait_until_in_effect(cluster, *"abc")
    cluster.assert_copies_equal()

    alliance.document["groups"]["ab"]["members"].remove("c")
    alliance.peers["c"]["shares"].clear()
    with history.run_load("ab", "ab"):
        install_files(cluster, "a", "c")
        crash_node(cluster, "c")
        cluster.write_configuration("b")
        assert invoke_command("reconfigure", cluster.directory / "b").endswith("is in effect.")
        wait_until_in_effect(cluster, "a", "c")
    cluster.commit_transaction("c", "DELETE FROM item")
    cluster.commit_transaction("a", "INSERT INTO item VALUES (0, 0)")
    assert cluster.query_all_peers("SELECT count(*) FROM item WHERE id < 2") == {
        "a": [(2,)],
        "b": [(2,)],
        "c": [(0,)],
    }


def test_eviction_releases_a_pending_write_and_ends_connections(start_alliance):
    cluster = start_alliance(create_item_alliance("abc"), deployed=True)
    witnesses, history = list(cluster.manifest.witnesses), ItemHistory(cluster)
    insertion = "INSERT INTO item VALUES (0, 0)"
    for witness in witnesses:
        cluster.pause_node(witness)
    wait_until(lambda: history.submit_transaction("a", insertion, timeout_ms=500) == "pending")
    cluster.kill_node("c")
    for witness in witnesses:
        cluster.resume_node(witness)
    del cluster.alliance.document["peers"]["c"], cluster.alliance.peers["c"]
    cluster.alliance.document["groups"]["abc"]["members"].remove("c")

    install_files(cluster, *witnesses, "a")
    crash_node(cluster, "a")
    assert history.submit_transaction("a", insertion, timeout_ms=700) == "pending"
    assert cluster.submit_transaction("b", INCREMENT)["status"] == "unavailable"
    install_files(cluster, "b")

    with history.run_load("ab", "ab"):
        history.commit_transaction("a", insertion)
        cluster.start_node("c", wait=False)
        wait_until(lambda: has_logged(cluster, witnesses[0], "'c' is not another node"))
    assert cluster.query_rows("b", "SELECT count(*) FROM item WHERE id = 0") == [(1,)]


def test_witness_is_replaced_and_its_old_certificate_is_refused(start_alliance):
    cluster = start_alliance(create_item_alliance("abc"), deployed=True)
    history = ItemHistory(cluster)
    replaced, *others = cluster.manifest.witnesses
    directory, old_directory = cluster.directory / replaced, cluster.directory / "old"
    with history.run_load("ab", "abc"):
        cluster.kill_node(replaced)
        directory.rename(old_directory)
        cluster.alliance.document["witnesses"][replaced] = {"address": allocate_address(), "generation": 2}
        cluster.provision_node(replaced)
        install_files(cluster, *others, *"abc")
        crash_node(cluster, "c")
        cluster.start_node(replaced)
    with history.run_load("ab", "abc"):
        cluster.kill_node(others[0])  # Every majority now includes the new witness.

    cluster.kill_node(replaced)
    shutil.rmtree(directory)
    old_directory.rename(directory)
    cluster.start_node(replaced, wait=False)
    wait_until(lambda: has_logged(cluster, others[1], "has the revoked generation=1"))


@pytest.mark.parametrize("postgresql_peers", [(), ("b",)], indirect=True, ids=["sqlite", "postgresql"])
def test_members_migrate_their_schemas_and_share_a_new_column(start_alliance, postgresql_peers):
    cluster = start_alliance(create_item_alliance("abc"), deployed=True)
    alliance, history = cluster.alliance, ItemHistory(cluster)

    def write_migration(name, script, view):
        (cluster.get_private_directory(name) / "migration.sql").write_text(script)
        alliance.get_share(name, "abc")["view"] = view

    alliance.document["groups"]["abc"]["tables"]["item"]["columns"]["color"] = "text"
    for name in "abc":
        write_migration(name, "ALTER TABLE item ADD COLUMN color TEXT;", "SELECT id, value, color FROM item")
    with history.run_load("ac", "abc", may_refuse=False):
        install_files(cluster, "b")
        wait_until(lambda: "abc" in cluster.get_status("b")["changes"])
        wait_until(lambda: len(cluster.query_database("b", "SELECT * FROM item")[0]) == 3)
        history.commit_transaction("b", "UPDATE item SET color = 'red' WHERE id = 2", is_local=True)
    with history.run_load("ac", "abc", may_refuse=False):
        install_files(cluster, "a", "c")
        with pytest.raises(DejimaError, match=r"\(id=2\): color=NULL at a, c; color='red' at b"):
            wait_until_in_effect(cluster, "c")
        history.commit_transaction("b", "UPDATE item SET color = NULL WHERE id = 2", is_local=True)
    with history.run_load("ac", "abc"):
        install_files(cluster, "b")
        crash_node(cluster, "a")
        wait_until(lambda: not any(cluster.get_status(name)["changes"] for name in "abc"))
    history.commit_transaction("a", "UPDATE abc_item SET color = 'blue' WHERE id = 2")

    with history.run_load("ab", "abc", may_refuse=False):
        write_migration(
            "b", "UPDATE item SET color = 'green' WHERE id = 2;", "SELECT id, value, color FROM item"
        )
        with pytest.raises(
            DejimaError, match="color='blue' at the old schema; color='green' at the new schema"
        ):
            install_files(cluster, "b")
        write_migration(
            "b", "ALTER TABLE item RENAME color TO paint;", "SELECT id, value, paint AS color FROM item"
        )
        alliance.get_share("b", "abc")["reject"] = [{"when": "new.color = 'pink'", "message": "no pink"}]
        install_files(cluster, "b")
        wait_until_in_effect(cluster, "b")
    with history.run_load("ab", "abc"):
        view = "SELECT id, value, tint AS color FROM item"
        write_migration("c", "ALTER TABLE item RENAME color TO tint;", view)
        install_files(cluster, "c")
        crash_node(cluster, "c")
        wait_until_in_effect(cluster, "c")
    cluster.kill_node("b")
    shutil.rmtree(cluster.manifest.peers["b"].data_directory)
    cluster.start_node("b")  # A SQLite peer replays both migrations on its mirror's snapshot.
    cluster.commit_when_available("a", INCREMENT)
    assert cluster.query_rows("b", "SELECT id, paint FROM item WHERE paint IS NOT NULL") == [(2, "blue")]
    assert cluster.submit_transaction("a", "UPDATE item SET color = 'pink'")["error"]["message"] == "no pink"
    cluster.assert_copies_equal()


def test_cluster_admits_a_member_without_refusing_a_write_or_deleting_its_rows(start_alliance):
    alliance = create_item_alliance("ab", "bz", row_count=ROW_COUNT)
    cluster = start_alliance(alliance)
    history = ItemHistory(cluster)
    add_member(alliance, "c", "ab")
    alliance.schemas["c"] += "INSERT INTO item VALUES (0, 7);"
    with history.run_load("az", "abcdz", may_refuse=False, joiners="cd"):
        process = run_command("reconfigure", alliance.write_directory(cluster.directory))
        assert (process.returncode, "present at a, b; missing at c" in process.stderr) == (1, True)
        cluster.manifest = read_manifest(cluster.directory)
        wait_until(lambda: "replace_rows = true" in cluster.get_status("c")["changes"]["ab"])
        assert cluster.query_rows("c", "SELECT * FROM item") == [(0, 7)]

        alliance.get_share("c", "ab")["replace_rows"] = True
        alliance.add_peer("d", create_item_schema(0)).add_group("dz", dict.fromkeys("dz", ITEM_VIEW))
        invoke_command("reconfigure", alliance.write_directory(cluster.directory))
        cluster.manifest = read_manifest(cluster.directory)
    cluster.assert_copies_equal()


@pytest.mark.parametrize("postgresql_peers", [(), ("c",)], ids=["sqlite", "postgresql"], indirect=True)
def test_join_is_refused_while_a_reject_rule_holds_for_a_copied_row(start_alliance):
    alliance = create_item_alliance("ab").add_peer("c", create_item_schema(1))
    cluster = start_alliance(alliance)
    cluster.commit_transaction("a", "UPDATE item SET value = -id WHERE id <= 4")
    alliance.document["groups"]["ab"]["members"].append("c")
    rules = [
        {"when": "new.value IN (-1, -2)", "message": "invalid value"},
        {"when": "new.value = -3", "message": "invalid value", "timing": "before"},
        {"when": "new.value = -4 AND dejima_origin() <> 'c'", "message": "invalid new value"},
    ]
    share = {"group": "ab", "table": "item", "view": ITEM_VIEW, "reject": rules, "replace_rows": True}
    alliance.peers["c"]["shares"].append(share)

    process = run_command("reconfigure", alliance.write_directory(cluster.directory))

    assert (process.returncode, "(id=2): present at a, b; missing at c" in process.stderr) == (1, True)
    wait_until(lambda: "cannot be copied: invalid value" in cluster.get_status("c")["changes"]["ab"])
    assert cluster.query_database("c", "SELECT id FROM item WHERE value < 0") == [(4,)]
    cluster.commit_when_available("a", "UPDATE item SET value = 5 WHERE id <= 3")
    invoke_command("reconfigure", cluster.directory)
    cluster.commit_when_available("c", INCREMENT)
    cluster.assert_copies_equal()


def test_history_check_detects_a_wrong_copy_and_an_unreported_write(start_alliance):
    alliance = create_item_alliance("ab")
    cluster = start_alliance(alliance)
    add_member(alliance, "c", "ab")
    with pytest.raises(AssertionError) as error, ItemHistory(cluster).run_load("a", "abc", joiners="c"):
        invoke_command("reconfigure", alliance.write_directory(cluster.directory))
        cluster.manifest = read_manifest(cluster.directory)
        cluster.kill_node("c")  # After a clean stop, the peer would refuse the later writes.
        cluster.corrupt_database("c", "DELETE FROM item WHERE id = (SELECT min(id) FROM item WHERE id > 10)")
        cluster.start_node("c")
        cluster.commit_when_available("b", INCREMENT)
    error.match(r"P2: Read\(peer='c'.* shows no prefix")
    error.match(r"P5: Commit\(peer='a'.* belongs to no write")
    assert "P2: Read(peer='a'" not in str(error.value)


def test_restart_with_edited_files_never_diverges(start_alliance):
    alliance = create_item_alliance("abc", "cz")
    cluster = start_alliance(alliance, deployed=True)
    alliance = cluster.alliance
    alliance.get_share("a", "abc")["view"] += " WHERE id > 1"
    cluster.write_configuration("a")
    crash_node(cluster, "a")
    with pytest.raises(DejimaError, match=r"\(id=1\): missing at a; present at b, c"):
        wait_until_in_effect(cluster, "a")

    alliance.document["groups"]["abc"]["members"].remove("a")
    cluster.write_configuration("z")
    crash_node(cluster, "z")
    cluster.commit_when_available("z", INCREMENT)
    assert list(cluster.query_all_peers("SELECT value FROM item WHERE id = 1").values()) == [[(1,)]] * 4
    cluster.stop_node("a")
    assert cluster.submit_transaction("z", INCREMENT)["status"] == "unavailable"

    # After a migration that bypassed the peer, the agreed view is gone, so the group must stop.
    alliance.document["groups"]["abc"]["members"].append("a")
    cluster.corrupt_database("a", "ALTER TABLE item RENAME value TO amount")
    alliance.get_share("a", "abc")["view"] = "SELECT id, amount + 1 AS value FROM item"
    cluster.write_configuration("a")
    with pytest.raises(DejimaError, match="group abc cannot start: the copies differ"):
        cluster.start_node("a")
    assert cluster.submit_transaction("b", "INSERT INTO item VALUES (0, 0)")["status"] == "unavailable"
    alliance.get_share("a", "abc")["view"] = "SELECT id, amount AS value FROM item"
    install_files(cluster, "a")
    cluster.commit_when_available("b", INCREMENT)
    assert cluster.query_rows("a", "SELECT amount FROM item WHERE id = 1") == [(2,)]

    witnesses = alliance.document["witnesses"]
    witnesses["other"] = witnesses.pop("witness_1")
    cluster.write_configuration("b")
    cluster.stop_node("b")
    with pytest.raises(DejimaError, match="the former witnesses hold decisions"):
        cluster.start_node("b")
