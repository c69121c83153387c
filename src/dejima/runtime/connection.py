"""One authenticated, framed connection between two nodes."""

import asyncio
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Protocol, cast

from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.framing import (
    CAPABILITIES_PREFIX,
    MIRROR_GREETING,
    Capabilities,
    FrameDecoder,
    Origin,
    decode_greeting,
    encode_frame,
    encode_greeting,
)
from dejima.runtime.sockets import configure_socket
from dejima.runtime.tls import Certificate, TlsIdentity, read_certificate
from dejima.runtime.tls_stream import TlsStream

MAX_SEND_BUFFER_BYTES = 32 << 20
MAX_INLINE_HANDSHAKES = 2
"""With more in progress, their steps run on threads: OpenSSL releases the interpreter lock."""
MAX_CHECK_INTERVAL_SECONDS = 60.0
"""A timer does not follow a step of the wall clock, by which certificates expire."""

_handshake_executor = ThreadPoolExecutor(4, "tls-handshake")
_handshaking_connections: set["Connection"] = set()


class ConnectionHandler(Protocol):
    """Raising `ProtocolViolationError` from a method closes the connection."""

    def handle_established(self, connection: "Connection") -> None:
        """Each side has accepted the other's identity, and both support the higher protocol level."""

    def handle_frame(self, connection: "Connection", payload: bytes) -> None: ...

    def handle_closed(self, connection: "Connection") -> None:
        """Called once, also for a connection that was never established."""


class Connection(TlsStream):
    """Closes as soon as the other side's certificate is revoked or expires."""

    _certificate: Certificate
    capabilities: Capabilities
    """Of the other side, once the connection is established."""

    def __init__(
        self,
        handler: ConnectionHandler,
        identity: TlsIdentity,
        greeting: bytes,
        node: str = "",
        *,
        is_outbound: bool = False,
    ) -> None:
        """The other side must be `node`. Without one, the handshake tells which other node it is."""
        contexts = identity.contexts
        super().__init__(contexts.client if is_outbound else contexts.server, is_server=not is_outbound)
        self.node = node
        self.is_outbound = is_outbound
        self.is_established = False
        self.origin = Origin()
        self.address = ""
        """Where an outbound connection leads."""
        self._identity = identity
        self._expiry_timer: asyncio.TimerHandle | None = None
        self._handler = handler
        self.greeting = greeting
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
        self._identity.reload_listeners.discard(self._check_certificate)
        self._identity.levels.listeners.discard(self._announce_level)
        if self._expiry_timer is not None:
            self._expiry_timer.cancel()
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
        self._certificate = read_certificate(self._tls)
        self._identity.reload_listeners.add(self._check_certificate)
        self._check_certificate()
        self.send_frame(encode_greeting(self.greeting, self._identity.levels.get_capabilities()))
        if self.greeting != MIRROR_GREETING:  # A mirror sends only replies, at the level of the request.
            self._identity.levels.listeners.add(self._announce_level)

    def _announce_level(self) -> None:
        levels = self._identity.levels
        try:
            if self.is_established:
                levels.check_support(self.node, self.capabilities)
        except ProtocolViolationError as error:
            return self.abort(str(error))
        if self._is_congested:
            self.abort()  # The frame would be dropped, and later ones would arrive without it.
        self.send_frame(encode_greeting(b"", levels.get_capabilities()))

    def _check_certificate(self) -> None:
        if self._expiry_timer is not None:
            self._expiry_timer.cancel()
        try:
            self._identity.check_certificate(self._certificate, self.node)
        except ProtocolViolationError as error:
            return self.abort(str(error))
        self.node = self._certificate.name
        delay = min(self._certificate.expiry_time - time.time(), MAX_CHECK_INTERVAL_SECONDS)
        self._expiry_timer = asyncio.get_running_loop().call_later(delay, self._check_certificate)

    def _handle_plaintext(self, plaintext: bytes) -> None:
        try:
            for payload in self._decoder.decode_frames(plaintext):
                if not self.is_established:
                    self._handle_greeting(payload)
                elif payload.startswith(CAPABILITIES_PREFIX):
                    self._handle_capabilities(decode_greeting(payload, b"")[1])
                else:
                    self._handler.handle_frame(self, payload)
        except ProtocolViolationError as error:
            self.abort(str(error) or type(error).__name__)

    def _handle_greeting(self, greeting: bytes) -> None:
        self.origin, capabilities = decode_greeting(greeting, self.greeting.partition(b" ")[0])
        self._handle_capabilities(capabilities)
        self._end_handshake_limits()
        self.is_established = True
        self._handler.handle_established(self)

    def _handle_capabilities(self, capabilities: Capabilities) -> None:
        self.capabilities = capabilities
        self._identity.levels.handle_greeting(self.node, capabilities)
