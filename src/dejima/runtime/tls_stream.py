"""TLS through OpenSSL's memory buffers, which costs less CPU time than the event loop's own TLS layer."""

import asyncio
import ssl
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, cast

from dejima.runtime.descriptors import add_unauthenticated, discard_unauthenticated
from dejima.runtime.sockets import HANDSHAKE_TIMEOUT_SECONDS
from dejima.runtime.tls import MAX_RECORD_BYTES


def split_into_records(data: bytes) -> Iterator[bytes]:
    """Yield slices of `MAX_RECORD_BYTES`. An OpenSSL memory buffer never shrinks below its largest input."""
    return (data[offset : offset + MAX_RECORD_BYTES] for offset in range(0, len(data), MAX_RECORD_BYTES))


class TlsStream(asyncio.Protocol):
    """Encrypts a TCP connection. A subclass consumes the plaintext."""

    def __init__(self, context: ssl.SSLContext, *, is_server: bool, hostname: str | None = None) -> None:
        self.violation = ""
        """Why this side closed the connection, if the other side caused it."""
        self._incoming = ssl.MemoryBIO()
        self._outgoing = ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, is_server, hostname)
        self._is_secure = False

    def _handle_handshake(self) -> None:
        raise NotImplementedError

    def _handle_plaintext(self, plaintext: bytes) -> None:
        raise NotImplementedError

    def write(self, plaintext: bytes) -> None:
        if len(plaintext) <= MAX_RECORD_BYTES:
            self._tls.write(plaintext)
            return self._transport.write(self._outgoing.read())
        records = []
        for fragment in split_into_records(plaintext):
            self._tls.write(fragment)
            records.append(self._outgoing.read())
        self._transport.writelines(records)

    def abort(self, violation: str = "") -> None:
        self.violation = self.violation or violation
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        if self._tls.server_side:
            add_unauthenticated(self._transport)
        self._handshake_timer = asyncio.get_running_loop().call_later(
            HANDSHAKE_TIMEOUT_SECONDS, self.abort, f"no handshake within {HANDSHAKE_TIMEOUT_SECONDS} s"
        )
        self._finish_handshake_step(self._run_handshake_step())

    def connection_lost(self, error: Exception | None) -> None:
        self._end_handshake_limits()

    def _end_handshake_limits(self) -> None:
        self._handshake_timer.cancel()
        discard_unauthenticated(self._transport)

    def data_received(self, data: bytes) -> None:
        if len(data) > MAX_RECORD_BYTES and self._is_secure:
            for fragment in split_into_records(data):
                self.data_received(fragment)
            return
        incoming = self._incoming
        incoming.write(data)
        if not self._is_secure:
            self._advance_handshake()
            return
        try:
            while incoming.pending and not self.violation:
                if not (plaintext := self._tls.read(MAX_RECORD_BYTES)):
                    self._transport.close()
                    return
                self._handle_plaintext(plaintext)
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            self.abort(str(error))

    def _advance_handshake(self) -> None:
        self._finish_handshake_step(self._run_handshake_step())

    def _run_handshake_step(self) -> ssl.SSLError | None:
        try:
            self._tls.do_handshake()
        except ssl.SSLError as error:
            return error
        return None

    def _finish_handshake_step(self, error: ssl.SSLError | None) -> None:
        self._transport.write(self._outgoing.read())
        if error is None:
            self._is_secure = True
            self._handle_handshake()
            self.data_received(b"")
        elif not isinstance(error, ssl.SSLWantReadError):
            self.abort(str(error))


class TlsTransport(TlsStream):
    """Is the transport of an ordinary `asyncio.Protocol`, from the end of the handshake."""

    def __init__(
        self, protocol: asyncio.Protocol, context: ssl.SSLContext, hostname: str | None = None
    ) -> None:
        """A client gives the `hostname` that the server's certificate must name."""
        super().__init__(context, is_server=hostname is None, hostname=hostname)
        self.handshake: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        """Whether the handshake succeeded."""
        self._protocol = protocol
        self._on_secure: Callable[[asyncio.Transport], None] = protocol.connection_made

    def take_over(self, transport: asyncio.Transport, on_secure: Callable[[asyncio.Transport], None]) -> None:
        """Start TLS on the protocol's open `transport`. `on_secure` replaces a second `connection_made`."""
        self._on_secure = on_secure
        transport.set_protocol(self)
        self.connection_made(transport)

    def _handle_handshake(self) -> None:
        self._end_handshake_limits()
        self.handshake.set_result(True)
        self._on_secure(cast(asyncio.Transport, self))

    def _handle_plaintext(self, plaintext: bytes) -> None:
        self._protocol.data_received(plaintext)

    def connection_lost(self, error: Exception | None) -> None:
        super().connection_lost(error)
        if self._is_secure:
            self._protocol.connection_lost(error)
        else:
            self.handshake.set_result(False)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def close(self) -> None:
        if not self._transport.is_closing():
            with suppress(ssl.SSLError):
                self._tls.unwrap()
            self._transport.write(self._outgoing.read())
            self._transport.close()

    def can_write_eof(self) -> bool:
        return False

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def get_extra_info(self, name: str) -> Any:
        return self._transport.get_extra_info(name)
