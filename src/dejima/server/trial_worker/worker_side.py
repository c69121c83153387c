"""Runs the peer's trial jobs in the worker process."""

import asyncio
import logging
import os
import socket
from collections import deque
from functools import partial
from typing import Any

from dejima.backends.postgresql.attachment import Attachment
from dejima.backends.postgresql.database import attach_database
from dejima.engine.claims.stripes import StripeOwner
from dejima.engine.jobs import CheckServer, RunTrials
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.model.changes import WRITE, LockKey
from dejima.runtime.jobs import JobRunner
from dejima.runtime.memory import compact_heap_when_idle, freeze_heap
from dejima.server.logs import configure_logging
from dejima.server.trial_worker import messages
from dejima.server.trial_worker.channel import AdapterChannel
from dejima.server.trial_worker.messages import StartJob

HEARTBEAT_SECONDS = 1.0

logger = logging.getLogger(__name__)


async def run_worker(channel_descriptor: int) -> None:
    """Run jobs until the channel closes or a job raises an exception."""
    worker, channel_socket = _Worker(), socket.socket(fileno=channel_descriptor)
    await asyncio.get_running_loop().create_unix_connection(lambda: worker, sock=channel_socket)
    compaction = asyncio.create_task(compact_heap_when_idle())
    await worker.closed.wait()
    compaction.cancel()


class _Worker(AdapterChannel):
    def __init__(self) -> None:
        super().__init__()
        self._running_jobs: dict[int, StartJob] = {}
        self._result_count = 0
        self._claimed_keys: deque[tuple[int, list[LockKey]]] = deque()
        """By the number of a result, the keys that the peer may not have locked when it sent a job."""
        self._is_checking_server = False

    def handle_messages(self, batch: list[Any]) -> None:
        self._loop.call_soon(self._handle_batch, batch)  # A socket callback must not start a lane.

    def _handle_batch(self, batch: list[Any]) -> None:
        try:
            for message in batch:
                match message:
                    case StartJob():
                        self._start_job(message)
                    case messages.ObservedNames():
                        self.add_names(message)
                    case Attachment():
                        self._attach_database(message)
                    case StripeOwner():
                        self.adapter.executor.claims.stripe_owner = message
        except Exception as error:
            self._report_failure(error)

    def _attach_database(self, attachment: Attachment) -> None:
        configure_logging(attachment.config.name)
        self.adapter = attach_database(attachment)
        self.adapter.pool.on_open = self._send_heartbeat
        database = ManagedDatabase(lambda *_: self.adapter, attachment.alliance, attachment.config)
        self._runner = JobRunner(database.open_handle(), self._report_failure)
        freeze_heap()
        self._handle_timer()

    def _report_failure(self, error: Exception) -> None:
        logger.error("trial_worker_failed", exc_info=error)
        self._transport.abort()

    def _handle_timer(self) -> None:
        self._send_heartbeat()
        if not self._is_checking_server:
            self._is_checking_server = True
            self._runner.start_job(CheckServer(), self._finish_check)
        self._loop.call_later(HEARTBEAT_SECONDS, self._loop.call_soon, self._handle_timer)

    def _finish_check(self, _: None) -> None:
        self._is_checking_server = False

    def _send_heartbeat(self) -> None:
        self.send_message(messages.Heartbeat(os.getpid(), self.adapter.pool.list_backend_pids()))

    def _start_job(self, message: StartJob) -> None:
        self.adapter.row_cache.add_committed_operations(message.applied_operations)
        self.adapter.store.sequences.pending_values = message.pending_sequence_values
        claimed_keys = self._claimed_keys
        while claimed_keys and claimed_keys[0][0] <= message.received_count:
            claimed_keys.popleft()
        for _, keys in claimed_keys:
            message.excluded_keys.update(keys)
        self._running_jobs[message.job_id] = message
        self._runner.start_job(message.job, partial(self._send_result, message.job_id))

    def _send_result(self, job_id: int, result: Any) -> None:
        job, names = self._running_jobs.pop(job_id).job, self.adapter.executor.claims.key_names
        self._result_count += 1
        if names and type(job) is RunTrials:
            keys = [
                key for each in result for key, mode in each.locks.items() if key[0] in names and mode & WRITE
            ]
            self._claimed_keys.append((self._result_count, keys))
            for running in self._running_jobs.values():
                running.excluded_keys.update(keys)
        if operations := self.adapter.store.sequences.take_new_values():
            self.send_message(messages.SequenceValues(operations))
        self.send_with_names(messages.JobResult(job_id, result))
