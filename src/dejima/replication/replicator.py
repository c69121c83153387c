"""Sends a log to other machines, and reports what they have all answered."""

import asyncio
from collections import deque
from collections.abc import Callable, Coroutine
from typing import Generic, TypeVar

from dejima.replication.link import LogLink
from dejima.storage.directory import LogDirectory
from dejima.storage.interface import LogFrame

LinkType = TypeVar("LinkType", bound=LogLink)


class Replicator(Generic[LinkType]):
    """A round ends once every required link has answered a request that was sent after its start."""

    def __init__(self, local: LogDirectory, report_failure: Callable[[BaseException], None]) -> None:
        self.local = local
        self.round_number = 0
        self.last_frame: LogFrame | None = None
        """It may not be in `local` yet."""
        self.is_available = True
        """False while rounds cannot end."""
        self.availability_listeners: list[Callable[[bool], None]] = []
        self.links: list[LinkType] = []
        self._required: set[LinkType] = set()
        self._report_failure = report_failure
        self._write: tuple[int, asyncio.Future[None]] | None = None
        self._confirmations: deque[tuple[int, Callable[[bool], None]]] = deque()
        self._tasks: list[asyncio.Task[None]] = []

    def start_task(self, coroutine: Coroutine[None, None, None]) -> None:
        """Run `coroutine` until `close`. Its failure stops the process."""
        self._tasks.append(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._handle_task_end)

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def start_write(self, frame: LogFrame) -> asyncio.Future[None]:
        """Return a future that is done when `frame` is durable in the remote copies. Write one at a time."""
        self.last_frame = frame
        self._write = self.round_number + 1, (future := asyncio.get_running_loop().create_future())
        self._start_round(frame)
        return future

    def finish_rounds(self) -> None:
        round_number = min([link.answered_round for link in self._required], default=self.round_number)
        if self._write is not None and self._write[0] <= round_number:
            (_, future), self._write = self._write, None
            future.set_result(None)
        while self._confirmations and self._confirmations[0][0] <= round_number:
            self._confirmations.popleft()[1](True)

    def set_available(self, is_available: bool) -> None:
        if is_available != self.is_available:
            self.is_available = is_available
            for listener in self.availability_listeners:
                listener(is_available)
        while self._confirmations and not is_available:
            self._confirmations.popleft()[1](False)

    def _start_round(self, frame: LogFrame | None) -> None:
        self.round_number += 1
        for link in self.links:
            link.start_round(frame)
        if not self._required:
            self.finish_rounds()

    def _handle_task_end(self, task: asyncio.Task[None]) -> None:
        if not task.cancelled() and (error := task.exception()):
            self.set_available(False)
            self._report_failure(error)
