"""A session that changes the schema excludes all other transactions of its peer."""

from dejima.engine.interface import Step
from dejima.model.changes import EXCLUSIVE
from dejima.model.transactions import Status
from dejima.protocol.messages import Delta
from dejima.protocol.sequencer.locks import PEER_LOCK
from dejima.verification.simulation.actions import UpdateItem
from tests.protocol.scenarios import LayoutScenario


def test_holder_does_not_queue_behind_an_older_write_that_waits_for_it():
    scenario = LayoutScenario("ab")
    process, outcomes = scenario.nodes["a"], []
    deltas = scenario.hold_messages(Delta)
    older_write = scenario.submit_transaction("b", UpdateItem(0))
    scenario.run_for(0.01)
    session_id = process.node.begin_session(process.now, outcomes.append)

    def acquire_locks(locks):
        return process.node.acquire_statement_locks(session_id, locks, None, outcomes.append, process.now)

    assert acquire_locks({PEER_LOCK: EXCLUSIVE})
    scenario.release_messages(deltas)
    scenario.wait_until(lambda: process.get_status().lock_waits)

    trial = process.database.storage.adapter.run_trial([Step(statements=[UpdateItem(0).build_statement(0)])])
    assert acquire_locks(trial.locks)

    scenario.run_for(0.1)
    assert outcomes == [] and scenario.get_values("ab") == [0, 0]
    process.call_node(lambda peer, now: peer.close_session(session_id, now))
    assert scenario.wait_for_status(older_write) is Status.COMMITTED
    scenario.heal_and_check()
