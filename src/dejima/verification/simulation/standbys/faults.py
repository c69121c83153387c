"""Random faults of any replica. Those of `FaultInjector` reach only the primary."""

from functools import partial

from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.standbys.replica import ReplicaProcess
from dejima.verification.simulation.standbys.replica_set import ReplicaSet


class ReplicaFaults:
    def __init__(self, cluster: Cluster, replica_set: ReplicaSet) -> None:
        """Call this before the replicas start, so that the first copy of each disk is empty."""
        self.is_active = True
        self._set = replica_set
        self._random = random = cluster.random
        self._scheduler = cluster.scheduler
        self._disks: dict[int, list[tuple[bytes, dict[int, tuple[bytes, ...]]]]] = {}
        self._damaged_replica: ReplicaProcess | None = None
        self._promotion_fault_probability = random.choice([0.0, 0.3, 0.7])
        faults = [self._crash_replica, self._pause_replica, self._cut_off_replica, self._replace_disk] * 2
        self._faults = random.sample([*faults, self._crash_all_replicas, self._slow_disk], 5)
        replica_set.max_link_delay = random.choice([0.0005, 0.002, 0.01])
        replica_set.promotion_listeners.append(self._disturb_promotion)
        for replica in replica_set.replicas:
            self._save_disk(replica)
            replica.crash_listeners.append(partial(self._save_disk, replica))

    def schedule_faults(self, duration: float) -> None:
        for _ in range(self._random.choice([1, 3, 6, 10])):
            self._scheduler.schedule(self._random.uniform(0, duration), self._inject_fault)
        for replica in self._set.replicas:
            self._scheduler.schedule(self._random.uniform(0, duration), self._save_disk, replica)

    def _disturb_promotion(self, replica: ReplicaProcess) -> None:
        if self._random.random() < self._promotion_fault_probability:
            self._scheduler.schedule(self._random.random() ** 2 * 0.3, self._inject_fault)

    def _inject_fault(self) -> None:
        if self.is_active:
            replicas, fault = self._set.replicas, self._random.choice(self._faults)
            self._scheduler.coverage[f"fault.{fault.__name__.lstrip('_')}"] += 1
            fault(self._random.choice(replicas + [replica for replica in replicas if replica.primary] * 2))

    def _draw_duration(self) -> float:
        return self._random.uniform(0.1, self._random.choice([0.8, 2.5]))

    def _save_disk(self, replica: ReplicaProcess) -> None:
        disk = replica.database.storage.save_image(), replica.frames.segments.copy()
        self._disks.setdefault(replica.index, []).append(disk)

    def _crash_replica(self, replica: ReplicaProcess) -> None:
        replica.closes_sockets = self._random.random() < 0.7
        replica.crash()

    def _crash_all_replicas(self, replica: ReplicaProcess) -> None:
        for each in self._set.replicas:
            self._crash_replica(each)

    def _pause_replica(self, replica: ReplicaProcess) -> None:
        replica.pause()
        self._scheduler.schedule(self._draw_duration(), replica.resume)

    def _slow_disk(self, replica: ReplicaProcess) -> None:
        replica.max_sync_delay = 0.5
        self._scheduler.schedule(self._draw_duration(), setattr, replica, "max_sync_delay", 0.002)

    def _cut_off_replica(self, replica: ReplicaProcess) -> None:
        probability = self._random.choice([0.3, 0.6, 1.0])
        names = [name for name in self._set.list_names() if self._random.random() < probability]
        self._set.block_links(replica, names, self._draw_duration())

    def _replace_disk(self, replica: ReplicaProcess) -> None:
        """Only one replica at a time is without its data, and none if a write may have a single copy."""
        previous = self._damaged_replica
        if previous is not None and not (previous.server and previous.server.is_verified):
            replica = previous
        self._crash_replica(replica)
        if self._set.min_log_copies > 1:
            image, segments = self._random.choice(self._disks[replica.index])
            self._damaged_replica, replica.frames.segments = replica, segments.copy()
            replica.database.restore_image(image)
            replica.primary_epoch = 0
            self._scheduler.trace_event(replica.route_name, "gets a disk of", replica.frames.next_sequence)
