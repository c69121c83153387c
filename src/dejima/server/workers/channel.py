"""The socket pair that connects a peer to a worker."""

import asyncio
from collections.abc import Callable
from typing import Any, cast

from msgspec import msgpack

from dejima.runtime.framing import FrameDecoder, encode_frame

FULL_FRAME_BYTES = 1 << 20
"""A batch continues after each frame of this size, so its own size has no limit."""

_encode_batch = msgpack.Encoder().encode


class Channel(asyncio.Protocol):
    """Sends the messages of one event-loop pass as one batch. Any error closes the channel."""

    def __init__(self, decode_batch: Callable[[bytes], Any]) -> None:
        self.closed = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        self._decode_batch = decode_batch
        self._frames = FrameDecoder()
        self._incoming: list[bytes] = []
        self._outgoing: list[object] = []

    def handle_messages(self, batch: list[Any]) -> None:
        raise NotImplementedError

    def send_message(self, message: object) -> None:
        if not self._outgoing:
            self._loop.call_soon(self.flush_messages)
        self._outgoing.append(message)

    def flush_messages(self) -> None:
        if not self._outgoing:
            return
        messages, self._outgoing = self._outgoing, []
        if self._transport.is_closing():
            return
        try:
            batch = _encode_batch(messages)
            for offset in range(0, len(batch) + 1, FULL_FRAME_BYTES):
                self._transport.write(encode_frame(batch[offset : offset + FULL_FRAME_BYTES]))
        except Exception:
            self._transport.abort()
            raise

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        for payload in self._frames.decode_frames(data):
            self._incoming.append(payload)
            if len(payload) < FULL_FRAME_BYTES:
                batch, self._incoming = b"".join(self._incoming), []
                self.handle_messages(self._decode_batch(batch))

    def connection_lost(self, error: Exception | None) -> None:
        self.closed.set()
