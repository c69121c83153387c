"""A simulated run in which one or two peers have standbys."""

import logging
from collections import Counter
from contextlib import closing
from itertools import chain
from random import Random

from msgspec.structs import replace

from dejima.config.model import Alliance
from dejima.verification.simulation.faults import FaultInjector
from dejima.verification.simulation.progress import wait_for_progress, wait_until_idle
from dejima.verification.simulation.run import Run
from dejima.verification.simulation.scheduler import TraceWriter
from dejima.verification.simulation.standbys.faults import ReplicaFaults
from dejima.verification.simulation.standbys.replica_set import ReplicaSet

_SIZES = ((2, 2), (2, 2), (2, 2), (2, 1), (1, 1), (1, 2), (3, 2))
"""The number of standbys, and `min_log_copies`."""


def run_seed(seed: int, write_trace: TraceWriter | None = None, *, has_workers: bool = False) -> Counter[str]:
    """Like `dejima.verification.simulation.run.run_seed`."""
    with closing(StandbyRun(seed, write_trace)) as run:
        if has_workers:
            run.cluster.add_workers()
        return run.execute_phases()


class StandbyRun(Run):
    def __init__(self, seed: int, write_trace: TraceWriter | None, size: tuple[int, int] | None = None):
        self._layout_random = Random(f"standbys {seed}")
        self._standby_count, self._min_log_copies = size or self._layout_random.choice(_SIZES)
        super().__init__(seed, write_trace)

    def _add_replicas(self) -> None:
        names = self.cluster.alliance.standby_addresses
        self.replica_sets = [ReplicaSet(self.cluster, name, self._min_log_copies) for name in names]
        logging.disable()

    def close(self) -> None:
        for replica in (replica for each in self.replica_sets for replica in each.replicas):
            replica.loop.close()
        logging.disable(logging.NOTSET)
        super().close()

    def wait_until_healthy(self) -> None:
        sets = self.replica_sets
        wait_for_progress(self.cluster, lambda: chain(*(each.find_missing_replicas() for each in sets)))
        wait_until_idle(self.cluster, self.clients)

    def _build_alliance(self) -> Alliance:
        peer_count = 1 + (self._layout_random.random() < 0.2)
        names = self._layout_random.sample(list(self._layout.peers), peer_count)
        addresses = dict.fromkeys(names, ("",) * self._standby_count)
        return replace(super()._build_alliance(), standby_addresses=addresses)

    def _run_traffic(self) -> None:
        cluster, random = self.cluster, self.cluster.random
        faults = FaultInjector(cluster)
        replica_faults = [ReplicaFaults(cluster, each) for each in self.replica_sets]
        cluster.start_processes()
        cluster.scheduler.run_for(0.0 if random.random() < 0.05 else 0.5)
        duration = random.choice([0.1, 0.5, 1.5, 4.0])
        faults.schedule_faults(duration)
        for each in replica_faults:
            each.schedule_faults(duration)
        self.workload.schedule_traffic(duration)
        cluster.scheduler.run_for(duration + random.uniform(0.15, 0.9))
        self.workload.stop_retries()
        for each in replica_faults:
            each.is_active = False
        faults.heal_cluster()
        cluster.scheduler.run_for(0.3)  # A resumed primary has yet to learn of its successor.
        self.wait_until_healthy()
