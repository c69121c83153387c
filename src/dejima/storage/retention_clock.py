"""The time by which stored results expire."""

import time

_MAX_SILENT_SECONDS = 2.0


class RetentionClock:
    """Counts the seconds during which a peer has run, so that no change of the system clock expires a key."""

    def __init__(self, last_reading: float) -> None:
        """Continue from `last_reading`, or from the system time if that is 0.0."""
        self._offset = (last_reading or time.time()) - time.monotonic()

    def read_time(self) -> float:
        return self._offset + time.monotonic()


class StandbyClock(RetentionClock):
    """Follows the clock of a primary, and stops soon after the last sign that it runs."""

    def __init__(self, last_reading: float) -> None:
        super().__init__(last_reading)
        self._contact_time = super().read_time()

    def record_contact(self) -> None:
        self._contact_time = super().read_time()

    def read_time(self) -> float:
        return min(super().read_time(), self._contact_time + _MAX_SILENT_SECONDS)
