"""The further workers of a peer. This does what the server's pool of worker processes does."""

import math
from functools import partial
from random import Random
from typing import Any

from msgspec import msgpack

from dejima.engine.jobs import Job, RunTrials
from dejima.protocol.interface import ResultCallback
from dejima.protocol.peer import Peer
from dejima.protocol.workers.channel_messages import NoticeBatch, RequestBatch
from dejima.protocol.workers.slots import SLOT_COUNT, get_slot
from dejima.protocol.workers.worker import AttemptWorker
from dejima.verification.simulation.channels import Channel
from dejima.verification.simulation.network import Packet
from dejima.verification.simulation.process import Environment, NodeProcess, PeerProcess
from dejima.verification.simulation.scheduler import ViolationError

MAX_WORKER_COUNT = 3
_MAX_START_DELAY = 0.05
_DRAIN_CHECK_SECONDS = 0.02
_NOTICE_DECODER, _REQUEST_DECODER = msgpack.Decoder(NoticeBatch), msgpack.Decoder(RequestBatch)


class WorkerProcess(NodeProcess[Any]):
    """It is never restarted. Its trials use the database of its peer, and it has no log."""

    def __init__(self, peer: PeerProcess, index: int, environment: Environment) -> None:
        super().__init__(f"{peer.name}.{index}", environment)
        self.index = index
        self.is_draining = False
        self.max_poll_delay = peer.max_poll_delay
        self.may_close_connection = lambda: peer.may_close_connection()
        self.requests = Channel(self._scheduler, self._random, _REQUEST_DECODER, self._deliver_requests)
        self.notices = Channel(self._scheduler, self._random, _NOTICE_DECODER, self._deliver_notices)
        self.channels[0] = self.requests
        self._peer = peer

    @property
    def now(self) -> float:
        return self._peer.now

    def _create_node(self, records: list[Any], random: Random) -> AttemptWorker:
        return AttemptWorker(self._peer.managed_database, random, self.now)

    def _deliver_requests(self, batch: RequestBatch) -> None:
        def handle_requests(node: Peer, now: float) -> None:
            if not self.requests.is_closed:  # The peer may have been paused since.
                self._scheduler.trace_event(self._peer.name, "receives from", self.name, batch)
                node.workers.handle_requests(self.index, batch, now)

        self._peer.call_node(handle_requests)

    def _deliver_notices(self, batch: NoticeBatch) -> None:
        def handle_notices(node: AttemptWorker, now: float) -> None:
            self._scheduler.trace_event(self.name, "receives", batch)
            node.handle_notices(batch, now)

        self.call_node(handle_notices)

    def _poll_node(self, node: AttemptWorker) -> None:
        super()._poll_node(node)
        node.validate_state()
        if self.log.buffered_writes:
            raise ViolationError(f"the worker {self.name} has emitted a log record")

    def send_message(self, receiver: str, message: Any) -> None:
        self._peer.send_worker_message(receiver, message)

    def _start_job(self, job: Job, callback: ResultCallback) -> None:
        """A worker's database does not know its position, so the worker must supply a lower bound."""
        if not isinstance(job, RunTrials):
            raise ViolationError(f"the worker {self.name} cannot run {job}")

        def run_job() -> None:
            trials = self._peer.managed_database.run_job(job)
            self._scheduler.coverage["worker.trials"] += len(trials)
            for trial in trials:
                trial.snapshot_position = 0
            deliver = partial(self._call_handler, lambda node, now: node.handle_result(callback, trials, now))
            self._peer.deliver_result(
                job, partial(self._schedule_event, self._peer.draw_job_delay(job), deliver)
            )

        self._schedule_event(self._peer.draw_job_delay(job), run_job)


class WorkerPool:
    """Keeps `worker_count` workers attached to `peer` while that is running."""

    def __init__(self, peer: PeerProcess, environment: Environment, worker_count: int) -> None:
        self.peer = peer
        self.worker_count = worker_count
        self.workers: dict[int, WorkerProcess] = {}
        """The attached ones. Each may have crashed without the peer's knowledge."""
        self._max_channel_delay = 0.0001
        self.misrouting_probability = 0.0
        """Of a message's arrival at a random process, as on a connection whose slots are outdated."""
        self._detached_workers: list[WorkerProcess] = []
        self._environment = environment
        _, self._scheduler, _, self._random = environment
        peer.start_listeners.append(self._schedule_starts)
        peer.crash_listeners.append(self._stop_workers)
        peer.select_receiver, peer.list_children = self._select_receiver, self._list_running_workers
        self._schedule_starts()

    def set_channel_delay(self, max_delay: float) -> None:
        self._max_channel_delay = max_delay
        for worker in self.workers.values():
            worker.requests.max_delay = worker.notices.max_delay = max_delay

    def resize_pool(self, worker_count: int) -> None:
        self._scheduler.trace_event(self.peer.name, "gets", worker_count, "workers")
        self.worker_count = worker_count
        self._schedule_starts()
        self.peer.call_node(self._drain_workers)

    def crash_worker(self, worker: WorkerProcess, detection_delay: float) -> None:
        worker.crash()
        self._scheduler.schedule(detection_delay, self.detach_worker, worker, 0.0)

    def detach_worker(self, worker: WorkerProcess, exit_delay: float) -> None:
        """Close the channels of `worker`. It runs, and can send to other nodes, for another `exit_delay`."""

        def close_channels(node: Peer, now: float) -> None:
            if self.workers.get(worker.index) is worker:
                self._scheduler.trace_event(self.peer.name, "detaches", worker.name)
                worker.requests.is_closed = True
                del self.workers[worker.index], self.peer.channels[worker.index]
                node.workers.detach_worker(worker.index)
                self._detached_workers.append(worker)
                self._scheduler.schedule(exit_delay, worker.crash)
                self._schedule_starts()

        self.peer.call_node(close_channels)

    def has_all_slots(self) -> bool:
        """Return whether the workers know that they have all slots, or there should be no worker."""
        slot_count = sum(worker.node.slot_mask.bit_count() for worker in self.workers.values() if worker.node)
        return len(self.workers) == self.worker_count and slot_count == SLOT_COUNT * bool(self.worker_count)

    def list_unfinished_work(self) -> list[str]:
        """Describe what keeps the pool from being idle at its size."""
        node, name = self.peer.node, self.peer.name
        if node is None:
            return []
        if sorted(self.workers) != list(range(1, self.worker_count + 1)):
            return [f"{name} has the workers {sorted(self.workers)} instead of {self.worker_count}"]
        return [
            f"{worker.name} is not idle"
            for worker in self.workers.values()
            if worker.node is None or worker.node.get_deadline() < math.inf
        ]

    def _list_running_workers(self) -> list[NodeProcess[Any]]:
        self._detached_workers = [worker for worker in self._detached_workers if worker.is_running]
        return [worker for worker in (*self.workers.values(), *self._detached_workers) if worker.is_running]

    def _schedule_starts(self) -> None:
        for index in range(1, self.worker_count + 1):
            delay = self._random.random() * _MAX_START_DELAY
            self._scheduler.schedule(delay, self.peer.call_node, partial(self._start_worker, index))

    def _start_worker(self, index: int, node: Peer, now: float) -> None:
        if index <= self.worker_count and index not in self.workers:
            worker = self.workers[index] = WorkerProcess(self.peer, index, self._environment)
            worker.requests.max_delay = worker.notices.max_delay = self._max_channel_delay
            worker.start()
            self.peer.channels[index] = worker.notices
            node.workers.attach_worker(index)

    def _drain_workers(self, node: Peer, now: float) -> None:
        for worker in self.workers.values():
            if worker.index > self.worker_count and not worker.is_draining:
                worker.is_draining = True
                node.workers.drain_worker(worker.index)
                self._stop_when_idle(worker, node, now)

    def _stop_when_idle(self, worker: WorkerProcess, node: Peer, now: float) -> None:
        if self.workers.get(worker.index) is not worker:
            return
        if node.workers.is_idle(worker.index):
            self._scheduler.coverage["worker.drains"] += 1
            self._scheduler.schedule(0.0, self.detach_worker, worker, 0.0)
        else:
            check = partial(self._stop_when_idle, worker)
            self._scheduler.schedule(_DRAIN_CHECK_SECONDS, self.peer.call_node, check)

    def _stop_workers(self) -> None:
        for worker in self._list_running_workers():
            worker.crash()
        for worker in self.workers.values():
            worker.requests.is_closed = True
        self.workers.clear()
        self.peer.channels.clear()

    def _select_receiver(self, packet: Packet) -> NodeProcess[Any]:
        slot = get_slot(packet.sender, packet.receiver, packet.message)
        if slot is None:
            return self.peer
        if self.misrouting_probability and self._random.random() < self.misrouting_probability:
            self._scheduler.coverage["worker.misrouted_messages"] += 1
            return self._random.choice([self.peer, *self._list_running_workers()])
        for worker in self._list_running_workers():
            if worker.get_node().slot_mask >> slot & 1:
                return worker
        return self.peer
