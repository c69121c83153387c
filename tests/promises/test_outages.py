"""P2 and P4 on real processes, with nodes that pause or die in the middle of a cascade."""

import pytest

from tests.support.alliances import ON_ALL_DATABASES, create_note_alliance
from tests.support.clusters import reset_items, run_command, wait_until

pytestmark = ON_ALL_DATABASES

INCREMENT = "UPDATE item SET value = value + 1 WHERE id = 1"
SELECT_VALUE = "SELECT value FROM item WHERE id = 1"
WITNESS_MAJORITY = ("witness_1", "witness_2")


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance):
    alliance = create_note_alliance("ab", "bc")
    alliance.document["settings"].update(unreachable_timeout_ms=2000, seal_timeout_ms=1000)
    return start_module_alliance(alliance)


@pytest.fixture
def cluster(module_cluster):
    return reset_items(module_cluster)


def test_p4_write_to_a_paused_peer_is_refused_and_never_applied_later(cluster):
    cluster.pause_node("c")
    outcome = cluster.submit_transaction("a", INCREMENT)
    cluster.commit_transaction("a", "INSERT INTO note (body) VALUES ('local')")
    cluster.resume_node("c")

    assert (outcome["status"], outcome["error"]["peer"]) == ("unavailable", "c")
    cluster.commit_when_available("c", INCREMENT)
    assert cluster.query_all_peers(SELECT_VALUE) == {peer: [(1,)] for peer in "abc"}


@pytest.mark.parametrize("crashed_peer", "ab")
def test_p2_crash_after_all_votes_leaves_no_partial_cascade(cluster, crashed_peer):
    for witness in WITNESS_MAJORITY:
        cluster.pause_node(witness)
    outcome = cluster.submit_transaction("a", INCREMENT, idempotency_key=crashed_peer, timeout_ms=1500)

    assert outcome["status"] == "pending"
    assert cluster.query_all_peers(SELECT_VALUE) == {peer: [(0,)] for peer in "abc"}
    cluster.commit_transaction("a", "INSERT INTO note (body) VALUES ('local')")
    wait_until(lambda: "for the decision of a" in run_command("status", cluster.directory).stdout)
    assert "dejima_undecided_votes 1" in cluster.send_request("c", "GET", "/metrics").text

    cluster.kill_node(crashed_peer)
    for witness in WITNESS_MAJORITY:
        cluster.resume_node(witness)
    wait_until(lambda: not cluster.get_status("c")["undecided_attempts"])
    cluster.start_node(crashed_peer)

    cluster.assert_copies_equal()
    cluster.commit_when_available("a", INCREMENT, idempotency_key=crashed_peer)
    assert cluster.query_all_peers(SELECT_VALUE) == {peer: [(1,)] for peer in "abc"}
