"""Known bugs that take a crash or a lost disk, as scripted schedules on the simulator."""

import pytest

from dejima.model.transactions import Status
from dejima.protocol.consensus.witness_messages import Accept, Promise, Register
from dejima.protocol.messages import Decision
from dejima.verification.simulation.actions import IncrementCounter, UpdateItem
from tests.protocol.scenarios import LayoutScenario
from tests.protocol.test_disk_loss import deliver_lost_vote
from tests.protocol.test_startup_validator import WITNESSES, commit_write, crash_nodes
from tests.protocol.test_voided_votes import lose_vote

RECOVERY_SECONDS = 30.0


def restart_witness_during_a_decision():
    """Return a scenario in which another witness is down."""
    scenario = LayoutScenario("ab")
    crash_nodes(scenario, "w3")
    accepts = scenario.hold_messages(Accept)
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_for_message(Accept)
    scenario.restart_node("w1")
    scenario.release_messages(accepts, drop=True)
    return scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the witness may have accepted the record")
def test_lost_vote_that_one_witness_accepted_does_not_commit_after_another_loses_its_disk():
    scenario = LayoutScenario("ab")

    deliver_lost_vote(scenario, is_accepted_first=True)
    scenario.run_for(RECOVERY_SECONDS)

    assert scenario.get_values("a") == scenario.get_values("b")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a neighbor cannot void a vote")
def test_lost_vote_does_not_commit_after_the_neighbors_have_vouched_for_its_peer():
    scenario = LayoutScenario("ab")
    scenario.hold_messages(Register, sender="b")
    ballots = scenario.hold_messages((Accept, Promise))
    _, old_vote = lose_vote(scenario)
    scenario.release_messages(old_vote)
    scenario.run_for(3.0)

    scenario.release_messages(ballots)
    scenario.run_for(5.0)

    assert not scenario.nodes["b"].has_state("ready") or scenario.get_values("a") == scenario.get_values("b")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted witness needs both others")
def test_majority_decides_an_attempt_after_a_witness_restarts_while_another_is_down():
    scenario = restart_witness_during_a_decision()
    scenario.run_for(RECOVERY_SECONDS)

    assert not scenario.has_undecided_attempts("ab")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a neighbor does not supply the decision")
def test_peer_starts_without_the_coordinator_and_one_witness_after_all_nodes_restart():
    scenario = LayoutScenario("ab bc")
    decisions = scenario.hold_messages(Decision, receiver="c")
    scenario.submit_transaction("a", UpdateItem(0))
    scenario.wait_until(lambda: scenario.get_values("ab") == [1, 1])
    crash_nodes(scenario, *scenario.nodes)
    scenario.release_messages(decisions, drop=True)

    for name in ("b", "c", "w1", "w2"):
        scenario.nodes[name].start()
    scenario.run_for(RECOVERY_SECONDS)

    assert (scenario.nodes["c"].get_status().state, scenario.get_values("c")) == ("ready", [1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no other machine vouches for the peer")
def test_isolated_peer_commits_a_local_write_after_a_restart():
    scenario = LayoutScenario("ab")
    crash_nodes(scenario, "a", *WITNESSES)
    commit_write(scenario, "b", IncrementCounter())

    scenario.restart_node("b")
    scenario.run_for(RECOVERY_SECONDS)

    assert scenario.wait_for_status(scenario.submit_transaction("b", IncrementCounter())) is Status.COMMITTED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing blocks direct reads before the replay")
def test_direct_read_has_an_acknowledged_write_while_a_peer_with_an_old_database_is_down():
    scenario = LayoutScenario("ab")
    backup = scenario.nodes["b"].create_backup()
    commit_write(scenario, "a", UpdateItem(0))

    scenario.nodes["b"].restore_database(backup)

    assert scenario.get_values("ab") == [1, 1]
