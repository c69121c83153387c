"""Spreads the work of receipts over time, so that writes on the same event loop hardly wait for it."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from time import monotonic
from typing import TypeVar

SLICE_SECONDS = 0.0003
PAUSE_SECONDS = 0.002
MAX_PACED_SECONDS = 0.3
"""Work that lasts longer pauses for only one pass of the event loop, or it would fall behind."""
IDLE_SECONDS = 0.05
"""A gap of this length begins new work."""

T = TypeVar("T")


class Pacer:
    def __init__(self) -> None:
        self._work_start_time = self._slice_start_time = 0.0

    async def iterate_values(self, values: Iterable[T]) -> AsyncIterator[T]:
        """Pause between short slices of the work that produces and consumes `values`."""
        for value in values:
            now = monotonic()
            if now - self._slice_start_time > IDLE_SECONDS:
                self._work_start_time = self._slice_start_time = now
            elif now - self._slice_start_time > SLICE_SECONDS:
                await asyncio.sleep(PAUSE_SECONDS if now - self._work_start_time < MAX_PACED_SECONDS else 0)
                self._slice_start_time = monotonic()
            yield value
