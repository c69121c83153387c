"""Emits a peer's database jobs, and keeps those that reopen the database apart from all others."""

from collections import deque
from functools import partial
from typing import Any

from dejima.engine.jobs import Job, Procedure, is_exclusive
from dejima.protocol.interface import ResultCallback
from dejima.protocol.outbox import Outbox


class JobQueue:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._running_count = 0
        self._waiting: deque[tuple[Job, ResultCallback]] = deque()
        self._is_running_exclusive = False

    def is_reopening(self) -> bool:
        """Return whether an exclusive job runs or waits."""
        return self._is_running_exclusive or bool(self._waiting)

    def submit_job(self, job: Job, on_result: ResultCallback) -> None:
        if self._waiting or self._is_running_exclusive or is_exclusive(job):
            self._waiting.append((job, on_result))
            self._start_jobs()
        else:
            self._emit_job(job, on_result)

    def run_procedure(self, procedure: Procedure[None], result: Any = None) -> None:
        """Run `procedure` up to its next job now, and continue it with each result."""
        try:
            job = procedure.send(result)
        except StopIteration:
            return
        self.submit_job(job, partial(self.run_procedure, procedure))

    def _start_jobs(self) -> None:
        waiting = self._waiting
        while waiting and not self._is_running_exclusive:
            if is_exclusive(waiting[0][0]):
                if self._running_count:
                    return
                self._is_running_exclusive = True
            self._emit_job(*waiting.popleft())

    def _emit_job(self, job: Job, on_result: ResultCallback) -> None:
        self._running_count += 1
        self._outbox.add_job(job, partial(self._finish_job, on_result))

    def _finish_job(self, on_result: ResultCallback, result: Any) -> None:
        self._running_count -= 1
        self._is_running_exclusive = False
        on_result(result)
        if self._waiting:
            self._start_jobs()
