"""Runs the asyncio code of one simulated process on virtual time."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from contextvars import Context
from functools import partial
from typing import Any, TypeVar

from greenlet import getcurrent, greenlet

from dejima.verification.simulation.scheduler import Scheduler

_Result = TypeVar("_Result")


def wait_in_thread(awaitable: Awaitable[_Result]) -> _Result:
    """Block a call of `asyncio.to_thread` until `awaitable` has finished."""
    parent: Any = getcurrent().parent
    result: _Result = parent.switch(awaitable)
    return result


async def _run_greenlet(call: greenlet) -> Any:
    try:
        result = call.switch()
        while not call.dead:
            try:
                reply = await result
            except Exception as error:
                result = call.throw(error)
            else:
                result = call.switch(reply)
        return result
    finally:
        call.throw()


class ProcessLoop:
    """The part of an event loop that tasks, futures and timeouts use. Threads become greenlets."""

    def __init__(self, scheduler: Scheduler, schedule_event: Callable[..., None]) -> None:
        self.time: Callable[[], float] = lambda: scheduler.now
        self._schedule_event = schedule_event
        self._loop: Any = self
        self._coroutines: dict[asyncio.Task[Any], Coroutine[Any, Any, Any]] = {}
        self.is_closed = False

    def run_callback(self, callback: Callable[..., object], *arguments: Any) -> None:
        previous = asyncio._get_running_loop()
        asyncio._set_running_loop(self._loop)
        try:
            callback(*arguments)
        finally:
            asyncio._set_running_loop(previous)

    def close(self) -> None:
        """End all tasks now, so that no cleanup depends on the timing of the garbage collector."""
        self.is_closed = True
        for coroutine in list(self._coroutines.values()):
            self.run_callback(coroutine.close)

    def call_soon(
        self, callback: Callable[..., object], *arguments: Any, context: Context | None = None
    ) -> Any:
        return self.call_later(0.0, callback, *arguments, context=context)

    def call_at(self, time: float, callback: Callable[..., object], *arguments: Any) -> asyncio.Handle:
        return self.call_later(max(0.0, time - self.time()), callback, *arguments)

    def call_later(
        self, delay: float, callback: Callable[..., object], *arguments: Any, context: Context | None = None
    ) -> asyncio.Handle:
        handle = asyncio.Handle(callback, arguments, self._loop, context)
        if not self.is_closed:
            self._schedule_event(delay, lambda: None if handle.cancelled() else handle._run())
        return handle

    def create_future(self) -> asyncio.Future[Any]:
        return asyncio.Future(loop=self._loop)

    def create_task(self, coroutine: Coroutine[Any, Any, _Result], **options: Any) -> asyncio.Task[_Result]:
        task = asyncio.Task(coroutine, loop=self._loop)
        self._coroutines[task] = coroutine
        task.add_done_callback(self._coroutines.pop)
        return task

    def run_in_executor(self, executor: None, function: Callable[..., Any], *arguments: Any) -> Any:
        return _run_greenlet(greenlet(partial(function, *arguments)))

    def call_exception_handler(self, context: dict[str, Any]) -> None:
        if "handle" in context:
            raise context["exception"]

    def get_debug(self) -> bool:
        return False
