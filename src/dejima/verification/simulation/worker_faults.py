"""Faults that affect only some of a peer's processes."""

from collections.abc import Callable

from dejima.verification.simulation.cluster import Cluster
from dejima.verification.simulation.workers import MAX_WORKER_COUNT, WorkerPool, WorkerProcess


class WorkerFaults:
    """Each fault takes the name of a node. For a witness, it selects a random peer."""

    def __init__(self, cluster: Cluster, draw_duration: Callable[[], float]) -> None:
        self._cluster = cluster
        self._random = cluster.random
        self._draw_duration = draw_duration

    def list_faults(self) -> list[Callable[[str], None]]:
        return [
            self.crash_worker,
            self.pause_worker,
            self.detach_worker,
            self.pause_sequencer,
            self.resize_pool,
        ]

    def configure_pools(self) -> None:
        for pool in self._cluster.worker_pools.values():
            pool.set_channel_delay(self._random.choice([0.0001, 0.003, 0.003, 0.03]))

    def crash_worker(self, name: str) -> None:
        pool = self._select_pool(name)
        if worker := self._select_worker(pool):
            pool.crash_worker(worker, self._draw_duration())

    def pause_worker(self, name: str) -> None:
        if worker := self._select_worker(self._select_pool(name)):
            worker.pause()
            self._cluster.scheduler.schedule(self._draw_duration(), worker.resume)

    def detach_worker(self, name: str) -> None:
        """The peer takes a running worker for stalled."""
        pool = self._select_pool(name)
        if worker := self._select_worker(pool):
            pool.detach_worker(worker, self._draw_duration())

    def pause_sequencer(self, name: str) -> None:
        peer = self._select_pool(name).peer
        peer.pause(with_children=False)
        self._cluster.scheduler.schedule(self._draw_duration(), peer.resume)

    def resize_pool(self, name: str) -> None:
        self._select_pool(name).resize_pool(self._random.randint(0, MAX_WORKER_COUNT))

    def _select_pool(self, name: str) -> WorkerPool:
        peers = self._cluster.peers
        return self._cluster.worker_pools[peers.get(name) or self._random.choice(list(peers.values()))]

    def _select_worker(self, pool: WorkerPool) -> WorkerProcess | None:
        return self._random.choice(list(pool.workers.values())) if pool.workers else None
