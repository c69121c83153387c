"""Serves a mirror directory to the one peer that owns it."""

import asyncio
import logging
from typing import Any

from msgspec import msgpack

from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.connection import Connection
from dejima.runtime.framing import MIRROR_GREETING, decode_payload
from dejima.runtime.mirror_protocol import MirrorRequest, RequestChunk
from dejima.runtime.tls import TlsIdentity
from dejima.storage.mirror import CompactionError

logger = logging.getLogger(__name__)


class MirrorServer:
    """Only the newest connection is served, so a delayed request never follows a resynchronization.

    The peer waits for each reply, so requests run on the event loop's thread.
    """

    def __init__(self, mirror: object, identity: TlsIdentity, failure: asyncio.Future[BaseException]) -> None:
        """`mirror` is a `DirectoryMirror`, or has those of its methods that the requests use."""
        self._failure = failure
        self._mirror = mirror
        self._identity = identity
        self._connection: Connection | None = None
        self._decoder = msgpack.Decoder(MirrorRequest | RequestChunk)
        self._request_chunks: list[bytes] = []

    def create_connection(self) -> Connection:
        return Connection(self, self._identity, MIRROR_GREETING, self._identity.name)

    def close_connection(self) -> None:
        if self._connection is not None:
            self._connection.abort()
            self._connection = None

    def handle_established(self, connection: Connection) -> None:
        self.close_connection()
        self._connection, self._request_chunks = connection, []

    def handle_frame(self, connection: Connection, payload: bytes) -> None:
        self._handle_request(connection, decode_payload(self._decoder.decode, payload))

    def _handle_request(self, connection: Connection, request: Any) -> None:
        if connection is not self._connection or self._failure.done():
            raise ProtocolViolationError("the connection is no longer served")
        if isinstance(request, RequestChunk):
            self._request_chunks.append(request.chunk)
            if not request.is_last:
                return connection.send_frame(msgpack.encode(None))
            payload, self._request_chunks = b"".join(self._request_chunks), []
            request = decode_payload(self._decoder.decode, payload)
        try:
            connection.send_frame(msgpack.encode(request.execute(self._mirror)))
        except CompactionError as error:
            connection.abort(str(error))  # The peer stores a new snapshot when it reconnects.
        except Exception as error:
            self._failure.set_result(error)

    def handle_closed(self, connection: Connection) -> None:
        if connection.violation:
            logger.warning("connection_closed", extra={"cause": connection.violation})
