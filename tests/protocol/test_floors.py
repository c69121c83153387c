"""How long a commit waits for the timestamp order behind a slow attempt, in virtual time."""

import pytest

from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept
from dejima.protocol.messages import Decision, Delta, Floor, FloorRequest, Vote
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import LayoutScenario

ONE_WAY_SECONDS = 0.0025


@pytest.fixture
def scenario():
    """The writes of a reach b and d. Those of c reach b, and share no row with them."""
    scenario = LayoutScenario("ab:0 ad:0 bc:1")
    scenario.cluster.network.conditions = Conditions(ONE_WAY_SECONDS, ONE_WAY_SECONDS, is_ordered=True)
    for _ in range(8):
        scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(0)))
    scenario.wait_until_idle()
    return scenario


def time_unrelated_write(scenario):
    start_time = scenario.cluster.scheduler.now
    assert scenario.wait_for_status(scenario.submit_transaction("c", UpdateItem(10))) is Status.COMMITTED
    return scenario.cluster.scheduler.now - start_time


def start_writes(scenario, count):
    for item_id in range(count):
        scenario.submit_transaction("a", UpdateItem(item_id))
        scenario.run_for(0.001)


def pause_coordinator(scenario, is_proposed=False):
    """Return the write of a, for which b has voted."""
    scenario.wait_until_idle()
    write = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Accept if is_proposed else Vote)
    scenario.nodes["a"].pause()
    return write


def test_busy_participant_gets_floors_without_a_request(scenario):
    start_writes(scenario, 3)
    scenario.hold_messages(Decision, receiver="b")  # They keep b busy.
    scenario.wait_for_message(Decision, receiver="b")
    votes = scenario.hold_messages(Vote, sender="d")
    scenario.submit_transaction("a", UpdateItem(3))
    scenario.run_for(0.06)

    number = scenario.list_messages(Delta, receiver="b")[-1].header.number
    floors = [each.timestamp for each in scenario.list_messages(Floor, receiver="b", number=number)]
    assert not scenario.list_messages(FloorRequest, number=number)
    assert 2 <= len(floors) <= 6
    scenario.release_messages(votes)
    scenario.heal_and_check()
    assert scenario.list_messages(Decision, receiver="b", number=number)[0].timestamp >= max(floors)


def test_idle_participant_gets_no_floor(scenario):
    scenario.hold_messages(Vote, sender="d")
    start_writes(scenario, 1)
    scenario.run_for(0.06)

    assert not scenario.list_messages(Floor)
    scenario.heal_and_check()


def test_attempt_with_a_late_vote_follows_one_that_began_later(scenario):
    votes = scenario.hold_messages(Vote, sender="d")
    start_writes(scenario, 1)
    later = scenario.submit_transaction("c", UpdateItem(10))
    scenario.wait_for_message(Accept, sender="c")
    scenario.release_messages(votes)
    scenario.wait_for_message(Accept, sender="a")

    timestamps = [scenario.list_messages(Accept, sender=name)[0].record.timestamp for name in "ca"]
    assert timestamps == sorted(timestamps)
    assert scenario.wait_for_status(later) is Status.COMMITTED
    scenario.heal_and_check()


@pytest.mark.parametrize("is_proposed", [False, True])
def test_paused_coordinator_delays_an_unrelated_commit_by_under_40_ms(scenario, is_proposed):
    usual_seconds = time_unrelated_write(scenario)
    write = pause_coordinator(scenario, is_proposed)

    assert time_unrelated_write(scenario) < usual_seconds + 0.04
    assert scenario.get_counter("early_seals") == 1
    scenario.nodes["a"].resume()
    assert scenario.wait_for_status(write) is Status.COMMITTED
    assert scenario.get_counter("sealed_attempts") + scenario.get_counter("aborted_attempts") == (
        not is_proposed
    )
    scenario.heal_and_check()


def test_coordinator_that_keeps_stalling_repeats_one_attempt_per_second(scenario):
    start_time = scenario.cluster.scheduler.now
    for _ in range(20):
        write = scenario.submit_transaction("a", UpdateItem(0))
        scenario.run_for(0.004)
        scenario.nodes["a"].pause()
        scenario.submit_transaction("c", UpdateItem(10))
        scenario.run_for(0.07)
        scenario.nodes["a"].resume()
        assert scenario.wait_for_status(write) is Status.COMMITTED

    assert 2 <= scenario.get_counter("early_seals") <= 2 + scenario.cluster.scheduler.now - start_time
    scenario.heal_and_check()


def test_coordinator_that_answers_is_not_sealed(scenario):
    accepts = scenario.hold_messages(Accept, sender="a")
    start_writes(scenario, 1)
    scenario.wait_for_message(Accept, sender="a")
    scenario.submit_transaction("c", UpdateItem(10))
    scenario.run_for(0.09)

    assert scenario.list_messages(FloorRequest, sender="b")
    assert scenario.get_counter("seals") == 0
    scenario.release_messages(accepts)
    scenario.heal_and_check()
