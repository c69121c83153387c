"""The vote deadline of an attempt that waits behind older transactions at another member."""

from dejima.config.model import Settings
from dejima.model.transactions import Status
from dejima.verification.simulation.network import Conditions
from tests.protocol.scenarios import SqlAction
from tests.protocol.test_split_rows import create_scenario


def test_advancing_lock_queue_extends_the_vote_deadline():
    settings = Settings(coalescing=False, contention_queues=False, pipelining=False)
    scenario = create_scenario("abc", "xy", [(("a", "b"), "x"), (("b", "c"), "y")], "a", 0, {}, settings)
    cluster = scenario.cluster
    cluster.network.conditions = Conditions(0.01, 0.01, is_ordered=True)
    for _ in range(40):
        scenario.submit_transaction("b", SqlAction("UPDATE cell SET y = y + 1 WHERE id = 1"))
    cluster.scheduler.run_for(0.3)
    start_time = cluster.scheduler.now
    waiting = scenario.submit_transaction("a", SqlAction("UPDATE cell SET x = 1 WHERE id = 1"))
    assert scenario.wait_for_status(waiting) is Status.COMMITTED
    assert cluster.scheduler.now - start_time > 1.2
    assert cluster.peers["a"].sum_counters()["vote_timeouts"] == 0
