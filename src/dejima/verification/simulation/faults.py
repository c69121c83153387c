"""Random faults. Each run enables a random subset, so that no kind of fault masks the others."""

from collections.abc import Callable
from functools import partial
from typing import Any, get_args

from dejima.protocol import messages
from dejima.protocol.consensus import witness_messages
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.disk_faults import DiskFaults
from dejima.verification.simulation.network import Conditions, Filter, Packet
from dejima.verification.simulation.process import (
    DATABASE_CRASH_POINTS,
    LOG_CRASH_POINTS,
    NodeProcess,
    PeerProcess,
)
from dejima.verification.simulation.worker_faults import WorkerFaults

_TRIGGER_TYPES: list[tuple[type, ...]] = [
    get_args(messages.Message),
    (messages.Delta, messages.Vote),
    (witness_messages.Accept, witness_messages.BallotReply, witness_messages.Promise),
    (
        witness_messages.Accept,
        witness_messages.RegisterReply,
        witness_messages.RecoverReply,
        messages.CopyChunk,
    ),
    (messages.Decision, messages.Confirm, messages.Floor, witness_messages.Trim),
    (messages.TurnGrant, messages.Delegate, messages.DelegateReply),
]
"""Each run concentrates faults on one of these parts of the protocol."""


class FaultInjector:
    def __init__(self, cluster: Cluster) -> None:
        """Call this before the processes start, so that each node's first backup is an empty disk."""
        self._cluster = cluster
        self._random = cluster.random
        self._scheduler = cluster.scheduler
        self._is_active = False
        self._filters: list[Filter] = []
        self._normal_delays: dict[PeerProcess, tuple[float, float, float]] = {}
        self.disks = DiskFaults(cluster)
        self._workers = WorkerFaults(cluster, self._draw_duration)
        self._queue_host: str | None = None
        self._trigger_types = self._random.choice(_TRIGGER_TYPES)
        self._triggered_fault_budget = self._random.choice([0, 2, 4, 8])
        self._faults = self._choose_faults()
        self._configure_processes()

    def saturate_peers(self) -> None:
        """Until `heal_cluster`, slow the event loop, the log or the database of one or two peers."""
        for peer in self._random.sample(self._cluster.list_peer_processes(), self._random.randint(1, 2)):
            self._normal_delays[peer] = peer.max_poll_delay, peer.max_sync_delay, peer.max_job_delay
            peer.max_poll_delay = self._random.choice([0.002, 0.02, 0.1])
            peer.max_sync_delay = self._random.choice([0.002, 0.03, 0.3])
            peer.max_job_delay = self._random.choice([0.01, 0.1, 0.5])

    def schedule_faults(self, duration: float, *, is_network_reliable: bool = False) -> None:
        """Degrade the network, and inject faults at random times and directly after random messages."""
        random = self._random
        self._is_active = True
        self._cluster.network.conditions = Conditions(
            min_delay=0.0001,
            max_delay=random.choice([0.0005, 0.003, 0.003, 0.015]),
            loss_probability=random.choice([0.0, 0.0, 0.01, 0.05, 0.2]),
            duplication_probability=random.choice([0.0, 0.02, 0.2]),
            long_delay_probability=random.choice([0.0, 0.01, 0.1]),
            max_long_delay=random.choice([0.03, 0.3, 1.5]),
        )
        if is_network_reliable:
            self._cluster.network.conditions = Conditions(is_ordered=True)
        self._cluster.network.observers.append(self._trigger_fault)
        for _ in range(random.choice([0, 2, 5, 10])):
            self._scheduler.schedule(random.uniform(0, duration), self._inject_fault, self._draw_node())
        for name in self._cluster.processes:
            for delay in (0.0, random.uniform(0, duration)):
                self._scheduler.schedule(delay, self.disks.create_backup, name)

    def heal_cluster(self) -> None:
        """End every fault. Clocks keep their offsets."""
        self._scheduler.trace_event("fault", "all faults end")
        self._is_active = False
        self._cluster.network.conditions = Conditions()
        self._cluster.network.node_delays.clear()
        self._cluster.network.observers.remove(self._trigger_fault)
        for packet_filter in self._filters.copy():
            self._remove_filter(packet_filter)
        for peer, delays in self._normal_delays.items():
            peer.max_poll_delay, peer.max_sync_delay, peer.max_job_delay = delays
        for process in self._cluster.list_processes():
            process.crash_point = None
            process.resume()
            process.start()

    def _choose_faults(self) -> list[Callable[[str], None]]:
        probabilities: dict[Callable[[str], None], float] = {
            self._crash_node: 0.6,
            self._crash_queue_host: 0.2,
            self._crash_at_durable_step: 0.6,
            self._crash_many_nodes: 0.15,
            self._pause_node: 0.4,
            self._slow_node: 0.5,
            self._jump_clock: 0.3,
            self._partition_network: 0.5,
            self._isolate_node: 0.5,
            self._block_message_type: 0.5,
            self.disks.create_backup: 0.4,
            self.disks.restore_witness_log: 0.5,
            self.disks.restore_peer_database: 0.3,
            self.disks.roll_back_peer: 0.3,
        }
        if self._cluster.worker_pools:
            probabilities |= dict.fromkeys(self._workers.list_faults(), 0.6)
        faults = [
            fault for fault, probability in probabilities.items() if self._random.random() < probability
        ]
        return faults or [self._crash_node]

    def _configure_processes(self) -> None:
        random = self._random
        self._cluster.refuses_connections = random.random() < 0.5
        checkpoint_probability = random.choice([0.0, 0.01, 0.1])
        max_clock_offset = random.choice([0.0, 0.01, 5.0])
        for process in self._cluster.list_processes():
            process.keeps_unsynced_prefix = random.random() < 0.6
            process.checkpoint_probability = checkpoint_probability
            process.clock_offset = random.uniform(-max_clock_offset, max_clock_offset)
            process.max_poll_delay = random.choice([0.0, 0.0003, 0.002])
            process.max_sync_delay = random.choice([0.0003, 0.002, 0.002, 0.02])
            process.crash_listeners.append(partial(self._schedule_restart, process))
        for peer in self._cluster.list_peer_processes():
            if (draw := random.random()) < 0.6:
                peer.database.track_unsynced_commits()
            if 0.25 < draw < 0.85:
                peer.max_job_delay = 2 * peer.max_sync_delay

        self._workers.configure_pools()

    def _draw_node(self) -> str:
        return self._random.choice([*self._cluster.processes, *self._cluster.peers])

    def _select_peer(self, name: str) -> str:
        return name if name in self._cluster.peers else self._random.choice(list(self._cluster.peers))

    def _draw_duration(self) -> float:
        return self._random.random() * self._random.choice([0.003, 0.05, 0.4, 1.2])

    def _trigger_fault(self, packet: Packet) -> None:
        """Rare message types trigger faults about as often as frequent ones."""
        if isinstance(packet.message, messages.TurnGrant):
            self._queue_host = packet.sender
        if not self._triggered_fault_budget or not isinstance(packet.message, self._trigger_types):
            return
        message_count = self._cluster.network.message_counts[type(packet.message).__name__]
        if self._random.random() * (message_count + 3) * len(self._trigger_types) < 4:
            self._triggered_fault_budget -= 1
            name = self._random.choice([packet.sender, packet.sender, packet.receiver]).partition("/")[0]
            self._scheduler.schedule(self._random.choice([0.0, 0.002]), self._inject_fault, name)

    def _inject_fault(self, name: str) -> None:
        if self._is_active:
            fault = self._random.choice(self._faults)
            self._scheduler.coverage[f"fault.{fault.__name__.lstrip('_')}"] += 1
            fault(name)

    def _schedule_restart(self, process: NodeProcess[Any]) -> None:
        self._scheduler.schedule(self._draw_duration(), process.start)

    def _crash_node(self, name: str) -> None:
        self._cluster.processes[name].crash()

    def _crash_queue_host(self, name: str) -> None:
        self._crash_node(self._queue_host or name)

    def _crash_at_durable_step(self, name: str) -> None:
        crash_points = LOG_CRASH_POINTS + (DATABASE_CRASH_POINTS if name in self._cluster.peers else ())
        self._cluster.processes[name].crash_point = self._random.choice(crash_points)

    def _crash_many_nodes(self, name: str) -> None:
        """Crash all nodes, or all nodes of the same kind as `name`."""
        cluster = self._cluster
        same_kind = list(cluster.peers if name in cluster.peers else cluster.witnesses)
        for crashed_name in self._random.choice([same_kind, list(cluster.processes)]):
            self._crash_node(crashed_name)

    def _pause_node(self, name: str) -> None:
        process = self._cluster.processes[name]
        process.pause()
        self._scheduler.schedule(self._draw_duration(), process.resume)

    def _slow_node(self, name: str) -> None:
        delays = self._cluster.network.node_delays
        delays[name] = self._random.choice([0.025, 0.1, 0.25])
        self._scheduler.trace_event(name, "links are delayed by", delays[name])
        self._scheduler.schedule(self._random.uniform(0.5, 4.0), delays.pop, name, None)

    def _jump_clock(self, name: str) -> None:
        offset = self._random.uniform(-1, 1) * self._random.choice([0.05, 2.0, 600.0])
        self._scheduler.trace_event(name, "clock jumps by", offset)
        self._cluster.processes[name].clock_offset += offset

    def _partition_network(self, name: str) -> None:
        others = [other for other in self._cluster.processes if other != name]
        self._random.shuffle(others)
        split_index = self._random.randrange(len(others))
        self._block_links([name, *others[:split_index]], others[split_index:])

    def _isolate_node(self, name: str) -> None:
        probability = self._random.choice([0.4, 0.8, 1.0])
        others = [other for other in self._cluster.processes if self._random.random() < probability]
        self._block_links([name], others)

    def _block_links(self, first: list[str], second: list[str]) -> None:
        """Block one direction between the two sides, or both."""
        directions = self._random.sample([(first, second), (second, first)], self._random.randint(1, 2))
        links = {
            (sender, receiver)
            for senders, receivers in directions
            for sender in senders
            for receiver in receivers
        }
        self._add_filter(lambda packet: (packet.sender, packet.receiver) in links, directions)

    def _block_message_type(self, name: str) -> None:
        type_name = self._random.choice(list(self._cluster.network.message_counts) or [""])

        def is_blocked(packet: Packet) -> bool:
            return type(packet.message).__name__ == type_name and name in (packet.sender, packet.receiver)

        self._add_filter(is_blocked, (name, type_name))

    def _add_filter(self, predicate: Callable[[Packet], bool], description: object) -> None:
        duration = self._draw_duration()
        self._scheduler.trace_event("fault", "blocks", description, "for", duration)
        self._filters.append(self._cluster.network.add_filter(predicate))
        self._scheduler.schedule(duration, self._remove_filter, self._filters[-1])

    def _remove_filter(self, packet_filter: Filter) -> None:
        if packet_filter in self._filters:
            self._filters.remove(packet_filter)
            self._cluster.network.remove_filter(packet_filter, drop=self._random.random() < 0.5)
