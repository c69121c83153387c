"""The integers that a peer and its workers read without a message."""

import mmap
import os
import tempfile
from typing import Self

_INTEGER_BYTES = 8


class SharedCounters:
    """Each integer has one writer."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        integers = memoryview(mmap.mmap(descriptor, 0)).cast("q")
        self.position = integers[:1]
        """The peer's applied position. It is updated before any message that follows from it."""
        self.is_mirror_available = integers[1:2]
        """See `EventDriver.may_communicate`."""
        self.urgent_message_counts = integers[2::4]
        """By worker index. A worker that has received fewer must not act on what it knows of the peer."""
        self.sql_connection_counts = integers[3::4]
        """By worker index, the authenticated connections to the SQL port."""
        self.http_connection_counts = integers[4::4]
        self.slot_masks = integers[5::4]
        """By worker index, the slots whose direct connections it takes."""

    @classmethod
    def create_file(cls, directory: str, worker_count: int) -> Self:
        """The file has no name. Some builds of CPython lack `os.memfd_create`."""
        with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
            file.write(bytes(_INTEGER_BYTES * (2 + 4 * worker_count)))
            return cls(os.dup(file.fileno()))
