"""Moves packed deltas between peers. The receiver requests each chunk, which is the flow control."""

import zlib
from collections.abc import Callable
from dataclasses import dataclass, field

from msgspec import DecodeError, structs

from dejima.database.chunks import MAX_PACKED_BYTES, create_packed_change, get_chunks, unpack_changes
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.identifiers import AttemptId
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.messages import ChunkReply, ChunkRequest, Delta, DeltaOffer, Progress
from dejima.protocol.outbox import Outbox

WINDOW_CHUNK_COUNT = 16
_RETRY_TICKS = 25
_SILENCE_ALLOWANCE_TICKS = 250
"""Abandoning a download costs the whole attempt, so its sender may stay silent for longer."""


@dataclass(slots=True)
class _Download:
    offer: DeltaOffer
    retry_tick: int
    requested: dict[int, None] = field(default_factory=dict)
    chunks: dict[int, bytes] = field(default_factory=dict)
    row_count: int = 0
    byte_count: int = 0


@dataclass(eq=False)
class DeltaTransfer:
    _clock: Clock
    _outbox: Outbox
    _detector: FailureDetector
    _groups: Groups
    _attempts: AttemptTable

    def __post_init__(self) -> None:
        self.uploads: dict[tuple[str, int], tuple[AttemptId, tuple[bytes, ...]]] = {}
        """By (group, tag)."""
        self.downloads: dict[tuple[str, str, int], _Download] = {}
        """By (sender, group, tag)."""
        self._clock.add_timer(self._handle_tick, lambda: self.downloads or self.uploads)

    def create_offer(self, delta: Delta) -> Delta | DeltaOffer:
        """Return the message to send for `delta`."""
        if not (chunks := get_chunks(delta.steps[0])):
            return delta
        self.uploads[delta.group, delta.tag] = (delta.header.coordinator, delta.header.number), chunks
        return DeltaOffer(structs.replace(delta, steps={}), len(chunks))

    def handle_request(self, sender: str, request: ChunkRequest) -> None:
        self._groups.get_common_group(request.group, sender)
        _, chunks = self.uploads.get((request.group, request.tag), (None, ()))
        chunk = chunks[request.index] if 0 <= request.index < len(chunks) else b""
        self._outbox.send(sender, ChunkReply(request.group, request.tag, request.index, chunk))

    def handle_offer(self, sender: str, offer: DeltaOffer) -> None:
        self._groups.get_common_group(offer.delta.group, sender)
        if offer.chunk_count < 1 or offer.delta.header.batch is not None:
            raise ProtocolViolationError(f"{sender} offers a delta that is empty or part of a batch")
        download = _Download(offer, self._clock.tick + _RETRY_TICKS)
        key = (sender, offer.delta.group, offer.delta.tag)
        self._fill_window(sender, self.downloads.setdefault(key, download))

    def handle_reply(self, on_complete: Callable[[str, Delta], None], sender: str, reply: ChunkReply) -> None:
        self._groups.get_common_group(reply.group, sender)
        key = (sender, reply.group, reply.tag)
        download = self.downloads.get(key)
        if download is None or reply.index not in download.requested:
            return
        if not reply.chunk:
            del self.downloads[key]
            return
        if download.byte_count + len(reply.chunk) > MAX_PACKED_BYTES:
            raise ProtocolViolationError(f"a delta of {sender} exceeds max_packed_bytes={MAX_PACKED_BYTES}")
        try:
            download.row_count += len(unpack_changes(reply.chunk))
        except (zlib.error, DecodeError, UnicodeError, RecursionError) as error:
            raise ProtocolViolationError(f"{sender} sent a malformed chunk") from error
        del download.requested[reply.index]
        download.chunks[reply.index] = reply.chunk
        download.byte_count += len(reply.chunk)
        download.retry_tick = self._clock.tick + _RETRY_TICKS
        self._fill_window(sender, download)
        if len(download.chunks) % WINDOW_CHUNK_COUNT == 0:
            header = download.offer.delta.header
            self._outbox.send(header.coordinator, Progress(header.number))
        if not download.requested:
            del self.downloads[key]
            chunks = [download.chunks[index] for index in range(len(download.chunks))]
            delta = download.offer.delta
            delta.steps = {0: [create_packed_change(chunks, download.row_count)]}
            on_complete(sender, delta)

    def _handle_tick(self) -> None:
        attempts = self._attempts
        self.uploads = {
            key: entry for key, entry in self.uploads.items() if entry[0] in attempts.participations
        }
        for (sender, group, tag), download in list(self.downloads.items()):
            header = download.offer.delta.header
            is_finished = attempts.finished.get((header.coordinator, header.number))
            if is_finished or self._detector.is_unreachable(sender, _SILENCE_ALLOWANCE_TICKS):
                del self.downloads[sender, group, tag]
            elif self._clock.tick >= download.retry_tick and self._clock.tick % _RETRY_TICKS == 0:
                self._detector.probe_node(sender)
                for index in download.requested:
                    self._outbox.send(sender, ChunkRequest(group, tag, index))

    def _fill_window(self, sender: str, download: _Download) -> None:
        delta, received_count = download.offer.delta, len(download.chunks)
        end_index = min(received_count + WINDOW_CHUNK_COUNT, download.offer.chunk_count)
        for index in range(received_count + len(download.requested), end_index):
            download.requested[index] = None
            self._outbox.send(sender, ChunkRequest(delta.group, delta.tag, index))
