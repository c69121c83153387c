"""A process that owns the peer's TLS connections and writes its log. Frames are opaque to it."""

import asyncio
import os
import socket
from functools import partial
from types import SimpleNamespace
from typing import Any

from msgspec import Raw, msgpack

from dejima.runtime.connection import Connection
from dejima.runtime.driver import Driver
from dejima.runtime.transport import Transport
from dejima.runtime.writer import LogWriter, SyncCallback
from dejima.server.layouts.forks import CallbackChannel, IgnoredGossip, exit_with_error, fork_child
from dejima.storage.interface import LogFrame

_LOG, _UNREACHABLE = "/log", "/unreachable"
"""In place of a node's name."""
_decode_batch = msgpack.Decoder(list[tuple[str, Raw]]).decode


class RemoteIo:
    """Replaces the transport and the syncs of `driver`. No sync may be running."""

    def __init__(self, driver: Driver) -> None:
        self._driver, transport = driver, driver.transport
        assert transport._listener is not None
        listener_descriptor = os.dup(transport._listener.sockets[0].fileno())
        self._socket = fork_child(
            partial(_run_io_process, driver, listener_descriptor), [listener_descriptor]
        )
        os.close(listener_descriptor)
        self._decode_messages = transport._decode_messages
        self._channel = CallbackChannel(_decode_batch, self._handle_batch)
        self._channel._outgoing.append((_UNREACHABLE, None))  # Prevents a flush before `connect`.
        transport.close()
        transport.send_messages = self._send_messages  # type: ignore[method-assign]
        driver.writer.start_sync = self._start_sync  # type: ignore[method-assign]

    async def connect(self) -> None:
        await self._channel.connect(self._socket)
        del self._channel._outgoing[0]
        self._channel.flush_messages()
        self._driver.poll_listeners.append(self._flush_unless_syncing)

    def _flush_unless_syncing(self) -> None:
        """A sync that is about to start shares the write."""
        if not (self._driver._needs_sync and self._driver._syncing_count is None):
            self._channel.flush_messages()

    def _send_messages(self, node: str, messages: list[Any]) -> None:
        self._driver.transport.sent_frame_count += 1
        self._channel.send_message((node, messages))

    def _start_sync(self, on_finished: SyncCallback) -> None:
        self._driver.writer.sync_count += 1
        self._on_synced = on_finished
        self._channel.send_message((_LOG, self._driver.writer.log.take_frames()))
        if "_transport" in vars(self._channel):
            self._channel.flush_messages()

    def _handle_batch(self, batch: list[tuple[str, Raw]]) -> None:
        for node, payload in batch:
            if node == _LOG:
                self._driver.writer.log._local.full_segment = msgpack.decode(payload)
                self._on_synced(None)
            elif node == _UNREACHABLE:
                self._driver.handle_unreachable(msgpack.decode(payload))
            else:
                self._driver.handle_messages(node, self._decode_messages(payload))


async def _run_io_process(driver: Driver, listener_descriptor: int, channel_socket: socket.socket) -> None:
    log, inherited = driver.writer.log, driver.transport
    frames: list[list[LogFrame]] = []
    writer = LogWriter(SimpleNamespace(copies=log.copies, take_frames=frames.pop))  # type: ignore[arg-type]
    transport = Transport(inherited._alliance, inherited._identity, Raw)  # type: ignore[arg-type]
    transport.gossip = IgnoredGossip()  # type: ignore[assignment]
    decode_frames = msgpack.Decoder(list[LogFrame]).decode

    def report_sync(error: BaseException | None) -> None:
        if error is not None:
            exit_with_error(error)
        channel.send_message((_LOG, log._local.full_segment))

    def handle_batch(batch: list[tuple[str, Raw]]) -> None:
        for node, payload in batch:
            if node == _LOG:
                frames.append(decode_frames(payload))
                writer.start_sync(report_sync)
            else:
                transport.send_messages(node, payload)  # type: ignore[arg-type]

    channel = CallbackChannel(_decode_batch, handle_batch)
    receiver = SimpleNamespace(
        handle_messages=lambda sender, payload: channel.send_message((sender, payload)),
        handle_unreachable=lambda node: channel.send_message((_UNREACHABLE, node)),
    )
    await transport.start(None, receiver)
    await channel.connect(channel_socket)
    await asyncio.get_running_loop().create_server(
        lambda: Connection(transport, transport._identity, transport._greeting),
        sock=socket.socket(fileno=listener_descriptor),
    )
    await channel.closed.wait()
