import pytest

from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept, BallotReply, Promise, Register, Voided, Watch
from dejima.protocol.messages import Decision, Delta, Vote
from dejima.verification.simulation.actions import IncrementCounter, UpdateItem
from dejima.verification.simulation.log import SimulatedLog
from tests.protocol.scenarios import LayoutScenario


def test_hazard_17_acknowledgement_from_a_lost_witness_disk_does_not_count():
    scenario = LayoutScenario("ab")
    second_accept = scenario.hold_messages(Accept, sender="a", receiver="w2")
    scenario.hold_messages(Accept, sender="a", receiver="w3")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(BallotReply, sender="w1")
    scenario.hold_messages(sender="a", receiver="w1")
    scenario.hold_messages(sender="w1", receiver="a")
    scenario.nodes["w1"].restore_log(SimulatedLog())
    scenario.nodes["w1"].start()
    scenario.wait_until(lambda: not scenario.nodes["w1"].node.is_recovering)

    scenario.release_messages(second_accept)
    scenario.wait_for_message(BallotReply, sender="w2")
    scenario.run_for(0.05)
    assert scenario.list_messages(Decision) == []

    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]


def test_hazard_18_witnesses_that_restart_together_recover_their_records():
    scenario = LayoutScenario("ab")
    scenario.hold_messages(Decision)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Decision)
    scenario.nodes["a"].crash()
    for witness in scenario.cluster.witnesses:
        scenario.restart_node(witness)

    scenario.wait_until(lambda: scenario.get_values("b") == [1])

    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]


def test_hazard_19_vote_that_an_old_disk_lacks_does_not_commit():
    scenario = LayoutScenario("ab")
    participant = scenario.nodes["b"]
    backup = participant.create_backup()
    old_vote = scenario.hold_messages(Vote)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote)
    participant.restore_database_and_log(backup)
    participant.start()
    scenario.wait_until(lambda: participant.has_state("ready"))

    scenario.release_messages(old_vote)

    scenario.heal_and_check()
    assert scenario.list_messages(Voided)
    assert scenario.get_values("ab") == [1, 1]


def deliver_lost_vote(scenario, *, is_accepted_first):
    """Let w1 lose its disk after it has voided a vote that b has lost. Return the transaction.

    With `is_accepted_first`, w3 has accepted that vote's commit record by then.
    """
    participant, witness = scenario.nodes["b"], scenario.nodes["w1"]
    backup = participant.create_backup()
    old_vote = scenario.hold_messages(Vote)
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote)
    scenario.hold_messages(sender="b", receiver="w3")
    participant.restore_database_and_log(backup)
    participant.start()
    scenario.wait_until(lambda: participant.has_state("ready"))
    if is_accepted_first:
        early_accepts = scenario.hold_messages(Accept, receiver="w1")
        scenario.release_messages(old_vote)
        scenario.wait_for_message(BallotReply, sender="w3")
    scenario.hold_messages(Register, receiver="w1")
    witness.restore_log(SimulatedLog())
    witness.start()
    scenario.wait_until(lambda: not witness.node.is_recovering)

    scenario.release_messages(early_accepts if is_accepted_first else old_vote)
    return transaction


def test_witness_that_lost_its_disk_still_voids_a_lost_vote():
    scenario = LayoutScenario("ab")

    deliver_lost_vote(scenario, is_accepted_first=False)
    scenario.run_for(30.0)

    assert scenario.list_messages(Voided) and scenario.nodes["b"].has_state("ready")
    assert scenario.get_values("a") == scenario.get_values("b")
    scenario.heal_and_check()


def test_peer_is_fenced_by_the_commit_of_a_lost_vote_that_a_witness_forgot_to_void():
    scenario = LayoutScenario("ab")
    participant, transaction = scenario.nodes["b"], deliver_lost_vote(scenario, is_accepted_first=True)
    scenario.wait_until(lambda: participant.has_state("fenced"))
    assert transaction.status is Status.PENDING

    participant.resynchronize()
    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]


@pytest.mark.parametrize("resynchronizes", [False, True])
def test_recovering_witness_does_not_void_a_chosen_record_that_its_disk_lost(resynchronizes):
    scenario = LayoutScenario("abc")
    participant, witness = scenario.nodes["a"], scenario.nodes["w3"]
    backup = participant.create_backup()
    lost_accepts = scenario.hold_messages(Accept, receiver="w1")
    scenario.hold_messages(Decision, receiver="b")
    requests_of_b = scenario.hold_messages((Accept, Promise, Watch), sender="b")
    scenario.submit_transaction("c", UpdateItem(0))
    scenario.wait_until(lambda: scenario.get_values("bc") == [0, 1])
    for receiver in ("a", "w3"):
        scenario.hold_messages(sender="w2", receiver=receiver)
    scenario.hold_messages(sender="c")
    participant.restore_database_and_log(backup)
    witness.restore_log(SimulatedLog())
    scenario.release_messages(lost_accepts, drop=True)
    scenario.cluster.start_processes()
    if resynchronizes:
        participant.resynchronize()
    scenario.run_for(0.5)

    scenario.release_messages(requests_of_b)
    scenario.run_for(0.5)
    if not resynchronizes:
        participant.resynchronize()

    scenario.heal_and_check()
    assert scenario.get_values("abc") == [1, 1, 1]


def test_hazard_20_peer_with_an_old_disk_reuses_no_attempt_number():
    scenario = LayoutScenario("ab")
    origin = scenario.nodes["a"]
    backup = origin.create_backup()
    scenario.hold_messages(Vote)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote)
    origin.restore_database_and_log(backup)
    origin.start()
    scenario.submit_transaction("a", UpdateItem(1))
    scenario.wait_until(lambda: len(scenario.list_messages(Delta)) == 2)

    first_delta, second_delta = scenario.list_messages(Delta)
    assert first_delta.header.number != second_delta.header.number
    scenario.heal_and_check()


def test_peer_whose_old_disk_would_repeat_a_boot_number_is_fenced():
    scenario = LayoutScenario("ab")
    peer = scenario.nodes["a"]
    backup = peer.create_backup()
    scenario.restart_node("a")
    scenario.wait_until_idle()

    peer.restore_database_and_log(backup)
    peer.start()
    scenario.run_for(1.0)

    assert peer.get_status().state == "fenced"


def test_peer_that_lost_a_commit_is_fenced_until_it_resynchronizes():
    scenario = LayoutScenario("ab bc")
    peer = scenario.nodes["b"]
    backup = peer.create_backup()
    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.COMMITTED
    peer.restore_database_and_log(backup)
    peer.start()
    scenario.wait_until(lambda: peer.has_state("fenced"))

    transaction = scenario.submit_transaction("a", UpdateItem(0))
    assert scenario.wait_for_status(transaction) is Status.UNAVAILABLE

    peer.resynchronize()
    scenario.wait_until_idle()
    assert scenario.repeat_transaction(transaction) is Status.COMMITTED
    assert scenario.get_values("abc") == [4, 4, 4]


def test_resynchronization_completes_while_a_neighbour_holds_an_attempt_of_the_lost_log():
    scenario = LayoutScenario("ab")
    origin = scenario.nodes["a"]
    backup = origin.create_backup()
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote)
    origin.restore_database_and_log(backup)
    origin.resynchronize()

    scenario.wait_until_idle()
    assert scenario.get_values("ab") == [0, 0]
    scenario.heal_and_check()


def test_peer_that_resynchronizes_trims_the_attempts_of_its_lost_log():
    scenario = LayoutScenario("ab")
    origin = scenario.nodes["a"]
    backup = origin.create_backup()
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote)
    origin.restore_database_and_log(backup)
    scenario.wait_until(lambda: not scenario.has_undecided_attempts("b"))
    assert scenario.nodes["w1"].node.store.logs["a"].ballots

    origin.resynchronize()

    scenario.wait_until(lambda: not scenario.nodes["w1"].node.store.logs["a"].ballots)


def test_hazard_33_local_write_is_visible_only_after_the_mirror_has_it():
    scenario = LayoutScenario("ab")
    peer = scenario.nodes["a"]
    backup = peer.create_backup()
    scenario.submit_transaction("a", IncrementCounter())
    scenario.wait_until(lambda: scenario.select_rows("a", "SELECT value FROM counter") == [(1,)])

    peer.restore_database(backup)
    peer.start()

    assert scenario.select_rows("a", "SELECT value FROM counter") == [(1,)]
    scenario.heal_and_check()


def test_resynchronization_first_replays_the_surviving_log():
    scenario = LayoutScenario("ab")
    peer = scenario.nodes["b"]
    backup = peer.create_backup()
    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.COMMITTED
    peer.restore_database(backup)

    peer.resynchronize()

    assert scenario.get_values("b") == [1]
    scenario.wait_until(lambda: peer.has_state("ready"))
