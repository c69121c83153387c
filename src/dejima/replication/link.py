"""The primary's connections to one standby."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import Callable
from contextlib import closing, suppress
from threading import Event, Thread
from typing import TYPE_CHECKING

from dejima.replication.messages import Follow, KeepAlive, MarkVerified, StandbyClient, StoreUnloggedState
from dejima.replication.unlogged_state import UnloggedState
from dejima.storage.interface import LogFrame, MirrorUnavailableError
from dejima.storage.log import repair_copy
from dejima.storage.recovery import refresh_snapshot

if TYPE_CHECKING:
    from dejima.replication.primary import Primary

RETRY_SECONDS = 0.1
PING_SECONDS = 0.1
KEEP_ALIVE_SECONDS = 0.1
REQUEST_TIMEOUT_SECONDS = 30.0
MAX_STALL_SECONDS = 30.0
"""A primary whose event loop is blocked for longer counts as failed. Compiling rules blocks it briefly."""
MAX_QUEUED_BYTES = 256 << 20

logger = logging.getLogger(__name__)


class StandbyLink:
    """Brings the standby up to date while the primary keeps writing, and then sends it every frame."""

    def __init__(self, primary: "Primary", index: int, client: StandbyClient) -> None:
        self.index = index
        self.is_following = False
        self.has_log = False
        """The standby has the log with which this primary took over."""
        self.is_streaming = False
        """It has caught up. Until then, it may take long to answer."""
        self.answered_round = -1
        self.next_sequence = 0
        self.failure = ""
        """Why the last connection ended, until the next one is established."""
        self._primary = primary
        self._client = client
        self._frames: deque[LogFrame] | None = None
        self._queued_bytes = 0
        self._work_event = asyncio.Event()

    def start_round(self, frame: LogFrame | None) -> None:
        if frame is not None and self._frames is not None:
            if self._frames and self._queued_bytes > MAX_QUEUED_BYTES:
                return self._client.close()
            self._frames.append(frame)
            self._queued_bytes += len(frame.payload)
        self._work_event.set()

    async def replicate_log(self) -> None:
        last_failure = ""
        with closing(self._client):
            while True:
                try:
                    await self._stream_frames(await self._catch_up())
                except MirrorUnavailableError as error:
                    self._client.close()
                    if self.is_streaming or str(error) != last_failure:
                        logger.warning("standby_unavailable", extra={"cause": str(error)})
                    self.failure = last_failure = str(error)
                    self.is_following = self.is_streaming = False
                    self._frames = None
                    self._primary.review_standbys()
                    await asyncio.sleep(RETRY_SECONDS)

    async def _catch_up(self) -> deque[LogFrame]:
        """Return the queue of the frames that the standby still lacks."""
        primary, client = self._primary, self._client
        state = await asyncio.to_thread(client.send_request, Follow(primary.epoch), REQUEST_TIMEOUT_SECONDS)
        self.failure, self.is_following, self.next_sequence = "", True, state.next_sequence
        await primary.authorize_repair(self.index, state.next_sequence)
        with primary.local.pin_segments():
            await asyncio.to_thread(repair_copy, primary.local, client, "standby")
            self.has_log = True
            await primary.has_database.wait()
            await asyncio.to_thread(refresh_snapshot, client, primary.database_path)
            await asyncio.to_thread(repair_copy, primary.local, client, "standby")
            self._frames = frames = deque(filter(None, [primary.last_frame]))
            self._queued_bytes = sum(len(frame.payload) for frame in frames)
            await asyncio.to_thread(repair_copy, primary.local, client, "standby")
        state = await asyncio.to_thread(client.send_request, MarkVerified(), REQUEST_TIMEOUT_SECONDS)
        self.next_sequence = state.next_sequence
        return frames

    async def _stream_frames(self, frames: deque[LogFrame]) -> None:
        primary, loop = self._primary, asyncio.get_running_loop()
        while True:
            self._work_event.clear()
            round_number, is_last = primary.round_number, len(frames) <= 1
            frame = frames.popleft() if frames else None
            self._queued_bytes -= len(frame.payload) if frame else 0
            if frame is not None and frame.sequence >= self.next_sequence:
                await asyncio.shield(self._client.start_write(frame))
                self.next_sequence = frame.sequence + 1
            elif is_last:
                await asyncio.shield(self._client.start_ping())
            if is_last:
                self.answered_round, self.is_streaming = round_number, True
                primary.finish_rounds()
                timer = loop.call_later(PING_SECONDS, self._work_event.set)
                await self._work_event.wait()
                timer.cancel()


class KeepAliveSender:
    """Runs on a thread, so that a primary is not replaced while it compiles rules or replays its log."""

    def __init__(self, client: StandbyClient, epoch: int, get_loop_time: Callable[[], float]) -> None:
        self.wants_switchover = self.is_outdated = False
        self.unlogged_state: UnloggedState | None = None
        self._client = client
        self._stop_event = Event()
        Thread(target=self._send_requests, args=(epoch, get_loop_time), daemon=True).start()

    def close(self) -> None:
        self._stop_event.set()
        self._client.close()

    def _send_requests(self, epoch: int, get_loop_time: Callable[[], float]) -> None:
        sent_state = None
        while not self._stop_event.is_set():
            self.wants_switchover = False
            if not self._client.is_connected:
                sent_state = None
            if time.monotonic() - get_loop_time() < MAX_STALL_SECONDS:
                with suppress(MirrorUnavailableError):
                    state = self._client.send_request(KeepAlive(epoch), REQUEST_TIMEOUT_SECONDS)
                    if (unlogged_state := self.unlogged_state) and unlogged_state != sent_state:
                        request = StoreUnloggedState(unlogged_state)
                        state = self._client.send_request(request, REQUEST_TIMEOUT_SECONDS)
                        sent_state = unlogged_state
                    self.wants_switchover, self.is_outdated = state.wants_switchover, state.is_outdated
            self._stop_event.wait(KEEP_ALIVE_SECONDS)
