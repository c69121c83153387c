"""Starts the periodic sweeps that remove old row values from a peer's files, even while it is idle."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Collection
from contextlib import suppress
from pathlib import Path

from dejima.config.launch import PeerLaunch
from dejima.database.connect import get_sqlite_path
from dejima.runtime.driver import Driver
from dejima.storage.replaced_rows import get_replaced_rows_path
from dejima.storage.replacement import list_database_files, list_replaced_databases


class _DelayedClock:
    """Reads a system time that precedes all of the last `delay_seconds`, even if the clock has jumped."""

    def __init__(self, delay_seconds: float) -> None:
        self._delay_seconds = delay_seconds
        self._readings = deque([(time.monotonic(), time.time())])

    def read_time(self) -> float:
        self._readings.append((time.monotonic(), time.time()))
        delayed_time = self._readings[-1][0] - self._delay_seconds
        while len(self._readings) > 1 and self._readings[1][0] <= delayed_time:
            self._readings.popleft()
        return delayed_time + min(system - monotonic for monotonic, system in self._readings)


async def run_sweeps(
    launch: PeerLaunch, driver: Driver, read_time: Callable[[], float], is_ready: Callable[[], bool]
) -> None:
    """Sweep whenever `read_time` passes a multiple of the interval, so that restarts postpone no sweep."""
    retention = launch.retention
    expiry_clock = _DelayedClock(retention.log_seconds)
    while True:
        await asyncio.sleep(retention.sweep_seconds - read_time() % retention.sweep_seconds)
        end_time = expiry_clock.read_time()
        if is_ready() and driver.writer.is_mirror_available:
            driver.writer.log.needs_sweep = True
            driver.schedule_poll()
            await asyncio.to_thread(remove_database_copies, launch, end_time)


async def run_standby_sweeps(launch: PeerLaunch) -> None:
    """A standby's log follows the primary's sweeps, but its database copies are its own."""
    expiry_clock = _DelayedClock(launch.retention.log_seconds)
    while True:
        await asyncio.to_thread(remove_database_copies, launch, expiry_clock.read_time())
        await asyncio.sleep(launch.retention.sweep_seconds)


def remove_database_copies(launch: PeerLaunch, end_time: float, kept_paths: Collection[Path] = ()) -> None:
    """Delete what a restore, a resynchronization or an upload has left before the system time `end_time`."""
    paths = [get_replaced_rows_path(launch.data_directory)]
    if (database_path := get_sqlite_path(launch.database_url)) is not None:
        paths += [Path(f"{database_path}.{suffix}") for suffix in ("restoring", "staging", "exempt", "image")]
        paths += list_replaced_databases(database_path)
    paths = [path for copy in paths if copy not in kept_paths for path in list_database_files(copy)]
    for path in (*paths, *Path(launch.data_directory).glob("*.upload*")):
        with suppress(FileNotFoundError):
            if path.stat().st_ctime < end_time:
                path.unlink()
