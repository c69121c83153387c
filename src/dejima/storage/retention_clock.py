"""The time by which stored results expire."""

import time


class RetentionClock:
    """Counts the seconds during which a peer has run, so that no change of the system clock expires a key."""

    def __init__(self, last_reading: float) -> None:
        """Continue from `last_reading`, or from the system time if that is 0.0."""
        self._offset = (last_reading or time.time()) - time.monotonic()

    def read_time(self) -> float:
        return self._offset + time.monotonic()
