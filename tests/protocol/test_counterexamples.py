"""Schedules that break the protocol without one of its rules. Most are also mutants in model/."""

import dataclasses

import pytest

from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import (
    Accept,
    BallotReply,
    Promise,
    Recover,
    RecoverReply,
    RegisterReply,
)
from dejima.protocol.messages import Confirm, Decision, Delta, Vote, VoteType
from dejima.protocol.recovery import recover_state
from dejima.verification.simulation.actions import IncrementCounter, UpdateItem
from dejima.verification.simulation.layout import PeerLayout
from dejima.verification.simulation.log import SimulatedLog
from tests.protocol.scenarios import LayoutScenario


def restart_with_empty_disk(scenario, witness):
    scenario.nodes[witness].restore_log(SimulatedLog())
    scenario.nodes[witness].start()


def test_replies_to_the_proposal_of_an_earlier_boot_do_not_abort_it():
    scenario = LayoutScenario("ab")
    old_replies = scenario.hold_messages(BallotReply, receiver="a")
    scenario.hold_messages(Promise, sender="a")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_until(lambda: len(old_replies.packets) == 3)
    scenario.nodes["a"].crash()
    scenario.wait_until(lambda: scenario.get_values("b") == [1])
    scenario.nodes["a"].start()
    scenario.wait_for_message(Promise, sender="a")

    scenario.release_messages(old_replies)
    scenario.run_for(0.05)

    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]


def test_recovery_does_not_count_a_witness_that_has_since_lost_its_disk():
    scenario = LayoutScenario("ab", witness_count=5)
    late_accepts = [scenario.hold_messages(Accept, receiver=witness) for witness in ("w2", "w5")]
    for witness in ("w3", "w4"):
        scenario.hold_messages(sender="a", receiver=witness)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(BallotReply, sender="w1")
    scenario.hold_messages(sender="a", receiver="w1")
    scenario.hold_messages(sender="w1", receiver="a")
    scenario.hold_messages(sender="w1", receiver="w5")
    scenario.hold_messages(Recover, sender="w2", receiver="w1")
    late_requests = [scenario.hold_messages(sender="w1", receiver=witness) for witness in ("w3", "w4")]
    restart_with_empty_disk(scenario, "w1")
    scenario.wait_for_message(RecoverReply, sender="w2")
    restart_with_empty_disk(scenario, "w2")
    scenario.wait_until(lambda: not scenario.nodes["w2"].node.is_recovering)
    scenario.release_messages(*late_requests)
    scenario.wait_until(lambda: not scenario.nodes["w1"].node.is_recovering)

    scenario.release_messages(*late_accepts)
    scenario.run_for(0.05)
    assert scenario.list_messages(Decision) == []

    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]


def test_local_writes_do_not_hide_that_an_old_log_lacks_a_trimmed_commit(monkeypatch):
    scenario = LayoutScenario("ab")
    peer = scenario.nodes["b"]
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote, sender="b")
    backup = peer.create_backup()
    scenario.heal_and_check()
    partition = scenario.hold_messages(sender="b")
    peer.restore_database_and_log(backup)
    with monkeypatch.context() as patch:  # A mirror process that was rolled back too vouches for this start.
        patch.setattr(
            "dejima.verification.simulation.process.recover_state",
            lambda records: dataclasses.replace(recover_state(records), is_vouched_by_mirror=True),
        )
        peer.start()
    assert scenario.wait_for_status(scenario.submit_transaction("b", IncrementCounter())) is Status.COMMITTED

    peer.crash()
    scenario.release_messages(partition, drop=True)
    peer.start()
    scenario.run_for(1.0)

    assert peer.get_status().state == "fenced"


def test_peer_that_resolved_its_attempts_after_one_restart_is_approved_after_the_next():
    scenario = LayoutScenario("ab")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Accept)
    scenario.restart_node("b")
    scenario.heal_and_check()

    scenario.restart_node("b")
    scenario.run_for(1.0)

    assert scenario.nodes["b"].get_status().state == "ready"


def test_peer_restored_from_its_mirror_proposes_nothing_below_a_commit_that_readers_saw():
    scenario = LayoutScenario("ab:0 bc:1")
    peer = scenario.nodes["b"]
    backup = peer.create_backup()
    scenario.nodes["a"].clock_offset = 60.0
    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.COMMITTED
    visible_timestamp = scenario.list_messages(Decision)[0].timestamp
    seal = scenario.hold_messages(Promise, sender="b")
    peer.restore_database(backup)
    peer.start()
    scenario.wait_for_message(RegisterReply, receiver="b")

    transaction = scenario.submit_transaction("c", UpdateItem(10))
    scenario.wait_for_message(Vote, sender="b", receiver="c")
    scenario.release_messages(seal)
    scenario.run_for(1.0)
    assert scenario.repeat_transaction(transaction) is Status.COMMITTED

    votes = scenario.list_messages(Vote, sender="b", receiver="c", vote_type=VoteType.YES)
    assert min(vote.proposal for vote in votes) > visible_timestamp
    scenario.heal_and_check()


def test_duplicate_delta_of_a_confirmed_attempt_holds_no_lock_while_another_participant_is_down():
    scenario = LayoutScenario("ab ac", PeerLayout(counts_putbacks=False))
    scenario.hold_messages(Decision, receiver="c")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Confirm, sender="b")
    (delta,) = scenario.list_messages(Delta, receiver="b")
    scenario.restart_node("b")
    scenario.wait_until(lambda: scenario.nodes["b"].has_state("ready"))

    scenario.cluster.network.send_message("a", "b", delta)
    scenario.wait_until(lambda: scenario.has_undecided_attempts("b"))

    scenario.wait_until(lambda: not scenario.has_undecided_attempts("b"))
    scenario.heal_and_check()


@pytest.mark.parametrize("loses_reply", [False, True])
def test_witness_replaces_an_incarnation_that_a_delayed_request_superseded(loses_reply):
    scenario = LayoutScenario("ab")
    witness = scenario.nodes["w1"]
    delayed = scenario.hold_messages(Recover, sender="w1")
    witness.clock_offset = 60.0
    scenario.restart_node("w1")
    scenario.wait_for_message(Recover, sender="w1")
    request = delayed.packets[0].message
    scenario.release_messages(delayed, drop=True)
    witness.clock_offset = 10.0
    restart_with_empty_disk(scenario, "w1")
    scenario.wait_until(lambda: not witness.node.is_recovering)

    scenario.cluster.network.send_message("w1", "w2", request)
    if loses_reply:
        lost_reply = scenario.hold_messages(RecoverReply, sender="w2")
        scenario.wait_until(lambda: lost_reply.packets)
        scenario.release_messages(lost_reply, drop=True)
        scenario.restart_node("w2")
    scenario.run_for(0.5)
    scenario.nodes["w3"].crash()

    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.COMMITTED
    scenario.heal_and_check()


def test_record_that_a_recovering_witness_accepts_against_a_lost_promise_is_no_vote():
    scenario = LayoutScenario("ab")
    proposal = scenario.hold_messages(Accept, sender="a", ballot=0)
    abort = scenario.hold_messages(Accept, ballot=1)
    scenario.hold_messages(sender="b", receiver="w3")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Accept, sender="a")
    scenario.hold_messages(sender="a", receiver="b")
    scenario.hold_messages(sender="w2", receiver="a")
    scenario.wait_for_message(Accept, sender="b")
    second_merge = scenario.hold_messages(Recover, receiver="w2")
    restart_with_empty_disk(scenario, "w1")
    scenario.wait_until(scenario.nodes["w1"].node.is_serving)
    scenario.release_messages(proposal)
    scenario.wait_for_message(BallotReply, sender="w1", accepted=0)

    scenario.release_messages(second_merge)
    scenario.run_for(0.5)
    scenario.release_messages(abort)
    scenario.run_for(0.5)

    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]


def test_two_of_five_witnesses_with_empty_disks_do_not_recover_from_each_other():
    scenario = LayoutScenario("ab", witness_count=5)
    for witness in ("w4", "w5"):
        scenario.hold_messages(Accept, sender="a", receiver=witness)
    scenario.hold_messages(Decision)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_until(lambda: scenario.get_values("a") == [1])
    scenario.nodes["a"].crash()
    scenario.hold_messages(receiver="w3")

    restart_with_empty_disk(scenario, "w1")
    restart_with_empty_disk(scenario, "w2")
    scenario.run_for(2.0)

    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]
