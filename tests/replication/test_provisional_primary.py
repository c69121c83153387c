"""All replicas restart while one witness is down, so that the other witnesses cannot recover."""

from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from dejima.model.transactions import Status
from dejima.replication.messages import Inspect
from dejima.verification.simulation.standbys.faults import ReplicaFaults
from dejima.verification.simulation.standbys.run import StandbyRun
from tests.replication.test_schedules import Scenario, run_schedule
from tests.support.clusters import wait_until
from tests.support.replicas import INCREMENT, create_replicated_alliance, find_primary, wait_until_in_sync

ELECTION_SECONDS = 8.0


def list_witnesses(cluster, peer):
    alliance = cluster.alliance
    return [cluster.witnesses[name] for name in alliance.witness_sets[alliance.peers[peer]]]


def restart_without_witness(scenario, *absent_replicas):
    witnesses = list_witnesses(scenario.cluster, scenario.replica_set.name)
    for process in (*witnesses, *scenario.replica_set.replicas):
        process.crash()
    for process in (*witnesses[:-1], *scenario.replica_set.replicas):
        if process not in absent_replicas:
            process.start()
    scenario.run_for(ELECTION_SECONDS)


def list_primaries(scenario):
    return [replica for replica in scenario.replica_set.replicas if replica.primary]


def test_replicas_agree_on_a_primary_after_each_restart():
    def inject_faults(scenario):
        for _ in range(2):
            restart_without_witness(scenario)
            assert scenario.submit_write().status is Status.COMMITTED
        scenario.other.crash()
        scenario.other.start()
        scenario.run_for(ELECTION_SECONDS)
        assert scenario.submit_write().status is Status.COMMITTED

    run_schedule(inject_faults)


def test_replica_with_an_old_disk_is_not_the_provisional_primary():
    def inject_faults(scenario):
        restore_disk = scenario.save_disk(scenario.primary)
        assert scenario.submit_write().status is Status.COMMITTED
        restore_disk()
        restart_without_witness(scenario)
        assert list_primaries(scenario) == [scenario.successor]
        assert scenario.submit_write().status is Status.COMMITTED

    run_schedule(inject_faults)


@pytest.mark.parametrize("replica_name", ["primary", "other"])
def test_replicas_agree_although_a_restarted_witness_missed_the_last_change(replica_name):
    def inject_faults(scenario):
        list_witnesses(scenario.cluster, scenario.replica_set.name)[0].crash()
        (replica := getattr(scenario, replica_name)).crash()
        scenario.run_for(2.0)
        replica.start()
        scenario.run_for(3.0)
        assert scenario.submit_write().status is Status.COMMITTED
        restart_without_witness(scenario)
        assert list_primaries(scenario)
        assert scenario.submit_write().status is Status.COMMITTED

    run_schedule(inject_faults)


@pytest.mark.parametrize(
    ("replica_name", "is_idle"),
    [
        ("primary", False),
        ("primary", True),
        ("other", False),
        ("other", True),
    ],
)
def test_replicas_agree_although_a_running_witness_missed_the_last_change(replica_name, is_idle):
    def inject_faults(scenario):
        running_witness = list_witnesses(scenario.cluster, scenario.replica_set.name)[1]
        for replica in scenario.replica_set.replicas:
            scenario.isolate_replica(replica, 5.0, [running_witness.name])
        (replica := getattr(scenario, replica_name)).crash()
        scenario.run_for(2.0)
        replica.start()
        scenario.run_for(4.0)
        assert scenario.submit_write().status is Status.COMMITTED
        restart_standby_and_witness(scenario)
        if not is_idle:
            scenario.submit_write()
        scenario.run_for(2 * ELECTION_SECONDS)
        assert scenario.submit_write().status is Status.COMMITTED

    run_schedule(inject_faults)


def test_provisional_primary_needs_every_replica():
    def inject_faults(scenario):
        restart_without_witness(scenario, scenario.other)
        assert not list_primaries(scenario)
        scenario.other.start()
        scenario.run_for(ELECTION_SECONDS)
        assert scenario.submit_write().status is Status.COMMITTED
        scenario.other.crash()
        assert scenario.submit_write(3.0).status is not Status.COMMITTED

    run_schedule(inject_faults)


def restart_standby_and_witness(scenario):
    restarted_witness, *_, absent_witness = witnesses = list_witnesses(
        scenario.cluster, scenario.replica_set.name
    )
    assert len(witnesses) == 3
    for process in (absent_witness, restarted_witness, scenario.other):
        process.crash()
    scenario.run_for(1.0)
    for process in (restarted_witness, scenario.other):
        process.start()


def test_primary_serves_again_after_a_standby_restarts_together_with_a_witness():
    def inject_faults(scenario):
        restart_standby_and_witness(scenario)
        scenario.run_for(2 * ELECTION_SECONDS)
        assert scenario.submit_write().status is Status.COMMITTED

    run_schedule(inject_faults)


def test_primary_keeps_its_role_if_no_provisional_election_could_follow():
    with closing(Scenario()) as scenario:
        primary = scenario.primary.primary
        restart_standby_and_witness(scenario)
        scenario.successor.crash()
        scenario.run_for(2 * ELECTION_SECONDS)
        assert scenario.primary.primary is primary


def test_returned_witness_lets_the_primary_drop_a_standby():
    with closing(Scenario()) as scenario:
        restart_without_witness(scenario)
        assert list_primaries(scenario)
        scenario.cluster.start_processes()
        scenario.wait_until_healthy()
        scenario.other.crash()
        assert scenario.submit_write(3.0).status is Status.COMMITTED


@pytest.mark.parametrize(("epoch", "is_replaced"), [(0, False), (1, True)])
def test_log_comparison_of_an_ordinary_candidate_ends_the_grant(epoch, is_replaced):
    """Its epoch is below the provisional one. Epoch 0 is the inquiry of a provisional candidate."""
    with closing(Scenario()) as scenario:
        restart_without_witness(scenario)
        primary, server, connection = scenario.primary.primary, scenario.other.server, Mock()
        assert primary.is_provisional
        server.handle_established(connection)

        server.handle_frame(connection, msgpack.encode(Inspect(epoch)))
        scenario.run_for(1.0)

        assert (scenario.primary.primary is not primary) == is_replaced


class WitnessOutageRun(StandbyRun):
    """Injects the replicas' random faults after two restarts that leave the witnesses unable to recover."""

    def _run_traffic(self):
        cluster, replica_set = self.cluster, self.replica_sets[0]
        faults = ReplicaFaults(cluster, replica_set)
        faults.is_active = False
        cluster.start_processes()
        self.wait_until_healthy()
        faults.is_active = True
        witnesses = list_witnesses(cluster, replica_set.name)
        running_witnesses = witnesses[: len(witnesses) // 2 + 1]
        for _ in range(2):
            self.workload.schedule_traffic(1.0)
            cluster.scheduler.run_for(0.5)
            for process in (*witnesses, *replica_set.replicas):
                process.crash()
            for process in (*running_witnesses, *replica_set.replicas):
                process.start()
            cluster.scheduler.run_for(cluster.random.uniform(1.5, 5.0))
            faults.schedule_faults(3.0)
            self.workload.schedule_traffic(3.0)
            cluster.scheduler.run_for(cluster.random.uniform(1.0, 3.0))
        cluster.start_processes()
        cluster.scheduler.run_for(3.0)
        self.workload.stop_retries()
        faults.is_active = False
        cluster.start_processes()
        self.wait_until_healthy()


@pytest.mark.parametrize("seed", [1, 2])
def test_provisional_primaries_keep_the_promises_under_random_faults(seed):
    with closing(WitnessOutageRun(seed, None)) as run:
        assert run.execute_phases()["replica.promotions"] > 1


def test_peer_with_standbys_serves_after_a_restart_without_one_witness(start_alliance):
    cluster = start_alliance(create_replicated_alliance())
    cluster.commit_when_available(wait_until_in_sync(cluster), INCREMENT.format(1))
    absent_witness, *_ = cluster.manifest.witnesses
    names = list(cluster.manifest.nodes)
    cluster.stop_all_nodes()
    for name in names:
        if name != absent_witness:
            cluster.start_node(name, wait=False)

    provisional_primary = find_primary(cluster)
    find_primary(cluster, ["b"])
    cluster.commit_when_available("b", INCREMENT.format(1))

    cluster.start_node(absent_witness)
    wait_until(lambda: any(entry["event"] == "demoted" for entry in cluster.read_log(provisional_primary)))
    primary = wait_until_in_sync(cluster)
    cluster.commit_when_available(primary, INCREMENT.format(1))
    assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 1") == [(3,)]
