"""A resynchronized peer never takes a neighbor's incomplete digests for all of its idempotency keys."""

import shutil
from contextlib import suppress

import pytest

from dejima.errors import DejimaError
from tests.support.alliances import create_item_alliance
from tests.support.clusters import wait_until
from tests.support.deployments import invoke_command

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"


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
