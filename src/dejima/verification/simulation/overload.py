"""A simulated run in which writes arrive faster than some peers can run, log or apply them."""

from collections import Counter
from contextlib import closing

from dejima.verification.simulation.faults import FaultInjector
from dejima.verification.simulation.progress import wait_until_idle
from dejima.verification.simulation.run import Run
from dejima.verification.simulation.scheduler import TraceWriter


def run_seed(seed: int, write_trace: TraceWriter | None = None, *, has_workers: bool = False) -> Counter[str]:
    """Like `dejima.verification.simulation.run.run_seed`."""
    with closing(OverloadRun(seed, write_trace)) as run:
        if has_workers:
            run.cluster.add_workers()
        return run.execute_phases()


class OverloadRun(Run):
    def _run_traffic(self) -> None:
        cluster, random = self.cluster, self.cluster.random
        faults = FaultInjector(cluster)
        for peer in cluster.list_peer_processes():
            peer.validates_each_event = False
        cluster.start_processes()
        wait_until_idle(cluster, self.clients)
        duration = random.choice([0.05, 0.3, 1.5])
        faults.saturate_peers()
        faults.schedule_faults(duration, is_network_reliable=random.random() < 0.6)
        self.workload.schedule_stream(duration, random.choice([60, 150, 300]))
        cluster.scheduler.run_for(duration + random.uniform(0.15, 3.0))
        self.workload.stop_retries()
        faults.heal_cluster()
        wait_until_idle(cluster, self.clients)
