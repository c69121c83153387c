"""Reads two reconciled copies of a log as one. Either may lack an old segment, or have a damaged one."""

from collections.abc import Callable
from contextlib import suppress
from functools import cached_property

from dejima.storage.interface import ReadableLog
from dejima.storage.segments import CorruptLogError


class _MergedLog:
    """The live segments are those of `local`. All others count as archived."""

    def __init__(self, local: ReadableLog, mirror: ReadableLog) -> None:
        self.describe_log, self.read_segment = local.describe_log, local.read_segment
        self._copies = local, mirror

    @cached_property
    def _readers(self) -> dict[int, list[Callable[[int], list[bytes]]]]:
        readers: dict[int, list[Callable[[int], list[bytes]]]] = {}
        for copy in self._copies:
            for segment in copy.describe_log().segments:
                readers.setdefault(segment.first_sequence, []).append(copy.read_segment)
            for first_sequence in copy.list_archived_segments():
                readers.setdefault(first_sequence, []).append(copy.read_archived_segment)
        return readers

    def list_archived_segments(self) -> list[int]:
        return sorted(self._readers)

    def read_archived_segment(self, first_sequence: int) -> list[bytes]:
        *readers, last_reader = self._readers[first_sequence]
        for reader in readers:
            with suppress(CorruptLogError, OSError):
                return reader(first_sequence)
        return last_reader(first_sequence)


def merge_copies(local: ReadableLog, mirror: ReadableLog | None) -> ReadableLog:
    return local if mirror is None else _MergedLog(local, mirror)
