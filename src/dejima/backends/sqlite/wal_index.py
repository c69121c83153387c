"""Direct access to two documented fields of a database's `-shm` file (https://sqlite.org/walformat.html)."""

import fcntl
import os
from threading import Lock

_BACKFILL_COUNT_OFFSET = 96
_CHECKPOINT_LOCK_OFFSET = 121

_descriptors: dict[tuple[int, int], int] = {}
"""By device and inode. Closing a descriptor of a file in use would drop SQLite's own POSIX locks on it."""
_descriptors_lock = Lock()


def _get_descriptor(path: str) -> int:
    with _descriptors_lock:
        for key in [key for key, descriptor in _descriptors.items() if not os.fstat(descriptor).st_nlink]:
            os.close(_descriptors.pop(key))
        status = os.stat(path)
        if (key := (status.st_dev, status.st_ino)) not in _descriptors:
            _descriptors[key] = os.open(path, os.O_RDWR)
        return _descriptors[key]


class WalIndex:
    """Valid while a connection to the database `filename` is open."""

    def __init__(self, filename: str) -> None:
        self._descriptor = _get_descriptor(f"{filename}-shm")

    def lock_checkpoints(self) -> bool:
        """Make the checkpoints of other processes fail as busy. Return False if one is running.

        The lock belongs to the process, so any checkpoint of this process succeeds and releases it.
        """
        try:
            fcntl.lockf(self._descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, _CHECKPOINT_LOCK_OFFSET)
        except (BlockingIOError, PermissionError):
            return False
        return True

    def reset_backfill_count(self) -> None:
        """Make the next checkpoint of any connection copy the whole write-ahead log again."""
        os.pwrite(self._descriptor, bytes(4), _BACKFILL_COUNT_OFFSET)
