"""Scans snapshots in a child process: a thread would hold the interpreter lock against the write path.

The child executes pickled calls of `_Calls` from its standard input, and exits when that closes.
"""

import asyncio
import gc
import os
import pickle
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, suppress
from typing import Any

from dejima.backends.connect import connect_snapshot
from dejima.engine.copies.range_digests import RangeSummary
from dejima.engine.copies.read_snapshots import ReadSnapshot
from dejima.engine.copies.scans import ScanError, ScanPriority, ViewScan
from dejima.runtime.memory import GC_THRESHOLDS

SCAN_NICENESS = 10


class Scanner:
    """The parent's side. Make one call at a time."""

    def __init__(self) -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            process_group=0,
        )
        # Not in the child: its imports take half a second of CPU time.
        os.setpriority(os.PRIO_PROCESS, self._process.pid, os.getpriority(os.PRIO_PROCESS, 0) + SCAN_NICENESS)

    async def connect_database(self, database_url: str) -> None:
        await self._call_child("connect_database", database_url)

    async def open_snapshot(self) -> None:
        await self._call_child("open_snapshot")

    async def summarize_views(self, scans: list[ViewScan], priority: ScanPriority) -> list[RangeSummary]:
        summaries: list[RangeSummary] = await self._call_child("summarize_views", scans, priority)
        return summaries

    async def disconnect_database(self) -> None:
        await self._call_child("disconnect_database")

    async def advance_job(self, job_id: int, job: Callable[[], Iterator[object]] | None) -> Any:
        """Return the next result of `job`, which starts at the first call. None in its place ends it."""
        return await self._call_child("advance_job", job_id, job)

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    async def _call_child(self, *call: object) -> Any:
        return await asyncio.to_thread(self._exchange_messages, call)

    def _exchange_messages(self, call: tuple[object, ...]) -> Any:
        assert self._process.stdin and self._process.stdout
        try:
            self._process.stdin.write(pickle.dumps(call))
            self._process.stdin.flush()
            error_type, result = pickle.load(self._process.stdout)
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            error_type = type(error).__name__
        if error_type:
            raise ScanError(error_type)
        return result


class _Calls:
    def __init__(self) -> None:
        self._resources = ExitStack()
        self._jobs: dict[int, Iterator[object]] = {}

    def connect_database(self, database_url: str) -> None:
        self.disconnect_database()
        self._snapshot = self._resources.enter_context(
            closing(ReadSnapshot(connect_snapshot(database_url), {}))
        )

    def open_snapshot(self) -> None:
        self._snapshot.get_applied_position()

    def summarize_views(self, scans: list[ViewScan], priority: ScanPriority) -> list[RangeSummary]:
        self._snapshot.priority = priority
        summaries = dict(self._snapshot.summarize_views(scans))
        return [summaries[index] for index in range(len(scans))]

    def disconnect_database(self) -> None:
        self._resources.close()

    def advance_job(self, job_id: int, job: Callable[[], Iterator[object]] | None) -> object:
        if job is None:
            self._jobs.pop(job_id, None)
            return None
        if job_id not in self._jobs:
            self._jobs[job_id] = job()
        return next(self._jobs[job_id], None)


def _serve_calls() -> None:
    gc.set_threshold(*GC_THRESHOLDS)
    calls = _Calls()
    while True:
        method, *arguments = pickle.load(sys.stdin.buffer)
        try:
            reply = ("", getattr(calls, method)(*arguments))
        except Exception as error:
            reply = (type(error).__name__, None)
        sys.stdout.buffer.write(pickle.dumps(reply))
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    with suppress(EOFError, BrokenPipeError):
        _serve_calls()
