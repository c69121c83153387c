"""Runs blocking-style calls in greenlets, which return to the event loop whenever they wait.

A call that never waits costs two stack switches, and its result is ready in the same pass of the loop.

A lane runs only from a `call_soon` callback. While libuv runs socket and timer callbacks, it keeps pointers
into its own C stack, which a greenlet overwrites. Stopping a watcher or a timer would then follow them.
"""

import asyncio
import select
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import cached_property, partial
from time import monotonic
from typing import Any

from greenlet import getcurrent, greenlet

from dejima.engine.waiting import Result, Waiter, replace_waiter
from dejima.runtime.sync_queue import KernelSyncQueue, ThreadSyncQueue, create_sync_queue

TIME_SLICE_SECONDS = 0.01

Call = Callable[[], None]


class Lane(Waiter):
    """Takes calls from a queue, which it may share with other lanes, and runs them one at a time."""

    def __init__(self, calls: deque[Call]) -> None:
        """No call may raise an `Exception`."""
        self.is_idle = True
        self._calls = calls
        self._loop = asyncio.get_running_loop()
        self._thread = ThreadPoolExecutor(1, "database")
        self._suspended = greenlet(self._run_calls)
        """The greenlet that continues next. A call may wait in greenlets of its own."""
        self._caller = getcurrent()
        self._wait_count = 0
        self._slice_end_time = 0.0
        self._descriptor: int | None = None

    def start_calls(self) -> None:
        """Run until the queue is empty or a call waits. The lane must be idle."""
        self._resume(self._wait_count)

    def close(self) -> None:
        """Abandon the running call at its current wait, once it no longer uses another thread."""
        self._wait_count += 1
        self.is_idle = False
        if "_poller" in vars(self) and not self._poller.closed:
            self._loop.remove_reader(self._poller.fileno())
            self._poller.close()
        self._thread.shutdown()

    def wait_for_callback(self, register: Callable[[Callable[[Result], object]], object]) -> Result:
        register(partial(self._loop.call_soon, self._resume, self._wait_count))
        result: Result = self._suspend()
        return result

    def wait_for_socket(self, descriptor: int, timeout_seconds: float | None, needs_write: bool) -> bool:
        loop, timer, self._descriptor = self._loop, None, descriptor
        events = select.EPOLLIN | select.EPOLLONESHOT | (select.EPOLLOUT if needs_write else 0)
        try:
            self._poller.modify(descriptor, events)
        except FileNotFoundError:
            self._poller.register(descriptor, events)
        if timeout_seconds is not None:
            timer = loop.call_later(timeout_seconds, loop.call_soon, self._resume, self._wait_count, False)
        is_ready: bool = self._suspend()
        self._descriptor = None
        if timer is not None:
            timer.cancel()
        return is_ready

    def sleep(self, seconds: float) -> None:
        self._loop.call_later(seconds, self._loop.call_soon, self._resume, self._wait_count, None)
        self._suspend()

    def run_in_thread(self, call: Callable[[], Result]) -> Result:
        wait_count, future = self._wait_count, self._thread.submit(call)
        future.add_done_callback(lambda _: self._loop.call_soon_threadsafe(self._resume, wait_count))
        self._suspend()
        return future.result()

    def sync_file(self, descriptor: int) -> None:
        queue = self._sync_queue
        queue.submit_syncs([descriptor])
        while not queue.collect_results():
            self.wait_for_socket(queue.event_descriptor, None, False)
            queue.clear_event()

    @cached_property
    def _sync_queue(self) -> KernelSyncQueue | ThreadSyncQueue:
        return create_sync_queue(1)

    def run_queued_calls(self) -> None:
        for _ in range(len(self._calls)):
            if self._calls:
                self._calls.popleft()()

    def yield_if_due(self) -> None:
        if monotonic() >= self._slice_end_time:
            self._loop.call_soon(self._resume, self._wait_count)
            self._suspend()

    @cached_property
    def _poller(self) -> select.epoll:
        """A wait costs two system calls here, and six with `add_reader` and `remove_reader`."""
        poller = select.epoll()
        self._loop.add_reader(poller.fileno(), self._loop.call_soon, self._handle_socket_events)
        return poller

    def _handle_socket_events(self) -> None:
        for descriptor, _ in () if self._poller.closed else self._poller.poll(0, 1):
            if descriptor == self._descriptor:  # Otherwise its wait has timed out.
                self._resume(self._wait_count, True)

    def _run_calls(self, _: None) -> None:
        while True:
            self.is_idle = False
            while self._calls:
                self._calls.popleft()()
            self.is_idle = True
            self._suspend()

    def _suspend(self) -> Any:
        self._suspended = getcurrent()
        return self._caller.switch()

    def _resume(self, wait_count: int, value: object = None) -> None:
        """Ignore the second event of a wait that several events can end."""
        if wait_count != self._wait_count:
            return
        self._wait_count += 1
        self._caller, self._slice_end_time = getcurrent(), monotonic() + TIME_SLICE_SECONDS
        previous = replace_waiter(self)
        try:
            self._suspended.switch(value)
        finally:
            replace_waiter(previous)


class LanePool:
    """Starts calls in the order of their submission, at most `lane_count` at a time."""

    def __init__(self, lane_count: int) -> None:
        self._calls: deque[Call] = deque()
        self._lanes = [Lane(self._calls) for _ in range(lane_count)]

    def submit_call(self, call: Call) -> None:
        self._calls.append(call)
        for lane in self._lanes:
            if lane.is_idle:
                return lane.start_calls()

    def close(self) -> None:
        for lane in self._lanes:
            lane.close()


def run_in_lane(call: Callable[[], Result]) -> asyncio.Future[Result]:
    """Run `call` in a lane of its own. Cancelling the result abandons it."""
    loop, lanes = asyncio.get_running_loop(), LanePool(1)
    future: asyncio.Future[Result] = loop.create_future()

    def run_call() -> None:
        with suppress(asyncio.InvalidStateError):
            try:
                future.set_result(call())
            except Exception as error:
                future.set_exception(error)

    future.add_done_callback(lambda _: lanes.close())
    loop.call_soon(lanes.submit_call, run_call)
    return future
