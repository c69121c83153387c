"""Forks a running peer, so that a child has its compiled rules and its protocol state without a hand-off."""

import asyncio
import ctypes
import gc
import os
import queue
import signal
import socket
import stat
import threading
import traceback
from collections.abc import Awaitable, Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any

import uvloop

from dejima.runtime import connection
from dejima.server.workers.channel import Channel

_PR_SET_PDEATHSIG = 1


class CallbackChannel(Channel):
    def __init__(
        self, decode_batch: Callable[[bytes], Any], handle_batch: Callable[[list[Any]], None]
    ) -> None:
        super().__init__(decode_batch)
        self.handle_messages = handle_batch  # type: ignore[assignment]

    async def connect(self, channel_socket: socket.socket) -> "CallbackChannel":
        await self._loop.create_unix_connection(lambda: self, sock=channel_socket)
        return self


class IgnoredGossip:
    connections: set[Any] = set()  # noqa: RUF012

    def add_connection(self, connection: Any) -> None: ...

    def handle_frame(self, connection: Any, payload: bytes) -> None: ...


def exit_with_error(error: BaseException) -> None:
    traceback.print_exception(error)
    os._exit(1)


def fork_child(
    run_child: Callable[[socket.socket], Awaitable[None]], kept_descriptors: Collection[int] = ()
) -> socket.socket:
    """Run `run_child` in a fork, on a new thread and event loop. Return the parent's end of their channel."""
    parent_socket, child_socket = socket.socketpair()
    if os.fork():
        child_socket.close()
        return parent_socket
    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        signal.set_wakeup_fd(-1)
        null_descriptor = os.open(os.devnull, os.O_RDWR)
        for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {
            child_socket.fileno(),
            *kept_descriptors,
        }:
            with suppress(OSError):
                if stat.S_ISSOCK(os.fstat(descriptor).st_mode):
                    os.dup2(null_descriptor, descriptor)
        gc.unfreeze()
        for executor in [each for each in gc.get_objects() if type(each) is ThreadPoolExecutor]:
            executor._threads, executor._work_queue = set(), queue.SimpleQueue()
            executor._idle_semaphore = threading.Semaphore(0)
        gc.freeze()
        connection._handshaking_connections.clear()

        async def run_until_killed() -> None:
            loop = asyncio.get_running_loop()
            loop.set_exception_handler(
                lambda _, context: exit_with_error(context.get("exception") or OSError(context))
            )
            try:
                await run_child(child_socket)
                await asyncio.Event().wait()
            except BaseException as error:
                exit_with_error(error)

        thread = threading.Thread(target=uvloop.run, args=(run_until_killed(),))
        thread.start()
        thread.join()
    except BaseException as error:
        exit_with_error(error)
    os._exit(1)
