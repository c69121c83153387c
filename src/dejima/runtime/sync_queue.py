"""Concurrent `fdatasync` calls that do not block the event loop. A queue runs one batch at a time.

Only a process that creates a queue imports caio, which probes io_uring for about 65 ms. A worker never does.
"""

import logging
import os
import weakref
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TYPE_CHECKING

from dejima.errors import StorageError

if TYPE_CHECKING:
    from caio import AbstractOperation

logger = logging.getLogger(__name__)


class KernelSyncQueue:
    """Uses Linux asynchronous I/O, which needs no interpreter thread."""

    def __init__(self, max_descriptor_count: int) -> None:
        from caio import linux_aio

        self._linux_aio = linux_aio
        self._context = linux_aio.Context(max_descriptor_count)
        self._operations: list[AbstractOperation] = []
        self._results: list[int] = []
        self.event_descriptor = self._context.fileno
        """Readable from the end of a sync until `clear_event`."""
        self.clear_event = self._context.poll

    def submit_syncs(self, descriptors: list[int]) -> None:
        self._results.clear()
        self._operations = operations = list(map(self._linux_aio.Operation.fdsync, descriptors))
        for operation in operations:
            operation.set_callback(self._results.append)
        try:
            accepted_count = self._context.submit(*operations)
        except ValueError as error:  # How caio reports EINVAL.
            raise StorageError(f"cannot sync the log: {error}") from error
        if accepted_count != len(operations):
            raise StorageError("the kernel did not accept a sync of the log")

    def collect_results(self) -> bool:
        """Return whether the batch is durable. Raises `OSError` if a sync has failed."""
        results = self._results
        if pending_count := len(self._operations) - len(results):
            self._context.process_events(pending_count)
        if any(results):
            raise OSError(-min(results), os.strerror(-min(results)))
        return len(results) == len(self._operations)


class ThreadSyncQueue:
    """Like `KernelSyncQueue`, but each sync waits for the interpreter lock (journal/log-syncs.md)."""

    def __init__(self, max_descriptor_count: int) -> None:
        self._executor = ThreadPoolExecutor(max_descriptor_count, "log-sync")
        self._syncs: list[Future[None]] = []
        self.event_descriptor = os.eventfd(0, os.EFD_CLOEXEC)
        weakref.finalize(self, os.close, self.event_descriptor)

    def clear_event(self) -> None:
        os.eventfd_read(self.event_descriptor)

    def submit_syncs(self, descriptors: list[int]) -> None:
        self._syncs = [self._executor.submit(os.fdatasync, descriptor) for descriptor in descriptors]
        for sync in self._syncs:
            sync.add_done_callback(lambda _: os.eventfd_write(self.event_descriptor, 1))

    def collect_results(self) -> bool:
        if not all(sync.done() for sync in self._syncs):
            return False
        for sync in self._syncs:
            sync.result()
        return True


def create_sync_queue(max_descriptor_count: int) -> KernelSyncQueue | ThreadSyncQueue:
    """A kernel or a container may lack asynchronous I/O, and `fs.aio-max-nr` may be exhausted."""
    from caio import linux_aio

    cause = "the system does not support Linux asynchronous I/O"
    if linux_aio is not None:
        try:
            return KernelSyncQueue(max_descriptor_count)
        except (OSError, SystemError) as error:
            cause = f"io_setup failed: {error}"
    logger.warning("log_syncs_use_threads", extra={"cause": cause})
    return ThreadSyncQueue(max_descriptor_count)
