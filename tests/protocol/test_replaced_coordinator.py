"""A replaced primary still runs, and gets messages about the attempts of its successor."""

from dejima.model.transactions import Status
from dejima.protocol.messages import Vote
from dejima.verification.simulation.actions import UpdateItem
from tests.protocol.scenarios import LayoutScenario


def test_replaced_coordinator_does_not_abort_an_attempt_of_its_successor():
    scenario = LayoutScenario("ab bc")
    process = scenario.nodes["a"]
    replaced_peer = process.get_node()
    scenario.restart_node("a")
    scenario.wait_until_idle()
    votes = scenario.hold_messages(Vote, sender="c")
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote, sender="c")

    replaced_peer.handle_message("c", scenario.list_messages(Vote, sender="c")[0], process.now)
    for message in replaced_peer.poll(process.now).messages.get("c", ()):
        scenario.cluster.network.send_message("a", "c", message)
    scenario.run_for(0.02)
    scenario.release_messages(votes)  # The transport repeats unanswered frames to the successor.

    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert scenario.get_values("abc") == [1, 1, 1]
    scenario.heal_and_check()
