"""No vote deadline expires in a queue of ordered claims that advances without a fault."""

import pytest

from dejima.config.model import Settings, Share
from dejima.model.transactions import Status
from dejima.verification.simulation.network import Conditions
from dejima.verification.simulation.progress import check_no_timeouts
from tests.protocol.claim_runs import run_claim_seed
from tests.protocol.scenarios import SqlAction, create_rule_scenario
from tests.protocol.test_ordered_claims import ALL_RIDES, CLAIM, RIDES, VEHICLES


@pytest.mark.parametrize("has_queues", [True, False])
def test_backlog_at_a_slow_dispatcher_needs_no_vote_timeout(has_queues):
    views = {name: f"{ALL_RIDES} WHERE value = {index}" for index, name in enumerate("abc")}
    scenario = create_rule_scenario(
        Settings(coalescing=False, contention_queues=has_queues),
        options={"write_trace": None},
        d=(RIDES + VEHICLES, *(Share(name, "entry", view, CLAIM) for name, view in views.items())),
        **{name: (RIDES, Share(name, "entry", view)) for name, view in views.items()},
    )
    scenario.cluster.network.conditions = Conditions(0.001, 0.001, is_ordered=True)
    scenario.nodes["d"].draw_job_delay = lambda job: 0.18
    for index in range(70):
        action = SqlAction(f"INSERT INTO ride VALUES ({index}, {index % 3})")
        scenario.submit_transaction("abc"[index % 3], action, timeout_seconds=30)
    scenario.wait_until_idle()

    assert {each.status for each in scenario.clients.transactions.values()} == {Status.COMMITTED}
    check_no_timeouts(scenario.cluster, scenario.clients)


def test_claim_behind_other_waiting_claims_needs_no_vote_timeout():
    assert run_claim_seed(238)["committed_attempts"] > 0
