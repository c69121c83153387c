"""Writes wait for a failover, and then commit. Times are virtual."""

import pytest

from dejima.config.model import Settings
from tests.protocol.open_loop import HOT_UPDATE, InsertRow, count_failures, create_chain, run_load

pytestmark = pytest.mark.usefixtures("skip_state_validation")

RATE = 500
OUTAGE_SECONDS = 2.0


def run_failover(scenario, peer, action, rate):
    """Replace the primary of `peer` after a silence, and return the writes that a got meanwhile."""
    scenario.cluster.alliance.standby_addresses[peer] = ("standby",)
    scenario.nodes[peer].crash()
    resent_frames = [scenario.hold_messages(sender=name, receiver=peer) for name in "abc" if name != peer]
    writes = run_load(scenario, "a", action, rate, OUTAGE_SECONDS)
    scenario.nodes[peer].start()
    for process in scenario.cluster.peers.values():
        process.call_node(lambda node, now: node.handle_failover(peer, now))
    scenario.wait_until(scenario.nodes[peer].node.is_ready)
    scenario.release_messages(*resent_frames)
    return writes


def create_hot_row(delegates):
    scenario = create_chain("ab bc", 0.012, delegates=delegates)
    run_load(scenario, "ac", HOT_UPDATE, 40, 1.0)
    assert scenario.nodes["a"].get_status().hot_keys == [("entry(id) = (0)", "b")]
    return scenario


@pytest.mark.parametrize("delegates", [False, True], ids=["queued", "delegated"])
@pytest.mark.parametrize("peer", ["b", "c"], ids=["host", "participant"])
def test_writes_to_a_hot_row_wait_for_a_failover(peer, delegates):
    scenario = create_hot_row(delegates)
    writes = run_load(scenario, "a", HOT_UPDATE, RATE, 0.3)

    writes += run_failover(scenario, peer, HOT_UPDATE, RATE)
    writes += run_load(scenario, "a", HOT_UPDATE, RATE, 1.0)

    assert count_failures(scenario, writes) == {}
    scenario.heal_and_check()


def test_batches_grow_to_drain_the_backlog_of_a_failover():
    scenario = create_hot_row(delegates=False)
    writes = run_failover(scenario, "c", HOT_UPDATE, RATE)
    earlier_turn_count = scenario.get_counter("turns")

    assert count_failures(scenario, writes) == {}
    assert scenario.get_counter("turns") - earlier_turn_count < len(writes) / 100


def test_writes_beyond_max_active_transactions_wait_for_a_failover():
    scenario = create_chain("ab bc", 0.0025, Settings(max_active_transactions=8))

    writes = run_failover(scenario, "c", InsertRow(), 50)

    assert count_failures(scenario, writes) == {}


def test_writes_are_refused_if_no_standby_takes_over():
    scenario = create_chain("ab bc", 0.0025, Settings(max_active_transactions=8))
    scenario.cluster.alliance.standby_addresses["c"] = ("standby",)
    scenario.nodes["c"].crash()

    writes = run_load(scenario, "a", InsertRow(), 50, 5.0)

    assert count_failures(scenario, writes) == {"peer_unreachable": len(writes)}
