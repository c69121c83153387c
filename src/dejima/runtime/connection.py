"""One authenticated, framed connection between two nodes."""

import asyncio
import ssl
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol, cast

from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.framing import FrameDecoder, check_greeting, encode_frame
from dejima.runtime.sockets import configure_socket
from dejima.runtime.tls import get_common_name, get_generation
from dejima.runtime.tls_stream import TlsStream

MAX_SEND_BUFFER_BYTES = 32 << 20
MAX_INLINE_HANDSHAKES = 2
"""With more in progress, their steps run on threads: OpenSSL releases the interpreter lock."""

_handshake_executor = ThreadPoolExecutor(4, "tls-handshake")
_handshaking_connections: set["Connection"] = set()


class ConnectionHandler(Protocol):
    """Raising `ProtocolViolationError` from a method closes the connection."""

    def check_identity(self, connection: "Connection", common_name: str) -> None: ...

    def handle_established(self, connection: "Connection") -> None:
        """Each side has accepted the other's identity, and the wire versions match."""

    def handle_frame(self, connection: "Connection", payload: bytes) -> None: ...

    def handle_closed(self, connection: "Connection") -> None:
        """Called once, also for a connection that was never established."""


class Connection(TlsStream):
    def __init__(
        self, handler: ConnectionHandler, context: ssl.SSLContext, greeting: bytes, node: str = ""
    ) -> None:
        """`node` is the destination of an outbound connection. An inbound one learns it in the handshake."""
        super().__init__(context, is_server=not node)
        self.node = node
        self.is_outbound = bool(node)
        self.is_established = False
        self.generation = 0
        """Of the other side's certificate."""
        self._handler = handler
        self._greeting = greeting
        self._decoder = FrameDecoder()
        self._is_congested = False

    def send_frame(self, payload: bytes) -> None:
        """Pass `payload` to the kernel now. It is dropped if the send buffer is full."""
        if not (self._is_congested or self._transport.is_closing()):
            self.write(encode_frame(payload))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        configure_socket(transport.get_extra_info("socket"))
        cast(asyncio.Transport, transport).set_write_buffer_limits(
            MAX_SEND_BUFFER_BYTES, MAX_SEND_BUFFER_BYTES
        )
        _handshaking_connections.add(self)
        super().connection_made(transport)

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        _handshaking_connections.discard(self)
        self._handler.handle_closed(self)

    def pause_writing(self) -> None:
        self._is_congested = True

    def resume_writing(self) -> None:
        self._is_congested = False

    def _advance_handshake(self) -> None:
        if len(_handshaking_connections) <= MAX_INLINE_HANDSHAKES:
            super()._advance_handshake()
            return
        self._transport.pause_reading()  # The thread has the TLS buffers to itself.
        step = asyncio.wrap_future(_handshake_executor.submit(self._run_handshake_step))
        step.add_done_callback(self._resume_handshake)

    def _resume_handshake(self, step: asyncio.Future[ssl.SSLError | None]) -> None:
        if not self._transport.is_closing():
            self._transport.resume_reading()
            self._finish_handshake_step(step.result())

    def _handle_handshake(self) -> None:
        _handshaking_connections.discard(self)
        common_name, self.generation = get_common_name(self._tls), get_generation(self._tls)
        try:
            self._handler.check_identity(self, common_name)
        except ProtocolViolationError as error:
            self.abort(str(error))
        else:
            self.node = common_name
            self.send_frame(self._greeting)

    def _handle_plaintext(self, plaintext: bytes) -> None:
        try:
            for payload in self._decoder.decode_frames(plaintext):
                if self.is_established:
                    self._handler.handle_frame(self, payload)
                else:
                    self._handle_greeting(payload)
        except ProtocolViolationError as error:
            self.abort(str(error) or type(error).__name__)

    def _handle_greeting(self, greeting: bytes) -> None:
        check_greeting(greeting, self._greeting)
        self._handshake_timer.cancel()
        self.is_established = True
        self._handler.handle_established(self)
