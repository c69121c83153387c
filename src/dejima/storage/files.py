"""Durable file operations, and exclusive ownership of a directory."""

import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from dejima.errors import StorageError

LOCK_TIMEOUT_SECONDS = 2.0
"""Covers a killed predecessor that has not exited yet."""


@contextmanager
def open_descriptor(path: Path, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o600)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def sync_path(path: Path) -> None:
    with open_descriptor(path, os.O_RDONLY) as descriptor:
        os.fsync(descriptor)


def replace_file(source: Path, destination: Path) -> None:
    """Rename atomically and durably."""
    sync_path(source)
    source.replace(destination)
    sync_path(destination.parent)


def create_directory(path: Path) -> None:
    """Durably create `path` and its missing parents, private to their owner."""
    if not path.is_dir():
        create_directory(path.parent)
        path.mkdir(mode=0o700, exist_ok=True)
        sync_path(path.parent)


def write_fully(descriptor: int, data: bytes, offset: int) -> None:
    written_bytes = os.pwrite(descriptor, data, offset)
    while written_bytes < len(data):
        written_bytes += os.pwrite(descriptor, memoryview(data)[written_bytes:], offset + written_bytes)


def lock_directory(path: Path, owner: str) -> int:
    """Reserve `path` for the node `owner`, and for this process until it closes the returned descriptor."""
    create_directory(path)
    descriptor = os.open(path / "lock", os.O_RDWR | os.O_CREAT, 0o600)
    try:
        _acquire_lock(descriptor, f"the directory {path}")
        _check_owner(path, owner)
        if (ready_file := path / "ready").exists() and ready_file.read_bytes() != b"%d" % os.getpid():
            ready_file.unlink()
    except BaseException:
        os.close(descriptor)
        raise
    return descriptor


def get_lock_path(database_path: Path) -> Path:
    return Path(f"{database_path.resolve()}.lock")


@contextmanager
def lock_database_file(path: Path) -> Iterator[None]:
    """Reserve the SQLite file `path` for one peer or command, whatever its data directory.

    The lock is on another file, because closing any descriptor of `path` would release SQLite's own locks.
    """
    with open_descriptor(get_lock_path(path), os.O_RDONLY | os.O_CREAT) as descriptor:
        _acquire_lock(descriptor, f"the database {path}")
        yield


def _acquire_lock(descriptor: int, subject: str) -> None:
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while True:
        try:
            return fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            if time.monotonic() >= deadline:
                raise StorageError(f"{subject} is in use by another process") from None
            time.sleep(0.02)


def _check_owner(path: Path, owner: str) -> None:
    owner_file = path / "owner"
    if not owner_file.exists():
        temporary_file = path / "owner.tmp"
        temporary_file.write_text(owner)
        replace_file(temporary_file, owner_file)
    elif (recorded_owner := owner_file.read_text(errors="replace")) != owner:
        raise StorageError(f"the directory {path} belongs to {recorded_owner!r}, not to {owner!r}")
