"""A write that times out behind another is `unavailable` only during a fault."""

import pytest

from dejima.config.model import Settings
from dejima.model.transactions import Status
from dejima.protocol.messages import Decision, Vote
from dejima.verification.simulation.actions import UpdateItem
from tests.protocol.scenarios import LayoutScenario


@pytest.mark.parametrize(
    ("crashed_nodes", "expected_status"),
    [
        ((), Status.OVERLOADED),
        (("w1", "w2"), Status.UNAVAILABLE),
        (("a", "w1", "w2"), Status.UNAVAILABLE),
    ],
)
def test_status_of_a_timeout_behind_a_voted_attempt(crashed_nodes, expected_status):
    scenario = LayoutScenario("ab:0 bc:0", settings=Settings(pipelining=False))
    scenario.hold_messages(Decision)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote, sender="c")
    waiting_write = scenario.submit_transaction("b", UpdateItem(0), timeout_seconds=1.5)
    for name in crashed_nodes:
        scenario.nodes[name].crash()

    assert scenario.wait_for_status(waiting_write) is expected_status, waiting_write.replies[-1].outcome
