"""Idempotency keys whose write, or whose lookup, takes long."""

import pytest

from dejima.config.model import Retention, Settings
from dejima.engine.jobs import LookUpResults
from dejima.model.transactions import Status
from dejima.protocol.messages import Confirm
from dejima.verification.simulation.actions import UpdateItem
from tests.protocol.scenarios import LayoutScenario

RETENTION_SECONDS = 10


def expire_results(scenario):
    process = scenario.nodes["a"]
    adapter = process.database.storage.adapter
    while adapter.expire_rows(process.now, Retention(*[RETENTION_SECONDS] * 3)):
        pass


def write_checkpoint(scenario):
    process = scenario.nodes["a"]
    process.call_node(lambda peer, _: process.log.append_checkpoint(peer.create_checkpoint()))
    scenario.wait_for_status(scenario.submit_transaction("a", UpdateItem(10, addend=1)))


@pytest.mark.parametrize("restart_count", [0, 1, 2])
@pytest.mark.parametrize("repeats_while_pending", [False, True])
def test_key_lasts_for_the_retention_after_a_long_pending_write(restart_count, repeats_while_pending):
    scenario = LayoutScenario("ab", settings=Settings(idempotency_retention_seconds=RETENTION_SECONDS))
    confirmations = scenario.hold_messages(Confirm)
    transaction = scenario.submit_transaction("a", UpdateItem(0, addend=1), timeout_seconds=0.5)
    assert scenario.wait_for_status(transaction) is Status.PENDING
    [value] = scenario.get_values("a")
    scenario.run_for(RETENTION_SECONDS + 1)
    expire_results(scenario)
    for _ in range(restart_count):
        write_checkpoint(scenario)
        scenario.restart_node("a")
        scenario.wait_until(lambda: scenario.nodes["a"].has_state("ready"))
        expire_results(scenario)
    if repeats_while_pending:
        assert scenario.repeat_transaction(transaction) is Status.PENDING

    scenario.release_messages(confirmations)
    scenario.run_for(RETENTION_SECONDS - 1)
    expire_results(scenario)

    assert scenario.repeat_transaction(transaction) is Status.COMMITTED
    assert scenario.get_values("ab") == [value, value]
    scenario.heal_and_check()
    scenario.run_for(RETENTION_SECONDS + 1)
    expire_results(scenario)
    assert scenario.nodes["a"].database.get_result(transaction.idempotency_key) is None


def test_request_whose_lookup_hangs_is_answered_and_never_runs():
    scenario = LayoutScenario("ab")
    values, deliveries = scenario.get_values("ab"), scenario.hold_results("a", LookUpResults, 1)
    transaction = scenario.submit_transaction("a", UpdateItem(0, addend=1), timeout_seconds=2.0)

    scenario.run_for(2.5)

    assert [reply.outcome.error.code for reply in transaction.replies] == ["key_history_unknown"]
    deliveries[0]()
    scenario.run_for(1.0)
    assert scenario.get_values("ab") == values
    assert scenario.repeat_transaction(transaction) is Status.COMMITTED
    scenario.heal_and_check()
