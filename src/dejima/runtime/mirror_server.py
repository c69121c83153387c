"""Serves a mirror directory to the one peer that owns it."""

import asyncio
import logging
from concurrent.futures import Future
from functools import partial
from typing import Any, cast

from msgspec import msgpack

from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime.connection import Connection
from dejima.runtime.framing import MIRROR_GREETING, decode_payload
from dejima.runtime.mirror_protocol import (
    ArchiveRequest,
    BeginSnapshotUpload,
    InstallStagedSnapshot,
    MirrorRequest,
    RequestChunk,
    StageSnapshotChunk,
)
from dejima.runtime.tls import TlsIdentity
from dejima.storage.mirror import CompactionError, DirectoryMirror

logger = logging.getLogger(__name__)


def _send_result(connection: Connection, result: asyncio.Future[Any]) -> None:
    if error := result.exception():
        connection.abort(str(error))
    else:
        connection.send_frame(msgpack.encode(result.result()))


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

    def is_connected(self) -> bool:
        return self._connection is not None

    def close_connection(self) -> None:
        if self._connection is not None:
            self._connection.abort()
            self._connection = None

    def handle_established(self, connection: Connection) -> None:
        self.close_connection()
        self._connection, self._request_chunks = connection, []

    def handle_frame(self, connection: Connection, payload: bytes) -> None:
        request = decode_payload(self._decoder.decode, payload)
        if isinstance(request, ArchiveRequest):
            mirror = cast(DirectoryMirror, self._mirror)
            result = asyncio.get_running_loop().run_in_executor(None, request.execute, mirror)
            result.add_done_callback(partial(_send_result, connection))
        else:
            self._handle_request(connection, request)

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


class DirectoryMirrorServer(MirrorServer):
    """Also serves one connection that begins with `BeginSnapshotUpload`, until the peer reconnects."""

    def __init__(
        self, mirror: DirectoryMirror, identity: TlsIdentity, failure: asyncio.Future[BaseException]
    ) -> None:
        super().__init__(mirror, identity, failure)
        self._directory = mirror
        self._decoder = msgpack.Decoder(MirrorRequest | RequestChunk | BeginSnapshotUpload)
        self._new_connections: list[Connection] = []
        """Newer than the served one, oldest first, and still without a request."""
        self._upload_connection: Connection | None = None
        self._installation: Future[None] = Future()
        self._installation.set_result(None)
        self._is_staging = False
        """The connection of the log is storing a snapshot."""

    def close_connection(self) -> None:
        super().close_connection()
        self._end_upload()

    def handle_established(self, connection: Connection) -> None:
        self._new_connections.append(connection)

    def handle_closed(self, connection: Connection) -> None:
        super().handle_closed(connection)
        if connection in self._new_connections:
            self._new_connections.remove(connection)
        if connection is self._upload_connection:
            self._end_upload()

    def _end_upload(self) -> None:
        connection, self._upload_connection = self._upload_connection, None
        self._directory.is_receiving_snapshot = False
        if connection is not None:
            connection.abort()

    def _handle_request(self, connection: Connection, request: Any) -> None:
        is_new = connection in self._new_connections
        if isinstance(request, BeginSnapshotUpload):
            is_busy = self._is_staging or self._upload_connection is not None or not self._installation.done()
            if is_busy or not is_new:
                raise ProtocolViolationError("another upload is using the staging file")
            self._new_connections.remove(connection)
            self._upload_connection, self._directory.is_receiving_snapshot = connection, True
            return connection.send_frame(msgpack.encode(None))
        if connection is self._upload_connection:
            return self._handle_upload(connection, request)
        if is_new:
            del self._new_connections[: self._new_connections.index(connection) + 1]
            super().handle_established(connection)
        if connection is self._connection:
            self._is_staging = isinstance(request, StageSnapshotChunk)
            if self._is_staging:
                self._end_upload()
                self._directory.wait_for_compaction()
        return super()._handle_request(connection, request)

    def _handle_upload(self, connection: Connection, request: Any) -> None:
        if isinstance(request, InstallStagedSnapshot):
            self._installation = self._directory.start_installation()
            return asyncio.wrap_future(self._installation).add_done_callback(
                partial(_send_result, connection)
            )
        if not isinstance(request, StageSnapshotChunk):
            raise ProtocolViolationError("this connection only stores a snapshot")
        try:
            request.execute(self._directory)
        except OSError as error:
            self._directory.staging_path.unlink(missing_ok=True)
            return connection.abort(str(error))
        return connection.send_frame(msgpack.encode(None))
