"""The peer's end of the connection to one trial worker."""

import logging
from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from dejima.backends.postgresql.database import PostgresqlDatabase
from dejima.engine.interface import Operations, Step, TrialRequest
from dejima.engine.jobs import RunTrials, TrialJob
from dejima.model.changes import LockKey
from dejima.server.trial_worker import messages
from dejima.server.trial_worker.channel import AdapterChannel

_MAX_UNSENT_OPERATION_COUNT = 1000

OnResult = Callable[[Any], None]

logger = logging.getLogger(__name__)


class ChannelToWorker(AdapterChannel):
    """The connection to a worker that is attached to `adapter`."""

    def __init__(self, adapter: PostgresqlDatabase, worker_index: int) -> None:
        super().__init__()
        self.worker_index = worker_index
        self.adapter = adapter
        self.is_ready = False
        self.silent_check_count = 0
        self.running_jobs: dict[int, tuple[TrialJob, OnResult]] = {}
        self._sent_count = self._received_count = 0
        self._applied_operations: Operations | None = []

    def add_applied_operations(self, operations: Operations | None) -> None:
        """Keep a result of `RowCache.select_operations` for the next job, so that it wakes no worker."""
        if (
            operations is None
            or self._applied_operations is None
            or len(self._applied_operations) > _MAX_UNSENT_OPERATION_COUNT
        ):
            self._applied_operations = None
        else:
            self._applied_operations += operations

    def send_job(self, job: TrialJob, steps: list[Step], on_result: OnResult) -> None:
        self.adapter.prepare_attached_trials(steps)
        self._sent_count += 1
        self.running_jobs[self._sent_count] = job, on_result
        excluded_keys: set[LockKey] = set()
        if type(job) is RunTrials:
            job = RunTrials(self._copy_requests(job.requests, excluded_keys))
        applied, self._applied_operations = self._applied_operations, []
        pending_values = self.adapter.store.sequences.pending_values
        self.send_with_names(
            messages.StartJob(
                self._sent_count, job, excluded_keys, self._received_count, applied, pending_values
            )
        )

    def _copy_requests(self, requests: list[TrialRequest], excluded_keys: set[LockKey]) -> list[TrialRequest]:
        """Reduce the views of the lock table to the keys that claims look up. Fill `excluded_keys`."""
        select_keys = self.adapter.executor.claims.select_keys
        for view in {id(each.excluded_keys): each.excluded_keys for each in requests}.values():
            excluded_keys |= select_keys(view)
        return [
            replace(
                each,
                excluded_keys=() if each.excluded_keys == () else excluded_keys,
                held_locks=select_keys(each.held_locks) if each.held_locks else (),
            )
            for each in requests
        ]

    def handle_messages(self, batch: list[Any]) -> None:
        self.silent_check_count = 0
        for message in batch:
            match message:
                case messages.JobResult(job_id, result) if job_id in self.running_jobs:
                    self._received_count += 1
                    job, on_result = self.running_jobs.pop(job_id)
                    self.adapter.unblock_trials(result if type(job) is RunTrials else [result])
                    on_result(result)
                case messages.SequenceValues(operations):
                    self.adapter.store.sequences.record_values(operations)
                case messages.ObservedNames():
                    self.add_names(message)
                case messages.Heartbeat(pid, backend_pids):
                    if not self.is_ready:
                        logger.info("trial_worker_ready", extra={"pid": pid})
                    self.is_ready, self.adapter.attached_backend_pids[self.worker_index] = True, backend_pids
