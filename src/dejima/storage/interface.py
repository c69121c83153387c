"""One copy of a log, in a directory or in a mirror process. Every method blocks."""

from pathlib import Path
from typing import Protocol

from msgspec import Struct

from dejima.config.model import Retention
from dejima.errors import DejimaError
from dejima.storage.segments import SegmentSummary


class MirrorUnavailableError(DejimaError):
    """The connection to a mirror process failed. The request may have been executed."""


class Expiry(Struct, frozen=True, array_like=True):
    """Lets every copy of a peer's log expire data by the peer's own clock and settings."""

    now: float
    """A reading of the `RetentionClock`."""
    retention: Retention
    is_sweep: bool
    """The copy releases its closed segments now, and reuses no file that may hold their contents."""


class LogFrame(Struct, array_like=True, gc=False):
    sequence: int
    payload: bytes
    is_checkpoint: bool
    """A checkpoint starts a new segment."""
    expiry: Expiry | None = None
    """Set in the checkpoints of a peer. It is not stored."""


class LogSummary(Struct):
    segments: list[SegmentSummary]
    """Contiguous, oldest first. Empty if the copy is corrupt."""
    next_sequence: int
    """The number of frames ever written. For a corrupt copy, a lower bound."""
    corruption: str = ""


class ReadableLog(Protocol):
    def describe_log(self) -> LogSummary: ...

    def read_segment(self, first_sequence: int) -> list[bytes]: ...

    def list_archived_segments(self) -> list[int]:
        """Return the first sequence numbers of the released segments that are retained, oldest first."""

    def read_archived_segment(self, first_sequence: int) -> list[bytes]: ...


class LogCopy(ReadableLog, Protocol):
    def write_frame(self, frame: LogFrame) -> None:
        """Durably append the next frame."""

    def install_segment(self, first_sequence: int, payloads: list[bytes]) -> None:
        """Atomically add or replace a segment."""

    def retain_segments(self, first_sequences: list[int]) -> None:
        """Delete all other live segments, corrupt ones included."""

    def erase_archive(self) -> None:
        """Delete all archived segments."""

    def erase_files(self) -> None:
        """Delete every file that may hold row values."""

    def close(self) -> None: ...


class Mirror(LogCopy, Protocol):
    """A copy of the log and, for a SQLite member, a base snapshot that the log continues."""

    def describe_snapshot(self) -> str | None:
        """Return the digest of the snapshot's schema, or None if it is missing, damaged or too old."""

    def store_snapshot(self, database_path: Path) -> None:
        """Replace the snapshot with a copy of a database that may be in use."""

    def fetch_snapshot(self, destination: Path) -> None: ...
