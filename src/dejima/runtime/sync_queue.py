"""Concurrent `fdatasync` calls through Linux asynchronous I/O, which needs no interpreter thread."""

import os

from caio import AbstractOperation, linux_aio

from dejima.errors import StorageError


class SyncQueue:
    """Runs one batch of syncs at a time."""

    def __init__(self, max_descriptor_count: int) -> None:
        self._context = linux_aio.Context(max_descriptor_count)
        self._operations: list[AbstractOperation] = []
        self._results: list[int] = []
        self.event_descriptor = self._context.fileno
        """Readable from the end of a sync until `clear_event`."""
        self.clear_event = self._context.poll

    def submit_syncs(self, descriptors: list[int]) -> None:
        self._results.clear()
        self._operations = operations = list(map(linux_aio.Operation.fdsync, descriptors))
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
