"""Runs a request and its reply on a non-blocking TLS socket, in a blocking call or on the event loop."""

import asyncio
import select
import ssl
from collections.abc import Callable, Generator
from typing import TypeVar

_Argument = TypeVar("_Argument")
_Result = TypeVar("_Result")

Exchange = Generator[tuple[int, int], None, _Result]
"""Yields a descriptor and the `select.poll` event that it waits for. A timeout is raised inside it."""


def retry_until_ready(
    connection: ssl.SSLSocket, operation: Callable[[_Argument], _Result], argument: _Argument
) -> Exchange[_Result]:
    while True:
        try:
            return operation(argument)
        except ssl.SSLWantReadError:
            event = select.POLLIN
        except ssl.SSLWantWriteError:
            event = select.POLLOUT
        yield connection.fileno(), event


def wait_for_reply(exchange: Exchange[bytes], timeout_seconds: float) -> bytes:
    """`timeout_seconds` limits each wait for the socket."""
    is_ready = True
    try:
        while True:
            is_ready = _poll_descriptor(*_resume_exchange(exchange, is_ready), timeout_seconds)
    except StopIteration as stop:
        return bytes(stop.value)


class EventLoopExchange:
    """The non-blocking equivalent of `wait_for_reply`. It starts at once, not in the loop's next pass."""

    def __init__(self, exchange: Exchange[bytes], timeout_seconds: float) -> None:
        self._exchange = exchange
        self._timeout_seconds = timeout_seconds
        self._loop = asyncio.get_running_loop()
        self.reply: asyncio.Future[bytes] = self._loop.create_future()
        self._advance_exchange(is_ready=True)

    def _advance_exchange(self, is_ready: bool) -> None:
        try:
            descriptor, event = _resume_exchange(self._exchange, is_ready)
        except StopIteration as stop:
            self.reply.set_result(stop.value)
        except Exception as error:
            self.reply.set_exception(error)
            self.reply.exception()  # Otherwise asyncio logs the error of an exchange abandoned at shutdown.
        else:
            add_watcher = self._loop.add_reader if event == select.POLLIN else self._loop.add_writer
            add_watcher(descriptor, self._end_wait, descriptor, event, True)
            self._timer = self._loop.call_later(
                self._timeout_seconds, self._handle_timeout, descriptor, event
            )

    def _handle_timeout(self, descriptor: int, event: int) -> None:
        """After this process was blocked or paused, the timer may fire before the loop sees the event."""
        self._end_wait(descriptor, event, _poll_descriptor(descriptor, event, 0))

    def _end_wait(self, descriptor: int, event: int, is_ready: bool) -> None:
        self._timer.cancel()
        remove_watcher = self._loop.remove_reader if event == select.POLLIN else self._loop.remove_writer
        remove_watcher(descriptor)
        self._advance_exchange(is_ready)


def _resume_exchange(exchange: Exchange[bytes], is_ready: bool) -> tuple[int, int]:
    return next(exchange) if is_ready else exchange.throw(TimeoutError("timed out"))


def _poll_descriptor(descriptor: int, event: int, timeout_seconds: float) -> bool:
    poller = select.poll()
    poller.register(descriptor, event)
    return bool(poller.poll(1000 * timeout_seconds))
