"""A task that continues at once when its input arrives."""

import asyncio
from collections.abc import Coroutine, Generator
from types import coroutine
from typing import Any, TypeVar

T = TypeVar("T")

_SUSPENSION = object()


class InlineTask:
    """An `asyncio.Task` continues one event-loop pass later, which can be behind a sync of the log."""

    def __init__(self, body: Coroutine[Any, Any, None], loop: asyncio.AbstractEventLoop) -> None:
        self._coroutine = body
        self._loop = loop
        self._awaited: asyncio.Future[Any] | None = None
        self._needs_cancellation = self._is_suspended = False
        loop.call_soon(self._run_step)

    @staticmethod
    @coroutine
    def suspend() -> Generator[object, None, None]:
        """Awaited by the task, this waits for `resume`. It costs a fraction of a future."""
        yield _SUSPENSION

    def resume(self) -> None:
        """If the task is in `suspend`, continue it now."""
        if self._is_suspended:
            self._run_step()

    def resolve_future(self, future: asyncio.Future[T], result: T) -> None:
        """Set the result unless `future` is done. If the task awaits `future`, continue it now."""
        if not future.done():
            is_awaited = future.remove_done_callback(self._run_step)
            future.set_result(result)
            if is_awaited:
                self._run_step()

    def cancel(self) -> None:
        self._needs_cancellation = self._awaited is None or not self._awaited.cancel()
        if self._is_suspended:
            self._is_suspended = False
            self._loop.call_soon(self._run_step)

    def _run_step(self, _: object = None) -> None:
        self._awaited, self._is_suspended = None, False
        try:
            if self._needs_cancellation:
                self._needs_cancellation = False
                awaited = self._coroutine.throw(asyncio.CancelledError())
            else:
                awaited = self._coroutine.send(None)
        except (StopIteration, asyncio.CancelledError):
            return
        if awaited is _SUSPENSION and not self._needs_cancellation:
            self._is_suspended = True
        elif awaited is None or awaited is _SUSPENSION:
            self._loop.call_soon(self._run_step)
        else:
            self._awaited = awaited
            awaited.add_done_callback(self._run_step)
