"""Replicas under random faults, and the same with one rule removed."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from dejima.protocol.decision.witness import Witness
from dejima.replication.election import Election
from dejima.replication.link import StandbyLink
from dejima.replication.primary import Primary
from tests.replication.simulation import SafetyError, run_seed

SEED_COUNT = 40
MAX_MUTANT_SEED_COUNT = 1000
THREE_REPLICA_SEED = 1


def test_replicas_lose_no_write_and_recover():
    for seed in range(SEED_COUNT):
        run_seed(seed)


def test_primary_whose_disk_hangs_gives_way():
    async def inject_faults(simulation):
        [primary] = [replica.primary for replica in simulation.replicas if replica.primary]
        writer = SimpleNamespace(blocked_sync=None, check_completion=lambda: None)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(primary.watch_disk(writer), 20.0)
        writer.blocked_sync = 1
        await asyncio.wait_for(primary.watch_disk(writer), 20.0)
        await simulation.wait_until_healthy()
        assert primary not in [replica.primary for replica in simulation.replicas]

    run_seed(0, inject_faults)


def test_hazard_53_log_is_replicated_before_its_replay(monkeypatch):
    async def lose_only_copy_of_a_frame(simulation):
        primary, successor, lagging = simulation.replicas
        simulation.isolate_node(lagging.name, 5.0)
        while len(successor.log.payloads) <= len(lagging.log.payloads):
            await asyncio.sleep(0.02)
        await primary.crash()
        del primary.log.payloads[len(lagging.log.payloads) :]  # Its own sync had not finished.
        await asyncio.sleep(2.0)
        await successor.crash()
        successor.log.payloads = []
        await lagging.crash()
        for replica in simulation.replicas:
            replica.start()
        await simulation.wait_until_healthy()

    run_seed(THREE_REPLICA_SEED, lose_only_copy_of_a_frame)
    monkeypatch.setattr(StandbyLink, "has_log", property(lambda _: True, lambda *_: None), raising=False)
    with pytest.raises(SafetyError):
        run_seed(THREE_REPLICA_SEED, lose_only_copy_of_a_frame)


def forget_register(original, witness, sender, reply):
    original(witness, sender, replace(reply, marks={}))


def stop_waiting_for_silent_standbys(original, primary):
    primary._required -= set(filter(primary._is_silent, primary._required))
    original(primary)


async def trust_own_disk(original, election, configuration):
    return None


async def accept_removed_standby(original, election, configuration):
    for index in set(range(election._replica_count)).difference(configuration.in_sync):
        if not await original(election, replace(configuration, in_sync=(index,))):
            return None
    return await original(election, configuration)


def confirm_at_once(original, primary, callback):
    callback(True)


MUTATIONS = {
    "hazard_50_witness_recovers_the_configuration": (Witness, "_handle_recover_reply", forget_register),
    "hazard_51_removal_is_chosen_first": (Primary, "finish_rounds", stop_waiting_for_silent_standbys),
    "hazard_52_restarted_replica_compares_logs": (Election, "_compare_logs", trust_own_disk),
    "hazard_54_only_in_sync_replicas_vouch": (Election, "_compare_logs", accept_removed_standby),
    "hazard_55_reads_confirm_the_epoch": (Primary, "confirm_epoch", confirm_at_once),
}


@pytest.mark.parametrize("rule", MUTATIONS)
def test_simulation_detects_the_removal_of_a_rule(monkeypatch, rule):
    owner, name, mutation = MUTATIONS[rule]
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: mutation(original, *arguments))

    with pytest.raises(SafetyError):
        for seed in range(MAX_MUTANT_SEED_COUNT):
            with suppress(TimeoutError):
                run_seed(seed)
