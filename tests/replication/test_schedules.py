"""Simulated replicas under random faults, and a schedule for each hazard that fails without its rule."""

from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from dejima.model.transactions import Status
from dejima.protocol.consensus.witness import Witness
from dejima.replication.election import Election
from dejima.replication.primary import Primary
from dejima.replication.standby_link import StandbyLink
from dejima.storage.follower import LogFollower
from dejima.verification.simulation.actions import IncrementCounter
from dejima.verification.simulation.scheduler import ViolationError
from dejima.verification.simulation.standbys.run import StandbyRun, run_seed

SEED_COUNT = 40


class Scenario(StandbyRun):
    """One peer has two standbys. Its writes are private, so only its own replicas have evidence of them."""

    def __init__(self):
        super().__init__(1, None, (2, 2))
        self.replica_set = self.replica_sets[0]
        self.run_for = self.cluster.scheduler.run_for
        self.cluster.network.add_filter(lambda packet: type(packet.message).__name__ == "Heartbeat")
        self.cluster.start_processes()
        self.wait_until_healthy()
        self.primary, self.successor, self.other = self.replica_set.replicas
        assert self.primary.node and self.submit_write().status is Status.COMMITTED

    def submit_write(self, seconds=1.0):
        transaction = self.clients.create_transaction(self.replica_set.name, [IncrementCounter()])
        transaction.idempotency_key = None
        self.clients.submit_transaction(transaction)
        self.run_for(seconds)
        return transaction

    def isolate_replica(self, replica, seconds, names=None):
        self.replica_set.block_links(replica, names or self.replica_set.list_names(), seconds)

    def save_disk(self, replica):
        """Return a function that crashes `replica` and restores its present disk."""
        image, segments = replica.database.storage.save_image(), replica.frames.segments.copy()

        def restore_disk():
            replica.crash()
            replica.database.restore_image(image)
            replica.frames.segments = segments

        return restore_disk


def promote_removed_standby_with_an_old_witness_disk(scenario):
    witnesses = scenario.cluster.alliance.witness_sets[scenario.cluster.alliance.peers[scenario.primary.name]]
    restored, informed, uninformed = (scenario.cluster.witnesses[name] for name in witnesses)
    old_log = restored.log.copy_durable_state()
    scenario.isolate_replica(scenario.primary, 2.0, [uninformed.name])
    scenario.other.pause()
    scenario.run_for(0.7)
    assert scenario.submit_write().status is Status.COMMITTED
    scenario.successor.crash()
    scenario.primary.crash()
    restored.restore_log(old_log)
    restored.start()
    scenario.isolate_replica(scenario.other, 8.0, [informed.name, scenario.primary.route_name])
    scenario.run_for(2.0)
    scenario.other.resume()
    scenario.run_for(2.0)
    scenario.successor.start()
    scenario.run_for(3.0)


def promote_standby_whose_removal_was_not_chosen(scenario):
    scenario.isolate_replica(
        scenario.primary, 3.0, [*scenario.cluster.witnesses, scenario.successor.route_name]
    )
    scenario.submit_write(3.0)


def restart_in_sync_standby_with_an_old_disk(scenario):
    restore_disk = scenario.save_disk(scenario.successor)
    scenario.other.crash()
    assert scenario.submit_write().status is Status.COMMITTED
    restore_disk()
    scenario.primary.crash()
    scenario.other.start()
    scenario.successor.start()
    scenario.run_for(3.0)


def lose_only_copy_of_a_frame(scenario):
    restore_disks = [scenario.save_disk(replica) for replica in (scenario.primary, scenario.successor)]
    scenario.isolate_replica(scenario.other, 3.0)
    scenario.submit_write(0.2)
    restore_disks[0]()  # Its own sync of that frame had not finished.
    scenario.run_for(1.0)
    restore_disks[1]()
    scenario.other.crash()


def read_at_replaced_primary(scenario):
    scenario.primary.pause()
    scenario.run_for(2.0)
    while scenario.submit_write().status is not Status.COMMITTED:
        pass
    scenario.primary.resume()


def forget_register(original, witness, sender, reply):
    original(witness, sender, replace(reply, marks={}))


def stop_waiting_for_silent_standbys(original, primary):
    primary._required -= set(filter(primary._is_silent, primary._required))
    primary.finish_rounds()
    original(primary)


async def trust_own_disk(original, election, configuration):
    return None


async def accept_removed_standby(original, election, configuration):
    for index in set(range(election._replica_count)).difference(configuration.in_sync):
        if not await original(election, replace(configuration, in_sync=(index,))):
            return None
    return await original(election, configuration)


def count_all_frames(original, follower):
    return len(follower.payloads)


def assume_log_is_replicated(original, link, *arguments):
    original(link, *arguments)
    link.has_log = True


def confirm_at_once(original, primary, callback):
    callback(True)


RULES = {
    "hazard_50_witness_recovers_the_configuration": (
        promote_removed_standby_with_an_old_witness_disk,
        (Witness, "_handle_recover_reply", forget_register),
    ),
    "hazard_51_removal_is_chosen_first": (
        promote_standby_whose_removal_was_not_chosen,
        (Primary, "review_standbys", stop_waiting_for_silent_standbys),
    ),
    "hazard_52_restarted_replica_compares_logs": (
        restart_in_sync_standby_with_an_old_disk,
        (Election, "_compare_logs", trust_own_disk),
    ),
    "hazard_53_standby_applies_only_durable_frames": (
        lose_only_copy_of_a_frame,
        (LogFollower, "count_durable_frames", count_all_frames),
    ),
    "hazard_53_new_primary_replicates_its_log_before_the_replay": (
        lose_only_copy_of_a_frame,
        (StandbyLink, "__init__", assume_log_is_replicated),
    ),
    "hazard_54_only_in_sync_replicas_vouch": (
        restart_in_sync_standby_with_an_old_disk,
        (Election, "_compare_logs", accept_removed_standby),
    ),
    "hazard_55_reads_confirm_the_epoch": (
        read_at_replaced_primary,
        (Primary, "confirm_epoch", confirm_at_once),
    ),
}


def run_schedule(inject_faults):
    with closing(Scenario()) as scenario:
        inject_faults(scenario)
        scenario.cluster.start_processes()
        scenario.wait_until_healthy()
        assert scenario.submit_write().status is Status.COMMITTED
        scenario.check_final_state()


@pytest.mark.parametrize("rule", RULES)
def test_schedule_fails_only_without_its_rule(monkeypatch, rule):
    inject_faults, (owner, name, mutation) = RULES[rule]
    run_schedule(inject_faults)

    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: mutation(original, *arguments))
    with pytest.raises(ViolationError, match=r"^P[13]: "):
        run_schedule(inject_faults)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_replicas_keep_the_promises_under_random_faults(seed):
    assert run_seed(seed)["replica.promotions"]


def test_seed_with_standbys_replays_exactly():
    assert run_seed(SEED_COUNT) == run_seed(SEED_COUNT)


def test_new_primary_continues_with_a_standby_that_was_out_of_sync():
    def inject_faults(scenario):
        scenario.other.crash()
        assert scenario.submit_write().status is Status.COMMITTED
        scenario.primary.crash()
        scenario.other.start()
        scenario.run_for(3.0)
        assert scenario.submit_write().status is Status.COMMITTED

    run_schedule(inject_faults)


def test_primary_whose_disk_hangs_gives_way():
    def inject_faults(scenario):
        replica, writer = scenario.primary, SimpleNamespace(blocked_sync=None, check_completion=lambda: None)
        replica.loop.create_task(replica.primary.watch_disk(writer))
        scenario.run_for(11.0)
        assert replica.primary
        writer.blocked_sync = 1
        scenario.run_for(11.0)
        assert scenario.successor.primary and not replica.primary

    run_schedule(inject_faults)
