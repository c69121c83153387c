"""A starting peer serves only what another machine has vouched for."""

import pytest

from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Heartbeat, Register, RegisterReply
from dejima.protocol.messages import Confirm, Decision, Vote
from dejima.verification.simulation.actions import IncrementCounter, UpdateItem
from dejima.verification.simulation.layout import PeerLayout
from dejima.verification.simulation.log import SimulatedLog
from dejima.verification.simulation.scheduler import ViolationError
from tests.protocol.scenarios import LayoutScenario

WITNESSES = ("w1", "w2", "w3")
PRIVATE_ITEM_ID = 10


def commit_write(scenario, origin, action):
    transaction = scenario.submit_transaction(origin, action)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    return transaction


def crash_nodes(scenario, *names):
    for name in names:
        scenario.nodes[name].crash()


def assert_never_ready(scenario, name):
    assert not scenario.cluster.scheduler.run_until(lambda: scenario.nodes[name].has_state("ready"), 5.0)


def test_witness_that_is_rolled_back_with_a_peer_does_not_vouch_for_it():
    scenario = LayoutScenario("ab")
    peer, witness = scenario.nodes["b"], scenario.nodes["w1"]
    backup, witness_log = peer.create_backup(), witness.log.copy_durable_state()
    crash_nodes(scenario, "w3")
    commit_write(scenario, "a", UpdateItem(0))
    crash_nodes(scenario, "a", "w2")
    peer.restore_database_and_log(backup)
    witness.restore_log(witness_log)
    for name in ("w1", "w3", "b"):
        scenario.nodes[name].start()
    assert_never_ready(scenario, "b")

    scenario.nodes["a"].start()
    assert_never_ready(scenario, "b")

    scenario.nodes["w2"].start()
    scenario.wait_until(lambda: peer.has_state("fenced"))


@pytest.mark.parametrize("crashed_nodes", [("a",), WITNESSES], ids=["by witnesses", "by a neighbor"])
def test_lost_private_write_is_detected_after_one_second(crashed_nodes):
    scenario = LayoutScenario("ab")
    peer = scenario.nodes["b"]
    backup = peer.create_backup()
    commit_write(scenario, "b", IncrementCounter())
    scenario.run_for(1.0)
    for name in ("a", *WITNESSES):
        scenario.restart_node(name)
    crash_nodes(scenario, *crashed_nodes)

    peer.restore_database_and_log(backup)
    peer.start()

    assert_never_ready(scenario, "b")
    assert peer.has_state("fenced")


def start_with_undetected_rollback(scenario):
    """Make b serve without a private write. Return the filter that keeps w3 from reporting that write."""
    peer = scenario.nodes["b"]
    backup = peer.create_backup()
    heartbeats = [scenario.hold_messages(Heartbeat, receiver=witness) for witness in ("w1", "w2")]
    commit_write(scenario, "b", IncrementCounter())
    scenario.run_for(1.0)
    peer.restore_database_and_log(backup)
    scenario.release_messages(*heartbeats, drop=True)
    late_requests = scenario.hold_messages(Register, receiver="w3")
    peer.start()
    scenario.wait_until(lambda: peer.has_state("ready"))
    scenario.run_for(1.0)
    return late_requests


def test_evidence_of_a_late_witness_fences_a_running_peer():
    scenario = LayoutScenario("ab")
    late_requests = start_with_undetected_rollback(scenario)

    scenario.release_messages(late_requests, drop=True)

    scenario.wait_until(lambda: scenario.nodes["b"].has_state("fenced"))


@pytest.fixture
def forked_scenario():
    """Peer b commits a private write after its rollback, and is then fenced."""
    scenario = LayoutScenario("ab:0")
    late_requests = start_with_undetected_rollback(scenario)
    commit_write(scenario, "b", UpdateItem(PRIVATE_ITEM_ID, addend=15))
    scenario.release_messages(late_requests, drop=True)
    scenario.wait_until(lambda: scenario.nodes["b"].has_state("fenced"))
    return scenario


def test_resynchronization_keeps_a_private_write_from_before_the_fence(forked_scenario):
    forked_scenario.nodes["b"].resynchronize()

    forked_scenario.heal_and_check()
    assert forked_scenario.get_values("b", PRIVATE_ITEM_ID) == [15]


def test_checker_reports_the_loss_of_a_private_write_from_before_the_fence(forked_scenario):
    peer = forked_scenario.nodes["b"]
    select_state = peer.database.select_state
    peer.database.select_state = lambda: [row for row in select_state() if row[1] != PRIVATE_ITEM_ID]
    peer.resynchronize()

    with pytest.raises(ViolationError, match="P1: the resynchronization of b changed the private row"):
        forked_scenario.heal_and_check()


def test_approval_from_a_lost_witness_disk_does_not_count():
    scenario = LayoutScenario("ab")
    second_request = scenario.hold_messages(Register, receiver="w2")
    scenario.hold_messages(Register, receiver="w3")
    scenario.restart_node("b")
    scenario.wait_for_message(RegisterReply, sender="w1", is_approved=True)
    scenario.hold_messages(Register, receiver="w1")
    scenario.nodes["w1"].restore_log(SimulatedLog())
    scenario.nodes["w1"].start()
    scenario.wait_until(lambda: not scenario.nodes["w1"].node.is_recovering)

    scenario.release_messages(second_request)
    scenario.run_for(1.0)

    assert scenario.nodes["b"].has_state("starting")


def test_hazard_37_neighbors_vouch_while_no_witness_can_recover():
    scenario = LayoutScenario("ab bc")
    commit_write(scenario, "a", UpdateItem(0))
    decisions = scenario.hold_messages(Decision, receiver="b")
    scenario.submit_transaction("a", UpdateItem(1))
    scenario.wait_until(lambda: scenario.get_values("ac", 1) == [1, 1])
    crash_nodes(scenario, *scenario.nodes)
    scenario.release_messages(decisions, drop=True)

    for name in ("a", "b", "c", "w1", "w2"):
        scenario.nodes[name].start()

    scenario.wait_until(lambda: scenario.nodes["b"].has_state("ready"))
    assert scenario.get_values("b", 1) == [1]
    commit_write(scenario, "c", UpdateItem(2))
    scenario.heal_and_check()


def test_peer_without_witnesses_starts_only_with_all_its_neighbors():
    scenario = LayoutScenario("ab bc")
    committed = commit_write(scenario, "b", UpdateItem(0))
    crash_nodes(scenario, "c", *WITNESSES)
    scenario.restart_node("b")
    assert scenario.repeat_transaction(committed) is Status.PENDING
    assert_never_ready(scenario, "b")

    scenario.nodes["c"].start()

    scenario.wait_until(lambda: scenario.nodes["b"].has_state("ready"))
    commit_write(scenario, "b", IncrementCounter())
    scenario.heal_and_check()


def test_peer_that_is_rolled_back_to_its_vote_does_not_serve_before_the_commit():
    scenario = LayoutScenario("ab")
    peer = scenario.nodes["b"]
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote)
    backup = peer.create_backup()
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    crash_nodes(scenario, *WITNESSES)
    scenario.restart_node("a")

    peer.restore_database_and_log(backup)
    peer.start()

    assert_never_ready(scenario, "b")
    scenario.heal_and_check()
    assert scenario.get_values("ab") == [1, 1]


def test_fenced_peer_says_that_a_keyed_request_did_not_run():
    scenario = LayoutScenario("ab")
    peer = scenario.nodes["b"]
    backup = peer.create_backup()
    transaction = commit_write(scenario, "b", UpdateItem(0))
    peer.restore_database_and_log(backup)
    peer.start()

    assert scenario.repeat_transaction(transaction) is Status.PENDING

    error = transaction.replies[-1][1].error
    assert error.code == "key_history_unknown"
    assert "b is fenced" in error.message and "did not run" in error.message


@pytest.mark.parametrize("is_concurrent", [False, True], ids=["alone", "batched"])
def test_resynchronized_origin_knows_the_keys_of_its_lost_writes(monkeypatch, is_concurrent):
    monkeypatch.setattr("dejima.protocol.transactions.digest_store.BLOCK_DIGEST_COUNT", 4)
    monkeypatch.setattr("dejima.protocol.transactions.digest_store.REPLY_BLOCK_COUNT", 2)
    scenario = LayoutScenario("ab bc", PeerLayout(delegates=True))
    origin = scenario.nodes["a"]
    backup = origin.create_backup()
    if is_concurrent:
        scenario.create_contention("ac")
    transactions = []
    for index in range(23):
        transactions.append(scenario.submit_transaction("a", UpdateItem(index % 2)))
        if not is_concurrent:
            scenario.wait_until_idle()
    scenario.wait_until_idle()
    assert bool(scenario.get_counter("delegated_writes")) is is_concurrent
    expected_rows = scenario.select_rows("b", "SELECT id, value FROM item")
    scenario.restart_node("b")
    origin.restore_database_and_log(backup)
    origin.resynchronize()
    scenario.wait_until_idle()
    scenario.restart_node("a")

    assert {scenario.repeat_transaction(transaction) for transaction in transactions} == {Status.COMMITTED}

    assert scenario.select_rows("a", "SELECT id, value FROM item") == expected_rows
    assert transactions[0].replies[-1][1].results == []


def test_messages_reveal_no_count_of_private_writes():
    def observe_positions(private_write_count):
        scenario = LayoutScenario("ab")
        end_time = scenario.cluster.scheduler.now + 3.0
        for _ in range(private_write_count):
            commit_write(scenario, "b", IncrementCounter())
            scenario.run_for(0.5)
        commit_write(scenario, "a", UpdateItem(0))
        scenario.run_for(end_time - scenario.cluster.scheduler.now)
        return [message.position for message in scenario.list_messages((Heartbeat, Confirm), receiver="a")]

    idle_positions, busy_positions = observe_positions(0), observe_positions(4)

    assert list(map(len, idle_positions)) == list(map(len, busy_positions))
    assert len({position[-8:] for position in idle_positions}) == len(idle_positions) > 5
