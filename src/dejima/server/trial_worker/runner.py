"""Distributes a peer's trial jobs over its workers, and replaces a worker that has exited or stalled."""

import asyncio
import logging
import socket
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

from dejima.backends.postgresql.database import PostgresqlDatabase
from dejima.engine.claims.stripes import StripeOwner
from dejima.engine.interface import Step
from dejima.engine.jobs import Apply, CaptureStep, Job, RunLargeStep, RunTrials, TrialJob
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.runtime.jobs import JobRunner
from dejima.server.trial_worker.peer_side import ChannelToWorker, OnResult
from dejima.server.workers.process import start_worker_process

WORKER_MODULE = "dejima.server.trial_worker.worker_side"
CHECK_INTERVAL_SECONDS = 0.5
MAX_SILENT_CHECK_COUNT = 5
"""Checks are counted instead of seconds, so that a pause of both processes does not end the worker."""
MAX_RESTART_DELAY_SECONDS = 60.0


logger = logging.getLogger(__name__)


def _list_portable_steps(job: Job) -> list[Step] | None:
    """Return the steps of `job`, or None if it needs the writer, a session or no database at all."""
    match job:
        case RunTrials(requests) if all(each.connection_id is None for each in requests):
            return [step for each in requests for step in each.steps]
        case RunLargeStep(step=step, connection_id=None) | CaptureStep(step=Step(replay=None) as step):
            return [step]
    return None


@dataclass
class _ResubmittedCallback:
    """The callback of a job that one worker has lost. The job itself may be what ends each worker."""

    on_result: OnResult

    def __call__(self, result: Any) -> None:
        self.on_result(result)


class WorkerJobRunner(JobRunner):
    def __init__(
        self, database: ManagedDatabase, on_failure: Callable[[Exception], None], worker_count: int
    ) -> None:
        super().__init__(database, on_failure)
        self._channels: list[ChannelToWorker] = []
        self._worker_count = worker_count
        self._supervisors = [
            asyncio.create_task(self._supervise_worker(index)) for index in range(worker_count)
        ]

    def start_job(self, job: Job, on_result: OnResult) -> None:
        if type(job) is Apply:
            return super().start_job(job, partial(self._finish_apply, job, on_result))
        if not (steps := _list_portable_steps(job)) or (channel := self._select_channel(steps)) is None:
            return super().start_job(job, on_result)
        channel.send_job(cast(TrialJob, job), steps, on_result)

    def close(self) -> None:
        for supervisor in self._supervisors:
            supervisor.cancel()
        super().close()

    def _list_ready_channels(self) -> list[ChannelToWorker]:
        return [each for each in self._channels if each.is_ready and not each.adapter.is_closed]

    def _select_channel(self, steps: list[Step]) -> ChannelToWorker | None:
        """Return None if the peer should run `steps`.

        SKIP LOCKED with ORDER BY has no stripes, and such claims see each other only within one worker.
        """
        if not (channels := self._list_ready_channels()):
            return None
        adapter = channels[0].adapter
        if adapter.get_problem() or all(map(adapter.requests.may_be_copy, steps)):
            return None
        least_busy = min(channels, key=lambda each: len(each.running_jobs))
        if least_busy is not channels[0] and adapter.requests.has_claim(steps, is_ordered=True):
            return channels[0]
        return least_busy

    def _finish_apply(self, job: Apply, on_result: OnResult, result: Any) -> None:
        if channels := self._list_ready_channels():
            operations = channels[0].adapter.row_cache.select_operations(job.commits)
            for channel in channels:
                channel.add_applied_operations(operations)
        on_result(result)

    async def _supervise_worker(self, worker_index: int) -> None:
        delay_seconds = CHECK_INTERVAL_SECONDS
        while True:
            adapter = cast(PostgresqlDatabase, self._database.adapter)
            if adapter.can_attach_trials():
                self._channels.append(channel := ChannelToWorker(adapter, worker_index))
                try:
                    await self._run_worker(channel)
                except OSError as error:
                    logger.error("trial_worker_failed", extra={"cause": str(error)})
                self._channels.remove(channel)
                jobs, channel.running_jobs = channel.running_jobs, {}
                for job, on_result in jobs.values():
                    if isinstance(on_result, _ResubmittedCallback):
                        super().start_job(job, on_result)
                    else:
                        self.start_job(job, _ResubmittedCallback(on_result))
                has_failed = not (channel.is_ready or adapter.is_closed)
                delay_seconds = 2 * delay_seconds if has_failed else CHECK_INTERVAL_SECONDS
            await asyncio.sleep(min(delay_seconds, MAX_RESTART_DELAY_SECONDS))

    async def _run_worker(self, channel: ChannelToWorker) -> None:
        """Start a worker, and kill it once it has stalled or its adapter closes."""
        peer_socket, worker_socket = socket.socketpair()
        with worker_socket:
            process = start_worker_process(WORKER_MODULE, [worker_socket.fileno()])
        channel.adapter.close_listeners[channel.worker_index] = process.kill
        closing = asyncio.create_task(channel.closed.wait())
        try:
            await asyncio.get_running_loop().create_unix_connection(lambda: channel, sock=peer_socket)
            channel.send_message(channel.adapter.create_attachment())
            channel.send_message(StripeOwner(channel.worker_index, self._worker_count))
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
