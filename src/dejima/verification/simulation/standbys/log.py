"""A replica's log, as frames in memory."""

from contextlib import nullcontext
from zlib import crc32

from dejima.storage.interface import LogFrame, LogSummary
from dejima.storage.segments import SegmentSummary


class FrameLog:
    """Stands in for a `LogDirectory` that releases no segment."""

    pin_segments = nullcontext

    def __init__(self) -> None:
        self.segments: dict[int, tuple[bytes, ...]] = {}
        """The payloads of each segment, by its first sequence number."""

    @property
    def next_sequence(self) -> int:
        start = max(self.segments, default=0)
        return start + len(self.segments.get(start, ()))

    def write_frame(self, frame: LogFrame) -> None:
        assert frame.sequence == self.next_sequence, f"got {frame.sequence=}; expected {self.next_sequence}"
        start = frame.sequence if frame.is_checkpoint else max(self.segments)
        self.segments[start] = (*self.segments.get(start, ()), frame.payload)

    def remove_last_frame(self) -> None:
        start = max(self.segments)
        if payloads := self.segments.pop(start)[:-1]:
            self.segments[start] = payloads

    def describe_log(self) -> LogSummary:
        summaries = [
            SegmentSummary(start, start + len(payloads), crc32(b"".join(payloads)))
            for start, payloads in sorted(self.segments.items())
        ]
        return LogSummary(summaries, self.next_sequence)

    def read_segment(self, first_sequence: int) -> list[bytes]:
        return list(self.segments[first_sequence])

    def install_segment(self, first_sequence: int, payloads: list[bytes]) -> None:
        self.segments[first_sequence] = tuple(payloads)

    def retain_segments(self, first_sequences: list[int]) -> None:
        self.segments = {start: self.segments[start] for start in first_sequences}
