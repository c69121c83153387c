"""Distributes a peer's trial jobs over its workers."""

import pickle
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any, cast

from dejima.engine.claims.stripes import ROTATION_SECONDS, StripeOwner
from dejima.engine.interface import Step
from dejima.engine.jobs import Apply, CaptureStep, Job, RunLargeStep, RunTrials, TrialJob
from dejima.engine.reconfigurable_database import ManagedDatabase
from dejima.runtime.jobs import JobRunner
from dejima.server.workers.adapter_link import LinkToWorker, OnResult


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
        self,
        database: ManagedDatabase,
        set_concurrency: Callable[[int], None],
        on_failure: Callable[[Exception], None],
    ) -> None:
        super().__init__(database, on_failure)
        self.links: list[LinkToWorker] = []
        """To the workers that take jobs."""
        self.draining_links: list[LinkToWorker] = []
        self._rotation_seconds = ROTATION_SECONDS
        self._job_counts = [0, 0]
        """Of the jobs that begin with another member's change, and with this one's write."""
        self._set_concurrency = set_concurrency

    def add_link(self, link: LinkToWorker) -> None:
        self.links.append(link)
        self._divide_work()

    def drain_link(self, link: LinkToWorker) -> None:
        """Send `link` no more jobs. It still learns of applied commits."""
        if link in self.links:
            self.links.remove(link)
            self.draining_links.append(link)
            self._divide_work()

    def remove_link(self, link: LinkToWorker) -> None:
        self.drain_link(link)
        self.draining_links.remove(link)

    def _divide_work(self) -> None:
        self._set_concurrency(1 + len(self.links))  # The server runs one job while the workers compute.
        for index, link in enumerate(self.links):
            link.stripe_owner = StripeOwner(index, len(self.links), self._rotation_seconds)

    def start_job(self, job: Job, on_result: OnResult) -> None:
        if type(job) is Apply:
            return super().start_job(job, partial(self._finish_apply, job, on_result))
        if not (self.links and (steps := _list_portable_steps(job))):
            return super().start_job(job, on_result)
        self._job_counts[bool(steps[0].statements or steps[0].replay)] += 1
        if (link := self._select_link(steps)) is None:
            return super().start_job(job, on_result)
        link.send_job(cast(TrialJob, job), steps, on_result)

    def take_incoming_fraction(self) -> float:
        """Return the fraction of the trial jobs since the previous call that other members have caused."""
        (incoming_count, own_count), self._job_counts = self._job_counts, [0, 0]
        return incoming_count / max(incoming_count + own_count, 1)

    def set_rotation(self, rotation_seconds: float) -> None:
        self._rotation_seconds = rotation_seconds
        self._divide_work()

    def resubmit_jobs(self, link: LinkToWorker) -> None:
        """Call this from a `call_soon` callback or a task, once `link` has ended and has left `links`."""
        for job, on_result in link.running_jobs.values():
            if isinstance(on_result, _ResubmittedCallback):
                super().start_job(job, on_result)
            else:
                self.start_job(job, _ResubmittedCallback(on_result))

    def _select_link(self, steps: list[Step]) -> LinkToWorker | None:
        """Return None if the peer should run `steps`.

        SKIP LOCKED with ORDER BY has no stripes, and such claims see each other only within one worker.
        """
        if not (links := [link for link in self.links if link.can_take_job()]):
            return None
        first_link = links[0]
        adapter = first_link.adapter
        if adapter.is_closed or adapter.get_problem() or all(map(adapter.requests.may_be_copy, steps)):
            return None
        least_busy = min(links, key=lambda each: len(each.running_jobs))
        if least_busy is not first_link and adapter.requests.has_claim(steps, is_ordered=True):
            return first_link
        return least_busy

    def _finish_apply(self, job: Apply, on_result: OnResult, result: Any) -> None:
        if links := self.links + self.draining_links:
            operations = links[0].adapter.row_cache.select_operations(job.commits)
            pickled_operations = None if operations is None else pickle.dumps(operations)
            for link in links if operations != [] else ():
                link.add_applied_operations(pickled_operations)
        on_result(result)
