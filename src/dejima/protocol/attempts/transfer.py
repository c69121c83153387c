"""Moves packed deltas between peers. The receiver requests each chunk, which is the flow control.

A sender may offer the first chunks of a delta while it computes the others. The offer of the complete delta
then continues that stream, if it begins with the same chunks.
"""

import zlib
from collections.abc import Callable, Container, Sequence
from dataclasses import dataclass, field
from random import Random

from msgspec import DecodeError, structs

from dejima.engine.chunks.encoding import MAX_PACKED_BYTES, create_packed_change, get_chunks, unpack_changes
from dejima.protocol.attempts.table import AttemptTable
from dejima.protocol.clock import Clock
from dejima.protocol.interface import ProtocolViolationError
from dejima.protocol.liveness import FailureDetector
from dejima.protocol.membership.groups import Groups
from dejima.protocol.messages import ChunkReply, ChunkRequest, Delta, DeltaOffer, Header, Progress
from dejima.protocol.outbox import Outbox

WINDOW_CHUNK_COUNT = 16
_RETRY_TICKS = 25
_SILENCE_ALLOWANCE_TICKS = 250
"""Abandoning a download costs the whole attempt, so its sender may stay silent for longer."""

WriteId = tuple[int, str]
"""(priority, coordinator). Until its origin has run all chunks, an attempt has only a private number."""
_OnComplete = Callable[[str, Delta], None]


def get_write_id(header: Header) -> WriteId:
    return header.priority, header.coordinator


@dataclass(slots=True, eq=False)
class Download:
    offer: DeltaOffer
    retry_tick: int
    requested: dict[int, None] = field(default_factory=dict)
    chunks: dict[int, bytes] = field(default_factory=dict)
    row_count: int = 0
    byte_count: int = 0


@dataclass(slots=True)
class _Upload:
    write_id: WriteId
    chunks: tuple[bytes, ...]
    is_complete: bool = False


@dataclass(eq=False)
class DeltaTransfer:
    _clock: Clock
    _outbox: Outbox
    _random: Random
    _detector: FailureDetector
    _groups: Groups
    _attempts: AttemptTable

    def __post_init__(self) -> None:
        self.uploads: dict[tuple[str, int], _Upload] = {}
        """By (group, stream tag)."""
        self.downloads: dict[tuple[str, str, int], Download] = {}
        """By (sender, group, stream tag)."""
        self.on_early_chunk: Callable[[Download], None] = lambda download: None
        """Called after each chunk of a delta that is not complete yet."""
        self.speculated_writes: Container[WriteId] = ()
        """Their uploads stay, although this peer is no participant yet."""
        self._clock.add_timer(self._handle_tick, lambda: self.downloads or self.uploads)

    def create_offer(self, delta: Delta) -> Delta | DeltaOffer:
        """Return the message to send for `delta`."""
        if not (chunks := get_chunks(delta.steps[0])):
            return delta
        stream_tag = self._extend_stream(delta.header, delta.group, chunks)
        self.uploads[delta.group, stream_tag].is_complete = True
        return DeltaOffer(structs.replace(delta, steps={}), stream_tag, len(chunks), is_complete=True)

    def offer_first_chunks(self, header: Header, group: str, chunks: Sequence[bytes]) -> None:
        """Tell `group` of the `chunks` with which a later delta will probably begin."""
        state, stream_tag = self._groups.states[group], self._extend_stream(header, group, tuple(chunks))
        delta = Delta(Header(header.coordinator, 0, header.priority, ()), group, state.fingerprint, 0, (), {})
        for member in state.others:
            self._outbox.send(member, DeltaOffer(delta, stream_tag, len(chunks), is_complete=False))

    def handle_request(self, sender: str, request: ChunkRequest) -> None:
        self._groups.get_common_group(request.group, sender)
        upload = self.uploads.get((request.group, request.tag))
        chunk = upload.chunks[request.index] if upload and 0 <= request.index < len(upload.chunks) else b""
        self._outbox.send(sender, ChunkReply(request.group, request.tag, request.index, chunk))

    def handle_offer(self, on_complete: _OnComplete, sender: str, offer: DeltaOffer) -> None:
        group = self._groups.get_common_group(offer.delta.group, sender)
        if offer.chunk_count < 1 or offer.delta.header.batch is not None:
            raise ProtocolViolationError(f"{sender} offers a delta that is empty or part of a batch")
        if not (offer.is_complete or group.accepts_delta(offer.delta)):
            return
        key = (sender, offer.delta.group, offer.stream_tag)
        download = self.downloads.setdefault(key, Download(offer, self._clock.tick + _RETRY_TICKS))
        if not download.offer.is_complete and offer.chunk_count >= download.offer.chunk_count:
            download.offer = offer
        self._advance_download(on_complete, sender, download)

    def handle_reply(self, on_complete: _OnComplete, sender: str, reply: ChunkReply) -> None:
        group = self._groups.get_common_group(reply.group, sender)
        key = (sender, reply.group, reply.tag)
        if not reply.chunk:
            self.downloads.pop(key, None)
        download = self.downloads.get(key)
        if download is None or reply.index not in download.requested:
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
        if len(download.chunks) % WINDOW_CHUNK_COUNT == 0 and download.offer.is_complete:
            header = download.offer.delta.header
            self._outbox.send(header.coordinator, Progress(header.number))
        self._advance_download(on_complete, sender, download)
        if key in self.downloads and group.accepts_delta(download.offer.delta):
            self.on_early_chunk(download)

    def _extend_stream(self, header: Header, group: str, chunks: tuple[bytes, ...]) -> int:
        """Return the tag of an upload of `chunks`, which is an earlier one if that has their beginning."""
        write_id = get_write_id(header)
        for (name, tag), upload in self.uploads.items():
            is_open = (name, upload.write_id) == (group, write_id) and not upload.is_complete
            if is_open and upload.chunks == chunks[: len(upload.chunks)]:
                upload.chunks = chunks
                return tag
        tag = self._random.getrandbits(63)
        self.uploads[group, tag] = _Upload(write_id, chunks)
        return tag

    def _handle_tick(self) -> None:
        attempts = self._attempts
        participations = attempts.participations.values() if self.uploads else ()
        write_ids = {get_write_id(each.header) for each in participations}
        self.uploads = {
            key: upload
            for key, upload in self.uploads.items()
            if upload.write_id in write_ids or upload.write_id in self.speculated_writes
        }
        for (sender, group, tag), download in list(self.downloads.items()):
            header = download.offer.delta.header
            is_finished = attempts.finished.get((header.coordinator, header.number))
            if is_finished or self._detector.is_unreachable(sender, _SILENCE_ALLOWANCE_TICKS):
                del self.downloads[sender, group, tag]
            elif self._clock.tick >= download.retry_tick and self._clock.tick % _RETRY_TICKS == 0:
                self._detector.probe_node(sender)
                for index in download.requested or (0,):  # An empty reply ends an abandoned stream.
                    self._outbox.send(sender, ChunkRequest(group, tag, index))

    def _advance_download(self, on_complete: _OnComplete, sender: str, download: Download) -> None:
        offer, received_count = download.offer, len(download.chunks)
        end_index = min(received_count + WINDOW_CHUNK_COUNT, offer.chunk_count)
        for index in range(received_count + len(download.requested), end_index):
            download.requested[index] = None
            self._outbox.send(sender, ChunkRequest(offer.delta.group, offer.stream_tag, index))
        if offer.is_complete and not download.requested:
            del self.downloads[sender, offer.delta.group, offer.stream_tag]
            chunks = [download.chunks[index] for index in range(received_count)]
            offer.delta.steps = {0: [create_packed_change(chunks, download.row_count)]}
            on_complete(sender, offer.delta)
