"""All the simulated processes of one alliance."""

from collections.abc import Callable, Mapping
from random import Random
from typing import Any

from dejima.config.model import Alliance
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.network import Network, Packet
from dejima.verification.simulation.orders import ProposalChecker
from dejima.verification.simulation.process import Environment, NodeProcess, PeerProcess, WitnessProcess
from dejima.verification.simulation.scheduler import Scheduler, TraceWriter
from dejima.verification.simulation.workers import MAX_WORKER_COUNT, WorkerPool


class Cluster:
    def __init__(
        self,
        alliance: Alliance,
        databases: Mapping[str, ReusableDatabase],
        state_query: str,
        seed: int,
        write_trace: TraceWriter | None = None,
    ) -> None:
        """Create stopped processes. `state_query` runs after every database commit."""
        self.alliance = alliance
        self.random = Random(seed)
        self.scheduler = Scheduler(write_trace)
        self.network = Network(self.scheduler, self.random, self._deliver_packet)
        self.network.observers.append(ProposalChecker().check_packet)
        self.refuses_connections = False
        """Whether a sender learns that the receiver is down (a killed process) or not (a power loss)."""
        self.environment = environment = Environment(alliance, self.scheduler, self.network, self.random)
        self.peers = {
            name: PeerProcess(name, environment, databases[name], state_query) for name in alliance.peers
        }
        self.witnesses = {
            name: WitnessProcess(name, environment)
            for members in alliance.witness_sets.values()
            for name in members
        }
        self.processes: dict[str, NodeProcess[Any]] = {**self.witnesses, **self.peers}
        self.replicas: dict[str, list[PeerProcess]] = {}
        """All processes of each peer that has standbys."""
        self.routers: dict[str, Callable[[Packet], None]] = {}
        """These get the packets for such peers and their replicas."""
        self.worker_pools: dict[PeerProcess, WorkerPool] = {}

    def add_workers(self, worker_count: int | None = None) -> None:
        """Give each peer and each of its replicas `worker_count` further workers, or else a random number."""
        for peer in self.list_peer_processes():
            count = self.random.randint(0, MAX_WORKER_COUNT) if worker_count is None else worker_count
            pool = self.worker_pools[peer] = WorkerPool(peer, self.environment, count)
            if worker_count is None:  # Neither is a fault, so neither may cause a timeout.
                pool.set_channel_delay(self.random.choice([0.0001, 0.003]))
                pool.misrouting_probability = self.random.choice([0.0, 0.0, 0.05, 0.5])

    def list_processes(self) -> list[NodeProcess[Any]]:
        return [
            each for name, process in self.processes.items() for each in self.replicas.get(name, [process])
        ]

    def list_peer_processes(self) -> list[PeerProcess]:
        return [process for process in self.list_processes() if isinstance(process, PeerProcess)]

    def select_server(self, name: str) -> PeerProcess:
        """Return the process that a client of peer `name` reaches. It may be a replaced primary."""
        servers = [replica for replica in self.replicas.get(name, ()) if replica.node is not None]
        return self.random.choice(servers) if servers else self.peers[name]

    def start_processes(self) -> None:
        for process in self.list_processes():
            process.start()

    def _deliver_packet(self, packet: Packet) -> None:
        receiver = self.processes.get(packet.receiver)
        if packet.receiver in self.routers:
            self.routers[packet.receiver](packet)
        elif receiver is not None and receiver.node is not None:
            receiver.receive_packet(packet)
        elif self.refuses_connections and (sender := self.processes.get(packet.sender)) is not None:
            sender.call_node(lambda node, now: node.handle_unreachable(packet.receiver, now))
