"""Like `claim_runs`, with faults that are aimed at the batches of a contended range.

The traffic has interactive transactions, repeated keys and short timeouts, and some runs give the owner or an
origin standbys. `python -m tests.protocol.batch_runs FIRST_SEED END_SEED` runs more seeds than the suite.
"""

import sys
from itertools import chain
from random import Random
from unittest.mock import patch

from dejima.config.model import Settings
from dejima.protocol.messages import Delta
from dejima.verification.simulation.disk_faults import DiskFaults
from dejima.verification.simulation.faults import FaultInjector
from dejima.verification.simulation.network import Conditions
from dejima.verification.simulation.progress import wait_for_progress
from dejima.verification.simulation.standbys.faults import ReplicaFaults
from tests.protocol.claim_runs import ClaimRun, run_claim_seed

WAVE_COUNT = 4


class BatchRun(ClaimRun):
    def __init__(self, seed, write_trace=None):
        self.replicated_peers = Random(f"standbys {seed}").choice(["", "", "", "d", "a", "ad"])
        super().__init__(seed, write_trace)
        self.masks = self.random.choice([[1], [1], [1, 1, 1, 3]])
        self.weights = [10, *(self.random.choice([0, 1]) for _ in range(4))]
        self._remaining_fault_count = 0

    def _draw_settings(self):
        return Settings(coalescing=self.random.random() < 0.7)

    def run_traffic(self):
        scenario, cluster, random = self.scenario, self.scenario.cluster, self.random
        self._wait_for_replicas()
        # A peer that loses its database and its log also loses the private rows that are compared.
        with patch.object(DiskFaults, "roll_back_peer", DiskFaults.restore_peer_database):
            self._faults = FaultInjector(cluster)
        self._replica_faults = {each.name: ReplicaFaults(cluster, each) for each in scenario.replica_sets}
        self._faults.schedule_faults(WAVE_COUNT * 0.5)
        if random.random() < 0.6:
            cluster.network.conditions = Conditions(0.0005, random.choice([0.001, 0.005]), is_ordered=True)
        cluster.network.observers.append(self._schedule_fault)
        for _ in range(WAVE_COUNT):
            self._remaining_fault_count = random.choice([0, 1, 1, 2])
            gap_seconds = random.choice([0.0005, 0.003])
            for _ in range(random.choice([8, 20])):
                self._start_transaction()
                scenario.run_for(random.expovariate(1 / gap_seconds))
            scenario.run_for(random.choice([0.1, 0.5, 1.5]))
        cluster.network.observers.remove(self._schedule_fault)
        for faults in self._replica_faults.values():
            faults.is_active = False
        self._faults.heal_cluster()
        scenario.run_for(0.3)  # A resumed primary has yet to learn of its successor.
        self._wait_for_replicas()
        scenario.wait_until_idle()
        scenario.heal_and_check()

    def _wait_for_replicas(self):
        sets = self.scenario.replica_sets
        wait_for_progress(
            self.scenario.cluster, lambda: chain(*(each.find_missing_replicas() for each in sets))
        )

    def _start_transaction(self):
        random, clients = self.random, self.scenario.clients
        transaction = clients.create_transaction(*self._draw_transaction())
        if random.random() < 0.3:
            return clients.start_session(transaction, None, 0.0005)
        transaction.timeout_seconds = random.choice([5.0, 5.0, 5.0, 0.03])
        clients.submit_transaction(transaction)
        if random.random() < 0.2:
            delay = random.uniform(0, 0.09)
            self.scenario.cluster.scheduler.schedule(delay, clients.submit_transaction, transaction)

    def _schedule_fault(self, packet):
        """Disturb the owner or a receiver of a batch, at some time before the batch is acknowledged."""
        batch = isinstance(packet.message, Delta) and packet.message.header.batch
        if batch and batch.is_transferred and self._remaining_fault_count and self.random.random() < 0.3:
            self._remaining_fault_count -= 1
            name = self.random.choice([packet.sender, packet.receiver]).partition("/")[0]
            self.scenario.cluster.scheduler.schedule(self.random.uniform(0, 0.02), self._inject_fault, name)

    def _inject_fault(self, name):
        self.scenario.cluster.scheduler.coverage["faults_during_batches"] += 1
        if name in self._replica_faults:
            self._replica_faults[name]._inject_fault()
        else:
            self._faults._inject_fault(name)


def run_batch_seed(seed, write_trace=None, *, has_workers=False):
    return run_claim_seed(seed, write_trace, BatchRun, has_workers=has_workers)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:3])):
        print(seed, dict(run_batch_seed(seed, has_workers="--workers" in sys.argv)))
