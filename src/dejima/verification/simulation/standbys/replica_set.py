"""The replicas of one simulated peer, and the routing of messages to and from them."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import Any

from msgspec import msgpack

from dejima.protocol.consensus.witness_messages import ReplicaConfiguration, ReplicaReply
from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.database import ReusableDatabase
from dejima.verification.simulation.network import Packet
from dejima.verification.simulation.standbys.replica import ReplicaProcess

_MAX_ANNOUNCEMENT_DELAY = 0.05


class ReplicaSet:
    """Replaces the process of peer `name`. `Cluster.peers` then has the replica that started serving last."""

    def __init__(self, cluster: Cluster, name: str, min_log_copies: int) -> None:
        self.name = name
        self.min_log_copies = min_log_copies
        self.random = cluster.random
        self.state_query = cluster.peers[name].database.state_query
        self.served_position = 0
        """The highest that a ready primary has had."""
        self.max_link_delay = 0.002
        self.promotion_listeners: list[Callable[[ReplicaProcess], None]] = []
        self._cluster = cluster
        self._scheduler = cluster.scheduler
        self.epoch = 0
        """Of the latest primary that has started to serve."""
        self._known_epochs: defaultdict[str, int] = defaultdict(int)
        """By node, the latest epoch of this peer that its transport has seen."""
        self._release_times: dict[frozenset[str], float] = {}
        storages = [cluster.peers[name].database.storage]
        storages += [ReusableDatabase(*storages[0].files) for _ in cluster.alliance.standby_addresses[name]]
        self.replicas = [
            ReplicaProcess(self, index, cluster.environment, storage)
            for index, storage in enumerate(storages)
        ]
        for replica in self.replicas:
            replica.database.history = self.replicas[0].database.history
            cluster.routers[replica.route_name] = partial(self._deliver_register_packet, replica)
        cluster.routers[name] = self._deliver_packet
        cluster.replicas[name] = [*self.replicas]
        cluster.peers[name] = cluster.processes[name] = self.replicas[0]

    def block_links(self, replica: ReplicaProcess, names: Iterable[str], seconds: float) -> None:
        """Cut `replica` off from the nodes and the replicas `names`."""
        self._scheduler.trace_event(replica.route_name, "is cut off from", names, "for", seconds)
        for name in names:
            self._release_times[frozenset((replica.route_name, name))] = self._scheduler.now + seconds

    def list_names(self) -> list[str]:
        return [*self._cluster.processes, *(replica.route_name for replica in self.replicas)]

    def find_missing_replicas(self) -> Iterator[str]:
        """Yield why the peer lacks a serving primary with all its standbys in sync."""
        if max(self._release_times.values(), default=0.0) > self._scheduler.now:
            yield f"a link of {self.name} is blocked"
        roles = [
            [status.role for status in replica.primary.describe_replicas()]
            for replica in self.replicas
            if replica.primary and replica.node and not replica.primary.is_provisional
        ]
        servers = [replica.server for replica in self.replicas if replica.server]
        follower_count = sum(not server.is_campaigning and server.silent_tick_count < 5 for server in servers)
        if not (len(roles) == 1 and roles[0].count("in_sync") == follower_count == len(self.replicas) - 1):
            yield f"the primaries of {self.name} report {roles=}"

    def handle_promotion(self, replica: ReplicaProcess, configuration: ReplicaConfiguration) -> None:
        self._scheduler.trace_event(replica.route_name, "is promoted by", configuration)
        self._scheduler.coverage["replica.promotions"] += 1
        for listener in self.promotion_listeners:
            listener(replica)

    def announce_primary(self, replica: ReplicaProcess) -> None:
        assert replica.primary is not None
        if replica.primary.epoch > self.epoch:
            self.epoch = replica.primary.epoch
            self._cluster.peers[self.name] = self._cluster.processes[self.name] = replica
        for name in self._cluster.processes:
            delay = self._get_hold_time(replica, name) + self.random.random() ** 3 * _MAX_ANNOUNCEMENT_DELAY
            self._scheduler.schedule(delay, self._learn_epoch, name, replica.primary.epoch)

    def send_message(self, replica: ReplicaProcess, receiver: str, message: Any) -> None:
        assert replica.primary is not None
        if not self._get_hold_time(replica, receiver) and self._learn_epoch(receiver, replica.primary.epoch):
            self._cluster.network.send_message(self.name, receiver, message)

    def send_register_messages(self, replica: ReplicaProcess, witness: str, messages: list[Any]) -> None:
        for message in () if self._get_hold_time(replica, witness) else messages:
            self._cluster.network.send_message(replica.route_name, witness, message)

    def send_segment(
        self, sender: ReplicaProcess, receiver: ReplicaProcess, crash_count: int, deliver: Callable[[], None]
    ) -> None:
        """Call `deliver` at `receiver`, after any partition between the two, as TCP does."""
        delay = self._get_hold_time(sender, receiver.route_name)
        delay += self.random.uniform(0.1, 1.0) * self.max_link_delay
        self._scheduler.schedule(delay, receiver.deliver_event, crash_count, deliver)

    def _get_hold_time(self, replica: ReplicaProcess, name: str) -> float:
        release_time = self._release_times.get(frozenset((replica.route_name, name)), 0.0)
        return max(0.0, release_time - self._scheduler.now)

    def _learn_epoch(self, name: str, epoch: int) -> bool:
        """Return False if node `name` knows of a later primary."""
        if 0 < self._known_epochs[name] < epoch:
            call_node = self._cluster.processes[name].call_node
            self._scheduler.schedule(0.0, call_node, lambda node, now: node.handle_failover(self.name, now))
        self._known_epochs[name] = max(epoch, self._known_epochs[name])
        return epoch == self._known_epochs[name]

    def _deliver_packet(self, packet: Packet) -> None:
        for replica in self.replicas:
            if (
                (primary := replica.primary)
                and primary.is_available
                and primary.epoch == self._known_epochs[packet.sender]
                and not self._get_hold_time(replica, packet.sender)
            ):
                replica.receive_packet(packet)

    def _deliver_register_packet(self, replica: ReplicaProcess, packet: Packet) -> None:
        if not self._get_hold_time(replica, packet.sender):
            replies = [msgpack.decode(packet.payload, type=ReplicaReply)]
            replica.deliver_event(
                replica.crash_count, lambda: replica.register.handle_messages(packet.sender, replies)
            )
