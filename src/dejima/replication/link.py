"""The connection that carries a log to one standby or mirror process."""

import asyncio
from abc import ABC, abstractmethod
from collections import deque
from contextlib import closing
from functools import partial
from typing import Protocol

from dejima.runtime.mirror_client import RemoteMirror, TemporaryCopyError
from dejima.storage.directory import LogDirectory
from dejima.storage.interface import LogFrame, MirrorUnavailableError
from dejima.storage.log import repair_copy

RETRY_SECONDS = 0.1
COPY_RETRY_SECONDS = 5.0
PING_SECONDS = 0.25
POLL_SECONDS = 0.002
MAX_QUEUED_BYTES = 256 << 20
MAX_CATCH_UP_FRAME_COUNT = 2048
"""More frames than these are cheaper to copy as segments, because each frame takes a sync."""
MAX_REQUEST_FRAME_COUNT = 64
MAX_REQUEST_BYTES = 1 << 20


class LinkSource(Protocol):
    """The members of `Replicator` that its links use."""

    local: LogDirectory
    last_frame: LogFrame | None
    round_number: int

    def finish_rounds(self) -> None: ...


class LogLink(ABC):
    """Brings the remote copy up to date while the peer keeps writing, and then sends it every frame."""

    def __init__(self, replicator: LinkSource, client: RemoteMirror, copy_name: str) -> None:
        self.is_streaming = False
        """The copy has caught up. Until then, it may take long to answer."""
        self.answered_round = -1
        self.next_sequence = 0
        self._replicator = replicator
        self._client = client
        self._copy_name = copy_name
        self._frames: deque[LogFrame] | None = None
        self._queued_bytes = 0
        self._is_repairing = False
        self._is_idle = False
        """The link is streaming, and no request is open."""

    @abstractmethod
    async def _connect(self) -> None:
        """Return once the remote log may be overwritten."""

    @abstractmethod
    async def _copy_database(self) -> None:
        """Make the remote database one that the remote log continues."""

    @abstractmethod
    async def _finish_catch_up(self) -> int:
        """Return the next sequence number of the remote log."""

    @abstractmethod
    def _handle_failure(self, cause: str) -> None: ...

    def get_address(self) -> str:
        return self._client.get_address()

    def start_round(self, frame: LogFrame | None) -> None:
        """Send `frame` at once. A ping waits for the end of the event loop's pass, which may add a frame."""
        if frame is None:
            if self._is_idle:
                asyncio.get_running_loop().call_soon(self._send_request)
        elif self._frames and self._is_repairing and len(self._frames) > MAX_CATCH_UP_FRAME_COUNT:
            self._frames = None
        elif self._frames and self._queued_bytes > MAX_QUEUED_BYTES:
            self._client.close()
        elif self._frames is not None:
            self._frames.append(frame)
            self._queued_bytes += len(frame.payload)
            self._send_request()

    async def replicate_log(self) -> None:
        while True:
            retry_seconds = RETRY_SECONDS
            try:
                with closing(self._client):
                    await self._catch_up()
                    await self._stream_frames()
            except MirrorUnavailableError as error:
                self._handle_failure(str(error))
                if isinstance(error, TemporaryCopyError):
                    retry_seconds = COPY_RETRY_SECONDS
            finally:
                self._frames, self.is_streaming, self._is_idle = None, False, False
            await asyncio.sleep(retry_seconds)

    async def _catch_up(self) -> None:
        local, sent_frame = self._replicator.local, self._replicator.last_frame
        while sent_frame is not None and local.next_sequence <= sent_frame.sequence:
            await asyncio.sleep(POLL_SECONDS)  # A repair would remove a frame that the copy has acknowledged.
        await self._connect()
        self._is_repairing = True
        with local.pin_segments():
            await self._repair_log()
            await self._copy_database()
            while self._frames is None:
                await self._repair_log()
        self._is_repairing = False
        self.next_sequence = await self._finish_catch_up()

    async def _repair_log(self) -> None:
        """Copy the local segments, and queue every frame that they may lack."""
        self._frames = deque(filter(None, [self._replicator.last_frame]))
        self._queued_bytes = sum(len(frame.payload) for frame in self._frames)
        await asyncio.to_thread(repair_copy, self._replicator.local, self._client, self._copy_name)

    async def _stream_frames(self) -> None:
        """Raise the error of the first request that fails."""
        self._error: asyncio.Future[BaseException] = asyncio.get_running_loop().create_future()
        self._is_idle = True
        while not self._error.done():
            self._send_request()
            await asyncio.wait([self._error], timeout=PING_SECONDS)
        raise self._error.result()

    def _send_request(self) -> None:
        if not self._is_idle:
            return
        self._is_idle, queue, frames = False, self._frames, list[LogFrame]()
        min_queued_bytes = self._queued_bytes - MAX_REQUEST_BYTES
        while queue and len(frames) < MAX_REQUEST_FRAME_COUNT and self._queued_bytes > min_queued_bytes:
            frame = queue.popleft()
            self._queued_bytes -= len(frame.payload)
            if frame.sequence >= self.next_sequence:
                frames.append(frame)
        reply = self._client.start_write(*frames) if frames else self._client.start_ping()
        next_sequence = self.next_sequence + len(frames)
        round_number = None if queue else self._replicator.round_number
        reply.add_done_callback(partial(self._handle_reply, next_sequence, round_number))

    def _handle_reply(
        self, next_sequence: int, round_number: int | None, reply: asyncio.Future[bytes]
    ) -> None:
        if error := reply.exception():
            return self._error.set_result(error)
        if self._frames is None:
            return
        self.next_sequence, self._is_idle = next_sequence, True
        if self._frames or round_number != self._replicator.round_number:
            self._send_request()
        if round_number is not None:
            self.answered_round, self.is_streaming = round_number, True
            self._replicator.finish_rounds()
