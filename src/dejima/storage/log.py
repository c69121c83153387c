"""A node's log: buffers records, groups them into frames, and keeps its copies equal."""

import logging
from collections.abc import Callable, Iterable
from typing import Any

from msgspec import DecodeError, Raw, msgpack

from dejima.errors import StorageError
from dejima.storage.directory import LogDirectory
from dejima.storage.interface import Expiry, LogCopy, LogFrame, LogSummary, ReadableLog
from dejima.storage.segments import CorruptLogError, SegmentSummary

MAX_BUFFERED_BYTES = 256 << 10

logger = logging.getLogger(__name__)


class Log:
    """Each frame must be durable in all of `copies` before the next one is written to any."""

    def __init__(
        self,
        local: LogDirectory,
        mirror: LogCopy | None = None,
        create_header: Callable[[], object] | None = None,
        *,
        writes_first_frame: bool = True,
    ) -> None:
        """Continue two reconciled copies. The record from `create_header` begins each run and each segment.

        The first frame of a run has no other record. It takes the sequence number of the one frame that a
        detached disk may hold alone, so that such a disk never looks as new as a copy with later records.
        """
        self._create_header = create_header
        self.copies: list[LogCopy] = [local] if mirror is None else [local, mirror]
        self.record_count = 0
        self.needs_flush = False
        """Whether frames should be written even though no record has to be durable yet."""
        self.needs_sweep = False
        """Whether a checkpoint with `Expiry.is_sweep` is due, however little the segment holds."""
        self.create_expiry: Callable[[bool], Expiry | None] = lambda is_sweep: None
        self._local = local
        self._encode = msgpack.Encoder().encode
        self._batches: list[Raw] = []
        self._buffered_bytes = 0
        self._frames: list[LogFrame] = []
        self._next_sequence = local.describe_log().next_sequence
        self._closed_sequence = -1
        self._add_frame(self._encode_header(), is_checkpoint=self._next_sequence == 0)
        if writes_first_frame:
            self.write_frames()

    def append_records(self, records: list[Any]) -> None:
        """Encode `records` now, so that the caller may change them afterwards."""
        batch = self._encode(records)
        self._batches.append(Raw(batch))
        self.record_count += len(records)
        self._buffered_bytes += len(batch)
        if self._buffered_bytes > MAX_BUFFERED_BYTES:
            self.needs_flush = True

    def append_header(self) -> None:
        """Log the header again, after a change. It does not count toward `record_count`."""
        self._batches += self._encode_header()
        self.needs_flush = True

    def needs_checkpoint(self) -> bool:
        return self.needs_sweep or self._local.full_segment > self._closed_sequence

    def append_checkpoint(self, records: list[Any]) -> None:
        """Start a new segment with `records`. Buffered records end the previous one."""
        self._close_frame()
        self._closed_sequence = self._next_sequence - 1
        self._add_frame([*self._encode_header(), records], is_checkpoint=True)
        self._frames[-1].expiry = self.create_expiry(self.needs_sweep)
        self.needs_flush, self.needs_sweep = True, False

    def take_frames(self) -> list[LogFrame]:
        """Return everything that is buffered. The caller must write it before taking more."""
        self._close_frame()
        frames, self._frames, self.needs_flush = self._frames, [], False
        return frames

    def write_frames(self) -> None:
        """Make everything durable on the calling thread."""
        for frame in self.take_frames():
            for copy in self.copies:
                copy.write_frame(frame)

    def _encode_header(self) -> list[Raw]:
        return [Raw(self._encode([self._create_header()]))] if self._create_header else []

    def _close_frame(self) -> None:
        if self._batches:
            self._add_frame(self._batches, is_checkpoint=False)
            self._batches, self._buffered_bytes = [], 0

    def _add_frame(self, batches: list[Any], is_checkpoint: bool) -> None:
        self._frames.append(LogFrame(self._next_sequence, self._encode(batches), is_checkpoint))
        self._next_sequence += 1


def decode_records(payloads: Iterable[bytes], record_type: Any) -> list[Any]:
    decode = msgpack.Decoder(list[list[record_type]]).decode
    try:
        return [record for payload in payloads for batch in decode(payload) for record in batch]
    except DecodeError as error:
        raise StorageError("the log holds a record that this release cannot decode") from error


def reconcile_copies(local: LogCopy, mirror: LogCopy) -> int:
    """Repair the older or corrupt copy from the other, and return by how many frames `local` was ahead."""
    local_summary, mirror_summary = local.describe_log(), mirror.describe_log()
    if _rank_copy(local_summary) >= _rank_copy(mirror_summary):
        repair_copy(local, mirror, "mirror")
    else:
        repair_copy(mirror, local, "local")
    return local_summary.next_sequence - mirror_summary.next_sequence


def repair_copy(source: LogCopy, target: LogCopy, target_name: str) -> None:
    """Make `target` end like `source`. It keeps its older segments if they lead up to a common one."""
    source_segments = list_segments(source)
    target_summary = target.describe_log()
    target_starts = [segment.first_sequence for segment in target_summary.segments]
    common_starts = {segment.first_sequence for segment in source_segments}.intersection(target_starts)
    retained_starts = [start for start in target_starts if start <= max(common_starts, default=-1)]
    missing_starts = [
        segment.first_sequence
        for segment in source_segments
        if segment.first_sequence >= min(retained_starts, default=0)
        and segment not in target_summary.segments
    ]
    if retained_starts != target_starts or target_summary.corruption:
        target.retain_segments(retained_starts)
    for start in missing_starts:
        target.install_segment(start, source.read_segment(start))
    if missing_starts:
        cause = target_summary.corruption or "behind the other copy"
        logger.warning("log_repaired", extra={"copy": target_name, "cause": cause})


def list_segments(copy: ReadableLog) -> list[SegmentSummary]:
    """Return the segments of a copy that must be intact."""
    summary = copy.describe_log()
    if summary.corruption:
        raise CorruptLogError(f"{summary.corruption}, and no other copy of the log is as new")
    return summary.segments


def _rank_copy(summary: LogSummary) -> tuple[int, bool]:
    return summary.next_sequence, not summary.corruption
