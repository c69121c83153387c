"""The replica configuration on real witness state machines, with a network that the test controls."""

import asyncio
import itertools
from random import Random

import pytest

from dejima.config.model import Alliance
from dejima.protocol.consensus.witness import Witness
from dejima.protocol.consensus.witness_messages import ReplicaConfiguration
from dejima.replication.register import ConfigurationRegister

WITNESSES = ("w1", "w2", "w3")
ALLIANCE = Alliance("test", {"a": "main"}, {"main": WITNESSES}, {})


class Network:
    def __init__(self):
        self.isolated = set()
        self.witnesses, self.registers = {}, {}
        self._record_counts = {}
        self._random = Random(0)
        for name in WITNESSES:
            self.start_with_empty_disk(name)

    def start_with_empty_disk(self, name):
        self.witnesses[name] = Witness(name, ALLIANCE, [], self._random, 0.0)
        self._record_counts[name] = 0
        self.poll_witness(name)

    def create_register(self, index):
        def send_messages(witness, messages):
            self._send_messages(f"a/{index}", witness, messages)

        return self.registers.setdefault(
            f"a/{index}", ConfigurationRegister(WITNESSES, send_messages, self._random)
        )

    def poll_witness(self, name, now=0.0):
        effects = self.witnesses[name].poll(now)
        self._record_counts[name] += len(effects.records)
        for receiver, messages in effects.messages.items():
            self._send_messages(name, receiver, messages)
        if effects.needs_sync:
            self.witnesses[name].handle_durable(self._record_counts[name], now)
            self.poll_witness(name, now)

    def _send_messages(self, *packet):
        asyncio.get_running_loop().call_later(self._random.random() / 1000, self._deliver_messages, *packet)

    def _deliver_messages(self, sender, receiver, messages):
        if self.isolated & {sender, receiver}:
            return
        if receiver in self.registers:
            self.registers[receiver].handle_messages(sender, messages)
        elif receiver in self.witnesses:
            for message in messages:
                self.witnesses[receiver].handle_message(sender, message, 0.0)
            self.poll_witness(receiver)


def test_concurrent_promotions_choose_one_primary():
    async def promote(register, index):
        promoted = ReplicaConfiguration(index + 1, index, (0, 1, 2))
        return await register.change_configuration(lambda current: current if current.epoch else promoted)

    async def run_test():
        network = Network()
        return await asyncio.gather(*(promote(network.create_register(index), index) for index in range(3)))

    [chosen] = set(asyncio.run(run_test()))
    assert chosen.epoch == chosen.primary + 1


def test_hazard_50_witness_with_an_empty_disk_does_not_restore_a_removed_standby():
    async def run_test():
        network = Network()
        primary, removed_standby = network.create_register(0), network.create_register(2)
        await primary.change_configuration(lambda _: ReplicaConfiguration(1, 0, (0, 1, 2)))
        while any(witness.is_recovering for witness in network.witnesses.values()):
            await asyncio.sleep(0.001)
        network.isolated = {"w3"}
        await primary.change_configuration(lambda _: ReplicaConfiguration(1, 0, (0, 1)))

        network.isolated = {"w2"}
        network.start_with_empty_disk("w1")
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(removed_standby.peek_configuration(), 0.3)

        network.isolated = set()
        for tick in itertools.takewhile(lambda _: network.witnesses["w1"].is_recovering, itertools.count()):
            network.poll_witness("w1", float(tick))
            await asyncio.sleep(0.001)
        network.isolated = {"w2"}
        assert (await removed_standby.peek_configuration()).in_sync == (0, 1)

    asyncio.run(run_test())
