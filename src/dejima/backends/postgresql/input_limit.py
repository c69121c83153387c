"""Notices a huge message before libpq receives it (journal/client-resources.md).

libpq has no limit and reveals no length. But it enlarges its buffer once it has parsed a header.
"""

import mmap
import os
import time
from functools import cache

from dejima.engine.refusals import StepError, build_result_limit_error

_REFUSAL_SECONDS = 1.0
_TOLERANCE_BYTES = 16 << 20
"""The buffer's size is a power of two, so this need not be exact."""


class OversizedRowError(StepError):
    """The connection was closed, because it could not continue without receiving the row."""

    def __init__(self) -> None:
        error = build_result_limit_error()
        super().__init__(error.code, error.message, status=error.status)


class OversizedStatements:
    """A trial that loses its connection is repeated. Its other steps must not lose the next one too."""

    def __init__(self) -> None:
        self._entries: list[tuple[float, object]] = []

    def add_statement(self, statement: object) -> None:
        self._entries.append((time.monotonic() + _REFUSAL_SECONDS, statement))

    def has_entries(self) -> bool:
        return bool(self._entries)

    def check_statement(self, statement: object) -> None:
        """Raise `StepError` if an equal `statement` has just been added."""
        if self._entries:
            self._entries = [entry for entry in self._entries if entry[0] > time.monotonic()]
            if any(entry[1] == statement for entry in self._entries):
                raise build_result_limit_error()


class InputLimit:
    """Create one before libpq parses new input, and ask it when libpq needs more."""

    def __init__(self, max_message_bytes: int) -> None:
        self.max_message_bytes = max_message_bytes
        self._initial_bytes = _read_untouched_bytes()

    def is_exceeded(self) -> bool:
        return _read_untouched_bytes() - self._initial_bytes > self.max_message_bytes + _TOLERANCE_BYTES


def _read_untouched_bytes() -> int:
    """Return the allocated memory that is not resident. Other threads fill what they allocate."""
    fields = os.pread(_open_statistics(), 128, 0).split()
    return (int(fields[5]) - int(fields[1])) * mmap.PAGESIZE


@cache
def _open_statistics() -> int:
    return os.open("/proc/self/statm", os.O_RDONLY)


os.register_at_fork(after_in_child=_open_statistics.cache_clear)
