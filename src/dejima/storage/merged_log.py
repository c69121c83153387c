"""Reads reconciled copies of a log as one. Each archive may have gaps, and damaged or abandoned segments."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

from dejima.engine.commits.timelines import TimelineHistory
from dejima.protocol.records import LogHeader, PeerCheckpoint, Record
from dejima.protocol.recovery import recover_state
from dejima.storage.interface import ReadableLog
from dejima.storage.log import decode_records, list_segments
from dejima.storage.segments import CorruptLogError

_Reader = Callable[[], list[bytes]]


class Segment(NamedTuple):
    read_payloads: _Reader
    start_position: int
    end_position: int
    end_sequence: int
    """The first sequence number of the next segment."""
    history: TimelineHistory | None
    start_time: float
    """A reading of the `RetentionClock`, or infinity if the segment has no header."""
    end_time: float = math.inf
    """The `start_time` of a later segment, and thus an upper bound for the times of the commits."""

    @property
    def has_commits(self) -> bool:
        return self.start_position < self.end_position

    def is_abandoned(self, history: TimelineHistory | None) -> bool:
        """Return whether it ends with commits that `history` does not have."""
        return bool(history and self.history and not history.has_state(self.history, self.end_position))


class MergedLog:
    def __init__(self, *copies: ReadableLog) -> None:
        """The live segments are those of the first of `copies`."""
        self.describe_log = copies[0].describe_log
        self._copies = copies

    def select_segments(self, position: int) -> list[Segment]:
        """Return the last segment and the available ones with commits after `position`, oldest first."""
        local = self._copies[0]
        if not (summaries := list_segments(local)):
            return []
        last_sequence = summaries[-1].first_sequence
        selected = [last := _scan_segment(last_sequence, partial(local.read_segment, last_sequence))]
        if last.start_position <= position:
            return selected
        start_times = {last_sequence: last.start_time}
        read_error: Exception | None = None
        for sequence, readers in self._iterate_readers(last_sequence):
            following, candidates = selected[-1], []
            for reader in readers:
                try:
                    segment = _scan_segment(sequence, reader)
                except (CorruptLogError, OSError) as error:
                    read_error = error
                    continue
                if not segment.is_abandoned(last.history):
                    candidates.append(segment)
                    if segment.end_position >= following.start_position:
                        read_error = None
                        break
            if not candidates:
                continue
            segment = max(candidates, key=lambda each: each.end_position)
            start_times[sequence] = segment.start_time
            if read_error or (segment.end_position <= position and segment.has_commits):
                break
            if segment.has_commits:
                end_time = start_times.get(segment.end_sequence, following.start_time)
                selected.append(segment._replace(end_time=end_time))
                if segment.start_position <= position:
                    break
        if read_error:
            raise read_error
        return selected[::-1]

    def _iterate_readers(self, end_sequence: int) -> Iterator[tuple[int, list[_Reader]]]:
        """Yield each segment before `end_sequence`, newest first. The live ones need no other copy."""
        local = self._copies[0]
        sequences = [segment.first_sequence for segment in list_segments(local)]
        for sequence in reversed(sequences):
            if sequence < end_sequence:
                yield sequence, [partial(local.read_segment, sequence)]
        readers: defaultdict[int, list[_Reader]] = defaultdict(list)
        for copy in self._copies:
            for segment in copy.describe_log().segments:
                readers[segment.first_sequence].append(partial(copy.read_segment, segment.first_sequence))
            for sequence in copy.list_archived_segments():
                readers[sequence].append(partial(copy.read_archived_segment, sequence))
        yield from ((each, readers[each]) for each in sorted(readers, reverse=True) if each < sequences[0])


def merge_copies(local: ReadableLog, *others: ReadableLog | None) -> MergedLog:
    return MergedLog(local, *filter(None, others))


def find_start_position(records: list[Record]) -> int:
    """Return the position of the oldest database that the segment with `records` continues."""
    return next((record.position for record in records if isinstance(record, PeerCheckpoint)), 0)


def _scan_segment(first_sequence: int, reader: _Reader) -> Segment:
    records = decode_records(payloads := reader(), Record)
    state = recover_state(records)
    return Segment(
        reader,
        find_start_position(records),
        state.position,
        first_sequence + len(payloads),
        state.header.history if state.header else None,
        next((record.time for record in records if isinstance(record, LogHeader)), math.inf),
    )
