"""A peer's connection to its mirror process."""

import asyncio
import select
import shutil
import socket
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Lock

from msgspec import Struct, msgpack

from dejima.backends.sqlite.damage import CorruptDatabaseError
from dejima.backends.sqlite.snapshots import copy_database
from dejima.errors import StorageError
from dejima.protocol.interface import ProtocolViolationError
from dejima.runtime import mirror_protocol as requests
from dejima.runtime.exchanges import EventLoopExchange, Exchange, retry_until_ready, wait_for_reply
from dejima.runtime.framing import (
    MIRROR_GREETING,
    FrameDecoder,
    decode_greeting,
    encode_frame,
    encode_greeting,
)
from dejima.runtime.sockets import CONNECT_TIMEOUT_SECONDS, configure_socket, parse_address
from dejima.runtime.tls import MAX_RECORD_BYTES, TlsIdentity, read_certificate
from dejima.storage.archive import decode_archived_segment
from dejima.storage.interface import LogFrame, LogSummary, MirrorUnavailableError
from dejima.storage.segments import decode_segment

WRITE_TIMEOUT_SECONDS = 1.0
MIN_WRITE_BYTES_PER_SECOND = 5_000_000
RECOVERY_TIMEOUT_SECONDS = 300.0
"""A recovery request may wait for a compaction or for the sync of a whole snapshot."""
FREE_SPACE_FACTOR = 1.25
"""Of the database's size. The excess is for the log, which grows during an upload."""

_copy_lock = Lock()
"""Makes each check of the free space account for the temporary copies of other uploads."""


class TemporaryCopyError(MirrorUnavailableError):
    """This machine cannot store the copy of a database that an upload needs."""


class RemoteMirror:
    """Implements `Mirror`. Every method except `close` may raise `MirrorUnavailableError`."""

    def __init__(self, address: str, identity: TlsIdentity, upload_path: Path) -> None:
        """`upload_path` is for the temporary copy of a database."""
        self._address = address
        self._identity = identity
        self._upload_path = upload_path
        self._socket: ssl.SSLSocket | None = None
        self._decoder = FrameDecoder()
        self._announced_level = 0

    @property
    def is_connected(self) -> bool:
        return self._socket is not None

    def get_address(self) -> str:
        return self._address

    def connect(self) -> None:
        self.close()
        with self._translate_errors():
            with socket.create_connection(
                parse_address(self._address), CONNECT_TIMEOUT_SECONDS
            ) as plain_socket:
                configure_socket(plain_socket)
                contexts = self._identity.contexts
                self._own_generation = contexts.own_certificate.generation
                self._socket = contexts.client.wrap_socket(plain_socket)
                self._socket.setblocking(False)
            self._decoder = FrameDecoder()
            self._certificate = read_certificate(self._socket)
            greeting = self._create_greeting(MIRROR_GREETING)
            greeting = wait_for_reply(
                self._exchange_frames(greeting, is_greeting=True), WRITE_TIMEOUT_SECONDS
            )
            self._identity.levels.record_copy(self._address, decode_greeting(greeting, MIRROR_GREETING)[1])

    def _create_greeting(self, greeting: bytes) -> bytes:
        capabilities = self._identity.levels.get_capabilities()
        self._announced_level = capabilities.level
        return encode_greeting(greeting, capabilities)

    def write_frame(self, frame: LogFrame) -> None:
        self._execute(requests.WriteFrames((frame,)))

    def start_write(self, *frames: LogFrame) -> asyncio.Future[bytes]:
        """Run `write_frame` for each of `frames` on the event loop, without blocking."""
        exchange = self._send_request(requests.WriteFrames(frames))
        return EventLoopExchange(exchange, _compute_write_timeout(frames)).reply

    def start_ping(self) -> asyncio.Future[bytes]:
        return EventLoopExchange(self._send_request(requests.Ping()), WRITE_TIMEOUT_SECONDS).reply

    def describe_log(self) -> LogSummary:
        return msgpack.decode(self._execute(requests.DescribeLog()), type=LogSummary)

    def read_segment(self, first_sequence: int) -> list[bytes]:
        data = b"".join(self._read_chunks(partial(requests.ReadSegmentChunk, first_sequence)))
        return decode_segment(data, f"segment {first_sequence} of the mirror at {self._address}")[0]

    def list_archived_segments(self) -> list[int]:
        return msgpack.decode(self._execute(requests.ListArchivedSegments()), type=list[int])

    def read_archived_segment(self, first_sequence: int) -> list[bytes]:
        data = b"".join(self._read_chunks(partial(requests.ReadArchivedChunk, first_sequence)))
        return decode_archived_segment(data, f"archived segment {first_sequence} at {self._address}")

    def install_segment(self, first_sequence: int, payloads: list[bytes]) -> None:
        self._execute(requests.InstallSegment(first_sequence, payloads))

    def retain_segments(self, first_sequences: list[int]) -> None:
        self._execute(requests.RetainSegments(first_sequences))

    def erase_archive(self) -> None:
        self._execute(requests.EraseArchive())

    def erase_files(self) -> None:
        self._execute(requests.EraseFiles())

    def describe_snapshot(self) -> str | None:
        schema_digest: str | None = msgpack.decode(self._execute(requests.DescribeSnapshot()))
        return schema_digest

    def store_snapshot(self, database_path: Path) -> None:
        try:
            self._create_temporary_copy(database_path)
            self._stage_file(self._upload_path)
            self._execute(requests.InstallStagedSnapshot())
        finally:
            self._upload_path.unlink(missing_ok=True)

    def fetch_snapshot(self, destination: Path) -> None:
        with destination.open("wb") as file:
            file.writelines(self._read_chunks(requests.ReadSnapshotChunk))

    def close(self) -> None:
        """Also interrupts a request on another thread. The descriptor closes with its last reference."""
        connection, self._socket = self._socket, None
        if connection is not None:
            with suppress(OSError):
                socket.socket.shutdown(connection, socket.SHUT_RDWR)

    def _create_temporary_copy(self, database_path: Path) -> None:
        """A full disk would stop this process at its next write of the log."""
        directory = self._upload_path.parent
        try:
            with _copy_lock:
                paths = (database_path, Path(f"{database_path}-wal"))
                database_bytes = sum(path.stat().st_size for path in paths if path.exists())
                if shutil.disk_usage(directory).free < FREE_SPACE_FACTOR * database_bytes:
                    raise StorageError(
                        f"{directory} needs free space of {FREE_SPACE_FACTOR} times the database's size"
                    )
                copy_database(database_path, self._upload_path)
        except CorruptDatabaseError:
            raise
        except (StorageError, OSError) as error:
            raise TemporaryCopyError(f"no snapshot can be sent to {self._address}: {error}") from error

    def _stage_file(self, path: Path) -> None:
        with path.open("rb") as file:
            while chunk := file.read(requests.CHUNK_BYTES):
                self._execute(requests.StageSnapshotChunk(file.tell() == len(chunk), chunk))

    def _execute(self, request: Struct, timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS) -> bytes:
        return wait_for_reply(self._send_request(request), timeout_seconds)

    def _read_chunks(self, create_request: Callable[[int], requests.MirrorRequest]) -> Iterator[bytes]:
        offset = 0
        while chunk := msgpack.decode(self._execute(create_request(offset)), type=bytes):
            offset += len(chunk)
            yield chunk

    def _send_request(self, request: Struct) -> Exchange[bytes]:
        for payload in requests.split_request(request):
            reply = yield from self._exchange_frames(payload)
        return reply

    def _exchange_frames(self, payload: bytes, *, is_greeting: bool = False) -> Exchange[bytes]:
        with self._translate_errors():
            if connection := self._socket:
                self._identity.check_certificate(self._certificate, self._identity.name)
                if self._identity.contexts.own_certificate.generation != self._own_generation:
                    raise ConnectionError("it must see this peer's new certificate to revoke the old one")
                data = encode_frame(payload)
                if self._announced_level != self._identity.levels.level and not is_greeting:
                    data = encode_frame(self._create_greeting(b"")) + data
                frame = memoryview(data)
                while frame:
                    sent_bytes = yield from retry_until_ready(connection, connection.send, frame)
                    frame = frame[sent_bytes:]
                yield connection.fileno(), select.POLLIN
                while data := (yield from retry_until_ready(connection, connection.recv, MAX_RECORD_BYTES)):
                    if replies := self._decoder.decode_frames(data):
                        return replies[0]
            raise ConnectionError("the connection is closed")

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, ProtocolViolationError) as error:
            self.close()
            raise MirrorUnavailableError(f"the mirror at {self._address} is unavailable: {error}") from error


def _compute_write_timeout(frames: tuple[LogFrame, ...]) -> float:
    return sum(WRITE_TIMEOUT_SECONDS + len(frame.payload) / MIN_WRITE_BYTES_PER_SECOND for frame in frames)
