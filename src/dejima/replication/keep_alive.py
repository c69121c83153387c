"""Shows a standby that its primary is running."""

import time
from collections.abc import Callable
from contextlib import suppress
from threading import Event, Thread

from dejima.replication.messages import REQUEST_TIMEOUT_SECONDS, KeepAlive, StandbyClient, StandbyState
from dejima.storage.interface import MirrorUnavailableError

KEEP_ALIVE_SECONDS = 0.1
MAX_STALL_SECONDS = 30.0
"""A primary whose event loop is blocked for longer counts as failed. Compiling rules blocks it briefly."""


class KeepAliveSender:
    def __init__(self, client: StandbyClient, epoch: int) -> None:
        self.request = KeepAlive(epoch)
        self.state = StandbyState()
        """From the last reply."""
        self.delivered_digest = b""
        """The `configuration_digest` of the last request that got a reply."""
        self._client = client
        self._stop_event = Event()

    def start(self, get_loop_time: Callable[[], float]) -> None:
        """Send on a thread, so that a primary is not replaced while it compiles rules or replays its log."""
        Thread(target=self._send_requests, args=(get_loop_time,), daemon=True).start()

    def send_request(self) -> None:
        self.state.wants_switchover = False
        with suppress(MirrorUnavailableError):
            request = self.request
            self.state = self._client.send_request(request, REQUEST_TIMEOUT_SECONDS)
            self.delivered_digest = request.configuration_digest

    def close(self) -> None:
        self._stop_event.set()
        self._client.close()

    def _send_requests(self, get_loop_time: Callable[[], float]) -> None:
        while not self._stop_event.is_set():
            if time.monotonic() - get_loop_time() < MAX_STALL_SECONDS:
                self.send_request()
            self._stop_event.wait(KEEP_ALIVE_SECONDS)
        self._client.close()
