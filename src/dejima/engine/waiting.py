"""The only ways in which database code may wait.

In a peer, that code runs in a `dejima.runtime.lanes.Lane`, and these functions let the event loop and other
lanes run. Anywhere else, they block the calling thread.
"""

import os
import select
import threading
import time
from collections.abc import Callable
from queue import SimpleQueue
from typing import TypeVar

Result = TypeVar("Result")


class Waiter:
    """Blocks the calling thread. The functions of this module document its methods."""

    def wait_for_socket(self, descriptor: int, timeout_seconds: float | None, needs_write: bool) -> bool:
        poller = select.poll()
        poller.register(descriptor, select.POLLIN | (select.POLLOUT if needs_write else 0))
        return bool(poller.poll(None if timeout_seconds is None else timeout_seconds * 1000))

    def wait_for_callback(self, register: Callable[[Callable[[Result], object]], object]) -> Result:
        results: SimpleQueue[Result] = SimpleQueue()
        register(results.put)
        return results.get()

    def sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def run_in_thread(self, call: Callable[[], Result]) -> Result:
        return call()

    def sync_file(self, descriptor: int) -> None:
        os.fdatasync(descriptor)

    def yield_if_due(self) -> None:
        """No other work shares this thread."""

    def run_queued_calls(self) -> None:
        """This thread has no queue."""


class _ThreadState(threading.local):
    waiter = Waiter()


_state = _ThreadState()


def replace_waiter(waiter: Waiter) -> Waiter:
    """Make the calling thread wait through `waiter`, and return the previous one."""
    previous, _state.waiter = _state.waiter, waiter
    return previous


def wait_for_socket(
    descriptor: int, timeout_seconds: float | None = None, *, needs_write: bool = False
) -> bool:
    """Wait until `descriptor` is readable, or with `needs_write` also writable. Return False at the timeout.

    Nothing else may wait for `descriptor`, or close it, meanwhile.
    """
    return _state.waiter.wait_for_socket(descriptor, timeout_seconds, needs_write)


def wait_for_callback(register: Callable[[Callable[[Result], object]], object]) -> Result:
    """Pass a callback to `register`, and return the value that it is called with, now or later."""
    return _state.waiter.wait_for_callback(register)


def sleep(seconds: float) -> None:
    _state.waiter.sleep(seconds)


def run_in_thread(call: Callable[[], Result]) -> Result:
    """Return the result of a call that blocks without the interpreter lock, such as a checkpoint."""
    return _state.waiter.run_in_thread(call)


def sync_file(descriptor: int) -> None:
    """Like `os.fdatasync`."""
    _state.waiter.sync_file(descriptor)


def run_queued_calls() -> None:
    """Run the calls that wait for the caller's lane, and so for its connection, which must be idle."""
    _state.waiter.run_queued_calls()


def yield_if_due() -> None:
    """Let the event loop run one pass, if the caller has kept it waiting for several milliseconds."""
    _state.waiter.yield_if_due()
