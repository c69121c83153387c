"""A trace charges each wait to its phase, and names the member that replied last. Times are virtual."""

import pytest

from dejima.config.model import Settings
from dejima.engine.jobs import RunTrials
from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Promise
from dejima.protocol.messages import Confirm, Decision, Floor, Vote
from dejima.verification.simulation.actions import UpdateItem
from tests.protocol.scenarios import LayoutScenario

DELAY_SECONDS = 0.03
DELAY = pytest.approx(DELAY_SECONDS, abs=0.008)


@pytest.fixture
def scenario(monkeypatch):
    """Items 0 to 3 reach a, b and c."""
    monkeypatch.setattr("dejima.protocol.tracing.SAMPLING_INTERVAL", 1)
    scenario = LayoutScenario("ab:0 bc:0")
    for peer in "abc":
        scenario.nodes[peer].get_node().get_timings().clear()
    return scenario


def sum_seconds(scenario, peer, group):
    histograms = scenario.nodes[peer].get_node().get_timings()[group]
    return {
        name: sum(microseconds * count for microseconds, count in histogram.items()) / 1e6
        for name, histogram in histograms.items()
    }


def write_with_held_message(scenario, message_type, **criteria):
    held = scenario.hold_messages(message_type, **criteria)
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(message_type, **criteria)
    scenario.run_for(DELAY_SECONDS)
    scenario.release_messages(held)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED


def test_late_vote_is_charged_to_its_member_and_the_phases_add_up(scenario):
    write_with_held_message(scenario, Vote, sender="c")

    assert sum_seconds(scenario, "a", "last_vote") == {"c": DELAY}
    phases = sum_seconds(scenario, "a", "coordinator")
    assert phases["members"] == DELAY
    assert phases.keys() >= {"vote_sync", "witnesses", "commit_sync"}
    assert phases.pop("total") == pytest.approx(sum(phases.values()), rel=0.07)
    assert sum_seconds(scenario, "b", "last_vote") == {}


def test_late_confirmation_is_charged_to_its_member(scenario):
    write_with_held_message(scenario, Confirm, sender="b")
    assert sum_seconds(scenario, "a", "last_confirmation") == {"b": DELAY}


def test_slow_trial_is_charged_at_its_own_member(scenario):
    deliveries = scenario.hold_results("b", RunTrials, 1)
    transaction = scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_until(lambda: deliveries)
    scenario.run_for(DELAY_SECONDS)
    deliveries[0]()
    assert scenario.wait_for_status(transaction) is Status.COMMITTED

    assert sum_seconds(scenario, "b", "participant")["trial"] == DELAY
    assert sum_seconds(scenario, "c", "participant").get("trial", 0) < DELAY_SECONDS / 2


@pytest.mark.parametrize(("item_id", "phase"), [(1, "order"), (0, "locks")])
def test_wait_for_an_undecided_attempt_is_charged_to_its_cause(monkeypatch, item_id, phase):
    monkeypatch.setattr("dejima.protocol.tracing.SAMPLING_INTERVAL", 1)
    scenario = LayoutScenario("ab:0 bc:0", settings=Settings(pipelining=False, contention_queues=False))
    held = [scenario.hold_messages(each, sender="a") for each in (Decision, Floor)]
    held.append(scenario.hold_messages(Promise))  # A seal would obtain the held decision.
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Decision, sender="a")
    transaction = scenario.submit_transaction("c", UpdateItem(item_id))
    scenario.run_for(DELAY_SECONDS)
    scenario.release_messages(*held)
    assert scenario.wait_for_status(transaction) is Status.COMMITTED

    assert sum_seconds(scenario, "c", "coordinator")[phase] == DELAY
