"""One copy of a log, as segment files in a locked directory."""

import math
import os
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, wait
from contextlib import contextmanager
from functools import partial
from itertools import chain
from pathlib import Path
from threading import Lock

from dejima.errors import StorageError
from dejima.storage.archive import SegmentArchive, decode_archived_segment
from dejima.storage.files import create_directory, lock_directory, open_descriptor, sync_path, write_fully
from dejima.storage.interface import Expiry, LogFrame, LogSummary
from dejima.storage.preallocated_segments import SparePool
from dejima.storage.segments import CorruptLogError, SegmentEncoder, decode_segment

MIN_SEGMENT_BYTES = 256 << 10
MAX_SEGMENT_BYTES = 4 << 20
SEGMENT_GROWTH_FACTOR = 4
SEGMENT_RESERVE_BYTES = 16 << 10
"""Left for the frames that precede the next checkpoint. A frame that does not fit extends the file."""

WriteStep = int | Future[Path]
"""Before a write continues, its caller must `fdatasync` this descriptor, or wait for this future."""


class LogDirectory:
    """Implements `LogCopy`. Another thread may list, read and release closed segments during a write."""

    def __init__(
        self,
        path: Path,
        owner: str,
        retained_segment_count: int = 0,
        *,
        archives_segments: bool = False,
    ) -> None:
        """With `archives_segments`, those beyond `retained_segment_count` stay for the log's retention."""
        self.lock_descriptor = lock_directory(path, owner)
        self.full_segment = -1
        """The first sequence number of the newest segment that has filled up."""
        self._path = path / "log"
        self._retained_segment_count = retained_segment_count
        self._segments: dict[int, SegmentEncoder] = {}
        self._segments_lock = Lock()
        self._pin_count = 0
        self._corruption = ""
        self._tail = SegmentEncoder(0)
        self._tail_descriptor = -1
        self._tail_capacity = 0
        self._next_capacity = MIN_SEGMENT_BYTES
        create_directory(self._path)
        self._spares = SparePool(self._path, MAX_SEGMENT_BYTES)
        self._next_spare: Future[Path] | None = None
        self.archive = SegmentArchive(self._path)
        self._archives_segments = archives_segments
        self._expiry: Expiry | None = None
        """That of the last checkpoint."""
        self._load_segments()
        self._swept_sequence = self._tail.next_sequence - 1
        """No file of a segment that starts up to here is reused, since older frames may follow its own."""

    @property
    def next_sequence(self) -> int:
        """0 for a corrupt copy."""
        return self._tail.next_sequence

    @contextmanager
    def pin_segments(self) -> Iterator[None]:
        """Release no segment meanwhile, so that another thread can copy the log while it is written."""
        self._pin_count += 1
        try:
            yield
        finally:
            self._pin_count -= 1

    def write_frame(self, frame: LogFrame) -> None:
        self._run_steps(self.start_segment(frame) if frame.is_checkpoint else [self.append_frame(frame)])

    def start_segment(self, checkpoint: LogFrame) -> Iterator[WriteStep]:
        """Write a checkpoint, and leave every wait for the disk to the caller."""
        self._check_sequence(checkpoint)
        self._expiry = checkpoint.expiry
        if self._is_sweep() and self._next_spare is None:
            self._next_capacity = MIN_SEGMENT_BYTES
        yield from self._write_segment(checkpoint.sequence, [checkpoint.payload])
        if (expiry := checkpoint.expiry) and expiry.is_sweep:
            self._swept_sequence = checkpoint.sequence
            self._spares.delete_spares()
            self.archive.expire_segments(expiry.now - expiry.retention.log_seconds)
        self.archive.check_failure()
        self._apply_retention()

    def append_frame(self, frame: LogFrame) -> int:
        """Write a frame that is no checkpoint, and return the file descriptor that the caller must sync."""
        self._check_sequence(frame)
        tail = self._tail
        offset = tail.end_offset
        try:
            _write_parts(self._tail_descriptor, tail.encode_frame(frame.payload), offset)
        except OSError as error:
            raise self._create_write_error(error) from error
        if 2 * tail.end_offset > self._tail_capacity:
            if self._next_spare is None:
                self._next_spare = self._spares.request_spare(self._next_capacity)
            if tail.end_offset + SEGMENT_RESERVE_BYTES > self._tail_capacity:
                self.full_segment = tail.first_sequence
        return self._tail_descriptor

    def describe_log(self) -> LogSummary:
        if self._corruption:
            return LogSummary([], max(self._list_segment_files()) + 1, self._corruption)
        with self._segments_lock:
            summaries = [self._segments[sequence].get_summary() for sequence in sorted(self._segments)]
        return LogSummary(summaries, self._tail.next_sequence)

    def read_segment(self, first_sequence: int) -> list[bytes]:
        """Frames that are appended meanwhile are left out, because a partial view of them looks corrupt."""
        with self.get_segment_path(first_sequence).open("rb") as file:
            return decode_segment(file.read(self._segments[first_sequence].end_offset), file.name)[0]

    def list_archived_segments(self) -> list[int]:
        return self.archive.list_segments()

    def read_archived_segment(self, first_sequence: int) -> list[bytes]:
        path = self.archive.get_segment_path(first_sequence)
        return decode_archived_segment(path.read_bytes(), str(path))

    def install_segment(self, first_sequence: int, payloads: list[bytes]) -> None:
        self.archive.wait_until_idle()
        self._spares.wait_until_idle()
        self._run_steps(self._write_segment(first_sequence, payloads))

    def retain_segments(self, first_sequences: list[int]) -> None:
        self.archive.wait_until_idle()
        self._spares.wait_until_idle()
        for first_sequence in set(self._list_segment_files()).difference(first_sequences):
            self.get_segment_path(first_sequence).unlink()
            self._segments.pop(first_sequence, None)
        sync_path(self._path)
        self._corruption = ""
        self._open_tail()

    def erase_archive(self) -> None:
        self.archive.expire_segments(math.inf)
        self.archive.wait_until_idle()

    def erase_files(self) -> None:
        self.erase_archive()
        self.retain_segments([])
        self._next_spare = None
        self._spares.delete_spares(includes_requested=True)
        self._spares.wait_until_idle()

    def list_closed_segments(self) -> list[int]:
        with self._segments_lock:
            return sorted(self._segments)[:-1]

    def release_segments(self, first_sequences: list[int], archive_time: float | None = None) -> None:
        """Recycle the oldest segments, given in order. With `archive_time`, archive each one first."""
        for first_sequence in first_sequences:
            with self._segments_lock:
                byte_count = self._segments.pop(first_sequence).end_offset
            path = self.get_segment_path(first_sequence)
            recycle_file = partial(self._spares.recycle_file, path, first_sequence > self._swept_sequence)
            if archive_time is None:
                recycle_file()
            else:
                self.archive.add_segment(path, byte_count, archive_time, recycle_file)

    def get_segment_path(self, first_sequence: int) -> Path:
        return self._path / f"{first_sequence:020}.log"

    def close(self) -> None:
        self.archive.close()
        self._spares.close()
        self._close_tail()
        os.close(self.lock_descriptor)

    def _run_steps(self, steps: Iterable[WriteStep]) -> None:
        try:
            for step in steps:
                if isinstance(step, int):
                    os.fdatasync(step)
                else:
                    wait([step])
        except OSError as error:
            raise self._create_write_error(error) from error

    def _write_segment(self, first_sequence: int, payloads: list[bytes]) -> Iterator[WriteStep]:
        encoder = SegmentEncoder(first_sequence)
        parts = [encoder.encode_header(), *chain.from_iterable(map(encoder.encode_frame, payloads))]
        # Twice the checkpoint keeps checkpoints to about half of all bytes written, at worst.
        capacity = max(self._next_capacity, 2 * len(payloads[0]), encoder.end_offset)
        spare, self._next_spare = self._next_spare, None
        if not (spare and spare.done()) or spare.exception() or spare.result().stat().st_size < capacity:
            spare = self._spares.request_spare(capacity, spare)
            yield spare
        with open_descriptor(spare.result(), os.O_WRONLY) as descriptor:
            _write_parts(descriptor, parts, 0)
            yield descriptor
        spare.result().replace(self.get_segment_path(first_sequence))
        with open_descriptor(self._path, os.O_RDONLY) as descriptor:
            yield descriptor
        with self._segments_lock:
            self._segments[first_sequence] = encoder
            self._open_tail()

    def _create_write_error(self, error: OSError) -> StorageError:
        return StorageError(f"cannot write the log in {self._path}: {error.strerror}")

    def _check_sequence(self, frame: LogFrame) -> None:
        if frame.sequence != (expected := self._tail.next_sequence):
            raise StorageError(f"{self._path}: got sequence={frame.sequence}; expected {expected}")

    def _is_sweep(self) -> bool:
        return self._expiry is not None and self._expiry.is_sweep

    def _apply_retention(self) -> None:
        closed_segments = [] if self._pin_count else self.list_closed_segments()
        retained_count = 1 if self._is_sweep() else self._retained_segment_count
        archive_time = self._expiry.now if self._expiry and self._archives_segments else None
        self.release_segments(closed_segments[: max(0, len(closed_segments) - retained_count)], archive_time)

    def _list_segment_files(self) -> list[int]:
        return sorted(int(path.stem) for path in self._path.glob("[0-9]" * 20 + ".log"))

    def _load_segments(self) -> None:
        first_sequences = self._list_segment_files()
        if first_sequences:
            _evict_from_page_cache(self.get_segment_path(first_sequences[-1]))
            sync_path(self._path)
        try:
            expected_sequence = min(first_sequences, default=0)
            for first_sequence in first_sequences:
                path = self.get_segment_path(first_sequence)
                _, encoder = decode_segment(path.read_bytes(), str(path))
                if not encoder.first_sequence == first_sequence == expected_sequence:
                    raise CorruptLogError(f"{path}: the frame with sequence={expected_sequence} is missing")
                self._segments[first_sequence] = encoder
                expected_sequence = encoder.next_sequence
        except CorruptLogError as error:
            self._corruption = str(error)
            self._segments.clear()
        self._open_tail()

    def _open_tail(self) -> None:
        self._close_tail()
        self._tail, self._tail_capacity = SegmentEncoder(0), 0
        if self._segments:
            self._tail = self._segments[max(self._segments)]
            self._tail_descriptor = os.open(self.get_segment_path(self._tail.first_sequence), os.O_WRONLY)
            self._tail_capacity = os.fstat(self._tail_descriptor).st_size
        grown_capacity = max(MIN_SEGMENT_BYTES, SEGMENT_GROWTH_FACTOR * self._tail_capacity)
        self._next_capacity = min(grown_capacity, MAX_SEGMENT_BYTES)

    def _close_tail(self) -> None:
        if self._tail_descriptor >= 0:
            os.close(self._tail_descriptor)
            self._tail_descriptor = -1


def read_segment_file(path: Path) -> list[bytes]:
    return decode_segment(path.read_bytes(), str(path))[0]


def _write_parts(descriptor: int, parts: list[bytes], offset: int) -> None:
    for part in parts:
        write_fully(descriptor, part, offset)
        offset += len(part)


def _evict_from_page_cache(path: Path) -> None:
    """Make the next read see only durable data: a failed sync leaves its pages cached and marked clean."""
    with path.open("rb") as file:
        os.fdatasync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
