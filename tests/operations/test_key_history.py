"""A resynchronized peer never takes a neighbor's incomplete digests for all of its idempotency keys."""

import os
import shutil
import time
from contextlib import suppress

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import ITEM_VIEW, create_item_alliance, create_item_schema
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"
LATER_CLOCK_MODULE = """
import time
read_time = time.time
time.time = lambda: read_time() + 2 * 86_400
"""
"""A sitecustomize.py with which nodes start two days later."""


def resynchronize_from_nothing(cluster, name, *options):
    cluster.kill_node(name)
    entry = cluster.manifest.peers[name]
    for directory in (entry.data_directory, entry.mirror):
        shutil.rmtree(directory)
    with pytest.raises(DejimaError, match="is fenced"):
        cluster.start_node(name)
    cluster.stop_node(name)
    invoke_command("peer", "resynchronize", cluster.directory, name, *options)


def test_member_that_joined_after_a_keyed_write_is_not_enough(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", unreachable_timeout_ms=1000))
    cluster.commit_when_available("b", INCREMENT, idempotency_key="payment")
    alliance = create_item_alliance("abc", unreachable_timeout_ms=1000)
    alliance.document["groups"] = {"ab": alliance.document["groups"]["abc"]}
    for name in "abc":
        alliance.get_share(name, "abc")["group"] = "ab"
        alliance.peers[name] |= {"http_workers": 0, "trial_workers": 0}  # As `start_alliance` sets them.
    alliance.schemas["c"] += "DELETE FROM item;"
    alliance.write_directory(cluster.directory)
    invoke_command("reconfigure", cluster.directory)
    cluster.start_all_nodes()
    cluster.stop_node("a")

    resynchronize_from_nothing(cluster, "b")
    cluster.start_node("b", wait=False)
    wait_until(lambda: cluster.query_database("b", SELECT_VALUE) == [(1,)])
    with suppress(AssertionError):
        wait_until(
            lambda: cluster.read_log("b")[-1]["event"] == "ready", 4
        )  # Without peer a, it must not be.
    cluster.start_node("a")

    cluster.commit_when_available("b", INCREMENT, idempotency_key="payment")
    assert cluster.query_rows("a", SELECT_VALUE) == [(1,)]


def test_peer_stays_fenced_if_its_only_neighbor_has_lost_the_digests(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.commit_transaction("b", INCREMENT, idempotency_key="payment")
    resynchronize_from_nothing(cluster, "a")
    cluster.start_node("a")

    resynchronize_from_nothing(cluster, "b")
    with pytest.raises(DejimaError, match="no member of group ab has all"):
        cluster.start_node("b")

    resynchronize_from_nothing(cluster, "b", "--lost-secret")
    cluster.start_node("b")
    assert cluster.query_rows("b", SELECT_VALUE) == [(1,)]


def test_resynchronization_with_a_complete_log_keeps_the_digests_of_neighbors(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.commit_transaction("b", INCREMENT, idempotency_key="payment")
    cluster.corrupt_database("a", "DELETE FROM item WHERE id = 2")
    wait_until(lambda: any(entry["event"] == "copies_differ" for entry in cluster.read_log("a")))
    cluster.stop_node("a")
    invoke_command("peer", "resynchronize", cluster.directory, "a")
    cluster.start_node("a")

    resynchronize_from_nothing(cluster, "b")
    cluster.start_node("b")

    cluster.commit_when_available("b", INCREMENT, idempotency_key="payment")
    assert cluster.query_rows("a", SELECT_VALUE) == [(1,)]


def change_members(cluster, members, peers="abc", other_groups=(), **settings):
    """Give group ab `members`, who may be none. Each of `other_groups` is named after its members."""
    alliance = create_item_alliance(*other_groups, **settings)
    for name in peers:
        if name not in alliance.peers:
            alliance.add_peer(name, create_item_schema())
        alliance.peers[name] |= {"http_workers": 0, "trial_workers": 0}  # As `start_alliance` sets them.
    if members:
        alliance.add_group("ab", dict.fromkeys(members, ITEM_VIEW))
    if "c" in alliance.peers:
        alliance.schemas["c"] += "DELETE FROM item;"
    alliance.write_directory(cluster.directory)
    invoke_command("reconfigure", cluster.directory)
    cluster.start_all_nodes()


@pytest.mark.parametrize("member_lists", [("abc", "bc"), ("bc",)], ids=["two_changes", "one_change"])
def test_peer_stays_fenced_if_its_partner_was_replaced(start_alliance, member_lists):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.commit_transaction("b", INCREMENT, idempotency_key="payment")
    for members in member_lists:
        change_members(cluster, members)
    cluster.stop_node("c")
    cluster.start_node("c")

    resynchronize_from_nothing(cluster, "b")
    with pytest.raises(DejimaError, match="no member of group ab has all"):
        cluster.start_node("b")

    resynchronize_from_nothing(cluster, "b", "--lost-secret")
    cluster.start_node("b")
    assert cluster.query_rows("b", SELECT_VALUE) == [(1,)]


def test_member_that_replaced_another_recovers_its_keys(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    change_members(cluster, "bc")
    cluster.commit_when_available("c", INCREMENT, idempotency_key="payment")

    resynchronize_from_nothing(cluster, "c")
    cluster.start_node("c")

    cluster.commit_when_available("c", INCREMENT, idempotency_key="payment")
    assert cluster.query_rows("b", SELECT_VALUE) == [(1,)]


@pytest.mark.parametrize("name", "cd")
def test_member_of_a_new_group_recovers_its_keys(start_alliance, name):
    cluster = start_alliance(create_item_alliance("ab"))
    change_members(cluster, "ab", peers="abcd")
    change_members(cluster, "ab", peers="abcd", other_groups=["cd"])
    cluster.commit_when_available(name, INCREMENT, idempotency_key="payment")

    resynchronize_from_nothing(cluster, name)
    cluster.start_node(name)

    cluster.commit_when_available(name, INCREMENT, idempotency_key="payment")
    assert cluster.query_rows(name, SELECT_VALUE) == [(1,)]


def test_downtime_does_not_end_the_retention_of_lost_digests(start_alliance, tmp_path, monkeypatch):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.commit_transaction("b", INCREMENT, idempotency_key="payment")
    resynchronize_from_nothing(cluster, "a")
    cluster.start_node("a")
    cluster.stop_all_nodes()
    (tmp_path / "sitecustomize.py").write_text(LATER_CLOCK_MODULE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    cluster.start_all_nodes()

    resynchronize_from_nothing(cluster, "b")
    with pytest.raises(DejimaError, match="no member of group ab has all"):
        cluster.start_node("b")


@pytest.mark.parametrize("has_lost_log", [True, False], ids=["lost_log", "replaced_partner"])
def test_missing_digests_do_not_matter_after_the_retention(start_alliance, has_lost_log):
    cluster = start_alliance(create_item_alliance("ab", idempotency_retention_seconds=1))
    cluster.commit_transaction("b", INCREMENT, idempotency_key="payment")
    if has_lost_log:
        resynchronize_from_nothing(cluster, "a")
        cluster.start_node("a")
    else:
        change_members(cluster, "bc", idempotency_retention_seconds=1)
    time.sleep(1)  # A longer delay does not change the result.

    resynchronize_from_nothing(cluster, "b")
    cluster.start_node("b")
    assert cluster.query_rows("b", SELECT_VALUE) == [(1,)]


@pytest.mark.xfail(strict=True, reason="the members of a removed group are not asked for digests")
def test_key_of_a_removed_group_does_not_run_again(start_alliance):
    cluster = start_alliance(create_item_alliance("ab"))
    cluster.commit_transaction("b", INCREMENT, idempotency_key="payment")
    change_members(cluster, "", other_groups=["bc"])

    resynchronize_from_nothing(cluster, "b")
    cluster.start_node("b")
    cluster.commit_when_available("b", INCREMENT, idempotency_key="payment")
    assert cluster.query_rows("c", SELECT_VALUE) == [(1,)]


@pytest.mark.xfail(reason="a neighbor expires full blocks of digests by its own run time")
def test_downtime_of_the_origin_does_not_expire_its_digests(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", idempotency_retention_seconds=15))
    cluster.commit_transaction("b", INCREMENT, idempotency_key="payment")
    for index in range(130):  # Completes a block.
        sql = "UPDATE item SET value = value + 1 WHERE id = 2"
        cluster.commit_transaction("b", sql, idempotency_key=f"later-{index}")
    cluster.kill_node("b")
    time.sleep(22)

    resynchronize_from_nothing(cluster, "b")
    cluster.start_node("b")
    cluster.commit_when_available("b", INCREMENT, idempotency_key="payment")
    assert cluster.query_rows("a", SELECT_VALUE) == [(1,)]
