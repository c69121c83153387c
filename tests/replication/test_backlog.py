"""How other members treat the writes that queue up during a failover."""

import pytest

from dejima.config.model import Settings
from dejima.model.transactions import Status
from dejima.protocol.messages import Delta
from dejima.verification.simulation.actions import UpdateItem
from tests.protocol.scenarios import LayoutScenario


@pytest.mark.parametrize(("elapsed_seconds", "expected"), [(0, Status.COMMITTED), (4, Status.OVERLOADED)])
def test_queue_delay_is_unlimited_only_shortly_after_a_failover(elapsed_seconds, expected):
    scenario = LayoutScenario("ab", settings=Settings(max_active_transactions=1, max_queue_delay_ms=50))
    scenario.nodes["a"].call_node(lambda node, now: node.handle_failover("b", now))
    scenario.run_for(elapsed_seconds)
    deltas = scenario.hold_messages(Delta)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Delta)

    queued = scenario.submit_transaction("a", UpdateItem(10))
    scenario.run_for(0.2)
    scenario.release_messages(deltas)

    assert scenario.wait_for_status(queued) is expected
    scenario.heal_and_check()
