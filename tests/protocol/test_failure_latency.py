"""How long a silent node delays others, in virtual time."""

import pytest

from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept
from dejima.protocol.messages import Pong, Vote, VoteType, Wound
from dejima.verification.simulation.actions import AnnotateItem, UpdateItem
from dejima.verification.simulation.layout import PeerLayout
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import LayoutScenario


def isolate_node(scenario, name):
    scenario.hold_messages(sender=name)
    scenario.hold_messages(receiver=name)


@pytest.mark.parametrize("delegates", [False, True])
@pytest.mark.parametrize("silent_peer", "ade")
def test_writes_to_a_hot_row_of_a_silent_member_are_refused_within_a_second(silent_peer, delegates):
    scenario = LayoutScenario("ad bd cd de ef fg fh fi", PeerLayout(delegates=delegates))
    scenario.create_contention("abcghi")
    scenario.cluster.network.conditions = Conditions(0.0025, 0.003, is_ordered=True)
    scheduler, start_times, end_times = scenario.cluster.scheduler, {}, {}
    scenario.clients.reply_listeners.append(lambda entry: end_times.setdefault(entry, scheduler.now))
    for index, origin in enumerate("bcghi" * 160):
        if index == 200:
            isolate_node(scenario, silent_peer)
        transaction = scenario.submit_transaction(origin, UpdateItem(0))
        if index >= 200:
            start_times[transaction] = scheduler.now
        scenario.run_for(0.002)

    statuses = {scenario.wait_for_status(transaction) for transaction in start_times}
    latencies = [end_times[transaction] - start_time for transaction, start_time in start_times.items()]
    assert statuses == {Status.UNAVAILABLE}
    assert max(latencies) < 1.0
    assert max(latencies[-100:]) < 0.2
    scenario.heal_and_check()


def test_silent_coordinator_stalls_unrelated_commits_for_under_150_ms():
    scenario = LayoutScenario("ab:0 bc:01")
    scenario.cluster.network.conditions = Conditions(0.0025, 0.003, is_ordered=True)
    scenario.hold_messages(Accept, sender="a")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Accept)
    isolate_node(scenario, "a")
    start_time = scenario.cluster.scheduler.now

    assert scenario.wait_for_status(scenario.submit_transaction("b", UpdateItem(10))) is Status.COMMITTED
    assert scenario.cluster.scheduler.now - start_time < 0.15
    scenario.heal_and_check()


@pytest.mark.parametrize(
    ("pause_seconds", "expected_status"), [(0.1, Status.COMMITTED), (1.0, Status.UNAVAILABLE)]
)
def test_write_that_needs_a_silent_member_yields_its_locks_within_250_ms(pause_seconds, expected_status):
    scenario = LayoutScenario("ab bc")
    scenario.cluster.network.conditions = Conditions(0.0025, 0.003, is_ordered=True)
    scenario.nodes["c"].pause()
    start_time = scenario.cluster.scheduler.now
    holder = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Vote, sender="b")

    assert scenario.wait_for_status(scenario.submit_transaction("b", AnnotateItem(0))) is Status.COMMITTED
    assert scenario.get_counter("lock_waits") == 1
    assert scenario.cluster.scheduler.now - start_time < 0.25
    scenario.run_for(pause_seconds)
    scenario.nodes["c"].resume()
    assert scenario.wait_for_status(holder) is expected_status
    scenario.heal_and_check()


def test_earlier_aborts_do_not_delay_the_retry_after_a_lost_vote():
    scenario = LayoutScenario("ab")
    votes = scenario.hold_messages(Vote, vote_type=VoteType.YES)
    pongs = scenario.hold_messages(Pong, sender="a")  # So b seals each attempt.
    transaction = scenario.submit_transaction("a", UpdateItem(0), timeout_seconds=60.0)
    scenario.wait_until(lambda: scenario.get_counter("aborted_attempts") >= 8)
    scenario.release_messages(pongs)
    scenario.run_for(0.2)
    scenario.release_messages(votes, drop=True)

    scenario.wait_until(lambda: transaction.status is Status.COMMITTED, timeout=2.0)
    scenario.heal_and_check()


def test_queue_discards_a_backlog_of_revoked_writes_in_a_few_turns():
    scenario = LayoutScenario("ab bc cd de", PeerLayout(delegates=True))
    scenario.create_contention("bd")
    scenario.cluster.network.conditions = Conditions(0.0025, 0.003, is_ordered=True)
    scenario.nodes["c"].pause()
    revoked = [scenario.submit_transaction(origin, UpdateItem(0)) for origin in "bd" * 200]
    assert {scenario.wait_for_status(transaction) for transaction in revoked} == {Status.UNAVAILABLE}
    scenario.nodes["c"].resume()
    scenario.run_for(0.1)

    assert scenario.wait_for_status(scenario.submit_transaction("b", UpdateItem(0))) is Status.COMMITTED
    assert scenario.nodes["c"].get_status().counters["turns"] < 20
    scenario.heal_and_check()


def test_hot_row_gets_a_queue_although_each_write_times_out_soon_after_taking_its_lock():
    scenario = LayoutScenario("ab bc cd")
    scenario.cluster.network.conditions = Conditions(0.02, 0.021, is_ordered=True)
    for index in range(400):
        timeout_seconds = min(0.04 + index * 0.002, 0.6)  # Deadlines are closer than a commit takes.
        transaction = scenario.submit_transaction("a", UpdateItem(0), timeout_seconds=timeout_seconds)
        scenario.run_for(0.005)

    assert scenario.nodes["a"].get_status().counters.get("turns", 0) > 0
    assert scenario.wait_for_status(transaction) is Status.COMMITTED
    scenario.heal_and_check()


def test_revoked_writes_that_passed_their_probes_are_discarded_in_a_few_turns(monkeypatch):
    monkeypatch.setattr("dejima.protocol.contention.turn_queue.MAX_BATCH_SIZE", 32)
    scenario = LayoutScenario("ab bc cd de", PeerLayout(delegates=True), e=PeerLayout(reject_modulus=2))
    scenario.create_contention("bd")
    scenario.cluster.network.conditions = Conditions(0.0025, 0.003, is_ordered=True)
    host = scenario.nodes["c"]
    turn_count = host.get_status().counters["turns"]
    for addend in ([1] + [2] * 32) * 2:
        scenario.submit_transaction("b", UpdateItem(0, addend))
    # The probes of the second turn pass. The third turn aborts, and puts new probes in front of them.
    scenario.wait_until(lambda: host.get_status().counters["turns"] == turn_count + 4)
    host.pause()
    scenario.run_for(2.0)
    host.resume()
    scenario.run_for(2.0)

    assert host.get_status().counters["turns"] < turn_count + 10
    scenario.heal_and_check()


def test_batches_that_would_hold_a_distant_rejection_run_as_probes_first():
    scenario = LayoutScenario("ab bc cd de", e=PeerLayout(reject_modulus=2))
    scenario.create_contention("ab")
    scenario.cluster.network.conditions = Conditions(0.01, 0.011, is_ordered=True)
    abort_counts = []
    for _ in range(2):
        for addend in ([1] + [2] * 9) * 30:
            scenario.submit_transaction("a", UpdateItem(0, addend))
            scenario.run_for(0.002)
        abort_counts.append(scenario.get_counter("aborted_attempts"))

    assert abort_counts[1] == abort_counts[0]
    scenario.heal_and_check()


def test_silent_member_is_reported_until_it_answers():
    scenario = LayoutScenario("ab")
    scenario.nodes["b"].pause()
    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.UNAVAILABLE
    scenario.run_for(60.0)
    assert scenario.nodes["a"].get_status().unreachable_nodes == ["b"]

    scenario.restart_node("b")
    scenario.run_for(1.0)
    assert scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0))) is Status.COMMITTED
    scenario.run_for(0.1)
    assert scenario.nodes["a"].get_status().unreachable_nodes == []


def test_wounded_attempt_keeps_the_base_vote_deadline():
    scenario = LayoutScenario("ab")
    scenario.hold_messages(Vote)
    scenario.submit_transaction("a", UpdateItem(0), timeout_seconds=60.0)
    scenario.wait_until(lambda: scenario.get_counter("vote_timeouts") == 3)
    scenario.run_for(0.05)
    wound = Wound(scenario.list_messages(Vote)[-1].number)
    scenario.cluster.network.send_message("b", "a", wound)

    scenario.wait_until(lambda: scenario.get_counter("vote_timeouts") == 4, timeout=1.5)
