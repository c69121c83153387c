import pytest

from dejima.model.transactions import Refusal, Status
from dejima.protocol.consensus.witness_messages import Accept, BallotReply, Promise, Trim
from dejima.protocol.messages import Decision, Delta, Pong, Query, Vote, VoteType
from dejima.verification.simulation.actions import IncrementCounter, UpdateItem, UpdatePair
from tests.protocol.scenarios import LayoutScenario


@pytest.mark.parametrize(("first_sealer", "second_sealer", "expected_value"), [("b", "c", 1), ("c", "b", 0)])
def test_hazard_07_seals_through_different_majorities_agree(first_sealer, second_sealer, expected_value):
    scenario = LayoutScenario("ab bc")
    for sender, receiver in [("a", "w2"), ("a", "w3"), ("b", "w3"), ("c", "w1")]:
        scenario.hold_messages(sender=sender, receiver=receiver)
    second_seal = scenario.hold_messages(Promise, sender=second_sealer)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(BallotReply, sender="w1")
    scenario.nodes["a"].crash()

    scenario.wait_until(lambda: not scenario.has_undecided_attempts(first_sealer))
    scenario.release_messages(second_seal)
    scenario.wait_until(lambda: not scenario.has_undecided_attempts(second_sealer))
    scenario.run_for(0.01)
    assert scenario.get_values("bc") == [expected_value, expected_value]

    scenario.heal_and_check()
    assert scenario.get_values("abc") == [1, 1, 1]


def test_hazard_08_coordinator_does_not_refuse_after_sending_its_commit_record():
    scenario = LayoutScenario("ab")
    transaction = scenario.submit_transaction("a", UpdateItem(0), timeout_seconds=3.0)
    scenario.wait_for_message(Accept)
    scenario.hold_messages(receiver="a")

    assert scenario.wait_for_status(transaction) is Status.PENDING
    assert scenario.get_values("ab") == [0, 1]

    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]


def test_hazard_09_record_is_not_trimmed_while_a_participant_is_down():
    scenario = LayoutScenario("ab bc:0")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Accept)
    scenario.nodes["c"].crash()
    scenario.submit_transaction("a", UpdateItem(10))
    scenario.run_for(20.0)
    assert scenario.list_messages(Trim, sender="a")

    scenario.nodes["a"].crash()
    scenario.nodes["c"].start()
    scenario.wait_until(lambda: scenario.nodes["c"].has_state("ready"))
    assert scenario.get_values("c") == [1]
    scenario.heal_and_check()


@pytest.mark.parametrize("last_message_type", [Vote, Accept])
def test_hazard_10_retry_of_an_unresolved_key_applies_once(last_message_type):
    scenario = LayoutScenario("ab")
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(last_message_type)
    scenario.hold_messages(BallotReply, receiver="a")
    scenario.restart_node("a")

    assert scenario.repeat_transaction(transaction) is Status.PENDING

    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED
    assert scenario.get_values("ab") == [1, 1]


def test_hazard_11_repeated_key_is_pending_until_every_participant_applies():
    scenario = LayoutScenario("ab bc")
    transaction = scenario.submit_transaction("a", UpdateItem(0), timeout_seconds=1.0)
    scenario.wait_for_message(Accept)
    scenario.hold_messages(receiver="c")

    assert scenario.wait_for_status(transaction) is Status.PENDING
    assert scenario.get_values("abc") == [1, 1, 0]
    assert scenario.repeat_transaction(transaction) is Status.PENDING
    scenario.restart_node("a")
    assert scenario.repeat_transaction(transaction) is Status.PENDING

    scenario.heal_and_check()
    assert transaction.status is Status.COMMITTED


def test_hazard_16_badly_connected_peer_seals_only_its_own_attempts():
    scenario = LayoutScenario("ab bc:0")
    scenario.hold_messages((Decision, Pong), sender="a", receiver="c")
    for _ in range(3):
        scenario.submit_transaction("a", UpdateItem(0))
        for _ in range(10):
            unrelated = scenario.submit_transaction("a", UpdateItem(10))
            scenario.run_for(0.04)
            assert unrelated.status is Status.COMMITTED

    assert scenario.get_counter("seals") == 3
    assert scenario.get_counter("sealed_attempts") == scenario.get_counter("aborted_attempts") == 0
    scenario.heal_and_check()


def test_hazard_34_coordinator_that_cannot_receive_does_not_keep_locks_held():
    scenario = LayoutScenario("ab bc")
    scenario.hold_messages(receiver="a")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote, sender="c")

    scenario.wait_until(lambda: not scenario.has_undecided_attempts("bc"), timeout=0.25)

    scenario.heal_and_check()
    assert scenario.get_values("abc") == [1, 1, 1]


@pytest.mark.parametrize("restarts", [False, True])
def test_coordinator_that_reaches_no_witness_does_not_keep_locks_held(restarts):
    scenario = LayoutScenario("ab bc")
    for witness in scenario.cluster.witnesses:
        scenario.hold_messages(sender="a", receiver=witness)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Accept)
    if restarts:
        scenario.restart_node("a")

    scenario.wait_until(lambda: not scenario.has_undecided_attempts("bc"), timeout=1.0)

    scenario.heal_and_check()
    assert scenario.get_values("abc") == [1, 1, 1]


def test_vote_survives_a_power_loss_right_after_it_is_sent():
    scenario = LayoutScenario("ab")
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote, sender="b")
    scenario.nodes["b"].crash()
    scenario.wait_until(lambda: scenario.get_values("a") == [1])

    scenario.nodes["b"].start()

    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    assert scenario.get_values("ab") == [1, 1]
    scenario.heal_and_check()


def test_local_write_is_in_the_durable_log_once_it_is_visible():
    scenario = LayoutScenario("ab:1")
    scenario.nodes["a"].max_sync_delay = 0.1
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_until(lambda: scenario.get_values("a") == [1])

    scenario.restart_node("a")

    assert scenario.repeat_transaction(transaction) is Status.COMMITTED
    assert scenario.get_values("a") == [1]
    scenario.heal_and_check()


def test_every_peer_that_votes_to_abort_learns_the_decision_without_a_query():
    scenario = LayoutScenario("ab bc bd")
    scenario.hold_messages(Vote, sender="b")
    scenario.hold_messages(Query)
    for name in "cd":
        scenario.nodes[name].node.refuse_new_attempts(Refusal(Status.UNAVAILABLE, "stopping", "", name))

    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.UNAVAILABLE

    scenario.wait_until(lambda: not scenario.has_undecided_attempts("bcd"), timeout=1.0)
    scenario.heal_and_check()


def test_refusal_of_a_delta_whose_sender_has_released_its_locks_is_not_reported():
    scenario = LayoutScenario("ab:0:right bc:0:left:right")
    stale_delta = scenario.hold_messages(Delta, sender="b")
    scenario.hold_messages(Vote, vote_type=VoteType.ABORTED)
    pongs = scenario.hold_messages(Pong, sender="a")
    transaction = scenario.submit_transaction("a", UpdatePair(0, ("right",)))
    scenario.wait_for_message(Vote, sender="b", vote_type=VoteType.ABORTED)
    scenario.release_messages(pongs)
    assert (
        scenario.wait_for_status(scenario.submit_transaction("c", UpdatePair(0, ("left",))))
        is Status.COMMITTED
    )

    scenario.release_messages(stale_delta)

    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    scenario.heal_and_check()


def test_restarted_peer_runs_no_write_with_every_other_node_down():
    scenario = LayoutScenario("ab")
    for node in scenario.nodes.values():
        node.crash()
    scenario.nodes["a"].start()

    shared_write = scenario.submit_transaction("a", UpdateItem(0))
    local_write = scenario.submit_transaction("a", IncrementCounter())

    assert scenario.wait_for_status(shared_write) is Status.PENDING
    assert scenario.wait_for_status(local_write) is Status.PENDING
    assert scenario.select_rows("a", "SELECT value FROM counter") == [(0,)]
    scenario.heal_and_check()
