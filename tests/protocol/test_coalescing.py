import pytest

from dejima.engine.engine import Engine
from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept
from dejima.protocol.messages import Decision, Vote
from dejima.verification.simulation.actions import IncrementCounter, UpdateItem
from dejima.verification.simulation.layout import PeerLayout
from tests.protocol.scenarios import LayoutScenario


def create_scenario(**peers):
    """Item 0 reaches b and item 10 reaches c. The origin has seen each template in an earlier burst."""
    scenario = LayoutScenario("ab:0 ac:1", **peers)
    for action in (UpdateItem(1), IncrementCounter()):
        scenario.submit_transaction("a", action)
    scenario.wait_until_idle()
    return scenario


def submit_updates(scenario):
    return [scenario.submit_transaction("a", UpdateItem(item_id)) for item_id in (0, 10)]


def test_writes_of_one_poll_share_one_commit_record():
    scenario = create_scenario()
    transactions = submit_updates(scenario)

    scenario.heal_and_check()
    assert {transaction.status for transaction in transactions} == {Status.COMMITTED}
    assert len(scenario.list_messages(Accept, receiver="w1")) == 1


def test_rejection_does_not_fail_a_coalesced_write():
    scenario = create_scenario(c=PeerLayout(reject_modulus=2))
    accepted, rejected = submit_updates(scenario)

    scenario.heal_and_check()
    assert (accepted.status, rejected.status) == (Status.COMMITTED, Status.REJECTED)
    assert scenario.get_counter("coalesced_writes") == 2


@pytest.mark.parametrize("fault", ["pause", "crash"])
@pytest.mark.parametrize("has_voted", [False, True])
def test_failed_participant_does_not_hold_a_coalesced_write_that_does_not_reach_it(fault, has_voted):
    scenario = create_scenario()
    unaffected, affected = submit_updates(scenario)
    if has_voted:
        scenario.wait_for_message(Vote, sender="c")
    getattr(scenario.nodes["c"], fault)()

    scenario.run_for(0.15)
    assert (unaffected.status, affected.status) == (Status.COMMITTED, Status.PENDING)
    assert scenario.get_counter("coalesced_writes") == 2

    scenario.nodes["c"].resume()
    scenario.heal_and_check()


def test_key_of_a_write_that_was_acknowledged_before_its_attempt_stays_committed():
    scenario = create_scenario()
    unaffected, _ = submit_updates(scenario)
    scenario.wait_for_message(Decision)
    scenario.nodes["c"].crash()
    assert scenario.wait_for_status(unaffected) is Status.COMMITTED

    assert scenario.repeat_transaction(unaffected) is Status.COMMITTED
    scenario.heal_and_check()


def test_lock_wait_of_one_write_does_not_hold_a_coalesced_write(monkeypatch):
    monkeypatch.setattr(Engine, "estimate_locks", lambda *_: {})
    scenario = create_scenario()
    scenario.hold_messages(Vote, receiver="c")
    scenario.submit_transaction("c", UpdateItem(10))
    scenario.wait_for_message(Vote, receiver="c")
    unaffected, blocked = submit_updates(scenario)

    scenario.run_for(0.15)
    assert (unaffected.status, blocked.status) == (Status.COMMITTED, Status.PENDING)
    assert scenario.get_counter("coalesced_writes") == 2
    scenario.heal_and_check()


def test_write_to_a_locked_row_leaves_the_others_in_one_attempt():
    scenario = create_scenario()
    scenario.hold_messages(Vote, sender="c")
    scenario.submit_transaction("a", UpdateItem(10))
    scenario.wait_for_message(Vote, sender="c")
    blocked, *others = [scenario.submit_transaction("a", UpdateItem(item_id)) for item_id in (10, 0, 1, 2)]

    scenario.run_for(0.03)
    assert blocked.status is Status.PENDING
    assert {write.status for write in others} == {Status.COMMITTED}
    assert len(scenario.list_messages(Accept, receiver="w1")) == 1
    scenario.heal_and_check()


def test_write_to_a_hot_row_leaves_the_others_in_one_attempt():
    scenario = create_scenario()
    scenario.create_contention("ac", item_id=10)
    scenario.submit_transaction("a", UpdateItem(1))
    scenario.wait_until_idle()
    initial_counts = [scenario.get_counter(name) for name in ("coalesced_writes", "aborted_attempts")]
    for item_id in (10, 0, 1, 2):
        scenario.submit_transaction("a", UpdateItem(item_id))

    scenario.heal_and_check()
    assert scenario.get_counter("coalesced_writes") == initial_counts[0] + 3
    assert scenario.get_counter("aborted_attempts") == initial_counts[1]


def test_write_to_a_hot_row_does_not_hold_a_write_of_the_same_poll():
    scenario = create_scenario()
    scenario.create_contention("ac", item_id=10)
    scenario.hold_messages(receiver="c")
    unaffected, hot = submit_updates(scenario)

    scenario.run_for(0.02)
    assert (unaffected.status, hot.status) == (Status.COMMITTED, Status.PENDING)
    scenario.heal_and_check()


def test_local_writes_do_not_wait_for_shared_writes_of_the_same_poll():
    scenario = create_scenario()
    scenario.hold_messages(sender="a")
    submit_updates(scenario)
    local_writes = [scenario.submit_transaction("a", IncrementCounter()) for _ in range(2)]

    scenario.run_for(0.01)
    assert {write.status for write in local_writes} == {Status.COMMITTED}
    assert scenario.get_counter("coalesced_writes") == 4
    scenario.heal_and_check()


def test_participant_that_dies_after_the_proposal_causes_no_refusal():
    scenario = LayoutScenario("ab")
    for item_id in (0, 1):
        scenario.submit_transaction("a", UpdateItem(item_id))
    scenario.wait_until_idle()
    proposal = scenario.hold_messages(Accept)
    transactions = [scenario.submit_transaction("a", UpdateItem(item_id)) for item_id in (0, 1)]
    scenario.wait_for_message(Accept)
    assert scenario.get_counter("coalesced_writes") == 2
    scenario.nodes["b"].crash()
    scenario.run_for(1.5)

    scenario.release_messages(proposal)
    scenario.run_for(0.5)

    scenario.heal_and_check()
    assert [transaction.status for transaction in transactions] == [Status.COMMITTED] * 2


def test_coalesced_write_does_not_move_the_queue_host_of_a_hot_row():
    scenario = LayoutScenario("ab:0 bc:0 ad:1 de:1")
    scenario.submit_transaction("a", UpdateItem(1))
    scenario.wait_until_idle()
    scenario.nodes["c"].pause()
    for _ in range(6):
        scenario.submit_transaction("a", UpdateItem(0))
    scenario.run_for(2)
    scenario.nodes["c"].resume()
    scenario.run_for(3)

    submit_updates(scenario)
    scenario.wait_until_idle()
    scenario.create_contention("ac")

    assert {host for name in "abc" for _, host in scenario.nodes[name].get_status().hot_keys} == {"b"}
    scenario.heal_and_check()
