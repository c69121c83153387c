"""Group commit: makes the log durable without blocking the event loop.

All copies of a frame are written concurrently, and without a thread, which would compete with the event loop
for the interpreter lock (journal/log-syncs.md).
"""

import asyncio
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from itertools import zip_longest
from typing import Any, Protocol

from dejima.errors import StorageError
from dejima.runtime.sync_queue import create_sync_queue
from dejima.storage.directory import LogDirectory
from dejima.storage.interface import LogFrame
from dejima.storage.log import Log

SyncCallback = Callable[[BaseException | None], None]


class RemoteCopy(Protocol):
    def start_write(self, frame: LogFrame) -> asyncio.Future[Any]: ...


def _build_sync_error(error: OSError) -> StorageError:
    return StorageError(f"cannot sync the log: {error.strerror}")


class LogWriter:
    def __init__(self, log: Log, remote_copy: RemoteCopy | None = None) -> None:
        """`remote_copy` stands for the standbys or the mirror process."""
        self.log = log
        self.is_mirror_available = True
        self.sync_count = 0
        self.blocked_sync: int | None = None
        """The `sync_count` of a sync that is waiting for this machine's disks."""
        self._directories = [copy for copy in log.copies if isinstance(copy, LogDirectory)]
        self._remote_copy = remote_copy
        self._running_sync: Iterator[None] | None = None
        """Yields while it has to wait. Unless `blocked_sync` is set, it may be resumed at any time."""
        self._queue = create_sync_queue(len(log.copies))
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._queue.event_descriptor, self._handle_event)

    def start_sync(self, on_finished: SyncCallback) -> None:
        """Make all appended records durable, and later call `on_finished` with None or the error.

        The caller starts no other sync until then, and none at all after an error.
        """
        self.sync_count += 1
        self._on_finished = on_finished
        running_sync = self._write_frames(self.log.take_frames())
        try:
            next(running_sync)
        except StopIteration:
            self._loop.call_soon(self.check_completion)
        self._running_sync = running_sync

    def check_completion(self) -> None:
        """Report a finished sync now, instead of in the event loop's next pass."""
        if self._running_sync is None:
            return
        failure: Exception | None = None
        try:
            if self.blocked_sync is not None and not self._queue.collect_results():
                return
            self.blocked_sync = None
            for _ in self._running_sync:
                return
        except OSError as error:
            failure = _build_sync_error(error)
        except Exception as error:
            failure = error
        self._running_sync = None
        self._on_finished(failure)

    async def close(self) -> None:
        self._running_sync = None
        self._loop.remove_reader(self._queue.event_descriptor)

    def _handle_event(self) -> None:
        self._queue.clear_event()
        self.check_completion()

    def _write_frames(self, frames: list[LogFrame]) -> Iterator[None]:
        try:
            for frame in frames:
                remote_write = None if self._remote_copy is None else self._remote_copy.start_write(frame)
                if frame.is_checkpoint:
                    yield from self._start_segments(frame)
                else:
                    self._submit_syncs([copy.append_frame(frame) for copy in self._directories])
                    yield
                if remote_write is not None:
                    yield from self._wait_for_future(remote_write)
        except OSError as error:
            raise _build_sync_error(error) from error

    def _start_segments(self, frame: LogFrame) -> Iterator[None]:
        for steps in zip_longest(*(copy.start_segment(frame) for copy in self._directories)):
            if descriptors := [step for step in steps if isinstance(step, int)]:
                self._submit_syncs(descriptors)
                yield
            for step in steps:
                if isinstance(step, Future):
                    yield from self._wait_for_future(asyncio.wrap_future(step))

    def _submit_syncs(self, descriptors: list[int]) -> None:
        self._queue.submit_syncs(descriptors)
        self.blocked_sync = self.sync_count

    def _wait_for_future(self, future: asyncio.Future[Any]) -> Iterator[None]:
        if not future.done():
            future.add_done_callback(lambda _: self.check_completion())
        while not future.done():
            yield
        future.result()
