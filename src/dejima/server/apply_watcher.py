"""Polls a peer when its database server has finished applying commits."""

import asyncio
import os

from dejima.database.interface import Database
from dejima.runtime.driver import Driver


class ApplyWatcher:
    def __init__(self, database: Database, driver: Driver) -> None:
        self._database = database
        self._driver = driver
        self._loop = asyncio.get_running_loop()
        self._socket: int | None = None
        self._duplicate = -1
        driver.poll_listeners.append(self._handle_poll)

    def _handle_poll(self) -> None:
        self._watch_socket(self._database.get_apply_socket())
        if self._socket is not None and not self._database.is_apply_running():
            self._driver.schedule_poll()

    def _handle_readable(self) -> None:
        """Stop watching, because a suspended peer does not read the socket."""
        self._watch_socket(None)
        self._driver.schedule_poll()

    def _watch_socket(self, socket: int | None) -> None:
        """Watch a duplicate: libpq closes a lost connection, and libuv aborts on a closed descriptor."""
        if socket != self._socket:
            if self._socket is not None:
                self._loop.remove_reader(self._duplicate)
                os.close(self._duplicate)
                self._socket = None
            if socket is not None:
                self._duplicate = os.dup(socket)
                self._loop.add_reader(self._duplicate, self._handle_readable)
            self._socket = socket

    def close(self) -> None:
        self._driver.poll_listeners.remove(self._handle_poll)
        self._watch_socket(None)
