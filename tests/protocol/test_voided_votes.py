"""Attempts with a vote that its peer has lost together with its log and mirror."""

import pytest

from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import BallotReply, Promise, Register, Trim, Voided
from dejima.protocol.messages import Vote
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.log import SimulatedLog
from tests.protocol.scenarios import LayoutScenario


def replace_witness_disk(scenario, name):
    witness = scenario.nodes[name]
    witness.restore_log(SimulatedLog())
    witness.start()
    scenario.wait_until(lambda: not witness.node.is_recovering)


def lose_vote(scenario):
    """Restart b without its vote for a write of a. Return the transaction and the vote's packet filter."""
    participant = scenario.nodes["b"]
    backup = participant.create_backup()
    old_vote = scenario.hold_messages(Vote, sender="b")
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote, sender="b")
    participant.restore_database_and_log(backup)
    participant.start()
    return transaction, old_vote


@pytest.mark.parametrize("witness_count", [3, 5])
def test_voided_attempt_stays_aborted_after_a_witness_loses_its_disk(witness_count):
    scenario = LayoutScenario("ab ac", witness_count=witness_count)
    transaction, old_vote = lose_vote(scenario)
    for witness in list(scenario.cluster.witnesses)[witness_count // 2 + 1 :]:
        scenario.hold_messages(Register, receiver=witness)
    scenario.wait_until(lambda: scenario.nodes["b"].has_state("ready"))
    scenario.hold_messages(sender="a", receiver="c")
    scenario.hold_messages(Trim)
    requests_of_c = scenario.hold_messages(sender="c")
    scenario.release_messages(old_vote)
    scenario.wait_for_message(Voided)
    scenario.hold_messages(sender="b")
    status = scenario.wait_for_status(transaction)

    replace_witness_disk(scenario, "w1")
    scenario.release_messages(requests_of_c)
    scenario.wait_until(lambda: not scenario.has_undecided_attempts("c"))
    scenario.run_for(1.0)

    assert (status, scenario.get_values("ac")) == (Status.UNAVAILABLE, [0, 0])


def test_voided_attempt_aborts_although_the_witness_with_its_record_answers_first():
    scenario = LayoutScenario("ab")
    transaction, old_vote = lose_vote(scenario)
    scenario.hold_messages(Register, receiver="w3")
    scenario.wait_until(lambda: scenario.nodes["b"].has_state("ready"))
    late_replies = scenario.hold_messages(BallotReply, sender="w2")
    scenario.release_messages(old_vote)
    scenario.run_for(0.05)

    scenario.release_messages(late_replies)

    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert {request.ballot for request in scenario.list_messages(Promise)} == {1}
    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]
