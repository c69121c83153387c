"""Known bugs that keep every replica of a peer from taking over."""

from contextlib import closing

import pytest

from dejima.model.transactions import Status
from tests.replication.test_provisional_primary import list_witnesses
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


@pytest.mark.parametrize(
    "is_witness_outdated",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="only a primary updates a running witness"
            ),
        ),
    ],
)
def test_replicas_agree_if_all_restart_together_with_a_witness(is_witness_outdated):
    with closing(Scenario()) as scenario:
        replicas = scenario.replica_set.replicas
        restarted_witness, running_witness, absent_witness = list_witnesses(
            scenario.cluster, scenario.replica_set.name
        )
        if is_witness_outdated:
            for replica in replicas:
                scenario.isolate_replica(replica, 6.5, [running_witness.name])
        scenario.other.crash()
        scenario.run_for(2.0)
        scenario.other.start()
        scenario.run_for(4.0)

        for process in (absent_witness, restarted_witness, *replicas):
            process.crash()
        scenario.run_for(1.0)
        for process in (restarted_witness, *replicas):
            process.start()
        scenario.run_for(60.0)

        assert scenario.submit_write().status is Status.COMMITTED
