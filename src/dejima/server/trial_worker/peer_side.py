"""Sends a peer's trial jobs to its worker, and replaces a worker that has exited or stalled."""

import asyncio
import logging
import socket
from collections.abc import Callable
from functools import partial
from typing import Any, cast

from msgspec.structs import replace

from dejima.changes import LockKey
from dejima.database.interface import Step, TrialRequest
from dejima.database.jobs import Apply, CaptureStep, Job, PredictUpdates, RunLargeStep, RunTrials, TrialJob
from dejima.database.managed import ManagedDatabase
from dejima.database.postgresql.database import PostgresqlDatabase
from dejima.runtime.jobs import JobRunner
from dejima.server.trial_worker import messages
from dejima.server.trial_worker.channel import AdapterChannel
from dejima.server.workers.process import start_worker_process

WORKER_MODULE = "dejima.server.trial_worker.worker_side"
CHECK_INTERVAL_SECONDS = 0.5
MAX_SILENT_CHECK_COUNT = 5
"""Checks are counted instead of seconds, so that a pause of both processes does not end the worker."""
MAX_RESTART_DELAY_SECONDS = 60.0

_OnResult = Callable[[Any], None]

logger = logging.getLogger(__name__)


def _list_portable_steps(job: Job) -> list[Step] | None:
    """Return the steps of `job`, or None if it needs the writer, a session or no database at all."""
    match job:
        case RunTrials(requests) if all(each.connection_id is None for each in requests):
            return [step for each in requests for step in each.steps]
        case RunLargeStep(step=step, connection_id=None) | CaptureStep(step=Step(replay=None) as step):
            return [step]
        case PredictUpdates():
            return []
    return None


class _WorkerChannel(AdapterChannel):
    """The connection to a worker that is attached to `adapter`."""

    def __init__(self, adapter: PostgresqlDatabase) -> None:
        super().__init__()
        self.adapter = adapter
        self.is_ready = False
        self.silent_check_count = 0
        self.running_jobs: dict[int, tuple[TrialJob, _OnResult]] = {}
        self._sent_count = self._received_count = 0

    def send_job(self, job: TrialJob, steps: list[Step], on_result: _OnResult) -> None:
        self.adapter.prepare_attached_trials(steps)
        self._sent_count += 1
        self.running_jobs[self._sent_count] = job, on_result
        excluded_keys: set[LockKey] = set()
        if type(job) is RunTrials:
            job = RunTrials(self._copy_requests(job.requests, excluded_keys))
        self.send_with_names(messages.StartJob(self._sent_count, job, excluded_keys, self._received_count))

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
                    if type(job) is not PredictUpdates:
                        self.adapter.unblock_trials(result if type(job) is RunTrials else [result])
                    on_result(result)
                case messages.SequenceValues(operations):
                    self.adapter.store.sequences.record_values(operations)
                case messages.ObservedNames():
                    self.add_names(message)
                case messages.Heartbeat(pid, backend_pids):
                    if not self.is_ready:
                        logger.info("trial_worker_ready", extra={"pid": pid})
                    self.is_ready, self.adapter.attached_backend_pids[WORKER_MODULE] = True, backend_pids


class WorkerJobRunner(JobRunner):
    def __init__(self, database: ManagedDatabase, on_failure: Callable[[Exception], None]) -> None:
        super().__init__(database, on_failure)
        self._channel: _WorkerChannel | None = None
        self._supervisor = asyncio.create_task(self._supervise_worker())

    def start_job(self, job: Job, on_result: _OnResult) -> None:
        if type(job) is Apply:
            return super().start_job(job, partial(self._finish_apply, job, on_result))
        channel = self._get_ready_channel()
        if channel is None or channel.adapter.get_problem() or (steps := _list_portable_steps(job)) is None:
            return super().start_job(job, on_result)
        channel.send_job(cast(TrialJob, job), steps, on_result)

    def close(self) -> None:
        self._supervisor.cancel()
        super().close()

    def _get_ready_channel(self) -> _WorkerChannel | None:
        channel = self._channel
        return channel if channel and channel.is_ready and not channel.adapter.is_closed else None

    def _finish_apply(self, job: Apply, on_result: _OnResult, result: Any) -> None:
        """The worker's row cache gets the commits before any trial whose snapshot must include them."""
        if channel := self._get_ready_channel():
            operations = channel.adapter.row_cache.select_operations(job.commits)
            if operations != []:
                channel.send_message(messages.AppliedOperations(operations))
        on_result(result)

    async def _supervise_worker(self) -> None:
        delay_seconds = CHECK_INTERVAL_SECONDS
        while True:
            adapter = cast(PostgresqlDatabase, self._database.adapter)
            if adapter.can_attach_trials():
                self._channel = channel = _WorkerChannel(adapter)
                try:
                    await self._run_worker(channel)
                except OSError as error:
                    logger.error("trial_worker_failed", extra={"cause": str(error)})
                self._channel, jobs, channel.running_jobs = None, channel.running_jobs, {}
                for job, on_result in jobs.values():
                    self.start_job(job, on_result)
                has_failed = not (channel.is_ready or adapter.is_closed)
                delay_seconds = 2 * delay_seconds if has_failed else CHECK_INTERVAL_SECONDS
            await asyncio.sleep(min(delay_seconds, MAX_RESTART_DELAY_SECONDS))

    async def _run_worker(self, channel: _WorkerChannel) -> None:
        """Start a worker, and kill it once it has stalled or its adapter closes."""
        peer_socket, worker_socket = socket.socketpair()
        with worker_socket:
            process = start_worker_process(WORKER_MODULE, [worker_socket.fileno()])
        channel.adapter.close_listeners[WORKER_MODULE] = process.kill
        closing = asyncio.create_task(channel.closed.wait())
        try:
            await asyncio.get_running_loop().create_unix_connection(lambda: channel, sock=peer_socket)
            channel.send_message(channel.adapter.create_attachment())
            while not channel.adapter.is_closed:
                if closing.done() or channel.silent_check_count >= MAX_SILENT_CHECK_COUNT:
                    cause = "it has exited" if closing.done() else "it has stalled"
                    return logger.error("trial_worker_lost", extra={"pid": process.pid, "cause": cause})
                channel.silent_check_count += channel.is_ready
                await asyncio.wait([closing], timeout=CHECK_INTERVAL_SECONDS)
        finally:
            closing.cancel()
            process.kill()
            process.wait()
