"""Shows the progress of a long step as lines on standard error, which suit a terminal and a log alike."""

import sys
import time
from threading import Event, Lock, Thread
from typing import Self

PRINT_INTERVAL_SECONDS = 10.0


class ProgressLog:
    """Prints one line per interval while it is entered, so a short step prints nothing."""

    def __init__(self, action: str, total_count: int, unit: str) -> None:
        self.detail = ""
        self._action = action
        self._total = f"{total_count} {unit}"
        self._finished_count = 0
        self._count_lock = Lock()
        self._exit_event = Event()
        self._thread = Thread(target=self._print_lines)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._exit_event.set()
        self._thread.join()

    def count_item(self, count: int = 1) -> None:
        with self._count_lock:
            self._finished_count += count

    def _print_lines(self) -> None:
        start_time = time.monotonic()
        while not self._exit_event.wait(PRINT_INTERVAL_SECONDS):
            seconds = time.monotonic() - start_time
            line = f"{self._action}: {self._finished_count} of {self._total} after {seconds:.0f} s"
            sys.stderr.write(f"{line}; {self.detail}\n" if self.detail else f"{line}\n")
