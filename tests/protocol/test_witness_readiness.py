"""A rolling restart stops the next witness as soon as the previous one is ready."""

import pytest

from dejima.model.transactions import Status
from dejima.verification.simulation.actions import UpdateItem
from tests.protocol.scenarios import LayoutScenario


def commit_update(scenario):
    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.COMMITTED


@pytest.mark.parametrize("slow_node", ["a", "w2"])
def test_witness_is_not_ready_before_a_slow_node_has_answered(slow_node):
    scenario = LayoutScenario("ab")
    witness = scenario.nodes["w1"]
    witness.crash()
    commit_update(scenario)
    slow_link = scenario.hold_messages(sender="w1", receiver=slow_node)
    witness.start()

    scenario.run_for(0.5)
    assert (witness.node.is_serving(), witness.node.is_ready()) == (True, False)
    scenario.release_messages(slow_link)
    scenario.wait_until(witness.node.is_ready, timeout=0.5)

    assert not witness.node.is_recovering
    assert scenario.nodes["a"].get_status().unreachable_nodes == []
    scenario.nodes["w2"].crash()
    commit_update(scenario)
    scenario.heal_and_check()


@pytest.mark.parametrize("silent_node", ["b", "w2"])
def test_witness_becomes_ready_without_a_silent_node(silent_node):
    scenario = LayoutScenario("ab")
    scenario.hold_messages(sender=silent_node)
    scenario.restart_node("w1")

    scenario.wait_until(scenario.nodes["w1"].node.is_ready, timeout=4.0)
    scenario.heal_and_check()
