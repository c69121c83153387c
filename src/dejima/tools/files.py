"""Files that only their owner may read."""

import fcntl
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from dejima.storage.files import create_directory, sync_path


def write_private_file(
    file: Path, content: bytes, *, durable: bool = True, owner: os.stat_result | None = None
) -> None:
    """Atomically replace `file` with one of mode 0600. If `durable`, it survives a power loss."""
    create_directory(file.parent)
    with tempfile.NamedTemporaryFile(dir=file.parent, prefix=f".{file.name}.", delete=False) as stream:
        if owner is not None:
            os.fchown(stream.fileno(), owner.st_uid, owner.st_gid)
        stream.write(content)
        stream.flush()
        if durable:
            os.fsync(stream.fileno())
    os.replace(stream.name, file)
    if durable:
        sync_path(file.parent)


@contextmanager
def lock_file(file: Path) -> Iterator[int]:
    """Yield a descriptor of `file` with an exclusive lock, which lasts until every duplicate is closed."""
    create_directory(file.parent)
    descriptor = os.open(file, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield descriptor
    finally:
        os.close(descriptor)
