"""Group commit: makes the log durable without blocking the event loop.

All copies of a frame are written concurrently, and without a thread, which would compete with the event loop
for the interpreter lock (journal/log-syncs.md).
"""

import asyncio
import logging
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import zip_longest
from typing import Any, Protocol, cast

from dejima.errors import StorageError
from dejima.runtime.sync_queue import create_sync_queue
from dejima.storage.directory import LogDirectory
from dejima.storage.interface import LogFrame, MirrorUnavailableError
from dejima.storage.log import Log

MIRROR_RETRY_SECONDS = 0.2
MIRROR_PING_SECONDS = 0.5

SyncCallback = Callable[[BaseException | None], None]

logger = logging.getLogger(__name__)


class RemoteCopy(Protocol):
    def start_write(self, frame: LogFrame) -> asyncio.Future[Any]: ...


class _RemoteMirror(RemoteCopy, Protocol):
    def start_ping(self) -> asyncio.Future[Any]: ...


class LogWriter:
    def __init__(
        self,
        log: Log,
        resynchronize_mirror: Callable[[], None] | None = None,
        standbys: RemoteCopy | None = None,
    ) -> None:
        """`resynchronize_mirror` is given for a mirror process. It blocks until that has the local log."""
        self.log = log
        self.is_mirror_available = True
        self.sync_count = 0
        self.blocked_sync: int | None = None
        """The `sync_count` of a sync that is waiting for this machine's disks."""
        self._resynchronize_mirror = resynchronize_mirror
        self._directories = [copy for copy in log.copies if isinstance(copy, LogDirectory)]
        self._mirror = None if log.copies == self._directories else cast(_RemoteMirror, log.copies[-1])
        self._remote_copy = self._mirror or standbys
        self._executor = ThreadPoolExecutor(1, "mirror-resynchronization")
        self._resynchronization: asyncio.Task[None] | None = None
        self._running_sync: Iterator[None] | None = None
        """Yields while it has to wait, and may be resumed at any time."""
        self._queue = create_sync_queue(len(log.copies))
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._queue.event_descriptor, self._handle_event)
        self._ping: asyncio.Task[None] | None = None
        self._ping_timer: asyncio.TimerHandle | None = None
        if self._mirror is not None:
            self._schedule_ping()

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
        failure = None
        try:
            for _ in self._running_sync:
                return
        except Exception as error:
            failure = error
        self._running_sync = None
        self._on_finished(failure)

    async def close(self) -> None:
        self._running_sync = None
        if self._ping_timer is not None:
            self._ping_timer.cancel()
        for task in filter(None, (self._ping, self._resynchronization)):
            task.cancel()
            await asyncio.wait([task])
        self._executor.shutdown()
        self._loop.remove_reader(self._queue.event_descriptor)

    def _handle_event(self) -> None:
        self._queue.clear_event()
        self.check_completion()

    def _write_frames(self, frames: list[LogFrame]) -> Iterator[None]:
        try:
            if self._ping is not None:
                yield from self._wait_for_future(self._ping)
                self._ping = None
            for frame in frames:
                remote_write = None if self._remote_copy is None else self._remote_copy.start_write(frame)
                if frame.is_checkpoint:
                    yield from self._start_segments(frame)
                else:
                    yield from self._sync_files([copy.append_frame(frame) for copy in self._directories])
                if remote_write is not None:
                    yield from self._finish_remote_write(remote_write)
        except OSError as error:
            raise StorageError(f"cannot sync the log: {error.strerror}") from error

    def _start_segments(self, frame: LogFrame) -> Iterator[None]:
        for steps in zip_longest(*(copy.start_segment(frame) for copy in self._directories)):
            if descriptors := [step for step in steps if isinstance(step, int)]:
                yield from self._sync_files(descriptors)
            for step in steps:
                if isinstance(step, Future):
                    yield from self._wait_for_future(asyncio.wrap_future(step))

    def _sync_files(self, descriptors: list[int]) -> Iterator[None]:
        self._queue.submit_syncs(descriptors)
        self.blocked_sync = self.sync_count
        yield
        while not self._queue.collect_results():
            yield
        self.blocked_sync = None

    def _wait_for_future(self, future: asyncio.Future[Any]) -> Iterator[None]:
        if not future.done():
            future.add_done_callback(lambda _: self.check_completion())
        while not future.done():
            yield
        future.result()

    def _finish_remote_write(self, remote_write: asyncio.Future[Any]) -> Iterator[None]:
        try:
            yield from self._wait_for_future(remote_write)
        except MirrorUnavailableError as error:
            self._resynchronization = asyncio.create_task(self._wait_for_mirror(error))
            yield from self._wait_for_future(self._resynchronization)

    def _schedule_ping(self) -> None:
        self._ping_timer = self._loop.call_later(MIRROR_PING_SECONDS, self._ping_if_idle, self.sync_count)

    def _ping_if_idle(self, last_sync_count: int) -> None:
        """A ping that has failed otherwise than by an outage stays, so that the next sync reports it."""
        self._schedule_ping()
        is_idle = self._running_sync is None and self.sync_count == last_sync_count
        if is_idle and (self._ping is None or (self._ping.done() and not self._ping.exception())):
            self._ping = asyncio.create_task(self._ping_mirror())

    async def _ping_mirror(self) -> None:
        assert self._mirror is not None
        try:
            await asyncio.shield(self._mirror.start_ping())
        except MirrorUnavailableError as error:
            await self._wait_for_mirror(error)

    async def _wait_for_mirror(self, error: MirrorUnavailableError) -> None:
        logger.error("mirror_unavailable", extra={"cause": str(error)})
        assert self._resynchronize_mirror is not None
        self.is_mirror_available = False
        while not self.is_mirror_available:
            try:
                await self._loop.run_in_executor(self._executor, self._resynchronize_mirror)
                self.is_mirror_available = True
            except MirrorUnavailableError:
                await asyncio.sleep(MIRROR_RETRY_SECONDS)
        logger.info("mirror_available")
