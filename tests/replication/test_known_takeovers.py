"""Known bugs that keep every replica of a peer from taking over."""

import pytest

from dejima.transactions import Status
from tests.replication.test_schedules import Scenario


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restarted replica needs all in-sync ones")
def test_two_of_three_replicas_take_over_after_an_outage_of_all():
    scenario = Scenario()
    for replica in scenario.replica_set.replicas:
        replica.crash()

    scenario.primary.start()
    scenario.successor.start()
    scenario.run_for(30.0)

    assert scenario.submit_write().status is Status.COMMITTED
