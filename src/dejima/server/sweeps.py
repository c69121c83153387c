"""Starts the periodic sweeps that remove old row values from a peer's files, even while it is idle."""

import asyncio
import math
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from pathlib import Path

from dejima.backends.connect import get_sqlite_path
from dejima.config.launch import PeerLaunch
from dejima.runtime.driver import Driver
from dejima.storage.replaced_rows import get_replaced_rows_path
from dejima.storage.replacement import list_database_files, list_replaced_databases


class _CopyExpiry:
    """Measures the age of database copies by the monotonic clock, from the start of this process on."""

    def __init__(self, launch: PeerLaunch) -> None:
        self._launch = launch
        self._listing_time = -math.inf
        self._change_times: dict[tuple[Path, float], float] = {}
        """The monotonic time of each file's last change, by its path and ctime."""
        self._update_change_times()

    def remove_expired_copies(self) -> None:
        self._update_change_times()
        for (path, _), change_time in self._change_times.items():
            if change_time <= self._listing_time - self._launch.retention.log_seconds:
                path.unlink(missing_ok=True)

    def _update_change_times(self) -> None:
        now, change_times = time.monotonic(), {}
        for path, ctime in _list_copies(self._launch):
            change_time = max(now - max(time.time() - ctime, 0), self._listing_time)
            change_times[path, ctime] = self._change_times.get((path, ctime), change_time)
        self._listing_time, self._change_times = now, change_times


async def run_sweeps(
    launch: PeerLaunch, driver: Driver, read_time: Callable[[], float], is_ready: Callable[[], bool]
) -> None:
    """Sweep whenever `read_time` passes a multiple of the interval, so that restarts postpone no sweep."""
    retention = launch.retention
    expiry = _CopyExpiry(launch)
    while True:
        await asyncio.sleep(retention.sweep_seconds - read_time() % retention.sweep_seconds)
        if is_ready() and driver.writer.is_mirror_available:
            driver.writer.log.needs_sweep = True
            driver.schedule_poll()
            await asyncio.to_thread(expiry.remove_expired_copies)


async def run_standby_sweeps(launch: PeerLaunch) -> None:
    """A standby's log follows the primary's sweeps, but its database copies are its own."""
    expiry = _CopyExpiry(launch)
    while True:
        await asyncio.to_thread(expiry.remove_expired_copies)
        await asyncio.sleep(launch.retention.sweep_seconds)


def remove_database_copies(launch: PeerLaunch, end_time: float, kept_paths: Collection[Path] = ()) -> None:
    """Delete what a restore, a resynchronization or an upload has left before the system time `end_time`."""
    for path, ctime in _list_copies(launch, kept_paths):
        if ctime < end_time:
            path.unlink(missing_ok=True)


def _list_copies(launch: PeerLaunch, kept_paths: Collection[Path] = ()) -> Iterator[tuple[Path, float]]:
    """Yield the path and the ctime of each file."""
    paths = [get_replaced_rows_path(launch.data_directory)]
    if (database_path := get_sqlite_path(launch.database_url)) is not None:
        paths += [Path(f"{database_path}.{suffix}") for suffix in ("restoring", "staging", "exempt", "image")]
        paths += list_replaced_databases(database_path)
    paths = [path for copy in paths if copy not in kept_paths for path in list_database_files(copy)]
    for path in (*paths, *Path(launch.data_directory).glob("*.upload*")):
        with suppress(FileNotFoundError):
            yield path, path.stat().st_ctime
