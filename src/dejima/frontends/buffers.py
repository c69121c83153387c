"""The memory budget for the requests and unsent responses of all clients of a process."""

from time import monotonic
from typing import Protocol

from dejima.frontends import limits
from dejima.model.transactions import Refusal, Status

UNCOUNTED_BYTES = 16 * 1024
"""A smaller request or response needs no reservation: the connection limit bounds their total."""


class BufferHolder(Protocol):
    def count_buffered_bytes(self) -> int: ...

    def discard_buffers(self) -> None:
        """Close the connection, if that frees its buffers."""


class BufferBudget:
    """Asks the holders for their current sizes, so nothing has to be released."""

    def __init__(self) -> None:
        self._start_times: dict[BufferHolder, float] = {}
        """Since when each holder has had a buffer, oldest first."""

    def reserve_bytes(self, holder: BufferHolder, byte_count: int, *, is_required: bool = False) -> bool:
        """Return whether `holder` may buffer `byte_count` more bytes.

        To make room, this closes the connections that have held a buffer for `SLOW_CLIENT_SECONDS`, oldest
        first. If `is_required`, it closes younger ones too, and the reservation always succeeds.
        """
        now = monotonic()
        sizes = {other: other.count_buffered_bytes() for other in self._start_times}
        self._start_times = {other: time for other, time in self._start_times.items() if sizes[other]}
        excess_bytes = sum(sizes.values()) + byte_count - limits.MAX_BUFFERED_BYTES
        for other, start_time in self._start_times.items():
            if excess_bytes <= 0 or (now - start_time < limits.SLOW_CLIENT_SECONDS and not is_required):
                break
            if other is not holder:
                other.discard_buffers()
                excess_bytes -= sizes[other] - other.count_buffered_bytes()
        if excess_bytes > 0 and not is_required:
            return False
        self._start_times.setdefault(holder, now)
        return True


def create_memory_refusal(peer: str) -> Refusal:
    message = f"requests and unsent responses exceed max_buffered_bytes={limits.MAX_BUFFERED_BYTES}"
    return Refusal(Status.OVERLOADED, "buffers_full", message, peer)
