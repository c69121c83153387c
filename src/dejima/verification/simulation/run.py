"""One simulated run: traffic under faults, healing, and the checks."""

from collections import Counter
from contextlib import closing
from random import Random

from dejima.config.model import Alliance
from dejima.model.transactions import Status
from dejima.verification.simulation.actions import UpdateItem
from dejima.verification.simulation.clients import Clients, Transaction
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.faults import FaultInjector
from dejima.verification.simulation.layout import Layout, generate_layout
from dejima.verification.simulation.network import Conditions
from dejima.verification.simulation.privacy import PrivacyChecker
from dejima.verification.simulation.progress import (
    check_no_timeouts,
    retry_until_final,
    wait_until_idle,
    wait_until_trimmed,
)
from dejima.verification.simulation.safety import check_copies, check_safety
from dejima.verification.simulation.scheduler import TraceWriter
from dejima.verification.simulation.schema import STATE_QUERY, build_alliance, open_databases
from dejima.verification.simulation.workload import Workload

_FAULT_FREE_PROBABILITY = 0.12


def run_seed(seed: int, write_trace: TraceWriter | None = None, *, has_workers: bool = False) -> Counter[str]:
    """Return counts of the run's outcomes, faults and messages, or raise `ViolationError`.

    The run depends on its arguments alone. Any other exception is a failure of the simulated code too.
    """
    with closing(Run(seed, write_trace)) as run:
        if has_workers:
            run.cluster.add_workers()
        return run.execute_phases()


class Run:
    def __init__(self, seed: int, write_trace: TraceWriter | None) -> None:
        self._layout = layout = self._generate_layout(Random(f"layout {seed}"))
        self.cluster = Cluster(self._build_alliance(), open_databases(layout), STATE_QUERY, seed, write_trace)
        self.cluster.scheduler.trace_event("layout", layout)
        self.cluster.network.observers.append(PrivacyChecker(layout).check_packet)
        self._add_replicas()
        self.clients = Clients(self.cluster)
        self.workload = Workload(self.cluster, self.clients)

    def close(self) -> None:
        for peer in self.cluster.list_peer_processes():
            peer.database.storage.adapter.close()

    def execute_phases(self) -> Counter[str]:
        self._run_traffic()
        return self.check_final_state()

    def check_final_state(self) -> Counter[str]:
        """Resolve the writes in doubt of a cluster without faults, and check the whole run."""
        cluster, clients = self.cluster, self.clients
        retry_until_final(cluster, clients, self._list_final_transactions())
        wait_until_trimmed(cluster, clients)
        check_safety(self._layout, cluster, clients.transactions)
        check_copies(cluster)
        return self._count_events()

    def _generate_layout(self, random: Random) -> Layout:
        return generate_layout(random)

    def _build_alliance(self) -> Alliance:
        return build_alliance(self._layout)

    def _add_replicas(self) -> None:
        """No peer has standbys."""

    def _run_traffic(self) -> None:
        if self.cluster.random.random() < _FAULT_FREE_PROBABILITY:
            self._run_traffic_without_faults()
        else:
            self._run_traffic_under_faults()

    def _run_traffic_without_faults(self) -> None:
        cluster = self.cluster
        cluster.scheduler.coverage["runs_without_faults"] += 1
        cluster.network.conditions = Conditions(
            0.0001, cluster.random.choice([0.0005, 0.004]), is_ordered=True
        )
        cluster.start_processes()
        wait_until_idle(cluster, self.clients)
        duration = cluster.random.choice([0.05, 0.3])
        self.workload.schedule_traffic(duration)
        cluster.scheduler.run_for(duration + 0.15)
        self.workload.stop_retries()
        wait_until_idle(cluster, self.clients)
        check_no_timeouts(cluster, self.clients)

    def _run_traffic_under_faults(self) -> None:
        cluster, random = self.cluster, self.cluster.random
        faults = FaultInjector(cluster)
        cluster.start_processes()
        cluster.scheduler.run_for(0.0 if random.random() < 0.1 else 0.3)
        duration = random.choice([0.05, 0.3, 1.0, 2.0, 12.0])
        faults.schedule_faults(duration)
        self.workload.schedule_traffic(duration)
        cluster.scheduler.run_for(duration + random.uniform(0.15, 0.6))
        self.workload.stop_retries()
        faults.heal_cluster()
        wait_until_idle(cluster, self.clients)

    def _list_final_transactions(self) -> list[Transaction]:
        """Return the transactions in doubt, and a new write from each peer that reaches all others.

        Refused transactions are not repeated, so that the checker notices if one is applied after all.
        """
        for origin in self.cluster.peers:
            self.workload.create_transaction(origin, [UpdateItem(self.cluster.random.randrange(2))])
        return [
            transaction
            for transaction in self.clients.transactions.values()
            if transaction.status is Status.PENDING and self.workload.can_retry(transaction)
        ]

    def _count_events(self) -> Counter[str]:
        cluster = self.cluster
        counts = cluster.scheduler.coverage + Counter(events=cluster.scheduler.event_count)
        for transaction in self.clients.transactions.values():
            kind = "outcome" if transaction.session_results is None else "session"
            counts[f"{kind}.{transaction.status}"] += 1
        counts.update({f"message.{name}": count for name, count in cluster.network.message_counts.items()})
        for peer in cluster.list_peer_processes():
            counts.update({f"peer.{name}": count for name, count in peer.sum_counters().items()})
        return counts
